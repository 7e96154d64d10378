//! Prometheus metrics of the commit path.

use std::sync::LazyLock;

use prometheus::{
    Histogram, HistogramVec, IntCounter, IntCounterVec, register_histogram, register_histogram_vec,
    register_int_counter, register_int_counter_vec,
};

pub(super) static COMMIT_SECONDS: LazyLock<HistogramVec> = LazyLock::new(|| {
    let help = "Time from the end of a write's input to its acknowledgment";
    register_histogram_vec!("pinrank_commit_seconds", help, &["operation"])
        .expect("the name is unique")
});

pub(super) static GROUP_WRITES: LazyLock<Histogram> = LazyLock::new(|| {
    let buckets = vec![1.0, 2.0, 4.0, 8.0, 16.0, 32.0, 64.0];
    register_histogram!("pinrank_commit_group_writes", "Writes in one commit", buckets)
        .expect("the name is unique")
});

pub(super) static FORWARD_FALLBACKS: LazyLock<IntCounter> = LazyLock::new(|| {
    let help = "Writes executed locally because the table's coordinator failed or was slow";
    register_int_counter!("pinrank_commit_fallbacks_total", help).expect("the name is unique")
});

pub(super) static PRELOAD_TIMEOUTS: LazyLock<IntCounter> = LazyLock::new(|| {
    let help = "Writes that continued before their new segments were loaded";
    register_int_counter!("pinrank_commit_preload_timeouts_total", help)
        .expect("the name is unique")
});

pub(super) fn count_retry(reason: &str) {
    static RETRIES: LazyLock<IntCounterVec> = LazyLock::new(|| {
        let help = "Times that a write returned to the commit queue";
        register_int_counter_vec!("pinrank_commit_retries_total", help, &["reason"])
            .expect("the name is unique")
    });
    RETRIES.with_label_values(&[reason]).inc();
}
