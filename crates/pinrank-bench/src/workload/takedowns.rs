//! Chooses the loaded rows of each takedown. No row is chosen twice.

use foldhash::{HashSet, HashSetExt};

use super::schedule::{GROUP_ROWS, GROUP_SHOOTS, MAX_TAKEDOWN_ROWS, count_takedown_rows};
use super::search::choose_popular_row;
use crate::dataset::{Dataset, DatasetOptions, Profile, SHOOT_ROWS, TakedownKind};
use crate::random::RandomKey;

/// Bounds the table of takedowns and the evidence in an output. It lasts for hours at 5 a second.
const MAX_STEP_COUNT: u64 = 1 << 15;
const BASELINE_ROWS_PER_ID_TAKEDOWN: u64 = 2;

/// Only a table of a few shoots runs out of unused rows within this many draws.
const MAX_DRAW_COUNT: usize = 1000;

impl TakedownKind {
    pub(super) fn has_predicate(self) -> bool {
        matches!(self, Self::DeleteWhere | Self::UpdateWhere)
    }
}

/// Returns the kinds that the steps of a writer use in turn.
fn list_kinds(options: &DatasetOptions) -> &[TakedownKind] {
    use TakedownKind::{Delete, DeleteWhere, TakeDown, Update, UpdateWhere};
    match (&options.takedown_kinds[..], options.profile) {
        ([], Profile::Realistic) => &[TakeDown, Update, DeleteWhere, TakeDown, Update, UpdateWhere],
        ([], Profile::Baseline) => &[Delete, Update, DeleteWhere, UpdateWhere],
        (kinds, _) => kinds,
    }
}

pub fn get_takedown_kind(options: &DatasetOptions, step_index: u64) -> TakedownKind {
    let kinds = list_kinds(options);
    kinds[(step_index % kinds.len() as u64) as usize]
}

/// Lists the row indexes of each takedown. One with a predicate has a whole shoot.
pub fn list_takedowns(dataset: &Dataset) -> Vec<Vec<u64>> {
    match dataset.options.profile {
        Profile::Realistic => list_skewed_takedowns(dataset),
        Profile::Baseline => list_even_takedowns(dataset),
    }
}

/// Of the rows, half are in popular shoots, a quarter were loaded late, and the rest are uniform.
fn list_skewed_takedowns(dataset: &Dataset) -> Vec<Vec<u64>> {
    let (row_count, key) = (dataset.options.row_count, dataset.takedown_key);
    let choose_row = |key: RandomKey| match key.get_word(0) % 4 {
        0 | 1 => choose_popular_row(key, row_count) ^ (key.get_word(1) % SHOOT_ROWS),
        2 => dataset.get_loaded_row(row_count - 1 - key.get_skewed(1, row_count)).index,
        _ => key.get_word(1) % row_count,
    };
    // A predicate needs a shoot of which no ID is named, so each shoot is reserved for one of the two.
    let kinds = list_kinds(&dataset.options);
    let predicate_count = kinds.iter().filter(|kind| kind.has_predicate()).count() as u64;
    let is_for_predicates = |index: u64| {
        key.derive_key(u64::MAX).derive_key(index / SHOOT_ROWS).0 % (kinds.len() as u64)
            < predicate_count
    };
    let mut candidates = (0..).map(|attempt| choose_row(key.derive_key(attempt)));
    let mut chosen_indexes = HashSet::new();
    let mut choose_unused_row = |has_predicate: bool| {
        let alignment = if has_predicate { SHOOT_ROWS } else { 1 };
        (candidates.by_ref().take(MAX_DRAW_COUNT).map(|index| index - index % alignment)).find(
            |&index| {
                index + alignment <= row_count
                    && index % GROUP_ROWS < GROUP_ROWS - SHOOT_ROWS
                    && is_for_predicates(index) == has_predicate
                    && chosen_indexes.insert(index)
            },
        )
    };
    // At most half of the rows are chosen, so an unused one is soon found.
    (0..MAX_STEP_COUNT.min(row_count / (2 * MAX_TAKEDOWN_ROWS)))
        .map_while(|step_index| {
            match get_takedown_kind(&dataset.options, step_index).has_predicate() {
                true => choose_unused_row(true).map(|index| (index..index + SHOOT_ROWS).collect()),
                false => {
                    (0..count_takedown_rows(step_index)).map(|_| choose_unused_row(false)).collect()
                }
            }
        })
        .collect()
}

/// Visits a square matrix of shoots by column, so that the takedowns spread over all segments.
fn list_even_takedowns(dataset: &Dataset) -> Vec<Vec<u64>> {
    let side = (dataset.options.row_count / GROUP_ROWS * (GROUP_SHOOTS - 1)).isqrt();
    let create_takedown = |step_index: u64| {
        let cell_index = step_index % side * side + step_index / side;
        let first_index = (cell_index + cell_index / (GROUP_SHOOTS - 1)) * SHOOT_ROWS;
        let has_predicate = get_takedown_kind(&dataset.options, step_index).has_predicate();
        let count = if has_predicate { SHOOT_ROWS } else { BASELINE_ROWS_PER_ID_TAKEDOWN };
        (first_index..first_index + count).collect()
    };
    (0..MAX_STEP_COUNT.min(side * side)).map(create_takedown).collect()
}
