//! How long each worker has been unusable. The times decide only when a move starts, which is always
//! safe. The catalog passes them on to the next controller, so that restarts do not reset them.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::Hash;
use std::time::{Duration, SystemTime};

use pinrank_catalog::encode_record;
use pinrank_core::{GroupId, NodeId, Result};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::inspection::Inspection;
use crate::context::Context;

/// Holds the [`OutageRecord`]. Earlier releases ignore it.
const OUTAGES_KEY: &str = "cluster/worker-outages";
/// An older record is ignored, so the workers of a stopped cluster get the whole delay to start.
const MAX_RECORD_AGE: Duration = Duration::from_secs(60);
const RECORD_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// For this many replacement delays, a worker that has been a blocked joiner is the last choice.
const ISOLATION_DELAY_COUNT: u32 = 10;

#[derive(Serialize, Deserialize)]
struct OutageRecord {
    /// By the writer's wall clock, which can shift a replacement by at most [`MAX_RECORD_AGE`].
    write_time: SystemTime,
    offline_durations: Vec<(NodeId, Duration)>,
    failure_durations: Vec<(NodeId, Duration)>,
}

/// For how long a condition has held for each key, as of the last update.
struct Durations<K> {
    durations: HashMap<K, Duration>,
    update_time: Instant,
}

impl<K: Copy + Eq + Hash> Durations<K> {
    fn new(durations: impl IntoIterator<Item = (K, Duration)>) -> Self {
        Self { durations: HashMap::from_iter(durations), update_time: Instant::now() }
    }

    /// Keeps exactly `keys`, and returns those that have been present for `delay`.
    fn update(&mut self, keys: impl IntoIterator<Item = K>, delay: Duration) -> HashSet<K> {
        let elapsed = self.update_time.elapsed();
        let get_duration =
            |key| self.durations.get(&key).map_or(Duration::ZERO, |it| *it + elapsed);
        *self = Self::new(keys.into_iter().map(|key| (key, get_duration(key))));
        self.durations.iter().filter(|entry| *entry.1 >= delay).map(|entry| *entry.0).collect()
    }
}

/// The workers that are no longer waited for.
pub(super) struct UnusableWorkers {
    /// They are offline.
    pub lost_workers: HashSet<NodeId>,
    /// They are online, but do not answer or have a disk that refuses writes.
    pub failed_workers: HashSet<NodeId>,
    /// They reach no copy of a file of that group, although a member has reported one.
    pub blocked_joiners: HashSet<(GroupId, NodeId)>,
    /// They are or have recently been blocked joiners.
    pub isolated_workers: HashSet<NodeId>,
}

pub(super) struct Outages {
    offline: Durations<NodeId>,
    failing: Durations<NodeId>,
    blocked: Durations<(GroupId, NodeId)>,
    /// When each worker was last a blocked joiner.
    isolation_times: HashMap<NodeId, Instant>,
    /// The offline and the failing workers of the stored record, and when it was stored.
    stored_record: (BTreeMap<NodeId, bool>, Option<Instant>),
}

impl Outages {
    /// Continues from the previous controller's record, if that is readable and recent.
    pub async fn load(context: &Context) -> Self {
        let entry = context.catalog.get(OUTAGES_KEY).await.ok().flatten();
        let record = entry.and_then(|entry| entry.decode_record::<OutageRecord>().ok());
        let (mut offline, mut failing) = (Vec::new(), Vec::new());
        if let Some(record) = record {
            let age = record.write_time.elapsed();
            if age.as_ref().map_or_else(|error| error.duration(), |age| *age) <= MAX_RECORD_AGE {
                let age = age.unwrap_or_default();
                let add_age = |(worker, duration): (_, Duration)| (worker, duration + age);
                offline.extend(record.offline_durations.into_iter().map(add_age));
                failing.extend(record.failure_durations.into_iter().map(add_age));
            }
        }
        let (offline, failing) = (Durations::new(offline), Durations::new(failing));
        let mut outages = Self {
            offline,
            failing,
            blocked: Durations::new([]),
            isolation_times: HashMap::new(),
            stored_record: Default::default(),
        };
        outages.stored_record.0 = outages.list_workers().collect();
        outages
    }

    /// Iterates over the offline and the failing workers, each with whether it is offline.
    pub fn list_workers(&self) -> impl Iterator<Item = (NodeId, bool)> {
        let offline = self.offline.durations.keys().map(|&worker| (worker, true));
        offline.chain(self.failing.durations.keys().map(|&worker| (worker, false)))
    }

    pub fn update(&mut self, context: &Context, inspection: &Inspection) -> UnusableWorkers {
        let (map, delay) = (&inspection.map, context.config.replacement_delay);
        let nodes = context.get_nodes();
        let online_workers: HashSet<_> =
            nodes.iter().filter(|node| node.roles.fetch).map(|node| node.id).collect();
        let offline_workers = map.workers.keys().copied().filter(|id| !online_workers.contains(id));
        let mut lost_workers = self.offline.update(offline_workers.clone(), delay);
        lost_workers.extend(offline_workers.filter(|&worker| {
            map.is_draining(worker) || context.is_superseded(worker, &map.workers[&worker].address)
        }));
        let is_failing = |id: &NodeId| {
            context.store.is_none()
                && inspection.reports.get(id).is_none_or(|report| !report.is_writable)
        };
        let failed_workers =
            self.failing.update(online_workers.into_iter().filter(is_failing), delay);

        let blocked_joiners = self.blocked.update(list_blocked_joiners(inspection), delay);
        self.isolation_times.retain(|_, time| time.elapsed() < delay * ISOLATION_DELAY_COUNT);
        for &(_, worker) in &blocked_joiners {
            if self.isolation_times.insert(worker, Instant::now()).is_none() {
                tracing::warn!(%worker, "a worker cannot reach the workers that it must copy from");
            }
        }
        let isolated_workers = self.isolation_times.keys().copied().collect();
        UnusableWorkers { lost_workers, failed_workers, blocked_joiners, isolated_workers }
    }

    /// Stores the durations if their workers have changed, or the record is due to be refreshed.
    pub async fn store_record(&mut self, context: &Context, inspection: &Inspection) -> Result<()> {
        // A draining worker is not waited for, and stays in the map indefinitely.
        let workers = self.list_workers().filter(|entry| !inspection.map.is_draining(entry.0));
        let workers = BTreeMap::from_iter(workers.filter(|_| context.store.is_none()));
        let (stored_workers, time) = &self.stored_record;
        let is_recent = time.is_some_and(|time| time.elapsed() < RECORD_REFRESH_INTERVAL);
        if workers == *stored_workers && (is_recent || workers.is_empty()) {
            return Ok(());
        }
        let list_durations = |Durations { durations, update_time }: &Durations<NodeId>| {
            let durations = durations.iter().filter(|entry| workers.contains_key(entry.0));
            durations.map(|(&id, &duration)| (id, duration + update_time.elapsed())).collect()
        };
        let record = OutageRecord {
            write_time: SystemTime::now(),
            offline_durations: list_durations(&self.offline),
            failure_durations: list_durations(&self.failing),
        };
        context.catalog.put(OUTAGES_KEY, encode_record(&record)).await?;
        self.stored_record = (workers, Some(Instant::now()));
        Ok(())
    }
}

fn list_blocked_joiners(inspection: &Inspection) -> HashSet<(GroupId, NodeId)> {
    let (mut joiners, reports) = (HashSet::new(), &inspection.reports);
    if reports.values().all(|report| report.sourceless_files.is_empty()) {
        return joiners;
    }
    let missing_copies: HashSet<_> =
        inspection.iter_missing_files().map(|(worker, file)| (worker, file.id)).collect();
    for (&worker, report) in reports {
        for file in &report.sourceless_files {
            let has_copy = |member: &NodeId| {
                reports.contains_key(member) && !missing_copies.contains(&(*member, file.id))
            };
            if inspection.map.groups.get(&file.group).is_some_and(|group| {
                !group.members.contains(&worker) && group.members.iter().any(has_copy)
            }) {
                joiners.insert((file.group, worker));
            }
        }
    }
    joiners
}
