//! Lets concurrent rankings of one version and selection share their resolved segments.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::SnapshotId;
use tokio::time::Instant;

use crate::node::segments::part_segments::PartSegments;
use crate::placement::compute_digest;
use crate::protocol::SegmentSelection;

/// Only resolving a part marks its segments as used, so it is repeated this often.
const MAX_ENTRY_AGE: Duration = Duration::from_secs(1);
const MAX_ENTRY_COUNT: usize = 32;

struct Entry {
    snapshot_id: SnapshotId,
    selection: SegmentSelection,
    digest: u64,
    /// Only running parts keep it alive, so the cache delays no eviction and no erasure.
    loaded: Weak<PartSegments>,
    creation_time: Instant,
}

/// The oldest entry is first.
#[derive(Default)]
pub(crate) struct PartCache(Mutex<Vec<Entry>>);

impl PartCache {
    /// Returns the segments of a running part with this snapshot and selection, and their digest.
    pub fn find_part(
        &self,
        snapshot_id: SnapshotId,
        selection: &SegmentSelection,
    ) -> Option<(Arc<PartSegments>, u64)> {
        let entries = self.0.lock();
        let entry = (entries.iter())
            .rfind(|entry| entry.snapshot_id == snapshot_id && entry.selection == *selection)
            .filter(|entry| entry.creation_time.elapsed() < MAX_ENTRY_AGE)?;
        Some((entry.loaded.upgrade()?, entry.digest))
    }

    /// `loaded` must have all segments of `selection`, with their patches.
    pub fn insert_part(&self, selection: &SegmentSelection, loaded: &Arc<PartSegments>) {
        let segment_ids = loaded.segments.iter().map(|segment| segment.id);
        let entry = Entry {
            snapshot_id: loaded.snapshot.id,
            selection: selection.clone(),
            digest: compute_digest(loaded.indexes.iter().copied().zip(segment_ids)),
            loaded: Arc::downgrade(loaded),
            creation_time: Instant::now(),
        };
        let mut entries = self.0.lock();
        entries.retain(|entry| entry.loaded.strong_count() > 0);
        if entries.len() == MAX_ENTRY_COUNT {
            entries.remove(0);
        }
        entries.push(entry);
    }
}
