//! The unsent bytes of a reply, in memory and in packs.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::{fmt, io};

use bytes::{Buf, Bytes};
use pinrank_core::BlobHandle;
use pinrank_storage::OpenFile;

use super::buffers::Buffer;

/// Copies are sent while they are still in a CPU cache.
const MAX_COPY_BYTES: usize = 1 << 20;

/// Bytes of a reply that have not been sent.
pub(super) enum Part {
    Memory(Bytes),
    /// The first handle's offset and length shrink to the unsent range. The second is the whole blob,
    /// to which the checksum applies.
    File(Arc<OpenFile>, BlobHandle, BlobHandle),
}

impl Part {
    pub fn length(&self) -> usize {
        match self {
            Self::Memory(bytes) => bytes.len(),
            Self::File(_, handle, _) => handle.length as usize,
        }
    }

    fn advance(&mut self, byte_count: usize) {
        match self {
            Self::Memory(bytes) => bytes.advance(byte_count),
            Self::File(_, handle, _) => {
                handle.offset += byte_count as u32;
                handle.length -= byte_count as u32;
            }
        }
    }
}

/// The cause of an I/O error that came from a pack, not from the connection.
#[derive(Debug)]
pub(super) struct UnreadableBlob {
    pub handle: BlobHandle,
    pub cause: io::Error,
}

impl fmt::Display for UnreadableBlob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let BlobHandle { pack, offset, .. } = self.handle;
        write!(formatter, "cannot read pack {pack} at offset {offset}: {}", self.cause)
    }
}

impl std::error::Error for UnreadableBlob {}

pub(super) struct Reply {
    /// None is empty.
    pub parts: VecDeque<Part>,
}

impl Reply {
    pub fn new(parts: impl Iterator<Item = Part>) -> Self {
        Self { parts: parts.filter(|part| part.length() > 0).collect() }
    }

    pub fn count_unsent_bytes(&self) -> usize {
        self.parts.iter().map(Part::length).sum()
    }

    pub fn has_file_part(&self) -> bool {
        self.parts.iter().any(|part| matches!(part, Part::File(..)))
    }

    /// Lists the parts before the first file part.
    pub fn list_leading_slices(&self) -> Vec<IoSlice<'_>> {
        let slices = self.parts.iter().map_while(|part| match part {
            Part::Memory(bytes) => Some(IoSlice::new(bytes)),
            Part::File(..) => None,
        });
        slices.collect()
    }

    /// Removes the first `byte_count` bytes.
    pub fn advance(&mut self, mut byte_count: usize) {
        while let Some(part) = self.parts.pop_front_if(|part| part.length() <= byte_count) {
            byte_count -= part.length();
        }
        self.parts.iter_mut().take(1).for_each(|part| part.advance(byte_count));
    }

    /// Replaces the first file parts with copies in `buffer`. Consecutive ones become one part.
    pub fn copy_file_parts(&mut self, mut buffer: Buffer) -> io::Result<()> {
        let capacity = MAX_COPY_BYTES.min(buffer.bytes.len());
        // The parts that were in memory already, each with the length of the copies before it.
        let (mut memory_parts, mut length) = (Vec::new(), 0);
        while let Some(part) = self.parts.front().filter(|_| length < capacity) {
            let &Part::File(ref file, unsent, handle) = part else {
                memory_parts.extend(self.parts.pop_front().map(|part| (length, part)));
                continue;
            };
            let byte_count = part.length().min(capacity - length);
            file.read_exact_at(&mut buffer.bytes[length..][..byte_count], unsent.offset.into())
                .map_err(|cause| io::Error::other(UnreadableBlob { handle, cause }))?;
            self.advance(byte_count);
            length += byte_count;
        }
        let mut copies = Bytes::from_owner(buffer).slice(..length);
        for (start, part) in memory_parts.into_iter().rev() {
            self.prepend_bytes(copies.split_off(start));
            self.parts.push_front(part);
        }
        self.prepend_bytes(copies);
        Ok(())
    }

    fn prepend_bytes(&mut self, bytes: Bytes) {
        if !bytes.is_empty() {
            self.parts.push_front(Part::Memory(bytes));
        }
    }
}
