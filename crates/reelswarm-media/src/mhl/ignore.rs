//! The ignore patterns of ASC MHL, which have gitignore syntax. Backslash escapes are not supported.

use glob::{MatchOptions, Pattern};

use super::HISTORY_DIRECTORY_NAME;

/// Matching backtracks, so its cost is exponential in the wildcard count. A pattern with more is invalid.
const MAX_WILDCARD_COUNT: usize = 3;

pub(super) struct IgnoreRules(Vec<Rule>);

struct Rule {
    pattern: Pattern,
    is_negated: bool,
    is_directory_only: bool,
}

impl IgnoreRules {
    /// An invalid pattern matches nothing. The history directory is always ignored.
    pub fn new(patterns: &[String]) -> Self {
        Self(patterns.iter().map(String::as_str).chain([HISTORY_DIRECTORY_NAME]).filter_map(parse_rule).collect())
    }

    pub fn is_ignored(&self, file_path: &str) -> bool {
        let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
        let directories = file_path.match_indices('/').map(|(index, _)| (&file_path[..index], true));
        directories.chain([(file_path, false)]).any(|(path, is_directory)| {
            let mut rules = self.0.iter().filter(|rule| is_directory || !rule.is_directory_only);
            rules.rfind(|rule| rule.pattern.matches_with(path, options)).is_some_and(|rule| !rule.is_negated)
        })
    }
}

fn parse_rule(text: &str) -> Option<Rule> {
    let body = text.strip_prefix('!').unwrap_or(text).trim_end_matches('/');
    if body.replace("**", "*").matches('*').count() > MAX_WILDCARD_COUNT {
        return None;
    }
    // A pattern without a slash matches at any depth.
    let glob = if body.contains('/') { body.trim_start_matches('/').to_owned() } else { format!("**/{body}") };
    Some(Rule {
        pattern: Pattern::new(&glob).ok()?,
        is_negated: text.starts_with('!'),
        is_directory_only: text.ends_with('/'),
    })
}
