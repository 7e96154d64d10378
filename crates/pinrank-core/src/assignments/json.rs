//! Converts a JSON value to a one-row array. Unlike Arrow's JSON reader, it never truncates.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, BinaryArray, BooleanArray, Decimal128Array, Float64Array, LargeListArray,
    StringArray, StructArray, new_empty_array, new_null_array,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{cast, concat};
use arrow::datatypes::{DataType, Field, Fields};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Map, Value};

use crate::scalar::{KeyDomain, Literal, locate_literal, round_to_float};
use crate::schema::{cast_losslessly, get_list_item};
use crate::{Error, Result};

/// From this magnitude on, a JSON number that is not a 64-bit integer may have been rounded.
const MIN_INEXACT_INTEGER: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// Converts a JSON `value` to a one-row array of `data_type`, or fails if that would change it.
pub fn convert_value(value: &Value, data_type: &DataType) -> Result<ArrayRef> {
    let array: Option<ArrayRef> = match (value, data_type) {
        (Value::Null, _) => Some(new_null_array(data_type, 1)),
        (&Value::Bool(value), _) => Some(Arc::new(BooleanArray::from(vec![value]))),
        (Value::String(text), DataType::Utf8 | DataType::LargeUtf8) => {
            Some(Arc::new(StringArray::from(vec![text.as_str()])))
        }
        (
            Value::String(text),
            DataType::Binary | DataType::LargeBinary | DataType::FixedSizeBinary(_),
        ) => {
            let bytes = BASE64_STANDARD.decode(text).map_err(|error| {
                Error::invalid_argument(format!("a binary value must be base64: {error}"))
            })?;
            Some(Arc::new(BinaryArray::from_vec(vec![&bytes])))
        }
        (Value::String(text), _) => convert_literal(&Literal::Text(text.clone()), data_type),
        (Value::Number(number), _) => {
            let is_rounded = number.is_f64()
                && number.as_f64().is_some_and(|value| value.abs() >= MIN_INEXACT_INTEGER);
            if is_rounded && !data_type.is_floating() {
                return Err(Error::invalid_argument(format!(
                    "{number} is too large for an exact JSON number: use a string"
                )));
            }
            convert_literal(&Literal::Number(number.to_string()), data_type)
        }
        (Value::Array(items), _) => get_list_item(data_type)
            .map(|item| convert_list(items, item.data_type()))
            .transpose()?,
        (Value::Object(members), DataType::Struct(fields)) => {
            Some(convert_struct(members, fields)?)
        }
        (Value::Object(_), _) => None,
    };
    let create_error = || {
        Error::invalid_argument(format!(
            "{:.64} is not a value of type {data_type}",
            value.to_string()
        ))
    };
    cast_losslessly(&array.ok_or_else(create_error)?, data_type).map_err(|error| match value {
        Value::Array(_) => Error::invalid_argument(error.reason),
        _ => create_error(),
    })
}

/// Returns an array that the caller still has to cast, or `None` if `literal` does not fit.
fn convert_literal(literal: &Literal, data_type: &DataType) -> Option<ArrayRef> {
    let domain = KeyDomain::from_type(data_type)?;
    if let (KeyDomain::Float, Literal::Number(text) | Literal::Text(text)) = (domain, literal) {
        let has_digits = text.bytes().any(|byte| byte.is_ascii_digit());
        let value =
            round_to_float(text, data_type).filter(|value| value.is_finite() || !has_digits)?;
        return cast(&Float64Array::from(vec![value]), data_type).ok();
    }
    let position = locate_literal(literal, data_type).ok().filter(|position| position.is_exact)?;
    let create_decimal = |scale| -> Option<ArrayRef> {
        let array =
            Decimal128Array::from(vec![position.floor]).with_precision_and_scale(38, scale).ok()?;
        array.validate_decimal_precision(38).ok()?;
        Some(Arc::new(array))
    };
    if let KeyDomain::Decimal { scale } = domain {
        return create_decimal(scale as i8);
    }
    // The key of a temporal value is its physical integer.
    let key_type =
        if data_type.primitive_width() == Some(4) { DataType::Int32 } else { DataType::Int64 };
    cast(&cast_losslessly(&create_decimal(0)?, &key_type).ok()?, data_type).ok()
}

fn convert_list(items: &[Value], item_type: &DataType) -> Result<ArrayRef> {
    /// Bounds the number of one-row arrays that exist at a time.
    const CHUNK_LENGTH: usize = 1024;
    let concat_arrays = |arrays: Vec<ArrayRef>| {
        concat(&Vec::from_iter(arrays.iter().map(|array| array.as_ref() as &dyn Array)))
    };
    let mut chunks = vec![new_empty_array(item_type)];
    for chunk in items.chunks(CHUNK_LENGTH) {
        let arrays = chunk.iter().map(|item| convert_value(item, item_type));
        chunks.push(concat_arrays(arrays.collect::<Result<_>>()?)?);
    }
    let field = Arc::new(Field::new_list_field(item_type.clone(), true));
    let offsets = OffsetBuffer::from_lengths([items.len()]);
    Ok(Arc::new(LargeListArray::try_new(field, offsets, concat_arrays(chunks)?, None)?))
}

/// An omitted field is null.
fn convert_struct(members: &Map<String, Value>, fields: &Fields) -> Result<ArrayRef> {
    if let Some(name) = members.keys().find(|name| fields.find(name).is_none()) {
        return Err(Error::invalid_argument(format!("the struct has no field '{name:.255}'")));
    }
    let children = fields.iter().map(|field| {
        convert_value(members.get(field.name()).unwrap_or(&Value::Null), field.data_type())
    });
    let array = StructArray::try_new(fields.clone(), children.collect::<Result<_>>()?, None);
    Ok(Arc::new(array.map_err(Error::invalid_argument)?))
}
