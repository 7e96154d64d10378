//! Seeded races: uploads against fences and GC, membership changes against uploads, and repair
//! against GC, under the faults of [`crate::faults`]. A seed fixes the workload and the faults, but not the thread schedule.
//! `PINRANK_SIMULATION_SEEDS` sets the number of seeds.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use pinrank_catalog::FaultConfig;
use pinrank_core::{FileRef, Result};
use pinrank_storage::{LiveFiles, Storage};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::faults::FaultSource;
use crate::harness::{Cluster, FileTable, generate_bytes, wait_until};

const WORKER_COUNT: usize = 4;
/// Each of the 8 kinds of fault is expected twice for each seed.
const FAULT_COUNT: usize = 16;
const CATALOG_FAULTS: FaultConfig = FaultConfig {
    max_delay: Duration::from_millis(3),
    lost_request_probability: 0.003,
    lost_reply_probability: 0.003,
    late_apply_probability: 0.003,
    max_late_delay: Duration::from_millis(200),
};

/// The files whose commit was acknowledged and whose deletion was never attempted.
type AcknowledgedFiles = Mutex<BTreeSet<FileRef>>;

pub async fn sleep_randomly(max_milliseconds: u64, rng: &mut StdRng) {
    sleep(Duration::from_millis(rng.random_range(0..max_milliseconds))).await;
}

/// Writes files slowly, then commits them, abandons them, or races the commit with the fence.
async fn run_upload(
    storage: &Storage,
    table: &FileTable,
    rng: &mut StdRng,
) -> Result<Vec<FileRef>> {
    let upload = storage.begin_upload().await?;
    let mut files = Vec::new();
    for _ in 0..rng.random_range(1..4) {
        files.push(upload.write_file(generate_bytes(rng.random_range(1..300_000))).await?);
        sleep_randomly(100, rng).await;
    }
    let ticket = upload.create_ticket();
    let _open_upload = rng.random_bool(0.6).then_some(upload);
    let is_committed = rng.random_bool(0.9) && table.commit_files(&ticket, &files).await?;
    Ok(if is_committed { files } else { Vec::new() })
}

async fn run_client(storage: &Storage, table: &FileTable, files: &AcknowledgedFiles, seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    loop {
        let new_files = run_upload(storage, table, &mut rng).await.unwrap_or_default();
        files.lock().extend(new_files);
        let deleted_file = files.lock().iter().copied().choose(&mut rng);
        if let Some(file) = deleted_file.filter(|_| rng.random_bool(0.5)) {
            files.lock().remove(&file);
            // After an injected fault the file is either live or deleted; both are checked.
            let _ = table.delete_file(storage, file).await;
        }
    }
}

/// Describes what separates the cluster from its final state, in which the disks hold exactly the
/// live files and the catalog holds only the settings and the placement map.
async fn find_difference(cluster: &Cluster, replica_count: usize) -> Option<String> {
    let listing = cluster.create_reader().list_live_files().await.unwrap();
    if let Some(file) = listing.unreadable_files.first() {
        return Some(format!("unreadable file {}", file.file_id));
    }
    let live_files = listing.file_lists.concat();
    for file in &live_files {
        let copy_count = cluster.find_holders(file).len();
        if copy_count != replica_count {
            return Some(format!("{file:?} with {copy_count} copies"));
        }
    }
    let path_count: usize = cluster.workers.iter().map(|worker| worker.list_paths().len()).sum();
    if path_count != live_files.len() * replica_count {
        return Some(format!("{path_count} paths for {} live files", live_files.len()));
    }
    let entries = cluster.table.0.list("storage/").await.unwrap().entries;
    entries
        .into_iter()
        .map(|entry| entry.key)
        .find(|key| key != "storage/settings" && key != "storage/placement")
}

async fn run_simulation(seed: u64, replica_count: usize) {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::start(WORKER_COUNT, |config, _| {
        config.replica_count = Some(replica_count);
        config.replacement_delay = Duration::from_millis(100);
        config.rebalance_threshold_bytes = 1;
        config.repair_bytes_per_second = 20 << 20;
    })
    .await;
    let mut injectors = Vec::new();
    for node in cluster.workers.iter_mut().chain([&mut cluster.coordinator]) {
        node.kill_process().await;
        let (catalog, injector) = node.catalog.with_faults(rng.random(), FaultConfig::default());
        node.catalog = catalog;
        // With the highest ID, the clients' coordinator is the controller only during its restarts.
        if !node.info.roles.fetch {
            node.info.id.0.fill(u8::MAX);
        }
        node.start_process().await.unwrap();
        injectors.push(injector);
    }
    let (catalog, injector) = cluster.table.0.with_faults(rng.random(), FaultConfig::default());
    injectors.push(injector);
    let mut fault_source = FaultSource::start(&cluster, catalog, replica_count, rng.random()).await;
    injectors.iter().for_each(|injector| injector.set_config(CATALOG_FAULTS));

    let (storage, table) =
        (cluster.get_storage().clone(), FileTable(cluster.coordinator.catalog.clone()));
    let files = AcknowledgedFiles::default();
    let clients = futures::future::join_all(
        (0..6).map(|_| run_client(&storage, &table, &files, rng.random())),
    );
    let faults = async {
        for fault_index in 0..FAULT_COUNT {
            wait_until(async || files.lock().len() > 2 * fault_index).await;
            fault_source.inject_fault(&mut cluster).await;
        }
    };
    tokio::select! {
        _ = clients => {}
        () = faults => {}
    }
    injectors.iter().for_each(|injector| injector.set_config(FaultConfig::default()));

    let mut last_difference = None;
    wait_until(async || {
        fault_source.discard_destroyed_disks(&cluster).await;
        let difference = find_difference(&cluster, replica_count).await;
        if difference != last_difference {
            println!("seed {seed}: waiting for {difference:?}");
        }
        last_difference = difference;
        last_difference.is_none()
    })
    .await;
    let files = Vec::from_iter(files.into_inner());
    println!("seed {seed}: {} acknowledged files", files.len());
    cluster.assert_readable(&files).await;
    cluster.assert_readable(&fault_source.packs).await;
}

async fn run_simulations(replica_count: usize) {
    let seed_count =
        std::env::var("PINRANK_SIMULATION_SEEDS").map_or(3, |text| text.parse().unwrap());
    futures::stream::iter(0..seed_count)
        .for_each_concurrent(3, |seed| run_simulation(seed, replica_count))
        .await;
}

/// With one replica, any premature deletion loses a file, because repair cannot hide it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn races_never_delete_the_only_copy() {
    run_simulations(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn races_and_tolerated_disk_losses_never_lose_a_commit() {
    run_simulations(2).await;
}
