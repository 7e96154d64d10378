//! The files that a table's checkpoints and log records name, read incrementally.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap};

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use pinrank_core::{FileId, FileRef, Result};
use pinrank_storage::Storage;

use super::view::TableView;
use crate::log::TableLog;
use crate::{SegmentRef, metrics, read_pack_list};

const CONCURRENT_PACK_LIST_READS: usize = 32;

/// The references of one checkpoint or log record.
pub(super) struct References {
    /// The file that holds the checkpoint or the log entry, unless it is inline.
    pub payload_file: Option<FileRef>,
    /// All segments of a checkpoint, or the segments that a log entry adds.
    pub segments: Vec<SegmentRef>,
}

/// Every committed file of a table that is not in a committed plan is reachable from here.
#[derive(Default)]
pub(super) struct Inventory {
    pub checkpoints: BTreeMap<u64, References>,
    /// The log records after the base version that reference a file.
    pub records: BTreeMap<u64, References>,
    last_read_version: u64,
}

impl Inventory {
    /// Catches up with `view`, which must not be older than the view of an earlier call.
    /// Checkpoints after `max_checkpoint_version` are omitted.
    pub async fn refresh(
        &mut self,
        log: &TableLog,
        view: &TableView,
        max_checkpoint_version: u64,
    ) -> Result<()> {
        let base_version = view.collector.base_version;
        self.records = self.records.split_off(&(base_version + 1));
        let unread_versions = self.last_read_version.max(base_version) + 1..=view.head_version;
        let mut records = log.read_records(unread_versions, Some(view.revision));
        while let Some(record) = records.try_next().await? {
            let payload_file = record.payload.get_file();
            let segments = record.payload.read(&log.storage).await?.added_segments;
            if payload_file.is_some() || !segments.is_empty() {
                self.records.insert(record.id.version, References { payload_file, segments });
            }
            self.last_read_version = record.id.version;
        }
        self.checkpoints.retain(|version, _| {
            *version <= max_checkpoint_version && view.checkpoints.contains_key(version)
        });
        for (&version, record) in view.checkpoints.range(..=max_checkpoint_version) {
            if let Entry::Vacant(entry) = self.checkpoints.entry(version) {
                let snapshot = record.payload.read(&log.storage).await?.validate_checkpoint()?;
                let segments = snapshot.list_segments();
                entry.insert(References { payload_file: record.payload.get_file(), segments });
            }
        }
        Ok(())
    }
}

/// Returns the distinct segments of `references`, by ID.
pub(super) async fn collect_segments(references: &[&References]) -> HashMap<FileId, SegmentRef> {
    let mut segments = HashMap::new();
    for source in references {
        segments.extend(source.segments.iter().map(|segment| (segment.file.id, *segment)));
        tokio::task::yield_now().await;
    }
    segments
}

/// Streams the ID and the packs of each of `segments`, in any order.
pub(super) fn read_pack_lists(
    storage: &Storage,
    segments: Vec<SegmentRef>,
) -> BoxStream<'_, Result<(FileId, Vec<FileRef>)>> {
    let reads = stream::iter(segments).map(move |segment| async move {
        metrics::PACK_LIST_READS.inc_by((segment.blob_bytes > 0).into());
        let usages = read_pack_list(storage, &segment).await?;
        Ok((segment.file.id, usages.iter().map(|usage| usage.pack).collect()))
    });
    reads.buffer_unordered(CONCURRENT_PACK_LIST_READS).boxed()
}
