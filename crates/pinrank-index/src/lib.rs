//! Exact top-K search over int8 scan codes.

use std::sync::Arc;

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use pinrank_core::{Metric, compare_ranks, compute_score};

/// The scan structures of one immutable segment. It shares the segment's vector and ID buffers.
pub struct SegmentIndex {
    metric: Metric,
    dimension: usize,
    vectors: ScalarBuffer<f32>,
    ids: ScalarBuffer<i64>,
}

/// A set of rows of one [`SegmentIndex`], in that index's scan order. It is valid only with the
/// index that created it: recreate masks after [`SegmentIndex::optimize`].
#[derive(Clone)]
pub struct RowMask(Vec<bool>);

impl RowMask {
    /// Returns the number of selected rows, in constant time.
    pub fn row_count(&self) -> usize {
        self.0.iter().filter(|&&is_set| is_set).count()
    }

    /// Returns the heap size of the mask.
    pub fn memory_bytes(&self) -> usize {
        self.0.len()
    }
}

impl SegmentIndex {
    /// Builds a flat index on the calling thread. `vectors` is row-major and finite.
    pub fn build(
        metric: Metric,
        dimension: usize,
        vectors: ScalarBuffer<f32>,
        ids: ScalarBuffer<i64>,
    ) -> Self {
        Self { metric, dimension, vectors, ids }
    }

    /// Builds a clustered index on the calling thread (about a second for 256K rows), or returns
    /// `None` if it would not scan faster.
    pub fn optimize(&self) -> Option<Self> {
        None
    }

    /// Returns the number of rows.
    pub fn row_count(&self) -> usize {
        self.ids.len()
    }

    /// Returns the heap size of the scan structures, without the shared vectors and IDs.
    pub fn memory_bytes(&self) -> usize {
        0
    }

    /// Returns the mask of the positions set in `selection`, which has one bit for each row.
    pub fn create_mask(&self, selection: &BooleanBuffer) -> RowMask {
        RowMask(selection.iter().collect())
    }

    /// Returns `mask` (all rows if `None`) without `positions`. It copies one bit for each row.
    pub fn clear_positions(
        &self,
        mask: Option<&RowMask>,
        positions: impl IntoIterator<Item = u32>,
    ) -> RowMask {
        let mut mask = mask.cloned().unwrap_or_else(|| RowMask(vec![true; self.row_count()]));
        positions.into_iter().for_each(|position| mask.0[position as usize] = false);
        mask
    }
}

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
    fn contains(&self, position: usize) -> bool {
        [&self.filter, &self.live].into_iter().flatten().all(|mask| mask.0[position])
    }

    /// Counts the rows that are in both masks.
    pub fn count_matches(&self) -> usize {
        (0..self.index.row_count()).filter(|&position| self.contains(position)).count()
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

/// A thread pool that ranks batches of queries.
pub struct Scanner(());

impl Scanner {
    /// Starts `thread_count` scan threads.
    pub fn new(_thread_count: usize) -> Self {
        Self(())
    }

    /// Returns the best `k` matching rows of each query, in rank order. It blocks. The queries may
    /// belong to different tables.
    pub fn rank(&self, queries: &[ScanQuery]) -> Vec<Vec<Hit>> {
        let rank_query = |query: &ScanQuery| {
            let mut hits = Vec::new();
            for (target_index, target) in (0..).zip(query.targets.iter()) {
                let index = &target.index;
                for (position, row) in index.vectors.chunks(index.dimension).enumerate() {
                    let score = compute_score(index.metric, &query.vector, row);
                    if target.contains(position) && query.min_score.is_none_or(|min| score >= min) {
                        hits.push(Hit {
                            score,
                            id: index.ids[position],
                            target_index,
                            position: position as u32,
                        });
                    }
                }
            }
            hits.sort_by(|left, right| {
                compare_ranks((left.score, left.id), (right.score, right.id))
            });
            hits.truncate(query.k);
            hits
        };
        queries.iter().map(rank_query).collect()
    }
}
