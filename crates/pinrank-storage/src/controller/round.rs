//! A reconciliation round: inspect the cluster, delete orphans, and advance the placement map.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pinrank_catalog::NodeInfo;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{FileRef, NodeId, Result, UploadId};
use tokio::time::{Instant, sleep};

use super::LiveFiles;
use super::foreign_files::{RepairSources, list_repair_sources};
use super::inspection::Inspection;
use super::live_index::LiveIndex;
use super::orphans::{DeletionRequests, OrphanCollector};
use super::outages::{Outages, UnusableWorkers};
use super::recent_writes::RecentWrites;
use super::store_sweep::{SweepRequests, SweepSender};
use crate::context::Context;
use crate::placement::{MoveInputs, PlacementMap, plan_moves, propose_map};
use crate::status::RoundReport;
use crate::{UnreadableFile, metrics};

/// The time between rounds, in maintenance intervals, with and without pending work.
const BUSY_INTERVALS: u32 = 2;
const IDLE_INTERVALS: u32 = 60;

struct RoundOutcome {
    report: RoundReport,
    has_pending_work: bool,
    listing_cost: Duration,
}

struct Controller<'a> {
    context: &'a Context,
    outages: Outages,
    recent_writes: RecentWrites,
    repair_sources: RepairSources,
    previous_uploads: HashSet<UploadId>,
    orphan_collector: OrphanCollector,
    sweeps: SweepSender,
    live_index: Arc<LiveIndex>,
}

pub(super) async fn run_rounds(context: &Context, live_files: &dyn LiveFiles) {
    let (sweeps, run_sweeps) = SweepSender::new(context);
    tokio::join!(repeat_rounds(context, live_files, sweeps), run_sweeps);
}

/// Runs a round on request, on a change of membership, and periodically.
async fn repeat_rounds(context: &Context, live_files: &dyn LiveFiles, sweeps: SweepSender) {
    let (signals, interval) = (&context.controller, context.config.maintenance_interval);
    let mut controller = Controller {
        context,
        outages: Outages::load(context).await,
        recent_writes: RecentWrites::default(),
        repair_sources: RepairSources::new(),
        previous_uploads: HashSet::new(),
        orphan_collector: OrphanCollector::default(),
        sweeps,
        live_index: Arc::default(),
    };
    let mut node_updates = context.nodes.clone();
    let mut previous_listing_cost = Duration::ZERO;
    loop {
        let node_count = node_updates.borrow_and_update().len() as u32;
        let round_number = signals.started_round_count.fetch_add(1, Ordering::SeqCst) + 1;
        let start_time = Instant::now();
        let outcome = controller.run_round(live_files).await;
        let outcome = outcome
            .inspect_err(|error| tracing::warn!(%error, "a reconciliation round failed"))
            .ok();
        let is_busy = outcome.as_ref().is_none_or(|outcome| outcome.has_pending_work);
        let last_listing_cost =
            outcome.as_ref().map_or(Duration::ZERO, |outcome| outcome.listing_cost);
        let report = outcome.map(|outcome| (outcome.report, start_time));
        signals.last_round.send_replace((round_number, report));

        // The pause bounds the controller's share of a core, whatever the number of nodes and
        // files. It uses the cheaper of two listings, because the first one indexes all files, and a
        // stall of the process counts as a cost.
        let listing_cost = last_listing_cost.min(previous_listing_cost);
        previous_listing_cost = last_listing_cost;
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
        let (mut requests, sweep_requests) =
            tokio::try_join!(DeletionRequests::read(context), SweepRequests::read(context))?;
        let store_damage = &context.controller.store_damage;
        let suspect_ranges = store_damage.take_ranges();
        let inspection =
            Inspection::collect(context, live_files, &mut self.live_index, &self.repair_sources);
        let inspection = Arc::new(inspection.await?);
        self.repair_sources = list_repair_sources(context, &inspection);
        self.log_unreadable_files(&inspection);
        let UnusableWorkers { lost_workers, failed_workers, blocked_joiners, isolated_workers } =
            self.outages.update(context, &inspection);
        context.controller.failed_workers.send_if_modified(|workers| {
            std::mem::replace(workers, failed_workers.clone()) != failed_workers
        });
        if let Err(error) = self.outages.store_record(context, &inspection).await {
            tracing::warn!(%error, "cannot store the durations of the workers' outages");
        }
        let used_groups = self.recent_writes.list_used_groups(context, &inspection);
        let may_defer_spreading = !used_groups.is_empty();

        // During a bulk load the committed bytes say little, and moves would wait for its uploads.
        let uploads: HashSet<_> = inspection.uploads.records.keys().copied().collect();
        let can_rebalance = uploads.is_disjoint(&self.previous_uploads);
        self.previous_uploads = uploads;
        let threshold_bytes = can_rebalance.then_some(context.config.rebalance_threshold_bytes);
        let (input, replica_count) = (inspection.clone(), context.replica_count);
        let (status, unavailable_groups, successor) = run_blocking(move || {
            let mut status = input.summarize_status(replica_count);
            status.isolated_worker_ids.extend(BTreeSet::from_iter(&isolated_workers));
            let inputs = MoveInputs {
                replica_count,
                rebalance_threshold_bytes: threshold_bytes,
                lost_workers: &lost_workers | &failed_workers,
                blocked_joiners,
                isolated_workers,
                used_groups,
                ..MoveInputs::default()
            };
            let unavailable_groups = input.list_unavailable_groups(&failed_workers, &lost_workers);
            Ok((status, unavailable_groups, plan_successor(&input, &lost_workers, inputs)))
        })
        .await?;
        if context.store.is_none() {
            metrics::UNDER_REPLICATED_FILES.set(status.under_replicated_file_count as i64);
            *context.controller.unavailable_groups.lock() = unavailable_groups;
        }

        self.orphan_collector.evict_unlisted_files(context, &inspection, &mut requests).await?;
        let has_changes = !successor.has_same_content(&inspection.map);
        let mut has_advanced_map = false;
        if has_changes || requests.has_resolvable_marker(context, &inspection) {
            has_advanced_map = propose_map(context, successor).await?;
            if has_changes || !has_advanced_map {
                context.controller.request_round();
            }
        }
        self.orphan_collector
            .delete_orphans(context, &inspection, &requests, has_advanced_map)
            .await?;
        let is_swept = self.sweeps.offer_sweep(inspection.clone(), sweep_requests).await;

        let is_silent =
            |node: &NodeInfo| node.roles.fetch && !inspection.reports.contains_key(&node.id);
        let has_pending_work = status.moving_group_count > 0
            || !is_swept
            || !inspection.is_complete()
            || inspection.foreign_files.keys().any(|worker| inspection.reports[worker].is_writable)
            || may_defer_spreading && status.under_spread_file_count > 0
            || inspection.reports.values().any(|report| !report.missing_files.is_empty())
            || context.config.store.has_worker_copies()
                && (self.outages.list_workers().any(|entry| !inspection.map.is_draining(entry.0))
                    || context.get_nodes().iter().any(is_silent));
        let report = RoundReport {
            replication: status,
            verified_markers: requests.list_verified_markers(&inspection),
            unreadable_files: inspection.unreadable_files.clone(),
            damaged_file_ids: store_damage
                .verify_ranges(context, suspect_ranges, &inspection.live_files)
                .await,
        };
        Ok(RoundOutcome { report, has_pending_work, listing_cost: inspection.listing_cost })
    }

    /// Logs the unreadable files that the previous round did not report.
    fn log_unreadable_files(&self, inspection: &Inspection) {
        let last_round = self.context.controller.last_round.borrow();
        let logged_files =
            last_round.1.as_ref().map_or(&[][..], |(report, _)| &report.unreadable_files);
        for UnreadableFile { table, file_id, error, .. } in &inspection.unreadable_files {
            if !logged_files.iter().any(|file| file.file_id == *file_id) {
                tracing::error!(table, %file_id, error, "a metadata file is unreadable");
            }
        }
    }
}

/// `lost_workers` are the offline ones among those of `inputs`, whose sizes and other workers it adds.
fn plan_successor(
    inspection: &Inspection,
    lost_workers: &HashSet<NodeId>,
    mut inputs: MoveInputs,
) -> PlacementMap {
    let sum_bytes = |files: &[FileRef]| files.iter().map(|file| file.length).sum::<u64>();
    let mut map = inspection.map.create_successor();
    inspection.complete_moves(&mut map);
    let groups = inspection.live_files.groups.iter();
    inputs.group_bytes = groups.map(|(&group_id, group)| (group_id, group.byte_count)).collect();
    for &worker in map.workers.keys() {
        if map.is_draining(worker) || inputs.lost_workers.contains(&worker) {
            inputs.leaving_workers.insert(worker);
            // A move that waits for a complete listing may have only its joiners' copies left.
            if !inspection.is_complete()
                && inspection.reports.get(&worker).is_some_and(|report| report.is_writable)
            {
                inputs.retained_joiners.insert(worker);
            }
        } else if let Some(report) = inspection.reports.get(&worker) {
            let available_bytes =
                report.usage.available_bytes.checked_sub(sum_bytes(&report.missing_files));
            let available_bytes = available_bytes.filter(|_| report.is_writable);
            inputs.available_bytes.insert(worker, available_bytes.unwrap_or(0));
            inputs.full_workers.extend(available_bytes.is_none().then_some(worker));
        }
    }
    plan_moves(&mut map, inputs);
    let groups_by_holder = map.index_groups_by_holder();
    // A drained worker is never removed, because it would be admitted again when it returns.
    map.workers.retain(|worker, _| {
        !lost_workers.contains(worker)
            || inspection.map.is_draining(*worker)
            || groups_by_holder.contains_key(worker)
    });
    map
}
