//! Prometheus metrics.

pinrank_core::define_metrics! {
    UPLOADED_BYTES: IntCounter = "pinrank_storage_uploaded_bytes_total",
        "Bytes of the files that this node stored durably, counting one copy";
    ABANDONED_WRITES: IntCounter = "pinrank_storage_abandoned_writes_total",
        "Write attempts that failed or lost to an attempt on another group";
    REPAIRED_BYTES: IntCounter = "pinrank_storage_repaired_bytes_total",
        "Bytes that this worker copied from other replicas";
    VERIFIED_BYTES: IntCounter = "pinrank_storage_verified_bytes_total",
        "Bytes of local files whose checksum this worker verified";
    CORRUPTED_FILES: IntCounter = "pinrank_storage_corrupted_files_total",
        "Local files that failed verification";
    OBJECT_READS: IntCounter = "pinrank_storage_object_reads_total",
        "Referenced objects that this node read from their source";
    OBJECT_CACHE_HITS: IntCounter = "pinrank_storage_object_cache_hits_total",
        "Referenced objects that this worker read from its cache";
    STORED_BYTES: IntGauge = "pinrank_storage_stored_bytes",
        "Bytes of replicas or cached files on this worker";
    UNDER_REPLICATED_FILES: IntGauge = "pinrank_storage_under_replicated_files",
        "Live files with too few online copies; 0 on every node but the controller";
}
