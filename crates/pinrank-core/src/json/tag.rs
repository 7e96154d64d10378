//! Tagged values, such as `{"$binary": "AP8="}`, which state the kind of their text.
//!
//! A plain JSON string means whatever its column needs. So a client that encoded bytes or NaN as
//! a plain string would store that encoding in a string column, instead of getting an error.

use std::collections::HashMap;

use serde_json::value::RawValue;
use serde_json::{Map, Value, json};

use crate::api::{MAX_JSON_TREE_BYTES, parse_json_with_limit};
use crate::{Error, Result};

/// Each level is scanned once more. No column type is nested this deeply, even as pairs.
const MAX_VALUE_DEPTH: usize = 40;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Tag {
    String,
    Binary,
    Number,
    /// An untagged integer that is also the shortest digits of a `float64`, padded with zeros.
    FloatDigits,
    Temporal,
    Nanoseconds,
}

impl Tag {
    pub fn from_key(key: &str) -> Option<Self> {
        Some(match key {
            "$string" => Self::String,
            "$binary" => Self::Binary,
            "$number" => Self::Number,
            "$float_digits" => Self::FloatDigits,
            "$temporal" => Self::Temporal,
            "$nanoseconds" => Self::Nanoseconds,
            _ => return None,
        })
    }
}

/// Returns the tag and the text of a tagged value.
pub(super) fn split_tagged_value(members: &Map<String, Value>) -> Option<(Tag, &str)> {
    let (key, value) = members.iter().next().filter(|_| members.len() == 1)?;
    Tag::from_key(key).zip(value.as_str())
}

/// Returns whether the integer `text` is how JavaScript and Go print the nearest `float64`.
pub(super) fn is_float_digits(text: &str) -> bool {
    !text.contains('.')
        && text.parse::<f64>().is_ok_and(|value| value.abs() < 1e21 && value.to_string() == text)
}

/// Parses `text`, which `subject` names. A number that a [`Value`] may round is tagged instead.
pub fn parse_exact_json(subject: &str, text: &str) -> Result<Value> {
    let mut value = parse_json_with_limit(subject, text.as_bytes(), MAX_JSON_TREE_BYTES)?;
    tag_rounded_numbers(&mut value, text.trim(), 0).map_err(Error::invalid_argument)?;
    Ok(value)
}

fn tag_rounded_numbers(value: &mut Value, text: &str, depth: usize) -> serde_json::Result<()> {
    match value {
        _ if depth > MAX_VALUE_DEPTH => {}
        Value::Array(items) => {
            for (item, json) in items.iter_mut().zip(serde_json::from_str::<Vec<&RawValue>>(text)?)
            {
                tag_rounded_numbers(item, json.get(), depth + 1)?;
            }
        }
        Value::Object(members) => {
            for (key, json) in serde_json::from_str::<HashMap<String, &RawValue>>(text)? {
                if let Some(member) = members.get_mut(&key) {
                    tag_rounded_numbers(member, json.get(), depth + 1)?;
                }
            }
        }
        Value::Number(number) if number.is_f64() => {
            let is_zero = text.trim_start_matches(['-', '0', '.']).starts_with(['e', 'E'])
                || text.trim_start_matches(['-', '0', '.']).is_empty();
            let is_short_and_normal =
                text.len() <= f64::DIGITS as usize && number.as_f64().is_some_and(f64::is_normal);
            if !is_zero && !is_short_and_normal && number.to_string() != text {
                let tag = if is_float_digits(text) { "$float_digits" } else { "$number" };
                *value = json!({tag: text});
            }
        }
        _ => {}
    }
    Ok(())
}
