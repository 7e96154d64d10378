//! Arrow extension types. A write casts only their storage, which is not always the value.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, Int64Type};
use serde_json::Value;

use super::cast::ValueError;
use super::types::{get_decoded_type, get_list_item};

/// Fails if the storage of `source` would stand for other values in the column `target`.
pub(super) fn check_extension_type(
    source: &Field,
    target: Option<&Field>,
) -> Result<(), ValueError> {
    if let Some((name, parameters)) = get_extension_type(source) {
        let is_compatible = match target.and_then(get_extension_type) {
            Some((target_name, target_parameters)) if target_name == name => {
                parameters == target_parameters
            }
            _ => !is_pandas_type(name),
        };
        if !is_compatible {
            let reason = format!(
                "the column does not have the extension type {name:.64} {:.128}",
                parameters.to_string()
            );
            return Err(ValueError { row: None, reason });
        }
    }
    // A table keeps no extension type of a nested field.
    let children = match get_decoded_type(source.data_type()) {
        DataType::Struct(fields) => &fields[..],
        DataType::Map(entries, _) => std::slice::from_ref(entries),
        data_type => get_list_item(data_type).map(std::slice::from_ref).unwrap_or_default(),
    };
    children.iter().try_for_each(|child| check_extension_type(child, None))
}

/// Fails if `values`, which were plain integers or text, look like years, but `target` would store
/// them as ordinals of yearly periods. pandas writes no other period's text as an integer.
pub(crate) fn check_period_ordinals(target: &Field, values: &ArrayRef) -> Result<(), ValueError> {
    let (Some(("pandas.period", parameters)), Some(ordinals)) =
        (get_extension_type(target), values.as_primitive_opt::<Int64Type>())
    else {
        return Ok(());
    };
    let frequency = parameters["freq"].as_str().unwrap_or_default();
    if frequency.trim_start_matches(char::is_numeric).starts_with(['Y', 'A'])
        && let Some(row) = ordinals.iter().position(|value| matches!(value, Some(1000..=9999)))
    {
        let reason = format!(
            "{} may be a year, but a plain integer is a period's ordinal, which counts from 1970; \
             merge pandas periods, or subtract 1970",
            ordinals.value(row)
        );
        return Err(ValueError::at_row(row, reason));
    }
    Ok(())
}

/// Returns `field` with the pandas extension type of the values of `source`, if they have one.
pub fn copy_pandas_type(source: &Field, mut field: Field) -> Field {
    let source = get_value_field(source);
    if source.extension_type_name().is_some_and(is_pandas_type) {
        field.set_metadata(source.metadata().clone());
    }
    field
}

/// Returns the name and the parameters of the values' pandas extension type, if they have one.
pub fn get_pandas_type(field: &Field) -> Option<(String, Value)> {
    let (name, parameters) = get_extension_type(field)?;
    is_pandas_type(name).then(|| (name.to_owned(), parameters))
}

/// A period's storage counts periods since 1970, and an interval's omits which end is closed.
fn is_pandas_type(name: &str) -> bool {
    name.starts_with("pandas.")
}

/// Returns the field that has the values' extension type. That of a dictionary is its own.
fn get_value_field(field: &Field) -> &Field {
    match field.data_type() {
        DataType::RunEndEncoded(_, values) if field.extension_type_name().is_none() => {
            get_value_field(values)
        }
        _ => field,
    }
}

/// Parameters in JSON are parsed, because writers differ in their spacing.
fn get_extension_type(field: &Field) -> Option<(&str, Value)> {
    let field = get_value_field(field);
    let parameters = field.extension_type_metadata().unwrap_or_default();
    Some((field.extension_type_name()?, parameters.parse().unwrap_or_else(|_| parameters.into())))
}
