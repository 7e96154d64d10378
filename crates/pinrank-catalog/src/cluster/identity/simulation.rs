//! Seeded histories of writes, backups, rollbacks, crashes, partitions and fresh nodes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use pinrank_core::ErrorCode;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use super::*;
use crate::backend::{Backend, CallError, CallResult, Request, Response};
use crate::local::{DurableState, LocalBackend};
use crate::{
    KeyRange, KeyValue, Membership, NodeInfo, RangeResult, Revision, Roles, WatchStream,
    encode_value,
};

const NODE_COUNT: usize = 3;
const DATA_KEY: &str = "data";
/// Longer than the member TTL.
const OUTAGE: Duration = Duration::from_secs(4);

/// One node's connection to whichever catalog is current.
struct Link {
    server: Arc<Mutex<LocalBackend>>,
    is_partitioned: AtomicBool,
}

impl Link {
    fn connect(&self) -> CallResult<LocalBackend> {
        if self.is_partitioned.load(Ordering::Relaxed) {
            return Err(CallError::NotApplied("partitioned".into()));
        }
        Ok(self.server.lock().clone())
    }
}

#[async_trait]
impl Backend for Link {
    async fn call(&self, request: &Request) -> CallResult<Response> {
        self.connect()?.call(request).await
    }

    /// Ends each second, so that the watch moves to a restored catalog.
    async fn watch(&self, range: &KeyRange, from_revision: Revision) -> CallResult<WatchStream> {
        let updates = self.connect()?.watch(range, from_revision).await?;
        Ok(Box::pin(futures::StreamExt::take_until(updates, sleep(Duration::from_secs(1)))))
    }
}

struct RunningNode {
    catalog: Catalog,
    identity: NodeIdentity,
    link: Arc<Link>,
    _membership: Membership,
}

/// The running nodes by address, and the store's evidence.
#[derive(Default)]
struct Environment {
    nodes: Mutex<BTreeMap<String, RunningNode>>,
    stored_evidence: Mutex<Option<Evidence>>,
}

#[async_trait]
impl PeerClient for Environment {
    async fn get_evidence(&self, address: &str) -> Result<Evidence> {
        let evidence =
            self.nodes.lock().get(address).map(|node| node.identity.witness.get_evidence());
        evidence.ok_or_else(|| Error::unavailable("connection refused"))
    }
}

#[async_trait]
impl EvidenceStore for Environment {
    async fn read_evidence(&self) -> Result<Option<Evidence>> {
        Ok(*self.stored_evidence.lock())
    }

    async fn write_evidence(&self, evidence: &Evidence) -> Result<()> {
        *self.stored_evidence.lock() = Some(*evidence);
        Ok(())
    }
}

struct Cluster {
    server: Arc<Mutex<LocalBackend>>,
    environment: Arc<Environment>,
    directory: TempDir,
    options: JoinOptions,
    /// Whether a start waits for the other nodes, as for coordinators.
    registers_nodes: bool,
}

impl Cluster {
    fn new(has_store: bool) -> Self {
        let environment = Arc::<Environment>::default();
        let options = JoinOptions {
            address: String::new(),
            secret_fingerprint: "first".into(),
            replacement_fingerprint: None,
            accepted_rollback_id: None,
            lost_coordinators_id: None,
            peers: environment.clone(),
            store: has_store.then(|| environment.clone() as _),
        };
        let server = Arc::new(Mutex::new(LocalBackend::in_memory()));
        Self {
            server,
            environment,
            directory: tempfile::tempdir().unwrap(),
            options,
            registers_nodes: false,
        }
    }

    fn connect(&self) -> (Catalog, Arc<Link>) {
        let link = Arc::new(Link { server: self.server.clone(), is_partitioned: false.into() });
        (Catalog::from_backend(link.clone(), 0), link)
    }

    fn get_path(&self, index: usize) -> PathBuf {
        self.directory.path().join(index.to_string())
    }

    async fn start_node(&self, index: usize) -> Result<()> {
        let ((catalog, link), address) = (self.connect(), index.to_string());
        let options = JoinOptions { address: address.clone(), ..self.options.clone() };
        let identity = open_data_directory(&self.get_path(index), &catalog, &options).await?;
        identity.exclude_earlier_releases().await?;
        let node = NodeInfo {
            id: identity.node_id,
            address: address.clone(),
            http_url: String::new(),
            roles: Roles::ALL,
            search_group: None,
            zone: None,
        };
        let _membership = Membership::join(catalog.clone(), node.clone()).await?;
        if self.registers_nodes {
            identity.register_node(&node).await?;
        }
        if let Some(store) = options.store {
            identity.attach_store(store).await;
        }
        let node = RunningNode { catalog, identity, link, _membership };
        self.environment.nodes.lock().insert(address, node);
        Ok(())
    }

    /// Simulated time advances only once the node's last disk write has ended.
    async fn kill_node(&self, index: usize) {
        self.environment.nodes.lock().remove(&index.to_string());
        sleep(Duration::from_millis(1)).await;
    }

    fn map_node<T>(&self, index: usize, map: impl FnOnce(&RunningNode) -> T) -> Option<T> {
        self.environment.nodes.lock().get(&index.to_string()).map(map)
    }

    fn set_partitioned(&self, index: usize, is_partitioned: bool) {
        self.map_node(index, |node| {
            node.link.is_partitioned.store(is_partitioned, Ordering::Relaxed)
        });
    }

    async fn wait_for_exit(&self, index: usize) -> Error {
        let identity = self.map_node(index, |node| node.identity.clone()).unwrap();
        let exit = timeout(Duration::from_secs(60), identity.wait_for_catalog_mismatch());
        exit.await.expect("the node must exit")
    }

    async fn create_backup(&self) -> RangeResult {
        self.connect().0.list("").await.unwrap()
    }

    /// Restores `backup` without its leased keys, and then raises its revision by `write_count`.
    async fn restore_backup(&self, backup: &RangeResult, write_count: usize) {
        let mut entries =
            Vec::from_iter(backup.entries.iter().filter(|entry| entry.lease.is_none()).cloned());
        // The other values are restored as builds without checksums stored them.
        for entry in entries.iter_mut().filter(|entry| crate::is_record(&entry.value)) {
            entry.value = crate::client::encode_stored_value(&entry.key, &entry.value);
        }
        let revision = backup.revision;
        let state = DurableState { revision, last_lease_id: 1 << 40, leases: Vec::new(), entries };
        let backend = LocalBackend::new(state, None);
        let catalog = Catalog::from_backend(Arc::new(backend.clone()), 0);
        for _ in 0..write_count {
            catalog.put("cluster/unrelated", "").await.unwrap();
        }
        *self.server.lock() = backend;
    }

    async fn write_value(&self, index: usize, value: u64) {
        let catalog = self.map_node(index, |node| node.catalog.clone()).unwrap();
        catalog.put(DATA_KEY, encode_value(&value)).await.unwrap();
    }

    /// Returns the value that node `index` serves, or `None` if it is down or fails.
    async fn read_value(&self, index: usize) -> Option<u64> {
        let entry = self.map_node(index, |node| node.catalog.clone())?.get(DATA_KEY).await.ok()?;
        Some(entry.map_or(0, |entry| entry.decode().unwrap()))
    }
}

fn parse_rollback_id(error: &Error) -> u64 {
    error.message.rsplit_once("--accept-rollback=").expect(&error.message).1.parse().unwrap()
}

/// Runs rounds of ordinary faults, each of which ends with a rollback and its acceptance.
async fn run_history(seed: u64) {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::new(seed.is_multiple_of(2));
    let (mut value, mut backups) = (0, Vec::new());
    for round_index in 0..2 {
        let context = format!("seed {seed}, round {round_index}");
        // Without a rollback, no restart or fresh node is refused.
        for index in round_index..NODE_COUNT {
            cluster.start_node(index).await.expect(&context);
        }
        for _ in 0..3 {
            let index = random.random_range(0..NODE_COUNT);
            cluster.kill_node(index).await;
            if random.random_bool(0.3) {
                fs::remove_dir_all(cluster.get_path(index)).unwrap();
            }
            cluster.start_node(index).await.expect(&context);
            backups.push((cluster.create_backup().await, value));
            value += 1;
            cluster.write_value(index, value).await;
        }
        // Every node writes an idle checkpoint, and then crashes or loses its connection.
        sleep(Duration::from_secs(11)).await;
        for index in 0..NODE_COUNT {
            cluster.set_partitioned(index, true);
            if random.random() {
                cluster.kill_node(index).await;
            }
        }
        sleep(OUTAGE).await;
        let (backup, backup_value) = &backups[random.random_range(0..backups.len())];
        cluster.restore_backup(backup, [0, 3, 100][random.random_range(0..3)]).await;

        // Node 0 keeps its directory unless the store has evidence.
        let first_erasable_index = usize::from(cluster.options.store.is_none());
        for _ in 0..10 {
            let index = random.random_range(0..NODE_COUNT);
            match random.random_range(0..4) {
                0 => cluster.set_partitioned(index, false),
                1 => cluster.restore_backup(backup, 100).await,
                action => {
                    cluster.kill_node(index).await;
                    if action == 2 && index >= first_erasable_index {
                        fs::remove_dir_all(cluster.get_path(index)).unwrap();
                    }
                    let outcome = cluster.start_node(index).await;
                    assert!(outcome.is_err(), "{context}: node {index} started on a backup");
                }
            }
            let served_value = cluster.read_value(index).await;
            assert_eq!(served_value, None, "{context}: node {index} served a backup");
        }

        for index in 0..NODE_COUNT {
            cluster.kill_node(index).await;
        }
        let error = cluster.start_node(0).await.expect_err(&context);
        assert_eq!(error.code, ErrorCode::DataCorrupted, "{context}: {error}");
        // The option stays in place, and must not accept the next round's rollback.
        cluster.options.accepted_rollback_id = Some(parse_rollback_id(&error));
        cluster.start_node(0).await.expect(&context);
        assert_eq!(cluster.read_value(0).await, Some(*backup_value), "{context}");
        value = *backup_value;
    }
}

#[tokio::test(start_paused = true)]
async fn no_node_serves_a_rolled_back_catalog_until_it_is_accepted() {
    for seed in 0..24 {
        run_history(seed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_without_evidence_stops_when_another_disproves_the_catalog() {
    let cluster = Cluster::new(false);
    cluster.start_node(0).await.unwrap();
    cluster.start_node(1).await.unwrap();
    cluster.kill_node(1).await;
    let backup = cluster.create_backup().await;
    cluster.write_value(0, 1).await;
    sleep(Duration::from_secs(1)).await;
    cluster.kill_node(0).await;
    cluster.restore_backup(&backup, 100).await;
    cluster.start_node(1).await.unwrap();
    let rollback_id = parse_rollback_id(&cluster.start_node(0).await.unwrap_err());
    assert_eq!(parse_rollback_id(&cluster.wait_for_exit(1).await), rollback_id);
}

/// Returns a cluster of `node_count` running coordinators.
async fn start_coordinators(has_store: bool, node_count: usize) -> Cluster {
    let cluster = Cluster { registers_nodes: true, ..Cluster::new(has_store) };
    for index in 0..node_count {
        cluster.start_node(index).await.unwrap();
    }
    cluster
}

/// Kills `indexes`, and then starts them at the same time.
async fn restart_nodes(cluster: &Cluster, indexes: Range<usize>) -> Vec<Result<()>> {
    for index in indexes.clone() {
        cluster.kill_node(index).await;
    }
    join_all(indexes.map(|index| cluster.start_node(index))).await
}

/// A copy of the catalog's files shows no restore, and only the node that is down has the evidence.
#[tokio::test(start_paused = true)]
async fn a_node_that_was_down_since_before_a_backup_does_not_serve_it() {
    for has_store in [false, true] {
        let cluster = start_coordinators(has_store, 2).await;
        // The backup has the confirmations of this start.
        assert_eq!(restart_nodes(&cluster, 0..2).await, [Ok(()), Ok(())]);
        cluster.kill_node(1).await;
        let backup = cluster.create_backup().await;
        let stored_evidence = *cluster.environment.stored_evidence.lock();
        cluster.write_value(0, 1).await;
        cluster.map_node(0, |node| node.catalog.clone()).unwrap().wait_for_evidence().await;
        cluster.kill_node(0).await;
        cluster.restore_backup(&backup, 0).await;
        *cluster.environment.stored_evidence.lock() = stored_evidence;
        assert!(cluster.start_node(1).await.unwrap_err().message.contains("including 0"));
        for outcome in restart_nodes(&cluster, 0..2).await {
            assert!(outcome.unwrap_err().message.contains("was rolled back"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_coordinator_stops_only_a_start_without_any_running_node() {
    for has_store in [false, true] {
        let mut cluster = start_coordinators(has_store, 3).await;
        cluster.kill_node(2).await;
        for index in 0..2 {
            assert_eq!(restart_nodes(&cluster, index..index + 1).await, [Ok(())]);
        }
        let error = restart_nodes(&cluster, 0..2).await.remove(0).unwrap_err();
        let (_, override_id) = error.message.rsplit_once("--lost-coordinators=").unwrap();
        cluster.options.lost_coordinators_id = Some(override_id.parse().unwrap());
        for index in 0..2 {
            cluster.start_node(index).await.unwrap();
        }
        assert_eq!(restart_nodes(&cluster, 0..2).await, [Ok(()), Ok(())]);
        // The option stays in place, and must not cover a coordinator that has returned.
        cluster.start_node(2).await.unwrap();
        cluster.kill_node(2).await;
        assert!(restart_nodes(&cluster, 0..2).await.iter().all(Result::is_err));

        // An empty directory at its address replaces the coordinator.
        fs::remove_dir_all(cluster.get_path(2)).unwrap();
        for _ in 0..2 {
            assert_eq!(restart_nodes(&cluster, 0..3).await, [Ok(()), Ok(()), Ok(())]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_directory_at_the_address_of_a_coordinator_does_not_replace_it() {
    let cluster = start_coordinators(false, 2).await;
    cluster.kill_node(1).await;
    let backup = cluster.create_backup().await;
    cluster.write_value(0, 1).await;
    cluster.map_node(0, |node| node.catalog.clone()).unwrap().wait_for_evidence().await;
    cluster.kill_node(0).await;
    cluster.restore_backup(&backup, 0).await;
    // A node's address is the name of its directory.
    fs::rename(cluster.get_path(0), cluster.get_path(2)).unwrap();
    fs::rename(cluster.get_path(1), cluster.get_path(0)).unwrap();
    cluster.start_node(0).await.expect_err("node 1 served a backup");
    let error = confirm_stopped_directory(cluster.get_path(2), &cluster.connect().0).await;
    assert_eq!(error.unwrap_err().code, ErrorCode::DataCorrupted);
}

#[tokio::test(start_paused = true)]
async fn an_old_directory_that_took_an_address_before_a_backup_waits_for_its_former_holder() {
    let cluster = start_coordinators(false, 2).await;
    cluster.kill_node(0).await;
    fs::rename(cluster.get_path(0), cluster.get_path(9)).unwrap();
    // A third node keeps the cluster running while the second moves to the address of the first.
    cluster.start_node(2).await.unwrap();
    cluster.kill_node(1).await;
    fs::rename(cluster.get_path(1), cluster.get_path(0)).unwrap();
    sleep(2 * OUTAGE).await;
    cluster.start_node(0).await.unwrap();
    for index in [0, 2] {
        cluster.kill_node(index).await;
    }
    let backup = cluster.create_backup().await;
    cluster.restore_backup(&backup, 0).await;
    for outcome in join_all([0, 2].map(|index| cluster.start_node(index))).await {
        assert!(outcome.unwrap_err().message.contains("(1 in all, including 0)"));
    }
    let outcomes = join_all([0, 2, 9].map(|index| cluster.start_node(index))).await;
    assert_eq!(outcomes, [Ok(()), Ok(()), Ok(())]);
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_confirms_a_start_from_a_new_address() {
    let cluster = start_coordinators(false, 2).await;
    for index in 0..2 {
        cluster.kill_node(index).await;
    }
    fs::rename(cluster.get_path(0), cluster.get_path(2)).unwrap();
    sleep(2 * OUTAGE).await;
    assert_eq!(restart_nodes(&cluster, 1..3).await, [Ok(()), Ok(())]);
}

#[tokio::test(start_paused = true)]
async fn a_waiting_node_does_not_join_a_history_that_another_has_accepted_meanwhile() {
    let cluster = start_coordinators(false, 2).await;
    for index in 0..2 {
        cluster.kill_node(index).await;
    }
    let rollback_id = parse_rollback_id(&cluster.start_node(2).await.unwrap_err());
    let mut other_cluster = Cluster::new(false);
    other_cluster.options.accepted_rollback_id = Some(rollback_id);
    other_cluster.server = cluster.server.clone();
    other_cluster.environment = cluster.environment.clone();
    let accept_rollback = async {
        sleep(Duration::from_millis(500)).await;
        other_cluster.start_node(2).await.unwrap();
    };
    let (outcome, ()) = tokio::join!(cluster.start_node(0), accept_rollback);
    assert_eq!(parse_rollback_id(&outcome.unwrap_err()), rollback_id);
}

#[tokio::test(start_paused = true)]
async fn each_directory_of_an_abandoned_history_needs_its_own_acceptance() {
    let original = start_coordinators(false, 2).await;
    let mut copy = copy_cluster(&original).await;
    original.write_value(0, 1).await;
    sleep(Duration::from_secs(2)).await;
    let rollback_id = parse_rollback_id(&copy.start_node(2).await.unwrap_err());
    copy.options.accepted_rollback_id = Some(rollback_id);
    copy.start_node(2).await.unwrap();
    for index in 0..2 {
        original.kill_node(index).await;
    }
    fs::rename(original.get_path(0), copy.get_path(0)).unwrap();
    copy.options =
        JoinOptions { peers: copy.environment.clone(), accepted_rollback_id: None, ..copy.options };
    assert_eq!(parse_rollback_id(&copy.start_node(0).await.unwrap_err()), rollback_id);
    copy.options.accepted_rollback_id = Some(rollback_id);
    copy.start_node(0).await.unwrap();
    assert_eq!(copy.read_value(0).await, Some(0));
}

#[tokio::test(start_paused = true)]
async fn requested_evidence_covers_the_last_write_of_another_node() {
    let cluster = Cluster::new(false);
    for index in 0..2 {
        cluster.start_node(index).await.unwrap();
    }
    let backup = cluster.create_backup().await;
    cluster.write_value(1, 1).await;
    cluster.map_node(0, |node| node.catalog.clone()).unwrap().wait_for_evidence().await;
    for index in 0..2 {
        cluster.kill_node(index).await;
    }
    cluster.restore_backup(&backup, 100).await;
    assert_eq!(cluster.start_node(0).await.unwrap_err().code, ErrorCode::DataCorrupted);
}

#[tokio::test(start_paused = true)]
async fn a_commit_is_its_own_checkpoint() {
    let cluster = Cluster::new(false);
    cluster.start_node(0).await.unwrap();
    // The next periodic checkpoint is a second away.
    cluster.write_value(0, 1).await;
    sleep(Duration::from_millis(100)).await;
    let backup = cluster.create_backup().await;
    let catalog = cluster.map_node(0, |node| node.catalog.clone()).unwrap();
    let commit = Transaction::new([], [Operation::put(DATA_KEY, encode_value(&2_u64))]);
    let revision = catalog.commit_with_checkpoint(commit).await.unwrap().revision;
    catalog.wait_for_commit_evidence().await;
    assert_eq!(catalog.get_revision().await, Ok(revision));
    cluster.kill_node(0).await;
    cluster.restore_backup(&backup, 100).await;
    assert_eq!(cluster.start_node(0).await.unwrap_err().code, ErrorCode::DataCorrupted);
}

#[tokio::test(start_paused = true)]
async fn a_backup_with_a_raised_revision_is_refused_behind_a_proxy() {
    let cluster = Cluster::new(false);
    cluster.start_node(0).await.unwrap();
    let backup = cluster.create_backup().await;
    cluster.write_value(0, 1).await;
    sleep(Duration::from_millis(100)).await;
    cluster.restore_backup(&RangeResult { revision: 1 << 30, ..backup }, 0).await;
    assert_eq!(cluster.read_value(0).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_cluster_without_any_directory_waits_for_the_operator() {
    let mut cluster = Cluster::new(false);
    cluster.start_node(0).await.unwrap();
    cluster.kill_node(0).await;
    let error = cluster.start_node(1).await.unwrap_err();
    assert!(error.is_retryable(), "{error}");
    cluster.options.accepted_rollback_id = Some(parse_rollback_id(&error));
    cluster.start_node(1).await.unwrap();
    cluster.start_node(2).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_copied_directory_is_refused_or_stops_its_unreachable_original() {
    let cluster = Cluster::new(false);
    cluster.start_node(0).await.unwrap();
    fs::create_dir(cluster.get_path(1)).unwrap();
    for entry in fs::read_dir(cluster.get_path(0)).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), cluster.get_path(1).join(entry.file_name())).unwrap();
    }
    assert!(cluster.start_node(1).await.unwrap_err().message.contains("is running at 0"));

    let original = cluster.environment.nodes.lock().remove("0").unwrap();
    assert!(cluster.start_node(1).await.unwrap_err().is_retryable());
    original.link.is_partitioned.store(true, Ordering::Relaxed);
    sleep(OUTAGE).await;
    cluster.start_node(1).await.unwrap();
    original.link.is_partitioned.store(false, Ordering::Relaxed);
    original.catalog.put(DATA_KEY, encode_value(&1u64)).await.unwrap_err();
    assert!(original.identity.wait_for_catalog_mismatch().await.message.contains("on a copy"));
    assert_eq!(cluster.read_value(1).await, Some(0));
}

#[tokio::test(start_paused = true)]
async fn another_secret_is_refused_unless_it_replaces_the_first() {
    let mut cluster = Cluster::new(false);
    cluster.start_node(0).await.unwrap();
    cluster.start_node(1).await.unwrap();
    cluster.kill_node(1).await;
    cluster.options.secret_fingerprint = "second".into();
    cluster.options.replacement_fingerprint = Some("third".into());
    let error = cluster.start_node(1).await.unwrap_err();
    assert!(error.message.contains("--replace-secret=second"), "{error}");
    assert_eq!(cluster.read_value(0).await, Some(0));

    cluster.options.replacement_fingerprint = Some("second".into());
    cluster.start_node(1).await.unwrap();
    assert!(cluster.wait_for_exit(0).await.message.contains("--secret-file"));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_not_seen_the_replacement_of_its_secret_grants_no_lease() {
    let mut cluster = Cluster::new(true);
    cluster.start_node(0).await.unwrap();
    let (catalog, observer) = (cluster.connect().0, cluster.connect().0);
    // Unlike the node's own handle, this one has no watch that reports the replacement.
    catalog.set_guard(cluster.map_node(0, |node| node.identity.witness.create_guard()).unwrap());
    let clock = crate::ClusterClock::start(observer.clone()).await.unwrap();
    let lease_id = pinrank_core::LeaseId::generate();
    let timer = crate::ExpiryTimer::new(catalog, clock, lease_id, OUTAGE, vec![DATA_KEY.into()]);
    let grant = Transaction::new([], [Operation::put(DATA_KEY, "")]);
    assert_eq!(timer.create_keys(grant.clone()).await, Ok(true));
    timer.delete_keys().await.unwrap();

    cluster.options.secret_fingerprint = "second".into();
    cluster.options.replacement_fingerprint = Some("second".into());
    cluster.start_node(1).await.unwrap();
    assert_ne!(timer.create_keys(grant).await, Ok(true));
    assert_eq!(observer.get(DATA_KEY).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn a_replaced_secret_does_not_return_with_its_former_option() {
    let mut cluster = Cluster::new(true);
    let mut restart_with_secret = async |index, fingerprint: &str| {
        cluster.options.secret_fingerprint = fingerprint.into();
        cluster.options.replacement_fingerprint = Some(fingerprint.into());
        cluster.kill_node(index).await;
        cluster.start_node(index).await
    };
    for fingerprint in ["first", "second", "third", "third"] {
        restart_with_secret(0, fingerprint).await.unwrap();
    }
    for fingerprint in ["first", "second"] {
        let error = restart_with_secret(1, fingerprint).await.unwrap_err();
        assert!(error.message.contains("was replaced"), "{error}");
    }
    sleep(OUTAGE).await;
    assert_eq!(cluster.read_value(0).await, Some(0));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_seen_a_backup_returns_to_the_current_catalog() {
    for has_later_checkpoint in [true, false] {
        let cluster = Cluster::new(false);
        cluster.start_node(0).await.unwrap();
        cluster.write_value(0, 1).await;
        sleep(Duration::from_secs(2)).await;
        let backup = cluster.create_backup().await;
        let catalog = cluster.map_node(0, |node| node.catalog.clone()).unwrap();
        let key = if has_later_checkpoint { "later" } else { "cluster/later" };
        catalog.put(key, "").await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let current_server = cluster.server.lock().clone();
        cluster.restore_backup(&backup, 0).await;
        assert_eq!(cluster.read_value(0).await, None);
        let rollback_id = parse_rollback_id(&cluster.wait_for_exit(0).await);
        cluster.kill_node(0).await;
        assert_eq!(parse_rollback_id(&cluster.start_node(0).await.unwrap_err()), rollback_id);

        *cluster.server.lock() = current_server;
        cluster.start_node(0).await.unwrap();
        assert_eq!(cluster.read_value(0).await, Some(1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_directory_of_release_0_1_0_keeps_its_identity_and_its_revision() {
    let cluster = Cluster::new(false);
    let catalog = cluster.connect().0;
    let cluster_id = get_or_create_cluster_id(&catalog).await.unwrap();
    let revision = catalog.get_revision().await.unwrap();
    for (index, highest_revision) in [revision, revision + 100].into_iter().enumerate() {
        let identity = StoredIdentity::new(cluster_id, NodeId::generate());
        let path = cluster.get_path(index);
        fs::create_dir(&path).unwrap();
        write_identity(&path, &StoredIdentity { highest_revision, ..identity }).unwrap();
        let outcome = cluster.start_node(index).await;
        assert_eq!(outcome.is_ok(), index == 0, "{outcome:?}");
        let node_id = cluster.map_node(index, |node| node.identity.node_id);
        assert_eq!(node_id, outcome.ok().map(|()| identity.node_id));
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_start_after_an_upgrade_excludes_earlier_releases() {
    use super::evidence::ClusterState;
    use super::verifier::STATE_KEY;

    let cluster = Cluster::new(false);
    let catalog = cluster.connect().0;
    write_earlier_state(&catalog).await;
    cluster.start_node(0).await.unwrap();
    sleep(Duration::from_secs(11)).await;
    assert_eq!(cluster.read_value(0).await, Some(0));
    // This is how those releases read the state.
    let outcome = catalog.get(STATE_KEY).await.unwrap().unwrap().decode::<ClusterState>();
    assert!(outcome.is_err_and(|error| error.message.contains("format version 2")));
}

/// Stores the state of a new cluster as earlier releases do, and returns its entry.
async fn write_earlier_state(catalog: &Catalog) -> Option<KeyValue> {
    let state = encode_value(&evidence::ClusterState::new("first".into()));
    catalog.put(verifier::STATE_KEY, state).await.unwrap();
    catalog.get(verifier::STATE_KEY).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_refused_after_its_admission_keeps_the_state_of_an_earlier_release() {
    let cluster = Cluster::new(false);
    let catalog = cluster.connect().0;
    let expected = write_earlier_state(&catalog).await;
    let path = cluster.get_path(0);
    let _identity = open_data_directory(&path, &catalog, &cluster.options).await.unwrap();
    // The verification of a store can outlast the interval of the checkpoints.
    sleep(Duration::from_secs(30)).await;
    assert_eq!(catalog.get(verifier::STATE_KEY).await, Ok(expected));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_starts_during_an_upgrade_is_refused_only_if_the_state_has_changed() {
    for secret in ["first", "second"] {
        let mut cluster = Cluster::new(true);
        let (catalog, path) = (cluster.connect().0, cluster.get_path(0));
        write_earlier_state(&catalog).await;
        let identity = open_data_directory(&path, &catalog, &cluster.options).await.unwrap();
        cluster.options.secret_fingerprint = secret.into();
        cluster.options.replacement_fingerprint = Some(secret.into());
        cluster.start_node(1).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        assert_eq!(identity.exclude_earlier_releases().await.is_ok(), secret == "first");
    }
}

#[tokio::test(start_paused = true)]
async fn the_store_of_a_copy_does_not_stop_the_coordinators_of_an_earlier_release() {
    let original = Cluster::new(true);
    original.start_node(0).await.unwrap();
    let copy = copy_cluster(&original).await;
    copy.start_node(1).await.unwrap();
    // Such a coordinator is a member, and answers no call.
    let _membership = original.map_node(0, |node| node._membership.clone());
    original.kill_node(0).await;
    let catalog = original.connect().0;
    let expected = write_earlier_state(&catalog).await;
    *original.environment.stored_evidence.lock() = *copy.environment.stored_evidence.lock();
    original.start_node(1).await.unwrap_err();
    assert_eq!(catalog.get(verifier::STATE_KEY).await, Ok(expected));
}

#[tokio::test(start_paused = true)]
async fn a_node_changes_nothing_while_a_build_without_checksums_is_a_member() {
    let cluster = Cluster::new(true);
    cluster.start_node(0).await.unwrap();
    let membership = cluster.map_node(0, |node| node._membership.clone()).unwrap();
    cluster.kill_node(0).await;
    let (catalog, link) = cluster.connect();
    let cluster_id = catalog.get(CLUSTER_ID_KEY).await.unwrap().unwrap().value;
    let put = Transaction::new([], [Operation::put(CLUSTER_ID_KEY, cluster_id)]);
    let revision = link.call(&Request::Transact(put)).await.unwrap().get_revision();

    let error = cluster.start_node(1).await.expect_err("the node joined the earlier build");
    assert!(error.is_retryable() && error.message.contains("earlier release"), "{error}");
    assert_eq!(catalog.get_revision().await.ok(), revision);
    membership.leave().await.unwrap();
    cluster.start_node(1).await.unwrap();
}

/// Returns a cluster on a copy of the catalog of `original`, which reaches the nodes of `original`.
async fn copy_cluster(original: &Cluster) -> Cluster {
    let mut copy = Cluster::new(original.options.store.is_some());
    copy.options.peers = original.environment.clone();
    *copy.environment.stored_evidence.lock() = *original.environment.stored_evidence.lock();
    // Unlike a client's listing, this one keeps the checksums.
    let read = Request::Read(crate::RangeQuery::new(KeyRange::prefix("")));
    let mut backup = original.connect().1.call(&read).await.unwrap().into_range();
    // The copy has the member records too.
    backup.entries.iter_mut().for_each(|entry| entry.lease = None);
    copy.restore_backup(&backup, 0).await;
    copy
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_the_catalog_and_a_directory_does_not_join_the_original_members() {
    let original = Cluster::new(false);
    for index in 0..2 {
        original.start_node(index).await.unwrap();
    }
    original.kill_node(1).await;
    let mut copy = copy_cluster(&original).await;
    fs::rename(original.get_path(1), copy.get_path(1)).unwrap();
    original.write_value(0, 1).await;
    sleep(Duration::from_secs(2)).await;
    let error = copy.start_node(1).await.unwrap_err();
    copy.options.accepted_rollback_id = Some(parse_rollback_id(&error));
    copy.start_node(1).await.unwrap();
    assert_eq!(Membership::list_members(&copy.connect().0).await.unwrap().len(), 1);
    assert_eq!(original.read_value(0).await, Some(1));
}

#[tokio::test(start_paused = true)]
async fn a_copy_with_its_own_store_and_its_original_refuse_each_others_store() {
    let mut original = Cluster::new(true);
    original.start_node(0).await.unwrap();
    let mut copy = copy_cluster(&original).await;
    original.write_value(0, 1).await;
    sleep(Duration::from_secs(2)).await;
    original.kill_node(0).await;
    *copy.environment.stored_evidence.lock() = *original.environment.stored_evidence.lock();
    let error = copy.start_node(1).await.unwrap_err();
    copy.options.accepted_rollback_id = Some(parse_rollback_id(&error));
    copy.start_node(1).await.unwrap();
    copy.kill_node(1).await;

    copy.options.store = original.options.store.clone();
    let error = copy.start_node(1).await.unwrap_err();
    assert!(error.message.contains("has abandoned"), "{error}");

    original.start_node(0).await.unwrap();
    original.options.store = Some(copy.environment.clone());
    let error = original.start_node(2).await.unwrap_err();
    assert!(error.message.contains("one of the two is a copy"), "{error}");
    sleep(OUTAGE).await;
    assert_eq!(original.read_value(0).await, Some(1));

    original.kill_node(0).await;
    let error = copy.start_node(1).await.unwrap_err();
    copy.options.accepted_rollback_id = Some(parse_rollback_id(&error));
    copy.start_node(1).await.unwrap();
}
