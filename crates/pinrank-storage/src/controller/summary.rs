//! The replication status that an inspection shows.

use std::collections::{BTreeSet, HashMap, HashSet};

use pinrank_core::{FileId, FileRef, GroupId, NodeId};

use super::inspection::Inspection;
use crate::placement::count_shared_pairs;
use crate::{ReplicationStatus, WorkerStatus};

const MAX_UNAVAILABLE_FILE_IDS: usize = 16;

/// The intact copies of a file, and the zones that they are in.
#[derive(Clone, Copy)]
struct Redundancy {
    copy_count: usize,
    zone_count: usize,
}

impl Redundancy {
    fn get_minimum(self, other: Self) -> Self {
        Self {
            copy_count: self.copy_count.min(other.copy_count),
            zone_count: self.zone_count.min(other.zone_count),
        }
    }
}

impl Inspection {
    /// Counts only the copies on members that answered. A joiner's copy is not yet protected
    /// against a change of the group's target.
    pub fn summarize_status(&self, replica_count: usize) -> ReplicationStatus {
        let map = &self.map;
        let mut lacking_workers = HashMap::<GroupId, HashMap<FileId, Vec<NodeId>>>::new();
        for (worker, file) in self.iter_missing_files() {
            lacking_workers.entry(file.group).or_default().entry(file.id).or_default().push(worker);
        }
        let is_writable = |worker: &NodeId| {
            self.reports.get(worker).is_some_and(|report| report.is_writable)
                && !map.is_draining(*worker)
        };
        let takes_rows = |worker: &NodeId| is_writable(worker) && !self.reports[worker].is_full;
        let writable_count = self.reports.keys().filter(|worker| takes_rows(worker)).count();
        let select_zoned_workers = |is_selected: &dyn Fn(&NodeId) -> bool| {
            map.select_workers(replica_count, |worker, zone| zone.is_some() && is_selected(worker))
        };
        let zoned_workers = select_zoned_workers(&is_writable);
        let mut status = ReplicationStatus {
            write_fault_tolerance: writable_count.saturating_sub(replica_count),
            group_count: map.groups.len(),
            moving_group_count: map.groups.values().filter(|group| group.target.is_some()).count(),
            workers: self.summarize_workers(),
            ..ReplicationStatus::default()
        };
        let mut minimum = self.measure_redundancy(self.reports.keys());
        minimum = minimum
            .get_minimum(Redundancy { copy_count: replica_count, zone_count: replica_count });
        // An open upload may have files in any group, which its commit will make live.
        for group in map.groups.values().filter(|_| !self.uploads.records.is_empty()) {
            minimum = minimum.get_minimum(self.measure_redundancy(group.members.iter()));
        }
        for (group_id, group) in &self.live_files.groups {
            status.file_count += group.files.len() as u64;
            status.file_bytes += group.byte_count;
            let members = map.groups.get(group_id).map_or(&[][..], |group| &group.members);
            let pair_count = count_shared_pairs(members.iter().map(|member| map.get_zone(member)));
            if pair_count > zoned_workers.min_pair_count {
                status.under_spread_file_count += group.files.len() as u64;
            }
            let (online, lacking_workers) =
                (self.measure_redundancy(members.iter()), lacking_workers.get(group_id));
            minimum = minimum.get_minimum(online);
            if online.copy_count >= replica_count && lacking_workers.is_none() {
                continue;
            }
            for file in &group.files {
                let lacking = lacking_workers.and_then(|workers| workers.get(&file.id));
                let intact = lacking.map_or(online, |lacking| {
                    self.measure_redundancy(members.iter().filter(|id| !lacking.contains(id)))
                });
                minimum = minimum.get_minimum(intact);
                status.under_replicated_file_count += u64::from(intact.copy_count < replica_count);
                status.unavailable_file_count += u64::from(intact.copy_count == 0);
                if intact.copy_count == 0
                    && status.unavailable_file_ids.len() < MAX_UNAVAILABLE_FILE_IDS
                {
                    status.unavailable_file_ids.push(file.id);
                }
            }
        }
        let has_zones = status.workers.iter().any(|worker| worker.zone.is_some());
        ReplicationStatus {
            fault_tolerance: minimum.copy_count.saturating_sub(1),
            zone_fault_tolerance: has_zones.then(|| minimum.zone_count.saturating_sub(1)),
            zone_write_fault_tolerance: has_zones
                .then(|| select_zoned_workers(&takes_rows).count_spare_zones()),
            ..status
        }
    }

    /// Lists the groups that have a running member, and a file without an intact copy on any member
    /// that is still waited for. `failed_workers` run, and `lost_workers` are offline.
    pub fn list_unavailable_groups(
        &self,
        failed_workers: &HashSet<NodeId>,
        lost_workers: &HashSet<NodeId>,
    ) -> Vec<GroupId> {
        let missing_copies: HashSet<_> =
            self.iter_missing_files().map(|(worker, file)| (worker, file.id)).collect();
        let lacks_file = |member: &NodeId, file: &FileRef| match self.reports.contains_key(member) {
            true => missing_copies.contains(&(*member, file.id)),
            false => failed_workers.contains(member) || lost_workers.contains(member),
        };
        let may_lack_files = |member: &NodeId| {
            self.reports.get(member).is_none_or(|report| !report.missing_files.is_empty())
        };
        let is_unavailable = |group_id: &GroupId| {
            let members = self.map.groups.get(group_id).map_or(&[][..], |group| &group.members);
            let mut files = self.live_files.groups[group_id].files.iter();
            members.iter().all(may_lack_files)
                && members.iter().any(|member| !lost_workers.contains(member))
                && files.any(|file| members.iter().all(|member| lacks_file(member, file)))
        };
        self.live_files.groups.keys().copied().filter(is_unavailable).collect()
    }

    /// Counts the `holders` that answered. One without a zone may be in any, so it adds none.
    fn measure_redundancy<'a>(&self, holders: impl Iterator<Item = &'a NodeId>) -> Redundancy {
        let (mut copy_count, mut zones) = (0, BTreeSet::new());
        for holder in holders.filter(|holder| self.reports.contains_key(holder)) {
            copy_count += 1;
            zones.extend(self.map.get_zone(holder));
        }
        Redundancy { copy_count, zone_count: zones.len() }
    }

    fn summarize_workers(&self) -> Vec<WorkerStatus> {
        let groups_by_holder = self.map.index_groups_by_holder();
        let workers = self.map.workers.iter().map(|(&node_id, record)| {
            let usage = self.reports.get(&node_id).map(|report| report.usage);
            WorkerStatus {
                node_id,
                address: record.address.clone(),
                zone: record.zone.clone(),
                is_online: usage.is_some(),
                is_draining: self.map.is_draining(node_id),
                group_count: groups_by_holder.get(&node_id).map_or(0, Vec::len),
                stored_bytes: usage.unwrap_or_default().stored_bytes,
                available_bytes: usage.unwrap_or_default().available_bytes,
            }
        });
        workers
            .filter(|worker| worker.is_online || !worker.is_draining || worker.group_count > 0)
            .collect()
    }
}
