//! Distinct, incompressible blobs, of which any part can be generated without the rest.

use crate::random::RandomKey;

const WORD_BYTES: usize = 8;

#[derive(Clone, Copy)]
pub struct Blob {
    pub(super) key: RandomKey,
    pub(super) length: usize,
}

impl Blob {
    pub fn write_bytes(self, output: &mut [u8]) {
        let (words, remainder) = output.as_chunks_mut::<WORD_BYTES>();
        for (index, word) in words.iter_mut().enumerate() {
            *word = self.key.get_word(index as u64).to_le_bytes();
        }
        remainder.copy_from_slice(
            &self.key.get_word(words.len() as u64).to_le_bytes()[..remainder.len()],
        );
    }

    /// Compares every byte.
    pub fn matches_bytes(self, bytes: &[u8]) -> bool {
        bytes.len() == self.length && self.matches_words(bytes, 0)
    }

    /// Compares the length, the first word and at least the last 8 bytes.
    pub fn matches_ends(self, bytes: &[u8]) -> bool {
        let last_index = self.length.saturating_sub(WORD_BYTES) / WORD_BYTES;
        bytes.len() == self.length
            && self.matches_words(&bytes[..self.length.min(WORD_BYTES)], 0)
            && self.matches_words(&bytes[last_index * WORD_BYTES..], last_index as u64)
    }

    fn matches_words(self, bytes: &[u8], first_index: u64) -> bool {
        let (words, remainder) = bytes.as_chunks::<WORD_BYTES>();
        let get_word = |index: usize| self.key.get_word(first_index + index as u64).to_le_bytes();
        words.iter().enumerate().all(|(index, word)| *word == get_word(index))
            && get_word(words.len()).starts_with(remainder)
    }
}
