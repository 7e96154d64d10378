//! A file that is being written. It becomes visible only when it is verified and durable.

use std::io::{self, IoSlice};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crc_fast::Digest;
use pinrank_core::{Error, FileRef, Result};
use tempfile::NamedTempFile;

use super::direct::DirectWriter;
use super::inventory::PARTIAL_SUFFIX;
use super::{
    CHUNK_BYTES, Disk, OpenDirectory, Space, WritePurpose, create_digest, create_directory,
    write_chunks,
};
use crate::contents::split_chunks;

/// Space that is promised to one file until it is complete or abandoned.
struct Reservation {
    disk: Arc<Disk>,
    length: u64,
    partial_path: Option<PathBuf>,
}

impl Reservation {
    fn acquire(disk: &Arc<Disk>, file: FileRef, purpose: WritePurpose) -> Result<Self> {
        let file_system = Space::measure(&disk.data_directory.path)?;
        let (mut inventory, length) = (disk.inventory.lock(), file.length);
        let space = disk.limit_space(file_system, &inventory);
        let count_purge_bytes = |added_bytes| match purpose.is_outside_reserve(length) {
            true => disk.count_purge_bytes(space, &inventory, added_bytes),
            false => 0,
        };
        let sum_bytes = || {
            let upload_bytes = inventory.sum_upload_bytes(file.id.upload_id());
            upload_bytes + inventory.incoming_bytes + length + count_purge_bytes(length)
                - count_purge_bytes(0)
        };
        space
            .subtract_bytes(count_purge_bytes(length))
            .check_write(length, purpose, disk.reserved_bytes)
            .inspect_err(|_| disk.last_refusal.record_upload(purpose, sum_bytes))?;
        inventory.incoming_bytes += length;
        Ok(Self { disk: disk.clone(), length, partial_path: None })
    }

    /// Makes the empty file at `path` visible to deletions and reconciliations, unless one of them
    /// has shown that `file` must not be written.
    fn register_file(&mut self, path: &Path, file: FileRef, purpose: WritePurpose) -> Result<()> {
        let (mut inventory, upload_id) = (self.disk.inventory.lock(), file.id.upload_id());
        if matches!(purpose, WritePurpose::Upload(_)) && inventory.uploads.is_closed(upload_id) {
            return Err(Error::conflict(format!("upload {upload_id} is closed")));
        }
        inventory.partial_files.insert(path.to_owned(), file);
        self.partial_path = Some(path.to_owned());
        check_not_deleted(&self.disk, file)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        // A partial file that could not be unlinked stays registered.
        let path = self.partial_path.take().filter(|path| matches!(path.try_exists(), Ok(false)));
        let mut inventory = self.disk.inventory.lock();
        inventory.incoming_bytes -= self.length;
        if let Some(path) = path {
            inventory.partial_files.remove(&path);
        }
    }
}

/// Dropping it deletes the partial file. All methods block.
pub(crate) struct IncomingFile {
    file: FileRef,
    partial_file: NamedTempFile,
    direct_writer: Option<DirectWriter>,
    written_bytes: u64,
    digest: Digest,
    /// Dropped after `partial_file`.
    reservation: Reservation,
}

impl IncomingFile {
    /// Fails with `OVERLOADED` if `file` does not fit.
    pub fn create(disk: &Arc<Disk>, file: FileRef, purpose: WritePurpose) -> Result<Self> {
        disk.verify_directory()?;
        let mut reservation = Reservation::acquire(disk, file, purpose)?;
        if disk.open_directory.get().is_none() {
            create_directory(&disk.directory).map_err(|error| disk.convert_error(error))?;
            let directory = OpenDirectory::open(&disk.directory)?;
            disk.open_directory.get_or_init(|| directory);
        }
        let partial_file = NamedTempFile::with_suffix_in(PARTIAL_SUFFIX, &disk.directory)
            .map_err(|error| disk.convert_error(error))?;
        reservation.register_file(partial_file.path(), file, purpose)?;
        // A cache fill is about to be read.
        let is_direct = file.length >= CHUNK_BYTES as u64
            && !matches!(purpose, WritePurpose::Cache)
            && disk.inventory.lock().stored_bytes > disk.max_cached_bytes;
        let direct_writer = is_direct.then(|| DirectWriter::open(partial_file.path())).flatten();
        let digest = create_digest();
        Ok(Self { file, partial_file, direct_writer, written_bytes: 0, digest, reservation })
    }

    pub fn append_buffers(&mut self, buffers: &[impl AsRef<[u8]>]) -> Result<()> {
        for chunk in split_chunks(buffers) {
            self.write_chunk(&chunk).map_err(|error| self.reservation.disk.convert_error(error))?;
            for slice in &chunk {
                self.digest.update(slice);
                self.written_bytes += slice.len() as u64;
            }
        }
        Ok(())
    }

    /// After a failed direct write, such as that of an unaligned last chunk, the chunk and the rest
    /// of the file go through the page cache. That write reports an error of the disk.
    fn write_chunk(&mut self, chunk: &[IoSlice]) -> io::Result<()> {
        let offset = self.written_bytes;
        self.direct_writer.take_if(|writer| writer.write_chunk(offset, chunk).is_err());
        if self.direct_writer.is_some() {
            return Ok(());
        }
        let slices = Vec::from_iter(chunk.iter().map(|slice| &**slice));
        write_chunks(self.partial_file.as_file(), offset, &slices)
    }

    /// Verifies the file, makes it durable and adds it to the disk, replacing a damaged copy.
    pub fn publish_file(self) -> Result<()> {
        let (file, disk) = (self.file, &self.reservation.disk);
        if (self.written_bytes, self.digest.finalize()) != (file.length, file.checksum.into()) {
            return Err(Error::data_corrupted(format!("file {} arrived corrupted", file.id)));
        }
        self.partial_file.as_file().sync_all().map_err(|error| disk.convert_error(error))?;
        let _guard = disk.lock_file(file.id);
        check_not_deleted(disk, file)?;
        self.partial_file
            .persist(disk.get_path(&file))
            .map_err(|error| disk.convert_error(error.error))?;
        let outcome =
            disk.get_directory().sync_entries().map_err(|error| disk.convert_error(error));
        let outcome = outcome.and_then(|()| disk.verify_directory());
        // A file that may not be durable counts as missing, but a tombstone must still find it.
        disk.inventory.lock().insert_file(file, outcome.is_err());
        disk.open_files.close_files(&[file.id]);
        outcome
    }
}

fn check_not_deleted(disk: &Disk, file: FileRef) -> Result<()> {
    if disk.has_tombstone(file.id) {
        return Err(Error::conflict(format!("file {} was deleted during its write", file.id)));
    }
    Ok(())
}
