//! Derives the exact ranking of one snapshot from that of another. See journal/advanced-rankings.md.
//!
//! A segment's IDs and vectors never change. So a row that is live at the same address in both
//! snapshots, with no differing patch of a filtered column, has the same score and matches in both or
//! in neither. The *changed rows* are all other live rows of the target. Together with the earlier
//! hits, they include every match of the target that ranks no later than the last earlier hit.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::interleave_record_batch;
use arrow::datatypes::{Float32Type, Int64Type};
use itertools::Itertools;
use pinrank_core::blocking::{run_blocking, run_computation};
use pinrank_core::{Predicate, Result, compare_ranks, compute_score};
use pinrank_table::{RowAddress, Snapshot};

use super::{RankRequest, Ranking, SearchCluster};

/// Each query survives the loss of this many of its hits.
const SPARE_HIT_COUNT: usize = 4;
/// More changed rows would make a take as large as a bulk one, which queues behind other reads.
const MAX_CHANGED_BYTES: usize = 256 << 10;
/// Scoring this many pairs of components takes about 0.1 ms.
const MAX_INLINE_COMPONENT_COUNT: usize = 1 << 15;

/// The output of [`SearchCluster::rank_provisionally`].
pub struct ProvisionalRanking {
    /// Its `k` includes the spare hits.
    request: RankRequest,
    ranking: Ranking,
    /// The number of rows that the caller needs for each query.
    k: usize,
}

/// The output of [`SearchCluster::read_changed_rows`].
pub struct ChangedRows {
    target: Arc<Snapshot>,
    /// Ascending.
    addresses: Vec<RowAddress>,
    /// The ID, address and vector of those that match the filter.
    matches: Vec<(i64, RowAddress, Vec<f32>)>,
}

struct Candidate {
    /// The score and the ID.
    rank_key: (f64, i64),
    address: RowAddress,
    /// The index in the provisional ranking, unless the row is a changed one.
    hit_index: Option<usize>,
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

    /// Reads the rows of the pinned `target` that a ranking of `source` with `filter` does not account
    /// for. Returns `None` if they are too large, or if the table or its columns differ.
    pub async fn read_changed_rows(
        &self,
        source: &Snapshot,
        target: Arc<Snapshot>,
        filter: Option<&str>,
    ) -> Result<Option<ChangedRows>> {
        let mut changed = ChangedRows { target, addresses: Vec::new(), matches: Vec::new() };
        let (target, schema) = (&changed.target, changed.target.schema.clone());
        if source.id == target.id {
            return Ok(Some(changed));
        }
        if source.id.table_id != target.id.table_id || source.schema != schema {
            return Ok(None);
        }
        let predicate = filter.map(|filter| Predicate::parse(filter, &schema)).transpose()?;
        let filter_columns = predicate.as_ref().map_or(&[][..], Predicate::columns);
        let columns = [schema.id_column(), schema.vector_column()].into_iter();
        let columns = columns.chain(filter_columns.iter().copied()).unique().collect_vec();
        let max_row_count = MAX_CHANGED_BYTES / self.estimate_row_bytes(target, &columns);
        let Some(addresses) = list_changed_rows(source, target, filter_columns, max_row_count)
        else {
            return Ok(None);
        };
        if addresses.is_empty() {
            return Ok(Some(changed));
        }
        // The margin is for the error of the estimate.
        let max_row_bytes = Some(2 * MAX_CHANGED_BYTES / addresses.len());
        let take = self.take_bounded_rows(target, &addresses, &columns, max_row_bytes);
        let Ok(rows) = take.await? else { return Ok(None) };
        changed.addresses = addresses;
        run_blocking(move || {
            let indexes = select_matches(&rows, &columns, predicate.as_ref())?;
            let ids = rows.column(0).as_primitive::<Int64Type>();
            let vectors = rows.column(1).as_fixed_size_list();
            let read_row = |index| {
                let vector = vectors.value(index).as_primitive::<Float32Type>().values().to_vec();
                (ids.value(index), changed.addresses[index], vector)
            };
            changed.matches = indexes.into_iter().map(read_row).collect();
            Ok(Some(changed))
        })
        .await
    }
}

impl ProvisionalRanking {
    /// Returns exactly what [`SearchCluster::rank`] would on the target of `changed`, except that the
    /// columns may be missing. Returns `None` if a query has lost too many hits. `changed` must have
    /// been read for the snapshot and the filter of this ranking.
    pub async fn advance_to(self, changed: ChangedRows) -> Result<Option<Ranking>> {
        let pair_count = changed.matches.len() * self.request.vectors.len();
        let component_count = pair_count * changed.target.schema.dimension();
        let is_expensive = component_count > MAX_INLINE_COMPONENT_COUNT;
        run_computation(is_expensive, move || self.merge_changes(&changed)).await
    }

    fn merge_changes(&self, changed: &ChangedRows) -> Result<Option<Ranking>> {
        let (mut rows, mut row_counts, mut start) = (Vec::new(), Vec::new(), 0);
        for (query, &hit_count) in self.request.vectors.iter().zip(&self.ranking.row_counts) {
            let hit_indexes = start..start + hit_count as usize;
            start = hit_indexes.end;
            let mut candidates = hit_indexes.map(|index| self.get_hit(index)).collect_vec();
            // A shorter list holds all matches. Otherwise unknown rows rank after its last hit.
            let cutoff = candidates.get(self.request.k - 1).map(|hit| hit.rank_key);
            if self.request.snapshot.id != changed.target.id {
                candidates.retain(|hit| changed.is_unchanged(hit.address));
                candidates.extend(self.score_matches(query, changed).filter(|row| {
                    cutoff.is_none_or(|cutoff| compare_ranks(row.rank_key, cutoff).is_le())
                }));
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
            rows: self.select_attached_rows(&rows, &changed.target)?,
        }))
    }

    fn get_hit(&self, index: usize) -> Candidate {
        let Ranking { scores, ids, addresses, .. } = &self.ranking;
        let rank_key = (scores[index], ids[index]);
        Candidate { rank_key, address: addresses[index], hit_index: Some(index) }
    }

    /// Iterates over the changed rows that match the filter and reach `min_score`.
    fn score_matches(
        &self,
        query: &[f32],
        changed: &ChangedRows,
    ) -> impl Iterator<Item = Candidate> {
        let (metric, min_score) = (changed.target.schema.metric(), self.request.min_score);
        changed.matches.iter().filter_map(move |&(id, address, ref vector)| {
            let score = compute_score(metric, query, vector);
            let row = Candidate { rank_key: (score, id), address, hit_index: None };
            min_score.is_none_or(|min_score| score >= min_score).then_some(row)
        })
    }

    /// Returns the columns of `rows`, if the ranking has all of their values in `target`.
    fn select_attached_rows(
        &self,
        rows: &[Candidate],
        target: &Snapshot,
    ) -> Result<Option<RecordBatch>> {
        let RankRequest { snapshot: source, columns, .. } = &self.request;
        let is_patched = |RowAddress { segment, position }| {
            let (old, new) = (source.find_segment(segment)?, target.find_segment(segment)?);
            Some(new.patches.list_differing_rows(&old.patches, columns).contains(position))
        };
        let find_row = |row: &Candidate| {
            let is_current = source.id == target.id || is_patched(row.address) == Some(false);
            row.hit_index.filter(|_| is_current).map(|index| (0, index))
        };
        let Some(attached) = self.ranking.rows.as_ref().filter(|_| !rows.is_empty()) else {
            return Ok(None);
        };
        let indexes: Option<Vec<_>> = rows.iter().map(find_row).collect();
        Ok(indexes.map(|indexes| interleave_record_batch(&[attached], &indexes)).transpose()?)
    }
}

impl ChangedRows {
    /// Returns whether the target has a live row at `address`.
    pub fn is_live(&self, RowAddress { segment, position }: RowAddress) -> bool {
        self.target.find_segment(segment).is_some_and(|entry| !entry.deleted.contains(position))
    }

    fn is_unchanged(&self, address: RowAddress) -> bool {
        self.is_live(address) && self.addresses.binary_search(&address).is_err()
    }
}

/// Returns the changed rows in ascending order, unless they exceed `max_row_count`.
fn list_changed_rows(
    source: &Snapshot,
    target: &Snapshot,
    filter_columns: &[usize],
    max_row_count: usize,
) -> Option<Vec<RowAddress>> {
    let mut addresses = Vec::new();
    for (old, new) in source.diff_segments(target) {
        let Some(new) = new else { continue };
        let positions = match old {
            None => new.list_live_positions(),
            // A restore can bring back deleted rows.
            Some(old) => {
                let patched = new.patches.list_differing_rows(&old.patches, filter_columns);
                (patched | &*old.deleted) - &*new.deleted
            }
        };
        if addresses.len() + positions.len() as usize > max_row_count {
            return None;
        }
        addresses.extend(RowAddress::list_rows(new.segment.file.id, &positions));
    }
    Some(addresses)
}

/// Returns the indexes of the `rows` that satisfy `predicate`. `rows` has `columns` of the table.
fn select_matches(
    rows: &RecordBatch,
    columns: &[usize],
    predicate: Option<&Predicate>,
) -> Result<Vec<usize>> {
    let Some(predicate) = predicate else { return Ok((0..rows.num_rows()).collect()) };
    let indexes = columns.iter().positions(|column| predicate.columns().contains(column));
    let projection = rows.project(&indexes.sorted_by_key(|&index| columns[index]).collect_vec())?;
    Ok(predicate.evaluate(&predicate.expand_projection(&projection)?)?.set_indices().collect())
}
