//! Encrypts the caches of `--ephemeral-disk` with a key that never leaves the process.
//!
//! Counter mode keeps lengths and offsets, so any range is read alone. It authenticates nothing:
//! readers verify the checksums of the plaintext, as they do without it.

use std::fmt;

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use aws_lc_rs::hmac;

const BLOCK_BYTES: usize = 16;

/// The secret from which the key of each cached file is derived.
#[derive(Clone)]
pub struct CacheKey(hmac::Key);

impl CacheKey {
    /// Returns a random key.
    pub fn generate() -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, &rand::random::<[u8; 32]>()))
    }

    /// Returns the cipher of the file `name`. Two files with one name must have the same contents.
    pub fn derive_cipher(&self, name: &[u8]) -> FileCipher {
        let key = UnboundCipherKey::new(&AES_256, hmac::sign(&self.0, name).as_ref());
        FileCipher(key.and_then(EncryptingKey::ctr).expect("a SHA-256 tag is an AES-256 key"))
    }
}

impl fmt::Debug for CacheKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CacheKey")
    }
}

/// AES-256 in counter mode, for one file.
pub struct FileCipher(EncryptingKey);

impl FileCipher {
    /// Encrypts or decrypts `bytes`, which are at `offset` in the file.
    pub fn apply_keystream(&self, offset: u64, bytes: &mut [u8]) {
        let apply_from_block = |index: u64, bytes: &mut [u8]| {
            let counter = EncryptionContext::Iv128(u128::from(index).to_be_bytes().into());
            self.0.less_safe_encrypt(bytes, counter).expect("counter mode accepts any length");
        };
        let skipped_count = offset as usize % BLOCK_BYTES;
        let head_length = ((BLOCK_BYTES - skipped_count) % BLOCK_BYTES).min(bytes.len());
        let (head, rest) = bytes.split_at_mut(head_length);
        if head_length > 0 {
            let mut block = [0; BLOCK_BYTES];
            apply_from_block(offset / BLOCK_BYTES as u64, &mut block);
            head.iter_mut().zip(&block[skipped_count..]).for_each(|(byte, mask)| *byte ^= mask);
        }
        if !rest.is_empty() {
            apply_from_block(offset.div_ceil(BLOCK_BYTES as u64), rest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_range_is_decrypted_alone_and_only_by_its_key_and_name() {
        let (key, plaintext) = (CacheKey::generate(), Vec::from_iter(0..50));
        let encrypt = |key: &CacheKey, name| {
            let mut bytes = plaintext.clone();
            key.derive_cipher(name).apply_keystream(0, &mut bytes);
            bytes
        };
        let ciphertext = encrypt(&key, b"a");
        assert!(ciphertext != encrypt(&key, b"b") && ciphertext != plaintext);
        assert_ne!(ciphertext, encrypt(&CacheKey::generate(), b"a"));
        for (start, end) in (0..=50).flat_map(|start| (start..=50).map(move |end| (start, end))) {
            let mut bytes = ciphertext[start..end].to_vec();
            key.derive_cipher(b"a").apply_keystream(start as u64, &mut bytes);
            assert_eq!(bytes, plaintext[start..end]);
        }
    }
}
