//! Reads the last bars of a dropped table from its log, as far as its files are readable.

use std::sync::Arc;

use futures::TryStreamExt;
use pinrank_core::api::TakedownGap;
use pinrank_core::{Error, ErrorCode, Result, TableId};

use super::{Blocklist, BlocklistEdit, LoadedBlocklist};
use crate::Tables;
use crate::log::TableLog;

/// The bars of a dropped table.
pub struct DroppedBlocklist {
    /// Those that could be read.
    pub blocklist: LoadedBlocklist,
    /// Set if others may exist.
    pub gap: Option<TakedownGap>,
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
        for (&version, record) in view.checkpoints.range(base_version..).rev() {
            match record.read_header(&log.storage).await {
                Ok(snapshot) => {
                    let Blocklist { file, ref changes, last_version, .. } = *snapshot.blocklist;
                    let changes = changes.clone();
                    self.blocklist =
                        Blocklist { file, changes, last_version, ..Blocklist::default() };
                    start_version = Some(version);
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
            // checkpoint keeps the file that it replaces.
            if !record.summary.operation.contains("take") {
                continue;
            }
            match record.payload.read(&log.storage).await {
                Ok(entry) => {
                    for edit in entry.blocklist_edits {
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

    /// Returns an upper bound of the versions of the bars in the file.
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
                return Ok(DroppedBlocklist { blocklist: LoadedBlocklist::default(), gap });
            }
            outcome => outcome?,
        }
        let mut file = Arc::default();
        if let Some(reference) = replay.blocklist.file {
            match self.inner.blocklist_files.read_file(self.storage(), reference).await {
                Ok(contents) => file = contents,
                Err(error) => replay.extend_gap(replay.get_last_stored_version(), &error),
            }
        }
        Ok(DroppedBlocklist {
            blocklist: LoadedBlocklist { blocklist: replay.blocklist.into(), file },
            gap: replay.gap,
        })
    }
}
