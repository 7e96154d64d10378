//! The writes to a table, as a pure function of the dataset's options.
//!
//! After its insertion, no row is changed by more than one step. So the steps commute, the set of
//! applied steps determines the table, and any machine can compute a row's whole history from its
//! index. See journal/load-testing.md.

use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use pinrank_client::api::RowSelector;

use super::takedowns::{get_takedown_kind, list_takedowns};
use super::{Step, StepSet, Writer};
use crate::dataset::{Dataset, Profile, Row, RowState, SHOOT_ROWS, TakedownKind};

/// In each group of shoots, ingest replaces the last one and takedowns change the others.
pub(super) const GROUP_SHOOTS: u64 = 16;
pub(super) const GROUP_ROWS: u64 = GROUP_SHOOTS * SHOOT_ROWS;
pub(super) const MAX_TAKEDOWN_ROWS: u64 = 8;
/// With 50 takedowns for each ingest commit, 30% of them name rows of the latest one.
const MAX_TAKEDOWNS_PER_INGEST: u64 = 15;

pub enum Write {
    Upsert(Vec<Row>),
    TakeDown(Vec<i64>),
    Delete(RowSelector),
    /// Sets `rights_status` to `revoked`.
    Revoke(RowSelector),
}

/// The steps that write one row.
#[derive(Clone, Copy, Debug)]
pub struct RowHistory {
    /// `None` for a row of the load.
    pub insertion: Option<Step>,
    /// The step that changes the row, and the state after it, which is `None` after a delete.
    pub change: Option<(Step, Option<RowState>)>,
}

impl RowHistory {
    /// Returns `None` if the row is absent.
    pub fn get_state(self, steps: &StepSet) -> Option<RowState> {
        match self.change {
            Some((step, after)) if steps.contains(step) => after,
            _ => self.insertion.is_none_or(|step| steps.contains(step)).then(RowState::default),
        }
    }

    /// Lists the states in which the row exists at some time.
    pub fn list_states(self) -> impl Iterator<Item = RowState> {
        std::iter::once(RowState::default()).chain(self.change.and_then(|(_, after)| after))
    }
}

pub struct Schedule {
    dataset: Arc<Dataset>,
    inserts_per_step: u64,
    replacements_per_step: u64,
    takedowns_per_ingest: u64,
    /// The row indexes of each step of [`Writer::Takedown`].
    takedowns: Vec<Vec<u64>>,
    /// The index in `takedowns` for each of their rows.
    takedown_indexes: HashMap<u64, u64>,
}

impl Schedule {
    pub fn new(dataset: Arc<Dataset>) -> Self {
        let replacements_per_step = dataset.options.ingest_row_count / 10;
        let inserts_per_step = dataset.options.ingest_row_count - replacements_per_step;
        let takedowns_per_ingest = match dataset.options.profile {
            Profile::Realistic => (inserts_per_step - 1) / MAX_TAKEDOWN_ROWS,
            Profile::Baseline => 0,
        };
        let takedowns = list_takedowns(&dataset);
        let takedown_indexes = (takedowns.iter().zip(0..))
            .flat_map(|(takedown, index)| takedown.iter().map(move |&row| (row, index)))
            .collect();
        Self {
            dataset,
            inserts_per_step,
            replacements_per_step,
            takedowns_per_ingest: takedowns_per_ingest.min(MAX_TAKEDOWNS_PER_INGEST),
            takedowns,
            takedown_indexes,
        }
    }

    /// Lists the steps of `writer` from `first_index`.
    pub fn list_steps(
        &self,
        writer: Writer,
        first_index: u64,
    ) -> impl Iterator<Item = Step> + use<> {
        let step_count = match writer {
            Writer::Takedown => self.takedowns.len() as u64,
            Writer::RecentTakedown if self.takedowns_per_ingest == 0 => 0,
            Writer::Ingest | Writer::RecentTakedown => u64::MAX,
        };
        (first_index..step_count).map(move |index| Step { writer, index })
    }

    /// Returns the step that must be acknowledged before `step` is sent.
    pub fn get_prerequisite(&self, step: Step) -> Option<Step> {
        (step.writer == Writer::RecentTakedown)
            .then(|| Step { writer: Writer::Ingest, index: step.index / self.takedowns_per_ingest })
    }

    /// Returns the write of `step` and the number of rows that it affects.
    pub fn get_write(&self, step: Step) -> (Write, u64) {
        let first_index = self.get_first_row(step);
        if step.writer == Writer::Ingest {
            let rows = self.list_ingest_rows(step);
            let row_count = rows.len() as u64;
            return (Write::Upsert(rows), row_count);
        }
        let row_indexes = self.list_final_rows(step);
        let ids = row_indexes.iter().map(|&index| self.dataset.get_id(index)).collect_vec();
        let create_predicate = || {
            RowSelector::Predicate(match step.writer {
                Writer::Takedown => format!("shoot_id = {}", first_index / SHOOT_ROWS),
                _ => format!("id IN ({})", ids.iter().join(", ")),
            })
        };
        let write = match get_takedown_kind(&self.dataset.options, step.index) {
            TakedownKind::TakeDown => Write::TakeDown(ids),
            TakedownKind::Delete => Write::Delete(RowSelector::Ids(ids)),
            TakedownKind::Update => Write::Revoke(RowSelector::Ids(ids)),
            TakedownKind::DeleteWhere => Write::Delete(create_predicate()),
            TakedownKind::UpdateWhere => Write::Revoke(create_predicate()),
        };
        (write, row_indexes.len() as u64)
    }

    /// Returns the index of a row that `step` writes, and that no later step changes.
    pub fn get_first_row(&self, step: Step) -> u64 {
        if let Some(ingest) = self.get_prerequisite(step) {
            let offset = step.index % self.takedowns_per_ingest * MAX_TAKEDOWN_ROWS;
            self.get_first_row(ingest) + 1 + offset
        } else if step.writer == Writer::Ingest {
            self.dataset.options.row_count + step.index * self.inserts_per_step
        } else {
            self.takedowns[step.index as usize][0]
        }
    }

    /// Lists such rows: all of a takedown, and the first of an ingest commit.
    pub fn list_final_rows(&self, step: Step) -> Vec<u64> {
        let first_index = self.get_first_row(step);
        match step.writer {
            Writer::Ingest => vec![first_index],
            Writer::Takedown => self.takedowns[step.index as usize].clone(),
            Writer::RecentTakedown => {
                (first_index..first_index + count_takedown_rows(step.index)).collect()
            }
        }
    }

    /// The inverse of [`Self::get_write`].
    pub fn get_history(&self, row_index: u64) -> RowHistory {
        let describe_takedown = |writer, index| {
            let kind = get_takedown_kind(&self.dataset.options, index);
            let is_update = matches!(kind, TakedownKind::Update | TakedownKind::UpdateWhere);
            (Step { writer, index }, is_update.then_some(RowState::REVOKED))
        };
        if let Some(offset) = row_index.checked_sub(self.dataset.options.row_count) {
            let ingest = Step { writer: Writer::Ingest, index: offset / self.inserts_per_step };
            let change = (offset % self.inserts_per_step).checked_sub(1).and_then(|offset| {
                let slot = offset / MAX_TAKEDOWN_ROWS;
                let index = ingest.index * self.takedowns_per_ingest + slot;
                let is_named = offset % MAX_TAKEDOWN_ROWS < count_takedown_rows(index);
                (slot < self.takedowns_per_ingest && is_named)
                    .then(|| describe_takedown(Writer::RecentTakedown, index))
            });
            return RowHistory { insertion: Some(ingest), change };
        }
        let change = if row_index % GROUP_ROWS >= GROUP_ROWS - SHOOT_ROWS {
            (row_index / GROUP_ROWS * SHOOT_ROWS + row_index % SHOOT_ROWS)
                .checked_div(self.replacements_per_step)
                .map(|index| (Step { writer: Writer::Ingest, index }, Some(RowState::REPLACED)))
        } else {
            let index = self.takedown_indexes.get(&row_index);
            index.map(|&index| describe_takedown(Writer::Takedown, index))
        };
        RowHistory { insertion: None, change }
    }

    fn list_ingest_rows(&self, step: Step) -> Vec<Row> {
        let inserted_rows =
            (self.get_first_row(step)..).take(self.inserts_per_step as usize).map(Row::new);
        (step.index * self.replacements_per_step..)
            .take(self.replacements_per_step as usize)
            .map(|index| {
                index / SHOOT_ROWS * GROUP_ROWS + (GROUP_ROWS - SHOOT_ROWS) + index % SHOOT_ROWS
            })
            .filter(|&index| index < self.dataset.options.row_count)
            .map(|index| Row { index, state: RowState::REPLACED })
            .chain(inserted_rows)
            .collect()
    }
}

/// Returns 2 to [`MAX_TAKEDOWN_ROWS`].
pub(super) fn count_takedown_rows(step_index: u64) -> u64 {
    2 + step_index % (MAX_TAKEDOWN_ROWS - 1)
}
