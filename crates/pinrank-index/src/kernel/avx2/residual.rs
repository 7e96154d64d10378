//! Bounds tiles of residuals, and multiplies queries by centroids and axes.

use std::arch::x86_64::*;

use bytemuck::{cast, cast_ref, cast_slice, cast_slice_mut};

use super::add_products;
use crate::kernel::{
    FloatLanes, GROUP_LINES, LINE_LANES, MAX_TILE_CLUSTERS, PRODUCT_ROWS, ResidualQueries,
    ResidualQuery, ResidualTile, STEP_AXES, StagedMembers, Step, StepPrefetcher, TABLE_LANES,
    TILE_ROWS, WIDE_STEPS, portable,
};
use crate::memory::Line;

/// The registers that hold one 16-bit value for each row of a tile.
const QUARTERS: usize = TILE_ROWS / 16;

/// The pairs of axes of a step.
const STEP_PAIRS: usize = STEP_AXES / 2;

/// The codes of a step, one in each byte. A 16-bit lane holds two axes of a row, and rows are in order.
type UnpackedStep = [[__m256i; QUARTERS]; STEP_PAIRS];

/// Unpacks the tile once, so that a member needs only a multiplication and an addition for 32 codes.
#[target_feature(enable = "avx2")]
pub fn scan_residuals(
    tile: &ResidualTile,
    queries: &ResidualQueries,
    members: &StagedMembers,
    (words, scratch): (&mut [u64], &mut [Line]),
    mut prefetcher: StepPrefetcher,
) {
    let step_count = queries.step_counts[members.get_stage_index(0)];
    let steps = &mut cast_slice_mut::<_, UnpackedStep>(scratch)[..step_count];
    let mut key_bytes: [__m256i; QUARTERS] = cast(*tile.scales);
    for bytes in &mut key_bytes {
        let clusters = _mm256_and_si256(*bytes, _mm256_set1_epi16(MAX_TILE_CLUSTERS as i16 - 1));
        let offsets = _mm256_mullo_epi16(clusters, _mm256_set1_epi16(0x0202));
        *bytes = _mm256_add_epi16(offsets, _mm256_set1_epi16(0x0100));
    }
    unpack_steps(tile, steps, &mut prefetcher);
    let (tile, prefetcher) = ((tile, &*steps, &key_bytes), &mut prefetcher);
    let (pairs, rest) = members.members[..members.count].as_chunks::<2>();
    let (pair_words, rest_words) = words[..members.count].as_chunks_mut();
    let get_stage_index =
        |member: u8| members.stage_bits[usize::from(member)].trailing_zeros() as usize;
    for (&pair, words) in pairs.iter().zip(pair_words) {
        let stage_index = get_stage_index(pair[0]);
        *words = match prefetcher.is_sparse() {
            true => {
                prefetcher.prefetch_steps(queries.step_counts[stage_index]);
                bound_residuals::<2, 0>(tile, queries, (pair, stage_index), prefetcher)
            }
            false => bound_residuals::<2, 1>(tile, queries, (pair, stage_index), prefetcher),
        };
    }
    if let ([member], [word]) = (rest, rest_words) {
        [*word] = bound_residuals::<1, 1>(
            tile,
            queries,
            ([*member], get_stage_index(*member)),
            prefetcher,
        );
    }
}

#[target_feature(enable = "popcnt")]
#[inline]
pub fn list_staged_members(
    stages: &[[u8; LINE_LANES]],
    step_counts: &[usize],
    output: &mut StagedMembers,
) {
    portable::list_staged_members(stages, step_counts, output);
}

#[target_feature(enable = "avx2")]
#[inline]
fn unpack_steps(tile: &ResidualTile, output: &mut [UnpackedStep], prefetcher: &mut StepPrefetcher) {
    let (wide_output, narrow_output) = output.split_at_mut(WIDE_STEPS);
    let wide_output = wide_output.as_flattened_mut().as_chunks_mut::<2>().0;
    for (output, group) in wide_output.iter_mut().zip(tile.wide_groups) {
        prefetcher.prefetch_quarters(GROUP_LINES / 2);
        for quarter in 0..QUARTERS {
            [output[0][quarter], output[1][quarter]] = split_pairs(group, quarter);
        }
    }
    let mask = _mm256_set1_epi8(0x0F);
    for (output, step) in narrow_output.iter_mut().zip(tile.steps) {
        prefetcher.prefetch_quarters(GROUP_LINES);
        for quarter in 0..QUARTERS {
            for (index, pairs) in split_pairs(step, quarter).into_iter().enumerate() {
                output[index][quarter] = _mm256_and_si256(pairs, mask);
                output[index + 2][quarter] = _mm256_and_si256(_mm256_srli_epi16::<4>(pairs), mask);
            }
        }
    }
}

/// Returns the first two and the last two bytes of the lanes of 16 rows.
#[target_feature(enable = "avx2")]
#[inline]
fn split_pairs(step: &Step, quarter: usize) -> [__m256i; 2] {
    const ORDER: [u8; 16] = [0, 1, 4, 5, 8, 9, 12, 13, 2, 3, 6, 7, 10, 11, 14, 15];
    let (registers, first): (&[__m256i; 2 * QUARTERS], _) =
        (cast_ref(step), quarter / 2 * 4 + quarter % 2);
    let left = hide_value(_mm256_shuffle_epi8(registers[first], cast([ORDER; 2])));
    let right = hide_value(_mm256_shuffle_epi8(registers[first + 2], cast([ORDER; 2])));
    [_mm256_unpacklo_epi64(left, right), _mm256_unpackhi_epi64(left, right)]
}

/// Returns the rows that each of `members` keeps, and advances `prefetcher` if `PREFETCHES` is 1.
/// `key_bytes` selects each row's minimum key. It sums modulo 2^16: a whole sum fits 16 bits.
#[target_feature(enable = "avx2")]
#[inline]
fn bound_residuals<const COUNT: usize, const PREFETCHES: usize>(
    (tile, steps, key_bytes): (&ResidualTile, &[UnpackedStep], &[__m256i; QUARTERS]),
    queries: &ResidualQueries,
    (members, stage_index): ([u8; COUNT], usize),
    prefetcher: &mut StepPrefetcher,
) -> [u64; COUNT] {
    let steps = &steps[..queries.step_counts[stage_index]];
    let mut group = [queries.get_query(members[0], stage_index); COUNT];
    let mut codes: [&[[i32; STEP_PAIRS]]; COUNT] = [&[]; COUNT];
    let mut sums = [[_mm256_setzero_si256(); QUARTERS]; COUNT];
    for index in 0..COUNT {
        group[index] = queries.get_query(members[index], stage_index);
        codes[index] = &group[index].codes.as_flattened().as_chunks().0[..steps.len()];
        sums[index] = [_mm256_set1_epi16(group[index].terms.initial_dot as i16); QUARTERS];
    }
    for (step_index, step) in steps.iter().enumerate() {
        prefetcher.prefetch_quarters(PREFETCHES * GROUP_LINES);
        for (pair, rows) in step.iter().enumerate() {
            for quarter in 0..QUARTERS {
                for index in 0..COUNT {
                    let codes = _mm256_set1_epi32(codes[index][step_index][pair]);
                    let products = _mm256_maddubs_epi16(rows[quarter], codes);
                    sums[index][quarter] =
                        hide_value(_mm256_add_epi16(sums[index][quarter], products));
                }
            }
        }
    }
    let [scales, biases, errors]: [&[__m256i; QUARTERS]; 3] =
        [cast_ref(tile.scales), cast_ref(tile.biases), cast_ref(tile.get_errors(stage_index))];
    let mut words = [0; COUNT];
    for index in 0..COUNT {
        let ResidualQuery { terms, min_keys, .. } = group[index];
        let bias_weight = _mm256_set1_epi32(cast(terms.bias_weights));
        let error_weight = _mm256_set1_epi32(cast(terms.error_weights));
        let min_keys = _mm256_broadcastsi128_si256(cast(*min_keys));
        let mut is_discarded = sums[index];
        for (quarter, lanes) in is_discarded.iter_mut().enumerate() {
            let bias = _mm256_mulhrs_epi16(biases[quarter], bias_weight);
            let error = _mm256_mulhrs_epi16(errors[quarter], error_weight);
            let key = _mm256_adds_epi16(_mm256_mulhrs_epi16(*lanes, scales[quarter]), bias);
            let min_key = _mm256_shuffle_epi8(min_keys, key_bytes[quarter]);
            *lanes = _mm256_cmpgt_epi16(min_key, _mm256_adds_epi16(key, error));
        }
        for half in 0..2 {
            let bytes = _mm256_packs_epi16(is_discarded[2 * half], is_discarded[2 * half + 1]);
            let bits = !_mm256_movemask_epi8(_mm256_permute4x64_epi64::<0xD8>(bytes));
            words[index] |= u64::from(bits as u32) << (32 * half);
        }
    }
    words
}

/// Keeps the compiler from merging the operations on both sides. It would reassociate sums, which
/// spills registers, and replace two shuffles by five.
#[target_feature(enable = "avx2")]
#[inline]
fn hide_value(mut value: __m256i) -> __m256i {
    // SAFETY: The assembly is only a comment.
    unsafe {
        std::arch::asm!("/* {0} */", inout(ymm_reg) value, options(pure, nomem, nostack, preserves_flags));
    }
    value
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

#[target_feature(enable = "avx2")]
#[inline]
pub fn look_up_lanes(table: &[f32; TABLE_LANES], indexes: &[u32; LINE_LANES]) -> [f32; LINE_LANES] {
    let [low, high]: [__m256i; 2] = cast(*indexes);
    cast([
        _mm256_permutevar8x32_ps(cast(*table), low),
        _mm256_permutevar8x32_ps(cast(*table), high),
    ])
}
