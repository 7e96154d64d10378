//! The order of `order_by`, and the equality of `group_by` and `count_by`, as byte strings.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array, RecordBatch, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::compute::{SortOptions, nullif, take};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, Rows, SortField};
use foldhash::HashMap;

use super::Predicate;
use super::column::Column;
use super::comparison::{Operator, is_byte_string};
use super::expression::Expression;
use super::matcher::{Matcher, collect_floats, collect_keys, iter_bytes};
use super::parser::parse_sort_keys;
use super::terms::visit_values;
use crate::scalar::{KeyDomain, compute_float_key};
use crate::{Error, Result, TableSchema};

/// The options of a key that names none, and of the values of groups.
const ASCENDING: SortOptions = SortOptions { descending: false, nulls_first: false };

/// Encodes rows as *sort keys*, whose bytes compare as the rows' values do in a predicate.
#[derive(Debug)]
pub struct SortOrder {
    keys: Vec<(Column, SortOptions)>,
    /// Ascending and distinct.
    columns: Vec<usize>,
    converter: RowConverter,
}

impl SortOrder {
    /// Parses the `order_by` of a scan. The ID breaks ties, so no two rows have the same sort key.
    pub fn parse(text: &str, schema: &TableSchema) -> Result<Self> {
        let parse_keys = || {
            let mut keys = parse_sort_keys(text, schema)?;
            keys.push((Column::from_index(schema, schema.id_column()), ASCENDING));
            Self::new(keys)
        };
        parse_keys().map_err(|error| error.with_context("order_by"))
    }

    /// Returns the order of the values of one column, with null last.
    pub fn from_column(schema: &TableSchema, index: usize) -> Result<Self> {
        Self::new(vec![(Column::from_index(schema, index), ASCENDING)])
    }

    /// Returns the index of the column `name`, if its values can form groups.
    pub fn find_group_column(schema: &TableSchema, name: &str) -> Result<usize> {
        let index = schema.find_column(name)?;
        Self::from_column(schema, index).map(|_| index)
    }

    fn new(keys: Vec<(Column, SortOptions)>) -> Result<Self> {
        let create_field = |(column, options): &(Column, SortOptions)| {
            let data_type = column.field.data_type();
            if !column.is_narrow
                || !is_byte_string(data_type) && KeyDomain::from_type(data_type).is_none()
            {
                return Err(Error::invalid_argument(format!(
                    "column '{}' cannot be compared; use a number, a time, a Boolean, a string or a \
                     binary value that is no blob",
                    column.field.name()
                )));
            }
            let key_type = if data_type.is_floating() { &DataType::Int64 } else { data_type };
            Ok(SortField::new_with_options(key_type.clone(), *options))
        };
        let converter = RowConverter::new(keys.iter().map(create_field).collect::<Result<_>>()?)?;
        let mut columns = Vec::from_iter(keys.iter().map(|(column, _)| column.path[0]));
        columns.sort_unstable();
        columns.dedup();
        Ok(Self { keys, columns, converter })
    }

    /// Returns the indexes of the table's columns that it reads. Each `batch` below has just these.
    pub fn columns(&self) -> &[usize] {
        &self.columns
    }

    /// Returns the sort key of each row of `batch`.
    pub fn encode_keys(&self, batch: &RecordBatch) -> Result<Rows> {
        let convert_values = |(column, _): &(Column, _)| -> Result<ArrayRef> {
            let (values, nulls) = self.read_values(column, batch);
            if values.data_type().is_floating() {
                let keys = collect_floats(values)?.iter().copied().map(compute_float_key).collect();
                return Ok(Arc::new(Int64Array::new(keys, nulls)));
            }
            Ok(match nulls.filter(|nulls| nulls.null_count() > values.null_count()) {
                Some(nulls) => nullif(values, &(!nulls.inner()).into())?,
                None => values.clone(),
            })
        };
        let arrays: Vec<_> = self.keys.iter().map(convert_values).collect::<Result<_>>()?;
        Ok(self.converter.convert_columns(&arrays)?)
    }

    /// Returns the predicate of the rows that sort no later than the first row of `batch`.
    pub fn create_bound(&self, batch: &RecordBatch) -> Result<Predicate> {
        let mut bound = Expression::Constant(Some(true));
        for (column, options) in self.keys.iter().rev() {
            let (values, nulls) = self.read_values(column, batch);
            let is_null = || Expression::IsNull(column.clone());
            let (mut alternatives, is_equal);
            if nulls.is_some_and(|nulls| nulls.is_null(0)) {
                alternatives =
                    Vec::from_iter((!options.nulls_first).then(|| is_null().negate_if(true)));
                is_equal = is_null();
            } else {
                let compare = |operator| -> Result<_> {
                    Ok(Expression::Match(column.clone(), compare_with_first(values, operator)?))
                };
                let operator = if options.descending { Operator::Greater } else { Operator::Less };
                alternatives = vec![compare(operator)?];
                alternatives.extend(options.nulls_first.then(is_null));
                is_equal = compare(Operator::Equal)?;
            }
            alternatives.push(Expression::And(vec![is_equal, bound]));
            bound = Expression::Or(alternatives);
        }
        Ok(Predicate::from_conjuncts(bound.into_conjuncts(false)))
    }

    /// Returns the predicate of the rows whose first key is that of a row of `batch`, which has no null.
    pub fn create_value_test(&self, batch: &RecordBatch) -> Result<Predicate> {
        let column = &self.keys[0].0;
        let (values, _) = self.read_values(column, batch);
        let matcher = match values.len() {
            1 => compare_with_first(values, Operator::Equal)?,
            _ if is_byte_string(values.data_type()) => {
                Matcher::BytesSet(iter_bytes(values).map(Vec::from).collect())
            }
            _ => Matcher::from_keys(collect_keys(values)?.into_iter().collect()),
        };
        Ok(Predicate::from_conjuncts(
            Expression::Match(column.clone(), matcher).into_conjuncts(false),
        ))
    }

    fn read_values<'a>(
        &self,
        column: &Column,
        batch: &'a RecordBatch,
    ) -> (&'a ArrayRef, Option<NullBuffer>) {
        column.select_values(
            batch.column(self.columns.partition_point(|&index| index < column.path[0])),
        )
    }
}

/// Returns the comparison of a value with the first of `values`.
fn compare_with_first(values: &ArrayRef, operator: Operator) -> Result<Matcher> {
    if is_byte_string(values.data_type()) {
        return Ok(Matcher::Bytes(operator, iter_bytes(values).next().unwrap_or_default().into()));
    }
    let key = collect_keys(values)?[0];
    Ok(Matcher::KeyRange(match operator {
        Operator::Less => i128::MIN..=key.saturating_sub(1),
        Operator::Equal => key..=key,
        Operator::Greater => key.saturating_add(1)..=i128::MAX,
    }))
}

/// Returns the first position and the row count of each distinct value, null included, among the
/// ascending `positions` of `values`.
pub fn count_values(values: &ArrayRef, positions: Vec<u32>) -> Result<Vec<(u32, u64)>> {
    let positions = UInt32Array::from(positions);
    let values = if positions.len() == values.len() {
        values.clone()
    } else {
        take(values, &positions, None)?
    };
    let mut counts = HashMap::<Box<[u8]>, (u32, u64)>::default();
    visit_values(&values, 0.., |index, value| match counts.get_mut(value) {
        Some((_, count)) => *count += 1,
        None => drop(counts.insert(value.into(), (positions.value(index), 1))),
    })?;
    let first_null = values.nulls().and_then(|nulls| nulls.iter().position(|is_valid| !is_valid));
    let nulls = first_null.map(|index| (positions.value(index), values.null_count() as u64));
    Ok(counts.into_values().chain(nulls).collect())
}
