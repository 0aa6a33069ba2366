//! Resolves what a user typed to one member, device or file.

use std::fmt::Display;

use reelswarm_log::{MIN_ID_PREFIX_DIGITS, are_names_equivalent};

use crate::error::{ErrorKind, NodeError};

/// Words the errors about one list of candidates.
pub(crate) struct CandidateKind {
    pub noun: &'static str,
    /// The subcommand that lists the candidates.
    pub list_command: &'static str,
    pub error_kind: ErrorKind,
}

pub(crate) fn has_id_prefix(id: impl Display, selector: &str) -> bool {
    selector.len() >= MIN_ID_PREFIX_DIGITS && id.to_string().starts_with(&selector.to_ascii_lowercase())
}

/// Whether [`select_candidate`] considers the candidate with `id` and `name`.
pub(crate) fn is_candidate(id: impl Display, name: &str, selector: &str) -> bool {
    are_names_equivalent(name, selector) || has_id_prefix(id, selector)
}

/// Returns the candidate whose full ID is `selector`, or else the only one that has it as its name or ID prefix.
pub(crate) fn select_candidate<'a, Id: Copy + Display>(
    candidates: impl IntoIterator<Item = (Id, Option<&'a str>)>,
    selector: &str,
    kind: &CandidateKind,
) -> Result<Id, NodeError> {
    let is_match = |&(id, name): &(Id, Option<&str>)| match name {
        Some(name) => is_candidate(id, name, selector),
        None => has_id_prefix(id, selector),
    };
    let ids = Vec::from_iter(candidates.into_iter().filter(is_match).map(|(id, _)| id));
    if let Some(id) = ids.iter().find(|id| id.to_string().eq_ignore_ascii_case(selector)) {
        return Ok(*id);
    }
    let CandidateKind { noun, list_command, error_kind } = kind;
    let problem = match &ids[..] {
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
    fn only_a_full_id_takes_precedence_and_short_or_ambiguous_prefixes_are_refused() {
        let kind = CandidateKind { noun: "member", list_command: "members", error_kind: ErrorKind::Other };
        let candidates = [("ed000011aa", Some("ana")), ("ed000011bb", Some("ana")), ("12345678", Some("ed000011aa"))];
        let select = |selector| select_candidate(candidates, selector, &kind).map_err(|error| error.message);
        assert_eq!(select("ed000011aa"), Ok("ed000011aa"));
        assert_eq!(select("ED000011B"), Ok("ed000011bb"));
        assert!(select("123").unwrap_err().starts_with("no member matches"));
        assert!(select("ana").unwrap_err().starts_with("2 members match"));
        assert!(select("ed000011").unwrap_err().starts_with("2 members match"));
    }

    #[test]
    fn final_slash_and_normalization_are_ignored() {
        let kind = CandidateKind { noun: "file", list_command: "voided", error_kind: ErrorKind::Other };
        let candidates = [(1, Some("A001")), (2, Some("e\u{301}")), (3, Some("a\u{301}")), (4, Some("\u{e1}"))];
        let select = |selector| select_candidate(candidates, selector, &kind).ok();
        assert_eq!(["A001/", "\u{e9}", "a\u{301}", "\u{e1}"].map(select), [Some(1), Some(2), None, None]);
    }
}
