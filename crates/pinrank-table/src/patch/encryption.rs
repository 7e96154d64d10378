//! Encrypts the patch values that are stored in the catalog. See journal/erasure.md.
//!
//! Nothing can delete bytes from etcd's own files. So those values are encrypted with a key that is
//! only in a file, and an erasure deletes that file.
//!
//! The construction is SIV with BLAKE3: the keyed hash of the plaintext is both the authentication
//! tag and the nonce. It is deterministic, so a checkpoint stores equal values once.

use std::sync::Arc;

use bytes::Bytes;
use moka::future::Cache;
use moka::policy::EvictionPolicy;
use pinrank_core::{Error, FileId, FileRef, Result};
use pinrank_storage::{Storage, Upload};

/// A magic number, then format version 1 as a little-endian `u32`. The two keys follow.
const HEADER: &[u8] = b"PRVK\x01\0\0\0";
const TAG_BYTES: usize = 16;
/// A table uses one key, and the previous one while it is purged.
const MAX_CACHED_KEY_COUNT: u64 = 20_000;

/// The contents of a key file.
#[derive(Clone)]
pub(crate) struct ValueKey {
    pub file: FileRef,
    tag_key: [u8; blake3::KEY_LEN],
    stream_key: [u8; blake3::KEY_LEN],
}

impl ValueKey {
    /// Writes a new random key into `upload`.
    pub async fn generate(upload: &Upload) -> Result<Self> {
        let [tag_key, stream_key]: [[u8; blake3::KEY_LEN]; 2] = rand::random();
        let file = upload.write_file(Bytes::from([HEADER, &tag_key, &stream_key].concat())).await?;
        Ok(Self { file, tag_key, stream_key })
    }

    fn decode(file: FileRef, bytes: &[u8]) -> Result<Self> {
        match bytes.strip_prefix(HEADER).map(<[u8]>::as_chunks) {
            Some((&[tag_key, stream_key], [])) => Ok(Self { file, tag_key, stream_key }),
            _ => Err(Error::data_corrupted("the file is not a key of format version 1")),
        }
    }

    /// Returns the tag, followed by the encrypted bytes.
    pub(super) fn encrypt(&self, plaintext: &[u8]) -> Bytes {
        let tag = self.compute_tag(plaintext);
        [&tag[..], &self.apply_keystream(&tag, plaintext)].concat().into()
    }

    pub(super) fn decrypt(&self, ciphertext: &[u8]) -> Result<Bytes> {
        let plaintext = ciphertext.split_first_chunk().and_then(|(tag, body)| {
            Some(self.apply_keystream(tag, body)).filter(|bytes| self.compute_tag(bytes) == *tag)
        });
        plaintext.map(Bytes::from).ok_or_else(|| {
            Error::data_corrupted(format!("a patch does not match key file {}", self.file.id))
        })
    }

    fn compute_tag(&self, plaintext: &[u8]) -> [u8; TAG_BYTES] {
        let hash = blake3::keyed_hash(&self.tag_key, plaintext);
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    fn apply_keystream(&self, tag: &[u8; TAG_BYTES], input: &[u8]) -> Vec<u8> {
        let mut output = vec![0; input.len()];
        blake3::Hasher::new_keyed(&self.stream_key).update(tag).finalize_xof().fill(&mut output);
        output.iter_mut().zip(input).for_each(|(output, input)| *output ^= input);
        output
    }
}

/// The keys that this node has read. They do not expire, so that no takedown waits for a second read.
#[derive(Clone)]
pub(super) struct ValueKeyCache(pub Cache<FileId, ValueKey>);

impl ValueKeyCache {
    pub fn new() -> Self {
        let builder = Cache::builder().eviction_policy(EvictionPolicy::lru());
        Self(builder.max_capacity(MAX_CACHED_KEY_COUNT).build())
    }

    /// A read continues if its caller is cancelled.
    pub async fn read_key(&self, storage: &Storage, file: FileRef) -> Result<ValueKey> {
        if let Some(key) = self.0.get(&file.id).await {
            return Ok(key);
        }
        let (keys, storage) = (self.0.clone(), storage.clone());
        let read = async move { ValueKey::decode(file, &storage.read_file(&file).await?) };
        let cached = tokio::spawn(async move { keys.try_get_with(file.id, read).await });
        let result = cached.await.map_err(Error::internal)?.map_err(Arc::unwrap_or_clone);
        result.map_err(|error| error.with_context(format_args!("key file {}", file.id)))
    }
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
