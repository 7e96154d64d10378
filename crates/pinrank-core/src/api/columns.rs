//! Turns the columns of a JSON body into Arrow fields.

use arrow::datatypes::{DataType, Field, Schema};

use super::{ColumnDefinition, CreateEmptyTable, CreateTable};
use crate::{Error, Result};

/// The name of the ID column, unless the table's creation gives another.
pub const DEFAULT_ID_COLUMN: &str = "id";
/// Bounds the recursion of Arrow's type parser.
const MAX_TYPE_BYTES: usize = 1024;

impl ColumnDefinition {
    /// Returns the nullable field that it describes.
    pub fn parse_field(&self) -> Result<Field> {
        let create_error = |cause: String| {
            Error::invalid_argument(format!("type of column '{:.64}': {cause}", self.name))
        };
        if self.data_type.len() > MAX_TYPE_BYTES {
            return Err(create_error(format!("the text is longer than {MAX_TYPE_BYTES} bytes")));
        }
        let data_type = self.data_type.parse::<DataType>();
        Ok(Field::new(
            &self.name,
            data_type.map_err(|error| create_error(error.to_string()))?,
            true,
        ))
    }
}

impl CreateEmptyTable {
    /// Returns the command and the schema of the equivalent `DoPut`.
    pub fn into_command(self) -> Result<(CreateTable, Schema)> {
        let vector_type = DataType::new_list(DataType::Float32, true);
        let id_column = self.id_column.as_deref().unwrap_or(DEFAULT_ID_COLUMN);
        let mut fields = vec![
            self.id_type.create_field(id_column),
            Field::new(&self.vector_column, vector_type.clone(), false),
        ];
        for column in &self.other_vector_columns {
            fields.push(Field::new(&column.name, vector_type.clone(), true));
        }
        for column in &self.columns {
            fields.push(column.parse_field()?);
        }
        let blob_names = self.blob_columns.iter().chain(&self.reference_columns);
        fields.extend(blob_names.map(|name| Field::new(name, DataType::LargeBinary, true)));
        let command = CreateTable {
            table: self.table,
            id_column: self.id_column,
            vector_column: self.vector_column,
            dimension: Some(self.dimension),
            metric: self.metric,
            other_vector_columns: self.other_vector_columns,
            blob_columns: self.blob_columns,
            reference_columns: self.reference_columns,
            request_id: self.request_id,
        };
        Ok((command, Schema::new(fields)))
    }
}
