//! Sorts or counts the matching rows of a part. See journal/counts-and-order.md.

use std::iter::from_fn;
use std::sync::Arc;

use arrow::array::ArrayRef;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use pinrank_client::{find_batch_end, measure_array};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, Result, SortOrder, count_values};
use pinrank_table::PatchList;
use roaring::RoaringBitmap;

use super::SearchService;
use super::row_collector::{
    Aggregator, MAX_BATCH_ROW_COUNT, RowBatches, RowCollector, Summary, WeightedRow,
    estimate_summary_bytes,
};
use crate::node::admission::PartPermit;
use crate::node::filter::queue::CostClass;
use crate::node::segments::part_segments::PartSegments;
use crate::node::segments::rows::SegmentRows;
use crate::protocol::aggregation::{Aggregate, AggregateRows, Aggregation};
use crate::protocol::{Part, PartOutput, PartResult};

/// A sample that has a larger share of the rows saves less than its bound costs.
const MIN_ROWS_PER_SAMPLED_ROW: u64 = 4;
/// Merging and encoding this many rows takes about 0.2 ms.
const MAX_INLINE_ROW_COUNT: usize = 2048;
/// A count in place copies at most this much of a column at a time, unless one value is larger.
const MAX_COUNTED_BYTES: usize = 1 << 20;

impl SearchService {
    pub async fn aggregate_rows(self: Arc<Self>, part: Part<AggregateRows>) -> PartResult<Bytes> {
        let aggregate = |loaded, permit| self.aggregate_segments(loaded, permit, &part.operation);
        let PartOutput { digest, mut output } = self.serve_part(&part, aggregate).await?;
        if output.len() == 1 {
            return Ok(PartOutput { digest, output: output.remove(0) });
        }
        let merge = move || {
            let mut total = Aggregate::default();
            for encoded in output {
                total.merge(Aggregate::decode(&encoded)?, &part.operation.aggregation)?;
            }
            total.encode(part.operation.max_reply_bytes)
        };
        Ok(PartOutput { digest, output: run_blocking(merge).await? })
    }

    /// Returns an encoded [`Aggregate`].
    async fn aggregate_segments(
        &self,
        loaded: Arc<PartSegments>,
        permit: PartPermit,
        operation: &AggregateRows,
    ) -> Result<Bytes> {
        let (schema, aggregation) = (&loaded.snapshot.schema, &operation.aggregation);
        let order = match aggregation {
            Aggregation::Sort { order_by, .. } => SortOrder::parse(order_by, schema)?,
            Aggregation::Count { column } => SortOrder::from_column(schema, *column)?,
        };
        let matches = match &operation.filter {
            None => loaded.list_entries().map(|entry| entry.list_live_positions()).collect_vec(),
            Some(filter) => {
                let matches = self.match_predicate(&loaded, &permit, filter).await?.into_iter();
                matches
                    .zip(loaded.list_entries())
                    .map(|(rows, entry)| rows - &*entry.deleted)
                    .collect()
            }
        };
        let match_count = matches.iter().map(RoaringBitmap::len).sum();
        aggregation.check_match_count(match_count)?;
        let max_bytes = operation.max_reply_bytes.filter(|_| loaded.is_complete);
        let aggregator = &Arc::new(Aggregator { loaded, aggregation: aggregation.clone(), order });
        let summary = match *aggregation {
            Aggregation::Sort { limit: 0, .. } => Summary::new(&permit),
            Aggregation::Sort { limit, .. } => {
                self.sort_rows(aggregator, &permit, matches, match_count, limit).await?
            }
            Aggregation::Count { column } => {
                self.count_groups(aggregator, &permit, matches, column).await?
            }
        };
        let encode = move |Summary { rows, permit: _permit, .. }| {
            Aggregate { match_count, rows }.encode(max_bytes)
        };
        self.process_summary(&permit, summary, encode).await
    }

    /// The last of the first `limit` rows of a sample bounds the result. A filter then finds the rows
    /// up to it, which are about as many as the sample if that has `sqrt(match_count * limit)`.
    async fn sort_rows(
        &self,
        aggregator: &Arc<Aggregator>,
        permit: &PartPermit,
        matches: Vec<RoaringBitmap>,
        match_count: u64,
        limit: u64,
    ) -> Result<Summary> {
        let (matches, stride) = (Arc::new(matches), (match_count / limit).isqrt());
        let offsets = matches.iter().positions(|positions| !positions.is_empty()).collect_vec();
        let mut masks = None;
        if stride >= MIN_ROWS_PER_SAMPLED_ROW {
            let (shared, matches) = (aggregator.clone(), matches.clone());
            let sample = (0..matches.len()).flat_map(move |offset| {
                list_rows(offset, matches[offset].clone().into_iter().step_by(stride as usize))
            });
            // A summary with fewer than `limit` rows is at the limit of bytes, which bounds it too.
            let summary = self.collect_rows(aggregator, permit, batch_rows(sample)).await?;
            let (index, position) = summary.rows.last().expect("the sample has rows").address;
            drop(summary);
            let create_bound = async move {
                let Aggregator { loaded, order, .. } = &*shared;
                let offset = loaded.indexes.iter().position(|&other| other == index);
                let row = (offset.expect("the row is from the part"), position as usize);
                order.create_bound(&loaded.gather_rows(&[row], order.columns())?)
            };
            let queue = &self.filter_masks.queue;
            let bound =
                queue.run_evaluation(create_bound.boxed(), CostClass::Normal, permit).await?;
            let evaluation =
                self.filter_masks.evaluate_once(&aggregator.loaded, permit, &offsets, bound);
            masks = Some(evaluation.await?);
        }
        let rows = offsets.into_iter().enumerate().flat_map(move |(index, offset)| {
            let positions = match &masks {
                Some(masks) => {
                    RoaringBitmap::from_iter(masks[index].iter_positions()) & &matches[offset]
                }
                None => matches[offset].clone(),
            };
            list_rows(offset, positions.into_iter())
        });
        self.collect_rows(aggregator, permit, batch_rows(rows)).await
    }

    async fn count_groups(
        &self,
        aggregator: &Arc<Aggregator>,
        permit: &PartPermit,
        matches: Vec<RoaringBitmap>,
        column: usize,
    ) -> Result<Summary> {
        let total = tokio::sync::Mutex::new(None);
        // Each segment merges its own counts. A consumer that waited for memory would leave the other
        // segments unpolled, and they may hold the lock of a column that another part needs.
        let count_segment = async |(offset, positions): (usize, RoaringBitmap)| {
            if let SegmentRows::File(rows) = aggregator.loaded.segments[offset].get_rows() {
                rows.load_filter_columns(&[column]).await?;
            }
            let batches = list_counted_rows(&aggregator.loaded, offset, positions, column);
            let added = self.collect_rows(aggregator, permit, batches).await?;
            let mut total = total.lock().await;
            *total = Some(match total.take() {
                Some(earlier) => self.merge_summaries(aggregator, permit, earlier, added).await?,
                None => added,
            });
            Ok::<_, Error>(())
        };
        let matches =
            matches.into_iter().enumerate().filter(|(_, positions)| !positions.is_empty());
        let counts = matches.map(count_segment).collect_vec();
        let concurrency = self.config.thread_count.div_ceil(2);
        stream::iter(counts).buffer_unordered(concurrency).try_collect::<()>().await?;
        Ok(total.into_inner().unwrap_or_else(|| Summary::new(permit)))
    }

    async fn merge_summaries(
        &self,
        aggregator: &Arc<Aggregator>,
        permit: &PartPermit,
        mut total: Summary,
        added: Summary,
    ) -> Result<Summary> {
        let row_count = total.rows.len() + added.rows.len();
        let key_bytes = total.key_bytes + added.key_bytes;
        total.permit.grow_to(estimate_summary_bytes(row_count, key_bytes)).await;
        total.rows.extend(added.rows);
        drop(added.permit);
        let aggregator = aggregator.clone();
        let reduce =
            move |mut total: Summary| total.reduce_rows(&aggregator.aggregation).map(|()| total);
        self.process_summary(permit, total, reduce).await
    }

    /// Returns the summary of `batches`. Its memory is proportional to that of the result.
    async fn collect_rows(
        &self,
        aggregator: &Arc<Aggregator>,
        permit: &PartPermit,
        batches: RowBatches,
    ) -> Result<Summary> {
        let mut collector = RowCollector::new(aggregator.clone(), batches, permit);
        while let Some(required_bytes) = collector.required_bytes {
            collector.summary.permit.grow_to(required_bytes).await;
            let (queue, steps) = (&self.filter_masks.queue, collector.run_steps().boxed());
            collector = queue.run_evaluation(steps, CostClass::Normal, permit).await?;
        }
        Ok(collector.summary)
    }

    /// Runs `process`, whose time is proportional to the rows of `summary`.
    async fn process_summary<T: Send + 'static>(
        &self,
        permit: &PartPermit,
        summary: Summary,
        process: impl FnOnce(Summary) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if summary.rows.len() <= MAX_INLINE_ROW_COUNT {
            return process(summary);
        }
        let evaluation = async move { process(summary) }.boxed();
        self.filter_masks.queue.run_evaluation(evaluation, CostClass::Slow, permit).await
    }
}

fn list_rows(
    offset: usize,
    positions: impl Iterator<Item = u32>,
) -> impl Iterator<Item = WeightedRow> {
    positions.map(move |position| ((offset, position as usize), 1))
}

fn batch_rows(mut rows: impl Iterator<Item = WeightedRow> + Send + 'static) -> RowBatches {
    Box::new(from_fn(move || {
        let batch = Vec::from_iter(rows.by_ref().take(MAX_BATCH_ROW_COUNT));
        (!batch.is_empty()).then_some(Ok(batch))
    }))
}

/// Counts a column that is in memory in place, so that only one row of each value needs a sort key.
fn list_counted_rows(
    loaded: &PartSegments,
    offset: usize,
    positions: RoaringBitmap,
    column: usize,
) -> RowBatches {
    let rows = loaded.segments[offset].get_rows();
    let patched = loaded.patch_lists[offset].list_differing_rows(&PatchList::default(), &[column]);
    let (stored, patched) = (&positions - &patched, &positions & patched);
    let stored_rows: RowBatches = if !rows.has_column(column) {
        let nulls = stored.min().map(|position| ((offset, position as usize), stored.len()));
        batch_rows(nulls.into_iter())
    } else if let Some(values) = rows.find_column(column) {
        Box::new(count_slices(values, offset, stored))
    } else {
        return batch_rows(list_rows(offset, positions.into_iter()));
    };
    Box::new(stored_rows.chain(batch_rows(list_rows(offset, patched.into_iter()))))
}

/// Yields the first row and the count of each value among `positions`, for one slice of `values` at a time.
fn count_slices(
    values: ArrayRef,
    offset: usize,
    positions: RoaringBitmap,
) -> impl Iterator<Item = Result<Vec<WeightedRow>>> {
    let mut end = 0;
    from_fn(move || {
        let start = positions.range(end as u32..).next()? as usize;
        let rows = start..values.len().min(start + MAX_BATCH_ROW_COUNT);
        end = find_batch_end(rows, MAX_COUNTED_BYTES, |rows| measure_array(&values, rows));
        let indexes = positions.range(start as u32..end as u32).map(|row| row - start as u32);
        let counts = count_values(&values.slice(start, end - start), indexes.collect());
        let create_row = |(index, count)| ((offset, start + index as usize), count);
        Some(counts.map(|counts| counts.into_iter().sorted_unstable().map(create_row).collect()))
    })
}
