//! Closed-loop batch jobs and open-loop editors.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use arrow::array::RecordBatch;
use futures::TryStreamExt;
use pinrank_client::{Error, ResultStream};
use tokio_util::task::TaskTracker;

use super::LoadDriver;
use super::answer::AnswerChecker;
use crate::clock::{Timestamp, get_time, sleep_until};
use crate::random::RandomKey;
use crate::record::{JobRecord, RequestKind};
use crate::workload::Search;

/// The delay of a job's next batch after a failure.
const FAILURE_DELAY: Duration = Duration::from_millis(200);

/// One search in flight.
struct Request<'a> {
    kind: RequestKind,
    /// The time from which latency is measured.
    scheduled_time: Timestamp,
    job: &'a mut JobRecord,
}

enum Outcome {
    Complete,
    Failed(Error),
    /// The run ended first.
    Interrupted,
}

impl LoadDriver {
    pub(super) async fn run_batch_job(self: Arc<Self>, key: RandomKey) -> JobRecord {
        let (start_time, mut job) = (get_time(), JobRecord::default());
        for index in (0..self.options.batch_count.unwrap_or(u64::MAX))
            .take_while(|_| !self.stop.is_cancelled())
        {
            let search = self.choose_search(RequestKind::Batch, key.derive_key(index));
            let request =
                Request { kind: RequestKind::Batch, scheduled_time: get_time(), job: &mut job };
            let interruption = async {
                self.stop.cancelled().await;
                Outcome::Interrupted
            };
            if let Outcome::Failed(error) = self.execute_search(search, request, interruption).await
            {
                eprintln!("a batch failed: {error}");
                tokio::time::sleep(FAILURE_DELAY).await;
            }
        }
        JobRecord { duration: get_time() - start_time, ..job }
    }

    pub(super) async fn run_editors(
        self: Arc<Self>,
        key: RandomKey,
        start_time: Timestamp,
        mean_interval: Duration,
    ) {
        let (searches, mut scheduled_time) = (TaskTracker::new(), start_time);
        for index in 0.. {
            scheduled_time += mean_interval.mul_f64((1.0 - key.get_fraction(index)).ln().abs());
            if self.stop.run_until_cancelled(sleep_until(scheduled_time)).await.is_none() {
                break;
            }
            searches.spawn(self.clone().run_editor_search(key.derive_key(index), scheduled_time));
            tokio::task::coop::consume_budget().await;
        }
        searches.close();
        searches.wait().await;
    }

    async fn run_editor_search(self: Arc<Self>, key: RandomKey, scheduled_time: Timestamp) {
        let timeout = self.options.editor_timeout;
        let interruption = async {
            sleep_until(scheduled_time + timeout).await;
            Outcome::Failed(Error::deadline_exceeded(format!(
                "no answer within --editor-timeout = {timeout:?}"
            )))
        };
        let request =
            Request { kind: RequestKind::Editor, scheduled_time, job: &mut JobRecord::default() };
        self.execute_search(self.choose_search(RequestKind::Editor, key), request, interruption)
            .await;
    }

    fn choose_search(&self, kind: RequestKind, key: RandomKey) -> Search {
        let (options, progress) = (&self.options, *self.progress.lock());
        let (query_count, k, filter, columns) = match kind {
            RequestKind::Batch => (
                options.batch_queries,
                options.batch_k,
                options.batch_filter,
                options.batch_columns,
            ),
            _ => (1, options.editor_k, options.editor_filter, options.editor_columns),
        };
        let seeds = (0..query_count)
            .map(|index| self.workload.choose_query(key.derive_key(index.into()), progress));
        self.workload.create_search(seeds.collect(), k, filter.choose_filter(key), columns)
    }

    /// Sends `search`, and checks and records its answer until it ends or `interruption` completes.
    async fn execute_search(
        self: &Arc<Self>,
        search: Search,
        mut request: Request<'_>,
        interruption: impl Future<Output = Outcome>,
    ) -> Outcome {
        let (mut interruption, send_time) = (pin!(interruption), get_time());
        let opened = tokio::select! {
            stream = self.client.read_rows(search.create_request(&self.workload.dataset.options.table)) => stream.map_err(Outcome::Failed),
            outcome = &mut interruption => Err(outcome),
        };
        let mut stream = match opened {
            Ok(stream) => stream,
            Err(outcome) => {
                self.record_outcome(&request, &outcome);
                return outcome;
            }
        };
        let (kind, filter, version) = (request.kind, search.filter, stream.snapshot().version);
        let check_answer = async {
            let mut checker = AnswerChecker::new(self.clone(), search, &stream, send_time)?;
            let outcome =
                self.consume_stream(&mut stream, &mut checker, &mut request, interruption).await?;
            self.record_outcome(&request, &outcome);
            checker.finish(kind, matches!(outcome, Outcome::Complete)).await?;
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
        let (job, mut row_count) = (&mut *request.job, 0);
        let outcome = loop {
            let wait_start_time = get_time();
            let next = tokio::select! {
                batch = stream.try_next() => batch.map_err(Outcome::Failed).and_then(|batch| batch.ok_or(Outcome::Complete)),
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
            if row_count == 0 {
                job.first_row_latencies.add_latency(time.saturating_sub(request.scheduled_time));
            }
            let byte_count = measure_batch(&batch)?;
            row_count += batch.num_rows() as u64;
            job.byte_count += byte_count as u64;
            self.lock_series(request.kind).record_delivery(time, byte_count as u64);
            if request.kind == RequestKind::Batch {
                self.batch_row_count.send_modify(|count| *count += batch.num_rows() as u64);
            }
            checker.check_batch(batch, byte_count).await?;
            if request.kind == RequestKind::Batch
                && let Some(interval) = self.options.batch_row_interval
            {
                let resume_time = request.scheduled_time + interval.mul_f64(row_count as f64);
                self.stop.run_until_cancelled(sleep_until(resume_time)).await;
            }
        };
        job.batch_count += match outcome {
            Outcome::Complete => 1.0,
            Outcome::Failed(_) => 0.0,
            Outcome::Interrupted => row_count as f64 / stream.row_range().end.max(1) as f64,
        };
        let statistics = stream.get_statistics();
        job.hedged_blob_count += statistics.hedged_blob_count;
        job.retried_blob_count += statistics.retried_blob_count;
        job.reopen_count += statistics.reopen_count;
        Ok(outcome)
    }

    fn record_outcome(&self, request: &Request<'_>, outcome: &Outcome) {
        let (start_time, end_time) = (request.scheduled_time, get_time());
        let mut series = self.lock_series(request.kind);
        match outcome {
            Outcome::Complete => series.record_request(start_time, end_time, None),
            Outcome::Failed(error) => series.record_request(start_time, end_time, Some(error)),
            Outcome::Interrupted => series.record_wait(start_time, end_time),
        }
    }
}

/// Returns the size of the values of `batch`, without the unused parts of shared buffers.
fn measure_batch(batch: &RecordBatch) -> Result<usize> {
    batch.columns().iter().map(|column| Ok(column.to_data().get_slice_memory_size()?)).sum()
}
