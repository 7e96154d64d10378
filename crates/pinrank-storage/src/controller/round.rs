//! A reconciliation round: survey the cluster, delete orphans, and advance the placement map.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{TryStreamExt, future};
use pinrank_catalog::NodeInfo;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{FileRef, NodeId, Result, UploadId};
use tokio::time::{Instant, sleep};

use super::LiveFiles;
use super::survey::Survey;
use crate::context::Context;
use crate::placement::{MoveInputs, PlacementMap, plan_moves};
use crate::tombstone::{self, Marker};
use crate::{ReplicationStatus, metrics};

/// The time between rounds, in maintenance intervals, with and without pending work.
const BUSY_INTERVALS: u32 = 2;
const IDLE_INTERVALS: u32 = 60;
const INTERVALS_BETWEEN_STORE_SWEEPS: u32 = 3600;

/// The limit on the markers of workers that are no longer in the placement map.
const MAX_FORMER_WORKER_MARKERS: usize = 64;

struct RoundOutcome {
    status: ReplicationStatus,
    has_pending_work: bool,
    listing_duration: Duration,
}

struct Controller<'a> {
    context: &'a Context,
    /// When each worker in the map was first seen to be offline.
    offline_times: HashMap<NodeId, Instant>,
    previous_uploads: HashSet<UploadId>,
    next_store_sweep: Instant,
}

/// Runs a round on request, on a change of membership, and periodically.
pub(super) async fn run_rounds(context: &Context, live_files: &dyn LiveFiles) {
    let (signals, interval) = (&context.controller, context.config.maintenance_interval);
    let mut controller = Controller {
        context,
        offline_times: HashMap::new(),
        previous_uploads: HashSet::new(),
        next_store_sweep: Instant::now(),
    };
    let mut node_updates = context.nodes.clone();
    let mut previous_listing_duration = Duration::ZERO;
    loop {
        let node_count = node_updates.borrow_and_update().len() as u32;
        let round_number = signals.started_round_count.fetch_add(1, Ordering::SeqCst) + 1;
        let outcome = controller.run_round(live_files).await;
        let outcome = outcome
            .inspect_err(|error| tracing::warn!(%error, "a reconciliation round failed"))
            .ok();
        let is_busy = outcome.as_ref().is_none_or(|outcome| outcome.has_pending_work);
        let listing_duration =
            outcome.as_ref().map_or(Duration::ZERO, |outcome| outcome.listing_duration);
        signals.last_round.send_replace((round_number, outcome.map(|outcome| outcome.status)));

        // The pause bounds the controller's share of a core, whatever the number of nodes and
        // files. It uses the shorter of two listings, because one may have waited for a fault.
        let listing_cost = listing_duration.min(previous_listing_duration);
        previous_listing_duration = listing_duration;
        sleep(interval * node_count / 500 + listing_cost * 4).await;
        let period =
            interval.max(listing_cost) * if is_busy { BUSY_INTERVALS } else { IDLE_INTERVALS };
        tokio::select! {
            () = sleep(period) => {}
            () = signals.round_requested.notified() => {}
            Ok(()) = node_updates.changed() => {}
        }
    }
}

impl Controller<'_> {
    async fn run_round(&mut self, live_files: &dyn LiveFiles) -> Result<RoundOutcome> {
        let context = self.context;
        if context.controller.is_store_sweep_due.swap(false, Ordering::Relaxed) {
            self.next_store_sweep = Instant::now();
        }
        // The markers are read first, so that the survey covers every deletion that they record.
        let markers = tombstone::list_markers(&context.catalog).await?;
        let survey = Arc::new(Survey::collect(context, live_files).await?);
        let lost_workers = self.find_lost_workers(&survey.map);

        // During a bulk load the committed bytes say little, and moves would wait for its uploads.
        let uploads: HashSet<_> = survey.uploads.records.keys().copied().collect();
        let can_rebalance = uploads.is_disjoint(&self.previous_uploads);
        self.previous_uploads = uploads;
        let threshold_bytes = can_rebalance.then_some(context.config.rebalance_threshold_bytes);
        let (input, replica_count) = (survey.clone(), context.replica_count);
        let (status, successor) = run_blocking(move || {
            let status = input.summarize_status(replica_count);
            Ok((status, plan_successor(&input, &lost_workers, threshold_bytes)))
        })
        .await?;
        if context.store.is_none() {
            metrics::UNDER_REPLICATED_FILES.set(status.under_replicated_file_count as i64);
        }

        if !successor.has_same_content(&survey.map) {
            // Tombstones no longer reach a worker that leaves a group, so it is marked until a
            // later round has seen it delete the group's files.
            tombstone::write_markers(
                context,
                &survey.map,
                list_removed_holders(context, &survey, &successor),
            )
            .await?;
            context.placement.propose_map(successor).await?;
            context.controller.round_requested.notify_one();
        }
        self.delete_orphans(&survey).await?;
        self.remove_markers(&survey, &markers).await?;

        let is_silent =
            |node: &NodeInfo| node.roles.fetch && !survey.reports.contains_key(&node.id);
        let has_pending_work = status.moving_group_count > 0
            || survey.reports.values().any(|report| !report.missing_files.is_empty())
            || context.config.store.has_worker_copies()
                && (!self.offline_times.is_empty() || context.get_nodes().iter().any(is_silent));
        Ok(RoundOutcome { status, has_pending_work, listing_duration: survey.listing_duration })
    }

    /// Returns the offline workers that are no longer waited for.
    fn find_lost_workers(&mut self, map: &PlacementMap) -> HashSet<NodeId> {
        let context = self.context;
        let online_workers: HashSet<_> = context
            .get_nodes()
            .iter()
            .filter(|node| node.roles.fetch)
            .map(|node| node.id)
            .collect();
        let offline_workers = map.workers.keys().filter(|worker| !online_workers.contains(worker));
        let get_offline_time =
            |worker| self.offline_times.get(worker).copied().unwrap_or_else(Instant::now);
        self.offline_times =
            offline_workers.map(|worker| (*worker, get_offline_time(worker))).collect();
        let is_lost = |worker: &NodeId| {
            self.offline_times[worker].elapsed() >= context.config.replacement_delay
                || map.is_draining(*worker)
                || context.is_superseded(*worker, &map.workers[worker].address)
        };
        self.offline_times.keys().copied().filter(is_lost).collect()
    }

    async fn delete_orphans(&mut self, survey: &Survey) -> Result<()> {
        let context = self.context;
        let unlisted_files = survey.reports.values().flat_map(|report| &report.unlisted_files);
        let mut orphans: BTreeSet<FileRef> =
            unlisted_files.filter(|file| survey.is_orphan(file.id)).copied().collect();
        let is_sweep_due = Instant::now() >= self.next_store_sweep;
        if let Some(store) = context.store.as_ref().filter(|_| is_sweep_due) {
            let files =
                store.list_files().try_filter(|file| future::ready(survey.is_orphan(file.id)));
            orphans.extend(files.try_collect::<Vec<_>>().await?);
        }
        if !orphans.is_empty() {
            tracing::info!(file_count = orphans.len(), "deleting orphaned files");
            tombstone::delete_orphans(context, &Vec::from_iter(orphans)).await?;
        }
        if is_sweep_due {
            self.next_store_sweep = Instant::now()
                + context.config.maintenance_interval * INTERVALS_BETWEEN_STORE_SWEEPS;
        }
        Ok(())
    }

    /// Removes the markers of workers that are clean now, and of disks that will not return.
    async fn remove_markers(&self, survey: &Survey, markers: &[Marker]) -> Result<()> {
        let mut former_worker_count = 0;
        for marker in markers {
            let node_id = marker.node.node_id;
            let is_former_worker = !survey.map.workers.contains_key(&node_id);
            former_worker_count += usize::from(is_former_worker);
            // If the worker failed to delete its orphans, its marker has changed and stays.
            if survey.reports.contains_key(&node_id)
                || is_discarded(self.context, &survey.map, node_id, &marker.node.address)
                || is_former_worker && former_worker_count > MAX_FORMER_WORKER_MARKERS
            {
                marker.remove_if_unchanged(&self.context.catalog).await?;
            }
        }
        Ok(())
    }
}

/// Returns whether a worker's disk was replaced, or was drained while offline.
fn is_discarded(context: &Context, map: &PlacementMap, worker: NodeId, address: &str) -> bool {
    context.is_superseded(worker, address)
        || map.is_draining(worker) && context.get_address(worker).is_none()
}

fn plan_successor(
    survey: &Survey,
    lost_workers: &HashSet<NodeId>,
    rebalance_threshold_bytes: Option<u64>,
) -> PlacementMap {
    let sum_bytes = |files: &[FileRef]| files.iter().map(|file| file.length).sum::<u64>();
    let mut map = survey.map.create_successor();
    survey.complete_moves(&mut map);
    let mut inputs = MoveInputs {
        group_bytes: survey
            .live_files
            .iter()
            .map(|(&group_id, files)| (group_id, sum_bytes(files)))
            .collect(),
        rebalance_threshold_bytes,
        ..MoveInputs::default()
    };
    for (&worker, record) in &map.workers {
        if record.is_draining || lost_workers.contains(&worker) {
            inputs.leaving_workers.insert(worker);
        } else if let Some(report) = survey.reports.get(&worker) {
            let available_bytes =
                report.usage.available_bytes.checked_sub(sum_bytes(&report.missing_files));
            inputs.available_bytes.insert(worker, available_bytes.unwrap_or(0));
            inputs.full_workers.extend(available_bytes.is_none().then_some(worker));
        }
    }
    plan_moves(&mut map, inputs);
    let groups_by_holder = map.index_groups_by_holder();
    map.workers.retain(|worker, _| {
        !lost_workers.contains(worker) || groups_by_holder.contains_key(worker)
    });
    map
}

/// Lists the workers that may keep files for which `successor` no longer makes them responsible.
fn list_removed_holders(
    context: &Context,
    survey: &Survey,
    successor: &PlacementMap,
) -> Vec<NodeId> {
    let mut workers = BTreeSet::new();
    for (group_id, group) in &survey.map.groups {
        let next_group = successor.groups.get(group_id);
        workers.extend(
            group
                .iter_holders()
                .filter(|&holder| next_group.is_none_or(|group| !group.has_holder(holder))),
        );
    }
    if context.store.is_some() {
        workers.extend(
            survey.map.workers.keys().filter(|worker| !successor.workers.contains_key(worker)),
        );
    }
    workers.retain(|worker| {
        !is_discarded(context, &survey.map, *worker, &survey.map.workers[worker].address)
    });
    Vec::from_iter(workers)
}
