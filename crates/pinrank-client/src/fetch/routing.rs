//! Queues a stream's blobs in rank order, and chooses the replica of each when it is requested.
//!
//! A queued blob is offered to all its replicas. So a slow or busy worker takes fewer blobs, instead
//! of receiving an equal share for which the whole stream waits. See journal/fetch-scheduling.md.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pinrank_core::GroupId;
use pinrank_rpc::blob::MAX_FETCH_BLOB_COUNT;
use pinrank_rpc::plan::Locations;
use tokio::time::Instant;

use super::buffer::BlobSlot;

/// How long a late or failed worker gets only the blobs that no other worker has.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(1);
/// The size limit of a request for more than one blob.
const MAX_TRANSFER_BYTES: usize = 1 << 20;
/// More queued jobs for each worker double that limit, which saves CPU time. Queues are this long
/// only with few workers. Many small workers need the concurrency of smaller requests to fill a link.
const LONG_QUEUE_JOB_COUNT: usize = 128;
/// Lets one worker send on several cores, but not occupy all of a stream's transfers.
const MAX_TRANSFERS_PER_WORKER: usize = 8;
/// Bounds the CPU time of one request on a worker that is the worse replica of most of its blobs.
const MAX_SKIPPED_JOB_COUNT: usize = 256;

/// The obligation to fill one slot. Each unfilled slot that needs a transfer has exactly one job:
/// queued, running or deferred.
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
    /// The ascending positions of the jobs offered to this worker. Others may have taken some.
    offers: VecDeque<u64>,
}

impl Worker {
    /// Orders the replicas of a blob: a slow worker has more running transfers than the others.
    fn get_load(&self, now: Instant) -> (Instant, usize) {
        (self.avoided_until.max(now), self.transfer_count)
    }

    /// Offers the job at `position`. No job is queued before `first_position`.
    fn offer_job(&mut self, position: u64, first_position: u64) {
        while self.offers.pop_front_if(|offer| *offer < first_position).is_some() {}
        if self.offers.back().is_none_or(|&last| last < position) {
            self.offers.push_back(position);
        } else if let Err(index) = self.offers.binary_search(&position) {
            self.offers.insert(index, position);
        }
    }
}

type Replicas = HashMap<GroupId, Vec<usize>, foldhash::fast::RandomState>;

pub(super) struct Routes {
    pub workers: Vec<Worker>,
    worker_indexes: HashMap<String, usize>,
    replicas: Replicas,
    /// The queued jobs by position.
    jobs: BTreeMap<u64, Job>,
    /// The jobs that exclude all their replicas.
    deferred_jobs: Vec<Job>,
}

impl Routes {
    pub fn new() -> Self {
        Self {
            workers: Vec::new(),
            worker_indexes: HashMap::new(),
            replicas: Replicas::default(),
            jobs: BTreeMap::new(),
            deferred_jobs: Vec::new(),
        }
    }

    pub fn update_locations(&mut self, locations: Locations) {
        let mut has_moved_group = false;
        for (group, addresses) in locations {
            let mut replicas: Vec<_> =
                addresses.into_iter().map(|address| self.register_worker(address)).collect();
            replicas.sort_unstable();
            has_moved_group |= self.replicas.get(&group).is_some_and(|old| *old != replicas);
            self.replicas.insert(group, replicas);
        }
        if has_moved_group {
            self.workers.iter_mut().for_each(|worker| worker.offers.clear());
            std::mem::take(&mut self.jobs).into_values().for_each(|job| self.queue_job(job));
        }
    }

    fn register_worker(&mut self, address: String) -> usize {
        *self.worker_indexes.entry(address).or_insert_with_key(|address| {
            self.workers.push(Worker {
                address: address.as_str().into(),
                transfer_count: 0,
                avoided_until: Instant::now(),
                offers: VecDeque::new(),
            });
            self.workers.len() - 1
        })
    }

    /// Offers `job` to the replicas that it does not exclude, or defers it if there are none.
    pub fn queue_job(&mut self, job: Job) {
        let position = job.slot.position;
        let first_position = self.jobs.keys().next().copied().unwrap_or(position);
        let mut is_offered = false;
        for index in list_candidates(&self.replicas, &job) {
            self.workers[index].offer_job(position, first_position);
            is_offered = true;
        }
        if is_offered {
            self.jobs.insert(position, job);
        } else {
            self.deferred_jobs.push(job);
        }
    }

    pub fn has_alternative(&self, job: &Job, worker_index: usize) -> bool {
        list_candidates(&self.replicas, job).any(|index| index != worker_index)
    }

    /// Leaves the worker's jobs of the near future to other replicas.
    pub fn avoid_worker(&mut self, worker_index: usize, now: Instant) {
        self.workers[worker_index].avoided_until = now + AVOIDANCE_DURATION;
    }

    /// Returns the least loaded replica of the first job, unless the job is after `max_position` or
    /// must wait for a transfer to end. Ties are broken at random, which spreads hot rows.
    pub fn find_next_worker(&self, max_position: u64, now: Instant) -> Option<usize> {
        let (_, job) = self.jobs.first_key_value().filter(|(key, _)| **key <= max_position)?;
        let candidates = list_candidates(&self.replicas, job).filter(|&index| {
            self.workers[index].transfer_count < MAX_TRANSFERS_PER_WORKER
                && self.is_suitable(job, index, now)
        });
        candidates.min_by_key(|&index| (self.workers[index].get_load(now), rand::random::<u32>()))
    }

    /// Returns whether the worker is a replica of `job`, and no other is much less loaded.
    fn is_suitable(&self, job: &Job, worker_index: usize, now: Instant) -> bool {
        let (avoided_until, transfer_count) = self.workers[worker_index].get_load(now);
        let mut is_candidate = false;
        let has_better_replica = list_candidates(&self.replicas, job).any(|index| {
            is_candidate |= index == worker_index;
            self.workers[index].get_load(now) < (avoided_until, transfer_count / 2)
        });
        is_candidate && !has_better_replica
    }

    /// Takes the first jobs that suit the worker and fit in one request.
    pub fn take_jobs(&mut self, worker_index: usize, now: Instant) -> Vec<Job> {
        let has_long_queues = self.jobs.len() > LONG_QUEUE_JOB_COUNT * self.workers.len();
        let max_bytes = MAX_TRANSFER_BYTES * if has_long_queues { 2 } else { 1 };
        let mut offers = std::mem::take(&mut self.workers[worker_index].offers);
        let (mut jobs, mut skipped_offers, mut byte_count) = (Vec::new(), Vec::new(), 0);
        while jobs.len() < MAX_FETCH_BLOB_COUNT
            && skipped_offers.len() < MAX_SKIPPED_JOB_COUNT
            && let Some(position) = offers.pop_front()
        {
            let Some(job) = self.jobs.get(&position) else { continue };
            if !self.is_suitable(job, worker_index, now) {
                skipped_offers.push(position);
                continue;
            }
            byte_count += job.slot.length();
            if byte_count > max_bytes && !jobs.is_empty() {
                skipped_offers.push(position);
                break;
            }
            jobs.extend(self.jobs.remove(&position));
        }
        skipped_offers.into_iter().rev().for_each(|position| offers.push_front(position));
        self.workers[worker_index].offers = offers;
        jobs
    }

    pub fn has_deferred_jobs(&self) -> bool {
        !self.deferred_jobs.is_empty()
    }

    /// Lets the deferred jobs try all their replicas again.
    pub fn queue_deferred_jobs(&mut self) {
        for mut job in std::mem::take(&mut self.deferred_jobs) {
            if !job.slot.is_filled() {
                job.excluded_workers.clear();
                self.queue_job(job);
            }
        }
    }
}

fn list_candidates(replicas: &Replicas, job: &Job) -> impl Iterator<Item = usize> {
    let indexes = replicas.get(&job.slot.signed_handle().handle.group).into_iter().flatten();
    indexes.copied().filter(|index| !job.excluded_workers.contains(index))
}
