//! Closed-loop batch jobs, each on one machine or divided among several.

use std::sync::Arc;
use std::time::Duration;

use pinrank_client::api::ReadRequest;
use pinrank_client::{Error, LeaseId, Snapshot, Table};
use serde::{Deserialize, Serialize};

use super::LoadDriver;
use super::readers::{Outcome, Request};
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

    /// Reads this machine's partition of a batch. Only the job's first machine returns an outcome,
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
            (request.scheduled_time, request.partition) =
                (start.scheduled_time, barrier.participant);
            // Only the machine that pinned the snapshot knows, by its own clock, how new it must be.
            request.pin_time = Some(if is_first { start.scheduled_time } else { Timestamp::ZERO });

            let search = self.choose_batch_search(key, start.progress);
            let stream =
                self.open_partition(barrier, start.lease, snapshot.clone(), search.clone());
            let error =
                match self.execute_search(search, stream, request, self.wait_for_stop()).await {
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

    async fn open_partition(
        &self,
        barrier: &Barrier,
        lease: LeaseId,
        snapshot: Option<Snapshot>,
        search: Search,
    ) -> pinrank_client::Result<pinrank_client::ResultStream> {
        let snapshot = match snapshot {
            Some(snapshot) => snapshot,
            None => self.client.open_snapshot(lease).await?,
        };
        let request = search.create_request(self.get_table_name());
        let query = snapshot.create_query(ReadRequest { lease: Some(lease), ..request });
        let partitions = snapshot.plan_search(query, barrier.participant.count as usize).await?;
        partitions[barrier.participant.index as usize].read(&self.client, 0).await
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
