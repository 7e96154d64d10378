//! Metrics of catalog calls.

use std::sync::LazyLock;

use prometheus::{HistogramVec, IntCounterVec, register_histogram_vec, register_int_counter_vec};

pub(super) static CALL_SECONDS: LazyLock<HistogramVec> = LazyLock::new(|| {
    register_histogram_vec!(
        "pinrank_catalog_call_seconds",
        "Duration of catalog calls, including retries",
        &["method", "outcome"]
    )
    .expect("the metric name is unique")
});

pub(super) static RETRIES: LazyLock<IntCounterVec> = LazyLock::new(|| {
    register_int_counter_vec!(
        "pinrank_catalog_retries_total",
        "Hedged or repeated catalog calls, and reopened watches",
        &["method"]
    )
    .expect("the metric name is unique")
});
