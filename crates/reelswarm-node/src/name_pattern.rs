//! The patterns of subscriptions, watches and `fetch --include`.

use std::fmt;

use reelswarm_log::MAX_FILE_NAME_BYTES;
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use crate::text::fold_text;

/// A glob pattern for a whole name or relative path, which ignores case and Unicode normalization.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct NamePattern {
    text: String,
    folded_pattern: glob::Pattern,
}

impl NamePattern {
    /// A name with brackets also matches itself.
    pub(crate) fn is_match(&self, name: &str) -> bool {
        name == self.text || self.folded_pattern.matches(&fold_name(name))
    }
}

/// Composes accents again, so that `?` matches one accented letter.
fn fold_name(name: &str) -> String {
    fold_text(name).nfc().collect()
}

impl TryFrom<String> for NamePattern {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        if !(1..=MAX_FILE_NAME_BYTES).contains(&text.trim().len()) {
            return Err(format!("pattern {text:?} must have 1 to {MAX_FILE_NAME_BYTES} bytes"));
        }
        match glob::Pattern::new(&fold_name(text.trim())) {
            Ok(folded_pattern) => Ok(Self { text: text.trim().to_owned(), folded_pattern }),
            Err(error) => Err(format!("pattern {text:?} is invalid: {}; write one such as \"*.mov\"", error.msg)),
        }
    }
}

impl From<NamePattern> for String {
    fn from(pattern: NamePattern) -> Self {
        pattern.text
    }
}

impl fmt::Display for NamePattern {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.text)
    }
}
