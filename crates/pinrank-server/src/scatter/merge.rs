//! Merges the nodes' hits, and finds the replies whose quota may have cut off a top row.

use arrow::array::RecordBatch;
use arrow::compute::interleave_record_batch;
use arrow::datatypes::SchemaRef;
use foldhash::{HashMap, HashMapExt};
use itertools::Itertools;
use pinrank_core::{FileId, Result, compare_ranks};
use pinrank_table::RowAddress;

use super::RankedRow;
use super::coverage::Reply;
use crate::search::protocol::RankOutput;

/// The replies of one round of ranking.
pub(super) struct Round {
    pub segments: Vec<FileId>,
    pub replies: Vec<Reply<RankOutput>>,
}

/// Segments that must be ranked again, without a quota, for some queries.
pub(super) struct Shortfall {
    pub segments: Vec<FileId>,
    pub query_indexes: Vec<usize>,
}

fn ranks_before(left: &RankedRow, right: &RankedRow) -> bool {
    compare_ranks((left.score, left.id), (right.score, right.id)).is_lt()
}

impl Round {
    /// Returns the best `k` distinct rows among `known_rows` and the hits of one query.
    pub fn merge_hits(
        &self,
        query_index: usize,
        known_rows: &[RankedRow],
        k: usize,
    ) -> Vec<RankedRow> {
        let row_lists = self.replies.iter().map(|reply| {
            let hits = reply.output.hit_lists[query_index].iter();
            hits.filter(|hit| reply.is_accepted[hit.target_index as usize]).map(|hit| {
                let segment = self.segments[reply.segment_indexes[hit.target_index as usize]];
                let address = RowAddress { segment, position: hit.position };
                RankedRow { score: hit.score, id: hit.id, address }
            })
        });
        (row_lists.kmerge_by(ranks_before))
            .merge_by(known_rows.iter().copied(), ranks_before)
            .dedup_by(|left, right| left.id == right.id)
            .take(k)
            .collect()
    }

    /// Returns the columns of the merged `rankings`, if the replies carry all of them.
    pub fn merge_rows(
        &self,
        rankings: &[Vec<RankedRow>],
        schema: &SchemaRef,
    ) -> Result<Option<RecordBatch>> {
        let mut sources_by_id = HashMap::with_capacity(rankings.iter().map(Vec::len).sum());
        let mut batches = Vec::new();
        for Reply { output, .. } in &self.replies {
            let Some(rows) = &output.rows else { continue };
            let (source_count, mut first_row_index) = (sources_by_id.len(), 0);
            for (hits, ranking) in output.hit_lists.iter().zip(rankings) {
                let min_score = ranking.last().map_or(f64::INFINITY, |row| row.score);
                let top_hits = hits.iter().take_while(|hit| hit.score >= min_score);
                for (row_index, hit) in (first_row_index..).zip(top_hits) {
                    sources_by_id.entry(hit.id).or_insert((batches.len(), row_index));
                }
                first_row_index += hits.count_hits();
            }
            if sources_by_id.len() > source_count {
                batches.push(rows.decode(schema.clone())?);
            }
        }
        let sources: Option<Vec<_>> =
            rankings.iter().flatten().map(|row| sources_by_id.get(&row.id).copied()).collect();
        let Some(sources) = sources.filter(|sources| !sources.is_empty()) else { return Ok(None) };
        Ok(Some(interleave_record_batch(&batches.iter().collect_vec(), &sources)?))
    }

    /// Checks the merged `rankings`. Every row that a node omitted ranks after the last row that
    /// it returned, so it can be in the top `k` only if that last row ranks before the `k`-th.
    pub fn find_shortfalls(&self, rankings: &[Vec<RankedRow>], k: usize) -> Vec<Shortfall> {
        let check_reply = |reply: &Reply<RankOutput>| {
            let RankOutput { quota, hit_lists, .. } = &reply.output;
            let query_indexes: Vec<_> = (hit_lists.iter().zip(rankings))
                .positions(|(hits, ranking)| {
                    let Some(last) = hits.get(quota - 1) else { return false };
                    ranking.get(k - 1).is_none_or(|kth| {
                        compare_ranks((last.score, last.id), (kth.score, kth.id)).is_lt()
                    })
                })
                .collect();
            let segments = (reply.segment_indexes.iter().zip(&reply.is_accepted))
                .filter_map(|(&index, is_accepted)| is_accepted.then_some(self.segments[index]));
            (!query_indexes.is_empty())
                .then(|| Shortfall { segments: segments.collect(), query_indexes })
        };
        self.replies.iter().filter_map(check_reply).collect()
    }
}
