//! Tagged values, such as `{"$binary": "AP8="}`, which state the kind of their text.
//!
//! A plain JSON string means whatever its column needs. So a client that encoded bytes or NaN as
//! a plain string would store that encoding in a string column, instead of getting an error.

use std::borrow::Cow;
use std::fmt;

use serde::Deserializer;
use serde::de::{self, MapAccess, Visitor};
use serde_json::map::Entry;
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};

use super::output::RESERVED_KEY;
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
    let json: Box<RawValue> = parse_json_with_limit(subject, text.as_bytes(), MAX_JSON_TREE_BYTES)?;
    parse_value(json.get(), 0, true)
        .map_err(|error| Error::invalid_argument(format!("{subject}: {error}")))
}

/// Parses `text`, whatever its keys are. [`Value`]'s own parser reserves one.
pub fn parse_json_value(text: &str) -> serde_json::Result<Value> {
    let text = escape_reserved_key(text);
    parse_value(serde_json::from_str::<&RawValue>(&text)?.get(), 0, false)
}

/// Appends a NUL to the reserved key, which a [`RawValue`] refuses. [`parse_value`] removes it.
pub(crate) fn escape_reserved_key(text: &str) -> Cow<'_, str> {
    if !text.contains(RESERVED_KEY) {
        return text.into();
    }
    text.replace(&format!(r#"{RESERVED_KEY}":"#), &format!(r#"{RESERVED_KEY}\u0000":"#)).into()
}

fn unescape_reserved_key(mut key: String) -> String {
    if key.strip_suffix('\0').is_some_and(|key| key.ends_with(RESERVED_KEY)) {
        key.pop();
    }
    key
}

fn parse_value(text: &str, depth: usize, tags_numbers: bool) -> serde_json::Result<Value> {
    let parse_child = |json: &RawValue| parse_value(json.get(), depth + 1, tags_numbers);
    if depth > MAX_VALUE_DEPTH {
        serde_json::from_str(text)
    } else if text.starts_with('[') {
        serde_json::from_str::<Vec<&RawValue>>(text)?.into_iter().map(parse_child).collect()
    } else if text.starts_with('{') {
        let mut members = Map::new();
        for (key, json) in
            serde_json::Deserializer::from_str(text).deserialize_map(MemberVisitor)?
        {
            match members.entry(unescape_reserved_key(key)) {
                Entry::Vacant(entry) => entry.insert(parse_child(json)?),
                Entry::Occupied(entry) => {
                    return Err(de::Error::custom(format!("duplicate key `{:.255}`", entry.key())));
                }
            };
        }
        Ok(members.into())
    } else {
        let value = serde_json::from_str(text)?;
        Ok(if tags_numbers { tag_rounded_number(value, text) } else { value })
    }
}

/// Lists the members of an object. A map would keep only the last value of a duplicate key.
struct MemberVisitor;

impl<'de> Visitor<'de> for MemberVisitor {
    type Value = Vec<(String, &'de RawValue)>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| entries.next_entry().transpose()).collect()
    }
}

fn tag_rounded_number(value: Value, text: &str) -> Value {
    let Some(number) = value.as_number().filter(|number| number.is_f64()) else { return value };
    let is_zero = text.trim_start_matches(['-', '0', '.']).starts_with(['e', 'E'])
        || text.trim_start_matches(['-', '0', '.']).is_empty();
    let is_short_and_normal =
        text.len() <= f64::DIGITS as usize && number.as_f64().is_some_and(f64::is_normal);
    if is_zero || is_short_and_normal || number.to_string() == text {
        return value;
    }
    let tag = if is_float_digits(text) { "$float_digits" } else { "$number" };
    json!({tag: text})
}
