//! The kernel for x86-64 CPUs with AVX-512 VNNI.

use std::arch::x86_64::*;
use std::array;

use bytemuck::{cast, cast_ref, cast_slice, cast_slice_mut};

pub use super::avx2::score_rows;
use super::{CodeMatrix, DOT_LANES, GROUP_LINES, TILE_ROWS, Tile, TileQuery, avx2};
use crate::memory::Line;

const LANES: usize = 16;

pub fn is_supported() -> bool {
    avx2::is_supported()
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512vnni")
}

#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vnni,bmi1,popcnt")]
pub fn vectorize<T>(function: impl FnOnce() -> T) -> T {
    function()
}

#[target_feature(enable = "avx512bw,avx512vnni")]
pub fn scan_tile(tile: Tile, queries: &[TileQuery], words: &mut [u64]) {
    // Six queries use 24 of the 32 registers as accumulators.
    for (queries, words) in queries.chunks(6).zip(words.chunks_mut(6)) {
        match queries.len() {
            6 => scan_queries::<6>(tile, queries, words),
            5 => scan_queries::<5>(tile, queries, words),
            4 => scan_queries::<4>(tile, queries, words),
            3 => scan_queries::<3>(tile, queries, words),
            2 => scan_queries::<2>(tile, queries, words),
            _ => scan_queries::<1>(tile, queries, words),
        }
    }
}

#[target_feature(enable = "avx512bw,avx512vnni")]
#[inline]
fn scan_queries<const COUNT: usize>(tile: Tile, queries: &[TileQuery], words: &mut [u64]) {
    let (queries, words) = (&queries[..COUNT], &mut words[..COUNT]);
    let groups: &[[__m512i; GROUP_LINES]] = cast_slice(tile.codes);
    let mut codes: [&[i32]; COUNT] = [&[]; COUNT];
    let mut dots = [[_mm512_setzero_si512(); GROUP_LINES]; COUNT];
    for index in 0..COUNT {
        codes[index] = &cast_slice(queries[index].codes)[..groups.len()];
        dots[index] = [_mm512_set1_epi32(queries[index].initial_dot); GROUP_LINES];
    }
    for (group_index, group) in groups.iter().enumerate() {
        for index in 0..COUNT {
            let codes = _mm512_set1_epi32(codes[index][group_index]);
            for (dot, &rows) in dots[index].iter_mut().zip(group) {
                *dot = _mm512_dpbusd_epi32(*dot, rows, codes);
            }
        }
    }
    let [scales, biases, errors]: &[[__m512; GROUP_LINES]; 3] = cast_ref(tile.terms);
    let masks: &mut [[u16; GROUP_LINES]] = cast_slice_mut(words);
    for index in 0..COUNT {
        let query = &queries[index];
        for line in 0..GROUP_LINES {
            let key = _mm512_mul_ps(biases[line], _mm512_set1_ps(query.bias_weight));
            let key = _mm512_fmadd_ps(errors[line], _mm512_set1_ps(query.error_weight), key);
            let key = _mm512_fmadd_ps(scales[line], _mm512_cvtepi32_ps(dots[index][line]), key);
            masks[index][line] =
                _mm512_cmp_ps_mask::<_CMP_GE_OQ>(key, _mm512_set1_ps(query.min_key));
        }
    }
}

#[target_feature(enable = "avx512f")]
pub fn transpose_rows(matrix: CodeMatrix, positions: &[u32; TILE_ROWS], output: &mut [Line]) {
    let blocks: &mut [[[__m512i; GROUP_LINES]; LANES]] = cast_slice_mut(output);
    for (line, positions) in positions.as_chunks::<LANES>().0.iter().enumerate() {
        for (block_index, groups) in blocks.iter_mut().enumerate() {
            let mut block = [_mm512_setzero_si512(); LANES];
            for (register, &position) in block.iter_mut().zip(positions) {
                *register = load_line(matrix, position, block_index);
            }
            for (group, &column) in groups.iter_mut().zip(&transpose_block(block)) {
                group[line] = column;
            }
        }
    }
}

#[target_feature(enable = "avx512vnni")]
#[inline]
pub fn multiply_rows(
    matrix: CodeMatrix,
    positions: &[u32; DOT_LANES],
    query: &[Line],
) -> [i32; DOT_LANES] {
    let mut dots = [_mm512_setzero_si512(); DOT_LANES];
    for (line_index, &codes) in cast_slice(query).iter().enumerate() {
        for (dot, &position) in dots.iter_mut().zip(positions) {
            *dot = _mm512_dpbusd_epi32(*dot, load_line(matrix, position, line_index), codes);
        }
    }
    // Each step halves the number of partial sums for a row and interleaves two registers.
    let add_lanes = |first, second| {
        _mm512_add_epi32(_mm512_unpacklo_epi32(first, second), _mm512_unpackhi_epi32(first, second))
    };
    let add_quad =
        |dots: &[__m512i]| add_lanes(add_lanes(dots[0], dots[2]), add_lanes(dots[1], dots[3]));
    let add_quarters = |first, second| {
        let [even, odd] = deinterleave_quarters(first, second);
        _mm512_add_epi32(even, odd)
    };
    let sums = add_quarters(add_quad(&dots[..4]), add_quad(&dots[4..]));
    cast(_mm512_castsi512_si256(add_quarters(sums, sums)))
}

#[target_feature(enable = "avx512bw,bmi1,popcnt")]
pub fn expand_words(words: impl ExactSizeIterator<Item = u64>, start: u32, output: &mut Vec<u32>) {
    if is_x86_feature_detected!("avx512vbmi2") {
        // SAFETY: The one additional CPU feature was just detected.
        unsafe { compress_bit_indexes(words, start, output) }
    } else {
        avx2::expand_words(words, start, output);
    }
}

/// Expands words of up to 16 set bits without a branch that depends on their contents.
#[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
fn compress_bit_indexes(
    words: impl ExactSizeIterator<Item = u64>,
    start: u32,
    output: &mut Vec<u32>,
) {
    let bit_indexes: __m512i = cast(array::from_fn::<u8, TILE_ROWS, _>(|index| index as u8));
    output.reserve(words.len() * TILE_ROWS);
    let spare = output.spare_capacity_mut();
    let mut word_start = _mm512_set1_epi32(start as i32);
    let mut length = 0;
    for word in words {
        let end = length + word.count_ones() as usize;
        let mut indexes = _mm512_maskz_compress_epi8(word, bit_indexes);
        loop {
            let offsets = _mm512_cvtepu8_epi32(_mm512_castsi512_si128(indexes));
            let destination = spare[length..length + LANES].as_mut_ptr();
            // SAFETY: `destination` points to 16 elements of 4 bytes.
            unsafe {
                _mm512_storeu_si512(destination.cast(), _mm512_add_epi32(word_start, offsets))
            };
            length += LANES;
            if length >= end {
                break;
            }
            indexes = _mm512_alignr_epi32::<4>(indexes, indexes);
        }
        length = end;
        word_start = _mm512_add_epi32(word_start, _mm512_set1_epi32(TILE_ROWS as i32));
    }
    // SAFETY: The loop initialized the first `length` spare elements.
    unsafe { output.set_len(output.len() + length) };
}

#[inline(always)]
fn load_line(matrix: CodeMatrix, position: u32, line_index: usize) -> __m512i {
    cast(matrix.lines[position as usize * matrix.lines_per_row + line_index])
}

/// Returns the even and the odd 128-bit quarters of the concatenation of two registers.
#[target_feature(enable = "avx512f")]
#[inline]
fn deinterleave_quarters(first: __m512i, second: __m512i) -> [__m512i; 2] {
    [_mm512_shuffle_i32x4::<0x88>(first, second), _mm512_shuffle_i32x4::<0xDD>(first, second)]
}

/// Transposes a 16 x 16 matrix of 32-bit values.
#[target_feature(enable = "avx512f")]
#[inline]
fn transpose_block(mut block: [__m512i; LANES]) -> [__m512i; LANES] {
    // Interleaving twice transposes the 4 x 4 matrix in each quarter of four registers.
    for quad in block.as_chunks_mut().0 {
        for _ in 0..2 {
            *quad = [
                _mm512_unpacklo_epi32(quad[0], quad[2]),
                _mm512_unpackhi_epi32(quad[0], quad[2]),
                _mm512_unpacklo_epi32(quad[1], quad[3]),
                _mm512_unpackhi_epi32(quad[1], quad[3]),
            ];
        }
    }
    for index in 0..4 {
        let [even_low, odd_low] = deinterleave_quarters(block[index], block[index + 4]);
        let [even_high, odd_high] = deinterleave_quarters(block[index + 8], block[index + 12]);
        [block[index], block[index + 8]] = deinterleave_quarters(even_low, even_high);
        [block[index + 4], block[index + 12]] = deinterleave_quarters(odd_low, odd_high);
    }
    block
}
