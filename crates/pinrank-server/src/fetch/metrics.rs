//! Metrics of the fetch role.

pinrank_core::define_metrics! {
    FETCH_REQUESTS: IntCounter = "pinrank_fetch_requests_total",
        "Blob requests answered";
    FAILED_REQUESTS: IntCounter = "pinrank_fetch_failed_requests_total",
        "Blob requests that were refused, or answered with an error for any blob";
    SENT_BLOB_BYTES: IntCounter = "pinrank_fetch_sent_bytes_total",
        "Blob bytes sent";
    DIRECT_READ_BYTES: IntCounter = "pinrank_fetch_direct_read_bytes_total",
        "Blob bytes read from the disk past the page cache";
    DAMAGED_BLOBS: IntCounter = "pinrank_fetch_damaged_blobs_total",
        "Blobs that were unreadable or failed a reader's checksum";
}
