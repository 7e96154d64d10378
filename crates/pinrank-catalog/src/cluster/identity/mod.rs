//! Binds a data directory to one cluster, one history of its catalog and one running process.

mod admission;
mod callers;
mod cold_start;
mod evidence;
mod finalization;
mod incarnation;
mod observation;
mod recovery;
mod registration;
mod restore;
#[cfg(test)]
mod simulation;
mod stored;
mod upgrade;
mod verifier;
mod witness;

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{ClusterId, Error, NodeId, Result, TokenId};
use tokio::sync::SetOnce;

use self::admission::{ACCEPTED_STORE_KEY, Admission, RETIRED_SECRET_PREFIX};
pub use self::callers::CallerVerifier;
pub use self::cold_start::confirm_stopped_directory;
pub use self::evidence::Evidence;
use self::evidence::{Checkpoint, INITIAL_HISTORY_ID};
pub use self::incarnation::Incarnation;
use self::observation::Observation;
pub use self::recovery::{is_durable_cluster_key, split_batches};
pub use self::stored::IDENTITY_FILE_NAME;
use self::stored::{
    StoredIdentity, read_evidence, read_identity, read_observed_evidence, write_identity,
};
use self::upgrade::{check_no_earlier_members, upgrade_compared_values};
use self::verifier::{
    CLUSTER_ID_KEY, CatalogView, STATE_KEY, Verifier, decode_cluster_id, encode_cluster_id,
};
use self::witness::Witness;
use super::{SharedTask, spawn_shared_task};
use crate::{Catalog, Compare, FormatLevel, Operation, Revision, Transaction};

const LOCK_FILE_NAME: &str = "identity.lock";

/// Calls other nodes.
#[async_trait]
pub trait PeerClient: Send + Sync {
    /// Returns the evidence of the node at `address`, or fails within seconds.
    async fn get_evidence(&self, address: &str) -> Result<Evidence>;

    /// Returns the last checkpoint of another node that the node at `address` has seen, or fails within
    /// seconds. A node of release 0.3.0 fails.
    async fn get_observation(&self, address: &str) -> Result<Option<Evidence>>;
}

/// The evidence that a cluster's store keeps next to its files.
#[async_trait]
pub trait EvidenceStore: Send + Sync {
    /// Returns whether the store is down, and the node will use it only after
    /// [`NodeIdentity::verify_store`]. It is then admitted only beside a running node.
    fn is_deferred(&self) -> bool {
        false
    }

    /// Returns `None` if the store has no intact evidence.
    async fn read_evidence(&self) -> Result<Option<Evidence>>;

    /// Replaces the evidence durably.
    async fn write_evidence(&self, evidence: &Evidence) -> Result<()>;

    /// Lists the incarnations that have claimed the store.
    async fn list_claims(&self) -> Result<Vec<Incarnation>>;

    /// Adds a claim durably. A full store is `OVERLOADED`.
    async fn write_claim(&self, incarnation: &Incarnation) -> Result<()>;
}

/// What [`open_data_directory`] needs to verify a node and its catalog.
#[derive(Clone)]
pub struct JoinOptions {
    /// The address that the node will advertise. It must not listen there yet.
    pub address: String,
    /// Identifies the node's secret without revealing it.
    pub secret_fingerprint: String,
    /// If this equals `secret_fingerprint`, the node's secret becomes the cluster's.
    pub replacement_fingerprint: Option<String>,
    /// The ID of the one rollback that the operator accepts.
    pub accepted_rollback_id: Option<u64>,
    /// The ID of the one start for which the operator declares the absent coordinators lost.
    pub lost_coordinators_id: Option<u64>,
    /// Reaches the other nodes.
    pub peers: Arc<dyn PeerClient>,
    /// The cluster's store, if it has one.
    pub store: Option<Arc<dyn EvidenceStore>>,
}

/// The identity of an open data directory. Keep it for the life of the process: until its last
/// clone is dropped it locks the directory, verifies the catalog and stores evidence of its history.
#[derive(Clone)]
pub struct NodeIdentity {
    /// The cluster that the directory belongs to.
    pub cluster_id: ClusterId,
    /// The ID that was drawn when the directory was first opened.
    pub node_id: NodeId,
    was_directory_empty: bool,
    witness: Arc<Witness>,
    _task: SharedTask,
    _lock: Arc<File>,
}

impl NodeIdentity {
    /// Returns when the catalog turns out to be replaced or rolled back, the cluster's secret is
    /// replaced, or another process takes this node ID. Every catalog call fails from then on, and
    /// the node should exit with the returned error.
    pub async fn wait_for_catalog_mismatch(&self) -> Error {
        self.witness.failure.wait().await.clone()
    }

    /// Makes the nodes of earlier releases exit, and refuse to start. Call it once this node's
    /// settings are accepted, and before it becomes a member.
    pub async fn exclude_earlier_releases(&self) -> Result<()> {
        self.witness.upgrade_state().await
    }

    /// Returns the ID of the catalog's history, or `None` if no rollback was ever accepted.
    pub fn get_history_id(&self) -> Option<u64> {
        Some(self.witness.state.history_id).filter(|&id| id != INITIAL_HISTORY_ID)
    }

    /// Returns the ID for this process's node token, which a [`CallerVerifier`] accepts.
    pub fn get_token_id(&self) -> TokenId {
        callers::create_token_id(self.node_id, self.witness.record.process_id)
    }

    /// Returns a function that reports what this node has observed of the catalog.
    pub fn get_evidence_source(&self) -> impl Fn() -> Evidence + Send + Sync + use<> {
        let witness = self.witness.clone();
        move || witness.get_evidence()
    }

    /// Returns a function that answers [`PeerClient::get_observation`].
    pub fn get_observation_source(&self) -> impl Fn() -> Option<Evidence> + Send + Sync + use<> {
        let witness = self.witness.clone();
        move || witness.observation.get_evidence()
    }

    /// Refuses a [deferred](EvidenceStore::is_deferred) store that has another history.
    pub async fn verify_store(&self, options: &JoinOptions) -> Result<()> {
        let Some(store) = &options.store else { return Ok(()) };
        // Only a start accepts a rollback.
        let options = &JoinOptions { accepted_rollback_id: None, ..options.clone() };
        let (verifier, node_id) = (&self.witness.verifier, self.node_id);
        let admission =
            Admission { verifier, options, node_id, local_evidence: None, observed_evidence: None };
        admission.check_store(&**store).await.map(drop)
    }

    /// Claims `store` for the catalog's incarnation, or refuses the catalog if a later one has. The
    /// caller has verified that it is the cluster's. Call it on coordinators, before they write files.
    pub async fn claim_store(&self, store: &dyn EvidenceStore) -> Result<()> {
        self.witness.verifier.claim_store(store, self.node_id).await
    }

    /// Claims `store` unless it is deferred, and copies the evidence of this and every later
    /// checkpoint to it. See [`Self::claim_store`].
    pub async fn attach_store(&self, store: Arc<dyn EvidenceStore>) -> Result<()> {
        if !store.is_deferred() {
            self.claim_store(&*store).await?;
        }
        let _ = self.witness.store.set(store);
        // A full store must not keep a node from deleting files.
        if let Err(error) = self.write_checkpoint().await {
            tracing::warn!(%error, "cannot write the first checkpoint to the store");
        } else if self.get_history_id().is_some() {
            let deletion = Transaction::new([], [Operation::delete(ACCEPTED_STORE_KEY)]);
            if let Err(error) = self.witness.catalog.transact_idempotent(deletion).await {
                tracing::warn!(%error, "cannot record that the store has the accepted history");
            }
        }
        Ok(())
    }

    /// Makes the evidence cover every write so far. Call it on shutdown.
    pub async fn write_checkpoint(&self) -> Result<()> {
        self.witness.write_checkpoint().await.map(drop)
    }

    /// Stores the highest revision seen, without a call to the catalog.
    pub async fn persist_revision(&self) {
        self.witness.persist_evidence().await;
    }
}

impl Catalog {
    /// Returns the revision at which the cluster's secret was last replaced, or 0. A key that was
    /// last written before that revision comes from a node with a replaced secret.
    pub async fn read_secret_revision(&self) -> Result<Revision> {
        let entries = self.list(RETIRED_SECRET_PREFIX).await?.entries;
        Ok(entries.iter().map(|entry| entry.create_revision).max().unwrap_or(0))
    }

    /// Returns a condition that fails once this node must exit because the cluster's secret or
    /// history has changed, or `None` if this handle belongs to no node.
    pub(crate) fn get_state_guard(&self) -> Option<Compare> {
        self.find_guard_compare(STATE_KEY)
    }
}

/// Creates or opens the data directory `path`, and locks it against other processes.
///
/// The first node of a new catalog draws the cluster ID and records the secret. Any other node is
/// refused if it has another cluster ID or secret, if it is already running, or if the catalog was
/// rolled back. Call this before anything else writes to `catalog`.
pub async fn open_data_directory(
    path: &Path,
    catalog: &Catalog,
    options: &JoinOptions,
) -> Result<NodeIdentity> {
    let result = open_identity(path.to_owned(), catalog.clone(), options).await;
    result.map_err(|error| error.with_context(format!("data directory '{}'", path.display())))
}

async fn open_identity(
    path: PathBuf,
    catalog: Catalog,
    options: &JoinOptions,
) -> Result<NodeIdentity> {
    let (lock, stored, local_evidence, observed_evidence, path) = run_blocking(move || {
        let (lock, stored) = (lock_directory(&path)?, read_identity(&path)?);
        let evidence = stored.map(|stored| load_evidence(&path, stored)).transpose()?.flatten();
        let observed_evidence = load_observed_evidence(&path, evidence)?;
        Ok((lock, stored, evidence, observed_evidence, path))
    })
    .await?;
    let identity = match stored {
        Some(stored) => stored,
        None => StoredIdentity::new(get_or_create_cluster_id(&catalog).await?, NodeId::generate()),
    };
    let StoredIdentity { cluster_id, node_id, .. } = identity;
    let verifier = Verifier {
        catalog: catalog.create_unchecked_handle(),
        cluster_id,
        secret_fingerprint: options.secret_fingerprint.clone(),
    };
    let admission =
        Admission { verifier: &verifier, options, node_id, local_evidence, observed_evidence };
    // A copy of a running node, or a node with another secret, must not record a rollback.
    admission.check_not_running().await?;
    verifier.catalog.read_format_level().await?;
    check_no_earlier_members(&verifier.catalog, cluster_id).await?;
    admission.check_state().await?;
    let (log_offset, restore_id) = restore::detect_restore(&verifier.catalog).await?;
    admission.check_history(restore_id).await?;
    if let Some(log_offset) = log_offset {
        catalog.require_log_offset(log_offset);
    }
    if stored.is_none() {
        let path = path.clone();
        let write =
            run_blocking(move || write_identity(&path, &identity).map_err(Error::unavailable));
        write.await.map_err(|error| error.with_context("cannot write the node's identity"))?;
    }
    upgrade_compared_values(&verifier.catalog, cluster_id).await?;
    let (CatalogView { state, is_state_outdated, .. }, record, checkpoint) =
        admission.register_witness().await?;
    let evidence = Evidence {
        cluster_id,
        node_id,
        history_id: state.history_id,
        checkpoint,
        highest_revision: checkpoint.revision,
        has_seen_rollback: false,
    };
    let witness = Arc::new(Witness {
        catalog,
        verifier,
        path,
        state,
        is_state_outdated: is_state_outdated.into(),
        record,
        evidence: Mutex::new(evidence),
        observation: Observation::default(),
        disk_lock: Mutex::default(),
        store: SetOnce::new(),
        failure: SetOnce::new(),
    });
    witness.catalog.observe_revision(checkpoint.revision);
    witness.catalog.read_format_level().await?;
    witness.catalog.set_guard(|| witness.create_guard());
    witness.persist_evidence().await;
    let work = witness.catalog.subscribe_to_evidence_work(witness.create_checkpoint_put());
    let _task = spawn_shared_task(witness.clone().run(work));
    let (was_directory_empty, _lock) = (local_evidence.is_none(), Arc::new(lock));
    Ok(NodeIdentity { cluster_id, node_id, was_directory_empty, witness, _task, _lock })
}

/// Returns `None` if the node has never been admitted.
fn load_evidence(path: &Path, identity: StoredIdentity) -> Result<Option<Evidence>> {
    let StoredIdentity { cluster_id, node_id, highest_revision, .. } = identity;
    let revision_evidence = (highest_revision > 0).then_some(Evidence {
        cluster_id,
        node_id,
        history_id: INITIAL_HISTORY_ID,
        checkpoint: Checkpoint::default(),
        highest_revision,
        has_seen_rollback: false,
    });
    Ok(read_evidence(path, node_id).map_err(Error::unavailable)?.or(revision_evidence))
}

/// Returns the last checkpoint that the node has observed in the history of its `own_evidence`, unless
/// that covers it.
fn load_observed_evidence(path: &Path, own_evidence: Option<Evidence>) -> Result<Option<Evidence>> {
    let Some(own) = own_evidence else { return Ok(None) };
    let mut candidates = read_observed_evidence(path).map_err(Error::unavailable)?;
    candidates.retain(|evidence| {
        (evidence.cluster_id, evidence.history_id) == (own.cluster_id, own.history_id)
            && evidence.checkpoint.revision > own.checkpoint.revision
    });
    Ok(candidates.into_iter().max_by_key(|evidence| evidence.checkpoint.revision))
}

/// Returns `None` until the cluster's first node has started.
pub async fn read_cluster_id(catalog: &Catalog) -> Result<Option<ClusterId>> {
    catalog.get_in_background(CLUSTER_ID_KEY).await?.as_ref().map(decode_cluster_id).transpose()
}

async fn get_or_create_cluster_id(catalog: &Catalog) -> Result<ClusterId> {
    if let Some(cluster_id) = read_cluster_id(catalog).await? {
        return Ok(cluster_id);
    }
    let cluster_id = ClusterId::generate();
    let put = Operation::put(CLUSTER_ID_KEY, encode_cluster_id(cluster_id));
    let transaction = Transaction::new(
        [Compare::absent(CLUSTER_ID_KEY)],
        [put, FormatLevel::NEWEST.create_put()],
    )
    .with_failure([Operation::get(CLUSTER_ID_KEY)]);
    let result = catalog.transact_idempotent(transaction).await?;
    result.get_entry(0).map_or(Ok(cluster_id), decode_cluster_id)
}

fn lock_directory(path: &Path) -> Result<File> {
    let file = fs::create_dir_all(path)
        .and_then(|()| File::create(path.join(LOCK_FILE_NAME)))
        .map_err(Error::invalid_argument)?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(Error::conflict("it is in use by another process")),
        Err(error) => Err(Error::unavailable(format!("cannot lock {LOCK_FILE_NAME}: {error}"))),
    }
}
