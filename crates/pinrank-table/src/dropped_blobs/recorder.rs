//! Lists the blobs that a compaction drops or moves, for its commit to add to the index.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use pinrank_core::{BlobHandle, FileId, FileRef, Result, RowIds};
use roaring::RoaringBitmap;

use super::file::{DroppedBlob, write_file};
use super::{DroppedBlobEdit, IndexFile, IndexState};
use crate::commit::{SliceReader, WriteFiles};
use crate::{LogEntry, RowAddress, SegmentEntry, Snapshot, WriterContext, decode_handles};

/// A segment that a compaction removes, with its rows that have no copy.
pub(crate) type DroppedRows = (Arc<SegmentEntry>, RoaringBitmap);

/// The index files of one write.
#[derive(Default)]
pub(crate) struct DroppedBlobRecorder {
    /// The rows of which `files` list every blob. They also list these segments' moved blobs.
    recorded_rows: HashMap<FileId, RoaringBitmap>,
    /// Whether they omit the blobs in moved packs, which end with their only segment.
    omits_moved_packs: bool,
    pub files: Vec<FileRef>,
}

impl DroppedBlobRecorder {
    /// Returns whether the files suffice for a commit that drops the `dropped` rows of `snapshot`.
    pub fn is_sufficient(
        &self,
        snapshot: &Snapshot,
        mut dropped: impl Iterator<Item = DroppedRows>,
    ) -> bool {
        snapshot.dropped_blobs.state.is_none_or(|state| {
            !(self.omits_moved_packs && state.has_shared_packs)
                && dropped.all(|rows| self.has_rows(&rows))
        })
    }

    fn has_rows(&self, (entry, positions): &DroppedRows) -> bool {
        let recorded = self.recorded_rows.get(&entry.segment.file.id);
        entry.segment.blob_bytes == 0 || recorded.is_some_and(|rows| positions.is_subset(rows))
    }

    /// Lists the blobs of the `dropped` rows of the committed `snapshot`, and all blobs that those
    /// segments have in `moved_packs` or in dropped columns. After an error the recorder must be dropped.
    pub async fn record_rows(
        &mut self,
        context: &WriterContext,
        files: &WriteFiles,
        snapshot: &Snapshot,
        mut dropped: Vec<DroppedRows>,
        moved_packs: &BTreeSet<FileId>,
    ) -> Result<()> {
        let Some(IndexState { has_shared_packs, .. }) = snapshot.dropped_blobs.state else {
            return Ok(());
        };
        if has_shared_packs && self.omits_moved_packs {
            self.recorded_rows.clear();
        }
        self.omits_moved_packs = !has_shared_packs && !moved_packs.is_empty();
        dropped.retain(|rows| !self.has_rows(rows));
        let schema = &snapshot.schema;
        let columns = [&[schema.id_column()], schema.blob_columns()].concat();
        let mut blobs = Vec::new();
        for (entry, dropped_positions) in dropped {
            let (segment_id, mut positions) = (entry.segment.file.id, dropped_positions.clone());
            let has_dropped_column = entry.segment.has_dropped_values(schema)
                && schema.blob_columns().iter().any(|&column| schema.is_dropped(column));
            match self.recorded_rows.get(&segment_id) {
                Some(recorded) => positions -= recorded,
                None if !has_dropped_column && (moved_packs.is_empty() || !has_shared_packs) => {}
                None => drop(positions.insert_range(0..entry.segment.row_count)),
            }
            let addresses = Vec::from_iter(RowAddress::list_rows(segment_id, &positions));
            let mut reader = SliceReader::new(&*context.row_source, snapshot, &addresses, &columns);
            let mut unread = &addresses[..];
            while let Some(slice) = reader.read_slice().await? {
                let ids = RowIds::from_array(slice.column(0));
                for (column, &index) in slice.columns()[1..].iter().zip(schema.blob_columns()) {
                    for ((id, handle), address) in
                        ids.iter().zip(decode_handles(column)).zip(unread)
                    {
                        let part = handle.map(BlobHandle::get_stored_part);
                        let Some(BlobHandle { pack, length: 1.., .. }) = part else { continue };
                        let is_listed = match moved_packs.contains(&pack) {
                            true => has_shared_packs,
                            false => {
                                schema.is_dropped(index)
                                    || dropped_positions.contains(address.position)
                            }
                        };
                        if is_listed {
                            blobs.push(DroppedBlob { key: id.compute_hash(), pack });
                        }
                    }
                }
                unread = &unread[slice.num_rows()..];
            }
            *self.recorded_rows.entry(segment_id).or_default() |= dropped_positions;
        }
        if !blobs.is_empty() {
            self.files.push(write_file(files.get_upload().await?, blobs).await?);
        }
        Ok(())
    }

    /// Adds the files to `entry`, which applies to `snapshot`. If it `shares_packs`, two of the
    /// resulting segments may reference one pack.
    ///
    /// Every row of `moved_segments` has a copy with its blobs. So they drop none, and need not wait
    /// for a compaction.
    pub fn propose_edit(
        &self,
        snapshot: &Snapshot,
        shares_packs: bool,
        moved_segments: impl Iterator<Item = FileId>,
        entry: &mut LogEntry,
    ) {
        let Some(state) = snapshot.dropped_blobs.state else { return };
        let moved_segments = BTreeSet::from_iter(moved_segments.filter(|_| shares_packs));
        entry.deleted_rows.retain(|(segment_id, _)| !moved_segments.contains(segment_id));
        entry.removed_segments.extend(moved_segments);
        let has_shared_packs = state.has_shared_packs || shares_packs;
        let accounts_for_removals = shares_packs || !self.recorded_rows.is_empty();
        if has_shared_packs != state.has_shared_packs
            || accounts_for_removals && !entry.removed_segments.is_empty()
        {
            let create_root_file = |&file| IndexFile { keys: 0..=u64::MAX, file };
            entry.dropped_blobs = Some(DroppedBlobEdit {
                added_files: self.files.iter().map(create_root_file).collect(),
                ..DroppedBlobEdit::set_state(IndexState { has_shared_packs, ..state })
            });
        }
    }
}
