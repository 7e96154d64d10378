//! Queries in the layout of matrix registers, for the kernel that has them.

use bytemuck::{Zeroable, cast_slice_mut};

use super::{GROUP_DIMENSIONS, Kernel, QUERY_GROUP, Tile, TileQuery};
use crate::memory::Line;

/// A matrix register has this many rows of one line: queries, or groups of dimensions.
pub const MATRIX_ROWS: usize = 16;
/// The queries that are multiplied together, in two matrices.
pub const MATRIX_QUERIES: usize = 2 * MATRIX_ROWS;
/// Fewer queries than this are faster with vector instructions.
const MIN_QUERIES: usize = 48;
/// The CPU cycles of a row's bound for one query, apart from the products, and the products in a cycle.
const KEY_CYCLES: f64 = 0.42;
const PRODUCTS_PER_CYCLE: f64 = 380.0;

/// The signed codes of [`MATRIX_QUERIES`] queries for 64 dimensions.
pub type QueryLines = [Line; MATRIX_QUERIES];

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
    /// For each [`MATRIX_QUERIES`] queries, one element for each 64 dimensions.
    matrices: Vec<QueryLines>,
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]
    zero_point: u8,
}

impl QueryMatrices {
    /// Packs the first `group_count` words of each of `codes`, for rows that store the code 0 as
    /// `zero_point`.
    pub fn new<'a>(
        kernel: Kernel,
        (group_count, zero_point): (usize, u8),
        codes: impl ExactSizeIterator<Item = &'a [i32]>,
    ) -> Self {
        let (step_count, mut matrices) = (group_count.div_ceil(MATRIX_ROWS), Vec::new());
        if kernel.estimate_matrix_cycles(group_count * GROUP_DIMENSIONS, codes.len()).is_some() {
            matrices
                .resize(codes.len().div_ceil(MATRIX_QUERIES) * step_count, QueryLines::zeroed());
            for (index, codes) in codes.enumerate() {
                let steps = matrices[index / MATRIX_QUERIES * step_count..].iter_mut();
                for (lines, codes) in steps.zip(codes[..group_count].chunks(MATRIX_ROWS)) {
                    let words = cast_slice_mut(&mut lines[index % MATRIX_QUERIES].0);
                    words[..codes.len()].copy_from_slice(codes);
                }
            }
        }
        Self { kernel, matrices, zero_point }
    }

    /// Returns the number of queries into whose multiples the calls for one tile may be divided.
    pub fn get_group_size(&self) -> usize {
        if self.matrices.is_empty() { QUERY_GROUP } else { usize::MAX }
    }

    /// Like [`Kernel::scan_tile`], but it may keep more rows. If there are matrices, `queries` must be
    /// all of the packed ones.
    #[inline(always)]
    pub fn scan_tile(
        &self,
        tile: Tile,
        queries: &[TileQuery],
        words: &mut [u64],
        upcoming: &[Line],
    ) {
        match self {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: There are matrices only if the kernel has AMX, which implies AVX-512.
            Self { matrices, zero_point, .. } if !matrices.is_empty() => unsafe {
                super::amx::scan_tile((tile, *zero_point), (queries, matrices), words, upcoming)
            },
            _ => self.kernel.scan_tile(tile, queries, words, upcoming),
        }
    }
}
