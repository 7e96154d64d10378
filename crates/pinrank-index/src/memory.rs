//! Cache-line aligned storage, huge pages and prefetching.

use bytemuck::{Pod, Zeroable};
use pinrank_core::advise_huge_pages;

/// The size of a cache line and of an AVX-512 register.
pub const LINE_BYTES: usize = 64;

/// One aligned cache line of codes.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Line(pub [u8; LINE_BYTES]);

/// Returns `length` zeroed elements, on transparent huge pages where the system provides them.
pub fn allocate_zeroed<T: Pod>(length: usize) -> Vec<T> {
    let mut elements = Vec::with_capacity(length);
    advise_huge_pages(elements.spare_capacity_mut());
    elements.resize(length, T::zeroed());
    elements
}

/// Starts loading all of `elements`.
#[inline(always)]
pub fn prefetch_elements<T>(elements: &[T]) {
    let indexes = (0..elements.len()).step_by((LINE_BYTES / size_of::<T>()).max(1));
    indexes.for_each(|index| prefetch_element(elements, index));
}

/// Starts loading the cache line that holds the start of `elements[index]`. Any index is harmless.
///
/// It fills only the L2 cache: prefetches into L1 halve the bandwidth of a Zen 4 core that reads parts of
/// tiles. See journal/scan-memory.md.
#[inline(always)]
pub fn prefetch_element<T>(elements: &[T], index: usize) {
    let address = elements.as_ptr().wrapping_add(index);
    #[cfg(target_arch = "x86_64")]
    // SAFETY: Every x86-64 CPU has SSE, and a prefetch has no visible effect.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Like `Vec::retain`, but without a branch to mispredict.
#[inline(always)]
pub fn retain_branchless<T: Copy>(elements: &mut Vec<T>, is_kept: impl Fn(T) -> bool) {
    let (slice, mut kept_count) = (elements.as_mut_slice(), 0);
    for index in 0..slice.len() {
        let element = slice[index];
        slice[kept_count] = element;
        kept_count += usize::from(is_kept(element));
    }
    elements.truncate(kept_count);
}
