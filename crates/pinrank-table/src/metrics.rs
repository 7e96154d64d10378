//! Metrics of snapshots, leases and garbage collection.

pinrank_core::define_metrics! {
    SNAPSHOT_LOADS: IntCounter = "pinrank_snapshot_loads_total",
        "Snapshots read from the catalog on a cache miss";
    COLLECTED_FILES: IntCounter = "pinrank_gc_files_total",
        "Files that garbage collection wrote tombstones for";
    COLLECTED_BYTES: IntCounter = "pinrank_gc_bytes_total",
        "Bytes that garbage collection wrote tombstones for";
    PACK_LIST_READS: IntCounter = "pinrank_gc_pack_list_reads_total",
        "Pack lists read to find live or dead packs";
    OLDEST_LEASE_AGE: IntGaugeVec = "pinrank_oldest_lease_age_seconds",
        "Age of a table's oldest lease at this node's last garbage collection", &["table"];
}
