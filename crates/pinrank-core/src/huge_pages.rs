//! Transparent huge pages for large buffers.

/// Asks Linux to back `elements` with huge pages, which saves page faults when they are first
/// written and TLB misses when they are read at random.
#[cfg(target_os = "linux")]
pub fn advise_huge_pages<T>(elements: &mut [T]) {
    use rustix::mm::{Advice, madvise};

    const HUGE_PAGE_BYTES: usize = 2 << 20;
    let range = elements.as_mut_ptr_range();
    let start = range.start.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
    let length = range.end.addr().saturating_sub(start.addr()) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    if length > 0 {
        // SAFETY: The range lies inside `elements`, and the advice does not change its contents.
        // A refusal only costs speed.
        let _ = unsafe { madvise(start.cast(), length, Advice::LinuxHugepage) };
    }
}

/// Does nothing: only Linux has transparent huge pages.
#[cfg(not(target_os = "linux"))]
pub fn advise_huge_pages<T>(_elements: &mut [T]) {}
