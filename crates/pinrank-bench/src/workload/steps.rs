//! The commits of the write schedule, and sets of them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// A sequence of steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Writer {
    Ingest,
    /// Takes down rows of the load.
    Takedown,
    /// Takes down rows that ingest has just inserted.
    RecentTakedown,
}

impl Writer {
    pub const ALL: [Self; 3] = [Self::Ingest, Self::Takedown, Self::RecentTakedown];
}

/// The index of each [`Writer`]'s first step that is not applied.
pub type Progress = [u64; Writer::ALL.len()];

/// One commit of the schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Step {
    pub writer: Writer,
    pub index: u64,
}

/// The steps that a snapshot includes. Overlapping writes commit in any order, so there are gaps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepSet {
    pub progress: Progress,
    /// The steps after a gap.
    later_steps: BTreeSet<Step>,
}

impl StepSet {
    pub fn contains(&self, step: Step) -> bool {
        step.index < self.progress[step.writer as usize] || self.later_steps.contains(&step)
    }

    pub fn insert(&mut self, step: Step) {
        if !self.contains(step) {
            self.later_steps.insert(step);
        }
        let index = &mut self.progress[step.writer as usize];
        while self.later_steps.remove(&Step { index: *index, ..step }) {
            *index += 1;
        }
    }

    /// Returns a missing step of which the set has a successor, and that successor.
    pub fn find_gap(&self) -> Option<(Step, Step)> {
        let &later = self.later_steps.first()?;
        Some((Step { index: self.progress[later.writer as usize], ..later }, later))
    }

    /// Returns an index above that of every step of `writer` in the set.
    pub fn get_end_index(&self, writer: Writer) -> u64 {
        let last_step = self.later_steps.iter().rfind(|step| step.writer == writer);
        last_step.map_or(self.progress[writer as usize], |step| step.index + 1)
    }
}

impl From<Progress> for StepSet {
    fn from(progress: Progress) -> Self {
        Self { progress, later_steps: BTreeSet::new() }
    }
}

impl Extend<Step> for StepSet {
    fn extend<I: IntoIterator<Item = Step>>(&mut self, steps: I) {
        steps.into_iter().for_each(|step| self.insert(step));
    }
}
