//! The next step for each cause of a problem. docs/operations/administration.md has the details.

use itertools::Itertools;
use serde::Serialize;

use super::problems::Problem;

/// `ID` stands for the node that a problem's message names.
const REMEDIES: &[(&str, &str)] = &[
    (
        "node_down",
        "Restart the node. If it will not return, destroy its disk and run `pinrank \
         declare-destroyed ID`",
    ),
    (
        "erasure_blocked",
        "End the node's process, destroy its disk, and run the command in the message",
    ),
    ("node_not_ready", "Wait until the node has loaded its segments or has stopped"),
    (
        "node_partitioned",
        "Restore the node's connection to what the message names, or stop the node",
    ),
    (
        "too_few_nodes",
        "Start an undrained search node, or enough undrained fetch workers with free space for --replicas",
    ),
    (
        "disk_full",
        "Add space or fetch workers, or delete rows and run `pinrank compact TABLE --purge` and \
         `pinrank gc`",
    ),
    (
        "disk_failed",
        "Repair or mount the disk, and restart the node. To replace it, first run `pinrank drain ID` \
         and `pinrank status --wait-replicated`",
    ),
    ("store_unavailable", "Mount the directory, restore access to the bucket, or correct --store"),
    ("store_corruption", "Restore the file from a backup or an earlier version of its object"),
    (
        "disk_corruption",
        "Run `pinrank drain ID` and replace the disk. The damaged files are repaired automatically",
    ),
    (
        "under_replicated",
        "Restart the fetch worker, or run `pinrank drain ID`. Stop no other until `pinrank status \
         --wait-replicated` returns",
    ),
    ("under_spread", "Wait. If the count does not fall, add disks to the zone that is full"),
    ("node_without_zone", "Restart the node with --zone"),
    (
        "files_unavailable",
        "Restart the fetch workers that are down, and no search node. If their disks are lost, run \
         `pinrank table list-lost TABLE`",
    ),
    (
        "table_unreadable",
        "Restore access to the store or the fetch workers, or restore the table from a backup",
    ),
    ("search_memory_full", "Add search nodes, or raise --search-memory"),
    (
        "replicas_unknown",
        "Wait. If it lasts, look for `a reconciliation round failed` in the coordinators' logs",
    ),
    ("archive_behind", "Restore the coordinators' write access to the store, or free space in it"),
    (
        "backup_behind",
        "Remove the cause in the message, or give up the location with `pinrank backup prune --keep 0`",
    ),
    (
        "catalog_alarm",
        "Free space in etcd, and clear the alarm with `pinrank host etcdctl -- alarm disarm`",
    ),
    ("catalog_member_down", "Start that etcd member's host. Stop no other member meanwhile"),
    ("catalog_unreachable", "Restore the node's network, or start a majority of etcd's members"),
];

#[derive(Serialize)]
pub(super) struct Remedy {
    cause: &'static str,
    remedy: &'static str,
}

/// Returns one remedy for each cause of `problems`, in their order. A cause that only a node of a later
/// release knows has none.
pub(super) fn list_remedies(problems: &[Problem]) -> Vec<Remedy> {
    let causes = problems.iter().map(|problem| &problem.cause).unique();
    causes
        .filter_map(|cause| REMEDIES.iter().find(|(known_cause, _)| known_cause == cause))
        .map(|&(cause, remedy)| Remedy { cause, remedy })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_documented_cause_has_a_remedy() {
        let manual = include_str!("../../../../docs/operations/administration.md");
        let rows = manual.lines().skip_while(|line| !line.starts_with("| Cause | State |")).skip(2);
        let causes = rows.map_while(|row| row.split('`').nth(1));
        itertools::assert_equal(causes.sorted(), REMEDIES.iter().map(|&(cause, _)| cause).sorted());
    }
}
