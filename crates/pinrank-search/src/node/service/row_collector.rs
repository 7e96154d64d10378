//! Reduces rows to the summary of an aggregation, in steps and within reserved memory.

use std::sync::Arc;

use pinrank_core::{Result, SortOrder, end_step};

use crate::node::admission::PartPermit;
use crate::node::segments::bounded_gather::MAX_CHUNK_ROW_COUNT;
use crate::node::segments::part_segments::PartSegments;
use crate::protocol::aggregation::{Aggregation, KeyedRow, MAX_KEY_BYTES};

/// The limit on the rows of one item of a [`RowBatches`].
pub(super) const MAX_BATCH_ROW_COUNT: usize = 16 << 10;
/// The bounds on the number of rows that are collected between two reductions.
const UNREDUCED_ROW_COUNTS: (usize, usize) = (256, 256 << 10);
/// A [`KeyedRow`] in a list that has just doubled, its scratch space in a sort, and its key's padding.
const BYTES_PER_ROW: usize = 96;
/// A batch of rows, and a small result.
const INITIAL_BYTES: usize = MAX_BATCH_ROW_COUNT * size_of::<WeightedRow>() + (128 << 10);

/// A row as an offset into the part's segments and a position, and the number of rows that it stands for.
pub(super) type WeightedRow = ((usize, usize), u64);
pub(super) type RowBatches = Box<dyn Iterator<Item = Result<Vec<WeightedRow>>> + Send>;

/// What the segments of one part share.
pub(super) struct Aggregator {
    pub loaded: Arc<PartSegments>,
    pub aggregation: Aggregation,
    pub order: SortOrder,
}

/// Rows with the permit of their memory.
pub(super) struct Summary {
    pub rows: Vec<KeyedRow>,
    /// The size of their sort keys.
    pub key_bytes: usize,
    pub permit: PartPermit,
}

pub(super) struct RowCollector {
    aggregator: Arc<Aggregator>,
    batches: RowBatches,
    /// The rows of the last batch, of which the first `collected_count` have been collected.
    batch: Vec<WeightedRow>,
    collected_count: usize,
    chunk_length: usize,
    /// Its first `reduced_count` rows are sorted and reduced.
    pub summary: Summary,
    reduced_count: usize,
    reduced_key_bytes: usize,
    /// What the permit must hold for the next step, or `None` once the summary is complete.
    pub required_bytes: Option<usize>,
}

/// Returns the memory of `row_count` rows with `key_bytes`, which their reply copies.
pub(super) fn estimate_summary_bytes(row_count: usize, key_bytes: usize) -> usize {
    row_count * BYTES_PER_ROW + 2 * key_bytes
}

impl Summary {
    /// Returns no rows, with a child of `permit`.
    pub fn new(permit: &PartPermit) -> Self {
        Self { rows: Vec::new(), key_bytes: 0, permit: permit.create_child() }
    }

    pub fn reduce_rows(&mut self, aggregation: &Aggregation) -> Result<()> {
        aggregation.reduce_rows(&mut self.rows)?;
        self.key_bytes = self.rows.iter().map(|row| row.sort_key.len()).sum();
        Ok(())
    }
}

impl RowCollector {
    pub fn new(aggregator: Arc<Aggregator>, batches: RowBatches, permit: &PartPermit) -> Self {
        Self {
            aggregator,
            batches,
            batch: Vec::new(),
            collected_count: 0,
            chunk_length: MAX_CHUNK_ROW_COUNT,
            summary: Summary::new(permit),
            reduced_count: 0,
            reduced_key_bytes: 0,
            required_bytes: Some(INITIAL_BYTES),
        }
    }

    /// Continues until the summary is complete or needs more memory. It yields after each chunk, and
    /// waits for nothing.
    pub async fn run_steps(mut self) -> Result<Self> {
        while self.required_bytes.is_some_and(|bytes| bytes <= self.summary.permit.count_bytes()) {
            if self.collected_count < self.batch.len() {
                self.collect_chunk()?;
            } else if let Some(batch) = self.batches.next() {
                (self.batch, self.collected_count) = (batch?, 0);
            } else {
                self.reduce_rows()?;
                self.required_bytes = None;
            }
            end_step().await;
        }
        Ok(self)
    }

    /// Collects the next rows of the batch, or else raises `required_bytes` and keeps none of them.
    fn collect_chunk(&mut self) -> Result<()> {
        let aggregator = self.aggregator.clone();
        let Aggregator { loaded, aggregation, order } = &*aggregator;
        let start = self.collected_count;
        let rows = self.batch[start..].iter().take(self.chunk_length).map(|&(row, _)| row);
        let values =
            loaded.gather_chunk(&Vec::from_iter(rows), order.columns(), &mut self.chunk_length)?;
        let sort_keys = order.encode_keys(&values)?;
        let chunk_key_bytes: usize = sort_keys.iter().map(|key| key.data().len()).sum();
        let byte_count = self.batch.len() * size_of::<WeightedRow>()
            + estimate_summary_bytes(
                self.summary.rows.len() + values.num_rows(),
                self.summary.key_bytes + chunk_key_bytes,
            );
        if byte_count > self.summary.permit.count_bytes() {
            self.required_bytes = Some(byte_count + byte_count / 4);
            return Ok(());
        }
        self.collected_count += values.num_rows();
        for (index, sort_key) in (start..).zip(&sort_keys) {
            let ((offset, position), count) = self.batch[index];
            let (sort_key, reduced) =
                (sort_key.data(), &mut self.summary.rows[..self.reduced_count]);
            let address = (loaded.indexes[offset], position as u32);
            match *aggregation {
                Aggregation::Sort { limit, .. } => {
                    let last = reduced.get(limit as usize - 1);
                    if last.is_some_and(|last| *last.sort_key < *sort_key) {
                        continue;
                    }
                }
                Aggregation::Count { .. } => {
                    if let Ok(index) = reduced.binary_search_by(|row| (*row.sort_key).cmp(sort_key))
                    {
                        let row = &mut reduced[index];
                        (row.address, row.count) = (row.address.min(address), row.count + count);
                        continue;
                    }
                }
            }
            self.summary.rows.push(KeyedRow { sort_key: sort_key.into(), address, count });
            self.summary.key_bytes += sort_key.len();
            let (min_count, max_count) = UNREDUCED_ROW_COUNTS;
            if self.summary.rows.len() - self.reduced_count
                >= self.reduced_count.clamp(min_count, max_count)
                || self.summary.key_bytes - self.reduced_key_bytes > MAX_KEY_BYTES / 4
            {
                self.reduce_rows()?;
            }
        }
        Ok(())
    }

    fn reduce_rows(&mut self) -> Result<()> {
        self.summary.reduce_rows(&self.aggregator.aggregation)?;
        (self.reduced_count, self.reduced_key_bytes) =
            (self.summary.rows.len(), self.summary.key_bytes);
        Ok(())
    }
}
