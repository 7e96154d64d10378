//! The files of the index, and the lookup of IDs in them.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};
use pinrank_catalog::{decode_record, encode_record};
use pinrank_core::{Error, FileId, FileRef, Result, RowIdRef, RowIds};
use pinrank_storage::{Storage, Upload};
use serde::{Deserialize, Serialize};

use super::DroppedBlobIndex;
use crate::segment::run_cpu_task;

const CONCURRENT_READ_COUNT: usize = 8;

/// States that `pack` holds a blob of an ID whose hash is `key`. A collision only rewrites one more pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct DroppedBlob {
    pub key: u64,
    pub pack: FileId,
}

/// The contents of a file: two columns of equal row counts.
#[derive(Serialize, Deserialize)]
struct StoredBlobs {
    /// 8 little-endian bytes each.
    keys: Bytes,
    /// 16 bytes each.
    packs: Bytes,
}

pub(super) async fn write_file(upload: &Upload, blobs: Vec<DroppedBlob>) -> Result<FileRef> {
    let contents = run_cpu_task(size_of_val(&blobs[..]) as u64, move || {
        Ok(encode_record(&StoredBlobs {
            keys: blobs.iter().flat_map(|blob| blob.key.to_le_bytes()).collect(),
            packs: blobs.iter().flat_map(|blob| blob.pack.0).collect(),
        }))
    });
    upload.write_file(contents.await?).await
}

/// Streams the entries of each of `files`, in any order.
pub(super) fn read_files(
    storage: &Storage,
    files: Vec<FileRef>,
) -> BoxStream<'_, Result<Vec<DroppedBlob>>> {
    let read_file = move |file: FileRef| async move {
        let bytes = storage.read_file(&file).await?;
        let blobs = run_cpu_task(file.length, move || decode_file(&bytes)).await;
        blobs.map_err(|error| error.with_context(format_args!("dropped blob list {}", file.id)))
    };
    stream::iter(files).map(read_file).buffer_unordered(CONCURRENT_READ_COUNT).boxed()
}

fn decode_file(bytes: &[u8]) -> Result<Vec<DroppedBlob>> {
    let stored: StoredBlobs = decode_record(bytes)?;
    match (stored.keys.as_chunks(), stored.packs.as_chunks()) {
        ((keys, []), (packs, [])) if keys.len() == packs.len() => {
            let create_blob =
                |(&key, &pack)| DroppedBlob { key: u64::from_le_bytes(key), pack: FileId(pack) };
            Ok(keys.iter().zip(packs).map(create_blob).collect())
        }
        _ => Err(Error::data_corrupted("'keys' and 'packs' have different row counts")),
    }
}

/// Fails unless each of `files` can be read and decoded.
pub(crate) async fn verify_files(storage: &Storage, files: Vec<FileRef>) -> Result<()> {
    read_files(storage, files).try_for_each(|_| future::ok(())).await
}

impl DroppedBlobIndex {
    /// Returns the files that a lookup of `ids` reads.
    pub(crate) fn list_covering_files(&self, ids: &RowIds) -> Vec<FileRef> {
        let keys = BTreeSet::from_iter(ids.iter().map(RowIdRef::compute_hash));
        let files = self.files.iter().filter(|file| {
            keys.range(file.keys.start()..).next().is_some_and(|key| file.keys.contains(key))
        });
        files.map(|file| file.file).collect()
    }

    /// Returns the packs that hold a dropped blob of one of `ids`, and some that no longer exist.
    pub(crate) async fn find_packs(
        &self,
        storage: &Storage,
        ids: &RowIds,
    ) -> Result<BTreeSet<FileId>> {
        let keys = BTreeSet::from_iter(ids.iter().map(RowIdRef::compute_hash));
        let mut lists = read_files(storage, self.list_covering_files(ids));
        let mut packs = BTreeSet::new();
        while let Some(blobs) = lists.try_next().await? {
            packs
                .extend(blobs.iter().filter(|blob| keys.contains(&blob.key)).map(|blob| blob.pack));
        }
        Ok(packs)
    }
}
