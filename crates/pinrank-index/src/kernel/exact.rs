//! Exact scores of several rows at once, with one row in each SIMD lane.

use pinrank_core::{Metric, compute_cosine};

use crate::memory::prefetch_element;

/// The number of rows that are scored at once.
pub const SCORE_LANES: usize = 8;

type Block = [[f32; SCORE_LANES]; SCORE_LANES];

/// A query with the work that `compute_score` repeats for every row done once.
pub struct ExactQuery {
    metric: Metric,
    values: Vec<f64>,
    squared_norm: f64,
}

impl ExactQuery {
    pub fn new(metric: Metric, vector: &[f32]) -> Self {
        let values: Vec<f64> = vector.iter().map(|&value| value.into()).collect();
        let squared_norm = values.iter().map(|value| value * value).sum();
        Self { metric, values, squared_norm }
    }

    /// Each lane repeats the operations of `compute_score` for one row, in the same order.
    #[inline(always)]
    pub(super) fn score_rows(
        &self,
        rows: [&[f32]; SCORE_LANES],
        upcoming: &[&[f32]; SCORE_LANES],
        transpose_block: impl Fn(Block) -> Block,
    ) -> [f64; SCORE_LANES] {
        let scores = match self.metric {
            Metric::Dot => {
                self.sum_terms(rows, upcoming, transpose_block, |query, row| [query * row])[0]
            }
            Metric::Cosine => {
                let [dots, squared_norms] =
                    self.sum_terms(rows, upcoming, transpose_block, |query, row| {
                        [query * row, row * row]
                    });
                std::array::from_fn(|lane| {
                    compute_cosine(dots[lane], self.squared_norm, squared_norms[lane])
                })
            }
            Metric::L2 => {
                let square_difference = |query: f64, row: f64| [(query - row) * (query - row)];
                self.sum_terms(rows, upcoming, transpose_block, square_difference)[0]
                    .map(|sum| -sum)
            }
        };
        scores.map(|score| score + 0.0)
    }

    #[inline(always)]
    fn sum_terms<const SUM_COUNT: usize>(
        &self,
        rows: [&[f32]; SCORE_LANES],
        upcoming: &[&[f32]; SCORE_LANES],
        transpose_block: impl Fn(Block) -> Block,
        compute_terms: impl Fn(f64, f64) -> [f64; SUM_COUNT],
    ) -> [[f64; SCORE_LANES]; SUM_COUNT] {
        let mut sums = [[0.0; SCORE_LANES]; SUM_COUNT];
        let (blocks, rest) = self.values.as_chunks::<SCORE_LANES>();
        let row_blocks = rows.map(|row| &row.as_chunks::<SCORE_LANES>().0[..blocks.len()]);
        for (block_index, values) in blocks.iter().enumerate() {
            // A cache line holds two blocks, so each block prefetches a line of half of the rows.
            // Their first lines are already loading.
            let prefetched_index = (block_index / 2 + 1) * 2 * SCORE_LANES;
            for row in &upcoming.as_chunks::<{ SCORE_LANES / 2 }>().0[block_index % 2] {
                prefetch_element(row, prefetched_index.min(self.values.len() - 1));
            }
            let mut block = Block::default();
            for (output, blocks) in block.iter_mut().zip(&row_blocks) {
                *output = blocks[block_index];
            }
            for (&value, column) in values.iter().zip(&transpose_block(block)) {
                add_column(&mut sums, value, column, &compute_terms);
            }
        }
        for (index, &value) in (blocks.len() * SCORE_LANES..).zip(rest) {
            add_column(&mut sums, value, &rows.map(|row| row[index]), &compute_terms);
        }
        sums
    }
}

#[inline(always)]
fn add_column<const SUM_COUNT: usize>(
    sums: &mut [[f64; SCORE_LANES]; SUM_COUNT],
    query_value: f64,
    column: &[f32; SCORE_LANES],
    compute_terms: impl Fn(f64, f64) -> [f64; SUM_COUNT],
) {
    for (sum_index, sums) in sums.iter_mut().enumerate() {
        for (sum, &row_value) in sums.iter_mut().zip(column) {
            *sum += compute_terms(query_value, row_value.into())[sum_index];
        }
    }
}
