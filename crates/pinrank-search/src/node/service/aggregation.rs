//! Sorts or counts the matching rows of a part. See journal/counts-and-order.md.

use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use pinrank_core::blocking::{run_blocking, run_computation};
use pinrank_core::{Result, SortOrder, count_values};
use pinrank_table::{PatchList, RowCondition};
use roaring::RoaringBitmap;

use super::SearchService;
use super::part::Access;
use crate::Priority;
use crate::node::segments::part_segments::PartSegments;
use crate::node::segments::rows::SegmentRows;
use crate::protocol::aggregation::{
    Aggregate, AggregateRows, Aggregation, KeyedRow, MAX_KEY_BYTES,
};
use crate::protocol::{Part, PartOutput, PartResult};

/// A sample that has a larger share of the rows saves less than its bound costs.
const MIN_ROWS_PER_SAMPLED_ROW: u64 = 4;
/// The least number of rows that are collected between two reductions.
const MIN_UNREDUCED_ROW_COUNT: usize = 256;
/// Merging and encoding this many rows takes about 0.2 ms.
const MAX_INLINE_ROW_COUNT: usize = 2048;

/// A row as an offset into the part's segments and a position, and the number of rows that it stands for.
type WeightedRow = ((usize, usize), u64);

/// What the segments of one part share.
struct Aggregator {
    loaded: Arc<PartSegments>,
    aggregation: Aggregation,
    order: SortOrder,
}

impl SearchService {
    pub async fn aggregate_rows(self: Arc<Self>, part: Part<AggregateRows>) -> PartResult<Bytes> {
        let aggregate = |loaded| self.aggregate_segments(loaded, &part.operation);
        let PartOutput { digest, output } = self.serve_part(&part, Access::Scan, aggregate).await?;
        let is_expensive =
            output.iter().map(|item| item.rows.len()).sum::<usize>() > MAX_INLINE_ROW_COUNT;
        let encode = move || {
            let mut total = Aggregate::default();
            output
                .into_iter()
                .try_for_each(|item| total.merge(item, &part.operation.aggregation))?;
            total.encode(part.operation.max_reply_bytes)
        };
        Ok(PartOutput { digest, output: run_computation(is_expensive, encode).await? })
    }

    async fn aggregate_segments(
        &self,
        loaded: Arc<PartSegments>,
        AggregateRows { filter, aggregation, .. }: &AggregateRows,
    ) -> Result<Aggregate> {
        let schema = &loaded.snapshot.schema;
        let order = match aggregation {
            Aggregation::Sort { order_by, .. } => SortOrder::parse(order_by, schema)?,
            Aggregation::Count { column } => SortOrder::from_column(schema, *column)?,
        };
        let matches = match filter {
            None => loaded.list_entries().map(|entry| entry.list_live_positions()).collect_vec(),
            Some(filter) => {
                let selector = RowCondition::Predicate(filter.to_string());
                let matches = self.match_rows(loaded.clone(), &selector).await?.into_iter();
                matches
                    .zip(loaded.list_entries())
                    .map(|(rows, entry)| rows - &*entry.deleted)
                    .collect()
            }
        };
        let match_count = matches.iter().map(RoaringBitmap::len).sum();
        aggregation.check_match_count(match_count)?;
        let aggregator = Arc::new(Aggregator { loaded, aggregation: aggregation.clone(), order });
        let rows = match *aggregation {
            Aggregation::Sort { limit: 0, .. } => Vec::new(),
            Aggregation::Sort { limit, .. } => {
                self.sort_rows(aggregator, matches, match_count, limit).await?
            }
            Aggregation::Count { column } => self.count_groups(aggregator, matches, column).await?,
        };
        Ok(Aggregate { match_count, rows })
    }

    /// The last of the first `limit` rows of a sample bounds the result. A filter then finds the rows
    /// up to it, which are about as many as the sample if that has `sqrt(match_count * limit)`.
    async fn sort_rows(
        &self,
        aggregator: Arc<Aggregator>,
        matches: Vec<RoaringBitmap>,
        match_count: u64,
        limit: u64,
    ) -> Result<Vec<KeyedRow>> {
        let (matches, stride) = (Arc::new(matches), (match_count / limit).isqrt());
        let offsets = matches.iter().positions(|positions| !positions.is_empty()).collect_vec();
        let mut masks = None;
        if stride >= MIN_ROWS_PER_SAMPLED_ROW {
            let (shared, matches) = (aggregator.clone(), matches.clone());
            let find_bound = move || {
                let sample = matches.iter().enumerate().flat_map(|(offset, positions)| {
                    positions
                        .iter()
                        .step_by(stride as usize)
                        .map(move |position| (offset, position as usize))
                });
                let Aggregator { loaded, order, .. } = &*shared;
                // A summary with fewer than `limit` rows is at the limit of bytes, which bounds it too.
                let rows = shared.collect_rows(sample.map(|row| (row, 1)))?;
                let (index, position) = rows.last().expect("the sample has rows").address;
                let offset = loaded.indexes.iter().position(|&other| other == index);
                let row = (offset.expect("the row is from the part"), position as usize);
                order.create_bound(&loaded.gather_rows(&[row], order.columns())?)
            };
            let bound = self.run_aggregation_step(find_bound).await?;
            let max_backlog = self.config.get_max_backlog(Priority::Batch);
            let evaluation =
                self.filter_masks.evaluate_once(&aggregator.loaded, &offsets, bound, max_backlog);
            masks = Some(evaluation.await?);
        }
        self.run_aggregation_step(move || {
            let list_rows = |(index, &offset): (usize, &usize)| {
                let positions = match &masks {
                    Some(masks) => {
                        RoaringBitmap::from_iter(masks[index].iter_positions()) & &matches[offset]
                    }
                    None => matches[offset].clone(),
                };
                positions.into_iter().map(move |position| ((offset, position as usize), 1))
            };
            aggregator.collect_rows(offsets.iter().enumerate().flat_map(list_rows))
        })
        .await
    }

    async fn count_groups(
        &self,
        aggregator: Arc<Aggregator>,
        matches: Vec<RoaringBitmap>,
        column: usize,
    ) -> Result<Vec<KeyedRow>> {
        let count_segment = async |(offset, positions): (usize, RoaringBitmap)| {
            if let SegmentRows::File(rows) = aggregator.loaded.segments[offset].get_rows() {
                rows.load_filter_columns(&[column]).await?;
            }
            let aggregator = aggregator.clone();
            self.run_aggregation_step(move || aggregator.count_segment(offset, positions, column))
                .await
        };
        let matches =
            matches.into_iter().enumerate().filter(|(_, positions)| !positions.is_empty());
        let mut counts = FuturesUnordered::from_iter(matches.map(count_segment));
        let mut total = Vec::new();
        while let Some(mut rows) = counts.try_next().await? {
            let aggregator = aggregator.clone();
            total.append(&mut rows);
            total = run_computation(total.len() > MAX_INLINE_ROW_COUNT, move || {
                aggregator.aggregation.reduce_rows(&mut total).map(|()| total)
            })
            .await?;
        }
        Ok(total)
    }

    /// Leaves half of the scan threads' cores to searches.
    async fn run_aggregation_step<T: Send + 'static>(
        &self,
        step: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = self.aggregation_permits.clone().acquire_owned().await;
        run_blocking(move || {
            let _permit = permit;
            step()
        })
        .await
    }
}

impl Aggregator {
    /// Counts a column that is in memory in place, so that only one row of each value needs a sort key.
    fn count_segment(
        &self,
        offset: usize,
        mut positions: RoaringBitmap,
        column: usize,
    ) -> Result<Vec<KeyedRow>> {
        let rows = self.loaded.segments[offset].get_rows();
        let patched =
            self.loaded.patch_lists[offset].list_differing_rows(&PatchList::default(), &[column]);
        let (stored, mut counts) = (&positions - patched, Vec::new());
        if !rows.has_column(column) {
            counts.extend(stored.min().map(|position| (position, stored.len())));
        } else if let Some(values) = rows.find_column(column) {
            counts = count_values(&values, stored.iter().collect())?;
        }
        if !counts.is_empty() {
            positions -= stored;
        }
        counts.sort_unstable();
        let rows = counts.into_iter().chain(positions.iter().map(|position| (position, 1)));
        self.collect_rows(rows.map(|(position, count)| ((offset, position as usize), count)))
    }

    /// Returns the summary of `rows`. Its memory is proportional to that of the result.
    fn collect_rows(&self, rows: impl Iterator<Item = WeightedRow>) -> Result<Vec<KeyedRow>> {
        let (rows, weights) = rows.tee();
        let mut counts = weights.map(|(_, count)| count);
        let (mut collected, mut reduced_count, mut added_bytes) = (Vec::<KeyedRow>::new(), 0, 0);
        self.loaded.visit_chunks(
            rows.map(|(row, _)| row),
            self.order.columns(),
            |rows, values| {
                let sort_keys = self.order.encode_keys(values)?;
                for ((&(offset, position), sort_key), count) in
                    rows.iter().zip(&sort_keys).zip(&mut counts)
                {
                    let (sort_key, reduced) = (sort_key.data(), &mut collected[..reduced_count]);
                    let address = (self.loaded.indexes[offset], position as u32);
                    match self.aggregation {
                        Aggregation::Sort { limit, .. } => {
                            if reduced
                                .get(limit as usize - 1)
                                .is_some_and(|last| *last.sort_key < *sort_key)
                            {
                                continue;
                            }
                        }
                        Aggregation::Count { .. } => {
                            if let Ok(index) =
                                reduced.binary_search_by(|row| (*row.sort_key).cmp(sort_key))
                            {
                                let row = &mut reduced[index];
                                (row.address, row.count) =
                                    (row.address.min(address), row.count + count);
                                continue;
                            }
                        }
                    }
                    collected.push(KeyedRow { sort_key: sort_key.into(), address, count });
                    added_bytes += sort_key.len();
                    if collected.len() >= 2 * reduced_count + MIN_UNREDUCED_ROW_COUNT
                        || added_bytes > MAX_KEY_BYTES
                    {
                        self.aggregation.reduce_rows(&mut collected)?;
                        (reduced_count, added_bytes) = (collected.len(), 0);
                    }
                }
                Ok(())
            },
        )?;
        self.aggregation.reduce_rows(&mut collected)?;
        Ok(collected)
    }
}
