//! Tells a store from its copies, so that a cluster that was recovered from a copy is another cluster.

use object_store::ObjectStoreExt;
use pinrank_core::Result;
use pinrank_core::blocking::run_blocking;
use serde::{Deserialize, Serialize};

use super::convert_error;
use super::fingerprint::Fingerprint;
use super::fork::Fork;
use super::identity::IDENTITY_PATH;
use crate::disk::convert_io_error;
use crate::{Storage, StoreLocation};

/// One physical store, or else one copy of the coordinators' data directories.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StoreInstance {
    /// That of a bucket, whose replication can keep the times of its objects.
    url: Option<String>,
    /// That of the identity object.
    fingerprint: Option<Fingerprint>,
    /// Set only without a store.
    #[serde(default)]
    directory_fork_id: u64,
}

impl StoreInstance {
    /// Returns false for a store and its copy.
    pub fn is_same_store(&self, other: &Self) -> bool {
        (&self.url, self.directory_fork_id) == (&other.url, other.directory_fork_id)
            && match (&self.fingerprint, &other.fingerprint) {
                (Some(left), Some(right)) => left.is_same_object(right),
                (left, right) => left == right,
            }
    }
}

impl Storage {
    /// Takes one request to the store.
    pub async fn read_store_instance(&self) -> Result<StoreInstance> {
        let Some(store) = &self.context.store else {
            let directory_fork_id = Fork::read(&self.context.catalog).await?.directory_fork_id;
            return Ok(StoreInstance { directory_fork_id, ..StoreInstance::default() });
        };
        let (url, fingerprint) = match &self.context.config.store {
            StoreLocation::Directory(root) if store.directory.is_some() => {
                let path = root.join(IDENTITY_PATH);
                let read_metadata =
                    move || path.metadata().map_err(|it| convert_io_error(&path, it));
                (
                    None,
                    Fingerprint::from_file(&store.limit_wait(run_blocking(read_metadata)).await??),
                )
            }
            location => {
                let object = store.objects.head(&IDENTITY_PATH.into()).await;
                (
                    Some(location.to_string()),
                    Fingerprint::from_object(&object.map_err(convert_error)?),
                )
            }
        };
        Ok(StoreInstance { url, fingerprint: Some(fingerprint), directory_fork_id: 0 })
    }
}
