//! Compares the databases of running members, by the hashes that etcd computes from their disks.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use itertools::Itertools;
use tokio::time::sleep;

use super::LocalMember;
use super::client::EtcdClient;
use super::decision::{PeerUrl, get_quorum_size, list_voters};

/// A mismatch lasts until an operator acts, and each attempt reads every database.
const MISMATCH_DELAY: Duration = Duration::from_secs(2);

/// Members have different databases at the same revision.
#[derive(Debug)]
pub(super) struct HashMismatch {
    revision: u64,
    pub hashes: BTreeMap<PeerUrl, u32>,
    /// The hash that a quorum of the voters has.
    pub quorum_hash: Option<u32>,
    /// Whether a linearizable read has returned a lower revision than an earlier one. The members
    /// have then applied a transaction differently.
    pub have_revisions_diverged: bool,
}

impl LocalMember {
    /// Succeeds if a quorum of the voters, and this host's member if `includes_local_member`, have
    /// the same hash. Fails with [`HashMismatch`] if any two members that answer do not.
    pub(super) async fn verify_databases(
        &self,
        client: &EtcdClient,
        includes_local_member: bool,
    ) -> Result<()> {
        let revision = client.check_quorum().await?.revision;
        let (members, hosts) = (client.list_members().await?, self.get_hosts());
        let have_revisions_diverged = AtomicBool::new(false);
        // The short timeout of the read excludes a member that is paused or partitioned.
        let other_requests = hosts.other_hosts.iter().map(async |(url, client)| {
            let is_lower = client.check_quorum().await.ok()?.revision < revision;
            have_revisions_diverged.fetch_or(is_lower, Ordering::Relaxed);
            for url in self.lost_urls.lock().extract_if(.., |lost_url| lost_url == url) {
                tracing::info!("{url} has returned, so --lost-host has ended for it");
            }
            Some((url, self.peer_port.get_hash(url, revision).await.ok()?))
        });
        let local_request = async {
            if !includes_local_member {
                return Ok(None);
            }
            let hash = self.peer_port.get_hash(&self.peer_url, revision).await?;
            anyhow::Ok(Some((&self.peer_url, hash)))
        };
        let (other_hashes, local_hash) = tokio::join!(join_all(other_requests), local_request);
        let hashes = Vec::from_iter(other_hashes.into_iter().flatten().chain(local_hash?));
        ensure!(
            hashes.iter().map(|(_, hash)| hash.compact_revision).all_equal(),
            "the members are being compacted"
        );
        if !hashes.iter().map(|(_, hash)| hash.hash).all_equal() {
            let hashes =
                BTreeMap::from_iter(hashes.iter().map(|(url, hash)| (url.to_string(), hash.hash)));
            let voter_hashes =
                list_voters(&members).filter_map(|voter| hashes.get(&voter.peer_url));
            let quorum_hash = (voter_hashes.copied().counts().into_iter())
                .find_map(|(hash, count)| (count >= get_quorum_size(&members)).then_some(hash));
            let have_revisions_diverged = have_revisions_diverged.load(Ordering::Relaxed);
            sleep(MISMATCH_DELAY).await;
            return Err(
                HashMismatch { revision, hashes, quorum_hash, have_revisions_diverged }.into()
            );
        }
        let has_hash = |url: &PeerUrl| hashes.iter().any(|(other_url, _)| *other_url == url);
        let voter_count = list_voters(&members).filter(|voter| has_hash(&voter.peer_url)).count();
        ensure!(
            voter_count >= get_quorum_size(&members),
            "only {voter_count} voters returned the hash of their database"
        );
        Ok(())
    }
}

impl std::fmt::Display for HashMismatch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut hashes = self.hashes.iter().map(|(url, hash)| format!("{url} has hash {hash:08x}"));
        write!(
            formatter,
            "the databases differ at revision {}: {}",
            self.revision,
            hashes.join(", ")
        )
    }
}

impl std::error::Error for HashMismatch {}
