//! Finds and takes rows on the search nodes that hold their segments.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::{concat_batches, interleave_record_batch};
use async_trait::async_trait;
use foldhash::{HashMap, HashMapExt};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use pinrank_core::api::RowSelector;
use pinrank_core::blocking::run_computation;
use pinrank_core::{FileId, Result, TableSchema};
use pinrank_table::{RowAddress, RowSource, SegmentRef, Snapshot};
use roaring::RoaringBitmap;

use super::SearchCluster;
use super::coverage::ScatterRequest;
use crate::search::protocol::{FindPart, TakePart};

/// A larger take gets messages of its own, each of which asks for about this much.
const REPLY_BYTES: usize = 256 << 10;
const CONCURRENT_CHUNK_COUNT: usize = 4;
/// Larger requests get messages of their own, so that interactive ones do not wait for them.
const MAX_SHARED_ID_COUNT: usize = 4096;

#[async_trait]
impl RowSource for SearchCluster {
    async fn find_rows(
        &self,
        snapshot: &Snapshot,
        segments: &[SegmentRef],
        selector: &RowSelector,
    ) -> Result<Vec<RoaringBitmap>> {
        let (output_indexes, candidates): (Vec<_>, Vec<_>) = (segments.iter().copied().enumerate())
            .filter(|(_, segment)| match selector {
                RowSelector::Ids(ids) => !find_id_range(ids, segment).is_empty(),
                RowSelector::Predicate(_) => true,
            })
            .unzip();
        let (is_bulk, size) = match selector {
            RowSelector::Ids(ids) => (ids.len() > MAX_SHARED_ID_COUNT, ids.len() as u64),
            RowSelector::Predicate(_) => {
                (true, segments.iter().map(|segment| segment.memory_bytes).sum())
            }
        };
        let create_part = |indexes: &[usize]| {
            let segments = select_items(&candidates, indexes);
            FindPart {
                snapshot: snapshot.id,
                selector: restrict_selector(selector, &segments),
                segments: segments.iter().map(|segment| segment.file.id).collect(),
            }
        };
        let segment_ids = candidates.iter().map(|segment| segment.file.id).collect_vec();
        let request = ScatterRequest { snapshot, segments: &segment_ids, is_bulk, size };
        let mut matches = vec![RoaringBitmap::new(); segments.len()];
        for reply in self.state.finds.cover_segments(request, create_part).await? {
            // Replies that overlap are equal on the segments that they share.
            for (index, positions) in reply.segment_indexes.into_iter().zip(reply.output) {
                let deleted = &snapshot.get_segment(candidates[index].file.id)?.deleted;
                matches[output_indexes[index]] = positions - &**deleted;
            }
        }
        Ok(matches)
    }

    async fn take_rows(
        &self,
        snapshot: &Snapshot,
        addresses: &[RowAddress],
        columns: &[usize],
    ) -> Result<RecordBatch> {
        let schema = Arc::new(snapshot.schema.stored_schema().project(columns)?);
        if columns.is_empty() {
            let options = RecordBatchOptions::new().with_row_count(Some(addresses.len()));
            return Ok(RecordBatch::try_new_with_options(schema, Vec::new(), &options)?);
        }
        let node_count =
            self.state.routes.get_topology().map_or(1, |topology| topology.groups[0].len());
        let get_row_bytes = |segment| {
            snapshot
                .find_segment(segment)
                .map_or(1, |entry| compute_row_bytes(&entry.segment, &snapshot.schema, columns))
        };
        let chunks = split_addresses(addresses, node_count, get_row_bytes).collect_vec();
        let is_bulk = chunks.iter().map(|(_, byte_count)| byte_count).sum::<usize>() > REPLY_BYTES;
        let chunks: Vec<_> = (chunks.into_iter())
            .map(|(chunk, byte_count)| {
                self.take_chunk(snapshot, chunk, columns, byte_count / chunk.len(), is_bulk)
            })
            .collect();
        let batches: Vec<_> =
            stream::iter(chunks).buffered(CONCURRENT_CHUNK_COUNT).try_collect().await?;
        run_computation(batches.len() > 1, move || Ok(concat_batches(&schema, &batches)?)).await
    }
}

impl SearchCluster {
    async fn take_chunk(
        &self,
        snapshot: &Snapshot,
        addresses: &[RowAddress],
        columns: &[usize],
        row_bytes: usize,
        is_bulk: bool,
    ) -> Result<RecordBatch> {
        // For each segment: the positions to take, and the index of each in the output.
        let mut rows_by_segment: HashMap<_, (Vec<u32>, Vec<usize>)> = HashMap::new();
        for (output_index, address) in addresses.iter().enumerate() {
            rows_by_segment
                .entry(address.segment)
                .or_default()
                .extend([(address.position, output_index)]);
        }
        let (segment_ids, (positions, output_indexes)): (Vec<_>, (Vec<_>, Vec<_>)) =
            rows_by_segment.into_iter().unzip();
        let create_part = |indexes: &[usize]| TakePart {
            snapshot: snapshot.id,
            segments: select_items(&segment_ids, indexes),
            positions: select_items(&positions, indexes),
            columns: columns.to_vec(),
            row_bytes,
        };
        let row_count = addresses.len();
        let request =
            ScatterRequest { snapshot, segments: &segment_ids, is_bulk, size: row_count as u64 };
        let replies = self.state.takes.cover_segments(request, create_part).await?;
        let output_schema = Arc::new(snapshot.schema.stored_schema().project(columns)?);
        run_computation(is_bulk, move || {
            let mut sources = vec![(0, 0); row_count];
            let mut batches = Vec::with_capacity(replies.len());
            for (batch_index, reply) in replies.into_iter().enumerate() {
                let reply_rows =
                    reply.segment_indexes.iter().flat_map(|&index| &output_indexes[index]);
                for (row_index, &output_index) in reply_rows.enumerate() {
                    sources[output_index] = (batch_index, row_index);
                }
                batches.push(reply.output.decode(output_schema.clone())?);
            }
            Ok(interleave_record_batch(&batches.iter().collect_vec(), &sources)?)
        })
        .await
    }
}

/// Estimates the size of `columns` of a row from the segment with the largest rows, at least 1.
pub(crate) fn estimate_row_bytes(snapshot: &Snapshot, columns: &[usize]) -> usize {
    let segments = snapshot.segments.iter().map(|entry| &entry.segment);
    let largest =
        segments.max_by_key(|segment| segment.memory_bytes / u64::from(segment.row_count.max(1)));
    largest.map_or(1, |segment| compute_row_bytes(segment, &snapshot.schema, columns))
}

/// Returns the mean size of `columns` of a row, at least 1. All narrow columns count as selected.
fn compute_row_bytes(segment: &SegmentRef, schema: &TableSchema, columns: &[usize]) -> usize {
    let omitted_bytes = match columns.contains(&schema.vector_column()) {
        true => 0,
        false => schema.dimension() * size_of::<f32>(),
    };
    let row_bytes = segment.memory_bytes as usize / segment.row_count.max(1) as usize;
    row_bytes.saturating_sub(omitted_bytes).max(1)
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
        let last_index = addresses.iter().position(|&RowAddress { segment, .. }| {
            byte_count += *row_sizes.entry(segment).or_insert_with(|| get_row_bytes(segment));
            byte_count >= row_sizes.len().min(node_count) * REPLY_BYTES
        });
        let last_index = last_index.or(addresses.len().checked_sub(1))?;
        Some((addresses.split_off(..=last_index)?, byte_count))
    })
}

fn select_items<T: Clone>(items: &[T], indexes: &[usize]) -> Vec<T> {
    indexes.iter().map(|&index| items[index].clone()).collect()
}

/// Returns the range of the sorted `ids` that lie within the ID bounds of `segment`.
fn find_id_range(ids: &[i64], segment: &SegmentRef) -> Range<usize> {
    ids.partition_point(|&id| id < segment.min_id)..ids.partition_point(|&id| id <= segment.max_id)
}

/// Omits the IDs that none of `segments` can contain.
fn restrict_selector(selector: &RowSelector, segments: &[SegmentRef]) -> RowSelector {
    let RowSelector::Ids(ids) = selector else { return selector.clone() };
    let ranges = segments.iter().map(|segment| find_id_range(ids, segment));
    let (mut restricted_ids, mut end) = (Vec::new(), 0);
    for range in ranges.sorted_by_key(|range| range.start) {
        restricted_ids.extend(&ids[range.start.max(end)..range.end.max(end)]);
        end = range.end.max(end);
    }
    RowSelector::Ids(restricted_ids)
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
