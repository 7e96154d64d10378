//! What can be wrong with a cluster, and how serious each cause is.

use std::collections::{HashMap, HashSet};
use std::fmt;

use pinrank_catalog::NodeInfo;
use pinrank_storage::{OfflineNode, StorageStatus, StoreLocation, WorkerStatus};
use serde::{Deserialize, Serialize};

/// Evaluations start a round every minute, so an older comparison means that rounds do not finish.
const MAX_COMPARISON_AGE_MS: u64 = 120_000;

/// The overall state, or the state that one problem implies. A greater one is worse.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum State {
    #[default]
    Healthy,
    /// Requests succeed, but with less redundancy or capacity than configured.
    Degraded,
    /// Some requests fail until an operator acts or a node returns.
    Failing,
}

impl fmt::Display for State {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Problem {
    pub state: State,
    /// A name that docs/operations/administration.md lists with its remedy. It reveals nothing
    /// about the data.
    pub cause: String,
    pub message: String,
}

impl Problem {
    pub fn new_degraded(cause: &str, message: impl ToString) -> Self {
        Self { state: State::Degraded, cause: cause.to_owned(), message: message.to_string() }
    }

    pub fn new_failing(cause: &str, message: impl ToString) -> Self {
        Self { state: State::Failing, ..Self::new_degraded(cause, message) }
    }
}

/// A member and the problems that it reports, or `None` if it did not answer.
pub(super) type MemberReport<'a> = (&'a NodeInfo, Option<&'a [Problem]>);

/// Returns all problems of the cluster, worst first. `blockers` have missed a deletion.
pub(super) fn find_problems(
    members: &[MemberReport],
    down_nodes: &[NodeInfo],
    blockers: &[OfflineNode],
    storage: &StorageStatus,
) -> Vec<Problem> {
    let name_node = |node: &NodeInfo| format!("node {} at {}", node.id, node.address);
    let describe_down_node = |node: &NodeInfo| {
        let mut message = name_node(node) + " is down";
        if blockers.iter().any(|blocker| blocker.node_id == node.id) {
            message += &format!(
                ", and erasures wait for it; start it, or destroy its disk and then run `pinrank \
                 declare-destroyed {}`",
                node.id
            );
        }
        Problem::new_degraded("node_down", message)
    };
    let mut problems = Vec::from_iter(down_nodes.iter().map(describe_down_node));
    for (node, report) in members {
        match report {
            None => problems
                .push(Problem::new_degraded("node_down", name_node(node) + " does not answer")),
            Some(node_problems) => problems.extend(node_problems.iter().map(|problem| Problem {
                message: format!("{}: {}", name_node(node), problem.message),
                ..problem.clone()
            })),
        }
    }
    if !has_search_group_with_memory(members) {
        for problem in problems.iter_mut().filter(|problem| is_search_memory_full(problem)) {
            problem.state = State::Failing;
        }
    }
    // A node that was replaced or removed is not expected back, so nothing else would name it.
    let is_unlisted = |blocker: &&OfflineNode| {
        let mut listed = members.iter().map(|(node, _)| *node).chain(down_nodes);
        listed.all(|node| node.id != blocker.node_id)
    };
    problems.extend(blockers.iter().filter(is_unlisted).map(|blocker| {
        let message = format!(
            "former node {blocker} may hold deleted data, so no erasure can complete; destroy its \
             disk and then run `pinrank declare-destroyed {}`",
            blocker.node_id
        );
        Problem::new_degraded("erasure_blocked", message)
    }));
    if members.iter().any(|(node, _)| node.zone.is_some()) {
        let zoneless_nodes = members
            .iter()
            .filter(|(node, _)| node.zone.is_none() && (node.roles.fetch || node.roles.search));
        problems.extend(zoneless_nodes.map(|(node, _)| {
            let message = name_node(node) + " has no --zone, although other nodes have one";
            Problem::new_degraded("node_without_zone", message)
        }));
    }
    problems.extend(find_missing_roles(members, storage));
    problems.extend(find_storage_problems(members, storage));
    problems.sort_by_key(|problem| std::cmp::Reverse(problem.state));
    problems
}

fn is_search_memory_full(problem: &Problem) -> bool {
    problem.cause == "search_memory_full"
}

/// Without a group whose nodes all hold their shares, upserts are refused and searches can be.
fn has_search_group_with_memory(members: &[MemberReport]) -> bool {
    let mut groups = HashMap::<_, (usize, usize)>::new();
    for (node, report) in members.iter().filter(|(node, _)| node.roles.search) {
        let (node_count, full_count) = groups.entry(node.search_group).or_default();
        *node_count += 1;
        *full_count += usize::from(report.is_none_or(|all| all.iter().any(is_search_memory_full)));
    }
    groups.into_iter().any(|(group, (node_count, full_count))| {
        // Nodes without a group number form at least two groups, if there are two.
        full_count < if group.is_some() { 1 } else { node_count.min(2) }
    })
}

fn find_missing_roles(members: &[MemberReport], storage: &StorageStatus) -> Vec<Problem> {
    let answering = members.iter().filter_map(|(node, report)| Some((*node, (*report)?)));
    let workers = answering.clone().filter(|(node, _)| node.roles.fetch);
    let statuses = storage.replication.iter().flat_map(|replication| &replication.workers);
    let drained_ids: HashSet<_> =
        statuses.filter(|worker| worker.is_draining).map(|worker| worker.node_id).collect();
    let is_writable = |(node, problems): &(&NodeInfo, &[Problem])| {
        !drained_ids.contains(&node.id)
            && !problems
                .iter()
                .any(|problem| matches!(&problem.cause[..], "disk_full" | "disk_failed"))
    };
    let writable_count = workers.clone().filter(is_writable).count();
    let mut problems = Vec::new();
    if !answering.clone().any(|(node, _)| node.roles.search) {
        problems.push(Problem::new_failing("too_few_nodes", "no search node answers"));
    }
    if has_replicas(storage) && writable_count < storage.replica_count {
        let message = format!(
            "new rows need {} undrained fetch workers with a working disk and free space, and \
             there are {writable_count}",
            storage.replica_count
        );
        problems.push(Problem::new_failing("too_few_nodes", message));
    } else if workers.count() == 0 {
        problems.push(Problem::new_failing("too_few_nodes", "no fetch worker answers"));
    }
    problems
}

fn has_replicas(storage: &StorageStatus) -> bool {
    storage.store == StoreLocation::None.to_string()
}

fn find_storage_problems(members: &[MemberReport], storage: &StorageStatus) -> Vec<Problem> {
    let mut problems = Vec::from_iter(storage.unreadable_files.iter().map(|file| {
        let message = format!("table '{}': {}: {}", file.table, file.describe_source(), file.error);
        Problem::new_failing("table_unreadable", message)
    }));
    problems.extend(storage.damaged_file_ids.iter().map(|file_id| {
        Problem::new_failing(
            "store_corruption",
            format!("file {file_id} in the store is damaged or missing"),
        )
    }));
    let Some(replication) = &storage.replication else {
        let unknown =
            Problem::new_degraded("replicas_unknown", "the controller has not compared the disks");
        problems.extend(has_replicas(storage).then_some(unknown));
        return problems;
    };
    let has_stopped = |worker: &WorkerStatus| {
        worker.is_online
            && !members.iter().any(|(node, report)| node.id == worker.node_id && report.is_some())
    };
    if replication.is_stale
        && (replication.age_ms > MAX_COMPARISON_AGE_MS
            || replication.workers.iter().any(has_stopped))
    {
        let message =
            format!("the controller last compared the disks {} s ago", replication.age_ms / 1000);
        problems.push(Problem::new_degraded("replicas_unknown", message));
    }
    if let count @ 1.. = replication.unavailable_file_count {
        let message = format!("{count} files have no intact copy on a worker that answers");
        problems.push(Problem::new_failing("files_unavailable", message));
    }
    if let count @ 1.. = replication.under_replicated_file_count {
        let (copy_count, tolerance) = (storage.replica_count, replication.fault_tolerance);
        let mut message = format!(
            "{count} files have fewer than {copy_count} copies; {tolerance} more disks may be lost"
        );
        for worker_id in &replication.isolated_worker_ids {
            message += &format!("; worker {worker_id} does not reach the workers to copy from");
        }
        problems.push(Problem::new_degraded("under_replicated", message));
    }
    if let count @ 1.. = replication.under_spread_file_count {
        let message = format!(
            "{count} files have several copies in one zone and too few in another; {} more zones \
             may be lost",
            replication.zone_fault_tolerance.unwrap_or(0)
        );
        problems.push(Problem::new_degraded("under_spread", message));
    }
    problems
}

#[cfg(test)]
mod tests {
    use pinrank_catalog::Roles;
    use pinrank_core::NodeId;
    use pinrank_storage::ReplicationStatus;

    use super::*;

    fn list_causes(
        reports: &[Option<&[Problem]>],
        replication: Option<ReplicationStatus>,
    ) -> Vec<String> {
        let (address, http_url) = Default::default();
        let node = NodeInfo {
            id: NodeId::generate(),
            address,
            http_url,
            roles: Roles::ALL,
            search_group: None,
            zone: None,
        };
        let storage = StorageStatus {
            store: "none".into(),
            replica_count: 2,
            is_replicated: false,
            replication,
            unreadable_files: Vec::new(),
            damaged_file_ids: Vec::new(),
        };
        let members = Vec::from_iter(reports.iter().map(|report| (&node, *report)));
        let problems = find_problems(&members, &[], &[], &storage);
        problems.iter().map(|problem| format!("{} {}", problem.state, problem.cause)).collect()
    }

    #[test]
    fn full_search_memory_is_failing_unless_another_group_has_memory() {
        let full_memory = [Problem::new_degraded("search_memory_full", "")];
        let (healthy, full) = (Some(&[][..]), Some(&full_memory[..]));
        let list_causes = |reports| list_causes(reports, Some(ReplicationStatus::default()));
        let reports = [healthy, full, full];
        assert_eq!(list_causes(&reports[..2]), ["degraded search_memory_full"]);
        assert_eq!(list_causes(&reports[1..]), ["failing search_memory_full"; 2]);
    }

    #[test]
    fn a_lost_or_full_worker_is_failing_only_if_too_few_remain() {
        let full_disk = [Problem::new_degraded("disk_full", "")];
        let (healthy, full) = (Some(&[][..]), Some(&full_disk[..]));
        let cases: [(&[_], &[&str]); _] = [
            (&[healthy, healthy], &[]),
            (&[healthy, healthy, None], &["degraded node_down"]),
            (&[healthy, healthy, full], &["degraded disk_full"]),
            (&[healthy, None], &["failing too_few_nodes", "degraded node_down"]),
            (&[healthy, full], &["failing too_few_nodes", "degraded disk_full"]),
        ];
        for (reports, expected) in cases {
            assert_eq!(list_causes(reports, Some(ReplicationStatus::default())), expected);
        }
    }

    #[test]
    fn only_an_old_stale_comparison_leaves_the_replicas_unknown() {
        for (age_ms, expected) in [(30_000, &[][..]), (300_000, &["degraded replicas_unknown"])] {
            let replication =
                ReplicationStatus { is_stale: true, age_ms, ..ReplicationStatus::default() };
            assert_eq!(list_causes(&[Some(&[][..]); 2], Some(replication)), expected);
        }
    }

    #[test]
    fn lost_copies_and_a_silent_controller_are_reported() {
        let reports = [Some(&[][..]); 2];
        assert_eq!(list_causes(&reports, None), ["degraded replicas_unknown"]);
        let replication = ReplicationStatus {
            under_replicated_file_count: 2,
            unavailable_file_count: 1,
            ..ReplicationStatus::default()
        };
        let expected = ["failing files_unavailable", "degraded under_replicated"];
        assert_eq!(list_causes(&reports, Some(replication)), expected);
    }
}
