//! Runs one request on search nodes until each of its segments is covered exactly once.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use pinrank_core::{Error, FileId, Result};
use pinrank_rpc::trace::{get_request_id, record_note};
use pinrank_table::Snapshot;
use tokio::sync::oneshot;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::health::NodeHealth;
use super::hedging::HedgePolicy;
use super::node_choice::NodeChooser;
use super::progress::Progress;
use super::routes::RouteCache;
use super::waves::{OutgoingPart, WaveSender};
use crate::search::placement::Member;
use crate::search::protocol::Part;

/// If groups share cores, a hedge slows down the busy node that it is meant to relieve. So only a
/// part that has probably stalled is hedged.
const SHARED_CORES_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// Attempts are first checked after the hedge delay, or at the latest after this.
const MAX_CHECK_DELAY: Duration = Duration::from_millis(200);

/// Whether a request is bulk, and the logarithm of its size.
type SizeClass = (bool, u32);

/// A request over some segments.
pub(super) struct ScatterRequest<'a> {
    pub snapshot: &'a Snapshot,
    pub segments: &'a [FileId],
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
        let check_delay = policy.lock().get_delay().min(MAX_CHECK_DELAY);
        let min_hedge_delay = match self.routes.prefers_first_group {
            true => SHARED_CORES_HEDGE_DELAY,
            false => Duration::ZERO,
        };
        let start_time = Instant::now();
        let mut checks = interval_at(start_time + check_delay, check_delay / 4);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (health, loads) = (&*self.health, &self.routes.loads);
        let mut stalls = health.subscribe_stalls();
        // A brief stall costs a bulk request less than repeating its parts would.
        let is_unresponsive = |node: &Member| match request.is_bulk {
            true => health.is_suspect(node),
            false => health.is_unresponsive(node),
        };

        let mut progress = Progress::new(request.segments);
        let mut receivers = FuturesUnordered::new();
        let (mut group, mut last_node) = (None, None);
        while progress.uncovered_count > 0 {
            if !progress.unassigned.is_empty() {
                let routes = self.routes.get_routes(request.snapshot).await?;
                let groups = self.routes.select_active_groups(routes.topology());
                let choose_group = || self.waves.choose_group(groups, request.is_bulk);
                let group_index = **group.get_or_insert_with(choose_group);
                let chooser = NodeChooser { routes, health, loads, group_index, start_time };
                let mut parts = Vec::new();
                for attempt in progress.assign_segments(&chooser)? {
                    let (sender, receiver) = oneshot::channel();
                    let (node, part) =
                        (attempt.node.clone(), create_part(&attempt.segment_indexes));
                    let waits_for_loads = attempt.waits_for_loads;
                    let request_id = get_request_id();
                    parts.push(OutgoingPart { node, part, waits_for_loads, request_id, sender });
                    let attempt_index = progress.attempts.len();
                    progress.attempts.push(Some(attempt));
                    receivers.push(receiver.map(move |result| (attempt_index, result)));
                }
                self.waves.send_parts(parts, request.is_bulk);
            }
            tokio::select! {
                biased;
                Some((attempt_index, result)) = receivers.next() => {
                    let result = result.map_err(|_| Error::unavailable("the coordinator is stopping"))?;
                    last_node = progress.attempts[attempt_index].as_ref().map(|attempt| attempt.node.clone());
                    progress.record_result(attempt_index, result, |node, ids| loads.track_loads(node, request.snapshot, ids))?;
                }
                _ = checks.tick() => progress.check_attempts(is_unresponsive, &mut policy.lock(), min_hedge_delay),
                _ = stalls.changed() => progress.check_attempts(is_unresponsive, &mut policy.lock(), min_hedge_delay),
            }
        }
        policy.lock().record_request(progress.replies.len(), start_time.elapsed());
        if let Some(node) = last_node {
            let (method, count) = (P::METHOD, progress.attempts.len());
            record_note(format_args!("{method}: {count} parts, last from {}", node.address));
        }
        Ok(progress.replies)
    }
}
