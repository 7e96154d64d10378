//! etcd behind `etcd grpc-proxy`, which keeps its clients' connections open across a restore.

use std::net::{SocketAddr, TcpListener};
use std::process::Stdio;
use std::time::Duration;

use futures::StreamExt;
use pinrank_catalog::*;
use pinrank_core::ErrorCode;
use tokio::process::{Child, Command};
use tokio::runtime::Builder;
use tokio::time::timeout;

use crate::embedded::open_directory;
use crate::servers::*;

/// Replaces the only member's disk with a snapshot of it.
async fn restore_snapshot(cluster: &mut EtcdCluster) {
    let directory = cluster.directory.path().to_owned();
    let path = directory.join("snapshot.db");
    cluster.run_etcdctl(&["snapshot", "save", path.to_str().unwrap()]).await;
    cluster.kill_member(0).await;
    std::fs::remove_dir_all(directory.join("m0.etcd")).unwrap();
    let arguments = ["snapshot", "restore", "snapshot.db", "--data-dir=m0.etcd"];
    let output = Command::new("etcdutl").current_dir(directory).args(arguments).output().await;
    assert!(output.unwrap().status.success());
    cluster.restart_member(0).await;
}

/// Returns the proxy's process, and the configuration of its clients.
fn start_proxy(cluster: &EtcdCluster, hides_members: bool) -> (Child, CatalogConfig) {
    let endpoint: SocketAddr = cluster.config.endpoints[0].parse().unwrap();
    let address = TcpListener::bind((endpoint.ip(), 0)).unwrap().local_addr().unwrap();
    // The proxy connects to this address, and exits if that fails for 5 s.
    let advertised_url = if hides_members { address.to_string() } else { String::new() };
    let proxy = Command::new("etcd")
        .current_dir(&cluster.directory)
        .args(["grpc-proxy", "start"])
        .args([format!("--endpoints={endpoint}"), format!("--listen-addr={address}")])
        .arg(format!("--advertise-client-url={advertised_url}"))
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    (proxy, CatalogConfig { endpoints: vec![address.to_string()], ..cluster.config.clone() })
}

#[tokio::test]
async fn renewals_and_watch_events_pass_a_proxy() {
    let Some(cluster) = EtcdCluster::start(1, "http", &[]) else { return };
    let writer = cluster.connect_client().await;
    let (_proxy, config) = start_proxy(&cluster, false);
    let catalog = retry_until_ok(async || Catalog::connect(config.clone()).await).await;
    let lease = catalog.grant_lease(Duration::from_secs(600)).await.unwrap();
    let mut updates = catalog.watch("key", 1);
    for index in 0..10 {
        writer.put("key", index.to_string()).await.unwrap();
        let update = timeout(Duration::from_secs(30), updates.next()).await.expect("no event");
        assert!(matches!(update, Some(WatchUpdate::Events(events)) if events.len() == 1));
        catalog.renew_lease(lease).await.unwrap();
    }
}

#[tokio::test]
async fn a_proxy_that_hides_the_members_is_refused() {
    let Some(cluster) = EtcdCluster::start(1, "http", &[]) else { return };
    cluster.connect_client().await;
    let (_proxy, config) = start_proxy(&cluster, true);
    let outcome = retry_until_ok(async || match Catalog::connect(config.clone()).await {
        Err(error) if error.is_retryable() => Err(error),
        outcome => Ok(outcome),
    });
    assert_error(outcome.await, ErrorCode::InvalidArgument, "hides etcd's members");
}

#[test]
fn a_paused_node_refuses_a_restored_snapshot_behind_a_proxy() {
    check_paused_node(CatalogConfig::DEFAULT_MEMBER_TTL, CatalogConfig::DEFAULT_MEMBER_TTL);
}

#[test]
fn a_restore_within_the_member_ttl_is_detected_behind_a_proxy() {
    check_paused_node(Duration::from_secs(600), Duration::ZERO);
}

fn check_paused_node(member_ttl: Duration, min_pause_duration: Duration) {
    // The node is paused whenever its runtime is not polled.
    let [runtime, node_runtime] =
        [(); 2].map(|()| Builder::new_current_thread().enable_all().build().unwrap());
    let _context = runtime.enter();
    let Some(mut cluster) = EtcdCluster::start(1, "http", &[]) else { return };
    let writer = runtime.block_on(cluster.connect_client());
    let (_proxy, config) = start_proxy(&cluster, false);
    let config = CatalogConfig { member_ttl, ..config };
    let connect_to_proxy = || retry_until_ok(async || Catalog::connect(config.clone()).await);
    let catalog = node_runtime.block_on(connect_to_proxy());
    let directory = tempfile::tempdir().unwrap();
    let identity = node_runtime.block_on(open_directory(directory.path(), &catalog)).unwrap();
    // The first call verifies the connection.
    node_runtime.block_on(catalog.get("key")).unwrap();

    runtime.block_on(async {
        writer.put("key", "value").await.unwrap();
        restore_snapshot(&mut cluster).await;
        tokio::join!(connect_to_proxy(), tokio::time::sleep(min_pause_duration));
    });
    node_runtime.block_on(async {
        assert!(catalog.get("key").await.is_err(), "the node read the restored snapshot");
        let error = identity.wait_for_catalog_mismatch().await;
        assert_error::<()>(Err(error), ErrorCode::Conflict, "restored from a snapshot");
    });
}
