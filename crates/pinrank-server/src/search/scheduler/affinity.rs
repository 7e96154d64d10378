//! Binds each scan thread to a core of its own. Otherwise Linux often leaves two of them on one
//! core for a whole pass, while another core is almost idle. See journal/search-scheduling.md.

use std::ops::Range;

use pinrank_catalog::Membership;
use pinrank_core::NodeId;
use pinrank_index::Scanner;

use crate::search::SearchConfig;
use crate::search::placement::TopologyTracker;

/// The cores of one lane's threads.
pub(super) struct CoreBinding {
    allowed_cores: Vec<usize>,
    thread_count: usize,
    local_id: NodeId,
    /// Present if the nodes of a group share the cores.
    topology: Option<TopologyTracker>,
    /// Indexes into `allowed_cores`, while the threads are bound.
    bound_range: Option<Range<usize>>,
}

impl CoreBinding {
    pub fn new(config: &SearchConfig, membership: &Membership) -> Self {
        Self {
            allowed_cores: system::list_allowed_cores(),
            thread_count: config.thread_count,
            local_id: membership.local_node().id,
            topology: config.prefers_first_group.then(|| TopologyTracker::new(membership.clone())),
            bound_range: None,
        }
    }

    /// Binds or frees the threads of `scanner` if the node's share of the cores has changed.
    pub fn update_threads(&mut self, scanner: &Scanner) {
        let position = self.find_group_position().unwrap_or((0, 1));
        let range = select_cores(self.allowed_cores.len(), self.thread_count, position);
        if range != self.bound_range {
            scanner.run_on_each_thread(|thread_index| match range.clone() {
                Some(range) => system::restrict_thread(&[self.allowed_cores[range][thread_index]]),
                None => system::restrict_thread(&self.allowed_cores),
            });
            self.bound_range = range;
        }
    }

    /// Returns the node's index in its group, and the size of that group.
    fn find_group_position(&self) -> Option<(usize, usize)> {
        let topology = self.topology.as_ref()?.get_topology();
        let index = topology.members.iter().position(|member| member.id == self.local_id)?;
        let group = topology.groups.iter().find(|group| group.contains(&index))?;
        Some((index - group.start, group.len()))
    }
}

/// Returns a node's cores if its group has exactly one thread for each core. Fewer threads could be
/// bound to the very cores that other processes use.
fn select_cores(
    core_count: usize,
    thread_count: usize,
    (node_index, node_count): (usize, usize),
) -> Option<Range<usize>> {
    (node_count * thread_count == core_count)
        .then_some(node_index * thread_count..(node_index + 1) * thread_count)
}

#[cfg(target_os = "linux")]
mod system {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    pub fn list_allowed_cores() -> Vec<usize> {
        let allowed = sched_getaffinity(None).unwrap_or_default();
        (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
    }

    /// Restricts the calling thread to `cores`.
    pub fn restrict_thread(cores: &[usize]) {
        let mut allowed = CpuSet::new();
        cores.iter().for_each(|&core| allowed.set(core));
        if let Err(error) = sched_setaffinity(None, &allowed) {
            tracing::warn!(%error, ?cores, "a scan thread keeps its previous cores");
        }
    }
}

/// Other systems report no cores, so no thread is bound.
#[cfg(not(target_os = "linux"))]
mod system {
    pub fn list_allowed_cores() -> Vec<usize> {
        Vec::new()
    }

    pub fn restrict_thread(_cores: &[usize]) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_are_bound_only_if_a_group_fills_the_cores() {
        assert_eq!(select_cores(8, 8, (0, 1)), Some(0..8));
        assert_eq!(select_cores(8, 4, (1, 2)), Some(4..8));
        assert_eq!(select_cores(8, 4, (0, 1)), None);
        assert_eq!(select_cores(8, 3, (2, 3)), None);
    }
}
