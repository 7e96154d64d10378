//! The checks that a node's store is the cluster's, and has all its files.

use std::time::Duration;

use pinrank_catalog::{Catalog, EvidenceStore, Membership, Roles};
use pinrank_core::{ClusterId, NodeId, Result};
use pinrank_rpc::RpcClient;
use tokio::time::timeout;

use crate::store::{Store, StoreComparison};
use crate::{LiveFiles, Storage, StorageConfig, StoreLocation, settings};

/// A bucket that answers no read in this time is considered down.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(3);

impl StorageConfig {
    /// Closes [`Self::store_gate`] if the store is a bucket that does not answer while the cluster
    /// has members, and opens it otherwise.
    pub async fn detect_store_outage(&self, catalog: &Catalog) -> Result<()> {
        self.store_gate.set_closed(false);
        if !matches!(self.store, StoreLocation::S3 { .. }) {
            return Ok(());
        }
        let read_store = async {
            let Some(store) = Store::open(self).await? else { return Ok(None) };
            store.read_evidence().await
        };
        if timeout(OUTAGE_TIMEOUT, read_store).await.is_err() {
            self.store_gate.set_closed(!Membership::list_members(catalog).await?.is_empty());
        }
        Ok(())
    }
}

/// A store whose identity and generation are accepted, or which is behind a closed gate.
pub struct CheckedStore {
    pub(crate) config: StorageConfig,
    pub(crate) catalog: Catalog,
    pub(crate) store: Option<Store>,
    pub(crate) replica_count: usize,
    pub(crate) is_store_unverified: bool,
    /// Whether this node is a coordinator whose store no running coordinator has confirmed.
    is_first_coordinator: bool,
}

impl CheckedStore {
    /// Refuses a store or a replica count that is not the cluster's.
    pub async fn open(
        config: StorageConfig,
        cluster_id: ClusterId,
        node_id: NodeId,
        roles: Roles,
        catalog: Catalog,
        rpc_client: &RpcClient,
    ) -> Result<Self> {
        let (store, replica_count) =
            settings::apply_settings(&config, cluster_id, &catalog).await?;
        let (mut is_store_unverified, mut is_first_coordinator) =
            (store.is_some(), roles.coordinator);
        if let Some(store) = store.as_ref().filter(|_| !config.store_gate.is_closed()) {
            let compare = |filter| store.compare_with_peers(&catalog, rpc_client, node_id, filter);
            is_store_unverified = compare(|_| true).await? != StoreComparison::Shared;
            if is_store_unverified {
                store.verify_generation(&catalog).await?;
            } else if roles.coordinator {
                let comparison = compare(|peer| peer.roles.coordinator).await;
                is_first_coordinator = comparison != Ok(StoreComparison::Shared);
            }
        }
        Ok(Self {
            config,
            catalog,
            store,
            replica_count,
            is_store_unverified,
            is_first_coordinator,
        })
    }

    /// Refuses a moved, copied or restored store that lacks live files. `open_live_files` receives a storage
    /// that serves only reads of the store.
    pub async fn verify_files<L: LiveFiles>(
        &self,
        open_live_files: impl FnOnce(Storage) -> L,
    ) -> Result<()> {
        let Self { catalog, config, .. } = self;
        let Some(store) = self.store.as_ref().filter(|_| !config.store_gate.is_closed()) else {
            return Ok(());
        };
        let live_files = open_live_files(Storage::from_store(catalog.clone(), store.clone()));
        let unverified_files = self.is_store_unverified.then_some(&live_files as _);
        store.activate_copy(catalog, &config.store, unverified_files).await?;
        if self.is_first_coordinator {
            store.verify_recent_files(catalog, &live_files).await?;
            store.record_newer_files(catalog).await?;
        }
        Ok(())
    }
}
