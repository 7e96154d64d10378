//! Queries in the layout of matrix registers, for the kernel that has them.

use std::ops::Range;

use bytemuck::{Zeroable, cast_slice_mut};

use super::{GROUP_DIMENSIONS, Kernel, PrefixQueries, PrefixTile, QUERY_GROUP, Tile, TileQuery};
use crate::memory::Line;

/// A matrix register has this many rows of one line: queries, or groups of dimensions.
pub const MATRIX_ROWS: usize = 16;
/// Fewer queries than this are faster with vector instructions.
const MIN_QUERIES: usize = 48;
/// The CPU cycles of a row's bound for one query, apart from the products, and the products in a cycle.
const KEY_CYCLES: f64 = 0.42;
const PRODUCTS_PER_CYCLE: f64 = 380.0;

/// The signed codes of 16 queries for 64 dimensions.
pub type QueryLines = [Line; MATRIX_ROWS];

impl Kernel {
    /// Returns the approximate CPU cycles of bounding one row of a tile for one of `query_count`
    /// queries in matrix registers, unless vector instructions are faster.
    pub(crate) fn estimate_matrix_cycles(
        self,
        dimension: usize,
        query_count: usize,
    ) -> Option<f64> {
        (self.has_matrix_registers() && query_count >= MIN_QUERIES)
            .then(|| KEY_CYCLES + dimension as f64 / PRODUCTS_PER_CYCLE)
            .filter(|&cycles| cycles < self.estimate_vector_cycles(dimension))
    }
}

/// The codes of consecutive queries, padded with zeros. It is empty unless the kernel has matrix
/// registers that are faster for them.
pub struct QueryMatrices {
    kernel: Kernel,
    /// For each 16 queries, `step_count` matrices.
    matrices: Vec<QueryLines>,
    step_count: usize,
}

impl QueryMatrices {
    /// Packs the first `group_count` words of each of `codes`.
    pub fn new<'a>(
        kernel: Kernel,
        group_count: usize,
        codes: impl ExactSizeIterator<Item = &'a [i32]>,
    ) -> Self {
        let (step_count, mut matrices) = (group_count.div_ceil(MATRIX_ROWS), Vec::new());
        if kernel.estimate_matrix_cycles(group_count * GROUP_DIMENSIONS, codes.len()).is_some() {
            matrices.resize(codes.len().div_ceil(MATRIX_ROWS) * step_count, QueryLines::zeroed());
            for (index, codes) in codes.enumerate() {
                let steps = matrices[index / MATRIX_ROWS * step_count..].iter_mut();
                for (lines, codes) in steps.zip(codes[..group_count].chunks(MATRIX_ROWS)) {
                    let words = cast_slice_mut(&mut lines[index % MATRIX_ROWS].0);
                    words[..codes.len()].copy_from_slice(codes);
                }
            }
        }
        Self { kernel, matrices, step_count }
    }

    /// Returns the number of queries for whose multiples bounding a tile is fastest.
    pub fn get_group_size(&self) -> usize {
        if self.matrices.is_empty() { QUERY_GROUP } else { 8 * MATRIX_ROWS }
    }

    /// Like [`Kernel::scan_tile`] for `queries`, which are the packed ones from index `start`.
    #[inline(always)]
    pub fn scan_tile(
        &self,
        tile: Tile,
        (start, queries): (usize, &[TileQuery]),
        words: &mut [u64],
        upcoming: &[Line],
    ) {
        match self.get_matrices(start..start + queries.len()) {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: There are matrices only if the kernel has AMX, which implies AVX-512.
            Some(matrices) => unsafe {
                super::amx::scan_tile(tile, (queries, matrices), words, upcoming)
            },
            _ => self.kernel.scan_tile(tile, queries, words, upcoming),
        }
    }

    /// Like [`Kernel::scan_prefix`] for the packed `queries`.
    #[inline(always)]
    pub fn scan_prefix(
        &self,
        tile: &PrefixTile,
        queries: &PrefixQueries,
        members: &[u32],
        words: &mut [u64],
        upcoming: [&[Line]; 2],
    ) {
        let range = members[0] as usize..members[members.len() - 1] as usize + 1;
        // Members ascend, so they are consecutive if their range has no other.
        match self.get_matrices(range.clone()).filter(|_| range.len() == members.len()) {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: As above.
            Some(matrices) => unsafe {
                super::amx::scan_prefix(tile, (queries, matrices), members, words, upcoming);
            },
            _ => self.kernel.scan_prefix(tile, queries, members, words, upcoming),
        }
    }

    #[inline(always)]
    fn get_matrices(&self, queries: Range<usize>) -> Option<&[QueryLines]> {
        let [start, end] = [queries.start, queries.end].map(|index| index.div_ceil(MATRIX_ROWS));
        (!self.matrices.is_empty() && queries.start.is_multiple_of(MATRIX_ROWS))
            .then(|| &self.matrices[start * self.step_count..end * self.step_count])
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::kernel::{GROUP_LINES, PrefixTerms, TermLanes};

    #[test]
    fn matrices_keep_the_same_rows_of_a_prefix_as_vector_instructions() {
        let (kernel, rng) = (Kernel::list_supported()[0], &mut StdRng::seed_from_u64(1));
        for (wide_groups, narrow_groups, query_count) in [(8, 8, 48), (8, 24, 77), (16, 3, 130)] {
            let is_packed = kernel.reads_packed_tiles() && query_count % 2 == 0;
            let narrow_lines = (narrow_groups * GROUP_LINES) >> u32::from(is_packed);
            let lines = [wide_groups * GROUP_LINES, narrow_lines]
                .map(|count| (0..count).map(|_| Line(rng.random())).collect::<Vec<_>>());
            let [biases, errors] = &[0; 2].map(|_| TermLanes(rng.random()));
            let tile = PrefixTile { codes: [&lines[0], &lines[1]], is_packed, biases, errors };

            let group_count = wide_groups + narrow_groups;
            let mut generate_word =
                || i32::from_ne_bytes([0; 4].map(|_| rng.random_range(-64..=64_i8) as u8));
            let codes: Vec<i32> = (0..query_count * group_count).map(|_| generate_word()).collect();
            let terms = PrefixTerms { weights: [5, -3], min_key: 100 };
            let queries = PrefixQueries::new(
                group_count,
                codes.chunks(group_count).map(|codes| (terms, codes)),
            );
            let members: Vec<u32> = (0..query_count as u32).collect();

            let [mut words, mut expected] = [0; 2].map(|_| vec![0; query_count]);
            let matrices = QueryMatrices::new(kernel, group_count, codes.chunks(group_count));
            assert_eq!(matrices.matrices.is_empty(), !kernel.has_matrix_registers());
            matrices.scan_prefix(&tile, &queries, &members, &mut words, [&[]; 2]);
            kernel.scan_prefix(&tile, &queries, &members, &mut expected, [&[]; 2]);
            assert_eq!(words, expected);
            assert!(words.iter().any(|&word| word != 0 && word != u64::MAX));
        }
    }
}
