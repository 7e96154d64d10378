//! Stores that hold the durable copy of every file: S3, a directory, or memory in tests.

mod archive;
mod backup_directory;
mod backup_location;
mod claims;
mod damage;
mod directory;
mod entries;
mod fingerprint;
mod fork;
mod gate;
mod generation;
mod identity;
mod instance;
mod interruption;
mod keys;
mod known_disks;
mod relocation;
mod replaced_versions;
mod s3;
mod sharing;
mod signed_client;
mod versions;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use directory::StoreDirectory;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutOptions};
use parking_lot::Mutex;
use pinrank_catalog::Catalog;
use pinrank_core::{Error, FileId, FileRef, GroupId, Result};
use tokio::sync::{Notify, Semaphore};

pub use self::backup_location::{BackupLocation, BackupObject};
pub(crate) use self::damage::StoredRange;
pub use self::gate::StoreGate;
pub(crate) use self::generation::read_start_coverage;
use self::identity::IDENTITY_PATH;
pub use self::instance::StoreInstance;
pub(crate) use self::interruption::{InterruptionFlag, ReplyHeaders};
pub(crate) use self::keys::StoreUris;
use self::keys::find_key_prefix;
pub use self::s3::open_bucket;
pub(crate) use self::sharing::StoreComparison;
pub(crate) use self::signed_client::SignedClient;
pub(crate) use self::versions::ObjectVersions;
use crate::worker::WorkQueue;
use crate::{FileContents, StorageConfig, StoreLocation, UploadKind};

const FILES_PREFIX: &str = "files";
/// Ends a call to a hung directory. An S3 client has its own timeouts.
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(120);
/// The files of a directory that one thread deletes, within [`DIRECTORY_TIMEOUT`].
const DELETION_BATCH_LENGTH: usize = 256;
const CONCURRENT_DELETION_COUNT: usize = 10;
/// The buffers of cancelled writes are outside their callers' memory budgets.
const MAX_CANCELLED_WRITE_BYTES: usize = 64 << 20;
/// It exceeds a jumbo frame, so that a write probe fails wherever the path's MTU fails uploads.
const WRITE_PROBE_CONTENTS: &[u8] = &[0; 10_000];
/// The S3 error codes for refused credentials that have status 400 instead of 401 or 403.
const TOKEN_ERROR_CODES: [&str; 3] = ["ExpiredToken", "InvalidToken", "TokenRefreshRequired"];

#[derive(Clone)]
pub(crate) struct Store {
    objects: Arc<dyn ObjectStore>,
    /// Direct access to the files of a directory store.
    pub directory: Option<Arc<StoreDirectory>>,
    /// Access to the object versions of an S3 store.
    pub versions: Option<Arc<ObjectVersions>>,
    pub damage_reports: Arc<WorkQueue<StoredRange>>,
    /// The error of the last write, if that failed.
    write_error: Arc<Mutex<Option<Error>>>,
    gate: StoreGate,
    file_written: Arc<Notify>,
    cancelled_write_permits: Arc<Semaphore>,
}

impl Store {
    /// Returns `None` for [`StoreLocation::None`].
    pub async fn open(config: &StorageConfig) -> Result<Option<Self>> {
        Ok(match &config.store {
            StoreLocation::None => None,
            StoreLocation::Directory(path) => {
                let directory = StoreDirectory::open(path, config.reserved_bytes)?;
                let objects = LocalFileSystem::new_with_prefix(path).map_err(convert_error)?;
                Some(Self {
                    directory: Some(Arc::new(directory)),
                    ..Self::new(objects.with_fsync(true))
                })
            }
            StoreLocation::S3 { bucket, prefix } => {
                let client = SignedClient::with_gate(bucket, prefix, config, &config.store_gate)?;
                let prefix = find_key_prefix(&client.bucket, prefix).await?;
                let objects = PrefixStore::new(client.bucket.clone(), prefix.clone());
                Some(Self {
                    gate: config.store_gate.clone(),
                    versions: Some(Arc::new(ObjectVersions::new(client, prefix))),
                    ..Self::new(objects)
                })
            }
        })
    }

    pub fn in_memory() -> Self {
        Self::new(InMemory::new())
    }

    /// Returns another handle to the same objects, each of whose requests first waits for `delay`.
    #[cfg(test)]
    pub fn with_request_delay(&self, delay: Duration) -> Self {
        let config = object_store::throttle::ThrottleConfig {
            wait_delete_per_call: delay,
            wait_get_per_call: delay,
            wait_list_per_call: delay,
            wait_put_per_call: delay,
            ..Default::default()
        };
        Self::new(object_store::throttle::ThrottledStore::new(self.objects.clone(), config))
    }

    fn new(objects: impl ObjectStore) -> Self {
        Self {
            objects: Arc::new(objects),
            directory: None,
            versions: None,
            damage_reports: Arc::new(WorkQueue::new()),
            write_error: Arc::default(),
            gate: StoreGate::default(),
            file_written: Arc::default(),
            cancelled_write_permits: Arc::new(Semaphore::new(MAX_CANCELLED_WRITE_BYTES)),
        }
    }

    /// The file is durable on return. If the call is cancelled or sets `interruption`, it may
    /// create the file later, also after its deletion.
    pub async fn write_file(
        &self,
        file_id: FileId,
        contents: FileContents,
        kind: UploadKind,
        interruption: &InterruptionFlag,
    ) -> Result<()> {
        if let Some(directory) = &self.directory {
            self.record_write(directory.write_file(file_id, contents, kind).await)?;
        } else {
            let mut options = PutOptions::default();
            options.extensions.insert(interruption.clone());
            let outcome = self.objects.put_opts(&get_path(file_id), contents, options).await;
            self.record_write(outcome.map(drop).map_err(convert_error))?;
        }
        self.schedule_generation();
        Ok(())
    }

    /// Counts the `byte_count` of a cancelled write until this call is dropped. Returns only if the
    /// write must be aborted, which that of a directory cannot be.
    pub async fn limit_cancelled_write(&self, byte_count: usize) -> Error {
        let permits = &self.cancelled_write_permits;
        let permit = if self.directory.is_some() {
            permits.acquire_many(byte_count.min(MAX_CANCELLED_WRITE_BYTES) as u32).await.ok()
        } else {
            permits.try_acquire_many(u32::try_from(byte_count).unwrap_or(u32::MAX)).ok()
        };
        if permit.is_some() {
            future::pending::<()>().await;
        }
        Error::unavailable(format!("cancelled writes exceed {MAX_CANCELLED_WRITE_BYTES} bytes"))
    }

    /// Waits while the cancelled writes of a directory are at their limit. A write that is cancelled
    /// during this call frees its buffer.
    pub async fn admit_write(&self) {
        if self.directory.is_some() {
            drop(self.cancelled_write_permits.acquire().await);
        }
    }

    /// Runs `call`, which must be one read, write or deletion, and fails if a directory hangs.
    pub async fn limit_wait<T>(&self, call: impl Future<Output = T>) -> Result<T> {
        if self.directory.is_none() {
            return Ok(call.await);
        }
        tokio::time::timeout(DIRECTORY_TIMEOUT, call).await.map_err(|_| {
            Error::unavailable(format!(
                "no reply of the store's directory within {DIRECTORY_TIMEOUT:?}"
            ))
        })
    }

    fn record_write(&self, outcome: Result<()>) -> Result<()> {
        *self.write_error.lock() = outcome.clone().err();
        outcome
    }

    /// Fails unless the store serves reads and writes. A bucket is written only after a failed write,
    /// because each write may leave an object version. So is a directory, except by a coordinator,
    /// because other nodes may mount it read-only.
    pub async fn probe_access(&self, is_coordinator: bool) -> Result<()> {
        if let Some(directory) = &self.directory
            && (is_coordinator || self.has_write_error())
        {
            return self.record_write(directory.probe_writes().await);
        }
        if self.directory.is_none() && self.has_write_error() {
            let nonce = rand::random();
            self.record_write(self.write_probe(nonce, WRITE_PROBE_CONTENTS).await)?;
            // A probe that remains is a small object.
            let _ = self.delete_probe(nonce).await;
        }
        self.probe_reads().await
    }

    /// Returns whether the last write has failed.
    pub fn has_write_error(&self) -> bool {
        self.write_error.lock().is_some()
    }

    /// Fails unless the store serves reads, also in packets of the full size.
    pub async fn probe_reads(&self) -> Result<()> {
        if let Some(directory) = &self.directory {
            return directory.verify_mount().await;
        }
        if let Some(versions) = &self.versions
            && versions.client.read_with_padding(&versions.add_prefix(IDENTITY_PATH.into())).await?
        {
            return Ok(());
        }
        let identity = self.read_object(IDENTITY_PATH).await?;
        identity.map(drop).ok_or_else(|| Error::unavailable(format!("{IDENTITY_PATH} is missing")))
    }

    /// Fails for an unmounted directory, in which every file would seem to be absent.
    async fn verify_mount(&self) -> Result<()> {
        match &self.directory {
            Some(directory) => self.limit_wait(directory.verify_mount()).await?,
            None => Ok(()),
        }
    }

    pub async fn get_length(&self, file_id: FileId) -> Result<u64> {
        Ok(self
            .objects
            .head(&get_path(file_id))
            .await
            .map_err(|error| self.convert_read_error(error))?
            .size)
    }

    /// Reads exactly `length` bytes at `offset`.
    pub async fn read_range(&self, file_id: FileId, offset: u64, length: usize) -> Result<Bytes> {
        if length == 0 {
            return Ok(Bytes::new());
        }
        let end = offset.saturating_add(length as u64);
        let bytes = self
            .limit_wait(self.objects.get_range(&get_path(file_id), offset..end))
            .await?
            .inspect_err(|error| {
                // Other errors of a bucket are outages, during which verification only delays rounds.
                if self.directory.is_some() || matches!(error, object_store::Error::NotFound { .. })
                {
                    self.report_damage(file_id, end, Vec::new());
                }
            })
            .map_err(|error| self.convert_read_error(error))?;
        if bytes.len() != length {
            self.report_damage(file_id, end, Vec::new());
            return Err(Error::data_corrupted(format!(
                "file {file_id} in the store ends before offset {end}"
            )));
        }
        Ok(bytes)
    }

    /// A bucket never regains a missing file, but a directory may only be unmounted.
    fn convert_read_error(&self, error: object_store::Error) -> Error {
        match error {
            object_store::Error::NotFound { path, .. } if self.directory.is_none() => {
                Error::data_corrupted(format!("object {path} is missing from the store"))
            }
            error => convert_error(error),
        }
    }

    /// Succeeds for files that do not exist. Fails unless `catalog` owns the store.
    pub async fn delete_files(&self, catalog: &Catalog, file_ids: Vec<FileId>) -> Result<()> {
        catalog.verify_store_owner(self).await?;
        if let Some(directory) = &self.directory {
            let batches = stream::iter(file_ids).chunks(DELETION_BATCH_LENGTH);
            let deletions = batches
                .map(|batch| async move { self.limit_wait(directory.delete_files(batch)).await? });
            return deletions.buffer_unordered(CONCURRENT_DELETION_COUNT).try_collect().await;
        }
        self.delete_paths(file_ids.into_iter().map(get_path).collect()).await
    }

    /// Succeeds for objects that do not exist.
    async fn delete_paths(&self, paths: Vec<Path>) -> Result<()> {
        let mut outcomes = self.objects.delete_stream(stream::iter(paths).map(Ok).boxed());
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(convert_error(error)),
            }
        }
        Ok(())
    }

    /// Lists all files. A store records neither groups nor checksums, so those fields are 0.
    pub async fn list_files(&self) -> Result<Vec<FileRef>> {
        let create_file = |(id, length)| FileRef { id, group: GroupId(0), length, checksum: 0 };
        if let Some(directory) = &self.directory {
            // The listing has no timeout, because its duration grows with the store.
            self.verify_mount().await?;
            return Ok(directory.list_files().await?.into_iter().map(create_file).collect());
        }
        let objects = self.objects.list(Some(&FILES_PREFIX.into())).map_err(convert_error);
        let files = objects.try_filter_map(|object| {
            let file_id = object.location.filename().and_then(|name| name.parse().ok());
            future::ok(file_id.map(|id| create_file((id, object.size))))
        });
        files.try_collect().await
    }
}

fn get_path(file_id: FileId) -> Path {
    format!("{FILES_PREFIX}/{file_id}").into()
}

pub(crate) fn convert_error(error: object_store::Error) -> Error {
    use object_store::Error::{PermissionDenied, Unauthenticated};
    let message = error.to_string();
    let has_code = |code| message.contains(&format!("<Code>{code}</Code>"));
    // It has status 403, like refused credentials.
    if has_code("InvalidObjectState") {
        return Error::data_corrupted(format!(
            "the object is archived; restore it, and copy it to a storage class with immediate \
             access: {error}"
        ));
    }
    if matches!(error, PermissionDenied { .. } | Unauthenticated { .. })
        || TOKEN_ERROR_CODES.into_iter().any(has_code)
    {
        return Error::permission_denied(format!(
            "the object store refused the credentials: {error}"
        ));
    }
    Error::unavailable(error)
}

#[cfg(test)]
mod tests {
    use pinrank_core::ErrorCode;

    use super::*;

    #[tokio::test]
    async fn unwritable_directory_fails_a_workers_probe_only_after_a_failed_write() {
        let root = tempfile::tempdir().unwrap();
        let location = StoreLocation::Directory(root.path().into());
        let config = StorageConfig::new(Default::default(), location);
        let store = Store::open(&config).await.unwrap().unwrap();
        std::fs::write(root.path().join(IDENTITY_PATH), "identity").unwrap();
        store.directory.as_ref().unwrap().accept_identity().unwrap();
        // Unlike permissions, this also stops the writes of root.
        std::fs::remove_dir(root.path().join(FILES_PREFIX)).unwrap();
        store.probe_access(false).await.unwrap();

        let (contents, interruption) = (Bytes::from("row").into(), InterruptionFlag::default());
        let write =
            store.write_file(FileId::generate(), contents, UploadKind::Insert, &interruption);
        write.await.unwrap_err();
        store.probe_access(false).await.unwrap_err();
        std::fs::create_dir(root.path().join(FILES_PREFIX)).unwrap();
        store.probe_access(false).await.unwrap();
        std::fs::remove_dir(root.path().join(FILES_PREFIX)).unwrap();
        store.probe_access(true).await.unwrap_err();
    }

    #[test]
    fn expired_token_is_a_refusal_of_the_credentials() {
        for (code, expected) in [
            ("ExpiredToken", ErrorCode::PermissionDenied),
            ("RequestTimeout", ErrorCode::Unavailable),
        ] {
            let source = format!("400 Bad Request: <Error><Code>{code}</Code></Error>").into();
            assert_eq!(
                convert_error(object_store::Error::Generic { store: "S3", source }).code,
                expected
            );
        }
    }
}
