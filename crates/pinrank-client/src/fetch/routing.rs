//! Assigns a stream's blobs to replicas, and queues them by worker in rank order.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use pinrank_core::GroupId;
use pinrank_rpc::blob::MAX_FETCH_BLOB_COUNT;
use pinrank_rpc::plan::Locations;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use super::buffer::BlobSlot;

/// How long a late or failed worker gets only the blobs that no other worker has.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(1);
/// The size limit of a request for more than one blob.
const MAX_TRANSFER_BYTES: usize = 1 << 20;
/// A longer queue doubles that limit, which saves CPU time. Queues are this long only with few
/// workers. Many small workers need the concurrency of smaller requests to fill a link.
const LONG_QUEUE_JOB_COUNT: usize = 128;
/// Lets one worker send on several cores, but not occupy all of a stream's transfers.
const MAX_TRANSFERS_PER_WORKER: usize = 8;

/// The obligation to fill one slot. Each unfilled slot has exactly one job: queued, running or
/// deferred.
pub(super) struct Job {
    pub slot: BlobSlot,
    /// The indexes of the workers that were late or failed since the job was last deferred.
    pub excluded_workers: Vec<usize>,
    /// The number of failures that a later retry is unlikely to avoid.
    pub permanent_failure_count: u32,
}

pub(super) struct Worker {
    pub address: Arc<str>,
    pub transfer_count: usize,
    pub avoided_until: Instant,
    /// Jobs by position.
    queue: BTreeMap<u64, Job>,
}

impl Worker {
    /// Takes the first queued jobs that fit in one request.
    pub fn take_jobs(&mut self) -> Vec<Job> {
        let max_bytes =
            MAX_TRANSFER_BYTES * if self.queue.len() > LONG_QUEUE_JOB_COUNT { 2 } else { 1 };
        let (mut jobs, mut byte_count) = (Vec::new(), 0);
        while let Some(entry) = self.queue.first_entry() {
            byte_count += entry.get().slot.length();
            if jobs.len() == MAX_FETCH_BLOB_COUNT || (byte_count > max_bytes && !jobs.is_empty()) {
                break;
            }
            jobs.push(entry.remove());
        }
        jobs
    }
}

pub(super) struct Routes {
    pub workers: Vec<Worker>,
    worker_indexes: HashMap<String, usize>,
    replicas: HashMap<GroupId, Vec<usize>>,
    /// The jobs that exclude all their replicas.
    deferred_jobs: Vec<Job>,
    random: SmallRng,
}

impl Routes {
    pub fn new() -> Self {
        Self {
            workers: Vec::new(),
            worker_indexes: HashMap::new(),
            replicas: HashMap::new(),
            deferred_jobs: Vec::new(),
            random: SmallRng::from_rng(&mut rand::rng()),
        }
    }

    pub fn update_locations(&mut self, locations: Locations) {
        for (group, addresses) in locations {
            let replicas =
                addresses.into_iter().map(|address| self.register_worker(address)).collect();
            self.replicas.insert(group, replicas);
        }
    }

    fn register_worker(&mut self, address: String) -> usize {
        *self.worker_indexes.entry(address).or_insert_with_key(|address| {
            self.workers.push(Worker {
                address: address.as_str().into(),
                transfer_count: 0,
                avoided_until: Instant::now(),
                queue: BTreeMap::new(),
            });
            self.workers.len() - 1
        })
    }

    /// Queues `job` on the healthy replica whose next request is closest to full, or else on any
    /// replica. Ties are broken at random, which spreads hot rows.
    pub fn queue_job(&mut self, job: Job, now: Instant) {
        let jobs_per_request =
            (MAX_TRANSFER_BYTES / job.slot.length()).clamp(1, MAX_FETCH_BLOB_COUNT);
        let choice = list_candidates(&self.replicas, &job).min_by_key(|&index| {
            let worker = &self.workers[index];
            let full_request_count = worker.queue.len() / jobs_per_request;
            let preference = (full_request_count, Reverse(worker.queue.len()));
            (worker.avoided_until.max(now), preference, self.random.random::<u32>())
        });
        match choice {
            Some(index) => drop(self.workers[index].queue.insert(job.slot.position, job)),
            None => self.deferred_jobs.push(job),
        }
    }

    pub fn has_alternative(&self, job: &Job, worker_index: usize) -> bool {
        list_candidates(&self.replicas, job).any(|index| index != worker_index)
    }

    /// Moves the worker's queued jobs, and those of the near future, to other replicas.
    pub fn avoid_worker(&mut self, worker_index: usize, now: Instant) {
        let worker = &mut self.workers[worker_index];
        worker.avoided_until = now + AVOIDANCE_DURATION;
        for job in std::mem::take(&mut worker.queue).into_values() {
            self.queue_job(job, now);
        }
    }

    /// Returns the worker with the first job that can start, unless it is after `max_position`.
    pub fn find_next_worker(&self, max_position: u64) -> Option<usize> {
        let workers = self.workers.iter().enumerate();
        let (position, index) = workers
            .filter(|(_, worker)| worker.transfer_count < MAX_TRANSFERS_PER_WORKER)
            .filter_map(|(index, worker)| Some((*worker.queue.first_key_value()?.0, index)))
            .min()?;
        (position <= max_position).then_some(index)
    }

    pub fn has_deferred_jobs(&self) -> bool {
        !self.deferred_jobs.is_empty()
    }

    /// Lets the deferred jobs try all their replicas again.
    pub fn queue_deferred_jobs(&mut self, now: Instant) {
        for mut job in std::mem::take(&mut self.deferred_jobs) {
            if !job.slot.is_filled() {
                job.excluded_workers.clear();
                self.queue_job(job, now);
            }
        }
    }
}

fn list_candidates(
    replicas: &HashMap<GroupId, Vec<usize>>,
    job: &Job,
) -> impl Iterator<Item = usize> {
    let indexes = replicas.get(&job.slot.signed_handle().handle.group).into_iter().flatten();
    indexes.copied().filter(|index| !job.excluded_workers.contains(index))
}
