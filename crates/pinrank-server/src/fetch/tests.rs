//! Tests of how a reply's bytes are read.

use std::io::Write;
use std::sync::Arc;

use pinrank_core::BlobHandle;
use pinrank_storage::OpenFile;

use super::buffers::{Buffer, BufferPool};
use super::reply::{Part, Reply, UnreadableBlob};

struct Pack {
    file: Arc<OpenFile>,
    bytes: Vec<u8>,
}

impl Pack {
    /// The pack is beside the test's executable, because the temporary directory may be a tmpfs.
    fn create(length: usize) -> Self {
        let executable = std::env::current_exe().unwrap();
        let mut file = tempfile::tempfile_in(executable.parent().unwrap()).unwrap();
        let mut bytes = vec![0; length];
        rand::fill(&mut bytes[..]);
        file.write_all(&bytes).unwrap();
        file.sync_all().unwrap();
        Self { file: Arc::new(file.into()), bytes }
    }

    fn create_part(&self, (offset, length): (u32, u32)) -> Part {
        let handle = BlobHandle { offset, length, ..BlobHandle::EMPTY };
        Part::File(self.file.clone(), handle, handle)
    }

    fn get_bytes(&self, (offset, length): (u32, u32)) -> &[u8] {
        &self.bytes[offset as usize..][..length as usize]
    }
}

/// Reads `reply` as a sender does, with copies of `buffer_bytes` and writes of `write_bytes`.
fn read_reply(
    mut reply: Reply,
    buffer_bytes: usize,
    write_bytes: usize,
) -> std::io::Result<Vec<u8>> {
    let mut output = Vec::new();
    while reply.count_unsent_bytes() > 0 {
        if reply.list_leading_slices().is_empty() {
            reply.copy_file_parts(Buffer::allocate_unpooled(buffer_bytes))?;
        }
        let mut packet = vec![0; write_bytes];
        let byte_count = (&mut packet[..]).write_vectored(&reply.list_leading_slices())?;
        output.extend(&packet[..byte_count]);
        reply.advance(byte_count);
    }
    Ok(output)
}

#[test]
fn parts_keep_their_order_with_any_buffer_and_write_size() {
    let pack = Pack::create(100);
    let ranges = [(3, 9), (50, 0), (20, 7), (0, 1), (90, 10), (40, 25), (8, 8)];
    let expected = ranges.map(|range| pack.get_bytes(range)).concat();
    for memory_mask in 0..1 << ranges.len() {
        for (buffer_bytes, write_bytes) in [(1, 100), (9, 4), (16, 16), (100, 7)] {
            let parts =
                ranges.iter().enumerate().map(|(index, &range)| match memory_mask >> index & 1 {
                    0 => pack.create_part(range),
                    _ => Part::Memory(pack.get_bytes(range).to_vec().into()),
                });
            assert_eq!(read_reply(Reply::new(parts), buffer_bytes, write_bytes).unwrap(), expected);
        }
    }
}

#[test]
fn buffer_is_reused_only_after_its_last_slice_is_dropped() {
    let pool = BufferPool::default();
    let mut buffers = Vec::from_iter(std::iter::from_fn(|| pool.acquire_buffer()));
    let slice = bytes::Bytes::from_owner(buffers.pop().unwrap()).slice(..10);
    let address = slice.as_ptr();
    assert!(pool.acquire_buffer().is_none());
    drop(slice);
    assert_eq!(pool.acquire_buffer().unwrap().bytes.as_ptr(), address);
}

#[cfg(target_os = "linux")]
mod direct_reads {
    use rustix::fs::{Advice, fadvise};

    use super::super::cache_policy::ADMISSION_MISS_COUNT;
    use super::super::direct::{ReadQueue, is_cached};
    use super::super::prefetch::Prefetcher;
    use super::*;

    /// Returns an uncached pack, and whether this system can read it directly.
    fn create_uncached_pack(length: usize) -> (Pack, bool) {
        let pack = Pack::create(length);
        fadvise(&**pack.file, 0, None, Advice::DontNeed).unwrap();
        let is_supported = is_cached(&pack.file, 0, 1).is_ok_and(|is_cached| !is_cached)
            && pack.file.get_direct_file().is_some()
            && ReadQueue::create().is_ok();
        (pack, is_supported)
    }

    /// Checks the bytes of `ranges`, and returns which of them were read directly.
    fn read_ranges(
        prefetcher: &Prefetcher,
        pool: &BufferPool,
        pack: &Pack,
        ranges: &[(u32, u32)],
    ) -> Vec<bool> {
        let mut parts = Vec::from_iter(ranges.iter().map(|&range| pack.create_part(range)));
        prefetcher.prefetch_parts(&mut parts, pool);
        let direct_flags = parts.iter().map(|part| matches!(part, Part::Memory(_))).collect();
        let expected = Vec::from_iter(ranges.iter().map(|&range| pack.get_bytes(range))).concat();
        assert!(read_reply(Reply::new(parts.into_iter()), 1 << 20, 1 << 20).unwrap() == expected);
        direct_flags
    }

    #[test]
    fn unaligned_blobs_are_read_directly_if_they_are_large_and_fit_the_buffer() {
        let (pack, is_direct) = create_uncached_pack(5_000_001);
        let ranges = [
            (1, 65_536),
            (4_900_000, 100_001),
            (200_000, 100),
            (409_600, 16_384),
            (1_000_000, 3_000_000),
            (500_095, 20_000),
        ];
        assert_eq!(
            read_ranges(&Prefetcher::new(), &BufferPool::default(), &pack, &ranges),
            [is_direct, is_direct, false, is_direct, false, is_direct]
        );
    }

    #[test]
    fn only_a_blob_that_recurs_enters_the_page_cache() {
        let (pack, is_direct) = create_uncached_pack(100_000);
        let (prefetcher, pool) = (Prefetcher::new(), BufferPool::default());
        for miss_count in 1..ADMISSION_MISS_COUNT + 3 {
            let expected = is_direct && miss_count < ADMISSION_MISS_COUNT;
            assert_eq!(read_ranges(&prefetcher, &pool, &pack, &[(7, 70_000)]), [expected]);
        }
    }

    #[test]
    fn blobs_are_read_through_the_cache_while_slow_receivers_hold_all_buffers() {
        let (pack, pool) = (create_uncached_pack(100_000).0, BufferPool::default());
        let _buffers = Vec::from_iter(std::iter::from_fn(|| pool.acquire_buffer()));
        assert_eq!(read_ranges(&Prefetcher::new(), &pool, &pack, &[(7, 70_000)]), [false]);
    }

    #[test]
    fn short_direct_read_sends_no_earlier_contents_of_the_buffer() {
        let (pack, _) = create_uncached_pack(100_000);
        let mut parts = [pack.create_part((50_000, 50_001))];
        Prefetcher::new().prefetch_parts(&mut parts, &BufferPool::default());
        let error = read_reply(Reply::new(parts.into_iter()), 1 << 20, 1 << 20).unwrap_err();
        assert!(error.downcast::<UnreadableBlob>().is_ok());
    }
}
