//! Has nodes sort or count the matching rows, and merges their summaries. See journal/counts-and-order.md.

use std::cmp::Reverse;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use pinrank_core::Result;
use pinrank_core::api::MAX_K;
use pinrank_core::blocking::run_bulk_computation;
use pinrank_table::{RowAddress, Snapshot};

use super::SearchCluster;
use super::coverage::{Reply, ScatterRequest};
use super::traffic_class::TrafficClass;
use crate::protocol::SegmentSelection;
use crate::protocol::aggregation::{Aggregate, AggregateRows, Aggregation};

/// The memory of a merge, over the size of the replies.
const MERGE_BYTES_PER_REPLY_BYTE: usize = 8;
const MAX_INLINE_REPLY_BYTES: usize = 32 << 10;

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
    /// size of the merge, and may refuse it.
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
        let operation = AggregateRows { filter: filter.map(Arc::from), aggregation };
        // A count is cheaper than the rows that each node would send before a refusal.
        if let Aggregation::Sort { ref order_by, limit } = operation.aggregation
            && limit.min(snapshot.summary.row_count) > MAX_K as u64
        {
            let aggregation = Aggregation::Sort { order_by: order_by.clone(), limit: 0 };
            let count = AggregateRows { aggregation, ..operation.clone() };
            let total = self.merge_parts(snapshot, count, &reserve_memory).await?;
            operation.aggregation.check_match_count(total.match_count)?;
        }
        let Aggregate { match_count, rows } =
            self.merge_parts(snapshot, operation, &reserve_memory).await?;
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

    async fn merge_parts(
        &self,
        snapshot: &Snapshot,
        operation: AggregateRows,
        reserve_memory: &impl Fn(usize) -> Result<()>,
    ) -> Result<Aggregate> {
        let outputs = self.cover_shards_once(snapshot, &operation).await?;
        let reply_bytes = outputs.iter().map(Bytes::len).sum::<usize>();
        reserve_memory(reply_bytes * MERGE_BYTES_PER_REPLY_BYTE)?;
        run_bulk_computation(reply_bytes > MAX_INLINE_REPLY_BYTES, move || {
            let mut total = Aggregate::default();
            for output in outputs {
                total.merge(Aggregate::decode(&output)?, &operation.aggregation)?;
            }
            Ok(total)
        })
        .await
    }

    /// Returns outputs that cover each shard exactly once. A hedge can overlap the part that it repeats,
    /// and a count cannot be divided among its shards, so the rest of such a reply is requested again.
    async fn cover_shards_once(
        &self,
        snapshot: &Snapshot,
        operation: &AggregateRows,
    ) -> Result<Vec<Bytes>> {
        let mut shards = self.state.shard_maps.get_shards(snapshot).shards.to_vec();
        let mut outputs = Vec::new();
        while !shards.is_empty() {
            let create_part = |shard_indexes: &[usize]| {
                let ids = shard_indexes.iter().map(|&index| shards[index].id).collect();
                (SegmentSelection::Shards { ids, excluded: Arc::default() }, operation.clone())
            };
            let request = ScatterRequest {
                snapshot,
                shards: &shards,
                traffic_class: TrafficClass::BulkScan,
                token_id: self.token_id,
                is_duplicated: false,
            };
            let replies = self.state.aggregations.cover_shards(request, create_part).await?;
            outputs.extend(select_disjoint_replies(replies, &mut shards));
        }
        Ok(outputs)
    }
}

/// Returns the outputs of the `replies` that overlap no earlier selected one, and removes their `shards`.
fn select_disjoint_replies<T, S>(replies: Vec<Reply<T>>, shards: &mut Vec<S>) -> Vec<T> {
    let (mut is_covered, mut outputs) = (vec![false; shards.len()], Vec::new());
    for Reply { shard_indexes, output } in replies {
        if shard_indexes.iter().all(|&index| !is_covered[index]) {
            shard_indexes.iter().for_each(|&index| is_covered[index] = true);
            outputs.push(output);
        }
    }
    let mut flags = is_covered.into_iter();
    shards.retain(|_| flags.next() == Some(false));
    outputs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_of_an_overlapping_reply_remain() {
        let replies = [(vec![0], 'a'), (vec![0, 1, 2], 'b'), (vec![2, 3], 'c')]
            .map(|(shard_indexes, output)| Reply { shard_indexes, output });
        let mut shards = vec![10, 11, 12, 13];
        assert_eq!(select_disjoint_replies(replies.into(), &mut shards), ['a', 'c']);
        assert_eq!(shards, [11]);
    }
}
