//! Input files in an S3 bucket. See journal/divided-imports.md.
//!
//! Every read names the ETag of the listing, so no import mixes two versions of an object.

use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow::buffer::Buffer;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::aws::AmazonS3;
use object_store::path::Path as Key;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use pinrank_storage::{StorageConfig, StoreLocation, open_bucket};
use tokio::runtime::Handle;
use tokio::task::block_in_place;

use super::divide_range;
use super::mapping::map_file;

const MIN_REQUEST_BYTES: u64 = 16 << 10;
/// Each request must end within `AWS_TIMEOUT`.
const MAX_REQUEST_BYTES: u64 = 16 << 20;
const CONCURRENT_DOWNLOAD_COUNT: usize = 4;
/// Bounds the search for the marker of a table format, in a directory that may hold anything.
const MAX_SEARCHED_KEY_COUNT: usize = 10_000;

/// Returns whether an argument or the entry of a manifest names objects.
pub(super) fn is_url(path: &Path) -> bool {
    path.as_os_str().as_encoded_bytes().starts_with(b"s3://")
}

/// A client whose calls block. Objects and prefixes are named by their URLs.
pub(super) struct Bucket {
    client: AmazonS3,
    /// `s3://BUCKET`
    pub root: PathBuf,
    runtime: Handle,
}

impl Bucket {
    /// Opens the bucket of `url`, without a request.
    pub fn open(url: &Path) -> Result<Arc<Self>> {
        let location: StoreLocation = url.to_str().context("the URL is not UTF-8")?.parse()?;
        let StoreLocation::S3 { bucket, prefix } = &location else { bail!("expected s3://") };
        let client =
            open_bucket(bucket, prefix, &StorageConfig::new(PathBuf::new(), location.clone()))?;
        let root = format!("s3://{bucket}").into();
        Ok(Arc::new(Self { client, root, runtime: Handle::current() }))
    }

    pub fn find_object(self: &Arc<Self>, url: &Path) -> Result<Option<Arc<InputObject>>> {
        if url == self.root {
            return Ok(None);
        }
        match self.wait_for(self.client.head(&self.parse_key(url)?)) {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            outcome => self.create_object(outcome?).map(Some),
        }
    }

    /// Returns all objects below the directory `url`.
    pub fn list_objects(self: &Arc<Self>, url: &Path) -> Result<Vec<Arc<InputObject>>> {
        let listing = self.client.list(Some(&self.parse_key(url)?));
        let objects: Vec<_> = self.wait_for(listing.try_collect())?;
        objects.into_iter().map(|metadata| self.create_object(metadata)).collect()
    }

    /// Returns whether a name below the directory `url` contains `name_part`. Like an unreadable
    /// local directory, one that cannot be listed has none.
    pub fn has_name(&self, url: &Path, name_part: &str) -> bool {
        let Ok(prefix) = self.parse_key(url) else { return false };
        let listing = self.client.list(Some(&prefix)).take(MAX_SEARCHED_KEY_COUNT);
        let is_match = |object: ObjectMeta| {
            future::ready(object.location.filename().is_some_and(|name| name.contains(name_part)))
        };
        self.wait_for(listing.try_any(is_match)).unwrap_or(false)
    }

    fn create_object(self: &Arc<Self>, metadata: ObjectMeta) -> Result<Arc<InputObject>> {
        let ObjectMeta { location: key, size: length, e_tag, .. } = metadata;
        let etag = e_tag.context("the server reports no ETag")?.trim_matches('"').to_owned();
        let (url, bucket) = (self.root.join(key.as_ref()), self.clone());
        Ok(Arc::new(InputObject { url, bucket, key, length, etag, download: Mutex::default() }))
    }

    fn parse_key(&self, url: &Path) -> Result<Key> {
        Ok(Key::parse(url.strip_prefix(&self.root)?.to_string_lossy())?)
    }

    fn wait_for<T>(&self, call: impl Future<Output = T>) -> T {
        block_in_place(|| self.runtime.block_on(call))
    }
}

/// One version of an object.
pub(super) struct InputObject {
    pub url: PathBuf,
    pub bucket: Arc<Bucket>,
    key: Key,
    length: u64,
    etag: String,
    download: Mutex<Option<Buffer>>,
}

impl InputObject {
    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Stands for the hash of the bytes. It includes the URL, because some servers give equal ETags
    /// to different objects. The catalog stores it, so its definition must not change.
    pub fn hash_identity(&self) -> blake3::Hash {
        let identity = serde_json::json!([self.url, self.length, self.etag]);
        blake3::hash(identity.to_string().as_bytes())
    }

    /// Downloads the object once, to a file without a name, which never outlives the process.
    pub fn map_bytes(&self) -> Result<Buffer> {
        let mut download = self.download.lock();
        if let Some(bytes) = &*download {
            return Ok(bytes.clone());
        }
        let mut file = tempfile::tempfile().context("cannot write to TMPDIR")?;
        let ranges = divide_range(self.length, MAX_REQUEST_BYTES).into_iter();
        let reads = ranges.filter(|range| !range.is_empty()).map(|range| self.fetch_range(range));
        let mut parts = stream::iter(reads).buffered(CONCURRENT_DOWNLOAD_COUNT);
        while let Some(bytes) = self.bucket.wait_for(parts.try_next())? {
            file.write_all(&bytes).context("cannot write to TMPDIR")?;
        }
        Ok(download.insert(map_file(&file)?).clone())
    }

    async fn fetch_range(&self, range: Range<u64>) -> Result<Bytes> {
        const CHANGE_MESSAGE: &str = "the object changed during the import";
        let if_match = Some(format!("\"{}\"", self.etag));
        let options =
            GetOptions { range: Some(range.clone().into()), if_match, ..Default::default() };
        let reply = match self.bucket.client.get_opts(&self.key, options).await {
            Err(object_store::Error::Precondition { .. }) => bail!(CHANGE_MESSAGE),
            outcome => outcome?,
        };
        // A server may ignore the condition.
        let etag = reply.meta.e_tag.as_deref().unwrap_or_default();
        ensure!(etag.trim_matches('"') == self.etag, CHANGE_MESSAGE);
        let bytes = reply.bytes().await?;
        ensure!(
            bytes.len() as u64 == range.end - range.start,
            "the reply for {range:?} is incomplete"
        );
        Ok(bytes)
    }
}

/// Serves small reads from the last reply. Clones share it.
#[derive(Clone)]
pub(super) struct ObjectReader {
    pub object: Arc<InputObject>,
    /// Requests extend up to this offset.
    read_ahead_end: u64,
    /// An offset, and the bytes from it on.
    last_reply: Arc<Mutex<(u64, Bytes)>>,
}

impl ObjectReader {
    pub fn new(object: Arc<InputObject>, read_ahead_end: u64) -> Self {
        Self { object, read_ahead_end, last_reply: Arc::default() }
    }

    /// Fills a prefix of `buffer` that is not empty. The object must have a byte at `offset`.
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let (object, (start, bytes)) = (&self.object, &mut *self.last_reply.lock());
        if !(*start..*start + bytes.len() as u64).contains(&offset) {
            let length = self.read_ahead_end.saturating_sub(offset).max(buffer.len() as u64);
            let end = offset + length.clamp(MIN_REQUEST_BYTES, MAX_REQUEST_BYTES);
            let reply = object.bucket.wait_for(object.fetch_range(offset..end.min(object.length)));
            (*start, *bytes) = (offset, reply.map_err(io::Error::other)?);
        }
        io::Read::read(&mut &bytes[(offset - *start) as usize..], buffer)
    }
}
