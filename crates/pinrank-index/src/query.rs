//! The requests and results of a scan.

use std::cmp::Ordering;
use std::sync::Arc;

use pinrank_core::compare_ranks;

use crate::filter::Matches;
use crate::mask::is_bit_set;
use crate::{CodeFilter, RowMask, SegmentIndex};

/// One segment of a query. A row matches if it is in all three sets; `None` selects every row.
#[derive(Clone)]
pub struct ScanTarget {
    /// The segment's index. Queries share a pass over the same `Arc`.
    pub index: Arc<SegmentIndex>,
    /// The conditions that the scan evaluates. Their codes must have the row order of `index`.
    pub code_filter: Option<Arc<CodeFilter>>,
    /// The rows that satisfy the query's other conditions.
    pub filter: Option<Arc<RowMask>>,
    /// The rows that are not deleted in the query's snapshot.
    pub live: Option<Arc<RowMask>>,
}

impl ScanTarget {
    /// Returns the target of all rows of `index`.
    pub fn new(index: Arc<SegmentIndex>) -> Self {
        Self { index, code_filter: None, filter: None, live: None }
    }

    /// Estimates the fraction of the rows that match. It is zero only if no row does.
    pub(crate) fn estimate_density(&self) -> f64 {
        let row_count = self.index.row_count().max(1) as f64;
        let counts = self.iter_masks().map(|mask| mask.row_count());
        let counts = counts.chain(self.get_code_matches().map(|matches| matches.row_count));
        counts.map(|count| count as f64 / row_count).product()
    }

    pub(crate) fn contains(&self, position: usize) -> bool {
        let slot = self.index.get_row_order().map_or(position, |order| order.slots[position] as _);
        self.iter_masks().all(|mask| is_bit_set(mask.words(), position))
            && self
                .get_code_matches()
                .is_none_or(|matches| matches.row_count > 0 && is_bit_set(&matches.words, slot))
    }

    /// Returns each of the target's row sets with one bit for each slot.
    pub(crate) fn list_slot_words(&self) -> Vec<Arc<[u64]>> {
        let masks = self.iter_masks().map(|mask| mask.get_slot_words(self.index.get_row_order()));
        masks.chain(self.get_code_matches().map(|matches| matches.words.clone())).collect()
    }

    /// Returns a key that is equal for targets of one index that share their row sets.
    pub(crate) fn get_selection_key(&self) -> [usize; 3] {
        fn get_address<T>(set: &Option<Arc<T>>) -> usize {
            set.as_ref().map_or(0, |set| Arc::as_ptr(set).addr())
        }
        [get_address(&self.code_filter), get_address(&self.filter), get_address(&self.live)]
    }

    fn get_code_matches(&self) -> Option<&Matches> {
        Some(self.code_filter.as_ref()?.get_matches(self.index.get_row_order()))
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
    /// The row ID if it is an integer, and else 0.
    pub id: i64,
    /// The index of the row's segment in [`ScanQuery::targets`].
    pub target_index: u32,
    /// The row's position in its segment.
    pub position: u32,
}

impl ScanQuery {
    /// Orders two hits of the query by rank.
    #[inline]
    pub(crate) fn compare_hits(&self, left: &Hit, right: &Hit) -> Ordering {
        let get_id = |hit: &Hit| {
            self.targets[hit.target_index as usize].index.ids.get_id(hit.position as usize)
        };
        compare_ranks((left.score, left.id), (right.score, right.id))
            .then_with(|| get_id(left).cmp(&get_id(right)))
    }
}
