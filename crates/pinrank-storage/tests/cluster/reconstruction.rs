//! Repair of files that have no intact replica.

use std::fs;
use std::path::Path;

use pinrank_catalog::encode_value;
use pinrank_storage::LiveFiles;

use crate::harness::*;

/// Applies `damage` to each worker's copy of a new file, and waits until all copies are intact.
async fn check_repair(replica_count: usize, length: usize, damage: impl Fn(usize, &Path)) {
    let mut cluster = Cluster::start(replica_count, |config, _| {
        config.replica_count = Some(replica_count);
        config.scrub_bytes_per_second = 1 << 30;
    })
    .await;
    let files = cluster.commit_files([length]).await;
    let paths =
        Vec::from_iter(cluster.workers.iter().flat_map(|worker| worker.find_path(files[0].id)));
    for worker in &mut cluster.workers {
        worker.kill_process().await;
    }
    paths.iter().enumerate().for_each(|(index, path)| damage(index, path));
    for worker in &mut cluster.workers {
        worker.start_process().await.unwrap();
    }
    let expected = generate_bytes(length);
    wait_until(async || paths.iter().all(|path| fs::read(path).unwrap() == expected)).await;
    cluster.wait_for_copies(&files, replica_count).await;
}

/// Damages every `replica_count`th blob, from the one at `first_index` on.
fn corrupt_blobs(path: &Path, first_index: usize, replica_count: usize) {
    corrupt_bytes(
        path,
        (first_index * BLOB_BYTES..LARGE_BYTES).step_by(replica_count * BLOB_BYTES),
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_copies_are_merged_without_blob_checksums() {
    check_repair(3, 9000, |index, path| corrupt_bytes(path, (index * 30..9000).step_by(90))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_copies_are_merged_by_blob_and_in_their_unreferenced_bytes() {
    check_repair(2, LARGE_BYTES + 1000, |index, path| {
        corrupt_blobs(path, index, 2);
        corrupt_bytes(path, [0, 1, 500].map(|offset| LARGE_BYTES + index * 100 + offset));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn truncated_copy_supplies_its_remaining_blobs() {
    check_repair(2, LARGE_BYTES, |index, path| match index {
        0 => corrupt_file(path),
        _ => fs::write(path, &generate_bytes(LARGE_BYTES)[..BLOB_BYTES]).unwrap(),
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn adjacent_blobs_are_readable_before_the_repair() {
    let mut cluster = Cluster::start_replicated(2, 2).await;
    let pack = cluster.commit_files([LARGE_BYTES]).await[0].id;
    for (index, worker) in cluster.workers.iter_mut().enumerate() {
        worker.kill_process().await;
        corrupt_blobs(&worker.find_path(pack).unwrap(), index, 2);
        // A full disk prevents the repair.
        worker.config.capacity_bytes = Some(0);
        worker.start_process().await.unwrap();
    }
    let handles = cluster.create_reader().list_blobs(pack).await.unwrap();
    let blobs = cluster.get_storage().read_blobs(&handles).await.unwrap();
    assert!(blobs.concat() == generate_bytes(LARGE_BYTES));
}

/// A worker that was offline has the only copies of packs that an unreadable pack list references.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unreadable_pack_list_never_costs_an_offline_worker_its_packs() {
    let mut cluster = Cluster::start(3, |config, _| {
        config.replica_count = Some(1);
        config.replacement_delay = std::time::Duration::ZERO;
    })
    .await;
    let (pack_list, packs) = cluster.commit_pack_list(30).await;
    cluster.destroy_pack_list(&pack_list).await;
    cluster.workers[0].kill_process().await;
    for _ in 0..5 {
        cluster.wait_for_status(|status| status.moving_group_count > 0).await;
    }
    cluster.workers[0].start_process().await.unwrap();
    cluster.wait_for_status(|status| status.moving_group_count <= 1).await;
    cluster.assert_readable(&packs).await;
    cluster.overwrite_copies(&pack_list, |_| encode_value(&packs).into());
    cluster.wait_for_copies(&packs, 1).await;
}
