//! The descriptors through which stored files are read.

use std::fs::File;
use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use moka::sync::Cache;
use pinrank_core::{FileId, Result};
use rustix::process::{Resource, getrlimit};

use super::convert_io_error;

/// A stored file that is open for reading. Its descriptors are shared, so use only positioned reads.
pub struct OpenFile {
    file: File,
    #[cfg(target_os = "linux")]
    direct_file: std::sync::OnceLock<Option<File>>,
}

impl OpenFile {
    /// Returns a descriptor with `O_DIRECT`, or `None` if it cannot be opened. The first call blocks.
    #[cfg(target_os = "linux")]
    pub fn get_direct_file(&self) -> Option<&File> {
        use std::os::fd::AsRawFd;
        use std::os::unix::fs::OpenOptionsExt;

        let reopen_file = || {
            // The file's own path may have been deleted, or may name a repaired copy.
            let path = format!("/proc/self/fd/{}", self.file.as_raw_fd());
            File::options().read(true).custom_flags(libc::O_DIRECT).open(path).ok()
        };
        self.direct_file.get_or_init(reopen_file).as_ref()
    }
}

impl From<File> for OpenFile {
    fn from(file: File) -> Self {
        Self {
            file,
            #[cfg(target_os = "linux")]
            direct_file: Default::default(),
        }
    }
}

impl Deref for OpenFile {
    type Target = File;

    fn deref(&self) -> &File {
        &self.file
    }
}

/// Recently used files. With two descriptors each, they stay within a quarter of the process's limit.
#[derive(Clone)]
pub(crate) struct OpenFiles(Cache<FileId, Arc<OpenFile>>);

impl OpenFiles {
    pub fn new() -> Self {
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let capacity = (descriptor_limit / 8).min(32_768);
        Self(Cache::builder().max_capacity(capacity).time_to_live(Duration::from_secs(300)).build())
    }

    pub fn get_file(&self, file_id: FileId) -> Option<Arc<OpenFile>> {
        self.0.get(&file_id)
    }

    pub fn open_file(&self, file_id: FileId, path: &Path) -> Result<Arc<OpenFile>> {
        let file = Arc::new(OpenFile::from(
            File::open(path).map_err(|error| convert_io_error(path, error))?,
        ));
        self.0.insert(file_id, file.clone());
        Ok(file)
    }

    /// Closes descriptors now, because an open descriptor keeps a deleted file's bytes on the disk.
    pub fn close_files(&self, file_ids: &[FileId]) {
        file_ids.iter().for_each(|file_id| self.0.invalidate(file_id));
        self.0.run_pending_tasks();
    }
}
