//! Prometheus metrics of the commit path.

pinrank_core::define_metrics! {
    COMMIT_SECONDS: HistogramVec = "pinrank_commit_seconds",
        "Time from the end of a write's input to its acknowledgment", &["operation"];
    GROUP_WRITES: Histogram = "pinrank_commit_group_writes",
        "Writes in one commit", vec![1.0, 2.0, 4.0, 8.0, 16.0, 32.0, 64.0];
    DETACHED_GROUPS: IntCounter = "pinrank_commit_detached_groups_total",
        "Commits that small writes overtook, because the upload of their log entry was late";
    FAILOVERS: IntCounter = "pinrank_commit_failovers_total",
        "Writes sent to another coordinator because one failed, or failed a probe";
    DELEGATED_REWRITES: IntCounter = "pinrank_compaction_delegated_rewrites_total",
        "Rewrites of this node's compactions that a fetch worker did";
    PRELOAD_TIMEOUTS: IntCounter = "pinrank_commit_preload_timeouts_total",
        "Writes that continued before their new segments were loaded";
    RETRIES: IntCounterVec = "pinrank_commit_retries_total",
        "Times that a write returned to the commit queue", &["reason"];
    HISTORY_TASKS: IntGauge = "pinrank_history_tasks",
        "Tables whose history this node is indexing or merging";
}

/// Counts in `HISTORY_TASKS` until it is dropped.
pub(super) struct HistoryTaskGuard(());

impl HistoryTaskGuard {
    pub fn new() -> Self {
        HISTORY_TASKS.inc();
        Self(())
    }
}

impl Drop for HistoryTaskGuard {
    fn drop(&mut self) {
        HISTORY_TASKS.dec();
    }
}

pub(super) fn count_retry(reason: &str) {
    RETRIES.with_label_values(&[reason]).inc();
}
