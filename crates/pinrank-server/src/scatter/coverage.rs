//! Runs one request on search nodes until each of its segments is covered exactly once.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use pinrank_core::{Error, ErrorCode, Result};
use pinrank_table::{SegmentRef, Snapshot};
use tokio::sync::oneshot;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::health::{Availability, NodeHealth};
use super::hedging::HedgePolicy;
use super::metrics;
use super::node_choice::{NodeChooser, SegmentHistory};
use super::routes::RouteCache;
use super::waves::{OutgoingPart, WaveSender};
use crate::search::placement::Member;
use crate::search::protocol::{Part, Refusal};

/// A node with an unanswered part is pinged after the hedge delay, or at the latest after this.
const MAX_SILENCE: Duration = Duration::from_millis(200);

/// Whether a request is bulk, and the logarithm of its size.
type SizeClass = (bool, u32);

/// A request over some segments.
pub(super) struct ScatterRequest<'a> {
    pub snapshot: &'a Snapshot,
    pub segments: &'a [SegmentRef],
    /// Whether the parts are too large or too slow to share messages.
    pub is_bulk: bool,
    /// A measure of the work. Requests of similar size are expected to take similar time.
    pub size: u64,
}

/// The output of one part.
pub(super) struct Reply<T> {
    /// The part's segments, as indexes into [`ScatterRequest::segments`].
    pub segment_indexes: Vec<usize>,
    /// For each of those, whether this reply covers it. If not, another one does.
    pub is_accepted: Vec<bool>,
    pub output: T,
}

/// A part that has been sent and not answered.
struct Attempt {
    node: Arc<Member>,
    segment_indexes: Vec<usize>,
    start_time: Instant,
    /// Whether the request has stopped relying on this attempt. Its reply is still accepted.
    is_overdue: bool,
}

/// Runs the requests whose parts are of type `P`.
pub(super) struct Scatterer<P: Part> {
    routes: Arc<RouteCache>,
    health: Arc<NodeHealth>,
    waves: WaveSender<P>,
    hedge_policies: Mutex<HashMap<SizeClass, Arc<Mutex<HedgePolicy>>>>,
}

impl<P: Part> Scatterer<P> {
    pub fn start(routes: Arc<RouteCache>, health: Arc<NodeHealth>) -> Self {
        let waves = WaveSender::start(health.clone());
        Self { routes, health, waves, hedge_policies: Mutex::default() }
    }

    /// Returns replies among which each segment of `request` is accepted exactly once.
    /// `create_part` builds the part for some indexes into the request's segments.
    pub async fn cover_segments(
        &self,
        request: ScatterRequest<'_>,
        create_part: impl Fn(&[usize]) -> P,
    ) -> Result<Vec<Reply<P::Output>>> {
        if request.segments.is_empty() {
            return Ok(Vec::new());
        }
        let size_class = (request.is_bulk, request.size.max(1).ilog2());
        let policy = self.hedge_policies.lock().entry(size_class).or_default().clone();
        let max_silence = policy.lock().get_delay().min(MAX_SILENCE);
        let start_time = Instant::now();
        let mut checks = interval_at(start_time + max_silence, max_silence / 4);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);

        let mut coverage = Coverage::new(request.segments);
        let mut receivers = FuturesUnordered::new();
        let mut group = None;
        while coverage.uncovered_count > 0 {
            if !coverage.unassigned.is_empty() {
                let routes = self.routes.get_routes(request.snapshot).await?;
                let choose_group = || self.waves.choose_group(routes.topology(), request.is_bulk);
                let group_index = **group.get_or_insert_with(choose_group);
                let chooser = NodeChooser { routes, health: &self.health, group_index, start_time };
                let mut parts = Vec::new();
                for (attempt, waits_for_loads) in coverage.assign_segments(&chooser)? {
                    let (sender, receiver) = oneshot::channel();
                    let (node, part) =
                        (attempt.node.clone(), create_part(&attempt.segment_indexes));
                    parts.push(OutgoingPart { node, part, waits_for_loads, sender });
                    let attempt_index = coverage.attempts.len();
                    coverage.attempts.push(Some(attempt));
                    receivers.push(receiver.map(move |result| (attempt_index, result)));
                }
                self.waves.send_parts(parts, request.is_bulk);
            }
            tokio::select! {
                biased;
                Some((attempt_index, result)) = receivers.next() => {
                    let result = result.map_err(|_| Error::unavailable("the coordinator is stopping"))?;
                    coverage.record_result(attempt_index, result, &self.health)?;
                }
                _ = checks.tick() => coverage.check_attempts(&self.health, &mut policy.lock()),
            }
        }
        policy.lock().record_request(coverage.replies.len(), start_time.elapsed());
        Ok(coverage.replies)
    }
}

/// The progress of one request. Each uncovered segment is either in `unassigned` or in exactly one
/// attempt that is not overdue.
struct Coverage<T> {
    /// `None` once the segment is covered.
    histories: Vec<Option<SegmentHistory>>,
    uncovered_count: usize,
    unassigned: Vec<usize>,
    /// `None` once the attempt is answered.
    attempts: Vec<Option<Attempt>>,
    replies: Vec<Reply<T>>,
}

impl<T> Coverage<T> {
    fn new(segments: &[SegmentRef]) -> Self {
        Self {
            histories: segments
                .iter()
                .map(|segment| Some(SegmentHistory::new(segment.file.id)))
                .collect(),
            uncovered_count: segments.len(),
            unassigned: (0..segments.len()).collect(),
            attempts: Vec::new(),
            replies: Vec::new(),
        }
    }

    /// Groups the unassigned segments into attempts, each with whether it waits for loads.
    fn assign_segments(&mut self, chooser: &NodeChooser) -> Result<Vec<(Attempt, bool)>> {
        let mut attempts = HashMap::new();
        for index in std::mem::take(&mut self.unassigned) {
            let Some(history) = &mut self.histories[index] else { continue };
            let Some((availability, node)) = chooser.choose_node(history)? else {
                self.unassigned.push(index);
                continue;
            };
            history.record_start(&node);
            let waits_for_loads = availability != Availability::Ready;
            let attempt = attempts.entry((node.id, waits_for_loads)).or_insert_with(|| Attempt {
                node,
                segment_indexes: Vec::new(),
                start_time: Instant::now(),
                is_overdue: false,
            });
            attempt.segment_indexes.push(index);
        }
        Ok(attempts
            .into_iter()
            .map(|((_, waits_for_loads), attempt)| (attempt, waits_for_loads))
            .collect())
    }

    fn record_result(
        &mut self,
        attempt_index: usize,
        result: Result<T, Refusal>,
        health: &NodeHealth,
    ) -> Result<()> {
        let Attempt { node, segment_indexes, is_overdue, .. } =
            self.attempts[attempt_index].take().expect("an attempt is answered once");
        let refusal = match result {
            Ok(output) => {
                let accept_segment = |&index: &usize| self.histories[index].take().is_some();
                let is_accepted: Vec<_> = segment_indexes.iter().map(accept_segment).collect();
                let accepted_count = is_accepted.iter().filter(|&&is_accepted| is_accepted).count();
                if accepted_count > 0 {
                    self.uncovered_count -= accepted_count;
                    self.replies.push(Reply { segment_indexes, is_accepted, output });
                }
                return Ok(());
            }
            Err(Refusal::Failed(error)) if error.code == ErrorCode::InvalidArgument => {
                return Err(error);
            }
            Err(refusal) => refusal,
        };
        metrics::REFUSALS.inc();
        if let Refusal::Loading(segments) = &refusal {
            segments.iter().for_each(|&segment| health.record_loading(&node, segment));
        }
        for &index in &segment_indexes {
            if let Some(history) = &mut self.histories[index] {
                history.record_refusal(&node, &refusal);
            }
        }
        if !is_overdue {
            self.unassigned.extend(segment_indexes);
        }
        Ok(())
    }

    /// Reassigns the segments of suspect nodes and, within the hedge budget, those of slow nodes.
    fn check_attempts(&mut self, health: &NodeHealth, policy: &mut HedgePolicy) {
        let hedge_delay = policy.get_delay();
        for attempt in self.attempts.iter_mut().flatten() {
            let is_suspect = health.is_suspect(&attempt.node);
            if !is_suspect {
                health.probe_if_silent(&attempt.node, hedge_delay.min(MAX_SILENCE));
            }
            let is_slow = attempt.start_time.elapsed() >= hedge_delay;
            if !attempt.is_overdue && (is_suspect || (is_slow && policy.try_acquire_hedge())) {
                metrics::HEDGES.inc();
                attempt.is_overdue = true;
                self.unassigned.extend(&attempt.segment_indexes);
            }
        }
    }
}
