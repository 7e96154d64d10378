//! Writes, reads, repair and moves with `--store none`.

use std::time::Duration;

use pinrank_core::ErrorCode;

use crate::harness::{Cluster, LARGE_BYTES, corrupt_file, generate_bytes, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_and_reads_avoid_a_paused_worker() {
    let cluster = Cluster::start_replicated(4, 3).await;
    let old_files = cluster.commit_files([10, 20, 30, LARGE_BYTES, LARGE_BYTES]).await;
    let _pause = cluster.workers[0].pause_process();
    for file in cluster.commit_files((1..20).chain([LARGE_BYTES])).await {
        assert_eq!(cluster.find_holders(&file), [1, 2, 3].into());
    }
    cluster.assert_readable(&old_files).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_need_exactly_the_replica_count_of_workers() {
    let mut cluster = Cluster::start_replicated(12, 3).await;
    // The killed workers are still listed as members.
    cluster.workers[3..].iter_mut().for_each(|worker| worker.process = None);
    for file in cluster.commit_files([10, LARGE_BYTES]).await {
        assert_eq!(cluster.find_holders(&file), [0, 1, 2].into());
    }
    cluster.workers[2].kill_process().await;
    let upload = cluster.get_storage().begin_upload().await.unwrap();
    let error = upload.write_file(generate_bytes(10)).await.unwrap_err();
    assert!(
        error.code == ErrorCode::Unavailable && error.message.contains("3 replicas"),
        "{error}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn empty_disks_at_the_same_addresses_are_filled_without_the_replacement_delay() {
    let mut cluster = Cluster::start(3, |config, _| config.replacement_delay = Duration::MAX).await;
    let files = cluster.commit_files((1..30).chain([LARGE_BYTES])).await;
    cluster.wait_for_status(|status| status.fault_tolerance == 2 && status.file_count == 30).await;
    for (index, fault_tolerance) in [(0, 1), (1, 0)] {
        cluster.workers[index].kill_process().await;
        cluster
            .wait_for_status(|status| {
                status.fault_tolerance == fault_tolerance
                    && status.under_replicated_file_count == 30
            })
            .await;
    }
    cluster.assert_readable(&files).await;
    for worker in &mut cluster.workers[..2] {
        worker.replace_disk();
        worker.start_process().await.unwrap();
    }
    cluster.wait_for_copies(&files, 3).await;
    cluster.wait_for_status(|status| status.workers.len() == 3).await;
    cluster.workers[2].kill_process().await;
    cluster.assert_readable(&files).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dead_worker_is_replaced_and_empties_its_disk_when_it_returns() {
    let mut cluster =
        Cluster::start(4, |config, _| config.replacement_delay = Duration::from_millis(200)).await;
    let files = cluster.commit_files(1..40).await;
    cluster.workers[0].kill_process().await;
    cluster.wait_for_copies(&files, 3).await;
    let offline_nodes = cluster.get_storage().apply_tombstones().await.unwrap().offline_nodes;
    assert!(offline_nodes.iter().any(|node| node.node_id == cluster.workers[0].info.id));
    cluster.workers[0].start_process().await.unwrap();
    wait_until(async || cluster.workers[0].list_paths().is_empty()).await;
    cluster.assert_readable(&files).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_skip_and_report_a_corrupted_replica() {
    let cluster = Cluster::start_replicated(2, 2).await;
    let files = cluster.commit_files([1000]).await;
    let path = cluster.workers[0].find_path(files[0].id).unwrap();
    corrupt_file(&path);
    wait_until(async || {
        cluster.assert_readable(&files).await;
        std::fs::read(&path).unwrap() == generate_bytes(1000)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn scrubbing_repairs_corrupted_truncated_and_removed_files() {
    let cluster = Cluster::start(3, |config, _| config.scrub_bytes_per_second = 1 << 30).await;
    let files = cluster.commit_files([1000; 3]).await;
    let paths: Vec<_> =
        files.iter().map(|file| cluster.workers[0].find_path(file.id).unwrap()).collect();
    corrupt_file(&paths[0]);
    std::fs::write(&paths[1], b"").unwrap();
    std::fs::remove_file(&paths[2]).unwrap();
    wait_until(async || {
        paths
            .iter()
            .all(|path| std::fs::read(path).is_ok_and(|bytes| bytes == generate_bytes(1000)))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_workers_receive_their_share_of_bytes() {
    let mut cluster = Cluster::start(4, |config, _| {
        config.replica_count = Some(2);
        config.rebalance_threshold_bytes = 1;
    })
    .await;
    let files =
        [cluster.commit_files([1000; 100]).await, cluster.commit_files([1000; 100]).await].concat();
    cluster.add_worker().await;
    let expected_bytes = 200 * 1000 * 2 / 5;
    cluster
        .wait_for_status(|status| {
            let is_balanced = status.workers.iter().all(|worker| {
                worker.stored_bytes.abs_diff(expected_bytes) <= expected_bytes * 15 / 100
            });
            status.workers.len() == 5 && status.moving_group_count == 0 && is_balanced
        })
        .await;
    cluster.wait_for_copies(&files, 2).await;
    cluster.assert_readable(&files).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drain_waits_for_older_uploads_and_moves_their_files() {
    let mut cluster = Cluster::start_replicated(1, 1).await;
    let node_id = cluster.workers[0].info.id;
    assert_eq!(
        cluster.get_storage().drain_node(node_id).await.unwrap_err().code,
        ErrorCode::InvalidArgument
    );
    let mut files = cluster.commit_files(1..20).await;
    let upload = cluster.get_storage().begin_upload().await.unwrap();
    let late_file = upload.write_file(generate_bytes(77)).await.unwrap();

    cluster.add_worker().await;
    wait_until(async || cluster.get_storage().drain_node(node_id).await.is_ok()).await;
    wait_until(async || files.iter().all(|file| cluster.find_holders(file).contains(&1))).await;
    for _ in 0..3 {
        assert!(!cluster.get_storage().get_status().await.unwrap().is_replicated);
    }
    assert!(cluster.table.commit_files(&upload.create_ticket(), &[late_file]).await.unwrap());
    files.push(late_file);
    cluster.wait_for_copies(&files, 1).await;
    assert!(cluster.workers[0].list_paths().is_empty());
    cluster.assert_readable(&files).await;

    cluster.get_storage().cancel_drain(node_id).await.unwrap();
    cluster
        .wait_for_status(|status| status.workers.iter().all(|worker| worker.group_count > 0))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_disks_refuse_packs_but_serve_reads_and_small_files() {
    let mut cluster = Cluster::start(2, |config, _| {
        config.replica_count = Some(1);
        // One file, and the room for a purge of it.
        config.capacity_bytes = Some(4 * LARGE_BYTES as u64);
    })
    .await;
    let mut files = cluster.commit_files([LARGE_BYTES; 2]).await;
    let upload = cluster.get_storage().begin_upload().await.unwrap();
    let error = upload.write_file(generate_bytes(LARGE_BYTES)).await.unwrap_err();
    assert!(
        error.code == ErrorCode::Overloaded && error.message.contains("disk is full"),
        "{error}"
    );
    files.extend(cluster.commit_files([1000]).await);
    for worker in &mut cluster.workers {
        worker.kill_process().await;
        worker.config.capacity_bytes = Some(0);
        worker.start_process().await.unwrap();
    }
    cluster.assert_readable(&files).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_counts_a_lost_copy_of_an_uncommitted_file() {
    let mut cluster = Cluster::start_replicated(2, 2).await;
    let upload = cluster.get_storage().begin_upload().await.unwrap();
    let files = [upload.write_file(generate_bytes(10)).await.unwrap()];
    cluster.workers[0].kill_process().await;
    cluster.workers[0].replace_disk();
    cluster.workers[0].start_process().await.unwrap();
    cluster.wait_for_status(|status| status.moving_group_count > 0).await;
    assert!(!cluster.get_storage().get_status().await.unwrap().is_replicated);
    assert!(cluster.table.commit_files(&upload.create_ticket(), &files).await.unwrap());
    cluster.wait_for_copies(&files, 2).await;
}
