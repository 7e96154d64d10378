//! Converts a JSON value to a one-row array. Unlike Arrow's JSON reader, it never truncates.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, BinaryArray, BooleanArray, Decimal256Array, Float64Array, Int64Array,
    LargeListArray, MapArray, StringArray, StructArray, new_empty_array, new_null_array,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{cast, concat};
use arrow::datatypes::{DataType, Field, FieldRef, Fields, TimeUnit};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Map, Value};

use super::tag::{Tag, is_float_digits, split_tagged_value};
use crate::scalar::{
    KeyDomain, Literal, check_offset, get_decimal_scale, locate_literal, parse_decimal, parse_uuid,
    round_to_float,
};
use crate::schema::{cast_losslessly, convert_temporal_keys, get_list_item, is_binary};
use crate::{Error, Result};

/// From this magnitude on, a `float64` may be a rounded integer.
const MIN_INEXACT_INTEGER: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;
/// From this magnitude on, spreadsheets drop digits. Below it, R writes an exact 100000 as 1e+05.
const MIN_ABBREVIATED_INTEGER: f64 = 1e11;

/// Converts a JSON `value` to a one-row array of `data_type`, or fails if that would change it.
pub fn convert_value(value: &Value, data_type: &DataType) -> Result<ArrayRef> {
    let tagged_value = value.as_object().and_then(split_tagged_value).filter(|_| {
        !matches!(data_type, DataType::Struct(fields)
            if fields.iter().any(|field| value.get(field.name()).is_some()))
    });
    let array: Option<ArrayRef> = match (value, data_type) {
        _ if tagged_value.is_some_and(|(tag, _)| is_wrong_kind(tag, data_type)) => None,
        _ if let Some((tag, text)) = tagged_value => convert_tagged_value(tag, text, data_type)?,
        (Value::Null, _) => Some(new_null_array(data_type, 1)),
        (&Value::Bool(value), _) => Some(Arc::new(BooleanArray::from(vec![value]))),
        (Value::String(text), _) if is_binary(data_type) && parse_uuid(text).is_none() => {
            convert_tagged_value(Tag::Binary, text, data_type)?
        }
        (Value::String(text), _) => convert_tagged_value(Tag::String, text, data_type)?,
        (Value::Number(number), _) if !number.is_f64() => {
            convert_tagged_value(Tag::FloatDigits, &number.to_string(), data_type)?
        }
        (Value::Number(number), _) => {
            convert_number(&number.to_string(), number.is_f64(), data_type)?
        }
        (Value::Array(_) | Value::Object(_), DataType::Map(entries, _)) => {
            convert_map(value, entries)?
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
        let description = match tagged_value {
            Some((Tag::Number | Tag::FloatDigits, text)) => text.to_owned(),
            Some((Tag::String, text)) => Value::from(text).to_string(),
            _ => value.to_string(),
        };
        Error::invalid_argument(format!("{description:.64} is not a value of type {data_type}"))
    };
    cast_losslessly(&array.ok_or_else(create_error)?, data_type).map_err(|error| match value {
        Value::Array(_) => Error::invalid_argument(error.reason),
        _ => create_error(),
    })
}

/// Returns whether `tag` excludes a conversion that an untagged value or an array would get.
fn is_wrong_kind(tag: Tag, data_type: &DataType) -> bool {
    match tag {
        Tag::String => data_type.is_numeric() || matches!(data_type, DataType::Duration(_)),
        Tag::Binary => data_type.is_string(),
        _ => false,
    }
}

/// Returns an array that the caller still has to cast, or `None` if the value does not fit.
fn convert_tagged_value(tag: Tag, text: &str, data_type: &DataType) -> Result<Option<ArrayRef>> {
    let create_binary = |bytes: &[u8]| Arc::new(BinaryArray::from_vec(vec![bytes])) as ArrayRef;
    if matches!(tag, Tag::String | Tag::Temporal) {
        check_offset(text, data_type)?;
    }
    Ok(match (tag, data_type) {
        (Tag::String, DataType::Utf8 | DataType::LargeUtf8) => {
            Some(Arc::new(StringArray::from(vec![text])))
        }
        (Tag::String, DataType::FixedSizeBinary(16)) => {
            parse_uuid(text).map(|bytes| create_binary(&bytes))
        }
        (Tag::String, _) if is_rounded_text(text, data_type) => {
            return Err(Error::invalid_argument(format!(
                "{text:.64} may be a rounded integer, so it is not stored as {data_type}: write all its \
                 digits, without a point or an exponent"
            )));
        }
        (Tag::String, _) => convert_literal(&Literal::Text(text.into()), data_type),
        (Tag::Binary, _) => {
            Some(create_binary(&BASE64_STANDARD.decode(text).map_err(|error| {
                Error::invalid_argument(format!("a binary value must be base64: {error}"))
            })?))
        }
        (Tag::FloatDigits, _) if data_type.is_floating() && is_float_digits(text) => {
            text.parse::<f64>().ok().map(|value| Arc::new(Float64Array::from(vec![value])) as _)
        }
        (Tag::Number | Tag::FloatDigits, _) => {
            convert_number(text, text.contains(['e', 'E']), data_type)?
        }
        // The caller's cast refuses a time of day, which only the text of a stored value may have.
        (Tag::Temporal, DataType::Date64) => {
            convert_tagged_value(tag, text, &DataType::Timestamp(TimeUnit::Millisecond, None))?
        }
        (Tag::Temporal, _) => convert_literal(&Literal::Temporal(text.into()), data_type),
        (Tag::Nanoseconds, _) => match (KeyDomain::from_type(data_type), text.parse::<i128>()) {
            (Some(KeyDomain::Duration { unit_nanoseconds }), Ok(nanoseconds))
                if nanoseconds % unit_nanoseconds == 0 =>
            {
                convert_temporal_key(nanoseconds / unit_nanoseconds, data_type)
            }
            _ => None,
        },
    })
}

/// Returns whether `text` is a float that may have lost digits which `data_type` would store. pandas
/// saves integers as floats if one is missing, and a spreadsheet saves a long one as 1.23457E+15.
fn is_rounded_text(text: &str, data_type: &DataType) -> bool {
    let is_integer = data_type.is_integer() || matches!(data_type, DataType::Duration(_));
    let Ok(magnitude) = text.parse().map(f64::abs) else { return false };
    match text.split_once(['e', 'E']) {
        None => is_integer && text.contains('.') && magnitude >= MIN_INEXACT_INTEGER,
        Some((mantissa, exponent)) => {
            let fraction_length = mantissa.split_once('.').unwrap_or_default().1.len();
            let hides_digits =
                exponent.parse().is_ok_and(|exponent: usize| exponent > fraction_length);
            let limit = if hides_digits { MIN_ABBREVIATED_INTEGER } else { MIN_INEXACT_INTEGER };
            (is_integer || get_decimal_scale(data_type).is_some()) && magnitude >= limit
        }
    }
}

/// `is_float` says whether the sender presumably held the number as a `float64`.
fn convert_number(text: &str, is_float: bool, data_type: &DataType) -> Result<Option<ArrayRef>> {
    if is_float
        && !data_type.is_floating()
        && text.parse::<f64>().is_ok_and(|value| value.abs() >= MIN_INEXACT_INTEGER)
    {
        return Err(Error::invalid_argument(format!(
            "{text:.64} is too large for an exact JSON number: use a string"
        )));
    }
    Ok(convert_literal(&Literal::Number(text.into()), data_type))
}

fn convert_literal(literal: &Literal, data_type: &DataType) -> Option<ArrayRef> {
    match literal {
        Literal::Number(text) | Literal::Text(text) if data_type.is_floating() => {
            let value = round_to_float(text, data_type)?;
            let has_overflowed =
                value.is_infinite() && text.bytes().any(|byte| byte.is_ascii_digit());
            let digits = text.trim_start_matches(['-', '+']).trim_start_matches('0');
            let is_rounded_integer = value != 0.0
                && digits.bytes().all(|byte| byte.is_ascii_digit())
                && format!("{:.0}", value.abs()) != digits;
            if has_overflowed || is_rounded_integer {
                return None;
            }
            cast(&Float64Array::from(vec![value]), data_type).ok()
        }
        Literal::Number(text) | Literal::Text(text) if data_type.is_numeric() => {
            let scale = get_decimal_scale(data_type).unwrap_or(0);
            let array = Decimal256Array::from(vec![parse_decimal(text, scale)?]);
            Some(Arc::new(array.with_precision_and_scale(76, scale).ok()?))
        }
        _ => {
            let position = locate_literal(literal, data_type).ok()?;
            position
                .is_value_of(data_type)
                .then(|| convert_temporal_key(position.floor, data_type))?
        }
    }
}

fn convert_temporal_key(key: i128, data_type: &DataType) -> Option<ArrayRef> {
    convert_temporal_keys(&Int64Array::from(vec![i64::try_from(key).ok()?]), data_type).ok()
}

fn convert_values(values: &[Value], data_type: &DataType) -> Result<ArrayRef> {
    /// Bounds the number of one-row arrays that exist at a time.
    const CHUNK_LENGTH: usize = 1024;
    let concat_arrays = |arrays: Vec<ArrayRef>| {
        concat(&Vec::from_iter(arrays.iter().map(|array| array.as_ref() as &dyn Array)))
    };
    let mut chunks = vec![new_empty_array(data_type)];
    for chunk in values.chunks(CHUNK_LENGTH) {
        let arrays = chunk.iter().map(|value| convert_value(value, data_type));
        chunks.push(concat_arrays(arrays.collect::<Result<_>>()?)?);
    }
    Ok(concat_arrays(chunks)?)
}

fn convert_list(items: &[Value], item_type: &DataType) -> Result<ArrayRef> {
    let field = Arc::new(Field::new_list_field(item_type.clone(), true));
    let offsets = OffsetBuffer::from_lengths([items.len()]);
    Ok(Arc::new(LargeListArray::try_new(field, offsets, convert_values(items, item_type)?, None)?))
}

/// A map is an object, or an array of `[key, value]` pairs.
fn convert_map(value: &Value, entries: &FieldRef) -> Result<Option<ArrayRef>> {
    let pairs: Option<(Vec<Value>, Vec<Value>)> = match value {
        Value::Object(members) => {
            Some(members.iter().map(|(key, value)| (key.as_str().into(), value.clone())).unzip())
        }
        _ => value.as_array().and_then(|pairs| {
            let split_pair = |pair: &Value| match pair.as_array()?.as_slice() {
                [key, value] => Some((key.clone(), value.clone())),
                _ => None,
            };
            pairs.iter().map(split_pair).collect()
        }),
    };
    let (Some((keys, values)), DataType::Struct(fields)) = (pairs, entries.data_type()) else {
        return Ok(None);
    };
    let children = vec![
        convert_values(&keys, fields[0].data_type())?,
        convert_values(&values, fields[1].data_type())?,
    ];
    let pairs =
        StructArray::try_new(fields.clone(), children, None).map_err(Error::invalid_argument)?;
    let offsets = OffsetBuffer::from_lengths([keys.len()]);
    Ok(Some(Arc::new(MapArray::try_new(entries.clone(), offsets, pairs, None, false)?)))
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
