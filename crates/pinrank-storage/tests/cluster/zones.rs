//! Replicas in zones.

use std::collections::BTreeSet;
use std::time::Duration;

use pinrank_core::FileRef;

use crate::harness::*;

const ZONES: [&str; 3] = ["a", "b", "c"];

/// Worker `index` is in zone `index % 3`.
async fn start_cluster(worker_count: usize, has_zones: bool, delay: Duration) -> Cluster {
    let mut cluster = Cluster::start(0, |config, _| config.replacement_delay = delay).await;
    for zone in ZONES.iter().cycle().take(worker_count) {
        let mut worker = cluster.create_worker();
        worker.info.zone = zone.parse().ok().filter(|_| has_zones);
        worker.start_process().await.unwrap();
        cluster.workers.push(worker);
    }
    cluster.wait_for_status(|status| status.workers.len() == worker_count).await;
    cluster
}

fn count_zones(cluster: &Cluster, file: &FileRef) -> usize {
    BTreeSet::from_iter(cluster.find_holders(file).iter().map(|index| index % ZONES.len())).len()
}

async fn wait_for_spread(cluster: &Cluster, files: &[FileRef]) {
    cluster.wait_for_status(|status| status.zone_fault_tolerance == Some(2)).await;
    cluster.wait_for_copies(files, 3).await;
    assert!(files.iter().all(|file| count_zones(cluster, file) == 3));
    cluster.assert_readable(files).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_avoid_a_silent_zone_and_regain_their_spread() {
    // The zone has more workers than a write has concurrent attempts.
    let cluster = start_cluster(12, true, Duration::from_secs(600)).await;
    let mut files = cluster.commit_files((1..20).chain([LARGE_BYTES])).await;
    wait_for_spread(&cluster, &files).await;

    for length in [100, LARGE_BYTES + 1] {
        let pauses =
            Vec::from_iter(cluster.workers.iter().skip(2).step_by(3).map(Node::pause_process));
        let new_files = cluster.commit_files(length..length + 3).await;
        assert!(new_files.iter().all(|file| count_zones(&cluster, file) == 2));
        files.extend(new_files);
        cluster.assert_readable(&files).await;
        drop(pauses);
        wait_for_spread(&cluster, &files).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_zone_is_rebuilt_in_the_others_and_then_in_its_replacement() {
    let mut cluster = start_cluster(6, true, Duration::from_millis(100)).await;
    let files = cluster.commit_files(1..40).await;
    for worker in cluster.workers.iter_mut().skip(2).step_by(3) {
        worker.kill_process().await;
    }
    cluster.wait_for_copies(&files, 3).await;
    assert!(files.iter().all(|file| count_zones(&cluster, file) == 2));
    let status = cluster.get_storage().get_status().await.unwrap().replication.unwrap();
    assert_eq!(
        (status.zone_fault_tolerance, status.zone_write_fault_tolerance),
        (Some(1), Some(0))
    );

    for worker in cluster.workers.iter_mut().skip(2).step_by(3) {
        worker.replace_disk();
        worker.start_process().await.unwrap();
    }
    wait_for_spread(&cluster, &files).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn existing_files_are_spread_when_their_workers_get_zones() {
    let mut cluster = start_cluster(9, false, Duration::from_secs(600)).await;
    let files = cluster.commit_files(1..60).await;
    assert!(files.iter().any(|file| count_zones(&cluster, file) < 3));
    let status = cluster.get_storage().get_status().await.unwrap().replication.unwrap();
    assert_eq!(status.zone_fault_tolerance, None);
    for (worker, zone) in cluster.workers.iter_mut().zip(ZONES.iter().cycle()) {
        worker.kill_process().await;
        worker.info.zone = zone.parse().ok();
        worker.start_process().await.unwrap();
    }
    wait_for_spread(&cluster, &files).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn files_of_a_store_are_served_by_a_worker_of_each_zone() {
    let mut cluster = Cluster::start(0, |config, directory| {
        config.store = pinrank_storage::StoreLocation::Directory(directory.join("store"));
    })
    .await;
    for zone in ["a", "a", "a", "a", "b", "c"] {
        let mut worker = cluster.create_worker();
        worker.info.zone = zone.parse().ok();
        worker.start_process().await.unwrap();
        cluster.wait_for_membership(&worker, true).await;
        cluster.workers.push(worker);
    }
    let mut used_addresses = BTreeSet::new();
    for group in (0..200).map(pinrank_core::GroupId) {
        let addresses = cluster.get_storage().locate_group(group);
        assert!(cluster.workers[4..].iter().all(|worker| addresses.contains(&worker.info.address)));
        used_addresses.extend(addresses);
    }
    assert!(used_addresses.len() > 3);
}
