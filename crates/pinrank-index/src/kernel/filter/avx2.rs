//! Tests of filter codes with AVX2, 32 rows at a time.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{PairSet, SINGLE_BITS};
use crate::memory::Line;

#[inline]
#[target_feature(enable = "avx2")]
pub fn match_byte_range(bytes: &Line, start: u8, width: u8) -> u64 {
    // Adding 128 to both sides makes the signed comparison an unsigned one.
    let [start, width] = [start, width].map(|value| _mm256_set1_epi8((value ^ 0x80) as i8));
    let find_misses = |bytes| _mm256_cmpgt_epi8(_mm256_sub_epi8(bytes, start), width);
    let [first, second] = cast(*bytes);
    !pack_bits(find_misses(first), find_misses(second))
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn match_pair_range(high: &Line, low: &Line, start: u16, width: u16) -> u64 {
    let [start, width] = [start, width].map(|value| _mm256_set1_epi16((value ^ 0x8000) as i16));
    let compare = |pairs| _mm256_cmpgt_epi16(_mm256_sub_epi16(pairs, start), width);
    // Packing restores the order of the rows that unpacking changes.
    let find_misses = |high, low| {
        let first = compare(_mm256_unpacklo_epi8(low, high));
        _mm256_packs_epi16(first, compare(_mm256_unpackhi_epi8(low, high)))
    };
    let [high, low]: [[__m256i; 2]; 2] = [cast(*high), cast(*low)];
    !pack_bits(find_misses(high[0], low[0]), find_misses(high[1], low[1]))
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn match_byte_set(bytes: &Line, bits: &[u8; 32]) -> u64 {
    let [lower, upper] = cast(*bits);
    let (lower, upper) = (_mm256_broadcastsi128_si256(lower), _mm256_broadcastsi128_si256(upper));
    let find_matches = |bytes| {
        let indexes = _mm256_and_si256(_mm256_srli_epi16::<3>(bytes), _mm256_set1_epi8(15));
        let lower = _mm256_shuffle_epi8(lower, indexes);
        let groups = _mm256_blendv_epi8(lower, _mm256_shuffle_epi8(upper, indexes), bytes);
        let bit_indexes = _mm256_and_si256(bytes, _mm256_set1_epi8(7));
        let bits = _mm256_shuffle_epi8(_mm256_set1_epi64x(SINGLE_BITS), bit_indexes);
        _mm256_cmpeq_epi8(_mm256_and_si256(groups, bits), bits)
    };
    let [first, second] = cast(*bytes);
    pack_bits(find_matches(first), find_matches(second))
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn match_pair_set(high: &Line, low: &Line, bits: &PairSet) -> u64 {
    let [high, low]: [[i64; 8]; 2] = [cast(*high), cast(*low)];
    let mut word = 0;
    for index in 0..8 {
        let pairs =
            _mm_unpacklo_epi8(_mm_cvtsi64_si128(low[index]), _mm_cvtsi64_si128(high[index]));
        let codes = _mm256_cvtepu16_epi32(pairs);
        // SAFETY: A code is below 65,536, so each index is below the 2,048 elements of `bits`.
        let groups = unsafe {
            _mm256_i32gather_epi32::<4>(bits.as_ptr().cast(), _mm256_srli_epi32::<5>(codes))
        };
        let signs = _mm256_sllv_epi32(groups, _mm256_andnot_si256(codes, _mm256_set1_epi32(31)));
        word |= (_mm256_movemask_ps(cast(signs)) as u64) << (8 * index);
    }
    word
}

#[inline]
#[target_feature(enable = "avx2")]
fn pack_bits(first: __m256i, second: __m256i) -> u64 {
    u64::from(_mm256_movemask_epi8(first) as u32) | (_mm256_movemask_epi8(second) as u64) << 32
}
