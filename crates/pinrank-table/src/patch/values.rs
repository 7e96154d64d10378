//! The stored values of patches.
//!
//! They are a record batch whose columns are named as in the table. With the ID column, ascending,
//! it has a row for each ID. Without, its one row applies to every ID. So values do not depend on
//! where their rows are, and a write stores them once, whatever moves before it commits.

use std::collections::HashMap;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::{sort_to_indices, take, take_record_batch};
use bytes::Bytes;
use moka::future::Cache;
use moka::policy::EvictionPolicy;
use pinrank_core::ipc::{decode_batch, encode_batch};
use pinrank_core::{Error, FileId, FileRef, Result, RowIds, TableSchema};
use pinrank_storage::{FileContentsBuilder, Storage, Upload};
use serde::{Deserialize, Serialize};

use super::encryption::{ValueKey, ValueKeyCache};
use super::file_cache::DecodedFileCache;
use crate::fingerprint::generate_file_salt;
use crate::segment::{count_array_bytes, run_cpu_task};

/// A magic number, then format version 1 as a little-endian `u32`. An Arrow IPC stream follows.
const HEADER: &[u8] = b"PRPV\x01\0\0\0";
/// Format version 2, which files have. A salt follows, and then the stream at an aligned offset.
const SALTED_HEADER: &[u8] = b"PRPV\x02\0\0\0";
const SALTED_STREAM_OFFSET: usize = 16;
/// Enough for a few short values. A takedown then writes no file, and no search waits for one.
/// More would inflate the catalog, and make a group's log entry need a file, for which the queue waits.
const MAX_INLINE_BYTES: usize = 2048;
/// Every node and every checkpoint holds all inline values, so only a label or a number may be
/// inline: 16 bytes of text, with its offsets.
const MAX_INLINE_VALUE_BYTES: u64 = 24;
/// A rewrite reads a file once for each segment that shares it. Search nodes bypass the cache.
const FILE_CACHE_BYTES: u32 = 256 << 20;
const FILE_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// Where the values of a patch are stored.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PatchValues {
    /// In a write that is not committed yet, or in a log entry or checkpoint of format version 2.
    Inline(Bytes),
    /// In a file, which patches of several segments may share.
    File(FileRef),
    /// In the log entry and in checkpoints.
    Encrypted {
        /// The file that holds the key.
        key_file: FileRef,
        /// The encrypted form of [`Self::Inline`].
        ciphertext: Bytes,
    },
    /// In a file that may lack some of the patch's rows, which it then leaves unchanged. So the patch
    /// can name all rows of its segment, which takes a few bytes. It requires format level 2.
    SparseFile(FileRef),
}

impl PatchValues {
    /// Encodes `batch`. Only if it is too large to be inline, `get_upload` is awaited.
    pub(crate) async fn write(
        batch: RecordBatch,
        get_upload: impl Future<Output = Result<&Upload>>,
    ) -> Result<Self> {
        let is_short = |column: &ArrayRef| {
            column.null_count() > 0
                || count_array_bytes([column]).is_ok_and(|bytes| bytes <= MAX_INLINE_VALUE_BYTES)
        };
        let may_be_inline = batch.num_rows() <= 1 && batch.columns().iter().all(is_short);
        let bytes = encode_values(batch).await?;
        if may_be_inline && bytes.len() <= MAX_INLINE_BYTES {
            return Ok(Self::Inline(bytes));
        }
        Self::upload_values(&bytes, get_upload.await?).await
    }

    /// Encodes `batch` into a file, whatever its size.
    pub async fn write_file(batch: RecordBatch, upload: &Upload) -> Result<Self> {
        Self::upload_values(&encode_values(batch).await?, upload).await
    }

    async fn upload_values(encoded: &Bytes, upload: &Upload) -> Result<Self> {
        let mut file = FileContentsBuilder::new();
        file.extend_from_slice(&[SALTED_HEADER, &generate_file_salt()].concat());
        file.extend_from_slice(&[0; SALTED_STREAM_OFFSET][file.content_length()..]);
        file.push(encoded.slice(HEADER.len()..));
        Ok(Self::File(upload.write_file(file.freeze()).await?))
    }

    /// Returns the values in the form that a log entry may hold. Inline ones need a `key`.
    pub(crate) fn encrypt(&self, key: Option<&ValueKey>) -> Self {
        let Self::Inline(plaintext) = self else { return self.clone() };
        let key = key.expect("a write with inline values has a key");
        Self::Encrypted { key_file: key.file, ciphertext: key.encrypt(plaintext) }
    }

    /// Returns inline values encrypted with `new_key`, if they are not or `old_keys` decrypt them.
    pub(crate) fn reencrypt(
        &self,
        old_keys: &HashMap<FileRef, ValueKey>,
        new_key: &ValueKey,
    ) -> Option<Self> {
        let plaintext = match self {
            Self::Inline(plaintext) => plaintext.clone(),
            Self::Encrypted { key_file, ciphertext } => {
                old_keys.get(key_file)?.decrypt(ciphertext).ok()?
            }
            _ => return None,
        };
        Some(Self::Inline(plaintext).encrypt(Some(new_key)))
    }

    /// Returns values like these in `file`, a copy of their own without some unused rows.
    pub(crate) fn with_file(&self, file: FileRef) -> Self {
        match self {
            Self::Inline(_) | Self::Encrypted { .. } => unreachable!("inline values have no file"),
            Self::File(_) => Self::File(file),
            Self::SparseFile(_) => Self::SparseFile(file),
        }
    }

    /// Returns the file without which the values cannot be read: their own, or their key's.
    pub(crate) fn get_required_file(&self) -> Option<FileRef> {
        match self {
            Self::Encrypted { key_file, .. } => Some(*key_file),
            _ => self.get_file(),
        }
    }

    /// Returns the size of the values if they are inline, or else 0.
    pub(crate) fn count_inline_bytes(&self) -> usize {
        match self {
            Self::Inline(bytes) | Self::Encrypted { ciphertext: bytes, .. } => bytes.len(),
            Self::File(_) | Self::SparseFile(_) => 0,
        }
    }

    /// Returns the file, unless the values are inline.
    pub fn get_file(&self) -> Option<FileRef> {
        match self {
            Self::Inline(_) | Self::Encrypted { .. } => None,
            Self::File(file) | Self::SparseFile(file) => Some(*file),
        }
    }
}

/// Reads the values of patches, through caches of their files and keys.
#[derive(Clone)]
pub struct PatchFiles {
    storage: Storage,
    batches: DecodedFileCache<(RecordBatch, u32)>,
    keys: ValueKeyCache,
}

impl PatchFiles {
    pub(crate) fn new(storage: Storage) -> Self {
        let batches = Cache::builder()
            .eviction_policy(EvictionPolicy::lru())
            .max_capacity(FILE_CACHE_BYTES.into())
            .weigher(|_, &(_, weight)| weight)
            .time_to_idle(FILE_IDLE_TIMEOUT)
            .build();
        Self { storage, batches: DecodedFileCache::new(batches), keys: ValueKeyCache::new() }
    }

    pub(crate) async fn read_key(&self, file: FileRef) -> Result<ValueKey> {
        self.keys.read_key(&self.storage, file).await
    }

    pub(crate) fn add_routes(&self, router: &mut pinrank_rpc::Router) {
        self.keys.add_routes(router);
    }

    /// Returns the decoded `values`, and caches their file.
    pub(crate) async fn read_values(&self, values: &PatchValues) -> Result<RecordBatch> {
        match values {
            PatchValues::Inline(bytes) => decode_values(bytes.clone()),
            PatchValues::Encrypted { key_file, ciphertext } => {
                decode_values(self.read_key(*key_file).await?.decrypt(ciphertext)?)
            }
            &(PatchValues::File(file) | PatchValues::SparseFile(file)) => {
                self.read_cached_file(file).await
            }
        }
    }

    /// A read continues if its caller is cancelled.
    pub(super) async fn read_cached_file(&self, file: FileRef) -> Result<RecordBatch> {
        let files = self.clone();
        let weight = file.length.min(FILE_CACHE_BYTES.into()) as u32;
        let read = async move { Ok((files.read_file(file).await?, weight)) };
        Ok(self.batches.get_or_read(file.id, read).await?.0)
    }

    /// Returns the decoded values of `file`, without caching them.
    pub async fn read_file(&self, file: FileRef) -> Result<RecordBatch> {
        let read = async {
            let bytes = self.storage.read_file(&file).await?;
            run_cpu_task(file.length, move || decode_values(bytes)).await
        };
        read.await.map_err(|error| error.with_context(format_args!("patch file {}", file.id)))
    }

    /// Frees the files that have been idle. The cache does so only when it is used.
    pub async fn evict_idle_files(&self) {
        self.batches.evict_files(&[]).await;
    }

    pub(crate) fn list_files(&self) -> Vec<FileId> {
        [self.batches.list_files(), self.keys.0.list_files()].concat()
    }

    pub(crate) async fn evict_files(&self, file_ids: &[FileId]) {
        self.keys.0.evict_files(file_ids).await;
        self.batches.evict_files(file_ids).await;
    }
}

/// Orders `rows`, which have the ID column, as stored values must be.
pub(crate) fn sort_by_id(schema: &TableSchema, rows: &RecordBatch) -> Result<RecordBatch> {
    let ids = &rows[schema.stored_schema().field(schema.id_column()).name()];
    Ok(take_record_batch(rows, &sort_to_indices(ids, None, None)?)?)
}

async fn encode_values(batch: RecordBatch) -> Result<Bytes> {
    let byte_count = count_array_bytes(batch.columns())?;
    run_cpu_task(byte_count, move || Ok([HEADER, &encode_batch(&batch)?].concat().into())).await
}

fn decode_values(bytes: Bytes) -> Result<RecordBatch> {
    let offset = match bytes.get(..HEADER.len()) {
        Some(HEADER) => HEADER.len(),
        Some(SALTED_HEADER) if bytes.len() >= SALTED_STREAM_OFFSET => SALTED_STREAM_OFFSET,
        _ => {
            return Err(Error::data_corrupted(
                "the header is not that of a patch of format version 1 or 2",
            ));
        }
    };
    decode_batch(bytes.slice(offset..)).map_err(|error| Error::data_corrupted(error.message))
}

/// Returns `columns` of `values`: one value for each of `ids`, or one for all of them.
pub(crate) fn select_values(
    schema: &TableSchema,
    values: &RecordBatch,
    columns: &[usize],
    ids: &RowIds,
) -> Result<Vec<ArrayRef>> {
    let find_array = |column: usize| {
        let field = schema.stored_schema().fields().get(column)?;
        values.column_by_name(field.name()).filter(|array| array.data_type() == field.data_type())
    };
    let indices = match find_array(schema.id_column()) {
        Some(keys) => {
            let keys = RowIds::from_array(keys);
            let find_index = |id| match keys.find_index(id) {
                Some(index) => Ok(index as u32),
                None => Err(Error::data_corrupted(format!("a patch has no values for ID {id}"))),
            };
            UInt32Array::from(ids.iter().map(find_index).collect::<Result<Vec<_>>>()?)
        }
        None if values.num_rows() == 1 => UInt32Array::from(vec![0]),
        None => return Err(Error::data_corrupted("a patch has neither IDs nor a single row")),
    };
    let take_column = |&column: &usize| match find_array(column) {
        Some(array) => Ok(take(array, &indices, None)?),
        None => Err(Error::data_corrupted(format!("a patch has no values for column {column}"))),
    };
    columns.iter().map(take_column).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::StringArray;
    use pinrank_catalog::Catalog;

    use super::*;

    #[tokio::test]
    async fn only_one_short_value_stays_in_the_catalog() {
        let upload = Storage::in_memory(Catalog::in_memory()).begin_upload().await.unwrap();
        for (values, is_inline) in [
            (&["revoked"][..], true),
            (&["sixteen bytes ok"], true),
            (&["Jane Doe at her home"], false),
            (&["a", "b"], false),
        ] {
            let column: ArrayRef = Arc::new(StringArray::from(values.to_vec()));
            let batch = RecordBatch::try_from_iter([("caption", column)]).unwrap();
            let stored = PatchValues::write(batch, async { Ok(&upload) }).await.unwrap();
            assert_eq!(stored.get_file().is_none(), is_inline, "{values:?}");
        }
    }
}
