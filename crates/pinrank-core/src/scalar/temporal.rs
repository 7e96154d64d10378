//! Dates and times as ISO 8601 text, over the whole range of every column type.
//!
//! `chrono` covers about 262,000 years, and a timestamp in seconds a million times as many. The
//! calendar repeats every 400 years, so a distant date is shifted by whole cycles.

use arrow::array::timezone::Tz;
use arrow::compute::kernels::cast_utils::{string_to_datetime, string_to_time_nanoseconds};
use arrow::datatypes::DataType;
use chrono::{DateTime, Datelike, Offset, SecondsFormat, Timelike, Utc};

use super::{DAY_NANOSECONDS, KeyPosition, SECOND_NANOSECONDS};
use crate::{Error, Result};

const HOUR_NANOSECONDS: i128 = 3600 * SECOND_NANOSECONDS;
const CYCLE_YEARS: i128 = 400;
const CYCLE_NANOSECONDS: i128 = 146_097 * DAY_NANOSECONDS;

/// Returns whether `zone`, a name or an offset, has the offset 0 at all times.
pub fn is_utc_zone(zone: &str) -> bool {
    match zone.strip_prefix(['+', '-']) {
        Some(offset) => offset.bytes().all(|byte| matches!(byte, b'0' | b':')),
        None => ["UTC", "GMT", "UCT", "Universal", "Zulu", "Z"]
            .contains(&zone.trim_start_matches("Etc/")),
    }
}

/// Returns the zone of a timestamp type, unless it is UTC. For such a type, a time without an
/// offset has two readings: in UTC and in that zone.
pub(crate) fn get_local_zone(data_type: &DataType) -> Option<&str> {
    let DataType::Timestamp(_, zone) = data_type else { return None };
    zone.as_deref().filter(|zone| !is_utc_zone(zone))
}

/// Fails if `text` is a date or a timestamp without an offset, and `data_type` has a local zone.
pub(crate) fn check_offset(text: &str, data_type: &DataType) -> Result<()> {
    let Some(zone) = get_local_zone(data_type) else { return Ok(()) };
    let (date, time) = text.split_once([' ', 'T', 't']).unwrap_or((text, "00:00:00"));
    let has_offset = !time.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b':' | b'.'));
    if has_offset || locate_instant(text).is_none() {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "'{text:.64}' has no offset, but its column has the time zone {zone}: write \
         '{date}T{time:.32} {zone}' for that zone, or '{date}T{time:.32}Z' for UTC"
    )))
}

/// Locates a date or a timestamp among the nanoseconds since the Unix epoch.
pub(super) fn locate_instant(text: &str) -> Option<KeyPosition> {
    if !text.is_ascii() {
        return None;
    }
    let (mut cycle_count, mut shifted_text) = (0, text.to_owned());
    if text.starts_with(['+', '-']) {
        let (year, rest) = text.split_at(1 + text[1..].find('-').filter(|&length| length >= 4)?);
        let year =
            i128::from(year.parse::<i64>().ok().filter(|year| year.unsigned_abs() < 1 << 48)?);
        cycle_count = year.div_euclid(CYCLE_YEARS);
        shifted_text = format!("{:04}{rest}", year.rem_euclid(CYCLE_YEARS));
    }
    let time = string_to_datetime(&Utc, &shifted_text).ok()?;
    // Arrow accepts an offset with up to 99 minutes.
    if let [.., b'+' | b'-', _, _, b':', b'6'..=b'9', _]
    | [.., b'+' | b'-', _, b'0'..=b'9', b'6'..=b'9', _] = text.as_bytes()
    {
        return None;
    }
    // Arrow chooses an offset for a local time that a named zone repeats or skips.
    if let Some(colon_index) = shifted_text.rfind(':')
        && let Some(length) = shifted_text[colon_index..].find(char::is_alphabetic)
        && let (local_text, name) = shifted_text.split_at(colon_index + length)
        && let Ok(zone) = name.parse::<Tz>()
    {
        let local_time = string_to_datetime(&Utc, local_text.trim_end()).ok()?.naive_utc();
        local_time.and_local_timezone(zone).single()?;
    }
    let start = i128::from(time.timestamp()) * SECOND_NANOSECONDS + cycle_count * CYCLE_NANOSECONDS;
    Some(add_fraction(start, time.nanosecond().into(), text))
}

/// Locates a time of day among the nanoseconds since midnight.
pub(super) fn locate_time_of_day(text: &str) -> Option<KeyPosition> {
    let nanoseconds = i128::from(string_to_time_nanoseconds(text).ok()?);
    let is_leap_second = text.split(':').nth(2).is_some_and(|seconds| seconds.starts_with("60"));
    let start =
        (nanoseconds / SECOND_NANOSECONDS - i128::from(is_leap_second)) * SECOND_NANOSECONDS;
    Some(add_fraction(start, nanoseconds - start, text))
}

/// No key is in a leap second, or has the digits after the ninth, which Arrow's parsers drop.
fn add_fraction(second_start: i128, nanoseconds: i128, text: &str) -> KeyPosition {
    let digits = text.split_once('.').unwrap_or_default().1.bytes().take_while(u8::is_ascii_digit);
    KeyPosition {
        floor: second_start + nanoseconds.min(SECOND_NANOSECONDS - 1),
        is_exact: nanoseconds < SECOND_NANOSECONDS && digits.skip(9).all(|digit| digit == b'0'),
    }
}

/// Formats the instant `nanoseconds` after the Unix epoch. It is in UTC if `zone` has no offset in
/// whole minutes for it, because ISO 8601 has no others.
pub(crate) fn format_instant(nanoseconds: i128, has_time: bool, zone: Option<Tz>) -> String {
    let create_time = |nanoseconds: i128| {
        let seconds = nanoseconds.div_euclid(SECOND_NANOSECONDS).try_into().ok()?;
        DateTime::from_timestamp(seconds, nanoseconds.rem_euclid(SECOND_NANOSECONDS) as u32)
    };
    if let Some((time, zone)) = create_time(nanoseconds).zip(zone)
        && (1..9999).contains(&time.year())
        && let local_time = time.with_timezone(&zone)
        && local_time.offset().fix().local_minus_utc() % 60 == 0
    {
        return local_time.to_rfc3339_opts(SecondsFormat::AutoSi, true);
    }
    let time = create_time(nanoseconds.rem_euclid(CYCLE_NANOSECONDS))
        .expect("chrono covers the 400 years after the epoch");
    let year = i128::from(time.year()) + nanoseconds.div_euclid(CYCLE_NANOSECONDS) * CYCLE_YEARS;
    let year =
        if (0..=9999).contains(&year) { format!("{year:04}") } else { format!("{year:+05}") };
    let date = format!("{year}-{:02}-{:02}", time.month(), time.day());
    if !has_time {
        return date;
    }
    format!("{date}T{}{}", time.time(), if zone.is_some() { "Z" } else { "" })
}

/// Formats the time `nanoseconds` after midnight. A time outside the day keeps its sign and hours.
pub(crate) fn format_time_of_day(nanoseconds: i128) -> String {
    let sign = if nanoseconds < 0 { "-" } else { "" };
    let time = DateTime::from_timestamp_nanos((nanoseconds.abs() % HOUR_NANOSECONDS) as i64).time();
    format!("{sign}{:02}{}", nanoseconds.abs() / HOUR_NANOSECONDS, &time.to_string()[2..])
}
