//! Resolves what a user typed to one member, device or file.

use std::collections::BTreeMap;
use std::fmt::Display;

use reelswarm_log::MIN_ID_PREFIX_DIGITS;
use unicode_normalization::UnicodeNormalization;

use crate::error::{ErrorKind, NodeError};

/// Words the errors about one list of candidates.
pub(crate) struct CandidateKind {
    pub noun: &'static str,
    /// The subcommand that lists the candidates.
    pub list_command: &'static str,
    pub error_kind: ErrorKind,
}

/// Returns the names that `selector` can stand for, best first. A listing appends a slash to a directory, and a keyboard
/// composes the accents that macOS stores decomposed.
pub(super) fn list_spellings(selector: &str) -> Vec<String> {
    let name = selector.strip_suffix('/').unwrap_or(selector);
    let mut spellings = vec![selector.to_owned(), name.to_owned(), name.nfc().collect(), name.nfd().collect()];
    spellings.dedup();
    spellings
}

/// A lower rank is a better match: the `spellings` in order, and then the ID `prefix`.
fn rank_candidate(id: impl Display, name: Option<&str>, prefix: &str, spellings: &[String]) -> Option<usize> {
    let has_prefix = || prefix.len() >= MIN_ID_PREFIX_DIGITS && id.to_string().starts_with(prefix);
    let name_rank = spellings.iter().position(|spelling| name == Some(spelling));
    name_rank.or_else(|| has_prefix().then_some(spellings.len()))
}

/// Whether [`select_candidate`] considers the candidate with `id` and `name`.
pub(crate) fn is_candidate(id: impl Display, name: &str, selector: &str) -> bool {
    rank_candidate(id, Some(name), &selector.to_ascii_lowercase(), &list_spellings(selector)).is_some()
}

/// Returns the only candidate with the best spelling of `selector`, or else the only one whose ID starts with it.
pub(crate) fn select_candidate<'a, Id: Copy + Display>(
    candidates: impl IntoIterator<Item = (Id, Option<&'a str>)>,
    selector: &str,
    kind: &CandidateKind,
) -> Result<Id, NodeError> {
    let (prefix, spellings) = (selector.to_ascii_lowercase(), list_spellings(selector));
    let mut ids_by_rank = BTreeMap::<usize, Vec<Id>>::new();
    for (id, name) in candidates {
        if let Some(rank) = rank_candidate(id, name, &prefix, &spellings) {
            ids_by_rank.entry(rank).or_default().push(id);
        }
    }
    let CandidateKind { noun, list_command, error_kind } = kind;
    let problem = match &ids_by_rank.into_values().next().unwrap_or_default()[..] {
        [id] => return Ok(*id),
        [] => format!("no {noun} matches {selector:?}"),
        ids => format!("{} {noun}s match {selector:?}", ids.len()),
    };
    let fix =
        format!("`reelswarm {list_command}` shows the IDs, of which at least {MIN_ID_PREFIX_DIGITS} digits are needed");
    Err(NodeError::new(*error_kind, format!("{problem}; {fix}")).into_refusal())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_take_precedence_and_short_or_ambiguous_prefixes_are_refused() {
        let kind = CandidateKind { noun: "member", list_command: "members", error_kind: ErrorKind::Other };
        let candidates = [("ed000011aa", Some("ana")), ("ed000011bb", Some("ana")), ("12345678", Some("ed000011aa"))];
        let select = |selector| select_candidate(candidates, selector, &kind).map_err(|error| error.message);
        assert_eq!(select("ed000011aa"), Ok("12345678"));
        assert_eq!(select("ED000011B"), Ok("ed000011bb"));
        assert!(select("123").unwrap_err().starts_with("no member matches"));
        assert!(select("ana").unwrap_err().starts_with("2 members match"));
        assert!(select("ed000011").unwrap_err().starts_with("2 members match"));
    }

    #[test]
    fn final_slash_and_normalization_are_ignored_unless_a_name_matches_exactly() {
        let kind = CandidateKind { noun: "file", list_command: "voided", error_kind: ErrorKind::Other };
        let candidates = [(1, Some("A001")), (2, Some("e\u{301}")), (3, Some("a\u{301}")), (4, Some("\u{e1}"))];
        let select = |selector| select_candidate(candidates, selector, &kind).unwrap();
        assert_eq!(["A001/", "\u{e9}", "a\u{301}", "\u{e1}"].map(select), [1, 2, 3, 4]);
    }
}
