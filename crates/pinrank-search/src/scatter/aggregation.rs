//! Has nodes sort or count the matching rows, and merges their summaries. See journal/counts-and-order.md.

use std::cmp::Reverse;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use pinrank_catalog::FormatLevel;
use pinrank_core::Result;
use pinrank_core::api::MAX_K;
use pinrank_core::blocking::run_bulk_computation;
use pinrank_core::memory_pool::MemoryPool;
use pinrank_table::{RowAddress, Snapshot};

use super::SearchCluster;
use super::coverage::{Reply, ScatterRequest};
use super::routes::Routes;
use super::traffic_class::TrafficClass;
use crate::placement::Shard;
use crate::protocol::SegmentSelection;
use crate::protocol::aggregation::{Aggregate, AggregateRows, Aggregation, KeyedRow};

/// The replies of one round take at most this fraction of the memory pool, unless it has only one.
const ROUND_POOL_DIVISOR: usize = 16;
/// The replies of the first round may have this much together, so that it remains a small read.
const FIRST_ROUND_BYTES: usize = 2 << 20;
const MIN_REPLY_BYTES: usize = 64 << 10;
/// What the first round allows for each row of an order.
const SORTED_ROW_BYTES: usize = 128;
/// A row beside its key: the allocation of the key, and a list that is copied while it is sorted.
const MERGED_ROW_BYTES: usize = 16 + 2 * size_of::<KeyedRow>();
const MAX_INLINE_MERGE_BYTES: usize = 256 << 10;

/// The output of [`SearchCluster::aggregate_rows`].
pub struct AggregatedRows {
    /// The number of live rows that match the filter.
    pub match_count: u64,
    /// The first rows of an order. For counts, one row of each value: the most frequent value first, and
    /// equally frequent ones in ascending order.
    pub addresses: Vec<RowAddress>,
    /// For counts, the number of rows with each value.
    pub counts: Vec<u64>,
}

impl SearchCluster {
    /// Summarizes the live rows of `snapshot` that match `filter`. `reserve_memory` is called with the
    /// bytes of each round of replies and of their merge, and may refuse it.
    pub async fn aggregate_rows(
        &self,
        snapshot: &Snapshot,
        filter: Option<&str>,
        aggregation: Aggregation,
        reserve_memory: impl Fn(usize) -> Result<()>,
    ) -> Result<AggregatedRows> {
        let is_count = matches!(aggregation, Aggregation::Count { .. });
        self.require_new_nodes(if is_count { "count_by" } else { "order_by" }).await?;
        self.check_filter_level(filter).await?;
        let operation =
            AggregateRows { filter: filter.map(Arc::from), aggregation, max_reply_bytes: None };
        let mut match_count = filter.is_none().then_some(snapshot.summary.row_count);
        // A count is cheaper than the rows that each node would send before a refusal.
        if let Aggregation::Sort { ref order_by, limit } = operation.aggregation
            && limit.min(snapshot.summary.row_count) > MAX_K as u64
        {
            let aggregation = Aggregation::Sort { order_by: order_by.clone(), limit: 0 };
            let count = AggregateRows { aggregation, ..operation.clone() };
            let total = self.merge_parts(snapshot, count, match_count, &reserve_memory).await?;
            operation.aggregation.check_match_count(total.match_count)?;
            match_count = Some(total.match_count);
        }
        let Aggregate { match_count, rows } =
            self.merge_parts(snapshot, operation, match_count, &reserve_memory).await?;
        let locate_row = |(index, position): (u32, u32)| RowAddress {
            segment: snapshot.segments[index as usize].segment.file.id,
            position,
        };
        let mut rows = rows.iter().map(|row| (locate_row(row.address), row.count)).collect_vec();
        rows.sort_by_key(|&(_, count)| Reverse(count));
        let (addresses, counts) = rows.into_iter().unzip();
        Ok(AggregatedRows {
            match_count,
            addresses,
            counts: if is_count { counts } else { Vec::new() },
        })
    }

    /// Merges summaries that cover each shard exactly once. A node sends only the size of a summary whose
    /// memory is not reserved, and is asked again in a round with fewer parts. Without `match_count`, the
    /// first round is small, because a filter may match few rows.
    async fn merge_parts(
        &self,
        snapshot: &Snapshot,
        mut operation: AggregateRows,
        match_count: Option<u64>,
        reserve_memory: &impl Fn(usize) -> Result<()>,
    ) -> Result<Aggregate> {
        let count_nodes =
            |routes: Arc<Routes>| routes.nodes.len().div_ceil(routes.groups.len().max(1));
        let node_count = self.state.routes.get_routes().map_or(1, count_nodes);
        let max_round_bytes = MemoryPool::get_global().get_capacity() / ROUND_POOL_DIVISOR;
        let small_reply_bytes = FIRST_ROUND_BYTES / node_count;
        let expected_bytes = match operation.aggregation {
            Aggregation::Sort { limit, .. } => {
                let row_count = limit.min(match_count.unwrap_or(snapshot.summary.row_count));
                let max_bytes = if match_count.is_some() { usize::MAX } else { small_reply_bytes };
                (row_count as usize * SORTED_ROW_BYTES).min(max_bytes)
            }
            Aggregation::Count { .. } => small_reply_bytes,
        };
        let mut max_reply_bytes =
            expected_bytes.min(max_round_bytes / node_count).max(MIN_REPLY_BYTES);
        let can_limit = self.state.catalog.get_format_level() >= FormatLevel::RELEASE_0_3_1;
        let mut shards = self.state.shard_maps.get_shards(snapshot).shards.to_vec();
        // The shards of each part that must be repeated.
        let (mut pending, mut part_count) = (Vec::<Vec<Shard>>::new(), node_count);
        let (mut total, mut total_bytes) = (Aggregate::default(), 0);
        while !shards.is_empty() {
            reserve_memory(total_bytes + part_count * max_reply_bytes)?;
            operation.max_reply_bytes = can_limit.then_some(max_reply_bytes);
            let replies = self.request_parts(snapshot, &shards, &operation).await?;
            let mut reply_bytes: usize = replies.iter().map(|reply| reply.output.len()).sum();
            let (replies, remaining_shards) = select_disjoint_replies(replies, &shards);
            pending.extend((!remaining_shards.is_empty()).then_some(remaining_shards));
            for Reply { shard_indexes, output } in replies {
                let row_count = match Aggregate::decode_header(&output)? {
                    Ok(row_count) => row_count,
                    Err(byte_count) => {
                        // The margin bounds the number of rounds if other nodes get these shards.
                        max_reply_bytes = max_reply_bytes.max(byte_count + byte_count / 8);
                        pending.push(
                            shard_indexes.iter().map(|&index| shards[index].clone()).collect(),
                        );
                        continue;
                    }
                };
                let decoded_bytes = output.len() + row_count * MERGED_ROW_BYTES;
                reserve_memory(total_bytes + reply_bytes + decoded_bytes)?;
                reply_bytes -= output.len();
                let (aggregation, is_expensive) = (
                    operation.aggregation.clone(),
                    total_bytes + decoded_bytes > MAX_INLINE_MERGE_BYTES,
                );
                (total, total_bytes) = run_bulk_computation(is_expensive, move || {
                    total.merge(Aggregate::decode(&output)?, &aggregation)?;
                    let row_sizes =
                        total.rows.iter().map(|row| row.sort_key.len() + MERGED_ROW_BYTES);
                    let total_bytes = row_sizes.sum();
                    Ok((total, total_bytes))
                })
                .await?;
            }
            part_count = (max_round_bytes / max_reply_bytes).max(1).min(pending.len());
            shards = pending.split_off(pending.len() - part_count).concat();
            shards.sort_by_key(|shard| shard.id);
        }
        operation.aggregation.check_keys(&total.rows).map(|()| total)
    }

    async fn request_parts(
        &self,
        snapshot: &Snapshot,
        shards: &[Shard],
        operation: &AggregateRows,
    ) -> Result<Vec<Reply<Bytes>>> {
        let create_part = |shard_indexes: &[usize]| {
            let ids = shard_indexes.iter().map(|&index| shards[index].id).collect();
            (SegmentSelection::Shards { ids, excluded: Arc::default() }, operation.clone())
        };
        let request = ScatterRequest {
            snapshot,
            shards,
            traffic_class: TrafficClass::BulkScan,
            token_id: self.token_id,
            is_duplicated: false,
        };
        self.state.aggregations.cover_shards(request, create_part).await
    }
}

/// Returns the `replies` that overlap no earlier selected one, and the `shards` that they lack. A hedge
/// can overlap the part that it repeats, and a count cannot be divided among its shards.
fn select_disjoint_replies<T, S: Clone>(
    mut replies: Vec<Reply<T>>,
    shards: &[S],
) -> (Vec<Reply<T>>, Vec<S>) {
    let mut is_covered = vec![false; shards.len()];
    replies.retain(|Reply { shard_indexes, .. }| {
        let is_disjoint = shard_indexes.iter().all(|&index| !is_covered[index]);
        shard_indexes.iter().for_each(|&index| is_covered[index] |= is_disjoint);
        is_disjoint
    });
    let remaining = shards.iter().zip(is_covered).filter(|(_, is_covered)| !is_covered);
    (replies, remaining.map(|(shard, _)| shard.clone()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_of_an_overlapping_reply_remain() {
        let replies = [(vec![0], 'a'), (vec![0, 1, 2], 'b'), (vec![2, 3], 'c')]
            .map(|(shard_indexes, output)| Reply { shard_indexes, output });
        let (selected, shards) = select_disjoint_replies(replies.into(), &[10, 11, 12, 13]);
        assert_eq!(selected.iter().map(|reply| reply.output).collect_vec(), ['a', 'c']);
        assert_eq!(shards, [11]);
    }
}
