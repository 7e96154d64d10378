//! Finds packs that hold dead blobs, and moves the live blobs out of them.

use std::collections::{BTreeSet, HashMap};

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use pinrank_core::{BlobHandle, FileId, FileRef, Result, TableSchema};
use pinrank_storage::{Storage, Upload};

use super::Policy;
use crate::ingest::write_references;
use crate::{
    PACK_HEADER_BYTES, PackUsage, RowAddress, SegmentRef, Snapshot, TARGET_PACK_BYTES,
    WriterContext, decode_handles, encode_handles, read_pack_list, write_packs,
};

const CONCURRENT_READ_COUNT: usize = 16;
const MAX_HANDLES_PER_READ: usize = 16 << 10;

/// Reads the pack list of each of `segments`, in any order.
pub(crate) fn read_pack_lists(
    storage: &Storage,
    segments: Vec<SegmentRef>,
) -> BoxStream<'_, Result<(SegmentRef, Vec<PackUsage>)>> {
    let read =
        move |segment| async move { Ok((segment, read_pack_list(storage, &segment).await?)) };
    stream::iter(segments).map(read).buffer_unordered(CONCURRENT_READ_COUNT).boxed()
}

#[derive(Default)]
struct PackStatistics {
    blob_bytes: u64,
    live_bytes: u64,
    /// The size of the largest segment that a rewrite of the pack would also rewrite.
    segment_bytes: u64,
}

impl PackStatistics {
    fn needs_rewrite(&self, policy: Policy) -> bool {
        let dead_bytes = self.blob_bytes.saturating_sub(self.live_bytes);
        match policy {
            Policy::Purge => dead_bytes > 0,
            _ => dead_bytes > self.live_bytes.max(self.segment_bytes / 16),
        }
    }
}

/// Returns the packs of `snapshot` that `policy` rewrites, by the order of magnitude of their live
/// bytes and then by ID, which keeps the packs of one segment together.
pub(super) async fn find_sparse_packs(
    context: &WriterContext,
    snapshot: &Snapshot,
    policy: Policy,
) -> Result<Vec<FileId>> {
    if !matches!(policy, Policy::SparsePacks | Policy::Purge) {
        return Ok(Vec::new());
    }
    let mut packs: HashMap<FileId, PackStatistics> = HashMap::new();
    let mut pack_lists = read_pack_lists(context.tables.storage(), snapshot.list_segments());
    while let Some((segment, usages)) = pack_lists.try_next().await? {
        for usage in usages {
            let statistics = packs.entry(usage.pack.id).or_default();
            statistics.blob_bytes = usage.pack.length - PACK_HEADER_BYTES;
            statistics.live_bytes += usage.referenced_bytes;
            statistics.segment_bytes = statistics.segment_bytes.max(segment.memory_bytes);
        }
    }
    if policy == Policy::Purge {
        subtract_deleted_rows(context, snapshot, &mut packs).await?;
    }
    packs.retain(|_, statistics| statistics.needs_rewrite(policy));
    let mut pack_ids = Vec::from_iter(packs.keys().copied());
    pack_ids.sort_by_cached_key(|id| (packs[id].live_bytes.checked_ilog2(), *id));
    Ok(pack_ids)
}

/// Makes `live_bytes` exact. Pack lists also count deleted rows, and an updated row shares its blob
/// with its deleted predecessor; but no two live rows share a blob.
async fn subtract_deleted_rows(
    context: &WriterContext,
    snapshot: &Snapshot,
    packs: &mut HashMap<FileId, PackStatistics>,
) -> Result<()> {
    for entry in snapshot.segments.iter().filter(|entry| entry.segment.blob_bytes > 0) {
        let segment = entry.segment.file.id;
        let addresses =
            Vec::from_iter(entry.deleted.iter().map(|position| RowAddress { segment, position }));
        for addresses in addresses.chunks(MAX_HANDLES_PER_READ) {
            let batch = context
                .row_source
                .take_rows(snapshot, addresses, snapshot.schema.blob_columns())
                .await?;
            for handle in batch.columns().iter().flat_map(|column| decode_handles(column)).flatten()
            {
                packs.entry(handle.pack).and_modify(|statistics| {
                    statistics.live_bytes -= u64::from(handle.get_stored_part().length)
                });
            }
        }
    }
    Ok(())
}

/// Maps each of `segments` that references any of `packs` to those that it references.
pub(crate) async fn find_referencing_segments(
    storage: &Storage,
    segments: Vec<SegmentRef>,
    packs: &BTreeSet<FileId>,
) -> Result<HashMap<FileId, Vec<FileId>>> {
    let mut referencing: HashMap<FileId, Vec<FileId>> = HashMap::new();
    if packs.is_empty() {
        return Ok(referencing);
    }
    let mut pack_lists = read_pack_lists(storage, segments);
    while let Some((segment, usages)) = pack_lists.try_next().await? {
        for usage in usages.iter().filter(|usage| packs.contains(&usage.pack.id)) {
            referencing.entry(segment.file.id).or_default().push(usage.pack.id);
        }
    }
    Ok(referencing)
}

/// Copies the blobs of `batches` that are in `packs` to new packs, one pack at a time, and
/// replaces their handles. Returns the new packs.
pub(crate) async fn move_blobs(
    storage: &Storage,
    upload: &Upload,
    schema: &TableSchema,
    batches: &mut [RecordBatch],
    packs: &BTreeSet<FileId>,
) -> Result<Vec<FileRef>> {
    let mut new_packs = Vec::new();
    if packs.is_empty() {
        return Ok(new_packs);
    }
    let mut old_handles = Vec::new();
    for batch in batches.iter() {
        let handles =
            schema.blob_columns().iter().flat_map(|&column| decode_handles(batch.column(column)));
        old_handles.extend(handles.flatten().filter(|handle| packs.contains(&handle.pack)));
        tokio::task::yield_now().await;
    }
    let mut new_handles = Vec::new();
    for is_reference in [false, true] {
        let old_handles = old_handles.iter().filter(|handle| handle.is_reference() == is_reference);
        let old_handles = Vec::from_iter(old_handles.copied());
        new_handles
            .push(copy_blobs(storage, upload, &old_handles, &mut new_packs).await?.into_iter());
    }
    for batch in batches {
        let mut columns = batch.columns().to_vec();
        for &column in schema.blob_columns() {
            columns[column] =
                encode_handles(decode_handles(batch.column(column)).map(|handle| match handle {
                    Some(handle) if packs.contains(&handle.pack) => {
                        new_handles[usize::from(handle.is_reference())].next()
                    }
                    unchanged => unchanged,
                }))?;
        }
        *batch = RecordBatch::try_new(batch.schema(), columns)?;
        tokio::task::yield_now().await;
    }
    Ok(new_packs)
}

/// Copies blobs, or the records of references, and returns their new handles. `handles` must be of
/// one of those kinds. No referenced object is read.
async fn copy_blobs(
    storage: &Storage,
    upload: &Upload,
    handles: &[BlobHandle],
    new_packs: &mut Vec<FileRef>,
) -> Result<Vec<BlobHandle>> {
    let mut new_handles = Vec::with_capacity(handles.len());
    while new_handles.len() < handles.len() {
        let handles = select_first_pack(&handles[new_handles.len()..]);
        let parts = Vec::from_iter(handles.iter().map(|handle| handle.get_stored_part()));
        let blobs = storage.read_blobs(&parts).await?;
        let stored = if handles[0].is_reference() {
            let object_lengths = handles.iter().map(|handle| handle.length);
            write_references(upload, blobs.into_iter().zip(object_lengths).collect()).await?
        } else {
            write_packs(upload, blobs).await?
        };
        new_handles.extend(stored.handles);
        new_packs.extend(stored.packs);
    }
    Ok(new_handles)
}

/// Returns the shortest prefix of `handles` that fills a pack, or all of them.
fn select_first_pack(handles: &[BlobHandle]) -> &[BlobHandle] {
    let mut byte_count = 0;
    let last_index = handles.iter().position(|handle| {
        byte_count += handle.get_stored_part().length as usize;
        byte_count >= TARGET_PACK_BYTES
    });
    last_index.map_or(handles, |index| &handles[..=index])
}
