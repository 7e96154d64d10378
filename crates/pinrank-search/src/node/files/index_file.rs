//! The local file of a segment's scan structures, which saves building them again.
//!
//! It depends only on the segment's rows. A query can be the vector of a row that is erased later,
//! and aggregates of queries reveal it. See journal/bugs/erased-vector-in-index-file.md.

use arrow::buffer::ScalarBuffer;
use pinrank_core::{Error, Result, TableSchema, compute_checksum, extend_checksum};
use pinrank_index::{SegmentIndex, VectorSource};

use super::local_files::{FileKind, SegmentFiles};

/// Stores `index`, unless it is fitted to queries.
pub(crate) fn write_index_file(
    files: &SegmentFiles,
    schema: &TableSchema,
    index: &SegmentIndex,
) -> Result<()> {
    if index.is_fitted_to_queries() {
        return Ok(());
    }
    files.write_file(FileKind::Index, schema, index.memory_bytes(), |writer| {
        let mut checksum = compute_checksum(&[]);
        let write = index.write_structures(&mut |bytes| {
            checksum = extend_checksum(checksum, bytes);
            writer.write_all(bytes)
        });
        write.map(|()| checksum).map_err(Error::unavailable)
    })
}

/// Returns `None` if the file is missing or unusable.
pub(crate) fn read_index_file(
    files: &SegmentFiles,
    schema: &TableSchema,
    vectors: VectorSource,
    ids: ScalarBuffer<i64>,
) -> Option<SegmentIndex> {
    files.read_file(FileKind::Index, schema, |file, length, checksum: u32| {
        let mut bytes = vec![0; length as usize];
        file.read_exact_at(&mut bytes, 0).map_err(Error::data_corrupted)?;
        if compute_checksum(&bytes) != checksum {
            return Err(Error::data_corrupted("the scan structures do not match their checksum"));
        }
        SegmentIndex::from_structures(schema.metric(), schema.dimension(), vectors, ids, &bytes)
    })
}
