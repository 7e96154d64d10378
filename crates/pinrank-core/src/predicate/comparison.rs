//! Comparison operators, and exact comparisons between two columns.

use std::cmp::Ordering;

use arrow::array::{ArrayRef, Datum, RecordBatch};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::cast;
use arrow::compute::kernels::cmp;
use arrow::datatypes::{DataType, i256};

use super::column::Column;
use super::matcher::{collect_floats, collect_keys};
use crate::scalar::{KeyDomain, locate_float};
use crate::{Error, Result};

/// A comparison. `<>`, `<=` and `>=` are the negations of these.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Operator {
    Less,
    Equal,
    Greater,
}

impl Operator {
    /// Returns the operator with the same meaning for swapped operands.
    pub fn swap_operands(self) -> Self {
        match self {
            Self::Less => Self::Greater,
            Self::Equal => Self::Equal,
            Self::Greater => Self::Less,
        }
    }

    pub fn accepts_order(self, order: Ordering) -> bool {
        match self {
            Self::Less => order.is_lt(),
            Self::Equal => order.is_eq(),
            Self::Greater => order.is_gt(),
        }
    }

    fn compare_arrays(self, left: &dyn Datum, right: &dyn Datum) -> Result<BooleanBuffer> {
        let kernel = match self {
            Self::Less => cmp::lt,
            Self::Equal => cmp::eq,
            Self::Greater => cmp::gt,
        };
        Ok(kernel(left, right)?.into_parts().0)
    }
}

/// Returns whether the values of the stored type `data_type` are compared as byte strings.
pub(super) fn is_byte_string(data_type: &DataType) -> bool {
    use DataType::*;
    matches!(data_type, Utf8 | LargeUtf8 | Binary | LargeBinary | FixedSizeBinary(_))
}

/// A comparison of two columns in each row.
#[derive(Debug, PartialEq)]
pub(super) struct ColumnComparison {
    left: Column,
    operator: Operator,
    right: Column,
    method: Method,
}

#[derive(Debug, PartialEq)]
enum Method {
    Bytes,
    /// The multipliers convert the left and the right keys to one unit.
    Keys([i128; 2]),
    FloatWithDecimal {
        scale: u32,
    },
}

impl ColumnComparison {
    /// The time for a row, in the unit of `Matcher::estimate_cost`.
    pub const COST: u64 = 64;

    pub fn new(left: Column, operator: Operator, right: Column) -> Result<Self> {
        use KeyDomain::*;
        let (left_type, right_type) = (left.get_value_type()?, right.get_value_type()?);
        let method = match KeyDomain::from_type(left_type).zip(KeyDomain::from_type(right_type)) {
            Some((Boolean, Boolean) | (Float, Float)) => Method::Keys([1, 1]),
            Some((Decimal { scale: left }, Decimal { scale: right })) => {
                Method::Keys([10_i128.pow(right), 10_i128.pow(left)])
            }
            Some(
                (Instant { unit_nanoseconds: left }, Instant { unit_nanoseconds: right })
                | (TimeOfDay { unit_nanoseconds: left }, TimeOfDay { unit_nanoseconds: right })
                | (Duration { unit_nanoseconds: left }, Duration { unit_nanoseconds: right }),
            ) => Method::Keys([left, right]),
            Some((Float, Decimal { scale })) => Method::FloatWithDecimal { scale },
            Some((Decimal { .. }, Float)) => {
                return Self::new(right, operator.swap_operands(), left);
            }
            _ if is_byte_string(left_type) && is_byte_string(right_type) => Method::Bytes,
            _ => {
                return Err(Error::invalid_argument(format!(
                    "cannot compare column '{}' ({left_type}) with column '{}' ({right_type})",
                    left.field.name(),
                    right.field.name()
                )));
            }
        };
        Ok(Self { left, operator, right, method })
    }

    pub fn list_columns(&self) -> [&Column; 2] {
        [&self.left, &self.right]
    }

    pub fn has_absent_operand(&self, batch: &RecordBatch) -> bool {
        self.left.is_absent(batch) || self.right.is_absent(batch)
    }

    /// Returns [`Column::read_values`] of both operands.
    pub fn read_operands<'a>(
        &self,
        batch: &'a RecordBatch,
    ) -> [(&'a ArrayRef, Option<NullBuffer>); 2] {
        [&self.left, &self.right].map(|column| column.read_values(batch))
    }

    /// Returns the rows that satisfy the comparison. The result for a null is arbitrary.
    pub fn compare_values(&self, left: &ArrayRef, right: &ArrayRef) -> Result<BooleanBuffer> {
        Ok(match self.method {
            Method::Bytes => self.operator.compare_arrays(
                &cast(left, &DataType::LargeBinary)?,
                &cast(right, &DataType::LargeBinary)?,
            )?,
            Method::Keys(multipliers) => {
                let [left_multiplier, right_multiplier] = multipliers.map(i256::from_i128);
                let (left, right) = (collect_keys(left)?, collect_keys(right)?);
                BooleanBuffer::collect_bool(left.len(), |row| {
                    let left = i256::from_i128(left[row]) * left_multiplier;
                    let right = i256::from_i128(right[row]) * right_multiplier;
                    self.operator.accepts_order(left.cmp(&right))
                })
            }
            Method::FloatWithDecimal { scale } => {
                let (left, right) = (collect_floats(left)?, collect_keys(right)?);
                BooleanBuffer::collect_bool(left.len(), |row| {
                    let order = locate_float(left[row], scale).compare_key(right[row]);
                    self.operator.accepts_order(order.reverse())
                })
            }
        })
    }
}
