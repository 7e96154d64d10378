//! Finds the packs that only dead segments reference.
//!
//! Updates and compaction copy blob handles, so any live segment may share a pack with a dead one.
//! A cached fingerprint of each pack rules most segments out without reading their pack lists.

use std::collections::HashMap;
use std::sync::Arc;

use futures::TryStreamExt;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{FileId, FileRef, Result, compute_checksum};
use pinrank_storage::Storage;

use super::inventory::read_pack_lists;
use crate::SegmentRef;

/// The sorted pack fingerprints of live segments: 4 bytes for each pack.
#[derive(Default)]
pub(super) struct PackFilters(HashMap<FileId, Arc<[u32]>>);

impl PackFilters {
    /// Returns the packs of `dead_segments` that none of `live_segments` references. The search
    /// stops when no pack is left, so it starts with `likely_sharers`, a subset of `live_segments`.
    pub async fn find_dead_packs(
        &mut self,
        storage: &Storage,
        dead_segments: Vec<SegmentRef>,
        likely_sharers: Vec<SegmentRef>,
        live_segments: HashMap<FileId, SegmentRef>,
    ) -> Result<Vec<FileRef>> {
        self.0.retain(|segment_id, _| live_segments.contains_key(segment_id));
        let mut candidates = HashMap::new();
        let mut pack_lists = read_pack_lists(storage, dead_segments);
        while let Some((_, packs)) = pack_lists.try_next().await? {
            candidates.extend(packs.into_iter().map(|pack| (pack.id, pack)));
        }
        for segments in [likely_sharers, live_segments.into_values().collect()] {
            if !candidates.is_empty() {
                self.remove_referenced_packs(storage, &mut candidates, segments).await?;
            }
        }
        Ok(candidates.into_values().collect())
    }

    async fn remove_referenced_packs(
        &mut self,
        storage: &Storage,
        candidates: &mut HashMap<FileId, FileRef>,
        mut segments: Vec<SegmentRef>,
    ) -> Result<()> {
        let (filters, pack_ids) = (self.0.clone(), Vec::from_iter(candidates.keys().copied()));
        let possible_sharers = run_blocking(move || {
            let fingerprints = compute_fingerprints(pack_ids);
            segments.retain(|segment| {
                let filter = filters.get(&segment.file.id);
                filter.is_none_or(|filter| has_common_value(filter, &fingerprints))
            });
            Ok(segments)
        });
        let mut pack_lists = read_pack_lists(storage, possible_sharers.await?);
        while !candidates.is_empty()
            && let Some((segment_id, packs)) = pack_lists.try_next().await?
        {
            for pack in &packs {
                candidates.remove(&pack.id);
            }
            self.0
                .insert(segment_id, compute_fingerprints(packs.iter().map(|pack| pack.id)).into());
        }
        Ok(())
    }
}

fn compute_fingerprints(pack_ids: impl IntoIterator<Item = FileId>) -> Vec<u32> {
    let mut fingerprints: Vec<_> = pack_ids.into_iter().map(|id| compute_checksum(&id.0)).collect();
    fingerprints.sort_unstable();
    fingerprints
}

/// Both slices must be sorted.
fn has_common_value(left: &[u32], right: &[u32]) -> bool {
    let (shorter, longer) = if left.len() < right.len() { (left, right) } else { (right, left) };
    shorter.iter().any(|value| longer.binary_search(value).is_ok())
}
