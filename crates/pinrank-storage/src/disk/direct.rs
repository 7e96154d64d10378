//! Writes whole chunks, and probes reads, past the page cache.
//!
//! A disk that holds much more than the machine's memory evicts most new files before they are read,
//! and caching them costs as much CPU time as receiving them. See journal/bulk-ingest.md.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind, IoSlice};
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::CHUNK_BYTES;

/// The alignment of a direct write's address, offset and length that common disks accept.
const ALIGNMENT: usize = 4096;
/// Files go through the cache until the disk holds this fraction of the machine's memory.
const CACHED_MEMORY_DIVISOR: u64 = 4;

/// Returns the stored bytes up to which a disk writes through the page cache.
pub(super) fn compute_max_cached_bytes() -> u64 {
    // SAFETY: the calls have no preconditions.
    let sizes =
        [libc::_SC_PHYS_PAGES, libc::_SC_PAGESIZE].map(|name| unsafe { libc::sysconf(name) });
    match sizes.map(u64::try_from) {
        [Ok(page_count), Ok(page_bytes)] => page_count * page_bytes / CACHED_MEMORY_DIVISOR,
        _ => u64::MAX,
    }
}

pub(super) struct DirectWriter {
    file: File,
    buffer: Vec<u8>,
}

impl DirectWriter {
    /// Returns `None` if the system or the file system has no direct I/O.
    pub fn open(path: &Path) -> Option<Self> {
        let file = open_direct_file(path, File::options().write(true))?;
        Some(Self { file, buffer: Vec::with_capacity(ALIGNMENT + CHUNK_BYTES) })
    }

    /// Writes at most [`CHUNK_BYTES`]. An unaligned `offset` or length may fail. The file still needs
    /// an fsync.
    pub fn write_chunk(&mut self, offset: u64, chunk: &[IoSlice]) -> io::Result<()> {
        let padding = self.buffer.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        self.buffer.resize(padding, 0);
        chunk.iter().for_each(|slice| self.buffer.extend_from_slice(slice));
        self.file.write_all_at(&self.buffer[padding..], offset)
    }
}

/// Reads the start of the file at `path`, from the device if the file system has direct I/O.
pub(super) fn read_first_block(path: &Path) -> io::Result<()> {
    let mut buffer = vec![0; 2 * ALIGNMENT];
    let padding = buffer.as_ptr().addr().wrapping_neg() % ALIGNMENT;
    let mut read_block =
        |file: File| file.read_at(&mut buffer[padding..][..ALIGNMENT], 0).map(drop);
    match open_direct_file(path, File::options().read(true)).map(&mut read_block) {
        Some(Ok(())) => Ok(()),
        Some(Err(error)) if error.kind() != ErrorKind::InvalidInput => Err(error),
        _ => File::open(path).and_then(read_block),
    }
}

#[cfg(target_os = "linux")]
fn open_direct_file(path: &Path, options: &mut OpenOptions) -> Option<File> {
    use std::os::unix::fs::OpenOptionsExt;

    options.custom_flags(libc::O_DIRECT).open(path).ok()
}

#[cfg(not(target_os = "linux"))]
fn open_direct_file(_: &Path, _: &mut OpenOptions) -> Option<File> {
    None
}
