//! Moves the live blobs out of packs.

use std::collections::BTreeSet;

use arrow::array::RecordBatch;
use pinrank_core::{BlobHandle, FileId, FileRef, Result, TableSchema};
use pinrank_storage::{Storage, Upload};

use crate::ingest::write_references;
use crate::{TARGET_PACK_BYTES, decode_handles, encode_handles, write_packs};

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
