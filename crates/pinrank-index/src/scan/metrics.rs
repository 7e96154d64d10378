//! Counters that show how well the bounds prune.

use std::sync::LazyLock;

use prometheus::{IntCounter, register_int_counter};

pub static REFINED_ROWS: LazyLock<IntCounter> = LazyLock::new(|| {
    register_counter("pinrank_scan_refined_rows_total", "Row-query pairs bounded one row at a time")
});

pub static RESCORED_ROWS: LazyLock<IntCounter> = LazyLock::new(|| {
    register_counter("pinrank_scan_rescored_rows_total", "Row-query pairs scored exactly")
});

pub static THRESHOLD_RETRIES: LazyLock<IntCounter> = LazyLock::new(|| {
    register_counter(
        "pinrank_scan_threshold_retries_total",
        "Queries scanned again because a speculative threshold was too high",
    )
});

fn register_counter(name: &str, help: &str) -> IntCounter {
    register_int_counter!(name, help).expect("metric names are unique")
}
