//! The index of one segment.

use std::fmt;
use std::sync::Arc;

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use pinrank_core::Metric;

use crate::RowMask;
use crate::codes::{Prefilter, RowCodes};
use crate::optimize::{ProbedPrefilter, build_prefilters};

/// The rounding margins of the bounds hold up to this dimension.
const MAX_PROVED_DIMENSION: usize = 4096;
const _: () = assert!(pinrank_core::MAX_DIMENSION <= MAX_PROVED_DIMENSION);
/// Scoring fewer rows than this costs less than encoding a query for them.
const MIN_ENCODED_ROWS: usize = 16;

/// The scan structures of one immutable segment. It shares the segment's vector and ID buffers.
#[derive(Clone)]
pub struct SegmentIndex {
    pub(crate) metric: Metric,
    pub(crate) dimension: usize,
    pub(crate) vectors: ScalarBuffer<f32>,
    pub(crate) ids: ScalarBuffer<i64>,
    /// `None` below [`MIN_ENCODED_ROWS`]: every matching row is then scored exactly.
    pub(crate) codes: Option<Arc<RowCodes>>,
    /// The prefilter, if any, followed by the shorter forms that share its codes.
    prefilters: Arc<[ProbedPrefilter]>,
}

impl SegmentIndex {
    /// Builds a flat index on the calling thread. `vectors` is row-major and finite.
    ///
    /// # Panics
    /// If `dimension` is not between 1 and 4,096, or `vectors` does not hold one row for each ID.
    pub fn build(
        metric: Metric,
        dimension: usize,
        vectors: ScalarBuffer<f32>,
        ids: ScalarBuffer<i64>,
    ) -> Self {
        assert!(
            (1..=MAX_PROVED_DIMENSION).contains(&dimension),
            "dimension {dimension} is invalid"
        );
        assert_eq!(vectors.len(), ids.len() * dimension, "vectors must hold one row for each ID");
        let codes = (ids.len() >= MIN_ENCODED_ROWS)
            .then(|| Arc::new(RowCodes::build(metric, dimension, &vectors)));
        Self { metric, dimension, vectors, ids, codes, prefilters: Arc::default() }
    }

    /// Returns this index with the prefilter that suits its rows best, or `None` if none would
    /// make it faster. It blocks and uses one core. The result shares this index's memory and
    /// accepts its masks.
    pub fn optimize(&self) -> Option<Self> {
        if !self.prefilters.is_empty() {
            return None;
        }
        Some(Self { prefilters: build_prefilters(self)?.into(), ..self.clone() })
    }

    /// Returns the number of rows.
    pub fn row_count(&self) -> usize {
        self.ids.len()
    }

    /// Returns the heap size of the scan structures, without the shared vectors and IDs.
    pub fn memory_bytes(&self) -> usize {
        self.codes.as_deref().map_or(0, RowCodes::memory_bytes)
            + self.prefilters.iter().map(|probed| probed.prefilter.memory_bytes()).sum::<usize>()
    }

    /// Returns the mask of the positions set in `selection`.
    ///
    /// # Panics
    /// If `selection` does not have one bit for each row.
    pub fn create_mask(&self, selection: &BooleanBuffer) -> RowMask {
        assert_eq!(selection.len(), self.row_count(), "selection must have one bit for each row");
        RowMask::from_selection(selection)
    }

    /// Returns `mask` (all rows if `None`) without `positions`. It copies one bit for each row.
    pub fn clear_positions(
        &self,
        mask: Option<&RowMask>,
        positions: impl IntoIterator<Item = u32>,
    ) -> RowMask {
        let select_all = || self.create_mask(&BooleanBuffer::new_set(self.row_count()));
        let mut mask = mask.cloned().unwrap_or_else(select_all);
        positions.into_iter().for_each(|position| mask.clear_position(position as usize));
        mask
    }

    /// Returns the prefilter with the lowest estimated cost for a pass of `query_count` queries.
    pub(crate) fn choose_prefilter(&self, query_count: usize) -> Option<&Prefilter> {
        let costs = self.prefilters.iter().map(|probed| {
            (probed.estimate_typical_cost(self.dimension, query_count), &probed.prefilter)
        });
        Some(costs.min_by(|left, right| left.0.total_cmp(&right.0))?.1)
    }

    pub(crate) fn get_vector(&self, position: usize) -> &[f32] {
        &self.vectors[position * self.dimension..][..self.dimension]
    }
}

impl fmt::Debug for SegmentIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} x {} {} index", self.row_count(), self.dimension, self.metric)?;
        match self.prefilters.first().map(|probed| &probed.prefilter) {
            None => Ok(()),
            Some(Prefilter::Nibbles(_)) => write!(formatter, " with 4-bit codes"),
            Some(Prefilter::Prefix(prefix)) => {
                write!(formatter, " with a PCA prefix of {}", prefix.dimension())
            }
        }
    }
}
