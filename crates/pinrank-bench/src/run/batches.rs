//! Closed-loop batch jobs, each on one machine or divided among several.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pinrank_client::api::ReadRequest;
use pinrank_client::{Error, LeaseId, Snapshot, Table};
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::LoadDriver;
use super::query_split::QuerySplit;
use super::readers::{Outcome, QueryPartition, Request};
use crate::barrier::Barrier;
use crate::clock::{Timestamp, get_time};
use crate::random::RandomKey;
use crate::record::{JobRecord, RequestKind};
use crate::workload::{Progress, Search};

/// The delay of a job's next batch after a failure.
const FAILURE_DELAY: Duration = Duration::from_millis(200);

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
                Outcome::Complete(_) => None,
                Outcome::Failed(error) => Some(error),
                Outcome::Interrupted => return Err(Outcome::Interrupted),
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

    /// Reads this machine's equal partition, and then its part of the remaining queries, which
    /// depends on the machines' speeds. A machine that fails still reports to the others.
    async fn read_partitions(
        self: &Arc<Self>,
        barrier: &Barrier,
        key: RandomKey,
        plan: impl Future<Output = pinrank_client::Result<BatchPlan>>,
        request: &mut Request<'_>,
    ) -> Outcome {
        let Some(plan) = self.stop.run_until_cancelled(plan).await else {
            return Outcome::Interrupted;
        };
        let is_paced = self.options.batch_row_interval.is_some();
        let split =
            QuerySplit::new(self.options.batch_queries.into(), barrier.participant, is_paced);
        let rows_per_query = plan.as_ref().map_or(0, |plan| plan.rows_per_query);
        let (mut row_counts, start_time) = (request.row_count.subscribe(), get_time());
        let has_ended = CancellationToken::new();
        let exchange_durations = async {
            let probe_row_count = split.count_probe_queries() * rows_per_query;
            let probe = row_counts.wait_for(|&row_count| row_count >= probe_row_count);
            drop(has_ended.run_until_cancelled(probe).await);
            let duration = get_time().saturating_sub(start_time);
            self.exchange_values(barrier, format!("speed-{}", key.0), duration).await
        };
        let mut read_queries = async |queries: Range<u64>| {
            let BatchPlan { search, request: whole, rows_per_query } = match &plan {
                Ok(plan) => plan,
                Err(error) => return Outcome::Failed(error.clone()),
            };
            if queries.is_empty() {
                return Outcome::Complete(get_time());
            }
            let rows = queries.start * rows_per_query..queries.end * rows_per_query;
            let stream = self.client.read_rows(whole.select_rows(rows, *rows_per_query));
            let machine_count = barrier.participant.count;
            request.partition = Some(QueryPartition { queries, machine_count });
            self.execute_search(search.clone(), stream, request, self.wait_for_stop()).await
        };
        let read_first_partition = async {
            let _guard = has_ended.drop_guard_ref();
            read_queries(split.select_first_queries()).await
        };
        match tokio::join!(read_first_partition, exchange_durations) {
            (Outcome::Complete(_), Ok(durations)) => {
                read_queries(split.select_second_queries(&durations)).await
            }
            (Outcome::Complete(_), Err(outcome)) | (outcome, _) => outcome,
        }
    }

    /// A failed barrier means that the whole run was aborted, so it ends this machine's part too.
    async fn exchange_values<T: Serialize + serde::de::DeserializeOwned>(
        &self,
        barrier: &Barrier,
        name: String,
        value: T,
    ) -> Result<Vec<T>, Outcome> {
        let values = self.stop.run_until_cancelled(barrier.exchange_values(&name, &value)).await;
        values.ok_or(Outcome::Interrupted)?.map_err(|error| {
            self.stop();
            Outcome::Failed(Error::unavailable(format!("{error:#}")))
        })
    }

    async fn wait_for_stop(&self) -> Outcome {
        self.stop.cancelled().await;
        Outcome::Interrupted
    }
}
