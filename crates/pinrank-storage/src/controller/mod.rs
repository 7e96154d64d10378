//! The controller: one coordinator that maintains placement, drives repair and removes garbage.
//!
//! It is the live coordinator with the best verdict, the highest duty priority and then the lowest node
//! ID, which costs no catalog request. Two nodes may briefly both act as the controller; that is harmless,
//! because each change is a CAS or rests on evidence that stays true.

mod fencing;
mod foreign_files;
mod inspection;
mod known_disks;
mod live_index;
mod orphans;
mod outages;
mod recent_writes;
mod rollback;
mod round;
mod store_damage;
mod store_sweep;
mod summary;

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use pinrank_catalog::{Duty, Membership, NodeInfo};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{BlobHandle, Error, FileId, FileRef, GroupId, NodeId, Result};
use pinrank_rpc::Router;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

pub(crate) use self::known_disks::record_known_disks;
pub(crate) use self::rollback::{read_history_id, record_rollback};
use self::store_damage::StoreDamage;
pub(crate) use self::store_damage::send_damage_reports;
use crate::context::Context;
use crate::placement::{PlacementMap, WorkerSet};
use crate::protocol::{
    AwaitRound, GetLastRound, ListBlobs, ListOpenUploads, ListUnavailableGroups, ScheduleRound,
    VerifyStoredRange,
};
use crate::status::RoundReport;
use crate::{ReplicationStatus, StorageStatus, UnreadableFile, placement, tombstone};

const SCHEDULE_TIMEOUT: Duration = Duration::from_secs(5);
const LAST_ROUND_TIMEOUT: Duration = Duration::from_secs(1);

/// After this long, a status request gets the result of the previous round, marked as stale.
const ROUND_TIMEOUT: Duration = Duration::from_secs(4);

/// Listing the blobs of a pack loads the segments that reference it.
const BLOB_LISTING_TIMEOUT: Duration = Duration::from_secs(60);

const INTERVALS_BETWEEN_TOMBSTONE_CHECKS: u32 = 5;

/// The result of [`LiveFiles::list_live_files`].
#[derive(Default)]
pub struct LiveFileListing {
    /// Includes the unreadable files, so that they are repaired. Duplicates are allowed. A list
    /// costs the controller nothing if the previous listing had a clone of it.
    pub file_lists: Vec<Arc<[FileRef]>>,
    /// The listing is complete only if this is empty.
    pub unreadable_files: Vec<UnreadableFile>,
    /// Whether an unreadable file may reference other files than packs.
    pub may_omit_segments: bool,
}

/// The set of committed files, which the table layer defines.
#[async_trait]
pub trait LiveFiles: Send + Sync + 'static {
    /// Returns every file, of every table, that was committed before the call and that a reader
    /// may still need, unless only one of the listing's `unreadable_files` references it. It must
    /// fail rather than omit another file: the controller deletes committed files that are not listed.
    async fn list_live_files(&self) -> Result<LiveFileListing>;

    /// Returns the files of [`Self::list_live_files`] that the catalog and the tables' logs name.
    /// It may omit the packs, whose listing takes a read for each segment.
    async fn list_root_files(&self) -> Result<Vec<FileRef>> {
        Ok(self.list_live_files().await?.file_lists.concat())
    }

    /// Returns the handles by which live files reference `pack`: none if it is not a pack.
    async fn list_blobs(&self, pack: FileId) -> Result<Vec<BlobHandle>>;
}

/// Connects request handlers with the controller's loops.
#[derive(Default)]
pub(crate) struct ControllerSignals {
    round_requested: Notify,
    started_round_count: AtomicU64,
    /// The number of the last round and, unless it failed, its result and start time.
    last_round: watch::Sender<(u64, Option<(RoundReport, Instant)>)>,
    /// The online workers that are being replaced, and so get no new groups.
    failed_workers: watch::Sender<HashSet<NodeId>>,
    /// The last result of [`inspection::Inspection::list_unavailable_groups`].
    unavailable_groups: Mutex<Vec<GroupId>>,
    store_damage: StoreDamage,
    /// Weak, because the table layer owns the storage.
    live_files: OnceLock<Weak<dyn LiveFiles>>,
}

impl ControllerSignals {
    pub fn request_round(&self) {
        self.round_requested.notify_one();
    }

    fn get_last_report(&self) -> Option<RoundReport> {
        let (mut report, start_time) = self.last_round.borrow().1.clone()?;
        report.replication.age_ms = start_time.elapsed().as_millis() as u64;
        Some(report)
    }

    async fn await_round(&self) -> Option<RoundReport> {
        let started_round_count = self.started_round_count.load(Ordering::SeqCst);
        self.round_requested.notify_one();
        let mut rounds = self.last_round.subscribe();
        let next_round = rounds.wait_for(|(number, _)| *number > started_round_count);
        let is_stale = tokio::time::timeout(ROUND_TIMEOUT, next_round).await.is_err();
        let mut report = self.get_last_report()?;
        report.replication.is_stale = is_stale;
        Some(report)
    }
}

pub(crate) fn add_routes(context: &Arc<Context>, router: &mut Router) {
    context.add_route(router, |context, ListOpenUploads| async move {
        Ok(context.open_uploads.lock().iter().copied().collect())
    });
    context.add_route(router, |context, ListBlobs(pack)| async move {
        let live_files = context.controller.live_files.get().and_then(Weak::upgrade);
        let live_files = live_files.ok_or_else(|| Error::unavailable("no controller runs here"))?;
        live_files.list_blobs(pack).await
    });
    context.add_route(router, |context, AwaitRound| async move {
        Ok(context.controller.await_round().await)
    });
    context.add_route(router, |context, GetLastRound| async move {
        Ok(context.controller.get_last_report())
    });
    context.add_route(router, |context, ListUnavailableGroups| async move {
        Ok(context.controller.unavailable_groups.lock().clone())
    });
    context.add_route(router, |context, VerifyStoredRange(range)| async move {
        if context.controller.store_damage.add_report(range) {
            context.controller.request_round();
        }
        Ok(())
    });
    context.add_route(router, |context, ScheduleRound| async move {
        context.controller.request_round();
        Ok(())
    });
}

pub(crate) fn get_controller_address(context: &Context) -> Result<String> {
    // A worker that does not watch the members has only the view of its start.
    let is_view_current = !context.get_nodes().is_empty();
    (context.cluster_health.get_view().find_first_coordinator().filter(|_| is_view_current))
        .map(|node| node.address.clone())
        .or_else(|| context.placement.get_map().controller_address.clone())
        .ok_or_else(|| Error::unavailable("no coordinator is online"))
}

pub(crate) async fn schedule_round(context: &Context) -> Result<()> {
    context
        .rpc_client
        .call(&get_controller_address(context)?, &ScheduleRound, SCHEDULE_TIMEOUT)
        .await
}

pub(crate) async fn list_blobs(context: &Context, pack: FileId) -> Result<Vec<BlobHandle>> {
    let address = get_controller_address(context)?;
    context.rpc_client.call(&address, &ListBlobs(pack), BLOB_LISTING_TIMEOUT).await
}

/// Returns the result of a new round, or `None` if the controller cannot provide one.
pub(crate) async fn await_round(context: &Context) -> Option<RoundReport> {
    let address = &get_controller_address(context).ok()?;
    let timeout = ROUND_TIMEOUT + Duration::from_secs(1);
    context.call_node(address, &AwaitRound, timeout).await.ok()?
}

pub(crate) async fn get_last_round(context: &Context) -> Option<RoundReport> {
    let address = &get_controller_address(context).ok()?;
    context.call_node(address, &GetLastRound, LAST_ROUND_TIMEOUT).await.ok()?
}

pub(crate) async fn get_status(context: &Context) -> StorageStatus {
    let report = if context.store.is_none() {
        await_round(context).await
    } else {
        match get_last_round(context).await {
            // The operator may have restored the files since.
            Some(report) if !report.damaged_file_ids.is_empty() => {
                await_round(context).await.or(Some(report))
            }
            report => report,
        }
    };
    let (replication, unreadable_files, damaged_file_ids) = report
        .map(|report| (Some(report.replication), report.unreadable_files, report.damaged_file_ids))
        .unwrap_or_default();
    let map = context.placement.get_map();
    let is_complete = |status: &ReplicationStatus| {
        let is_listed = |node: &NodeInfo| {
            // The list omits a drained worker that has no group and does not answer.
            status.workers.binary_search_by_key(&node.id, |worker| worker.node_id).is_ok()
                || map.is_draining(node.id)
        };
        unreadable_files.is_empty()
            && context.get_nodes().iter().filter(|node| node.roles.fetch).all(is_listed)
            && status.under_replicated_file_count == 0
            && status.under_spread_file_count == 0
            && status.fault_tolerance + 1 == context.replica_count
            && status.workers.iter().all(|worker| !worker.is_draining || worker.group_count == 0)
    };
    let replication = replication
        .filter(|_| context.store.is_none())
        .map(|status| ReplicationStatus { was_replicated: is_complete(&status), ..status });
    let is_replicated = |status: &ReplicationStatus| status.was_replicated && !status.is_stale;
    StorageStatus {
        store: context.config.store.to_string(),
        replica_count: context.replica_count,
        is_replicated: context.store.is_some() || replication.as_ref().is_some_and(is_replicated),
        replication,
        unreadable_files,
        damaged_file_ids,
    }
}

pub(crate) async fn run_when_elected(context: &Context, live_files: Arc<dyn LiveFiles>) {
    context.controller.live_files.get_or_init(|| Arc::downgrade(&live_files));
    let run_controller = || async {
        let _term = ControllerTerm(context);
        tracing::info!("this node is now the storage controller");
        tokio::select! {
            () = admit_workers(context) => {}
            () = round::run_rounds(context, live_files.as_ref()) => {}
            () = fencing::fence_abandoned_uploads(context) => {}
            () = apply_old_tombstones(context) => {}
            () = crate::ephemeral::declare_ended_processes(context) => {}
        }
    };
    loop {
        context.cluster_health.run_duty(Duty::StorageController, 1, run_controller).await;
    }
}

/// Discards the controller's results when this node stops being the controller.
struct ControllerTerm<'a>(&'a Context);

impl Drop for ControllerTerm<'_> {
    fn drop(&mut self) {
        self.0.controller.last_round.send_modify(|(_, status)| *status = None);
        self.0.controller.unavailable_groups.lock().clear();
        crate::metrics::UNDER_REPLICATED_FILES.set(0);
    }
}

/// Registers new workers and gives them groups, in at most one change of the map for each interval.
async fn admit_workers(context: &Context) {
    let mut node_updates = context.nodes.clone();
    let mut failure_updates = context.controller.failed_workers.subscribe();
    loop {
        node_updates.mark_unchanged();
        let failed_workers = failure_updates.borrow_and_update().clone();
        let (map, replica_count, has_groups) =
            (context.placement.get_map(), context.replica_count, context.store.is_none());
        let (nodes, has_omitted_nodes) = list_admissible_nodes(context, &map).await;
        let mut successor = map.create_successor();
        successor.controller_address = context.get_address(context.node_id);
        let successor = run_blocking(move || {
            let workers = nodes.iter().filter(|node| node.roles.fetch);
            for node in nodes.iter() {
                if node.roles.fetch || successor.is_discarded(node.id) {
                    successor.register_worker(node.id, &node.address, node.zone.as_ref());
                }
            }
            if has_groups {
                let workers = workers.filter(|node| {
                    !successor.is_draining(node.id) && !failed_workers.contains(&node.id)
                });
                let workers = WorkerSet::from_nodes(workers, replica_count);
                placement::add_missing_groups(&mut successor, &workers, &mut rand::rng());
            }
            Ok(successor)
        });
        if let Ok(successor) = successor.await
            && !successor.has_same_content(&map)
        {
            if let Err(error) = placement::propose_map(context, successor).await {
                tracing::warn!(%error, "cannot add workers to the placement map");
            }
            context.sleep_intervals(1).await;
            continue;
        }
        tokio::select! {
            Ok(()) = node_updates.changed() => {}
            Ok(()) = failure_updates.changed() => {}
            () = context.placement.wait_for_change(&map) => {}
            // The view does not change if an omitted node registers again.
            () = context.sleep_intervals(1), if has_omitted_nodes => {}
        }
    }
}

/// Returns the live nodes, without the discarded ones of `map` that have no registration now. A view
/// keeps a node for a while after its end, and that must not withdraw a declaration. The second
/// value is whether the result omits a node of the view.
async fn list_admissible_nodes(context: &Context, map: &PlacementMap) -> (Vec<NodeInfo>, bool) {
    let view = context.get_nodes();
    let mut nodes = Vec::clone(&view);
    if nodes.iter().any(|node| map.is_discarded(node.id)) {
        let members = Membership::list_members(&context.catalog).await.unwrap_or_default();
        let is_registered = |id| members.iter().any(|member| member.id == id);
        nodes.retain(|node| !map.is_discarded(node.id) || is_registered(node.id));
    }
    let is_incomplete = nodes.len() < view.len();
    (nodes, is_incomplete)
}

/// Applies the tombstones that their writer has not applied by the second check.
async fn apply_old_tombstones(context: &Context) {
    let mut checked_revision = 0;
    loop {
        context.sleep_intervals(INTERVALS_BETWEEN_TOMBSTONE_CHECKS).await;
        let Ok((revision, is_found)) =
            tombstone::find_old_tombstone(&context.catalog, checked_revision).await
        else {
            continue;
        };
        checked_revision = revision;
        if is_found && let Err(error) = tombstone::apply_tombstones(context).await {
            tracing::warn!(%error, "cannot apply tombstones");
        }
    }
}
