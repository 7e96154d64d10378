//! Stores the replicas that writers send, and those of this node's own uploads.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, Result};
use pinrank_rpc::Stream;
use tokio::io::AsyncReadExt;
use tokio::sync::OwnedSemaphorePermit;

use super::service::{check_node_id, get_worker};
use crate::context::Context;
use crate::disk::{CHUNK_BYTES, IncomingFile, WritePurpose};
use crate::protocol::{WriteReplica, receive_message, send_message};

/// A silent writer loses its buffer and its reserved space after this long.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(30);

/// A large file that is being written to this worker's disk. Dropping it deletes the partial file.
pub(crate) struct IncomingReplica {
    file: IncomingFile,
    /// Moves into each blocking call, so that it also limits the threads that wait for a hung disk.
    permit: OwnedSemaphorePermit,
}

impl IncomingReplica {
    pub async fn create(context: &Context, request: &WriteReplica) -> Result<Self> {
        admit_write(context, request).await?;
        let worker = get_worker(context)?;
        let permit = limit_wait(worker.stream_permits.clone().acquire_owned())
            .await?
            .map_err(Error::internal)?;
        let (disk, WriteReplica { file, kind, .. }) = (worker.disk.clone(), *request);
        let purpose = WritePurpose::Upload(kind);
        run_blocking(move || Ok(Self { file: IncomingFile::create(&disk, file, purpose)?, permit }))
            .await
    }

    /// Appends `buffers`, and returns them for reuse.
    pub async fn append_buffers<B: AsRef<[u8]> + Send + 'static>(
        self,
        buffers: Vec<B>,
    ) -> Result<(Self, Vec<B>)> {
        let Self { mut file, permit } = self;
        run_blocking(move || {
            file.append_buffers(&buffers).map(|()| (Self { file, permit }, buffers))
        })
        .await
    }

    pub async fn publish_file(self) -> Result<()> {
        run_blocking(move || {
            let _permit = self.permit;
            self.file.publish_file()
        })
        .await
    }
}

async fn admit_write(context: &Context, request: &WriteReplica) -> Result<()> {
    check_node_id(context, request.node_id)?;
    context.placement.wait_for_epoch(request.epoch).await
}

pub(super) async fn write_small_file(
    context: Arc<Context>,
    request: WriteReplica,
    bytes: Bytes,
) -> Result<((), Bytes)> {
    admit_write(&context, &request).await?;
    let permit = get_worker(&context)?.small_write_permits.clone().acquire_owned().await;
    run_blocking(move || {
        let _permit = permit;
        get_worker(&context)?.disk.write_file(
            request.file,
            &bytes,
            WritePurpose::Upload(request.kind),
        )
    })
    .await?;
    Ok(((), Bytes::new()))
}

pub(super) async fn serve_write_stream(context: Arc<Context>, mut stream: Stream) {
    let outcome = receive_file(&context, &mut stream).await;
    // The writer counts the replica only if this reply arrives.
    let _ = send_message(&mut stream, &outcome).await;
}

async fn receive_file(context: &Context, stream: &mut Stream) -> Result<()> {
    let request: WriteReplica = limit_wait(receive_message(stream)).await??;
    let mut replica = IncomingReplica::create(context, &request).await?;
    send_message(stream, &Result::<()>::Ok(())).await?;

    // The socket's receive buffer overlaps the transfer with each write.
    let mut buffers = vec![vec![0; CHUNK_BYTES]];
    for offset in (0..request.file.length).step_by(CHUNK_BYTES) {
        buffers[0].truncate((request.file.length - offset) as usize);
        limit_wait(stream.read_exact(&mut buffers[0])).await?.map_err(Error::unavailable)?;
        (replica, buffers) = replica.append_buffers(buffers).await?;
    }
    replica.publish_file().await
}

async fn limit_wait<T>(future: impl Future<Output = T>) -> Result<T> {
    let outcome = tokio::time::timeout(RECEIVE_TIMEOUT, future).await;
    outcome.map_err(|_| Error::unavailable(format!("the transfer stalled for {RECEIVE_TIMEOUT:?}")))
}
