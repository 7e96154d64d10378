//! Stores that hold the durable copy of every file: S3, a directory, or memory in tests.

mod directory;
mod identity;
mod keys;
mod s3;
mod signed_client;
mod versions;

use std::sync::Arc;

use bytes::Bytes;
use directory::StoreDirectory;
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use pinrank_core::{Error, FileId, FileRef, GroupId, Result};

pub(crate) use self::keys::StoreUris;
use self::keys::find_key_prefix;
pub(crate) use self::signed_client::SignedClient;
use self::versions::ObjectVersions;
use crate::{FileContents, StorageConfig, StoreLocation, UploadKind};

const FILES_PREFIX: &str = "files";

#[derive(Clone)]
pub(crate) struct Store {
    objects: Arc<dyn ObjectStore>,
    /// Direct access to the files of a directory store.
    pub directory: Option<Arc<StoreDirectory>>,
    /// Access to the object versions of an S3 store.
    pub versions: Option<Arc<ObjectVersions>>,
}

impl Store {
    /// Returns `None` for [`StoreLocation::None`].
    pub async fn open(config: &StorageConfig) -> Result<Option<Self>> {
        Ok(match &config.store {
            StoreLocation::None => None,
            StoreLocation::Directory(path) => {
                let directory =
                    StoreDirectory::open(path.join(FILES_PREFIX), config.reserved_bytes)?;
                let objects = LocalFileSystem::new_with_prefix(path).map_err(convert_error)?;
                Some(Self {
                    objects: Arc::new(objects.with_fsync(true)),
                    directory: Some(Arc::new(directory)),
                    versions: None,
                })
            }
            StoreLocation::S3 { bucket, prefix } => {
                let client = SignedClient::new(bucket, prefix, config)?;
                let prefix = find_key_prefix(&client.bucket, prefix).await?;
                Some(Self {
                    objects: Arc::new(PrefixStore::new(client.bucket.clone(), prefix.clone())),
                    directory: None,
                    versions: Some(Arc::new(ObjectVersions::new(client, prefix))),
                })
            }
        })
    }

    pub fn in_memory() -> Self {
        Self { objects: Arc::new(InMemory::new()), directory: None, versions: None }
    }

    /// The file is durable on return.
    pub async fn write_file(
        &self,
        file_id: FileId,
        contents: FileContents,
        kind: UploadKind,
    ) -> Result<()> {
        match &self.directory {
            Some(directory) => directory.write_file(file_id, contents, kind).await,
            None => self
                .objects
                .put(&get_path(file_id), contents)
                .await
                .map(drop)
                .map_err(convert_error),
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
            .objects
            .get_range(&get_path(file_id), offset..end)
            .await
            .map_err(|error| self.convert_read_error(error))?;
        if bytes.len() != length {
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

    /// Succeeds for files that do not exist.
    pub async fn delete_files(&self, file_ids: Vec<FileId>) -> Result<()> {
        let paths = stream::iter(file_ids).map(|file_id| Ok(get_path(file_id)));
        let mut outcomes = self.objects.delete_stream(paths.boxed());
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(convert_error(error)),
            }
        }
        match &self.directory {
            Some(directory) => directory.sync_entries().await,
            None => Ok(()),
        }
    }

    /// Lists all files. A store records neither groups nor checksums, so those fields are 0.
    pub fn list_files(&self) -> impl Stream<Item = Result<FileRef>> + use<> {
        self.objects.list(Some(&FILES_PREFIX.into())).map_err(convert_error).try_filter_map(
            |object| {
                let file_id = object.location.filename().and_then(|name| name.parse().ok());
                future::ok(file_id.map(|id| FileRef {
                    id,
                    group: GroupId(0),
                    length: object.size,
                    checksum: 0,
                }))
            },
        )
    }
}

fn get_path(file_id: FileId) -> Path {
    format!("{FILES_PREFIX}/{file_id}").into()
}

pub(crate) fn convert_error(error: object_store::Error) -> Error {
    use object_store::Error::{PermissionDenied, Unauthenticated};
    match error {
        PermissionDenied { .. } | Unauthenticated { .. } => {
            Error::permission_denied(format!("the object store refused the credentials: {error}"))
        }
        error => Error::unavailable(error),
    }
}
