//! Pins, leases, tags and the retention rule.

use std::time::Duration;

use pinrank_catalog::{Catalog, Credential, EmbeddedServer, FaultConfig};
use pinrank_core::ErrorCode::{
    AlreadyExists, InvalidArgument, LeaseLost, NotFound, SnapshotExpired,
};
use pinrank_core::Result;
use pinrank_core::api::Retention;

use super::expiry::lease_head;
use super::fixture::*;
use crate::SnapshotSelector::{Latest, Lease, Tag, Version};
use crate::keys::TableKeys;
use crate::{MAX_LEASE_TTL, Tables};

const TTL: Duration = Duration::from_secs(10);

async fn list_version_numbers(node: &Tables) -> Result<Vec<u64>> {
    Ok(node.list_versions(TABLE).await?.iter().map(|info| info.version).collect())
}

#[tokio::test(start_paused = true)]
async fn retention_rule_applies_before_and_after_collection() -> Result<()> {
    let cluster = Cluster::start(Retention { versions: 2, seconds: 100 }).await?;
    let node = &cluster.node;
    for _ in 2..=6 {
        sleep_seconds(40).await;
        cluster.replace_segments().await?;
    }
    for _ in 0..2 {
        assert_eq!(list_version_numbers(node).await?, [3, 4, 5, 6]);
        assert!(cluster.has_all_files(node.pin(TABLE, Version(3)).await?.snapshot()).await?);
        assert_error_code(node.pin(TABLE, Version(2)).await, SnapshotExpired);
        assert_error_code(node.create_tag(TABLE, "late", Some(2)).await, SnapshotExpired);
        node.collect_garbage(TABLE).await?;
    }
    for version in [0, 7, u64::MAX] {
        assert_error_code(node.pin(TABLE, Version(version)).await, NotFound);
    }
    sleep_seconds(1000).await;
    assert_eq!(list_version_numbers(node).await?, [5, 6]);

    assert_error_code(node.set_retention(TABLE, Some(0), None).await, InvalidArgument);
    let retention = node.set_retention(TABLE, Some(u64::MAX), Some(u64::MAX)).await?;
    assert_eq!(node.get_retention(node.read_head(TABLE).await?.table_id).await?, retention);
    assert_eq!(list_version_numbers(node).await?, [3, 4, 5, 6]);
    assert_error_code(node.pin(TABLE, Version(2)).await, SnapshotExpired);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn shared_lease_is_returned_only_with_its_last_share() -> Result<()> {
    let cluster = Cluster::start(Retention::default()).await?;
    let (node, pin) = (&cluster.node, cluster.node.pin(TABLE, Latest).await?);
    let (first, second) =
        tokio::try_join!(node.share_lease(&pin, TTL), node.share_lease(&pin, TTL))?;
    let lease = first.id();
    assert_eq!((first.cancel(), second.cancel()), (None, Some(lease)));

    // The lease is still live, but its release is pending.
    let kept_lease = node.share_lease(&pin, TTL).await?.id();
    assert_ne!(kept_lease, lease);
    assert_eq!(node.share_lease(&pin, TTL).await?.cancel(), None);
    node.release_lease(kept_lease).await?;
    node.check_lease(node.share_lease(&pin, TTL).await?.id()).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn pins_write_nothing_and_an_idle_node_releases_its_state() -> Result<()> {
    let cluster = Cluster::start(Retention::default()).await?;
    let node = cluster.start_node();
    let keys = TableKeys(node.pin(TABLE, Latest).await?.snapshot().id.table_id);
    let protection = node.catalog().list(&keys.protection_prefix()).await?.entries;
    assert_eq!(protection.len(), 1);
    for selector in [Latest, Version(1), Version(3), Latest] {
        cluster.append_segment(1).await?;
        node.pin(TABLE, selector).await?.confirm().await?;
    }
    assert_eq!(node.catalog().list(&keys.protection_prefix()).await?.entries, protection);

    sleep_seconds(100).await;
    assert_eq!(cluster.measure_catalog(&keys.protection_prefix()).await?, (0, 0));
    assert!(node.inner.open_tables.find_cache(keys.0).is_none());
    node.pin(TABLE, Latest).await?;
    node.release_range_leases().await;
    assert_eq!(cluster.measure_catalog(&keys.protection_prefix()).await?, (0, 0));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn pin_blocks_collection_only_while_it_lives() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    cluster.append_segment(1).await?;
    let node = cluster.start_node();
    let pin = node.pin(TABLE, Latest).await?;
    cluster.replace_segments().await?;
    sleep_seconds(600).await;
    let report = cluster.node.collect_garbage(TABLE).await?;
    assert_eq!(report.blockers, ["a node's lease for running requests holds the versions from 2"]);
    assert!(cluster.has_all_files(pin.snapshot()).await?);
    assert_error_code(node.pin(TABLE, Version(2)).await, SnapshotExpired);

    // The range lease is the only protection left to convert.
    let lease = node.grant_lease(&pin, TTL).await?.lease;
    drop(pin);
    assert_eq!(cluster.node.collect_garbage(TABLE).await?.deleted_file_count, 0);
    node.release_lease(lease).await?;
    let report = cluster.node.collect_garbage(TABLE).await?;
    assert_eq!((report.deleted_file_count, report.blockers), (3, Vec::new()));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn partitioned_node_loses_only_pins_that_became_unprotected() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    cluster.append_segment(1).await?;
    let (node, injector) = cluster.start_faulty_node(0, FaultConfig::default());
    let old_pin = node.pin(TABLE, Latest).await?;
    cluster.replace_segments().await?;
    let head_pin = node.pin(TABLE, Latest).await?;
    injector.set_partitioned(true);
    sleep_seconds(15).await;
    assert_eq!(cluster.node.collect_garbage(TABLE).await?.deleted_file_count, 3);
    injector.set_partitioned(false);
    assert_error_code(node.grant_lease(&old_pin, TTL).await, SnapshotExpired);
    assert_error_code(old_pin.confirm().await, LeaseLost);
    head_pin.confirm().await?;

    let new_pin = node.pin(TABLE, Latest).await?;
    cluster.replace_segments().await?;
    cluster.node.collect_garbage(TABLE).await?;
    assert!(cluster.has_all_files(new_pin.snapshot()).await?);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn leased_snapshot_survives_collection_until_the_lease_expires() -> Result<()> {
    let cluster = Cluster::start(Retention { versions: 6, seconds: 0 }).await?;
    let leased = cluster.append_segment(1).await?;
    let granted = {
        let node = cluster.start_node();
        node.grant_lease(&node.pin(TABLE, Latest).await?, TTL).await?
    };
    let (node, lease) = (cluster.start_node(), granted.lease);
    for _ in 0..10 {
        sleep_seconds(4).await;
        node.renew_lease(lease).await?;
        cluster.replace_segments().await?;
    }
    let report = cluster.node.collect_garbage(TABLE).await?;
    assert_eq!(report.deleted_file_count, 4 * 3);
    assert_eq!(report.blockers[0], format!("lease {lease} holds version 2"));
    assert!(report.blockers[1].starts_with("retained versions 7 to 11"));
    assert_eq!(list_version_numbers(&node).await?, [2, 7, 8, 9, 10, 11, 12]);
    assert_eq!(node.check_lease(lease).await?, granted);
    assert_eq!(node.list_leases(TABLE, None).await?[0].age_seconds, 40);
    assert_eq!(node.pin(TABLE, Version(2)).await?.snapshot().id, leased.id);
    let pin = node.pin(TABLE, Lease(lease)).await?;
    assert!(cluster.has_all_files(pin.snapshot()).await?);

    sleep_seconds(TTL.as_secs() + 1).await;
    assert_error_code(pin.confirm().await, LeaseLost);
    assert_error_code(node.renew_lease(lease).await, LeaseLost);
    assert_error_code(node.pin(TABLE, Version(2)).await, SnapshotExpired);
    assert_eq!(cluster.node.collect_garbage(TABLE).await?.deleted_file_count, 3);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn many_leased_versions_stay_in_the_log_until_their_leases_are_old() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let (node, mut leases) = (&cluster.node, Vec::new());
    for _ in 0..100 {
        cluster.replace_segments().await?;
        leases.push(lease_head(node, MAX_LEASE_TTL).await?);
        cluster.replace_segments().await?;
    }
    let prefix = TableKeys(node.read_head(TABLE).await?.table_id).checkpoint_prefix();
    // Each replacement has 3 files. Those of the unleased versions in the log remain.
    let phases = [(0, 0, 16, 185), (10, 0, 16, 165), (10, 600, 91, 91)];
    for (first_index, wait_seconds, checkpoint_count, version_count) in phases {
        for &lease in &leases[..first_index] {
            node.release_lease(lease).await?;
        }
        sleep_seconds(wait_seconds + 1).await;
        node.collect_garbage(TABLE).await?;
        assert_eq!(cluster.measure_catalog(&prefix).await?.0, checkpoint_count);
        assert_eq!(cluster.assert_no_orphans().await?, 3 * version_count);
        for (&lease, version) in leases.iter().zip((2..).step_by(2)).skip(first_index) {
            let pin = cluster.start_node().pin(TABLE, Lease(lease)).await?;
            assert_eq!(pin.snapshot().id.version, version);
            assert!(cluster.has_all_files(pin.snapshot()).await?);
        }
    }
    let log = node.open_log(node.read_head(TABLE).await?.table_id);
    for (max_version, expected) in [(21, None), (151, Some(150)), (u64::MAX, Some(201))] {
        assert_eq!(log.find_checkpoint(max_version).await?.map(|it| it.id.version), expected);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn versions_that_are_leased_repeatedly_hold_no_log() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let (node, mut leases) = (&cluster.node, Vec::new());
    for _ in 0..20 {
        cluster.replace_segments().await?;
        leases.push(lease_head(node, MAX_LEASE_TTL).await?);
        cluster.replace_segments().await?;
    }
    for _ in 0..4 {
        node.collect_garbage(TABLE).await?;
        sleep_seconds(301).await;
        for lease in &mut leases {
            let next = node
                .grant_lease(&node.pin(TABLE, Lease(*lease)).await?, MAX_LEASE_TTL)
                .await?
                .lease;
            node.release_lease(std::mem::replace(lease, next)).await?;
        }
    }
    node.collect_garbage(TABLE).await?;
    assert_eq!(cluster.assert_no_orphans().await?, 3 * 21);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn lease_arguments_are_checked_and_a_release_is_immediate() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let (node, other_node) = (&cluster.node, cluster.start_node());
    let pin = node.pin(TABLE, Latest).await?;
    for ttl in [Duration::from_secs(1), MAX_LEASE_TTL * 2, Duration::MAX] {
        assert_error_code(node.grant_lease(&pin, ttl).await, InvalidArgument);
    }
    let lease = node.grant_lease(&pin, TTL).await?.lease;
    assert_error_code(node.pin("other", Lease(lease)).await, InvalidArgument);
    let leased_pin = node.pin(TABLE, Lease(lease)).await?;
    other_node.release_lease(lease).await?;
    assert_error_code(leased_pin.confirm().await, LeaseLost);
    assert_error_code(node.pin(TABLE, Lease(lease)).await, LeaseLost);
    assert_eq!(node.list_leases(TABLE, None).await?, []);
    node.release_lease(lease).await
}

#[tokio::test(start_paused = true)]
async fn tag_retains_its_version_below_the_floor() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let tagged = cluster.append_segment(1).await?;
    cluster.node.create_tag(TABLE, "first", None).await?;
    cluster.replace_segments().await?;
    cluster.node.collect_garbage(TABLE).await?;

    let node = cluster.start_node();
    assert_error_code(node.create_tag(TABLE, "first", Some(2)).await, AlreadyExists);
    assert_error_code(node.create_tag(TABLE, "a/b", None).await, InvalidArgument);
    let second = node.create_tag(TABLE, "second", Some(2)).await?;
    node.delete_tag(TABLE, "first").await?;
    assert_error_code(node.delete_tag(TABLE, "first").await, NotFound);
    assert_error_code(node.pin(TABLE, Tag("first".into())).await, NotFound);
    assert_eq!(node.list_tags(TABLE).await?, [second]);
    assert_eq!(node.collect_garbage(TABLE).await?.blockers, ["tag 'second' holds version 2"]);
    let pin = node.pin(TABLE, Tag("second".into())).await?;
    assert_eq!(pin.snapshot().id, tagged.id);
    assert!(cluster.has_all_files(&tagged).await?);

    node.delete_tag(TABLE, "second").await?;
    assert_error_code(pin.confirm().await, SnapshotExpired);
    assert_error_code(node.grant_lease(&pin, TTL).await, SnapshotExpired);
    assert_eq!(node.collect_garbage(TABLE).await?.deleted_file_count, 3);
    Ok(())
}

#[tokio::test]
async fn lease_survives_a_restart_of_the_catalog_and_all_nodes() -> Result<()> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("catalog.db");
    let start_cluster = async || -> Result<_> {
        let credential = Credential { user: "test".into(), password: "test".into() };
        let server = EmbeddedServer::start(&path, ([127, 0, 0, 1], 0).into(), credential).await?;
        let cluster = Cluster::open(Catalog::connect(server.get_client_config()).await?).await?;
        Ok((server, cluster))
    };
    let (server, cluster) = start_cluster().await?;
    cluster.create_table(TABLE, HEAD_ONLY).await?;
    let node = &cluster.node;
    let lease = node.grant_lease(&node.pin(TABLE, Latest).await?, MAX_LEASE_TTL).await?.lease;
    Draft::begin(node).await?.commit().await?;
    node.collect_garbage(TABLE).await?;
    drop(cluster);
    server.stop().await;

    let (_server, Cluster { node }) = start_cluster().await?;
    node.renew_lease(lease).await?;
    assert_eq!(node.pin(TABLE, Lease(lease)).await?.snapshot().id.version, 1);
    Ok(())
}
