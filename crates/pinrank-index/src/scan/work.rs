//! The cost of requests, by which the scanner divides its time and reports its backlog. The unit is
//! rows times vectors times dimensions, before filters and pruning.

use std::time::Duration;

use crate::memory::LINE_BYTES;
use crate::{ScanQuery, SegmentIndex};

/// Selecting and rescoring one hit takes about as long as scanning this many rows.
const ROWS_PER_HIT: usize = 750;
/// Encoding a query for a segment takes about as long as scanning this many rows.
const ROWS_PER_SEGMENT: usize = 4096;
/// Reading a row from memory takes about as long as multiplying it by this many vectors.
const VECTORS_PER_READ: usize = 8;
/// The timeout of any step, and the cost that adds a nanosecond: a quarter of a typical thread's rate.
const MIN_TIMEOUT: Duration = Duration::from_micros(400);
const COST_PER_NANOSECOND: u64 = 64;

/// Returns the time after which a thread that works on `cost` counts as stalled.
pub fn estimate_timeout(cost: u64) -> Duration {
    MIN_TIMEOUT + Duration::from_nanos(cost / COST_PER_NANOSECOND)
}

/// Returns what one more query adds to a scan of `index`.
pub fn estimate_segment_cost(index: &SegmentIndex) -> u64 {
    compute_cost(index.row_count() + ROWS_PER_SEGMENT, index.dimension)
}

impl ScanQuery {
    /// Returns about what the query adds to [`Scanner::get_backlog`](super::Scanner::get_backlog).
    pub fn estimate_cost(&self) -> u64 {
        let indexes = self.targets.iter().map(|target| &*target.index);
        let hit_count = self.k.min(indexes.clone().map(SegmentIndex::row_count).sum());
        indexes.map(estimate_segment_cost).sum::<u64>()
            + estimate_hits_cost(hit_count, self.vector.len())
    }
}

/// Returns the cost of one scan of `index` for `query_count` queries.
pub fn estimate_scan_cost(index: &SegmentIndex, query_count: usize) -> u64 {
    estimate_segment_cost(index) * query_count as u64
        + estimate_rows_cost(index.row_count(), index.dimension, 0)
}

/// Returns the cost of reading `row_count` rows, and multiplying them by `query_count` vectors.
pub fn estimate_rows_cost(row_count: usize, dimension: usize, query_count: usize) -> u64 {
    compute_cost(row_count * (query_count + VECTORS_PER_READ), dimension)
}

pub fn estimate_hits_cost(hit_count: usize, dimension: usize) -> u64 {
    compute_cost(ROWS_PER_HIT * hit_count, dimension)
}

/// Scan codes are padded to whole cache lines.
fn compute_cost(pair_count: usize, dimension: usize) -> u64 {
    (pair_count * dimension.next_multiple_of(LINE_BYTES)) as u64
}
