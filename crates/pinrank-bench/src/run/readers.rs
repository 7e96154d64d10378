//! Open-loop editors, and the reading of any answer.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use arrow::array::RecordBatch;
use futures::TryStreamExt;
use pinrank_client::{Error, ResultStream};
use tokio::sync::watch;
use tokio_util::task::TaskTracker;

use super::LoadDriver;
use super::answer::AnswerChecker;
use super::arrivals::choose_rate;
use crate::clock::{Timestamp, get_time, sleep_until};
use crate::random::RandomKey;
use crate::record::{JobRecord, RequestKind};
use crate::workload::Search;

/// One search in flight.
pub struct Request<'a> {
    pub kind: RequestKind,
    /// The time from which latency is measured.
    pub scheduled_time: Timestamp,
    /// When the snapshot was pinned, if that was before the search was sent.
    pub pin_time: Option<Timestamp>,
    /// `None` if this process reads all queries.
    pub partition: Option<QueryPartition>,
    /// The rows received so far, of all partitions.
    pub row_count: watch::Sender<u64>,
    job: &'a mut JobRecord,
}

/// Consecutive queries of a batch that several machines share.
pub struct QueryPartition {
    pub queries: Range<u64>,
    pub machine_count: u64,
}

impl<'a> Request<'a> {
    pub fn new(kind: RequestKind, scheduled_time: Timestamp, job: &'a mut JobRecord) -> Self {
        let row_count = watch::Sender::new(0);
        Self { kind, scheduled_time, pin_time: None, partition: None, row_count, job }
    }
}

pub enum Outcome {
    /// Has the time of the last row, so that latency does not include the checks.
    Complete(Timestamp),
    Failed(Error),
    /// The run ended first.
    Interrupted,
}

impl LoadDriver {
    pub(super) async fn run_editors(self: Arc<Self>, key: RandomKey, start_time: Timestamp) {
        let (searches, mut scheduled_time) = (TaskTracker::new(), start_time);
        let base_rate = self.options.editor_rate;
        let (mut rate, mut rate_offset) = (base_rate, 0);
        for index in 0.. {
            let offset = (scheduled_time - start_time).as_secs();
            if std::mem::replace(&mut rate_offset, offset) != offset {
                let series = self.lock_series(RequestKind::Editor);
                rate = choose_rate(
                    base_rate,
                    &self.options.events,
                    &series,
                    start_time.as_secs(),
                    offset,
                );
            }
            scheduled_time += Duration::from_secs_f64(key.get_exponential(index) / rate);
            if self.stop.run_until_cancelled(sleep_until(scheduled_time)).await.is_none() {
                break;
            }
            searches.spawn(self.clone().run_editor_search(
                key.derive_key(index),
                start_time,
                scheduled_time,
            ));
            tokio::task::coop::consume_budget().await;
        }
        searches.close();
        searches.wait().await;
    }

    async fn run_editor_search(
        self: Arc<Self>,
        key: RandomKey,
        start_time: Timestamp,
        scheduled_time: Timestamp,
    ) {
        let (kind, timeout) = (RequestKind::Editor, self.options.editor_timeout);
        let interruption = async {
            sleep_until(scheduled_time + timeout).await;
            Outcome::Failed(Error::deadline_exceeded(format!(
                "no answer within --editor-timeout = {timeout:?}"
            )))
        };
        let (search, mut job) =
            (self.choose_editor_search(key, scheduled_time - start_time), JobRecord::default());
        let stream = self.client.read_rows(search.create_request(self.get_table_name()));
        let mut request = Request::new(kind, scheduled_time, &mut job);
        self.lock_series(kind).record_sending(scheduled_time, get_time());
        let outcome = self.execute_search(search, stream, &mut request, interruption).await;
        self.record_outcome(&request, &outcome);
    }

    /// Awaits `stream`, which sends `search`, and checks the answer until it ends or `interruption`
    /// completes.
    pub(super) async fn execute_search(
        self: &Arc<Self>,
        search: Search,
        stream: impl Future<Output = pinrank_client::Result<ResultStream>>,
        request: &mut Request<'_>,
        interruption: impl Future<Output = Outcome>,
    ) -> Outcome {
        let (mut interruption, send_time) = (pin!(interruption), get_time());
        let mut stream = tokio::select! {
            stream = stream => match stream {
                Ok(stream) => stream,
                Err(error) => return Outcome::Failed(error),
            },
            outcome = &mut interruption => return outcome,
        };
        let (kind, filter, version) = (request.kind, search.filter, stream.snapshot().version);
        let check_answer = async {
            let mut checker =
                AnswerChecker::new(self.clone(), search, &stream, request, send_time)?;
            let outcome =
                self.consume_stream(&mut stream, &mut checker, request, interruption).await?;
            checker.finish(kind, matches!(outcome, Outcome::Complete(_))).await?;
            anyhow::Ok(outcome)
        };
        check_answer.await.unwrap_or_else(|violation| {
            self.record_violation(format!(
                "{kind} search of version {version} with filter {filter:?}: {violation:#}"
            ));
            Outcome::Failed(Error::internal("the answer was wrong"))
        })
    }

    /// Returns an error only for a wrong answer.
    async fn consume_stream(
        &self,
        stream: &mut ResultStream,
        checker: &mut AnswerChecker,
        request: &mut Request<'_>,
        mut interruption: impl Future<Output = Outcome> + Unpin,
    ) -> Result<Outcome> {
        let (job, mut row_count, mut first_row_time) = (&mut *request.job, 0, None);
        let outcome = loop {
            let wait_start_time = get_time();
            let next = tokio::select! {
                batch = stream.try_next() => batch.map_err(Outcome::Failed).and_then(|batch| batch.ok_or_else(|| Outcome::Complete(get_time()))),
                outcome = &mut interruption => Err(outcome),
            };
            let time = get_time();
            if row_count > 0 {
                job.longest_gap = job.longest_gap.max(time - wait_start_time);
            }
            let batch = match next {
                Ok(batch) => batch,
                Err(outcome) => break outcome,
            };
            if *request.row_count.borrow() == 0 {
                job.first_row_latencies.add_latency(time.saturating_sub(request.scheduled_time));
            }
            first_row_time.get_or_insert(time);
            let byte_count = measure_batch(&batch)?;
            row_count += batch.num_rows() as u64;
            request.row_count.send_modify(|count| *count += batch.num_rows() as u64);
            job.byte_count += byte_count as u64;
            let query_count = batch.num_rows() as f64 / stream.row_counts()[0].max(1) as f64;
            self.lock_series(request.kind).record_delivery(time, byte_count as u64, query_count);
            if request.kind == RequestKind::Batch {
                self.batch_row_count.send_modify(|count| *count += batch.num_rows() as u64);
            }
            checker.check_batch(batch, byte_count).await?;
            if request.kind == RequestKind::Batch
                && let Some(interval) = self.options.batch_row_interval
            {
                let machine_count = request.partition.as_ref().map_or(1, |part| part.machine_count);
                let job_row_count = *request.row_count.borrow() * machine_count;
                let resume_time = request.scheduled_time + interval.mul_f64(job_row_count as f64);
                self.stop.run_until_cancelled(sleep_until(resume_time)).await;
            }
        };
        job.streaming_duration += first_row_time.map_or(Duration::ZERO, |time| get_time() - time);
        job.batch_count += match outcome {
            Outcome::Complete(_) => request.partition.as_ref().map_or(1.0, |partition| {
                partition.queries.clone().count() as f64 / stream.row_counts().len() as f64
            }),
            Outcome::Failed(_) => 0.0,
            Outcome::Interrupted => {
                row_count as f64 / stream.row_counts().iter().sum::<u64>().max(1) as f64
            }
        };
        let statistics = stream.get_statistics();
        job.hedged_blob_count += statistics.hedged_blob_count;
        job.retried_blob_count += statistics.retried_blob_count;
        job.reopen_count += statistics.reopen_count;
        job.peak_buffer_bytes = job.peak_buffer_bytes.max(statistics.peak_buffer_bytes);
        Ok(outcome)
    }

    pub(super) fn record_outcome(&self, request: &Request<'_>, outcome: &Outcome) {
        let (start_time, end_time) = (request.scheduled_time, get_time());
        let mut series = self.lock_series(request.kind);
        match outcome {
            Outcome::Complete(time) => series.record_request(start_time, *time, None),
            Outcome::Failed(error) => series.record_request(start_time, end_time, Some(error)),
            Outcome::Interrupted => series.record_wait(start_time, end_time),
        }
    }
}

/// Returns the size of the values of `batch`, without the unused parts of shared buffers.
fn measure_batch(batch: &RecordBatch) -> Result<usize> {
    batch.columns().iter().map(|column| Ok(column.to_data().get_slice_memory_size()?)).sum()
}
