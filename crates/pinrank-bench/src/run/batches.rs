//! Closed-loop batch jobs, each on one machine or divided among several.

use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::maybe_done;
use pinrank_client::api::ReadRequest;
use pinrank_client::{Error, LeaseId, Snapshot, Table};
use serde::{Deserialize, Serialize};

use super::LoadDriver;
use super::query_split::split_queries;
use super::readers::{Outcome, QueryPartition, Request};
use crate::barrier::Barrier;
use crate::clock::{Timestamp, get_time};
use crate::options::Shard;
use crate::random::RandomKey;
use crate::record::{JobRecord, RequestKind};
use crate::workload::{Progress, Search};

/// The delay of a job's next batch after a failure.
const FAILURE_DELAY: Duration = Duration::from_millis(200);
/// A machine opens its next partition when this many queries remain. With 64 KiB blobs they take about
/// 1.5 s, which covers the wait for a first row.
const PREFETCH_QUERY_COUNT: u64 = 8;

/// What the first machine of a job tells the others. Each derives the queries from its own seed.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct BatchStart {
    lease: LeaseId,
    progress: Progress,
    scheduled_time: Timestamp,
}

struct BatchPlan {
    search: Search,
    /// Reads the whole batch under its lease.
    request: ReadRequest,
    rows_per_query: u64,
}

impl LoadDriver {
    pub(super) async fn run_batch_job(self: Arc<Self>, key: RandomKey) -> JobRecord {
        let is_paced = self.options.batch_row_interval.is_some();
        let is_partition = self.options.job_barrier.is_some();
        let (start_time, mut job) =
            (get_time(), JobRecord { is_paced, is_partition, ..JobRecord::default() });
        for index in (0..self.options.batch_count.unwrap_or(u64::MAX))
            .take_while(|_| !self.stop.is_cancelled())
        {
            let mut request = Request::new(RequestKind::Batch, get_time(), &mut job);
            let outcome = match &self.options.job_barrier {
                None => Some(self.read_whole_batch(key.derive_key(index), &mut request).await),
                Some(barrier) => {
                    self.share_batch(barrier, key.derive_key(index), &mut request).await
                }
            };
            let Some(outcome) = outcome else { continue };
            self.record_outcome(&request, &outcome);
            if let (0, Outcome::Complete(end_time)) = (index, &outcome) {
                job.first_batch_duration = Some(*end_time - start_time);
            }
            if let Outcome::Failed(error) = outcome {
                eprintln!("a batch failed: {error}");
                tokio::time::sleep(FAILURE_DELAY).await;
            }
        }
        JobRecord { duration: get_time() - start_time, ..job }
    }

    async fn read_whole_batch(
        self: &Arc<Self>,
        key: RandomKey,
        request: &mut Request<'_>,
    ) -> Outcome {
        let search = self.choose_batch_search(key, self.get_progress());
        let stream = self.client.read_rows(search.create_request(self.get_table_name()));
        self.execute_search(search, stream, request, self.wait_for_stop()).await
    }

    /// Reads this machine's partitions of a batch. Only the job's first machine returns an outcome,
    /// which is that of the whole batch.
    async fn share_batch(
        self: &Arc<Self>,
        barrier: &Barrier,
        key: RandomKey,
        request: &mut Request<'_>,
    ) -> Option<Outcome> {
        let (is_first, mut snapshot) = (barrier.participant.index == 0, None);
        let outcome = async {
            let mut start = None;
            if is_first {
                let pinned = Table::new(self.client.clone(), self.get_table_name()).pin().await;
                let (progress, scheduled_time) = (self.get_progress(), request.scheduled_time);
                start = Some(pinned.map(|pinned| BatchStart {
                    lease: snapshot.insert(pinned).lease(),
                    progress,
                    scheduled_time,
                }));
            }
            let starts = self.exchange_values(barrier, format!("start-{}", key.0), start).await?;
            let start = starts[0]
                .clone()
                .expect("the first machine sends the start")
                .map_err(Outcome::Failed)?;
            request.scheduled_time = start.scheduled_time;
            // Only the machine that pinned the snapshot knows, by its own clock, how new it must be.
            request.pin_time = Some(if is_first { start.scheduled_time } else { Timestamp::ZERO });

            let search = self.choose_batch_search(key, start.progress);
            let plan = self.plan_batch(start.lease, snapshot.clone(), search);
            let error = match self.read_partitions(barrier, key, plan, request).await {
                Ok(()) => None,
                Err(Outcome::Failed(error)) => Some(error),
                Err(outcome) => return Err(outcome),
            };
            let errors = self.exchange_values(barrier, format!("end-{}", key.0), error).await?;
            Ok(errors
                .into_iter()
                .flatten()
                .next()
                .map_or(Outcome::Complete(get_time()), Outcome::Failed))
        };
        let outcome = outcome.await.unwrap_or_else(|outcome| outcome);
        // After an interruption, another machine may still be reading, so the lease is left to expire.
        if let Some(snapshot) = snapshot.filter(|_| !matches!(outcome, Outcome::Interrupted))
            && let Err(error) = snapshot.release().await
        {
            return Some(Outcome::Failed(error));
        }
        is_first.then_some(outcome)
    }

    async fn plan_batch(
        &self,
        lease: LeaseId,
        snapshot: Option<Snapshot>,
        search: Search,
    ) -> pinrank_client::Result<BatchPlan> {
        let snapshot = match snapshot {
            Some(snapshot) => snapshot,
            None => self.client.open_snapshot(lease).await?,
        };
        let request = search.create_request(self.get_table_name());
        let request = ReadRequest { lease: Some(lease), ..request };
        let whole = snapshot.plan_search(snapshot.create_query(request.clone()), 1).await?;
        let rows_per_query = whole[0].row_range().end / search.vectors.len() as u64;
        Ok(BatchPlan { search, request, rows_per_query })
    }

    /// Reads this machine's first partition, and then the next unclaimed one until none remains. Each is
    /// opened shortly before the previous one ends, so that the link is never idle.
    async fn read_partitions(
        self: &Arc<Self>,
        barrier: &Barrier,
        key: RandomKey,
        plan: impl Future<Output = pinrank_client::Result<BatchPlan>>,
        request: &mut Request<'_>,
    ) -> Result<(), Outcome> {
        let plan = self.stop.run_until_cancelled(plan).await.ok_or(Outcome::Interrupted)?;
        let BatchPlan { search, request: whole, rows_per_query } = plan.map_err(Outcome::Failed)?;
        let (Shard { index, count: machine_count }, name) =
            (barrier.participant, format!("partition-{}", key.0));
        let is_paced = self.options.batch_row_interval.is_some();
        let partitions = split_queries(self.options.batch_queries.into(), machine_count, is_paced);
        let open_partition = async |index: u64| {
            let Some(queries) = partitions.get(index as usize) else { return Ok(None) };
            let rows = queries.start * rows_per_query..queries.end * rows_per_query;
            let stream = self.client.read_rows(whole.select_rows(rows, rows_per_query));
            let stream = self.stop.run_until_cancelled(stream).await.ok_or(Outcome::Interrupted)?;
            Ok(Some((queries.clone(), stream.map_err(Outcome::Failed)?)))
        };
        let (mut row_counts, mut query_count) = (request.row_count.subscribe(), 0);
        let mut next_partition = open_partition(index).await?;
        while let Some((queries, stream)) = next_partition {
            query_count += queries.end - queries.start;
            let min_row_count = query_count.saturating_sub(PREFETCH_QUERY_COUNT) * rows_per_query;
            let open_next = async {
                drop(row_counts.wait_for(|&row_count| row_count >= min_row_count).await);
                let claim_count = self.call_barrier(barrier.increment_counter(&name)).await?;
                open_partition(machine_count + claim_count).await
            };
            request.partition = Some(QueryPartition { queries, machine_count });
            let stream = ready(Ok(stream));
            let read = self.execute_search(search.clone(), stream, request, self.wait_for_stop());
            let (mut read, mut open_next) = (pin!(read), pin!(maybe_done(open_next)));
            // The read is never cancelled, because it records its rows at its end.
            let outcome = tokio::select! {
                outcome = &mut read => outcome,
                () = &mut open_next => read.await,
            };
            let Outcome::Complete(_) = outcome else { return Err(outcome) };
            open_next.as_mut().await;
            next_partition = open_next.take_output().expect("the future has completed")?;
        }
        Ok(())
    }

    async fn exchange_values<T: Serialize + serde::de::DeserializeOwned>(
        &self,
        barrier: &Barrier,
        name: String,
        value: T,
    ) -> Result<Vec<T>, Outcome> {
        self.call_barrier(barrier.exchange_values(&name, &value)).await
    }

    /// A failed barrier means that the whole run was aborted, so it ends this machine's part too.
    async fn call_barrier<T>(
        &self,
        call: impl Future<Output = anyhow::Result<T>>,
    ) -> Result<T, Outcome> {
        let outcome = self.stop.run_until_cancelled(call).await;
        outcome.ok_or(Outcome::Interrupted)?.map_err(|error| {
            self.stop();
            Outcome::Failed(Error::unavailable(format!("{error:#}")))
        })
    }

    async fn wait_for_stop(&self) -> Outcome {
        self.stop.cancelled().await;
        Outcome::Interrupted
    }
}
