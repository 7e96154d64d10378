//! Bounds tiles of residuals, and multiplies queries by centroids and axes.

use std::arch::x86_64::*;

use bytemuck::{cast, cast_mut, cast_ref, cast_slice};

use super::add_products;
use crate::kernel::residual::bound_member_groups;
use crate::kernel::{
    FloatLanes, LINE_LANES, MAX_TILE_CLUSTERS, PRODUCT_ROWS, QUERY_GROUP, ResidualQueries,
    ResidualQuery, ResidualTile, StagedMembers, StepPrefetcher, TILE_ROWS, WIDE_GROUPS, WIDE_STEPS,
    portable,
};
use crate::memory::Line;

/// The registers that hold one 16-bit value for each row of a tile.
const QUARTERS: usize = TILE_ROWS / 16;

#[target_feature(enable = "avx2")]
pub fn scan_residuals(
    tile: &ResidualTile,
    queries: &ResidualQueries,
    members: &StagedMembers,
    words: &mut [u64],
    prefetcher: StepPrefetcher,
) {
    bound_member_groups!(bound_residuals, tile, queries, members, words, prefetcher);
}

#[target_feature(enable = "avx2,popcnt")]
#[inline]
pub fn list_staged_members(
    stages: &[[u8; LINE_LANES]],
    step_counts: &[usize],
    output: &mut StagedMembers,
) {
    portable::sort_members(stages, step_counts, output, |line, stage_index| {
        let shift = _mm_cvtsi32_si128(7 - stage_index as i32);
        _mm_movemask_epi8(_mm_sll_epi16(cast(*line), shift)) as u16
    });
}

/// Sums modulo 2^16, which needs half the multiplications of 32-bit sums. A whole sum fits 16 bits.
#[target_feature(enable = "avx2")]
#[inline]
fn bound_residuals<const COUNT: usize, const PREFETCHES: usize>(
    tile: &ResidualTile,
    queries: [ResidualQuery; COUNT],
    (stage_index, step_count): (usize, usize),
    words: &mut [u64; COUNT],
    prefetcher: &mut StepPrefetcher,
) {
    let code_count = step_count.max(WIDE_STEPS);
    assert!(queries.iter().all(|query| query.codes.len() >= code_count));
    let mask = _mm256_set1_epi8(0x0F);
    let steps: &[[__m256i; 2 * QUARTERS]] = cast_slice(&tile.steps[..step_count - WIDE_STEPS]);
    let groups: &[[__m256i; 2 * QUARTERS]] = cast_slice(&tile.wide_groups[..WIDE_GROUPS]);
    let [scales, biases, errors]: [&[__m256i; QUARTERS]; 3] =
        [cast_ref(tile.scales), cast_ref(tile.biases), cast_ref(tile.get_errors(stage_index))];
    let mut is_discarded = [[mask; QUARTERS]; COUNT];
    for quarter in 0..QUARTERS {
        let first_register = quarter / 2 * 4 + quarter % 2;
        let mut sums = [[_mm256_setzero_si256(); 2]; COUNT];
        prefetcher.prefetch_quarters(PREFETCHES * WIDE_STEPS);
        for (group_index, group) in groups.iter().enumerate() {
            for index in 0..COUNT {
                // SAFETY: The lengths were asserted above.
                let word =
                    unsafe { *queries[index].codes.as_flattened().get_unchecked(group_index) };
                let codes = _mm256_set1_epi32(word);
                for (sum, rows) in
                    sums[index].iter_mut().zip([group[first_register], group[first_register + 2]])
                {
                    *sum = add_in_order(*sum, _mm256_maddubs_epi16(rows, codes));
                }
            }
        }
        for (step_index, packed) in (WIDE_STEPS..).zip(steps) {
            prefetcher.prefetch_quarters(PREFETCHES);
            for half in 0..2 {
                let mut rows = [packed[first_register], packed[first_register + 2]];
                for rows in &mut rows {
                    let shifted = if half == 0 { *rows } else { _mm256_srli_epi32::<4>(*rows) };
                    *rows = _mm256_and_si256(shifted, mask);
                }
                for index in 0..COUNT {
                    // SAFETY: The lengths were asserted above.
                    let codes = unsafe { queries[index].codes.get_unchecked(step_index) };
                    let codes = _mm256_set1_epi32(codes[half]);
                    for (sum, rows) in sums[index].iter_mut().zip(rows) {
                        *sum = add_in_order(*sum, _mm256_maddubs_epi16(rows, codes));
                    }
                }
            }
        }
        let clusters =
            _mm256_and_si256(scales[quarter], _mm256_set1_epi16(MAX_TILE_CLUSTERS as i16 - 1));
        let bytes = _mm256_mullo_epi16(clusters, _mm256_set1_epi16(0x0202));
        let bytes = _mm256_add_epi16(bytes, _mm256_set1_epi16(0x0100));
        for index in 0..COUNT {
            let ResidualQuery { terms, min_keys, .. } = queries[index];
            let dot = _mm256_hadd_epi16(sums[index][0], sums[index][1]);
            let dot = _mm256_add_epi16(dot, _mm256_set1_epi16(terms.initial_dot as i16));
            let [bias_weight, error_weight] =
                [terms.bias_weights, terms.error_weights].map(cast::<_, i32>);
            let bias = _mm256_mulhrs_epi16(biases[quarter], _mm256_set1_epi32(bias_weight));
            let error = _mm256_mulhrs_epi16(errors[quarter], _mm256_set1_epi32(error_weight));
            let key = _mm256_adds_epi16(_mm256_mulhrs_epi16(dot, scales[quarter]), bias);
            let min_key = _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(cast(*min_keys)), bytes);
            is_discarded[index][quarter] =
                _mm256_cmpgt_epi16(min_key, _mm256_adds_epi16(key, error));
        }
    }
    for (word, quarters) in words.iter_mut().zip(&is_discarded) {
        for (half, bits) in cast_mut::<_, [i32; 2]>(word).iter_mut().enumerate() {
            let bytes = _mm256_packs_epi16(quarters[2 * half], quarters[2 * half + 1]);
            *bits = !_mm256_movemask_epi8(_mm256_permute4x64_epi64::<0xD8>(bytes));
        }
    }
}

/// Adds 16-bit lanes. The compiler would otherwise reassociate the sums, which spills registers.
#[target_feature(enable = "avx2")]
#[inline]
fn add_in_order(sum: __m256i, addend: __m256i) -> __m256i {
    let mut sum = _mm256_add_epi16(sum, addend);
    // SAFETY: The assembly is only a comment.
    unsafe {
        std::arch::asm!("/* {0} */", inout(ymm_reg) sum, options(pure, nomem, nostack, preserves_flags));
    }
    sum
}

#[target_feature(enable = "avx2")]
#[inline]
pub fn multiply_columns(
    rows: [&[i32]; PRODUCT_ROWS],
    columns: &[Line],
) -> [[i32; LINE_LANES]; PRODUCT_ROWS] {
    assert!(rows.iter().all(|row| row.len() >= columns.len()));
    let mut output = [[[_mm256_setzero_si256(); 2]; PRODUCT_ROWS / 2]; 2];
    for (output, rows) in output.iter_mut().zip(rows.as_chunks::<{ PRODUCT_ROWS / 2 }>().0) {
        let mut sums = *output;
        for (index, column) in cast_slice::<_, [__m256i; 2]>(columns).iter().enumerate() {
            for (sums, row) in sums.iter_mut().zip(rows) {
                // SAFETY: The lengths were asserted above.
                let codes = _mm256_set1_epi32(unsafe { *row.get_unchecked(index) });
                *sums = [0, 1].map(|half| add_products(sums[half], codes, column[half]));
            }
        }
        *output = sums;
    }
    cast(output)
}

#[target_feature(enable = "avx2,fma")]
#[inline]
pub fn project_vectors(
    vectors: &[[f32; PRODUCT_ROWS]],
    axes: &[FloatLanes],
) -> [FloatLanes; PRODUCT_ROWS] {
    let mut output = [[[_mm256_setzero_ps(); 2]; PRODUCT_ROWS / 2]; 2];
    for (part, output) in output.iter_mut().enumerate() {
        let mut sums = *output;
        for (values, weights) in vectors.iter().zip(cast_slice::<_, [__m256; 2]>(axes)) {
            for (sums, &value) in sums.iter_mut().zip(&values[part * PRODUCT_ROWS / 2..]) {
                for (sum, &weights) in sums.iter_mut().zip(weights) {
                    *sum = _mm256_fmadd_ps(_mm256_set1_ps(value), weights, *sum);
                }
            }
        }
        *output = sums;
    }
    cast(output)
}
