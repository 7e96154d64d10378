//! Metrics of the fetch role.

use std::sync::LazyLock;

use prometheus::{IntCounter, register_int_counter};

pub(super) static FETCH_REQUESTS: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!("pinrank_fetch_requests_total", "Blob requests answered")
        .expect("the name is unique")
});
pub(super) static SENT_BLOB_BYTES: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!("pinrank_fetch_sent_bytes_total", "Blob bytes sent")
        .expect("the name is unique")
});
pub(super) static DAMAGED_BLOBS: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "pinrank_fetch_damaged_blobs_total",
        "Blobs that were unreadable or failed a reader's checksum"
    )
    .expect("the name is unique")
});
