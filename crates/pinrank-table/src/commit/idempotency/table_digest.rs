//! Keys a fingerprint with the table's value key, which outlasts a replacement of the cluster's secret.
//! An erasure deletes that key, so the digest confirms no guess of erased values.

use pinrank_core::{FileId, Result};
use serde::{Deserialize, Serialize};

use crate::fingerprint::Fingerprint;
use crate::patch::ValueKey;
use crate::{Snapshot, SnapshotSelector, Tables};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::commit) struct TableDigest {
    key_file_id: FileId,
    digest: u64,
}

impl TableDigest {
    pub fn new(key: &ValueKey, fingerprint: Fingerprint) -> Self {
        Self { key_file_id: key.file.id, digest: key.sign_hash(fingerprint.current) }
    }

    /// Returns `None` unless the key of `snapshot` is cached, because a takedown waits for no worker.
    pub async fn with_cached_key(
        tables: &Tables,
        snapshot: &Snapshot,
        fingerprint: Fingerprint,
    ) -> Option<Self> {
        let key = tables.patch_files().find_cached_key(snapshot.value_key?.id).await?;
        Some(Self::new(&key, fingerprint))
    }

    /// Returns whether this is the digest of `fingerprint`, or `None` if its key is replaced or lost.
    pub async fn compare_fingerprint(
        self,
        tables: &Tables,
        table_name: &str,
        fingerprint: Fingerprint,
    ) -> Result<Option<bool>> {
        let comparison = async {
            let pin =
                tables.pin_selected_table(table_name.into(), SnapshotSelector::Latest).await?;
            let key_file = pin.snapshot().value_key.filter(|file| file.id == self.key_file_id);
            let Some(key_file) = key_file else { return Result::<_>::Ok(None) };
            let key = tables.patch_files().read_key(key_file).await?;
            Ok(Some(Self::new(&key, fingerprint) == self))
        };
        match Box::pin(comparison).await {
            Err(error) if !error.is_retryable() => Ok(None),
            outcome => outcome,
        }
    }
}
