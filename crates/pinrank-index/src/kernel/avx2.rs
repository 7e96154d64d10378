//! The kernel for x86-64 CPUs with AVX2 and FMA.

use std::arch::x86_64::*;
use std::array;

use bytemuck::{cast, cast_ref, cast_slice, cast_slice_mut};

use super::{
    CodeMatrix, ExactQuery, InstructionSet, Kernel, QUERY_GROUP, SCORE_LANES, TILE_ROWS, Tile,
    TileQuery, portable,
};
use crate::memory::{Line, prefetch_lines};

const LANES: usize = 8;
const TILE_REGISTERS: usize = TILE_ROWS / LANES;

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("fma")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("popcnt")
}

#[target_feature(enable = "avx2,fma,bmi1,popcnt")]
pub fn vectorize<T>(function: impl FnOnce(Kernel) -> T) -> T {
    function(Kernel(InstructionSet::Avx2))
}

#[target_feature(enable = "avx2,fma")]
pub fn scan_tile(tile: Tile, queries: &[TileQuery], words: &mut [u64], upcoming: &[Line]) {
    let groups: &[[__m256i; TILE_REGISTERS]] = cast_slice(tile.codes);
    let [scales, biases, errors]: &[[__m256; TILE_REGISTERS]; 3] = cast_ref(tile.terms);
    // A burst of prefetches would stall a small batch, so they are spread over its loops.
    let is_spread = (1..=QUERY_GROUP).contains(&queries.len()) && !upcoming.is_empty();
    let step_count = if is_spread { groups.len() * queries.len() } else { 1 };
    if !is_spread {
        prefetch_lines(upcoming);
    }
    let mut upcoming = upcoming.chunks(upcoming.len().div_ceil(step_count).max(1));
    for (query, word) in queries.iter().zip(words) {
        let mut dots = [_mm256_set1_epi32(query.terms.initial_dot); TILE_REGISTERS];
        for (group, &codes) in groups.iter().zip(cast_slice::<_, i32>(query.codes)) {
            if is_spread && let Some(lines) = upcoming.next() {
                prefetch_lines(lines);
            }
            for (dot, &rows) in dots.iter_mut().zip(group) {
                *dot = add_products(*dot, rows, _mm256_set1_epi32(codes));
            }
        }
        *word = 0;
        for (index, dot) in dots.into_iter().enumerate() {
            let key = _mm256_mul_ps(biases[index], _mm256_set1_ps(query.terms.bias_weight));
            let key = _mm256_fmadd_ps(errors[index], _mm256_set1_ps(query.terms.error_weight), key);
            let key = _mm256_fmadd_ps(scales[index], _mm256_cvtepi32_ps(dot), key);
            let is_kept = _mm256_cmp_ps::<_CMP_GE_OQ>(key, _mm256_set1_ps(query.terms.min_key));
            *word |= (_mm256_movemask_ps(is_kept) as u64) << (index * LANES);
        }
    }
}

#[target_feature(enable = "avx2")]
pub fn transpose_rows(matrix: CodeMatrix, positions: &[u32; TILE_ROWS], output: &mut [Line]) {
    let blocks: &mut [[[__m256; TILE_REGISTERS]; LANES]] = cast_slice_mut(output);
    for (register_index, positions) in positions.as_chunks::<LANES>().0.iter().enumerate() {
        let rows: [&[__m256]; LANES] =
            array::from_fn(|lane| cast_slice(matrix.get_row(positions[lane])));
        for (block_index, groups) in blocks.iter_mut().enumerate() {
            let columns = transpose_block(array::from_fn(|lane| rows[lane][block_index]));
            for (group, column) in groups.iter_mut().zip(columns) {
                group[register_index] = column;
            }
        }
    }
}

#[target_feature(enable = "avx2")]
#[inline]
pub fn multiply_row(row: &[Line], query: &[Line]) -> [i32; 4] {
    let mut sums = _mm256_setzero_si256();
    for (&row, &query) in cast_slice(row).iter().zip(cast_slice(query)) {
        sums = add_products(sums, row, query);
    }
    add_halves(sums)
}

#[target_feature(enable = "avx2")]
#[inline]
pub fn add_halves(sums: __m256i) -> [i32; 4] {
    let [low, high] = cast(sums);
    cast(_mm_add_epi32(low, high))
}

#[target_feature(enable = "bmi1")]
pub fn expand_words(words: &[u64], start: u32, output: &mut Vec<u32>) {
    portable::expand_words(words, start, output);
}

#[target_feature(enable = "avx2")]
pub fn score_rows(query: &ExactQuery, rows: [&[f32]; SCORE_LANES]) -> [f64; SCORE_LANES] {
    query.score_rows(
        rows,
        #[inline]
        |block| cast(transpose_block(cast(block))),
    )
}

/// Adds four products of unsigned `rows` bytes and signed `query` bytes to each lane of `sums`.
#[target_feature(enable = "avx2")]
#[inline]
fn add_products(sums: __m256i, rows: __m256i, query: __m256i) -> __m256i {
    let pairs = _mm256_maddubs_epi16(rows, query);
    _mm256_add_epi32(sums, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)))
}

/// Transposes an 8 x 8 matrix of 32-bit values.
#[target_feature(enable = "avx2")]
#[inline]
pub fn transpose_block(mut block: [__m256; LANES]) -> [__m256; LANES] {
    // Interleaving twice transposes the 4 x 4 matrix in each 128-bit half of four registers.
    for quad in block.as_chunks_mut().0 {
        for _ in 0..2 {
            *quad = [
                _mm256_unpacklo_ps(quad[0], quad[2]),
                _mm256_unpackhi_ps(quad[0], quad[2]),
                _mm256_unpacklo_ps(quad[1], quad[3]),
                _mm256_unpackhi_ps(quad[1], quad[3]),
            ];
        }
    }
    for index in 0..4 {
        let (first, second) = (block[index], block[index + 4]);
        block[index] = _mm256_permute2f128_ps::<0x20>(first, second);
        block[index + 4] = _mm256_permute2f128_ps::<0x31>(first, second);
    }
    block
}
