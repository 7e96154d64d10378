//! A cache of decoded files, whose evictions also apply to the reads in progress.

use std::collections::HashMap;
use std::sync::Arc;

use moka::future::Cache;
use parking_lot::Mutex;
use pinrank_core::{Error, FileId, Result};

#[derive(Clone)]
pub(super) struct DecodedFileCache<V> {
    values: Cache<FileId, V>,
    fills: Arc<Mutex<HashMap<FileId, Fill>>>,
}

/// The reads of one file that are in progress.
#[derive(Default)]
struct Fill {
    reader_count: usize,
    is_evicted: bool,
}

impl<V: Clone + Send + Sync + 'static> DecodedFileCache<V> {
    pub fn new(values: Cache<FileId, V>) -> Self {
        Self { values, fills: Arc::default() }
    }

    pub async fn find_value(&self, file_id: FileId) -> Option<V> {
        self.values.get(&file_id).await
    }

    /// Returns the cached value, or else that of `read`, which continues if the caller is cancelled.
    pub async fn get_or_read(
        &self,
        file_id: FileId,
        read: impl Future<Output = Result<V>> + Send + 'static,
    ) -> Result<V> {
        if let Some(value) = self.find_value(file_id).await {
            return Ok(value);
        }
        self.fills.lock().entry(file_id).or_default().reader_count += 1;
        let cache = self.clone();
        let fill = tokio::spawn(async move {
            let result = cache.values.try_get_with(file_id, read).await;
            if cache.finish_fill(file_id) {
                cache.evict_files(&[file_id]).await;
            }
            result
        });
        fill.await.map_err(Error::internal)?.map_err(Arc::unwrap_or_clone)
    }

    /// Returns whether the file was evicted during the fill.
    fn finish_fill(&self, file_id: FileId) -> bool {
        let mut fills = self.fills.lock();
        let fill = fills.get_mut(&file_id).expect("the last reader removes the fill");
        fill.reader_count -= 1;
        let is_evicted = fill.is_evicted;
        if fill.reader_count == 0 {
            fills.remove(&file_id);
        }
        is_evicted
    }

    /// Lists the files that are being read or are cached, in that order, so that none is missed.
    pub fn list_files(&self) -> Vec<FileId> {
        let mut file_ids = Vec::from_iter(self.fills.lock().keys().copied());
        file_ids.extend(self.values.iter().map(|(file_id, _)| *file_id));
        file_ids
    }

    /// Frees `file_ids`, and the files that have expired.
    pub async fn evict_files(&self, file_ids: &[FileId]) {
        for file_id in file_ids {
            self.fills.lock().entry(*file_id).and_modify(|fill| fill.is_evicted = true);
            self.values.invalidate(file_id).await;
        }
        self.values.run_pending_tasks().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn read_that_overlaps_an_eviction_is_not_cached() {
        let (cache, file_id) =
            (DecodedFileCache::new(Cache::new(1)), pinrank_core::BlobHandle::EMPTY.pack);
        let swept_cache = cache.clone();
        let read = async move {
            swept_cache.evict_files(&swept_cache.list_files()).await;
            Ok("key")
        };
        assert_eq!(cache.get_or_read(file_id, read).await.unwrap(), "key");
        assert_eq!(cache.list_files(), []);

        cache.get_or_read(file_id, async { Ok("key") }).await.unwrap();
        assert_eq!(cache.list_files(), [file_id]);
    }
}
