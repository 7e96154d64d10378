//! Reads a stream with Flight's `DoGet`, and resumes it on any coordinator.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use arrow_flight::Ticket;
use arrow_flight::decode::{DecodedPayload, FlightDataDecoder};
use arrow_flight::error::FlightError;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use pinrank_core::api::DescribeLease;
use pinrank_core::{Error, ErrorCode, LeaseId, Result};
use pinrank_rpc::grpc::convert_from_status;
use pinrank_rpc::plan::KEEP_INTERVAL;
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use tonic::transport::Channel;

use super::Client;
use super::coordinator::Coordinator;
use super::failover::CallKind;
use super::flight::{convert_failure, create_flight_client};
use crate::backoff::wait_before_retry;

/// The number of times that a stream is opened again without a new row.
const MAX_FAILURE_COUNT: u32 = 5;
/// Behind a proxy, nothing else ends a heartbeat to a silent coordinator.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(5);

/// How much of a stream its consumer has.
pub(super) trait StreamPosition: Send + 'static {
    /// Returns the ticket of a stream that replaces the broken one.
    fn create_resume_ticket(&mut self) -> Result<Vec<u8>>;
    /// Moves past `batch`, and returns those of its rows that the consumer lacks.
    fn advance_past(&mut self, batch: RecordBatch) -> RecordBatch;
    /// Returns whether rows are known to follow.
    fn expects_rows(&self) -> bool;
    /// Returns whether no row can follow.
    fn is_complete(&self) -> bool;
}

/// The remaining messages of a stream.
pub(super) struct FlightStream {
    messages: FlightDataDecoder,
    coordinator: Arc<Coordinator>,
    _channel: Arc<Channel>,
}

impl Client {
    /// Returns the schema of the stream for `ticket`, and its remaining messages.
    pub(super) async fn open_flight_stream(
        &self,
        ticket: Vec<u8>,
    ) -> Result<(SchemaRef, FlightStream)> {
        let (ticket, kind) = (&Ticket::new(ticket), CallKind::Maintenance);
        let attempt = |coordinator: Arc<Coordinator>| async move {
            let channel = coordinator.get_stream_channel(self.settings.1.retry_timeout);
            let call = async {
                let mut flight = create_flight_client(Channel::clone(&channel));
                let reply = flight.do_get(self.create_request(ticket.clone())).await?;
                let mut messages =
                    FlightDataDecoder::new(reply.into_inner().map_err(FlightError::from));
                match messages.try_next().await?.map(|message| message.payload) {
                    Some(DecodedPayload::Schema(schema)) => Ok((schema, messages)),
                    _ => Err(Status::unknown("the reply has no schema")),
                }
            };
            let (schema, messages) =
                call.await.map_err(|status| convert_failure(status, &coordinator, kind))?;
            Ok((schema, FlightStream { messages, coordinator, _channel: channel }))
        };
        self.coordinators.call_any(kind, None, attempt).await
    }

    /// Streams the batches of `stream`. It replaces a coordinator that fails, misses a ping, or sends
    /// nothing for `progress_timeout`. Once the token or `lease` has ended, it sets `urgent_error`, and
    /// yields that ahead of the rows that have arrived.
    pub(super) fn stream_with_resume(
        &self,
        stream: FlightStream,
        position: impl StreamPosition,
        progress_timeout: Duration,
        (lease, urgent_error): (Option<LeaseId>, Arc<SetOnce<Error>>),
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let (client, shared_error) = (self.clone(), urgent_error.clone());
        let heartbeats = tokio::spawn(async move {
            let _ = shared_error.set(client.send_heartbeats(lease).await);
        });
        let reader = StreamReader {
            client: self.clone(),
            stream,
            position,
            progress_timeout,
            urgent_error,
            is_abortable: false,
            _heartbeats: AbortOnDropHandle::new(heartbeats),
        };
        let batches = stream::try_unfold(reader, |mut reader| async move {
            Ok(reader.read_batch().await?.map(|batch| (batch, reader)))
        });
        batches.boxed()
    }

    /// Returns once the token or `lease` has ended. The coordinator's own error follows the rows that
    /// it has sent, or is never sent if those were the last.
    async fn send_heartbeats(&self, lease: Option<LeaseId>) -> Error {
        loop {
            sleep(KEEP_INTERVAL).await;
            let heartbeat = async {
                match lease {
                    Some(lease) => self.call_action(&DescribeLease { lease }).await.map(drop),
                    None => self.find_serving_coordinator(None).await.map(drop),
                }
            };
            if let Ok(Err(error)) = timeout(HEARTBEAT_TIMEOUT, Box::pin(heartbeat)).await
                && matches!(error.code, ErrorCode::LeaseLost | ErrorCode::Unauthenticated)
            {
                return error;
            }
        }
    }
}

/// Returns the value of `key` in the metadata of a stream's `schema`.
pub(super) fn parse_metadata<T: std::str::FromStr>(schema: &Schema, key: &str) -> Result<T> {
    let value = schema.metadata().get(key).and_then(|value| value.parse().ok());
    value.ok_or_else(|| Error::internal(format!("the stream's schema has no valid '{key}'")))
}

struct StreamReader<P> {
    client: Client,
    stream: FlightStream,
    position: P,
    progress_timeout: Duration,
    urgent_error: Arc<SetOnce<Error>>,
    /// Set by a batch that is not the last. A result of one batch needs no lease, as with `grpc` URLs.
    is_abortable: bool,
    _heartbeats: AbortOnDropHandle<()>,
}

impl<P: StreamPosition> StreamReader<P> {
    async fn read_batch(&mut self) -> Result<Option<RecordBatch>> {
        let (mut failure_count, progress_timeout) = (0, self.progress_timeout);
        loop {
            let FlightStream { messages, coordinator, .. } = &mut self.stream;
            let outcome = tokio::select! {
                biased;
                error = self.urgent_error.wait(), if self.is_abortable => return Err(error.clone()),
                outcome = messages.try_next() => outcome.map_err(|error| convert_from_status(error.into())),
                error = coordinator.wait_for_silence() => {
                    coordinator.record_failure();
                    Err(error)
                }
                () = sleep(progress_timeout) => {
                    Err(Error::unavailable(format!("the stream had no row for {progress_timeout:?}")))
                }
            };
            let error = match outcome {
                Ok(None) if !self.position.expects_rows() => return Ok(None),
                Ok(None) => Error::unavailable("the stream ended before its last row"),
                Ok(Some(message)) => {
                    let DecodedPayload::RecordBatch(batch) = message.payload else { continue };
                    let batch = self.position.advance_past(batch);
                    self.is_abortable |= !self.position.is_complete();
                    match self.urgent_error.get() {
                        Some(error) if self.is_abortable => return Err(error.clone()),
                        _ if batch.num_rows() == 0 => continue,
                        _ => return Ok(Some(batch)),
                    }
                }
                Err(error) => error,
            };
            failure_count += 1;
            if !error.is_retryable() || failure_count > MAX_FAILURE_COUNT {
                return Err(error);
            }
            wait_before_retry(failure_count - 1).await;
            let ticket = self.position.create_resume_ticket()?;
            self.stream = self.client.open_flight_stream(ticket).await?.1;
        }
    }
}
