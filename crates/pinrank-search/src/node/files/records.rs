//! Records that are verified one at a time, so that any of them can be read alone.

use std::cell::Cell;
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, Result, compute_checksum};

use super::cache_file::CacheFile;
use super::local_files::{FileKind, SegmentFiles};
use crate::metrics;

/// What a record adds to its contents.
pub(crate) const CHECKSUM_BYTES: usize = size_of::<u32>();
/// Adjacent records are read together within aligned ranges of this size.
const MAX_READ_BYTES: u64 = 1 << 20;

thread_local! {
    /// While the thread must not wait for a disk: whether a read has failed for that reason.
    static HAS_MISSED_CACHE: Cell<Option<bool>> = const { Cell::new(None) };
}

/// Runs `read`, which may use a [`RecordReader`], inline unless it `is_expensive` or needs a record
/// that the kernel has not cached. Then it runs on a blocking thread, from its start.
pub(crate) async fn run_record_reads<T: Send + 'static>(
    is_expensive: bool,
    read: impl Fn() -> Result<T> + Send + 'static,
) -> Result<T> {
    /// Lets the thread wait for disks again, also after a panic.
    struct InlineScope;
    impl Drop for InlineScope {
        fn drop(&mut self) {
            HAS_MISSED_CACHE.set(None);
        }
    }
    if !is_expensive {
        HAS_MISSED_CACHE.set(Some(false));
        let _scope = InlineScope;
        let result = read();
        if HAS_MISSED_CACHE.get() == Some(false) {
            return result;
        }
    }
    run_blocking(read).await
}

pub(crate) struct RecordReader {
    file: CacheFile,
    files: Arc<SegmentFiles>,
    /// `None` for a file without a name.
    kind: Option<FileKind>,
    is_damaged: AtomicBool,
}

impl RecordReader {
    /// Reads from `file`, which is one of `files`.
    pub fn new(file: CacheFile, files: Arc<SegmentFiles>, kind: Option<FileKind>) -> Self {
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(file.as_file(), 0, None, rustix::fs::Advice::Random);
        Self { file, files, kind, is_damaged: false.into() }
    }

    /// Returns whether a read has failed. The file is then deleted.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    /// Passes the verified record of each of `positions` to `visit`.
    pub fn read_records(
        &self,
        positions: &[u32],
        locate: impl Fn(u32) -> Range<u64>,
        mut visit: impl FnMut(&[u8]),
    ) -> Result<()> {
        let is_one_read = |&left: &u32, &right: &u32| {
            let get_chunk = |position| locate(position).start / MAX_READ_BYTES;
            left + 1 == right && get_chunk(left) == get_chunk(right)
        };
        let locate_run = |run: &[u32]| locate(run[0]).start..locate(run[run.len() - 1]).end;
        let (mut runs, mut buffer, mut has_prefetched) =
            (positions.chunk_by(is_one_read), Vec::new(), false);
        while let Some(run) = runs.next() {
            let range = locate_run(run);
            buffer.resize((range.end - range.start) as usize, 0);
            let (file, offset) = (self.file.as_file(), self.file.locate_range(range.clone()).start);
            if !has_prefetched && read_cached_bytes(file, &mut buffer, offset) {
                self.file.decrypt_bytes(&mut buffer, range.start);
            } else {
                if HAS_MISSED_CACHE.get().is_some() {
                    HAS_MISSED_CACHE.set(Some(true));
                    return Err(Error::unavailable("a record is not in the page cache"));
                }
                // From the first miss on, the disk serves all remaining reads in parallel.
                if !std::mem::replace(&mut has_prefetched, true) {
                    metrics::UNCACHED_READS.inc();
                    runs.clone().for_each(|run| {
                        prefetch_bytes(file, self.file.locate_range(locate_run(run)))
                    });
                }
                let read = self.file.read_exact_at(&mut buffer, range.start);
                read.map_err(|error| self.report_damage(error))?;
            }
            let mut rest = buffer.as_slice();
            for &position in run {
                let Range { start, end } = locate(position);
                let record =
                    rest.split_off(..(end - start) as usize).expect("records are adjacent");
                let (record, checksum) = record.split_at(record.len() - CHECKSUM_BYTES);
                if checksum != compute_record_checksum(&self.files, position, record) {
                    return Err(
                        self.report_damage(format_args!("row {position} has a wrong checksum"))
                    );
                }
                visit(record);
            }
        }
        Ok(())
    }

    fn report_damage(&self, cause: impl std::fmt::Display) -> Error {
        let id = self.files.id;
        let error =
            Error::unavailable(format!("the local file of segment {id} is damaged: {cause}"));
        if !self.is_damaged.swap(true, Ordering::Relaxed)
            && let Some(kind) = self.kind
        {
            self.files.discard_file(kind, &error);
        }
        error
    }
}

pub(crate) fn write_record(
    writer: &mut dyn Write,
    files: &SegmentFiles,
    position: u32,
    record: &[u8],
) -> Result<()> {
    let checksum = compute_record_checksum(files, position, record);
    writer.write_all(record).and_then(|()| writer.write_all(&checksum)).map_err(Error::unavailable)
}

/// Covers the segment and the position too, so that a misplaced block is detected.
fn compute_record_checksum(files: &SegmentFiles, position: u32, record: &[u8]) -> [u8; 4] {
    let words = files.id.0.as_chunks().0.iter().map(|&bytes| u32::from_le_bytes(bytes));
    words
        .fold(compute_checksum(record) ^ position, |sum, word| sum.rotate_left(7) ^ word)
        .to_le_bytes()
}

/// Fills `buffer` if the kernel has all of it cached.
#[cfg(target_os = "linux")]
fn read_cached_bytes(file: &File, buffer: &mut [u8], offset: u64) -> bool {
    let (length, flags) = (buffer.len(), rustix::io::ReadWriteFlags::NOWAIT);
    rustix::io::preadv2(file, &mut [std::io::IoSliceMut::new(buffer)], offset, flags) == Ok(length)
}

#[cfg(target_os = "linux")]
fn prefetch_bytes(file: &File, range: Range<u64>) {
    let length = std::num::NonZeroU64::new(range.end - range.start);
    let _ = rustix::fs::fadvise(file, range.start, length, rustix::fs::Advice::WillNeed);
}

#[cfg(not(target_os = "linux"))]
fn read_cached_bytes(_file: &File, _buffer: &mut [u8], _offset: u64) -> bool {
    false
}

#[cfg(not(target_os = "linux"))]
fn prefetch_bytes(_file: &File, _range: Range<u64>) {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::files::local_files::tests::open_files;

    #[tokio::test]
    async fn only_a_blocking_thread_reads_what_is_not_cached() {
        let directory = tempfile::TempDir::new().unwrap();
        let (_local_files, files) = open_files(&directory);
        let reader = RecordReader::new(files.create_unnamed_file(0).unwrap(), files, None);
        let get_thread_id = || std::thread::current().id();
        let inline_id = run_record_reads(false, move || Ok(get_thread_id())).await;
        assert_eq!(inline_id, Ok(get_thread_id()));

        // No cache has a record beyond the end of the file.
        let read = move || {
            assert!(reader.read_records(&[0], |_| 0..8, |_| ()).is_err());
            Ok((get_thread_id(), reader.is_damaged()))
        };
        let (thread_id, is_damaged) = run_record_reads(false, read).await.unwrap();
        assert!(thread_id != get_thread_id() && is_damaged);
    }
}
