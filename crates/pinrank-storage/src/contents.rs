//! The contents of a new file, as buffers that are written without being concatenated.

use std::io::IoSlice;
use std::ops::Range;

use bytes::Bytes;
pub use object_store::{PutPayload as FileContents, PutPayloadMut as FileContentsBuilder};

use crate::disk::CHUNK_BYTES;

/// Regroups `buffers` into chunks of [`CHUNK_BYTES`], of which only the last may be shorter.
pub(crate) fn split_chunks(buffers: &[impl AsRef<[u8]>]) -> Vec<Vec<IoSlice<'_>>> {
    group_slices(buffers, |buffer, range| IoSlice::new(&buffer.as_ref()[range]))
}

/// Like [`split_chunks`], with slices that can move to another thread.
pub(crate) fn split_shared_chunks(contents: &FileContents) -> Vec<Vec<Bytes>> {
    group_slices(contents.as_ref(), Bytes::slice)
}

fn group_slices<'a, B: AsRef<[u8]>, S>(
    buffers: &'a [B],
    create_slice: impl Fn(&'a B, Range<usize>) -> S,
) -> Vec<Vec<S>> {
    let (mut chunks, mut offset) = (Vec::new(), 0);
    for buffer in buffers {
        let mut remainder = 0..buffer.as_ref().len();
        while !remainder.is_empty() {
            let (start, chunk_index) = (remainder.start, offset / CHUNK_BYTES);
            let length = remainder.len().min(CHUNK_BYTES - offset % CHUNK_BYTES);
            chunks.resize_with(chunk_index + 1, Vec::new);
            chunks[chunk_index].push(create_slice(buffer, start..start + length));
            remainder.start += length;
            offset += length;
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
