//! Rewrites the JSON values that photo tools and databases write with another type than their column's.

use anyhow::{Context, Result, ensure};
use arrow::datatypes::{DataType, Fields};
use itertools::Itertools;
use serde_json::Value;
use serde_json::value::RawValue;

use super::get_list_item;
use super::inference::Members;
use super::text::encode_cell;

/// Text with one of these may spell several items.
const LIST_CHARACTERS: [char; 5] = ['[', '{', ',', ';', '|'];

/// Returns the JSON `object` with each value in the form that its column in `fields` decodes.
/// A value that has no such form stays as it is.
pub(super) fn coerce_object(object: &[u8], fields: &Fields) -> Result<Vec<u8>> {
    let Members(members) = serde_json::from_slice(object)?;
    let members = members.into_iter().map(|(name, value)| {
        let text = match fields.find(&name) {
            Some((_, field)) => coerce_value(value.get(), field.data_type())
                .with_context(|| format!("column '{name}'"))?,
            None => value.get().to_owned(),
        };
        anyhow::Ok(format!("{}:{text}", Value::from(name)))
    });
    Ok(format!("{{{}}}", members.process_results(|mut members| members.join(","))?).into_bytes())
}

fn coerce_value(json: &str, data_type: &DataType) -> Result<String> {
    let is_number = matches!(json.as_bytes()[0], b'-' | b'0'..=b'9');
    let Some(item_type) = get_list_item(data_type).map(|item| item.data_type()) else {
        // The digits are kept as they are written.
        return Ok(if is_number && data_type.is_string() {
            format!("\"{json}\"")
        } else {
            json.into()
        });
    };
    let has_variable_length = !matches!(data_type, DataType::FixedSizeList(..));
    Ok(match json.as_bytes()[0] {
        b'[' if item_type.is_string() => {
            let items: Vec<&RawValue> = serde_json::from_str(json)?;
            let items = items.iter().map(|item| coerce_value(item.get(), item_type));
            format!("[{}]", items.process_results(|mut items| items.join(","))?)
        }
        b'"' if item_type.is_floating() && json[1..].starts_with(['[', '{']) => {
            let mut output = Vec::new();
            encode_cell(&serde_json::from_str::<String>(json)?, data_type, &mut output)?;
            String::from_utf8(output)?
        }
        b'"' if item_type.is_string() && has_variable_length => {
            let text: String = serde_json::from_str(json)?;
            ensure!(
                !text.trim().is_empty() && !text.contains(LIST_CHARACTERS),
                "the text '{text:.64}' may be one item or a whole list; write it as a JSON array"
            );
            format!("[{json}]")
        }
        _ if is_number
            && has_variable_length
            && (item_type.is_string() || item_type.is_numeric()) =>
        {
            format!("[{}]", coerce_value(json, item_type)?)
        }
        _ => json.into(),
    })
}
