//! Checkpoints that share a base.

use std::collections::HashSet;
use std::sync::Arc;

use pinrank_catalog::{Catalog, FormatLevel};
use pinrank_core::api::Retention;
use pinrank_core::{FileRef, Result};
use pinrank_storage::LiveFiles;
use rand::prelude::*;

use super::fixture::*;
use crate::{LogEntry, Patch, PatchEdit, PatchValues, PayloadFormat, Snapshot, Tables};

/// Commits `segment_count` segments with 80 kB of deletion bitmap each, and collects the table.
async fn start_cluster(level: FormatLevel, segment_count: usize) -> Result<Cluster> {
    let cluster = Cluster::open(Catalog::in_memory_at(level)).await?;
    cluster.create_table(TABLE, HEAD_ONLY).await?;
    for index in 0..segment_count {
        cluster.append_segment(1).await?;
        let mut draft = Draft::begin(&cluster.node).await?;
        let new_segment = draft.base.segments.iter().find(|entry| entry.deleted.is_empty());
        let segment_id = new_segment.unwrap_or_else(|| panic!("segment {index}")).segment.file.id;
        draft.entry.deleted_rows.push((segment_id, create_scattered_positions().collect()));
        draft.commit().await?;
    }
    cluster.node.collect_garbage(TABLE).await?;
    Ok(cluster)
}

async fn list_live_files(node: &Tables) -> Result<HashSet<FileRef>> {
    Ok(node.list_live_files().await?.file_lists.concat().into_iter().collect())
}

/// Returns the bytes in new files and in catalog values of 20 collections, each after 10 deletes and
/// with a tag on another version.
async fn measure_checkpoint_bytes(level: FormatLevel, segment_count: usize) -> Result<u64> {
    let cluster = start_cluster(level, segment_count).await?;
    let (node, mut rng) = (&cluster.node, StdRng::seed_from_u64(0));
    let (mut seen_files, mut byte_count) = (list_live_files(node).await?, 0);
    for round in 0..20 {
        for index in 0..10 {
            let position = 10 * rng.random_range(0..SEGMENT_ROW_COUNT / 10) + 1;
            cluster.delete_rows(rng.random_range(0..segment_count), [position]).await?;
            if index == 5 {
                node.create_tag(TABLE, &format!("tag{round}"), None).await?;
            }
        }
        node.collect_garbage(TABLE).await?;
        let new_files =
            list_live_files(node).await?.into_iter().filter(|&file| seen_files.insert(file));
        byte_count += new_files.map(|file| file.length).sum::<u64>();
    }
    cluster.assert_no_orphans().await?;
    Ok(byte_count + 2 * cluster.measure_catalog("tables/").await?.1 as u64)
}

#[tokio::test(start_paused = true)]
async fn checkpoints_cost_their_changes_at_any_table_size() -> Result<()> {
    let whole_bytes = measure_checkpoint_bytes(FormatLevel::RELEASE_0_2, 4).await?;
    assert!(whole_bytes > 40 * 4 * 70_000, "{whole_bytes} bytes");
    for segment_count in [4, 40] {
        let byte_count = measure_checkpoint_bytes(FormatLevel::NEWEST, segment_count).await?;
        assert!(byte_count < 200_000, "{byte_count} bytes at {segment_count} segments");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn worker_and_collector_read_no_bitmaps() -> Result<()> {
    let cluster = start_cluster(FormatLevel::NEWEST, 2).await?;
    let node = &cluster.node;
    let head = cluster.delete_rows(0, [1]).await?;
    let record = node.open_log(head.id.table_id).find_checkpoint(u64::MAX).await?.unwrap();
    let tombstones = node.storage().create_tombstones(&[record.base.unwrap().segments_file]);
    node.catalog().transact(pinrank_catalog::Transaction::new([], tombstones)).await?;
    node.storage().apply_tombstones().await?;

    let worker =
        Tables::for_worker(node.catalog().clone(), node.storage().clone(), node.clock().clone());
    assert_eq!(worker.pin_header(TABLE.into()).await?.schema, head.schema);
    assert!(worker.list_live_files().await?.unreadable_files.is_empty());
    assert!(worker.get_head(TABLE).await.is_err());
    Ok(())
}

/// Makes one random change of the segments.
async fn change_segments(
    draft: &mut Draft,
    rng: &mut StdRng,
    history: &[Arc<Snapshot>],
) -> Result<()> {
    let entry = draft.base.segments.choose(rng).unwrap().clone();
    let segment_id = entry.segment.file.id;
    let count = if rng.random_ratio(1, 10) { 20_000 } else { 5 };
    let positions = (0..count).map(|_| rng.random_range(0..SEGMENT_ROW_COUNT)).collect();
    match rng.random_range(0..12) {
        0 => draft.add_segment(Vec::new(), 1).await?,
        1 => {
            draft.entry.removed_segments.push(segment_id);
            draft.add_segment(Vec::new(), 1).await?
        }
        2 if history.len() > 4 => draft.restore_snapshot(&history[history.len() - 3]).await?,
        3..8 => {
            // Any stored file serves as the key, because no value is read.
            let key_file = draft.write_file().await?;
            let values = PatchValues::Encrypted { key_file, ciphertext: vec![rng.random()].into() };
            let kept_count = entry.patches.len().saturating_sub(rng.random_range(0..3));
            let added = vec![Patch::new(positions, Vec::new(), values)];
            draft.entry.patch_edits.push(PatchEdit { segment_id, kept_count, added });
        }
        _ => {
            draft.entry =
                LogEntry { deleted_rows: vec![(segment_id, positions)], ..LogEntry::new("") }
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn every_checkpoint_of_a_random_history_equals_its_version() -> Result<()> {
    for seed in 0..4 {
        let cluster = start_cluster(FormatLevel::NEWEST, 6).await?;
        let (node, mut rng) = (&cluster.node, StdRng::seed_from_u64(seed));
        node.set_retention(TABLE, Some(Retention::default().versions), Some(0)).await?;
        let (mut history, mut tagged, mut bases) = (Vec::new(), Vec::new(), HashSet::new());
        for step in 0..150 {
            let mut draft = Draft::begin(node).await?;
            change_segments(&mut draft, &mut rng, &history).await?;
            let head = draft.commit().await?;
            let log = node.open_log(head.id.table_id);
            match rng.random_range(0..8) {
                0 => log.write_checkpoint(head.clone()).await?,
                1 => {
                    node.create_tag(TABLE, &step.to_string(), None).await?;
                    tagged.push(head.clone());
                }
                2 | 3 => drop(node.collect_garbage(TABLE).await?),
                _ => {}
            }
            bases.extend(log.find_checkpoint(u64::MAX).await?.unwrap().list_base_files());
            history.push(head);
        }
        node.collect_garbage(TABLE).await?;
        for expected in tagged.iter().chain(history.last()) {
            let actual = cluster.start_node().get_snapshot(expected.id).await?;
            assert!(actual.encode() == expected.encode(), "version {}", expected.id.version);
        }
        assert!((4..30).contains(&bases.len()), "{} files of bases", bases.len());
        cluster.assert_no_orphans().await?;
        node.drop_table(TABLE).await?;
        node.collect_dropped_tables().await?;
        assert_eq!(cluster.assert_no_orphans().await?, 0);
    }
    Ok(())
}
