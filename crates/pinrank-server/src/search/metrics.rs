//! The metrics of the search role.

use std::sync::LazyLock;

use prometheus::{
    Histogram, IntCounter, IntGauge, exponential_buckets, register_histogram, register_int_counter,
    register_int_gauge,
};

fn register_doubling_histogram(name: &str, help: &str, first_bound: f64) -> Histogram {
    let buckets = exponential_buckets(first_bound, 2.0, 14).expect("the bounds are positive");
    register_histogram!(name, help, buckets).expect("the name is unique")
}

pub(super) static PASS_SECONDS: LazyLock<Histogram> = LazyLock::new(|| {
    register_doubling_histogram("pinrank_search_pass_seconds", "Duration of a scan pass", 0.00025)
});

pub(super) static PASS_QUERIES: LazyLock<Histogram> = LazyLock::new(|| {
    register_doubling_histogram("pinrank_search_pass_queries", "Queries in a scan pass", 1.0)
});

pub(super) static LOAD_SECONDS: LazyLock<Histogram> = LazyLock::new(|| {
    register_doubling_histogram("pinrank_search_load_seconds", "Time to load a segment", 0.001)
});

pub(super) static SEGMENT_BYTES: LazyLock<IntGauge> = LazyLock::new(|| {
    register_int_gauge!("pinrank_search_segment_bytes", "Memory of segments and their indexes")
        .expect("the name is unique")
});

pub(super) static FILTER_EVALUATIONS: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!("pinrank_search_filter_evaluations_total", "Filter mask cache misses")
        .expect("the name is unique")
});
