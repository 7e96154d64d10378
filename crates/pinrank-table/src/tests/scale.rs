//! Measurements at the design's scale, on the in-memory catalog and storage. Run each by itself:
//! `cargo test --release -p pinrank-table --lib tests::scale::NAME -- --ignored --nocapture`

use std::time::Instant;

use pinrank_core::api::Retention;
use pinrank_core::{FileId, FileRef, GroupId, Result};
use pinrank_storage::LiveFiles;
use rand::prelude::*;

use super::fixture::*;
use crate::metrics::PACK_LIST_READS;
use crate::{MAX_LEASE_TTL, SnapshotSelector};

const RETENTION: Retention = Retention { versions: 6, seconds: 0 };
const SEGMENT_COUNT: usize = 8000;
const PACKS_PER_SEGMENT: usize = 750;

#[tokio::test]
#[ignore = "a measurement that needs 1 GB of memory"]
async fn measure_six_million_packs() -> Result<()> {
    let (cluster, mut rng) = (Cluster::start(HEAD_ONLY).await?, StdRng::seed_from_u64(0));
    let node = &cluster.node;
    for _ in 0..SEGMENT_COUNT / 100 {
        let mut draft = Draft::begin(node).await?;
        for _ in 0..100 {
            draft.add_segment(generate_packs(&mut rng), 0).await?;
        }
        draft.commit().await?;
    }
    measure("first collection, no dead pack", 1, async || node.collect_garbage(TABLE).await)
        .await?;
    measure("commit", 1000, async || {
        cluster.delete_rows(rng.random_range(0..SEGMENT_COUNT), [rng.random_range(0..1000)]).await
    })
    .await?;
    measure("checkpoint", 1, async || node.write_checkpoint_if_due(TABLE).await).await?;
    measure_reads(&cluster).await?;

    for (round, dead_pack_count) in [0, 5, 5, 5, 5].into_iter().enumerate() {
        merge_two_segments(&cluster, dead_pack_count).await?;
        let label = format!("collection of 2 segments and {dead_pack_count} packs");
        let read_count = measure(&label, 1, async || node.collect_garbage(TABLE).await).await?;
        // The first dead pack makes the node read every pack list once.
        assert!(read_count < 10 || round == 1, "read {read_count} pack lists");
    }
    for label in ["first list of live files", "next list of live files"] {
        merge_two_segments(&cluster, 0).await?;
        measure(label, 1, async || {
            let lists = node.list_live_files().await?.file_lists;
            assert!(
                lists.iter().map(|list| list.len()).sum::<usize>()
                    > SEGMENT_COUNT * PACKS_PER_SEGMENT
            );
            Ok(())
        })
        .await?;
    }
    println!("catalog keys and bytes: {:?}", cluster.measure_catalog("").await?);
    Ok(())
}

#[tokio::test(start_paused = true)]
#[ignore = "a measurement"]
async fn measure_long_history() -> Result<()> {
    let (cluster, mut rng) = (Cluster::start(RETENTION).await?, StdRng::seed_from_u64(0));
    let node = &cluster.node;
    // The catalog shares this process, so its history must be compacted as in a cluster.
    let catalog = node.catalog().clone();
    tokio::spawn(async move { catalog.run_maintenance().await });
    for _ in 0..200 {
        cluster.append_segment(1).await?;
    }
    node.create_tag(TABLE, "old", Some(200)).await?;
    node.grant_lease(&node.pin(TABLE, SnapshotSelector::Latest).await?, MAX_LEASE_TTL).await?;
    let mut key_counts = Vec::new();
    for round in 1..=100 {
        let start = Instant::now();
        for _ in 0..100 {
            for _ in 0..8 {
                let position = rng.random_range(0..SEGMENT_ROW_COUNT);
                cluster.delete_rows(rng.random_range(0..200), [position]).await?;
            }
            cluster.append_segment(1).await?;
            merge_two_segments(&cluster, 1).await?;
            node.write_checkpoint_if_due(TABLE).await?;
        }
        let commit_duration = start.elapsed() / 1000;
        sleep_seconds(100).await;
        node.collect_garbage(TABLE).await?;
        if [10, 50, 100].contains(&round) {
            let (key_count, byte_count) = cluster.measure_catalog("tables/").await?;
            let file_count = cluster.assert_no_orphans().await?;
            println!(
                "{round},000 commits: {commit_duration:.1?} each; {key_count} catalog keys of \
                 {byte_count} bytes; {file_count} files"
            );
            measure_reads(&cluster).await?;
            key_counts.push(key_count);
        }
    }
    // A periodic checkpoint can fall among the retained versions.
    assert!(key_counts[2] <= key_counts[0] + 1, "{key_counts:?}");
    Ok(())
}

/// Returns references to packs that are not stored.
fn generate_packs(rng: &mut StdRng) -> Vec<FileRef> {
    let generate_pack = |_| FileRef {
        id: FileId(rng.random()),
        group: GroupId(rng.random_range(0..4096)),
        length: 64 << 20,
        checksum: rng.random(),
    };
    (0..PACKS_PER_SEGMENT).map(generate_pack).collect()
}

/// Replaces two segments with one that references all but `dead_pack_count` of their packs.
async fn merge_two_segments(cluster: &Cluster, dead_pack_count: usize) -> Result<()> {
    let mut draft = Draft::begin(&cluster.node).await?;
    let mut rng = StdRng::seed_from_u64(draft.base.id.version);
    let mut packs = Vec::new();
    for entry in draft.base.segments.choose_multiple(&mut rng, 2) {
        packs.extend(list_packs(&cluster.node, &entry.segment).await?);
        draft.entry.removed_segments.push(entry.segment.file.id);
    }
    draft.add_segment(packs.split_off(dead_pack_count), 0).await?;
    draft.commit().await.map(drop)
}

async fn measure_reads(cluster: &Cluster) -> Result<()> {
    measure("pin", 10_000, async || cluster.node.pin(TABLE, SnapshotSelector::Latest).await)
        .await?;
    measure("start-up", 20, async || cluster.start_node().get_head(TABLE).await).await.map(drop)
}

/// Prints the mean duration of `operation`, and returns the number of pack lists that it read.
async fn measure<T>(
    label: &str,
    repeat_count: u32,
    mut operation: impl AsyncFnMut() -> Result<T>,
) -> Result<u64> {
    let (start, initial_read_count) = (Instant::now(), PACK_LIST_READS.get());
    for _ in 0..repeat_count {
        operation().await?;
    }
    let duration = start.elapsed() / repeat_count;
    let read_count = PACK_LIST_READS.get() - initial_read_count;
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let memory = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap_or("unknown");
    println!("{label}: {duration:.1?}, {read_count} pack lists read, RSS {}", memory.trim());
    Ok(read_count)
}
