//! The rows that a write removes, kept current as other writes commit.

use std::collections::BTreeMap;
use std::sync::Arc;

use pinrank_core::api::RowSelector;
use pinrank_core::{Error, FileId, Result};
use roaring::RoaringBitmap;

use super::{Mutation, RowSource};
use crate::{SegmentEntry, SegmentRef, Snapshot};

/// Bounds the size of one request to a [`RowSource`].
const MAX_IDS_PER_LOOKUP: usize = 1 << 18;

/// The live rows of one segment that a write selects.
#[derive(Clone)]
pub(super) struct SegmentMatches {
    /// The segment in the snapshot of the last rebase.
    pub entry: Arc<SegmentEntry>,
    pub positions: RoaringBitmap,
}

/// The live rows that a write selects in the snapshot of the last rebase.
///
/// Segments are immutable, so each is evaluated once. A row that moves, by an update or a
/// compaction, leaves its old segment's matches and is found again in its new segment.
#[derive(Default)]
pub(super) struct RowMatches {
    segments: BTreeMap<FileId, SegmentMatches>,
}

impl RowMatches {
    /// Makes the matches those of `mutation` in `snapshot`, which may be any state of the table.
    pub async fn rebase(
        &mut self,
        mutation: &Mutation,
        snapshot: &Snapshot,
        row_source: &dyn RowSource,
    ) -> Result<()> {
        self.segments.retain(|&segment_id, matches| {
            snapshot.find_segment(segment_id).is_some_and(|entry| matches.apply_deletions(entry))
        });
        let new_entries: Vec<&Arc<SegmentEntry>> = snapshot
            .segments
            .iter()
            .filter(|entry| {
                may_match(mutation, &entry.segment)
                    && !self.segments.contains_key(&entry.segment.file.id)
            })
            .collect();
        let segments: Vec<SegmentRef> = new_entries.iter().map(|entry| entry.segment).collect();
        let found = match mutation.get_selector() {
            Some(RowSelector::Ids(ids)) => find_ids(row_source, snapshot, &segments, ids).await?,
            Some(selector) => find_rows(row_source, snapshot, &segments, selector).await?,
            None => new_entries.iter().map(|entry| entry.list_live_positions()).collect(),
        };
        for (entry, positions) in new_entries.into_iter().zip(found) {
            self.segments
                .insert(entry.segment.file.id, SegmentMatches { entry: entry.clone(), positions });
        }
        Ok(())
    }

    pub fn has_unsearched_segment(&self, mutation: &Mutation, snapshot: &Snapshot) -> bool {
        snapshot.segments.iter().any(|entry| {
            may_match(mutation, &entry.segment)
                && !self.segments.contains_key(&entry.segment.file.id)
        })
    }

    /// Returns the matches in a segment, or `None` if the snapshot lacks the segment or the write
    /// cannot match in it.
    pub fn get_positions(&self, segment_id: FileId) -> Option<&RoaringBitmap> {
        self.segments.get(&segment_id).map(|matches| &matches.positions)
    }

    /// Iterates over the evaluated segments, some of which have no match.
    pub fn iter(&self) -> impl Iterator<Item = &SegmentMatches> {
        self.segments.values()
    }

    pub fn count_rows(&self) -> u64 {
        self.iter().map(|matches| matches.positions.len()).sum()
    }
}

impl SegmentMatches {
    /// Removes the rows that `entry` deletes. Returns false if `entry` has rows that were deleted
    /// at the last rebase, as after a restore; the segment must then be evaluated again.
    fn apply_deletions(&mut self, entry: &Arc<SegmentEntry>) -> bool {
        if Arc::ptr_eq(&self.entry.deleted, &entry.deleted) {
            return true;
        }
        let previous = std::mem::replace(&mut self.entry, entry.clone());
        self.positions -= &*entry.deleted;
        previous.deleted.is_subset(&entry.deleted)
    }
}

fn may_match(mutation: &Mutation, segment: &SegmentRef) -> bool {
    match (mutation, mutation.get_selector()) {
        (Mutation::Compact { segments, .. }, _) => segments.contains(&segment.file.id),
        (_, Some(RowSelector::Ids(ids))) => {
            !select_ids_in_range(ids, segment.min_id, segment.max_id).is_empty()
        }
        (_, selector) => selector.is_some(),
    }
}

fn select_ids_in_range(ids: &[i64], min_id: i64, max_id: i64) -> &[i64] {
    let ids = &ids[ids.partition_point(|&id| id < min_id)..];
    &ids[..ids.partition_point(|&id| id <= max_id)]
}

/// Looks up `ids` in pieces, each in only the segments whose ID range it overlaps.
async fn find_ids(
    row_source: &dyn RowSource,
    snapshot: &Snapshot,
    segments: &[SegmentRef],
    ids: &[i64],
) -> Result<Vec<RoaringBitmap>> {
    let mut matches = vec![RoaringBitmap::new(); segments.len()];
    let min_id = segments.iter().map(|segment| segment.min_id).fold(i64::MAX, i64::min);
    let max_id = segments.iter().map(|segment| segment.max_id).fold(i64::MIN, i64::max);
    for ids in select_ids_in_range(ids, min_id, max_id).chunks(MAX_IDS_PER_LOOKUP) {
        let (candidates, totals): (Vec<SegmentRef>, Vec<&mut RoaringBitmap>) = segments
            .iter()
            .copied()
            .zip(&mut matches)
            .filter(|(segment, _)| {
                !select_ids_in_range(ids, segment.min_id, segment.max_id).is_empty()
            })
            .unzip();
        let found =
            find_rows(row_source, snapshot, &candidates, &RowSelector::Ids(ids.to_vec())).await?;
        for (total, positions) in totals.into_iter().zip(found) {
            *total |= positions;
        }
    }
    Ok(matches)
}

async fn find_rows(
    row_source: &dyn RowSource,
    snapshot: &Snapshot,
    segments: &[SegmentRef],
    selector: &RowSelector,
) -> Result<Vec<RoaringBitmap>> {
    if segments.is_empty() {
        return Ok(Vec::new());
    }
    let found = row_source.find_rows(snapshot, segments, selector).await?;
    if found.len() != segments.len() {
        return Err(Error::internal(format!(
            "find_rows covered {} of {} segments",
            found.len(),
            segments.len()
        )));
    }
    Ok(found)
}
