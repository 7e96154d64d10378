//! References to columns and to the fields of struct columns.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, FieldRef, Fields};
use sqlparser::tokenizer::Word;

use crate::{Error, Result, TableSchema};

/// A resolved column name.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Column {
    /// The index of the column, then the index of a field for each level of structs.
    pub path: Vec<usize>,
    pub field: FieldRef,
    /// False for the vector and blob columns, whose values a predicate cannot read.
    pub is_narrow: bool,
}

impl Column {
    pub fn resolve_name(schema: &TableSchema, name: &Word) -> Result<Self> {
        let fields = schema.arrow_schema().fields();
        let index = find_field(fields, name).filter(|&index| !schema.is_dropped(index));
        let index = index.map_or_else(|| schema.find_column(&name.value), Ok)?;
        Ok(Self::from_index(schema, index))
    }

    pub fn from_index(schema: &TableSchema, index: usize) -> Self {
        let is_narrow = !schema.is_vector_column(index) && !schema.blob_columns().contains(&index);
        Self { path: vec![index], field: schema.arrow_schema().fields()[index].clone(), is_narrow }
    }

    pub fn resolve_child(mut self, name: &Word) -> Result<Self> {
        if let DataType::Struct(fields) = self.field.data_type()
            && let Some(index) = find_field(fields, name)
        {
            self.path.push(index);
            return Ok(Self { field: fields[index].clone(), ..self });
        }
        Err(Error::invalid_argument(format!(
            "column '{}' has no field '{:.255}'",
            self.field.name(),
            name.value
        )))
    }

    /// Returns the type of the values, if a predicate may read them.
    pub fn get_value_type(&self) -> Result<&DataType> {
        if !self.is_narrow {
            return Err(Error::invalid_argument(format!(
                "column '{}' is a vector or blob column, which supports only IS NULL",
                self.field.name()
            )));
        }
        Ok(self.field.data_type())
    }

    /// Returns whether `batch` predates the column, which is then null in every row.
    pub fn is_absent(&self, batch: &RecordBatch) -> bool {
        self.path[0] >= batch.num_columns()
    }

    /// Returns the values, and the rows in which they or an enclosing struct are null.
    pub fn read_values<'a>(&self, batch: &'a RecordBatch) -> (&'a ArrayRef, Option<NullBuffer>) {
        self.select_values(batch.column(self.path[0]))
    }

    /// Like [`Self::read_values`], given the table's column that is or contains this one.
    pub fn select_values<'a>(&self, column: &'a ArrayRef) -> (&'a ArrayRef, Option<NullBuffer>) {
        self.path[1..].iter().fold((column, column.nulls().cloned()), |(parent, nulls), &index| {
            let child = parent.as_struct().column(index);
            (child, NullBuffer::union(nulls.as_ref(), child.nulls()))
        })
    }
}

/// An unquoted name without an exact match may differ in case from exactly one field.
fn find_field(fields: &Fields, name: &Word) -> Option<usize> {
    if let Some((index, _)) = fields.find(&name.value) {
        return Some(index);
    }
    let mut matches =
        (0..fields.len()).filter(|&index| fields[index].name().eq_ignore_ascii_case(&name.value));
    matches.next().filter(|_| name.quote_style.is_none() && matches.next().is_none())
}
