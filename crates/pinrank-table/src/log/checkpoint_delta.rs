//! Checkpoints that store only their difference from a shared base. See journal/checkpoint-deltas.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use pinrank_catalog::{decode_record, encode_record, is_record};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{FileId, FileRef, Result};
use pinrank_storage::{Storage, Upload};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::PayloadFormat;
use crate::{LogEntry, Patch, PatchEdit, SegmentEntry, Snapshot};

/// About the encoded size of a segment's reference, or of a patch without its positions.
const REFERENCE_BYTES: u64 = 64;

/// The segments of one version, in two files that later checkpoints share.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CheckpointBase {
    /// A snapshot with the segments, their deletion bitmaps and their patches.
    pub segments_file: FileRef,
    /// The same with empty bitmaps. It suffices to list the files of a checkpoint.
    pub outline_file: FileRef,
    /// [`estimate_segment_bytes`] of that snapshot.
    pub estimated_bytes: u64,
    /// The size of the deltas that led up to this use of the base.
    pub delta_bytes: u64,
}

impl CheckpointBase {
    pub async fn write(upload: &Upload, snapshot: Arc<Snapshot>) -> Result<Self> {
        let encode = move || {
            let outline = snapshot.segments.iter().map(|entry| Arc::new(remove_bitmaps(entry)));
            let segment_lists = [snapshot.segments.clone(), outline.collect()];
            let files = segment_lists.map(|segments| snapshot.select_segments(segments).encode());
            Ok((files, estimate_segment_bytes(&snapshot)))
        };
        let ([segments, outline], estimated_bytes) = run_blocking(encode).await?;
        let (segments_file, outline_file) =
            tokio::try_join!(upload.write_file(segments), upload.write_file(outline))?;
        Ok(Self { segments_file, outline_file, estimated_bytes, delta_bytes: 0 })
    }

    pub fn list_files(&self) -> [FileRef; 2] {
        [self.segments_file, self.outline_file]
    }
}

/// Estimates the encoded size of the segments of `snapshot`, without encoding them.
pub(super) fn estimate_segment_bytes(snapshot: &Snapshot) -> u64 {
    let bitmaps = snapshot.segments.iter().flat_map(|entry| {
        entry.patches.iter().map(|patch| &patch.positions).chain([&*entry.deleted])
    });
    bitmaps.map(|bitmap| REFERENCE_BYTES + bitmap.serialized_size() as u64).sum()
}

fn remove_bitmaps(entry: &SegmentEntry) -> SegmentEntry {
    let remove_positions = |patch: &Arc<Patch>| {
        Patch::new(RoaringBitmap::new(), patch.columns.clone(), patch.values.clone())
    };
    let patches = entry.patches.iter().map(remove_positions).collect();
    SegmentEntry { patches, ..SegmentEntry::new(entry.segment) }
}

/// The payload of a checkpoint.
#[derive(Clone)]
pub(crate) struct CheckpointContents {
    /// Without segments if there is a base.
    pub snapshot: Snapshot,
    /// The changes that turn the base's segments into the snapshot's, if there is a base.
    pub changes: Option<LogEntry>,
}

#[derive(Serialize, Deserialize)]
struct StoredDelta {
    header: Bytes,
    changes: Bytes,
}

impl PayloadFormat for CheckpointContents {
    fn encode(&self) -> Bytes {
        let header = self.snapshot.encode();
        match &self.changes {
            Some(changes) => encode_record(&StoredDelta { header, changes: changes.encode() }),
            None => header,
        }
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        if !is_record(bytes) {
            return Ok(Self { snapshot: Snapshot::decode(bytes)?, changes: None });
        }
        let StoredDelta { header, changes } = decode_record(bytes)?;
        Ok(Self {
            snapshot: Snapshot::decode(&header)?,
            changes: Some(LogEntry::decode(&changes)?),
        })
    }
}

impl CheckpointContents {
    /// Returns `snapshot` as a difference from a base.
    pub fn from_changes(snapshot: &Snapshot, changes: LogEntry) -> Self {
        Self { snapshot: snapshot.remove_segments(), changes: Some(changes) }
    }

    /// Returns the snapshot with the segments of `base_file`, after the changes.
    pub async fn add_segments(self, storage: &Storage, base_file: FileRef) -> Result<Snapshot> {
        let bytes = storage.read_file(&base_file).await?;
        run_blocking(move || {
            let base =
                Snapshot { schema: self.snapshot.schema.clone(), ..Snapshot::decode(&bytes)? };
            let changes = self.changes.unwrap_or_else(|| LogEntry::new(""));
            let Snapshot { segments, summary, .. } = base.apply(&changes)?;
            Ok(Snapshot { segments, summary, ..self.snapshot })
        })
        .await
    }
}

/// The combined effect of consecutive log entries on the segments of a base. It is computed without
/// the base, so its cost depends only on the changes.
#[derive(Default)]
pub(super) struct SegmentChanges {
    /// Segments of the base. One that was added again is in `added` too.
    removed: BTreeSet<FileId>,
    added: BTreeSet<FileId>,
    /// These two cover only the segments of the base that were never removed.
    deleted_rows: BTreeMap<FileId, RoaringBitmap>,
    kept_patch_counts: BTreeMap<FileId, usize>,
}

impl SegmentChanges {
    pub fn add_entry(&mut self, entry: LogEntry) {
        for segment_id in entry.removed_segments {
            if !self.added.remove(&segment_id) {
                self.removed.insert(segment_id);
                self.deleted_rows.remove(&segment_id);
                self.kept_patch_counts.remove(&segment_id);
            }
        }
        self.added.extend(entry.added_segments.iter().map(|segment| segment.file.id));
        for (segment_id, positions) in entry.deleted_rows {
            if !self.added.contains(&segment_id) {
                *self.deleted_rows.entry(segment_id).or_default() |= positions;
            }
        }
        for PatchEdit { segment_id, kept_count, .. } in entry.patch_edits {
            if !self.added.contains(&segment_id) {
                let count = self.kept_patch_counts.entry(segment_id).or_insert(kept_count);
                *count = kept_count.min(*count);
            }
        }
    }

    /// Returns one entry with that effect. `snapshot` is the result of the last entry.
    pub fn create_entry(self, snapshot: &Snapshot) -> Result<LogEntry> {
        let mut entry = LogEntry {
            removed_segments: Vec::from_iter(self.removed),
            deleted_rows: Vec::from_iter(self.deleted_rows),
            ..LogEntry::new("")
        };
        for segment_id in self.added {
            entry.change_segment(None, Some(snapshot.get_segment(segment_id)?));
        }
        for (segment_id, kept_count) in self.kept_patch_counts {
            let added = snapshot.get_segment(segment_id)?.patches[kept_count..].to_vec();
            entry.patch_edits.push(PatchEdit { segment_id, kept_count, added });
        }
        Ok(entry)
    }
}
