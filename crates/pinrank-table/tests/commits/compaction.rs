//! What compaction rewrites, and what it leaves alone.

use std::time::Duration;

use pinrank_table::Snapshot;
use pinrank_table::read_pack_list;
use tokio::time::{sleep, timeout};

use crate::harness::{COORDINATOR_ROLE, Cluster, TABLE, create_rows, select_ids};
use crate::model::{Rows, Selector, Write};

#[tokio::test(start_paused = true)]
async fn purge_removes_blobs_whose_rows_an_earlier_compaction_dropped() {
    let rows = create_rows(0..10, 0);
    let (cluster, node) = Cluster::start_with_table(&rows).await;
    node.commit(Write::Delete(select_ids([3]))).await;
    node.commit(Write::Upsert(create_rows([4], 0))).await;
    node.writer.compact(TABLE, false).await.unwrap();
    cluster.collect_old_versions().await;
    assert!(cluster.stores_blob(&rows[&3]).await, "ordinary compaction rewrote a dense pack");

    // Two blobs are now referenced twice, so the referenced bytes equal the pack's length.
    node.commit(Write::SetComponent(select_ids([5, 6]), 1)).await;
    let expected = cluster.read_head_rows().await;
    let version = node.writer.compact(TABLE, true).await.unwrap();
    cluster.collect_old_versions().await;
    for (id, row) in &rows {
        assert_eq!(cluster.stores_blob(row).await, ![3, 4].contains(id));
    }
    assert_eq!(cluster.read_head_rows().await, expected);
    assert_eq!(node.writer.compact(TABLE, true).await, Ok(version));
    assert_eq!(node.writer.compact(TABLE, false).await, Ok(version));
}

#[tokio::test(start_paused = true)]
async fn full_segments_are_rewritten_only_for_their_deleted_rows() {
    let cluster = Cluster::start().await;
    let node = cluster.add_node_with_roles(0, COORDINATOR_ROLE, "").await;
    node.create_table(&create_rows(0..100_000, 0), None).await.unwrap();
    let first_segment = cluster.get_head().await.segments[0].segment;
    node.commit(Write::Upsert(create_rows(100_000..200_000, 0))).await;
    let takedown = node.commit(Write::Delete(select_ids([5]))).await;
    assert_eq!(node.writer.compact(TABLE, false).await, Ok(takedown.version));

    node.commit(Write::Delete(select_ids(101_000..200_000))).await;
    timeout(Duration::from_secs(90), node.writer.run_maintenance()).await.unwrap_err();
    let head = cluster.get_head().await;
    assert!(head.find_segment(first_segment.file.id).is_some());
    let rewritten = head.segments.iter().find(|entry| entry.segment.min_id == 100_000).unwrap();
    assert_eq!(rewritten.segment.row_count, 1000);
    let packs = read_pack_list(&cluster.storage, &rewritten.segment).await.unwrap();
    assert!(packs.iter().all(|usage| usage.pack.length < 2 * usage.referenced_bytes));
}

#[tokio::test(start_paused = true)]
async fn maintenance_bounds_the_patch_and_file_counts() {
    let rows = check_maintenance(Write::SetLabel, |index, head| {
        let [entry] = &head.segments[..] else { panic!("update {index} added a segment") };
        let patch_count = entry.patches.len();
        assert!(patch_count <= 80, "{patch_count} patches after {index} updates");
    });
    assert_eq!(rows.await.values().filter(|row| row.label == -1).count(), 4000);
}

#[tokio::test(start_paused = true)]
async fn maintenance_bounds_the_segment_and_file_counts() {
    let rows = check_maintenance(Write::SetComponent, |index, head| {
        let segment_count = head.segments.len();
        assert!(segment_count <= 36, "{segment_count} segments after {index} updates");
    });
    assert_eq!(rows.await.values().filter(|row| row.component == -1).count(), 4000);
}

/// Commits 1,000 updates of four rows while maintenance runs, and returns the final rows.
async fn check_maintenance(
    create_update: fn(Selector, i64) -> Write,
    check_head: fn(i64, &Snapshot),
) -> Rows {
    let cluster = Cluster::start().await;
    let node = cluster.add_node_with_roles(0, COORDINATOR_ROLE, "").await;
    node.create_table(&create_rows(0..10_000, 0), None).await.unwrap();
    let run_updates = async {
        for index in 0..1000 {
            node.commit(create_update(select_ids(4 * index..4 * index + 4), -1)).await;
            check_head(index, &*cluster.get_head().await);
            sleep(Duration::from_millis(200)).await;
        }
        sleep(Duration::from_secs(30)).await;
    };
    tokio::select! {
        () = node.writer.run_maintenance() => unreachable!(),
        () = run_updates => {}
    }
    assert!(cluster.storage.list_stored_files().await.unwrap().len() < 150);
    cluster.read_head_rows().await
}

#[tokio::test(start_paused = true)]
async fn small_updates_do_not_rewrite_a_table_wide_patch() {
    let cluster = Cluster::start().await;
    let node = cluster.add_node_with_roles(0, COORDINATOR_ROLE, "").await;
    node.create_table(&create_rows(0..10_000, 0), None).await.unwrap();
    node.commit(Write::MergeLabels((0..10_000).map(|id| (id, id)).collect())).await;
    let feed = cluster.get_head().await.segments[0].patches[0].clone();
    for round in 0..2 {
        for id in 0..70 {
            node.commit(Write::SetLabel(select_ids([70 * round + id]), -1)).await;
        }
        node.writer.compact(TABLE, false).await.unwrap();
        let patches = cluster.get_head().await.segments[0].patches.clone();
        assert_eq!((patches.len(), &patches[0]), (2, &feed));
        assert_eq!(patches[1].positions.len(), 70 * (round as u64 + 1));
    }
    let rows = cluster.read_head_rows().await;
    assert!(rows.iter().all(|(&id, row)| row.label == if id < 140 { -1 } else { id }));
}

#[tokio::test(start_paused = true)]
async fn repeated_feeds_of_a_column_become_one_patch() {
    let cluster = Cluster::start().await;
    let node = cluster.add_node_with_roles(0, COORDINATOR_ROLE, "").await;
    node.create_table(&create_rows(0..20_000, 0), None).await.unwrap();
    for label in 1..=16 {
        node.commit(Write::MergeLabels((0..20_000).map(|id| (id, label)).collect())).await;
    }
    let version = node.writer.compact(TABLE, false).await.unwrap();
    assert_eq!(cluster.get_head().await.segments[0].patches.len(), 1);
    assert_eq!(node.writer.compact(TABLE, false).await, Ok(version));
    assert!(cluster.read_head_rows().await.values().all(|row| row.label == 16));
}

#[tokio::test(start_paused = true)]
async fn a_purge_of_a_table_that_is_dropped_meanwhile_reports_the_drop() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    node.commit(Write::Delete(select_ids([1]))).await;
    let purge = node.pause_in_rebase(node.writer.compact(TABLE, true)).await;
    cluster.tables.drop_table(TABLE).await.unwrap();
    node.source.failure_interval.store(1, std::sync::atomic::Ordering::Relaxed);
    assert_eq!(purge.await.unwrap_err().code, pinrank_core::ErrorCode::NotFound);
}
