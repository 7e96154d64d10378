//! Runs one request on search nodes until each of its shards is covered.
//!
//! Work is repeated in only four cases: a node refused it, a node is late and the hedge budget allows
//! it, a node is presumed dead, or it is a cheap lookup of a write. See journal/search-routing.md.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use pinrank_core::{Error, ErrorCode, Result, TokenId};
use pinrank_rpc::policy::HedgeBudget;
use pinrank_rpc::trace::{get_request_id, record_note};
use pinrank_table::Snapshot;
use tokio::time::{Instant, sleep_until};

use super::attempts::{Attempt, AttemptState, NodeChooser};
use super::batcher::{MessageBatcher, OutgoingPart};
use super::deliveries::Deliveries;
use super::metrics;
use super::remote_node::{Availability, RemoteNode};
use super::replica_choice::{NodeLoad, compute_node_costs};
use super::routes::RouteCache;
use super::traffic_class::TrafficClass;
use crate::SearchConfig;
use crate::placement::Shard;
use crate::protocol::{Operation, Part, PartOutput, PartResult, Refusal, SegmentSelection};

/// Pending parts are checked at intervals of an eighth of the request's age, within these bounds.
const CHECK_INTERVALS: (Duration, Duration) = (Duration::from_millis(5), Duration::from_millis(25));
/// A node is pinged when it has answered nothing for half of a part's age, within these bounds.
const PING_DELAYS: (Duration, Duration) = (Duration::from_millis(25), Duration::from_millis(200));
/// While a request waits for a substitute, every node that has been silent this long is pinged.
const SUBSTITUTE_PING_INTERVAL: Duration = Duration::from_secs(1);
/// A part is stuck if it is late by this much, whatever the node's other parts do.
const STUCK_DELAY: Duration = Duration::from_secs(1);
/// Covers the requests that a busy coordinator sends to a node before it notices a stall.
const MAX_HEDGE_BURST: u32 = 32;

/// A request over some shards.
pub(super) struct ScatterRequest<'a> {
    pub snapshot: &'a Snapshot,
    pub shards: &'a [Shard],
    pub traffic_class: TrafficClass,
    pub token_id: Option<TokenId>,
    /// Whether each shard goes to its two fastest replicas at once. See journal/takedown-waits.md.
    pub is_duplicated: bool,
}

impl ScatterRequest<'_> {
    /// Adds to `selection` the rows that the snapshot excludes from the shards at `shard_indexes`.
    fn exclude_rows(
        &self,
        selection: SegmentSelection,
        shard_indexes: &[usize],
    ) -> SegmentSelection {
        let Some(exclusion) = &self.snapshot.exclusion else { return selection };
        let indexes = shard_indexes.iter().flat_map(|&index| &*self.shards[index].segment_indexes);
        let rows = indexes.filter_map(|index| Some((*index, exclusion.rows.get(index)?.clone())));
        SegmentSelection::WithoutRows { selection: selection.into(), rows: rows.collect() }
    }
}

/// The output of one part. Replies may overlap, and are then equal on the shards that they share.
pub(super) struct Reply<T> {
    /// The part's shards, as ascending indexes into [`ScatterRequest::shards`].
    pub shard_indexes: Vec<usize>,
    pub output: T,
}

/// Runs the requests of the operation `O`.
pub(super) struct Scatterer<O: Operation> {
    routes: Arc<RouteCache>,
    batcher: MessageBatcher<O>,
    /// Indexed by whether the traffic class is bulk.
    hedge_budgets: [HedgeBudget; 2],
    prefers_first_group: bool,
}

/// The state of one request. Each uncovered shard is in `unassigned` or in one pending attempt.
struct Progress<'a, T> {
    request: ScatterRequest<'a>,
    start_time: Instant,
    draw_number: u64,
    is_covered: Vec<bool>,
    uncovered_count: usize,
    unassigned: Vec<usize>,
    attempts: Vec<Attempt>,
    replies: Vec<Reply<T>>,
}

impl<O: Operation> Scatterer<O> {
    /// `traffic_class` is that of the requests that are not bulk.
    pub fn start(
        routes: Arc<RouteCache>,
        traffic_class: TrafficClass,
        config: &SearchConfig,
    ) -> Self {
        Self {
            routes,
            batcher: MessageBatcher::start(traffic_class, config.routing.message_interval),
            hedge_budgets: [(); 2]
                .map(|()| HedgeBudget::new(config.routing.hedge_ratio, MAX_HEDGE_BURST)),
            prefers_first_group: config.prefers_first_group,
        }
    }

    /// Returns replies that together cover every shard of `request`. `create_part` describes the
    /// part for some indexes into those shards. Returning cancels the parts that are still running.
    pub async fn cover_shards(
        &self,
        request: ScatterRequest<'_>,
        create_part: impl Fn(&[usize]) -> (SegmentSelection, O),
    ) -> Result<Vec<Reply<O::Output>>> {
        let (snapshot, traffic_class, shard_count) =
            (request.snapshot.id, request.traffic_class, request.shards.len());
        if shard_count == 0 {
            return Ok(Vec::new());
        }
        self.get_hedge_budget(traffic_class).record_request();
        let draw_number = self.batcher.get_draw_number(traffic_class);
        let (start_time, mut deliveries) = (Instant::now(), Deliveries::new());
        let mut progress = Progress {
            request,
            start_time,
            draw_number,
            is_covered: vec![false; shard_count],
            uncovered_count: shard_count,
            unassigned: (0..shard_count).collect(),
            attempts: Vec::new(),
            replies: Vec::new(),
        };
        let mut check_timer = pin!(sleep_until(
            start_time + traffic_class.get_lateness_margin().min(CHECK_INTERVALS.1)
        ));
        let mut needs_duplicates = progress.request.is_duplicated && !self.prefers_first_group;
        loop {
            self.assign_shards(&mut progress)?;
            let new_attempts = &progress.attempts[deliveries.count_parts()..];
            let mut parts = Vec::with_capacity(new_attempts.len());
            for (sender, attempt) in deliveries.add_parts(new_attempts.len()).zip(new_attempts) {
                let (mut selection, operation) = create_part(&attempt.shard_indexes);
                if O::READS_DELETIONS {
                    selection = progress.request.exclude_rows(selection, &attempt.shard_indexes);
                }
                let (request_id, waits_for_loads) = (get_request_id(), attempt.waits_for_loads);
                let token_id = progress.request.token_id;
                let part =
                    Part { request_id, token_id, snapshot, selection, waits_for_loads, operation };
                parts.push(OutgoingPart { node: attempt.node.clone(), part, sender });
            }
            if !parts.is_empty() {
                self.batcher.send_parts(parts, traffic_class);
            }
            // They are added after the first parts, so that every reply wakes the request.
            if std::mem::take(&mut needs_duplicates) {
                self.add_duplicates(&mut progress)?;
                continue;
            }
            tokio::select! {
                biased;
                delivery = deliveries.receive_result() => {
                    let (index, result) = delivery?;
                    progress.record_delivery(index, result)?;
                    if progress.uncovered_count == 0 {
                        let (method, count) = (O::METHOD, progress.attempts.len());
                        let address = &progress.attempts[index].node.address;
                        record_note(format_args!("{method}: {count} parts, last from {address}"));
                        return Ok(progress.replies);
                    }
                }
                () = &mut check_timer => {
                    // After a stall of this process, replies may be waiting in its sockets.
                    let now = Instant::now();
                    if now - check_timer.deadline() < CHECK_INTERVALS.1 {
                        self.check_attempts(&mut progress, now)?;
                    }
                    let interval = ((now - start_time) / 8).clamp(CHECK_INTERVALS.0, CHECK_INTERVALS.1);
                    check_timer.as_mut().reset(now + interval);
                }
            }
        }
    }

    fn get_hedge_budget(&self, traffic_class: TrafficClass) -> &HedgeBudget {
        &self.hedge_budgets[usize::from(traffic_class.is_bulk())]
    }

    /// If groups share cores, moving work slows down the busy node that it is meant to relieve. So
    /// only pings count there.
    fn get_availability(
        &self,
        node: &RemoteNode,
        traffic_class: TrafficClass,
        now: Instant,
    ) -> Availability {
        match self.prefers_first_group {
            true => node.get_ping_availability(),
            false => node.get_availability(traffic_class, now),
        }
    }

    fn create_chooser<'a>(&self, progress: &'a Progress<O::Output>) -> Result<NodeChooser<'a>> {
        let Progress { ref request, ref attempts, start_time, draw_number, .. } = *progress;
        let (routes, shards, now) = (self.routes.get_routes()?, request.shards, Instant::now());
        let availabilities = routes
            .nodes
            .iter()
            .map(|node| self.get_availability(node, request.traffic_class, now))
            .collect();
        let costs = if self.prefers_first_group {
            routes.group_indexes.iter().map(|&group_index| group_index as f64).collect()
        } else {
            // A take or a lookup does not wait in the queue, but the delays also show which nodes stall.
            let uses_loads = request.is_duplicated
                || matches!(request.traffic_class, TrafficClass::Search | TrafficClass::BulkScan);
            let loads = (routes.nodes.iter())
                .map(|node| if uses_loads { node.get_load(now) } else { NodeLoad::default() });
            compute_node_costs(&loads.collect_vec(), &routes.group_indexes, draw_number)
        };
        let mut loading_nodes = BTreeMap::<_, Vec<_>>::new();
        for (index, node) in routes.nodes.iter().enumerate() {
            for shard in node.list_loading_shards(now) {
                loading_nodes.entry(shard).or_default().push(index);
            }
        }
        Ok(NodeChooser {
            routes,
            shards,
            attempts,
            availabilities,
            loading_nodes,
            costs,
            start_time,
            now,
        })
    }

    fn assign_shards(&self, progress: &mut Progress<O::Output>) -> Result<()> {
        let mut shard_indexes = std::mem::take(&mut progress.unassigned);
        shard_indexes.retain(|&index| !progress.is_covered[index]);
        if !shard_indexes.is_empty() {
            shard_indexes.sort_unstable();
            let attempts = self.create_chooser(progress)?.assign_shards(&mut shard_indexes)?;
            progress.attempts.extend(attempts);
            progress.unassigned = shard_indexes;
        }
        Ok(())
    }

    /// Repeats each first attempt on responsive replicas. The request relies only on the first ones.
    fn add_duplicates(&self, progress: &mut Progress<O::Output>) -> Result<()> {
        let mut duplicates = self.create_chooser(progress)?.plan_duplicates();
        duplicates.iter_mut().for_each(|attempt| attempt.state = AttemptState::Replaced);
        progress.attempts.extend(duplicates);
        Ok(())
    }

    /// Pings silent nodes, replaces the parts of dead ones, and hedges those of late ones.
    fn check_attempts(&self, progress: &mut Progress<O::Output>, now: Instant) -> Result<()> {
        if !progress.unassigned.is_empty() {
            // A node that gets no parts would seem reachable even if this coordinator is cut off.
            for node in &self.routes.get_routes()?.nodes {
                node.rpc_client
                    .probe_if_silent_since(&node.address, now - SUBSTITUTE_PING_INTERVAL);
            }
        }
        let traffic_class = progress.request.traffic_class;
        // If most nodes are late, the request is expensive, and would be as late on other replicas.
        let running_count = progress.attempts.iter().filter(|attempt| attempt.is_running()).count();
        let is_straggling = 2 * running_count <= progress.attempts.len();
        for index in 0..progress.attempts.len() {
            let Attempt { node, shard_indexes, start_time, state: AttemptState::Pending, .. } =
                &progress.attempts[index]
            else {
                continue;
            };
            let age = now - *start_time;
            if age >= PING_DELAYS.0 {
                let silence_start = now - (age / 2).clamp(PING_DELAYS.0, PING_DELAYS.1);
                node.rpc_client.probe_if_silent_since(&node.address, silence_start);
            }
            let availability = match is_straggling {
                true => self.get_availability(node, traffic_class, now),
                false => node.get_ping_availability(),
            };
            if availability == Availability::Ready
                && age < node.latencies.get_limit(traffic_class) + STUCK_DELAY
            {
                continue;
            }
            let uncovered =
                shard_indexes.iter().copied().filter(|&index| !progress.is_covered[index]);
            let uncovered = uncovered.collect_vec();
            if availability == Availability::Unreachable {
                metrics::FAILOVERS.inc();
                progress.unassigned.extend(uncovered);
            } else {
                let share = uncovered.len() as f64 / progress.request.shards.len() as f64;
                // Only a search waits for the queue that the nodes' delays describe.
                let max_delay = (traffic_class == TrafficClass::Search).then_some(age);
                let Some(hedges) =
                    (self.create_chooser(progress)?.plan_hedge(&uncovered, max_delay))
                        .filter(|_| self.get_hedge_budget(traffic_class).try_spend(share, now))
                else {
                    continue;
                };
                metrics::HEDGES.inc();
                record_note(format_args!("hedged {} after {age:.0?}", node.address));
                progress.attempts.extend(hedges);
            }
            progress.attempts[index].state = AttemptState::Replaced;
        }
        Ok(())
    }
}

impl<T> Progress<'_, T> {
    fn record_delivery(&mut self, index: usize, result: PartResult<T>) -> Result<()> {
        let (attempt, shards) = (&mut self.attempts[index], self.request.shards);
        let part_shards = attempt.shard_indexes.iter().map(|&index| &shards[index]);
        let expected_digest =
            part_shards.clone().map(|shard| shard.digest).fold(0, u64::wrapping_add);
        let address = &attempt.node.address;
        let refusal = match result {
            Ok(PartOutput { digest, output }) if digest == expected_digest => {
                let cover_shard =
                    |&&index: &&usize| !std::mem::replace(&mut self.is_covered[index], true);
                let new_count = attempt.shard_indexes.iter().filter(cover_shard).count();
                if new_count > 0 {
                    self.uncovered_count -= new_count;
                    let shard_indexes = attempt.shard_indexes.clone();
                    self.replies.push(Reply { shard_indexes, output });
                }
                attempt.state = AttemptState::Answered;
                return Ok(());
            }
            Ok(_) => Error::internal(format!("{address} read other segments than those requested"))
                .into(),
            Err(Refusal::Failed(error)) if error.code == ErrorCode::InvalidArgument => {
                return Err(error);
            }
            Err(Refusal::Loading(mut ids)) => {
                if ids.is_empty() {
                    ids.extend(part_shards.map(|shard| shard.id));
                } else if self.request.traffic_class == TrafficClass::Search {
                    // Other classes often read older versions, whose segments say nothing of the latest.
                    attempt.node.record_loading_shards(&ids, Instant::now());
                }
                Refusal::Loading(ids)
            }
            Err(refusal) => refusal,
        };
        metrics::REFUSALS.inc();
        record_note(format_args!("{address} refused: {refusal:?}"));
        if let AttemptState::Pending =
            std::mem::replace(&mut attempt.state, AttemptState::Refused(refusal))
        {
            self.unassigned.extend(&attempt.shard_indexes);
        }
        Ok(())
    }
}
