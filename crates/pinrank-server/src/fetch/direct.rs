//! The Linux calls for reading files past the page cache. Each caller has a fallback for any error.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

/// The alignment of a direct read's address, offset and length that common disks accept.
pub(super) const ALIGNMENT: usize = 4096;
/// The limit on reads in one [`ReadQueue::read_ranges`].
pub(super) const MAX_READ_COUNT: usize = 128;
/// `cachestat` is in Linux 6.5 and later, and not yet in the `libc` crate.
const SYS_CACHESTAT: libc::c_long = 451;

/// Returns whether all of a non-empty range is in the page cache, without starting a read.
pub(super) fn is_cached(file: &File, offset: u64, length: u64) -> io::Result<bool> {
    let (range, mut page_counts) = ([offset, length], [0_u64; 5]);
    // SAFETY: the arrays have the layouts of `cachestat_range` and `cachestat`.
    let status =
        unsafe { libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), &range, &mut page_counts, 0) };
    check_status(status)?;
    // SAFETY: the call has no preconditions.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64;
    Ok(page_counts[0] >= (offset + length).div_ceil(page_bytes) - offset / page_bytes)
}

fn check_status(status: libc::c_long) -> io::Result<usize> {
    usize::try_from(status).map_err(|_| io::Error::last_os_error())
}

pub(super) struct DirectRead<'a> {
    /// Opened with `O_DIRECT`.
    pub file: &'a File,
    pub offset: u64,
    /// The range of the buffer to fill.
    pub destination: Range<usize>,
}

/// The kernel's `iocb`. Zero is the opcode of a read.
#[derive(Default)]
#[repr(C)]
struct ControlBlock {
    index: u64,
    key_and_flags: u64,
    opcode_and_priority: u32,
    descriptor: u32,
    address: u64,
    length: u64,
    offset: u64,
    unused: [u64; 2],
}

/// The kernel's `io_event`.
#[derive(Clone, Default)]
#[repr(C)]
struct Completion {
    index: u64,
    control_block: u64,
    result: i64,
    unused: i64,
}

/// A context of Linux's native asynchronous I/O. Containers usually forbid io_uring, but not this.
pub(super) struct ReadQueue(libc::c_ulong);

impl ReadQueue {
    pub fn create() -> io::Result<Self> {
        let mut context: libc::c_ulong = 0;
        // SAFETY: the call writes only `context`.
        check_status(unsafe { libc::syscall(libc::SYS_io_setup, MAX_READ_COUNT, &mut context) })?;
        Ok(Self(context))
    }

    /// Submits all `reads` at once and waits for them. Returns the byte count of each, which is 0
    /// for one that failed.
    pub fn read_ranges(&mut self, reads: &[DirectRead], buffer: &mut [u8]) -> Vec<usize> {
        assert!(reads.iter().all(|read| buffer.get(read.destination.clone()).is_some()));
        let address = buffer.as_mut_ptr().expose_provenance();
        let create_block = |(index, read): (usize, &DirectRead)| ControlBlock {
            index: index as u64,
            descriptor: read.file.as_raw_fd() as u32,
            address: (address + read.destination.start) as u64,
            length: read.destination.len() as u64,
            offset: read.offset,
            ..ControlBlock::default()
        };
        let mut blocks = Vec::from_iter(reads.iter().enumerate().map(create_block));
        let pointers = Vec::from_iter(blocks.iter_mut().map(std::ptr::from_mut));
        // SAFETY: the kernel writes only within `buffer`, which stays borrowed until every submitted
        // read has completed.
        let status =
            unsafe { libc::syscall(libc::SYS_io_submit, self.0, reads.len(), pointers.as_ptr()) };
        let mut completions = vec![Completion::default(); check_status(status).unwrap_or(0)];
        self.wait_for_completions(&mut completions);
        let mut byte_counts = vec![0; reads.len()];
        for completion in completions {
            byte_counts[completion.index as usize] = completion.result.try_into().unwrap_or(0);
        }
        byte_counts
    }

    fn wait_for_completions(&mut self, mut completions: &mut [Completion]) {
        while !completions.is_empty() {
            let (count, output) = (completions.len(), completions.as_mut_ptr());
            let timeout = std::ptr::null::<libc::timespec>();
            // SAFETY: `output` has room for `count` events.
            let status = unsafe {
                libc::syscall(libc::SYS_io_getevents, self.0, count, count, output, timeout)
            };
            match check_status(status) {
                Ok(count) => completions = &mut completions[count..],
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => {
                    // Returning or unwinding would free a buffer that the disk still writes to.
                    tracing::error!(%error, "io_getevents failed with {count} reads in progress");
                    std::process::abort();
                }
            }
        }
    }
}

impl Drop for ReadQueue {
    fn drop(&mut self) {
        // SAFETY: the context is not used again.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.0) };
    }
}
