//! Encrypts the patch values that are stored in the catalog. See journal/erasure.md.
//!
//! Nothing can delete bytes from etcd's own files. So those values are encrypted with a key that is
//! only in a file, and an erasure deletes that file.
//!
//! The cipher is AES-256-GCM-SIV with a fixed nonce, which reveals only whether two plaintexts are
//! equal. It is deterministic, so a checkpoint stores equal values once.

use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use futures::{StreamExt, stream};
use moka::future::Cache;
use moka::policy::EvictionPolicy;
use pinrank_core::{Error, FileId, FileRef, Result};
use pinrank_rpc::{Request, Router};
use pinrank_storage::{Storage, Upload};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::file_cache::DecodedFileCache;

/// A magic number, then format version 1 as a little-endian `u32`. The key follows.
const HEADER: &[u8] = b"PRVK\x01\0\0\0";
const KEY_BYTES: usize = 32;
/// A table uses one key, and the previous one while it is purged.
const MAX_CACHED_KEY_COUNT: u64 = 20_000;
/// After this time without the file, a node also asks the nodes that may have cached the key.
const COPY_DELAY: Duration = Duration::from_millis(200);
const COPY_TIMEOUT: Duration = Duration::from_secs(2);
const CONCURRENT_COPY_COUNT: usize = 4;

/// Returns the contents of a key file, if it is cached.
#[derive(Serialize, Deserialize)]
struct CopyKey(FileId);

impl Request for CopyKey {
    const METHOD: &'static str = "table.copy_key";
    type Response = Bytes;
}

/// The contents of a key file.
#[derive(Clone)]
pub(crate) struct ValueKey {
    pub file: FileRef,
    contents: Bytes,
    cipher: Arc<LessSafeKey>,
}

impl ValueKey {
    /// Writes a new random key into `upload`.
    pub async fn generate(upload: &Upload) -> Result<Self> {
        let contents = Bytes::from([HEADER, &rand::random::<[u8; KEY_BYTES]>()].concat());
        Self::decode(upload.write_file(contents.clone()).await?, &contents)
    }

    fn decode(file: FileRef, bytes: &[u8]) -> Result<Self> {
        let key = (bytes.strip_prefix(HEADER))
            .and_then(|key| UnboundKey::new(&AES_256_GCM_SIV, key).ok())
            .ok_or_else(|| Error::data_corrupted("the file is not a key of format version 1"))?;
        Ok(Self {
            file,
            contents: Bytes::copy_from_slice(bytes),
            cipher: Arc::new(LessSafeKey::new(key)),
        })
    }

    /// Returns the encrypted bytes, followed by their tag.
    pub(super) fn encrypt(&self, plaintext: &[u8]) -> Bytes {
        let mut bytes = plaintext.to_vec();
        (self.cipher.seal_in_place_append_tag(create_nonce(), Aad::empty(), &mut bytes))
            .expect("values in the catalog are far below the cipher's length limit");
        bytes.into()
    }

    /// Returns a message authentication code of `hash`: the end of its tag.
    pub fn sign_hash(&self, hash: u64) -> u64 {
        let ciphertext = self.encrypt(&hash.to_le_bytes());
        u64::from_le_bytes(*ciphertext.last_chunk().expect("a tag has 16 bytes"))
    }

    pub(super) fn decrypt(&self, ciphertext: &[u8]) -> Result<Bytes> {
        match self.cipher.open_in_place(create_nonce(), Aad::empty(), &mut ciphertext.to_vec()) {
            Ok(plaintext) => Ok(Bytes::copy_from_slice(plaintext)),
            Err(_) => Err(Error::data_corrupted(format!(
                "a patch does not match key file {}",
                self.file.id
            ))),
        }
    }
}

fn create_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; NONCE_LEN])
}

/// The keys that this node has read. They do not expire, so that no takedown waits for a second read.
#[derive(Clone)]
pub(super) struct ValueKeyCache(pub DecodedFileCache<ValueKey>);

impl ValueKeyCache {
    pub fn new() -> Self {
        let builder = Cache::builder().eviction_policy(EvictionPolicy::lru());
        Self(DecodedFileCache::new(builder.max_capacity(MAX_CACHED_KEY_COUNT).build()))
    }

    /// The handler reads nothing, so two nodes never wait for each other.
    pub fn add_routes(&self, router: &mut Router) {
        let keys = self.0.clone();
        router.add(move |CopyKey(file_id)| {
            let keys = keys.clone();
            async move {
                let contents = keys.find_value(file_id).await.map(|key| key.contents);
                contents.ok_or_else(|| Error::not_found(format!("key {file_id} is not cached")))
            }
        });
    }

    /// Reads the file, or another node's copy if the store or the workers do not answer. A read
    /// continues if its caller is cancelled.
    pub async fn read_key(&self, storage: &Storage, file: FileRef) -> Result<ValueKey> {
        let storage = storage.clone();
        let read = async move {
            let copy_late_key = async {
                sleep(COPY_DELAY).await;
                copy_key(&storage, file.id).await
            };
            let contents = tokio::select! {
                biased;
                outcome = storage.read_file(&file) => match outcome {
                    Err(error) if error.is_retryable() => copy_key(&storage, file.id).await.ok_or(error)?,
                    outcome => outcome?,
                },
                Some(contents) = copy_late_key => contents,
            };
            ValueKey::decode(file, &contents)
        };
        let result = self.0.get_or_read(file.id, read).await;
        result.map_err(|error| error.with_context(format_args!("key file {}", file.id)))
    }
}

/// Returns the first copy that a coordinator or a search node provides.
async fn copy_key(storage: &Storage, file_id: FileId) -> Option<Bytes> {
    let call_node = |address: String| async move {
        storage.rpc_client().call(&address, &CopyKey(file_id), COPY_TIMEOUT).await.ok()
    };
    let addresses = stream::iter(storage.list_table_followers());
    let replies = addresses.map(call_node).buffer_unordered(CONCURRENT_COPY_COUNT);
    replies.filter_map(std::future::ready).boxed().next().await
}

#[cfg(test)]
mod tests {
    use pinrank_catalog::Catalog;

    use super::*;

    #[tokio::test]
    async fn only_the_same_key_decrypts_an_intact_ciphertext() {
        let storage = Storage::in_memory(Catalog::in_memory());
        let upload = storage.begin_upload().await.unwrap();
        let key = ValueKey::generate(&upload).await.unwrap();
        let ciphertext = key.encrypt(b"revoked");
        let stored_key = ValueKeyCache::new().read_key(&storage, key.file).await.unwrap();
        assert_eq!(stored_key.decrypt(&ciphertext).unwrap(), &b"revoked"[..]);
        assert!(ValueKey::generate(&upload).await.unwrap().decrypt(&ciphertext).is_err());
        for index in 0..ciphertext.len() {
            let mut corrupted = ciphertext.to_vec();
            corrupted[index] ^= 1;
            assert!(key.decrypt(&corrupted).is_err() && key.decrypt(&ciphertext[..index]).is_err());
        }
    }
}
