//! One request to one fetch worker. Each runs in its own task, so a stream receives on many cores.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pinrank_core::{BlobHandle, Error, Result};
use pinrank_rpc::blob::{FetchBlobs, FetchReply, ReportMismatch, encode_frame, read_frame};
use pinrank_rpc::plan::LeaseGrant;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::BlobFetcher;
use super::buffer::BlobSlot;
use super::connections::{Connection, delay_acknowledgments};
use crate::statistics::Recorder;

const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// Why a worker that answered did not deliver some blobs, by their positions.
pub(super) type BlobErrors = HashMap<u64, Error>;

pub(super) struct Transfer {
    pub fetcher: BlobFetcher,
    pub address: Arc<str>,
    pub grant: LeaseGrant,
    pub slots: Vec<BlobSlot>,
    /// Set whenever bytes arrive. The scheduler clears it.
    pub has_progressed: Arc<AtomicBool>,
    pub recorder: Recorder,
}

impl Transfer {
    /// Fills the slots. Those that are filled before an error stay filled.
    pub async fn run(self) -> Result<BlobErrors> {
        let BlobFetcher { connections, rpc_client, .. } = &self.fetcher;
        let mut connection = connections.acquire_connection(rpc_client, &self.address).await?;
        match self.exchange_messages(&mut connection).await {
            Ok(outcome) => {
                connections.release_connection(&self.address, connection);
                outcome
            }
            Err(error) => {
                connections.close_connections(&self.address);
                Err(Error::unavailable(format!("the connection broke: {error}")))
            }
        }
    }

    async fn exchange_messages(
        &self,
        connection: &mut Connection,
    ) -> io::Result<Result<BlobErrors>> {
        let request_id = rand::random();
        let handles = self.slots.iter().map(|slot| *slot.signed_handle()).collect();
        let request = encode_frame(request_id, &FetchBlobs { grant: self.grant, handles }).await?;
        delay_acknowledgments(connection);
        connection.write_all(&request).await?;
        connection.flush().await?;

        let (reply_id, statuses) = loop {
            match read_frame::<FetchReply>(connection).await? {
                (_, Ok(heartbeat)) if heartbeat.is_empty() => {
                    // The worker's own error may come only after the read's `progress_timeout`.
                    self.recorder.record_error(Error::unavailable(format!(
                        "fetch worker {} is waiting for an S3 bucket or a disk",
                        self.address
                    )));
                    self.has_progressed.store(true, Ordering::Relaxed)
                }
                (reply_id, Ok(statuses)) => break (reply_id, statuses),
                (_, Err(refusal)) => return Ok(Err(refusal)),
            }
        };
        if reply_id != request_id || statuses.len() != self.slots.len() {
            return Err(io::Error::other("the reply belongs to another request"));
        }
        let mut errors = BlobErrors::new();
        for (slot, mut status) in self.slots.iter().zip(statuses) {
            if status.is_ok() {
                status = self.receive_blob(connection, slot).await?;
            }
            errors.extend(status.err().map(|error| (slot.position, error)));
        }
        Ok(Ok(errors))
    }

    async fn receive_blob(
        &self,
        connection: &mut Connection,
        slot: &BlobSlot,
    ) -> io::Result<Result<()>> {
        let handle = slot.signed_handle().handle;
        let checksum =
            if handle.is_reference() { connection.read_u32_le().await? } else { handle.checksum };
        let mut offset = 0;
        while offset < slot.length() {
            let outcome = poll_fn(|context| {
                slot.poll_receive(context, Pin::new(&mut *connection), offset, checksum)
            })
            .await?;
            if outcome.byte_count == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.has_progressed.store(true, Ordering::Relaxed);
            if outcome.is_mismatch {
                return Ok(Err(self.report_mismatch(slot)));
            }
            offset += outcome.byte_count;
        }
        Ok(Ok(()))
    }

    /// Asks the worker to verify its copy. If the report is lost, scrubbing finds the damage later.
    fn report_mismatch(&self, slot: &BlobSlot) -> Error {
        let report = ReportMismatch { grant: self.grant, handle: *slot.signed_handle() };
        let (rpc_client, address) = (self.fetcher.rpc_client.clone(), self.address.clone());
        tokio::spawn(async move { rpc_client.call(&address, &report, REPORT_TIMEOUT).await });
        let BlobHandle { pack, offset, .. } = report.handle.handle;
        Error::data_corrupted(format!(
            "the blob at offset {offset} of pack {pack} failed its checksum"
        ))
    }
}
