//! Keeps page faults out of a node's searches. See journal/search-cold-start.md.

use std::ops::Range;

use pinrank_server::NodeConfig;

use crate::allocator::{Retention, set_retention};

/// Chooses which memory stays resident for the roles in `config`.
pub fn configure_memory(config: &NodeConfig) {
    let (roles, budget_bytes) = (&config.roles, config.search.memory_budget_bytes as u64);
    if roles.search {
        set_retention(match roles.coordinator || roles.fetch {
            true => Retention::Short { limit_bytes: budget_bytes },
            // This is the allowance in docs/operations/sizing.md.
            false => Retention::UpToLimit { limit_bytes: budget_bytes + budget_bytes / 4 },
        });
    }
    if !roles.fetch {
        std::thread::spawn(|| {
            if let Err(error) = lock_executable() {
                tracing::debug!(%error, "the executable is not locked in memory");
            }
        });
    }
}

/// Reads the executable's pages, and keeps the system from dropping them, so that no first search
/// waits for the disk. It needs Linux, and `CAP_IPC_LOCK` or a sufficient `RLIMIT_MEMLOCK`.
fn lock_executable() -> std::io::Result<()> {
    let (maps, path) = (std::fs::read_to_string("/proc/self/maps")?, std::env::current_exe()?);
    for range in list_mappings(&maps, &path.to_string_lossy()) {
        let start = std::ptr::with_exposed_provenance_mut(range.start);
        // SAFETY: The range stays mapped until the process exits, and locking changes no contents.
        unsafe { rustix::mm::mlock(start, range.len()) }?;
    }
    Ok(())
}

/// Returns the readable mappings of the file at `path`. `maps` has the format of proc_pid_maps(5).
fn list_mappings(maps: &str, path: &str) -> Vec<Range<usize>> {
    let parse_line = |line: &str| {
        let (addresses, fields) = line.strip_suffix(path)?.split_once(' ')?;
        let (start, end) = addresses.split_once('-').filter(|_| fields.starts_with('r'))?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    maps.lines().filter_map(parse_line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_readable_mappings_of_the_executable_are_listed() {
        let maps = "1000-3000 r-xp 00000000 fe:00 7    /opt/a b/pinrank\n\
                    3000-4000 ---p 00002000 fe:00 7    /opt/a b/pinrank\n\
                    4000-a000 r--p 00003000 fe:00 7    /opt/a b/pinrank\n\
                    b000-c000 r-xp 00000000 fe:00 8    /usr/lib/libc.so.6\n\
                    d000-e000 rw-p 00000000 00:00 0";
        assert_eq!(list_mappings(maps, "/opt/a b/pinrank"), [0x1000..0x3000, 0x4000..0xa000]);
    }
}
