//! Reads the newest state of the catalog from the archive.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::{StreamExt, stream};
use pinrank_catalog::{Catalog, EvidenceStore};
use pinrank_core::{ErrorCode, FileId, FileRef, Result};

use super::object::{ArchiveObject, ObjectName, list_objects};
use crate::store::Store;
use crate::{Storage, StorageConfig};

const CONCURRENT_READ_COUNT: usize = 32;

/// The archive of a store, as it was listed.
pub struct CatalogArchive {
    pub(super) store: Store,
    /// The newest snapshot, and the objects that end after it.
    objects: Vec<ObjectName>,
}

/// The newest state in an archive.
pub struct ArchivedState {
    /// It has every write that was acknowledged before this time.
    pub time: SystemTime,
    /// The objects with later writes that are damaged, or follow a missing or damaged one.
    pub unusable_object_count: usize,
    /// In the order of their revisions.
    pub(super) entries: Vec<(String, Bytes)>,
}

impl CatalogArchive {
    /// Returns `None` unless the store of `config` has an archive.
    pub async fn open(config: &StorageConfig) -> Result<Option<Self>> {
        match Store::open(config).await? {
            Some(store) => Self::from_store(store).await,
            None => Ok(None),
        }
    }

    pub(super) async fn from_store(store: Store) -> Result<Option<Self>> {
        let mut objects = list_objects(&store).await?;
        let Some(snapshot) = objects.iter().copied().rfind(|name| name.is_snapshot()) else {
            return Ok(None);
        };
        objects.retain(|&name| {
            name == snapshot || name.epoch == snapshot.epoch && name.end > snapshot.end
        });
        Ok(Some(Self { store, objects }))
    }

    /// Returns the ID by which an operator accepts this state. It changes with each new object, so
    /// it accepts no archive that a running cluster extends.
    pub fn get_recovery_id(&self) -> u64 {
        let hash = blake3::hash(format!("{:?}", self.objects).as_bytes());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"))
    }

    /// Writes the newest state to the empty `catalog`, as the history [`Self::get_recovery_id`].
    pub async fn recover_catalog(&self, catalog: &Catalog) -> Result<ArchivedState> {
        let mut state = self.read_state().await?;
        let (entries, evidence) =
            (std::mem::take(&mut state.entries), self.store.read_evidence().await?);
        catalog.recover_keys(entries, self.get_recovery_id(), evidence).await?;
        Ok(state)
    }

    /// Returns a storage that only reads the store, for a catalog that [`Self::recover_catalog`] has filled.
    pub fn open_storage(&self, catalog: Catalog) -> Storage {
        Storage::from_store(catalog, self.store.clone())
    }

    /// Returns those of `files` that the store lacks.
    pub async fn list_missing_files(&self, files: Vec<FileRef>) -> Result<BTreeSet<FileId>> {
        self.store.directory.iter().try_for_each(|directory| directory.accept_identity())?;
        self.store.select_missing_files(files).await
    }

    pub(super) async fn read_state(&self) -> Result<ArchivedState> {
        let reads = stream::iter(self.objects.clone())
            .map(|name| async move { (name, ArchiveObject::read(&self.store, name).await) });
        let mut objects = reads.buffered(CONCURRENT_READ_COUNT);
        let (mut keys, mut revision, mut unix_time_ms) = (BTreeMap::new(), 0, 0);
        while let Some((name, object)) = objects.next().await {
            let object = match object {
                // The object of a concurrent writer may cover the same revisions.
                Err(error) if error.code == ErrorCode::DataCorrupted && !name.is_snapshot() => {
                    continue;
                }
                object => object?,
            };
            if name.start <= revision {
                (revision, unix_time_ms) = (name.end, unix_time_ms.max(object.unix_time_ms));
                keys.extend(
                    object.keys.into_iter().map(|key| (key.key, (key.revision, key.value))),
                );
            }
        }
        let mut entries = Vec::from_iter(
            keys.into_iter().filter_map(|(key, (revision, value))| Some((revision, key, value?))),
        );
        entries.sort();
        Ok(ArchivedState {
            time: SystemTime::UNIX_EPOCH + Duration::from_millis(unix_time_ms),
            unusable_object_count: self.objects.iter().filter(|name| name.end > revision).count(),
            entries: entries.into_iter().map(|(_, key, value)| (key, value)).collect(),
        })
    }
}
