//! The kernel for any CPU, and the definition of what the others compute.

use super::{
    CodeMatrix, ExactQuery, GROUP_DIMENSIONS, InstructionSet, Kernel, SCORE_LANES, TILE_ROWS, Tile,
    TileQuery, TileTerms, write_tile_row,
};
use crate::mask::iter_set_bits;
use crate::memory::{Line, prefetch_lines};

pub fn vectorize<T>(function: impl FnOnce(Kernel) -> T) -> T {
    function(Kernel(InstructionSet::Portable))
}

pub fn scan_tile(tile: Tile, queries: &[TileQuery], words: &mut [u64], upcoming: &[Line]) {
    prefetch_lines(upcoming);
    let groups: &[[[u8; GROUP_DIMENSIONS]; TILE_ROWS]] = bytemuck::cast_slice(tile.codes);
    // Compilers vectorize one long inner product better than many short ones.
    let mut row = vec![[0; GROUP_DIMENSIONS]; groups.len()];
    let TileTerms { scales, biases, errors } = tile.terms;
    words.fill(0);
    for lane in 0..TILE_ROWS {
        row.iter_mut().zip(groups).for_each(|(codes, group)| *codes = group[lane]);
        for (query, word) in queries.iter().zip(&mut *words) {
            let dot = multiply_codes(row.as_flattened(), bytemuck::cast_slice(query.codes));
            let key = query.terms.compute_key(dot, scales[lane], biases[lane], errors[lane]);
            *word |= u64::from(key >= query.terms.min_key) << lane;
        }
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
    let multiply = |(&row, &query)| i32::from(row).wrapping_mul(i32::from(query));
    row.iter().zip(query).map(multiply).fold(0, i32::wrapping_add)
}
