//! Spreads calls over the coordinators, and repeats a failed or late call on another one.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::{Error, ErrorCode, Result};
use pinrank_rpc::grpc::INCOMPARABLE_WRITE_TEXT;
use pinrank_rpc::policy::HedgeBudget;
use pinrank_rpc::{Recovery, hedge};
use tokio::time::{Instant, sleep};

use super::balancer::Balancer;
use super::coordinator::{Coordinator, Health, PendingCall};
use crate::backoff::wait_before_retry;

/// An interactive search ends after this many `OVERLOADED` replies. One may come from a slow
/// coordinator, but more attempts would multiply an overload. See journal/search-admission.md.
const MAX_SEARCH_REFUSAL_COUNT: usize = 2;
/// The second attempts that each answer pays for. So a flood has few, and one full coordinator of
/// four causes no refusal.
const SEARCH_RETRY_RATIO: f64 = 0.25;
/// Covers the calls that a busy client has pending on a coordinator when it pauses.
const MAX_HEDGE_BURST: u32 = 256;
/// A search is late no sooner than this after the mean latency.
const MIN_LATENESS_MARGIN: Duration = Duration::from_millis(10);
/// A search starts to ping its coordinator after the mean latency, or at most this.
const MAX_PING_DELAY: Duration = Duration::from_millis(200);
/// After a fault of all coordinators, such as a catalog election, pings show their recovery at
/// different times within this period. Earlier hedges would all go to the first, and fill it.
const COMMON_RECOVERY_PERIOD: Duration = Duration::from_millis(400);
/// The reads that have waited through an outage arrive together, and can exceed the coordinators'
/// limits at an ordinary load. For this long afterwards, a refused read is retried. So is one that a
/// minority refuses, for this long after most coordinators were healthy: as a catalog election begins
/// and ends, all calls and hedges go to the few whose pings are on time.
const OUTAGE_BACKLOG_PERIOD: Duration = Duration::from_secs(30);
/// A maintenance attempt that fails after this long has met a new fault: a silent coordinator is
/// abandoned sooner. It restarts the retry timeout, which the work itself can outlast.
const MIN_WORKING_ATTEMPT_DURATION: Duration = Duration::from_secs(3);
/// An upload waits for a silent node for this share of the time that a repeat would lose.
/// See journal/time-breakdown.md.
const UPLOAD_GRACE_SHARE: f64 = 0.125;
/// A proxy hides a silent coordinator, and its own timeout for actions must outlast a backup.
const PROXIED_CALL_TIMEOUT: Duration = Duration::from_secs(600);
/// Ends a call whose every attempt fails late.
const MAX_TIMEOUT_RESTART_COUNT: usize = 3;

/// Whether a call may be sent again.
#[derive(Clone, Copy)]
pub(super) enum CallKind<'a> {
    /// A repeat is harmless, and a lost reply is an ordinary failure.
    Idempotent,
    /// Like `Idempotent`, and small enough that its latency measures the coordinator.
    InteractiveSearch,
    /// Like `Idempotent`, but too expensive to run twice at once.
    Maintenance,
    /// A write with a request ID.
    Write,
    /// Like `StreamedWrite`, with so few rows in memory that a hedge may send them again.
    BufferedWrite,
    /// A write with a request ID. The function tells whether its data can be read again.
    StreamedWrite(&'a (dyn Fn() -> bool + Sync)),
    /// A change without a request ID. It is sent again only after a refusal.
    AtMostOnce,
}

impl CallKind<'_> {
    fn can_hedge(self) -> bool {
        self.is_read() || matches!(self, Self::Write | Self::BufferedWrite)
    }

    fn is_read(self) -> bool {
        matches!(self, Self::Idempotent | Self::InteractiveSearch)
    }

    fn can_repeat(self, is_outcome_unknown: bool) -> bool {
        match self {
            Self::Idempotent | Self::InteractiveSearch | Self::Maintenance | Self::Write => true,
            Self::BufferedWrite => true,
            Self::StreamedWrite(can_replay) => can_replay(),
            Self::AtMostOnce => !is_outcome_unknown,
        }
    }

    /// Returns whether the cluster keeps every attempt of the write from committing after `error`.
    fn is_final_refusal(self, error: &Error) -> bool {
        match (self, error.code) {
            (Self::Write, ErrorCode::AlreadyExists) => true,
            (Self::Write | Self::StreamedWrite(_) | Self::BufferedWrite, code) => {
                matches!(code, ErrorCode::Conflict | ErrorCode::SnapshotExpired)
            }
            _ => false,
        }
    }

    /// Returns the error of a call that may have reached its coordinator but got no reply.
    pub fn convert_lost_reply(self, error: Error) -> Error {
        match self {
            Self::Idempotent | Self::InteractiveSearch | Self::Maintenance => error,
            _ => Error::commit_unknown(error.message),
        }
    }
}

pub(super) struct CoordinatorSet {
    coordinators: Vec<Arc<Coordinator>>,
    balancer: Mutex<Balancer>,
    retry_timeout: Duration,
    hedge_budget: HedgeBudget,
    search_retry_budget: HedgeBudget,
    /// When a read last found every coordinator unavailable.
    last_outage_time: Mutex<Option<Instant>>,
    /// When a call last found at least half of the coordinators healthy.
    last_healthy_time: Mutex<Instant>,
}

impl CoordinatorSet {
    pub fn new(coordinators: Vec<Arc<Coordinator>>, retry_timeout: Duration) -> Self {
        let hedge_budget = HedgeBudget::new(HedgeBudget::DEFAULT_RATIO, MAX_HEDGE_BURST);
        Self {
            balancer: Mutex::new(Balancer::new(coordinators.len(), &mut rand::rng())),
            coordinators,
            retry_timeout,
            hedge_budget,
            search_retry_budget: HedgeBudget::new(SEARCH_RETRY_RATIO, MAX_HEDGE_BURST),
            last_outage_time: Mutex::default(),
            last_healthy_time: Mutex::new(Instant::now()),
        }
    }

    /// Returns these coordinators together with `worker`, for one write.
    pub fn add_worker(&self, worker: Arc<Coordinator>) -> Self {
        Self::new([&self.coordinators[..], &[worker]].concat(), self.retry_timeout)
    }

    /// Returns the coordinator for a call that is not worth repeating.
    pub fn choose_coordinator(&self) -> &Arc<Coordinator> {
        &self.coordinators[self.choose_index(None, &[]).expect("there is a coordinator")]
    }

    /// Returns the index and the health of each coordinator that is not among `excluded`.
    fn list_candidates(&self, excluded: &[usize]) -> Vec<(usize, Health)> {
        let indexes = (0..self.coordinators.len()).filter(|index| !excluded.contains(index));
        indexes.map(|index| (index, self.coordinators[index].get_health())).collect()
    }

    fn has_candidate(&self, excluded: &[usize], worst_health: Health) -> bool {
        self.list_candidates(excluded).iter().any(|&(_, health)| health <= worst_health)
    }

    /// Returns whether `candidates` has at least half of all coordinators as healthy ones.
    fn has_healthy_half(&self, candidates: &[(usize, Health)]) -> bool {
        let healthy = candidates.iter().filter(|&&(_, health)| health == Health::Healthy);
        2 * healthy.count() >= self.coordinators.len()
    }

    /// Returns one of the healthiest candidates: `preferred`, or else the balancer's choice.
    fn choose_index(&self, preferred: Option<usize>, excluded: &[usize]) -> Option<usize> {
        let candidates = self.list_candidates(excluded);
        if self.has_healthy_half(&candidates) {
            *self.last_healthy_time.lock() = Instant::now();
        }
        let best_health = candidates.iter().map(|&(_, health)| health).min()?;
        if preferred.is_some_and(|index| candidates.contains(&(index, best_health))) {
            return preferred;
        }
        let healthiest = candidates.into_iter().filter(|&(_, health)| health == best_health);
        let count_pending =
            |index: usize| self.coordinators[index].pending_count.load(Ordering::Relaxed);
        let pending_counts =
            Vec::from_iter(healthiest.map(|(index, _)| (index, count_pending(index))));
        Some(self.balancer.lock().choose_coordinator(&pending_counts))
    }

    pub fn find_index(&self, coordinator: &Arc<Coordinator>) -> Option<usize> {
        self.coordinators.iter().position(|other| Arc::ptr_eq(other, coordinator))
    }

    /// Runs `attempt` on one coordinator after another, until the retry timeout has passed since
    /// the first failure. Overload ends the call after one round, because retries would add to it,
    /// unless it is a read within [`OUTAGE_BACKLOG_PERIOD`] of an outage.
    pub async fn call_any<T, F: Future<Output = Result<T>>>(
        &self,
        kind: CallKind<'_>,
        preferred: Option<&Arc<Coordinator>>,
        attempt: impl Fn(Arc<Coordinator>) -> F,
    ) -> Result<T> {
        let (mut first_failure_time, mut is_outcome_unknown, mut round_index) = (None, false, 0);
        let is_search = matches!(kind, CallKind::InteractiveSearch);
        let preferred = preferred.and_then(|preferred| self.find_index(preferred));
        self.hedge_budget.record_request();
        let (attempt_start_time, mut restart_count) = (Mutex::new(Instant::now()), 0);
        let error = loop {
            let targets = &Mutex::new(Vec::new());
            let candidates = std::iter::from_fn(|| {
                let targets = &mut *targets.lock();
                self.choose_index(preferred, targets).inspect(|&index| targets.push(index))
            });
            let (mut overload_error, mut refusal_count, mut is_final) = (None, 0, false);
            let classify_failure = |index: usize, error: Error, _| {
                tracing::debug!(%error, address = self.coordinators[index].address, "a call failed");
                is_outcome_unknown |= error.code == ErrorCode::CommitUnknown;
                if matches!(kind, CallKind::Maintenance)
                    && attempt_start_time.lock().elapsed() >= MIN_WORKING_ATTEMPT_DURATION
                    && restart_count < MAX_TIMEOUT_RESTART_COUNT
                {
                    restart_count += usize::from(first_failure_time.take().is_some());
                }
                let failure_duration =
                    first_failure_time.get_or_insert_with(Instant::now).elapsed();
                is_final |= failure_duration >= self.retry_timeout
                    || !error.is_retryable()
                    || error.message.contains(INCOMPARABLE_WRITE_TEXT)
                    || !kind.can_repeat(is_outcome_unknown);
                if error.code == ErrorCode::Overloaded {
                    (overload_error, refusal_count) = (Some(error.clone()), refusal_count + 1);
                }
                // Any other attempt of a write may still commit, unless the refusal is final.
                if is_final {
                    let is_refused =
                        kind.is_read() && !error.is_retryable() || kind.is_final_refusal(&error);
                    return (if is_refused { Recovery::Abort } else { Recovery::Drain }, error);
                }
                let is_last_attempt = !self.has_candidate(&targets.lock(), Health::Healthy)
                    || is_search && !self.may_retry_search(refusal_count);
                match &overload_error {
                    Some(error) if is_last_attempt && !is_outcome_unknown => {
                        (Recovery::Drain, error.clone())
                    }
                    _ => (Recovery::TryNext, error),
                }
            };
            let wait_until_late = |index, _| self.wait_for_hedge(kind, index, targets);
            let attempt = |index| {
                *attempt_start_time.lock() = Instant::now();
                self.watch_attempt(kind, index, &attempt)
            };
            let error = match hedge(candidates, wait_until_late, attempt, classify_failure).await {
                Ok(value) => {
                    self.search_retry_budget.record_request();
                    return Ok(value);
                }
                Err(error) => error,
            };
            let is_in_backlog = kind.is_read() && self.record_failed_round(&error);
            if is_final
                || error.code == ErrorCode::Overloaded && !is_outcome_unknown && !is_in_backlog
            {
                break error;
            }
            wait_before_retry(round_index).await;
            round_index += 1;
        };
        is_outcome_unknown &= !kind.is_final_refusal(&error);
        Err(if is_outcome_unknown { describe_unknown_outcome(error) } else { error })
    }

    fn may_retry_search(&self, refusal_count: usize) -> bool {
        refusal_count == 0
            || refusal_count < MAX_SEARCH_REFUSAL_COUNT
                && self.search_retry_budget.try_spend(1.0, Instant::now())
    }

    /// Records the `error` that ended a round of a read. Returns whether an outage, of all coordinators
    /// or of most, can explain a refusal.
    fn record_failed_round(&self, error: &Error) -> bool {
        let mut last_outage_time = self.last_outage_time.lock();
        if error.code == ErrorCode::Unavailable {
            *last_outage_time = Some(Instant::now());
        }
        last_outage_time.is_some_and(|time| time.elapsed() < OUTAGE_BACKLOG_PERIOD)
            || !self.has_healthy_half(&self.list_candidates(&[]))
                && self.last_healthy_time.lock().elapsed() < OUTAGE_BACKLOG_PERIOD
    }

    /// Returns when a call to `owner` should be repeated on another coordinator.
    pub async fn wait_until_late(&self, owner: &Arc<Coordinator>) {
        let index = self.find_index(owner).expect("the owner is in the set");
        self.wait_for_hedge(CallKind::Idempotent, index, &Mutex::new(vec![index])).await;
    }

    /// Returns when coordinator `index` is late, and one that is not among `targets` is responsive.
    /// So nothing is hedged while all coordinators are late, as under overload.
    async fn wait_for_hedge(&self, kind: CallKind<'_>, index: usize, targets: &Mutex<Vec<usize>>) {
        if !kind.can_hedge() || targets.lock().len() == self.coordinators.len() {
            return std::future::pending().await;
        }
        let coordinator = &self.coordinators[index];
        match kind {
            CallKind::InteractiveSearch => self.wait_until_search_is_late(index).await,
            _ => coordinator.wait_until_late().await,
        }
        let mut were_all_late = false;
        while !self.has_candidate(&targets.lock(), Health::RecentlyFailed) {
            coordinator.wait_until_late().await;
            were_all_late = true;
        }
        if were_all_late && matches!(kind, CallKind::InteractiveSearch) {
            sleep(COMMON_RECOVERY_PERIOD).await;
            coordinator.wait_until_late().await;
        }
        coordinator.acquire_hedge(&self.hedge_budget).await;
    }

    /// Returns when coordinator `index` is late with a ping, or with a search while it is slower
    /// than the others. A search that is only expensive would be as late anywhere else.
    async fn wait_until_search_is_late(&self, index: usize) {
        let (latency, start_time) = (self.balancer.lock().latency, Instant::now());
        // Most searches end first, and cost no ping.
        let ping_delay = latency.get_mean().unwrap_or_default().min(MAX_PING_DELAY);
        let slowness = async {
            let Some(bound) = latency.get_upper_bound(MIN_LATENESS_MARGIN) else {
                return std::future::pending().await;
            };
            sleep(bound.saturating_sub(start_time.elapsed())).await;
            self.balancer.lock().record_delay(index, bound, Instant::now());
            while !self.balancer.lock().is_slow(index) {
                sleep(bound).await;
            }
        };
        tokio::select! {
            () = self.coordinators[index].wait_until_answers_are_late(ping_delay) => {}
            () = slowness => {}
        }
    }

    /// Runs `attempt` on coordinator `index`, unless that is lost first.
    async fn watch_attempt<T, F: Future<Output = Result<T>>>(
        &self,
        kind: CallKind<'_>,
        index: usize,
        attempt: &impl Fn(Arc<Coordinator>) -> F,
    ) -> Result<T> {
        let (coordinator, start_time) = (&self.coordinators[index], Instant::now());
        let _pending = PendingCall::new(&coordinator.pending_count);
        let outcome = tokio::select! {
            biased;
            outcome = attempt(coordinator.clone()) => outcome,
            error = self.wait_for_loss(coordinator, kind) => Err(kind.convert_lost_reply(error)),
        };
        if outcome.is_ok() && matches!(kind, CallKind::InteractiveSearch) {
            coordinator.record_answer();
            self.balancer.lock().record_answer(index, start_time.elapsed(), Instant::now());
        }
        outcome.inspect_err(|error| {
            if matches!(error.code, ErrorCode::Unavailable | ErrorCode::CommitUnknown) {
                coordinator.record_failure();
            }
        })
    }

    /// Returns when it is time to abandon a silent coordinator, which may only be paused. A call that
    /// cannot be repeated waits for the retry timeout, and an upload in proportion to what it has sent.
    async fn wait_for_loss(&self, coordinator: &Coordinator, kind: CallKind<'_>) -> Error {
        if coordinator.is_flight_only
            && !matches!(kind, CallKind::Maintenance | CallKind::StreamedWrite(_))
        {
            sleep(PROXIED_CALL_TIMEOUT).await;
            let address = &coordinator.address;
            return Error::unavailable(format!(
                "no reply from {address} within {PROXIED_CALL_TIMEOUT:?}"
            ));
        }
        let attempt_start_time = Instant::now();
        loop {
            let error = coordinator.wait_for_silence().await;
            let grace_period = match kind {
                _ if !kind.can_repeat(true) => self.retry_timeout,
                CallKind::StreamedWrite(_) => {
                    attempt_start_time.elapsed().mul_f64(UPLOAD_GRACE_SHARE).min(self.retry_timeout)
                }
                _ => return error,
            };
            let start_time = Instant::now();
            while coordinator.send_ping(grace_period).await.is_err() {
                if start_time.elapsed() >= grace_period {
                    return error;
                }
                wait_before_retry(u32::MAX).await;
            }
        }
    }
}

/// A failed repeat says nothing about an earlier attempt: even an invalid request may have been
/// valid for the schema that the earlier attempt saw.
pub(super) fn describe_unknown_outcome(last_error: Error) -> Error {
    match last_error.code {
        ErrorCode::CommitUnknown => last_error,
        _ => Error::commit_unknown(format!(
            "the write may have been applied; its retry failed with {last_error}"
        )),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use futures::{StreamExt, TryStreamExt, stream};
    use pinrank_rpc::testing::{bind_loopback, create_client, start_server};
    use pinrank_rpc::{Router, RpcClient};

    use super::*;

    async fn count_refused_attempts(coordinators: &CoordinatorSet, kind: CallKind<'_>) -> usize {
        let attempt_count = AtomicUsize::new(0);
        let refuse_call = async |_| {
            attempt_count.fetch_add(1, Ordering::Relaxed);
            Err::<(), _>(Error::overloaded("the queue is full"))
        };
        let error = coordinators.call_any(kind, None, refuse_call).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Overloaded);
        attempt_count.into_inner()
    }

    #[tokio::test]
    async fn searches_leave_a_coordinator_that_answers_only_pings() {
        let servers = [(); 2].map(|()| start_server(Router::new()));
        let coordinators = servers.iter().map(|server| {
            let address = server.address.clone();
            Arc::new(Coordinator::new(address, create_client(), create_client()).unwrap())
        });
        let coordinators = CoordinatorSet::new(coordinators.collect(), Duration::from_secs(30));
        for stuck_address in [None, Some(&servers[0].address)] {
            let search = async |coordinator: Arc<Coordinator>| {
                if Some(&coordinator.address) == stuck_address {
                    std::future::pending::<()>().await;
                }
                sleep(Duration::from_millis(5)).await;
                Ok(())
            };
            let searches = stream::iter(0..600)
                .map(|_| coordinators.call_any(CallKind::InteractiveSearch, None, search))
                .buffer_unordered(100);
            let outcome = tokio::time::timeout(Duration::from_secs(60), searches.try_collect());
            assert_eq!(outcome.await, Ok(Ok(())));
        }
    }

    #[tokio::test]
    async fn final_refusal_ends_a_write_whose_first_coordinator_is_paused() {
        let ((_listener, paused_address), server) = (bind_loopback(), start_server(Router::new()));
        for kind in [CallKind::Write, CallKind::BufferedWrite, CallKind::StreamedWrite(&|| true)] {
            let coordinators = Vec::from_iter([&paused_address, &server.address].map(|address| {
                Arc::new(
                    Coordinator::new(address.clone(), create_client(), create_client()).unwrap(),
                )
            }));
            let write =
                async |coordinator: Arc<Coordinator>| match coordinator.address == paused_address {
                    true => std::future::pending().await,
                    false => Err::<(), _>(Error::conflict("the row has changed")),
                };
            let set = CoordinatorSet::new(coordinators.clone(), Duration::from_secs(30));
            let error = set.call_any(kind, coordinators.first(), write).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::Conflict);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn searches_do_not_herd_onto_the_first_coordinator_that_recovers() {
        let (client, start_time, mut routers) = (create_client(), Instant::now(), Vec::new());
        let get_time = move |milliseconds| start_time + Duration::from_millis(milliseconds);
        let coordinators =
            [1000, 1200, 1200].into_iter().enumerate().map(|(index, recovery_ms)| {
                let mut router = Router::new();
                router.set_health_check(move || async move {
                    let is_recovered = Instant::now() >= get_time(recovery_ms);
                    is_recovered.then_some(()).ok_or(Error::unavailable("the catalog is silent"))
                });
                routers.push(Arc::new(router));
                client.set_local_router(&index.to_string(), &routers[index]);
                client.mark_suspect(&index.to_string());
                Arc::new(
                    Coordinator::new(index.to_string(), client.clone(), client.clone()).unwrap(),
                )
            });
        let coordinators = CoordinatorSet::new(coordinators.collect(), Duration::from_secs(30));
        let attempt_count = AtomicUsize::new(0);
        let search = async |_| {
            attempt_count.fetch_add(1, Ordering::Relaxed);
            tokio::time::sleep_until(get_time(2000)).await;
            Ok(())
        };
        let searches =
            (0..30).map(|_| coordinators.call_any(CallKind::InteractiveSearch, None, search));
        futures::future::try_join_all(searches).await.unwrap();
        assert_eq!(attempt_count.into_inner(), 30);
    }

    #[tokio::test(start_paused = true)]
    async fn refusal_by_the_only_healthy_coordinator_is_final_only_if_the_others_stay_away() {
        for (outage_seconds, is_answered) in [(1, true), (3, true), (3600, false)] {
            let (client, mut routers) = (create_client(), Vec::new());
            let recovery_time = Instant::now() + Duration::from_secs(outage_seconds);
            let coordinators = (0..4).map(|index| {
                let mut router = Router::new();
                router.set_health_check(move || async move {
                    let is_healthy = index == 0 || Instant::now() >= recovery_time;
                    is_healthy.then_some(()).ok_or(Error::unavailable("the catalog is silent"))
                });
                routers.push(Arc::new(router));
                client.set_local_router(&index.to_string(), &routers[index]);
                client.mark_suspect(&index.to_string());
                Arc::new(
                    Coordinator::new(index.to_string(), client.clone(), client.clone()).unwrap(),
                )
            });
            let coordinators = CoordinatorSet::new(coordinators.collect(), Duration::from_secs(60));
            sleep(Duration::from_millis(200)).await;
            let search = async |coordinator: Arc<Coordinator>| match &*coordinator.address {
                "0" => Err(Error::overloaded("the queue is full")),
                _ => Ok(()),
            };
            let outcome = coordinators.call_any(CallKind::InteractiveSearch, None, search).await;
            assert_eq!(outcome.is_ok(), is_answered, "{outage_seconds} s: {outcome:?}");
            if !is_answered {
                let attempt_count =
                    count_refused_attempts(&coordinators, CallKind::InteractiveSearch);
                assert_eq!(attempt_count.await, 1);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn upload_outlasts_a_pause_only_if_a_repeat_would_lose_much_more() {
        for (pause_seconds, expected_count) in [(5..10, 2), (80..85, 1), (80..99, 2)] {
            let (client, start_time, mut router) = (create_client(), Instant::now(), Router::new());
            let get_time = move |seconds| start_time + Duration::from_secs(seconds);
            let (pause_time, resume_time) =
                (get_time(pause_seconds.start), get_time(pause_seconds.end));
            router.set_health_check(move || async move {
                if Instant::now() >= pause_time {
                    tokio::time::sleep_until(resume_time).await;
                }
                Ok(())
            });
            let routers = [router, Router::new()].map(Arc::new);
            let coordinators = Vec::from_iter(routers.iter().enumerate().map(|(index, router)| {
                client.set_local_router(&index.to_string(), router);
                Arc::new(
                    Coordinator::new(index.to_string(), client.clone(), client.clone()).unwrap(),
                )
            }));
            let attempt_count = AtomicUsize::new(0);
            let upload = async |_| {
                attempt_count.fetch_add(1, Ordering::Relaxed);
                sleep(Duration::from_secs(100)).await;
                Ok(())
            };
            let set = CoordinatorSet::new(coordinators.clone(), Duration::from_secs(30));
            let kind = CallKind::StreamedWrite(&|| true);
            set.call_any(kind, coordinators.first(), upload).await.unwrap();
            assert_eq!(attempt_count.into_inner(), expected_count, "{pause_seconds:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_searches_skip_other_coordinators_after_two_refusals() {
        let client = RpcClient::new(String::new(), None);
        let coordinators = (1..=3).map(|port| {
            Arc::new(
                Coordinator::new(format!("127.0.0.1:{port}"), client.clone(), client.clone())
                    .unwrap(),
            )
        });
        let coordinators = CoordinatorSet::new(coordinators.collect(), Duration::from_secs(30));
        assert_eq!(count_refused_attempts(&coordinators, CallKind::InteractiveSearch).await, 2);
        assert_eq!(count_refused_attempts(&coordinators, CallKind::Idempotent).await, 3);
        assert_eq!(count_refused_attempts(&coordinators, CallKind::Write).await, 3);
        for index in 1..2 * MAX_HEDGE_BURST {
            let attempt_count = count_refused_attempts(&coordinators, CallKind::InteractiveSearch);
            assert_eq!(attempt_count.await, if index < MAX_HEDGE_BURST { 2 } else { 1 });
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_full_coordinator_causes_no_refusal_even_after_an_overload() {
        let client = RpcClient::new(String::new(), None);
        let coordinators = (0..6).map(|index| {
            Arc::new(Coordinator::new(index.to_string(), client.clone(), client.clone()).unwrap())
        });
        let coordinators = CoordinatorSet::new(coordinators.collect(), Duration::from_secs(30));
        for _ in 0..2 * MAX_HEDGE_BURST {
            count_refused_attempts(&coordinators, CallKind::InteractiveSearch).await;
        }
        sleep(Duration::from_secs(2)).await;
        let search = async |coordinator: Arc<Coordinator>| match &*coordinator.address {
            "0" => Err(Error::overloaded("the queue is full")),
            _ => Ok(()),
        };
        for _ in 0..5000 {
            coordinators.call_any(CallKind::InteractiveSearch, None, search).await.unwrap();
        }
    }
}
