//! Measurements of repair and reconciliation. Run each by itself, with `TMPDIR` on a tmpfs:
//! `cargo test --workspace --test cluster scale::NAME -- --ignored --nocapture`

use std::collections::HashMap;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use pinrank_core::{FileId, FileRef, GroupId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::benchmark::read_cpu_seconds;
use crate::harness::{Cluster, LISTING_COUNT, SYNTHETIC_LISTS, generate_bytes, wait_until};

/// The repair rate is scaled down with the data, so that it is the limit, as on real disks.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn measure_rebuild_of_a_lost_worker() {
    let mut cluster = Cluster::start(64, |config, _| {
        config.replica_count = Some(2);
        config.repair_bytes_per_second = 32 << 10;
        config.replacement_delay = Duration::ZERO;
        config.maintenance_interval = Duration::from_millis(200);
    })
    .await;
    // A worker copies up to 16 files between two pauses, so each must receive many more.
    let upload = cluster.get_storage().begin_upload().await.unwrap();
    let writes = stream::iter(0..200_000).map(|_| upload.write_file(generate_bytes(1000)));
    let files: Vec<_> = writes.buffer_unordered(8).try_collect().await.unwrap();
    SYNTHETIC_LISTS.lock().push(files.into());
    assert!(cluster.table.commit_files(&upload.create_ticket(), &[]).await.unwrap());
    wait_until(async || cluster.get_storage().get_status().await.unwrap().is_replicated).await;
    let count_files = |cluster: &Cluster| {
        Vec::from_iter(cluster.workers.iter().map(|worker| worker.list_paths().len()))
    };
    let (initial_counts, start_time) = (count_files(&cluster), Instant::now());
    cluster.workers[0].kill_process().await;
    cluster.wait_for_status(|status| status.under_replicated_file_count > 0).await;
    cluster.wait_for_status(|status| status.under_replicated_file_count == 0).await;
    let duration = start_time.elapsed();
    let counts = count_files(&cluster).into_iter().zip(&initial_counts);
    let destination_count = counts.filter(|(count, initial)| count > initial).count();
    println!("{} files onto {destination_count} workers in {duration:.1?}", initial_counts[0]);
}

/// The packs are empty files, 750 for each segment and 50,000 on each worker.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement that needs 5 GB of memory"]
async fn measure_round_with_six_million_packs() {
    const ROUND_COUNT: usize = 3;
    let mut cluster = Cluster::start(120, |config, _| {
        config.replica_count = Some(1);
        config.replacement_delay = Duration::from_secs(3600);
        config.maintenance_interval = Duration::from_secs(1);
    })
    .await;
    let directories =
        HashMap::<_, _>::from_iter(cluster.workers.iter().map(|worker| {
            (worker.info.address.clone(), worker.config.data_directory.join("files"))
        }));
    let group_addresses = (0..).map(|id| cluster.get_storage().locate_group(GroupId(id)).pop());
    let group_directories =
        Vec::from_iter(group_addresses.map_while(|address| directories.get(&address?)));
    for node in cluster.workers.iter_mut().chain([&mut cluster.coordinator]) {
        node.kill_process().await;
    }
    let (mut rng, empty_path) = (StdRng::seed_from_u64(0), cluster.directory.path().join("empty"));
    std::fs::write(&empty_path, []).unwrap();
    let mut create_pack = |_| {
        let (id, group) = (FileId(rng.random()), rng.random_range(0..group_directories.len()));
        let path = group_directories[group].join(format!("{id}-{group}-0-00000000.v1"));
        std::fs::hard_link(&empty_path, path).unwrap();
        FileRef { id, group: GroupId(group as u32), length: 0, checksum: 0 }
    };
    *SYNTHETIC_LISTS.lock() = (0..8000).map(|_| (0..750).map(&mut create_pack).collect()).collect();
    for node in [&mut cluster.coordinator].into_iter().chain(&mut cluster.workers) {
        node.start_process().await.unwrap();
    }
    let wait_for_rounds = async |count: usize| {
        for _ in 0..count {
            let previous_count = LISTING_COUNT.load(Ordering::Relaxed);
            wait_until(async || {
                cluster.get_storage().get_status().await.unwrap();
                LISTING_COUNT.load(Ordering::Relaxed) > previous_count
            })
            .await;
        }
        (LISTING_COUNT.load(Ordering::Relaxed), read_cpu_seconds(), Instant::now())
    };
    let (first_count, first_seconds, start_time) = wait_for_rounds(ROUND_COUNT).await;
    let (last_count, last_seconds, end_time) = wait_for_rounds(ROUND_COUNT).await;
    let count = (last_count - first_count) as f64;
    let status = cluster.get_storage().get_status().await.unwrap();
    println!(
        "{:.2} CPU s on all nodes for a round, one in {:.2?}; is_replicated: {}",
        (last_seconds - first_seconds) / count,
        (end_time - start_time).div_f64(count),
        status.is_replicated
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it creates a million files, and must run alone"]
async fn worker_with_a_million_files_answers_a_round() {
    let mut cluster = Cluster::start_replicated(1, 1).await;
    cluster.coordinator.kill_process().await;
    cluster.workers[0].kill_process().await;
    let (mut rng, directory) =
        (StdRng::seed_from_u64(0), &cluster.workers[0].config.data_directory);
    // ext4 allows 65,000 links to one file.
    let create_packs = |group: u32| {
        let empty_path = directory.join(group.to_string());
        std::fs::write(&empty_path, []).unwrap();
        let create_pack = |_| {
            let id = FileId(rng.random());
            let path = directory.join(format!("files/{id}-{group}-0-00000000.v1"));
            std::fs::hard_link(&empty_path, path).unwrap();
            FileRef { id, group: GroupId(group), length: 0, checksum: 0 }
        };
        (0..62_500).map(create_pack).collect()
    };
    *SYNTHETIC_LISTS.lock() = (0..16).map(create_packs).collect();
    cluster.workers[0].start_process().await.unwrap();
    cluster.coordinator.start_process().await.unwrap();
    cluster.wait_for_status(|status| status.file_count == 1_000_000 && status.was_replicated).await;
}
