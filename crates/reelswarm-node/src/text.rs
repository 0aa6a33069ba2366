//! The comparison and display of names, tags, sites and IDs.

use std::fmt::Display;

use unicode_normalization::UnicodeNormalization;

/// 48 bits: among 50,000 files, the probability that any two abbreviations are equal is 4 in a million.
const ABBREVIATED_ID_LENGTH: usize = 12;

/// Decodes UTF-8, or what a byte order mark names. Also returns whether any bytes were invalid.
pub fn decode_text(bytes: &[u8]) -> (String, bool) {
    let (text, _, has_errors) = encoding_rs::UTF_8.decode(bytes);
    (text.into_owned(), has_errors)
}

/// Maps strings that differ only in case or Unicode normalization to one string.
pub(crate) fn fold_text(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    // Both conversions are needed to unite ẞ, ß and ss, and the three forms of sigma.
    let uppercase = text.nfkd().flat_map(char::to_lowercase).flat_map(char::to_uppercase);
    uppercase.map(|character| character.to_ascii_lowercase()).collect()
}

/// Maps member names that differ only in case, Unicode normalization, spacing or invisible characters to one string.
pub fn fold_member_name(name: &str) -> String {
    let is_visible = |character: &char| character.is_whitespace() || !is_invisible_character(*character);
    let visible_name: String = name.chars().filter(is_visible).collect();
    fold_text(&visible_name).split_whitespace().collect::<Vec<_>>().join(" ")
}

/// Control characters, the blank Braille pattern, and Unicode's `Default_Ignorable_Code_Point`.
fn is_invisible_character(character: char) -> bool {
    character.is_control()
        || matches!(u32::from(character),
            0xad | 0x34f | 0x61c | 0x115f..=0x1160 | 0x17b4..=0x17b5 | 0x180b..=0x180f | 0x200b..=0x200f
            | 0x202a..=0x202e | 0x2060..=0x206f | 0x2800 | 0x3164 | 0xfe00..=0xfe0f | 0xfeff | 0xffa0
            | 0xfff0..=0xfff8 | 0x1bca0..=0x1bca3 | 0x1d173..=0x1d17a | 0xe0000..=0xe0fff)
}

/// Splits a list such as `cuts, dailies`. A comma is never part of a tag.
pub(crate) fn split_tags(list: &str) -> impl Iterator<Item = &str> {
    list.split(',').map(str::trim).filter(|tag| !tag.is_empty())
}

/// Selects the files that have any tag of a list, ignoring case and Unicode normalization.
pub(crate) struct TagFilter(Vec<String>);

impl TagFilter {
    pub fn new(list: &str) -> Self {
        Self(split_tags(list).map(fold_text).collect())
    }

    /// Also splits `tags`, because release 0.1.0 stored a list as one tag.
    pub fn is_match(&self, tags: &[impl AsRef<str>]) -> bool {
        tags.iter().flat_map(|list| split_tags(list.as_ref())).any(|tag| self.0.contains(&fold_text(tag)))
    }
}

/// Whether `character` could move the cursor, change colors, or reorder a line and so disguise an extension.
pub fn is_unsafe_character(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

pub fn abbreviate_id(id: impl Display) -> String {
    id.to_string().chars().take(ABBREVIATED_ID_LENGTH).collect()
}

/// Bounds a text that another device has sent.
pub(crate) fn truncate_peer_text(text: &mut String) {
    const MAX_LENGTH: usize = 300;
    text.truncate(text.floor_char_boundary(MAX_LENGTH));
}

/// Joins the first few of `names`, of which there are `name_count`, and counts the others.
pub(crate) fn join_names(names: impl IntoIterator<Item = String>, name_count: usize) -> String {
    const MAX_NAMED_COUNT: usize = 10;
    let text = Vec::from_iter(names.into_iter().take(MAX_NAMED_COUNT)).join(", ");
    match name_count.saturating_sub(MAX_NAMED_COUNT) {
        0 => text,
        omitted_count => format!("{text} and {omitted_count} more"),
    }
}
