//! The types of JSON values. Arrow's own inference turns mixed types into text, and its decoders
//! truncate 1.5 to 1; here both are errors.

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{ArrayRef, AsArray};
use arrow::compute::concat;
use arrow::datatypes::{DataType, Field, FieldRef, Fields, Int64Type};
use arrow::error::ArrowError;
use arrow::json::reader::{ArrayDecoder, DecoderContext, DecoderFactory, Tape, TapeElement};
use itertools::Itertools;
use pinrank_core::convert_value;
use serde_json::Value;

/// Stops the inference early for objects whose keys are data.
const MAX_FIELD_COUNT: usize = 1024;

pub(super) fn convert_id(value: &Value) -> Result<i64> {
    match value.as_i64() {
        Some(id) => Ok(id),
        None if value.is_null() => bail!("the ID must not be null"),
        None => Ok(convert_value(value, &DataType::Int64)?.as_primitive::<Int64Type>().value(0)),
    }
}

pub(super) fn infer_fields<'a>(
    members: impl Iterator<Item = (&'a String, &'a Value)>,
) -> Result<Fields> {
    members
        .map(|(name, value)| {
            Ok(Field::new(name, infer_type(value).with_context(|| format!("'{name}'"))?, true))
        })
        .collect()
}

fn infer_type(value: &Value) -> Result<DataType> {
    Ok(match value {
        Value::Null => DataType::Null,
        Value::Bool(_) => DataType::Boolean,
        Value::Number(number) if number.is_i64() => DataType::Int64,
        Value::Number(number) if number.is_u64() => DataType::UInt64,
        Value::Number(_) => DataType::Float64,
        Value::String(_) => DataType::Utf8,
        Value::Array(items) => {
            let mut item_type = DataType::Null;
            for item in items {
                if !(item.is_number() && matches!(item_type, DataType::Float64)) {
                    item_type = merge_types(&item_type, &infer_type(item)?)?;
                }
            }
            DataType::new_list(item_type, true)
        }
        Value::Object(members) => DataType::Struct(infer_fields(members.iter())?),
    })
}

/// Returns the fields that hold the values of both arguments, in order of first appearance.
pub fn merge_fields(earlier: &Fields, later: &Fields) -> Result<Fields> {
    if earlier == later {
        return Ok(earlier.clone());
    }
    let mut merged = earlier.to_vec();
    for field in later {
        match earlier.find(field.name()) {
            Some((index, existing)) => {
                let data_type = merge_types(existing.data_type(), field.data_type())
                    .with_context(|| format!("'{}'", field.name()))?;
                merged[index] = Field::new(field.name(), data_type, true).into();
            }
            None => merged.push(field.clone()),
        }
        ensure!(
            merged.len() <= MAX_FIELD_COUNT,
            "the objects have more than {MAX_FIELD_COUNT} distinct keys"
        );
    }
    Ok(merged.into())
}

fn merge_types(earlier: &DataType, later: &DataType) -> Result<DataType> {
    use DataType::*;
    Ok(match (earlier, later) {
        _ if earlier == later => earlier.clone(),
        (Null, other) | (other, Null) => other.clone(),
        (Int64, UInt64) | (UInt64, Int64) => UInt64,
        _ if earlier.is_numeric() && later.is_numeric() => Float64,
        (List(earlier), List(later)) => {
            DataType::new_list(merge_types(earlier.data_type(), later.data_type())?, true)
        }
        (Struct(earlier), Struct(later)) => Struct(merge_fields(earlier, later)?),
        _ => bail!("a value of type {later} follows values of type {earlier}"),
    })
}

/// Types values that were always null as text.
pub fn replace_null_types(field: &Field) -> Field {
    let data_type = match field.data_type() {
        DataType::Null => DataType::Utf8,
        DataType::List(item) => DataType::List(replace_null_types(item).into()),
        DataType::Struct(fields) => {
            DataType::Struct(fields.iter().map(|field| replace_null_types(field)).collect())
        }
        other => other.clone(),
    };
    Field::new(field.name(), data_type, true)
}

/// Decodes integer, decimal, temporal and binary values by the rules of an update's `values`.
#[derive(Debug)]
pub(super) struct ExactDecoderFactory;

impl DecoderFactory for ExactDecoderFactory {
    fn make_default_decoder(
        &self,
        context: &DecoderContext,
        field: &FieldRef,
        is_nullable: bool,
    ) -> Result<Option<Box<dyn ArrayDecoder>>, ArrowError> {
        let data_type = field.data_type().clone();
        if data_type.is_nested()
            || data_type.is_floating()
            || matches!(data_type, DataType::Boolean | DataType::Utf8 | DataType::LargeUtf8)
        {
            return Ok(None);
        }
        let builtin_decoder = context.make_builtin_decoder(field, is_nullable)?;
        Ok(Some(Box::new(ExactDecoder { data_type, builtin_decoder })))
    }
}

struct ExactDecoder {
    data_type: DataType,
    /// Faster, and exact for plain integers.
    builtin_decoder: Box<dyn ArrayDecoder>,
}

impl ArrayDecoder for ExactDecoder {
    fn decode(&mut self, tape: &Tape<'_>, positions: &[u32]) -> Result<ArrayRef, ArrowError> {
        let is_builtin_exact = |&position: &u32| match tape.get(position) {
            TapeElement::Number(index) | TapeElement::String(index) => {
                self.data_type.is_integer() && tape.get_string(index).parse::<i64>().is_ok()
            }
            element => element == TapeElement::Null,
        };
        if positions.iter().all(is_builtin_exact) {
            return self.builtin_decoder.decode(tape, positions);
        }
        let arrays: Vec<_> =
            positions.iter().map(|&position| self.decode_value(tape, position)).try_collect()?;
        concat(&arrays.iter().map(AsRef::as_ref).collect_vec())
    }
}

impl ExactDecoder {
    fn decode_value(&self, tape: &Tape<'_>, position: u32) -> Result<ArrayRef, ArrowError> {
        let value = match tape.get(position) {
            TapeElement::Null => Some(Value::Null),
            TapeElement::String(index) => Some(tape.get_string(index).into()),
            // As a JSON number, a decimal would be rounded to `f64`.
            TapeElement::Number(index) if self.data_type.is_numeric() => {
                Some(tape.get_string(index).into())
            }
            TapeElement::Number(index) => tape.get_string(index).parse().ok(),
            _ => None,
        };
        let value = value.ok_or_else(|| tape.error(position, &self.data_type.to_string()))?;
        convert_value(&value, &self.data_type).map_err(|error| ArrowError::JsonError(error.message))
    }
}
