//! Moves the recent changes of a table's bars out of its snapshots and into a new bar file.

use std::sync::Arc;

use pinrank_core::blocking::run_blocking;
use pinrank_core::{FileRef, Result};

use crate::commit::WriteFiles;
use crate::{BarEdit, Bars, Snapshot, Tables};

const MIN_CHANGE_LIMIT: u64 = 256;
const MIN_ID_LIMIT: u64 = 16 << 10;
/// The limits grow with the file, so that a takedown causes at most this much rewriting.
const FILE_BYTES_PER_CHANGE: u64 = 16 << 10;
const FILE_BYTES_PER_ID: u64 = 1 << 10;

pub(super) fn needs_compaction(bars: &Bars) -> bool {
    let file_bytes = bars.file.map_or(0, |file| file.length);
    let id_count: u64 = bars.changes.iter().map(|change| change.ids.len() as u64).sum();
    bars.changes.len() as u64 >= MIN_CHANGE_LIMIT + file_bytes / FILE_BYTES_PER_CHANGE
        || id_count >= MIN_ID_LIMIT + file_bytes / FILE_BYTES_PER_ID
}

/// A file with all of `bars`.
pub(crate) struct BarCompaction {
    bars: Arc<Bars>,
    pub file: FileRef,
}

impl BarCompaction {
    pub async fn write(tables: &Tables, files: &WriteFiles, snapshot: &Snapshot) -> Result<Self> {
        let loaded = tables.load_bars(&snapshot.bars).await?;
        let contents = run_blocking(move || loaded.encode_file()).await?;
        Ok(Self {
            bars: snapshot.bars.clone(),
            file: files.get_upload().await?.write_file(contents).await?,
        })
    }

    /// Returns the edit for `snapshot`, unless another compaction has committed.
    pub fn create_edit(&self, snapshot: &Snapshot) -> Option<BarEdit> {
        snapshot.bars.list_changes_since(&self.bars)?;
        Some(BarEdit::Compact { file: self.file, change_count: self.bars.changes.len() })
    }
}
