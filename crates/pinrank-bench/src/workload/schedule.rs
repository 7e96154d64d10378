//! The writes to a table, as a pure function of the dataset's options.
//!
//! Two writers each apply their steps in order, and no row is changed by more than one step. So the
//! number of steps that each has applied determines the table, and any machine can compute a row's
//! whole history from its ID. See journal/load-testing.md.

use std::ops::Range;

use pinrank_client::api::RowSelector;
use serde::{Deserialize, Serialize};

use crate::dataset::{DatasetOptions, Row, RowState, SHOOT_ROWS};

/// In each group of shoots, ingest replaces the last one and takedowns change the others.
const GROUP_SHOOTS: u64 = 16;
const GROUP_ROWS: u64 = GROUP_SHOOTS * SHOOT_ROWS;
const ROWS_PER_ID_TAKEDOWN: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Writer {
    Ingest,
    Takedown,
}

impl Writer {
    pub const ALL: [Self; 2] = [Self::Ingest, Self::Takedown];
}

/// The number of steps that each [`Writer`] has applied.
pub type Progress = [u64; 2];

/// One commit of the schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub writer: Writer,
    pub index: u64,
}

pub enum Write {
    Upsert(Vec<Row>),
    Delete(RowSelector),
    /// Sets `rights_status` to `revoked`.
    Revoke(RowSelector),
}

/// The states of a row before and after the step that changes it. `None` means absent.
#[derive(Clone, Copy, Debug)]
pub struct RowHistory {
    pub before: Option<RowState>,
    pub change: Option<(Step, Option<RowState>)>,
}

impl RowHistory {
    pub fn get_state(self, progress: Progress) -> Option<RowState> {
        match self.change {
            Some((step, after)) if progress[step.writer as usize] > step.index => after,
            _ => self.before,
        }
    }

    /// Lists the states in which the row exists at some time.
    pub fn list_states(self) -> impl Iterator<Item = RowState> {
        self.before.into_iter().chain(self.change.and_then(|(_, after)| after))
    }
}

pub struct Schedule {
    base_row_count: u64,
    inserts_per_step: u64,
    replacements_per_step: u64,
    /// Takedowns visit a square matrix of shoots by column, so that they spread over all segments.
    matrix_side: u64,
}

impl Schedule {
    pub fn new(options: &DatasetOptions) -> Self {
        let replacements_per_step = options.ingest_row_count / 10;
        Self {
            base_row_count: options.row_count,
            inserts_per_step: options.ingest_row_count - replacements_per_step,
            replacements_per_step,
            matrix_side: (options.row_count / GROUP_ROWS * (GROUP_SHOOTS - 1)).isqrt(),
        }
    }

    /// Lists the steps of `writer` from `first_index`. Takedowns end when no shoot is left.
    pub fn list_steps(
        &self,
        writer: Writer,
        first_index: u64,
    ) -> impl Iterator<Item = Step> + use<> {
        let step_count = match writer {
            Writer::Ingest => u64::MAX,
            Writer::Takedown => self.matrix_side.pow(2),
        };
        (first_index..step_count).map(move |index| Step { writer, index })
    }

    /// Returns the write of `step` and the number of rows that it affects.
    pub fn get_write(&self, step: Step) -> (Write, u64) {
        if step.writer == Writer::Ingest {
            let rows = self.list_ingest_rows(step);
            let row_count = rows.len() as u64;
            return (Write::Upsert(rows), row_count);
        }
        let ids = self.get_takedown_ids(step.index);
        let selector = if is_by_predicate(step.index) {
            RowSelector::Predicate(format!("shoot_id = {}", ids.start / SHOOT_ROWS))
        } else {
            RowSelector::Ids(ids.clone().map(|id| id as i64).collect())
        };
        let write =
            if is_delete(step.index) { Write::Delete(selector) } else { Write::Revoke(selector) };
        (write, ids.end - ids.start)
    }

    /// Returns the ID of a row that `step` changes.
    pub fn get_first_id(&self, step: Step) -> u64 {
        match step.writer {
            Writer::Ingest => self.base_row_count + step.index * self.inserts_per_step,
            Writer::Takedown => self.get_takedown_ids(step.index).start,
        }
    }

    /// The inverse of [`Self::get_write`].
    pub fn get_history(&self, id: u64) -> RowHistory {
        let original = RowState::default();
        if let Some(offset) = id.checked_sub(self.base_row_count) {
            let step = Step { writer: Writer::Ingest, index: offset / self.inserts_per_step };
            return RowHistory { before: None, change: Some((step, Some(original))) };
        }
        let (group_index, shoot_offset) = (id / GROUP_ROWS, id / SHOOT_ROWS % GROUP_SHOOTS);
        let change = if shoot_offset == GROUP_SHOOTS - 1 {
            let index = (group_index * SHOOT_ROWS + id % SHOOT_ROWS)
                .checked_div(self.replacements_per_step);
            index.map(|index| {
                (
                    Step { writer: Writer::Ingest, index },
                    Some(RowState { generation: 1, ..original }),
                )
            })
        } else {
            let cell_index = group_index * (GROUP_SHOOTS - 1) + shoot_offset;
            let index =
                (cell_index < self.matrix_side.pow(2)).then(|| self.transpose_index(cell_index));
            index.filter(|&index| id % SHOOT_ROWS < count_takedown_rows(index)).map(|index| {
                let after =
                    (!is_delete(index)).then_some(RowState { is_revoked: true, ..original });
                (Step { writer: Writer::Takedown, index }, after)
            })
        };
        RowHistory { before: Some(original), change }
    }

    fn list_ingest_rows(&self, step: Step) -> Vec<Row> {
        let inserted_rows =
            (self.get_first_id(step)..).take(self.inserts_per_step as usize).map(Row::new);
        (step.index * self.replacements_per_step..)
            .take(self.replacements_per_step as usize)
            .map(|index| {
                index / SHOOT_ROWS * GROUP_ROWS + (GROUP_ROWS - SHOOT_ROWS) + index % SHOOT_ROWS
            })
            .filter(|&id| id < self.base_row_count)
            .map(|id| Row { id, state: RowState { generation: 1, is_revoked: false } })
            .chain(inserted_rows)
            .collect()
    }

    fn get_takedown_ids(&self, step_index: u64) -> Range<u64> {
        let cell_index = self.transpose_index(step_index);
        let first_id = (cell_index + cell_index / (GROUP_SHOOTS - 1)) * SHOOT_ROWS;
        first_id..first_id + count_takedown_rows(step_index)
    }

    /// Maps a step index to a cell index, and back.
    fn transpose_index(&self, index: u64) -> u64 {
        index % self.matrix_side * self.matrix_side + index / self.matrix_side
    }
}

fn is_delete(step_index: u64) -> bool {
    step_index & 1 == 0
}

fn is_by_predicate(step_index: u64) -> bool {
    step_index & 2 != 0
}

fn count_takedown_rows(step_index: u64) -> u64 {
    if is_by_predicate(step_index) { SHOOT_ROWS } else { ROWS_PER_ID_TAKEDOWN }
}
