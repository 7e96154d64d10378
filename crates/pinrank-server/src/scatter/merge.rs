//! Merges the nodes' hits, and finds the replies whose quota may have cut off a top row.

use std::cmp::Ordering;
use std::collections::binary_heap::{BinaryHeap, PeekMut};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::interleave_record_batch;
use itertools::Itertools;
use pinrank_core::{Error, FileId, Result, compare_ranks};
use pinrank_index::Hit;
use pinrank_table::RowAddress;

use super::coverage::Reply;
use super::{RankRequest, Ranking};
use crate::search::protocol::RankOutput;

/// One node's reply in either round of a ranking.
pub(super) struct NodeHits {
    /// The part's segments, or `None` for those that another reply covers.
    segments: Vec<Option<FileId>>,
    /// The query of each hit list, in ascending order.
    query_indexes: Arc<[usize]>,
    pub output: RankOutput,
}

impl NodeHits {
    pub fn new(reply: Reply<RankOutput>, segments: &[FileId], query_indexes: Arc<[usize]>) -> Self {
        let segments = (reply.segment_indexes.into_iter().zip(reply.is_accepted))
            .map(|(index, is_accepted)| is_accepted.then_some(segments[index]));
        Self { segments: segments.collect(), query_indexes, output: reply.output }
    }

    fn find_address(&self, hit: Hit) -> Option<RowAddress> {
        Some(RowAddress {
            segment: self.segments[hit.target_index as usize]?,
            position: hit.position,
        })
    }
}

/// Segments that must be ranked again, without a quota, for some queries.
pub(super) struct Shortfall {
    pub segments: Vec<FileId>,
    pub query_indexes: Arc<[usize]>,
}

/// The unmerged hits of one list. The list whose head ranks first is the greatest.
struct ListRemainder {
    head: Hit,
    reply_index: usize,
    /// Starts at `head`.
    hit_indexes: Range<usize>,
}

impl Ord for ListRemainder {
    fn cmp(&self, other: &Self) -> Ordering {
        compare_ranks((other.head.score, other.head.id), (self.head.score, self.head.id))
    }
}

impl PartialOrd for ListRemainder {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for ListRemainder {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for ListRemainder {}

/// The best `k` distinct rows of each query among some replies.
pub(super) struct MergedHits {
    pub replies: Vec<NodeHits>,
    k: usize,
    /// The rows of each query.
    row_ranges: Vec<Range<usize>>,
    scores: Vec<f64>,
    ids: Vec<i64>,
    /// The reply index and hit index of each row, if the request has columns.
    origins: Option<Vec<(usize, usize)>>,
}

impl MergedHits {
    pub fn merge(replies: Vec<NodeHits>, request: &RankRequest) -> Self {
        let (query_count, k) = (request.vectors.len(), request.k);
        let capacity = query_count * k.min(request.snapshot.summary.row_count as usize);
        let mut merged = Self {
            replies,
            k,
            row_ranges: Vec::with_capacity(query_count),
            scores: Vec::with_capacity(capacity),
            ids: Vec::with_capacity(capacity),
            origins: (!request.columns.is_empty()).then(|| Vec::with_capacity(capacity)),
        };
        (0..query_count).for_each(|query_index| merged.append_query(query_index));
        merged
    }

    fn append_query(&mut self, query_index: usize) {
        let open_list = |(reply_index, reply): (usize, &NodeHits)| {
            let lists = &reply.output.hit_lists;
            let hit_indexes =
                lists.get_range(reply.query_indexes.binary_search(&query_index).ok()?);
            Some(ListRemainder {
                head: lists.get_hit(hit_indexes.clone().next()?),
                reply_index,
                hit_indexes,
            })
        };
        let mut lists: BinaryHeap<_> =
            self.replies.iter().enumerate().filter_map(open_list).collect();
        let (start, mut last_id) = (self.ids.len(), None);
        if let [list] = lists.as_slice()
            && !self.replies[list.reply_index].segments.contains(&None)
        {
            self.copy_list(list);
            lists.clear();
        }
        while self.ids.len() - start < self.k
            && let Some(mut list) = lists.peek_mut()
        {
            let (reply, hit) = (&self.replies[list.reply_index], list.head);
            // The second round repeats the hits of the first.
            if reply.find_address(hit).is_some() && last_id.replace(hit.id) != Some(hit.id) {
                self.scores.push(hit.score);
                self.ids.push(hit.id);
                if let Some(origins) = &mut self.origins {
                    origins.push((list.reply_index, list.hit_indexes.start));
                }
            }
            if list.hit_indexes.len() == 1 {
                PeekMut::pop(list);
            } else {
                let ListRemainder { head, hit_indexes, .. } = &mut *list;
                hit_indexes.start += 1;
                *head = reply.output.hit_lists.get_hit(hit_indexes.start);
            }
        }
        self.row_ranges.push(start..self.ids.len());
    }

    /// Appends the rows of a query that has only one list.
    fn copy_list(&mut self, ListRemainder { reply_index, hit_indexes, .. }: &ListRemainder) {
        let (lists, indexes) =
            (&self.replies[*reply_index].output.hit_lists, hit_indexes.clone().take(self.k));
        self.scores.extend(indexes.clone().map(|index| lists.get_hit(index).score));
        self.ids.extend(indexes.clone().map(|index| lists.get_hit(index).id));
        if let Some(origins) = &mut self.origins {
            origins.extend(indexes.map(|index| (*reply_index, index)));
        }
    }

    /// Returns the score and ID of a query's `k`-th row, if it has that many.
    pub fn find_kth_row(&self, query_index: usize) -> Option<(f64, i64)> {
        let index = self.row_ranges[query_index].clone().nth(self.k - 1)?;
        Some((self.scores[index], self.ids[index]))
    }

    /// Checks the first round. Every row that a node omitted ranks after the last row that it
    /// returned, so it can be in the top `k` only if that last row ranks before the `k`-th.
    pub fn find_shortfalls(&self) -> Vec<Shortfall> {
        let check_reply = |NodeHits { segments, output, .. }: &NodeHits| {
            let is_short = |&query_index: &usize| {
                let Some(last_index) =
                    output.hit_lists.get_range(query_index).nth(output.quota - 1)
                else {
                    return false;
                };
                let last = output.hit_lists.get_hit(last_index);
                self.find_kth_row(query_index)
                    .is_none_or(|kth| compare_ranks((last.score, last.id), kth).is_lt())
            };
            let query_indexes = (0..self.row_ranges.len()).filter(is_short).collect_vec();
            (!query_indexes.is_empty()).then(|| Shortfall {
                segments: segments.iter().flatten().copied().collect(),
                query_indexes: query_indexes.into(),
            })
        };
        self.replies.iter().filter_map(check_reply).collect()
    }

    /// Returns the result, once no shortfall remains.
    pub fn into_ranking(self, request: &RankRequest) -> Result<Ranking> {
        if !self.row_ranges.iter().map(Range::len).all_equal() {
            return Err(Error::internal(
                "queries with one filter matched different numbers of rows",
            ));
        }
        let origins = self.origins.unwrap_or_default();
        let mut addresses = Vec::with_capacity(origins.len());
        addresses.extend(origins.iter().filter_map(|&(reply_index, hit_index)| {
            let reply = &self.replies[reply_index];
            reply.find_address(reply.output.hit_lists.get_hit(hit_index))
        }));
        let rows = merge_attached_rows(&self.replies, origins, request)?;
        Ok(Ranking { scores: self.scores.into(), ids: self.ids.into(), addresses, rows })
    }
}

/// Returns the columns of the hits at `origins`, if there are any and `replies` carry all of them.
fn merge_attached_rows(
    replies: &[NodeHits],
    mut origins: Vec<(usize, usize)>,
    request: &RankRequest,
) -> Result<Option<RecordBatch>> {
    if origins.is_empty() {
        return Ok(None);
    }
    let schema = Arc::new(request.snapshot.schema.stored_schema().project(&request.columns)?);
    // Only the replies that contribute a row are decoded.
    let (mut batches, mut batch_indexes) = (Vec::new(), vec![None; replies.len()]);
    for (index, _) in &mut origins {
        let Some(rows) = &replies[*index].output.rows else { return Ok(None) };
        *index = *batch_indexes[*index].get_or_insert(batches.len());
        if *index == batches.len() {
            batches.push(rows.decode(schema.clone())?);
        }
    }
    Ok(Some(interleave_record_batch(&batches.iter().collect_vec(), &origins)?))
}
