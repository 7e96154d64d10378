//! Blob handle columns, and the list of the packs that they reference.
//!
//! Garbage collection, repair and compaction read pack lists instead of whole segments.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, FixedSizeBinaryArray, RecordBatch};
use bytes::Bytes;
use pinrank_core::{BlobHandle, Error, FileId, FileRef, Result, TableSchema};
use pinrank_storage::Storage;
use serde::{Deserialize, Serialize};

use super::SegmentRef;
use super::encoding::decode_footer;

/// A magic number, then format version 1 as a little-endian `u32`.
const PACK_LIST_HEADER: &[u8] = b"PRPL\x01\0\0\0";

/// One segment's use of one pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackUsage {
    /// The pack.
    pub pack: FileRef,
    /// The total length of the blobs in `pack` that the segment's rows, deleted or not, reference.
    pub referenced_bytes: u64,
}

/// Returns the packs that `segment` references, ordered by ID. It reads at most one small file.
pub async fn read_pack_list(storage: &Storage, segment: &SegmentRef) -> Result<Vec<PackUsage>> {
    if segment.blob_bytes == 0 {
        return Ok(Vec::new());
    }
    let packs = match &segment.pack_list {
        Some(file) => decode_pack_list(&storage.read_file(file).await?),
        None => decode_footer(storage.read_file(&segment.file).await?).and_then(|(footer, _)| {
            footer.packs.ok_or_else(|| Error::data_corrupted("the footer lacks 'packs'"))
        }),
    };
    packs.map_err(|error| {
        error.with_context(format_args!("pack list of segment {}", segment.file.id))
    })
}

/// Iterates over a blob column in stored form.
pub fn decode_handles(column: &dyn Array) -> impl Iterator<Item = Option<BlobHandle>> {
    column.as_fixed_size_binary().iter().map(|bytes| bytes.map(BlobHandle::from_bytes))
}

/// Builds a blob column in stored form.
pub fn encode_handles(handles: impl IntoIterator<Item = Option<BlobHandle>>) -> Result<ArrayRef> {
    let values = handles.into_iter().map(|handle| handle.as_ref().map(BlobHandle::to_bytes));
    let width = BlobHandle::ENCODED_LENGTH as i32;
    Ok(Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(values, width)?))
}

pub(super) fn build_pack_list(
    schema: &TableSchema,
    batches: &[RecordBatch],
    known_packs: &[FileRef],
) -> Result<Vec<PackUsage>> {
    let mut bytes_by_pack = BTreeMap::<FileId, u64>::new();
    for &column in schema.blob_columns() {
        let handles = batches.iter().flat_map(|batch| decode_handles(batch.column(column)));
        for handle in
            handles.flatten().map(BlobHandle::get_stored_part).filter(|handle| handle.length > 0)
        {
            *bytes_by_pack.entry(handle.pack).or_default() += u64::from(handle.length);
        }
    }
    let known_packs: HashMap<_, _> = known_packs.iter().map(|pack| (pack.id, *pack)).collect();
    let usages =
        bytes_by_pack.into_iter().map(|(id, referenced_bytes)| match known_packs.get(&id) {
            Some(&pack) => Ok(PackUsage { pack, referenced_bytes }),
            None => Err(Error::internal(format!("a blob handle references the unknown pack {id}"))),
        });
    usages.collect()
}

pub(crate) fn encode_pack_list(packs: &[PackUsage]) -> Result<Bytes> {
    postcard::to_extend(packs, PACK_LIST_HEADER.to_vec()).map(Bytes::from).map_err(Error::internal)
}

fn decode_pack_list(bytes: &[u8]) -> Result<Vec<PackUsage>> {
    let Some(body) = bytes.strip_prefix(PACK_LIST_HEADER) else {
        return Err(Error::data_corrupted("the header is not that of format version 1"));
    };
    postcard::from_bytes(body).map_err(Error::data_corrupted)
}
