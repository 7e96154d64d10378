//! Keys the fingerprints that the catalog stores with the cluster's secret. etcd's own files keep them
//! after an erasure, and without a key they would confirm a guess of a write's values.

use std::collections::HashMap;

use futures::future::try_join_all;
use pinrank_catalog::{Catalog, KeyRange, RangeQuery};
use pinrank_core::Result;
use pinrank_rpc::Secret;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use super::fence::Refusal;
use super::request_log::{Annotation, FENCE_PREFIX, RequestId, RequestKey};
use crate::Tables;
use crate::fingerprint::Fingerprint;

const KEYED_FENCE_PREFIX: &str = "requests/keyed-fences/";

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::commit) struct KeyedFingerprint {
    key_id: u64,
    digest: u64,
}

impl KeyedFingerprint {
    /// Returns whether the fingerprints are equal, or `None` if their keys differ.
    pub fn is_equal(self, other: Self) -> Option<bool> {
        (self.key_id == other.key_id).then_some(self.digest == other.digest)
    }
}

/// By scope and request ID: the catalog key of each fence, and its fingerprint unless that is keyed.
type InheritedFences = HashMap<(String, String), Vec<(String, Option<String>)>>;

pub(in crate::commit) struct FingerprintKey {
    secret: Secret,
    /// The fences of an earlier release or secret, to which no node adds. A transaction must not
    /// compare them, because etcd logs the keys that it compares.
    inherited_fences: OnceCell<InheritedFences>,
}

impl FingerprintKey {
    pub fn new(secret: Secret) -> Self {
        Self { secret, inherited_fences: OnceCell::new() }
    }

    pub fn sign_fingerprint(&self, hash: u64) -> KeyedFingerprint {
        let digest = self.compute_digest(&hash.to_le_bytes());
        KeyedFingerprint { key_id: self.compute_digest(&[]), digest }
    }

    /// The key depends on `fingerprint`, so `request_id` stays free for a corrected request. `scope`
    /// identifies the table, and has no slash.
    pub fn format_fence_key(
        &self,
        scope: &str,
        request_id: &RequestId,
        fingerprint: Fingerprint,
    ) -> RequestKey {
        let digest = self.sign_fingerprint(fingerprint.current).digest;
        RequestKey(format!("{}{scope}/{digest:016x}/{}", self.format_fence_prefix(), request_id.0))
    }

    /// Fails if an inherited fence may be that of the write with `fingerprint`.
    pub async fn check_inherited_fences(
        &self,
        tables: &Tables,
        table_name: &str,
        scope: String,
        request_id: &RequestId,
        fingerprint: Fingerprint,
    ) -> Result<()> {
        let fences = self.load_inherited_fences(tables.catalog()).await?;
        for (key, stored) in fences.get(&(scope, request_id.0.clone())).into_iter().flatten() {
            if stored
                .as_ref()
                .is_none_or(|stored| *stored == format!("{:016x}", fingerprint.legacy))
                && let Some(entry) = tables.catalog().get(key).await?
            {
                if let Some((Annotation::SignedRefusal(_, digest), _)) = Annotation::decode(&entry)?
                {
                    let comparison = digest.compare_fingerprint(tables, table_name, fingerprint);
                    if comparison.await? == Some(false) {
                        continue;
                    }
                }
                return Err(Refusal::decode(&entry)?.create_error());
            }
        }
        Ok(())
    }

    /// Only the first successful call reads the catalog.
    pub async fn load_inherited_fences(&self, catalog: &Catalog) -> Result<&InheritedFences> {
        self.inherited_fences
            .get_or_try_init(|| Box::pin(self.list_inherited_fences(catalog)))
            .await
    }

    async fn list_inherited_fences(&self, catalog: &Catalog) -> Result<InheritedFences> {
        let keyed = KeyRange::prefix(KEYED_FENCE_PREFIX);
        let own = KeyRange::prefix(self.format_fence_prefix());
        let ranges = [
            KeyRange::prefix(FENCE_PREFIX),
            KeyRange { start: keyed.start, end: own.start },
            KeyRange { start: own.end, end: keyed.end },
        ];
        let reads = ranges.map(|range| catalog.read_range(RangeQuery::new(range).with_keys_only()));
        let mut fences = InheritedFences::new();
        for entry in try_join_all(reads).await?.into_iter().flat_map(|read| read.entries) {
            let is_keyed = entry.key.starts_with(KEYED_FENCE_PREFIX);
            let parts = Vec::from_iter(entry.key.splitn(5 + usize::from(is_keyed), '/'));
            let [.., scope, fingerprint, request_id] = parts[..] else { continue };
            let fence = (entry.key.clone(), (!is_keyed).then(|| fingerprint.to_owned()));
            fences.entry((scope.to_owned(), request_id.to_owned())).or_default().push(fence);
        }
        Ok(fences)
    }

    /// It identifies the secret and the hash version.
    fn format_fence_prefix(&self) -> String {
        format!("{KEYED_FENCE_PREFIX}{:016x}/", self.compute_digest(b"hash version 2"))
    }

    fn compute_digest(&self, bytes: &[u8]) -> u64 {
        u128::from_le_bytes(self.secret.sign("write fingerprint", &[bytes]).0) as u64
    }
}
