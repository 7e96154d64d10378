//! What a request record keeps of its write, to tell a repeat from another write.
//!
//! etcd's own files keep a record after an erasure, so a fingerprint of values is stored only under
//! the table's value key, which the erasure deletes. See journal/request-ids.md.

use pinrank_core::{FileId, Result};
use serde::{Deserialize, Serialize};

use super::previous_release::KeyedFingerprint;
use super::request_log::{RequestId, mark_outcome_unknown};
use crate::commit::TableWriter;
use crate::commit::request::WriteRequest;
use crate::fingerprint::Fingerprint;
use crate::patch::ValueKey;
use crate::{SnapshotSelector, Tables};

/// It is stored in postcard, so the order of the variants cannot change.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::commit) enum WriteIdentity {
    /// Format version 1 has no fingerprint.
    Unknown,
    /// A hash from before 0.2.0, in which ordinary values collide. It is never compared.
    LegacyHash(u64),
    /// The same, keyed with the cluster's secret.
    KeyedLegacyHash(KeyedFingerprint),
    /// The request ID is random, and no other write has it.
    Unique,
    /// The fingerprint of a write without values, or one that a random request ID salts.
    Plain(u64),
    /// Release 0.2.0 stored every write like this, with the second field. Without that field it is a
    /// write of values, which has a digest unless the value key was unavailable.
    Signed(Option<TableDigest>, KeyedFingerprint),
}

/// Returns whether the record of `request` can identify it only with the table's value key.
pub(in crate::commit) fn needs_value_key(request: &WriteRequest) -> bool {
    let request_id = &request.request_id;
    request.mutation.has_values() && !request_id.is_generated() && !request_id.is_from_import()
}

impl WriteIdentity {
    /// `has_values` is whether `fingerprint` covers values of rows.
    pub fn new(
        request_id: &RequestId,
        fingerprint: Fingerprint,
        has_values: bool,
        value_key: Option<&ValueKey>,
    ) -> Self {
        if request_id.is_generated() {
            return Self::Unique;
        }
        if !has_values || request_id.is_from_import() {
            return Self::Plain(fingerprint.0);
        }
        let digest = value_key.map(|key| TableDigest::new(key, fingerprint));
        Self::Signed(digest, KeyedFingerprint::default())
    }

    /// Returns whether this certainly belongs to a write of values.
    pub fn has_values(self) -> bool {
        matches!(self, Self::Signed(_, recorded) if recorded == KeyedFingerprint::default())
    }

    /// Returns whether this was derived from `fingerprint`, or `None` if that is unknown.
    pub async fn compare_fingerprint(
        self,
        writer: &TableWriter,
        table_name: &str,
        fingerprint: Fingerprint,
    ) -> Result<Option<bool>> {
        match self {
            Self::Unknown | Self::LegacyHash(_) | Self::KeyedLegacyHash(_) => Ok(None),
            Self::Unique => Ok(Some(true)),
            Self::Plain(recorded) => Ok(Some(recorded == fingerprint.0)),
            Self::Signed(digest, recorded) => {
                match (writer.previous_release.compare_fingerprint(recorded, fingerprint), digest) {
                    (None, Some(digest)) => digest
                        .compare_fingerprint(&writer.context.tables, table_name, fingerprint)
                        .await
                        .map_err(mark_outcome_unknown),
                    (is_repeat, _) => Ok(is_repeat),
                }
            }
        }
    }
}

/// A fingerprint under a table's value key.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::commit) struct TableDigest {
    key_file_id: FileId,
    digest: u64,
}

impl TableDigest {
    fn new(key: &ValueKey, fingerprint: Fingerprint) -> Self {
        Self { key_file_id: key.file.id, digest: key.sign_hash(fingerprint.0) }
    }

    /// Returns whether this is the digest of `fingerprint`, or `None` if its key is replaced or lost.
    async fn compare_fingerprint(
        self,
        tables: &Tables,
        table_name: &str,
        fingerprint: Fingerprint,
    ) -> Result<Option<bool>> {
        let read_key = async {
            if let Some(key) = tables.patch_files().find_cached_key(self.key_file_id).await {
                return Ok(Some(key));
            }
            let pin =
                tables.pin_selected_table(table_name.into(), SnapshotSelector::Latest).await?;
            match pin.snapshot().value_key.filter(|file| file.id == self.key_file_id) {
                Some(file) => tables.patch_files().read_key(file).await.map(Some),
                None => Ok(None),
            }
        };
        match Box::pin(read_key).await {
            Ok(key) => Ok(key.map(|key| Self::new(&key, fingerprint) == self)),
            Err(error) if !error.is_retryable() => Ok(None),
            Err(error) => Err(error),
        }
    }
}
