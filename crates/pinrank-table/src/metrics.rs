//! Metrics of snapshots, leases and garbage collection.

use std::sync::LazyLock;

use prometheus::{IntCounter, IntGaugeVec, register_int_counter, register_int_gauge_vec};

pub(crate) static SNAPSHOT_LOADS: LazyLock<IntCounter> = LazyLock::new(|| {
    create_counter(
        "pinrank_snapshot_loads_total",
        "Snapshots read from the catalog on a cache miss",
    )
});

pub(crate) static COLLECTED_FILES: LazyLock<IntCounter> = LazyLock::new(|| {
    create_counter("pinrank_gc_files_total", "Files that garbage collection wrote tombstones for")
});

pub(crate) static COLLECTED_BYTES: LazyLock<IntCounter> = LazyLock::new(|| {
    create_counter("pinrank_gc_bytes_total", "Bytes that garbage collection wrote tombstones for")
});

pub(crate) static PACK_LIST_READS: LazyLock<IntCounter> = LazyLock::new(|| {
    create_counter("pinrank_gc_pack_list_reads_total", "Pack lists read to find live or dead packs")
});

pub(crate) static OLDEST_LEASE_AGE: LazyLock<IntGaugeVec> = LazyLock::new(|| {
    let help = "Age of a table's oldest lease at this node's last garbage collection";
    register_int_gauge_vec!("pinrank_oldest_lease_age_seconds", help, &["table"])
        .expect("the metric name is valid and unique")
});

fn create_counter(name: &str, help: &str) -> IntCounter {
    register_int_counter!(name, help).expect("the metric name is valid and unique")
}
