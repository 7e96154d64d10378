//! The last step of a round: deletes orphans, and removes the records that waited for that.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{self, join_all};
use pinrank_catalog::Revision;
use pinrank_core::{NodeId, Result};
use tokio::time::Instant;

use super::foreign_files::send_releases;
use super::inspection::Inspection;
use crate::caches;
use crate::context::Context;
use crate::pending::{
    PendingDeletion, PendingRecord, list_offline_caches, remove_key_if_unchanged,
};
use crate::protocol::{GetUsage, ReleaseFiles};
use crate::store::read_start_coverage;
use crate::tombstone::{self, Marker};

const INTERVALS_BETWEEN_STORE_SWEEPS: u32 = 3600;
const INTERVALS_BETWEEN_INCONCLUSIVE_SEARCHES: u32 = 30;
/// How long listings must stay incomplete before each eviction, so that a brief fault causes none.
const INTERVALS_BEFORE_EVICTION: u32 = 10;
const USAGE_TIMEOUT: Duration = Duration::from_secs(1);

/// The records of unfinished deletions. They must be read before the inspection, so that it covers
/// every deletion that they record.
pub(super) struct DeletionRequests {
    markers: Vec<Marker>,
    /// The marked nodes that run without the fetch role, and so have no files.
    former_workers: HashSet<NodeId>,
    /// The marked workers that have evicted every cached file that the inspection does not list.
    evicted_workers: HashSet<NodeId>,
    orphans: Option<PendingRecord>,
    newer_files: Option<PendingRecord>,
    versions: Option<PendingRecord>,
    caches: Option<PendingRecord>,
}

impl DeletionRequests {
    pub async fn read(context: &Context) -> Result<Self> {
        let catalog = &context.catalog;
        let (markers, orphans, newer_files, versions, caches) = tokio::try_join!(
            tombstone::list_markers(catalog),
            PendingDeletion::Orphans.read_record(catalog),
            PendingDeletion::NewerFiles.read_record(catalog),
            PendingDeletion::Versions.read_record(catalog),
            PendingDeletion::Caches.read_record(catalog),
        )?;
        let former_workers = find_former_workers(context, &markers).await;
        Ok(Self {
            markers,
            former_workers,
            evicted_workers: HashSet::new(),
            orphans,
            newer_files,
            versions,
            caches,
        })
    }

    /// Returns whether `inspection` may resolve the marker of a worker that has answered.
    pub fn has_resolvable_marker(&self, inspection: &Inspection) -> bool {
        self.markers.iter().any(|marker| self.is_clean(inspection, marker.node.node_id))
    }

    /// If the worker then fails to delete its orphans, its marker changes and stays.
    fn is_clean(&self, inspection: &Inspection, worker: NodeId) -> bool {
        inspection.is_clean(worker)
            || self.former_workers.contains(&worker)
            || self.evicted_workers.contains(&worker)
    }
}

pub(super) struct OrphanCollector {
    next_store_sweep: Instant,
    next_newer_file_search: Instant,
    next_eviction: Option<Instant>,
    /// The revision of each record whose sweep has met ambiguous files.
    swept_revisions: HashMap<String, Revision>,
}

impl OrphanCollector {
    pub fn new() -> Self {
        Self {
            next_store_sweep: Instant::now(),
            next_newer_file_search: Instant::now(),
            next_eviction: None,
            swept_revisions: HashMap::new(),
        }
    }

    /// An incomplete `inspection` cannot tell which cached files are dead. So the caches that may
    /// have missed a deletion lose all unlisted ones, and an unreadable table blocks no erasure
    /// there.
    pub async fn evict_unlisted_files(
        &mut self,
        context: &Context,
        inspection: &Inspection,
        requests: &mut DeletionRequests,
    ) -> Result<()> {
        let delay = context.config.maintenance_interval * INTERVALS_BEFORE_EVICTION;
        let eviction_time = self.next_eviction.take().unwrap_or_else(|| Instant::now() + delay);
        if inspection.is_complete() {
            return Ok(());
        }
        if Instant::now() < eviction_time {
            self.next_eviction = Some(eviction_time);
            return Ok(());
        }
        // Without a store, the workers' files are the durable copies.
        if context.store.is_some() {
            let releases = requests.markers.iter().filter_map(|Marker { node, .. }| {
                let mut files = inspection.reports.get(&node.node_id)?.unlisted_files.clone();
                files.retain(|file| !inspection.live_files.contains_file(file.id));
                Some(ReleaseFiles { node_id: node.node_id, files })
            });
            let releases = send_releases(context, releases.collect()).await;
            requests.evicted_workers.extend(releases.iter().map(|release| release.node_id));
        }
        // A search node may be serving an unlisted segment that it could not load again.
        let select_file_ids = |file_ids| inspection.select_orphan_candidates(context, file_ids);
        if let Some(record) = requests.caches.as_ref().filter(|_| !inspection.may_omit_segments)
            && list_offline_caches(context).await?.is_empty()
            && caches::sweep_caches(context, &select_file_ids).await?
        {
            self.remove_record(context, inspection, record.key, record.revision).await?;
        }
        Ok(())
    }

    /// `has_advanced_map` is whether this round has stored the successor of the inspected map.
    pub async fn delete_orphans(
        &mut self,
        context: &Context,
        inspection: &Inspection,
        requests: DeletionRequests,
        has_advanced_map: bool,
    ) -> Result<()> {
        let mut unmarked_workers = Vec::from_iter(inspection.foreign_files.keys().copied());
        unmarked_workers
            .retain(|&id| requests.markers.iter().all(|marker| marker.node.node_id != id));
        tombstone::write_markers(context, &inspection.map, unmarked_workers).await?;
        if inspection.is_complete() {
            self.sweep_orphans(context, inspection, &requests).await?;
        } else if let Some(record) = &requests.newer_files {
            self.search_newer_files(context, inspection, record).await?;
        }
        for Marker { node, revision } in &requests.markers {
            let key = tombstone::get_marker_key(node.node_id);
            // Another controller may have written a marker for a move that it is about to complete. So a
            // clean worker's marker is removed only after the map has advanced, which fails that proposal.
            if has_advanced_map && requests.is_clean(inspection, node.node_id)
                || tombstone::is_discarded(context, &inspection.map, node.node_id)
            {
                self.remove_record(context, inspection, &key, *revision).await?;
            }
        }
        Ok(())
    }

    async fn sweep_orphans(
        &mut self,
        context: &Context,
        inspection: &Inspection,
        requests: &DeletionRequests,
    ) -> Result<()> {
        let is_periodic = Instant::now() >= self.next_store_sweep;
        let select_orphan_ids = |file_ids| inspection.select_orphan_ids(context, file_ids);
        // `newer_files` stays while versions cannot be deleted, and must not make each round list the store.
        let is_requested = requests.orphans.is_some()
            || requests.newer_files.is_some() && requests.versions.is_none();
        match is_requested {
            true => delete_all_orphans(context, inspection).await?,
            false => delete_found_orphans(context, inspection, is_periodic).await?,
        }
        if let Some(record) = &requests.orphans {
            self.remove_record(context, inspection, record.key, record.revision).await?;
        }
        let mut are_versions_deleted = true;
        // If someone else has deleted a live file, its noncurrent version is the only copy.
        if let Some(versions) = context.get_bucket_versions()
            && (is_periodic || requests.versions.is_some() || requests.newer_files.is_some())
        {
            let outcome = versions.sweep_versions(select_orphan_ids).await;
            are_versions_deleted = outcome.is_ok();
            match (outcome, &requests.versions) {
                (Ok(()), Some(record)) => {
                    self.remove_record(context, inspection, record.key, record.revision).await?
                }
                (Err(error), None) => tombstone::record_remaining_versions(context, &error).await?,
                (Ok(()), None) | (Err(_), Some(_)) => {}
            }
        }
        if let Some(record) = requests.newer_files.as_ref().filter(|_| are_versions_deleted) {
            if !is_requested {
                delete_all_orphans(context, inspection).await?;
            }
            self.remove_record(context, inspection, record.key, record.revision).await?;
        }
        if let Some(record) = &requests.caches
            && caches::sweep_caches(context, &select_orphan_ids).await?
        {
            self.remove_record(context, inspection, record.key, record.revision).await?;
        }
        if is_periodic {
            self.next_store_sweep = Instant::now()
                + context.config.maintenance_interval * INTERVALS_BETWEEN_STORE_SWEEPS;
        }
        Ok(())
    }

    /// Removes `record` if nothing could be from after a restored backup. It deletes no file, so an
    /// incomplete `inspection` suffices, and an unreadable table does not block the erasures of
    /// others.
    async fn search_newer_files(
        &mut self,
        context: &Context,
        inspection: &Inspection,
        record: &PendingRecord,
    ) -> Result<()> {
        if Instant::now() < self.next_newer_file_search {
            return Ok(());
        }
        let outcome = may_have_newer_files(context, inspection).await;
        let outcome =
            outcome.inspect_err(|error| tracing::warn!(%error, "cannot search for newer files"));
        if outcome != Ok(false) {
            self.next_newer_file_search = Instant::now()
                + context.config.maintenance_interval * INTERVALS_BETWEEN_INCONCLUSIVE_SEARCHES;
            return Ok(());
        }
        tombstone::write_markers(
            context,
            &inspection.map,
            list_silent_workers(context, inspection),
        )
        .await?;
        self.remove_record(context, inspection, record.key, record.revision).await
    }

    /// Removes a record whose sweep has succeeded. Ambiguous files take a second sweep, which deletes
    /// those of an abandoned history: the first has deleted all with a higher revision.
    async fn remove_record(
        &mut self,
        context: &Context,
        inspection: &Inspection,
        key: &str,
        revision: Revision,
    ) -> Result<()> {
        let is_second_sweep = self.swept_revisions.remove(key) == Some(revision);
        if is_second_sweep || !inspection.has_ambiguous_files.load(Ordering::Relaxed) {
            return remove_key_if_unchanged(&context.catalog, key, revision).await;
        }
        self.swept_revisions.insert(key.to_owned(), revision);
        context.controller.request_round();
        Ok(())
    }
}

/// Returns whether a possible orphan's upload had not been closed before the cluster started.
async fn may_have_newer_files(context: &Context, inspection: &Inspection) -> Result<bool> {
    let reported_files = inspection.reports.values().flat_map(|report| &report.unlisted_files);
    let mut file_ids = Vec::from_iter(reported_files.map(|file| file.id));
    if let Some(store) = &context.store {
        file_ids.extend(store.list_files().await?.iter().map(|file| file.id));
    }
    if let Some(versions) = context.get_bucket_versions() {
        let collect_ids = |versioned_ids| {
            file_ids.extend(versioned_ids);
            future::ok(HashSet::new())
        };
        versions.sweep_versions(collect_ids).await?;
    }
    let coverage = read_start_coverage(&context.catalog).await?;
    // This catalog has committed the upload of an unreadable file, so no other history has.
    let committed_uploads: HashSet<_> =
        inspection.unreadable_files.iter().map(|file| file.file_id.upload_id()).collect();
    file_ids.retain(|file_id| {
        !coverage.is_closed(file_id.upload_id())
            && !committed_uploads.contains(&file_id.upload_id())
    });
    Ok(!inspection.select_orphan_candidates(context, file_ids).await?.is_empty())
}

/// Lists the store, and marks the workers whose orphans are unknown.
async fn delete_all_orphans(context: &Context, inspection: &Inspection) -> Result<()> {
    delete_found_orphans(context, inspection, true).await?;
    tombstone::write_markers(context, &inspection.map, list_silent_workers(context, inspection))
        .await
}

async fn delete_found_orphans(
    context: &Context,
    inspection: &Inspection,
    lists_store: bool,
) -> Result<()> {
    let mut orphans = inspection.disk_orphans.clone();
    if let Some(store) = context.store.as_ref().filter(|_| lists_store) {
        orphans.extend(inspection.select_orphans(context, store.list_files().await?).await?);
    }
    if orphans.is_empty() {
        return Ok(());
    }
    tracing::info!(file_count = orphans.len(), "deleting orphaned files");
    tombstone::delete_orphans(context, &Vec::from_iter(orphans)).await
}

/// The nodes are asked, because the list of members may be older than their markers.
async fn find_former_workers(context: &Context, markers: &[Marker]) -> HashSet<NodeId> {
    let nodes = context.get_nodes();
    let is_marked = |id| markers.iter().any(|marker| marker.node.node_id == id);
    let mut calls = Vec::new();
    for node in nodes.iter().filter(|node| !node.roles.fetch && is_marked(node.id)) {
        calls.push(async move {
            let usage = context.call_node(&node.address, &GetUsage, USAGE_TIMEOUT).await.ok()?;
            (usage.stored_bytes == 0).then_some(node.id)
        });
    }
    join_all(calls).await.into_iter().flatten().collect()
}

/// Lists the workers that may have orphans which the inspection has not seen.
fn list_silent_workers(context: &Context, inspection: &Inspection) -> Vec<NodeId> {
    let groups_by_holder = inspection.map.index_groups_by_holder();
    let has_files =
        |worker: &NodeId| context.store.is_some() || groups_by_holder.contains_key(worker);
    let workers = inspection.map.workers.keys().copied().filter(has_files);
    workers.filter(|worker| !inspection.reports.contains_key(worker)).collect()
}
