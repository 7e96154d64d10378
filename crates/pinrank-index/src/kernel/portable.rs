//! The kernel for any CPU, and the definition of what the others compute.

use std::array;

use super::{
    CodeMatrix, ExactQuery, FINE_QUERY_BITS, GROUP_DIMENSIONS, GROUP_LINES, InstructionSet, Kernel,
    PAIR_LANES, PrefixQueries, PrefixTerms, PrefixTile, SCORE_LANES, TERM_FRACTION_BITS, TILE_ROWS,
    Tile, TileQuery, TileTerms, write_tile_row,
};
use crate::mask::iter_set_bits;
use crate::memory::{Line, prefetch_elements};

/// The pairs of adjacent codes in one group of dimensions of a tile.
const GROUP_PAIRS: usize = TILE_ROWS * GROUP_DIMENSIONS / 2;

pub fn vectorize<T>(function: impl FnOnce(Kernel) -> T) -> T {
    function(Kernel(InstructionSet::Portable))
}

pub fn scan_tile(tile: Tile, queries: &[TileQuery], words: &mut [u64], upcoming: &[Line]) {
    prefetch_elements(upcoming);
    let TileTerms { scales, biases, errors } = tile.terms;
    for (query, word) in queries.iter().zip(words) {
        let dots = multiply_tile(tile.codes, bytemuck::cast_slice(query.codes));
        let keys: [f32; TILE_ROWS] = array::from_fn(|lane| {
            query.terms.compute_key(dots[lane], scales[lane], biases[lane], errors[lane])
        });
        *word = pack_bits(|row| keys[row] >= query.terms.min_key);
    }
}

pub fn scan_prefix(
    tile: &PrefixTile,
    queries: &PrefixQueries,
    members: &[u32],
    words: &mut [u64],
    upcoming: [&[Line]; 2],
) {
    upcoming.into_iter().for_each(prefetch_elements);
    for (word, &member) in words.iter_mut().zip(members) {
        *word = bound_prefix(tile, queries.get_query(member));
    }
}

#[inline(always)]
pub fn list_nonzero_words(words: &[u64], output: &mut [u32]) -> usize {
    (0..).zip(words).fold(0, |count, (index, &word)| {
        output[count] = index;
        count + usize::from(word != 0)
    })
}

fn bound_prefix(tile: &PrefixTile, (terms, mut codes): (&PrefixTerms, &[i32])) -> u64 {
    let [bias_weight, error_weight] = terms.weights.map(i32::from);
    let mut keys: [i32; TILE_ROWS] = array::from_fn(|row| {
        let (bias, error) = (i32::from(tile.biases.0[row]), i32::from(tile.errors.0[row]));
        (bias * bias_weight + error * error_weight) >> TERM_FRACTION_BITS
    });
    for run in tile.codes {
        let dots = multiply_tile(run, bytemuck::cast_slice(codes));
        keys.iter_mut().zip(dots).for_each(|(key, dot)| *key += dot);
        codes = &codes[run.len() / GROUP_LINES..];
    }
    pack_bits(|row| keys[row] >= terms.min_key)
}

#[inline(always)]
fn pack_bits(is_kept: impl Fn(usize) -> bool) -> u64 {
    // Most words are zero, and testing for that vectorizes better than packing bits.
    match (0..TILE_ROWS).fold(false, |union, row| union | is_kept(row)) {
        false => 0,
        true => (0..TILE_ROWS).rfold(0, |word, row| word << 1 | u64::from(is_kept(row))),
    }
}

/// Returns each row's inner product with `query`. The loops use only 16-bit multiplications and
/// shifts within lanes, which compilers vectorize for any SIMD instruction set.
fn multiply_tile(codes: &[Line], query: &[[i8; GROUP_DIMENSIONS]]) -> [i32; TILE_ROWS] {
    let groups: &[[u16; GROUP_PAIRS]] = bytemuck::cast_slice(codes);
    let mut dots = [0; TILE_ROWS];
    for (group, codes) in groups.iter().zip(query) {
        let codes = codes.map(i16::from);
        let (even, odd) = (repeat_pair([codes[0], codes[2]]), repeat_pair([codes[1], codes[3]]));
        let mut pair_sums = [0; GROUP_PAIRS];
        for index in 0..GROUP_PAIRS {
            let pair = u16::from_le(group[index]);
            pair_sums[index] = (pair & 0xFF) as i16 * even[index] + (pair >> 8) as i16 * odd[index];
        }
        let row_halves: [i32; TILE_ROWS] = bytemuck::cast(pair_sums);
        for (dot, halves) in dots.iter_mut().zip(&row_halves) {
            *dot += (halves >> 16) + (halves << 16 >> 16);
        }
    }
    dots
}

#[inline(always)]
fn repeat_pair(pair: [i16; 2]) -> [i16; GROUP_PAIRS] {
    bytemuck::cast([bytemuck::cast::<_, u32>(pair); TILE_ROWS])
}

pub fn transpose_rows(matrix: CodeMatrix, slots: &[u32; TILE_ROWS], output: &mut [Line]) {
    for (lane, &slot) in slots.iter().enumerate() {
        write_tile_row(output, lane, bytemuck::cast_slice(matrix.get_row(slot)));
    }
}

pub fn multiply_pairs<'a, const PLANES: usize>(
    mut get_pair: impl FnMut(usize) -> (&'a [Line], [&'a [Line]; PLANES]),
) -> [i32; PAIR_LANES] {
    array::from_fn(|index| {
        let (row, planes) = get_pair(index);
        planes.into_iter().fold(0, |sum: i32, query| {
            (sum << FINE_QUERY_BITS).wrapping_add(multiply_codes(
                bytemuck::cast_slice(row),
                bytemuck::cast_slice(query),
            ))
        })
    })
}

#[inline(always)]
pub fn expand_words(
    words: &[u64],
    mut prepare_word: impl FnMut(usize) -> (u32, u64),
    output: &mut Vec<u32>,
) {
    for word_index in (0..words.len()).filter(|&index| words[index] != 0) {
        let (start, word) = prepare_word(word_index);
        iter_set_bits(word).for_each(|index| output.push(start + index as u32));
    }
}

pub fn deposit_bits(bits: u64, mask: u64) -> u64 {
    iter_set_bits(mask).enumerate().map(|(source, target)| (bits >> source & 1) << target).sum()
}

pub fn score_rows(
    query: &ExactQuery,
    rows: [&[f32]; SCORE_LANES],
    upcoming: &[&[f32]; SCORE_LANES],
) -> [f64; SCORE_LANES] {
    query.score_rows(rows, upcoming, |block| array::from_fn(|index| block.map(|row| row[index])))
}

#[inline(always)]
fn multiply_codes(row: &[u8], query: &[i8]) -> i32 {
    let multiply = |(&row, &query)| i32::from(row).wrapping_mul(i32::from(query));
    row.iter().zip(query).map(multiply).fold(0, i32::wrapping_add)
}
