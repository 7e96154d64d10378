//! Turns the segments of a part into the targets of a scan.

use std::sync::Arc;

use pinrank_core::Result;
use pinrank_index::ScanTarget;

use super::part::PartSegments;
use super::protocol::RankRows;
use super::service::SearchService;

impl SearchService {
    /// Returns the live rows of each segment that match the filter of `operation`.
    pub async fn create_targets(
        &self,
        loaded: &PartSegments,
        operation: &RankRows,
    ) -> Result<Arc<[ScanTarget]>> {
        let PartSegments { snapshot, segments, patch_lists, .. } = loaded;
        let mut targets = Vec::with_capacity(segments.len());
        for (segment, &index) in segments.iter().zip(&loaded.indexes) {
            let deleted = &snapshot.segments[index as usize].deleted;
            let live = self.live_masks.get_mask(segment, deleted).await?;
            targets.push(ScanTarget { index: segment.get_index(), filter: None, live });
        }
        if let Some(filter) = &operation.filter {
            let max_backlog = self.config.get_max_backlog(operation.priority);
            let masks = self.filter_masks.get_masks(
                segments,
                patch_lists,
                &snapshot.schema,
                filter,
                operation.priority,
                max_backlog,
            );
            let masks = masks.await?;
            targets.iter_mut().zip(masks).for_each(|(target, mask)| target.filter = Some(mask));
        }
        Ok(targets.into())
    }
}
