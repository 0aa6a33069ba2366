//! The patterns of subscriptions, watches and `fetch --include`.

use std::fmt;

use glob::{Pattern, PatternError};
use reelswarm_log::MAX_FILE_NAME_BYTES;
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use crate::text::fold_text;

/// A glob pattern for a whole name or relative path, which ignores case and Unicode normalization.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct NamePattern {
    text: String,
    /// Ignores the white space around `text`.
    name_matcher: Box<Matcher>,
    item_matcher: Box<Matcher>,
}

impl NamePattern {
    /// A name with brackets also matches itself.
    pub(crate) fn is_match(&self, name: &str) -> bool {
        name == self.text.trim() || self.name_matcher.is_match(name)
    }

    /// As [`Self::is_match`], for the relative `path` of an item. After a leading slash, the pattern is an exact path.
    pub(crate) fn is_item_match(&self, path: &str, is_directory: bool) -> bool {
        if let Some(exact_path) = self.text.strip_prefix('/') {
            return path == exact_path;
        }
        let is_match = |path: &str| path == self.text || self.item_matcher.is_match(path);
        let names_directory = is_directory && self.text.trim_end_matches('*').ends_with('/');
        is_match(path) || (names_directory && is_match(&format!("{path}/")))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Matcher {
    /// For a result of [`fold_characters`].
    character_pattern: Pattern,
    /// For a result of [`fold_name`], which changes lengths. `None` if the pattern counts characters.
    folded_pattern: Option<Pattern>,
}

impl Matcher {
    fn new(text: &str) -> Result<Self, PatternError> {
        let pattern = Pattern::new(&fold_characters(text))?;
        // Folding turns full-width punctuation into wildcards, which must stay literal.
        let literals = Vec::from_iter(text.split('*').map(|literal| Pattern::escape(&fold_name(literal))));
        Ok(Self {
            character_pattern: Pattern::new(&exclude_separators(pattern.as_str()))?,
            folded_pattern: Pattern::new(&literals.join("*")).ok().filter(|_| !text.contains(['?', '['])),
        })
    }

    fn is_match(&self, name: &str) -> bool {
        self.character_pattern.matches(&fold_characters(name))
            || self.folded_pattern.as_ref().is_some_and(|pattern| pattern.matches(&fold_name(name)))
    }
}

fn fold_name(name: &str) -> String {
    fold_text(name).nfc().collect()
}

/// Composes accents and maps each character to one of a single case, so that `?` matches one letter.
fn fold_characters(name: &str) -> String {
    fn get_only_character(mut characters: impl Iterator<Item = char>) -> Option<char> {
        characters.next().filter(|_| characters.next().is_none())
    }
    let uppercase = name.nfc().map(|character| get_only_character(character.to_uppercase()).unwrap_or(character));
    uppercase.map(|character| get_only_character(character.to_lowercase()).unwrap_or(character)).collect()
}

/// Rewrites each `?` and negated class of the valid `pattern` so that it does not match a slash.
fn exclude_separators(mut pattern: &str) -> String {
    let mut result = String::new();
    while let Some(index) = pattern.find(['?', '[']) {
        result += &pattern[..index];
        pattern = &pattern[index..];
        // The first member of a class may be a bracket.
        let mut members = pattern.char_indices().skip(if pattern.starts_with("[!") { 3 } else { 2 });
        let class_end = members.find(|(_, member)| *member == ']').filter(|_| pattern.starts_with('['));
        let token;
        (token, pattern) = pattern.split_at(class_end.map_or(1, |(index, _)| index + 1));
        let (start, end) = token.split_at(token.len() - if token.ends_with("-]") { 2 } else { 1 });
        match token {
            "?" => result += "[!/]",
            _ if token.starts_with("[!") => result.extend([start, "/", end]),
            _ => result += token,
        }
    }
    result + pattern
}

impl TryFrom<String> for NamePattern {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        if text.trim().is_empty() || text.len() > MAX_FILE_NAME_BYTES {
            return Err(format!("pattern {text:?} must have 1 to {MAX_FILE_NAME_BYTES} bytes"));
        }
        let build_matcher = |pattern: &str| {
            Matcher::new(pattern)
                .or_else(
                    |error| if text.starts_with('/') { Matcher::new(&Pattern::escape(pattern)) } else { Err(error) },
                )
                .map(Box::new)
                .map_err(|error| format!("pattern {text:?} is invalid: {}; write one such as \"*.mov\"", error.msg))
        };
        Ok(Self { name_matcher: build_matcher(text.trim())?, item_matcher: build_matcher(&text)?, text })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pattern_selects_exactly_its_matches() {
        let cases: [(&str, &[&str], &[&str]); 10] = [
            ("Day 1 ", &["day 1 "], &["Day 1"]),
            ("day1?", &["day10", "DAY1\u{e9}", "day1e\u{301}"], &["day1"]),
            ("day1?*", &["day10/a"], &["day1/a"]),
            ("day1[!x-]*", &["day10"], &["day1x", "day1-", "day1/a"]),
            ("Stra?e.mov", &["Straße.mov", "STRAFE.MOV"], &["Strasse.mov"]),
            ("straße*", &["STRASSE.mov"], &["strafe"]),
            ("なに？.mov", &["なに？.mov"], &["なにか.mov"]),
            ("a[?][]]", &["A?]"], &["ab]"]),
            ("audio/", &["Audio"], &["audio2"]),
            ("/a[*.mov ", &["a[*.mov "], &["A[*.mov ", "a[b.mov ", "a[*.mov"]),
        ];
        for (text, matching_paths, other_paths) in cases {
            let pattern = NamePattern::try_from(text.to_owned()).unwrap();
            matching_paths.iter().for_each(|path| assert!(pattern.is_item_match(path, true), "{text} {path}"));
            other_paths.iter().for_each(|path| assert!(!pattern.is_item_match(path, true), "{text} {path}"));
        }
    }
}
