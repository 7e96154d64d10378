//! Removes the patch values of deleted files from this node's memory.

use std::sync::{Arc, Weak};

use pinrank_core::{FileId, Result};
use pinrank_storage::{CacheKind, FileCache};

use crate::Tables;
use crate::tables::TablesInner;

impl Tables {
    /// Has the deletion of files reach this node's snapshots and patch values.
    pub async fn register_caches(&self) -> Result<()> {
        let cache: Weak<TablesInner> = Arc::downgrade(&self.inner);
        self.storage().register_cache(cache, CacheKind::Memory).await
    }
}

impl FileCache for TablesInner {
    fn list_files(&self) -> Vec<FileId> {
        let snapshots = self.open_tables.list_caches().into_iter();
        let segments = snapshots.flat_map(|cache| cache.list_patched_segments());
        segments.chain(self.patch_files.list_files()).collect()
    }

    fn remove_files(&self, file_ids: &[FileId]) -> Result<()> {
        self.open_tables.list_caches().iter().for_each(|cache| cache.evict_segments(file_ids));
        futures::executor::block_on(self.patch_files.evict_files(file_ids));
        Ok(())
    }
}
