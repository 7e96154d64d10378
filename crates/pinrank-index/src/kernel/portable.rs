//! The kernel for any CPU, and the definition of what the others compute.

use pinrank_core::{Metric, compute_score};

use super::{
    CodeMatrix, DOT_LANES, GROUP_DIMENSIONS, SCORE_LANES, TILE_ROWS, Tile, TileQuery,
    write_tile_row,
};
use crate::memory::Line;

pub fn vectorize<T>(function: impl FnOnce() -> T) -> T {
    function()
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
            let key =
                query.compute_key(dot, terms.scales[lane], terms.biases[lane], terms.errors[lane]);
            word | u64::from(key >= query.min_key) << lane
        });
    }
}

pub fn transpose_rows(matrix: CodeMatrix, positions: &[u32; TILE_ROWS], output: &mut [Line]) {
    for (lane, &position) in positions.iter().enumerate() {
        write_tile_row(output, lane, bytemuck::cast_slice(matrix.get_row(position)));
    }
}

pub fn multiply_rows(
    matrix: CodeMatrix,
    positions: &[u32; DOT_LANES],
    query: &[Line],
) -> [i32; DOT_LANES] {
    positions.map(|position| {
        multiply_codes(bytemuck::cast_slice(matrix.get_row(position)), bytemuck::cast_slice(query))
    })
}

#[inline(always)]
pub fn expand_words(words: impl Iterator<Item = u64>, start: u32, output: &mut Vec<u32>) {
    for (mut word, word_start) in words.zip((start..).step_by(TILE_ROWS)) {
        while word != 0 {
            output.push(word_start + word.trailing_zeros());
            word &= word - 1;
        }
    }
}

pub fn score_rows(
    metric: Metric,
    query: &[f32],
    rows: [&[f32]; SCORE_LANES],
) -> [f64; SCORE_LANES] {
    rows.map(|row| compute_score(metric, query, row))
}

#[inline(always)]
fn multiply_codes(row: &[u8], query: &[i8]) -> i32 {
    // One product fits in 16 bits, which lets the compiler use narrow multiplications.
    let multiply = |(&row, &query)| i32::from(i16::from(row).wrapping_mul(i16::from(query)));
    row.iter().zip(query).map(multiply).fold(0, i32::wrapping_add)
}
