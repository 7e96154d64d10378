//! Sends record batches in one `DoPut` stream, which is one atomic commit.

use std::convert::Infallible;
use std::mem;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::cast;
use arrow::datatypes::SchemaRef;
use arrow_flight::encode::{DictionaryHandling, FlightDataEncoderBuilder};
use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::{FlightData, FlightDescriptor, PutResult, SchemaAsIpc};
use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use http_body::Frame;
use http_body_util::StreamBody;
use parking_lot::Mutex;
use pinrank_core::api::{Acknowledgment, CommitMarker, WriteCommand, generate_request_id};
use pinrank_core::{CommitId, Error, ErrorCode, Result, get_pandas_type};
use pinrank_rpc::flight::{BatchEncoder, frame_message};
use pinrank_rpc::grpc::PROGRESS_HEADER;
use tonic::body::Body;
use tonic::codegen::http;
use tonic::transport::Channel;
use tonic::{Request, Status};
use tower::ServiceExt;

use super::Client;
use super::failover::CallKind;
use super::flight::{decode_result, encode_json, read_result};
use crate::batch_copy::compact_views;
use crate::batch_size::{measure_rows, split_batch};

const MESSAGE_BYTES: usize = 1 << 20;
/// A stream's first bytes are kept, so that a refused or small write can be sent again.
const REPLAY_BYTES: usize = 32 << 20;
/// A write of this size goes straight to a fetch worker. Finding one takes two round trips.
const MIN_DIRECT_BYTES: usize = 8 << 20;

type BatchStream = BoxStream<'static, Result<RecordBatch>>;
type BatchFactory = Box<dyn Fn() -> BatchStream + Send + Sync>;

/// The rows of one write.
pub struct WriteData {
    schema: SchemaRef,
    /// The batches that can be sent any number of times.
    batches: Vec<RecordBatch>,
    /// The batches after those, which can be read once.
    remainder: Option<BatchStream>,
    /// Produces the batches after those again for each attempt.
    create_batches: Option<BatchFactory>,
}

impl WriteData {
    /// Rows in memory, possibly none. The write is repeated on another node if one fails.
    pub fn from_batches(schema: SchemaRef, batches: Vec<RecordBatch>) -> Self {
        Self { schema, batches, remainder: None, create_batches: None }
    }

    /// Many rows that `create_stream` can produce again, such as those of a file. They are read in
    /// bounded memory, and the write is repeated on another node if one fails.
    pub fn from_repeatable_stream<S: Stream<Item = Result<RecordBatch>> + Send + 'static>(
        schema: SchemaRef,
        create_stream: impl Fn() -> S + Send + Sync + 'static,
    ) -> Self {
        Self {
            create_batches: Some(Box::new(move || create_stream().boxed())),
            ..Self::from_batches(schema, Vec::new())
        }
    }

    /// Rows that are read once, in bounded memory. If the stream yields an error, the write returns
    /// it and commits nothing. The write is repeated only if it fails within its first 32 MiB.
    pub fn from_stream(
        schema: SchemaRef,
        batches: impl Stream<Item = Result<RecordBatch>> + Send + 'static,
    ) -> Self {
        Self { remainder: Some(batches.boxed()), ..Self::from_batches(schema, Vec::new()) }
    }

    /// Returns whether the rows should go straight to a fetch worker. They must be repeatable,
    /// because the loss of a worker must fail no request.
    fn is_direct(&self) -> bool {
        self.remainder.is_none() && !self.is_small()
    }

    fn is_small(&self) -> bool {
        let byte_counts = self.batches.iter().map(|batch| measure_rows(batch, 0..batch.num_rows()));
        self.remainder.is_none()
            && self.create_batches.is_none()
            && byte_counts.sum::<usize>() < MIN_DIRECT_BYTES
    }

    async fn buffer_prefix(&mut self) -> Result<()> {
        let mut byte_count = 0;
        while byte_count < REPLAY_BYTES
            && let Some(remainder) = &mut self.remainder
        {
            match remainder.try_next().await? {
                Some(batch) => {
                    byte_count += measure_rows(&batch, 0..batch.num_rows());
                    self.batches.push(batch);
                }
                None => self.remainder = None,
            }
        }
        Ok(())
    }
}

impl From<RecordBatch> for WriteData {
    fn from(batch: RecordBatch) -> Self {
        Self::from_batches(batch.schema(), vec![batch])
    }
}

impl Client {
    /// Creates a table, upserts or merges rows, in one commit. A missing `request_id` gets a random value.
    pub async fn write_rows(
        &self,
        mut command: WriteCommand,
        mut data: WriteData,
    ) -> Result<Acknowledgment> {
        let request_id = match &mut command {
            WriteCommand::Create(definition) => Some(&mut definition.request_id),
            WriteCommand::Upsert(write) | WriteCommand::Merge(write) => Some(&mut write.request_id),
            WriteCommand::Import(_) => None,
        };
        if let Some(request_id) = request_id {
            request_id.get_or_insert_with(generate_request_id);
        }
        data.buffer_prefix().await?;
        let is_direct = data.is_direct() && !self.is_flight_only;
        let mut first_node = if is_direct { self.choose_load_target().await } else { None };
        let mut body = serde_json::to_value(&command).map_err(Error::invalid_argument)?;
        match command {
            WriteCommand::Create(_) => body["call_id"] = CommitId::generate().to_string().into(),
            _ => {
                let node = self.add_table_id(&mut body, first_node.as_ref()).await?;
                first_node = first_node.or(node);
            }
        }
        let is_small = data.is_small();
        let source = &Arc::new(MessageSource {
            descriptor: FlightDescriptor::new_cmd(encode_json(&body)?),
            schema: data.schema,
            batches: data.batches,
            remainder: data.remainder.map(|remainder| Mutex::new(Some(remainder))),
            create_batches: data.create_batches,
            has_sent_marker: AtomicBool::new(false),
        });
        let input_error = Mutex::new(Arc::<OnceLock<Error>>::default());
        let attempt = |channel| {
            // The transport may still poll the messages of an abandoned attempt.
            *input_error.lock() = Arc::default();
            let body = source.clone().create_body(input_error.lock().clone());
            send_body(channel, self.create_request(stream::empty()), body)
        };
        let can_replay = || source.can_replay();
        let kind =
            if is_small { CallKind::BufferedWrite } else { CallKind::StreamedWrite(&can_replay) };
        let outcome = self.call_flight(kind, first_node, attempt).await;
        match (outcome, input_error.into_inner().get()) {
            (_, Some(error)) if !source.has_sent_marker.load(Ordering::Relaxed) => {
                Err(error.clone())
            }
            (Err(failure), Some(error)) if failure.code == ErrorCode::CommitUnknown => {
                Err(Error::commit_unknown(format!(
                    "the write may have been applied; reading its rows again failed with {error}"
                )))
            }
            (Err(_), Some(error)) => Err(error.clone()),
            (outcome, _) => decode_result(&outcome?.app_metadata),
        }
    }
}

/// Calls `DoPut` with `body` in place of the one that tonic's codec would produce. The future is
/// boxed, because the compiler cannot prove the unboxed one to be `Send`.
fn send_body(
    channel: Channel,
    mut request: Request<stream::Empty<FlightData>>,
    mut body: Body,
) -> BoxFuture<'static, Result<PutResult, Status>> {
    let replace_body = move |request: http::Request<Body>| request.map(|_| mem::take(&mut body));
    let mut flight = FlightServiceClient::new(channel.map_request(replace_body));
    request.metadata_mut().insert(PROGRESS_HEADER, 1.into());
    Box::pin(async move {
        let results = flight.do_put(request).await?;
        let is_acknowledgment = |result: &PutResult| ready(!result.app_metadata.is_empty());
        read_result(results.map(|results| results.try_filter(is_acknowledgment))).await
    })
}

/// Produces the messages of each attempt of one write.
struct MessageSource {
    descriptor: FlightDescriptor,
    schema: SchemaRef,
    batches: Vec<RecordBatch>,
    /// Emptied by the first attempt that gets past `batches`.
    remainder: Option<Mutex<Option<BatchStream>>>,
    create_batches: Option<BatchFactory>,
    /// Whether any attempt has reached the commit marker.
    has_sent_marker: AtomicBool,
}

impl MessageSource {
    fn can_replay(&self) -> bool {
        self.remainder.as_ref().is_none_or(|remainder| remainder.lock().is_some())
    }

    fn take_remainder(&self) -> Result<BatchStream> {
        if let Some(create_batches) = &self.create_batches {
            return Ok(create_batches());
        }
        let Some(remainder) = &self.remainder else { return Ok(stream::empty().boxed()) };
        remainder.lock().take().ok_or_else(|| {
            Error::commit_unknown("an attempt that got no reply consumed the stream")
        })
    }

    /// An error in the input ends the messages before the commit marker, and goes to `input_error`.
    fn create_body(self: Arc<Self>, input_error: Arc<OnceLock<Error>>) -> Body {
        let stop_at_error = move |(): &mut (), message: Result<Vec<Bytes>>| {
            ready(message.map_err(|error| input_error.set(error)).ok())
        };
        let messages = stream::iter([self.frame_messages()]).try_flatten().scan((), stop_at_error);
        let parts = messages.flat_map(stream::iter);
        Body::new(StreamBody::new(parts.map(|part| Ok::<_, Infallible>(Frame::data(part)))))
    }

    fn frame_messages(self: Arc<Self>) -> Result<BoxStream<'static, Result<Vec<Bytes>>>> {
        let (schema, wire_schema) = (self.schema.clone(), remove_dictionaries(&self.schema));
        let first_message = FlightData::from(SchemaAsIpc::new(&wire_schema, &Default::default()))
            .with_descriptor(self.descriptor.clone());
        let commit_marker =
            FlightData::new().with_app_metadata(encode_json(&CommitMarker { commit: true })?);
        let source = self.clone();
        let last_message = stream::iter([frame_message(&commit_marker)])
            .inspect(move |_| source.has_sent_marker.store(true, Ordering::Relaxed));
        let mut encoder = BatchEncoder::new(wire_schema.clone()).map_err(convert_encoding_error)?;
        let batch_messages = stream::iter(self.batches.clone())
            .map(Ok)
            .chain(stream::once(async move { self.take_remainder() }).try_flatten())
            .and_then(move |batch| ready(check_columns(batch, &schema)))
            .map_ok(|batch| stream::iter(split_batch(&batch, MESSAGE_BYTES)).map(compact_views))
            .try_flatten()
            .and_then(move |batch| {
                let parts =
                    cast_batch(&batch, &wire_schema).and_then(|batch| encoder.frame_batch(&batch));
                ready(parts.map_err(convert_encoding_error))
            });
        let messages = stream::iter([frame_message(&first_message)]).chain(batch_messages);
        Ok(messages.chain(last_message).boxed())
    }
}

/// IPC messages carry no column names or types, so a mismatch would be decoded as other values.
fn check_columns(batch: RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let list_columns = |schema: &SchemaRef| -> Vec<_> {
        let columns = schema
            .fields()
            .iter()
            .map(|field| (field.name().clone(), field.data_type().clone(), get_pandas_type(field)));
        columns.collect()
    };
    let (actual, expected) = (list_columns(batch.schema_ref()), list_columns(schema));
    if actual != expected {
        return Err(Error::invalid_argument(format!(
            "a batch has columns {actual:?}, but the write's schema has {expected:?}"
        )));
    }
    Ok(batch)
}

/// Replaces each dictionary type, at any depth, with the type of its values.
fn remove_dictionaries(schema: &SchemaRef) -> SchemaRef {
    let encoder = FlightDataEncoderBuilder::new()
        .with_dictionary_handling(DictionaryHandling::Hydrate)
        .with_schema(schema.clone())
        .build(stream::empty());
    encoder.known_schema().expect("the encoder was given a schema")
}

fn cast_batch(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns = (batch.columns().iter().zip(schema.fields()))
        .map(|(column, field)| cast(column, field.data_type()))
        .collect::<Result<_, _>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
}

fn convert_encoding_error(error: Error) -> Error {
    Error::invalid_argument(format!("cannot encode a batch: {}", error.message))
}
