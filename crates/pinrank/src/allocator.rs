//! The process's memory allocator.

use std::ffi::c_long;

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` in mimalloc.h, which the binding does not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// mimalloc returns all free memory to the system this often. With its default of 1 s, most batches
/// fault their buffers in again. See journal/search-latency.md.
const PURGE_DELAY_MS: c_long = 10_000;

/// Sets the allocator's defaults. `MIMALLOC_PURGE_DELAY` takes precedence.
pub fn configure_allocator() {
    // SAFETY: The option exists, and `main` calls this before it starts any thread.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS) };
}
