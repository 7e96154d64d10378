//! A cost model, in approximate CPU cycles for each row, that chooses between equally exact ways
//! to scan. journal/scan-layout.md has the measurements behind the constants.

use crate::codes::Prefilter;

/// Memory bandwidth of one core while the other cores also read.
const BYTES_PER_CYCLE: f64 = 3.0;
/// Two 64-byte multiply-add instructions.
const PRODUCTS_PER_CYCLE: f64 = 128.0;
/// The floating-point part of a bound costs as much as this many more dimensions.
const KEY_DIMENSIONS: f64 = 16.0;

/// The cost of scanning one row from a particular kind of tile.
#[derive(Clone, Copy)]
pub struct TileCost {
    memory_cycles: f64,
    decode_cycles: f64,
    query_cycles: f64,
}

impl TileCost {
    /// Returns the cost of tiles transposed from row codes.
    pub fn for_rows(dimension: usize) -> Self {
        Self::new(dimension, dimension + 8, 2.0 + dimension as f64 / 24.0)
    }

    pub fn for_prefilter(prefilter: &Prefilter) -> Self {
        let dimension = prefilter.dimension();
        match prefilter {
            Prefilter::Nibbles(_) => {
                Self::new(dimension, dimension / 2 + 8, dimension as f64 / 48.0)
            }
            Prefilter::Prefix(_) => Self::new(dimension, dimension + 12, 0.0),
        }
    }

    fn new(dimension: usize, row_bytes: usize, decode_cycles: f64) -> Self {
        Self {
            memory_cycles: row_bytes as f64 / BYTES_PER_CYCLE,
            decode_cycles,
            query_cycles: (dimension as f64 + KEY_DIMENSIONS) / PRODUCTS_PER_CYCLE,
        }
    }

    /// Returns the cycles for `query_count` queries. Loads and arithmetic partly overlap.
    pub fn estimate_cycles(self, query_count: usize) -> f64 {
        if query_count == 0 {
            return 0.0;
        }
        self.memory_cycles.hypot(self.decode_cycles + query_count as f64 * self.query_cycles)
    }
}

/// Returns the cycles of bounding a row from its row code for `pairs_per_row` queries on average.
pub fn estimate_refine_cycles(dimension: usize, pairs_per_row: f64) -> f64 {
    let loaded_fraction = 1.0 - (-pairs_per_row).exp();
    let memory_cycles = loaded_fraction * (dimension + 32) as f64 / BYTES_PER_CYCLE;
    memory_cycles.hypot(pairs_per_row * (5.0 + dimension as f64 / 40.0))
}
