//! Counters of all result streams in the process.

pinrank_core::define_metrics! {
    HEDGED_BLOBS: IntCounter = "pinrank_blob_hedges_total",
        "Late blobs requested from another replica";
    RETRIED_BLOBS: IntCounter = "pinrank_blob_retries_total",
        "Blobs requested again after a failure";
    REOPENED_READS: IntCounter = "pinrank_read_reopens_total",
        "Reads reopened to resume or to locate blobs";
}
