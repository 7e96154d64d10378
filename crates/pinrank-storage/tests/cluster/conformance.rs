//! The behaviour that every kind of store shares, and the checks of a node's configuration.

use pinrank_catalog::Catalog;
use pinrank_core::{BlobHandle, ClusterId, ErrorCode, FileRef, compute_checksum};
use pinrank_storage::{Storage, StoreLocation};

use crate::harness::{
    Cluster, FileTable, LARGE_BYTES, Node, corrupt_file, generate_bytes, wait_until,
};
use crate::minio::Minio;

/// `storage` must be able to serve every file. `missing_code` is its error for a missing one.
async fn check_conformance(storage: &Storage, table: &FileTable, missing_code: ErrorCode) {
    let upload = storage.begin_upload().await.unwrap();
    let contents = [LARGE_BYTES, 0, 1, 70_000].map(generate_bytes);
    let writes = contents.iter().map(|bytes| upload.write_file(bytes.clone()));
    let files = futures::future::try_join_all(writes).await.unwrap();
    let ticket = upload.create_ticket();
    assert!(ticket.is_open(&table.0).await.unwrap());
    assert!(table.commit_files(&ticket, &files).await.unwrap());
    assert!(!table.commit_files(&ticket, &files).await.unwrap());
    drop(upload);

    // A dropped upload cannot commit, and its files are deleted.
    let upload = storage.begin_upload().await.unwrap();
    let (dropped_file, ticket) =
        (upload.write_file(generate_bytes(9)).await.unwrap(), upload.create_ticket());
    drop(upload);
    wait_until(async || !storage.list_stored_files().await.unwrap().contains(&dropped_file.id))
        .await;
    assert!(!table.commit_files(&ticket, &[dropped_file]).await.unwrap());

    for (file, bytes) in files.iter().zip(&contents) {
        assert!(storage.read_file(file).await.unwrap() == bytes);
        assert!(storage.read_file_in_background(file).await.unwrap() == bytes);
    }
    check_blob_reads(storage, files[0]).await;
    let local_file = storage.open_local(files[0].id, files[0].group).await.unwrap();
    assert_eq!(local_file.read_range(5, 10).await.unwrap(), contents[0][5..15]);
    assert!(local_file.read_range(files[0].length - 1, 2).await.is_err());

    for file in files {
        assert_eq!(table.delete_file(storage, file).await.unwrap().offline_nodes, []);
        assert!(!storage.list_stored_files().await.unwrap().contains(&file.id));
        assert!(
            file.length == 0 || storage.read_file(&file).await.unwrap_err().code == missing_code
        );
    }
}

async fn check_blob_reads(storage: &Storage, pack: FileRef) {
    let bytes = generate_bytes(pack.length as usize);
    let ranges = [100..200, 200..500, 500..500, 0..10, 0..10, 1000..bytes.len()];
    let mut handles = ranges.clone().map(|range| BlobHandle {
        pack: pack.id,
        group: pack.group,
        offset: range.start as u32,
        length: range.len() as u32,
        checksum: compute_checksum(&bytes[range]),
    });
    assert!(storage.read_blobs(&handles).await.unwrap() == ranges.map(|range| bytes.slice(range)));
    assert_eq!(storage.read_blobs(&[BlobHandle::EMPTY; 2]).await.unwrap(), [""; 2]);
    handles[1].checksum ^= 1;
    assert_eq!(storage.read_blobs(&handles).await.unwrap_err().code, ErrorCode::DataCorrupted);
}

async fn assert_refused(
    cluster: &Cluster,
    expected_message: &str,
    configure: impl FnOnce(&mut Node),
) {
    let mut node = cluster.create_worker();
    configure(&mut node);
    let error = node.start_process().await.unwrap_err();
    assert!(
        error.code == ErrorCode::InvalidArgument && error.message.contains(expected_message),
        "{error}"
    );
}

async fn start_directory_cluster(worker_count: usize) -> Cluster {
    Cluster::start(worker_count, |config, directory| {
        config.store = StoreLocation::Directory(directory.join("store"))
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn memory_store_conforms() {
    let catalog = Catalog::in_memory();
    check_conformance(
        &Storage::in_memory(catalog.clone()),
        &FileTable(catalog),
        ErrorCode::DataCorrupted,
    )
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_conform() {
    let cluster = Cluster::start_replicated(3, 3).await;
    check_conformance(cluster.workers[0].get_storage(), &cluster.table, ErrorCode::Unavailable)
        .await;
    check_blob_reads(cluster.get_storage(), cluster.commit_files([LARGE_BYTES]).await[0]).await;
    assert_refused(&cluster, "created with 3", |node| node.config.replica_count = Some(2)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn directory_store_conforms_and_is_read_in_place() {
    let cluster = start_directory_cluster(2).await;
    let storage = cluster.workers[1].get_storage();
    check_conformance(storage, &cluster.table, ErrorCode::Unavailable).await;
    let file = cluster.commit_files([100]).await[0];
    assert!(storage.open_local(file.id, file.group).await.unwrap().as_file().is_some());
    wait_until(async || cluster.get_storage().locate_group(file.group).len() == 2).await;
    assert!(cluster.find_holders(&file).is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn misconfigured_nodes_are_refused() {
    let cluster = start_directory_cluster(0).await;
    let other_store = StoreLocation::Directory(cluster.directory.path().join("other"));
    assert_refused(&cluster, "is not the store", |node| node.config.store = other_store).await;
    assert_refused(&cluster, "is not the store", |node| node.config.store = StoreLocation::None)
        .await;
    assert_refused(&cluster, "belongs to cluster", |node| node.cluster_id = ClusterId::generate())
        .await;
    assert_refused(&cluster, "from 1 to", |node| node.config.replica_count = Some(0)).await;
}

async fn wait_until_cached(worker: &Node, file: FileRef) {
    let storage = worker.get_storage();
    wait_until(async || storage.open_local(file.id, file.group).await.unwrap().as_file().is_some())
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn s3_store_conforms_and_its_cache_is_limited_verified_and_purged() {
    let Some(minio) = Minio::start().await else { return };
    let mut cluster = Cluster::start(1, |config, _| {
        minio.configure_store(config);
        config.cache_bytes = 3 * LARGE_BYTES as u64;
    })
    .await;
    let worker = &cluster.workers[0];
    check_conformance(worker.get_storage(), &cluster.table, ErrorCode::DataCorrupted).await;

    let files = cluster.commit_files([LARGE_BYTES; 4]).await;
    for &file in &files {
        wait_until_cached(worker, file).await;
        assert!(worker.list_paths().len() <= 2);
    }
    corrupt_file(&worker.find_path(files[3].id).unwrap());
    assert!(
        worker.get_storage().read_file(&files[3]).await.unwrap() == generate_bytes(LARGE_BYTES)
    );
    wait_until(async || worker.find_path(files[3].id).is_none()).await;

    wait_until_cached(worker, files[3]).await;
    cluster.delete_file(files[3]).await;
    assert_eq!(worker.find_path(files[3].id), None);

    cluster.workers[0].kill_process().await;
    assert_eq!(
        cluster.delete_file(files[2]).await.offline_nodes[0].node_id,
        cluster.workers[0].info.id
    );
    assert!(cluster.workers[0].find_path(files[2].id).is_some());
    cluster.workers[0].start_process().await.unwrap();
    wait_until(async || cluster.workers[0].list_paths().is_empty()).await;
    assert_refused(&cluster, "belongs to cluster", |node| node.cluster_id = ClusterId::generate())
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_s3_worker_is_no_blocker_although_a_pack_list_is_unreadable() {
    let Some(minio) = Minio::start().await else { return };
    let mut cluster = Cluster::start(1, |config, _| minio.configure_store(config)).await;
    let (pack_list, packs) = cluster.commit_pack_list(2).await;
    let files = cluster.commit_files([100, 200]).await;
    for &file in packs.iter().chain(&files) {
        wait_until_cached(&cluster.workers[0], file).await;
    }
    minio.delete_object(&format!("archive/files/{}", pack_list.id)).await;
    cluster.workers[0].kill_process().await;
    assert_eq!(cluster.delete_file(files[0]).await.offline_nodes.len(), 1);

    cluster.workers[0].start_process().await.unwrap();
    wait_until(async || cluster.list_blockers().await.is_empty()).await;
    assert!(cluster.workers[0].find_path(files[0].id).is_none());
    assert!(cluster.workers[0].find_path(files[1].id).is_some());
    cluster.assert_readable(&packs).await;
    wait_until_cached(&cluster.workers[0], packs[0]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_s3_cache_evicts_enough_for_concurrent_downloads() {
    let Some(minio) = Minio::start().await else { return };
    let cluster = Cluster::start(1, |config, _| {
        minio.configure_store(config);
        // The reserved space leaves enough for three files.
        config.cache_bytes = 4 * LARGE_BYTES as u64;
    })
    .await;
    let (worker, files) = (&cluster.workers[0], cluster.commit_files([LARGE_BYTES; 6]).await);
    let (old_files, new_files) = files.split_at(3);
    for &file in old_files {
        wait_until_cached(worker, file).await;
    }
    // A file can be evicted once it has been idle for 60 intervals.
    tokio::time::sleep(worker.config.maintenance_interval * 61).await;

    // Each file is requested once, so a failed download is not repeated.
    for file in new_files {
        worker.get_storage().open_local(file.id, file.group).await.unwrap();
    }
    wait_until(async || new_files.iter().all(|file| worker.find_path(file.id).is_some())).await;
}
