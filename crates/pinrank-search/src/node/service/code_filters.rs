//! Evaluates filters on codes: for the targets of a scan, and for predicates that select rows.

use std::sync::{Arc, Weak};
use std::time::Instant;

use futures::future::try_join_all;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{KeyPredicate, Result};
use pinrank_index::{CodeFilter, ColumnCodes, ScanTarget, SegmentIndex};
use roaring::RoaringBitmap;

use super::SearchService;
use crate::node::filter::parser::ParsedFilter;
use crate::node::filter::slots::{CachedCodeFilter, FilterSlot, MIN_CHEAP_USE_COUNT};
use crate::node::segments::filter_codes::{CodeRequest, EncodedColumns};
use crate::node::segments::filter_columns::FilterColumn;
use crate::node::segments::part_segments::PartSegments;
use crate::node::segments::shared_targets::{PartCodes, SharedTargets};

/// Codes follow at most this many changed values without a thread switch.
pub(crate) const MAX_INLINE_VALUE_COUNT: u64 = 1024;

/// The rows of one segment that satisfy a condition on keys.
#[derive(Clone)]
pub(crate) enum CodeMatch {
    /// A column has no codes.
    Unknown,
    NoRows,
    Rows(Arc<CodeFilter>),
}

impl SearchService {
    /// Returns the rows of each of the `shared` targets that satisfy `keyed`, a part of `filter`.
    pub async fn create_code_matches(
        &self,
        loaded: &Arc<PartSegments>,
        shared: &SharedTargets,
        filter: &ParsedFilter,
        keyed: &KeyPredicate,
    ) -> Result<Vec<CodeMatch>> {
        let Some(codes) = self.get_shared_codes(loaded, shared, keyed).await? else {
            return Ok(vec![CodeMatch::Unknown; loaded.segments.len()]);
        };
        let cache = &self.filter_masks.slots;
        let slots = match cache.record_use(keyed.predicate(), MIN_CHEAP_USE_COUNT) {
            true => {
                cache.get_slots(keyed.predicate(), filter.estimate_memory_bytes(), &loaded.segments)
            }
            false => Vec::new(),
        };
        let dictionaries = Vec::from_iter(codes.columns.iter().map(|column| &*column.dictionary));
        let condition = Arc::new(keyed.compile(&dictionaries));
        let create_match = |(offset, columns): (usize, &Option<Arc<[_]>>)| {
            let Some(columns) = columns else { return CodeMatch::Unknown };
            if CodeFilter::is_out_of_range(&condition, columns) {
                return CodeMatch::NoRows;
            }
            let create_filter = || Arc::new(CodeFilter::new(condition.clone(), columns.clone()));
            CodeMatch::Rows(match slots.get(offset) {
                Some(slot) => get_cached_filter(slot, columns, create_filter),
                None => create_filter(),
            })
        };
        Ok(codes.segments.iter().enumerate().map(create_match).collect())
    }

    /// Returns `None` if the table has too many coded columns, or the node no memory for the codes.
    async fn get_shared_codes(
        &self,
        loaded: &Arc<PartSegments>,
        shared: &SharedTargets,
        keyed: &KeyPredicate,
    ) -> Result<Option<Arc<PartCodes>>> {
        let usage = loaded.segments.first().map(|segment| &segment.usage);
        let Some(columns) =
            usage.and_then(|usage| usage.coded_columns.use_columns(keyed.columns()))
        else {
            return Ok(None);
        };
        if let Some(codes) = shared.find_codes(&columns) {
            return Ok(Some(codes));
        }
        let encoded = self.get_codes(loaded, &columns, shared).await?;
        Ok(encoded.map(|encoded| shared.insert_codes(columns, encoded)))
    }

    /// Returns the rows of each segment that satisfy `filter`, or `None` if its codes cannot tell.
    /// The general evaluator would first read the columns from every row file.
    pub async fn match_codes(
        &self,
        loaded: &Arc<PartSegments>,
        filter: &ParsedFilter,
    ) -> Result<Vec<Option<RoaringBitmap>>> {
        let column = loaded.snapshot.schema.get_vector_column(None)?;
        // A column that no segment has encoded may have no codes, which costs a read to find out.
        let is_encoded = |keyed: &&KeyPredicate| {
            loaded.segments.iter().any(|segment| {
                let codes = &segment.get_column_index(column.index).filter_codes;
                let encoded = codes.list_columns(&loaded.snapshot.schema);
                keyed.columns().iter().all(|key| encoded.iter().any(|item| item.column == *key))
            })
        };
        let keyed = filter.keyed.as_ref().filter(|_| filter.residual.is_none());
        let Some(keyed) = keyed.filter(is_encoded) else {
            return Ok(vec![None; loaded.segments.len()]);
        };
        let shared = self.get_shared_targets(loaded, column).await?;
        let code_matches = self.create_code_matches(loaded, &shared, filter, keyed).await?;
        let list_matches = |(code_match, target): (CodeMatch, &ScanTarget)| {
            let mut positions = match code_match {
                CodeMatch::Unknown => return None,
                CodeMatch::NoRows => Vec::new(),
                CodeMatch::Rows(code_filter) => code_filter.list_positions(&target.index),
            };
            positions.sort_unstable();
            Some(RoaringBitmap::from_iter(positions))
        };
        run_blocking(move || {
            Ok(code_matches.into_iter().zip(&*shared.all.targets).map(list_matches).collect())
        })
        .await
    }

    /// Returns the codes of `columns` for each target, and creates those that do not exist. Returns
    /// `None` if there is no memory for them.
    async fn get_codes(
        &self,
        loaded: &Arc<PartSegments>,
        columns: &[Arc<FilterColumn>],
        shared: &SharedTargets,
    ) -> Result<Option<Vec<EncodedColumns>>> {
        let (targets, vector_column) = (&*shared.all.targets, shared.vector_column.index);
        let (now, mut encodings) = (Instant::now(), Vec::new());
        let mut encoded = Vec::with_capacity(targets.len());
        for (offset, (segment, target)) in loaded.segments.iter().zip(targets).enumerate() {
            let patches = &loaded.patch_lists[offset];
            let request = CodeRequest { index: &target.index, patches, columns };
            let codes = &segment.get_column_index(vector_column).filter_codes;
            encoded.push(codes.find_columns(request, now).unwrap_or_else(|| {
                encodings.push(Box::pin(self.encode_columns(
                    loaded,
                    offset,
                    vector_column,
                    &target.index,
                    columns,
                )));
                Vec::new()
            }));
        }
        let count_new_values = || -> usize {
            (loaded.segments.iter())
                .map(|item| {
                    item.get_column_index(vector_column).filter_codes.count_missing_columns(columns)
                        * item.row_count()
                })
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

    /// Creates codes for `index`, that of `vector_column` in the segment at `offset`. Requests share a
    /// long encoding, which ends even if they do not wait for it.
    pub async fn encode_columns(
        &self,
        loaded: &Arc<PartSegments>,
        offset: usize,
        vector_column: usize,
        index: &Arc<SegmentIndex>,
        columns: &[Arc<FilterColumn>],
    ) -> Result<EncodedColumns> {
        let (segment, patches) = (&loaded.segments[offset], &loaded.patch_lists[offset]);
        let (codes, request) = (
            &segment.get_column_index(vector_column).filter_codes,
            CodeRequest { index, patches, columns },
        );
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
            return plan.encode_columns(segment, codes, &loaded.snapshot.schema, request);
        }
        let (loaded, index, columns) = (loaded.clone(), index.clone(), columns.to_vec());
        run_blocking(move || {
            let (_guards, patches) = (guards, &loaded.patch_lists[offset]);
            let request = CodeRequest { index: &index, patches, columns: &columns };
            let segment = &loaded.segments[offset];
            let codes = &segment.get_column_index(vector_column).filter_codes;
            plan.encode_columns(segment, codes, &loaded.snapshot.schema, request)
        })
        .await
    }
}

/// Returns the filter in `slot` if it is for `columns`, and otherwise replaces it.
fn get_cached_filter(
    slot: &FilterSlot,
    columns: &[Arc<ColumnCodes>],
    create_filter: impl FnOnce() -> Arc<CodeFilter>,
) -> Arc<CodeFilter> {
    let mut cached = slot.code_filter.lock();
    if let Some(CachedCodeFilter { columns: cached_columns, filter }) = &*cached
        && cached_columns.iter().map(Weak::as_ptr).eq(columns.iter().map(Arc::as_ptr))
    {
        return filter.clone();
    }
    let columns = columns.iter().map(Arc::downgrade).collect();
    cached.insert(CachedCodeFilter { columns, filter: create_filter() }).filter.clone()
}
