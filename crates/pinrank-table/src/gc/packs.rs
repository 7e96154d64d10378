//! Finds the packs that only dead segments reference.
//!
//! Updates and compaction copy blob handles, so any live segment may share a pack with a dead one.
//! A cached fingerprint of each pack rules most segments out without reading their pack lists.

use std::collections::HashMap;
use std::sync::Arc;

use futures::StreamExt;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, FileId, FileRef, Result, compute_checksum};
use pinrank_storage::Storage;

use super::inventory::read_pack_lists;
use crate::SegmentRef;

/// The packs that are proved dead.
pub(super) struct DeadPacks {
    pub packs: Vec<FileRef>,
    /// The error of an unreadable pack list. More packs may then be dead.
    pub read_error: Option<Error>,
}

/// The sorted pack fingerprints of live segments: 4 bytes for each pack.
#[derive(Default)]
pub(super) struct PackFilters(HashMap<FileId, Arc<[u32]>>);

impl PackFilters {
    /// Finds the packs of `dead_segments` that none of `live_segments` references. The search
    /// stops when no pack is left, so it starts with `likely_sharers`, a subset of `live_segments`.
    pub async fn find_dead_packs(
        &mut self,
        storage: &Storage,
        dead_segments: Vec<SegmentRef>,
        likely_sharers: Vec<SegmentRef>,
        live_segments: HashMap<FileId, SegmentRef>,
    ) -> DeadPacks {
        self.0.retain(|segment_id, _| live_segments.contains_key(segment_id));
        let (mut candidates, mut read_error) = (HashMap::new(), None);
        let mut pack_lists = read_pack_lists(storage, dead_segments);
        while let Some((_, packs)) = pack_lists.next().await {
            match packs {
                Ok(packs) => candidates.extend(packs.into_iter().map(|pack| (pack.id, pack))),
                Err(error) => read_error = Some(error),
            }
        }
        for segments in [likely_sharers, live_segments.into_values().collect()] {
            if !candidates.is_empty()
                && let Err(error) =
                    self.remove_referenced_packs(storage, &mut candidates, segments).await
            {
                // The unreadable pack list may reference any of the candidates.
                return DeadPacks { packs: Vec::new(), read_error: Some(error) };
            }
        }
        DeadPacks { packs: candidates.into_values().collect(), read_error }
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
            && let Some((segment, packs)) = pack_lists.next().await
        {
            let (segment_id, packs) = (segment.file.id, packs?);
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
