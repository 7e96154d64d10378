//! Reads a change feed with Flight's `DoGet`, and resumes it on any coordinator.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::SchemaRef;
use arrow_flight::Ticket;
use arrow_flight::decode::{DecodedPayload, FlightDataDecoder};
use arrow_flight::error::FlightError;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use pinrank_core::api::{CURSOR_COLUMN, ChangesTicket, ReadChanges};
use pinrank_core::{Error, Result};
use pinrank_rpc::grpc::convert_from_status;
use tokio::time::timeout;
use tonic::Status;

use super::Client;
use super::failover::CallKind;
use super::flight::{create_flight_client, encode_json};

/// A coordinator that sends nothing for this long is replaced.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// The number of times that a stream is opened again without a new row.
const MAX_FAILURE_COUNT: u32 = 5;

/// The rows of a change feed, in commit order. It ends without an error only after all of them.
pub struct ChangeStream {
    schema: SchemaRef,
    batches: BoxStream<'static, Result<RecordBatch>>,
}

impl ChangeStream {
    /// Returns the schema of every batch. Its metadata has `pinrank.table_id`, and the last version
    /// of the feed as `pinrank.version`.
    pub fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}

impl Stream for ChangeStream {
    type Item = Result<RecordBatch>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.batches.poll_next_unpin(context)
    }
}

impl Client {
    /// Starts to read a change feed. If its coordinator fails, it continues on another.
    pub async fn read_changes(&self, mut request: ReadChanges) -> Result<ChangeStream> {
        let (schema, messages) = self.open_changes(&request).await?;
        let get_field = |name| schema.metadata().get(name).map_or("", String::as_str);
        request.table_id = Some(get_field("pinrank.table_id").parse()?);
        request.to_version = Some(get_field("pinrank.version").parse().map_err(Error::internal)?);
        let reader = ChangeReader {
            client: self.clone(),
            request,
            messages,
            delivered_count: 0,
            repeated_count: 0,
        };
        let batches = stream::try_unfold(reader, |mut reader| async move {
            Ok(reader.read_batch().await?.map(|batch| (batch, reader)))
        });
        Ok(ChangeStream { schema, batches: batches.boxed() })
    }

    async fn open_changes(&self, request: &ReadChanges) -> Result<(SchemaRef, FlightDataDecoder)> {
        let ticket = &Ticket::new(encode_json(&ChangesTicket { changes: request.clone() })?);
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
}

struct ChangeReader {
    client: Client,
    /// Continues after the last cursor.
    request: ReadChanges,
    messages: FlightDataDecoder,
    /// The rows after that cursor that the consumer has.
    delivered_count: usize,
    /// Those of them that `messages` has yet to repeat.
    repeated_count: usize,
}

impl ChangeReader {
    async fn read_batch(&mut self) -> Result<Option<RecordBatch>> {
        let mut failure_count = 0;
        loop {
            let error = match timeout(PROGRESS_TIMEOUT, self.messages.try_next()).await {
                Ok(Ok(None)) => return Ok(None),
                Ok(Ok(Some(message))) => {
                    let DecodedPayload::RecordBatch(batch) = message.payload else { continue };
                    let skipped_count = self.repeated_count.min(batch.num_rows());
                    self.repeated_count -= skipped_count;
                    if skipped_count == batch.num_rows() {
                        continue;
                    }
                    let batch = batch.slice(skipped_count, batch.num_rows() - skipped_count);
                    self.delivered_count += batch.num_rows();
                    let cursors = batch[CURSOR_COLUMN].as_string::<i32>();
                    if let Some(cursor) = cursors.iter().next_back().flatten() {
                        (self.request.from_version, self.request.cursor) =
                            (None, Some(cursor.into()));
                        self.delivered_count = 0;
                    }
                    return Ok(Some(batch));
                }
                Ok(Err(error)) => convert_from_status(error.into()),
                Err(_) => {
                    Error::unavailable(format!("the feed had no row for {PROGRESS_TIMEOUT:?}"))
                }
            };
            failure_count += 1;
            if !error.is_retryable() || failure_count > MAX_FAILURE_COUNT {
                return Err(error);
            }
            self.messages = self.client.open_changes(&self.request).await?.1;
            self.repeated_count = self.delivered_count;
        }
    }
}
