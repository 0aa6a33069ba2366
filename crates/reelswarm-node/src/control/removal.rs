//! Selects what `remove` removes, and runs it.

use std::collections::BTreeSet;
use std::path::Path;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{Log, MemberId, RemovalTarget};
use reelswarm_proto::replica::Command;
use serde::{Deserialize, Serialize};

use super::Control;
use super::member_names::select_member;
use super::root_key::list_root_key_warnings;
use super::selector::{CandidateKind, select_candidate};
use crate::error::{ErrorKind, NodeError};

const DEVICES: CandidateKind = CandidateKind { noun: "device", list_command: "members", error_kind: ErrorKind::Other };
const ADMITTED_DEVICES: CandidateKind = CandidateKind { noun: "admitted device", ..DEVICES };

/// A member by name or ID prefix, or one device by ID prefix.
#[derive(Clone, Copy)]
pub struct TargetSelector<'a> {
    pub member: Option<&'a str>,
    pub device: Option<&'a str>,
}

/// Which of the devices that a removed device has admitted stay in the group.
#[derive(Clone, Copy)]
pub enum KeptDevices<'a> {
    All,
    /// Those with these ID prefixes, and the devices that they have admitted.
    Selected(&'a [String]),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RemovalPlan {
    /// Further devices of the same member that are removed, because a thief could have admitted them.
    pub admitted_devices: Vec<AdmittedDevice>,
    /// The members that a removed admin has admitted. They stay.
    pub admitted_members: Vec<String>,
    pub warnings: Vec<String>,
    #[serde(skip)]
    targets: Vec<RemovalTarget>,
    #[serde(skip)]
    device_ids: BTreeSet<DeviceId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AdmittedDevice {
    pub device_id: DeviceId,
    pub site: String,
    pub addresses: Vec<String>,
}

impl TargetSelector<'_> {
    /// Selects among the devices that pass `is_candidate`.
    pub(super) fn select_target(
        self,
        log: &Log,
        kind: &CandidateKind,
        is_candidate: impl Fn(DeviceId) -> bool,
    ) -> Result<RemovalTarget, NodeError> {
        let select = |selector| {
            // A current member takes precedence over one with the same name whose admission is void.
            match select_member(log, selector, |device_id| is_candidate(device_id) && log.is_current(device_id))? {
                None => select_member(log, selector, &is_candidate)?,
                member_id => member_id,
            }
            .ok_or_else(|| {
                let command = kind.list_command;
                NodeError::other(format!(
                    "no member matches {selector:?}; `reelswarm {command}` shows the names and IDs"
                ))
            })
        };
        let member_id: Option<MemberId> = self.member.map(select).transpose()?;
        let Some(selector) = self.device else {
            let error = NodeError::new(ErrorKind::Usage, "the request needs `member` or `device`");
            return member_id.map(RemovalTarget::Member).ok_or(error);
        };
        let device_ids = log.iter_member_names().map(|(device_id, _)| device_id);
        let device_ids =
            device_ids.filter(|&id| is_candidate(id) && (member_id.is_none() || log.get_member_id(id) == member_id));
        select_candidate(device_ids.map(|id| (id, None)), selector, kind).map(RemovalTarget::Device)
    }
}

pub fn plan_removal(control: &Control, selector: TargetSelector, kept: KeptDevices) -> Result<RemovalPlan, NodeError> {
    let replica = control.lock_replica();
    let log = replica.log();
    let target = selector.select_target(log, &DEVICES, |device_id| !log.has_valid_removal(device_id))?;
    let mut device_ids = log.list_covered_devices(target);
    device_ids.retain(|&device_id| !log.has_valid_removal(device_id));
    // A removed device has no links, so it could not publish its own removal.
    if device_ids.contains(&control.device_id()) {
        let message = "a device cannot remove itself; run the command on another admin's device";
        return Err(NodeError::new(ErrorKind::NotPermitted, message));
    }
    let mut admitted_ids = BTreeSet::new();
    if let (RemovalTarget::Device(device_id), KeptDevices::Selected(selectors)) = (target, kept) {
        let candidates = list_admitted_siblings(log, device_id, &[]);
        let select =
            |selector: &String| select_candidate(candidates.iter().map(|&id| (id, None)), selector, &ADMITTED_DEVICES);
        let kept_ids: Result<Vec<_>, _> = selectors.iter().map(select).chain([Ok(control.device_id())]).collect();
        admitted_ids = list_admitted_siblings(log, device_id, &kept_ids?);
    }
    device_ids.extend(&admitted_ids);
    let founder_ids = device_ids.iter().flat_map(|&device_id| log.list_admitted_devices(device_id));
    let member_ids: BTreeSet<_> = founder_ids.map(MemberId::from_founder).collect();
    let admitted_members = log.list_members().into_iter().filter(|member| member_ids.contains(&member.member_id));
    let describe_device = |&device_id: &DeviceId| {
        let info = log.get_device_info(device_id).cloned().unwrap_or_default();
        AdmittedDevice { device_id, site: info.site, addresses: info.addresses }
    };
    Ok(RemovalPlan {
        admitted_devices: admitted_ids.iter().map(describe_device).collect(),
        admitted_members: admitted_members.map(|member| member.name).collect(),
        warnings: list_root_key_warnings(log, device_ids.iter().copied()),
        targets: admitted_ids.into_iter().map(RemovalTarget::Device).chain([target]).collect(),
        device_ids,
    })
}

/// `is_forced` skips [`Control::check_removal`].
pub async fn execute_removal(
    control: &Control,
    plan: &RemovalPlan,
    is_forced: bool,
    root_key_path: Option<&Path>,
) -> Result<(), NodeError> {
    let root_key = control.load_root_key(root_key_path).await?;
    plan.targets
        .iter()
        .try_for_each(|&target| control.lock_replica().check_removal_authority(target, root_key.as_deref()))?;
    if !is_forced {
        control.check_removal(&plan.device_ids).await?;
    }
    control.run_command(Command::Remove { targets: plan.targets.clone(), root_key }).await?;
    plan.targets.iter().for_each(|target| tracing::info!(%target, "removed from the group"));
    Ok(())
}

/// Returns the devices of the same member that `inviter_id` has admitted, directly or through devices other than
/// `kept_ids`, and that are not removed.
fn list_admitted_siblings(log: &Log, inviter_id: DeviceId, kept_ids: &[DeviceId]) -> BTreeSet<DeviceId> {
    let (mut device_ids, mut worklist) = (BTreeSet::new(), vec![inviter_id]);
    while let Some(device_id) = worklist.pop() {
        worklist.extend(log.list_admitted_devices(device_id).into_iter().filter(|&id| {
            log.get_member_id(id) == log.get_member_id(inviter_id) && !kept_ids.contains(&id) && device_ids.insert(id)
        }));
    }
    device_ids.retain(|&device_id| device_id != inviter_id && !log.has_valid_removal(device_id));
    device_ids
}
