//! The process's memory allocator, and when it returns free memory to the system.
//!
//! A batch that must fault its buffers in again takes 20 to 50 ms longer. So free memory is kept for
//! a minute, unless it raises the process's peak or exceeds a search node's budget.
//! See journal/search-memory.md.

use std::ffi::c_long;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_option_set_default, mi_option_t, mi_thread_init};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` in mimalloc.h, which the binding does not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const PURGE_DELAY_MS: c_long = 60_000;
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// How far the resident size may exceed the most memory that has been seen in use.
const MAX_EXCESS_BYTES: u64 = 192 << 20;
/// Above the budget, how far the resident size may grow between two purges.
const MAX_GROWTH_BYTES: u64 = 48 << 20;

static BUDGET_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);

/// Has free memory returned early while the process's resident size exceeds `budget_bytes`.
pub fn set_memory_budget(budget_bytes: u64) {
    BUDGET_BYTES.store(budget_bytes, Ordering::Relaxed);
}

/// Sets the allocator's defaults. `MIMALLOC_PURGE_DELAY` takes precedence.
pub fn configure_allocator() {
    // SAFETY: The option exists, and `main` calls this before it starts any thread.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS) };
    std::thread::spawn(purge_excess_memory);
}

fn purge_excess_memory() {
    // SAFETY: Any thread may call this. Without it, `mi_collect` does nothing.
    unsafe { mi_thread_init() };
    let Ok(mut system) = System::new() else { return };
    let (mut peak_used_bytes, mut last_used_bytes) = (0, 0);
    loop {
        std::thread::sleep(CHECK_INTERVAL);
        let resident_bytes = get_resident_bytes(&mut system);
        last_used_bytes = resident_bytes.min(last_used_bytes);
        let limit_bytes = (last_used_bytes + MAX_GROWTH_BYTES)
            .max(BUDGET_BYTES.load(Ordering::Relaxed))
            .min(peak_used_bytes + MAX_EXCESS_BYTES);
        if resident_bytes > limit_bytes {
            // SAFETY: Any thread may call this.
            unsafe { mi_collect(true) };
            last_used_bytes = get_resident_bytes(&mut system);
            peak_used_bytes = peak_used_bytes.max(last_used_bytes);
        }
    }
}

fn get_resident_bytes(system: &mut System) -> u64 {
    let pid = Pid::from_u32(std::process::id());
    let fields = ProcessRefreshKind::nothing().without_tasks().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, fields);
    system.process(pid).map_or(0, |process| process.memory())
}
