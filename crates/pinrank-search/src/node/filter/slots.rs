//! The cache of what recurring filters select: one slot for each predicate and segment.

use std::sync::{Arc, Weak};

use foldhash::quality::RandomState;
use foldhash::{HashMap, HashSet};
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use parking_lot::Mutex;
use pinrank_core::{FileId, Predicate};
use pinrank_index::{CodeFilter, ColumnCodes, RowMask};
use pinrank_table::PatchList;

use super::use_counts::UseCounts;
use crate::node::segments::cache::SEGMENT_IDLE_TIMEOUT;
use crate::node::segments::loaded_segment::LoadedSegment;

/// The use from which the result of the general evaluator is cached.
pub(crate) const MIN_USE_COUNT: u64 = 2;
/// The same for results that save less. Filters that seldom recur would otherwise evict the others.
pub(crate) const MIN_CHEAP_USE_COUNT: u64 = 8;
const ENTRY_OVERHEAD_BYTES: usize = 512;

/// The latest results of a predicate on a segment.
#[derive(Default)]
pub(crate) struct FilterSlot {
    /// From the general evaluator, with the patches under which it holds. Queries that need the same
    /// mask wait for the lock, and so share its evaluation.
    pub mask: tokio::sync::Mutex<Option<(PatchList, Arc<RowMask>)>>,
    pub code_filter: Mutex<Option<CachedCodeFilter>>,
}

pub(crate) struct CachedCodeFilter {
    /// The versions of the columns for which `filter` holds.
    pub columns: Vec<Weak<ColumnCodes>>,
    pub filter: Arc<CodeFilter>,
}

/// The slots of one predicate, each with its segment.
type SegmentSlots = Mutex<HashMap<FileId, (Weak<LoadedSegment>, Arc<FilterSlot>)>>;

pub(crate) struct FilterSlotCache {
    /// Each predicate's slots with their total size. One lookup serves all segments of a request.
    slots: Cache<Predicate, (Arc<SegmentSlots>, usize), RandomState>,
    use_counts: UseCounts,
}

impl FilterSlotCache {
    pub fn new(capacity_bytes: usize) -> Self {
        let slots = Cache::builder()
            .max_capacity(capacity_bytes as u64)
            .time_to_idle(SEGMENT_IDLE_TIMEOUT)
            .weigher(|_, &(_, byte_count): &(_, usize)| compute_weight(byte_count))
            .eviction_policy(EvictionPolicy::lru())
            .build_with_hasher(RandomState::default());
        Self { slots, use_counts: UseCounts::default() }
    }

    pub fn has_slots(&self, predicate: &Predicate) -> bool {
        self.slots.contains_key(predicate)
    }

    /// Records a use of `predicate`, and returns whether it has slots or `min_use_count` recent uses.
    /// Each `min_use_count` has its own counts.
    pub fn record_use(&self, predicate: &Predicate, min_use_count: u64) -> bool {
        self.has_slots(predicate)
            || self.use_counts.record_use((predicate, min_use_count)) >= min_use_count
    }

    /// Returns the slots of `predicate`, which takes `predicate_bytes`, for `segments`. It adds those
    /// that are missing.
    pub fn get_slots<'a>(
        &self,
        predicate: &Predicate,
        predicate_bytes: usize,
        segments: impl IntoIterator<Item = &'a Arc<LoadedSegment>>,
    ) -> Vec<Arc<FilterSlot>> {
        let (all_slots, _) = self.slots.get_with_by_ref(predicate, Default::default);
        let (mut slots, mut has_grown) = (all_slots.lock(), false);
        let get_slot = |segment: &Arc<LoadedSegment>| {
            let (_, slot) = slots.entry(segment.id).or_insert_with(|| {
                has_grown = true;
                (Arc::downgrade(segment), Arc::default())
            });
            slot.clone()
        };
        let found = segments.into_iter().map(get_slot).collect();
        if has_grown || slots.is_empty() {
            slots.retain(|_, (segment, _)| segment.strong_count() > 0);
            // A mask and its reordered copy each take one bit a row.
            let segments = slots.values().filter_map(|(segment, _)| segment.upgrade());
            let mask_bytes: usize =
                segments.map(|segment| segment.row_count() / 4 + ENTRY_OVERHEAD_BYTES).sum();
            self.slots.insert(predicate.clone(), (all_slots.clone(), mask_bytes + predicate_bytes));
        }
        found
    }

    /// Drops the slots of `segments`, and those that have expired.
    pub fn remove_slots(&self, segments: &[FileId]) {
        let segments = HashSet::from_iter(segments);
        for (_, (slots, _)) in &self.slots {
            slots.lock().retain(|id, _| !segments.contains(id));
        }
        self.slots.run_pending_tasks();
    }

    #[cfg(test)]
    pub fn count_slots(&self, segment: FileId) -> usize {
        self.slots.iter().filter(|(_, (slots, _))| slots.lock().contains_key(&segment)).count()
    }
}

/// Returns the weight of a cache entry that refers to `byte_count` bytes.
pub(crate) fn compute_weight(byte_count: usize) -> u32 {
    u32::try_from(byte_count + ENTRY_OVERHEAD_BYTES).unwrap_or(u32::MAX)
}
