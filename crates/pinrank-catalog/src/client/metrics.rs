//! Metrics of catalog calls.

pinrank_core::define_metrics! {
    CALL_SECONDS: HistogramVec = "pinrank_catalog_call_seconds",
        "Duration of catalog calls, including retries", &["method", "outcome"];
    RETRIES: IntCounterVec = "pinrank_catalog_retries_total",
        "Hedged or repeated catalog calls, and reopened watches", &["method"];
}
