//! The task that advances one stream, whether or not its consumer is polling.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::{Fields, SchemaRef};
use futures::{Stream, StreamExt, stream};
use pinrank_core::{Error, ErrorCode, Result};
use pinrank_rpc::plan::PlanBlock;
use tokio::sync::{SetOnce, mpsc, watch};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use super::session::Session;
use super::window::{CompleteBatch, Window};
use super::{Deadline, StreamOptions, create_stall_error};
use crate::fetch::{BlobFetcher, Scheduler};

const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Reopening a read repeats part of its ranking, so the interval doubles between these bounds.
const MIN_RELOCATION_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RELOCATION_INTERVAL: Duration = Duration::from_secs(4);
/// A result of several blocks requests only its first batch for at most this long. Opening
/// connections and faulting in buffers for the whole window would delay the first row. It
/// covers a new connection's three round trips, or a hedge.
const FIRST_BATCH_PRIORITY_DURATION: Duration = Duration::from_millis(100);
/// How long a failed stream waits to learn whether a lost lease was the cause.
const DIAGNOSIS_TIMEOUT: Duration = Duration::from_secs(3);

/// Starts the driver and returns the consumer's end. Dropping that stops the driver.
pub(super) fn start_driver(
    session: Arc<Session>,
    first_block: PlanBlock,
    schema: SchemaRef,
    fetcher: BlobFetcher,
    options: StreamOptions,
    deadline: Deadline,
    urgent_error: Arc<SetOnce<Error>>,
) -> impl Stream<Item = Result<RecordBatch>> {
    let (output, batches) = mpsc::unbounded_channel();
    let (position_sender, consumed_position) = watch::channel(0);
    let consumer = Consumer { batches, position_sender, urgent_error };
    let budget = fetcher.add_budget(options.buffer_bytes);
    let start_row = session.header.range.start;
    // The rows of one query or one scan are distinct.
    let reuse_blobs = options.reuse_blobs && session.header.row_counts.len() > 1;
    let options = StreamOptions { reuse_blobs, ..options };
    let is_loopback = first_block.locations.values().flatten().all(|address| {
        address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
    });
    let blob_columns = session.header.blob_columns.clone();
    let driver = Driver {
        window: Window::new(schema, blob_columns, budget, &options, is_loopback),
        scheduler: Scheduler::new(
            fetcher,
            options.max_in_flight_bytes,
            &session.header.zone_workers,
            session.recorder.clone(),
        ),
        session,
        options,
        plan_fields: first_block.rows.schema_ref().fields().clone(),
        block_call: JoinSet::new(),
        cursor_row: start_row,
        planned_row: start_row,
        emitted_row: start_row,
        stall: Stall::start_at(0),
        output,
        consumed_position,
    };
    tokio::spawn(driver.run(first_block, deadline, consumer.urgent_error.clone()));
    stream::try_unfold(consumer, Consumer::take_batch).fuse()
}

/// `Ok(None)` marks the successful end, so that an aborted driver cannot truncate a result.
type Output = Result<Option<CompleteBatch>>;

struct Consumer {
    /// The window bounds this queue.
    batches: mpsc::UnboundedReceiver<Output>,
    position_sender: watch::Sender<u64>,
    /// An error that takes precedence over the queued batches.
    urgent_error: Arc<SetOnce<Error>>,
}

impl Consumer {
    async fn take_batch(mut self) -> Result<Option<(RecordBatch, Self)>> {
        if let Some(error) = self.urgent_error.get() {
            return Err(error.clone());
        }
        let output = self.batches.recv().await;
        let batch = output.ok_or_else(|| Error::internal("the read's task ended early"))??;
        // The batch's charge is dropped here, before the window can admit another batch.
        let Some((rows, end_position)) = batch.map(|batch| (batch.rows, batch.end_position)) else {
            return Ok(None);
        };
        self.position_sender.send_replace(end_position);
        Ok(Some((rows, self)))
    }
}

/// The time for which the consumer has waited without progress. It is counted in checks, so that
/// a pause of this process does not count.
struct Stall {
    position: u64,
    duration: Duration,
    /// The `duration` after which blobs may be located again.
    relocation_threshold: Duration,
}

impl Stall {
    fn start_at(position: u64) -> Self {
        Self { position, duration: Duration::ZERO, relocation_threshold: MIN_RELOCATION_INTERVAL }
    }
}

struct Driver {
    session: Arc<Session>,
    options: StreamOptions,
    window: Window,
    scheduler: Scheduler,
    plan_fields: Fields,
    /// Holds at most one call, which returns the block at `cursor_row`.
    block_call: JoinSet<Result<PlanBlock>>,
    /// It is behind `planned_row` while blocks are read again for their locations.
    cursor_row: u64,
    /// The first row that the window has not received.
    planned_row: u64,
    /// The first row that `output` has not received.
    emitted_row: u64,
    stall: Stall,
    output: mpsc::UnboundedSender<Output>,
    consumed_position: watch::Receiver<u64>,
}

impl Driver {
    async fn run(
        self,
        first_block: PlanBlock,
        deadline: Deadline,
        urgent_error: Arc<SetOnce<Error>>,
    ) {
        let (session, output, options) = (self.session.clone(), self.output.clone(), self.options);
        let outcome = tokio::select! {
            outcome = self.complete_read(first_block) => outcome,
            error = session.send_heartbeats() => Err(error),
            error = deadline.wait_for_expiry() => Err(error),
            () = output.closed() => return session.close_read(options.release_lease_on_drop).await,
        };
        let Err(error) = outcome else {
            session.close_read(options.release_lease_on_drop).await;
            let _ = output.send(Ok(None));
            return;
        };
        if matches!(
            error.code,
            ErrorCode::LeaseLost | ErrorCode::Unauthenticated | ErrorCode::DeadlineExceeded
        ) {
            let _ = urgent_error.set(error.clone());
        }
        // After a retryable error the lease stays, so that the caller can resume the read.
        let release_lease = options.release_lease_on_drop && !error.is_retryable();
        let _ = output.send(Err(error));
        session.close_read(release_lease).await;
    }

    /// Delivers the rows and confirms the lease. A lost lease or token takes precedence over another
    /// error, because it explains missing files and closed connections.
    async fn complete_read(self, first_block: PlanBlock) -> Result<()> {
        let (session, options) = (self.session.clone(), self.options);
        match self.deliver_rows(first_block).await {
            Ok(()) => timeout(options.progress_timeout, session.confirm_lease())
                .await
                .map_err(|_| create_stall_error(&options, &session.recorder))?,
            Err(error) => match timeout(DIAGNOSIS_TIMEOUT, session.confirm_lease()).await {
                Ok(Err(cause))
                    if matches!(cause.code, ErrorCode::LeaseLost | ErrorCode::Unauthenticated) =>
                {
                    Err(cause)
                }
                _ => Err(error),
            },
        }
    }

    /// Returns once the consumer has taken every row.
    async fn deliver_rows(mut self, first_block: PlanBlock) -> Result<()> {
        let mut progress_checks = interval(PROGRESS_CHECK_INTERVAL);
        progress_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        progress_checks.reset();
        let (start_row, end_row) = (self.emitted_row, self.session.header.range.end);
        self.accept_block(first_block)?;
        let priority_deadline = (self.planned_row > start_row && self.planned_row < end_row)
            .then(|| Instant::now() + FIRST_BATCH_PRIORITY_DURATION);
        while self.emitted_row < end_row || self.window.has_unconsumed_batch() {
            self.window.advance_batches(&mut self.scheduler);
            let awaited_position = self.window.get_awaited_position();
            let is_starting = self.emitted_row == start_row
                && priority_deadline.is_some_and(|deadline| Instant::now() < deadline);
            let dispatch_position =
                if is_starting { awaited_position } else { self.window.get_dispatch_position() };
            self.scheduler.start_transfers(dispatch_position, self.session.get_grant());
            let needs_block =
                !is_starting && self.window.needs_rows() || self.cursor_row < self.planned_row;
            if needs_block && self.cursor_row < end_row && self.block_call.is_empty() {
                self.block_call.spawn(self.session.clone().pull_block(self.cursor_row));
            }
            tokio::select! {
                () = self.window.wait_for_blobs() => {
                    self.emit_batches()?;
                    if is_starting {
                        // The consumer's task is next on this thread, and no other can steal it.
                        yield_now().await;
                    }
                }
                outcome = self.scheduler.handle_next_event(awaited_position) => outcome?,
                Some(outcome) = self.block_call.join_next() => {
                    self.accept_block(outcome.map_err(Error::internal)??)?;
                }
                Ok(()) = self.consumed_position.changed() => {
                    self.window.set_consumed_position(*self.consumed_position.borrow_and_update());
                }
                _ = progress_checks.tick() => self.check_progress()?,
                () = yield_now(), if self.window.can_admit_batch() => {}
            }
        }
        Ok(())
    }

    /// Takes the locations of the block at `cursor_row`, and those of its rows that are new.
    fn accept_block(&mut self, PlanBlock { rows, locations }: PlanBlock) -> Result<()> {
        let end_row = self.cursor_row + rows.num_rows() as u64;
        if end_row > self.session.header.range.end
            || rows.schema_ref().fields() != &self.plan_fields
        {
            return Err(Error::internal(format!(
                "the plan block of rows {}..{end_row} does not match the read's header",
                self.cursor_row
            )));
        }
        self.cursor_row = end_row;
        self.scheduler.update_locations(locations);
        if end_row > self.planned_row {
            let new_row_count = (end_row - self.planned_row) as usize;
            let new_rows = rows.slice(rows.num_rows() - new_row_count, new_row_count);
            self.window.append_rows(new_rows, end_row == self.session.header.range.end);
            self.planned_row = end_row;
        }
        Ok(())
    }

    fn emit_batches(&mut self) -> Result<()> {
        while let Some(batch) = self.window.pop_complete_batch()? {
            self.emitted_row += batch.rows.num_rows() as u64;
            self.session.recorder.record_peak_buffer_bytes(self.window.get_peak_bytes());
            let _ = self.output.send(Ok(Some(batch)));
        }
        Ok(())
    }

    /// Fails a stream that has stalled for too long. Before that, reopens it if its blobs may have
    /// moved to other workers.
    fn check_progress(&mut self) -> Result<()> {
        let has_exhausted_replicas = self.scheduler.take_exhaustion_flag();
        let (stall, position) = (&mut self.stall, self.window.get_received_position());
        if position > stall.position || self.window.has_unconsumed_batch() {
            *stall = Stall::start_at(position.max(stall.position));
            return Ok(());
        }
        stall.duration += PROGRESS_CHECK_INTERVAL;
        if stall.duration >= self.options.progress_timeout {
            return Err(create_stall_error(&self.options, &self.session.recorder));
        }
        if stall.duration >= self.options.progress_timeout / 4 {
            self.scheduler.prioritize_first_blob();
        }
        if has_exhausted_replicas
            && stall.duration >= stall.relocation_threshold
            && self.block_call.is_empty()
        {
            stall.relocation_threshold =
                stall.duration + stall.duration.min(MAX_RELOCATION_INTERVAL);
            self.cursor_row = self.emitted_row;
            self.block_call.spawn(self.session.clone().reopen_read(self.cursor_row));
        }
        Ok(())
    }
}
