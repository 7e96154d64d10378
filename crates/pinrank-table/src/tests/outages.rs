//! Retention and leases across outages of the catalog and restarts of nodes.

use std::time::Duration;

use pinrank_catalog::{Catalog, ClusterClock, FaultConfig, FaultInjector, encode_value};
use pinrank_core::ErrorCode::{LeaseLost, SnapshotExpired};
use pinrank_core::api::Retention;
use pinrank_core::{Result, TokenId};
use pinrank_storage::Storage;

use super::expiry::{create_lease_requester, lease_head};
use super::fixture::*;
use crate::SnapshotSelector::{Latest, Lease, Version};
use crate::Tables;
use crate::keys::TableKeys;
use crate::lease::{Hold, Holder};

/// Starts the clock of a node that keeps running while the others restart.
async fn start_survivor(catalog: &Catalog, seed: u64) -> Result<(ClusterClock, FaultInjector)> {
    let (catalog, injector) = catalog.with_faults(seed, FaultConfig::default());
    Ok((ClusterClock::start(catalog).await?, injector))
}

#[tokio::test(start_paused = true)]
async fn node_that_outlived_an_outage_does_not_expire_later_versions() -> Result<()> {
    for outage_seconds in [3, 5, 7, 9, 12, 50, 4000] {
        let catalog = Catalog::in_memory();
        let (_survivor, injector) = start_survivor(&catalog, outage_seconds).await?;
        sleep_seconds(10).await;
        injector.set_partitioned(true);
        sleep_seconds(outage_seconds).await;

        let cluster = Cluster::open(catalog).await?;
        cluster.create_table(TABLE, Retention { versions: 1, seconds: 40 }).await?;
        cluster.append_segment(1).await?;
        injector.set_partitioned(false);
        sleep_seconds(39).await;
        let pin = cluster.node.pin(TABLE, Version(1)).await;
        assert!(pin.is_ok(), "{pin:?} after an outage of {outage_seconds} s");
        sleep_seconds(15).await;
        assert_error_code(cluster.node.pin(TABLE, Version(1)).await, SnapshotExpired);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn outage_does_not_count_toward_the_ttl_after_a_restart() -> Result<()> {
    let catalog = Catalog::in_memory();
    let (client, injector) = catalog.with_faults(0, FaultConfig::default());
    let cluster = Cluster::open(client).await?;
    cluster.create_table(TABLE, HEAD_ONLY).await?;
    let lease = lease_head(&cluster.node, Duration::from_secs(600)).await?;
    injector.set_partitioned(true);
    sleep_seconds(600).await;
    injector.set_partitioned(false);
    sleep_seconds(20).await;

    let restarted_node = Cluster::open(catalog).await?.node;
    sleep_seconds(575).await;
    restarted_node.check_lease(lease).await?;
    sleep_seconds(30).await;
    assert_error_code(restarted_node.check_lease(lease).await, LeaseLost);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn refusal_of_writes_does_not_count_toward_the_ttl() -> Result<()> {
    // As under etcd's alarm NOSPACE, the timers can be read and the time cannot be stored.
    let catalog = Catalog::in_memory();
    let (clock, injector) = start_survivor(&catalog, 0).await?;
    let node = Tables::new(catalog.clone(), Storage::in_memory(catalog), clock);
    node.spawn_task(node.run_lease_expiry());
    Cluster { node: node.clone() }.create_table(TABLE, HEAD_ONLY).await?;
    let lease = lease_head(&node, Duration::from_secs(30)).await?;
    sleep_seconds(5).await;
    injector.set_partitioned(true);
    sleep_seconds(100).await;
    injector.set_partitioned(false);
    sleep_seconds(24).await;
    node.check_lease(lease).await?;
    sleep_seconds(15).await;
    assert_error_code(node.check_lease(lease).await, LeaseLost);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn restart_does_not_extend_a_lease_past_its_maximum_age() -> Result<()> {
    let mut cluster = Cluster::start(HEAD_ONLY).await?;
    let (requester, ttl) =
        (create_lease_requester(TokenId([1; 8]), Some(40)), Duration::from_secs(40));
    let pin = cluster.node.pin(TABLE, Latest).await?;
    let lease = cluster.node.grant_lease_to(requester, &pin, ttl).await?.lease;
    drop(pin);
    sleep_seconds(25).await;
    cluster = Cluster::open(cluster.node.catalog().clone()).await?;
    let pin = cluster.node.pin(TABLE, Lease(lease)).await?;
    sleep_seconds(19).await;
    assert_error_code(pin.confirm().await, LeaseLost);
    assert_error_code(cluster.node.pin(TABLE, Lease(lease)).await, LeaseLost);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn restart_does_not_extend_a_lease_past_its_ttl() {
    let mut cluster = Cluster::start(HEAD_ONLY).await.unwrap();
    let lease = lease_head(&cluster.node, Duration::from_secs(40)).await.unwrap();
    sleep_seconds(25).await;
    cluster = Cluster::open(cluster.node.catalog().clone()).await.unwrap();
    sleep_seconds(14).await;
    cluster.node.check_lease(lease).await.unwrap();
    sleep_seconds(5).await;
    assert!(cluster.node.check_lease(lease).await.is_err(), "the lease outlived its TTL");
}

#[tokio::test(start_paused = true)]
async fn shared_lease_does_not_lift_the_maximum_age() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let (node, ttl) = (&cluster.node, Duration::from_secs(300));
    let requester = create_lease_requester(TokenId([1; 8]), Some(10));
    let pin = node.pin(TABLE, Latest).await?;
    node.share_lease(&pin, ttl).await?;
    node.grant_lease_to(requester, &pin, ttl).await?;
    cluster.append_segment(1).await?;
    sleep_seconds(15).await;
    let pin = node.pin(TABLE, Version(1)).await?;
    assert_error_code(node.grant_lease_to(requester, &pin, ttl).await, SnapshotExpired);

    node.create_tag(TABLE, "kept", Some(1)).await?;
    node.grant_lease_to(requester, &pin, ttl).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn reader_cannot_renew_a_lease_of_release_0_1_0_past_the_maximum_age() -> Result<()> {
    let Cluster { node } = Cluster::start(HEAD_ONLY).await?;
    let lease = lease_head(&node, Duration::from_secs(60)).await?;
    let prefix = TableKeys(node.read_head(TABLE).await?.table_id).hold_prefix();
    let mut hold: Hold = node.catalog().list(&prefix).await?.entries[0].decode()?;
    hold.holder = Holder::OwnedLease(hold.get_terms().unwrap(), TokenId([1; 8]));
    node.catalog().put(&hold.format_key(), encode_value(&hold)).await?;

    let (node, max_age) = (Cluster { node }.start_node(), Some(Duration::from_secs(20)));
    node.renew_lease_within(lease, max_age).await?;
    sleep_seconds(21).await;
    assert_error_code(node.renew_lease_within(lease, max_age).await, LeaseLost);
    node.renew_lease(lease).await
}
