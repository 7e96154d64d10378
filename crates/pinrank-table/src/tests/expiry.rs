//! When leases end, and the catalog faults that must not end them.

use std::time::Duration;

use pinrank_catalog::{Catalog, CatalogLeaseId, FaultConfig};
use pinrank_core::ErrorCode::{LeaseLost, PermissionDenied, SnapshotExpired, Unauthenticated};
use pinrank_core::{LeaseId, Result, TokenId};

use super::fixture::*;
use crate::SnapshotSelector::{Latest, Lease, Version};
use crate::{LeaseRequester, MIN_LEASE_TTL, REVOKED_TOKEN_PREFIX, Tables};

pub(super) async fn lease_head(node: &Tables, ttl: Duration) -> Result<LeaseId> {
    Ok(node.grant_lease(&node.pin(TABLE, Latest).await?, ttl).await?.lease)
}

#[tokio::test(start_paused = true)]
async fn leases_and_pins_survive_the_revocation_of_every_catalog_lease() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let node = cluster.start_node();
    cluster.append_segment(1).await?;
    let lease = lease_head(&node, Duration::from_secs(10)).await?;
    cluster.replace_segments().await?;
    let pins = [node.pin(TABLE, Latest).await?, node.pin(TABLE, Lease(lease)).await?];
    cluster.replace_segments().await?;
    for _ in 0..10 {
        node.catalog().revoke_all_leases().await?;
        assert_eq!(cluster.node.collect_garbage(TABLE).await?.deleted_file_count, 0);
        node.renew_lease(lease).await?;
    }
    for pin in pins {
        pin.confirm().await?;
        assert!(cluster.has_all_files(pin.snapshot()).await?);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn delayed_write_never_leaves_a_confirmed_pin_unprotected() -> Result<()> {
    for seed in 0..20 {
        let cluster = Cluster::start(HEAD_ONLY).await?;
        cluster.append_segment(1).await?;
        let config =
            FaultConfig { max_delay: Duration::from_millis(100), ..FaultConfig::default() };
        let (node, injector) = cluster.start_faulty_node(seed, config);
        // With the snapshot cached, the pin returns as soon as it has the range lease.
        node.get_head(TABLE).await?;
        let pin = node.pin(TABLE, Latest).await?;
        // The range lease has requested its catalog lease, so the write that uses it is delayed.
        tokio::time::sleep(Duration::from_millis(10)).await;
        let max_late_delay = Duration::from_secs(20);
        injector.set_config(FaultConfig { late_apply_probability: 1.0, max_late_delay, ..config });
        for second in 0..30 {
            if second == 5 {
                injector.set_config(config);
            }
            // An etcd election renews every catalog lease.
            for id in 1..20 {
                cluster.node.catalog().renew_lease(CatalogLeaseId(id)).await.ok();
            }
            sleep_seconds(1).await;
        }
        sleep_seconds(30).await;
        cluster.replace_segments().await?;
        cluster.node.collect_garbage(TABLE).await?;
        let has_files = cluster.has_all_files(pin.snapshot()).await?;
        assert!(has_files || pin.confirm().await.is_err(), "seed {seed}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn catalog_outage_does_not_count_toward_the_ttl() -> Result<()> {
    let (catalog, injector) = Catalog::in_memory().with_faults(0, FaultConfig::default());
    let cluster = Cluster::open(catalog).await?;
    cluster.create_table(TABLE, HEAD_ONLY).await?;
    let lease = lease_head(&cluster.node, MIN_LEASE_TTL).await?;
    injector.set_partitioned(true);
    sleep_seconds(60).await;
    injector.set_partitioned(false);
    sleep_seconds(2).await;
    cluster.node.renew_lease(lease).await?;
    sleep_seconds(MIN_LEASE_TTL.as_secs() + 4).await;
    assert_error_code(cluster.node.check_lease(lease).await, LeaseLost);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn lease_expires_although_no_node_runs_for_its_whole_ttl() -> Result<()> {
    let mut cluster = Cluster::start(HEAD_ONLY).await?;
    let lease = lease_head(&cluster.node, Duration::from_secs(1000)).await?;
    for _ in 0..4 {
        cluster = Cluster::open(cluster.node.catalog().clone()).await?;
        cluster.node.check_lease(lease).await?;
        sleep_seconds(300).await;
    }
    assert_error_code(cluster.node.check_lease(lease).await, LeaseLost);
    assert_eq!(cluster.measure_catalog("cluster/timers/").await?, (0, 0));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn delayed_grant_or_renewal_does_not_revive_a_released_lease() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let max_late_delay = Duration::from_secs(20);
    let config = FaultConfig { late_apply_probability: 0.2, max_late_delay, ..Default::default() };
    let (node, _) = cluster.start_faulty_node(0, config);
    let mut released_leases = Vec::new();
    while released_leases.len() < 50 {
        let Ok(lease) = lease_head(&node, Duration::from_secs(3600)).await else { continue };
        sleep_seconds(1).await;
        while node.renew_lease(lease).await.is_err() {}
        cluster.node.release_lease(lease).await?;
        released_leases.push(lease);
    }
    sleep_seconds(30).await;
    for lease in released_leases {
        assert_error_code(cluster.node.check_lease(lease).await, LeaseLost);
    }
    Ok(())
}

pub(super) fn create_lease_requester(
    token_id: TokenId,
    max_age_seconds: Option<u64>,
) -> Option<LeaseRequester> {
    let max_age = max_age_seconds.map(Duration::from_secs);
    Some(LeaseRequester { token_id, is_server_held: false, max_age, token_expiry: None })
}

#[tokio::test(start_paused = true)]
async fn no_renewal_or_later_lease_holds_a_version_past_the_maximum_age() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let (node, other_node) = (&cluster.node, cluster.start_node());
    let (requester, ttl) =
        (create_lease_requester(TokenId([1; 8]), Some(100)), Duration::from_secs(60));
    let first = node.grant_lease_to(requester, &node.pin(TABLE, Latest).await?, ttl).await?;
    sleep_seconds(50).await;
    other_node.renew_lease(first.lease).await?;
    cluster.append_segment(1).await?;
    let mut leases = vec![first.lease];
    for selector in [Version(first.version), Lease(first.lease)] {
        let pin = node.pin(TABLE, selector).await?;
        leases.push(node.grant_lease_to(requester, &pin, ttl).await?.lease);
    }
    sleep_seconds(45).await;
    for &lease in &leases {
        other_node.renew_lease(lease).await?;
    }
    sleep_seconds(8).await;
    assert_eq!(node.list_leases(TABLE, None).await?, []);
    let selector = Version(first.version);
    assert_error_code(node.pin(TABLE, selector).await, SnapshotExpired);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_revoked_token_loses_its_leases_and_gets_no_new_one() -> Result<()> {
    let Cluster { node } = Cluster::start(HEAD_ONLY).await?;
    let (pin, ttl) = (node.pin(TABLE, Latest).await?, Duration::from_secs(60));
    let [revoked, other_token] = [1, 2].map(|byte| TokenId([byte; 8]));
    for (token_id, is_server_held) in [(revoked, false), (revoked, true), (other_token, true)] {
        let requester =
            LeaseRequester { token_id, is_server_held, max_age: None, token_expiry: None };
        node.grant_lease_to(Some(requester), &pin, ttl).await?;
    }
    node.catalog().put(&format!("{REVOKED_TOKEN_PREFIX}{revoked}"), "").await?;
    node.release_token_leases(revoked).await?;
    let outcome = node.grant_lease_to(create_lease_requester(revoked, None), &pin, ttl).await;
    assert_error_code(outcome, Unauthenticated);
    let leases = node.list_leases(TABLE, None).await?;
    assert_eq!(Vec::from_iter(leases.iter().map(|lease| lease.token_id)), [Some(other_token)]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn token_owns_only_the_leases_that_it_pinned() -> Result<()> {
    let Cluster { node } = Cluster::start(HEAD_ONLY).await?;
    let [owner, other_token] = [1, 2].map(|byte| TokenId([byte; 8]));
    let pin = node.pin(TABLE, Latest).await?;
    let owned_lease =
        node.grant_lease_to(create_lease_requester(owner, None), &pin, MIN_LEASE_TTL).await?.lease;
    let server_lease = lease_head(&node, MIN_LEASE_TTL).await?;
    node.check_lease_owner(owned_lease, Some(owner)).await?;
    assert_error_code(
        node.check_lease_owner(owned_lease, Some(other_token)).await,
        PermissionDenied,
    );
    assert_error_code(node.check_lease_owner(server_lease, Some(owner)).await, PermissionDenied);
    assert_error_code(node.check_lease_owner(owned_lease, None).await, PermissionDenied);
    for (filter, expected_count) in [(None, 2), (Some(owner), 1), (Some(other_token), 0)] {
        assert_eq!(node.list_leases(TABLE, filter).await?.len(), expected_count);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn thousands_of_leases_expire_together() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let (node, ttl) = (&cluster.node, Duration::from_secs(5));
    for _ in 0..5000 {
        lease_head(node, ttl).await?;
    }
    sleep_seconds(ttl.as_secs() + 1).await;
    assert_eq!(node.list_leases(TABLE, None).await?.len(), 0);
    Ok(())
}
