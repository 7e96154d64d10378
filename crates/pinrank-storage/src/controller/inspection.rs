//! What one round has inspected: the open uploads, the live files and every worker's disk.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{FutureExt, StreamExt, future, stream};
use pinrank_catalog::{FormatLevel, Revision};
use pinrank_core::{FileId, FileRef, GroupId, NodeId, Result, TableTag};
use tokio::time::Instant;

use super::foreign_files::{self, RepairSources};
use super::live_index::LiveIndex;
use super::{LiveFileListing, LiveFiles, rollback};
use crate::UnreadableFile;
use crate::context::{Context, FAN_OUT_CONCURRENCY};
use crate::pending::PendingDeletion;
use crate::placement::{Epoch, Group, PlacementMap};
use crate::protocol::{Reconcile, ReconcileReport};
use crate::upload::{UploadListing, get_start_revision};

const RECONCILE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A worker lists its directory in each call.
const RECONCILE_TIMEOUT_PER_FILE: Duration = Duration::from_micros(20);

pub(super) struct Inspection {
    pub uploads: UploadListing,
    /// Every upload from before this epoch was closed before the live files were listed. A group
    /// that has been moving since this epoch therefore gains no file that the listing lacks.
    drained_epoch: Epoch,
    /// The files to replicate. With an incomplete listing, it includes those that may be live.
    pub live_files: Arc<LiveIndex>,
    pub unreadable_files: Vec<UnreadableFile>,
    /// See [`LiveFileListing::may_omit_segments`].
    pub may_omit_segments: bool,
    /// The tables of `unreadable_files`, unless any table may reference any file.
    unreadable_tags: Option<HashSet<TableTag>>,
    /// Whether an unlisted file was seen that may be live, and may be of a readable table.
    has_unattributed_files: AtomicBool,
    /// The files of `live_files` that the listing lacks.
    undecided_file_ids: HashSet<FileId>,
    /// The workers with a file that an incomplete listing cannot prove live or dead.
    pub undecided_workers: HashSet<NodeId>,
    /// The time that the listing has computed, without its waits for the catalog and for files.
    pub listing_cost: Duration,
    pub map: Arc<PlacementMap>,
    /// The replies of the workers that answered.
    pub reports: HashMap<NodeId, ReconcileReport>,
    /// The orphans among the reported files.
    pub disk_orphans: BTreeSet<FileRef>,
    /// The files that workers still have outside their groups.
    pub foreign_files: HashMap<NodeId, Vec<FileRef>>,
    has_rollback: bool,
    /// Whether a file was seen that may belong to a new upload or to an abandoned history. The next
    /// inspection can tell.
    pub has_ambiguous_files: AtomicBool,
}

impl Inspection {
    /// The order of the reads is essential: the epoch, then the uploads, then the live files.
    /// `index` is that of the previous inspection, and is updated.
    pub async fn collect(
        context: &Context,
        source: &dyn LiveFiles,
        index: &mut Arc<LiveIndex>,
        repair_sources: &RepairSources,
    ) -> Result<Self> {
        let has_rollback = rollback::read_history_id(&context.catalog).await?.is_some()
            || PendingDeletion::NewerFiles.read_record(&context.catalog).await?.is_some();
        let initial_epoch = context.placement.get_map().epoch;
        let uploads = UploadListing::read(&context.catalog).await?;
        let drained_epoch =
            uploads.records.values().map(|record| record.epoch).fold(initial_epoch, Epoch::min);
        let (listing, poll_duration) = measure_poll_duration(source.list_live_files()).await;
        let LiveFileListing { file_lists, unreadable_files, may_omit_segments } = listing?;
        let start_time = Instant::now();
        LiveIndex::update(index, file_lists.clone()).await?;
        let listing_cost = poll_duration + start_time.elapsed();
        let map = context.placement.refresh_map().await?;
        // A node of release 0.2.0 would not see a deferred deletion.
        let tags = unreadable_files.iter().map(|file| file.table_tag).collect::<Option<_>>();
        let unreadable_tags =
            tags.filter(|_| context.catalog.get_format_level() >= FormatLevel::RELEASE_0_3);
        let mut inspection = Self {
            unreadable_tags,
            has_unattributed_files: AtomicBool::new(false),
            uploads,
            drained_epoch,
            live_files: index.clone(),
            unreadable_files,
            may_omit_segments,
            undecided_file_ids: HashSet::new(),
            undecided_workers: HashSet::new(),
            listing_cost,
            map,
            reports: HashMap::new(),
            disk_orphans: BTreeSet::new(),
            foreign_files: HashMap::new(),
            has_rollback,
            has_ambiguous_files: AtomicBool::new(false),
        };
        inspection.reports = inspection.reconcile_workers(context, repair_sources).await;
        if !inspection.is_complete() {
            inspection.include_undecided_files(context, index, file_lists, repair_sources).await?;
        }
        inspection.classify_unlisted_files(context).await?;
        foreign_files::release_files(context, &mut inspection).await;
        Ok(inspection)
    }

    /// Returns whether the listing has every live file.
    pub fn is_complete(&self) -> bool {
        self.unreadable_files.is_empty()
    }

    /// Returns whether the listing may lack a live file of a table with `tag`.
    pub fn is_unreadable(&self, tag: TableTag) -> bool {
        !self.is_complete() && self.unreadable_tags.as_ref().is_none_or(|tags| tags.contains(&tag))
    }

    /// Returns whether every file that was kept so far for lack of a complete listing is known to be of
    /// an unreadable table. The sweeps of this inspection are then complete for all others.
    pub fn covers_readable_tables(&self) -> bool {
        self.is_complete()
            || self.unreadable_tags.is_some()
                && !self.has_unattributed_files.load(Ordering::Relaxed)
    }

    /// Returns whether an unreadable file may reference the unlisted `file_id`.
    fn check_undecided(&self, file_id: FileId) -> bool {
        match file_id.get_table_tag() {
            _ if self.is_complete() => false,
            Some(tag) => self.is_unreadable(tag),
            None => {
                self.has_unattributed_files.store(true, Ordering::Relaxed);
                true
            }
        }
    }

    /// Treats each committed file on a holder as live, if an unreadable file may reference it.
    /// Such files are thus repaired and moved like the listed ones.
    async fn include_undecided_files(
        &mut self,
        context: &Context,
        index: &mut Arc<LiveIndex>,
        mut file_lists: Vec<Arc<[FileRef]>>,
        repair_sources: &RepairSources,
    ) -> Result<()> {
        let mut undecided_files = HashSet::new();
        for (&worker, report) in &self.reports {
            for file in &report.unlisted_files {
                if self.is_unreferenced(file.id)
                    && !self.is_foreign(context, worker, file)
                    && self.check_undecided(file.id)
                {
                    undecided_files.insert(*file);
                    self.undecided_workers.insert(worker);
                }
            }
        }
        if context.store.is_some() || undecided_files.is_empty() {
            return Ok(());
        }
        self.undecided_file_ids = undecided_files.iter().map(|file| file.id).collect();
        file_lists.push(undecided_files.into_iter().collect());
        // An update of a shared index would copy it.
        self.live_files = Arc::default();
        LiveIndex::update(index, file_lists).await?;
        self.live_files = index.clone();
        let mut reports = self.reconcile_workers(context, repair_sources).await;
        // A worker that missed the first request has not contributed its files.
        reports.retain(|worker, _| self.reports.contains_key(worker));
        self.reports = reports;
        Ok(())
    }

    fn is_foreign(&self, context: &Context, worker: NodeId, file: &FileRef) -> bool {
        context.store.is_none() && !self.map.is_holder(worker, file.group)
    }

    async fn classify_unlisted_files(&mut self, context: &Context) -> Result<()> {
        let mut files = Vec::new();
        for (&worker, report) in &self.reports {
            for &file in &report.unlisted_files {
                files.push(file);
                if self.is_foreign(context, worker, &file) {
                    self.foreign_files.entry(worker).or_default().push(file);
                }
            }
        }
        self.disk_orphans = self.select_orphans(context, files).await?;
        Ok(())
    }

    /// Like [`Self::select_orphan_ids`].
    pub async fn select_orphans(
        &self,
        context: &Context,
        files: Vec<FileRef>,
    ) -> Result<BTreeSet<FileRef>> {
        let file_ids = files.iter().map(|file| file.id).collect();
        let orphan_ids = self.select_orphan_ids(context, file_ids).await?;
        Ok(files.into_iter().filter(|file| orphan_ids.contains(&file.id)).collect())
    }

    /// Returns those of the existing files `file_ids` that can never be referenced again: their
    /// upload was closed, and afterwards they were not live. So is a file whose upload has a revision
    /// that the catalog has not reached, because only an abandoned history can have registered it.
    pub async fn select_orphan_ids(
        &self,
        context: &Context,
        file_ids: Vec<FileId>,
    ) -> Result<HashSet<FileId>> {
        let mut file_ids = self.select_orphan_candidates(context, file_ids).await?;
        file_ids.retain(|&file_id| !self.check_undecided(file_id));
        Ok(file_ids)
    }

    /// Returns those of `file_ids` that are orphans unless an unreadable file references them.
    pub async fn select_orphan_candidates(
        &self,
        context: &Context,
        mut file_ids: Vec<FileId>,
    ) -> Result<HashSet<FileId>> {
        file_ids.retain(|&file_id| {
            !self.live_files.contains_file(file_id) || self.undecided_file_ids.contains(&file_id)
        });
        let get_revision = |file_id: &FileId| get_start_revision(file_id.upload_id());
        let later_revision = file_ids
            .iter()
            .map(get_revision)
            .filter(|&revision| revision > self.uploads.revision)
            .min();
        let mut current_revision = Revision::MAX;
        if let Some(later_revision) = later_revision.filter(|_| self.has_rollback) {
            current_revision = context.catalog.get_revision().await?;
            self.has_ambiguous_files
                .fetch_or(later_revision <= current_revision, Ordering::Relaxed);
        }
        file_ids.retain(|file_id| {
            self.uploads.is_closed(file_id.upload_id()) || get_revision(file_id) > current_revision
        });
        Ok(HashSet::from_iter(file_ids))
    }

    /// Returns whether `worker` has answered, and has no dead file that a tombstone would miss. That
    /// excludes the files of unreadable tables if it [covers the others](Self::covers_readable_tables).
    pub fn is_clean(&self, worker: NodeId) -> bool {
        self.reports.contains_key(&worker)
            && !self.foreign_files.contains_key(&worker)
            && (self.covers_readable_tables()
                || !self.undecided_workers.contains(&worker) && !self.has_rollback)
    }

    /// Returns whether `live_files` has every file that the members of `group` must keep. Without
    /// a complete listing, a member that did not answer may have the only copy of an unknown file.
    fn knows_all_files(&self, group: &Group) -> bool {
        let has_answered = |member: &NodeId| self.reports.contains_key(member);
        let is_known = |member: &NodeId| has_answered(member) || self.map.is_discarded(*member);
        self.is_complete()
            || group.members.iter().any(has_answered) && group.members.iter().all(is_known)
    }

    fn is_unreferenced(&self, file_id: FileId) -> bool {
        self.uploads.is_closed(file_id.upload_id()) && !self.live_files.contains_file(file_id)
    }

    /// Completes the moves whose joiners hold every file that the group can ever contain, and
    /// removes such groups if they are empty. `map` is a successor of the inspected map.
    pub fn complete_moves(&self, map: &mut PlacementMap) {
        let incomplete_replicas: HashSet<(NodeId, GroupId)> =
            self.iter_missing_files().map(|(worker, file)| (worker, file.group)).collect();
        map.groups.retain(|&group_id, group| {
            if group.target.is_none()
                || group.epoch > self.drained_epoch
                || !self.knows_all_files(group)
            {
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
            // After a rollback, the files that the listing lacks may be on other workers.
            !self.is_complete() || self.live_files.groups.contains_key(&group_id)
        });
    }

    pub fn iter_missing_files(&self) -> impl Iterator<Item = (NodeId, &FileRef)> {
        self.reports.iter().flat_map(|(&worker, report)| {
            report.missing_files.iter().map(move |file| (worker, file))
        })
    }

    /// Compares each online worker with the live files of its groups. Workers of a directory store
    /// have no files of their own.
    async fn reconcile_workers(
        &self,
        context: &Context,
        repair_sources: &RepairSources,
    ) -> HashMap<NodeId, ReconcileReport> {
        if !context.config.store.has_worker_copies() {
            return HashMap::new();
        }
        let (groups_by_holder, live_files) = (self.map.index_groups_by_holder(), &self.live_files);
        let workers: Vec<_> =
            context.get_nodes().iter().filter(|node| node.roles.fetch).cloned().collect();
        let uploads = self.uploads.to_open_uploads();
        let calls = stream::iter(workers).map(|node| {
            let group_ids = groups_by_holder.get(&node.id).map_or(&[][..], Vec::as_slice);
            let get_digest = |id: &GroupId| Some((*id, live_files.groups.get(id)?.digest));
            let list_sources = |&id: &GroupId| {
                repair_sources
                    .get(&id)
                    .into_iter()
                    .flatten()
                    .map(move |address| (id, address.clone()))
            };
            let request = Reconcile {
                node_id: node.id,
                epoch: self.map.epoch,
                digests: group_ids.iter().filter_map(get_digest).collect(),
                files: Vec::new(),
                uploads: uploads.clone(),
                repair_sources: group_ids.iter().flat_map(list_sources).collect(),
            };
            async move {
                let report = reconcile_worker(context, &node.address, request, live_files).await;
                Some((node.id, report.ok()?))
            }
        });
        calls.buffer_unordered(FAN_OUT_CONCURRENCY).filter_map(future::ready).collect().await
    }
}

/// Returns the output of `task`, and the total time of its polls.
async fn measure_poll_duration<T>(mut task: impl Future<Output = T> + Unpin) -> (T, Duration) {
    let mut duration = Duration::ZERO;
    let output = future::poll_fn(|context| {
        let start_time = Instant::now();
        let poll = task.poll_unpin(context);
        duration += start_time.elapsed();
        poll
    });
    (output.await, duration)
}

/// Sends the digest of each group, and then the files of only those groups that differ. A group
/// that has matched once needs no more evidence, whatever the second reply says of it.
async fn reconcile_worker(
    context: &Context,
    address: &str,
    mut request: Reconcile,
    live_files: &LiveIndex,
) -> Result<ReconcileReport> {
    let groups = request.digests.iter().map(|(group_id, _)| &live_files.groups[group_id]);
    let file_count: usize = groups.map(|group| group.files.len()).sum();
    let timeout = RECONCILE_TIMEOUT + RECONCILE_TIMEOUT_PER_FILE * file_count as u32;
    let report = context.call_node(address, &request, timeout).await?;
    if report.differing_groups.is_empty() {
        return Ok(report);
    }
    request.digests.retain(|(group_id, _)| !report.differing_groups.contains(group_id));
    let groups = report.differing_groups.iter().filter_map(|id| live_files.groups.get(id));
    request.files = groups.flat_map(|group| &group.files).copied().collect();
    context.call_node(address, &request, timeout).await
}
