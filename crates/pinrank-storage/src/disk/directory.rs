//! Detects that a path no longer leads to the directory that this process opened.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use pinrank_core::{Error, Result};
use rustix::fs::{AtFlags, unlinkat};
use rustix::io::Errno;

use super::convert_io_error;

/// The descriptor keeps the directory's inode number from being reused. All methods block.
pub(crate) struct OpenDirectory {
    pub path: PathBuf,
    file: File,
    is_replaced: AtomicBool,
}

impl OpenDirectory {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::open(path).map_err(|error| convert_io_error(path, error))?;
        Ok(Self { path: path.to_owned(), file, is_replaced: AtomicBool::new(false) })
    }

    /// Fails if `path` has ever been seen to lead elsewhere. A remount does not end that, because
    /// the lists of files in memory may have followed the other directory.
    pub fn verify_path(&self) -> Result<()> {
        let convert_error = |error| convert_io_error(&self.path, error);
        let expected = self.file.metadata().map_err(convert_error)?;
        let is_replaced = match self.path.metadata() {
            Ok(actual) => (actual.dev(), actual.ino()) != (expected.dev(), expected.ino()),
            Err(error) if error.kind() == ErrorKind::NotFound => true,
            Err(error) => return Err(convert_error(error)),
        };
        if self.is_replaced.fetch_or(is_replaced, Ordering::SeqCst) || is_replaced {
            return Err(Error::unavailable(format!(
                "{} was unmounted, removed or replaced while this node ran; restart the node",
                self.path.display()
            )));
        }
        Ok(())
    }

    /// Unlinks the entry with the file name of `path`, if it exists.
    pub fn remove_entry(&self, path: &Path) -> io::Result<()> {
        match unlinkat(&self.file, path.file_name().unwrap_or_default(), AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    /// Makes creations, renames and deletions durable.
    pub fn sync_entries(&self) -> io::Result<()> {
        self.file.sync_all()
    }
}
