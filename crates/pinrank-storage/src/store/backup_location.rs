//! A directory or an S3 prefix that holds backups.

use std::path::{Component, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use pinrank_catalog::Catalog;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, FileId, FileRef, Result, compute_checksum};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{FILES_PREFIX, ObjectVersions, Store, convert_error, get_path};
use crate::archive::{decode_object, encode_object};
use crate::disk::{convert_io_error, create_directory};
use crate::{Storage, StorageConfig, StoreGate, StoreLocation};

/// If a variable has this prefix before its `AWS_*` name, only such variables apply to backups.
const VARIABLE_PREFIX: &str = "PINRANK_BACKUP_";

/// The objects under a backup's URL, or under one of its directories.
#[derive(Clone)]
pub struct BackupLocation {
    url: String,
    store: Store,
    /// The path from the URL, against which `versions` resolves.
    prefix: Path,
    versions: Option<Arc<ObjectVersions>>,
    directory_path: Option<PathBuf>,
}

/// An entry of a listing.
pub struct BackupObject {
    /// Its name in the listed directory.
    pub name: String,
    /// When it was written, by the location's clock.
    pub write_time: SystemTime,
}

impl Storage {
    /// Opens `url`, which must be outside the store. A directory must exist, unless `may_create` is set.
    pub async fn open_backup_location(
        &self,
        url: &str,
        may_create: bool,
    ) -> Result<BackupLocation> {
        let location = parse_url(url, &self.context.config)?;
        let (store, versions, directory_path) = match &location {
            StoreLocation::Directory(path) => {
                let (root, config) = (path.clone(), self.context.config.clone());
                let objects = run_blocking(move || {
                    check_resolved_path(&root, &config)?;
                    open_directory(&root, may_create)
                })
                .await?;
                (Store::new(objects), None, Some(path.clone()))
            }
            _ => {
                let config = create_bucket_config(location.clone(), &self.context.config);
                let store = Store::open(&config).await?.expect("the location is a bucket");
                let versions = store.versions.clone();
                (store, versions, None)
            }
        };
        let (url, prefix) = (location.to_string(), Path::default());
        Ok(BackupLocation { url, store, prefix, versions, directory_path })
    }

    /// Returns `url` as [`BackupLocation::get_url`] spells it, without I/O.
    pub fn normalize_backup_url(&self, url: &str) -> Result<String> {
        parse_url(url, &self.context.config).map(|location| location.to_string())
    }
}

fn parse_url(url: &str, config: &StorageConfig) -> Result<StoreLocation> {
    let location = match url.parse() {
        Ok(location @ StoreLocation::S3 { .. }) => location,
        Ok(StoreLocation::Directory(path))
            if path.components().any(|part| part == Component::ParentDir) =>
        {
            return Err(Error::invalid_argument(format!(
                "url '{url:.255}' contains '..'; give an absolute directory without it"
            )));
        }
        Ok(StoreLocation::Directory(path)) if path.is_absolute() => {
            StoreLocation::Directory(path.components().collect())
        }
        _ => {
            return Err(Error::invalid_argument(format!(
                "url '{url:.255}' is neither s3://BUCKET/PREFIX nor an absolute directory that all \
                 nodes share"
            )));
        }
    };
    let own_locations = [config.store.to_string(), config.data_directory.display().to_string()];
    let path = PathBuf::from(location.to_string());
    match own_locations.iter().find(|own| !own.is_empty() && path.starts_with(own)) {
        Some(own) => Err(Error::invalid_argument(format!(
            "url '{url:.255}' is inside {own}, with which a backup would be lost"
        ))),
        None => Ok(location),
    }
}

/// Blocks. Fails if `path` is inside the store or the data directory once symbolic links are resolved.
fn check_resolved_path(path: &std::path::Path, config: &StorageConfig) -> Result<()> {
    // The directory may not exist yet, and would be created in its nearest existing ancestor.
    let resolved_path =
        path.ancestors().find_map(|ancestor| ancestor.canonicalize().ok()).unwrap_or_default();
    let store_directory = match &config.store {
        StoreLocation::Directory(directory) => Some(directory),
        _ => None,
    };
    let own_directory = (store_directory.into_iter().chain([&config.data_directory]))
        .filter_map(|directory| directory.canonicalize().ok())
        .find(|directory| resolved_path.starts_with(directory));
    match own_directory {
        Some(directory) => Err(Error::invalid_argument(format!(
            "url '{}' resolves to a path inside {}, with which a backup would be lost",
            path.display(),
            directory.display()
        ))),
        None => Ok(()),
    }
}

fn open_directory(path: &std::path::Path, may_create: bool) -> Result<LocalFileSystem> {
    if may_create && !path.exists() {
        create_directory(path)
            .map_err(|error| Error::invalid_argument(convert_io_error(path, error).message))?;
    }
    if !path.is_dir() {
        return Err(Error::not_found(format!("{} is no directory on this node", path.display())));
    }
    Ok(LocalFileSystem::new_with_prefix(path).map_err(convert_error)?.with_fsync(true))
}

fn create_bucket_config(store: StoreLocation, config: &StorageConfig) -> StorageConfig {
    let own_variables = Vec::from_iter(std::env::vars_os().filter_map(|(name, value)| {
        Some((name.to_str()?.strip_prefix(VARIABLE_PREFIX)?.to_owned(), value.into_string().ok()?))
    }));
    let s3_variables =
        if own_variables.is_empty() { config.s3_variables.clone() } else { own_variables };
    StorageConfig { store, s3_variables, store_gate: StoreGate::default(), ..config.clone() }
}

impl BackupLocation {
    /// Returns the URL that was opened, in its normal form.
    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Returns the objects under `name`, without I/O.
    pub fn select_directory(&self, name: &str) -> Self {
        let objects: Arc<dyn ObjectStore> = self.store.objects.clone();
        Self {
            store: Store::new(PrefixStore::new(objects, name)),
            prefix: self.prefix.parts().chain([name.into()]).collect(),
            directory_path: self.directory_path.as_ref().map(|path| path.join(name)),
            ..self.clone()
        }
    }

    /// Returns a storage that only reads the files that [`Self::write_file`] has stored.
    pub fn open_storage(&self, catalog: Catalog) -> Storage {
        Storage::from_store(catalog, self.store.clone())
    }

    /// Lists the names of the directories.
    pub async fn list_directories(&self) -> Result<Vec<String>> {
        let listing = self.store.objects.list_with_delimiter(None).await.map_err(convert_error)?;
        let names = listing.common_prefixes.iter().filter_map(Path::filename);
        Ok(names.map(str::to_owned).collect())
    }

    /// Lists the objects in `directory`.
    pub async fn list_objects(&self, directory: &str) -> Result<Vec<BackupObject>> {
        let objects = self.store.objects.list(Some(&directory.into())).map_ok(|object| {
            let name = object.location.filename().unwrap_or_default().to_owned();
            BackupObject { name, write_time: object.last_modified.into() }
        });
        objects.try_collect().await.map_err(convert_error)
    }

    /// Creates or replaces an object in the format of the archive, atomically and durably.
    pub async fn write_record(&self, path: &str, record: &(impl Serialize + Sync)) -> Result<()> {
        let bytes = encode_object(path, record);
        self.store.objects.put(&path.into(), bytes.into()).await.map(drop).map_err(convert_error)
    }

    /// Returns `None` if the object does not exist.
    pub async fn read_record<T: DeserializeOwned + Send + 'static>(
        &self,
        path: &str,
    ) -> Result<Option<T>> {
        let Some(bytes) = self.store.read_object(path).await? else { return Ok(None) };
        let path = path.to_owned();
        let record = run_blocking(move || decode_object(&path, &bytes).map(Some)).await;
        record.map_err(|error| error.with_context(format_args!("{}/{}", self.url, self.prefix)))
    }

    /// Returns whether a complete read of the copy of `file` matches its length and checksum.
    pub async fn has_intact_file(&self, file: FileRef) -> Result<bool> {
        let bytes = self.store.read_object(get_path(file.id).as_ref()).await?;
        let is_intact = move |bytes: Bytes| {
            (bytes.len() as u64, compute_checksum(&bytes)) == (file.length, file.checksum)
        };
        run_blocking(move || Ok(bytes.is_some_and(is_intact))).await
    }

    /// Stores `bytes` as the copy of `file`, and reads it back.
    pub async fn write_file(&self, file: FileRef, bytes: Bytes) -> Result<()> {
        self.store.objects.put(&get_path(file.id), bytes.into()).await.map_err(convert_error)?;
        if self.has_intact_file(file).await? {
            return Ok(());
        }
        Err(Error::unavailable(format!("file {} at {} differs after its write", file.id, self.url)))
    }

    /// Lists the copies of files.
    pub async fn list_file_ids(&self) -> Result<Vec<FileId>> {
        Ok(self.store.list_files().await?.iter().map(|file| file.id).collect())
    }

    /// Deletes the copies of `file_ids`, and what interrupted writes have left of any file.
    pub async fn delete_files(&self, file_ids: &[FileId]) -> Result<()> {
        self.delete_objects(FILES_PREFIX, file_ids.iter().map(FileId::to_string).collect()).await?;
        let Some(path) = self.directory_path.as_ref().map(|path| path.join(FILES_PREFIX)) else {
            return Ok(());
        };
        run_blocking(move || {
            delete_staging_files(&path).map_err(|error| convert_io_error(&path, error))
        })
        .await
    }

    /// Deletes the objects `names` of `directory`, with their noncurrent versions.
    pub async fn delete_objects(&self, directory: &str, mut names: Vec<String>) -> Result<()> {
        let paths = names.iter().map(|name| format!("{directory}/{name}").into());
        self.store.delete_paths(paths.collect()).await?;
        let Some(versions) = self.versions.as_ref().filter(|_| !names.is_empty()) else {
            return Ok(());
        };
        names.sort_unstable();
        let is_dead = |name: &str| names.binary_search_by(|dead| dead.as_str().cmp(name)).is_ok();
        let directory = self.prefix.parts().chain([directory.into()]).collect();
        versions.delete_named_versions(directory, is_dead).await
    }

    /// Deletes the directory that [`Self::select_directory`] has selected, with all its contents.
    pub async fn delete_directory(&self) -> Result<()> {
        assert!(self.prefix.parts().next().is_some(), "the URL may have other objects");
        if let Some(path) = self.directory_path.clone() {
            let remove = move || match std::fs::remove_dir_all(&path) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
                outcome => outcome.map_err(|error| convert_io_error(&path, error)),
            };
            return run_blocking(remove).await;
        }
        let paths = self.store.objects.list(None).map_ok(|object| object.location);
        self.store.delete_paths(paths.try_collect().await.map_err(convert_error)?).await?;
        let versions = self.versions.as_ref().expect("a bucket has versions");
        versions.delete_named_versions(self.prefix.clone(), |_| true).await
    }
}

/// `object_store` writes `NAME#N` first, and omits such names from its listings. A running write
/// whose file is deleted fails, and is repeated.
fn delete_staging_files(directory: &std::path::Path) -> std::io::Result<()> {
    if !directory.exists() {
        return Ok(());
    }
    for entry in std::fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().contains('#')
            && let Err(error) = std::fs::remove_file(entry.path())
            && error.kind() != std::io::ErrorKind::NotFound
        {
            return Err(error);
        }
    }
    Ok(())
}
