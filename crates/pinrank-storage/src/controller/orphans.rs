//! The last step of a round: deletes orphans, and removes the records that waited for that.

use std::collections::BTreeSet;

use futures::{TryStreamExt, future};
use pinrank_catalog::Catalog;
use pinrank_core::{FileRef, NodeId, Result};
use tokio::time::Instant;

use super::survey::Survey;
use crate::caches;
use crate::context::Context;
use crate::pending::{PendingDeletion, PendingRecord};
use crate::tombstone::{self, Marker};

const INTERVALS_BETWEEN_STORE_SWEEPS: u32 = 3600;

/// The records of unfinished deletions. They must be read before the survey, so that it covers
/// every deletion that they record.
pub(super) struct DeletionRequests {
    markers: Vec<Marker>,
    orphans: Option<PendingRecord>,
    versions: Option<PendingRecord>,
    caches: Option<PendingRecord>,
}

impl DeletionRequests {
    pub async fn read(catalog: &Catalog) -> Result<Self> {
        let (markers, orphans, versions, caches) = tokio::try_join!(
            tombstone::list_markers(catalog),
            PendingDeletion::Orphans.read_record(catalog),
            PendingDeletion::Versions.read_record(catalog),
            PendingDeletion::Caches.read_record(catalog),
        )?;
        Ok(Self { markers, orphans, versions, caches })
    }

    /// Returns whether `survey` may resolve the marker of a worker that has answered.
    pub fn has_resolvable_marker(&self, survey: &Survey) -> bool {
        self.markers.iter().any(|marker| is_clean(survey, marker))
    }
}

pub(super) struct OrphanCollector {
    next_store_sweep: Instant,
}

impl OrphanCollector {
    pub fn new() -> Self {
        Self { next_store_sweep: Instant::now() }
    }

    /// `has_advanced_map` is whether this round has stored the successor of the surveyed map.
    pub async fn delete_orphans(
        &mut self,
        context: &Context,
        survey: &Survey,
        requests: DeletionRequests,
        has_advanced_map: bool,
    ) -> Result<()> {
        if survey.is_complete() {
            let is_periodic = Instant::now() >= self.next_store_sweep;
            delete_found_orphans(context, survey, is_periodic || requests.orphans.is_some())
                .await?;
            if let Some(record) = requests.orphans {
                tombstone::write_markers(
                    context,
                    &survey.map,
                    list_silent_workers(context, survey),
                )
                .await?;
                record.remove_if_unchanged(&context.catalog).await?;
            }
            if is_periodic || requests.versions.is_some() {
                delete_orphaned_versions(context, survey, requests.versions).await?;
            }
            if let Some(record) = requests.caches
                && caches::sweep_caches(context, &|file_id| survey.is_orphan(file_id)).await?
            {
                record.remove_if_unchanged(&context.catalog).await?;
            }
            if is_periodic {
                self.next_store_sweep = Instant::now()
                    + context.config.maintenance_interval * INTERVALS_BETWEEN_STORE_SWEEPS;
            }
        }
        remove_markers(context, survey, &requests.markers, has_advanced_map).await
    }
}

async fn delete_found_orphans(context: &Context, survey: &Survey, lists_store: bool) -> Result<()> {
    let unlisted_files = survey.reports.values().flat_map(|report| &report.unlisted_files);
    let mut orphans: BTreeSet<FileRef> =
        unlisted_files.filter(|file| survey.is_orphan(file.id)).copied().collect();
    if let Some(store) = context.store.as_ref().filter(|_| lists_store) {
        let files = store.list_files().try_filter(|file| future::ready(survey.is_orphan(file.id)));
        orphans.extend(files.try_collect::<Vec<_>>().await?);
    }
    if orphans.is_empty() {
        return Ok(());
    }
    tracing::info!(file_count = orphans.len(), "deleting orphaned files");
    tombstone::delete_orphans(context, &Vec::from_iter(orphans)).await
}

/// Deletes the versions of orphans only. If someone else has deleted a live file, its noncurrent
/// version is the only copy.
async fn delete_orphaned_versions(
    context: &Context,
    survey: &Survey,
    record: Option<PendingRecord>,
) -> Result<()> {
    let Some(versions) = context.store.as_ref().and_then(|store| store.versions.as_ref()) else {
        return Ok(());
    };
    match (versions.sweep_versions(&|file_id| survey.is_orphan(file_id)).await, record) {
        (Ok(()), Some(record)) => record.remove_if_unchanged(&context.catalog).await,
        (Err(error), None) => tombstone::record_remaining_versions(context, &error).await,
        (Ok(()), None) | (Err(_), Some(_)) => Ok(()),
    }
}

/// Lists the workers that may have orphans which the survey has not seen.
fn list_silent_workers(context: &Context, survey: &Survey) -> Vec<NodeId> {
    let groups_by_holder = survey.map.index_groups_by_holder();
    let has_files =
        |worker: &NodeId| context.store.is_some() || groups_by_holder.contains_key(worker);
    let workers = survey.map.workers.keys().copied().filter(has_files);
    workers.filter(|worker| !survey.reports.contains_key(worker)).collect()
}

/// If the worker then fails to delete its orphans, its marker changes and stays.
fn is_clean(survey: &Survey, marker: &Marker) -> bool {
    let worker = &marker.node.node_id;
    survey.reports.contains_key(worker) && !survey.undecided_workers.contains(worker)
}

/// Removes the markers of workers that are clean now, and of discarded disks.
///
/// Another controller may have written a marker for a move that it is about to complete. So a
/// clean worker's marker is removed only after the map has advanced, which fails that proposal.
async fn remove_markers(
    context: &Context,
    survey: &Survey,
    markers: &[Marker],
    has_advanced_map: bool,
) -> Result<()> {
    for marker in markers {
        if has_advanced_map && is_clean(survey, marker)
            || tombstone::is_discarded(context, &survey.map, marker.node.node_id)
        {
            marker.remove_if_unchanged(&context.catalog).await?;
        }
    }
    Ok(())
}
