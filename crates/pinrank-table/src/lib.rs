//! Versioned tables: formats, snapshots, commits, leases, compaction and garbage collection.

mod ingest;
mod segment;

pub use ingest::{
    PACK_HEADER_BYTES, StagedRows, StoredBlobs, TARGET_PACK_BYTES, stage_rows, write_packs,
};
pub use segment::{
    MAX_SEGMENT_BYTES, MAX_SEGMENT_ROWS, PackUsage, Segment, SegmentRef, decode_handles,
    encode_handles, read_pack_list, write_segment,
};
