//! Starts, hedges and retries the transfers of one stream.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pinrank_core::{Error, Result};
use pinrank_rpc::plan::{LeaseGrant, Locations};
use tokio::task::{self, AbortHandle, JoinSet};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval};

use super::buffer::BlobSlot;
use super::hedging::{HedgePolicy, TransferTiming};
use super::routing::{Job, Routes};
use super::transfer::{BlobErrors, Transfer};
use super::{BlobBuffer, BlobFetcher, BlobSource};
use crate::statistics::Recorder;

const INSPECTION_INTERVAL: Duration = Duration::from_millis(10);
/// The pause before a blob that failed on every replica is tried again.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A transfer that is silent for this long is repeated on a new connection.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);
/// This many transfers may run whatever their size, so that large blobs use several cores.
const MIN_TRANSFER_COUNT: usize = 8;
/// Bounds the connections that a stream of small blobs uses at once.
const MAX_TRANSFER_COUNT: usize = 128;
/// Only while transfers are this short does a stream use all of `max_in_flight_bytes`, which keeps
/// the workers' cores busy. On a saturated link, more bytes would only delay the hedges.
const MAX_FAST_TRANSFER_DURATION: Duration = Duration::from_millis(8);
const SLOW_IN_FLIGHT_DIVISOR: usize = 2;
/// Leaves a worker a few seconds to replace a corrupt copy.
const MAX_PERMANENT_FAILURE_COUNT: u32 = 16;

pub(crate) struct Scheduler {
    fetcher: BlobFetcher,
    max_in_flight_bytes: usize,
    recorder: Recorder,
    routes: Routes,
    policy: HedgePolicy,
    tasks: JoinSet<Result<BlobErrors>>,
    transfers: HashMap<task::Id, RunningTransfer>,
    inspections: Interval,
    retry_time: Option<Instant>,
    has_exhausted_replicas: bool,
    /// Lets one transfer exceed the capacity, because hedging awaited blobs frees none.
    has_urgent_hedge: bool,
    /// Beyond this many transfers, only those of earlier blobs start. Each reply raises it by one.
    congestion_limit: usize,
}

struct RunningTransfer {
    task: AbortHandle,
    worker_index: usize,
    /// The jobs that no hedge has taken over.
    jobs: Vec<Job>,
    /// The slots of the other jobs. The transfer still competes to fill them.
    hedged_slots: Vec<BlobSlot>,
    /// Whether the transfer was late, and has hedged slots.
    is_replaced: bool,
    byte_count: usize,
    start_time: Instant,
    progress_time: Instant,
    longest_silence: Duration,
    has_progressed: Arc<AtomicBool>,
}

impl RunningTransfer {
    fn measure_timing(&mut self, now: Instant) -> TransferTiming {
        if self.has_progressed.swap(false, Ordering::Relaxed) {
            self.progress_time = now;
        }
        let (age, silence) = (now - self.start_time, now - self.progress_time);
        self.longest_silence = self.longest_silence.max(silence);
        TransferTiming { byte_count: self.byte_count, age, silence }
    }

    fn list_slots(&self) -> impl Iterator<Item = &BlobSlot> {
        self.hedged_slots.iter().chain(self.jobs.iter().map(|job| &job.slot))
    }

    /// Returns the position of its first unfilled slot.
    fn get_first_position(&self) -> Option<u64> {
        self.list_slots().filter(|slot| !slot.is_filled()).map(|slot| slot.position).min()
    }

    /// Returns whether other transfers have filled all its slots. They may be its hedges, or, if it
    /// `is_stalled`, the transfers that it was a hedge of.
    fn is_superseded(&self, is_stalled: bool) -> bool {
        (self.is_replaced || is_stalled) && self.list_slots().all(|slot| slot.is_filled())
    }
}

impl Scheduler {
    pub fn new(
        fetcher: BlobFetcher,
        max_in_flight_bytes: usize,
        zone_workers: &[String],
        recorder: Recorder,
    ) -> Self {
        let mut inspections = interval(INSPECTION_INTERVAL);
        inspections.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            fetcher,
            max_in_flight_bytes,
            recorder,
            routes: Routes::new(zone_workers),
            policy: HedgePolicy::new(),
            tasks: JoinSet::new(),
            transfers: HashMap::new(),
            inspections,
            retry_time: None,
            has_exhausted_replicas: false,
            has_urgent_hedge: false,
            congestion_limit: usize::MAX,
        }
    }

    pub fn update_locations(&mut self, locations: Locations) {
        self.routes.update_locations(locations);
    }

    /// Returns whether, since the previous call, a blob has failed on all its known replicas.
    pub fn take_exhaustion_flag(&mut self) -> bool {
        std::mem::take(&mut self.has_exhausted_replicas)
    }

    /// Returns whether a blob has failed on all its known replicas. A late replica has not failed:
    /// its transfer may still deliver a blob whose hedges did.
    pub fn has_failed_blob(&self) -> bool {
        self.routes.has_deferred_jobs() && self.transfers.is_empty()
    }

    /// Queues the transfers for a buffer that starts at `position` in the stream. Without
    /// `sources`, all its blobs are direct.
    pub fn queue_blobs(&mut self, buffer: &Arc<BlobBuffer>, sources: &[BlobSource], position: u64) {
        for (index, slot) in buffer.list_slots(position).enumerate() {
            let slot = match sources.get(index) {
                None | Some(BlobSource::Direct) => Some(slot),
                Some(BlobSource::New(blob)) => blob.buffer.list_slots(slot.position).next(),
                Some(BlobSource::Reused(_)) => None,
            };
            if let Some(slot) = slot {
                let job = Job { slot, excluded_workers: Vec::new(), permanent_failure_count: 0 };
                self.routes.queue_job(job);
            }
        }
    }

    /// Requests the blobs at or before `max_position`, in rank order. Each request also takes its
    /// worker's later blobs, which is what makes requests large.
    pub fn start_transfers(&mut self, max_position: u64, grant: LeaseGrant) {
        let now = Instant::now();
        while let Some(worker_index) =
            self.routes.find_next_worker(self.limit_position(max_position), now)
            && (self.has_capacity() || std::mem::take(&mut self.has_urgent_hedge))
        {
            let worker = &self.routes.workers[worker_index];
            if worker.avoided_until <= now && self.fetcher.rpc_client.is_suspect(&worker.address) {
                self.routes.avoid_worker(worker_index, now);
            } else {
                self.start_transfer(worker_index, grant, now);
            }
        }
    }

    /// Cancels the transfers that compete with those of the first missing blob. A worker replies only
    /// after all downloads of a request, so many requests that share a slow bucket deliver nothing.
    pub fn prioritize_first_blob(&mut self) {
        let first_position = self.get_first_position();
        for (_, transfer) in
            self.transfers.extract_if(|_, transfer| transfer.get_first_position() > first_position)
        {
            transfer.task.abort();
            self.routes.workers[transfer.worker_index].transfer_count -= 1;
            for job in transfer.jobs.into_iter().filter(|job| !job.slot.is_filled()) {
                self.routes.queue_job(job);
            }
            self.congestion_limit = 1;
        }
    }

    fn get_first_position(&self) -> Option<u64> {
        self.transfers.values().filter_map(RunningTransfer::get_first_position).min()
    }

    fn limit_position(&self, max_position: u64) -> u64 {
        if self.transfers.len() < self.congestion_limit {
            return max_position;
        }
        self.get_first_position().map_or(max_position, |position| position.min(max_position))
    }

    /// Replaced transfers do not count, or a paused worker would block its own hedges.
    fn has_capacity(&self) -> bool {
        let transfers = self.transfers.values().filter(|transfer| !transfer.is_replaced);
        let (count, byte_count) =
            transfers.fold((0, 0), |(count, sum), transfer| (count + 1, sum + transfer.byte_count));
        let is_fast = self.policy.get_mean_duration() < MAX_FAST_TRANSFER_DURATION;
        let max_bytes = self.max_in_flight_bytes / if is_fast { 1 } else { SLOW_IN_FLIGHT_DIVISOR };
        count < MIN_TRANSFER_COUNT || (count < MAX_TRANSFER_COUNT && byte_count < max_bytes)
    }

    fn start_transfer(&mut self, worker_index: usize, grant: LeaseGrant, now: Instant) {
        let mut jobs = self.routes.take_jobs(worker_index, now);
        jobs.retain(|job| !job.is_obsolete());
        if jobs.is_empty() {
            return;
        }
        let worker = &mut self.routes.workers[worker_index];
        let byte_count = jobs.iter().map(|job| job.slot.length()).sum();
        worker.transfer_count += 1;
        self.recorder.record_request(byte_count);
        let has_progressed = Arc::new(AtomicBool::new(false));
        let transfer = Transfer {
            fetcher: self.fetcher.clone(),
            address: worker.address.clone(),
            grant,
            slots: jobs.iter().map(|job| job.slot.clone()).collect(),
            has_progressed: has_progressed.clone(),
            recorder: self.recorder.clone(),
        };
        let transfer = RunningTransfer {
            task: self.tasks.spawn(transfer.run()),
            worker_index,
            byte_count,
            jobs,
            hedged_slots: Vec::new(),
            is_replaced: false,
            start_time: now,
            progress_time: now,
            longest_silence: Duration::ZERO,
            has_progressed,
        };
        self.transfers.insert(transfer.task.id(), transfer);
    }

    /// Waits until a transfer ends or an inspection is due, and handles that. An error is final.
    /// The future may be dropped without losing an event. The consumer waits for the blobs before
    /// `awaited_position`.
    pub async fn handle_next_event(&mut self, awaited_position: u64) -> Result<()> {
        if self.transfers.is_empty() && !self.routes.has_deferred_jobs() {
            return std::future::pending().await;
        }
        tokio::select! {
            Some(outcome) = self.tasks.join_next_with_id() => match outcome {
                Ok((task_id, outcome)) => self.finish_transfer(task_id, outcome),
                Err(error) if error.is_cancelled() => {
                    self.finish_transfer(error.id(), Err(Error::unavailable("the worker is silent")))
                }
                Err(error) => Err(Error::internal(error)),
            },
            _ = self.inspections.tick() => {
                let now = Instant::now();
                self.hedge_late_transfers(awaited_position, now);
                self.retry_deferred_jobs(now);
                Ok(())
            }
        }
    }

    /// Moves the transfer's unfilled jobs to other replicas.
    fn finish_transfer(&mut self, task_id: task::Id, outcome: Result<BlobErrors>) -> Result<()> {
        // `prioritize_first_blob` removes a transfer before its task ends.
        let Some(transfer) = self.transfers.remove(&task_id) else { return Ok(()) };
        let (worker, now) = (&mut self.routes.workers[transfer.worker_index], Instant::now());
        let address = worker.address.clone();
        worker.transfer_count -= 1;
        self.congestion_limit = self.congestion_limit.saturating_add(usize::from(outcome.is_ok()));
        if transfer.is_replaced || outcome.as_ref().is_ok_and(BlobErrors::is_empty) {
            let duration = now - transfer.start_time;
            worker.record_transfer(transfer.byte_count, duration);
            self.policy.record_transfer(transfer.byte_count, duration, transfer.longest_silence);
        }
        if outcome.is_err() {
            self.fetcher.rpc_client.mark_suspect(&address);
            self.routes.avoid_worker(transfer.worker_index, now);
        }
        for mut job in transfer.jobs.into_iter().filter(|job| !job.slot.is_filled()) {
            // A job has no error if a competing transfer emptied its slot after a mismatch.
            let error = outcome.as_ref().map_or_else(Some, |errors| errors.get(&job.slot.position));
            if let Some(error) = error {
                let error = error.clone().with_context(format_args!("fetch worker {address}"));
                job.excluded_workers.push(transfer.worker_index);
                job.permanent_failure_count += u32::from(!error.is_retryable());
                if job.permanent_failure_count == MAX_PERMANENT_FAILURE_COUNT {
                    return Err(error);
                }
                self.recorder.record_error(error);
            }
            self.recorder.record_retry();
            self.routes.queue_job(job);
        }
        Ok(())
    }

    fn hedge_late_transfers(&mut self, awaited_position: u64, now: Instant) {
        let transfers = self.transfers.values_mut().filter(|transfer| !transfer.is_replaced);
        self.policy.detect_congestion(transfers.map(|transfer| transfer.measure_timing(now)));
        for transfer in self.transfers.values_mut() {
            let timing = transfer.measure_timing(now);
            let is_stalled = self.policy.is_late(timing) && !timing.silence.is_zero();
            if transfer.is_superseded(is_stalled) || timing.silence > SILENCE_TIMEOUT {
                transfer.task.abort();
                continue;
            }
            let is_late = self.policy.should_hedge(timing);
            if !is_late && !self.policy.should_hedge_awaited_blobs(timing) {
                continue;
            }
            let worker_index = transfer.worker_index;
            let can_hedge = |job: &mut Job| {
                (is_late || job.slot.position < awaited_position)
                    && self.routes.has_alternative(job, worker_index)
                    && !job.slot.is_filled()
            };
            let jobs: Vec<_> = transfer.jobs.extract_if(.., can_hedge).collect();
            self.has_urgent_hedge |= !is_late && !jobs.is_empty();
            if is_late && jobs.is_empty() {
                self.has_exhausted_replicas |= timing.silence > RETRY_INTERVAL;
            } else if is_late {
                self.routes.avoid_worker(worker_index, now);
            }
            for mut job in jobs {
                if is_late {
                    self.policy.record_hedge(job.slot.length());
                } else {
                    self.policy.record_awaited_hedge(job.slot.length());
                }
                self.recorder.record_hedge();
                transfer.hedged_slots.push(job.slot.clone());
                job.excluded_workers.push(worker_index);
                self.routes.queue_job(job);
            }
            transfer.is_replaced |= is_late && !transfer.hedged_slots.is_empty();
        }
    }

    fn retry_deferred_jobs(&mut self, now: Instant) {
        if self.routes.has_deferred_jobs()
            && now >= *self.retry_time.get_or_insert(now + RETRY_INTERVAL)
        {
            self.retry_time = None;
            self.has_exhausted_replicas = true;
            self.routes.queue_deferred_jobs();
        }
    }
}
