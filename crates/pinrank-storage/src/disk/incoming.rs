//! A file that is being written. It becomes visible only when it is verified and durable.

use std::sync::Arc;

use crc_fast::Digest;
use pinrank_core::{Error, FileRef, Result};
use tempfile::NamedTempFile;

use super::inventory::PARTIAL_SUFFIX;
use super::{
    Disk, Space, WritePurpose, create_digest, create_directory, sync_directory, write_chunks,
};

/// Space that is promised to one file until it is complete or abandoned.
struct Reservation {
    disk: Arc<Disk>,
    length: u64,
}

impl Reservation {
    fn acquire(disk: &Arc<Disk>, length: u64, purpose: WritePurpose) -> Result<Self> {
        let file_system = Space::measure(&disk.data_directory)?;
        let mut inventory = disk.inventory.lock();
        disk.limit_space(file_system, &inventory).check_write(
            length,
            purpose,
            disk.reserved_bytes,
        )?;
        inventory.incoming_bytes += length;
        Ok(Self { disk: disk.clone(), length })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.disk.inventory.lock().incoming_bytes -= self.length;
    }
}

/// Dropping it deletes the partial file. All methods block.
pub(crate) struct IncomingFile {
    file: FileRef,
    partial_file: NamedTempFile,
    written_bytes: u64,
    digest: Digest,
    reservation: Reservation,
}

impl IncomingFile {
    /// Fails with `OVERLOADED` if `file` does not fit.
    pub fn create(disk: &Arc<Disk>, file: FileRef, purpose: WritePurpose) -> Result<Self> {
        let reservation = Reservation::acquire(disk, file.length, purpose)?;
        if !disk.directory.exists() {
            create_directory(&disk.directory).map_err(|error| disk.convert_error(error))?;
        }
        let partial_file = NamedTempFile::with_suffix_in(PARTIAL_SUFFIX, &disk.directory)
            .map_err(|error| disk.convert_error(error))?;
        Ok(Self { file, partial_file, written_bytes: 0, digest: create_digest(), reservation })
    }

    pub fn append_buffers(&mut self, buffers: &[impl AsRef<[u8]>]) -> Result<()> {
        write_chunks(self.partial_file.as_file(), self.written_bytes, buffers)
            .map_err(|error| self.reservation.disk.convert_error(error))?;
        for buffer in buffers.iter().map(AsRef::as_ref) {
            self.digest.update(buffer);
            self.written_bytes += buffer.len() as u64;
        }
        Ok(())
    }

    /// Verifies the file, makes it durable and adds it to the disk, replacing a damaged copy.
    pub fn publish_file(self) -> Result<()> {
        let (file, disk) = (self.file, &self.reservation.disk);
        if (self.written_bytes, self.digest.finalize()) != (file.length, file.checksum.into()) {
            return Err(Error::data_corrupted(format!("file {} arrived corrupted", file.id)));
        }
        self.partial_file.as_file().sync_all().map_err(|error| disk.convert_error(error))?;
        let _guard = disk.lock_file(file.id);
        if disk.has_tombstone(file.id) {
            return Err(Error::conflict(format!("file {} was deleted during its write", file.id)));
        }
        self.partial_file
            .persist(disk.get_path(&file))
            .map_err(|error| disk.convert_error(error.error))?;
        let outcome = sync_directory(&disk.directory);
        // A file that may not be durable counts as missing, but a tombstone must still find it.
        disk.inventory.lock().insert_file(file, outcome.is_err());
        disk.open_files.close_files(&[file.id]);
        outcome.map_err(|error| disk.convert_error(error))
    }
}
