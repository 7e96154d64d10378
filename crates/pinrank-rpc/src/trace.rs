//! Follows one request across tasks and nodes, and logs where a slow one spent its time.
//!
//! Every call carries the ID of the request in whose task it is made. The node that serves the
//! call continues under that ID, so searching all logs for it gives the whole request.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tracing::Instrument;

/// The default of [`set_slow_request_threshold`].
pub const DEFAULT_SLOW_REQUEST_MS: u64 = 100;
/// Under overload every request is slow, and logging all of them would add to it. The limit is for
/// each operation, so that searches do not displace a slow takedown.
const MAX_LOG_LINES_PER_SECOND: u32 = 20;
const MAX_NOTE_BYTES: usize = 1024;

static SLOW_REQUEST_MS: AtomicU64 = AtomicU64::new(DEFAULT_SLOW_REQUEST_MS);
static LOG_LIMITS: Mutex<BTreeMap<String, LogLimit>> = Mutex::new(BTreeMap::new());

tokio::task_local! {
    static CURRENT_TRACE: Option<Arc<RequestTrace>>;
}

/// Identifies a request in logs. It is unrelated to the `request_id` that deduplicates a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId(u64);

impl RequestId {
    /// Draws a random ID.
    pub fn generate() -> Self {
        Self(rand::random())
    }
}

impl Display for RequestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// What one node has recorded about one request.
pub struct RequestTrace {
    id: RequestId,
    /// The total duration and the count of each phase, in the order in which they first ended.
    phases: Mutex<Vec<(&'static str, Duration, u32)>>,
    notes: Mutex<String>,
}

impl RequestTrace {
    /// Creates an empty trace.
    pub fn new(id: RequestId) -> Arc<Self> {
        Arc::new(Self { id, phases: Mutex::default(), notes: Mutex::default() })
    }

    /// Runs `request` as the current request of its task, and logs it if it is slow, also when it
    /// is cancelled.
    pub async fn run_request<F: Future>(self: Arc<Self>, operation: &str, request: F) -> F::Output {
        let start_time = Instant::now();
        let mut log = SlowRequestLog { trace: &self, operation, start_time, is_cancelled: true };
        let output = CURRENT_TRACE.scope(Some(self.clone()), request).await;
        log.is_cancelled = false;
        output
    }

    fn format_phases(&self) -> String {
        let format_phase = |&(name, duration, count): &(&str, Duration, u32)| match count {
            1 => format!("{name}={duration:.1?}"),
            _ => format!("{name}={duration:.1?}/{count}"),
        };
        Vec::from_iter(self.phases.lock().iter().map(format_phase)).join(" ")
    }
}

/// Sets the duration from which this process logs a request.
pub fn set_slow_request_threshold(threshold: Duration) {
    SLOW_REQUEST_MS.store(threshold.as_millis() as u64, Ordering::Relaxed);
}

/// Returns the ID of the current task's request.
pub fn get_request_id() -> Option<RequestId> {
    read_trace(|trace| trace.id)
}

/// Makes `work` part of the current request, for running it in another task.
pub fn continue_request<F: Future>(work: F) -> impl Future<Output = F::Output> {
    CURRENT_TRACE.scope(read_trace(Arc::clone), work.in_current_span())
}

/// Adds the time until `work` ends or is cancelled to `phase` of the current request. Phases may
/// overlap.
pub fn measure_phase<F: Future>(phase: &'static str, work: F) -> impl Future<Output = F::Output> {
    let timer = PhaseTimer { phase, start_time: Instant::now() };
    // An `async fn` would store `work` twice, and so double the size of every enclosing future.
    work.inspect(move |_| drop(timer))
}

/// Adds `duration` to `phase` of the current request.
pub fn record_phase(phase: &'static str, duration: Duration) {
    read_trace(|trace| {
        let mut phases = trace.phases.lock();
        match phases.iter_mut().find(|(name, ..)| *name == phase) {
            Some((_, total, count)) => (*total, *count) = (*total + duration, *count + 1),
            None => phases.push((phase, duration, 1)),
        }
    });
}

/// Adds a remark to the current request's log line.
pub fn record_note(note: impl Display) {
    read_trace(|trace| {
        let mut notes = trace.notes.lock();
        if notes.len() < MAX_NOTE_BYTES {
            let _ = write!(notes, "{note}; ");
        }
    });
}

fn read_trace<T>(read: impl FnOnce(&Arc<RequestTrace>) -> T) -> Option<T> {
    CURRENT_TRACE.try_with(|trace| trace.as_ref().map(read)).ok().flatten()
}

struct PhaseTimer {
    phase: &'static str,
    start_time: Instant,
}

impl Drop for PhaseTimer {
    fn drop(&mut self) {
        record_phase(self.phase, self.start_time.elapsed());
    }
}

struct SlowRequestLog<'a> {
    trace: &'a RequestTrace,
    operation: &'a str,
    start_time: Instant,
    is_cancelled: bool,
}

impl Drop for SlowRequestLog<'_> {
    fn drop(&mut self) {
        let total_ms = self.start_time.elapsed().as_millis() as u64;
        if total_ms < SLOW_REQUEST_MS.load(Ordering::Relaxed) {
            return;
        }
        let admission = LOG_LIMITS
            .lock()
            .entry(self.operation.to_owned())
            .or_default()
            .admit_line(Instant::now());
        let Some(omitted_lines) = admission else { return };
        tracing::info!(
            parent: None,
            id = %self.trace.id,
            operation = self.operation,
            total_ms,
            is_cancelled = self.is_cancelled,
            phases = self.trace.format_phases(),
            notes = self.trace.notes.lock().trim_end_matches("; "),
            omitted_lines,
            "slow request"
        );
    }
}

#[derive(Default)]
struct LogLimit {
    window_start: Option<Instant>,
    line_count: u32,
    omitted_count: u64,
}

impl LogLimit {
    /// Returns how many lines were omitted since the last one, or `None` to omit this one too.
    fn admit_line(&mut self, now: Instant) -> Option<u64> {
        if self.window_start.is_none_or(|start| now - start >= Duration::from_secs(1)) {
            (self.window_start, self.line_count) = (Some(now), 0);
        }
        if self.line_count == MAX_LOG_LINES_PER_SECOND {
            self.omitted_count += 1;
            return None;
        }
        self.line_count += 1;
        Some(std::mem::take(&mut self.omitted_count))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::testing::{create_client, start_server};
    use crate::{Request, Router};

    #[derive(Serialize, Deserialize)]
    struct GetRequestId {}

    impl Request for GetRequestId {
        const METHOD: &'static str = "get_request_id";
        type Response = Option<RequestId>;
    }

    #[tokio::test]
    async fn request_id_reaches_the_handler_on_another_node() {
        let mut router = Router::new();
        router.add(|GetRequestId {}| async { Ok(get_request_id()) });
        let (server, client, id) = (start_server(router), create_client(), RequestId::generate());
        let call = || client.call(&server.address, &GetRequestId {}, Duration::from_secs(30));
        assert_eq!(RequestTrace::new(id).run_request("read", call()).await, Ok(Some(id)));
        assert_eq!(call().await, Ok(None));
    }

    #[tokio::test(start_paused = true)]
    async fn phases_include_other_tasks_and_cancelled_work() {
        let (trace, duration) = (RequestTrace::new(RequestId(1)), Duration::from_millis(5));
        let request = async {
            measure_phase("pin", sleep(duration)).await;
            tokio::spawn(continue_request(measure_phase("rank", sleep(duration)))).await.unwrap();
            timeout(duration, measure_phase("rank", sleep(duration * 9))).await.unwrap_err();
        };
        trace.clone().run_request("read", request).await;
        assert_eq!(trace.format_phases(), "pin=5.0ms rank=10.0ms/2");
    }

    #[test]
    fn excess_lines_are_counted_in_the_next_second() {
        let (mut limit, now) = (LogLimit::default(), Instant::now());
        assert_eq!((0..50).filter_map(|_| limit.admit_line(now)).count(), 20);
        assert_eq!(limit.admit_line(now + Duration::from_secs(1)), Some(30));
    }
}
