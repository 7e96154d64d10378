//! Writes that arrive after their upload has closed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pinrank_core::ErrorCode;
use pinrank_rpc::testing::bind_loopback;
use pinrank_storage::StoreLocation;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;

use crate::harness::{Cluster, generate_bytes, wait_until};
use crate::minio::Minio;

const FILE_BYTES: usize = 1000;

/// The request that creates the first file, and its connection, which has had no reply.
struct HeldRequest {
    bytes: Vec<u8>,
    connection: TcpStream,
}

/// Returns a cluster whose requests to `minio` pass a proxy that holds one of them.
async fn start_cluster(
    minio: &Minio,
    request_timeout: &str,
) -> (Cluster, mpsc::Receiver<HeldRequest>) {
    let ((listener, address), (sender, receiver)) = (bind_loopback(), mpsc::channel(1));
    let (target, has_held) = (minio.address.clone(), Arc::new(AtomicBool::new(false)));
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let server = TcpStream::connect(&target).await.unwrap();
            tokio::spawn(forward_requests(client, server, has_held.clone(), sender.clone()));
        }
    });
    let cluster = Cluster::start(0, |config, _| {
        minio.configure_store(config);
        config.s3_variables.push(("AWS_ENDPOINT".into(), format!("http://{address}")));
        config.s3_variables.push(("AWS_TIMEOUT".into(), request_timeout.into()));
    });
    (cluster.await, receiver)
}

async fn forward_requests(
    mut client: TcpStream,
    mut server: TcpStream,
    has_held: Arc<AtomicBool>,
    sender: mpsc::Sender<HeldRequest>,
) -> std::io::Result<()> {
    loop {
        let (mut bytes, mut reply) = (Vec::with_capacity(1 << 16), Vec::with_capacity(1 << 16));
        let byte_count = tokio::select! {
            byte_count = client.read_buf(&mut bytes) => byte_count?,
            byte_count = server.read_buf(&mut reply) => byte_count?,
        };
        if byte_count == 0 {
            return Ok(());
        }
        if bytes.starts_with(b"PUT /photos/archive/files/")
            && !has_held.swap(true, Ordering::SeqCst)
        {
            while !bytes.ends_with(&generate_bytes(FILE_BYTES)) {
                bytes.push(client.read_u8().await?);
            }
            assert!(sender.send(HeldRequest { bytes, connection: client }).await.is_ok());
            return Ok(());
        }
        server.write_all(&bytes).await?;
        client.write_all(&reply).await?;
    }
}

/// Returns the reply, which has no body.
async fn send_request(minio: &Minio, bytes: &[u8]) -> Vec<u8> {
    let (mut server, mut reply) = (TcpStream::connect(&minio.address).await.unwrap(), Vec::new());
    server.write_all(bytes).await.unwrap();
    while !reply.ends_with(b"\r\n\r\n") {
        reply.push(server.read_u8().await.unwrap());
    }
    assert!(reply.starts_with(b"HTTP/1.1 200"));
    reply
}

async fn assert_store_is_emptied(cluster: &Cluster) {
    wait_until(async || cluster.list_blockers().await.is_empty()).await;
    assert_eq!(cluster.get_storage().list_stored_files().await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn put_of_a_dropped_upload_is_a_blocker_until_its_object_is_deleted() {
    let Some(minio) = Minio::start().await else { return };
    let (cluster, mut requests) = start_cluster(&minio, "10s").await;
    let upload = cluster.get_storage().begin_upload().await.unwrap();
    let mut request = tokio::select! {
        outcome = upload.write_file(generate_bytes(FILE_BYTES)) => panic!("{outcome:?}"),
        request = requests.recv() => request.unwrap(),
    };
    drop(upload);
    assert!(!cluster.list_blockers().await.is_empty());
    let reply = send_request(&minio, &request.bytes).await;
    request.connection.write_all(&reply).await.unwrap();
    assert_store_is_emptied(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_cancelled_put_frees_its_buffer_and_is_a_blocker() {
    let Some(minio) = Minio::start().await else { return };
    let (cluster, mut requests) = start_cluster(&minio, "1h").await;
    let upload = cluster.get_storage().begin_upload().await.unwrap();
    // The proxy stops reading at the end of a repetition.
    let buffer = Arc::<[u8]>::from(generate_bytes(FILE_BYTES).repeat(70_000));
    let contents = bytes::Bytes::from_owner(buffer.clone());
    let mut request = tokio::select! {
        outcome = upload.write_file(contents) => panic!("{outcome:?}"),
        request = requests.recv() => request.unwrap(),
    };
    drop(upload);
    // A connection with unread bytes would time out, and the retry would free the buffer.
    tokio::spawn(
        async move { tokio::io::copy(&mut request.connection, &mut tokio::io::sink()).await },
    );
    wait_until(async || Arc::strong_count(&buffer) == 1).await;
    wait_until(async || cluster.list_blockers().await.concat().contains("AWS_TIMEOUT")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unanswered_attempt_of_a_successful_put_is_a_blocker() {
    let Some(minio) = Minio::start().await else { return };
    let (cluster, mut requests) = start_cluster(&minio, "10s").await;
    let close_connection = async { requests.recv().await.unwrap().bytes };
    let (files, bytes) = tokio::join!(cluster.commit_files([FILE_BYTES]), close_connection);
    cluster.delete_file(files[0]).await;
    assert!(cluster.list_blockers().await.concat().contains("AWS_TIMEOUT"));
    send_request(&minio, &bytes).await;
    assert_store_is_emptied(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reconciled_worker_refuses_the_files_of_a_closed_upload() {
    let cluster = Cluster::start_replicated(1, 1).await;
    let upload = cluster.get_storage().begin_upload().await.unwrap();
    assert!(cluster.table.commit_files(&upload.create_ticket(), &[]).await.unwrap());
    cluster.wait_for_copies(&[], 1).await;
    let error = upload.write_file(generate_bytes(FILE_BYTES)).await.unwrap_err();
    assert!(error.code == ErrorCode::Unavailable && error.message.contains("closed"), "{error}");
    assert!(cluster.workers[0].list_paths().is_empty());
}

/// A firewall that rejects connections looks like a terminated process.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refused_connections_and_a_reused_address_do_not_end_a_fenced_upload() {
    let mut cluster = Cluster::start(1, |config, directory| {
        config.store = StoreLocation::Directory(directory.join("store"))
    })
    .await;
    let upload = cluster.workers[0].get_storage().begin_upload().await.unwrap();
    cluster.workers[0].kill_process().await;
    wait_until(async || !upload.create_ticket().is_open(&cluster.table.0).await.unwrap()).await;
    let mut successor = cluster.create_worker();
    successor.info.address.clone_from(&cluster.workers[0].info.address);
    successor.start_process().await.unwrap();
    // The fence of a second upload shows that the controller has checked the first again.
    let later_upload = successor.get_storage().begin_upload().await.unwrap();
    successor.kill_process().await;
    let ticket = later_upload.create_ticket();
    wait_until(async || !ticket.is_open(&cluster.table.0).await.unwrap()).await;
    assert!(cluster.list_blockers().await.concat().contains(&upload.id().to_string()));
    let nodes = cluster.get_storage().list_offline_blockers().await.unwrap();
    assert!(nodes.iter().any(|node| node.node_id == cluster.workers[0].info.id));
}
