//! Reads the last bars of a dropped table from its log, as far as its files are readable.

use futures::{StreamExt, TryStreamExt, stream};
use pinrank_core::api::TakedownGap;
use pinrank_core::{Error, ErrorCode, Result, TableId};

use super::{Blocklist, BlocklistEdit, BlocklistReader, ErasureMarks, Levels, StoredBlocklist};
use crate::Tables;
use crate::log::TableLog;

const CONCURRENT_READ_COUNT: usize = 16;

/// The bars of a dropped table.
pub struct DroppedBlocklist {
    /// Those that could be read.
    pub blocklist: BlocklistReader,
    /// Set if others may exist.
    pub gap: Option<TakedownGap>,
    /// Release 0.3.0 has kept none.
    pub(crate) erasure_marks: ErasureMarks,
}

impl DroppedBlocklist {
    /// Returns the number of bars, or `None` if no restore or import needs to know of the table.
    pub(super) async fn count_kept_ids(&self) -> Result<Option<u64>> {
        let id_count = self.blocklist.count_ids().await?;
        let has_lifted_erasure = self.erasure_marks.min_restorable_version > 0;
        Ok((id_count > 0 || has_lifted_erasure || self.gap.is_some()).then_some(id_count))
    }
}

#[derive(Default)]
struct Replay {
    blocklist: Blocklist,
    gap: Option<TakedownGap>,
}

impl Replay {
    /// Records that the bars through `version` may be missing.
    fn extend_gap(&mut self, version: u64, error: &Error) {
        if self.gap.as_ref().is_none_or(|gap| gap.last_version < Some(version)) {
            self.gap = Some(TakedownGap { last_version: Some(version), cause: error.to_string() });
        }
    }

    async fn read_log(&mut self, log: &TableLog) -> Result<()> {
        let view = log.read_view().await?;
        let base_version = view.collector.base_version;
        let (mut start_version, mut error) = (None, create_collected_error());
        let versions = view.checkpoints.range(base_version..).rev().map(|entry| *entry.0);
        let mut checkpoints = log.read_checkpoints(&view, versions);
        while let Some(record) = checkpoints.try_next().await? {
            match record.read_header(&log.storage).await {
                Ok(snapshot) => {
                    self.blocklist = Blocklist::clone(&snapshot.blocklist);
                    start_version = Some(record.id.version);
                    break;
                }
                Err(read_error) => error = read_error,
            }
        }
        if start_version.is_none() && base_version > 0 {
            self.extend_gap(base_version, &error);
        }
        let versions = start_version.unwrap_or(base_version) + 1..=view.head_version;
        let mut records = log.read_records(versions, Some(view.revision));
        while let Some(record) = records.try_next().await? {
            // Covers `take_down` and `lift_takedown`. A compaction changes no bar, and the
            // checkpoint keeps the files that it replaces.
            if !record.summary.operation.contains("take") {
                continue;
            }
            match record.payload.read(&log.storage).await {
                Ok(entry) => {
                    for edit in entry.blocklist_edits {
                        self.blocklist.erasure_marks.apply_edit(&edit);
                        if let BlocklistEdit::Append(change) = edit {
                            self.blocklist.changes.push(change);
                        }
                    }
                }
                Err(error) => self.extend_gap(record.id.version, &error),
            }
        }
        Ok(())
    }

    /// Returns an upper bound of the versions of the bars in the files.
    fn get_last_stored_version(&self) -> u64 {
        let first_entry = self.blocklist.changes.iter().find_map(|change| change.entry.as_ref());
        self.blocklist.last_version.min(first_entry.map_or(u64::MAX, |entry| entry.version - 1))
    }
}

/// Only a node of release 0.2.0 collects a table whose bars are not stored.
fn create_collected_error() -> Error {
    Error::not_found("a node of an earlier release has deleted the table's files")
}

impl Tables {
    /// Fails only if the catalog does. An unreadable file becomes the gap.
    pub(super) async fn replay_blocklist(&self, table_id: TableId) -> Result<DroppedBlocklist> {
        let mut replay = Replay::default();
        match replay.read_log(&self.open_log(table_id)).await {
            Err(error) if error.code == ErrorCode::NotFound => {
                let cause = create_collected_error().message;
                let gap = Some(TakedownGap { last_version: None, cause });
                let blocklist = BlocklistReader::new(&self.inner.blocklist_store);
                return Ok(DroppedBlocklist {
                    blocklist,
                    gap,
                    erasure_marks: ErasureMarks::default(),
                });
            }
            outcome => outcome?,
        }
        if let Some(error) = self.remove_unreadable_files(&mut replay.blocklist.stored).await {
            replay.extend_gap(replay.get_last_stored_version(), &error);
        }
        let blocklist = self.open_blocklist(&replay.blocklist).await?;
        Ok(DroppedBlocklist {
            blocklist,
            gap: replay.gap,
            erasure_marks: replay.blocklist.erasure_marks,
        })
    }

    /// Returns the error of one such file.
    async fn remove_unreadable_files(&self, stored: &mut StoredBlocklist) -> Option<Error> {
        let store = &self.inner.blocklist_store;
        if let Some(file) = stored.get_legacy_file() {
            let error = store.read_legacy_file(file).await.err()?;
            *stored = StoredBlocklist::None;
            return Some(error);
        }
        let mut levels = Levels::clone(stored.get_levels()?);
        let reads = Vec::from_iter(levels.files.iter().map(|file| store.read_index(file)));
        let errors: Vec<_> =
            stream::iter(reads).buffered(CONCURRENT_READ_COUNT).map(Result::err).collect().await;
        let mut is_readable = errors.iter().map(Option::is_none);
        levels.files.retain(|_| is_readable.next() == Some(true));
        *stored = StoredBlocklist::Levels(levels.into());
        errors.into_iter().flatten().next()
    }
}
