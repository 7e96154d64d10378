//! What a request record keeps of its write, to tell a repeat from another write.
//!
//! See journal/request-ids.md.

use std::time::Duration;

use pinrank_core::{FileId, Result};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::fingerprint_keys::find_key;
use super::previous_release::{KeyedFingerprint, is_finalized};
use super::request_log::{RequestId, mark_outcome_unknown};
use crate::commit::TableWriter;
use crate::fingerprint::Fingerprint;
use crate::patch::ValueKey;

/// A takedown must commit without a worker, so it waits only this long for a key.
const TAKEDOWN_KEY_TIMEOUT: Duration = Duration::from_millis(100);
const KEY_TIMEOUT: Duration = Duration::from_secs(10);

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
    /// write of values, which has a digest.
    Signed(Option<KeyDigest>, KeyedFingerprint),
}

/// How the record of one write stores its fingerprint.
pub(in crate::commit) enum IdentityScheme {
    Unique,
    Plain,
    /// With the cluster's secret, as nodes of release 0.2.0 need it. It also recognizes the repeat
    /// of a write for which no key could be loaded in time.
    Secret,
    Key(ValueKey),
}

impl IdentityScheme {
    /// `has_values` is whether the fingerprint covers values of rows.
    pub async fn prepare(
        writer: &TableWriter,
        request_id: &RequestId,
        has_values: bool,
        may_be_takedown: bool,
    ) -> Self {
        let tables = &writer.context.tables;
        if request_id.is_generated() {
            return Self::Unique;
        }
        if !has_values || request_id.is_from_import() {
            return Self::Plain;
        }
        if !is_finalized(tables.catalog()) {
            return Self::Secret;
        }
        if let Some(key) = writer.fingerprint_keys.find_current_key(tables) {
            return Self::Key(key);
        }
        // The load continues after the timeout.
        let writer = writer.clone();
        let load = tokio::spawn(async move {
            writer.fingerprint_keys.load_current_key(&writer.context.tables).await
        });
        let limit = if may_be_takedown { TAKEDOWN_KEY_TIMEOUT } else { KEY_TIMEOUT };
        let key = timeout(limit, load).await.ok().and_then(|outcome| outcome.ok()?.ok());
        key.map_or(Self::Secret, Self::Key)
    }

    pub fn create_identity(&self, writer: &TableWriter, fingerprint: Fingerprint) -> WriteIdentity {
        match self {
            Self::Unique => WriteIdentity::Unique,
            Self::Plain => WriteIdentity::Plain(fingerprint.0),
            Self::Secret => WriteIdentity::Signed(
                None,
                writer.previous_release.create_keyed_fingerprint(fingerprint),
            ),
            Self::Key(prepared_key) => {
                // The prepared key of a long write may be deleted too soon.
                let current_key = writer.fingerprint_keys.find_current_key(&writer.context.tables);
                let digest =
                    KeyDigest::new(current_key.as_ref().unwrap_or(prepared_key), fingerprint);
                WriteIdentity::Signed(Some(digest), KeyedFingerprint::default())
            }
        }
    }
}

impl WriteIdentity {
    /// Returns whether this certainly belongs to a write of values.
    pub fn has_values(self) -> bool {
        matches!(self, Self::Signed(_, recorded) if recorded == KeyedFingerprint::default())
    }

    /// Returns whether this was derived from `fingerprint`, or `None` if that is unknown.
    pub async fn compare_fingerprint(
        self,
        writer: &TableWriter,
        fingerprint: Fingerprint,
    ) -> Result<Option<bool>> {
        match self {
            Self::Unknown | Self::LegacyHash(_) | Self::KeyedLegacyHash(_) => Ok(None),
            Self::Unique => Ok(Some(true)),
            Self::Plain(recorded) => Ok(Some(recorded == fingerprint.0)),
            Self::Signed(digest, recorded) => {
                match (writer.previous_release.compare_fingerprint(recorded, fingerprint), digest) {
                    (None, Some(digest)) => {
                        let key =
                            Box::pin(find_key(&writer.context.tables, digest.key_file_id)).await;
                        let key = key.map_err(mark_outcome_unknown)?;
                        Ok(key.map(|key| KeyDigest::new(&key, fingerprint) == digest))
                    }
                    (is_repeat, _) => Ok(is_repeat),
                }
            }
        }
    }
}

/// A fingerprint under one of the fingerprint keys or, from release 0.2.0, a table's value key.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::commit) struct KeyDigest {
    key_file_id: FileId,
    digest: u64,
}

impl KeyDigest {
    fn new(key: &ValueKey, fingerprint: Fingerprint) -> Self {
        Self { key_file_id: key.file.id, digest: key.sign_hash(fingerprint.0) }
    }
}
