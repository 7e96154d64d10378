//! A local file, which is encrypted on a node with `--ephemeral-disk`.
//!
//! A file can be written again with other contents, so an encrypted one starts with a random nonce.
//! Offsets and lengths exclude it.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use pinrank_storage::{CacheKey, FileCipher};

const NONCE_BYTES: usize = 16;

pub(crate) struct CacheFile {
    file: File,
    cipher: Option<FileCipher>,
    written_bytes: u64,
}

impl CacheFile {
    /// `file` must be empty.
    pub fn create(mut file: File, key: Option<&CacheKey>) -> io::Result<Self> {
        let nonce: [u8; NONCE_BYTES] = rand::random();
        key.map_or(Ok(()), |_| file.write_all(&nonce))?;
        Ok(Self { file, cipher: key.map(|key| key.derive_cipher(&nonce)), written_bytes: 0 })
    }

    pub fn open(file: File, key: Option<&CacheKey>) -> io::Result<Self> {
        let mut nonce = [0; NONCE_BYTES];
        key.map_or(Ok(()), |_| file.read_exact_at(&mut nonce, 0))?;
        Ok(Self { file, cipher: key.map(|key| key.derive_cipher(&nonce)), written_bytes: 0 })
    }

    /// Returns the descriptor, for advice to the kernel.
    pub fn as_file(&self) -> &File {
        &self.file
    }

    /// Returns the offsets of `range` in [`Self::as_file`].
    pub fn locate_range(&self, range: Range<u64>) -> Range<u64> {
        let shift = if self.cipher.is_some() { NONCE_BYTES as u64 } else { 0 };
        range.start + shift..range.end + shift
    }

    pub fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len().saturating_sub(self.locate_range(0..0).start))
    }

    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, self.locate_range(offset..offset).start)?;
        self.decrypt_bytes(buffer, offset);
        Ok(())
    }

    /// Decrypts the `bytes` at `offset`, which were read from [`Self::as_file`].
    pub fn decrypt_bytes(&self, bytes: &mut [u8], offset: u64) {
        self.cipher.iter().for_each(|cipher| cipher.apply_keystream(offset, bytes));
    }
}

impl Write for CacheFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(cipher) = &self.cipher else { return self.file.write(bytes) };
        let mut ciphertext = bytes.to_vec();
        cipher.apply_keystream(self.written_bytes, &mut ciphertext);
        let byte_count = self.file.write(&ciphertext)?;
        self.written_bytes += byte_count as u64;
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
