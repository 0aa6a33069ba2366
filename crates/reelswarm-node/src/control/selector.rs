//! Resolves what a user typed to one member, device or file.

use std::fmt::Display;

use crate::error::{ErrorKind, NodeError};

/// Words the errors about one list of candidates.
pub(super) struct CandidateKind {
    pub noun: &'static str,
    /// The subcommand that lists the candidates.
    pub list_command: &'static str,
    pub error_kind: ErrorKind,
}

/// A shorter prefix could be a mistyped name such as "ed" or "abe", and select another candidate by its ID.
const MIN_PREFIX_LENGTH: usize = 6;

/// Returns the only candidate that is named `selector`, or if none is, the only one whose ID starts with it.
pub(super) fn select_candidate<'a, Id: Copy + Display>(
    candidates: impl IntoIterator<Item = (Id, Option<&'a str>)>,
    selector: &str,
    kind: &CandidateKind,
) -> Result<Id, NodeError> {
    let prefix = selector.to_ascii_lowercase();
    let (mut named_ids, mut prefixed_ids) = (Vec::new(), Vec::new());
    for (id, name) in candidates {
        if name == Some(selector) {
            named_ids.push(id);
        } else if prefix.len() >= MIN_PREFIX_LENGTH && id.to_string().starts_with(&prefix) {
            prefixed_ids.push(id);
        }
    }
    let CandidateKind { noun, list_command, error_kind } = kind;
    let problem = match if named_ids.is_empty() { &prefixed_ids[..] } else { &named_ids[..] } {
        [id] => return Ok(*id),
        [] => format!("no {noun} matches {selector:?}"),
        ids => format!("{} {noun}s match {selector:?}", ids.len()),
    };
    let fix =
        format!("`reelswarm {list_command}` shows the IDs, of which at least {MIN_PREFIX_LENGTH} digits are needed");
    Err(NodeError::new(*error_kind, format!("{problem}; {fix}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_take_precedence_and_short_or_ambiguous_prefixes_are_refused() {
        let kind = CandidateKind { noun: "member", list_command: "members", error_kind: ErrorKind::Other };
        let candidates = [("ed0011aa", Some("ana")), ("ed0011bb", Some("ana")), ("12345678", Some("ed0011aa"))];
        let select = |selector| select_candidate(candidates, selector, &kind).map_err(|error| error.message);
        assert_eq!(select("ed0011aa"), Ok("12345678"));
        assert_eq!(select("ED0011B"), Ok("ed0011bb"));
        assert!(select("123").unwrap_err().starts_with("no member matches"));
        assert!(select("ana").unwrap_err().starts_with("2 members match"));
        assert!(select("ed0011").unwrap_err().starts_with("2 members match"));
    }
}
