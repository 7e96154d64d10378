//! Chooses the loaded rows of each takedown. No row is chosen twice.

use foldhash::{HashSet, HashSetExt};

use super::schedule::{GROUP_ROWS, GROUP_SHOOTS, MAX_TAKEDOWN_ROWS, count_takedown_rows};
use super::search::choose_popular_row;
use crate::dataset::{Dataset, Profile, SHOOT_ROWS};
use crate::random::RandomKey;

/// Bounds the table of takedowns and the evidence in an output. It lasts for hours at 5 a second.
const MAX_STEP_COUNT: u64 = 1 << 15;
const BASELINE_ROWS_PER_ID_TAKEDOWN: u64 = 2;

pub struct Takedown {
    pub row_indexes: Vec<u64>,
    /// Whether the rows are a whole shoot, which the write selects by its `shoot_id`.
    pub is_by_predicate: bool,
}

pub fn list_takedowns(dataset: &Dataset) -> Vec<Takedown> {
    match dataset.options.profile {
        Profile::Realistic => list_skewed_takedowns(dataset),
        Profile::Baseline => list_even_takedowns(dataset.options.row_count),
    }
}

/// Of the rows, half are in popular shoots, a quarter were loaded late, and the rest are uniform.
fn list_skewed_takedowns(dataset: &Dataset) -> Vec<Takedown> {
    let (row_count, key) = (dataset.options.row_count, dataset.takedown_key);
    let choose_row = |key: RandomKey| match key.get_word(0) % 4 {
        0 | 1 => choose_popular_row(key, row_count) ^ (key.get_word(1) % SHOOT_ROWS),
        2 => dataset.get_loaded_row(row_count - 1 - key.get_skewed(1, row_count)).index,
        _ => key.get_word(1) % row_count,
    };
    let mut chosen_indexes = HashSet::new();
    let mut row_indexes = (0..)
        .map(|attempt| choose_row(key.derive_key(attempt)))
        .filter(|&index| index < row_count && index % GROUP_ROWS < GROUP_ROWS - SHOOT_ROWS)
        .filter(|&index| chosen_indexes.insert(index));
    // At most half of the rows are chosen, so an unused one is soon found.
    (0..MAX_STEP_COUNT.min(row_count / (2 * MAX_TAKEDOWN_ROWS)))
        .map(|step_index| Takedown {
            row_indexes: row_indexes.by_ref().take(count_takedown_rows(step_index) as _).collect(),
            is_by_predicate: false,
        })
        .collect()
}

/// Visits a square matrix of shoots by column, so that the takedowns spread over all segments.
fn list_even_takedowns(row_count: u64) -> Vec<Takedown> {
    let side = (row_count / GROUP_ROWS * (GROUP_SHOOTS - 1)).isqrt();
    let create_takedown = |step_index: u64| {
        let cell_index = step_index % side * side + step_index / side;
        let first_index = (cell_index + cell_index / (GROUP_SHOOTS - 1)) * SHOOT_ROWS;
        let is_by_predicate = step_index & 2 != 0;
        let count = if is_by_predicate { SHOOT_ROWS } else { BASELINE_ROWS_PER_ID_TAKEDOWN };
        Takedown { row_indexes: (first_index..first_index + count).collect(), is_by_predicate }
    };
    (0..MAX_STEP_COUNT.min(side * side)).map(create_takedown).collect()
}
