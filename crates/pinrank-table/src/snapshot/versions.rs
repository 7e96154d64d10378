//! The cached versions of all tables of a node, within one limit in bytes. See
//! journal/bugs/cached-versions-counted-by-entry.md.
//!
//! A superseded version is charged what it does not share with the next cached version of its table. So
//! the sum is an upper bound of what the cache keeps alive besides the heads.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roaring::RoaringBitmap;
use tokio::time::Instant;

use super::{SegmentEntry, Snapshot};
use crate::{Blocklist, Patch, PatchValues};

/// Bounds the time to select a version for eviction.
pub(super) const MAX_VERSION_COUNT: usize = 256;
const MIN_BUDGET_BYTES: usize = 8 << 20;
/// The budget is this fraction of the memory of the node's role.
const BUDGET_DIVISOR: usize = 16;
/// Estimates of the heap beside the values.
const ALLOCATION_BYTES: usize = 128;
const FIELD_BYTES: usize = 512;

/// The memory that the superseded versions of all tables share.
pub(crate) struct VersionBudget {
    max_bytes: AtomicUsize,
    used_bytes: AtomicUsize,
    tables: Mutex<Vec<Weak<CachedVersions>>>,
}

/// The cached versions of one table. The newest is free, and is never evicted.
pub(super) struct CachedVersions {
    budget: Arc<VersionBudget>,
    versions: Mutex<BTreeMap<u64, CachedVersion>>,
    /// The sum of [`CachedVersion::byte_count`]. It changes only under the lock of `versions`.
    used_bytes: AtomicUsize,
}

struct CachedVersion {
    snapshot: Arc<Snapshot>,
    last_used: Instant,
    byte_count: usize,
    /// Whether it was loaded for a request when it was already superseded.
    is_reloaded: bool,
}

impl VersionBudget {
    /// Creates the budget of a node whose role has `memory_bytes`.
    pub fn new(memory_bytes: usize) -> Arc<Self> {
        let (max_bytes, used_bytes, tables) = Default::default();
        let budget = Arc::new(Self { max_bytes, used_bytes, tables });
        budget.set_role_memory(memory_bytes);
        budget
    }

    pub fn set_role_memory(&self, memory_bytes: usize) {
        self.max_bytes.store((memory_bytes / BUDGET_DIVISOR).max(MIN_BUDGET_BYTES), Relaxed);
    }

    /// Evicts from the tables with the most bytes. The table `inserted` keeps its two last candidates,
    /// because requests for a version that exceeds the budget alone would otherwise each load it.
    fn evict_excess(&self, inserted: &CachedVersions) {
        let is_exceeded = || self.used_bytes.load(Relaxed) > self.max_bytes.load(Relaxed);
        if !is_exceeded() {
            return;
        }
        let tables = self.tables.lock().clone();
        let mut tables = Vec::from_iter(tables.iter().filter_map(Weak::upgrade));
        tables.retain(|table| table.used_bytes.load(Relaxed) > 0);
        while is_exceeded()
            && let Some(index) =
                (0..tables.len()).max_by_key(|&i| tables[i].used_bytes.load(Relaxed))
        {
            let kept_count = usize::from(std::ptr::eq(&*tables[index], inserted));
            if !tables[index].evict_version(kept_count) {
                tables.swap_remove(index);
            }
        }
    }
}

impl CachedVersions {
    pub fn new(budget: Arc<VersionBudget>) -> Arc<Self> {
        let (versions, used_bytes) = Default::default();
        let cached = Arc::new(Self { budget, versions, used_bytes });
        let mut tables = cached.budget.tables.lock();
        tables.retain(|table| table.strong_count() > 0);
        tables.push(Arc::downgrade(&cached));
        drop(tables);
        cached
    }

    /// Returns the cached snapshot of the version of `snapshot`, which is the first that was inserted.
    pub fn insert_snapshot(&self, snapshot: Arc<Snapshot>) -> Arc<Snapshot> {
        let (version, mut versions) = (snapshot.id.version, self.versions.lock());
        if let Some(cached) = versions.get(&version) {
            return cached.snapshot.clone();
        }
        let is_reloaded = versions.range(version..).next().is_some();
        let (cached, last_used) = (snapshot.clone(), Instant::now());
        versions.insert(
            version,
            CachedVersion { snapshot: cached, last_used, byte_count: 0, is_reloaded },
        );
        self.charge_previous_version(&mut versions, version);
        if let Some((&next_version, _)) = versions.range(version + 1..).next() {
            self.charge_previous_version(&mut versions, next_version);
        }
        let is_full = versions.len() > MAX_VERSION_COUNT;
        drop(versions);
        if is_full {
            self.evict_version(1);
        }
        self.budget.evict_excess(self);
        snapshot
    }

    /// Returns `version`, and counts that as a use.
    pub fn find_version(&self, version: u64) -> Option<Arc<Snapshot>> {
        let mut versions = self.versions.lock();
        let cached = versions.get_mut(&version)?;
        cached.last_used = Instant::now();
        Some(cached.snapshot.clone())
    }

    /// Returns the newest version up to `max_version`, and the oldest after it.
    pub fn find_neighbors(&self, max_version: u64) -> [Option<Arc<Snapshot>>; 2] {
        let versions = self.versions.lock();
        let newer = versions.range(max_version..).find(|(version, _)| **version > max_version);
        [versions.range(..=max_version).next_back(), newer]
            .map(|neighbor| neighbor.map(|(_, cached)| cached.snapshot.clone()))
    }

    /// Lists the snapshots in ascending order, each with the time of its last use.
    pub fn list_snapshots(&self) -> Vec<(Arc<Snapshot>, Instant)> {
        let versions = self.versions.lock();
        versions.values().map(|cached| (cached.snapshot.clone(), cached.last_used)).collect()
    }

    /// Removes `version`, unless it is the newest.
    pub fn remove_version(&self, version: u64) {
        let mut versions = self.versions.lock();
        let Some((&next_version, _)) = versions.range(version + 1..).next() else { return };
        let Some(removed) = versions.remove(&version) else { return };
        self.update_used_bytes(removed.byte_count, 0);
        self.charge_previous_version(&mut versions, next_version);
        // Freeing a segment list is too slow to do under the lock.
        drop((versions, removed));
    }

    /// Evicts the least recently used of either the reloaded versions or the others, whichever have more
    /// bytes, so that neither a series of commits nor one of old reads displaces the other. Each kind
    /// keeps `kept_count` versions. Returns whether there was a candidate.
    fn evict_version(&self, kept_count: usize) -> bool {
        let versions = self.versions.lock();
        let candidates = [false, true].into_iter().filter_map(|is_reloaded| {
            let superseded = versions.iter().take(versions.len().saturating_sub(1));
            let kind = superseded.filter(|(_, cached)| cached.is_reloaded == is_reloaded);
            let byte_count: usize = kind.clone().map(|(_, cached)| cached.byte_count).sum();
            let (&version, _) = kind.clone().min_by_key(|(_, cached)| cached.last_used)?;
            (kind.count() > kept_count).then_some((byte_count, version))
        });
        let candidate = candidates.max();
        drop(versions);
        candidate.inspect(|&(_, version)| self.remove_version(version)).is_some()
    }

    /// Computes the charge of the version before `version`, which is cached.
    fn charge_previous_version(&self, versions: &mut BTreeMap<u64, CachedVersion>, version: u64) {
        let mut neighbors = versions.range_mut(..=version).rev().map(|(_, cached)| cached);
        if let (Some(next), Some(previous)) = (neighbors.next(), neighbors.next()) {
            let byte_count = count_unshared_bytes(&previous.snapshot, &next.snapshot);
            self.update_used_bytes(
                std::mem::replace(&mut previous.byte_count, byte_count),
                byte_count,
            );
        }
    }

    fn update_used_bytes(&self, old_bytes: usize, new_bytes: usize) {
        for used_bytes in [&self.used_bytes, &self.budget.used_bytes] {
            used_bytes.fetch_add(new_bytes.wrapping_sub(old_bytes), Relaxed);
        }
    }
}

impl Drop for CachedVersions {
    fn drop(&mut self) {
        self.update_used_bytes(self.used_bytes.load(Relaxed), 0);
    }
}

/// Estimates the heap that `snapshot` keeps alive while `next` exists.
fn count_unshared_bytes(snapshot: &Snapshot, next: &Snapshot) -> usize {
    let entries = snapshot.diff_segments(next).filter_map(|(entry, next_entry)| {
        Some(count_unshared_entry_bytes(entry?, next_entry.map(|entry| &**entry)))
    });
    let schema_bytes = match Arc::ptr_eq(&snapshot.schema, &next.schema) {
        true => 0,
        false => snapshot.schema.stored_schema().fields().len() * FIELD_BYTES,
    };
    size_of::<Snapshot>()
        + size_of_val(&snapshot.segments[..])
        + entries.sum::<usize>()
        + schema_bytes
        + count_unshared_bar_bytes(&snapshot.blocklist, &next.blocklist)
}

fn count_unshared_entry_bytes(entry: &SegmentEntry, next: Option<&SegmentEntry>) -> usize {
    let mut byte_count = size_of::<SegmentEntry>();
    if next.is_none_or(|next| !Arc::ptr_eq(&entry.deleted, &next.deleted)) {
        byte_count += count_bitmap_bytes(&entry.deleted);
    }
    let (patches, next_patches) = (&entry.patches[..], next.map_or(&[][..], |next| &next.patches));
    if !std::ptr::eq(patches, next_patches) {
        let pairs = patches.iter().zip(next_patches);
        let shared_count = pairs.take_while(|(left, right)| Arc::ptr_eq(left, right)).count();
        // The list has the union of the patches' positions.
        let position_bytes = patches.iter().map(|patch| patch.positions.serialized_size());
        byte_count += size_of_val(patches)
            + position_bytes.sum::<usize>().min(entry.segment.row_count as usize / 8)
            + patches[shared_count..].iter().map(|patch| count_patch_bytes(patch)).sum::<usize>();
    }
    byte_count
}

fn count_patch_bytes(patch: &Patch) -> usize {
    let inline_bytes = match &patch.values {
        PatchValues::Inline(bytes) | PatchValues::Encrypted { ciphertext: bytes, .. } => {
            bytes.len()
        }
        PatchValues::File(_) | PatchValues::SparseFile(_) => 0,
    };
    // Inline values are also held decoded.
    size_of::<Patch>() + count_bitmap_bytes(&patch.positions) + 2 * inline_bytes
}

fn count_bitmap_bytes(bitmap: &RoaringBitmap) -> usize {
    ALLOCATION_BYTES + bitmap.serialized_size()
}

/// A later list of changes starts with a suffix of an earlier one.
fn count_unshared_bar_bytes(blocklist: &Blocklist, next: &Blocklist) -> usize {
    if std::ptr::eq(blocklist, next) {
        return 0;
    }
    let first_shared = next.changes.first();
    let unshared = (blocklist.changes.iter())
        .take_while(|change| first_shared.is_none_or(|first| !Arc::ptr_eq(change, first)));
    let change_bytes = unshared.map(|change| {
        let reason_bytes = change.entry.as_ref().map_or(0, |entry| entry.reason.len());
        ALLOCATION_BYTES + change.ids.count_bytes() + reason_bytes
    });
    size_of::<Blocklist>() + size_of_val(&blocklist.changes[..]) + change_bytes.sum::<usize>()
}

#[cfg(test)]
mod tests {
    use pinrank_core::{Result, RowIds};

    use super::*;
    use crate::BlocklistChange;
    use crate::tests::fixture::{Cluster, HEAD_ONLY, TABLE};

    /// Returns a `version` of `head` that shares no bars with another.
    fn create_version(head: &Snapshot, version: u64, id_bytes: usize) -> Arc<Snapshot> {
        let (mut snapshot, mut blocklist) = (head.clone(), Blocklist::default());
        let ids = RowIds::from(vec![0_i64; id_bytes / size_of::<i64>()]);
        blocklist.changes.push(Arc::new(BlocklistChange { ids, entry: None }));
        (snapshot.id.version, snapshot.blocklist) = (version, blocklist.into());
        Arc::new(snapshot)
    }

    fn list_versions(table: &CachedVersions) -> Vec<u64> {
        table.list_snapshots().iter().map(|(snapshot, _)| snapshot.id.version).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn tables_share_the_budget_and_commits_evict_no_reloaded_version() -> Result<()> {
        let head = Cluster::start(HEAD_ONLY).await?.node.get_head(TABLE).await?;
        let budget = VersionBudget::new(0);
        let tables = [(); 2].map(|()| CachedVersions::new(budget.clone()));
        for version in 2..=20 {
            tables[0].insert_snapshot(create_version(&head, version, 1 << 20));
        }
        assert_eq!(list_versions(&tables[0]), Vec::from_iter(13..=20));
        for version in [2, 1].into_iter().chain(3..=20) {
            tables[1].insert_snapshot(create_version(&head, version, 1 << 20));
            assert!(budget.used_bytes.load(Relaxed) <= MIN_BUDGET_BYTES);
        }
        assert!(tables.iter().all(|table| (4..=5).contains(&list_versions(table).len())));
        assert_eq!(list_versions(&tables[1])[0], 1);

        for version in 21..=25 {
            tables[1].insert_snapshot(create_version(&head, version, 2 * MIN_BUDGET_BYTES));
        }
        assert_eq!(
            tables.each_ref().map(|table| list_versions(table)),
            [vec![20], vec![1, 24, 25]]
        );
        drop(tables);
        assert_eq!(budget.used_bytes.load(Relaxed), 0);
        Ok(())
    }
}
