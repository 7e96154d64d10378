//! Type-checked expressions and their evaluation in SQL's three-valued logic.

use arrow::array::RecordBatch;
use arrow::buffer::{BooleanBuffer, NullBuffer};

use super::column::Column;
use super::comparison::ColumnComparison;
use super::matcher::Matcher;
use crate::Result;

/// An expression that is true, false or unknown for each row.
#[derive(Debug)]
pub(super) enum Expression {
    /// `None` is unknown.
    Constant(Option<bool>),
    And(Vec<Expression>),
    Or(Vec<Expression>),
    Not(Box<Expression>),
    /// `IS TRUE`, `IS FALSE` or `IS UNKNOWN`.
    Is(Box<Expression>, Option<bool>),
    IsNull(Column),
    /// Unknown where the column is null.
    Match(Column, Matcher),
    Compare(Box<ColumnComparison>),
}

/// The value of an expression for each row. A row in neither bitmap is unknown.
pub(super) struct TruthValues {
    pub is_true: BooleanBuffer,
    is_false: BooleanBuffer,
}

impl Expression {
    pub fn negate_if(self, is_negated: bool) -> Self {
        if is_negated { Self::Not(Box::new(self)) } else { self }
    }

    pub fn evaluate(&self, batch: &RecordBatch) -> Result<TruthValues> {
        let row_count = batch.num_rows();
        Ok(match self {
            Self::Constant(value) => TruthValues::from_constant(*value, row_count),
            Self::And(operands) => {
                let mut result = TruthValues::from_constant(Some(true), row_count);
                for operand in operands {
                    result = result.and(&operand.evaluate(batch)?);
                }
                result
            }
            Self::Or(operands) => {
                let mut negation = TruthValues::from_constant(Some(true), row_count);
                for operand in operands {
                    negation = negation.and(&operand.evaluate(batch)?.negate());
                }
                negation.negate()
            }
            Self::Not(operand) => operand.evaluate(batch)?.negate(),
            Self::Is(operand, expected) => {
                let TruthValues { is_true, is_false } = operand.evaluate(batch)?;
                let matches = match expected {
                    Some(true) => is_true,
                    Some(false) => is_false,
                    None => !&(&is_true | &is_false),
                };
                TruthValues::new(matches, None)
            }
            Self::IsNull(column) if column.is_absent(batch) => {
                TruthValues::from_constant(Some(true), row_count)
            }
            Self::Match(column, _) if column.is_absent(batch) => {
                TruthValues::from_constant(None, row_count)
            }
            Self::Compare(comparison) if comparison.has_absent_operand(batch) => {
                TruthValues::from_constant(None, row_count)
            }
            Self::IsNull(column) => match column.read_values(batch) {
                (_, Some(nulls)) => TruthValues::new(!nulls.inner(), None),
                (_, None) => TruthValues::from_constant(Some(false), row_count),
            },
            Self::Match(column, matcher) => {
                let (values, nulls) = column.read_values(batch);
                TruthValues::new(matcher.match_values(values)?, nulls)
            }
            Self::Compare(comparison) => {
                let (matches, nulls) = comparison.compare_rows(batch)?;
                TruthValues::new(matches, nulls)
            }
        })
    }
}

impl TruthValues {
    fn new(matches: BooleanBuffer, nulls: Option<NullBuffer>) -> Self {
        match nulls {
            Some(nulls) => {
                Self { is_true: &matches & nulls.inner(), is_false: &!&matches & nulls.inner() }
            }
            None => Self { is_false: !&matches, is_true: matches },
        }
    }

    fn from_constant(value: Option<bool>, row_count: usize) -> Self {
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

    fn negate(self) -> Self {
        Self { is_true: self.is_false, is_false: self.is_true }
    }

    fn and(&self, other: &Self) -> Self {
        Self { is_true: &self.is_true & &other.is_true, is_false: &self.is_false | &other.is_false }
    }
}
