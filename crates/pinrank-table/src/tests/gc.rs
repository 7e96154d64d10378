//! What garbage collection deletes and keeps.

use std::time::Duration;

use pinrank_catalog::{Catalog, FaultConfig, FormatLevel, Transaction};
use pinrank_core::{ErrorCode, FileId, FileRef, Result};
use pinrank_storage::LiveFiles;
use tokio::time::timeout;

use super::fixture::*;
use crate::compaction::PackScan;
use crate::keys::{REGISTRY_PREFIX, TableKeys};
use crate::{PackUsage, SnapshotSelector};

#[tokio::test(start_paused = true)]
async fn shared_pack_lives_as_long_as_its_last_segment() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let original = cluster.append_segment(3).await?.segments[0].segment;
    let packs = list_packs(&cluster.node, &original).await?;
    let mut update = Draft::begin(&cluster.node).await?;
    update.add_segment(vec![packs[1]], 0).await?;
    update.commit().await?;
    assert_eq!(cluster.node.collect_garbage(TABLE).await?.deleted_file_count, 0);

    let mut removal = Draft::begin(&cluster.node).await?;
    removal.entry.removed_segments.push(original.file.id);
    let head = removal.commit().await?;
    let report = cluster.start_node().collect_garbage(TABLE).await?;
    let expected = [original.file, original.pack_list.unwrap(), packs[0], packs[2]];
    assert_eq!(report.deleted_file_count, 4);
    assert_eq!(report.deleted_bytes, expected.iter().map(|file| file.length).sum::<u64>());
    assert!(cluster.has_all_files(&head).await?);

    cluster.replace_segments().await?;
    cluster.node.collect_garbage(TABLE).await?;
    assert_eq!(cluster.assert_no_orphans().await?, 3);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn listing_overlaps_the_round_trips_of_changed_tables() -> Result<()> {
    let (cluster, table_count) = (Cluster::start(HEAD_ONLY).await?, 200);
    for index in 1..table_count {
        cluster.create_table(&format!("agency{index}"), HEAD_ONLY).await?;
    }
    // The delays of a request and its reply add up to `max_delay` on average.
    let max_delay = Duration::from_millis(10);
    let (node, _) = cluster.start_faulty_node(0, FaultConfig { max_delay, ..Default::default() });
    let start_time = tokio::time::Instant::now();
    assert_eq!(node.list_live_files().await?.unreadable_files, []);
    assert!(start_time.elapsed() < max_delay * table_count, "{:?}", start_time.elapsed());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn report_counts_background_deletions_once() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    cluster.append_segment(1).await?;
    cluster.replace_segments().await?;
    cluster.start_node().collect_in_background(TABLE.into()).await?;
    assert_eq!(cluster.assert_no_orphans().await?, 3);
    for expected_count in [3, 0] {
        assert_eq!(cluster.node.collect_garbage(TABLE).await?.deleted_file_count, expected_count);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn restored_segments_outlive_their_source_version() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let node = &cluster.node;
    cluster.append_segment(2).await?;
    let source = cluster.delete_rows(0, [1]).await?;
    node.create_tag(TABLE, "source", None).await?;
    for is_segment_replaced in [false, true] {
        cluster.delete_rows(0, [2]).await?;
        if is_segment_replaced {
            cluster.replace_segments().await?;
        }
        node.collect_garbage(TABLE).await?;
        let mut restore = Draft::begin(node).await?;
        restore.restore_snapshot(&source).await?;
        let restored = restore.commit().await?;
        assert_eq!(restored.segments[0].deleted, source.segments[0].deleted);
        assert_eq!(restored.summary.row_count, source.summary.row_count);
    }
    node.delete_tag(TABLE, "source").await?;
    node.collect_garbage(TABLE).await?;
    assert!(cluster.has_all_files(&source).await?);
    assert_eq!(cluster.assert_no_orphans().await?, 4);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn delayed_restore_fails_once_its_source_is_collected() -> Result<()> {
    for collections_before_guard in 0..2 {
        let cluster = Cluster::start(HEAD_ONLY).await?;
        cluster.append_segment(1).await?;
        let pin = cluster.node.pin(TABLE, SnapshotSelector::Latest).await?;
        cluster.replace_segments().await?;
        // After a collection, the guard compares the range lease instead of the floor.
        for _ in 0..collections_before_guard {
            cluster.node.collect_garbage(TABLE).await?;
        }
        let mut restore = Draft::begin(&cluster.node).await?;
        restore.restore_snapshot(pin.snapshot()).await?;
        drop(pin);
        assert_eq!(cluster.node.collect_garbage(TABLE).await?.deleted_file_count, 3);
        assert_error_code(restore.commit().await, ErrorCode::Conflict);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn writer_paused_before_its_commit_keeps_its_files() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let mut draft = Draft::begin(&cluster.node).await?;
    draft.add_segment(Vec::new(), 2).await?;
    sleep_seconds(60).await;
    assert_eq!(cluster.node.collect_garbage(TABLE).await?.deleted_file_count, 0);
    assert!(cluster.has_all_files(&*draft.commit().await?).await?);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn another_node_completes_a_collection_that_stopped_at_any_point() -> Result<()> {
    let config = FaultConfig { max_delay: Duration::from_millis(4), ..FaultConfig::default() };
    for lifetime_ms in (0..).step_by(3) {
        let cluster = Cluster::start(HEAD_ONLY).await?;
        // Enough garbage that its list is a file.
        cluster.append_segment(800).await?;
        cluster.replace_segments().await?;
        let (node, _) = cluster.start_faulty_node(0, config);
        let outcome =
            timeout(Duration::from_millis(lifetime_ms), node.collect_garbage(TABLE)).await;
        cluster.node.storage().apply_tombstones().await?;
        cluster.node.collect_garbage(TABLE).await?;
        sleep_seconds(1).await;
        assert_eq!(cluster.assert_no_orphans().await?, 3, "stopped after {lifetime_ms} ms");
        if outcome.is_ok() {
            break;
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn catalog_size_is_constant_despite_an_old_tag() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    cluster.append_segment(1).await?;
    cluster.node.create_tag(TABLE, "old", None).await?;
    let mut key_counts = Vec::new();
    for commit_count in [10, 5000] {
        cluster.replace_segments().await?;
        for position in 0..commit_count {
            cluster.delete_rows(0, [position]).await?;
            cluster.node.write_checkpoint_if_due(TABLE).await?;
        }
        cluster.node.collect_garbage(TABLE).await?;
        assert_eq!(cluster.assert_no_orphans().await?, 6);
        key_counts.push(cluster.measure_catalog("tables/").await?.0);
    }
    assert_eq!(key_counts[0], key_counts[1]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn drop_loses_leases_and_leaves_no_file_or_key() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let node = &cluster.node;
    // More checkpoints than one transaction can delete.
    for index in 0..130 {
        cluster.replace_segments().await?;
        node.create_tag(TABLE, &format!("tag{index}"), None).await?;
    }
    node.collect_garbage(TABLE).await?;
    cluster.delete_rows(0, create_scattered_positions()).await?;
    let pin = node.pin(TABLE, SnapshotSelector::Latest).await?;
    let lease = node.grant_lease(&pin, Duration::from_secs(60)).await?.lease;
    let pending = Draft::begin(node).await?;

    let keys = TableKeys(cluster.start_node().drop_table(TABLE).await?);
    assert_error_code(node.pin(TABLE, SnapshotSelector::Latest).await, ErrorCode::NotFound);
    assert!(cluster.create_table(TABLE, HEAD_ONLY).await?);
    assert_error_code(node.pin(TABLE, SnapshotSelector::Lease(lease)).await, ErrorCode::LeaseLost);
    assert_error_code(pending.commit().await, ErrorCode::Conflict);
    sleep_seconds(1).await;
    assert_error_code(pin.confirm().await, ErrorCode::LeaseLost);
    assert_eq!(node.list_tags(TABLE).await?, []);
    assert_eq!(cluster.assert_no_orphans().await?, 0);
    assert_eq!(cluster.measure_catalog(&keys.table_prefix()).await?, (0, 0));
    assert_eq!(cluster.measure_catalog(REGISTRY_PREFIX).await?.0, 1);
    Ok(())
}

/// Deletes `file` from the store although it is live.
pub(super) async fn lose_file(cluster: &Cluster, file: FileRef) -> Result<()> {
    let storage = cluster.node.storage();
    cluster
        .node
        .catalog()
        .transact(Transaction::new([], storage.create_tombstones(&[file])))
        .await?;
    storage.apply_tombstones().await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn lost_pack_list_is_named_and_protects_the_packs_that_it_may_share() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    let original = cluster.append_segment(2).await?.segments[0].segment;
    let packs = list_packs(&cluster.node, &original).await?;
    let mut update = Draft::begin(&cluster.node).await?;
    update.add_segment(vec![packs[0]], 0).await?;
    update.entry.removed_segments.push(original.file.id);
    let pack_list = update.commit().await?.segments[0].segment.pack_list.unwrap();
    lose_file(&cluster, pack_list).await?;

    let listing = cluster.start_node().list_live_files().await?;
    let [unreadable_file] = &listing.unreadable_files[..] else { panic!("expected one file") };
    assert_eq!((&unreadable_file.table[..], unreadable_file.file_id), (TABLE, pack_list.id));
    let files = listing.file_lists.concat();
    assert!(files.contains(&pack_list) && files.contains(&packs[1]));
    let report = cluster.node.collect_garbage(TABLE).await?;
    assert_eq!(report.deleted_file_count, 2);
    assert!(report.blockers.concat().contains("unreadable"), "{:?}", report.blockers);
    assert!(cluster.list_stored_files().await?.contains(&packs[0].id));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn table_with_lost_metadata_files_can_be_dropped() -> Result<()> {
    // A checkpoint of this level has its bars in the same file as its segments.
    let cluster = Cluster::open(Catalog::in_memory_at(FormatLevel::RELEASE_0_2)).await?;
    cluster.create_table(TABLE, HEAD_ONLY).await?;
    cluster.append_segment(1).await?;
    // The checkpoint and the following log entry are large enough to be files.
    cluster.delete_rows(0, create_scattered_positions()).await?;
    cluster.node.collect_garbage(TABLE).await?;
    cluster.delete_rows(0, create_scattered_positions().map(|position| position + 1)).await?;
    cluster.append_segment(1).await?;
    for file in cluster.node.list_live_files().await?.file_lists.concat() {
        lose_file(&cluster, file).await?;
    }
    let node = cluster.start_node();
    assert_eq!(node.list_live_files().await?.unreadable_files.len(), 3);
    node.catalog().force_format_level(FormatLevel::NEWEST).await?;
    let table_id = node.drop_table(TABLE).await?;
    // The checkpoint may have bars, which only an admin can give up.
    assert_error_code(node.collect_dropped_tables().await, ErrorCode::Unavailable);
    node.discard_dropped_blocklist(TABLE, table_id).await?;
    node.collect_dropped_tables().await?;
    assert_eq!(cluster.measure_catalog(REGISTRY_PREFIX).await?.0, 0);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn scan_for_sparse_packs_reads_only_the_lists_that_a_change_affects() -> Result<()> {
    for segment_count in [4, 40] {
        let cluster = Cluster::start(HEAD_ONLY).await?;
        let node = &cluster.node;
        for _ in 0..segment_count {
            cluster.append_segment(1).await?;
        }
        let old_head = node.get_head(TABLE).await?;
        // Each of these two segments references half of one pack.
        let pack = FileRef {
            id: FileId::generate(),
            length: 1 << 30,
            ..old_head.segments[0].segment.file
        };
        let mut draft = Draft::begin(node).await?;
        for _ in 0..2 {
            draft
                .add_segment_with_usages(vec![PackUsage { pack, referenced_bytes: 500 << 20 }])
                .await?;
        }
        let removed_id = draft.entry.added_segments[0].file.id;
        let head = draft.commit().await?;
        let (packs, scan) = PackScan::default().find_sparse_packs(node, &head).await?;
        assert_eq!(packs, []);

        for entry in &old_head.segments {
            lose_file(&cluster, entry.segment.pack_list.unwrap()).await?;
        }
        let mut draft = Draft::begin(node).await?;
        draft.entry.removed_segments.push(removed_id);
        let head = draft.commit().await?;
        assert_eq!(scan.find_sparse_packs(node, &head).await?.0, [pack.id]);
    }
    Ok(())
}
