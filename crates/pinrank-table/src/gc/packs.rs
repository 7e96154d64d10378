//! Finds the packs that only dead segments reference.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt};
use pinrank_core::{Error, FileId, FileRef, Result};

use crate::segment::{PackFingerprints, read_pack_lists};
use crate::{SegmentRef, Tables};

/// The packs that are proved dead.
pub(super) struct DeadPacks {
    pub packs: Vec<FileRef>,
    /// The error of an unreadable pack list. More packs may then be dead.
    pub read_error: Option<Error>,
}

/// Finds the packs of `dead_segments` that none of `live_segments` references. The search stops
/// when no pack is left, so it starts with `likely_sharers`, a subset of `live_segments`.
pub(super) async fn find_dead_packs(
    tables: &Tables,
    dead_segments: Vec<SegmentRef>,
    likely_sharers: Vec<SegmentRef>,
    live_segments: Vec<SegmentRef>,
) -> DeadPacks {
    let (mut candidates, mut read_error) = (HashMap::new(), None);
    let mut pack_lists = read_pack_lists(tables.storage(), dead_segments);
    while let Some((_, usages)) = pack_lists.next().await {
        match usages {
            Ok(usages) => candidates.extend(usages.iter().map(|usage| (usage.pack.id, usage.pack))),
            Err(error) => read_error = Some(error),
        }
    }
    for segments in [likely_sharers, live_segments] {
        if let Err(error) = remove_referenced_packs(tables, &mut candidates, segments).await {
            // The unreadable pack list may reference any of the candidates.
            return DeadPacks { packs: Vec::new(), read_error: Some(error) };
        }
    }
    DeadPacks { packs: candidates.into_values().collect(), read_error }
}

async fn remove_referenced_packs(
    tables: &Tables,
    candidates: &mut HashMap<FileId, FileRef>,
    segments: Vec<SegmentRef>,
) -> Result<()> {
    let fingerprints = PackFingerprints::new(candidates.keys().copied());
    let mut pack_lists = tables.read_possible_sharers(segments, fingerprints);
    while !candidates.is_empty()
        && let Some((_, usages)) = pack_lists.try_next().await?
    {
        for usage in usages {
            candidates.remove(&usage.pack.id);
        }
    }
    Ok(())
}
