//! Checks one answer while it streams, without delaying the stream.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{Int64Array, RecordBatch};
use pinrank_client::ResultStream;
use tokio::sync::oneshot;

use super::LoadDriver;
use super::readers::Request;
use crate::check::{OrderChecker, RowSummary, check_rows};
use crate::clock::{Timestamp, get_time};
use crate::dataset::get_column;
use crate::record::{DistinctCounter, QuerySample, RequestKind, VersionObservation};
use crate::workload::{Search, Step};

/// Smaller batches are checked on the calling task.
const INLINE_BYTES: usize = 16 << 10;
/// The limit on the batches of one answer that wait for the thread pool.
const MAX_PENDING_BYTES: usize = 32 << 20;

pub struct AnswerChecker {
    driver: Arc<LoadDriver>,
    search: Arc<Search>,
    version: u64,
    send_time: Timestamp,
    reply_time: Timestamp,
    order: OrderChecker,
    summary: RowSummary,
    /// Only batches count their distinct rows.
    distinct_rows: Option<DistinctCounter>,
    /// The size and the outcome of each batch in the thread pool.
    pending_checks: VecDeque<(usize, oneshot::Receiver<Result<RowSummary>>)>,
    pending_bytes: usize,
}

impl AnswerChecker {
    pub fn new(
        driver: Arc<LoadDriver>,
        search: Search,
        stream: &ResultStream,
        request: &Request<'_>,
        send_time: Timestamp,
    ) -> Result<Self> {
        let (actual, expected) = (stream.snapshot().table_id, driver.initial_snapshot.table_id);
        ensure!(actual == expected, "the table ID is {actual}; expected {expected}");
        let mut order = OrderChecker::new(&search, stream.row_counts())?;
        if let Some(partition) = &request.partition {
            order.select_queries(partition.queries.clone());
        }
        Ok(Self {
            order,
            distinct_rows: (request.kind == RequestKind::Batch).then(DistinctCounter::default),
            driver,
            search: Arc::new(search),
            version: stream.snapshot().version,
            send_time: request.pin_time.unwrap_or(send_time),
            reply_time: get_time(),
            summary: RowSummary::default(),
            pending_checks: VecDeque::new(),
            pending_bytes: 0,
        })
    }

    pub async fn check_batch(&mut self, batch: RecordBatch, byte_count: usize) -> Result<()> {
        self.order.check_batch(&batch)?;
        if let Some(counter) = &mut self.distinct_rows {
            counter.add_ids(get_column::<Int64Array>(&batch, "id")?.values());
        }
        let (driver, search) = (self.driver.clone(), self.search.clone());
        let check =
            move || check_rows(&driver.workload, &search, &batch, driver.options.blob_sample);
        if byte_count <= INLINE_BYTES {
            self.summary.merge(check()?);
            return Ok(());
        }
        let (sender, receiver) = oneshot::channel();
        rayon::spawn_fifo(move || drop(sender.send(check())));
        self.pending_checks.push_back((byte_count, receiver));
        self.pending_bytes += byte_count;
        self.wait_for_checks(MAX_PENDING_BYTES).await
    }

    /// Records the evidence of the rows so far. `is_complete` means that the stream reported success.
    pub async fn finish(mut self, kind: RequestKind, is_complete: bool) -> Result<()> {
        self.wait_for_checks(0).await?;
        if is_complete {
            self.order.check_end()?;
        }
        let Self {
            driver,
            search,
            version,
            summary: RowSummary { required_steps, row_count, full_blob_count },
            ..
        } = self;
        let is_contradicted =
            |&&(step, is_applied): &&(Step, bool)| required_steps.contains(&(step, !is_applied));
        if let Some((step, _)) = required_steps.iter().find(is_contradicted) {
            bail!("the rows mix snapshots from before and after {step:?}");
        }
        for (index, digest) in self.order.list_complete_digests() {
            let seed = search.seeds[index];
            let sample = QuerySample { seed, k: search.k, filter: search.filter, version, digest };
            driver.sampler.lock().add_sample(kind, sample)?;
        }
        let mut output = driver.output.lock();
        let observation = VersionObservation {
            last_send_time: self.send_time,
            first_reply_time: self.reply_time,
        };
        output.observe_version(version, observation, required_steps);
        if let Some(counter) = self.distinct_rows {
            output.distinct_row_sum += counter.estimate_count();
            output.batch_rows.merge(&counter);
        }
        output.checked_row_count += row_count;
        output.full_blob_count += full_blob_count;
        Ok(())
    }

    async fn wait_for_checks(&mut self, max_pending_bytes: usize) -> Result<()> {
        while self.pending_bytes > max_pending_bytes
            && let Some((byte_count, receiver)) = self.pending_checks.pop_front()
        {
            self.pending_bytes -= byte_count;
            self.summary.merge(receiver.await.context("a check was abandoned")??);
        }
        Ok(())
    }
}
