//! The contents of a new file, as buffers that are written without being concatenated.

use std::io::IoSlice;

pub use object_store::{PutPayload as FileContents, PutPayloadMut as FileContentsBuilder};

use crate::disk::CHUNK_BYTES;

/// Regroups `buffers` into chunks of [`CHUNK_BYTES`], of which only the last may be shorter.
pub(crate) fn split_chunks(buffers: &[impl AsRef<[u8]>]) -> Vec<Vec<IoSlice<'_>>> {
    let (mut chunks, mut offset) = (Vec::new(), 0);
    for mut buffer in buffers.iter().map(AsRef::as_ref) {
        while !buffer.is_empty() {
            let slice;
            (slice, buffer) = buffer.split_at(buffer.len().min(CHUNK_BYTES - offset % CHUNK_BYTES));
            chunks.resize_with(offset / CHUNK_BYTES + 1, Vec::new);
            chunks[offset / CHUNK_BYTES].push(IoSlice::new(slice));
            offset += slice.len();
        }
    }
    chunks
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_have_equal_lengths_and_keep_the_bytes_in_order() {
        let lengths = [0, 8, CHUNK_BYTES - 8, 0, 5, 2 * CHUNK_BYTES, 7];
        let buffers = Vec::from_iter((0..).zip(lengths).map(|(byte, length)| vec![byte; length]));
        let chunks =
            Vec::from_iter(split_chunks(&buffers).iter().map(|slices| {
                Vec::from_iter(slices.iter().flat_map(|slice| slice.iter().copied()))
            }));
        let chunk_lengths = Vec::from_iter(chunks.iter().map(Vec::len));
        assert_eq!(chunk_lengths, [CHUNK_BYTES, CHUNK_BYTES, CHUNK_BYTES, 12]);
        assert!(chunks.concat() == buffers.concat());
    }
}
