//! Records that are verified one at a time, so that any of them can be read alone.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pinrank_core::{Error, Result, compute_checksum};

use super::local_files::{FileKind, SegmentFiles};

/// What a record adds to its contents.
pub(super) const CHECKSUM_BYTES: usize = size_of::<u32>();
/// Adjacent records are read together within aligned ranges of this size.
const MAX_READ_BYTES: u64 = 1 << 20;

pub(super) struct RecordReader {
    file: File,
    files: Arc<SegmentFiles>,
    /// `None` for a file without a name.
    kind: Option<FileKind>,
    is_damaged: AtomicBool,
}

impl RecordReader {
    /// Reads from `file`, which is one of `files`.
    pub fn new(file: File, files: Arc<SegmentFiles>, kind: Option<FileKind>) -> Self {
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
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
            if has_prefetched || !read_cached_bytes(&self.file, &mut buffer, range.start) {
                // From the first miss on, the disk serves all remaining reads in parallel.
                if !std::mem::replace(&mut has_prefetched, true) {
                    runs.clone().for_each(|run| prefetch_bytes(&self.file, locate_run(run)));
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

pub(super) fn write_record(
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
