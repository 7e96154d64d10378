//! The process's memory allocator, and when it returns free memory to the system.
//!
//! A batch that must fault its buffers in again takes 20 to 50 ms longer, and on a virtual machine a
//! scan pass can wait as long for a few huge pages. See journal/search-memory.md.

use std::ffi::c_long;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use libmimalloc_sys::{mi_collect, mi_option_set_default, mi_option_t, mi_thread_init};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` in mimalloc.h, which the binding does not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// A day. mimalloc's own purges would run on whichever thread frees memory, such as a scan thread.
const PURGE_DELAY_MS: c_long = 86_400_000;
const PURGE_INTERVAL: Duration = Duration::from_secs(60);
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// How far the resident size may exceed the most memory that has been seen in use.
const MAX_EXCESS_BYTES: u64 = 192 << 20;
/// Above the limit, how far the resident size may grow between two purges.
const MAX_GROWTH_BYTES: u64 = 48 << 20;

/// How long free memory stays resident.
#[derive(Clone, Copy)]
pub enum Retention {
    /// For up to a minute, unless it raises the process's peak or exceeds `limit_bytes`.
    Short { limit_bytes: u64 },
    /// Until it exceeds `limit_bytes`, for a process to which that much memory is dedicated.
    UpToLimit { limit_bytes: u64 },
}

static RETENTION: OnceLock<Retention> = OnceLock::new();

/// Replaces the default, which is [`Retention::Short`] without a limit. Only the first call does.
pub fn set_retention(retention: Retention) {
    RETENTION.get_or_init(|| retention);
}

/// Sets the allocator's defaults. `MIMALLOC_PURGE_DELAY` takes precedence.
pub fn configure_allocator() {
    // SAFETY: The option exists, and `main` calls this before it starts any thread.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS) };
    std::thread::spawn(purge_excess_memory);
}

/// Returns free memory to the system if `byte_count` more would exceed the limit. The periodic check
/// comes too late for an allocation of hundreds of megabytes. It blocks.
pub fn prepare_allocation(byte_count: u64) {
    if let Some(&Retention::UpToLimit { limit_bytes }) = RETENTION.get()
        && let Ok(mut system) = System::new()
        && get_resident_bytes(&mut system) + byte_count > limit_bytes
    {
        purge_free_memory();
    }
}

fn purge_free_memory() {
    // SAFETY: Any thread may call these, repeatedly. Without the first, the second does nothing.
    unsafe {
        mi_thread_init();
        mi_collect(true);
    }
}

/// The resident sizes just after purges, which are the memory in use.
#[derive(Default)]
struct UsedBytes {
    peak: u64,
    last: u64,
}

impl Retention {
    fn is_purge_due(self, resident_bytes: u64, used: &UsedBytes, elapsed_time: Duration) -> bool {
        let (Self::Short { limit_bytes } | Self::UpToLimit { limit_bytes }) = self;
        resident_bytes > limit_bytes.max(used.last + MAX_GROWTH_BYTES)
            || matches!(self, Self::Short { .. })
                && (resident_bytes > used.peak + MAX_EXCESS_BYTES || elapsed_time >= PURGE_INTERVAL)
    }
}

fn purge_excess_memory() {
    let Ok(mut system) = System::new() else { return };
    let (mut used, mut purge_time) = (UsedBytes::default(), Instant::now());
    loop {
        std::thread::sleep(CHECK_INTERVAL);
        let resident_bytes = get_resident_bytes(&mut system);
        used.last = resident_bytes.min(used.last);
        let retention = *RETENTION.get().unwrap_or(&Retention::Short { limit_bytes: u64::MAX });
        if retention.is_purge_due(resident_bytes, &used, purge_time.elapsed()) {
            purge_free_memory();
            (used.last, purge_time) = (get_resident_bytes(&mut system), Instant::now());
            used.peak = used.peak.max(used.last);
        }
    }
}

fn get_resident_bytes(system: &mut System) -> u64 {
    let pid = Pid::from_u32(std::process::id());
    let fields = ProcessRefreshKind::nothing().without_tasks().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, fields);
    system.process(pid).map_or(0, |process| process.memory())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dedicated_process_purges_only_above_its_limit() {
        let (limit_bytes, used) = (2000 << 20, UsedBytes { peak: 1000 << 20, last: 1000 << 20 });
        for (resident_mib, elapsed_seconds, expected) in [
            (1100, 1, [false, false]),
            (1100, 60, [true, false]),
            (1900, 1, [true, false]),
            (2001, 1, [true, true]),
        ] {
            let elapsed_time = Duration::from_secs(elapsed_seconds);
            let is_due = [Retention::Short { limit_bytes }, Retention::UpToLimit { limit_bytes }]
                .map(|retention| retention.is_purge_due(resident_mib << 20, &used, elapsed_time));
            assert_eq!(is_due, expected, "{resident_mib} MiB after {elapsed_seconds} s");
        }
    }
}
