//! Chooses the shard of each new segment. See journal/search-placement.md.
//!
//! Small segments go to one shard until they add up to a full one, so that compaction can merge
//! them where they are. The next shard is then taken from the nodes with the most room.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use pinrank_core::FileId;

use super::Preloader;
use crate::compaction::{TARGET_WEIGHT, compute_mergeable_weight};
use crate::{LogEntry, SHARD_COUNT, SegmentEntry, SegmentRef, ShardId, Snapshot};

/// The segments of a table's running writes, which concurrent writes must count too.
pub(super) type PendingSegments = Mutex<HashMap<FileId, SegmentRef>>;

/// The shards that one write has chosen.
#[derive(Default)]
pub(super) struct SegmentPlacement {
    pending: Arc<PendingSegments>,
    shards: Mutex<HashMap<FileId, ShardId>>,
}

impl SegmentPlacement {
    pub fn new(pending: Arc<PendingSegments>) -> Self {
        Self { pending, shards: Mutex::default() }
    }

    /// Sets the shards of the segments that `entry` adds to `head`, the same on every call. Copies
    /// of whole segments stay with the largest of them.
    pub fn place_segments(
        &self,
        entry: &mut LogEntry,
        head: Option<&Snapshot>,
        preloader: &dyn Preloader,
    ) {
        let inputs = entry.removed_segments.iter().filter_map(|&id| head?.find_segment(id));
        let input_shard =
            inputs.max_by_key(|input| input.count_live_rows()).map(|input| input.segment.shard);
        let mut shards = self.shards.lock();
        for segment in &mut entry.added_segments {
            segment.shard = *shards.entry(segment.file.id).or_insert_with(|| {
                input_shard.unwrap_or_else(|| self.choose_shard(*segment, head, preloader))
            });
        }
    }

    fn choose_shard(
        &self,
        segment: SegmentRef,
        head: Option<&Snapshot>,
        preloader: &dyn Preloader,
    ) -> ShardId {
        let (mut row_counts, mut weights) = (vec![0; SHARD_COUNT], vec![0; SHARD_COUNT]);
        let mut count_segment = |entry: &SegmentEntry| {
            row_counts[entry.segment.shard.get_index()] += entry.count_live_rows();
            weights[entry.segment.shard.get_index()] += compute_mergeable_weight(entry);
        };
        head.iter().flat_map(|head| &head.segments).for_each(|entry| count_segment(entry));
        let mut pending = self.pending.lock();
        (pending.values())
            .filter(|other| head.and_then(|head| head.find_segment(other.file.id)).is_none())
            .for_each(|&other| count_segment(&SegmentEntry::new(other)));
        let is_mergeable = compute_mergeable_weight(&SegmentEntry::new(segment)) > 0;
        let open_shard = ShardId::list_all()
            .filter(|shard| {
                is_mergeable && (1..TARGET_WEIGHT).contains(&weights[shard.get_index()])
            })
            .max_by_key(|shard| weights[shard.get_index()]);
        let shard = open_shard.unwrap_or_else(|| {
            preloader.choose_shard(&row_counts, ShardId::from_segment(segment.file.id))
        });
        pending.insert(segment.file.id, SegmentRef { shard, ..segment });
        shard
    }
}

impl Drop for SegmentPlacement {
    fn drop(&mut self) {
        for segment_id in self.shards.get_mut().keys() {
            self.pending.lock().remove(segment_id);
        }
    }
}
