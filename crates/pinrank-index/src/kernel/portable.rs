//! The kernel for any CPU, and the definition of what the others compute.

use super::{
    CodeMatrix, ExactQuery, GROUP_DIMENSIONS, InstructionSet, Kernel, SCORE_LANES, TILE_ROWS, Tile,
    TileQuery, write_tile_row,
};
use crate::mask::iter_set_bits;
use crate::memory::Line;

pub fn vectorize<T>(function: impl FnOnce(Kernel) -> T) -> T {
    function(Kernel(InstructionSet::Portable))
}

pub fn scan_tile(tile: Tile, queries: &[TileQuery], words: &mut [u64]) {
    let groups: &[[[u8; GROUP_DIMENSIONS]; TILE_ROWS]] = bytemuck::cast_slice(tile.codes);
    let terms = tile.terms;
    for (query, word) in queries.iter().zip(words) {
        let query_groups: &[[i8; GROUP_DIMENSIONS]] = bytemuck::cast_slice(query.codes);
        let mut dots = [0; TILE_ROWS];
        for (group, query_codes) in groups.iter().zip(query_groups) {
            for (dot, row_codes) in dots.iter_mut().zip(group) {
                *dot += multiply_codes(row_codes, query_codes);
            }
        }
        *word = dots.into_iter().enumerate().fold(0, |word, (lane, dot)| {
            let key = query.terms.compute_key(
                dot,
                terms.scales[lane],
                terms.biases[lane],
                terms.errors[lane],
            );
            word | u64::from(key >= query.terms.min_key) << lane
        });
    }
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
    query.score_rows(rows, |block| std::array::from_fn(|index| block.map(|row| row[index])))
}

#[inline(always)]
fn multiply_codes(row: &[u8], query: &[i8]) -> i32 {
    // One product fits in 16 bits, which lets the compiler use narrow multiplications.
    let multiply = |(&row, &query)| i32::from(i16::from(row).wrapping_mul(i16::from(query)));
    row.iter().zip(query).map(multiply).fold(0, i32::wrapping_add)
}
