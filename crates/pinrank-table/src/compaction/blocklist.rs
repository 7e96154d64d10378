//! Moves the recent changes of a table's bars out of its snapshots and into a new bar file.

use std::sync::Arc;

use pinrank_core::blocking::run_blocking;
use pinrank_core::{FileRef, Result};

use crate::commit::WriteFiles;
use crate::{Blocklist, BlocklistEdit, Snapshot, Tables};

const MIN_CHANGE_LIMIT: u64 = 256;
const MIN_ID_LIMIT: u64 = 16 << 10;
/// The limits grow with the file, so that a takedown causes at most this much rewriting.
const FILE_BYTES_PER_CHANGE: u64 = 16 << 10;
const FILE_BYTES_PER_ID: u64 = 1 << 10;

pub(super) fn needs_compaction(blocklist: &Blocklist) -> bool {
    let file_bytes = blocklist.file.map_or(0, |file| file.length);
    let id_count: u64 = blocklist.changes.iter().map(|change| change.ids.len() as u64).sum();
    blocklist.changes.len() as u64 >= MIN_CHANGE_LIMIT + file_bytes / FILE_BYTES_PER_CHANGE
        || id_count >= MIN_ID_LIMIT + file_bytes / FILE_BYTES_PER_ID
}

/// A file with all of `blocklist`.
pub(crate) struct BlocklistCompaction {
    blocklist: Arc<Blocklist>,
    pub file: FileRef,
}

impl BlocklistCompaction {
    pub async fn write(tables: &Tables, files: &WriteFiles, snapshot: &Snapshot) -> Result<Self> {
        let loaded = tables.load_blocklist(&snapshot.blocklist).await?;
        let contents = run_blocking(move || loaded.encode_file()).await?;
        Ok(Self {
            blocklist: snapshot.blocklist.clone(),
            file: files.get_upload().await?.write_file(contents).await?,
        })
    }

    /// Returns the edit for `snapshot`, unless another compaction has committed.
    pub fn create_edit(&self, snapshot: &Snapshot) -> Option<BlocklistEdit> {
        snapshot.blocklist.list_changes_since(&self.blocklist)?;
        Some(BlocklistEdit::Compact { file: self.file, change_count: self.blocklist.changes.len() })
    }
}
