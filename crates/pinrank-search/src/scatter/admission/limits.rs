//! How much work each token may run and queue.
//!
//! A token may run the work that it has lately completed in its *allowed delay*, plus its share of a
//! base that all coordinators divide. By Little's law the first term holds the latency near that
//! delay, and its sum over coordinators is the cluster's throughput times the delay, however many
//! there are. The second term makes tokens with equal delays converge to equal shares. The token that
//! causes an overload gets the shortest delay, so the others never reach their limits.

use std::collections::HashMap;
use std::time::Duration;

use pinrank_core::TokenId;
use tokio::time::Instant;

use super::flow::{
    Cost, DecayingValue, Flow, LONG_WINDOW, QueueKind, RATE_WINDOW, Traffic, Waiter,
};

/// The vectors that a search group may run at the target delay. So many make a scan compute-bound.
const BASE_QUERY_COUNT: f64 = 64.0;
/// The allowed delay of a token within capacity, as a multiple of the target.
const MAX_DELAY_FACTOR: f64 = 4.0;
/// The least allowed delay while other tokens search. It leaves their tail within the target.
const SHARED_DELAY_FACTOR: f64 = 0.3;
/// An allowed delay exceeds the latency without congestion by this factor, or it would leave cores
/// idle. That raises it to at most [`MAX_BASE_FACTOR`] times the target.
const BASE_LATENCY_FACTOR: f64 = 1.5;
const MAX_BASE_FACTOR: f64 = 3.0;
/// While no token needs protection, each is allowed this multiple of the normal latency, within the same
/// bound. Reading the rows once then takes under a tenth of a scan, and the rest is useful work.
const NORMAL_LATENCY_FACTOR: f64 = 5.0;
/// The mean latency follows at most 32 searches.
const MIN_SAMPLE_WEIGHT: f64 = 1.0 / 32.0;
/// The searches that wait may need this multiple of the target, which absorbs a stall or a burst.
const BURST_DELAY_FACTOR: f64 = 8.0;
/// The same after a refusal. It only keeps the limit filled between arrivals.
const OVERLOAD_DELAY_FACTOR: f64 = 0.2;
/// A queue is full once its first search has waited this multiple of the target.
const MAX_WAIT_FACTOR: u32 = 10;
/// The vectors of a token that may wait on all coordinators, and on each, before any rate is known.
const BURST_QUERY_COUNTS: (f64, f64) = (2048.0, 64.0);
/// For this long after an idle period, the capacity is unknown, so every token would seem to flood.
const WARM_UP_DURATION: Duration = Duration::from_secs(1);
/// A congestion has ended when no search has waited or been refused for this long.
const CONGESTION_MEMORY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub struct ClusterSize {
    pub coordinator_count: usize,
    pub group_count: usize,
}

/// What the limit of one token takes from all of them.
pub struct Limits {
    target_delay: Duration,
    pub cluster_size: ClusterSize,
    traffic: Traffic,
    /// The sum of [`Flow::get_backlog`].
    backlog: u64,
    /// The greatest demand of one token.
    max_demand: DecayingValue,
    /// The tokens with waiting or running searches.
    pub busy_flow_count: usize,
    last_token_id: Option<TokenId>,
    /// When a search last had another token than the one before it.
    token_change_time: Option<Instant>,
    /// The tokens that a short delay protects, with their last arrivals. One that is refused has a part
    /// in the overload, and gains more from a high throughput.
    protected_tokens: HashMap<TokenId, Instant>,
    /// When the last search arrived, and the first one after an idle period.
    arrival_time: Option<Instant>,
    warm_up_time: Instant,
    /// When a search last could not start at once.
    congestion_time: Option<Instant>,
    /// The mean time for which a search runs, and the time of its last sample.
    pub latency: Duration,
    latency_time: Option<Instant>,
    /// The least `latency` since the present congestion began.
    base_latency: Duration,
    /// The least `latency` in seconds within about [`LONG_WINDOW`] without congestion. Unlike
    /// `base_latency`, it ignores the queue that the nodes build before a congestion begins.
    normal_latency_seconds: f64,
}

impl Limits {
    pub fn new(target_delay: Duration, now: Instant) -> Self {
        Self {
            target_delay,
            cluster_size: ClusterSize { coordinator_count: 1, group_count: 1 },
            traffic: Traffic::new(now),
            max_demand: DecayingValue::new(RATE_WINDOW, now),
            busy_flow_count: 0,
            last_token_id: None,
            token_change_time: None,
            protected_tokens: HashMap::new(),
            arrival_time: None,
            warm_up_time: now,
            congestion_time: None,
            backlog: 0,
            latency: Duration::ZERO,
            latency_time: None,
            base_latency: Duration::MAX,
            normal_latency_seconds: f64::INFINITY,
        }
    }

    pub fn record_arrival(&mut self, token_id: TokenId, flow: &mut Flow, cost: Cost, now: Instant) {
        flow.traffic.arrival_rate.add_cost(cost, now);
        self.traffic.arrival_rate.add_cost(cost, now);
        if self.last_token_id.replace(token_id).is_some_and(|last| last != token_id) {
            self.token_change_time = Some(now);
        }
        if !is_recent(flow.refusal_time, now) {
            self.protected_tokens.insert(token_id, now);
        }
        if self.arrival_time.replace(now).is_none_or(|time| now - time > LONG_WINDOW) {
            self.warm_up_time = now;
        }
        self.max_demand
            .raise_to(self.compute_demand(&flow.traffic, flow.get_backlog(now), now), now);
    }

    pub fn record_congestion(&mut self, flow: &mut Flow, now: Instant) {
        flow.record_congestion(now);
        self.congestion_time = Some(now);
    }

    pub fn record_refusal(&mut self, token_id: TokenId, flow: &mut Flow, now: Instant) {
        flow.refusal_time = Some(now);
        self.protected_tokens.remove(&token_id);
    }

    pub fn remove_idle_tokens(&mut self, now: Instant) {
        self.protected_tokens.retain(|_, time| now - *time < LONG_WINDOW);
    }

    pub fn record_departure(&mut self, flow: &mut Flow, cost: Cost, now: Instant) {
        flow.traffic.record_departure(cost, now);
        self.traffic.record_departure(cost, now);
    }

    pub fn start_waiters(&mut self, flow: &mut Flow, now: Instant) {
        while let Some((&key, waiter)) = flow.waiters.first_key_value()
            && self.can_start(flow, waiter.cost, key.0, now)
        {
            let waiter = self.remove_waiter(flow, key).expect("the key was just read");
            flow.set_running_cost(flow.running_cost + waiter.cost.total, now);
            // If the search is being cancelled, its permit ends it as a running one.
            waiter.start_signal.send(()).ok();
        }
        self.update_backlog(flow, now);
    }

    pub fn update_backlog(&mut self, flow: &mut Flow, now: Instant) {
        self.backlog -= flow.counted_backlog;
        flow.counted_backlog = flow.get_backlog(now);
        self.backlog += flow.counted_backlog;
    }

    pub fn record_latency(&mut self, latency: Duration, now: Instant) {
        let interval = self.latency_time.replace(now).map_or(RATE_WINDOW, |time| now - time);
        let weight = interval.div_duration_f64(RATE_WINDOW).clamp(MIN_SAMPLE_WEIGHT, 1.0);
        self.latency = self.latency.mul_f64(1.0 - weight) + latency.mul_f64(weight);
        let is_congested = is_recent(self.congestion_time, now);
        self.base_latency =
            if is_congested { self.base_latency.min(self.latency) } else { self.latency };
        let growth = if is_congested { 1.0 } else { interval.div_duration_f64(LONG_WINDOW).exp() };
        self.normal_latency_seconds =
            (self.normal_latency_seconds * growth).min(self.latency.as_secs_f64());
    }

    /// Returns whether tokens are limited for each other's sake.
    fn is_shared(&self, now: Instant) -> bool {
        self.token_change_time.is_some_and(|time| now - time < LONG_WINDOW)
            && now - self.warm_up_time >= WARM_UP_DURATION
    }

    /// Returns the cost that is asked for in a second. If it can delay other tokens, the backlog counts
    /// too, because clients that wait for their answers never arrive faster than they are served.
    fn compute_demand(&self, traffic: &Traffic, backlog: u64, now: Instant) -> f64 {
        let backlog = if self.is_shared(now) { backlog } else { 0 };
        traffic.arrival_rate.get_value(now) + backlog as f64 / self.target_delay.as_secs_f64()
    }

    pub fn remove_waiter(&mut self, flow: &mut Flow, key: (QueueKind, u64)) -> Option<Waiter> {
        let waiter = flow.waiters.remove(&key)?;
        if key.0 == QueueKind::New {
            flow.waiting_cost -= waiter.cost.total;
        }
        Some(waiter)
    }

    /// Returns the allowed delay of `flow`, as a multiple of the target.
    fn compute_delay_factor(&self, flow: &Flow, now: Instant) -> f64 {
        // A token that is alone gains nothing from waiting here, until its queue overflows.
        if !self.is_shared(now) && !is_recent(flow.refusal_time, now) {
            return MAX_DELAY_FACTOR;
        }
        let demand = self.compute_demand(&flow.traffic, flow.get_backlog(now), now);
        let total_demand = self.compute_demand(&self.traffic, self.backlog, now);
        // The token with the greatest demand answers for all of them, and a small one only for its own.
        let relative_demand = demand / self.max_demand.get_value(now).max(demand).max(1.0);
        let charged_demand = demand.max(total_demand * relative_demand.powi(2));
        let load = charged_demand / self.traffic.get_capacity(now).max(1.0);
        (MAX_DELAY_FACTOR / load.max(1.0).powi(4)).max(self.compute_min_delay_factor(now))
    }

    /// Returns the allowed delay of a token that overloads the cluster, as a multiple of the target.
    fn compute_min_delay_factor(&self, now: Instant) -> f64 {
        let base_seconds = BASE_LATENCY_FACTOR * self.base_latency.as_secs_f64();
        let (seconds, min_factor) = match self.is_shared(now) && !self.protected_tokens.is_empty() {
            true => (base_seconds, SHARED_DELAY_FACTOR),
            false => (base_seconds.max(NORMAL_LATENCY_FACTOR * self.normal_latency_seconds), 1.0),
        };
        (seconds / self.target_delay.as_secs_f64()).clamp(min_factor, MAX_BASE_FACTOR)
    }

    /// Returns the cost that `flow` has lately completed in `delay_factor` times the target.
    fn compute_completed_cost(&self, flow: &Flow, delay_factor: f64, now: Instant) -> f64 {
        flow.traffic.get_throughput(now) * self.target_delay.as_secs_f64() * delay_factor
    }

    pub fn can_start(&self, flow: &Flow, cost: Cost, queue_kind: QueueKind, now: Instant) -> bool {
        let delay_factor = match queue_kind {
            QueueKind::New => self.compute_delay_factor(flow, now),
            QueueKind::Repeat => self.compute_delay_factor(flow, now).min(1.0),
        };
        let ClusterSize { coordinator_count, group_count } = self.cluster_size;
        // A flood fills its base before it is recognized, so beside others that stays small.
        let base_factor = if self.is_shared(now) { delay_factor.min(1.0) } else { delay_factor };
        let base_count = BASE_QUERY_COUNT * group_count as f64 * base_factor
            / (coordinator_count * self.busy_flow_count.max(1)) as f64;
        let limit =
            self.compute_completed_cost(flow, delay_factor, now) + cost.scale_to(base_count);
        if flow.running_cost == 0 {
            // A flood whose limit is below one search pauses between them. Otherwise every
            // coordinator would always run one.
            return delay_factor >= 1.0 || flow.mean_running_cost.get_value(now) <= limit;
        }
        // Rounds the limit to the nearest whole search.
        (flow.running_cost + cost.total / 2) as f64 <= limit
    }

    pub fn can_wait(&self, flow: &Flow, cost: Cost, now: Instant) -> bool {
        let max_cost = if is_recent(flow.refusal_time, now) {
            self.compute_completed_cost(flow, OVERLOAD_DELAY_FACTOR, now)
        } else {
            let coordinator_count = self.cluster_size.coordinator_count as f64;
            let burst_count = (BURST_QUERY_COUNTS.0 / coordinator_count).max(BURST_QUERY_COUNTS.1);
            let burst_seconds = self.target_delay.as_secs_f64() * BURST_DELAY_FACTOR;
            (flow.traffic.get_capacity(now) * burst_seconds).max(cost.scale_to(burst_count))
        };
        let max_wait = self.target_delay * MAX_WAIT_FACTOR;
        (flow.waiting_cost + cost.total) as f64 <= max_cost
            && flow.find_oldest_waiter().is_none_or(|waiter| now - waiter.arrival_time < max_wait)
    }
}

fn is_recent(time: Option<Instant>, now: Instant) -> bool {
    time.is_some_and(|time| now - time < CONGESTION_MEMORY)
}
