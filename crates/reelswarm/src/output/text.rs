//! Formatting of single values for a terminal.

use std::borrow::Cow;
use std::fmt::Debug;
use std::time::{Duration, SystemTime};

use bytesize::ByteSize;
use indicatif::HumanDuration;
use reelswarm_node::catalog::SharerCount;
use reelswarm_node::text::is_unsafe_character;

/// The end of the year 9999, beyond which RFC 3339 has no representation.
const MAX_TIMESTAMP_SECONDS: u64 = 253_402_300_799;

/// Makes visible the characters that could move the cursor, change colors or reorder a line.
pub fn escape_text(text: &str) -> Cow<'_, str> {
    replace_unsafe_characters(text, |character| character.escape_default().to_string())
}

/// Escapes the same characters in compact JSON, which may contain C1 and bidirectional controls literally.
pub fn escape_json(json: &str) -> Cow<'_, str> {
    replace_unsafe_characters(json, |character| format!("\\u{:04x}", u32::from(character)))
}

fn replace_unsafe_characters(text: &str, escape_character: fn(char) -> String) -> Cow<'_, str> {
    // Without an early exit this loop is vectorized, which matters for the megabytes of a full listing.
    let is_printable_ascii = text.bytes().fold(true, |is_printable, byte| is_printable & matches!(byte, b' '..=b'~'));
    if is_printable_ascii || !text.contains(is_unsafe_character) {
        return text.into();
    }
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if is_unsafe_character(character) {
            escaped.push_str(&escape_character(character))
        } else {
            escaped.push(character)
        }
    }
    escaped.into()
}

pub fn format_size(size_bytes: u64) -> String {
    ByteSize(size_bytes).display().si().to_string()
}

/// Formats an enum variant whose name is one word.
pub fn format_variant(variant: impl Debug) -> String {
    format!("{variant:?}").to_lowercase()
}

pub fn format_count(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

pub fn format_duration(seconds: u64) -> String {
    HumanDuration(Duration::from_secs(seconds)).to_string()
}

/// Formats RFC 3339 in UTC.
pub fn format_timestamp(unix_seconds: u64) -> String {
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(unix_seconds.min(MAX_TIMESTAMP_SECONDS));
    humantime::format_rfc3339_seconds(time).to_string()
}

/// Returns a text such as `2 files of "ana", 1 file of "ben"`.
pub fn format_sharer_counts(counts: &[SharerCount]) -> String {
    let format_sharer =
        |count: &SharerCount| format!("{} of {:?}", format_count(count.file_count, "file"), count.member);
    Vec::from_iter(counts.iter().map(format_sharer)).join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAME: &str = "é\u{1b}[2J\n\u{9b}\u{202e}字";

    #[test]
    fn control_and_bidirectional_characters_are_escaped() {
        assert_eq!(escape_text(NAME), r"é\u{1b}[2J\n\u{9b}\u{202e}字");
    }

    #[test]
    fn escaped_json_decodes_to_the_same_text() {
        let json = escape_json(&serde_json::to_string(NAME).unwrap()).into_owned();
        assert!(!json.contains(is_unsafe_character));
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), NAME);
    }
}
