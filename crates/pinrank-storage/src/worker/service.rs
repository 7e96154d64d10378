//! The handlers of a worker's storage requests.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, FileId, NodeId, Result};
use pinrank_rpc::{Role, Router, Stream};
use tokio::io::AsyncReadExt;

use super::local_file::create_missing_error;
use super::{LocalFile, Worker, repair};
use crate::context::Context;
use crate::disk::{CHUNK_BYTES, IncomingFile, WritePurpose};
use crate::protocol::{
    ConfirmFiles, DeleteFiles, GetUsage, MAX_READ_BYTES, ReadRange, Reconcile, ReconcileReport,
    VerifyFile, WRITE_SERVICE, WriteReplica, receive_message, send_message,
};

/// A silent writer loses its buffer and its reserved space after this long.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) fn add_routes(context: &Arc<Context>, router: &mut Router) {
    context.add_route(router, delete_files);
    context.add_route(router, reconcile_disk);
    context.add_route(router, confirm_files);
    context.add_route(router, |context, GetUsage| {
        run_blocking(move || get_worker(&context)?.disk.measure_usage())
    });
    context.add_route(router, |context, VerifyFile(file_id)| async move {
        get_worker(&context).map(|worker| worker.schedule_verification(file_id))
    });
    let [write_context, read_context, stream_context] = std::array::from_fn(|_| context.clone());
    router.add_with_payload(move |request, bytes| {
        write_small_file(write_context.clone(), request, bytes)
    });
    router.add_with_payload(move |request, _| read_range(read_context.clone(), request));
    router.add_stream_service(WRITE_SERVICE, Role::Node, move |stream| {
        serve_write_stream(stream_context.clone(), stream)
    });
}

fn get_worker(context: &Context) -> Result<&Worker> {
    context
        .worker
        .as_ref()
        .ok_or_else(|| Error::unavailable(format!("node {} stores no files", context.node_id)))
}

/// Refuses a request for another disk that had this node's address.
fn check_node_id(context: &Context, node_id: NodeId) -> Result<()> {
    if node_id == context.node_id {
        return Ok(());
    }
    Err(Error::unavailable(format!("node {node_id} was replaced by node {}", context.node_id)))
}

async fn admit_write(context: &Context, request: &WriteReplica) -> Result<()> {
    check_node_id(context, request.node_id)?;
    context.placement.wait_for_epoch(request.epoch).await
}

async fn write_small_file(
    context: Arc<Context>,
    request: WriteReplica,
    bytes: Bytes,
) -> Result<((), Bytes)> {
    admit_write(&context, &request).await?;
    let permit = get_worker(&context)?.small_write_permits.clone().acquire_owned().await;
    run_blocking(move || {
        let _permit = permit;
        get_worker(&context)?.disk.write_file(request.file, &bytes, WritePurpose::Upload)
    })
    .await?;
    Ok(((), Bytes::new()))
}

async fn serve_write_stream(context: Arc<Context>, mut stream: Stream) {
    let outcome = receive_file(&context, &mut stream).await;
    // The writer counts the replica only if this reply arrives.
    let _ = send_message(&mut stream, &outcome).await;
}

async fn receive_file(context: &Context, stream: &mut Stream) -> Result<()> {
    let request: WriteReplica = limit_wait(receive_message(stream)).await??;
    admit_write(context, &request).await?;
    let (worker, file) = (get_worker(context)?, request.file);
    let _permit = limit_wait(worker.stream_permits.acquire()).await?;
    let disk = worker.disk.clone();
    let mut incoming_file =
        run_blocking(move || IncomingFile::create(&disk, file, WritePurpose::Upload)).await?;
    send_message(stream, &Result::<()>::Ok(())).await?;

    // The socket's receive buffer overlaps the transfer with each write.
    let mut buffer = vec![0; CHUNK_BYTES];
    for offset in (0..file.length).step_by(CHUNK_BYTES) {
        buffer.truncate((file.length - offset) as usize);
        limit_wait(stream.read_exact(&mut buffer)).await?.map_err(Error::unavailable)?;
        (incoming_file, buffer) = run_blocking(move || {
            incoming_file.append_bytes(&buffer).map(|()| (incoming_file, buffer))
        })
        .await?;
    }
    run_blocking(move || incoming_file.publish_file()).await
}

async fn limit_wait<T>(future: impl Future<Output = T>) -> Result<T> {
    let outcome = tokio::time::timeout(RECEIVE_TIMEOUT, future).await;
    outcome.map_err(|_| Error::unavailable(format!("the transfer stalled for {RECEIVE_TIMEOUT:?}")))
}

async fn read_range(context: Arc<Context>, request: ReadRange<false>) -> Result<((), Bytes)> {
    let ReadRange { file_id, offset, length } = request;
    if length > MAX_READ_BYTES {
        return Err(Error::invalid_argument(format!(
            "length is {length}; the limit is {MAX_READ_BYTES}"
        )));
    }
    let worker = get_worker(&context)?;
    let file = LocalFile::open_on_disk(worker, file_id).await;
    let file = file.ok_or_else(|| create_missing_error(&context, file_id))?;
    let _permit = worker.read_permits.acquire().await;
    let bytes = file.read_range(offset, length).await;
    Ok(((), bytes.inspect_err(|_| worker.schedule_verification(file_id))?))
}

async fn delete_files(context: Arc<Context>, request: DeleteFiles) -> Result<()> {
    check_node_id(&context, request.node_id)?;
    run_blocking(move || {
        if let Some(directory) = context.store.as_ref().and_then(|store| store.directory.as_ref()) {
            directory.open_files.close_files(&request.file_ids);
            return Ok(());
        }
        get_worker(&context)?.disk.apply_tombstones(&request.file_ids)
    })
    .await
}

async fn reconcile_disk(context: Arc<Context>, request: Reconcile) -> Result<ReconcileReport> {
    check_node_id(&context, request.node_id)?;
    context.placement.wait_for_epoch(request.epoch).await?;
    run_blocking(move || repair::reconcile_disk(&context, get_worker(&context)?, request.files))
        .await
}

async fn confirm_files(context: Arc<Context>, request: ConfirmFiles) -> Result<Vec<FileId>> {
    check_node_id(&context, request.node_id)?;
    context.placement.wait_for_epoch(request.epoch).await?;
    run_blocking(move || repair::confirm_files(get_worker(&context)?, request.files)).await
}
