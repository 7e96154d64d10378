//! Derives the exact ranking of one snapshot from that of another. See journal/advanced-rankings.md.
//!
//! The earlier hits and the changed rows together include every match of the target that ranks no
//! later than the last earlier hit.

use arrow::array::RecordBatch;
use arrow::compute::interleave_record_batch;
use itertools::Itertools;
use pinrank_core::{Result, RowIdRef, compare_ranks};
use pinrank_table::{RowAddress, Snapshot};

use super::changes::{Candidate, Changes};
use super::{RankRequest, Ranking, SearchCluster};

/// Each query survives the loss of this many of its hits.
const SPARE_HIT_COUNT: usize = 4;

/// The output of [`SearchCluster::rank_provisionally`].
pub struct ProvisionalRanking {
    /// Its `k` includes the spare hits.
    request: RankRequest,
    ranking: Ranking,
    /// The number of rows that the caller needs for each query.
    k: usize,
}

impl SearchCluster {
    /// Ranks an interactive `request` on a snapshot that need not be pinned, with a few spare hits.
    pub async fn rank_provisionally(&self, mut request: RankRequest) -> Result<ProvisionalRanking> {
        let k = request.k;
        // Spare hits must not change a request's priority or messages, or cost it its attached rows.
        if self.classify_size(&request, k) == self.classify_size(&request, k + SPARE_HIT_COUNT) {
            request.k += SPARE_HIT_COUNT;
        }
        Ok(ProvisionalRanking { ranking: self.rank(request.clone()).await?, request, k })
    }
}

impl ProvisionalRanking {
    /// Returns exactly what [`SearchCluster::rank`] would on the target of `changes`, except that the
    /// columns may be missing. Returns `None` if a query has lost too many hits. `changes` must have
    /// been scored for the request of this ranking.
    pub fn advance_to(&self, changes: &Changes) -> Result<Option<Ranking>> {
        let (mut rows, mut row_counts, mut start) = (Vec::new(), Vec::new(), 0);
        for (query_index, &hit_count) in self.ranking.row_counts.iter().enumerate() {
            let hit_indexes = start..start + hit_count as usize;
            start = hit_indexes.end;
            let mut candidates = hit_indexes.map(|index| self.get_hit(index)).collect_vec();
            // A shorter list holds all matches. Otherwise unknown rows rank after its last hit.
            let cutoff = candidates.get(self.request.k - 1).map(|hit| hit.rank_key);
            if self.request.snapshot.id != changes.target.id {
                candidates
                    .retain(|hit| changes.is_live(hit.address) && !changes.is_scored(hit.address));
                candidates.extend(
                    changes
                        .matches
                        .get(query_index)
                        .into_iter()
                        .flatten()
                        .map(Candidate::borrow_id)
                        .filter(|row| {
                            cutoff.is_none_or(|cutoff| compare_ranks(row.rank_key, cutoff).is_le())
                        }),
                );
                candidates.sort_by(|left, right| compare_ranks(left.rank_key, right.rank_key));
            }
            if cutoff.is_some() && candidates.len() < self.k {
                return Ok(None);
            }
            candidates.truncate(self.k);
            row_counts.push(candidates.len() as u64);
            rows.append(&mut candidates);
        }
        Ok(Some(Ranking {
            row_counts,
            scores: rows.iter().map(|row| row.rank_key.0).collect(),
            ids: rows.iter().map(|row| row.rank_key.1).collect(),
            addresses: rows.iter().map(|row| row.address).collect(),
            rows: self.select_attached_rows(&rows, &changes.target)?,
        }))
    }

    fn get_hit(&self, index: usize) -> Candidate<RowIdRef<'_>> {
        let Ranking { scores, ids, addresses, .. } = &self.ranking;
        let rank_key = (scores[index], ids.get_id(index));
        Candidate { rank_key, address: addresses[index], hit_index: Some(index) }
    }

    /// Returns the columns of `rows`, if the ranking has all of their values in `target`.
    fn select_attached_rows(
        &self,
        rows: &[Candidate<RowIdRef>],
        target: &Snapshot,
    ) -> Result<Option<RecordBatch>> {
        let RankRequest { snapshot: source, columns, .. } = &self.request;
        let is_patched = |RowAddress { segment, position }| {
            let (old, new) = (source.find_segment(segment)?, target.find_segment(segment)?);
            Some(new.patches.list_differing_rows(&old.patches, columns).contains(position))
        };
        let find_row = |row: &Candidate<_>| {
            let is_current = source.id == target.id || is_patched(row.address) == Some(false);
            row.hit_index.filter(|_| is_current).map(|index| (0, index))
        };
        let Some(attached) = self.ranking.rows.as_ref().filter(|_| !rows.is_empty()) else {
            return Ok(None);
        };
        let indexes: Option<Vec<_>> = rows.iter().map(find_row).collect();
        let Some(indexes) = indexes else { return Ok(None) };
        if indexes.iter().enumerate().all(|(index, row)| row.1 == index) {
            return Ok(Some(attached.slice(0, indexes.len())));
        }
        Ok(Some(interleave_record_batch(&[attached], &indexes)?))
    }
}
