//! Writes and in-place reads of a directory store.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;

use pinrank_core::blocking::run_blocking;
use pinrank_core::{FileId, Result};

use crate::disk::{
    OpenFile, OpenFiles, Space, WritePurpose, convert_io_error, create_directory, sync_directory,
    write_chunks,
};
use crate::{FileContents, UploadKind};

pub(crate) struct StoreDirectory {
    path: PathBuf,
    reserved_bytes: u64,
    pub open_files: OpenFiles,
}

impl StoreDirectory {
    pub fn open(path: PathBuf, reserved_bytes: u64) -> Result<Self> {
        create_directory(&path).map_err(|error| convert_io_error(&path, error))?;
        Ok(Self { path, reserved_bytes, open_files: OpenFiles::new() })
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
        run_blocking(move || {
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
            outcome.map_err(|error| convert_io_error(&path, error))
        })
        .await
    }

    pub async fn open_file(self: &Arc<Self>, file_id: FileId) -> Result<Arc<OpenFile>> {
        if let Some(file) = self.open_files.get_file(file_id) {
            return Ok(file);
        }
        let directory = self.clone();
        run_blocking(move || directory.open_files.open_file(file_id, &directory.get_path(file_id)))
            .await
    }

    /// Makes deletions durable.
    pub async fn sync_entries(&self) -> Result<()> {
        let path = self.path.clone();
        run_blocking(move || sync_directory(&path).map_err(|error| convert_io_error(&path, error)))
            .await
    }

    fn get_path(&self, file_id: FileId) -> PathBuf {
        self.path.join(file_id.to_string())
    }
}
