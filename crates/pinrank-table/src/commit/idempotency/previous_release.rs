//! The records and fences of release 0.2.0, whose fingerprints are keyed with the cluster's secret.
//!
//! Its nodes write and compare them until the upgrade is finalized, and they last an hour longer.
//! See journal/request-ids.md.

use std::collections::HashMap;

use futures::future::try_join_all;
use pinrank_catalog::{Catalog, FormatLevel, KeyRange, RangeQuery};
use pinrank_core::Result;
use pinrank_rpc::Secret;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use super::request_log::{RequestId, RequestKey};
use crate::fingerprint::Fingerprint;

/// Followed by the scope, a hash of the column names, and the request ID.
const INPUT_FENCE_PREFIX: &str = "requests/fences/";
/// Followed by the secret's ID, the scope, the keyed fingerprint, and the request ID.
const KEYED_FENCE_PREFIX: &str = "requests/keyed-fences/";

/// The default has the ID of no secret, so it is never compared.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::commit) struct KeyedFingerprint {
    key_id: u64,
    digest: u64,
}

/// The catalog keys of the fences, by scope and request ID.
type FenceListing = HashMap<(String, String), Vec<RequestKey>>;

pub(in crate::commit) struct PreviousRelease {
    secret: Secret,
    /// One listing from before the finalization, and one from after it, to which no node adds.
    listings: [OnceCell<FenceListing>; 2],
}

impl PreviousRelease {
    pub fn new(secret: Secret) -> Self {
        Self { secret, listings: Default::default() }
    }

    /// Returns whether `recorded` is `fingerprint`, or `None` if it has another secret.
    pub fn compare_fingerprint(
        &self,
        recorded: KeyedFingerprint,
        fingerprint: Fingerprint,
    ) -> Option<bool> {
        let expected = self.create_keyed_fingerprint(fingerprint);
        (recorded.key_id == expected.key_id).then_some(recorded == expected)
    }

    pub fn create_keyed_fingerprint(&self, fingerprint: Fingerprint) -> KeyedFingerprint {
        KeyedFingerprint {
            key_id: self.compute_digest(&[]),
            digest: self.sign_fingerprint(fingerprint),
        }
    }

    /// Returns the keys under which a node of 0.2.0 fences a write, if such a node may be running.
    pub fn list_fence_keys<'a>(
        &self,
        catalog: &Catalog,
        (scope, RequestId(request_id)): (&str, &RequestId),
        fingerprint: Option<Fingerprint>,
        column_names: Option<impl Iterator<Item = &'a String>>,
    ) -> Vec<RequestKey> {
        if is_finalized(catalog) {
            return Vec::new();
        }
        let keyed_key = fingerprint.map(|fingerprint| {
            let secret_id = self.compute_digest(b"hash version 2");
            let digest = self.sign_fingerprint(fingerprint);
            format!("{KEYED_FENCE_PREFIX}{secret_id:016x}/{scope}/{digest:016x}/{request_id}")
        });
        let input_key = column_names.map(|names| {
            let mut hash = Fingerprint::default();
            names.for_each(|name| hash.add_parameter("column", name));
            format!("{INPUT_FENCE_PREFIX}{scope}/{:016x}/{request_id}", hash.0)
        });
        keyed_key.into_iter().chain(input_key).map(RequestKey).collect()
    }

    /// Returns the listed fences of `request_id`, whatever write they refused.
    pub async fn find_listed_fences(
        &self,
        catalog: &Catalog,
        scope: &str,
        request_id: &RequestId,
    ) -> Result<&[RequestKey]> {
        let listing = self.load_listing(catalog).await?;
        Ok(listing.get(&(scope.to_owned(), request_id.0.clone())).map_or(&[], Vec::as_slice))
    }

    /// Only the first successful call at each format level reads the catalog.
    pub async fn load_listing(&self, catalog: &Catalog) -> Result<&FenceListing> {
        let listing = &self.listings[usize::from(is_finalized(catalog))];
        listing.get_or_try_init(|| Box::pin(list_fences(catalog))).await
    }

    fn sign_fingerprint(&self, fingerprint: Fingerprint) -> u64 {
        self.compute_digest(&fingerprint.0.to_le_bytes())
    }

    fn compute_digest(&self, bytes: &[u8]) -> u64 {
        u128::from_le_bytes(self.secret.sign("write fingerprint", &[bytes]).0) as u64
    }
}

pub(super) fn is_finalized(catalog: &Catalog) -> bool {
    catalog.get_format_level() >= FormatLevel::RELEASE_0_3
}

async fn list_fences(catalog: &Catalog) -> Result<FenceListing> {
    let queries = [INPUT_FENCE_PREFIX, KEYED_FENCE_PREFIX]
        .map(|prefix| RangeQuery::new(KeyRange::prefix(prefix)).with_keys_only());
    let reads = try_join_all(queries.map(|query| catalog.read_range(query))).await?;
    let mut listing = FenceListing::new();
    for entry in reads.into_iter().flat_map(|read| read.entries) {
        let part_count = 5 + usize::from(entry.key.starts_with(KEYED_FENCE_PREFIX));
        if let [.., scope, _, request_id] = Vec::from_iter(entry.key.splitn(part_count, '/'))[..] {
            let keys = listing.entry((scope.to_owned(), request_id.to_owned())).or_default();
            keys.push(RequestKey(entry.key.clone()));
        }
    }
    Ok(listing)
}
