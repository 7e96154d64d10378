//! The evidence of one round: the open uploads, the live files and every worker's disk.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, future, stream};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{FileId, FileRef, GroupId, NodeId, Result};
use tokio::time::Instant;

use super::LiveFiles;
use crate::context::{Context, FAN_OUT_CONCURRENCY};
use crate::placement::{Epoch, PlacementMap};
use crate::protocol::{Reconcile, ReconcileReport};
use crate::upload::UploadListing;
use crate::{ReplicationStatus, WorkerStatus};

const RECONCILE_TIMEOUT: Duration = Duration::from_millis(1500);

pub(super) struct Survey {
    pub uploads: UploadListing,
    /// Every upload from before this epoch was closed before the live files were listed. A group
    /// that has been moving since this epoch therefore gains no file that the listing lacks.
    drained_epoch: Epoch,
    /// Sorted.
    live_file_ids: Vec<FileId>,
    pub live_files: HashMap<GroupId, Vec<FileRef>>,
    pub listing_duration: Duration,
    pub map: Arc<PlacementMap>,
    /// The replies of the workers that answered.
    pub reports: HashMap<NodeId, ReconcileReport>,
}

impl Survey {
    /// The order of the reads is essential: the epoch, then the uploads, then the live files.
    pub async fn collect(context: &Context, source: &dyn LiveFiles) -> Result<Self> {
        let initial_epoch = context.placement.get_map().epoch;
        let uploads = UploadListing::read(&context.catalog).await?;
        let drained_epoch =
            uploads.records.values().map(|record| record.epoch).fold(initial_epoch, Epoch::min);
        let start_time = Instant::now();
        let files = source.list_live_files().await?;
        let (live_file_ids, live_files) = run_blocking(move || Ok(index_files(files))).await?;
        let listing_duration = start_time.elapsed();
        let map = context.placement.refresh_map().await?;
        let reports = reconcile_workers(context, &map, &live_files).await;
        Ok(Self {
            uploads,
            drained_epoch,
            live_file_ids,
            live_files,
            listing_duration,
            map,
            reports,
        })
    }

    /// Returns whether the file can never be referenced again: its upload was closed, and
    /// afterwards it was not live.
    pub fn is_orphan(&self, file_id: FileId) -> bool {
        self.uploads.is_closed(file_id.upload_id())
            && self.live_file_ids.binary_search(&file_id).is_err()
    }

    /// Completes the moves whose joiners hold every file that the group can ever contain, and
    /// removes such groups if they are empty. `map` is a successor of the surveyed map.
    pub fn complete_moves(&self, map: &mut PlacementMap) {
        let incomplete_replicas: HashSet<(NodeId, GroupId)> =
            self.iter_missing_files().map(|(worker, file)| (worker, file.group)).collect();
        map.groups.retain(|&group_id, group| {
            if group.target.is_none() || group.epoch > self.drained_epoch {
                return true;
            }
            let has_caught_up = |joiner| {
                self.reports.contains_key(&joiner)
                    && !incomplete_replicas.contains(&(joiner, group_id))
            };
            if group.iter_joiners().all(has_caught_up) {
                group.members = group.get_planned_members().to_vec();
                group.target = None;
                group.epoch = map.epoch;
            }
            self.live_files.contains_key(&group_id)
        });
    }

    /// Counts only the copies on members that answered. A joiner's copy is not yet protected
    /// against a change of the group's target.
    pub fn summarize_status(&self, replica_count: usize) -> ReplicationStatus {
        let get_members =
            |group_id| self.map.groups.get(group_id).map_or(&[][..], |group| &group.members);
        let mut missing_counts = HashMap::<FileId, usize>::new();
        for (worker, file) in self.iter_missing_files() {
            *missing_counts.entry(file.id).or_default() +=
                usize::from(get_members(&file.group).contains(&worker));
        }
        let mut status = ReplicationStatus {
            group_count: self.map.groups.len(),
            moving_group_count: self
                .map
                .groups
                .values()
                .filter(|group| group.target.is_some())
                .count(),
            workers: self.summarize_workers(),
            ..ReplicationStatus::default()
        };
        let count_online_members = |group_id| {
            get_members(group_id).iter().filter(|member| self.reports.contains_key(member)).count()
        };
        // An open upload may have files in any group, which its commit will make live.
        let upload_groups = self.map.groups.keys().filter(|_| !self.uploads.records.is_empty());
        let mut min_copy_count = upload_groups
            .map(count_online_members)
            .fold(replica_count.min(self.reports.len()), usize::min);
        for (group_id, files) in &self.live_files {
            let online_count = count_online_members(group_id);
            for file in files {
                let copy_count = online_count - missing_counts.get(&file.id).unwrap_or(&0);
                min_copy_count = min_copy_count.min(copy_count);
                status.file_count += 1;
                status.file_bytes += file.length;
                status.under_replicated_file_count += u64::from(copy_count < replica_count);
                status.unavailable_file_count += u64::from(copy_count == 0);
            }
        }
        ReplicationStatus { fault_tolerance: min_copy_count.saturating_sub(1), ..status }
    }

    fn summarize_workers(&self) -> Vec<WorkerStatus> {
        let groups_by_holder = self.map.index_groups_by_holder();
        let workers = self.map.workers.iter().map(|(&node_id, record)| {
            let usage = self.reports.get(&node_id).map(|report| report.usage);
            WorkerStatus {
                node_id,
                address: record.address.clone(),
                is_online: usage.is_some(),
                is_draining: record.is_draining,
                group_count: groups_by_holder.get(&node_id).map_or(0, Vec::len),
                stored_bytes: usage.unwrap_or_default().stored_bytes,
                available_bytes: usage.unwrap_or_default().available_bytes,
            }
        });
        workers.collect()
    }

    fn iter_missing_files(&self) -> impl Iterator<Item = (NodeId, &FileRef)> {
        self.reports.iter().flat_map(|(&worker, report)| {
            report.missing_files.iter().map(move |file| (worker, file))
        })
    }
}

fn index_files(mut files: Vec<FileRef>) -> (Vec<FileId>, HashMap<GroupId, Vec<FileRef>>) {
    files.sort_unstable();
    files.dedup_by_key(|file| file.id);
    let mut files_by_group = HashMap::<_, Vec<_>>::new();
    files.iter().for_each(|&file| files_by_group.entry(file.group).or_default().push(file));
    (files.iter().map(|file| file.id).collect(), files_by_group)
}

/// Sends each online worker the live files of its groups. Workers of a directory store have no
/// files of their own.
async fn reconcile_workers(
    context: &Context,
    map: &PlacementMap,
    live_files: &HashMap<GroupId, Vec<FileRef>>,
) -> HashMap<NodeId, ReconcileReport> {
    if !context.config.store.has_worker_copies() {
        return HashMap::new();
    }
    let groups_by_holder = map.index_groups_by_holder();
    let workers: Vec<_> =
        context.get_nodes().iter().filter(|node| node.roles.fetch).cloned().collect();
    let calls = stream::iter(workers).map(|node| {
        let groups = groups_by_holder.get(&node.id).into_iter().flatten();
        let files =
            groups.filter_map(|group_id| live_files.get(group_id)).flatten().copied().collect();
        let request = Reconcile { node_id: node.id, epoch: map.epoch, files };
        async move {
            Some((
                node.id,
                context.call_node(&node.address, &request, RECONCILE_TIMEOUT).await.ok()?,
            ))
        }
    });
    calls.buffer_unordered(FAN_OUT_CONCURRENCY).filter_map(future::ready).collect().await
}
