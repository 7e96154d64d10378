//! The entries of the cache, the memory that each is charged, and which of them are evicted.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use pinrank_core::{ErrorCode, FileId, TableId};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::{SEGMENT_IDLE_TIMEOUT, SegmentLoad};
use crate::node::files::local_files::LocalFiles;
use crate::node::segments::loaded_segment::LoadedSegment;
use crate::node::segments::loader::TableSegment;

/// The idle timeout of a lost segment that no ranking has read. Only requests that are under way still need it.
const UNRANKED_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// The memory that an entry occupies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Allocation {
    /// None, because its preload waits for its turn.
    Pending,
    Budget,
    /// A part of the budget that an owned segment needs. Requests do not get the entry there, so its
    /// use ends and it can be evicted.
    Revoked,
    /// The slot for one segment above the budget. Requests whose segments do not fit take turns in it.
    Overflow,
}

pub(crate) struct Entry {
    pub(super) load: SegmentLoad,
    pub source: TableSegment,
    /// Cancelled once a request or a commit waits for the load.
    pub(super) promotion: CancellationToken,
    pub(super) allocation: Allocation,
    pub last_use_time: Instant,
    /// Whether the node has lost the segment's ownership since the load was last requested.
    pub is_obsolete: bool,
    /// Whether only a write that has not committed has asked for the segment.
    pub(super) is_uncommitted: bool,
}

impl Entry {
    pub fn get_loaded(&self) -> Option<&Arc<LoadedSegment>> {
        self.load.peek()?.as_ref().ok()
    }

    /// Returns whether dropping the entry would leave its memory allocated.
    pub fn is_in_use(&self) -> bool {
        self.load.strong_count() != Some(1)
            || self.get_loaded().is_none_or(|segment| Arc::strong_count(segment) > 1)
    }

    pub(super) fn is_idle(&self) -> bool {
        let is_unranked =
            self.is_obsolete && !self.get_loaded().is_some_and(|item| item.is_ranked());
        let timeout = if is_unranked { UNRANKED_IDLE_TIMEOUT } else { SEGMENT_IDLE_TIMEOUT };
        self.last_use_time.elapsed() >= timeout
    }

    pub fn is_overflow(&self) -> bool {
        self.allocation == Allocation::Overflow
    }

    pub fn count_memory_bytes(&self) -> usize {
        let Some(segment) = self.get_loaded() else {
            let is_loading = self.allocation != Allocation::Pending;
            return usize::from(is_loading) * self.source.estimate_required_bytes(true);
        };
        segment.count_resident_bytes() + usize::from(segment.is_in_memory()) * segment.row_bytes
    }
}

#[derive(Default)]
pub(crate) struct CacheState {
    pub entries: HashMap<FileId, Entry>,
    pub owned: HashMap<FileId, TableSegment>,
    /// The owned segments whose last load failed, each with the code of that error.
    pub(super) unreadable_ids: HashMap<FileId, ErrorCode>,
    /// Whether rows can move to local files. It is false while the disk is full.
    pub stores_rows: bool,
    /// The files and the decoded rows of the large segments that are being read.
    pub loading_bytes: usize,
    /// An upper bound on the filter codes that are being created.
    pub encoding_bytes: usize,
    /// The blocks of the postings that are being built.
    pub postings_bytes: usize,
    /// The memory that moves of rows cannot free, when it was last measured, and the postings since.
    pub unmovable_bytes: usize,
    /// How much patch values may grow before the segments must be measured again.
    pub headroom_bytes: usize,
    /// Whether `owned` has been set since the node started.
    pub is_ownership_known: bool,
    local_files: Option<Arc<LocalFiles>>,
}

impl CacheState {
    pub(super) fn new(local_files: Option<Arc<LocalFiles>>) -> Self {
        Self { stores_rows: local_files.is_some(), local_files, ..Self::default() }
    }

    pub fn count_memory_bytes(&self) -> usize {
        self.entries.values().map(Entry::count_memory_bytes).sum()
    }

    /// Returns the part of the budget that only eviction frees.
    pub fn count_required_bytes(&self) -> usize {
        self.entries.values().map(|entry| self.count_charged_bytes(entry)).sum()
    }

    fn count_charged_bytes(&self, entry: &Entry) -> usize {
        match entry.allocation {
            Allocation::Budget | Allocation::Revoked => self.measure_entry(entry),
            Allocation::Pending | Allocation::Overflow => 0,
        }
    }

    /// Returns the estimate for `entry`, or its real size if that is smaller and its index is final.
    fn measure_entry(&self, entry: &Entry) -> usize {
        let Some(segment) = entry.get_loaded() else {
            return self.estimate_required_bytes(&entry.source);
        };
        let stores_rows = self.can_store_rows(segment.id) || !segment.is_in_memory();
        let estimated_bytes = entry.source.estimate_required_bytes(stores_rows);
        if segment.is_optimizing() || !segment.is_indexed() && self.owned.contains_key(&segment.id)
        {
            return estimated_bytes;
        }
        let row_bytes = usize::from(!stores_rows) * segment.row_bytes;
        estimated_bytes.min(segment.count_resident_bytes() + row_bytes)
    }

    /// A row file that exists needs no disk space.
    fn can_store_rows(&self, id: FileId) -> bool {
        self.stores_rows || self.local_files.as_ref().is_some_and(|files| files.has_row_file(id))
    }

    pub(super) fn estimate_required_bytes(&self, source: &TableSegment) -> usize {
        source.estimate_required_bytes(self.can_store_rows(source.segment.file.id))
    }

    /// Returns the required memory of the owned segments of all tables but `excluded_table`.
    pub(super) fn count_owned_bytes(&self, excluded_table: Option<TableId>) -> usize {
        let counted = self.owned.values().filter(|source| Some(source.table_id) != excluded_table);
        counted.map(|source| self.estimate_required_bytes(source)).sum()
    }

    pub(super) fn is_in_budget(&self, id: FileId) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.allocation == Allocation::Budget)
    }

    /// Returns how much of `budget_bytes` a request may fill with segment `id`. An unowned one leaves
    /// the memory for the owned ones that are not loaded yet.
    pub(super) fn compute_request_limit(&self, id: FileId, budget_bytes: usize) -> usize {
        if self.owned.contains_key(&id) {
            return budget_bytes;
        }
        let missing = self.owned.iter().filter(|&(&other_id, _)| !self.is_in_budget(other_id));
        budget_bytes
            .saturating_sub(missing.map(|(_, other)| self.estimate_required_bytes(other)).sum())
    }

    /// Frees the overflow slot for segment `id`, and returns whether it could. The slot's segment stays
    /// loaded if its real size fits in `budget_bytes`.
    pub(super) fn free_overflow_slot(&mut self, id: FileId, budget_bytes: usize) -> bool {
        let occupant = self.entries.iter().find(|(_, entry)| entry.is_overflow());
        let Some((&other_id, entry)) = occupant.filter(|&(&other_id, _)| other_id != id) else {
            return true;
        };
        let total_bytes = self.count_required_bytes() + self.measure_entry(entry);
        if total_bytes <= self.compute_request_limit(other_id, budget_bytes) {
            self.entries.entry(other_id).and_modify(|entry| entry.allocation = Allocation::Budget);
        } else if entry.is_in_use() {
            return false;
        } else {
            self.entries.remove(&other_id);
        }
        true
    }

    /// Evicts the least recently used unowned segments until `source` fits in `limit_bytes` beside
    /// the others, and returns whether it does. It evicts nothing in vain, and no owned segment.
    pub(super) fn evict_segments(&mut self, source: &TableSegment, limit_bytes: usize) -> bool {
        let id = source.segment.file.id;
        let is_owned = self.owned.contains_key(&id);
        let mut total_bytes = match self.entries.get(&id) {
            Some(entry) => self.measure_entry(entry),
            None => self.estimate_required_bytes(source),
        };
        let mut candidates = Vec::new();
        for (&other_id, entry) in self.entries.iter().filter(|&(&other_id, _)| other_id != id) {
            let (byte_count, is_in_use) = (self.count_charged_bytes(entry), entry.is_in_use());
            total_bytes += byte_count;
            if byte_count > 0 && !self.owned.contains_key(&other_id) && (is_owned || !is_in_use) {
                candidates.push((is_in_use, entry.last_use_time, other_id, byte_count));
            }
        }
        if total_bytes <= limit_bytes {
            return true;
        }
        candidates.sort_unstable();
        let Some(last_index) = candidates.iter().position(|(.., byte_count)| {
            total_bytes -= byte_count;
            total_bytes <= limit_bytes
        }) else {
            return false;
        };
        for &(is_in_use, _, id, _) in &candidates[..=last_index] {
            if is_in_use {
                self.entries.entry(id).and_modify(|entry| entry.allocation = Allocation::Revoked);
            } else {
                self.entries.remove(&id);
            }
        }
        !candidates[last_index].0
    }
}
