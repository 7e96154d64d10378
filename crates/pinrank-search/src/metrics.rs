//! The metrics of the search role.

pinrank_core::define_metrics! {
    PART_SECONDS: Histogram = "pinrank_search_part_seconds",
        "Time of an interactive ranking on a search node", create_doubling_buckets(0.00025);
    SEGMENT_SCAN_QUERIES: Histogram = "pinrank_search_segment_scan_queries",
        "Queries that share one scan of a segment", create_doubling_buckets(1.0);
    SCANNED_PAIRS: IntCounter = "pinrank_search_scanned_pairs_total",
        "Rows times queries of the scans, before filters and pruning";
    LOAD_SECONDS: Histogram = "pinrank_search_load_seconds",
        "Time to load a segment", create_doubling_buckets(0.001);
    OPTIMIZATION_SECONDS: Histogram = "pinrank_search_optimization_seconds",
        "Time to optimize or refit the index of a segment", create_doubling_buckets(0.001);
    PROBE_SPEED: Histogram = "pinrank_search_probe_pairs_per_second",
        "Samples of the node's speed, by which it gets rows", create_doubling_buckets(5e7);
    SHARD_MOVES: IntCounter = "pinrank_search_shard_moves_total",
        "Moves of a shard's replica that this node has started as the controller";
    SEGMENT_BYTES: IntGauge = "pinrank_search_segment_bytes",
        "Memory of segments and their indexes";
    PART_BYTES: IntGauge = "pinrank_search_part_bytes",
        "Memory that running requests have reserved, without reservations of up to 1 MiB";
    UNCACHED_READS: IntCounter = "pinrank_search_uncached_reads_total",
        "Reads of local files that missed the page cache; each covers rows of one segment";
    FILTER_EVALUATIONS: IntCounter = "pinrank_search_filter_evaluations_total",
        "Segments on which the general evaluator ran a filter";
    POSTINGS_BUILDS: IntCounter = "pinrank_search_postings_builds_total",
        "Segments whose postings of a column a filter has built, or has found too large";
    GROUP_RESCANS: IntCounter = "pinrank_search_group_rescans_total",
        "Scans that a query with group_by needed after its first on a search node";
    ENCODED_VALUES: IntCounter = "pinrank_search_filter_values_encoded_total",
        "Column values that were converted to filter codes";
}

fn create_doubling_buckets(first_bound: f64) -> Vec<f64> {
    prometheus::exponential_buckets(first_bound, 2.0, 14).expect("first_bound is positive")
}
