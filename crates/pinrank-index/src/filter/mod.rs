//! Filters that a scan evaluates itself, on codes in its own row order. See journal/filter-codes.md.

mod column_codes;
mod group;
mod layout;
mod program;
#[cfg(test)]
mod tests;

use std::sync::{Arc, OnceLock, Weak};
use std::{iter, ptr};

use parking_lot::Mutex;
use pinrank_core::KeyCondition;
use rayon::prelude::*;

pub use self::column_codes::ColumnCodes;
use self::group::evaluate_programs;
use self::program::Program;
use crate::codes::RowOrder;
use crate::kernel::TILE_ROWS;
use crate::mask::iter_set_bits;
use crate::{Kernel, ScanTarget, SegmentIndex};

/// One thread evaluates at most this many filters of a segment together.
const MAX_GROUP_FILTERS: usize = 32;
/// Another thread is woken only for at least this many row-filter pairs: 100 µs with cold caches.
const MIN_PARALLEL_PAIRS: usize = 256 << 10;

/// The rows of one segment that satisfy a condition. The first scan that needs them evaluates it.
pub struct CodeFilter {
    /// `None` once `matches` is set, so that a cached filter keeps no codes alive.
    source: Mutex<Option<Arc<Source>>>,
    matches: OnceLock<Matches>,
    order: Weak<RowOrder>,
}

struct Source {
    condition: Arc<KeyCondition>,
    columns: Arc<[Arc<ColumnCodes>]>,
}

pub(crate) struct Matches {
    /// One bit for each slot. Bits past the last row are zero. It may be empty if no row matches.
    pub words: Arc<[u64]>,
    pub row_count: usize,
}

impl CodeFilter {
    /// Creates the filter without evaluating it. It is valid for the indexes that `columns` are.
    ///
    /// # Panics
    /// If `columns` is empty, or its codes differ in their rows or order.
    pub fn new(condition: Arc<KeyCondition>, columns: impl Into<Arc<[Arc<ColumnCodes>]>>) -> Self {
        let columns = columns.into();
        let get_rows =
            |codes: &ColumnCodes| (codes.row_count, codes.order.as_ref().map(Arc::as_ptr));
        assert!(
            columns.iter().all(|codes| get_rows(codes) == get_rows(&columns[0])),
            "the columns of a filter must have the same rows in the same order"
        );
        let order = columns[0].order.as_ref().map(Arc::downgrade).unwrap_or_default();
        let source = Mutex::new(Some(Arc::new(Source { condition, columns })));
        Self { source, matches: OnceLock::new(), order }
    }

    /// Returns whether the key ranges of `columns` show that no row satisfies `condition`.
    pub fn is_out_of_range(condition: &KeyCondition, columns: &[Arc<ColumnCodes>]) -> bool {
        match condition {
            KeyCondition::And(operands) => {
                operands.iter().any(|operand| Self::is_out_of_range(operand, columns))
            }
            KeyCondition::Range(..) => Program::new(condition, columns).is_false(),
            KeyCondition::Not(_) | KeyCondition::Set(..) => false,
        }
    }

    /// Returns the positions of the matching rows, in any order.
    pub fn list_positions(&self, index: &SegmentIndex) -> Vec<u32> {
        let order = index.get_row_order();
        let words = self.get_matches(order).words.iter().zip((0..).step_by(TILE_ROWS));
        let slots =
            words.flat_map(|(&word, start)| iter_set_bits(word).map(move |bit| start + bit));
        slots.map(|slot| order.map_or(slot as u32, |order| order.positions[slot])).collect()
    }

    /// Returns the matching slots of `order`, and evaluates the filter if no scan has.
    pub(crate) fn get_matches(&self, order: Option<&Arc<RowOrder>>) -> &Matches {
        assert!(
            self.order.as_ptr() == order.map_or(Weak::new().as_ptr(), Arc::as_ptr),
            "the codes of a filter must have the row order of the target's index"
        );
        if self.matches.get().is_none() {
            evaluate_group(Kernel::get_default(), &[self]);
        }
        self.matches.get().expect("a filter without a source has matches")
    }
}

/// Evaluates the new filters of `targets`. Idle threads of the current pool help with several segments.
pub(crate) fn evaluate_filters<'a>(kernel: Kernel, targets: impl Iterator<Item = &'a ScanTarget>) {
    let mut pending = Vec::from_iter(targets.filter_map(|target| {
        let filter = target.code_filter.as_deref()?;
        filter.matches.get().is_none().then_some((&*target.index, filter))
    }));
    pending.sort_unstable_by_key(|&(index, filter)| (ptr::from_ref(index), ptr::from_ref(filter)));
    pending.dedup_by(|left, right| ptr::eq(left.1, right.1));
    let segments = pending.chunk_by(|left, right| ptr::eq(left.0, right.0));
    let groups = segments.flat_map(|filters| filters.chunks(MAX_GROUP_FILTERS));
    let groups =
        Vec::from_iter(groups.map(|group| Vec::from_iter(group.iter().map(|item| item.1))));
    let evaluate = |filters: &Vec<&CodeFilter>| evaluate_group(kernel, filters);
    let pair_count: usize = pending.iter().map(|(index, _)| index.row_count()).sum();
    match pair_count >= MIN_PARALLEL_PAIRS && !ptr::eq(pending[0].0, pending[pending.len() - 1].0) {
        true => groups.par_iter().with_max_len(1).for_each(evaluate),
        false => groups.iter().for_each(evaluate),
    }
}

/// Evaluates `filters` of one segment. Two
/// scans may evaluate a filter at the same time, because neither may wait for the other.
fn evaluate_group(kernel: Kernel, filters: &[&CodeFilter]) {
    let (filters, sources): (Vec<&CodeFilter>, Vec<_>) =
        filters.iter().filter_map(|&filter| Some((filter, filter.source.lock().clone()?))).unzip();
    let Some(row_count) = sources.first().map(|source| source.columns[0].row_count) else { return };
    let programs = sources.iter().map(|item| Program::new(&item.condition, &item.columns));
    for (filter, matches) in
        iter::zip(filters, evaluate_programs(kernel, programs.collect(), row_count))
    {
        filter.matches.get_or_init(|| matches);
        *filter.source.lock() = None;
    }
}
