//! Sizes, rates and durations as people write them.

use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Deserializer};

const UNLIMITED: &str = "unlimited";

/// A lower rate is almost certainly a wrong unit, and could not move the smallest piece before its request times out.
const MIN_BYTES_PER_SECOND: u64 = 1000;

/// Words in units, and their symbols. A word precedes any word that it starts with.
const UNIT_WORDS: [(&str, &str); 8] = [
    ("kilo", "k"),
    ("mega", "M"),
    ("giga", "G"),
    ("tera", "T"),
    ("peta", "P"),
    ("bytes", "B"),
    ("byte", "B"),
    (" per ", "/"),
];

/// Parses a size such as `500GB` or `1.5 TiB` into bytes.
pub fn parse_size(text: &str) -> Result<u64, String> {
    parse_byte_count(&normalize_quantity(text)?).ok_or_else(|| {
        format!(
            "{text:?} is not a size: expected a number without commas and a unit, such as \"500 GB\" or \"1.5 TiB\""
        )
    })
}

/// Parses a rate such as `200 Mbit/s`, `1 Gbps` or `25 MB/s` into bytes per second.
pub fn parse_rate(text: &str) -> Result<u64, String> {
    match parse_bytes_per_second(&normalize_quantity(text)?) {
        Some(rate) if rate >= MIN_BYTES_PER_SECOND => Ok(rate),
        Some(_) => Err(format!("rate {text:?} is below the minimum of 1 kB/s; write \"{UNLIMITED}\" for no limit")),
        None => Err(format!(
            "{text:?} is not a rate: expected a number without commas and a unit that is clearly bits or bytes, \
             such as \"200 Mbit/s\" or \"25 MB/s\""
        )),
    }
}

/// Parses a duration such as `90s`, `1h 30m` or `7 days`.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let mut normalized_text = normalize_whitespace(text);
    // `humantime` reads a lone `M` as months, which people also write for minutes.
    if normalized_text.split(|character: char| !character.is_alphabetic()).any(|unit| unit == "M") {
        return Err(format!("the unit M in {text:?} is ambiguous: write \"min\" or \"months\""));
    }
    // `humantime` would join the two numbers.
    if normalized_text.as_bytes().windows(3).any(|bytes| matches!(bytes, [b'0'..=b'9', b' ', b'0'..=b'9'])) {
        return Err(format!("{text:?} is not a duration: it has two numbers without a unit between them"));
    }
    normalized_text.make_ascii_lowercase();
    humantime::parse_duration(&normalized_text).map_err(|_| {
        format!("{text:?} is not a duration: expected a number and a unit, such as \"90s\", \"12 hours\" or \"7 days\"")
    })
}

/// Replaces runs of whitespace, including the no-break spaces of pasted text, with one space.
pub(crate) fn normalize_whitespace(text: &str) -> String {
    text.split_whitespace().collect::<Vec<_>>().join(" ")
}

/// Refuses a number such as `1.500`, which is 1500 in many countries.
pub fn check_decimal_point(text: &str) -> Result<(), String> {
    if let Some((integer, remainder)) = normalize_whitespace(text).split_once('.')
        && matches!(integer.parse::<u16>(), Ok(1..=999))
        && remainder.find(|character: char| !character.is_ascii_digit()) == Some(3)
    {
        let (fraction, unit) = remainder.split_at(3);
        return Err(format!(
            "{text:?} is ambiguous: write \"{integer}{remainder}\" or \"{integer}.{fraction}0{unit}\""
        ));
    }
    Ok(())
}

/// Abbreviates the unit.
fn normalize_quantity(text: &str) -> Result<String, String> {
    check_decimal_point(text)?;
    let mut quantity = normalize_whitespace(text).replace(" /", "/").replace("/ ", "/");
    for (word, symbol) in UNIT_WORDS {
        if let Some(index) = quantity.to_ascii_lowercase().find(word) {
            quantity.replace_range(index..index + word.len(), symbol);
        }
    }
    Ok(quantity)
}

/// Requires a unit: `quota = 500` more likely means gigabytes than bytes.
fn parse_byte_count(text: &str) -> Option<u64> {
    let byte_count = text.parse::<ByteSize>().ok()?.as_u64();
    // The parser saturates on overflow.
    (text.ends_with(char::is_alphabetic) && byte_count != u64::MAX).then_some(byte_count)
}

fn parse_bytes_per_second(text: &str) -> Option<u64> {
    let (amount, period) = split_suffix(text, &["/s", "/sec", "/second", "ps"])?;
    if let Some((scaled_number, _)) = split_suffix(amount, &["bit", "bits"]) {
        return Some(parse_byte_count(&format!("{scaled_number}B"))? / 8);
    }
    let (scaled_number, unit) = split_suffix(amount, &["b"])?;
    let count = parse_byte_count(amount)?;
    match (unit, period) {
        // In `MBPS` and `mb/s` the letter case, which distinguishes bits from bytes, carries no information.
        ("B", "PS") => None,
        ("B", _) => Some(count),
        (_, "ps") => Some(count / 8),
        _ => scaled_number.contains(char::is_uppercase).then_some(count / 8),
    }
}

/// Splits off the first of `suffixes` that ends `text`, ignoring case.
fn split_suffix<'a>(text: &'a str, suffixes: &[&str]) -> Option<(&'a str, &'a str)> {
    suffixes.iter().find_map(|suffix| {
        let (head, tail) = text.split_at_checked(text.len().checked_sub(suffix.len())?)?;
        tail.eq_ignore_ascii_case(suffix).then_some((head, tail))
    })
}

pub(crate) fn parse_limit(text: &str, parse: fn(&str) -> Result<u64, String>) -> Result<Option<u64>, String> {
    if text.eq_ignore_ascii_case(UNLIMITED) { Ok(None) } else { parse(text).map(Some) }
}

pub(crate) fn deserialize_size_limit<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    deserialize_text(deserializer, |text| parse_limit(text, parse_size))
}

pub(crate) fn deserialize_rate_limit<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    deserialize_text(deserializer, |text| parse_limit(text, parse_rate))
}

/// Keeps every deadline that is computed from a configured duration far from overflow.
const MAX_DURATION: Duration = Duration::from_hours(100 * 366 * 24);

fn parse_bounded_duration(text: &str, min_duration: Duration) -> Result<Duration, String> {
    check_decimal_point(text)?;
    let duration = parse_duration(text)?;
    if !(min_duration..=MAX_DURATION).contains(&duration) {
        return Err(format!("duration {text:?} must be between {} s and 100 years", min_duration.as_secs()));
    }
    Ok(duration)
}

pub(crate) fn deserialize_duration<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    deserialize_text(deserializer, |text| parse_bounded_duration(text, Duration::ZERO))
}

/// A duration that paces recurring work, which zero would turn into a busy loop.
pub(crate) fn deserialize_interval<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    deserialize_text(deserializer, |text| parse_bounded_duration(text, Duration::from_secs(1)))
}

/// Deserializes a string through `parse`, inside the deserializer, so that an error carries the value's line.
pub(crate) fn deserialize_text<'de, D: Deserializer<'de>, T>(
    deserializer: D,
    parse: impl FnOnce(&str) -> Result<T, String>,
) -> Result<T, D::Error> {
    let text = match toml::Value::deserialize(deserializer)? {
        toml::Value::String(text) => text,
        // A number reaches `parse` as text, whose error then asks for the unit.
        number @ (toml::Value::Integer(_) | toml::Value::Float(_)) => number.to_string(),
        other => return Err(serde::de::Error::custom(format!("expected a quoted string, found {other}"))),
    };
    parse(text.trim()).map_err(serde::de::Error::custom)
}
