//! Turns a coordinator's plan blocks into ordered record batches that include the blobs.
//!
//! The plan fixes the position of every row, so nothing here sorts. A background task admits
//! batches to a window under a byte budget, has their blobs fetched, and emits the complete prefix.

mod batch;
mod block;
mod driver;
mod lookahead;
mod reuse;
mod session;
mod unleased;
mod window;

use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use pinrank_core::api::ReadRequest;
use pinrank_core::{Error, Result, SnapshotId};
use pinrank_rpc::plan::{OpenRead, PlanBlock, PlanService, ReadHeader};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, timeout};

use self::block::create_result_schema;
use self::driver::start_driver;
use self::session::Session;
use self::unleased::{fetch_unleased_blobs, get_max_unleased_bytes};
use crate::batch_size::split_batch;
use crate::statistics::Recorder;
use crate::{BlobFetcher, StreamStatistics};

/// The limits of one [`ResultStream`].
#[derive(Clone, Copy, Debug)]
pub struct StreamOptions {
    /// The memory for rows that the consumer has not taken, whether they are being fetched or
    /// complete, for blobs that will recur, and for idle buffers.
    /// Only a single row that is larger exceeds it.
    pub buffer_bytes: usize,
    /// The size limit of a batch with more than one row, without IPC headers and padding.
    pub max_batch_bytes: usize,
    /// The blob bytes to request at once. While requests take over 8 ms, only half is used.
    /// Raise it if the link's bandwidth-delay product is larger than that half.
    pub max_in_flight_bytes: usize,
    /// Whether a blob that several queries return is kept, within `buffer_bytes`, instead of being
    /// fetched again. Turn it off only to measure the workers. See journal/blob-reuse.md.
    pub reuse_blobs: bool,
    /// How long the consumer may wait without any progress before the stream fails.
    pub progress_timeout: Duration,
    /// Whether finishing or dropping a stream releases its server-held lease. Otherwise the lease
    /// lasts until its TTL passes, so that the read can be resumed.
    pub release_lease_on_drop: bool,
}

impl Default for StreamOptions {
    fn default() -> Self {
        Self {
            buffer_bytes: 256 << 20,
            max_batch_bytes: 4 << 20,
            max_in_flight_bytes: 64 << 20,
            reuse_blobs: true,
            progress_timeout: Duration::from_secs(60),
            release_lease_on_drop: true,
        }
    }
}

/// The rows of one read, in order and from one snapshot.
///
/// The stream ends without an error only after all its rows, and only if its lease, if it needs one, was
/// still alive when the consumer had taken them. It yields nothing after an error.
pub struct ResultStream {
    header: ReadHeader,
    schema: SchemaRef,
    recorder: Recorder,
    batches: BoxStream<'static, Result<RecordBatch>>,
    deadline: Deadline,
    urgent_error: Arc<SetOnce<Error>>,
}

impl ResultStream {
    /// Starts a read. An error in opening it on `service` is returned; later calls are retried.
    pub async fn open(
        service: Arc<dyn PlanService>,
        fetcher: BlobFetcher,
        request: ReadRequest,
        options: StreamOptions,
    ) -> Result<Self> {
        Self::open_with_timeout(service, fetcher, request, options, options.progress_timeout).await
    }

    /// Like [`Self::open`], for a `service` whose own retries may take `open_timeout`.
    pub(crate) async fn open_with_timeout(
        service: Arc<dyn PlanService>,
        fetcher: BlobFetcher,
        request: ReadRequest,
        options: StreamOptions,
        open_timeout: Duration,
    ) -> Result<Self> {
        request.validate()?;
        let recorder = Recorder::default();
        let deadline = Deadline { start_time: Instant::now(), timeout_ms: request.timeout_ms };
        let open_read = async |max_unleased_bytes| {
            let zone = fetcher.zone.as_deref().map(str::to_owned);
            let open = OpenRead { max_unleased_bytes, zone, ..OpenRead::new(request.clone()) };
            let outcome = timeout(open_timeout, service.open_read(open)).await;
            let (header, block) = outcome.map_err(|_| {
                create_stall_error(
                    &StreamOptions { progress_timeout: open_timeout, ..options },
                    &recorder,
                )
            })??;
            let schema = create_result_schema(block.rows.schema_ref(), &header.blob_columns)?;
            Ok::<_, Error>((header, block, schema))
        };
        let opening = async {
            let (header, block, schema) = open_read(Some(get_max_unleased_bytes(&options))).await?;
            let Some(grant) = header.blob_grant else { return Ok((header, block, schema)) };
            let layout = (&header, schema.clone());
            match fetch_unleased_blobs(block, layout, grant, &fetcher, &options, &recorder).await {
                Ok(rows) => Ok((header, PlanBlock { rows, locations: Default::default() }, schema)),
                Err(error) => {
                    recorder.record_error(error);
                    recorder.record_reopen();
                    open_read(None).await
                }
            }
        };
        let (header, block, schema) = deadline.run_until_expiry(opening).await?;
        let urgent_error = Arc::<SetOnce<Error>>::default();
        let batches = if let Some(state) = header.session {
            let session = Session::new(service, request, header.clone(), state, recorder.clone());
            start_driver(
                session,
                block,
                schema.clone(),
                fetcher,
                options,
                deadline,
                urgent_error.clone(),
            )
            .boxed()
        } else if block.rows.schema_ref().fields() == schema.fields()
            && header.range.start + block.rows.num_rows() as u64 == header.range.end
        {
            stream::iter(split_batch(&block.rows, options.max_batch_bytes)).map(Ok).boxed()
        } else {
            return Err(Error::internal(
                "the coordinator sent an incomplete result without a session",
            ));
        };
        Ok(Self { header, schema, recorder, batches, deadline, urgent_error })
    }

    /// Starts a read whose rows a coordinator assembles. `opening` gives its header, schema and batches.
    pub(crate) async fn open_assembled(
        opening: impl Future<
            Output = Result<(ReadHeader, SchemaRef, BoxStream<'static, Result<RecordBatch>>)>,
        >,
        timeout_ms: Option<u64>,
        urgent_error: Arc<SetOnce<Error>>,
    ) -> Result<Self> {
        let deadline = Deadline { start_time: Instant::now(), timeout_ms };
        let (header, schema, batches) = deadline.run_until_expiry(opening).await?;
        let batches = stream::try_unfold(batches, move |mut batches| async move {
            let batch = deadline.run_until_expiry(batches.try_next()).await?;
            Ok(batch.map(|batch| (batch, batches)))
        });
        let recorder = Recorder::default();
        Ok(Self { header, schema, recorder, batches: batches.boxed(), deadline, urgent_error })
    }

    /// Returns once the stream's deadline has passed or its lease or token has ended, even if the
    /// stream is not polled. Its buffered rows can then be dropped.
    pub fn wait_for_abort(&self) -> impl Future<Output = Error> + use<> {
        let (deadline, urgent_error) = (self.deadline, self.urgent_error.clone());
        async move {
            tokio::select! {
                error = urgent_error.wait() => error.clone(),
                error = deadline.wait_for_expiry() => error,
            }
        }
    }

    /// Returns the schema of every batch, with the result's metadata.
    pub fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    /// Returns the snapshot that every row comes from.
    pub fn snapshot(&self) -> SnapshotId {
        self.header.snapshot
    }

    /// Returns the version whose barred rows the result omits, if it has `exclude_takedowns`.
    pub fn takedown_version(&self) -> Option<u64> {
        self.header.takedown_version
    }

    /// Returns the row count of each query in the whole result, whatever `offset` and `limit` are.
    pub fn row_counts(&self) -> &[u64] {
        &self.header.row_counts
    }

    /// Returns the rows of the whole result that this stream delivers.
    pub fn row_range(&self) -> Range<u64> {
        self.header.range.clone()
    }

    /// Returns the requests, hedges and retries so far.
    pub fn get_statistics(&self) -> StreamStatistics {
        self.recorder.get_statistics()
    }
}

impl Stream for ResultStream {
    type Item = Result<RecordBatch>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.batches.poll_next_unpin(context)
    }
}

impl std::fmt::Debug for ResultStream {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("ResultStream")
            .field("snapshot", &self.header.snapshot)
            .field("row_range", &self.header.range)
            .finish_non_exhaustive()
    }
}

/// A request's `timeout_ms`.
#[derive(Clone, Copy)]
struct Deadline {
    start_time: Instant,
    timeout_ms: Option<u64>,
}

impl Deadline {
    async fn run_until_expiry<T>(self, future: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            outcome = future => outcome,
            error = self.wait_for_expiry() => Err(error),
        }
    }

    async fn wait_for_expiry(self) -> Error {
        let Some(timeout_ms) = self.timeout_ms else { return std::future::pending().await };
        sleep(Duration::from_millis(timeout_ms).saturating_sub(self.start_time.elapsed())).await;
        Error::deadline_exceeded(format!(
            "the read did not finish within timeout_ms = {timeout_ms}"
        ))
    }
}

fn create_stall_error(options: &StreamOptions, recorder: &Recorder) -> Error {
    let cause = recorder.get_statistics().last_error.map(|error| format!("; last error: {error}"));
    Error::unavailable(format!(
        "the read made no progress for {:?}{}",
        options.progress_timeout,
        cause.unwrap_or_default()
    ))
}
