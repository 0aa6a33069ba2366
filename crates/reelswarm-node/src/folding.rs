//! The comparison of names, tags and sites.

use unicode_normalization::UnicodeNormalization;

/// Maps strings that differ only in case or Unicode normalization to one string.
pub(crate) fn fold_text(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    // Both conversions are needed to unite ẞ, ß and ss, and the three forms of sigma.
    let uppercase = text.nfkd().flat_map(char::to_lowercase).flat_map(char::to_uppercase);
    uppercase.map(|character| character.to_ascii_lowercase()).collect()
}
