//! The IDs of the segments that this node committed recently.
//!
//! With them, a write by ID rebases over upserts and compactions without a message, and its lookup
//! skips the segments that search nodes may still be loading.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::FileId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{SegmentEntry, Snapshot};

/// A lookup searches each of them, and names each in its messages.
const MAX_SEGMENT_COUNT: usize = 256;
/// At 12 bytes each.
const MAX_ROW_COUNT: usize = 8 << 20;
/// Longer than a search node takes to load a segment.
const RETENTION: Duration = Duration::from_secs(120);

/// The IDs of one segment.
#[derive(Serialize, Deserialize)]
pub(in crate::commit) struct SegmentIds {
    /// Ascending and unique.
    pub ids: Arc<[i64]>,
    /// The position of each of `ids`.
    pub positions: Vec<u32>,
}

impl SegmentIds {
    /// Sorts `ids`, which are in the order of their positions.
    pub fn new(ids: impl IntoIterator<Item = i64>) -> Self {
        let mut rows: Vec<(i64, u32)> = ids.into_iter().zip(0..).collect();
        rows.sort_unstable();
        Self {
            ids: rows.iter().map(|row| row.0).collect(),
            positions: rows.iter().map(|row| row.1).collect(),
        }
    }

    /// Iterates over the position and the index in `sorted_ids` of each ID that both have.
    pub fn find_ids(&self, sorted_ids: &[i64]) -> impl Iterator<Item = (u32, u32)> {
        intersect_ids(&self.ids, sorted_ids)
            .map(|(own_index, index)| (self.positions[own_index], index as u32))
    }
}

/// Iterates over the indexes of the IDs that two sorted lists share. It takes logarithmic time if
/// one list is short, and linear time otherwise.
pub(crate) fn intersect_ids(left: &[i64], right: &[i64]) -> impl Iterator<Item = (usize, usize)> {
    fn skip_below(ids: &[i64], start: usize, bound: i64) -> usize {
        let mut step = 1;
        while ids.get(start + step).is_some_and(|&id| id < bound) {
            step *= 2;
        }
        let first = start + step / 2 + 1;
        first + ids[first..ids.len().min(start + step)].partition_point(|&id| id < bound)
    }
    let (mut left_index, mut right_index) = (0, 0);
    std::iter::from_fn(move || {
        loop {
            let (left_id, right_id) = (*left.get(left_index)?, *right.get(right_index)?);
            if left_id < right_id {
                left_index = skip_below(left, left_index, right_id);
            } else if right_id < left_id {
                right_index = skip_below(right, right_index, left_id);
            } else {
                (left_index, right_index) = (left_index + 1, right_index + 1);
                return Some((left_index - 1, right_index - 1));
            }
        }
    })
}

/// A cache over all tables, oldest first. Segments are immutable, so no entry is ever wrong.
#[derive(Default)]
pub(in crate::commit) struct RecentSegments(Mutex<VecDeque<(FileId, Arc<SegmentIds>, Instant)>>);

impl RecentSegments {
    pub fn insert_segment(&self, segment_id: FileId, ids: Arc<SegmentIds>) {
        let mut segments = self.0.lock();
        segments.retain(|segment| segment.0 != segment_id);
        segments.push_back((segment_id, ids, Instant::now()));
        let mut row_count: usize = segments.iter().map(|segment| segment.1.ids.len()).sum();
        while segments.len() > MAX_SEGMENT_COUNT || row_count > MAX_ROW_COUNT {
            row_count -= segments.pop_front().map_or(0, |segment| segment.1.ids.len());
        }
    }

    pub fn find_segment(&self, segment_id: FileId) -> Option<Arc<SegmentIds>> {
        self.0
            .lock()
            .iter()
            .rfind(|segment| segment.0 == segment_id)
            .map(|segment| segment.1.clone())
    }

    /// Returns the cached segments that `snapshot` has.
    pub fn list_segments(&self, snapshot: &Snapshot) -> Vec<(Arc<SegmentEntry>, Arc<SegmentIds>)> {
        let segments = self.0.lock();
        let found = segments
            .iter()
            .filter_map(|(id, ids, _)| Some((snapshot.find_segment(*id)?.clone(), ids.clone())));
        found.collect()
    }

    pub fn evict_old_segments(&self) {
        self.0.lock().retain(|segment| segment.2.elapsed() < RETENTION);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn intersection_equals_that_of_sets_for_lists_of_any_lengths() {
        let mut rng = StdRng::seed_from_u64(0);
        for _ in 0..500 {
            let [left, right]: [BTreeSet<i64>; 2] = std::array::from_fn(|_| {
                let length = (1 << rng.random_range(0..9)) - 1;
                (0..length).map(|_| rng.random_range(-150..150)).collect()
            });
            let expected = Vec::from_iter(left.intersection(&right).map(|&id| (id, id)));
            let [left, right] = [&left, &right].map(|ids| Vec::from_iter(ids.iter().copied()));
            let actual =
                intersect_ids(&left, &right).map(|indexes| (left[indexes.0], right[indexes.1]));
            assert_eq!(Vec::from_iter(actual), expected);
        }
    }
}
