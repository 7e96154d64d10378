//! Keeps a versioned bucket from accumulating the versions of the objects that are overwritten.
//!
//! Amazon S3 throttles a bucket in which one key has millions of versions. See journal/object-stores.md.

use std::sync::Arc;
use std::time::Duration;

use object_store::{ObjectStoreExt, PutPayload};
use pinrank_core::Result;
use tokio::time::sleep;

use super::identity::EVIDENCE_PATH;
use super::known_disks::KNOWN_DISKS_PATH;
use super::{ObjectVersions, Store, convert_error};

/// Every object that is overwritten. All others have names that are never reused.
pub(super) const REPLACED_PATHS: [&str; 2] = [EVIDENCE_PATH, KNOWN_DISKS_PATH];
const MIN_INTERVAL: Duration = Duration::from_secs(2);
const INTERVAL_AFTER_FAILURE: Duration = Duration::from_secs(600);

impl Store {
    /// Overwrites the object at `path`, which must be one of [`REPLACED_PATHS`].
    pub(super) async fn replace_object(&self, path: &str, payload: PutPayload) -> Result<()> {
        debug_assert!(REPLACED_PATHS.contains(&path), "{path}");
        // A new store has no identity against which its mount could be verified.
        if let Some(directory) = &self.directory
            && directory.get_fingerprint().is_some()
        {
            return directory.write_object(path.to_owned(), payload).await;
        }
        let result = self.objects.put(&path.into(), payload).await.map_err(convert_error)?;
        if let Some(versions) = self.versions.as_ref().filter(|_| result.version.is_some()) {
            versions.spawn_replaced_version_deletion();
        }
        Ok(())
    }
}

impl ObjectVersions {
    /// Deletes the noncurrent versions of [`REPLACED_PATHS`], unless that is in progress or was recent.
    /// No caller waits for it, because there may be millions, and they hold no rows.
    pub(super) fn spawn_replaced_version_deletion(self: &Arc<Self>) {
        let Ok(permit) = self.replaced_version_lock.clone().try_lock_owned() else { return };
        let versions = self.clone();
        tokio::spawn(async move {
            let mut interval = MIN_INTERVAL;
            for path in REPLACED_PATHS {
                if let Err(error) = versions.delete_noncurrent_versions(path.into()).await {
                    tracing::warn!(
                        %error,
                        "cannot delete the noncurrent versions of {path}, which needs \
                         s3:ListBucketVersions and s3:DeleteObjectVersion, and no object lock"
                    );
                    interval = INTERVAL_AFTER_FAILURE;
                }
            }
            sleep(interval).await;
            drop(permit);
        });
    }
}
