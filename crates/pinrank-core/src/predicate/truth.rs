//! Bitmaps of SQL's three truth values.

use arrow::buffer::{BooleanBuffer, NullBuffer};

/// The value of an expression for each row. A row in neither bitmap is unknown.
pub(super) struct TruthValues {
    pub is_true: BooleanBuffer,
    pub is_false: BooleanBuffer,
}

impl TruthValues {
    /// Returns `matches`, but unknown in the rows that are null.
    pub fn new(matches: BooleanBuffer, nulls: Option<NullBuffer>) -> Self {
        match nulls {
            Some(nulls) => Self {
                is_true: &matches & nulls.inner(),
                is_false: subtract_rows(nulls.inner(), &matches),
            },
            None => Self { is_false: !&matches, is_true: matches },
        }
    }

    pub fn from_constant(value: Option<bool>, row_count: usize) -> Self {
        let create_bitmap = |is_set| {
            if is_set {
                BooleanBuffer::new_set(row_count)
            } else {
                BooleanBuffer::new_unset(row_count)
            }
        };
        Self {
            is_true: create_bitmap(value == Some(true)),
            is_false: create_bitmap(value == Some(false)),
        }
    }

    pub fn negate_if(self, is_negated: bool) -> Self {
        if is_negated { Self { is_true: self.is_false, is_false: self.is_true } } else { self }
    }

    pub fn and(&self, other: &Self) -> Self {
        Self { is_true: &self.is_true & &other.is_true, is_false: &self.is_false | &other.is_false }
    }

    /// Returns the rows that have `value`.
    pub fn select_rows(self, value: Option<bool>) -> BooleanBuffer {
        match value {
            Some(true) => self.is_true,
            Some(false) => self.is_false,
            None => !&(&self.is_true | &self.is_false),
        }
    }
}

/// Returns the rows that are in `left` but not in `right`.
pub(super) fn subtract_rows(left: &BooleanBuffer, right: &BooleanBuffer) -> BooleanBuffer {
    left & &!right
}
