//! Reads and writes bar files, and caches their indexes and the blocks that lookups have needed.

use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use moka::future::Cache;
use moka::policy::EvictionPolicy;
use pinrank_catalog::decode_record;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, FileId, FileRef, Result};
use pinrank_storage::{Storage, Upload};

use super::file::{BlockEntry, EncodedFile, FileIndex, decode_block};
use super::legacy_file::LegacyFile;
use super::{BlocklistFile, BlocklistRecord};
use crate::segment::run_cpu_task;

/// Enough for the filters of 400 million bars.
const INDEX_CACHE_BYTES: u32 = 1 << 30;
const BLOCK_CACHE_BYTES: u32 = 64 << 20;
const LEGACY_CACHE_BYTES: u32 = 256 << 20;
const CACHE_IDLE_TIMEOUT: Duration = Duration::from_secs(600);

pub(super) type Block = Arc<[BlocklistRecord]>;

#[derive(Clone)]
pub(crate) struct BlocklistStore {
    storage: Storage,
    pub(super) indexes: Cache<FileId, Arc<FileIndex>>,
    /// By file and offset.
    pub(super) blocks: Cache<(FileId, u32), Block>,
    legacy_files: Cache<FileId, Arc<LegacyFile>>,
}

impl BlocklistStore {
    pub fn new(storage: Storage) -> Self {
        let count_block_bytes = |block: &Block| {
            size_of_val(&**block)
                + block.iter().map(BlocklistRecord::count_heap_bytes).sum::<usize>()
        };
        Self {
            storage,
            indexes: create_cache(INDEX_CACHE_BYTES, |index: &Arc<FileIndex>| index.memory_bytes()),
            blocks: create_cache(BLOCK_CACHE_BYTES, count_block_bytes),
            legacy_files: create_cache(LEGACY_CACHE_BYTES, |file: &Arc<LegacyFile>| {
                file.memory_bytes()
            }),
        }
    }

    pub(super) async fn read_index(&self, file: &BlocklistFile) -> Result<Arc<FileIndex>> {
        let read = async {
            let bytes = self.storage.read_blobs(&[file.index.create_handle(&file.file)]).await?;
            run_cpu_task(file.index.length.into(), move || decode_record(&bytes[0])).await
        };
        let outcome = self.indexes.try_get_with(file.file.id, Box::pin(read)).await;
        outcome.map_err(|error| add_context(Arc::unwrap_or_clone(error), &file.file))
    }

    /// Returns the records of `entries`, in no particular order of the blocks.
    pub(super) async fn read_blocks(
        &self,
        file: &FileRef,
        entries: Vec<&BlockEntry>,
    ) -> Result<Vec<Block>> {
        let (mut blocks, mut handles) = (Vec::new(), Vec::new());
        for BlockEntry { extent, .. } in entries {
            match self.blocks.get(&(file.id, extent.offset)).await {
                Some(block) => blocks.push(block),
                None => handles.push(extent.create_handle(file)),
            }
        }
        if handles.is_empty() {
            return Ok(blocks);
        }
        let read = async {
            let parts = self.storage.read_blobs(&handles).await?;
            let byte_count = parts.iter().map(|bytes| bytes.len() as u64).sum();
            let decode =
                move || parts.iter().map(|bytes| Ok(decode_block(bytes)?.into())).collect();
            run_cpu_task::<Vec<Block>>(byte_count, decode).await
        };
        let new_blocks = Box::pin(read).await.map_err(|error| add_context(error, file))?;
        for (handle, block) in handles.into_iter().zip(new_blocks) {
            self.blocks.insert((file.id, handle.offset), block.clone()).await;
            blocks.push(block);
        }
        Ok(blocks)
    }

    /// Reads a whole file, without caching it.
    pub(super) async fn read_records(
        &self,
        file: Arc<BlocklistFile>,
    ) -> Result<Vec<BlocklistRecord>> {
        let reference = file.file;
        let read = async {
            let contents = self.storage.read_file_in_background(&reference).await?;
            run_cpu_task(reference.length, move || file.decode_records(&contents)).await
        };
        read.await.map_err(|error| add_context(error, &reference))
    }

    /// Caches the index, so that the next write through this node reads nothing.
    pub(super) async fn write_file(
        &self,
        upload: &Upload,
        level: u8,
        encoded: EncodedFile,
    ) -> Result<Arc<BlocklistFile>> {
        let (file, index) = encoded.write(upload, level).await?;
        self.indexes.insert(file.file.id, index.into()).await;
        Ok(file.into())
    }

    /// Frees the indexes of replaced files. A reader of an older version reads them again.
    pub(super) async fn evict_indexes(&self, file_ids: &[FileId]) {
        for file_id in file_ids {
            self.indexes.invalidate(file_id).await;
        }
    }

    pub(super) async fn read_legacy_file(&self, file: FileRef) -> Result<Arc<LegacyFile>> {
        let read = async {
            let bytes = self.storage.read_file(&file).await?;
            run_blocking(move || LegacyFile::decode(&bytes).map(Arc::new)).await
        };
        let outcome = self.legacy_files.try_get_with(file.id, read).await;
        outcome.map_err(|error| add_context(Arc::unwrap_or_clone(error), &file))
    }
}

/// A value that exceeds `max_bytes` is cached alone.
fn create_cache<K, V>(max_bytes: u32, count_bytes: fn(&V) -> usize) -> Cache<K, V>
where
    K: Hash + Eq + Send + Sync + 'static,
    V: Clone + Send + Sync + 'static,
{
    (Cache::builder().eviction_policy(EvictionPolicy::lru()).time_to_idle(CACHE_IDLE_TIMEOUT))
        .max_capacity(max_bytes.into())
        .weigher(move |_, value| count_bytes(value).min(max_bytes as usize) as u32)
        .build()
}

fn add_context(error: Error, file: &FileRef) -> Error {
    error.with_context(format_args!("bar file {}", file.id))
}
