//! What the cache reports to operators and to the placement controller.

use std::collections::BTreeSet;

use pinrank_core::{ErrorCode, FileId};
use pinrank_table::ShardId;
use serde::{Deserialize, Serialize};

use super::{Entry, SegmentCache};

/// What a search node holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchStatus {
    /// The number of segments of the tables' latest versions that the node owns.
    pub owned_segment_count: usize,
    /// The number of segments that can be searched, owned or not.
    pub loaded_segment_count: usize,
    /// The number of loaded segments whose rows are in a local file instead of in memory.
    pub file_segment_count: usize,
    /// The number of segments that are being read and indexed.
    pub loading_segment_count: usize,
    /// The number of loaded segments whose index may still be replaced by a faster one.
    pub optimizing_segment_count: usize,
    /// The memory of loaded segments, plus an estimate for loading ones.
    pub memory_bytes: usize,
    /// The least memory in which the owned segments can be searched.
    pub required_bytes: usize,
    /// The memory for segments. Searches are slow or refused while `required_bytes` exceeds it.
    pub budget_bytes: usize,
    /// An owned segment whose last load failed.
    pub unreadable_segment: Option<FileId>,
}

impl SegmentCache {
    pub fn get_status(&self) -> SearchStatus {
        let state = self.state.lock();
        let loaded: Vec<_> = state.entries.values().filter_map(Entry::get_loaded).collect();
        SearchStatus {
            owned_segment_count: state.owned.len(),
            loaded_segment_count: loaded.len(),
            file_segment_count: loaded.iter().filter(|loaded| !loaded.is_in_memory()).count(),
            loading_segment_count: state.entries.len() - loaded.len(),
            optimizing_segment_count: loaded.iter().filter(|loaded| loaded.is_optimizing()).count(),
            memory_bytes: state.count_memory_bytes(),
            required_bytes: state.count_owned_bytes(None),
            budget_bytes: self.budget_bytes,
            unreadable_segment: (state.unreadable_ids.keys().copied())
                .filter(|id| state.owned.contains_key(id))
                .min(),
        }
    }

    /// Returns whether the last load of the owned segment `id` failed.
    pub fn is_unreadable(&self, id: FileId) -> bool {
        self.state.lock().unreadable_ids.contains_key(&id)
    }

    /// Returns whether that load found no intact copy, which no wait changes.
    pub fn is_lost(&self, id: FileId) -> bool {
        self.state.lock().unreadable_ids.get(&id) == Some(&ErrorCode::DataCorrupted)
    }

    /// Lists the shards of the segments that are loaded or loading, published or not.
    pub fn list_held_shards(&self) -> BTreeSet<ShardId> {
        self.state.lock().entries.values().map(|entry| entry.source.segment.shard).collect()
    }
}
