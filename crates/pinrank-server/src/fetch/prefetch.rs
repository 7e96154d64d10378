//! Queues all disk reads of a reply at once. Reading them in turn would leave the disk at depth 1.
//!
//! Adding a blob to a full page cache costs several times the CPU time of a direct read, and most
//! blobs of a large table are evicted before their next use. So only small blobs and those that
//! recur are read through the cache. See journal/fetch-disk-reads.md.

use std::fs::File;
use std::num::NonZero;

use bytes::Bytes;
use parking_lot::Mutex;
use pinrank_core::BlobHandle;
use rustix::fs::{Advice, fadvise};
use sysinfo::{MemoryRefreshKind, RefreshKind, System};

use super::buffers::{BUFFER_BYTES, BufferPool};
use super::cache_policy::CacheAdmission;
use super::direct::{ALIGNMENT, DirectRead, MAX_READ_COUNT, ReadQueue, is_cached};
use super::metrics;
use super::reply::Part;

/// Smaller blobs have too few pages to repay the fixed cost of a direct read.
const MIN_DIRECT_BYTES: u32 = 16 << 10;
/// The admission table has one entry for this much of the machine's memory.
const MEMORY_BYTES_PER_ENTRY: u64 = 64 << 10;

pub(super) struct Prefetcher {
    admission: CacheAdmission,
    /// Destroying a queue takes milliseconds. Each is used with a buffer, which bounds their number.
    idle_queues: Mutex<Vec<ReadQueue>>,
}

impl Prefetcher {
    pub fn new() -> Self {
        let refresh = RefreshKind::nothing().with_memory(MemoryRefreshKind::nothing().with_ram());
        let memory_bytes =
            System::new_with_specifics(refresh).map_or(0, |system| system.total_memory());
        let entry_count = memory_bytes / MEMORY_BYTES_PER_ENTRY;
        Self { admission: CacheAdmission::new(entry_count as usize), idle_queues: Mutex::default() }
    }

    /// Replaces some file parts with their bytes, and starts to cache the others. Errors are left to
    /// the later reads of those.
    pub fn prefetch_parts(&self, parts: &mut [Part], buffers: &BufferPool) {
        let (mut reads, mut part_indexes) = (Vec::new(), Vec::new());
        // The buffer's first aligned address is not known yet.
        let (mut used_bytes, capacity) = (0, BUFFER_BYTES - ALIGNMENT);
        for (index, part) in parts.iter().enumerate() {
            let Part::File(file, handle, _) = part else { continue };
            let (offset, length) = (u64::from(handle.offset), u64::from(handle.length));
            let is_cached =
                (handle.length >= MIN_DIRECT_BYTES).then(|| is_cached(file, offset, length).ok());
            let padding = handle.offset as usize % ALIGNMENT;
            let end = used_bytes + (padding + length as usize).next_multiple_of(ALIGNMENT);
            match is_cached.flatten() {
                Some(true) => {}
                Some(false)
                    if end <= capacity
                        && reads.len() < MAX_READ_COUNT
                        && !self.admission.record_miss((handle.pack, handle.offset))
                        && let Some(file) = file.get_direct_file() =>
                {
                    let offset = offset - padding as u64;
                    reads.push(DirectRead { file, offset, destination: used_bytes..end });
                    part_indexes.push(index);
                    used_bytes = end;
                }
                _ => start_caching(file, *handle),
            }
        }
        let mut contents = self.read_directly(&reads, buffers).unwrap_or_default().into_iter();
        for index in part_indexes {
            let part = &mut parts[index];
            let Part::File(file, handle, _) = part else { continue };
            let start = handle.offset as usize % ALIGNMENT;
            let end = start + handle.length as usize;
            match contents.next().filter(|bytes| bytes.len() >= end) {
                Some(bytes) => {
                    metrics::DIRECT_READ_BYTES.inc_by(handle.length.into());
                    *part = Part::Memory(bytes.slice(start..end));
                }
                None => start_caching(file, *handle),
            }
        }
    }

    /// Returns the bytes that each read delivered, or `None` if there is no buffer or queue.
    fn read_directly(&self, reads: &[DirectRead], buffers: &BufferPool) -> Option<Vec<Bytes>> {
        reads.first()?;
        let mut buffer = buffers.acquire_buffer()?;
        let idle_queue = self.idle_queues.lock().pop();
        let mut queue = idle_queue.or_else(|| ReadQueue::create().ok())?;
        let start = buffer.bytes.as_ptr().align_offset(ALIGNMENT);
        let byte_counts = queue.read_ranges(reads, &mut buffer.bytes[start..]);
        self.idle_queues.lock().push(queue);
        let bytes = Bytes::from_owner(buffer).slice(start..);
        let slice_bytes = |(read, byte_count): (&DirectRead, usize)| {
            bytes.slice(read.destination.start..read.destination.start + byte_count)
        };
        Some(reads.iter().zip(byte_counts).map(slice_bytes).collect())
    }
}

fn start_caching(file: &File, handle: BlobHandle) {
    // No length would mean the rest of the file.
    if let length @ Some(_) = NonZero::new(handle.length.into()) {
        let _ = fadvise(file, handle.offset.into(), length, Advice::WillNeed);
    }
}
