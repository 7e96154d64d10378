//! The process's memory allocator, and when it returns free memory to the system.
//!
//! A batch that must fault its buffers in again takes 20 to 50 ms longer. So free memory is kept for
//! a minute, except while the process's peak is growing. See journal/search-latency.md.

use std::ffi::c_long;
use std::ptr::null_mut;
use std::time::Duration;

use libmimalloc_sys::{
    mi_collect, mi_option_set_default, mi_option_t, mi_process_info, mi_thread_init,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` in mimalloc.h, which the binding does not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const PURGE_DELAY_MS: c_long = 60_000;
const PEAK_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Free memory is returned whenever the peak has grown by this much.
const MAX_PEAK_GROWTH_BYTES: usize = 64 << 20;

/// Sets the allocator's defaults. `MIMALLOC_PURGE_DELAY` takes precedence.
pub fn configure_allocator() {
    // SAFETY: The option exists, and `main` calls this before it starts any thread.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS) };
    std::thread::spawn(purge_on_peak_growth);
}

fn purge_on_peak_growth() {
    // SAFETY: Any thread may call this. Without it, `mi_collect` does nothing.
    unsafe { mi_thread_init() };
    let mut purged_peak_bytes = 0;
    loop {
        std::thread::sleep(PEAK_CHECK_INTERVAL);
        let peak_bytes = get_peak_resident_bytes();
        if peak_bytes > purged_peak_bytes + MAX_PEAK_GROWTH_BYTES {
            purged_peak_bytes = peak_bytes;
            // SAFETY: Any thread may call this.
            unsafe { mi_collect(true) };
        }
    }
}

fn get_peak_resident_bytes() -> usize {
    let (mut peak_bytes, unused) = (0, null_mut());
    // SAFETY: Each output is optional, and `peak_bytes` outlives the call.
    unsafe {
        mi_process_info(unused, unused, unused, unused, &mut peak_bytes, unused, unused, unused)
    };
    peak_bytes
}
