//! A worker's disk cache of referenced objects, which is empty at each start.
//!
//! A copy is named after its record's pack and offset. So the tombstone of that pack, which follows
//! the purge of any of its rows, removes the copy.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use parking_lot::{Mutex, RwLock};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{BlobHandle, FileId, Result};

use super::{CHECKSUM_BYTES, is_intact};
use crate::disk::{
    OpenDirectory, Space, WritePurpose, convert_io_error, create_directory, sync_directory,
};
use crate::{CacheKey, FileCache, StorageConfig, metrics};

const FILL_LOCK_COUNT: u64 = 4096;
/// A file takes whole blocks of the disk.
const BLOCK_BYTES: u64 = 4096;

/// A pack, and the `offset` of a handle.
type Key = (FileId, u32);
type Checksum = [u8; CHECKSUM_BYTES];

struct Entry {
    /// The first bytes of the copy. They tell it from an intact copy of another object.
    checksum: Checksum,
    disk_bytes: u64,
    /// The key in [`Index::keys_by_use`].
    use_number: u64,
}

#[derive(Default)]
struct Index {
    entries: BTreeMap<Key, Entry>,
    /// Least recently used first.
    keys_by_use: BTreeMap<u64, Key>,
    use_count: u64,
    disk_bytes: u64,
}

impl Index {
    fn insert_entry(&mut self, key: Key, checksum: Checksum, disk_bytes: u64) {
        self.remove_entry(key);
        self.use_count += 1;
        self.entries.insert(key, Entry { checksum, disk_bytes, use_number: self.use_count });
        self.keys_by_use.insert(self.use_count, key);
        self.disk_bytes += disk_bytes;
    }

    fn remove_entry(&mut self, key: Key) -> Option<Entry> {
        let entry = self.entries.remove(&key)?;
        self.keys_by_use.remove(&entry.use_number);
        self.disk_bytes -= entry.disk_bytes;
        Some(entry)
    }

    /// Returns the checksum of the entry, if there is one.
    fn record_use(&mut self, key: Key) -> Option<Checksum> {
        let Entry { checksum, disk_bytes, .. } = self.remove_entry(key)?;
        self.insert_entry(key, checksum, disk_bytes);
        Some(checksum)
    }
}

pub(super) struct ObjectCache {
    data_directory: OpenDirectory,
    directory: PathBuf,
    cache_key: Option<CacheKey>,
    capacity_bytes: u64,
    reserved_bytes: u64,
    /// Has an entry for every file in `directory`, from before its creation.
    index: Mutex<Index>,
    /// A fill is stored only if this has not changed since it began, and holds the read lock while
    /// it writes. So no fill that overlaps the removal of its pack leaves a copy.
    removal_count: RwLock<u64>,
    /// Concurrent reads of one object share a download.
    fill_locks: Cache<Key, Arc<tokio::sync::Mutex<()>>>,
}

impl ObjectCache {
    /// Deletes the copies of an earlier process, and returns a cache if `is_enabled`. Blocks.
    pub fn open(config: &StorageConfig, is_enabled: bool) -> Result<Option<Self>> {
        let directory = config.data_directory.join("reference-cache");
        let convert_error = |error| convert_io_error(&directory, error);
        ignore_missing(std::fs::remove_dir_all(&directory)).map_err(convert_error)?;
        if !is_enabled || config.cache_bytes == 0 {
            return Ok(None);
        }
        Ok(Some(Self {
            data_directory: OpenDirectory::open(&config.data_directory)?,
            directory,
            cache_key: config.cache_key.clone(),
            capacity_bytes: config.cache_bytes,
            reserved_bytes: config.reserved_bytes,
            index: Mutex::default(),
            removal_count: RwLock::default(),
            fill_locks: Cache::builder()
                .max_capacity(FILL_LOCK_COUNT)
                .eviction_policy(EvictionPolicy::lru())
                .build(),
        }))
    }

    /// Returns the verified copy of the object of `handle`, or else stores the output of `read`.
    pub async fn read_or_fill(
        self: &Arc<Self>,
        handle: BlobHandle,
        read: impl Future<Output = Result<Bytes>>,
    ) -> Result<Bytes> {
        let (key, cache) = ((handle.pack, handle.offset), self.clone());
        let guard = self.fill_locks.get_with(key, Arc::default).lock_owned().await;
        let (copy, removal_count) =
            run_blocking(move || Ok((cache.read_copy(key, handle), *cache.removal_count.read())))
                .await?;
        if let Some(bytes) = copy {
            metrics::OBJECT_CACHE_HITS.inc();
            return Ok(bytes);
        }
        let (bytes, cache) = (read.await?, self.clone());
        run_blocking(move || {
            let _guard = guard;
            if let Err(error) = cache.write_copy(key, &bytes, removal_count) {
                tracing::debug!(%error, "cannot cache a referenced object");
            }
            Ok(bytes)
        })
        .await
    }

    fn read_copy(&self, key: Key, handle: BlobHandle) -> Option<Bytes> {
        let checksum = self.index.lock().record_use(key)?;
        let mut bytes = std::fs::read(self.get_path(key)).ok()?;
        self.apply_keystream(key, &mut bytes);
        (bytes.starts_with(&checksum) && is_intact(&bytes, handle)).then(|| bytes.into())
    }

    fn write_copy(&self, key: Key, bytes: &[u8], initial_removal_count: u64) -> Result<()> {
        let checksum = *bytes.first_chunk().expect("a copy starts with its checksum");
        let removal_count = self.removal_count.read();
        let disk_bytes = (bytes.len() as u64).next_multiple_of(BLOCK_BYTES);
        if *removal_count != initial_removal_count || disk_bytes > self.capacity_bytes {
            return Ok(());
        }
        let convert_error = |error| convert_io_error(&self.directory, error);
        // A copy in a bare mount point would be hidden from deletions by the next mount.
        self.data_directory.verify_path()?;
        if !self.directory.exists() {
            create_directory(&self.directory).map_err(convert_error)?;
        }
        let space = Space::measure(&self.directory)?;
        let is_disk_full =
            space.check_write(disk_bytes, WritePurpose::Cache, self.reserved_bytes).is_err();
        let mut index = self.index.lock();
        // On a full disk, a new copy may only replace others.
        let limit_bytes = if is_disk_full { index.disk_bytes } else { self.capacity_bytes };
        while index.disk_bytes + disk_bytes > limit_bytes {
            let Some((_, &oldest_key)) = index.keys_by_use.first_key_value() else { return Ok(()) };
            self.remove_copy(&mut index, oldest_key)?;
        }
        // The file is created under the lock, so that its eviction cannot precede it.
        index.insert_entry(key, checksum, disk_bytes);
        let mut file = std::fs::File::create(self.get_path(key)).map_err(convert_error)?;
        drop(index);
        let mut ciphertext = self.cache_key.as_ref().map(|_| bytes.to_vec());
        ciphertext.iter_mut().for_each(|bytes| self.apply_keystream(key, bytes));
        io::Write::write_all(&mut file, ciphertext.as_deref().unwrap_or(bytes))
            .map_err(convert_error)
    }

    fn apply_keystream(&self, (pack, offset): Key, bytes: &mut [u8]) {
        if let Some(cache_key) = &self.cache_key {
            let name = [&pack.0[..], &offset.to_le_bytes()].concat();
            cache_key.derive_cipher(&name).apply_keystream(0, bytes);
        }
    }

    fn remove_copy(&self, index: &mut Index, key: Key) -> Result<()> {
        let path = self.get_path(key);
        ignore_missing(std::fs::remove_file(&path))
            .map_err(|error| convert_io_error(&path, error))?;
        index.remove_entry(key);
        Ok(())
    }

    fn get_path(&self, (pack, offset): Key) -> PathBuf {
        self.directory.join(format!("{pack}-{offset:08x}"))
    }
}

impl FileCache for ObjectCache {
    fn list_files(&self) -> Vec<FileId> {
        let mut packs = Vec::from_iter(self.index.lock().entries.keys().map(|&(pack, _)| pack));
        packs.dedup();
        packs
    }

    fn remove_files(&self, file_ids: &[FileId]) -> Result<()> {
        *self.removal_count.write() += 1;
        for &pack in file_ids {
            let mut index = self.index.lock();
            let entries = index.entries.range((pack, 0)..=(pack, u32::MAX));
            for key in Vec::from_iter(entries.map(|(&key, _)| key)) {
                self.remove_copy(&mut index, key)?;
            }
        }
        // This also makes earlier evictions of the packs' copies durable.
        ignore_missing(sync_directory(&self.directory))
            .map_err(|error| convert_io_error(&self.directory, error))
    }
}

fn ignore_missing(outcome: io::Result<()>) -> io::Result<()> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

#[cfg(test)]
mod tests {
    use pinrank_core::{Error, compute_checksum};

    use super::*;
    use crate::StoreLocation;

    fn open_cache(directory: &tempfile::TempDir) -> Arc<ObjectCache> {
        let mut config = StorageConfig::new(directory.path().into(), StoreLocation::None);
        (config.cache_bytes, config.reserved_bytes) = (2 * BLOCK_BYTES, 0);
        Arc::new(ObjectCache::open(&config, true).unwrap().unwrap())
    }

    fn create_object(number: u8) -> (BlobHandle, Bytes) {
        let handle = BlobHandle { pack: FileId([number; 16]), length: 1, ..BlobHandle::EMPTY };
        (handle, [&compute_checksum(&[number]).to_le_bytes()[..], &[number]].concat().into())
    }

    async fn fill_cache(cache: &Arc<ObjectCache>, number: u8) {
        let (handle, bytes) = create_object(number);
        cache.read_or_fill(handle, async { Ok(bytes) }).await.unwrap();
    }

    async fn is_cached(cache: &Arc<ObjectCache>, number: u8) -> bool {
        let (handle, expected) = create_object(number);
        let outcome = cache.read_or_fill(handle, async { Err(Error::unavailable("a miss")) });
        outcome.await.inspect(|bytes| assert_eq!(*bytes, expected)).is_ok()
    }

    #[tokio::test]
    async fn least_recently_used_and_damaged_copies_are_misses() {
        let directory = tempfile::tempdir().unwrap();
        let cache = open_cache(&directory);
        for number in [1, 2, 1, 3] {
            fill_cache(&cache, number).await;
        }
        assert!(is_cached(&cache, 1).await && !is_cached(&cache, 2).await);
        assert_eq!(std::fs::read_dir(&cache.directory).unwrap().count(), 2);
        std::fs::write(cache.get_path((FileId([3; 16]), 0)), [0; 5]).unwrap();
        assert!(!is_cached(&cache, 3).await);
    }

    #[tokio::test]
    async fn intact_copy_of_another_object_is_a_miss() {
        let directory = tempfile::tempdir().unwrap();
        let cache = open_cache(&directory);
        fill_cache(&cache, 1).await;
        std::fs::write(cache.get_path((FileId([1; 16]), 0)), create_object(2).1).unwrap();
        assert!(!is_cached(&cache, 1).await);
    }

    #[tokio::test]
    async fn removal_of_a_pack_also_stops_its_running_fill() {
        let directory = tempfile::tempdir().unwrap();
        let cache = open_cache(&directory);
        fill_cache(&cache, 1).await;
        let (handle, bytes) = create_object(2);
        let read = async { cache.remove_files(&[FileId([1; 16]), handle.pack]).map(|()| bytes) };
        cache.read_or_fill(handle, read).await.unwrap();
        assert_eq!(cache.list_files(), []);
        assert_eq!(std::fs::read_dir(&cache.directory).unwrap().count(), 0);
    }
}
