//! What answers reveal about the version in which each step was committed.

use serde::{Deserialize, Serialize};

/// Inclusive bounds on the version that a step created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitBounds {
    pub minimum: u64,
    /// `None` if the step may never have been committed.
    pub maximum: Option<u64>,
}

impl CommitBounds {
    pub const ANY: Self = Self { minimum: 0, maximum: None };
    pub const NEVER: Self = Self { minimum: u64::MAX, maximum: None };

    /// Returns the bounds of a step that `version` includes, or that it lacks.
    pub fn from_observation(version: u64, is_applied: bool) -> Self {
        if is_applied {
            Self { minimum: 0, maximum: Some(version) }
        } else {
            Self { minimum: version + 1, maximum: None }
        }
    }

    pub fn intersect(self, other: Self) -> Self {
        let maximum = self.maximum.into_iter().chain(other.maximum).min();
        Self { minimum: self.minimum.max(other.minimum), maximum }
    }

    pub fn is_empty(self) -> bool {
        self.maximum.is_some_and(|maximum| maximum < self.minimum)
    }

    /// Returns whether `version` includes the step, or `None` if the bounds allow both.
    pub fn is_applied(self, version: u64) -> Option<bool> {
        match self.maximum {
            Some(maximum) if maximum <= version => Some(true),
            _ => (version < self.minimum).then_some(false),
        }
    }
}

impl std::fmt::Display for CommitBounds {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.maximum {
            _ if *self == Self::NEVER => write!(formatter, "no version"),
            Some(maximum) => write!(formatter, "versions {}..={maximum}", self.minimum),
            None => write!(formatter, "versions {}..", self.minimum),
        }
    }
}
