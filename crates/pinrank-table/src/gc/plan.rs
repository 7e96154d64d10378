//! Decides, from one view of a table, which files, checkpoints and log records are garbage.

use std::collections::HashSet;

use pinrank_core::{Error, FileRef, Result};

use super::inventory::{Inventory, collect_auxiliary_files, collect_segments};
use super::packs::{DeadPacks, find_dead_packs};
use super::view::{MAX_RECENT_LEASE_AGE_MS, TableView};
use crate::Tables;
use crate::log::TableLog;

/// Deleting a checkpoint is one of a transaction's 128 operations. The rest wait for the next plan.
const MAX_DELETED_CHECKPOINTS: usize = 100;

/// Garbage that stays garbage, however late the plan is committed, except as `deletes_base` says.
pub(super) struct GarbagePlan {
    /// The version up to which the log can be trimmed.
    pub base_version: u64,
    pub checkpoint_versions: Vec<u64>,
    pub files: Vec<FileRef>,
    /// Whether `files` has a checkpoint's base, which a checkpoint after the view could share.
    pub deletes_base: bool,
    /// The error of an unreadable file. `files` then lacks some garbage, which becomes orphaned.
    pub read_error: Option<Error>,
}

/// The cache that makes the I/O of a plan proportional to the changes since the last one.
#[derive(Default)]
pub(super) struct Planner {
    inventory: Inventory,
    /// A cluster time, and the first version that was still retained then.
    floor_sample: Option<(u64, u64)>,
    old_version: u64,
}

impl Planner {
    /// Returns a version that had left retention before any recent lease was granted. One through it
    /// that is still leased has been so without a gap.
    pub fn find_old_version(&mut self, view: &TableView, now_ms: u64) -> u64 {
        let sample = (now_ms, view.first_protected_version);
        let (time_ms, floor) = *self.floor_sample.get_or_insert(sample);
        if now_ms >= time_ms + MAX_RECENT_LEASE_AGE_MS {
            (self.old_version, self.floor_sample) = (floor.saturating_sub(1), Some(sample));
        }
        self.old_version
    }

    /// Returns `None` if there is nothing to delete.
    pub async fn create_plan(
        &mut self,
        tables: &Tables,
        log: &TableLog,
        view: &TableView,
    ) -> Result<Option<GarbagePlan>> {
        let base_version = choose_base_version(view);
        let checkpoint_versions = list_dead_checkpoints(view, base_version);
        if base_version == view.collector.base_version && checkpoint_versions.is_empty() {
            return Ok(None);
        }
        self.inventory.refresh(log, view, base_version).await?;
        let Inventory { checkpoints, checkpoint_files, records, .. } = &self.inventory;

        // Every protected version consists of a remaining checkpoint and of remaining log records.
        let (mut dead, mut live) = (Vec::new(), Vec::new());
        for (version, references) in checkpoints {
            let is_dead = checkpoint_versions.contains(version);
            if is_dead { &mut dead } else { &mut live }.push(references);
        }
        for (&version, references) in records {
            if version <= base_version { &mut dead } else { &mut live }.push(references);
        }
        // An unreadable live checkpoint or log entry may reference any of the dead segments.
        if let Some(error) = live.iter().find_map(|source| source.get_error()) {
            return Err(error);
        }
        let live_segments = collect_segments(&live).await;
        let mut dead_segments = Vec::from_iter(collect_segments(&dead).await.into_values());
        dead_segments.retain(|segment| !live_segments.contains_key(&segment.file.id));

        let mut files = Vec::from_iter(dead.iter().filter_map(|source| source.payload_file));
        files.extend(dead_segments.iter().map(|segment| segment.file));
        files.extend(dead_segments.iter().filter_map(|segment| segment.pack_list));
        files.extend(&collect_auxiliary_files(&dead) - &collect_auxiliary_files(&live));

        let list_base_files = |is_dead| -> HashSet<_> {
            let files = (checkpoint_files.iter())
                .filter(|(version, _)| checkpoint_versions.contains(version) == is_dead);
            files.flat_map(|(_, files)| &files.base_files).copied().collect()
        };
        let base_files = &list_base_files(true) - &list_base_files(false);
        let deletes_base = !base_files.is_empty();
        files.extend(base_files);

        // A commit that removes a segment usually adds the one that takes over its packs.
        let added = records.range(..=base_version).flat_map(|(_, source)| &source.segments);
        let successors = Vec::from_iter(
            added.filter_map(|segment| live_segments.get(&segment.file.id).copied()),
        );
        let live_segments = live_segments.into_values().collect();
        let DeadPacks { packs, read_error } =
            find_dead_packs(tables, dead_segments, successors, live_segments).await;
        files.extend(packs);
        let read_error = read_error.or_else(|| dead.iter().find_map(|source| source.get_error()));
        Ok(Some(GarbagePlan { base_version, checkpoint_versions, files, deletes_base, read_error }))
    }
}

/// Returns the newest version up to which no protected version needs the log.
fn choose_base_version(view: &TableView) -> u64 {
    if view.state.is_dropped() {
        return view.head_version;
    }
    let first_missing = view.list_missing_checkpoints().first().copied();
    let limit = first_missing.unwrap_or(view.first_protected_version);
    view.checkpoints.range(..=limit).next_back().map_or(0, |(&version, _)| version)
}

fn list_dead_checkpoints(view: &TableView, base_version: u64) -> Vec<u64> {
    let held_versions = view.list_held_versions();
    let is_dead = |version: &u64| {
        view.state.is_dropped() || (*version < base_version && !held_versions.contains(version))
    };
    view.checkpoints.keys().copied().filter(is_dead).take(MAX_DELETED_CHECKPOINTS).collect()
}
