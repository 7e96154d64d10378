//! Blocking file system primitives, shared by workers' disks and directory stores.

use std::fs::File;
use std::io::{self, ErrorKind, IoSlice};
use std::path::Path;

use pinrank_core::{Error, Result};
use rustix::io::{pwritev, retry_on_intr};
use serde::{Deserialize, Serialize};

use crate::contents::split_chunks;
use crate::protocol::SMALL_FILE_BYTES;

/// The unit in which files are received, written and verified.
pub(crate) const CHUNK_BYTES: usize = 1 << 20;

/// Converts a failed operation on `path`. A full disk is `OVERLOADED`.
pub(crate) fn convert_io_error(path: &Path, error: io::Error) -> Error {
    let message = format!("{}: {error}", path.display());
    match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Error::overloaded(message),
        _ => Error::unavailable(message),
    }
}

/// Makes the creations, renames and deletions in `directory` durable.
pub(crate) fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Creates `directory` and its missing ancestors durably.
pub(crate) fn create_directory(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing_count = directory.ancestors().take_while(|path| !path.exists()).count();
    std::fs::create_dir_all(&directory)?;
    // An existing directory may come from a process that was killed before its own fsync.
    directory.ancestors().take(missing_count.max(1) + 1).try_for_each(sync_directory)
}

/// Writes and syncs a file in `directory` that has no name, so that nothing remains of it.
pub(crate) fn probe_writes(directory: &Path) -> Result<()> {
    let write_file = |file: File| write_chunks(&file, 0, &[[0]]).and_then(|()| file.sync_all());
    let outcome = tempfile::tempfile_in(directory).and_then(write_file);
    outcome.map_err(|error| convert_io_error(directory, error))
}

/// Writes `buffers` at `offset`. Writeback of each full chunk starts at once, so that the disk works
/// during the transfer, and so that the fsync of a small file finds few dirty pages ahead of it.
pub(crate) fn write_chunks(
    file: &File,
    mut offset: u64,
    buffers: &[impl AsRef<[u8]>],
) -> io::Result<()> {
    for mut chunk in split_chunks(buffers) {
        let (chunk_offset, mut slices) = (offset, chunk.as_mut_slice());
        while !slices.is_empty() {
            let byte_count = retry_on_intr(|| pwritev(file, slices, offset))?;
            if byte_count == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
            IoSlice::advance_slices(&mut slices, byte_count);
            offset += byte_count as u64;
        }
        if offset - chunk_offset == CHUNK_BYTES as u64 {
            #[cfg(target_os = "linux")]
            start_writeback(file, chunk_offset);
        }
    }
    Ok(())
}

/// Ignores errors, because the final fsync reports them.
#[cfg(target_os = "linux")]
fn start_writeback(file: &File, chunk_offset: u64) {
    let (descriptor, flags) = (std::os::fd::AsRawFd::as_raw_fd(file), libc::SYNC_FILE_RANGE_WRITE);
    // SAFETY: the descriptor is open and the call accesses no memory of this process.
    unsafe { libc::sync_file_range(descriptor, chunk_offset as _, CHUNK_BYTES as _, flags) };
}

/// The space of a file system, or of a quota within it.
#[derive(Clone, Copy)]
pub(crate) struct Space {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

/// What an upload stores, which decides how much of a disk's reserve it may use.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum UploadKind {
    /// New rows. They never use the reserve.
    Insert,
    /// Copies of stored rows. Small files, such as those of a takedown, may use five eighths of
    /// the reserve: more than repair, which could otherwise leave them no space.
    Rewrite,
    /// The copies of a purge, which must precede the deletion of their sources. Large files may use
    /// half of the reserve, and small ones as much as those of a rewrite.
    Purge,
    /// Log entries, checkpoints and lists of garbage, which deletion and collection need in order
    /// to free space. They may use three quarters of the reserve.
    Metadata,
}

/// The purpose of a write, which decides how much of the reserved space it may use.
#[derive(Clone, Copy)]
pub(crate) enum WritePurpose {
    Upload(UploadKind),
    Repair,
    Cache,
}

impl WritePurpose {
    /// Returns whether a replica of `length` bytes may use none of the reserve.
    pub fn is_outside_reserve(self, length: u64) -> bool {
        matches!(self, Self::Upload(UploadKind::Insert))
            || matches!(self, Self::Upload(UploadKind::Rewrite)) && length > SMALL_FILE_BYTES
    }
}

impl Space {
    /// Measures the file system of `path`.
    pub fn measure(path: &Path) -> Result<Self> {
        let statistics =
            rustix::fs::statvfs(path).map_err(|error| convert_io_error(path, error.into()))?;
        Ok(Self {
            total_bytes: statistics.f_blocks * statistics.f_frsize,
            free_bytes: statistics.f_bavail * statistics.f_frsize,
        })
    }

    /// Returns the configured `reserved_bytes`, capped so that small disks stay usable.
    pub fn cap_reserve(self, reserved_bytes: u64) -> u64 {
        reserved_bytes.min(self.total_bytes / 10)
    }

    pub fn subtract_bytes(self, byte_count: u64) -> Self {
        Self { free_bytes: self.free_bytes.saturating_sub(byte_count), ..self }
    }

    /// Fails with `OVERLOADED` unless a file of `length` bytes may be written. No file may use the
    /// last quarter of the reserve, which is left for a catalog, logs and the node's identity.
    pub fn check_write(
        self,
        length: u64,
        purpose: WritePurpose,
        reserved_bytes: u64,
    ) -> Result<()> {
        let excluded_eighths = match purpose {
            WritePurpose::Upload(UploadKind::Metadata) => 2,
            WritePurpose::Upload(UploadKind::Rewrite | UploadKind::Purge)
                if length <= SMALL_FILE_BYTES =>
            {
                3
            }
            WritePurpose::Upload(UploadKind::Purge) | WritePurpose::Repair => 4,
            WritePurpose::Upload(_) | WritePurpose::Cache => 8,
        };
        let reserved_bytes = self.cap_reserve(reserved_bytes) * excluded_eighths / 8;
        if length.saturating_add(reserved_bytes) > self.free_bytes {
            return Err(Error::overloaded(format!(
                "the disk is full: a file of {length} bytes does not fit in {} free bytes \
                 with a reserve of {reserved_bytes}",
                self.free_bytes
            )));
        }
        Ok(())
    }
}
