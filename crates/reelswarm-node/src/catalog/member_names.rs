//! Resolves and compares member names. Two names are the same if [`fold_member_name`] maps them to one string.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use reelswarm_crypto::DeviceId;
use reelswarm_log::{AuthorError, Log, MIN_ID_PREFIX_DIGITS, MemberId};

use super::Catalog;
use crate::error::{ErrorKind, NodeError};
use crate::text::{abbreviate_id, fold_member_name};

impl Catalog {
    /// Returns the current member with the name or ID prefix `selector`.
    pub fn resolve_member(&self, selector: &str) -> Result<MemberId, NodeError> {
        self.resolve_candidate(selector, Log::is_current)
    }

    /// As [`Self::resolve_member`], but former members count too.
    pub fn resolve_any_member(&self, selector: &str) -> Result<MemberId, NodeError> {
        self.resolve_candidate(selector, |_, _| true)
    }

    /// Returns the member that has left with the name or ID prefix `selector`, also if a current member has taken its name.
    pub fn resolve_former_member(&self, selector: &str) -> Result<MemberId, NodeError> {
        let has_left = |log: &Log, id| log.get_member_id(id).is_some_and(|member_id| log.has_member_left(member_id));
        let member_id = match self.replica.read_log(|log| select_member(log, selector, |id| has_left(log, id)))? {
            Some(member_id) => member_id,
            None => self.resolve_any_member(selector)?,
        };
        Ok(self.replica.read_log(|log| log.require_former_member(member_id)).map(|()| member_id)?)
    }

    fn resolve_candidate(
        &self,
        selector: &str,
        is_candidate: fn(&Log, DeviceId) -> bool,
    ) -> Result<MemberId, NodeError> {
        self.replica.read_log(|log| {
            select_member(log, selector, |device_id| is_candidate(log, device_id))?.ok_or_else(|| {
                NodeError::refusal(format!(
                    "no member matches {selector:?}; `reelswarm members` shows the names and IDs"
                ))
            })
        })
    }

    /// Returns all devices of the member with the name or ID prefix `selector`, or none if no member matches.
    /// A former member matches while it has a listed file.
    pub fn list_sharer_devices(&self, selector: &str) -> Result<HashSet<DeviceId>, NodeError> {
        self.replica.read_log(|log| {
            let member_id = select_member(log, selector, |device_id| {
                log.is_current(device_id)
                    || log
                        .list_device_files(device_id)
                        .into_iter()
                        .any(|file_id| log.get_file_state(file_id).is_listed())
            })?;
            let device_ids = log.iter_member_names().map(|(device_id, _)| device_id);
            Ok(device_ids.filter(|&device_id| log.get_member_id(device_id) == member_id).collect())
        })
    }
}

/// Returns the member that has a device passing `is_candidate`, and the name or else the ID prefix `selector`.
/// Fails if several members match, even if one has the exact spelling of `selector`.
pub(crate) fn select_member(
    log: &Log,
    selector: &str,
    is_candidate: impl Fn(DeviceId) -> bool,
) -> Result<Option<MemberId>, NodeError> {
    let mut device_ids: Vec<_> = iter_named_devices(log, selector).filter(|&id| is_candidate(id)).collect();
    if device_ids.is_empty() && selector.len() >= MIN_ID_PREFIX_DIGITS {
        let prefix = selector.to_ascii_lowercase();
        let has_prefix = |id| log.get_member_id(id).is_some_and(|member_id| member_id.to_string().starts_with(&prefix));
        device_ids.extend(log.iter_member_names().map(|(id, _)| id).filter(|&id| has_prefix(id) && is_candidate(id)));
    }
    let mut is_current_by_member = BTreeMap::<MemberId, bool>::new();
    for device in device_ids.into_iter().filter_map(|device_id| log.get_device(device_id)) {
        *is_current_by_member.entry(device.member_id).or_default() |= device.is_current;
    }
    if is_current_by_member.len() <= 1 {
        return Ok(is_current_by_member.into_keys().next());
    }
    let describe_member = |(member_id, is_current): (MemberId, bool)| {
        let name = log.get_member_name(member_id).unwrap_or_default();
        format!("{} ({name:?}{})", abbreviate_id(member_id), if is_current { "" } else { ", removed" })
    };
    let descriptions: Vec<_> = is_current_by_member.into_iter().map(describe_member).collect();
    Err(NodeError::refusal(format!(
        "{} members match {selector:?}; use one of their IDs: {}",
        descriptions.len(),
        descriptions.join(", ")
    )))
}

/// Fails unless a new member may take `name`.
pub(crate) fn check_new_name(log: &Log, name: &str) -> Result<(), NodeError> {
    if fold_member_name(name).is_empty() {
        return Err(NodeError::new(ErrorKind::Usage, format!("the member name {name:?} has no visible character")));
    }
    let mut devices = iter_named_devices(log, name).filter_map(|device_id| log.get_device(device_id));
    // A rejection makes a suspended member current again.
    match devices.find(|device| device.is_current || log.is_suspended(device.device_id)) {
        Some(device) if !device.is_current => Err(NodeError::refusal(format!(
            "the member named {:?} is suspended; run `reelswarm unconfirmed`, and confirm or reject its removal first",
            device.member_name
        ))),
        Some(device) => Err(AuthorError::DuplicateMemberName(device.member_name.to_owned()).into()),
        None => Ok(()),
    }
}

/// Counts the current and former members with `name`. The result never decreases.
pub(crate) fn count_named_members(log: &Log, name: &str) -> u64 {
    let member_ids = iter_named_devices(log, name).filter_map(|device_id| log.get_member_id(device_id));
    member_ids.collect::<BTreeSet<_>>().len() as u64
}

fn iter_named_devices(log: &Log, name: &str) -> impl Iterator<Item = DeviceId> {
    let folded_name = fold_member_name(name);
    log.iter_member_names().filter(move |(_, other)| fold_member_name(other) == folded_name).map(|(id, _)| id)
}
