//! The metrics of the coordinator's requests to search nodes.

pinrank_core::define_metrics! {
    ADMISSIONS: IntCounterVec = "pinrank_search_admissions_total",
        "Interactive searches that did not start at once: queued or refused", &["outcome"];
    MESSAGES: IntCounter = "pinrank_scatter_messages_total",
        "Messages sent to search nodes";
    PARTS: IntCounter = "pinrank_scatter_parts_total",
        "Parts of requests in those messages";
    HEDGES: IntCounter = "pinrank_scatter_hedges_total",
        "Parts repeated within the hedge budget because a node was late";
    FAILOVERS: IntCounter = "pinrank_scatter_failovers_total",
        "Parts repeated because a node was presumed dead";
    REFUSALS: IntCounter = "pinrank_scatter_refusals_total",
        "Parts that failed or found a segment loading";
    RANKINGS: IntCounter = "pinrank_scatter_rankings_total",
        "Queries with interactive priority";
    TAKES: IntCounter = "pinrank_scatter_takes_total",
        "Small searches that needed more rows than their replies had";
    SECOND_ROUNDS: IntCounter = "pinrank_scatter_second_rounds_total",
        "Queries for which a quota was too small";
}
