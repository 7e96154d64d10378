//! The fetch role: sends the blobs of this worker's packs directly to assemblers.

mod buffers;
#[cfg(target_os = "linux")]
mod cache_policy;
#[cfg(target_os = "linux")]
mod direct;
mod metrics;
#[cfg(target_os = "linux")]
mod prefetch;
mod reply;
mod send;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use pinrank_catalog::ClusterClock;
use pinrank_core::{BlobHandle, Error, FileId, MAX_BLOB_BYTES, Result};
use pinrank_rpc::blob::{
    BLOB_SERVICE, FetchBlobs, FetchReply, MAX_FETCH_BLOB_COUNT, ReportMismatch, encode_frame,
    read_frame,
};
use pinrank_rpc::plan::{LeaseGrant, SignedHandle};
use pinrank_rpc::{Role, Router, Secret, Stream};
use pinrank_storage::{LocalFile, Storage};
use tokio::io::AsyncWriteExt;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

use self::reply::{Part, Reply, UnreadableBlob};
use self::send::Sender;

/// Longer than the time for which an assembler keeps an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The memory for blobs that were read from an object store or by reference, and are not sent yet.
const STORE_BUFFER_BYTES: usize = 4 * MAX_BLOB_BYTES;
/// The concurrent reads from the object store for one request.
const STORE_READ_CONCURRENCY: usize = 16;
/// After this long, a request starts no more reads from a bucket, and the assembler requests the
/// remaining blobs again. So a stream makes progress however many slow reads a request needs.
const STORE_READ_PERIOD: Duration = Duration::from_secs(4);
/// Shorter than the silence after which an assembler aborts a transfer, and longer than the one
/// after which it also asks another replica.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(10);
/// How long the refusal of a grant waits for the catalog's time.
const CLOCK_READ_TIMEOUT: Duration = Duration::from_secs(1);

/// Adds the blob service and the handler of checksum mismatch reports.
pub fn add_routes(router: &mut Router, storage: Storage, secret: Secret, clock: ClusterClock) {
    let store_buffer = Semaphore::new(STORE_BUFFER_BYTES);
    let service =
        Arc::new(FetchService { storage, secret, clock, store_buffer, sender: Sender::new() });
    let stream_service = service.clone();
    router.add_stream_service(BLOB_SERVICE, Role::Read, move |stream| {
        let service = stream_service.clone();
        async move {
            let Err(error) = service.serve_connection(stream).await;
            service.handle_connection_error(error);
        }
    });
    router.add(move |report| {
        let service = service.clone();
        async move { service.handle_mismatch(report).await }
    });
}

struct FetchService {
    storage: Storage,
    secret: Secret,
    clock: ClusterClock,
    store_buffer: Semaphore,
    sender: Arc<Sender>,
}

impl FetchService {
    async fn serve_connection(&self, mut stream: Stream) -> io::Result<std::convert::Infallible> {
        loop {
            let (request_id, request) = timeout(IDLE_TIMEOUT, read_frame(&mut stream)).await??;
            let outcome =
                send_heartbeats_during(&mut stream, request_id, self.open_blobs(&request)).await?;
            let (reply, parts, _buffer_permit): (FetchReply, _, _) = match outcome {
                Ok((parts, permit)) => {
                    let statuses =
                        parts.iter().map(|part| part.as_ref().map(drop).map_err(Error::clone));
                    (Ok(statuses.collect()), parts, Some(permit))
                }
                Err(refusal) => (Err(refusal), Vec::new(), None),
            };
            if reply.is_err() || parts.iter().any(Result::is_err) {
                metrics::FAILED_REQUESTS.inc();
            }
            let header = Part::Memory(encode_frame(request_id, &reply).await?);
            let byte_count: usize = parts.iter().flatten().map(Part::length).sum();
            let parts = std::iter::once(header).chain(parts.into_iter().flatten());
            stream = self.sender.clone().send_reply(stream, Reply::new(parts)).await?;
            metrics::FETCH_REQUESTS.inc();
            metrics::SENT_BLOB_BYTES.inc_by(byte_count as u64);
        }
    }

    async fn authorize_handles(&self, grant: &LeaseGrant, handles: &[SignedHandle]) -> Result<()> {
        if let Err(error) = grant.verify(&self.secret, self.clock.now_ms()) {
            // The estimate may include an outage of the catalog, which the grant's issuer has not counted.
            let Ok(Ok(now_ms)) = timeout(CLOCK_READ_TIMEOUT, self.clock.read_time_ms()).await
            else {
                return Err(error);
            };
            grant.verify(&self.secret, now_ms)?;
        }
        handles.iter().try_for_each(|handle| handle.verify(&self.secret, grant))
    }

    /// Returns the source of each blob, and the permit for those that are in memory.
    async fn open_blobs(
        &self,
        request: &FetchBlobs,
    ) -> Result<(Vec<Result<Part>>, SemaphorePermit<'_>)> {
        let handles: Vec<_> = request.handles.iter().map(|signed| signed.handle).collect();
        check_request_size(&handles)?;
        self.authorize_handles(&request.grant, &request.handles).await?;
        let packs = self.open_packs(&handles).await;
        let is_in_store = |handle: &&BlobHandle| {
            handle.is_reference()
                || packs[&handle.pack].as_ref().is_ok_and(|pack| pack.as_file().is_none())
        };
        let store_bytes = handles.iter().filter(is_in_store).map(|handle| handle.length).sum();
        let permit = self.store_buffer.acquire_many(store_bytes).await.map_err(Error::internal)?;
        let (packs, start_time) = (&packs, Instant::now());
        let parts = stream::iter(handles).map(|handle| async move {
            if is_in_store(&&handle) && start_time.elapsed() > STORE_READ_PERIOD {
                return Err(Error::unavailable(format!(
                    "the bucket took over {STORE_READ_PERIOD:?} for the request's earlier blobs"
                )));
            }
            self.open_blob(packs, handle).await
        });
        Ok((parts.buffered(STORE_READ_CONCURRENCY).collect().await, permit))
    }

    async fn open_packs(&self, handles: &[BlobHandle]) -> HashMap<FileId, Result<LocalFile>> {
        let groups: HashMap<_, _> = handles
            .iter()
            .filter(|handle| !handle.is_reference())
            .map(|handle| (handle.pack, handle.group))
            .collect();
        let open_pack =
            |(pack, group)| async move { (pack, self.storage.open_local(pack, group).await) };
        join_all(groups.into_iter().map(open_pack)).await.into_iter().collect()
    }

    async fn open_blob(
        &self,
        packs: &HashMap<FileId, Result<LocalFile>>,
        handle: BlobHandle,
    ) -> Result<Part> {
        if handle.is_reference() {
            return self.storage.read_checksummed_object(handle).await.map(Part::Memory);
        }
        let pack = packs[&handle.pack].as_ref().map_err(Error::clone)?;
        match pack.as_file() {
            Some(file) => Ok(Part::File(file.clone(), handle, handle)),
            None => pack
                .read_range(handle.offset.into(), handle.length as usize)
                .await
                .map(Part::Memory),
        }
    }

    async fn handle_mismatch(
        &self,
        ReportMismatch { grant, handle }: ReportMismatch,
    ) -> Result<()> {
        self.authorize_handles(&grant, &[handle]).await?;
        self.report_corruption(handle.handle);
        Ok(())
    }

    /// A reply cannot report an error after its header, so an unreadable blob ends the connection.
    fn handle_connection_error(&self, error: io::Error) {
        tracing::debug!(%error, "blob connection closed");
        if let Ok(unreadable) = error.downcast::<UnreadableBlob>() {
            self.report_corruption(unreadable.handle);
        }
    }

    fn report_corruption(&self, handle: BlobHandle) {
        metrics::DAMAGED_BLOBS.inc();
        self.storage.report_corruption(handle);
    }
}

/// Runs `operation`, and tells the assembler meanwhile that this worker is alive.
async fn send_heartbeats_during<T>(
    stream: &mut Stream,
    request_id: u64,
    operation: impl Future<Output = T>,
) -> io::Result<T> {
    let mut operation = pin!(operation);
    loop {
        if let Ok(output) = timeout(HEARTBEAT_INTERVAL, &mut operation).await {
            return Ok(output);
        }
        stream.write_all(&encode_frame(request_id, &FetchReply::Ok(Vec::new())).await?).await?;
        stream.flush().await?;
    }
}

fn check_request_size(handles: &[BlobHandle]) -> Result<()> {
    let byte_count: u64 = handles.iter().map(|handle| u64::from(handle.length)).sum();
    if handles.len() > MAX_FETCH_BLOB_COUNT || byte_count > MAX_BLOB_BYTES as u64 {
        return Err(Error::invalid_argument(format!(
            "the request has {} blobs of {byte_count} bytes; the limits are {MAX_FETCH_BLOB_COUNT} and {MAX_BLOB_BYTES}",
            handles.len()
        )));
    }
    Ok(())
}
