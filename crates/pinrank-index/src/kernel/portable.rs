//! The kernel for any CPU, and the definition of what the others compute.

use std::array;

use super::{
    CodeMatrix, ExactQuery, GROUP_DIMENSIONS, InstructionSet, Kernel, SCORE_LANES, TILE_ROWS, Tile,
    TileQuery, TileTerms, write_tile_row,
};
use crate::mask::iter_set_bits;
use crate::memory::{Line, prefetch_lines};

/// The pairs of adjacent codes in one group of dimensions of a tile.
const GROUP_PAIRS: usize = TILE_ROWS * GROUP_DIMENSIONS / 2;

pub fn vectorize<T>(function: impl FnOnce(Kernel) -> T) -> T {
    function(Kernel(InstructionSet::Portable))
}

pub fn scan_tile(tile: Tile, queries: &[TileQuery], words: &mut [u64], upcoming: &[Line]) {
    prefetch_lines(upcoming);
    let TileTerms { scales, biases, errors } = tile.terms;
    for (query, word) in queries.iter().zip(words) {
        let dots = multiply_tile(tile.codes, query.codes);
        let keys: [f32; TILE_ROWS] = array::from_fn(|lane| {
            query.terms.compute_key(dots[lane], scales[lane], biases[lane], errors[lane])
        });
        let bits = keys.iter().map(|&key| u64::from(key >= query.terms.min_key));
        // Most words are zero, and testing for that vectorizes better than packing bits.
        *word = match bits.clone().fold(0, |union, bit| union | bit) {
            0 => 0,
            _ => bits.rfold(0, |word, bit| word << 1 | bit),
        };
    }
}

/// Returns each row's inner product with `query`. The loops use only 16-bit multiplications and
/// shifts within lanes, which compilers vectorize for any SIMD instruction set.
fn multiply_tile(codes: &[Line], query: &[Line]) -> [i32; TILE_ROWS] {
    let groups: &[[u16; GROUP_PAIRS]] = bytemuck::cast_slice(codes);
    let query: &[[i8; GROUP_DIMENSIONS]] = bytemuck::cast_slice(query);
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

pub fn transpose_rows(matrix: CodeMatrix, positions: &[u32; TILE_ROWS], output: &mut [Line]) {
    for (lane, &position) in positions.iter().enumerate() {
        write_tile_row(output, lane, bytemuck::cast_slice(matrix.get_row(position)));
    }
}

pub fn multiply_row(row: &[Line], query: &[Line]) -> [i32; 4] {
    [multiply_codes(bytemuck::cast_slice(row), bytemuck::cast_slice(query)), 0, 0, 0]
}

#[inline(always)]
pub fn expand_words(words: &[u64], start: u32, output: &mut Vec<u32>) {
    for (&word, word_start) in words.iter().zip((start..).step_by(TILE_ROWS)) {
        iter_set_bits(word).for_each(|index| output.push(word_start + index as u32));
    }
}

pub fn score_rows(query: &ExactQuery, rows: [&[f32]; SCORE_LANES]) -> [f64; SCORE_LANES] {
    query.score_rows(rows, |block| array::from_fn(|index| block.map(|row| row[index])))
}

#[inline(always)]
fn multiply_codes(row: &[u8], query: &[i8]) -> i32 {
    let multiply = |(&row, &query)| i32::from(row).wrapping_mul(i32::from(query));
    row.iter().zip(query).map(multiply).fold(0, i32::wrapping_add)
}
