//! Lossless casts between types that have no children.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal256Array, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal256Type, DecimalType, Float64Type, Int64Type, i256};
use arrow::error::ArrowError;

use super::cast::ValueError;
use super::types::is_binary;
use crate::format_values;
use crate::scalar::{
    DAY_MILLISECONDS, KeyDomain, get_decimal_scale, get_local_zone, parse_decimal,
};

/// Numbers are never parsed from text or printed as text: that is usually a misplaced column.
pub(super) fn is_same_family(source: &DataType, target: &DataType) -> bool {
    use DataType::*;
    // This is the type of UUIDs. Their bytes are not text, even if they happen to be valid UTF-8.
    if matches!((source, target), (FixedSizeBinary(16), Utf8 | LargeUtf8 | Utf8View)) {
        return false;
    }
    let families: [fn(&DataType) -> bool; 5] = [
        DataType::is_numeric,
        |data_type| matches!(data_type, Utf8 | LargeUtf8 | Utf8View) || is_binary(data_type),
        |data_type| matches!(data_type, Timestamp(..) | Date32 | Date64),
        |data_type| matches!(data_type, Time32(_) | Time64(_)),
        |data_type| matches!(data_type, Duration(_)),
    ];
    families.iter().any(|is_member| is_member(source) && is_member(target))
}

/// A cast is lossless if the opposite cast restores every value.
pub(super) fn cast_scalars(array: &ArrayRef, target: &DataType) -> Result<ArrayRef, ValueError> {
    let source = array.data_type();
    let create_error = |row, reason: &str| {
        let texts = format_values(&array.slice(row, 1)).unwrap_or_default();
        let value = texts.into_iter().flatten().next().unwrap_or_default();
        ValueError::at_row(row, format!("{source} value {value:.80} {reason}"))
    };
    if let Some(row) = find_excess_digits(array)? {
        return Err(create_error(row, "has more digits than its type"));
    }
    if source == target {
        return Ok(array.clone());
    }
    if let Some(zone) = get_local_zone(target)
        && !matches!(source, DataType::Timestamp(_, Some(_)))
        && let Some(row) = (0..array.len()).find(|&row| array.is_valid(row))
    {
        let reason = format!(
            "has no time zone, but its column has {zone}: convert it to a timestamp in that zone or in UTC"
        );
        return Err(create_error(row, &reason));
    }
    let converted = convert_scalars(array, target)?;
    // Blobs are too large to compare, and `LargeBinary` holds any bytes.
    if *target == DataType::LargeBinary {
        return Ok(converted);
    }
    let restored = convert_scalars(&converted, source)?;
    let changed_row = if &restored != array {
        let row = (0..array.len()).find(|&row| *restored.slice(row, 1) != *array.slice(row, 1));
        row.or(Some(0))
    } else {
        find_rounded_integer(array, &converted)?
    };
    if let Some(row) = changed_row {
        return Err(create_error(row, &format!("cannot be stored as {target} without loss")));
    }
    if source.is_floating()
        && !target.is_floating()
        && let Some(row) = find_ambiguous_float(array)?
    {
        let reason = format!("may be a rounded integer, so it is not stored as {target}");
        return Err(create_error(row, &reason));
    }
    Ok(converted)
}

/// Returns the first decimal that exceeds its type's precision. Parquet would truncate it.
fn find_excess_digits(array: &ArrayRef) -> Result<Option<usize>, ArrowError> {
    use DataType::*;
    let (&Decimal32(precision, scale)
    | &Decimal64(precision, scale)
    | &Decimal128(precision, scale)
    | &Decimal256(precision, scale)) = array.data_type()
    else {
        return Ok(None);
    };
    let values = cast(array, &Decimal256(Decimal256Type::MAX_PRECISION, scale))?;
    let is_excessive = |value: i256| !Decimal256Type::is_valid_decimal_precision(value, precision);
    Ok(values
        .as_primitive::<Decimal256Type>()
        .iter()
        .position(|value| value.is_some_and(is_excessive)))
}

/// Returns the first of `decimals` that is an integer and differs from its value in `floats`. The
/// opposite cast cannot show that, because it takes a float for its shortest text.
fn find_rounded_integer(
    decimals: &ArrayRef,
    floats: &ArrayRef,
) -> Result<Option<usize>, ArrowError> {
    let scale = get_decimal_scale(decimals.data_type());
    let Some(scale) = scale.filter(|_| floats.data_type().is_floating()) else { return Ok(None) };
    let decimals = cast(decimals, &DataType::Decimal256(Decimal256Type::MAX_PRECISION, scale))?;
    let floats = cast(floats, &DataType::Float64)?;
    let mut pairs =
        decimals.as_primitive::<Decimal256Type>().iter().zip(floats.as_primitive::<Float64Type>());
    Ok(pairs.position(|(decimal, float)| {
        float.is_some_and(|float| {
            float.fract() == 0.0 && parse_decimal(&format!("{float:.0}"), scale) != decimal
        })
    }))
}

/// Returns the first float that several integers round to. pandas, for one, converts an integer
/// column with a missing value to floats.
fn find_ambiguous_float(array: &ArrayRef) -> Result<Option<usize>, ArrowError> {
    let mantissa_bit_count = match array.data_type() {
        DataType::Float16 => 11,
        DataType::Float32 => f32::MANTISSA_DIGITS,
        _ => f64::MANTISSA_DIGITS,
    };
    let is_ambiguous = |value: f64| value.abs() >= (1_u64 << mantissa_bit_count) as f64;
    let values = cast(array, &DataType::Float64)?;
    Ok(values
        .as_primitive::<Float64Type>()
        .iter()
        .position(|value| value.is_some_and(is_ambiguous)))
}

/// Casts `array`. A value that does not fit is rounded or becomes null.
fn convert_scalars(array: &ArrayRef, target: &DataType) -> Result<ArrayRef, ArrowError> {
    let source = array.data_type();
    let intermediate = match (source, target) {
        _ if source.is_temporal() => return convert_temporal_unit(array, target),
        // Arrow scales in floating point, which invents digits. A float means its shortest text.
        _ if source.is_floating()
            && let Some(scale) = get_decimal_scale(target) =>
        {
            let texts = cast(array, &DataType::Utf8)?;
            let values = texts.as_string::<i32>().iter().map(|text| {
                parse_decimal(text?, scale)
                    .filter(|&value| Decimal256Type::is_valid_decimal_precision(value, 76))
            });
            Arc::new(Decimal256Array::from_iter(values).with_precision_and_scale(76, scale)?)
        }
        _ if target.is_floating() && get_decimal_scale(source).is_some() => {
            cast(array, &DataType::Utf8)?
        }
        (DataType::FixedSizeBinary(_), _) | (_, DataType::FixedSizeBinary(_)) => {
            cast(array, &DataType::LargeBinary)?
        }
        _ => array.clone(),
    };
    cast(&intermediate, target)
}

/// Rescales the physical integers. Arrow's casts overflow, and read a value without a time zone
/// as local time in the target's zone.
fn convert_temporal_unit(array: &ArrayRef, target: &DataType) -> Result<ArrayRef, ArrowError> {
    use KeyDomain::*;
    let get_unit = |data_type| match KeyDomain::from_type(data_type) {
        Some(
            Instant { unit_nanoseconds }
            | TimeOfDay { unit_nanoseconds }
            | Duration { unit_nanoseconds },
        ) => Ok(unit_nanoseconds),
        _ => Err(ArrowError::CastError(format!("{data_type} is not a temporal type"))),
    };
    let (source_unit, target_unit) = (get_unit(array.data_type())?, get_unit(target)?);
    let keys = cast(array, &DataType::Int64)?;
    let keys: Int64Array = keys.as_primitive::<Int64Type>().unary_opt(|key| {
        let key = i64::try_from(i128::from(key) * source_unit / target_unit).ok()?;
        (target != &DataType::Date64 || key % DAY_MILLISECONDS == 0).then_some(key)
    });
    convert_temporal_keys(&keys, target)
}

/// Returns the values of `data_type` whose physical integers are `keys`, or null where none is.
pub(crate) fn convert_temporal_keys(
    keys: &Int64Array,
    data_type: &DataType,
) -> Result<ArrayRef, ArrowError> {
    if data_type.primitive_width() == Some(4) {
        return cast(&cast(keys, &DataType::Int32)?, data_type);
    }
    cast(keys, data_type)
}
