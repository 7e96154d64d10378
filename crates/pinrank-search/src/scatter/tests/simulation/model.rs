//! Machines with CPU and message costs, on tokio's paused clock.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::{Error, Result};
use pinrank_rpc::{ReplySender, Router};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

use crate::placement::ShardMap;
use crate::protocol::hit_lists::HitLists;
use crate::protocol::{
    PartMessage, PartOutput, PartReplies, RankOutput, RankRows, SegmentSelection,
};

/// The costs of the small machines in docs/sizing.md, for all four cores of one.
const MESSAGE_COST: Duration = Duration::from_nanos(150_000 / 4);
const PART_COST: Duration = Duration::from_nanos(60_000 / 4);
/// A pass reads each of its rows once, and then multiplies it with each query that selects it.
const READ_SECONDS_PER_ROW: f64 = 1.9e-9;
const SCAN_SECONDS_PER_PAIR: f64 = 0.125e-9;
const MAX_PASS_DURATION: Duration = Duration::from_millis(80);
/// The searches a second that two groups answer if every pass is full and no node is idle.
pub const CAPACITY: f64 = 4500.0;
const ONE_WAY_DELAY: Duration = Duration::from_millis(1);

/// The processor of one machine.
pub struct Machine(Mutex<MachineState>);

struct MachineState {
    speed: f64,
    is_dead: bool,
    /// Nothing runs before this time.
    resume_time: Instant,
    /// The end of the work that has been accepted.
    busy_until: Instant,
}

impl Machine {
    pub fn new() -> Arc<Self> {
        let now = Instant::now();
        let state = MachineState { speed: 1.0, is_dead: false, resume_time: now, busy_until: now };
        Arc::new(Self(Mutex::new(state)))
    }

    pub fn set_speed(&self, speed: f64) {
        self.0.lock().speed = speed;
    }

    pub fn pause(&self, duration: Duration) {
        self.0.lock().resume_time = Instant::now() + duration;
    }

    pub fn kill(&self) {
        self.0.lock().is_dead = true;
    }

    /// Queues `cost` behind the earlier work, and returns when it is done.
    pub async fn run_work(&self, cost: Duration) {
        let end_time = {
            let state = &mut *self.0.lock();
            // Timers fire on whole milliseconds. Their delay must not count as idle time.
            let start_time =
                state.busy_until.max(state.resume_time).max(Instant::now() - ONE_WAY_DELAY);
            state.busy_until = start_time + cost.div_f64(state.speed);
            state.busy_until
        };
        sleep_until(end_time).await;
        self.wait_until_running().await.ok();
    }

    async fn wait_until_running(&self) -> Result<()> {
        let resume_time = self.0.lock().resume_time;
        if resume_time > Instant::now() {
            sleep_until(resume_time).await;
        }
        if self.0.lock().is_dead { Err(Error::unavailable("connection refused")) } else { Ok(()) }
    }
}

struct Query {
    /// Indexes into the table's shards.
    shard_indexes: Vec<usize>,
    row_count: u64,
    done: oneshot::Sender<()>,
}

/// A search node that merges its waiting queries into passes.
pub struct SearchMachine {
    pub machine: Arc<Machine>,
    shards: Arc<ShardMap>,
    queue: Mutex<Vec<Query>>,
    queue_changed: Notify,
    /// The messages that the next pass pays for, because they share its cores.
    pub message_count: Mutex<(u32, u64)>,
    /// Rows times queries.
    pub scanned_pairs: Mutex<u64>,
}

impl SearchMachine {
    pub fn start(shards: Arc<ShardMap>) -> Arc<Self> {
        let (queue, queue_changed, message_count, scanned_pairs) = Default::default();
        let machine = Machine::new();
        let node =
            Arc::new(Self { machine, shards, queue, queue_changed, message_count, scanned_pairs });
        tokio::spawn(node.clone().run_passes());
        node
    }

    fn estimate_scan_time(&self, row_count: u64) -> Duration {
        Duration::from_secs_f64(row_count as f64 * SCAN_SECONDS_PER_PAIR)
    }

    async fn run_passes(self: Arc<Self>) {
        loop {
            self.machine.wait_until_running().await.ok();
            let (mut pair_count, mut is_read) = (0, vec![false; self.shards.shards.len()]);
            let pass = {
                let queue = &mut *self.queue.lock();
                queue.retain(|query| !query.done.is_closed());
                let speed = self.machine.0.lock().speed;
                Vec::from_iter(queue.extract_if(.., |query| {
                    let fits =
                        self.estimate_scan_time(pair_count) < MAX_PASS_DURATION.mul_f64(speed);
                    pair_count += if fits { query.row_count } else { 0 };
                    fits
                }))
            };
            if pass.is_empty() {
                self.queue_changed.notified().await;
                continue;
            }
            pass.iter()
                .flat_map(|query| &query.shard_indexes)
                .for_each(|&index| is_read[index] = true);
            let read_shards =
                self.shards.shards.iter().zip(is_read).filter(|(_, is_read)| *is_read);
            let row_count: u64 = read_shards.map(|(shard, _)| shard.live_row_count).sum();
            *self.scanned_pairs.lock() += pair_count;
            let cost = Duration::from_secs_f64(row_count as f64 * READ_SECONDS_PER_ROW)
                + self.estimate_scan_time(pair_count)
                + PART_COST * pass.len() as u32
                + MESSAGE_COST * std::mem::take(&mut self.message_count.lock().0);
            self.machine.run_work(cost).await;
            for query in pass {
                query.done.send(()).ok();
            }
        }
    }

    /// Returns the handlers that `coordinator` calls, which also charge it for their messages.
    pub fn create_router(self: &Arc<Self>, coordinator: &Arc<Machine>) -> Router {
        let (mut router, machines) = (Router::new(), (self.clone(), coordinator.clone()));
        let (node, coordinator) = machines.clone();
        router.set_health_check(move || {
            let (node, coordinator) = (node.clone(), coordinator.clone());
            async move {
                sleep(2 * ONE_WAY_DELAY).await;
                if node.machine.wait_until_running().await.is_err() {
                    std::future::pending::<()>().await;
                }
                coordinator.run_work(MESSAGE_COST).await;
                Ok(())
            }
        });
        router.add_streaming(move |message, _, _: ReplySender<PartMessage<RankRows>>| {
            let (node, coordinator) = machines.clone();
            async move { Ok((node.rank_parts(&coordinator, message).await?, Default::default())) }
        });
        router
    }

    async fn rank_parts(
        &self,
        coordinator: &Machine,
        PartMessage { parts, .. }: PartMessage<RankRows>,
    ) -> Result<PartReplies<RankOutput>> {
        sleep(ONE_WAY_DELAY).await;
        self.machine.wait_until_running().await?;
        let (mut results, mut receivers, start_time) = (Vec::new(), Vec::new(), Instant::now());
        for (part_index, part) in parts.iter().enumerate() {
            let SegmentSelection::Shards { ids, .. } = &part.selection else { unreachable!() };
            let find_index =
                |id| self.shards.shards.binary_search_by_key(id, |shard| shard.id).unwrap();
            let shard_indexes = Vec::from_iter(ids.iter().map(find_index));
            let shards = shard_indexes.iter().map(|&index| &self.shards.shards[index]);
            let digest = shards.clone().map(|shard| shard.digest).fold(0, u64::wrapping_add);
            let row_count = shards.map(|shard| shard.live_row_count).sum();
            let (done, receiver) = oneshot::channel();
            self.queue.lock().push(Query { shard_indexes, row_count, done });
            receivers.push(receiver);
            let output = RankOutput { hit_lists: HitLists::encode(&[Vec::new()], &[]), rows: None };
            results.push((part_index, Ok(PartOutput { digest, output })));
        }
        let (unpaid_count, total_count) = *self.message_count.lock();
        *self.message_count.lock() = (unpaid_count + 1, total_count + 1);
        self.queue_changed.notify_one();
        receivers.pop().unwrap().await.unwrap();
        self.machine.wait_until_running().await?;
        let service_time = start_time.elapsed();
        let queued_pairs = self.queue.lock().iter().map(|query| query.row_count).sum();
        let backlog = self.estimate_scan_time(queued_pairs).div_f64(self.machine.0.lock().speed);
        sleep(ONE_WAY_DELAY).await;
        coordinator.run_work(MESSAGE_COST + PART_COST * parts.len() as u32).await;
        Ok(PartReplies { results, backlog, service_time })
    }
}
