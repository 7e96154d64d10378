//! Replicas that are lost between a file's upload and its commit.

use std::time::Duration;

use pinrank_core::ErrorCode;

use crate::harness::{Cluster, LARGE_BYTES, generate_bytes};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn confirmation_rebuilds_the_copies_of_a_dead_worker_and_of_a_removed_file() {
    let mut cluster = Cluster::start(5, |config, _| config.replacement_delay = Duration::MAX).await;
    let storage = cluster.get_storage().clone();
    let upload = storage.begin_upload().await.unwrap();
    let files = [upload.write_file(generate_bytes(LARGE_BYTES)).await.unwrap()];
    let holders = Vec::from_iter(cluster.find_holders(&files[0]));
    // The dead worker is still listed as a member.
    cluster.workers[holders[0]].process = None;
    std::fs::remove_file(cluster.workers[holders[1]].find_path(files[0].id).unwrap()).unwrap();

    let ticket = upload.create_ticket();
    storage.confirm_replicas(&ticket, Duration::ZERO).await.unwrap();
    assert_eq!(cluster.find_holders(&files[0]).len(), 3);
    assert!(cluster.table.commit_files(&ticket, &files).await.unwrap());
    for &index in &holders[1..] {
        cluster.workers[index].kill_process().await;
    }
    cluster.assert_readable(&files).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn confirmation_fails_if_every_copy_is_lost() {
    let mut cluster = Cluster::start_replicated(1, 1).await;
    let upload = cluster.get_storage().begin_upload().await.unwrap();
    let file = upload.write_file(generate_bytes(10)).await.unwrap();
    cluster.workers[0].kill_process().await;
    cluster.workers[0].replace_disk();
    cluster.workers[0].start_process().await.unwrap();
    let ticket = upload.create_ticket();
    let error = cluster.get_storage().confirm_replicas(&ticket, Duration::ZERO).await.unwrap_err();
    assert!(
        error.code == ErrorCode::Unavailable && error.message.contains(&file.id.to_string()),
        "{error}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn confirmation_expires_when_one_of_its_workers_goes_offline() {
    let mut cluster = Cluster::start(4, |config, _| config.replacement_delay = Duration::MAX).await;
    let storage = cluster.get_storage().clone();
    let upload = storage.begin_upload().await.unwrap();
    let file = upload.write_file(generate_bytes(10)).await.unwrap();
    let ticket = upload.create_ticket();
    storage.confirm_replicas(&ticket, Duration::ZERO).await.unwrap();
    let index = cluster.find_holders(&file).pop_first().unwrap();
    cluster.workers[index].kill_process().await;
    cluster.wait_for_membership(&cluster.workers[index], false).await;
    storage.confirm_replicas(&ticket, Duration::MAX).await.unwrap();
    assert_eq!(cluster.find_holders(&file).len(), 3);
}
