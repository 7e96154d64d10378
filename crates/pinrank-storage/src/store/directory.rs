//! Writes and in-place reads of a directory store.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use pinrank_core::{Error, FileId, Result};

use super::FILES_PREFIX;
use super::identity::IDENTITY_PATH;
use crate::disk::{
    OpenFile, OpenFiles, ReadThreads, Space, ThreadLimit, WritePurpose, convert_io_error,
    create_directory, probe_writes, sync_directory, write_chunks,
};
use crate::{FileContents, UploadKind};

pub(crate) struct StoreDirectory {
    path: PathBuf,
    identity_path: PathBuf,
    /// The content of the identity file, once it is known to be the cluster's.
    identity: OnceLock<Vec<u8>>,
    reserved_bytes: u64,
    pub open_files: OpenFiles,
    pub read_threads: ReadThreads,
    write_threads: ThreadLimit<128>,
}

impl StoreDirectory {
    /// Creates nothing in `root`, which may be a bare mount point.
    pub fn open(root: &Path, reserved_bytes: u64) -> Result<Self> {
        if !root.exists() {
            create_directory(root).map_err(|error| convert_io_error(root, error))?;
        }
        Ok(Self {
            path: root.join(FILES_PREFIX),
            identity_path: root.join(IDENTITY_PATH),
            identity: OnceLock::new(),
            reserved_bytes,
            open_files: OpenFiles::new(),
            read_threads: ThreadLimit::default(),
            write_threads: ThreadLimit::default(),
        })
    }

    /// Prepares a store whose identity the caller has verified for writes and deletions. Blocks.
    pub fn accept_identity(&self) -> Result<()> {
        let identity = std::fs::read(&self.identity_path);
        let identity = identity.map_err(|error| convert_io_error(&self.identity_path, error))?;
        self.identity.get_or_init(|| identity);
        create_directory(&self.path).map_err(|error| convert_io_error(&self.path, error))
    }

    /// Fails while the path does not lead to the cluster's store.
    pub async fn verify_mount(self: &Arc<Self>) -> Result<()> {
        let directory = self.clone();
        self.read_threads.run_blocking(move || directory.verify_identity()).await
    }

    /// Fails unless the store is mounted and takes writes.
    pub async fn probe_writes(self: &Arc<Self>) -> Result<()> {
        let directory = self.clone();
        let probe =
            move || directory.verify_identity().and_then(|()| probe_writes(&directory.path));
        self.write_threads.run_blocking(probe).await
    }

    /// Unlike the device and inode numbers, the identity file is the same after a remount.
    fn verify_identity(&self) -> Result<()> {
        let cause = match std::fs::read(&self.identity_path) {
            Ok(identity) if self.identity.get() == Some(&identity) => return Ok(()),
            Ok(_) => "it has changed".to_owned(),
            Err(error) => error.to_string(),
        };
        let path = self.identity_path.display();
        Err(Error::unavailable(format!("the store may be unmounted or replaced: {path}: {cause}")))
    }

    /// Writes under the final name, which nothing references before the commit. A crash thus leaves
    /// a listable orphan, whereas `object_store` would leave a staging file that its listing hides.
    pub async fn write_file(
        self: &Arc<Self>,
        file_id: FileId,
        contents: FileContents,
        kind: UploadKind,
    ) -> Result<()> {
        let directory = self.clone();
        self.write_threads
            .run_blocking(move || {
                directory.verify_identity()?;
                Space::measure(&directory.path)?.check_write(
                    contents.content_length() as u64,
                    WritePurpose::Upload(kind),
                    directory.reserved_bytes,
                )?;
                let path = directory.get_path(file_id);
                let outcome = File::create_new(&path).and_then(|file| {
                    write_chunks(&file, 0, contents.as_ref())?;
                    file.sync_all()?;
                    sync_directory(&directory.path)
                });
                outcome.map_err(|error| convert_io_error(&path, error))?;
                directory.verify_identity()
            })
            .await
    }

    pub async fn open_file(self: &Arc<Self>, file_id: FileId) -> Result<Arc<OpenFile>> {
        if let Some(file) = self.open_files.get_file(file_id) {
            return Ok(file);
        }
        let directory = self.clone();
        self.read_threads
            .run_blocking(move || {
                directory.open_files.open_file(file_id, &directory.get_path(file_id))
            })
            .await
    }

    /// Makes deletions durable.
    pub async fn sync_entries(&self) -> Result<()> {
        let path = self.path.clone();
        self.write_threads
            .run_blocking(move || {
                sync_directory(&path).map_err(|error| convert_io_error(&path, error))
            })
            .await
    }

    fn get_path(&self, file_id: FileId) -> PathBuf {
        self.path.join(file_id.to_string())
    }
}
