//! Counters that show how well the bounds prune.

pinrank_core::define_metrics! {
    REFINED_ROWS: IntCounter = "pinrank_scan_refined_rows_total",
        "Row-query pairs bounded one row at a time";
    RESCORED_ROWS: IntCounter = "pinrank_scan_rescored_rows_total",
        "Row-query pairs scored exactly";
    REPEATED_BLOCKS: IntCounter = "pinrank_scan_repeated_blocks_total",
        "Blocks of rows scanned again because their thread had stalled";
    THRESHOLD_RETRIES: IntCounter = "pinrank_scan_threshold_retries_total",
        "Queries scanned again because a speculative threshold was too high";
}
