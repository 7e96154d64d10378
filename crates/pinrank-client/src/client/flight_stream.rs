//! Reads a stream with Flight's `DoGet`, and resumes it on any coordinator.

use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use arrow_flight::Ticket;
use arrow_flight::decode::{DecodedPayload, FlightDataDecoder};
use arrow_flight::error::FlightError;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use pinrank_core::{Error, Result};
use pinrank_rpc::grpc::convert_from_status;
use tokio::time::timeout;
use tonic::Status;

use super::Client;
use super::failover::CallKind;
use super::flight::create_flight_client;

/// The number of times that a stream is opened again without a new row.
const MAX_FAILURE_COUNT: u32 = 5;

/// How much of a stream its consumer has.
pub(super) trait StreamPosition: Send + 'static {
    /// Returns the ticket of a stream that replaces the broken one.
    fn create_resume_ticket(&mut self) -> Result<Vec<u8>>;
    /// Moves past `batch`, and returns those of its rows that the consumer lacks.
    fn advance_past(&mut self, batch: RecordBatch) -> RecordBatch;
    /// Returns whether rows are known to follow.
    fn expects_rows(&self) -> bool;
}

impl Client {
    /// Returns the schema of the stream for `ticket`, and its remaining messages.
    pub(super) async fn open_flight_stream(
        &self,
        ticket: Vec<u8>,
    ) -> Result<(SchemaRef, FlightDataDecoder)> {
        let ticket = &Ticket::new(ticket);
        let attempt = |channel| async move {
            let reply =
                create_flight_client(channel).do_get(self.create_request(ticket.clone())).await?;
            let mut messages =
                FlightDataDecoder::new(reply.into_inner().map_err(FlightError::from));
            match messages.try_next().await?.map(|message| message.payload) {
                Some(DecodedPayload::Schema(schema)) => Ok((schema, messages)),
                _ => Err(Status::unknown("the reply has no schema")),
            }
        };
        self.call_flight(CallKind::Maintenance, None, attempt).await
    }

    /// Streams the batches of `messages`. It replaces a coordinator that fails, or that sends nothing for
    /// `progress_timeout`.
    pub(super) fn stream_with_resume(
        &self,
        messages: FlightDataDecoder,
        position: impl StreamPosition,
        progress_timeout: Duration,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let reader = StreamReader { client: self.clone(), messages, position, progress_timeout };
        let batches = stream::try_unfold(reader, |mut reader| async move {
            Ok(reader.read_batch().await?.map(|batch| (batch, reader)))
        });
        batches.boxed()
    }
}

/// Returns the value of `key` in the metadata of a stream's `schema`.
pub(super) fn parse_metadata<T: std::str::FromStr>(schema: &Schema, key: &str) -> Result<T> {
    let value = schema.metadata().get(key).and_then(|value| value.parse().ok());
    value.ok_or_else(|| Error::internal(format!("the stream's schema has no valid '{key}'")))
}

struct StreamReader<P> {
    client: Client,
    messages: FlightDataDecoder,
    position: P,
    progress_timeout: Duration,
}

impl<P: StreamPosition> StreamReader<P> {
    async fn read_batch(&mut self) -> Result<Option<RecordBatch>> {
        let (mut failure_count, progress_timeout) = (0, self.progress_timeout);
        loop {
            let error = match timeout(progress_timeout, self.messages.try_next()).await {
                Ok(Ok(None)) if !self.position.expects_rows() => return Ok(None),
                Ok(Ok(None)) => Error::unavailable("the stream ended before its last row"),
                Ok(Ok(Some(message))) => {
                    let DecodedPayload::RecordBatch(batch) = message.payload else { continue };
                    match self.position.advance_past(batch) {
                        batch if batch.num_rows() == 0 => continue,
                        batch => return Ok(Some(batch)),
                    }
                }
                Ok(Err(error)) => convert_from_status(error.into()),
                Err(_) => {
                    Error::unavailable(format!("the stream had no row for {progress_timeout:?}"))
                }
            };
            failure_count += 1;
            if !error.is_retryable() || failure_count > MAX_FAILURE_COUNT {
                return Err(error);
            }
            let ticket = self.position.create_resume_ticket()?;
            self.messages = self.client.open_flight_stream(ticket).await?.1;
        }
    }
}
