//! The encodings of payloads. docs/reference/catalog-format.md describes them.
//!
//! The derived serialization of [`LogEntry`] and [`Snapshot`] is format version 1, which has neither
//! patches nor bars. Version 2 appends those, and version 3 the value key, the erasure marks
//! and the shards of the segments. Version 4 appends a record with named fields. It is written only
//! if one of them is set, which needs format level 2.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use pinrank_catalog::{
    decode_record, decode_value, decode_versioned_value, encode_record, encode_value,
    encode_versioned_value,
};
use pinrank_core::{Error, FileId, FileRef, Result};
use roaring::RoaringBitmap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{
    Blocklist, DroppedBlobEdit, DroppedBlobIndex, LogEntry, Patch, PatchEdit, PatchValues,
    SegmentRef, ShardId, Snapshot,
};

const MAX_QUICK_CHANGE_COUNT: usize = 64;

/// A value that is stored as a payload.
pub trait PayloadFormat: Sized + Send + 'static {
    /// Encodes the value in its newest format version.
    fn encode(&self) -> Bytes;

    /// Decodes any format version.
    fn decode(bytes: &[u8]) -> Result<Self>;

    /// Returns whether encoding takes less time than a thread switch on a busy node.
    fn is_quick_to_encode(&self) -> bool {
        false
    }
}

impl PayloadFormat for Vec<FileRef> {
    fn encode(&self) -> Bytes {
        encode_value(self)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        decode_value(bytes)
    }
}

/// The fields that format version 4 adds to a log entry.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct EntryFields {
    dropped_blobs: Option<DroppedBlobEdit>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    dropped_column_counts: Vec<u16>,
}

/// The fields that format version 4 adds to a snapshot.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct SnapshotFields {
    dropped_blobs: Arc<DroppedBlobIndex>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    dropped_column_counts: Vec<u16>,
}

impl PayloadFormat for LogEntry {
    fn is_quick_to_encode(&self) -> bool {
        self.count_changes() <= MAX_QUICK_CHANGE_COUNT
    }

    fn encode(&self) -> Bytes {
        let patches = StoredEdits::new(
            self.patch_edits.iter().map(|edit| (edit.segment_id, edit.kept_count, &edit.added[..])),
        );
        let extension = (self.value_key, list_shards(&self.added_segments));
        let fields = EntryFields {
            dropped_blobs: self.dropped_blobs.clone(),
            dropped_column_counts: list_dropped_column_counts(&self.added_segments),
        };
        encode_with_fields(&(self, (patches, &self.blocklist_edits), extension), &fields)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        let (
            mut entry,
            (patches, blocklist_edits),
            (value_key, shards),
            EntryFields { dropped_blobs, dropped_column_counts },
        ): (Self, (StoredEdits, _), _, _) = decode_with_extensions(bytes)?;
        set_skipped_fields(&mut entry.added_segments, shards, dropped_column_counts);
        Ok(Self {
            patch_edits: patches.into_edits()?,
            blocklist_edits,
            value_key,
            dropped_blobs,
            ..entry
        })
    }
}

impl PayloadFormat for Snapshot {
    fn encode(&self) -> Bytes {
        let patched = self.segments.iter().filter(|entry| !entry.patches.is_empty());
        let patches =
            StoredEdits::new(patched.map(|entry| (entry.segment.file.id, 0, &entry.patches[..])));
        let shards = list_shards(self.segments.iter().map(|entry| &entry.segment));
        let extension = (self.value_key, self.blocklist.erasure_marks, shards);
        let dropped_column_counts =
            list_dropped_column_counts(self.segments.iter().map(|entry| &entry.segment));
        let fields =
            SnapshotFields { dropped_blobs: self.dropped_blobs.clone(), dropped_column_counts };
        encode_with_fields(&(self, (patches, &self.blocklist), extension), &fields)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        let (mut snapshot, (patches, mut blocklist), (value_key, erasure_marks, shards), fields): (
            Self,
            (StoredEdits, Blocklist),
            _,
            SnapshotFields,
        ) = decode_with_extensions(bytes)?;
        snapshot.dropped_blobs = fields.dropped_blobs;
        blocklist.erasure_marks = erasure_marks;
        set_skipped_fields(
            snapshot.segments.iter_mut().map(|entry| &mut Arc::make_mut(entry).segment),
            shards,
            fields.dropped_column_counts,
        );
        let mut snapshot =
            Self { blocklist: Arc::new(blocklist), value_key, ..snapshot }.validate_checkpoint()?;
        for edit in patches.into_edits()? {
            snapshot.edit_patches(&edit).map_err(|error| Error::data_corrupted(error.message))?;
        }
        Ok(snapshot)
    }
}

fn list_shards<'a>(segments: impl IntoIterator<Item = &'a SegmentRef>) -> Vec<ShardId> {
    segments.into_iter().map(|segment| segment.shard).collect()
}

/// It is empty if all counts are 0.
fn list_dropped_column_counts<'a>(segments: impl IntoIterator<Item = &'a SegmentRef>) -> Vec<u16> {
    let counts = Vec::from_iter(segments.into_iter().map(|segment| segment.dropped_column_count));
    if counts.iter().all(|&count| count == 0) { Vec::new() } else { counts }
}

/// `shards` is empty before format version 3.
fn set_skipped_fields<'a>(
    segments: impl IntoIterator<Item = &'a mut SegmentRef>,
    shards: Vec<ShardId>,
    dropped_column_counts: Vec<u16>,
) {
    let mut dropped_column_counts = dropped_column_counts.into_iter();
    let mut shards = shards.into_iter().map(|shard| ShardId::from_index(shard.get_index()));
    for segment in segments {
        segment.shard = shards.next().unwrap_or_else(|| ShardId::from_segment(segment.file.id));
        segment.dropped_column_count = dropped_column_counts.next().unwrap_or(0);
    }
}

/// Encodes the `parts` of format version 3, and `fields` unless they are the default.
fn encode_with_fields<F: Serialize + Default + PartialEq>(
    parts: &impl Serialize,
    fields: &F,
) -> Bytes {
    match *fields == F::default() {
        true => encode_versioned_value(3, parts),
        false => encode_versioned_value(4, &(parts, encode_record(fields))),
    }
}

/// Returns the part of each format version. Those of later versions than `bytes` are the default.
fn decode_with_extensions<V1, V2, V3, V4>(bytes: &[u8]) -> Result<(V1, V2, V3, V4)>
where
    V1: DeserializeOwned,
    V2: DeserializeOwned + Default,
    V3: DeserializeOwned + Default,
    V4: DeserializeOwned + Default,
{
    match bytes {
        [1, ..] => Ok((decode_value(bytes)?, V2::default(), V3::default(), V4::default())),
        [2, ..] => {
            decode_versioned_value(2, bytes).map(|(v1, v2)| (v1, v2, V3::default(), V4::default()))
        }
        [3, ..] => decode_versioned_value(3, bytes).map(|(v1, v2, v3)| (v1, v2, v3, V4::default())),
        _ => {
            let (v1, v2, v3, fields): (_, _, _, Bytes) = decode_versioned_value(4, bytes)?;
            Ok((v1, v2, v3, decode_record(&fields)?))
        }
    }
}

/// Patch edits. One update can patch thousands of segments, so equal values are stored once.
#[derive(Default, Serialize, Deserialize)]
struct StoredEdits {
    values: Vec<PatchValues>,
    /// A segment, the number of its patches to keep, and the patches to append.
    edits: Vec<(FileId, usize, Vec<StoredPatch>)>,
}

#[derive(Serialize, Deserialize)]
struct StoredPatch {
    positions: RoaringBitmap,
    columns: Vec<usize>,
    values_index: usize,
}

impl StoredEdits {
    fn new<'a>(edits: impl Iterator<Item = (FileId, usize, &'a [Arc<Patch>])>) -> Self {
        let (mut values, mut indexes) = (Vec::new(), HashMap::new());
        let mut store_patch = |patch: &'a Arc<Patch>| {
            let values_index = *indexes.entry(&patch.values).or_insert_with(|| {
                values.push(patch.values.clone());
                values.len() - 1
            });
            StoredPatch {
                positions: patch.positions.clone(),
                columns: patch.columns.clone(),
                values_index,
            }
        };
        let edits = edits.map(|(segment_id, kept_count, added)| {
            (segment_id, kept_count, added.iter().map(&mut store_patch).collect())
        });
        Self { edits: edits.collect(), values }
    }

    fn into_edits(self) -> Result<Vec<PatchEdit>> {
        let load_patch = |StoredPatch { positions, columns, values_index }| {
            let values = self.values.get(values_index).ok_or_else(|| {
                Error::data_corrupted(format!("a patch names the absent values {values_index}"))
            })?;
            Ok(Patch::new(positions, columns, values.clone()))
        };
        let edits = self.edits.into_iter().map(|(segment_id, kept_count, added)| {
            Ok(PatchEdit {
                segment_id,
                kept_count,
                added: added.into_iter().map(load_patch).collect::<Result<_>>()?,
            })
        });
        edits.collect()
    }
}
