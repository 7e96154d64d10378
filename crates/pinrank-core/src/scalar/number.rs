//! Exact conversions between decimal text, scaled integers and floats.

use std::iter::repeat_n;

use arrow::datatypes::{ArrowPrimitiveType, DataType, Float16Type, i256};

use super::KeyPosition;

/// Returns a key in SQL's order of floats: the zeros are equal, and NaN is above everything else.
pub(crate) fn compute_float_key(value: f64) -> i64 {
    if value.is_nan() {
        return i64::MAX;
    }
    let magnitude = value.abs().to_bits() as i64;
    if value < 0.0 { -magnitude } else { magnitude }
}

/// Returns whether the float type `data_type` has a value with this `key`.
pub(super) fn is_float_key(key: i128, data_type: &DataType) -> bool {
    let magnitude = f64::from_bits(key.unsigned_abs() as u64);
    magnitude.is_nan() || narrow_float(magnitude, data_type) == magnitude
}

/// Locates the number `text` times 10^`scale` among the integers.
pub(super) fn locate_decimal(text: &str, scale: u32) -> Option<KeyPosition> {
    let (magnitude, is_exact) = truncate_magnitude(text, scale.into())?;
    let magnitude = magnitude.and_then(i256::to_i128).unwrap_or(i128::MAX);
    let floor = if text.starts_with('-') { -magnitude - i128::from(!is_exact) } else { magnitude };
    Some(KeyPosition { floor, is_exact })
}

/// Returns the number `text` times 10^`scale`, if that is an integer.
pub(crate) fn parse_decimal(text: &str, scale: i8) -> Option<i256> {
    let (magnitude, is_exact) = truncate_magnitude(text, scale.into())?;
    let magnitude = magnitude.filter(|_| is_exact)?;
    Some(if text.starts_with('-') { -magnitude } else { magnitude })
}

/// Returns the integer part of |`text`| times 10^`scale` unless it overflows, and whether the
/// fraction is zero.
fn truncate_magnitude(text: &str, scale: i64) -> Option<(Option<i256>, bool)> {
    let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
    let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [integer.as_bytes(), fraction.as_bytes()].concat();
    if digits.is_empty() || !digits.iter().all(u8::is_ascii_digit) {
        return None;
    }

    let point_index = integer.len() as i64 + i64::from(exponent.parse::<i32>().ok()?) + scale;
    let (integer, fraction) = digits.split_at(point_index.clamp(0, digits.len() as i64) as usize);
    // 77 zeros make any other number than zero overflow.
    let appended_zeros = repeat_n(&b'0', (point_index - digits.len() as i64).clamp(0, 77) as usize);
    let magnitude = integer.iter().chain(appended_zeros).try_fold(i256::ZERO, |value, digit| {
        value.checked_mul(i256::from_i128(10))?.checked_add(i256::from_i128((digit - b'0').into()))
    });
    Some((magnitude, fraction.iter().all(|&digit| digit == b'0')))
}

/// Locates `value` times 10^`scale` among the integers.
pub(crate) fn locate_float(value: f64, scale: u32) -> KeyPosition {
    let multiplier = 10_i128.pow(scale);
    if value.is_nan() {
        return KeyPosition::from_key(i128::MAX);
    }
    if value == value.trunc() {
        return KeyPosition::from_key((value as i128).saturating_mul(multiplier));
    }
    // `value` is mantissa / 2^shift, and the product has at most 180 bits. So any larger shift
    // has the same result, which covers subnormal values too.
    let bits = value.abs().to_bits();
    let mantissa = i128::from(bits & ((1 << 52) - 1) | 1 << 52) * value.signum() as i128;
    let shift = (1075 - (bits >> 52)).min(200) as u8;
    let product = i256::from_i128(mantissa) * i256::from_i128(multiplier);
    let floor = product >> shift;
    let saturated = if value < 0.0 { i128::MIN } else { i128::MAX };
    KeyPosition { floor: floor.to_i128().unwrap_or(saturated), is_exact: floor << shift == product }
}

/// Rounds the number `text` to a `float64` and then to `data_type`, as a client's own cast does.
pub(crate) fn round_to_float(text: &str, data_type: &DataType) -> Option<f64> {
    Some(narrow_float(text.parse().ok()?, data_type))
}

fn narrow_float(value: f64, data_type: &DataType) -> f64 {
    match data_type {
        DataType::Float16 => <Float16Type as ArrowPrimitiveType>::Native::from_f64(value).into(),
        DataType::Float32 => (value as f32).into(),
        _ => value,
    }
}

/// An integer is located exactly. Any other number stands for the nearest value of `data_type`,
/// so that `0.1` equals a stored 0.1.
pub(super) fn locate_among_floats(text: &str, data_type: &DataType) -> Option<KeyPosition> {
    if let Ok(integer) = text.parse::<i128>() {
        let nearest = integer as f64;
        let order = integer.cmp(&(nearest as i128));
        let floor = i128::from(compute_float_key(nearest)) - i128::from(order.is_lt());
        return Some(KeyPosition { floor, is_exact: order.is_eq() });
    }
    let nearest = round_to_float(text, data_type)?;
    let key = i128::from(compute_float_key(nearest));
    let has_overflowed = nearest.is_infinite() && text.bytes().any(|byte| byte.is_ascii_digit());
    Some(KeyPosition {
        floor: key - i128::from(has_overflowed && nearest > 0.0),
        is_exact: !has_overflowed,
    })
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn decimal_text_is_located_exactly() {
        for (text, scale, floor, is_exact) in [
            ("1.25", 2, 125, true),
            ("1.255", 2, 125, false),
            ("-1.255", 2, -126, false),
            ("-.5e1", 0, -5, true),
            ("-1e-999", 0, -1, false),
            ("0e999999999", 0, 0, true),
            ("1e999999999", 0, i128::MAX, true),
        ] {
            assert_eq!(
                locate_decimal(text, scale),
                Some(KeyPosition { floor, is_exact }),
                "{text}"
            );
        }
        for text in ["", ".", "-", "1e", "1.2.3", "0x10", "--1"] {
            assert_eq!(locate_decimal(text, 0), None, "{text}");
        }
    }

    #[test]
    fn floats_are_located_like_their_decimal_expansions() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let value = random.random_range(-1.0..1.0) * 2_f64.powi(random.random_range(-250..60));
            let scale = random.random_range(0..20);
            assert_eq!(
                Some(locate_float(value, scale)),
                locate_decimal(&format!("{value:.400}"), scale),
                "{value:e}"
            );
        }
    }
}
