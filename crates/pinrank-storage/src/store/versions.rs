//! Deletes the noncurrent versions that a versioned S3 bucket keeps of deleted objects.
//!
//! `object_store` has no call that lists or deletes versions, so these requests use URLs that it
//! signs. See journal/erasure-blockers.md.

use futures::{StreamExt, TryStreamExt, stream};
use object_store::client::HttpResponse;
use object_store::path::Path;
use object_store::signer::Method;
use object_store::{ObjectStoreExt, PutPayload};
use pinrank_core::{Error, FileId, Result};
use serde::Deserialize;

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
}

pub(crate) struct ObjectVersions {
    client: SignedClient,
    prefix: Path,
}

impl ObjectVersions {
    pub fn new(client: SignedClient, prefix: Path) -> Self {
        Self { client, prefix }
    }

    /// Deletes every version of the files `file_ids`, which must be dead.
    pub async fn delete_file_versions(&self, file_ids: &[FileId]) -> Result<()> {
        if !self.detect_versioning().await? {
            return Ok(());
        }
        let deletions = stream::iter(file_ids.to_vec()).map(|file_id| async move {
            self.delete_versions(&self.add_prefix(get_path(file_id)), &|_| true).await
        });
        deletions.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect().await
    }

    /// Deletes every version of each file for which `is_dead` holds.
    pub async fn sweep_versions(&self, is_dead: &(dyn Fn(FileId) -> bool + Sync)) -> Result<()> {
        if !self.detect_versioning().await? {
            return Ok(());
        }
        let directory = self.add_prefix(FILES_PREFIX.into());
        let is_selected = |key: &str| {
            let name = key.strip_prefix(directory.as_ref()).and_then(|rest| rest.strip_prefix('/'));
            name.and_then(|name| name.parse().ok()).is_some_and(is_dead)
        };
        self.delete_versions(&directory, &is_selected).await
    }

    /// Returns whether a deletion leaves a delete marker, as it does if versioning is enabled or
    /// suspended. Unlike `GetBucketVersioning`, this needs no permission that a store lacks.
    async fn detect_versioning(&self) -> Result<bool> {
        let path = self.add_prefix(format!("version-probe-{:032x}", rand::random::<u128>()).into());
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
            let _ = self.delete_versions(&path, &|_| true).await;
        }
        Ok(is_versioned)
    }

    /// Deletes the versions and delete markers of the selected keys that start with `prefix`.
    async fn delete_versions(
        &self,
        prefix: &Path,
        is_selected: &(dyn Fn(&str) -> bool + Sync),
    ) -> Result<()> {
        // Deleting during the listing could remove the version at which the next page starts.
        let (mut versions, mut delete_markers) = (Vec::new(), Vec::new());
        let mut page = self.list_versions(prefix, &[]).await?;
        loop {
            versions.extend(page.versions.into_iter().filter(|version| is_selected(&version.key)));
            delete_markers
                .extend(page.delete_markers.into_iter().filter(|marker| is_selected(&marker.key)));
            if !page.is_truncated {
                break;
            }
            let start = [
                ("key-marker", &page.next_key_marker[..]),
                ("version-id-marker", &page.next_version_id_marker[..]),
            ];
            page = self.list_versions(prefix, &start).await?;
        }
        // The markers are last, because removing one makes the version behind it current again.
        for versions in [versions, delete_markers] {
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

    fn add_prefix(&self, path: Path) -> Path {
        self.prefix.parts().chain(path.parts()).collect()
    }
}

fn create_status_error(request_name: &str, response: &HttpResponse) -> Error {
    Error::unavailable(format!("{request_name} returned {}", response.status()))
}
