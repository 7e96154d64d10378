//! The local file of a segment's scan structures, which saves building them again.
//!
//! It depends only on the segment's rows. A query can be the vector of a row that is erased later,
//! and aggregates of queries reveal it. See journal/bugs/erased-vector-in-index-file.md.

use std::sync::Arc;

use pinrank_core::{
    Error, Result, RowIds, TableSchema, VectorColumn, compute_checksum, extend_checksum,
};
use pinrank_index::{SegmentIndex, VectorSource};
use serde::{Deserialize, Serialize};

use super::local_files::{FileKind, SegmentFiles};

/// The structures of one vector column. The trailer lists them in the order of the file.
#[derive(Serialize, Deserialize)]
struct Extent {
    column: VectorColumn,
    length: u64,
    checksum: u32,
}

/// Stores the `indexes` of a segment, unless one is fitted to queries.
pub(crate) fn write_index_file(
    files: &SegmentFiles,
    schema: &TableSchema,
    indexes: &[(VectorColumn, Arc<SegmentIndex>)],
) -> Result<()> {
    if indexes.iter().any(|(_, index)| index.is_fitted_to_queries()) {
        return Ok(());
    }
    let byte_count = indexes.iter().map(|(_, index)| index.memory_bytes()).sum();
    files.write_file(FileKind::Index, schema, byte_count, |writer| {
        let write_index = |(column, index): &(_, Arc<SegmentIndex>)| {
            let mut extent = Extent { column: *column, length: 0, checksum: compute_checksum(&[]) };
            let write = index.write_structures(&mut |bytes| {
                extent.length += bytes.len() as u64;
                extent.checksum = extend_checksum(extent.checksum, bytes);
                writer.write_all(bytes)
            });
            write.map(|()| extent).map_err(Error::unavailable)
        };
        indexes.iter().map(write_index).collect::<Result<Vec<_>>>()
    })
}

/// Returns the index of `column`, or `None` if the file is missing or unusable.
pub(crate) fn read_index_file(
    files: &SegmentFiles,
    schema: &TableSchema,
    column: VectorColumn,
    vectors: VectorSource,
    ids: RowIds,
) -> Option<SegmentIndex> {
    files.read_file(FileKind::Index, schema, |file, _, extents: Vec<Extent>| {
        let index = (extents.iter().position(|extent| extent.column == column))
            .ok_or_else(|| Error::data_corrupted("the file lacks a vector column"))?;
        let mut bytes = vec![0; extents[index].length as usize];
        let offset = extents[..index].iter().map(|extent| extent.length).sum();
        file.read_exact_at(&mut bytes, offset).map_err(Error::data_corrupted)?;
        if compute_checksum(&bytes) != extents[index].checksum {
            return Err(Error::data_corrupted("the scan structures do not match their checksum"));
        }
        SegmentIndex::from_structures(column.metric, column.dimension, vectors, ids, &bytes)
    })
}
