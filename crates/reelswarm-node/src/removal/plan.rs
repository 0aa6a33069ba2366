//! Selects what `remove` removes, and runs it.

use std::collections::BTreeSet;
use std::path::Path;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileChange, Log, MemberId, RemovalTarget};
use reelswarm_proto::replica::Command;
use serde::{Deserialize, Serialize};

use super::Removals;
use super::kept_changes::{ChangeSelector, KeptChange, list_expired_retractions, run_undoing_command};
use super::losses::{LostFile, list_lost_files};
use super::unconfirmed::{EffectSummary, summarize_changes};
use crate::admission::list_root_key_warnings;
use crate::catalog::{CandidateKind, SharerCount, count_by_sharer, select_device, select_member};
use crate::error::{ErrorKind, NodeError};
use crate::replica::ReplicaHandle;
use crate::text::abbreviate_id;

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
    /// The member that a removal of devices leaves without any.
    pub ended_member: Option<String>,
    /// The shares and retractions that the removal does not keep.
    pub undone_effects: Vec<EffectSummary>,
    /// The files whose last listed copy or key holder is removed. Only a preview has them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_files: Vec<LostFile>,
    /// The listed files of a member who has no device left. They can only be adopted or discarded.
    pub unretractable_files: Vec<SharerCount>,
    pub warnings: Vec<String>,
    /// Present if the removal also rejects its targets.
    #[serde(skip)]
    undone_changes: Option<Vec<KeptChange>>,
    #[serde(skip)]
    expired_retractions: BTreeSet<FileChange>,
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
                NodeError::refusal(format!(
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
        select_device(log, device_ids, selector, kind).map(RemovalTarget::Device)
    }
}

pub async fn plan_removal(
    removals: &Removals,
    selector: TargetSelector<'_>,
    kept: KeptDevices<'_>,
    undone: ChangeSelector<'_>,
) -> Result<RemovalPlan, NodeError> {
    let mut plan = select_devices(&removals.replica, selector, kept)?;
    let (changes, warnings) = undone.select_changes(removals, &plan.device_ids).await?;
    plan.warnings.extend(warnings);
    // The removal of a stolen device must not depend on the audit record. A later removal finalizes the retractions.
    match list_expired_retractions(removals, undone.grace_period).await {
        Ok(retractions) => plan.expired_retractions = retractions,
        Err(error) => plan.warnings.push(format!("cannot read the audit record: {error}")),
    }
    let undone_effects = summarize_changes(&removals.replica, &changes);
    plan.unretractable_files = count_unretractable_files(&removals.replica, &plan.device_ids, &changes).await;
    Ok(RemovalPlan { undone_effects, undone_changes: (!undone.is_empty()).then_some(changes), ..plan })
}

async fn count_unretractable_files(
    replica: &ReplicaHandle,
    removed_ids: &BTreeSet<DeviceId>,
    undone: &[KeptChange],
) -> Vec<SharerCount> {
    let voided_ids =
        BTreeSet::from_iter(undone.iter().filter(|kept| !kept.change.is_retraction).map(|kept| kept.change.file_id));
    let file_ids = replica.read_log(|log| {
        let member_ids = BTreeSet::from_iter(removed_ids.iter().filter_map(|&id| log.get_member_id(id)));
        let devices = member_ids.into_iter().map(|id| log.list_covered_devices(RemovalTarget::Member(id)));
        let ended_devices = devices.filter(|ids| ids.difference(removed_ids).all(|&id| !log.is_current(id)));
        Vec::from_iter(
            ended_devices.flatten().flat_map(|id| log.list_device_files(id)).filter(|id| !voided_ids.contains(id)),
        )
    });
    let mut sharer_ids = Vec::new();
    let add_sharer = |log: &Log, id: FileId| {
        sharer_ids.extend(log.get_member_id(id.device()).filter(|_| log.get_file_state(id).is_listed()));
    };
    replica.visit_with_log(&file_ids, add_sharer).await;
    replica.read_log(|log| count_by_sharer(log, sharer_ids))
}

fn select_devices(
    replica: &ReplicaHandle,
    selector: TargetSelector,
    kept: KeptDevices,
) -> Result<RemovalPlan, NodeError> {
    replica.read_log(|log| {
        // `discard` needs the removal of the member, also if all of its devices are removed.
        let lacks_removal =
            |member_id| selector.device.is_none() && !log.is_target_removed(RemovalTarget::Member(member_id));
        let is_candidate = |id| !log.has_valid_removal(id) || log.get_member_id(id).is_some_and(lacks_removal);
        let target = selector.select_target(log, &DEVICES, is_candidate)?;
        let mut device_ids = log.list_covered_devices(target);
        device_ids.retain(|&device_id| !log.has_valid_removal(device_id));
        // A removed device has no links, so it could not publish its own removal.
        if device_ids.contains(&replica.device_id()) {
            let message = "a device cannot remove itself; run the command on another admin's device";
            return Err(NodeError::new(ErrorKind::NotPermitted, message));
        }
        let mut admitted_ids = BTreeSet::new();
        if let (RemovalTarget::Device(device_id), KeptDevices::Selected(selectors)) = (target, kept) {
            let candidates = list_admitted_siblings(log, device_id, &[]);
            let select =
                |selector: &String| select_device(log, candidates.iter().copied(), selector, &ADMITTED_DEVICES);
            let kept_ids: Result<Vec<_>, _> = selectors.iter().map(select).chain([Ok(replica.device_id())]).collect();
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
        let ended_member = match target {
            RemovalTarget::Device(device_id) => log.get_device(device_id).filter(|device| {
                let mut sibling_ids = log.list_covered_devices(RemovalTarget::Member(device.member_id)).into_iter();
                device.is_current && sibling_ids.all(|id| device_ids.contains(&id) || !log.is_current(id))
            }),
            RemovalTarget::Member(_) => None,
        };
        Ok(RemovalPlan {
            ended_member: ended_member.map(|device| device.member_name.to_owned()),
            undone_effects: Vec::new(),
            lost_files: Vec::new(),
            unretractable_files: Vec::new(),
            undone_changes: None,
            expired_retractions: BTreeSet::new(),
            admitted_devices: admitted_ids.iter().map(describe_device).collect(),
            admitted_members: admitted_members.map(|member| member.name).collect(),
            warnings: list_root_key_warnings(log, device_ids.iter().copied()),
            targets: admitted_ids.into_iter().map(RemovalTarget::Device).chain([target]).collect(),
            device_ids,
        })
    })
}

/// `is_forced` skips [`Removals::check_removal`].
pub async fn execute_removal(
    removals: &Removals,
    plan: &mut RemovalPlan,
    is_forced: bool,
    root_key_path: Option<&Path>,
) -> Result<(), NodeError> {
    let root_key = removals.root_keys.load_root_key(root_key_path).await?;
    plan.targets.iter().try_for_each(|&target| {
        removals.replica.read_replica(|replica| replica.check_removal_authority(target, root_key.as_deref()))
    })?;
    plan.check_member_end(is_forced)?;
    if !is_forced {
        removals.check_removal(&plan.targets, &plan.device_ids).await?;
    }
    let targets = plan.targets.clone();
    if let Some(changes) = &plan.undone_changes {
        let undone = changes.iter().map(|kept| kept.change).collect();
        let command = Command::RemoveAndReject { targets, undone, root_key: root_key.clone() };
        plan.warnings.extend(run_undoing_command(&removals.rpc, command, changes, root_key).await?);
    } else {
        let expired_retractions = plan.expired_retractions.clone();
        removals.replica.run_command(Command::Remove { targets, expired_retractions, root_key }).await?;
    }
    plan.targets.iter().for_each(|target| tracing::info!(%target, "removed from the group"));
    Ok(())
}

impl RemovalPlan {
    pub async fn predict_losses(&mut self, replica: &ReplicaHandle) {
        self.lost_files = list_lost_files(replica, &self.device_ids).await;
    }

    /// A member without devices cannot return, and nobody can retract or reshare its files. `is_forced` states that the named
    /// device is lost, which leaves no choice if it is the only one.
    fn check_member_end(&self, is_forced: bool) -> Result<(), NodeError> {
        let Some(name) = &self.ended_member else { return Ok(()) };
        let admitted_ids = Vec::from_iter(self.admitted_devices.iter().map(|device| abbreviate_id(device.device_id)));
        let alternative = match (admitted_ids.is_empty(), is_forced) {
            (true, true) => return Ok(()),
            (true, false) => "first add a device with `reelswarm invite --device`".to_owned(),
            (false, _) => format!(
                "pass --keep ID for each device that the member still has, among those that the target has admitted ({})",
                admitted_ids.join(", ")
            ),
        };
        Err(NodeError::refusal(format!(
            "nothing was removed, because member {name:?} would have no device left; {alternative}, or end the member with \
             `reelswarm remove MEMBER`"
        )))
    }
}

/// Returns the devices that a removal of `target` includes by default.
pub(super) fn list_included_devices(log: &Log, target: RemovalTarget) -> BTreeSet<DeviceId> {
    let mut device_ids = log.list_covered_devices(target);
    if let RemovalTarget::Device(device_id) = target {
        device_ids.extend(list_admitted_siblings(log, device_id, &[]));
    }
    device_ids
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
