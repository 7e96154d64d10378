//! Literals, and their exact position among the values of a column type.
//!
//! Each value of a boolean, numeric or temporal type has an integer *key* with the same order.
//! A literal is located among the keys once, so comparing a row needs no cast and no rounding.

mod number;
mod temporal;

use std::cmp::Ordering;
use std::fmt;

use arrow::datatypes::{DataType, TimeUnit};

pub(crate) use self::number::{compute_float_key, locate_float, parse_decimal, round_to_float};
use self::number::{is_float_key, locate_among_floats, locate_decimal};
pub use self::temporal::is_utc_zone;
pub(crate) use self::temporal::{check_offset, format_instant, format_time_of_day, get_local_zone};
use self::temporal::{locate_instant, locate_time_of_day};
use crate::{Error, Result};

const SECOND_NANOSECONDS: i128 = 1_000_000_000;
const DAY_NANOSECONDS: i128 = 86_400 * SECOND_NANOSECONDS;
pub(crate) const DAY_MILLISECONDS: i64 = 86_400_000;

/// A constant in a predicate or an update.
#[derive(Clone, Debug)]
pub(crate) enum Literal {
    Null,
    Boolean(bool),
    /// A number in decimal notation.
    Number(String),
    Text(String),
    Bytes(Vec<u8>),
    /// The text of a `DATE`, `TIME` or `TIMESTAMP` literal.
    Temporal(String),
}

impl Literal {
    pub fn create_type_error(&self, data_type: &DataType) -> Error {
        Error::invalid_argument(format!("{self} is not a value of type {data_type}"))
    }
}

impl fmt::Display for Literal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => formatter.write_str("NULL"),
            Self::Boolean(value) => value.fmt(formatter),
            Self::Number(text) => write!(formatter, "{text:.64}"),
            Self::Text(text) => write!(formatter, "'{text:.64}'"),
            Self::Bytes(bytes) => write!(formatter, "X'{:.64}'", hex::encode(bytes)),
            Self::Temporal(text) => write!(formatter, "the date or time '{text:.64}'"),
        }
    }
}

/// The position of a literal among the keys of a type.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct KeyPosition {
    /// The largest key that is not above the literal. It saturates outside every type's range.
    pub floor: i128,
    /// Whether the literal equals `floor`.
    pub is_exact: bool,
}

impl KeyPosition {
    pub fn from_key(key: i128) -> Self {
        Self { floor: key, is_exact: true }
    }

    /// Returns whether the literal is a value of `data_type`, among whose keys it was located.
    pub fn is_value_of(self, data_type: &DataType) -> bool {
        use DataType::*;
        let bit_count = 8 * data_type.primitive_width().unwrap_or(1);
        self.is_exact
            && match data_type {
                Decimal32(precision, _) | Decimal64(precision, _) | Decimal128(precision, _) => {
                    self.floor.unsigned_abs() < 10_u128.pow((*precision).into())
                }
                Float16 | Float32 | Float64 => is_float_key(self.floor, data_type),
                Date64 if self.floor % i128::from(DAY_MILLISECONDS) != 0 => false,
                _ if data_type.is_unsigned_integer() => self.floor >> bit_count == 0,
                _ => matches!(self.floor >> (bit_count - 1), -1 | 0),
            }
    }

    /// Returns the order of `key` relative to the literal.
    pub fn compare_key(self, key: i128) -> Ordering {
        key.cmp(&self.floor).then(if self.is_exact { Ordering::Equal } else { Ordering::Less })
    }
}

/// What the keys of a type mean.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum KeyDomain {
    /// 0 is false and 1 is true.
    Boolean,
    /// The key is the value times 10^`scale`. Integers have scale 0.
    Decimal { scale: u32 },
    /// The key is [`compute_float_key`] of the value.
    Float,
    /// The key counts units since the Unix epoch.
    Instant { unit_nanoseconds: i128 },
    /// The key counts units since midnight.
    TimeOfDay { unit_nanoseconds: i128 },
    /// The key counts units, and so does a literal.
    Duration { unit_nanoseconds: i128 },
}

impl KeyDomain {
    /// Returns `None` if the values of `data_type` have no keys.
    pub fn from_type(data_type: &DataType) -> Option<Self> {
        use DataType::*;
        let count_nanoseconds = |unit: &TimeUnit| match unit {
            TimeUnit::Second => SECOND_NANOSECONDS,
            TimeUnit::Millisecond => 1_000_000,
            TimeUnit::Microsecond => 1_000,
            TimeUnit::Nanosecond => 1,
        };
        Some(match data_type {
            Boolean => Self::Boolean,
            Decimal32(_, scale) | Decimal64(_, scale) | Decimal128(_, scale) => {
                Self::Decimal { scale: u32::try_from(*scale).ok()? }
            }
            Float16 | Float32 | Float64 => Self::Float,
            Date32 => Self::Instant { unit_nanoseconds: DAY_NANOSECONDS },
            Date64 => Self::Instant { unit_nanoseconds: 1_000_000 },
            Timestamp(unit, _) => Self::Instant { unit_nanoseconds: count_nanoseconds(unit) },
            Time32(unit) | Time64(unit) => {
                Self::TimeOfDay { unit_nanoseconds: count_nanoseconds(unit) }
            }
            Duration(unit) => Self::Duration { unit_nanoseconds: count_nanoseconds(unit) },
            _ if data_type.is_integer() => Self::Decimal { scale: 0 },
            _ => return None,
        })
    }
}

/// Returns the scale of a decimal type.
pub(crate) fn get_decimal_scale(data_type: &DataType) -> Option<i8> {
    use DataType::*;
    match data_type {
        Decimal32(_, scale) | Decimal64(_, scale) | Decimal128(_, scale) | Decimal256(_, scale) => {
            Some(*scale)
        }
        _ => None,
    }
}

/// Returns the 16 bytes of a UUID in its hyphenated form.
pub(crate) fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    let has_uuid_groups = text.split('-').map(str::len).eq([8, 4, 4, 4, 12]);
    has_uuid_groups.then(|| hex::FromHex::from_hex(text.replace('-', "")).ok())?
}

/// Locates `literal` among the keys of `data_type`. Text is parsed as a value of that type.
pub(crate) fn locate_literal(literal: &Literal, data_type: &DataType) -> Result<KeyPosition> {
    use Literal::{Number, Temporal, Text};
    if let Temporal(text) | Text(text) = literal {
        check_offset(text, data_type)?;
    }
    let divide = |nanoseconds: KeyPosition, unit| KeyPosition {
        floor: nanoseconds.floor.div_euclid(unit),
        is_exact: nanoseconds.is_exact && nanoseconds.floor % unit == 0,
    };
    let position = KeyDomain::from_type(data_type).and_then(|domain| match (domain, literal) {
        (KeyDomain::Boolean, &Literal::Boolean(value)) => Some(KeyPosition::from_key(value.into())),
        (KeyDomain::Decimal { scale }, Number(text) | Text(text)) => locate_decimal(text, scale),
        (KeyDomain::Duration { .. }, Number(text) | Text(text)) => locate_decimal(text, 0),
        (KeyDomain::Float, Number(text) | Text(text)) => locate_among_floats(text, data_type),
        (KeyDomain::Instant { unit_nanoseconds }, Temporal(text) | Text(text)) => {
            Some(divide(locate_instant(text)?, unit_nanoseconds))
        }
        (KeyDomain::TimeOfDay { unit_nanoseconds }, Temporal(text) | Text(text)) => {
            Some(divide(locate_time_of_day(text)?, unit_nanoseconds))
        }
        _ => None,
    });
    position.ok_or_else(|| literal.create_type_error(data_type))
}
