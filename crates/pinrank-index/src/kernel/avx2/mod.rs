//! The kernel for x86-64 CPUs with AVX2 and FMA.

mod residual;

pub use std::arch::x86_64::_pdep_u64 as deposit_bits;
use std::arch::x86_64::*;
use std::array;

use bytemuck::{cast, cast_ref, cast_slice, cast_slice_mut};

pub use self::residual::*;
use super::{
    CodeMatrix, ExactQuery, FINE_QUERY_BITS, InstructionSet, Kernel, PAIR_LANES, QUERY_GROUP,
    SCORE_LANES, TILE_ROWS, Tile, TileQuery,
};
use crate::mask::iter_set_bits;
use crate::memory::{Line, prefetch_elements};

const LANES: usize = 8;
const TILE_REGISTERS: usize = TILE_ROWS / LANES;
/// A 16-bit lane can sum this many groups of 4-bit codes, because 17 * 2 * 15 * 64 is 32,640.
const MAX_NARROW_SUM_GROUPS: usize = 17;

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("fma")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("popcnt")
}

#[target_feature(enable = "avx2,fma,bmi1,bmi2,popcnt")]
pub fn vectorize<T>(function: impl FnOnce(Kernel) -> T) -> T {
    function(Kernel(InstructionSet::Avx2))
}

#[target_feature(enable = "avx2,fma")]
pub fn scan_tile(tile: Tile, queries: &[TileQuery], words: &mut [u64], upcoming: &[Line]) {
    if tile.is_narrow {
        return scan_narrow_tile(tile, queries, words, upcoming);
    }
    let groups: &[[__m256i; TILE_REGISTERS]] = cast_slice(tile.codes);
    // A burst of prefetches would stall a small batch, so they are spread over its loops.
    let is_spread = (1..=QUERY_GROUP).contains(&queries.len()) && !upcoming.is_empty();
    let step_count = if is_spread { groups.len() * queries.len() } else { 1 };
    if !is_spread {
        prefetch_elements(upcoming);
    }
    let mut upcoming = upcoming.chunks(upcoming.len().div_ceil(step_count).max(1));
    for (query, word) in queries.iter().zip(words) {
        let mut dots = [_mm256_set1_epi32(query.terms.initial_dot); TILE_REGISTERS];
        for (group, &codes) in groups.iter().zip(cast_slice::<_, i32>(query.codes)) {
            if is_spread && let Some(lines) = upcoming.next() {
                prefetch_elements(lines);
            }
            for (dot, &rows) in dots.iter_mut().zip(group) {
                *dot = add_products(*dot, rows, _mm256_set1_epi32(codes));
            }
        }
        *word = compare_keys(tile, query, dots);
    }
}

#[target_feature(enable = "avx2,fma")]
fn scan_narrow_tile(tile: Tile, queries: &[TileQuery], words: &mut [u64], upcoming: &[Line]) {
    let groups: &[[__m256i; TILE_REGISTERS]] = cast_slice(tile.codes);
    let is_small_batch = queries.len() <= QUERY_GROUP;
    let step_count = queries.len() * if is_small_batch { groups.len() } else { 1 };
    let mut upcoming = split_lines(upcoming, step_count);
    let mut prefetch_part = || upcoming.next().into_iter().for_each(prefetch_elements);
    for (query, word) in queries.iter().zip(words) {
        let mut dots = [_mm256_set1_epi32(query.terms.initial_dot); TILE_REGISTERS];
        if is_small_batch {
            add_narrow_products(&mut dots, groups, cast_slice(query.codes), 16, &mut prefetch_part);
        } else {
            prefetch_part();
            add_narrow_products(&mut dots, groups, cast_slice(query.codes), 16, || ());
        }
        *word = compare_keys(tile, query, dots);
    }
}

/// Splits `lines` into at most `part_count` parts, because a burst of prefetches stalls a kernel.
#[inline(always)]
fn split_lines(lines: &[Line], part_count: usize) -> impl Iterator<Item = &[Line]> {
    lines.chunks(lines.len().div_ceil(part_count.max(1)).max(1))
}

/// Returns the rows of `tile` whose key reaches the query's `min_key`.
#[target_feature(enable = "avx2,fma")]
#[inline]
fn compare_keys(tile: Tile, query: &TileQuery, dots: [__m256i; TILE_REGISTERS]) -> u64 {
    let [scales, biases, errors]: &[[__m256; TILE_REGISTERS]; 3] = cast_ref(tile.terms);
    let mut kept_rows = 0;
    for (index, dot) in dots.into_iter().enumerate() {
        let key = _mm256_mul_ps(biases[index], _mm256_set1_ps(query.terms.bias_weight));
        let key = _mm256_fmadd_ps(errors[index], _mm256_set1_ps(query.terms.error_weight), key);
        let key = _mm256_fmadd_ps(scales[index], _mm256_cvtepi32_ps(dot), key);
        let is_kept = _mm256_cmp_ps::<_CMP_GE_OQ>(key, _mm256_set1_ps(query.terms.min_key));
        kept_rows |= (_mm256_movemask_ps(is_kept) as u64) << (index * LANES);
    }
    kept_rows
}

/// Adds `weight` times the inner products of 4-bit `groups` and the query's `codes` to `dots`.
#[target_feature(enable = "avx2")]
#[inline]
fn add_narrow_products(
    dots: &mut [__m256i; TILE_REGISTERS],
    groups: &[[__m256i; TILE_REGISTERS]],
    codes: &[i32],
    weight: i16,
    mut start_group: impl FnMut(),
) {
    for (groups, codes) in
        groups.chunks(MAX_NARROW_SUM_GROUPS).zip(codes.chunks(MAX_NARROW_SUM_GROUPS))
    {
        let mut sums = [_mm256_setzero_si256(); TILE_REGISTERS];
        for (group, &codes) in groups.iter().zip(codes) {
            start_group();
            for (sum, &rows) in sums.iter_mut().zip(group) {
                *sum = _mm256_add_epi16(*sum, _mm256_maddubs_epi16(rows, _mm256_set1_epi32(codes)));
            }
        }
        for (dot, sum) in dots.iter_mut().zip(sums) {
            *dot = _mm256_add_epi32(*dot, _mm256_madd_epi16(sum, _mm256_set1_epi16(weight)));
        }
    }
}

#[target_feature(enable = "avx2,bmi1")]
#[inline]
pub fn list_nonzero_words(words: &[u64], output: &mut [u32]) -> usize {
    let mut count = 0;
    for (first_index, words) in (0..).step_by(TILE_ROWS).zip(words.chunks(TILE_ROWS)) {
        for index in iter_set_bits(find_nonzero_words(words)) {
            output[count] = first_index + index as u32;
            count += 1;
        }
    }
    count
}

#[target_feature(enable = "avx2")]
pub fn transpose_rows(matrix: CodeMatrix, slots: &[u32; TILE_ROWS], output: &mut [Line]) {
    let blocks: &mut [[[__m256; TILE_REGISTERS]; LANES]] = cast_slice_mut(output);
    for (register_index, slots) in slots.as_chunks::<LANES>().0.iter().enumerate() {
        let rows: [&[__m256]; LANES] =
            array::from_fn(|lane| cast_slice(matrix.get_row(slots[lane])));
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
pub fn multiply_pairs<'a, const PLANES: usize>(
    mut get_pair: impl FnMut(usize) -> (&'a [Line], [&'a [Line]; PLANES]),
) -> [i32; PAIR_LANES] {
    let mut quads = [_mm_setzero_si128(); 4];
    for (quad_index, quad) in quads.iter_mut().enumerate() {
        let mut sums = [_mm256_setzero_si256(); 4];
        for (index, sum) in sums.iter_mut().enumerate() {
            let (row, planes) = get_pair(4 * quad_index + index);
            for query in planes {
                *sum = _mm256_slli_epi32::<{ FINE_QUERY_BITS as i32 }>(*sum);
                for (&row, &query) in cast_slice(row).iter().zip(cast_slice(query)) {
                    *sum = add_products(*sum, row, query);
                }
            }
        }
        let pairs = [_mm256_hadd_epi32(sums[0], sums[1]), _mm256_hadd_epi32(sums[2], sums[3])];
        let [low, high] = cast(_mm256_hadd_epi32(pairs[0], pairs[1]));
        *quad = _mm_add_epi32(low, high);
    }
    cast(quads)
}

/// Which words and bits are set is unpredictable, so it branches on neither one by one.
#[target_feature(enable = "avx2,bmi1,popcnt")]
pub fn expand_words(
    words: &[u64],
    mut prepare_word: impl FnMut(usize) -> (u32, u64),
    output: &mut Vec<u32>,
) {
    for (first_index, words) in (0..).step_by(TILE_ROWS).zip(words.chunks(TILE_ROWS)) {
        for index in iter_set_bits(find_nonzero_words(words)) {
            let (start, mut word) = prepare_word(first_index + index);
            let length = output.len() + word.count_ones() as usize;
            loop {
                let mut indexes = [start; 4];
                for index in &mut indexes {
                    *index += word.trailing_zeros();
                    word &= word.wrapping_sub(1);
                }
                output.extend_from_slice(&indexes);
                if word == 0 {
                    break;
                }
            }
            output.truncate(length);
        }
    }
}

/// Returns one bit for each of at most 64 `words`, which is set if the word is not zero.
#[target_feature(enable = "avx2")]
#[inline]
fn find_nonzero_words(words: &[u64]) -> u64 {
    let (quads, rest) = words.as_chunks::<4>();
    let mut bits = rest.iter().rfold(0, |bits, &word| bits << 1 | u64::from(word != 0));
    for &quad in quads.iter().rev() {
        let is_zero = _mm256_cmpeq_epi64(cast(quad), _mm256_setzero_si256());
        bits = bits << 4 | (_mm256_movemask_pd(cast(is_zero)) ^ 0xF) as u64;
    }
    bits
}

#[target_feature(enable = "avx2")]
pub fn score_rows(
    query: &ExactQuery,
    rows: [&[f32]; SCORE_LANES],
    upcoming: &[&[f32]; SCORE_LANES],
) -> [f64; SCORE_LANES] {
    query.score_rows(
        rows,
        upcoming,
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
