//! The requests and results of a scan.

use std::cmp::Ordering;
use std::sync::Arc;

use pinrank_core::compare_ranks;

use crate::mask::is_bit_set;
use crate::{RowMask, SegmentIndex};

/// One segment of a query. A row matches if it is in both masks; `None` selects every row.
#[derive(Clone)]
pub struct ScanTarget {
    /// The segment's index. Queries share a pass over the same `Arc`.
    pub index: Arc<SegmentIndex>,
    /// The rows that satisfy the query's predicate.
    pub filter: Option<Arc<RowMask>>,
    /// The rows that are not deleted in the query's snapshot.
    pub live: Option<Arc<RowMask>>,
}

impl ScanTarget {
    /// Counts the rows that are in both masks.
    pub fn count_matches(&self) -> usize {
        match (&self.filter, &self.live) {
            (None, None) => self.index.row_count(),
            (Some(mask), None) | (None, Some(mask)) => mask.row_count(),
            (Some(filter), Some(live)) => {
                let words = filter.words().iter().zip(live.words());
                words.map(|(left, right)| (left & right).count_ones() as usize).sum()
            }
        }
    }

    /// Estimates the fraction of the rows that a scan bounds. It is zero only if no row matches.
    pub(crate) fn estimate_density(&self) -> f64 {
        let row_count = self.index.row_count().max(1) as f64;
        self.iter_scanned_masks().map(|mask| mask.row_count() as f64 / row_count).product()
    }

    pub(crate) fn contains(&self, position: usize) -> bool {
        self.iter_masks().all(|mask| is_bit_set(mask.words(), position))
    }

    /// Iterates over the masks that a scan applies to its bounds. Candidates must still pass the others.
    pub(crate) fn iter_scanned_masks(&self) -> impl Iterator<Item = &Arc<RowMask>> {
        self.iter_masks().filter(|mask| !mask.is_deferred)
    }

    pub(crate) fn has_deferred_mask(&self) -> bool {
        self.iter_masks().any(|mask| mask.is_deferred)
    }

    fn iter_masks(&self) -> impl Iterator<Item = &Arc<RowMask>> {
        self.filter.iter().chain(&self.live)
    }
}

/// One top-K request.
#[derive(Clone)]
pub struct ScanQuery {
    /// The query vector: finite, of the targets' dimension, and nonzero under cosine.
    pub vector: Vec<f32>,
    /// The maximum number of hits.
    pub k: usize,
    /// If set, rows with a lower score are excluded.
    pub min_score: Option<f64>,
    /// The segments to search, all of one metric and dimension. Share the `Arc` among the queries
    /// of a batch: per-target work is then done once.
    pub targets: Arc<[ScanTarget]>,
}

/// One ranked row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hit {
    /// The value of `compute_score`.
    pub score: f64,
    /// The row ID.
    pub id: i64,
    /// The index of the row's segment in [`ScanQuery::targets`].
    pub target_index: u32,
    /// The row's position in its segment.
    pub position: u32,
}

impl Hit {
    pub(crate) fn compare_rank(&self, other: &Self) -> Ordering {
        compare_ranks((self.score, self.id), (other.score, other.id))
    }
}
