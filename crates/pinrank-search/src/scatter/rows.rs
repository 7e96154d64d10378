//! Finds and takes rows on the search nodes that hold their segments.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::concat_batches;
use async_trait::async_trait;
use foldhash::{HashMap, HashMapExt};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use pinrank_core::blocking::run_bulk_computation;
use pinrank_core::{Error, ErrorCode, FileId, IdType, Predicate, Result, RowIds, TableSchema};
use pinrank_table::{RowAddress, RowCondition, RowSource, SegmentRef, Snapshot};
use roaring::RoaringBitmap;

use super::SearchCluster;
use super::coverage::ScatterRequest;
use super::traffic_class::TrafficClass;
use crate::placement::{Shard, ShardMap};
use crate::protocol::{Bounded, EncodedRows, FindIds, FindRows, SegmentSelection, TakeRows};

/// A larger take gets messages of its own, each of which asks for about this much.
const REPLY_BYTES: usize = 256 << 10;
const CONCURRENT_CHUNK_COUNT: usize = 4;
/// Larger requests get messages of their own, so that interactive ones do not wait for them.
const MAX_SHARED_ID_COUNT: usize = 4096;
pub(super) const MAX_SHARED_PREDICATE_BYTES: usize = 32 << 10;
/// Two replicas get a write's take of at most this size, and its predicate, which is parsed inline.
const MAX_DUPLICATED_BYTES: usize = 8 << 10;

#[async_trait]
impl RowSource for SearchCluster {
    async fn wait_until_reachable(&self) {
        self.wait_for_owners().await
    }

    async fn find_rows(
        &self,
        snapshot: &Snapshot,
        segments: &[SegmentRef],
        selector: &RowCondition,
    ) -> Result<Vec<RoaringBitmap>> {
        let traffic_class = match selector {
            RowCondition::Ids(ids) if ids.len() <= MAX_SHARED_ID_COUNT => TrafficClass::Lookup,
            _ => TrafficClass::BulkScan,
        };
        self.match_live_rows(snapshot, segments, selector, traffic_class).await
    }

    async fn find_stored_rows(
        &self,
        snapshot: &Snapshot,
        segments: &[SegmentRef],
        ids: &RowIds,
    ) -> Result<Vec<RoaringBitmap>> {
        let selector = RowCondition::Ids(ids.clone());
        self.match_rows(snapshot, segments, &selector, TrafficClass::BulkScan).await
    }

    async fn find_written_rows(
        &self,
        snapshot: &Snapshot,
        segments: &[SegmentRef],
        predicate: &str,
    ) -> Result<Vec<RoaringBitmap>> {
        let is_short = predicate.len() <= MAX_SHARED_PREDICATE_BYTES;
        let traffic_class =
            if is_short { TrafficClass::WritePredicate } else { TrafficClass::BulkScan };
        self.match_live_rows(
            snapshot,
            segments,
            &RowCondition::Predicate(predicate.to_owned()),
            traffic_class,
        )
        .await
    }

    async fn find_ids(
        &self,
        snapshot: &Snapshot,
        excluded: &[FileId],
        ids: &RowIds,
    ) -> Result<Vec<(usize, RowAddress)>> {
        // A node fails a part if any of its segments is lost, and few lookups meet one.
        match self.look_up_ids(snapshot, excluded, ids).await {
            Err(error) if error.code == ErrorCode::DataCorrupted => {
                let segments = snapshot.segments.iter().map(|entry| &entry.segment);
                let unrelated = segments.filter(|segment| segment.find_id_range(ids).is_empty());
                let unrelated_ids = unrelated.map(|segment| segment.file.id);
                let excluded = unrelated_ids.chain(excluded.iter().copied()).unique().collect_vec();
                Box::pin(self.look_up_ids(snapshot, &excluded, ids)).await
            }
            outcome => outcome,
        }
    }

    async fn take_rows(
        &self,
        snapshot: &Snapshot,
        addresses: &[RowAddress],
        columns: &[usize],
    ) -> Result<RecordBatch> {
        let rows = self.take_bounded_rows(snapshot, addresses, columns, None).await?;
        rows.map_err(|_| Error::internal("a take without max_row_bytes exceeded a size limit"))
    }

    async fn take_rows_within(
        &self,
        snapshot: &Snapshot,
        addresses: &[RowAddress],
        columns: &[usize],
        max_bytes: usize,
    ) -> Result<Option<RecordBatch>> {
        let max_row_bytes = max_bytes.checked_div(addresses.len());
        Ok(self.take_bounded_rows(snapshot, addresses, columns, max_row_bytes).await?.ok())
    }
}

impl SearchCluster {
    /// Like [`RowSource::find_ids`], but needs every segment that is not `excluded`.
    async fn look_up_ids(
        &self,
        snapshot: &Snapshot,
        excluded: &[FileId],
        ids: &RowIds,
    ) -> Result<Vec<(usize, RowAddress)>> {
        let excluded_entries = excluded.iter().filter_map(|&id| snapshot.find_segment(id));
        let excluded_shards =
            excluded_entries.map(|entry| entry.segment.shard).sorted().collect_vec();
        let excluded = excluded.iter().filter_map(|&id| get_segment_index(snapshot, id).ok());
        let excluded: Arc<[u32]> = excluded.sorted().collect();
        let reduce_shard = |shard: &Shard| {
            if excluded_shards.binary_search(&shard.id).is_err() {
                return shard.clone();
            }
            let indexes =
                shard.segment_indexes.iter().filter(|index| excluded.binary_search(index).is_err());
            Shard::new(shard.id, snapshot, indexes.copied().collect())
        };
        let shard_map = self.state.shard_maps.get_shards(snapshot);
        let shards = shard_map.shards.iter().map(reduce_shard);
        let shards = &shards.filter(|shard| !shard.segment_indexes.is_empty()).collect_vec();
        let is_small = ids.len() <= MAX_SHARED_ID_COUNT;
        let create_part = |shard_indexes: &[usize]| {
            let segments = list_segment_indexes(shards, shard_indexes)
                .map(|index| &snapshot.segments[index as usize].segment);
            let ids = if is_small { ids.clone() } else { restrict_ids(ids, segments) };
            let shard_ids = shard_indexes.iter().map(|&index| shards[index].id).collect();
            (
                SegmentSelection::Shards { ids: shard_ids, excluded: excluded.clone() },
                FindIds { ids },
            )
        };
        let traffic_class = if is_small { TrafficClass::IdLookup } else { TrafficClass::BulkScan };
        let is_duplicated = self.duplicates_lookups && is_small;
        let token_id = self.token_id;
        let request = ScatterRequest { snapshot, shards, traffic_class, token_id, is_duplicated };
        let replies = self.state.id_lookups.cover_shards(request, create_part).await?;
        let ids = ids.clone();
        let sort_rows = move || {
            let rows = replies.into_iter().flat_map(|reply| reply.output).sorted_unstable().dedup();
            let mut id_index = 0;
            let find_id_index = |(key, segment_index, position): (i64, u32, u32)| {
                id_index = match ids.as_integers() {
                    Some(ids) => {
                        id_index + ids[id_index..].iter().take_while(|&&id| id < key).count()
                    }
                    None => key as usize,
                };
                (id_index, segment_index, position)
            };
            Ok(rows.map(find_id_index).collect_vec())
        };
        let rows = run_bulk_computation(!is_small, sort_rows).await?;
        let locate_row = |(id_index, index, position): (usize, u32, u32)| {
            let segment = snapshot.segments[index as usize].segment.file.id;
            (id_index, RowAddress { segment, position })
        };
        Ok(rows.into_iter().map(locate_row).collect())
    }

    /// Like [`RowSource::take_rows`], unless the mean size of one reply's rows exceeds `max_row_bytes`.
    pub async fn take_bounded_rows(
        &self,
        snapshot: &Snapshot,
        addresses: &[RowAddress],
        columns: &[usize],
        max_row_bytes: Option<usize>,
    ) -> Result<Bounded<RecordBatch>> {
        let schema = Arc::new(snapshot.schema.stored_schema().project(columns)?);
        if columns.is_empty() {
            let options = RecordBatchOptions::new().with_row_count(Some(addresses.len()));
            return Ok(Ok(RecordBatch::try_new_with_options(schema, Vec::new(), &options)?));
        }
        let node_count =
            self.state.routes.get_routes()?.groups.iter().map(Vec::len).fold(1, usize::max);
        // IDs are in memory and their size is known. The history reads those of every loaded row.
        let has_only_ids = columns == [snapshot.schema.id_column()];
        let get_row_bytes = |segment| match snapshot.find_segment(segment) {
            Some(entry) if has_only_ids => entry.segment.get_mean_id_bytes(&snapshot.schema).max(1),
            Some(entry) => compute_row_bytes(&entry.segment, &snapshot.schema, columns),
            None => 1,
        };
        let chunks = split_addresses(addresses, node_count, get_row_bytes).collect_vec();
        let is_bulk = chunks.iter().map(|(_, byte_count)| byte_count).sum::<usize>() > REPLY_BYTES;
        let chunks: Vec<_> = (chunks.into_iter())
            .map(|(chunk, byte_count)| {
                let row_bytes = byte_count / chunk.len();
                self.take_chunk(snapshot, chunk, columns, row_bytes, max_row_bytes, is_bulk)
            })
            .collect();
        let mut chunks = stream::iter(chunks).buffered(CONCURRENT_CHUNK_COUNT);
        let mut batches = Vec::new();
        while let Some(batch) = chunks.try_next().await? {
            let Ok(batch) = batch else { return Ok(batch) };
            batches.push(batch);
        }
        run_bulk_computation(batches.len() > 1, move || Ok(Ok(concat_batches(&schema, &batches)?)))
            .await
    }

    /// Estimates the size of `columns` of a row from the segment with the largest rows, at least 1.
    pub fn estimate_row_bytes(&self, snapshot: &Snapshot, columns: &[usize]) -> usize {
        let widest = self.state.shard_maps.get_shards(snapshot).widest_segment;
        widest.map_or(1, |segment| compute_row_bytes(&segment, &snapshot.schema, columns))
    }

    /// Estimates the size of an ID from the segment with the largest rows.
    pub fn estimate_id_bytes(&self, snapshot: &Snapshot) -> usize {
        if snapshot.schema.id_type() == IdType::Integer {
            return size_of::<i64>();
        }
        let widest = self.state.shard_maps.get_shards(snapshot).widest_segment;
        widest.map_or(0, |segment| segment.get_mean_id_bytes(&snapshot.schema))
    }

    /// Returns the mean size of all blobs of a row.
    pub fn estimate_row_blob_bytes(&self, snapshot: &Snapshot) -> usize {
        let blob_bytes = self.state.shard_maps.get_shards(snapshot).blob_bytes;
        (blob_bytes / snapshot.summary.row_count.max(1)) as usize
    }

    pub(super) async fn match_live_rows(
        &self,
        snapshot: &Snapshot,
        segments: &[SegmentRef],
        selector: &RowCondition,
        traffic_class: TrafficClass,
    ) -> Result<Vec<RoaringBitmap>> {
        let mut matches = self.match_rows(snapshot, segments, selector, traffic_class).await?;
        for (segment, positions) in segments.iter().zip(&mut matches) {
            if !positions.is_empty() {
                *positions -= &*snapshot.get_segment(segment.file.id)?.deleted;
            }
        }
        Ok(matches)
    }

    /// The matches include deleted rows.
    async fn match_rows(
        &self,
        snapshot: &Snapshot,
        segments: &[SegmentRef],
        selector: &RowCondition,
        traffic_class: TrafficClass,
    ) -> Result<Vec<RoaringBitmap>> {
        if let RowCondition::Predicate(filter) = selector {
            self.check_filter_level(Some(filter)).await?;
        }
        let mut output_indexes = HashMap::new();
        for (output_index, segment) in segments.iter().enumerate() {
            if !matches!(selector, RowCondition::Ids(ids) if segment.find_id_range(ids).is_empty())
            {
                output_indexes.insert(get_segment_index(snapshot, segment.file.id)?, output_index);
            }
        }
        let shards = &ShardMap::new(snapshot, output_indexes.keys().copied()).shards;
        let create_part = |shard_indexes: &[usize]| {
            let indexes = list_segment_indexes(shards, shard_indexes).collect_vec();
            let segments = indexes.iter().map(|&index| &snapshot.segments[index as usize].segment);
            let selector = match selector {
                RowCondition::Ids(ids) => RowCondition::Ids(restrict_ids(ids, segments)),
                predicate => predicate.clone(),
            };
            (SegmentSelection::Segments(indexes), FindRows { selector })
        };
        let scatterer = match traffic_class {
            TrafficClass::WritePredicate => &self.state.write_predicates,
            _ => &self.state.finds,
        };
        let is_duplicated = self.duplicates_lookups
            && traffic_class == TrafficClass::WritePredicate
            && matches!(selector, RowCondition::Predicate(text) if is_cheap(text, &snapshot.schema));
        let token_id = self.token_id;
        let request = ScatterRequest { snapshot, shards, traffic_class, token_id, is_duplicated };
        let mut matches = vec![RoaringBitmap::new(); segments.len()];
        for reply in scatterer.cover_shards(request, create_part).await? {
            for (index, positions) in
                list_segment_indexes(shards, &reply.shard_indexes).zip(reply.output)
            {
                matches[output_indexes[&index]] = positions;
            }
        }
        Ok(matches)
    }

    async fn take_chunk(
        &self,
        snapshot: &Snapshot,
        addresses: &[RowAddress],
        columns: &[usize],
        row_bytes: usize,
        max_row_bytes: Option<usize>,
        is_bulk: bool,
    ) -> Result<Bounded<RecordBatch>> {
        // For each segment: the positions to take, and their runs in the output.
        let mut rows_by_segment: HashMap<_, (Vec<u32>, Vec<Range<usize>>)> = HashMap::new();
        let mut start = 0;
        for run in addresses.chunk_by(|left, right| left.segment == right.segment) {
            let (positions, runs) = rows_by_segment.entry(run[0].segment).or_default();
            positions.extend(run.iter().map(|address| address.position));
            runs.push(start..start + run.len());
            start += run.len();
        }
        let rows_by_segment: HashMap<_, _> = (rows_by_segment.into_iter())
            .map(|(id, rows)| Ok((get_segment_index(snapshot, id)?, rows)))
            .collect::<Result<_>>()?;
        let shards = ShardMap::new(snapshot, rows_by_segment.keys().copied()).shards;
        let create_part = |shard_indexes: &[usize]| {
            let indexes = list_segment_indexes(&shards, shard_indexes).collect_vec();
            let positions = indexes.iter().map(|index| rows_by_segment[index].0.clone()).collect();
            let operation =
                TakeRows { positions, columns: columns.to_vec(), max_row_bytes, row_bytes };
            (SegmentSelection::Segments(indexes), operation)
        };
        let (row_count, traffic_class) = (
            addresses.len(),
            if is_bulk { TrafficClass::BulkLookup } else { TrafficClass::Lookup },
        );
        let is_duplicated =
            self.duplicates_lookups && !is_bulk && row_count * row_bytes <= MAX_DUPLICATED_BYTES;
        let token_id = self.token_id;
        let request =
            ScatterRequest { snapshot, shards: &shards, traffic_class, token_id, is_duplicated };
        let replies = self.state.takes.cover_shards(request, create_part).await?;
        let output_schema = Arc::new(snapshot.schema.stored_schema().project(columns)?);
        run_bulk_computation(is_bulk, move || {
            let sources: Vec<_> = match replies.iter().map(|reply| reply.output.as_ref()).collect()
            {
                Ok(sources) => sources,
                Err(&oversized) => return Ok(Err(oversized)),
            };
            // The rows of one segment, such as most of a scan's, arrive in the order of the output.
            if let ([source], 1) = (sources.as_slice(), rows_by_segment.len()) {
                return source.decode(output_schema).map(Ok);
            }
            let mut rows = vec![(0, 0); row_count];
            for (batch_index, reply) in replies.iter().enumerate() {
                let reply_rows = list_segment_indexes(&shards, &reply.shard_indexes)
                    .flat_map(|index| rows_by_segment[&index].1.iter().cloned().flatten());
                for (row_index, output_index) in reply_rows.enumerate() {
                    rows[output_index] = (batch_index, row_index);
                }
            }
            EncodedRows::gather(output_schema, sources, &rows).map(Ok)
        })
        .await
    }
}

/// Returns whether search nodes can evaluate `predicate` on filter codes alone. Another one can keep
/// a whole group busy for seconds.
fn is_cheap(predicate: &str, schema: &TableSchema) -> bool {
    predicate.len() <= MAX_DUPLICATED_BYTES
        && Predicate::parse(predicate, schema)
            .is_ok_and(|predicate| predicate.split_key_conjuncts().1.is_none())
}

/// Returns the mean size of `columns` of a row, at least 1. All narrow columns count as selected.
fn compute_row_bytes(segment: &SegmentRef, schema: &TableSchema, columns: &[usize]) -> usize {
    let (mut selected_bytes, mut vector_bytes) = (0, 0);
    for column in schema.list_vector_columns() {
        let byte_count = column.dimension * size_of::<f32>();
        vector_bytes += byte_count;
        selected_bytes += usize::from(columns.contains(&column.index)) * byte_count;
    }
    let row_bytes = segment.memory_bytes as usize / segment.row_count.max(1) as usize;
    (row_bytes.saturating_sub(vector_bytes) + selected_bytes).max(1)
}

/// Splits `addresses` into chunks, and returns each with its size. That is about [`REPLY_BYTES`]
/// for each node that the chunk can involve: one for each segment, and at most `node_count`.
fn split_addresses(
    mut addresses: &[RowAddress],
    node_count: usize,
    get_row_bytes: impl Fn(FileId) -> usize,
) -> impl Iterator<Item = (&[RowAddress], usize)> {
    std::iter::from_fn(move || {
        let (mut row_sizes, mut byte_count) = (HashMap::new(), 0);
        let (mut last_segment, mut row_bytes) = (None, 0);
        let last_index = addresses.iter().position(|&RowAddress { segment, .. }| {
            if last_segment.replace(segment) != Some(segment) {
                row_bytes = *row_sizes.entry(segment).or_insert_with(|| get_row_bytes(segment));
            }
            byte_count += row_bytes;
            byte_count >= row_sizes.len().min(node_count) * REPLY_BYTES
        });
        let last_index = last_index.or(addresses.len().checked_sub(1))?;
        Some((addresses.split_off(..=last_index)?, byte_count))
    })
}

fn get_segment_index(snapshot: &Snapshot, id: FileId) -> Result<u32> {
    snapshot.get_segment(id)?;
    Ok(snapshot.segments.partition_point(|entry| entry.segment.file.id < id) as u32)
}

/// Lists the segments of some shards, in the order in which a part names them.
pub(super) fn list_segment_indexes(
    shards: &[Shard],
    shard_indexes: &[usize],
) -> impl Iterator<Item = u32> {
    shard_indexes.iter().flat_map(|&index| shards[index].segment_indexes.iter().copied())
}

/// Omits the IDs that none of `segments` can contain.
fn restrict_ids<'a>(ids: &RowIds, segments: impl Iterator<Item = &'a SegmentRef>) -> RowIds {
    // Replies name other IDs by their indexes, and segments have no bounds for them.
    let Some(integers) = ids.as_integers() else { return ids.clone() };
    let ranges = segments.map(|segment| segment.find_id_range(ids));
    let (mut restricted_ids, mut end) = (Vec::<i64>::new(), 0);
    for range in ranges.sorted_by_key(|range| range.start) {
        restricted_ids.extend(&integers[range.start.max(end)..range.end.max(end)]);
        end = range.end.max(end);
    }
    restricted_ids.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_grow_with_the_nodes_that_they_involve() {
        let list_lengths = |segment_count: u32| {
            let create_address = |position| RowAddress {
                segment: FileId([(position % segment_count) as u8; 16]),
                position,
            };
            let addresses = (0..35).map(create_address).collect_vec();
            split_addresses(&addresses, 3, |_| REPLY_BYTES.div_ceil(10))
                .map(|(chunk, _)| chunk.len())
                .collect_vec()
        };
        assert_eq!(list_lengths(1), [10, 10, 10, 5]);
        assert_eq!(list_lengths(2), [20, 15]);
        assert_eq!(list_lengths(9), [30, 5]);
    }
}
