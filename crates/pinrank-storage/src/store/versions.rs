//! Deletes the noncurrent versions that a versioned S3 bucket keeps of deleted and overwritten objects.
//!
//! `object_store` has no call that lists or deletes versions, so these requests use URLs that it
//! signs. See journal/erasure-blockers.md.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::client::HttpResponse;
use object_store::path::Path;
use object_store::signer::Method;
use object_store::{ObjectStoreExt, PutPayload};
use pinrank_core::{Error, FileId, Result};
use serde::Deserialize;
use tokio::sync::Mutex;

use super::{FILES_PREFIX, SignedClient, convert_error, get_path};

const CONCURRENT_REQUEST_COUNT: usize = 16;

/// One page of `ListObjectVersions`.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct VersionPage {
    is_truncated: bool,
    #[serde(default)]
    next_key_marker: String,
    #[serde(default)]
    next_version_id_marker: String,
    #[serde(default, rename = "Version")]
    versions: Vec<Version>,
    #[serde(default, rename = "DeleteMarker")]
    delete_markers: Vec<Version>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Version {
    key: String,
    version_id: String,
    /// `None` if the server does not say.
    is_latest: Option<bool>,
}

pub(crate) struct ObjectVersions {
    pub(super) client: SignedClient,
    prefix: Path,
    pub(super) replaced_version_lock: Arc<Mutex<()>>,
}

impl ObjectVersions {
    pub fn new(client: SignedClient, prefix: Path) -> Self {
        Self { client, prefix, replaced_version_lock: Arc::default() }
    }

    /// Deletes every version of the files `file_ids`, which must be dead.
    pub async fn delete_file_versions(&self, file_ids: &[FileId]) -> Result<()> {
        if !self.detect_versioning().await? {
            return Ok(());
        }
        let deletions = stream::iter(file_ids.to_vec())
            .map(|file_id| self.delete_object_versions(get_path(file_id)));
        deletions.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect().await
    }

    /// Deletes every version of the object at `path`, which is relative to the store.
    pub async fn delete_object_versions(&self, path: Path) -> Result<()> {
        self.delete_versions(self.list_all_versions(&self.add_prefix(path)).await?).await
    }

    /// Deletes every version of the objects in `directory` whose names are `is_dead`.
    pub(super) async fn delete_named_versions(
        &self,
        directory: Path,
        is_dead: impl Fn(&str) -> bool,
    ) -> Result<()> {
        if !self.detect_versioning().await? {
            return Ok(());
        }
        self.delete_listed_versions(directory, is_dead).await
    }

    /// Like [`Self::delete_named_versions`], for a bucket that is known to have versions.
    pub(super) async fn delete_listed_versions(
        &self,
        directory: Path,
        is_dead: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let prefix = format!("{}/", self.add_prefix(directory.clone()));
        let mut listing = self.list_all_versions(&self.add_prefix(directory)).await?;
        for versions in &mut listing {
            versions.retain(|version| version.key.strip_prefix(&prefix).is_some_and(&is_dead));
        }
        self.delete_versions(listing).await
    }

    /// Lists the name of each version and delete marker in `directory`.
    pub(super) async fn list_versioned_names(&self, directory: Path) -> Result<Vec<String>> {
        let prefix = format!("{}/", self.add_prefix(directory.clone()));
        let listing = self.list_all_versions(&self.add_prefix(directory)).await?;
        let names = listing.iter().flatten().filter_map(|it| it.key.strip_prefix(&prefix));
        Ok(names.map(str::to_owned).collect())
    }

    /// Deletes the versions that the object at `path` had before its latest one. It holds one page of
    /// them at a time, and is safe beside concurrent writes and deletions of the same kind.
    pub(super) async fn delete_noncurrent_versions(&self, path: Path) -> Result<()> {
        let key = self.add_prefix(path);
        loop {
            let VersionPage { mut versions, is_truncated, .. } =
                self.list_versions(&key, &[]).await?;
            versions
                .retain(|version| version.key == key.as_ref() && version.is_latest == Some(false));
            let is_last_page = !is_truncated || versions.is_empty();
            self.delete_versions([versions, Vec::new()]).await?;
            if is_last_page {
                return Ok(());
            }
        }
    }

    /// Deletes every version of the files that `select_dead_files` returns.
    pub async fn sweep_versions<F: Future<Output = Result<HashSet<FileId>>>>(
        self: &Arc<Self>,
        select_dead_files: impl FnOnce(Vec<FileId>) -> F,
    ) -> Result<()> {
        if !self.detect_versioning().await? {
            return Ok(());
        }
        // While versioning is suspended, no write starts this.
        self.spawn_replaced_version_deletion();
        let directory = self.add_prefix(FILES_PREFIX.into());
        let parse_id = |version: &Version| -> Option<FileId> {
            version.key.strip_prefix(directory.as_ref())?.strip_prefix('/')?.parse().ok()
        };
        let mut listing = self.list_all_versions(&directory).await?;
        let file_ids = listing.iter().flatten().filter_map(parse_id).collect();
        let dead_ids = select_dead_files(file_ids).await?;
        for versions in &mut listing {
            versions.retain(|version| parse_id(version).is_some_and(|id| dead_ids.contains(&id)));
        }
        self.delete_versions(listing).await
    }

    /// Returns the time within which the store must finish each request.
    pub fn get_request_timeout(&self) -> Duration {
        self.client.request_timeout
    }

    /// Returns whether a deletion leaves a delete marker, as it does if versioning is enabled or
    /// suspended. Unlike `GetBucketVersioning`, this needs no permission that a store lacks.
    pub(super) async fn detect_versioning(&self) -> Result<bool> {
        let name = Path::from(format!("version-probe-{:032x}", rand::random::<u128>()));
        let path = self.add_prefix(name.clone());
        self.client.bucket.put(&path, PutPayload::new()).await.map_err(convert_error)?;
        self.client.bucket.delete(&path).await.map_err(convert_error)?;
        let response = self.client.send_request(Method::HEAD, &path, &[]).await?;
        if response.status() != 404 {
            return Err(create_status_error("HeadObject", &response));
        }
        let is_versioned =
            response.headers().get("x-amz-delete-marker").is_some_and(|value| value == "true");
        if is_versioned {
            // The probe is empty. If it stays, that says nothing about the versions of files.
            let _ = self.delete_object_versions(name).await;
        }
        Ok(is_versioned)
    }

    /// Returns the versions and the delete markers of the keys that start with `prefix`. Deleting
    /// during the listing could remove the version at which the next page starts.
    async fn list_all_versions(&self, prefix: &Path) -> Result<[Vec<Version>; 2]> {
        let (mut versions, mut delete_markers) = (Vec::new(), Vec::new());
        let mut page = self.list_versions(prefix, &[]).await?;
        loop {
            versions.extend(page.versions);
            delete_markers.extend(page.delete_markers);
            if !page.is_truncated {
                return Ok([versions, delete_markers]);
            }
            let start = [
                ("key-marker", &page.next_key_marker[..]),
                ("version-id-marker", &page.next_version_id_marker[..]),
            ];
            page = self.list_versions(prefix, &start).await?;
        }
    }

    async fn delete_versions(&self, listing: [Vec<Version>; 2]) -> Result<()> {
        // The markers are last, because removing one makes the version behind it current again.
        for versions in listing {
            let deletions = stream::iter(versions).map(|version| self.delete_version(version));
            deletions.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect::<()>().await?;
        }
        Ok(())
    }

    async fn list_versions(&self, prefix: &Path, start: &[(&str, &str)]) -> Result<VersionPage> {
        let query = [&[("versions", ""), ("prefix", prefix.as_ref())], start].concat();
        let response = self.client.send_request(Method::GET, &Path::default(), &query).await?;
        if !response.status().is_success() {
            return Err(create_status_error("ListObjectVersions", &response));
        }
        let body = response.into_body().bytes().await.map_err(Error::unavailable)?;
        quick_xml::de::from_reader(&body[..]).map_err(Error::unavailable)
    }

    async fn delete_version(&self, version: Version) -> Result<()> {
        let path = Path::parse(version.key).map_err(Error::unavailable)?;
        let query = [("versionId", &version.version_id[..])];
        let response = self.client.send_request(Method::DELETE, &path, &query).await?;
        if response.status().is_success() || response.status() == 404 {
            return Ok(());
        }
        Err(create_status_error(&format!("DeleteObject for a version of {path}"), &response))
    }

    pub(super) fn add_prefix(&self, path: Path) -> Path {
        self.prefix.parts().chain(path.parts()).collect()
    }
}

fn create_status_error(request_name: &str, response: &HttpResponse) -> Error {
    Error::unavailable(format!("{request_name} returned {}", response.status()))
}
