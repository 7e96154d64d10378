//! Counters of all result streams in the process.

use std::sync::LazyLock;

use prometheus::{IntCounter, register_int_counter};

fn register_counter(name: &str, help: &str) -> IntCounter {
    register_int_counter!(name, help).expect("the metric name is unique")
}

pub(crate) static HEDGED_BLOBS: LazyLock<IntCounter> = LazyLock::new(|| {
    register_counter("pinrank_blob_hedges_total", "Late blobs requested from another replica")
});
pub(crate) static RETRIED_BLOBS: LazyLock<IntCounter> = LazyLock::new(|| {
    register_counter("pinrank_blob_retries_total", "Blobs requested again after a failure")
});
pub(crate) static REOPENED_READS: LazyLock<IntCounter> = LazyLock::new(|| {
    register_counter("pinrank_read_reopens_total", "Reads reopened to resume or to locate blobs")
});
