//! Verifies that this node's store is the one that the other nodes use, and not a copy of it.
//!
//! A copy has the same identity, but lacks an object that has just been written to the original.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use pinrank_catalog::{Catalog, Membership, NodeInfo};
use pinrank_core::{Error, NodeId, Result};
use pinrank_rpc::RpcClient;
use rand::seq::IteratorRandom;
use tokio::time::timeout;

use super::{Store, convert_error};
use crate::protocol::FindStoreProbe;

const PEER_SAMPLE_SIZE: usize = 8;
const STEP_TIMEOUT: Duration = Duration::from_secs(2);

/// The result of [`Store::compare_with_peers`].
#[derive(PartialEq)]
pub(crate) enum StoreComparison {
    Shared,
    NoPeers,
    /// No peer answered, or the store took no probe. A full store must not keep a node from starting.
    Unknown,
}

impl Store {
    /// Fails with `INVALID_ARGUMENT` if the other members that answer use another copy of the store.
    /// It asks only those that `is_selected` accepts.
    pub async fn compare_with_peers(
        &self,
        catalog: &Catalog,
        rpc_client: &RpcClient,
        node_id: NodeId,
        is_selected: fn(&NodeInfo) -> bool,
    ) -> Result<StoreComparison> {
        let peers = Membership::list_members(catalog).await?.into_iter();
        let peers = peers
            .filter(|peer| peer.id != node_id && is_selected(peer))
            .choose_multiple(&mut rand::rng(), PEER_SAMPLE_SIZE);
        if peers.is_empty() {
            return Ok(StoreComparison::NoPeers);
        }
        let (nonce, mut outcome) = (rand::random(), Ok(StoreComparison::Unknown));
        if timeout(STEP_TIMEOUT, self.write_probe(nonce, &[])).await == Ok(Ok(())) {
            outcome = ask_peers(rpc_client, &peers, nonce).await;
        }
        // A probe that remains is an empty object.
        let _ = timeout(STEP_TIMEOUT, self.delete_probe(nonce)).await;
        outcome
    }

    pub async fn find_probe(&self, nonce: u64) -> Result<bool> {
        let is_found = self.read_object(get_probe_path(nonce).as_ref()).await?.is_some();
        self.verify_mount().await.map(|()| is_found)
    }

    pub(super) async fn write_probe(&self, nonce: u64, contents: &'static [u8]) -> Result<()> {
        if let Some(directory) = &self.directory {
            let write = directory.write_object(get_probe_path(nonce).into(), contents.into());
            return self.limit_wait(write).await?;
        }
        let outcome = self.objects.put(&get_probe_path(nonce), contents.into()).await;
        outcome.map(drop).map_err(convert_error)
    }

    pub(super) async fn delete_probe(&self, nonce: u64) -> Result<()> {
        self.delete_object(get_probe_path(nonce)).await
    }

    /// Deletes an object that is not a file, with its versions.
    pub(super) async fn delete_object(&self, path: Path) -> Result<()> {
        self.objects.delete(&path).await.map_err(convert_error)?;
        match &self.versions {
            Some(versions) => versions.delete_object_versions(path).await,
            None => Ok(()),
        }
    }
}

async fn ask_peers(
    rpc_client: &RpcClient,
    peers: &[NodeInfo],
    nonce: u64,
) -> Result<StoreComparison> {
    let mut replies = FuturesUnordered::new();
    for peer in peers {
        let request = FindStoreProbe { node_id: peer.id, nonce };
        replies.push(async move {
            (peer, rpc_client.call(&peer.address, &request, STEP_TIMEOUT).await)
        });
    }
    let mut outcome = Ok(StoreComparison::Unknown);
    while let Some((NodeInfo { id, address, .. }, reply)) = replies.next().await {
        match reply {
            Ok(true) => return Ok(StoreComparison::Shared),
            Ok(false) => {
                outcome = Err(Error::invalid_argument(format!(
                    "--store is not the store of node {id} at {address}, which cannot see a new \
                     object in it; one of the two is a copy. Stop all nodes before moving a store"
                )));
            }
            Err(_) => {}
        }
    }
    outcome
}

fn get_probe_path(nonce: u64) -> Path {
    format!("store-probe-{nonce:016x}").into()
}
