//! Versioned tables: formats, snapshots, commits, leases, compaction and garbage collection.

mod blocking;
mod commit;
mod compaction;
mod gc;
mod ingest;
mod keys;
mod lease;
mod log;
mod metrics;
mod retention;
mod segment;
mod shared_read;
mod snapshot;
mod tables;
#[cfg(test)]
mod tests;

use blocking::run_blocking;
pub use commit::{LocalRowSource, Preloader, RowAddress, RowSource, TableWriter, WriterContext};
pub use ingest::{
    PACK_HEADER_BYTES, StagedRows, StoredBlobs, TARGET_PACK_BYTES, stage_rows, write_packs,
};
pub use keys::validate_name;
pub use lease::{MAX_LEASE_TTL, MIN_LEASE_TTL, Pin, SnapshotSelector};
pub use log::{LogEntry, PreparedAppend, compare_head};
pub use segment::{
    MAX_SEGMENT_BYTES, MAX_SEGMENT_ROWS, PackUsage, Segment, SegmentRef, decode_handles,
    encode_handles, read_pack_list, write_segment,
};
pub use snapshot::{HeadSnapshots, SegmentEntry, Snapshot, VersionSummary};
pub use tables::Tables;
