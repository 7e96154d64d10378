//! The kernel for x86-64 CPUs with AVX2 and FMA.

use std::arch::x86_64::*;
use std::array;

use bytemuck::{cast, cast_ref, cast_slice, cast_slice_mut};
use pinrank_core::Metric;

use super::{CodeMatrix, DOT_LANES, SCORE_LANES, TILE_ROWS, Tile, TileQuery, portable};
use crate::memory::Line;

/// `vpmaddubsw` saturates above 32,767, and 2 * 255 * 64 is 32,640.
pub const MAX_QUERY_CODE: i8 = 64;

const LANES: usize = 8;
const TILE_REGISTERS: usize = TILE_ROWS / LANES;

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("fma")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("popcnt")
}

#[target_feature(enable = "avx2,fma,bmi1,popcnt")]
pub fn vectorize<T>(function: impl FnOnce() -> T) -> T {
    function()
}

#[target_feature(enable = "avx2,fma")]
pub fn scan_tile(tile: Tile, queries: &[TileQuery], words: &mut [u64]) {
    let groups: &[[__m256i; TILE_REGISTERS]] = cast_slice(tile.codes);
    let [scales, biases, errors]: &[[__m256; TILE_REGISTERS]; 3] = cast_ref(tile.terms);
    for (query, word) in queries.iter().zip(words) {
        let mut dots = [_mm256_set1_epi32(query.initial_dot); TILE_REGISTERS];
        for (group, &codes) in groups.iter().zip(cast_slice::<_, i32>(query.codes)) {
            for (dot, &rows) in dots.iter_mut().zip(group) {
                *dot = add_products(*dot, rows, _mm256_set1_epi32(codes));
            }
        }
        *word = 0;
        for (index, dot) in dots.into_iter().enumerate() {
            let key = _mm256_mul_ps(biases[index], _mm256_set1_ps(query.bias_weight));
            let key = _mm256_fmadd_ps(errors[index], _mm256_set1_ps(query.error_weight), key);
            let key = _mm256_fmadd_ps(scales[index], _mm256_cvtepi32_ps(dot), key);
            let is_kept = _mm256_cmp_ps::<_CMP_GE_OQ>(key, _mm256_set1_ps(query.min_key));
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
pub fn multiply_rows(
    matrix: CodeMatrix,
    positions: &[u32; DOT_LANES],
    query: &[Line],
) -> [i32; DOT_LANES] {
    let mut dots = [_mm256_setzero_si256(); DOT_LANES];
    for (dot, &position) in dots.iter_mut().zip(positions) {
        for (&row, &codes) in cast_slice(matrix.get_row(position)).iter().zip(cast_slice(query)) {
            *dot = add_products(*dot, row, codes);
        }
    }
    let add_quad = |dots: &[__m256i]| {
        _mm256_hadd_epi32(_mm256_hadd_epi32(dots[0], dots[1]), _mm256_hadd_epi32(dots[2], dots[3]))
    };
    let (first, second) = (add_quad(&dots[..4]), add_quad(&dots[4..]));
    cast(_mm256_add_epi32(
        _mm256_permute2x128_si256::<0x20>(first, second),
        _mm256_permute2x128_si256::<0x31>(first, second),
    ))
}

#[target_feature(enable = "bmi1")]
pub fn expand_words(words: impl Iterator<Item = u64>, start: u32, output: &mut Vec<u32>) {
    portable::expand_words(words, start, output);
}

/// Each lane repeats the operations of `compute_score` for one row, in the same order.
#[target_feature(enable = "avx2")]
pub fn score_rows(
    metric: Metric,
    query: &[f32],
    rows: [&[f32]; SCORE_LANES],
) -> [f64; SCORE_LANES] {
    let scores = match metric {
        Metric::Dot => sum_terms(query, rows, |query, row| _mm256_mul_pd(query, row)),
        Metric::Cosine => {
            let square = |&value: &f32| f64::from(value) * f64::from(value);
            let query_norm = query.iter().map(square).sum::<f64>().sqrt();
            let dots = sum_terms(query, rows, |query, row| _mm256_mul_pd(query, row));
            let squared_norms = sum_terms(query, rows, |_, row| _mm256_mul_pd(row, row));
            array::from_fn(|lane| dots[lane] / (query_norm * squared_norms[lane].sqrt()))
        }
        Metric::L2 => {
            let square_difference = |query, row| {
                let difference = _mm256_sub_pd(query, row);
                _mm256_mul_pd(difference, difference)
            };
            sum_terms(query, rows, square_difference).map(|sum| -sum)
        }
    };
    scores.map(|score| score + 0.0)
}

#[target_feature(enable = "avx2")]
#[inline]
fn sum_terms(
    query: &[f32],
    rows: [&[f32]; LANES],
    compute_term: impl Fn(__m256d, __m256d) -> __m256d,
) -> [f64; LANES] {
    let mut sums = [_mm256_setzero_pd(); 2];
    let mut add_column = |value: f32, column: __m256| {
        for (sum, half) in sums.iter_mut().zip(cast::<_, [__m128; 2]>(column)) {
            let term = compute_term(_mm256_set1_pd(value.into()), _mm256_cvtps_pd(half));
            *sum = _mm256_add_pd(*sum, term);
        }
    };
    let (blocks, rest) = query.as_chunks::<LANES>();
    for (block_index, values) in blocks.iter().enumerate() {
        let mut block = [_mm256_setzero_ps(); LANES];
        for (register, row) in block.iter_mut().zip(&rows) {
            *register = cast(row.as_chunks::<LANES>().0[block_index]);
        }
        for (&value, &column) in values.iter().zip(&transpose_block(block)) {
            add_column(value, column);
        }
    }
    for index in query.len() - rest.len()..query.len() {
        add_column(query[index], cast(rows.map(|row| row[index])));
    }
    cast(sums)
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
fn transpose_block(mut block: [__m256; LANES]) -> [__m256; LANES] {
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
