//! Resolves the `sharer` of a subscription to a member ID, once. A name can later belong to another person.

use std::collections::BTreeMap;

use reelswarm_log::{Log, MIN_ID_PREFIX_DIGITS, MemberId};

use super::rules::Label;
use crate::error::NodeError;
use crate::text::abbreviate_id;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum MemberScope {
    Current,
    /// For a rule of release 0.1.0, which stored only the name and may be older than a removal.
    CurrentAndRemoved,
}

/// Returns the only member whose name is `selector` in any case, or else whose ID starts with it.
pub(crate) fn resolve_sharer(log: &Log, selector: &Label, scope: MemberScope) -> Result<MemberId, NodeError> {
    let (text, mut members_by_rank) = (selector.to_string(), BTreeMap::<usize, BTreeMap<MemberId, bool>>::new());
    let devices = log.iter_member_names().filter_map(|(device_id, _)| log.get_device(device_id));
    for device in devices.filter(|device| device.is_current || scope == MemberScope::CurrentAndRemoved) {
        let has_prefix =
            text.len() >= MIN_ID_PREFIX_DIGITS && device.member_id.to_string().starts_with(&text.to_ascii_lowercase());
        let matches = [selector.is_match(device.member_name), has_prefix];
        if let Some(rank) = matches.iter().position(|is_match| *is_match) {
            *members_by_rank.entry(rank).or_default().entry(device.member_id).or_default() |= device.is_current;
        }
    }
    match &Vec::from_iter(members_by_rank.into_values().next().unwrap_or_default())[..] {
        [(member_id, _)] => Ok(*member_id),
        [] => Err(NodeError::other(format!("no member is named {text:?}; `reelswarm members` shows the names"))),
        members => {
            let descriptions = members.iter().map(|(member_id, is_current)| {
                format!("{} ({})", abbreviate_id(member_id), if *is_current { "current" } else { "removed" })
            });
            Err(NodeError::other(format!(
                "{} members match {text:?}; subscribe with one of these IDs as the sharer: {}",
                members.len(),
                Vec::from_iter(descriptions).join(", ")
            )))
        }
    }
}
