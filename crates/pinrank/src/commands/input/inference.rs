//! Infers the types of JSON and CSV columns from all their values. A type is chosen only if it
//! holds every value; Arrow's own inference rounds integers and turns mixed types into text.

use std::fmt;

use anyhow::{Context, Result, bail, ensure};
use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::datatypes::{DataType, Field, Fields, TimeUnit};
use itertools::Itertools;
use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::ambiguity::Ambiguities;
use super::json_types::is_float_representable;
use super::spelling::{is_formatted_number, normalize_time};

/// Stops the inference early for objects whose keys are data.
const MAX_FIELD_COUNT: usize = 1024;
const MAX_DEPTH: usize = 16;

/// The members of a JSON object, with repeated keys and with the original digits of numbers.
pub(super) struct Members<'a>(pub Vec<(String, &'a RawValue)>);

impl<'a> Deserialize<'a> for Members<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Members(Vec::new()))
    }
}

impl<'a> Visitor<'a> for Members<'a> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(member) = map.next_entry()? {
            self.0.push(member);
        }
        if let Some(key) = self.0.iter().map(|(key, _)| key).duplicates().next() {
            return Err(serde::de::Error::custom(format!("key '{key:.64}' is repeated")));
        }
        Ok(self)
    }
}

/// A property of a value. Each value has one of the first five, which are its JSON type.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Boolean,
    Number,
    String,
    List,
    Object,
    Fraction,
    Negative,
    BeyondInt64,
    BeyondUInt64,
    BeyondDecimal,
    BeyondFloat,
    Date,
    LocalTime,
    ZonedTime,
    Nanoseconds,
    /// A date that is not in ISO 8601 format, such as 01/02/2024.
    OtherDate,
    /// Digits with a leading zero, such as 007. They show that the column holds codes.
    Code,
    /// A number in a CSV cell that is not in JSON's notation, such as 1,5 or $5.
    FormattedNumber,
    NotTemporal,
}

const JSON_TYPES: [Kind; 5] = [Kind::Boolean, Kind::Number, Kind::String, Kind::List, Kind::Object];

/// What is known about the values of a column, or of a whole row.
#[derive(Clone, Default)]
pub struct ValueStatistics {
    /// The number of values of each [`Kind`], and the first of them.
    kinds: [(u64, String); Kind::NotTemporal as usize + 1],
    items: Option<Box<Self>>,
    members: Vec<(String, Self)>,
    /// Whether the values are untyped text, so that a string column holds any mixture of them.
    is_untyped: bool,
    /// The number of JSON rows that have the column as a key.
    pub(super) key_count: u64,
    pub(super) ambiguities: Ambiguities,
}

impl ValueStatistics {
    pub fn list_members(&self) -> impl Iterator<Item = (&str, &Self)> {
        self.members.iter().map(|(name, member)| (name.as_str(), member))
    }

    /// Returns a key that only some of a file's `row_count` JSON rows have.
    pub fn find_sparse_member(&self, row_count: u64) -> Option<&str> {
        let mut members = self.list_members();
        members.find(|(_, member)| (1..row_count).contains(&member.key_count)).map(|(name, _)| name)
    }

    pub fn has_values(&self) -> bool {
        self.kinds.iter().any(|(count, _)| *count > 0)
    }

    pub fn add_member(&mut self, name: &str) -> Result<&mut Self> {
        let index =
            self.members.iter().position(|(existing, _)| existing == name).unwrap_or_else(|| {
                self.members.push((name.to_owned(), Self::default()));
                self.members.len() - 1
            });
        ensure!(
            index < MAX_FIELD_COUNT,
            "there are more than {MAX_FIELD_COUNT} distinct keys or columns"
        );
        Ok(&mut self.members[index].1)
    }

    pub(super) fn add_json(&mut self, text: &str, depth: usize) -> Result<()> {
        self.add_unchecked_json(text, depth)?;
        self.find_json_type().map(drop)
    }

    /// Does not check that the value has the same JSON type as earlier ones.
    fn add_unchecked_json(&mut self, text: &str, depth: usize) -> Result<()> {
        ensure!(depth < MAX_DEPTH, "the value is nested more than {MAX_DEPTH} levels deep");
        match text.as_bytes()[0] {
            b'n' => {}
            b't' | b'f' => self.add_kind(Kind::Boolean, text),
            b'"' => self.add_string(&serde_json::from_str::<String>(text)?),
            b'[' => {
                let items = self.items.get_or_insert_default();
                for item in serde_json::from_str::<Vec<&RawValue>>(text)? {
                    items.add_unchecked_json(item.get(), depth + 1)?;
                }
                items.find_json_type()?;
                self.add_kind(Kind::List, text);
            }
            b'{' => {
                for (name, value) in serde_json::from_str::<Members>(text)?.0 {
                    self.add_member(&name)?
                        .add_json(value.get(), depth + 1)
                        .with_context(|| format!("'{name}'"))?;
                }
                self.add_kind(Kind::Object, text);
            }
            _ => self.add_number(text),
        }
        Ok(())
    }

    /// Adds a CSV cell or a partition value. A number with leading zeros, such as 007, is a string.
    pub fn add_untyped(&mut self, cell: &str) {
        self.is_untyped = true;
        let text = cell.trim();
        let is_any_of = |words: &[&str]| words.iter().any(|word| text.eq_ignore_ascii_case(word));
        if cell.is_empty() {
            return;
        }
        if is_any_of(&["true", "false"]) {
            return self.add_kind(Kind::Boolean, text);
        }
        if is_any_of(&["nan", "inf", "-inf"]) {
            return self.add_number(text);
        }
        let is_json = text.starts_with(|first| matches!(first, '0'..='9' | '-' | '['))
            && serde_json::from_str::<&RawValue>(text).is_ok();
        if !is_json || self.add_json(text, 0).is_err() {
            self.add_string(cell);
        }
    }

    fn add_number(&mut self, text: &str) {
        self.add_kind(Kind::Number, text);
        if !is_float_representable(text, &DataType::Float64) {
            self.add_kind(Kind::BeyondFloat, text);
        }
        let digits = text.trim_start_matches('-');
        if !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return self.add_kind(Kind::Fraction, text);
        }
        for (kind, is_present) in [
            (Kind::Negative, digits.len() < text.len()),
            (Kind::BeyondInt64, text.parse::<i64>().is_err()),
            (Kind::BeyondUInt64, digits.parse::<u64>().is_err()),
            (Kind::BeyondDecimal, digits.len() > 38),
        ] {
            if is_present {
                self.add_kind(kind, text);
            }
        }
    }

    fn add_string(&mut self, text: &str) {
        self.add_kind(Kind::String, text);
        let trimmed = if self.is_untyped { text.trim() } else { text };
        let kind = classify_time(trimmed);
        if trimmed.starts_with('0') && trimmed.bytes().all(|byte| byte.is_ascii_digit()) {
            self.add_kind(Kind::Code, text);
        } else if self.is_untyped && is_formatted_number(trimmed) {
            self.add_kind(Kind::FormattedNumber, text);
        }
        self.add_kind(kind, text);
        if matches!(kind, Kind::LocalTime | Kind::ZonedTime)
            && let Some((_, fraction)) = text.split_once('.')
            && fraction.bytes().take_while(u8::is_ascii_digit).skip(6).any(|digit| digit != b'0')
        {
            self.add_kind(Kind::Nanoseconds, text);
        }
    }

    fn add_kind(&mut self, kind: Kind, text: &str) {
        let (count, example) = &mut self.kinds[kind as usize];
        if *count == 0 {
            *example = format!("{text:.64}");
        }
        *count += 1;
    }

    fn find_example(&self, kind: Kind) -> Option<&str> {
        let (count, example) = &self.kinds[kind as usize];
        (*count > 0).then_some(example)
    }

    pub fn merge(&mut self, other: &Self) -> Result<()> {
        for (own, (count, example)) in self.kinds.iter_mut().zip(&other.kinds) {
            if own.0 == 0 {
                own.1.clone_from(example);
            }
            own.0 += count;
        }
        self.is_untyped |= other.is_untyped;
        self.key_count += other.key_count;
        self.ambiguities.merge(&other.ambiguities);
        if let Some(items) = &other.items {
            self.items.get_or_insert_default().merge(items)?;
        }
        other.members.iter().try_for_each(|(name, member)| self.add_member(name)?.merge(member))
    }

    fn find_json_type(&self) -> Result<Option<Kind>> {
        let mut kinds =
            JSON_TYPES.into_iter().filter_map(|kind| Some((kind, self.find_example(kind)?)));
        match (kinds.next(), kinds.next()) {
            (Some(_), Some(_)) if self.is_untyped => Ok(Some(Kind::String)),
            (Some((_, first)), Some((_, second))) => {
                bail!("the values '{first}' and '{second}' have different types")
            }
            (first, _) => Ok(first.map(|(kind, _)| kind)),
        }
    }

    /// Values that were always null are typed as text.
    pub fn infer_type(&self) -> Result<DataType> {
        Ok(match self.find_json_type()? {
            Some(Kind::Boolean) => DataType::Boolean,
            Some(Kind::Number) => self.infer_number_type()?,
            Some(Kind::List) => {
                DataType::new_list(self.items.clone().unwrap_or_default().infer_type()?, true)
            }
            Some(Kind::Object) => {
                let fields = self.list_members().map(|(name, member)| {
                    Ok(Field::new(
                        name,
                        member.infer_type().with_context(|| format!("'{name}'"))?,
                        true,
                    ))
                });
                DataType::Struct(fields.collect::<Result<Fields>>()?)
            }
            _ => self.infer_string_type()?,
        })
    }

    fn infer_number_type(&self) -> Result<DataType> {
        let has_kind = |kind| self.find_example(kind).is_some();
        let (data_type, misfit) = if has_kind(Kind::Fraction) {
            (DataType::Float64, self.find_example(Kind::BeyondFloat))
        } else if !has_kind(Kind::BeyondInt64) {
            (DataType::Int64, None)
        } else if !has_kind(Kind::Negative) && !has_kind(Kind::BeyondUInt64) {
            (DataType::UInt64, None)
        } else {
            (DataType::Decimal128(38, 0), self.find_example(Kind::BeyondDecimal))
        };
        match misfit {
            Some(number) => {
                bail!("its numbers need the type {data_type}, which cannot hold {number}")
            }
            None => Ok(data_type),
        }
    }

    /// A filter would compare numbers and times that are stored as text by their characters. So a
    /// column that consists mostly of those must have their type, or be declared as text.
    fn infer_string_type(&self) -> Result<DataType> {
        let count_values =
            |kinds: &[Kind]| kinds.iter().map(|&kind| self.kinds[kind as usize].0).sum::<u64>();
        if 2 * count_values(&[Kind::Number, Kind::FormattedNumber]) > count_values(&JSON_TYPES)
            && count_values(&[Kind::Code]) == 0
            && let Some(text) = [Kind::String, Kind::Boolean, Kind::List]
                .into_iter()
                .find_map(|kind| self.find_example(kind))
        {
            bail!(
                "most of its values are numbers, but '{text}' is not a number such as -1234.5; \
                 remove units and thousands separators, and pass --decimal-comma if 1,5 means 1.5"
            );
        }
        let time_count =
            count_values(&[Kind::Date, Kind::LocalTime, Kind::ZonedTime, Kind::OtherDate]);
        if time_count == 0 || 2 * time_count < count_values(&JSON_TYPES) {
            return Ok(DataType::Utf8);
        }
        let other_kinds =
            [Kind::OtherDate, Kind::NotTemporal, Kind::Number, Kind::Boolean, Kind::List];
        if let Some(text) = other_kinds.into_iter().find_map(|kind| self.find_example(kind)) {
            bail!(
                "it holds dates or times, but '{text}' is not in ISO 8601 format, such as 2024-01-31T12:00:00Z"
            );
        }
        let unit = self
            .find_example(Kind::Nanoseconds)
            .map_or(TimeUnit::Microsecond, |_| TimeUnit::Nanosecond);
        Ok(match (self.find_example(Kind::ZonedTime), self.find_example(Kind::LocalTime)) {
            (Some(zoned), Some(local)) => {
                bail!("'{zoned}' has a time zone, but '{local}' has none")
            }
            (Some(_), None) => DataType::Timestamp(unit, Some("UTC".into())),
            (None, Some(_)) => DataType::Timestamp(unit, None),
            (None, None) => DataType::Date32,
        })
    }
}

fn classify_time(text: &str) -> Kind {
    let (date, time) = text.split_once([' ', 'T', 't']).unwrap_or((text, ""));
    let count_digits =
        |part: &str| if part.bytes().all(|byte| byte.is_ascii_digit()) { part.len() } else { 0 };
    let lengths = date.split(['-', '/', '.', ':']).map(count_digits).collect_tuple();
    let is_date = matches!(lengths, Some((4, 1 | 2, 1 | 2) | (1 | 2, 1 | 2, 4)))
        || matches!(lengths, Some((1 | 2, 1 | 2, 2))) && date.contains('/');
    if !is_date
        || !(time.is_empty()
            || time.starts_with(|first: char| first.is_ascii_digit()) && time.contains(':'))
    {
        return if is_date_with_month_name(text) { Kind::OtherDate } else { Kind::NotTemporal };
    }
    if !text.is_ascii() || string_to_datetime(&chrono::Utc, &normalize_time(text)).is_err() {
        return Kind::OtherDate;
    }
    match time {
        "" => Kind::Date,
        _ if time.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b':' | b'.')) => Kind::LocalTime,
        _ => Kind::ZonedTime,
    }
}

/// Recognizes dates such as 31 Jan 2024 and January 31, 2024 12:00.
fn is_date_with_month_name(text: &str) -> bool {
    let words =
        text.split([' ', ',', '-', '.', '/']).filter(|word| !word.is_empty()).take(4).collect_vec();
    let [first, second, year, rest @ ..] = &words[..] else { return false };
    let is_day_and_month = |day: &str, month: &str| {
        day.parse::<u8>().is_ok() && month.parse::<chrono::Month>().is_ok()
    };
    year.parse::<u16>().is_ok()
        && rest.iter().all(|time| time.contains(':'))
        && (is_day_and_month(first, second) || is_day_and_month(second, first))
}
