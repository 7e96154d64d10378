//! Intervals of the write schedule.

use serde::{Deserialize, Serialize};

use crate::workload::{Progress, Step};

/// Inclusive bounds on the number of steps that each writer has applied in a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgressBounds {
    pub minimum: Progress,
    pub maximum: Progress,
}

impl Default for ProgressBounds {
    fn default() -> Self {
        Self { minimum: [0; 2], maximum: [u32::MAX.into(); 2] }
    }
}

impl From<Progress> for ProgressBounds {
    fn from(progress: Progress) -> Self {
        Self { minimum: progress, maximum: progress }
    }
}

impl ProgressBounds {
    /// Narrows the bounds to the snapshots that include `step`, or to those that do not.
    pub fn require_step(&mut self, step: Step, is_applied: bool) {
        let writer = step.writer as usize;
        if is_applied {
            self.minimum[writer] = self.minimum[writer].max(step.index + 1);
        } else {
            self.maximum[writer] = self.maximum[writer].min(step.index);
        }
    }

    pub fn intersect(self, other: Self) -> Self {
        Self {
            minimum: std::array::from_fn(|writer| self.minimum[writer].max(other.minimum[writer])),
            maximum: std::array::from_fn(|writer| self.maximum[writer].min(other.maximum[writer])),
        }
    }

    pub fn is_empty(self) -> bool {
        self.minimum.iter().zip(self.maximum).any(|(&minimum, maximum)| minimum > maximum)
    }
}

impl std::fmt::Display for ProgressBounds {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [ingests, takedowns] = [0, 1].map(|writer| self.minimum[writer]..=self.maximum[writer]);
        write!(formatter, "{ingests:?} ingest commits and {takedowns:?} takedowns")
    }
}
