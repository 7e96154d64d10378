//! The memory that this process may use.

use rustix::process::{Resource, getrlimit};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// The assumed memory of a machine that does not report it.
const FALLBACK_MEMORY_BYTES: u64 = 4 << 30;

/// Returns the bytes of memory of the machine or container.
pub fn get_memory_limit() -> u64 {
    read_memory_limit().unwrap_or(FALLBACK_MEMORY_BYTES)
}

/// Returns [`get_memory_limit`], or this process's limit on its data if that is less.
pub fn get_usable_memory() -> u64 {
    get_memory_limit().min(getrlimit(Resource::Data).current.unwrap_or(u64::MAX))
}

/// Returns the lowest memory limit of the machine, this process's cgroup and that cgroup's ancestors.
fn read_memory_limit() -> Option<u64> {
    let (mut system, pid) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_memory();
    let processes = ProcessesToUpdate::Some(&[pid]);
    system.refresh_processes_specifics(processes, false, ProcessRefreshKind::nothing());
    // A process's cgroup reports no limit if the memory controller is not enabled for it.
    let limits = system.process(pid).and_then(|process| process.cgroup_limits());
    let limits = limits.or_else(|| system.cgroup_limits());
    Some(limits.map_or(system.total_memory(), |limits| limits.total_memory))
}
