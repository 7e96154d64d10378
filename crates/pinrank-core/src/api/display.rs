//! The columns that a table declares for the web page.

use arrow::datatypes::DataType;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::SetDisplay;
use super::id_syntax::MIN_INEXACT_ID;
use crate::{Error, Result, TableSchema, convert_value};

/// These keep the declaration small enough for one catalog value.
const MAX_USABLE_VALUE_COUNT: usize = 100;
const MAX_USABLE_VALUE_BYTES: usize = 1024;

/// What the web page shows of a row. The catalog stores this struct.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct TableDisplay {
    /// The text column that a card shows, and in which the page searches for words.
    pub caption_column: Option<String>,
    /// The blob column that a card shows.
    pub thumbnail_column: Option<String>,
    /// The blob column that an open photo shows.
    pub image_column: Option<String>,
    /// The text, Boolean or integer column that decides whether a row is usable.
    pub rights_column: Option<String>,
    /// The values of `rights_column` with which a row is usable.
    pub usable_values: Vec<Value>,
}

impl TableDisplay {
    /// Removes each part that does not fit `schema`, and returns the cause for each.
    pub fn remove_invalid_parts(&mut self, schema: &TableSchema) -> Vec<Error> {
        let mut errors = Vec::new();
        let mut check_part = |field, column: &mut Option<String>, check: &ColumnCheck| {
            if let Some(name) = column
                && let Err(error) = schema.find_column(name).and_then(|index| check(schema, index))
            {
                errors.push(error.with_context(format_args!("{field} '{name:.255}'")));
                *column = None;
            }
        };
        check_part("caption_column", &mut self.caption_column, &check_text_column);
        check_part("thumbnail_column", &mut self.thumbnail_column, &check_blob_column);
        check_part("image_column", &mut self.image_column, &check_blob_column);
        check_part("rights_column", &mut self.rights_column, &|schema, index| {
            check_usable_values(&self.usable_values, get_narrow_type(schema, index)?)
        });
        if self.rights_column.is_none() && !std::mem::take(&mut self.usable_values).is_empty() {
            errors.push(Error::invalid_argument("usable_values requires rights_column"));
        }
        errors
    }

    /// Returns the names of the fields that have a column.
    pub fn list_declared_fields(&self) -> Vec<String> {
        let fields = [
            ("caption_column", &self.caption_column),
            ("thumbnail_column", &self.thumbnail_column),
            ("image_column", &self.image_column),
            ("rights_column", &self.rights_column),
        ];
        fields
            .into_iter()
            .filter(|(_, column)| column.is_some())
            .map(|(name, _)| name.into())
            .collect()
    }

    /// Returns the action that makes this the declaration of `table`.
    pub fn into_action(self, table: String) -> SetDisplay {
        let Self { caption_column, thumbnail_column, image_column, rights_column, usable_values } =
            self;
        SetDisplay {
            table,
            caption_column,
            thumbnail_column,
            image_column,
            rights_column,
            usable_values,
        }
    }
}

impl From<SetDisplay> for TableDisplay {
    fn from(action: SetDisplay) -> Self {
        Self {
            caption_column: action.caption_column,
            thumbnail_column: action.thumbnail_column,
            image_column: action.image_column,
            rights_column: action.rights_column,
            usable_values: action.usable_values,
        }
    }
}

/// Checks the column at an index.
type ColumnCheck<'a> = dyn Fn(&TableSchema, usize) -> Result<()> + 'a;

fn get_narrow_type(schema: &TableSchema, index: usize) -> Result<&DataType> {
    if index == schema.id_column() || schema.blob_columns().contains(&index) {
        return Err(Error::invalid_argument("it must not be the ID column or a blob column"));
    }
    Ok(schema.arrow_schema().field(index).data_type())
}

fn check_text_column(schema: &TableSchema, index: usize) -> Result<()> {
    match get_narrow_type(schema, index)? {
        data_type if data_type.is_string() => Ok(()),
        data_type => Err(Error::invalid_argument(format!("its type is {data_type}, not text"))),
    }
}

fn check_blob_column(schema: &TableSchema, index: usize) -> Result<()> {
    if !schema.blob_columns().contains(&index) {
        return Err(Error::invalid_argument("it is not a blob column"));
    }
    Ok(())
}

/// Each value must have the JSON form that a read returns, because the page compares those forms.
fn check_usable_values(values: &[Value], data_type: &DataType) -> Result<()> {
    let (expected, is_valid): (String, fn(&Value) -> bool) = match data_type {
        DataType::Boolean => ("true or false".into(), Value::is_boolean),
        _ if data_type.is_string() => {
            (format!("a string of up to {MAX_USABLE_VALUE_BYTES} bytes"), |value| {
                value.as_str().is_some_and(|text| text.len() <= MAX_USABLE_VALUE_BYTES)
            })
        }
        _ if data_type.is_integer() => ("an integer below 2^53 in magnitude".into(), |value| {
            value.as_i64().is_some_and(|integer| integer.unsigned_abs() < MIN_INEXACT_ID)
        }),
        _ => {
            let message = format!("its type is {data_type}, not text, Boolean or an integer");
            return Err(Error::invalid_argument(message));
        }
    };
    if !(1..=MAX_USABLE_VALUE_COUNT).contains(&values.len()) {
        return Err(Error::invalid_argument(format!(
            "usable_values has {} elements; it must have 1 to {MAX_USABLE_VALUE_COUNT}",
            values.len()
        )));
    }
    if let Some(value) = values.iter().find(|value| !is_valid(value)) {
        let message = format!("usable value {:.64} is not {expected}", value.to_string());
        return Err(Error::invalid_argument(message));
    }
    values.iter().try_for_each(|value| convert_value(value, data_type).map(drop))
}
