//! Turns the segments of a part into the targets of a scan. See journal/filter-codes.md.

use std::sync::Arc;

use pinrank_core::Result;
use pinrank_index::ScanTarget;

use super::SearchService;
use crate::node::filter::masks::MaskRequest;
use crate::node::filter::parser::ParsedFilter;
use crate::node::filter::slots::{MIN_CHEAP_USE_COUNT, MIN_USE_COUNT};
use crate::node::segments::part_segments::PartSegments;
use crate::protocol::RankRows;

impl SearchService {
    /// Returns the live rows of each segment that match the filter of `operation`.
    pub async fn create_targets(
        &self,
        loaded: &Arc<PartSegments>,
        operation: &RankRows,
    ) -> Result<Arc<[ScanTarget]>> {
        let PartSegments { snapshot, segments, .. } = &**loaded;
        let mut targets = Vec::with_capacity(segments.len());
        for (segment, &index) in segments.iter().zip(&loaded.indexes) {
            let deleted = &snapshot.segments[index as usize].deleted;
            let live = self.live_masks.get_mask(segment, deleted).await?;
            targets.push(ScanTarget { live, ..ScanTarget::new(segment.get_index()) });
        }
        let Some(text) = &operation.filter else { return Ok(targets.into()) };
        let filter = &self.filter_parser.parse_filter(text, &snapshot.schema).await?;
        let is_recurring = self.filter_masks.slots.record_use(&filter.predicate, MIN_USE_COUNT);
        if let Some(keyed) = &filter.keyed
            && self.should_use_codes(filter, is_recurring)
        {
            self.add_code_filters(loaded, filter, keyed, &mut targets).await?;
        }
        let (coded, uncoded): (Vec<_>, Vec<_>) =
            (0..targets.len()).partition(|&offset| targets[offset].code_filter.is_some());
        let max_backlog = self.config.get_max_backlog(operation.priority);
        for (offsets, predicate, is_cached) in [
            (coded, filter.residual.as_ref(), true),
            (uncoded, Some(&filter.predicate), is_recurring),
        ] {
            let Some(predicate) = predicate.filter(|_| !offsets.is_empty()) else { continue };
            let request =
                MaskRequest { filter, predicate, is_cached, is_scanned: true, max_backlog };
            let masks = self.filter_masks.get_masks(loaded, &offsets, request).await?;
            for (offset, mask) in offsets.into_iter().zip(masks) {
                targets[offset].filter = Some(mask);
            }
        }
        Ok(targets.into())
    }

    /// A residual is evaluated on all rows only if it recurs in different filters. Otherwise the general
    /// evaluator takes the whole filter, and tests the residual only on the rows that the rest selects.
    fn should_use_codes(&self, filter: &ParsedFilter, is_recurring: bool) -> bool {
        let slots = &self.filter_masks.slots;
        filter.residual.as_ref().is_none_or(|residual| match is_recurring {
            true => slots.has_slots(residual),
            false => slots.record_use(residual, MIN_CHEAP_USE_COUNT),
        })
    }
}
