//! Finds and scores the rows of one snapshot that a ranking of another does not account for.
//!
//! A segment's IDs and vectors never change. So a row that is live at the same address in both
//! snapshots, with no differing patch of a filtered column, has the same score and matches in both or
//! in neither. The *changed rows* are all other live rows of the target.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::Float32Type;
use itertools::Itertools;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{FileId, Predicate, Result, RowId, RowIdRef, RowIds, compute_score};
use pinrank_table::{RowAddress, Snapshot};
use roaring::RoaringBitmap;

use super::{RankRequest, SearchCluster};

/// The coordinator scores changed rows up to this size itself, because a take waits for no scan.
const MAX_TAKEN_BYTES: usize = 256 << 10;
/// Nodes rank the segments of larger changes, up to the table's rows divided by this. That work needs
/// no search permit, so it must be a small part of a search.
const MIN_TABLE_TO_SEGMENTS_RATIO: u64 = 8;

/// The output of [`SearchCluster::score_changes`].
pub struct Changes {
    pub(super) target: Arc<Snapshot>,
    /// The rows that were scored. They include the changed rows.
    positions: BTreeMap<FileId, RoaringBitmap>,
    /// For each query, at least the best K matches among those rows, in any order.
    pub(super) matches: Vec<Vec<Candidate>>,
}

#[derive(Clone, Copy)]
pub(super) struct Candidate<I = RowId> {
    /// The score and the ID.
    pub rank_key: (f64, I),
    pub address: RowAddress,
    /// The index in the provisional ranking, if the row comes from there.
    pub hit_index: Option<usize>,
}

impl Candidate {
    pub fn borrow_id(&self) -> Candidate<RowIdRef<'_>> {
        let Self { rank_key: (score, ref id), address, hit_index } = *self;
        Candidate { rank_key: (score, id.as_ref()), address, hit_index }
    }
}

impl Changes {
    /// Returns whether the target has a live row at `address`.
    pub fn is_live(&self, RowAddress { segment, position }: RowAddress) -> bool {
        self.target.find_segment(segment).is_some_and(|entry| !entry.deleted.contains(position))
    }

    pub(super) fn is_scored(&self, RowAddress { segment, position }: RowAddress) -> bool {
        self.positions.get(&segment).is_some_and(|positions| positions.contains(position))
    }
}

impl SearchCluster {
    /// Scores the changed rows of the pinned `target` for an interactive `request` on another snapshot.
    /// Returns `None` if they are too many, if the table or its columns differ, or if it has groups.
    pub async fn score_changes(
        &self,
        request: &RankRequest,
        target: Arc<Snapshot>,
    ) -> Result<Option<Changes>> {
        let (source, schema) = (&request.snapshot, &target.schema);
        let mut changes =
            Changes { target: target.clone(), positions: BTreeMap::new(), matches: Vec::new() };
        if source.id == target.id {
            return Ok(Some(changes));
        }
        // A ranking with groups lacks the skipped rows, which a change can bring into the result.
        if request.grouping.is_some()
            || source.id.table_id != target.id.table_id
            || source.schema != *schema
        {
            return Ok(None);
        }
        let predicate = request.filter.as_ref().map(|filter| Predicate::parse(filter, schema));
        let predicate = predicate.transpose()?;
        let filter_columns = predicate.as_ref().map_or(&[][..], Predicate::columns);
        let columns = [schema.id_column(), request.vector_column.index].into_iter();
        let columns = columns.chain(filter_columns.iter().copied()).unique().collect_vec();
        let row_bytes = self.estimate_row_bytes(&target, &columns);
        let (mut byte_count, mut segment_row_count) = (0, 0);
        for (old, new) in source.diff_segments(&target) {
            let Some(new) = new else { continue };
            let positions = match old {
                None => new.list_live_positions(),
                // A restore can bring back deleted rows.
                Some(old) => {
                    let patched = new.patches.list_differing_rows(&old.patches, filter_columns);
                    (patched | &*old.deleted) - &*new.deleted
                }
            };
            if positions.is_empty() {
                continue;
            }
            byte_count += positions.len() as usize * row_bytes;
            segment_row_count += new.count_live_rows();
            if byte_count > MAX_TAKEN_BYTES
                && segment_row_count * MIN_TABLE_TO_SEGMENTS_RATIO > target.summary.row_count
            {
                return Ok(None);
            }
            changes.positions.insert(new.segment.file.id, positions);
        }
        if changes.positions.is_empty() {
            return Ok(Some(changes));
        }
        let request = RankRequest { snapshot: target, columns: [].into(), ..request.clone() };
        if byte_count > MAX_TAKEN_BYTES {
            return self.rank_changed_segments(request, changes).await.map(Some);
        }
        let addresses = (changes.positions.iter())
            .flat_map(|(&segment, positions)| RowAddress::list_rows(segment, positions))
            .collect_vec();
        // The margin is for the error of the estimate.
        let max_row_bytes = Some(2 * MAX_TAKEN_BYTES / addresses.len());
        let take = self.take_bounded_rows(&request.snapshot, &addresses, &columns, max_row_bytes);
        let Ok(rows) = take.await? else { return Ok(None) };
        run_blocking(move || {
            let indexes = select_matches(&rows, &columns, predicate.as_ref())?;
            // A search of the target reports the missing vector.
            if indexes.iter().any(|&index| rows.column(1).is_null(index)) {
                return Ok(None);
            }
            let matches = score_rows(&request, &rows, &addresses, &indexes);
            Ok(Some(Changes { matches, ..changes }))
        })
        .await
    }

    /// Has nodes score all rows of the segments in `changes`.
    async fn rank_changed_segments(
        &self,
        request: RankRequest,
        mut changes: Changes,
    ) -> Result<Changes> {
        let mut segment_indexes = Vec::new();
        for (index, entry) in (0..).zip(&request.snapshot.segments) {
            if let Some(positions) = changes.positions.get_mut(&entry.segment.file.id) {
                positions.insert_range(0..entry.segment.row_count);
                segment_indexes.push(index);
            }
        }
        let ranking = self.rank_segments(&request, segment_indexes).await?;
        let mut rows = itertools::izip!(&ranking.scores, ranking.ids.iter(), &ranking.addresses)
            .map(|(&score, id, &address)| Candidate {
                rank_key: (score, id.to_id()),
                address,
                hit_index: None,
            });
        let take_query_rows = |&count: &u64| rows.by_ref().take(count as usize).collect();
        Ok(Changes { matches: ranking.row_counts.iter().map(take_query_rows).collect(), ..changes })
    }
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

/// Returns, for each query, the rows at `indexes` that reach `min_score`. The first two columns of
/// `rows` are the ID and the vector.
fn score_rows(
    RankRequest { vector_column, vectors: queries, min_score, .. }: &RankRequest,
    rows: &RecordBatch,
    addresses: &[RowAddress],
    indexes: &[usize],
) -> Vec<Vec<Candidate>> {
    let (ids, vectors) = (RowIds::from_array(rows.column(0)), rows.column(1));
    let score_row = |query: &[f32], index: usize| {
        let vector = vectors.as_fixed_size_list().value(index);
        let components = vector.as_primitive::<Float32Type>().values();
        let score = compute_score(vector_column.metric, query, components);
        let rank_key = (score, ids.get_id(index).to_id());
        let row = Candidate { rank_key, address: addresses[index], hit_index: None };
        min_score.is_none_or(|min_score| score >= min_score).then_some(row)
    };
    let score_query =
        |query: &Vec<f32>| indexes.iter().filter_map(|&index| score_row(query, index)).collect();
    queries.iter().map(score_query).collect()
}
