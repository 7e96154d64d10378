//! Evaluates filters on codes: for the targets of a scan, and for predicates that select rows.

use std::sync::Arc;
use std::time::Instant;

use futures::future::try_join_all;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{KeyPredicate, Result};
use pinrank_index::{CodeFilter, ScanTarget, SegmentIndex};
use roaring::RoaringBitmap;

use super::SearchService;
use crate::node::filter::parser::ParsedFilter;
use crate::node::filter::slots::{CachedCodeFilter, FilterSlot, MIN_CHEAP_USE_COUNT};
use crate::node::segments::filter_codes::{CodeRequest, EncodedColumn, EncodedColumns};
use crate::node::segments::filter_columns::FilterColumn;
use crate::node::segments::part_segments::PartSegments;

/// Codes follow at most this many changed values without a thread switch.
pub(crate) const MAX_INLINE_VALUE_COUNT: u64 = 1024;

impl SearchService {
    /// Sets the code filter of each target whose columns have codes.
    pub async fn add_code_filters(
        &self,
        loaded: &Arc<PartSegments>,
        filter: &ParsedFilter,
        keyed: &KeyPredicate,
        targets: &mut [ScanTarget],
    ) -> Result<()> {
        let usage = loaded.segments.first().map(|segment| &segment.usage);
        let Some(columns) =
            usage.and_then(|usage| usage.coded_columns.use_columns(keyed.columns()))
        else {
            return Ok(());
        };
        let Some(encoded) = self.get_codes(loaded, &columns, targets).await? else { return Ok(()) };
        let cache = &self.filter_masks.slots;
        let slots = match cache.record_use(keyed.predicate(), MIN_CHEAP_USE_COUNT) {
            true => {
                cache.get_slots(keyed.predicate(), filter.estimate_memory_bytes(), &loaded.segments)
            }
            false => Vec::new(),
        };
        // `encoded` holds the leases of all segments, so one condition is valid for all of them.
        let mut condition = None;
        for (index, (target, encoded)) in targets.iter_mut().zip(&encoded).enumerate() {
            if encoded.iter().any(Option::is_none) {
                continue;
            }
            let encoded = encoded.iter().flatten();
            let mut create_filter = || {
                let condition = condition.get_or_insert_with(|| {
                    Arc::new(keyed.compile(&Vec::from_iter(columns.iter().map(|c| &*c.dictionary))))
                });
                let codes = encoded.clone().map(|column| column.codes.clone());
                Arc::new(CodeFilter::new(condition.clone(), codes.collect()))
            };
            target.code_filter = Some(match slots.get(index) {
                Some(slot) => get_cached_filter(slot, encoded.clone(), create_filter),
                None => create_filter(),
            });
        }
        Ok(())
    }

    /// Returns the rows of each segment that satisfy `filter`, or `None` if its codes cannot tell.
    /// The general evaluator would first read the columns from every row file.
    pub async fn match_codes(
        &self,
        loaded: &Arc<PartSegments>,
        filter: &ParsedFilter,
    ) -> Result<Vec<Option<RoaringBitmap>>> {
        // A column that no segment has encoded may have no codes, which costs a read to find out.
        let is_encoded = |keyed: &&KeyPredicate| {
            loaded.segments.iter().any(|segment| {
                let encoded = segment.filter_codes.list_columns(&loaded.snapshot.schema);
                keyed.columns().iter().all(|key| encoded.iter().any(|item| item.column == *key))
            })
        };
        let keyed = filter.keyed.as_ref().filter(|_| filter.residual.is_none());
        let Some(keyed) = keyed.filter(is_encoded) else {
            return Ok(vec![None; loaded.segments.len()]);
        };
        let indexes = loaded.segments.iter().map(|segment| segment.get_index());
        let mut targets = Vec::from_iter(indexes.map(ScanTarget::new));
        self.add_code_filters(loaded, filter, keyed, &mut targets).await?;
        let list_matches = |ScanTarget { index, code_filter, .. }: &ScanTarget| {
            let mut positions = code_filter.as_ref()?.list_positions(index);
            positions.sort_unstable();
            Some(RoaringBitmap::from_iter(positions))
        };
        run_blocking(move || Ok(targets.iter().map(list_matches).collect())).await
    }

    /// Returns the codes of `columns` for each target, and creates those that do not exist. Returns
    /// `None` if there is no memory for them.
    async fn get_codes(
        &self,
        loaded: &Arc<PartSegments>,
        columns: &[Arc<FilterColumn>],
        targets: &[ScanTarget],
    ) -> Result<Option<Vec<EncodedColumns>>> {
        let (now, mut encodings) = (Instant::now(), Vec::new());
        let mut encoded = Vec::with_capacity(targets.len());
        for (offset, (segment, target)) in loaded.segments.iter().zip(targets).enumerate() {
            let patches = &loaded.patch_lists[offset];
            let request = CodeRequest { index: &target.index, patches, columns };
            encoded.push(segment.filter_codes.find_columns(request, now).unwrap_or_else(|| {
                encodings.push(Box::pin(self.encode_columns(
                    loaded,
                    offset,
                    &target.index,
                    columns,
                )));
                Vec::new()
            }));
        }
        let count_new_values = || -> usize {
            (loaded.segments.iter())
                .map(|item| item.filter_codes.count_missing_columns(columns) * item.row_count())
                .sum()
        };
        let is_large = !encodings.is_empty() && count_new_values() as u64 > MAX_INLINE_VALUE_COUNT;
        let _reservation = if is_large {
            let Some(reservation) = self.segments.reserve_codes(count_new_values).await else {
                return Ok(None);
            };
            Some(reservation)
        } else {
            None
        };
        let missing = encoded.iter_mut().filter(|columns| columns.is_empty());
        missing.zip(try_join_all(encodings).await?).for_each(|(entry, columns)| *entry = columns);
        Ok(Some(encoded))
    }

    /// Creates codes for the segment at `offset`. Requests share a long encoding, which ends even if
    /// they do not wait for it.
    pub async fn encode_columns(
        &self,
        loaded: &Arc<PartSegments>,
        offset: usize,
        index: &Arc<SegmentIndex>,
        columns: &[Arc<FilterColumn>],
    ) -> Result<EncodedColumns> {
        let (segment, patches) = (&loaded.segments[offset], &loaded.patch_lists[offset]);
        let (codes, request) = (&segment.filter_codes, CodeRequest { index, patches, columns });
        let is_short =
            |count: Option<u64>| count.is_some_and(|count| count <= MAX_INLINE_VALUE_COUNT);
        let mut plan = codes.plan_encoding(request);
        let mut guards = None;
        if !is_short(plan.count_changed_rows(index)) {
            let guard = codes.encoding_lock.clone().lock_owned().await;
            if let Some(encoded) = codes.find_columns(request, Instant::now()) {
                return Ok(encoded);
            }
            plan = codes.plan_encoding(request);
            if !is_short(plan.count_changed_rows(index)) {
                guards = Some((guard, self.encoding_permits.clone().acquire_owned().await));
            }
        }
        if guards.is_none() && (plan.count_changed_rows(index) == Some(0) || !loaded.reads_files())
        {
            return plan.encode_columns(segment, &loaded.snapshot.schema, request);
        }
        let (loaded, index, columns) = (loaded.clone(), index.clone(), columns.to_vec());
        run_blocking(move || {
            let (_guards, patches) = (guards, &loaded.patch_lists[offset]);
            let request = CodeRequest { index: &index, patches, columns: &columns };
            plan.encode_columns(&loaded.segments[offset], &loaded.snapshot.schema, request)
        })
        .await
    }
}

/// Returns the filter in `slot` if it is for `columns`, and otherwise replaces it.
fn get_cached_filter<'a>(
    slot: &FilterSlot,
    columns: impl Iterator<Item = &'a EncodedColumn> + Clone,
    mut create_filter: impl FnMut() -> Arc<CodeFilter>,
) -> Arc<CodeFilter> {
    let mut cached = slot.code_filter.lock();
    let addresses = columns.clone().map(|column| Arc::as_ptr(&column.codes));
    if let Some(CachedCodeFilter { columns, filter }) = &*cached
        && columns.iter().map(|codes| codes.as_ptr()).eq(addresses)
    {
        return filter.clone();
    }
    let columns = columns.map(|column| Arc::downgrade(&column.codes)).collect();
    cached.insert(CachedCodeFilter { columns, filter: create_filter() }).filter.clone()
}
