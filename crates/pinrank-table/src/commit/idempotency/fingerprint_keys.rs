//! The short-lived keys under which request records store fingerprints of values.
//!
//! etcd's own files keep a record long after it has expired, also after an erasure of its rows. So a
//! key is a file, which is deleted once the last record under it may expire. The cluster has no key
//! until its first such record. See journal/request-ids.md.

use std::collections::HashSet;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_catalog::{Compare, Operation, Revision, Transaction, encode_record};
use pinrank_core::{FileId, FileRef, Result};
use pinrank_storage::UploadKind;
use serde::{Deserialize, Serialize};

use super::request_log::RETENTION_MS;
use crate::Tables;
use crate::commit::maintenance::CLUSTER_TASKS_ID;
use crate::log::PayloadUpload;
use crate::patch::ValueKey;

/// Holds the [`KeyList`]. Release 0.2.0 would delete its files, so it is absent at format level 1.
const LIST_KEY: &str = "fingerprint-keys";
/// How often each coordinator calls [`FingerprintKeys::refresh_key`].
pub(in crate::commit) const KEY_REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// The age at which a key gets a successor.
const ROTATION_AGE_MS: u64 = 20 * 60 * 1000;
/// Exceeds the rotation age, so that no write waits for the successor.
const MAX_USE_AGE_MS: u64 = 2 * ROTATION_AGE_MS;
const DELETION_AGE_MS: u64 = MAX_USE_AGE_MS + RETENTION_MS;

#[derive(Default, Serialize, Deserialize)]
struct KeyList {
    /// Oldest first.
    keys: Vec<ListedKey>,
    /// The files of the removed keys, which the write of this list deletes.
    #[serde(skip)]
    lost_files: Vec<FileRef>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct ListedKey {
    file: FileRef,
    /// By the cluster clock, like the age of a record.
    creation_time_ms: u64,
}

impl ListedKey {
    fn is_younger_than(&self, age_ms: u64, tables: &Tables) -> bool {
        tables.clock().now_ms() < self.creation_time_ms + age_ms
    }
}

/// The key that this node uses for new records.
#[derive(Default)]
pub(in crate::commit) struct FingerprintKeys {
    current_key: Mutex<Option<(ListedKey, ValueKey)>>,
    load_lock: tokio::sync::Mutex<()>,
}

impl FingerprintKeys {
    /// Returns the key for a new record, if that needs no I/O.
    pub fn find_current_key(&self, tables: &Tables) -> Option<ValueKey> {
        let (listed, key) = self.current_key.lock().clone()?;
        listed.is_younger_than(MAX_USE_AGE_MS, tables).then_some(key)
    }

    /// Returns the key for a new record, and creates one if the cluster has none.
    pub async fn load_current_key(&self, tables: &Tables) -> Result<ValueKey> {
        let _guard = self.load_lock.lock().await;
        loop {
            if let Some(key) = self.find_current_key(tables) {
                return Ok(key);
            }
            let (list, revision) = read_list(tables).await?;
            if !self.load_newest_key(tables, &list, MAX_USE_AGE_MS).await? {
                add_key(tables, list, revision).await?;
            }
        }
    }

    /// Loads the newest key, if the cluster has any. With `rotates_keys`, it also replaces an old
    /// key, and deletes the expired ones.
    pub async fn refresh_key(&self, tables: &Tables, rotates_keys: bool) -> Result<()> {
        let (list, revision) = read_list(tables).await?;
        let is_current = self.load_newest_key(tables, &list, ROTATION_AGE_MS).await;
        let Some(oldest) = list.keys.first().filter(|_| rotates_keys) else {
            return is_current.map(drop);
        };
        if !oldest.is_younger_than(DELETION_AGE_MS, tables) {
            return write_list(tables, list, revision, PayloadUpload(None)).await;
        }
        if is_current? { Ok(()) } else { add_key(tables, list, revision).await }
    }

    /// Replaces the keys whose files are in `lost_file_ids` by a new one, which the other nodes
    /// load with their next refresh.
    pub async fn discard_keys(
        &self,
        tables: &Tables,
        lost_file_ids: &HashSet<FileId>,
    ) -> Result<()> {
        let is_lost = |key: &ListedKey| lost_file_ids.contains(&key.file.id);
        loop {
            let (mut list, revision) = read_list(tables).await?;
            if !list.keys.iter().any(is_lost) {
                return Ok(());
            }
            list.lost_files =
                list.keys.extract_if(.., |key| is_lost(key)).map(|key| key.file).collect();
            add_key(tables, list, revision).await?;
            self.refresh_key(tables, false).await?;
        }
    }

    /// Returns false if `list` has no readable key below `max_age_ms`.
    async fn load_newest_key(
        &self,
        tables: &Tables,
        list: &KeyList,
        max_age_ms: u64,
    ) -> Result<bool> {
        let newest = list.keys.last().filter(|key| key.is_younger_than(max_age_ms, tables));
        let Some(&listed) = newest else { return Ok(false) };
        let Some(key) = read_key_file(tables, listed.file).await? else { return Ok(false) };
        *self.current_key.lock() = Some((listed, key));
        Ok(true)
    }
}

/// Returns the key in the file `file_id`, or `None` if that is deleted or lost.
pub(super) async fn find_key(tables: &Tables, file_id: FileId) -> Result<Option<ValueKey>> {
    let (list, _) = read_list(tables).await?;
    match list.keys.iter().find(|key| key.file.id == file_id) {
        Some(key) => read_key_file(tables, key.file).await,
        None => Ok(None),
    }
}

/// Lists the files of the keys, which belong to no table.
pub(crate) async fn list_fingerprint_key_files(tables: &Tables) -> Result<Vec<FileRef>> {
    Ok(read_list(tables).await?.0.keys.iter().map(|key| key.file).collect())
}

async fn read_key_file(tables: &Tables, file: FileRef) -> Result<Option<ValueKey>> {
    match tables.patch_files().read_key(file).await {
        Err(error) if !error.is_retryable() => Ok(None),
        outcome => outcome.map(Some),
    }
}

async fn read_list(tables: &Tables) -> Result<(KeyList, Revision)> {
    match tables.catalog().get(LIST_KEY).await? {
        Some(entry) => Ok((entry.decode_record()?, entry.mod_revision)),
        None => Ok(Default::default()),
    }
}

async fn add_key(tables: &Tables, mut list: KeyList, revision: Revision) -> Result<()> {
    let upload = tables
        .storage()
        .for_table(CLUSTER_TASKS_ID)
        .begin_upload()
        .await?
        .with_kind(UploadKind::Metadata);
    let file = ValueKey::generate(&upload).await?.file;
    list.keys.push(ListedKey { file, creation_time_ms: tables.clock().now_ms() });
    write_list(tables, list, revision, PayloadUpload(Some(upload))).await
}

/// Stores `list` without its expired keys, and deletes those, unless it has changed since `revision`.
async fn write_list(
    tables: &Tables,
    mut list: KeyList,
    revision: Revision,
    upload: PayloadUpload,
) -> Result<()> {
    let expired_keys =
        list.keys.extract_if(.., |key| !key.is_younger_than(DELETION_AGE_MS, tables));
    let mut expired_files = Vec::from_iter(expired_keys.map(|key| key.file));
    expired_files.append(&mut list.lost_files);
    let mut operations = tables.storage().create_tombstones(&expired_files);
    operations.push(Operation::put(LIST_KEY, encode_record(&list)));
    let transaction = Transaction::new([Compare::mod_revision(LIST_KEY, revision)], operations);
    upload.commit_with(tables.catalog(), transaction).await?;
    if !expired_files.is_empty() {
        tables.storage().apply_tombstones().await?;
    }
    Ok(())
}
