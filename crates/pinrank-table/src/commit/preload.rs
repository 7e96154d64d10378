//! Has search nodes load the files of a version before it is published, so that no search waits
//! for them. A write whose segments they cannot read fails, because its commit would stop all searches.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use pinrank_core::{FileId, FileRef, Result, TableId, TableSchema};
use pinrank_rpc::trace::{continue_request, measure_phase};
use tokio::time::timeout;

use super::change::Change;
use super::column_change::ColumnChange;
use super::{Mutation, TableWriter, metrics};
use crate::{LogEntry, SegmentRef, ShardId, Snapshot};

const MIN_PATCH_TIMEOUT: Duration = Duration::from_millis(20);
const MAX_PATCH_TIMEOUT: Duration = Duration::from_secs(20);
/// A low estimate of how fast a busy search node loads patch files.
const PATCH_BYTES_PER_MS: u64 = 8 << 10;
/// An update of at most this many rows may be a takedown, which must work on a full cluster.
const MAX_UNCHECKED_ROW_COUNT: u64 = 1024;
const PATCH_CHECK_BYTES: u64 = 1 << 20;
/// The first search encodes the values of smaller patch files within a few milliseconds.
const MIN_ENCODED_PATCH_BYTES: u64 = 1 << 20;

/// When preloaded segments may be published.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    /// A client waits for them: as soon as one replica of each can be searched.
    OneReplica,
    /// The same, or when the nodes have no room for them, because the write must work on a full cluster.
    OneReplicaOrNoRoom,
    /// They replace segments that are being searched: when every replica is as fast as it gets.
    AllReplicas,
}

/// A table before and after a merge. The `memory_bytes` of its segments include their patch values.
#[derive(Clone, Copy)]
pub struct PatchedTable<'a> {
    /// The version before the merge.
    pub snapshot: &'a Snapshot,
    /// The segments before the merge.
    pub previous: &'a [SegmentRef],
    /// The segments after the merge.
    pub segments: &'a [SegmentRef],
    /// The shards whose rows the merge changes.
    pub patched_shards: &'a [ShardId],
}

/// The search nodes, as a commit that adds files sees them.
#[async_trait]
pub trait Preloader: Send + Sync + 'static {
    /// Learns where the shards are, if this node has not needed to know before.
    async fn locate_shards(&self) {}

    /// Returns the number of nodes in the largest search group.
    fn count_group_nodes(&self) -> usize {
        1
    }

    /// Returns the shard whose nodes have the most room for `segment`, if the shards have `row_counts`
    /// rows of its table. `head` is `None` for a new table.
    fn choose_shard(
        &self,
        _head: Option<&Snapshot>,
        segment: &SegmentRef,
        _row_counts: &[u64],
    ) -> ShardId {
        ShardId::from_segment(segment.file.id)
    }

    /// Fails with `INVALID_ARGUMENT` if a version with `retained` and `added` could not be searched
    /// for lack of memory.
    async fn check_capacity(
        &self,
        _table_id: TableId,
        _schema: &TableSchema,
        _retained: &[SegmentRef],
        _added: &[SegmentRef],
    ) -> Result<()> {
        Ok(())
    }

    /// Fails with `INVALID_ARGUMENT` if the new values of `table` would fit in neither the disk space nor
    /// the memory of their nodes.
    async fn check_patch_capacity(&self, _table: PatchedTable<'_>) -> Result<()> {
        Ok(())
    }

    /// Returns when `added` has `readiness`, not counting the nodes that fail or do not answer.
    /// Under [`Readiness::OneReplica`] it fails if the nodes have no room for the rows, and then they
    /// hold none of them. It fails with `UNAVAILABLE` if no node has loaded a segment, and one that
    /// answers cannot reach its file.
    async fn preload_segments(
        &self,
        table_id: TableId,
        schema: &Arc<TableSchema>,
        added: &[SegmentRef],
        readiness: Readiness,
    ) -> Result<()>;

    /// Returns when the nodes that serve each segment of `snapshot` have read the patch file that
    /// is listed with it, or have failed to. The caller bounds its own wait.
    async fn preload_patch_files(&self, _snapshot: &Snapshot, _files: &[(FileId, FileRef)]) {}

    /// Returns when the nodes have filter codes for the patches that `entry` would add to the
    /// committed `base`, or have failed to create them. The caller bounds its own wait.
    async fn preload_filter_codes(&self, _base: &Snapshot, _entry: LogEntry) {}
}

impl TableWriter {
    /// Preloads the files that `change` would add to `snapshot`, except `preloaded_files`. Fails if
    /// its new rows would not fit on the search nodes.
    pub(super) async fn preload_change(
        &self,
        change: &Change,
        snapshot: &Arc<Snapshot>,
        preloaded_files: &mut HashSet<FileId>,
    ) -> Result<()> {
        if let Mutation::ChangeColumns(change @ ColumnChange::AddVectorColumn(_)) =
            &*change.request.mutation
        {
            // From now on, every row counts with the new column.
            let (schema, segments) =
                (change.apply_to(&snapshot.schema, 0)?, list_compacted_segments(snapshot));
            self.context.preloader.locate_shards().await;
            return self
                .context
                .preloader
                .check_capacity(snapshot.id.table_id, &schema, &[], &segments)
                .await;
        }
        if !change.may_add_files() {
            return Ok(());
        }
        // The first proposal chooses the shards of the new segments.
        self.context.preloader.locate_shards().await;
        let (mutation, entry) =
            (&*change.request.mutation, change.create_proposal(snapshot, 0).entry);
        // Inline values are short, and a takedown may consist of them.
        let mut patches = entry.patch_edits.iter().flat_map(|edit| &edit.added);
        if matches!(mutation, Mutation::Merge(_) | Mutation::MergeBlobs(_))
            || matches!(mutation, Mutation::Update { .. })
                && patches.any(|patch| patch.values.get_file().is_some())
        {
            measure_phase("capacity", Box::pin(self.check_merge_capacity(snapshot, &entry)))
                .await?;
        }
        // A node keeps the values of a patch file only for the segments that it has loaded.
        self.preload_added_segments(mutation, snapshot, &entry, preloaded_files).await?;
        self.preload_patches(mutation, snapshot, entry, preloaded_files).await
    }

    async fn preload_added_segments(
        &self,
        mutation: &Mutation,
        snapshot: &Snapshot,
        entry: &LogEntry,
        preloaded_files: &mut HashSet<FileId>,
    ) -> Result<()> {
        let mut added_segments = entry.added_segments.clone();
        // A restore removes and adds a segment to reset its deleted rows.
        added_segments.retain(|segment| {
            snapshot.find_segment(segment.file.id).is_none()
                && preloaded_files.insert(segment.file.id)
        });
        if added_segments.is_empty() {
            return Ok(());
        }
        let (preloader, table_id) = (&self.context.preloader, snapshot.id.table_id);
        let schema = entry.schema.as_ref().unwrap_or(&snapshot.schema);
        let readiness = match mutation {
            Mutation::Upsert(_) => {
                measure_phase("capacity", self.check_upsert_capacity(snapshot, &added_segments))
                    .await?;
                Readiness::OneReplica
            }
            Mutation::Merge(_) | Mutation::MergeBlobs(_) | Mutation::Update { .. }
                if count_rows(&entry.added_segments) > MAX_UNCHECKED_ROW_COUNT =>
            {
                self.check_copy_capacity(snapshot, entry).await?;
                Readiness::OneReplica
            }
            Mutation::Compact { .. } => Readiness::AllReplicas,
            _ => Readiness::OneReplicaOrNoRoom,
        };
        let preload = preloader.preload_segments(table_id, schema, &added_segments, readiness);
        measure_phase("preload", preload).await
    }

    /// Counts the segments of earlier upserts, committed or not. Checks run concurrently, and count
    /// the upserts that are still being checked. Those may be refused, so a failed check is repeated alone.
    async fn check_upsert_capacity(&self, snapshot: &Snapshot, added: &[SegmentRef]) -> Result<()> {
        let table_id = snapshot.id.table_id;
        let pending = self.pending_segments.get_or_create(table_id);
        let check_capacity = async || {
            // A segment is in the head before it stops being pending, so this order misses none.
            let mut retained = pending.add_counted_segments(added);
            let head = self.context.tables.find_cached_head(table_id);
            let head = head.as_deref().unwrap_or(snapshot);
            retained.retain(|segment| head.find_segment(segment.file.id).is_none());
            let counts_pending = !retained.is_empty();
            retained.extend(list_compacted_segments(head));
            let preloader = &self.context.preloader;
            let outcome = preloader.check_capacity(table_id, &snapshot.schema, &retained, added);
            let outcome = outcome.await.inspect_err(|_| pending.remove_counted_segments(added));
            (outcome, counts_pending)
        };
        let shared_guard = pending.capacity_lock.read().await;
        let (outcome, counts_pending) = check_capacity().await;
        if outcome.is_ok() || !counts_pending {
            return outcome;
        }
        drop(shared_guard);
        let _guard = pending.capacity_lock.write().await;
        check_capacity().await.0
    }

    /// Checks an update that copies its rows. Replaced rows count unless compaction drops them.
    async fn check_copy_capacity(&self, snapshot: &Snapshot, entry: &LogEntry) -> Result<()> {
        let mut retained = list_compacted_segments(&snapshot.apply(entry)?);
        if count_rows(&retained) <= count_rows(&list_compacted_segments(snapshot)) {
            return Ok(());
        }
        let added = retained.extract_if(.., |item| snapshot.find_segment(item.file.id).is_none());
        let added = Vec::from_iter(added);
        let (preloader, table_id) = (&self.context.preloader, snapshot.id.table_id);
        preloader.check_capacity(table_id, &snapshot.schema, &retained, &added).await
    }

    /// Checks the values of a merge or an update that takes the table past a multiple of [`PATCH_CHECK_BYTES`].
    async fn check_merge_capacity(&self, snapshot: &Snapshot, entry: &LogEntry) -> Result<()> {
        let patches = entry.patch_edits.iter().flat_map(|edit| &edit.added);
        let copied_counts = entry.added_segments.iter().map(|segment| segment.row_count.into());
        if patches.map(|patch| patch.positions.len()).chain(copied_counts).sum::<u64>()
            <= MAX_UNCHECKED_ROW_COUNT
        {
            return Ok(());
        }
        let count_multiples = |segments: &[SegmentRef]| {
            segments.iter().map(|segment| segment.memory_bytes).sum::<u64>() / PATCH_CHECK_BYTES
        };
        let next = snapshot.apply(entry)?;
        let mut segments = list_compacted_segments(&next);
        // Earlier constants count as growth too, because they have taken no space yet.
        let constant_sizes = self.context.tables.patch_files().measure_constants(&next).await;
        for (segment, byte_count) in segments.iter_mut().zip(constant_sizes) {
            segment.memory_bytes += byte_count;
        }
        let previous = list_compacted_segments(snapshot);
        if count_multiples(&segments) <= count_multiples(&previous) {
            return Ok(());
        }
        let added_ids = entry.added_segments.iter().map(|segment| segment.file.id);
        let patched_ids: HashSet<_> =
            entry.patch_edits.iter().map(|edit| edit.segment_id).chain(added_ids).collect();
        let patched = segments.iter().filter(|segment| patched_ids.contains(&segment.file.id));
        let patched_shards = &Vec::from_iter(patched.map(|segment| segment.shard));
        let table =
            PatchedTable { snapshot, previous: &previous, segments: &segments, patched_shards };
        self.context.preloader.check_patch_capacity(table).await
    }

    /// A takedown may be waiting, so the loads continue without it after a short time. Nothing waits
    /// for a compaction, and after its commit every search and predicate would wait for the loads.
    async fn preload_patches(
        &self,
        mutation: &Mutation,
        snapshot: &Arc<Snapshot>,
        entry: LogEntry,
        preloaded_files: &mut HashSet<FileId>,
    ) -> Result<()> {
        let mut files = Vec::new();
        for edit in &entry.patch_edits {
            let added = edit.added.iter().filter_map(|patch| patch.values.get_file());
            let added = added.filter(|file| !preloaded_files.contains(&file.id));
            files.extend(added.map(|file| (edit.segment_id, file)));
        }
        let distinct_files = files.iter().filter(|(_, file)| preloaded_files.insert(file.id));
        let byte_count: u64 = distinct_files.map(|(_, file)| file.length).sum();
        if byte_count == 0 {
            return Ok(());
        }
        let (preloader, base) = (self.context.preloader.clone(), snapshot.clone());
        let snapshot = base.apply(&entry)?;
        let preload = async move {
            preloader.preload_patch_files(&snapshot, &files).await;
            if byte_count >= MIN_ENCODED_PATCH_BYTES {
                preloader.preload_filter_codes(&base, entry).await;
            }
        };
        let limit = match mutation {
            Mutation::Compact { .. } | Mutation::CompactPatches { .. } | Mutation::Purge(_) => {
                MAX_PATCH_TIMEOUT
            }
            _ => MIN_PATCH_TIMEOUT + Duration::from_millis(byte_count / PATCH_BYTES_PER_MS),
        };
        let preload =
            timeout(limit.min(MAX_PATCH_TIMEOUT), tokio::spawn(continue_request(preload)));
        if measure_phase("preload", preload).await.is_err() {
            metrics::PRELOAD_TIMEOUTS.inc();
        }
        Ok(())
    }
}

fn count_rows(segments: &[SegmentRef]) -> u64 {
    segments.iter().map(|segment| u64::from(segment.row_count)).sum()
}

/// The `memory_bytes` of each segment include its share of the patch files.
fn list_compacted_segments(snapshot: &Snapshot) -> Vec<SegmentRef> {
    let (mut segments, mut row_counts) = (Vec::new(), HashMap::<FileRef, Vec<(usize, u64)>>::new());
    for (index, entry) in snapshot.segments.iter().enumerate() {
        segments.push(entry.estimate_compacted_segment());
        for patch in entry.patches.iter() {
            if let Some(file) = patch.values.get_file() {
                row_counts.entry(file).or_default().push((index, patch.positions.len()));
            }
        }
    }
    for (file, counts) in row_counts {
        let total_count = counts.iter().map(|&(_, count)| count).sum::<u64>().max(1);
        for (index, count) in counts {
            segments[index].memory_bytes += file.length * count / total_count;
        }
    }
    segments
}
