//! Turns the segments of a part into the targets of a scan. See journal/filter-codes.md.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use pinrank_core::{Result, VectorColumn};
use pinrank_index::ScanTarget;

use super::SearchService;
use super::code_filters::CodeMatch;
use crate::node::admission::PartPermit;
use crate::node::filter::masks::MaskRequest;
use crate::node::filter::parser::ParsedFilter;
use crate::node::filter::slots::{MIN_CHEAP_USE_COUNT, MIN_USE_COUNT};
use crate::node::segments::part_segments::PartSegments;
use crate::node::segments::shared_targets::{SelectedTargets, SharedTargets};
use crate::protocol::RankRows;

impl SearchService {
    /// Returns the live rows that match the filter of `operation`.
    pub async fn select_targets(
        &self,
        loaded: &Arc<PartSegments>,
        permit: &PartPermit,
        operation: &RankRows,
    ) -> Result<SelectedTargets> {
        let schema = &loaded.snapshot.schema;
        let column = schema.get_vector_column(operation.vector_column)?;
        let shared = self.get_shared_targets(loaded, column).await?;
        let Some(text) = &operation.filter else {
            self.check_missing_vectors(loaded, &shared, None, permit).await?;
            return Ok(shared.all.clone().remove_segments(&shared.unindexed_offsets));
        };
        let filter = &self.filter_parser.parse_filter(text, schema, permit).await?;
        if let Some(selected) = shared.find_selection(filter) {
            return Ok(selected);
        }
        self.check_missing_vectors(loaded, &shared, Some(filter), permit).await?;
        let is_recurring = self.filter_masks.slots.record_use(&filter.predicate, MIN_USE_COUNT);
        let code_matches = match &filter.keyed {
            Some(keyed) if self.should_use_codes(filter, is_recurring) => {
                self.create_code_matches(loaded, &shared, filter, keyed).await?
            }
            _ => vec![CodeMatch::Unknown; loaded.segments.len()],
        };
        let segment_count = code_matches.len();
        let (mut targets, mut offsets) =
            (Vec::with_capacity(segment_count), Vec::with_capacity(segment_count));
        for ((offset, target), code_match) in (0..).zip(&*shared.all.targets).zip(code_matches) {
            let code_filter = match code_match {
                CodeMatch::NoRows => continue,
                _ if shared.unindexed_offsets.binary_search(&offset).is_ok() => continue,
                CodeMatch::Unknown => None,
                CodeMatch::Rows(code_filter) => Some(code_filter),
            };
            targets.push(ScanTarget { code_filter, ..target.clone() });
            offsets.push(offset);
        }
        // Unlike other residuals, a test of words or list items is evaluated alone from its first use on.
        let is_residual_cached = filter.residual.as_ref().is_some_and(|residual| {
            !residual.tests_only_terms()
                || self.filter_masks.slots.record_use(residual, MIN_USE_COUNT)
        });
        for (is_coded, predicate, is_cached) in [
            (true, filter.residual.as_ref(), is_residual_cached),
            (false, Some(&filter.predicate), is_recurring),
        ] {
            let Some(predicate) = predicate else { continue };
            let (masked_targets, masked_offsets): (Vec<_>, Vec<_>) = (targets.iter_mut())
                .zip(offsets.iter().map(|&offset| offset as usize))
                .filter(|(target, _)| target.code_filter.is_some() == is_coded)
                .unzip();
            if masked_targets.is_empty() {
                continue;
            }
            let request = MaskRequest { filter, predicate, is_cached, is_scanned: true, permit };
            let masks = self.filter_masks.get_masks(loaded, &masked_offsets, request).await?;
            for (target, mask) in masked_targets.into_iter().zip(masks) {
                target.filter = Some(mask);
            }
        }
        let selected = SelectedTargets { targets: targets.into(), offsets: offsets.into() };
        if is_recurring {
            shared.insert_selection(filter, selected.clone());
        }
        Ok(selected)
    }

    /// Filter codes follow only one row order at a time, so the result has the present indexes.
    pub async fn get_shared_targets(
        &self,
        loaded: &PartSegments,
        column: VectorColumn,
    ) -> Result<Arc<SharedTargets>> {
        let replaced_index_count = (loaded.segments.first())
            .map_or(0, |segment| segment.usage.replaced_index_count.load(Ordering::Acquire));
        let has_column = |shared: &Arc<SharedTargets>| shared.vector_column == column;
        if let Some(shared) = loaded.shared_targets.lock().iter().find(|&shared| has_column(shared))
            && shared.replaced_index_count == replaced_index_count
        {
            return Ok(shared.clone());
        }
        let mut targets = Vec::with_capacity(loaded.segments.len());
        for (segment, &index) in loaded.segments.iter().zip(&loaded.indexes) {
            let deleted = &loaded.snapshot.segments[index as usize].deleted;
            let live = self.live_masks.get_mask(segment, deleted).await?;
            let index = segment.get_column_index(column.index).get_index();
            targets.push(ScanTarget { live, ..ScanTarget::new(index) });
        }
        let shared =
            Arc::new(SharedTargets::new(replaced_index_count, column, &loaded.segments, targets));
        let mut all_shared = loaded.shared_targets.lock();
        // It is freed after the lock is released.
        let _previous = all_shared.extract_if(.., |shared| has_column(shared)).next();
        all_shared.push(shared.clone());
        drop(all_shared);
        Ok(shared)
    }

    /// A residual is evaluated on all rows only if postings answer it, or if it recurs in different
    /// filters. Otherwise the general evaluator takes the whole filter, and tests the residual only on
    /// the rows that the rest selects.
    fn should_use_codes(&self, filter: &ParsedFilter, is_recurring: bool) -> bool {
        let slots = &self.filter_masks.slots;
        filter.residual.as_ref().is_none_or(|residual| match is_recurring {
            _ if residual.tests_only_terms() => true,
            true => slots.has_slots(residual),
            false => slots.record_use(residual, MIN_CHEAP_USE_COUNT),
        })
    }
}
