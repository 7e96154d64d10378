//! Moves the recent changes of a table's bars out of its snapshots, and keeps their files in shape.

use std::sync::Arc;
use std::time::Duration;

use pinrank_catalog::FormatLevel;
use pinrank_core::{Error, FileRef, Result, TableId};
use tokio::time::timeout;

use crate::blocklist::LevelLimits;
use crate::commit::{MAX_SMALL_WRITE_IDS, Mutation, WriteFiles};
use crate::{Blocklist, BlocklistEdit, Snapshot, TableSelector, TableWriter, Tables};

const CHANGE_LIMIT: u64 = 256;
const ID_LIMIT: u64 = 16 << 10;
/// A file of format version 1 is rewritten whole, so the limits grow with it.
const LEGACY_BYTES_PER_CHANGE: u64 = 16 << 10;
const LEGACY_BYTES_PER_ID: u64 = 1 << 10;
/// Bounds the memory of a step that moves changes into files.
const MAX_MOVED_ID_COUNT: usize = 4 << 20;
/// Continuous takedowns must not keep the caller from its other work.
const MAX_STEP_COUNT: usize = 16;
/// Every coordinator and search node holds the changes that are not in files.
const MAX_BACKLOG_BYTES: usize = 64 << 20;
/// How long a bulk takedown waits for one step of the compaction.
const STEP_TIMEOUT: Duration = Duration::from_secs(120);

impl TableWriter {
    /// Waits while the changes of a table's bars exceed [`MAX_BACKLOG_BYTES`]. Only a bulk change waits,
    /// and it must hold no permit, because the compaction needs one.
    pub(crate) async fn wait_for_bar_compaction(&self, table_id: TableId) -> Result<()> {
        let tables = &self.context.tables;
        let mut heads = tables.subscribe(table_id).await?;
        loop {
            let blocklist = heads.borrow().blocklist.clone();
            let byte_count: usize =
                blocklist.changes.iter().map(|change| change.ids.count_bytes()).sum();
            if byte_count <= MAX_BACKLOG_BYTES || !needs_compaction(tables, &blocklist) {
                return Ok(());
            }
            let step = heads.wait_for(|head| {
                !head.blocklist.list_files().eq(blocklist.list_files())
                    || head.blocklist.changes.len() < blocklist.changes.len()
            });
            match timeout(STEP_TIMEOUT, step).await {
                Ok(Ok(_)) => {}
                // The table was dropped, which its write finds out.
                Ok(Err(_)) => return Ok(()),
                Err(_) => {
                    return Err(Error::overloaded(format!(
                        "{byte_count} bytes of taken-down IDs have waited {STEP_TIMEOUT:?} for their \
                         compaction; repeat the call, or send at most {MAX_SMALL_WRITE_IDS} IDs in each"
                    )));
                }
            }
        }
    }

    /// Compacts the bars of `table` if that is due. Each step is a commit.
    pub(super) async fn compact_blocklist(
        &self,
        table: TableSelector<'_>,
        head: &Snapshot,
    ) -> Result<()> {
        let (tables, mut blocklist) = (&self.context.tables, head.blocklist.clone());
        for _ in 0..MAX_STEP_COUNT {
            if !needs_compaction(tables, &blocklist) {
                break;
            }
            self.commit_mutation(table, Mutation::CompactBlocklist).await?;
            blocklist = tables.get_head(table.name).await?.blocklist.clone();
        }
        Ok(())
    }
}

fn needs_compaction(tables: &Tables, blocklist: &Blocklist) -> bool {
    let rewritten_file =
        blocklist.stored.get_legacy_file().filter(|_| !uses_levels(tables, blocklist));
    let file_bytes = rewritten_file.map_or(0, |file| file.length);
    let id_count: u64 = blocklist.changes.iter().map(|change| change.ids.len() as u64).sum();
    blocklist.changes.len() as u64 >= CHANGE_LIMIT + file_bytes / LEGACY_BYTES_PER_CHANGE
        || id_count >= ID_LIMIT + file_bytes / LEGACY_BYTES_PER_ID
        || (blocklist.stored.get_levels())
            .is_some_and(|levels| !LevelLimits::DEFAULT.select_moved_files(levels).is_empty())
}

/// This node's format level can be stale.
fn uses_levels(tables: &Tables, blocklist: &Blocklist) -> bool {
    blocklist.stored.get_levels().is_some()
        || tables.catalog().get_format_level() >= FormatLevel::RELEASE_0_3
}

/// New files that are equivalent to a part of `blocklist`.
pub(crate) struct BlocklistCompaction {
    blocklist: Arc<Blocklist>,
    edit: BlocklistEdit,
}

impl BlocklistCompaction {
    pub async fn write(tables: &Tables, files: &WriteFiles, snapshot: &Snapshot) -> Result<Self> {
        let (mut moved, mut id_count) = (Blocklist::clone(&snapshot.blocklist), 0);
        moved.changes.retain(|change| {
            id_count += change.ids.len();
            id_count - change.ids.len() < MAX_MOVED_ID_COUNT
        });
        // The readers of the snapshot's own bars share the effect of its changes.
        let has_all_changes = moved.changes.len() == snapshot.blocklist.changes.len();
        let moved = if has_all_changes { &snapshot.blocklist } else { &moved };
        let (reader, upload) = (tables.open_blocklist(moved).await?, files.get_upload().await?);
        let edit = if uses_levels(tables, moved) {
            let edit = Box::pin(reader.merge_files(upload, LevelLimits::DEFAULT)).await?;
            BlocklistEdit::Merge(edit.into())
        } else {
            let file = upload.write_file(reader.encode_legacy_file().await?).await?;
            BlocklistEdit::Compact { file, change_count: moved.changes.len() }
        };
        Ok(Self { blocklist: snapshot.blocklist.clone(), edit })
    }

    pub fn list_files(&self) -> impl Iterator<Item = FileRef> {
        self.edit.list_files()
    }

    /// Returns the edit for `snapshot`, unless another compaction has committed.
    pub fn create_edit(&self, snapshot: &Snapshot) -> Option<BlocklistEdit> {
        snapshot.blocklist.list_changes_since(&self.blocklist)?;
        snapshot.blocklist.list_files().eq(self.blocklist.list_files()).then(|| self.edit.clone())
    }
}
