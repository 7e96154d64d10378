//! The log, checkpoints and the snapshot cache.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use pinrank_catalog::{FaultConfig, encode_value};
use pinrank_core::api::Retention;
use pinrank_core::{CommitId, ErrorCode, FileId, Result, SnapshotId};

use super::fixture::*;
use crate::patch::ValueKey;
use crate::{LogEntry, SnapshotSelector, Tables};

#[tokio::test(start_paused = true)]
async fn table_creation_checks_the_name_and_the_retention() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    assert!(!cluster.create_table(TABLE, HEAD_ONLY).await?);
    assert_error_code(cluster.create_table("a/b", HEAD_ONLY).await, ErrorCode::InvalidArgument);
    let no_versions = Retention { versions: 0, seconds: 0 };
    assert_error_code(cluster.create_table("b", no_versions).await, ErrorCode::InvalidArgument);
    assert_error_code(cluster.node.get_head("b").await, ErrorCode::NotFound);
    let head = cluster.node.get_head(TABLE).await?;
    assert_eq!(cluster.node.list_heads().await?, [(TABLE.to_owned(), head.id)]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn commit_on_a_superseded_base_fails() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let stale = Draft::begin(&cluster.start_node()).await?;
    cluster.append_segment(1).await?;
    assert_error_code(stale.commit().await, ErrorCode::Conflict);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn entries_that_do_not_fit_the_base_are_refused() -> Result<()> {
    let head = Cluster::start(HEAD_ONLY).await?.append_segment(1).await?;
    let (segment, empty) = (head.segments[0].segment, LogEntry::new("test"));
    let invalid_entries = [
        LogEntry { removed_segments: vec![FileId::generate()], ..empty.clone() },
        LogEntry { added_segments: vec![segment], ..empty.clone() },
        LogEntry { deleted_rows: vec![(segment.file.id, [SEGMENT_ROW_COUNT].into())], ..empty },
    ];
    for entry in invalid_entries {
        assert_error_code(head.apply(&entry), ErrorCode::Internal);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn new_node_rebuilds_each_version_from_checkpoints_and_the_log() -> Result<()> {
    let cluster = Cluster::start(Retention::default()).await?;
    let mut history = vec![cluster.append_segment(1).await?];
    history.push(cluster.delete_rows(0, create_scattered_positions()).await?);
    for position in 0..700 {
        history.push(cluster.delete_rows(0, [position]).await?);
        cluster.node.write_checkpoint_if_due(TABLE).await?;
    }
    // Besides the segment's 3 files: the large log entry, and the base that 2 checkpoints share.
    assert_eq!(cluster.assert_no_orphans().await?, 6);
    let node = cluster.start_node();
    for expected in history.iter().rev().step_by(35) {
        let actual = node.get_snapshot(expected.id).await?;
        assert_eq!(encode_value(&actual), encode_value(expected));
        assert_eq!(actual.summary.row_count, actual.segments[0].count_live_rows());
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn unchanged_bitmaps_keep_their_identity_across_a_trimmed_log() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    cluster.append_segment(1).await?;
    cluster.append_segment(1).await?;
    let (node, injector) = cluster.start_faulty_node(0, FaultConfig::default());
    let first = node.get_snapshot(cluster.delete_rows(0, [7]).await?.id).await?;
    let second = node.get_snapshot(cluster.delete_rows(1, [7]).await?.id).await?;
    injector.set_partitioned(true);
    for position in 0..300 {
        cluster.delete_rows(1, [position]).await?;
    }
    cluster.node.collect_garbage(TABLE).await?;
    sleep_seconds(5).await;
    injector.set_partitioned(false);
    for later in [second, node.get_head(TABLE).await?] {
        assert!(Arc::ptr_eq(&first.segments[0].deleted, &later.segments[0].deleted));
        assert!(first.segments[1].deleted.is_empty() && later.segments[1].deleted.contains(7));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn followed_versions_need_no_catalog_read() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let (node, injector) = cluster.start_faulty_node(0, FaultConfig::default());
    node.get_head(TABLE).await?;
    let ids = [cluster.append_segment(1).await?.id, cluster.append_segment(1).await?.id];
    sleep_seconds(1).await;
    injector.set_partitioned(true);
    for id in ids {
        assert_eq!(node.get_snapshot(id).await?.id, id);
        let other_history = SnapshotId { commit_id: CommitId::generate(), ..id };
        assert_error_code(node.get_snapshot(other_history).await, ErrorCode::SnapshotExpired);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn request_for_a_newer_version_replaces_a_stalled_watch() -> Result<()> {
    let cluster = Cluster::start(Retention::default()).await?;
    let (node, injector) = cluster.start_faulty_node(0, FaultConfig::default());
    let head = node.subscribe(node.read_head(TABLE).await?.table_id).await?;
    tokio::time::sleep(Duration::from_secs(10)).await;
    injector.stall_open_watches();
    node.get_snapshot(cluster.append_segment(1).await?.id).await?;

    // The clock is paused, so only a wait for the watch could make this time out.
    let load = node.get_snapshot(cluster.append_segment(1).await?.id);
    tokio::time::timeout(Duration::from_millis(5), load).await.expect("waited for the watch")?;

    let unrequested = cluster.append_segment(1).await?;
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert_eq!(head.borrow().id, unrequested.id);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn pin_sees_each_acknowledged_commit_despite_shared_reads() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    cluster.append_segment(1).await?;
    let config = FaultConfig { max_delay: Duration::from_millis(10), ..FaultConfig::default() };
    let (node, _) = cluster.start_faulty_node(1, config);
    let mut pins = Vec::new();
    for position in 0..200 {
        let acknowledged_version = cluster.delete_rows(0, [position]).await?.id.version;
        let node = node.clone();
        let pin = tokio::spawn(async move { node.pin(TABLE, SnapshotSelector::Latest).await });
        pins.push((acknowledged_version, pin));
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    for (acknowledged_version, pin) in pins {
        assert!(pin.await.unwrap()?.snapshot().id.version >= acknowledged_version);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn head_subscription_follows_creates_commits_and_drops() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let node = cluster.start_node();
    let table_id = node.read_head(TABLE).await?.table_id;
    let (heads, single_head) = (node.subscribe_heads().await?, node.subscribe(table_id).await?);
    assert_eq!(heads.borrow()[&table_id].id.version, 1);

    sleep_seconds(300).await;
    cluster.create_table("other", HEAD_ONLY).await?;
    cluster.append_segment(1).await?;
    sleep_seconds(1).await;
    assert_eq!((heads.borrow().len(), heads.borrow()[&table_id].id.version), (2, 2));

    cluster.node.drop_table(TABLE).await?;
    sleep_seconds(1).await;
    let other_id = node.read_head("other").await?.table_id;
    assert_eq!(Vec::from_iter(heads.borrow().keys().copied()), [other_id]);
    assert!(single_head.has_changed().is_err());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn hanging_load_of_one_head_delays_no_other() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    cluster.create_table("other", HEAD_ONLY).await?;
    let config = FaultConfig { max_delay: Duration::from_millis(10), ..FaultConfig::default() };
    let (node, _) = cluster.start_faulty_node(0, config);
    let table_id = node.read_head(TABLE).await?.table_id;
    // Other loads of that table wait while this one is not polled.
    let mut hanging_load = Box::pin(node.subscribe(node.read_head("other").await?.table_id));
    assert!(futures::poll!(&mut hanging_load).is_pending());
    let (heads, first_load) = node.prepare_head_subscription().await?;
    let first_load = tokio::spawn(first_load);
    sleep_seconds(1).await;
    cluster.append_segment(1).await?;
    sleep_seconds(1).await;
    assert_eq!(heads.borrow().get(&table_id).map(|head| head.id.version), Some(2));
    assert!(!first_load.is_finished());

    drop(hanging_load);
    first_load.await.unwrap();
    assert_eq!(heads.borrow().len(), 2);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn follower_caches_only_the_value_key_of_the_head() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let (follower, upload) = (cluster.start_node(), cluster.node.storage().begin_upload().await?);
    follower.get_head(TABLE).await?;
    for _ in 0..2 {
        let (key, mut draft) =
            (ValueKey::generate(&upload).await?, Draft::begin(&cluster.node).await?);
        draft.entry.value_key = Some(key.file);
        draft.commit().await?;
        sleep_seconds(5).await;
        assert_eq!(follower.patch_files().list_files(), [key.file.id]);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn worker_leaves_a_table_soon_after_its_job() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let (catalog, injector) = cluster.node.catalog().with_faults(0, FaultConfig::default());
    let worker =
        Tables::for_worker(catalog, cluster.node.storage().clone(), cluster.node.clock().clone());
    let table_id = worker.pin(TABLE, SnapshotSelector::Latest).await?.snapshot().id.table_id;
    sleep_seconds(10).await;
    assert!(!worker.is_open(table_id));
    let call_count = injector.count_calls();
    sleep_seconds(10).await;
    assert_eq!(injector.count_calls(), call_count);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn no_read_of_the_log_exceeds_16_mib_of_the_longest_takedowns() -> Result<()> {
    const RECORD_COUNT: usize = 200;
    const MAX_RECORD_BYTES: usize = 310 << 10;
    let cluster = Cluster::start(Retention { versions: 1000, seconds: 0 }).await?;
    for _ in 0..RECORD_COUNT {
        cluster.append_segment(1).await?;
    }
    let (catalog, injector) = cluster.node.catalog().with_faults(0, FaultConfig::default());
    let reader = Tables::new(catalog, cluster.node.storage().clone(), cluster.node.clock().clone());
    let log = reader.open_log(cluster.node.read_head(TABLE).await?.table_id);
    let initial_count = injector.count_calls();
    let records = log.read_records(1..=RECORD_COUNT as u64, None);
    assert_eq!(records.try_collect::<Vec<_>>().await?.len(), RECORD_COUNT);
    let call_count = injector.count_calls() - initial_count;
    assert!(RECORD_COUNT * MAX_RECORD_BYTES <= call_count * (16 << 20), "{call_count} calls");
    Ok(())
}
