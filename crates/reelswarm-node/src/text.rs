//! The comparison and display of names, tags, sites and IDs.

use std::fmt::Display;

use unicode_normalization::UnicodeNormalization;

/// 48 bits: among 50,000 files, the probability that any two abbreviations are equal is 4 in a million.
const ABBREVIATED_ID_LENGTH: usize = 12;

/// Maps strings that differ only in case or Unicode normalization to one string.
pub(crate) fn fold_text(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    // Both conversions are needed to unite ẞ, ß and ss, and the three forms of sigma.
    let uppercase = text.nfkd().flat_map(char::to_lowercase).flat_map(char::to_uppercase);
    uppercase.map(|character| character.to_ascii_lowercase()).collect()
}

/// Whether `character` could move the cursor, change colors, or reorder a line and so disguise an extension.
pub fn is_unsafe_character(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

pub fn abbreviate_id(id: impl Display) -> String {
    id.to_string().chars().take(ABBREVIATED_ID_LENGTH).collect()
}
