//! Memory mappings of input files. Reading one after its file was truncated raises SIGBUS, which
//! ends the command with an error. Like a crash, that commits no partial chunk and no partial merge.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::fd::AsRawFd;

use anyhow::Result;
use arrow::buffer::Buffer;
use bytes::Bytes;
use memmap2::Mmap;
use parking_lot::RwLock;

/// The escaped path of each mapping, by its start address.
static MAPPED_PATHS: RwLock<BTreeMap<usize, String>> = RwLock::new(BTreeMap::new());

struct Mapping(Mmap);

impl AsRef<[u8]> for Mapping {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        MAPPED_PATHS.write().remove(&self.0.as_ptr().addr());
    }
}

pub(super) fn map_file(file: &File) -> Result<Buffer> {
    // SAFETY: zeros are a valid `sigaction`, and the handler has the signature of `SA_SIGINFO`.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) =
            (exit_on_bus_error as *const () as usize, libc::SA_SIGINFO);
        libc::sigaction(libc::SIGBUS, &action, std::ptr::null_mut());
    }
    // SAFETY: the mapping is read-only, and input files must not be modified during an import.
    let mapping = unsafe { Mmap::map(file)? };
    let path =
        std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap_or_default();
    MAPPED_PATHS
        .write()
        .insert(mapping.as_ptr().addr(), path.to_string_lossy().escape_debug().to_string());
    Ok(Bytes::from_owner(Mapping(mapping)).into())
}

/// As a signal handler, it neither allocates nor waits for a lock.
extern "C" fn exit_on_bus_error(_: i32, information: *mut libc::siginfo_t, _: *mut libc::c_void) {
    // SAFETY: the kernel passes a valid `siginfo_t`, and that of SIGBUS has an address.
    let address = unsafe { (*information).si_addr().addr() };
    let paths = MAPPED_PATHS.try_read_recursive();
    let entry = paths.as_ref().and_then(|paths| paths.range(..=address).next_back());
    let path = entry.map_or("an input file", |(_, path)| path);
    for text in ["error: ", path, ": the file changed or became unreadable during the import\n"] {
        // SAFETY: the pointer and the length are those of `text`.
        unsafe { libc::write(libc::STDERR_FILENO, text.as_ptr().cast(), text.len()) };
    }
    // SAFETY: `_exit` may be called from a signal handler.
    unsafe { libc::_exit(1) }
}
