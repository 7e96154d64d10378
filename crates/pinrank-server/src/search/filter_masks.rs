//! The masks of one filter on one segment, under the patches of recent versions.

use std::collections::VecDeque;
use std::sync::Arc;

use pinrank_core::blocking::run_computation;
use pinrank_core::{Predicate, Result, TableSchema};
use pinrank_index::RowMask;
use pinrank_table::{PatchList, WeakPatchList};
use tokio::sync::Mutex;

use super::loaded_segment::LoadedSegment;

/// One for the latest version, and one for a reader of an older version.
const MAX_PATCHED_MASK_COUNT: usize = 2;
const MAX_INLINE_ROW_COUNT: u64 = 1024;

pub(super) struct FilterMasks {
    predicate: Predicate,
    /// The mask of the segment as it was written.
    base: Arc<RowMask>,
    /// The most recently derived first. Queries that need the same mask share its derivation.
    patched: Mutex<VecDeque<(WeakPatchList, Arc<RowMask>)>>,
}

impl FilterMasks {
    /// Evaluates `filter` on every row of `segment`.
    pub fn evaluate(segment: &LoadedSegment, schema: &TableSchema, filter: &str) -> Result<Self> {
        let predicate = Predicate::parse(filter, schema)?;
        let selection = predicate.evaluate(&segment.rows.get_rows(schema))?;
        let base = Arc::new(segment.get_index().create_mask(&selection));
        Ok(Self { predicate, base, patched: Mutex::default() })
    }

    /// Returns the most memory that the masks take.
    pub fn memory_bytes(&self) -> usize {
        self.base.memory_bytes() * (1 + MAX_PATCHED_MASK_COUNT)
    }

    /// Returns the mask under the loaded `patches`. It evaluates only the rows whose values differ
    /// from those of the last mask, so a takedown costs a filter a few rows.
    pub async fn get_mask(
        &self,
        segment: &Arc<LoadedSegment>,
        schema: &Arc<TableSchema>,
        patches: &PatchList,
    ) -> Result<Arc<RowMask>> {
        if patches.is_empty() {
            return Ok(self.base.clone());
        }
        let mut patched = self.patched.lock().await;
        if let Some((_, mask)) = patched.iter().find(|(list, _)| list.refers_to(patches)) {
            return Ok(mask.clone());
        }
        let last = patched.iter().find_map(|(list, mask)| Some((list.upgrade()?, mask.clone())));
        let (last_patches, mut mask) =
            last.unwrap_or_else(|| (PatchList::default(), self.base.clone()));
        let positions = patches.list_differing_rows(&last_patches, self.predicate.columns());
        if !positions.is_empty() {
            let (segment, schema, patches, predicate) =
                (segment.clone(), schema.clone(), patches.clone(), self.predicate.clone());
            let derivation = run_computation(positions.len() > MAX_INLINE_ROW_COUNT, move || {
                let matches =
                    segment.rows.filter_positions(&schema, &patches, &predicate, &positions)?;
                let mut bits = Vec::from_iter(
                    positions.iter().map(|position| (position, matches.contains(position))),
                );
                bits.retain(|&(position, is_match)| mask.contains(position) != is_match);
                // An unchanged mask keeps its reordered copy.
                Ok(if bits.is_empty() { mask } else { Arc::new(mask.assign_positions(bits)) })
            });
            mask = derivation.await?;
        }
        patched.truncate(MAX_PATCHED_MASK_COUNT - 1);
        patched.push_front((patches.downgrade(), mask.clone()));
        Ok(mask)
    }
}
