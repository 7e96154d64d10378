//! Tests of filter codes with AVX-512, a whole tile at a time.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::SINGLE_BITS;
pub use super::avx2::match_pair_set;
use crate::memory::Line;

#[inline]
#[target_feature(enable = "avx512bw")]
pub fn match_byte_range(bytes: &Line, start: u8, width: u8) -> u64 {
    let offsets = _mm512_sub_epi8(cast(*bytes), _mm512_set1_epi8(start as i8));
    _mm512_cmple_epu8_mask(offsets, _mm512_set1_epi8(width as i8))
}

#[inline]
#[target_feature(enable = "avx512bw")]
pub fn match_pair_range(high: &Line, low: &Line, start: u16, width: u16) -> u64 {
    let (start, width) = (_mm512_set1_epi16(start as i16), _mm512_set1_epi16(width as i16));
    let compute_excess = |pairs| _mm512_subs_epu16(_mm512_sub_epi16(pairs, start), width);
    let (high, low) = (cast(*high), cast(*low));
    // Packing restores the order of the rows, and keeps a nonzero excess nonzero.
    let first = compute_excess(_mm512_unpacklo_epi8(low, high));
    let excess = _mm512_packs_epi16(first, compute_excess(_mm512_unpackhi_epi8(low, high)));
    _mm512_testn_epi8_mask(excess, excess)
}

#[inline]
#[target_feature(enable = "avx512bw")]
pub fn match_byte_set(bytes: &Line, bits: &[u8; 32]) -> u64 {
    let ([lower, upper], bytes) = (cast(*bits), cast(*bytes));
    let (lower, upper) = (_mm512_broadcast_i32x4(lower), _mm512_broadcast_i32x4(upper));
    let indexes = _mm512_and_si512(_mm512_srli_epi16::<3>(bytes), _mm512_set1_epi8(15));
    let lower = _mm512_shuffle_epi8(lower, indexes);
    let groups = _mm512_mask_shuffle_epi8(lower, _mm512_movepi8_mask(bytes), upper, indexes);
    let bit_indexes = _mm512_and_si512(bytes, _mm512_set1_epi8(7));
    _mm512_test_epi8_mask(groups, _mm512_shuffle_epi8(_mm512_set1_epi64(SINGLE_BITS), bit_indexes))
}
