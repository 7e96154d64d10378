//! The coordinator's Prometheus metrics and request logs.

use futures::FutureExt;
use pinrank_core::{ErrorCode, Result};
use pinrank_rpc::trace::{RequestId, RequestTrace, measure_phase};
use tokio::time::Instant;
use tracing::Instrument;

pinrank_core::define_metrics! {
    REQUEST_SECONDS: HistogramVec = "pinrank_request_seconds",
        "Time to answer a request", &["operation", "status"], create_latency_buckets();
    PHASE_SECONDS: HistogramVec = "pinrank_read_phase_seconds",
        "Time in one phase of a read", &["phase"], create_latency_buckets();
    SPECULATIONS: IntCounterVec = "pinrank_speculative_searches_total",
        "Searches that started before their pin; those with outcome repeated were ranked twice",
        &["outcome"];
}

fn create_latency_buckets() -> Vec<f64> {
    prometheus::exponential_buckets(0.0005, 2.0, 18).expect("the bucket parameters are valid")
}

/// Runs `request` under a new request ID, and records its latency and status.
pub(super) async fn observe_request<T>(
    operation: &str,
    request: impl Future<Output = Result<T>>,
) -> Result<T> {
    let id = RequestId::generate();
    let span = tracing::info_span!("request", operation, %id);
    let start_time = Instant::now();
    let outcome =
        RequestTrace::new(id).run_request(operation, request.instrument(span.clone())).await;
    let seconds = start_time.elapsed().as_secs_f64();
    let status = outcome.as_ref().map_or_else(|error| error.code.as_str(), |_| "OK");
    REQUEST_SECONDS.with_label_values(&[operation, status]).observe(seconds);
    match &outcome {
        Err(error) if is_server_fault(error.code) => {
            tracing::warn!(parent: &span, seconds, %error, "request failed")
        }
        _ => tracing::debug!(parent: &span, seconds, status, "request finished"),
    }
    outcome
}

fn is_server_fault(code: ErrorCode) -> bool {
    use ErrorCode::{CommitUnknown, DataCorrupted, Internal, Unavailable};
    matches!(code, CommitUnknown | DataCorrupted | Internal | Unavailable)
}

pub(super) fn observe_phase<F: Future>(
    phase: &'static str,
    work: F,
) -> impl Future<Output = F::Output> {
    let timer = PHASE_SECONDS.with_label_values(&[phase]).start_timer();
    measure_phase(phase, work).inspect(move |_| drop(timer))
}
