//! Lists, confirms and rejects what removed devices have signed that their removals do not name.
//!
//! Invariant: a confirmation applies only to effects that a reply of this daemon has shown.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use parking_lot::Mutex;
use reelswarm_crypto::{DeviceId, Digest, FileId};
use reelswarm_log::{Effect, Log, RemovalTarget, UnconfirmedEffect};
use reelswarm_proto::replica::Command;
use reelswarm_proto::replica::Replica;
use serde::{Deserialize, Serialize};

use super::Removals;
use super::kept_changes::{ChangeSelector, KeptChange, run_undoing_command};
use super::plan::{TargetSelector, list_included_devices};
use crate::catalog::{CandidateKind, find_file_name, select_candidate};
use crate::error::{ErrorKind, NodeError};
use crate::replica::ReplicaHandle;

const REMOVED_DEVICES: CandidateKind =
    CandidateKind { noun: "removed device", list_command: "unconfirmed", error_kind: ErrorKind::Other };
const KNOWN_DEVICES: CandidateKind = CandidateKind { noun: "device", list_command: "members", ..REMOVED_DEVICES };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EffectKind {
    Suspension,
    Admission,
    Share,
    Retraction,
    Rejection,
    Revocation,
    Reshare,
    Restoration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EffectSummary {
    /// A hash of the author, the kind and the subject.
    pub effect_id: Digest,
    /// The device that signed the entry, and its member.
    pub device_id: DeviceId,
    pub member: String,
    pub kind: EffectKind,
    /// The ID of the affected member, device or file.
    pub subject_id: String,
    /// The name of that member or file, or of the device's member.
    pub subject_name: String,
    /// A member has the ID of its first device, so `subject_id` does not tell them apart.
    pub is_subject_device: bool,
    /// The entry is valid, because a removal keeps it or its author is not removed.
    pub is_kept: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct DecisionOutcome {
    /// What the decision has changed.
    pub effects: Vec<EffectSummary>,
    /// The effects of the same devices that are still unconfirmed.
    pub remaining_effects: Vec<EffectSummary>,
    pub warnings: Vec<String>,
}

pub struct DecisionRequest<'a> {
    pub target: TargetSelector<'a>,
    /// The effects that the caller has shown. The default is those that this daemon has shown.
    pub effect_ids: Option<&'a [Digest]>,
    /// The names or ID prefixes of the admissions that a confirmation includes, or of the suspensions that a rejection
    /// turns into removals.
    pub exceptions: &'a [String],
    pub root_key_path: Option<&'a Path>,
}

type Effects = Vec<(UnconfirmedEffect, EffectSummary)>;

/// What this daemon has shown since its start.
#[derive(Default)]
pub struct EffectReview {
    shown_ids: Mutex<BTreeSet<Digest>>,
    /// The removed devices that a review has covered, also if they had no effects then.
    reviewed_ids: Mutex<BTreeSet<DeviceId>>,
}

impl EffectReview {
    /// Also forgets the effects that have ended, which bounds the set.
    pub fn record_shown_effects(
        &self,
        replica: &ReplicaHandle,
        effects: &[EffectSummary],
        mut device_ids: BTreeSet<DeviceId>,
    ) {
        device_ids.retain(|&device_id| replica.read_log(|log| log.has_valid_removal(device_id)));
        self.reviewed_ids.lock().extend(device_ids);
        let current_ids = BTreeSet::from_iter(list_unconfirmed_effects(replica).iter().map(|effect| effect.effect_id));
        let mut shown_ids = self.shown_ids.lock();
        shown_ids.extend(effects.iter().filter(|effect| !effect.is_kept).map(|effect| effect.effect_id));
        shown_ids.retain(|effect_id| current_ids.contains(effect_id));
    }

    pub async fn confirm_effects(
        &self,
        removals: &Removals,
        request: DecisionRequest<'_>,
    ) -> Result<DecisionOutcome, NodeError> {
        let root_key = removals.root_keys.load_root_key(request.root_key_path).await?;
        let (target, effects) = list_target_effects(&removals.replica, request.target)?;
        let shown_effects = self.select_shown_effects(&effects, request.effect_ids);
        let get_device = |effect| if let Effect::Admission(device_id) = effect { Some(device_id) } else { None };
        let admitted_ids = select_subjects(&effects, request.exceptions, "unconfirmed admission", get_device)?;
        let selection = effects.iter().map(|(effect, _)| *effect).filter(|effect| match get_device(effect.effect) {
            Some(device_id) => admitted_ids.contains(&device_id),
            None => shown_effects.contains(effect),
        });
        removals.replica.run_command(Command::Confirm { effects: selection.collect(), root_key }).await?;

        let has_unseen_effects = shown_effects.len() < effects.len();
        let outcome = compare_effects(&removals.replica, target, effects);
        if outcome.effects.is_empty() {
            return Err(NodeError::refusal(match (has_unseen_effects, outcome.remaining_effects.is_empty()) {
                (true, _) => {
                    "nothing was confirmed; `confirm` applies only to the entries that `reelswarm unconfirmed` has shown on this device, so run that first"
                }
                (false, true) => "nothing was confirmed; the target has no unconfirmed entries",
                (false, false) => {
                    "nothing was confirmed; an admission, and the entries of the admitted device, need --admit ID, and a conflicted share can only be rejected"
                }
            }));
        }
        Ok(outcome)
    }

    /// Also undoes the kept shares and retractions that `undone` selects.
    pub async fn reject_effects(
        &self,
        removals: &Removals,
        request: DecisionRequest<'_>,
        undone: ChangeSelector<'_>,
    ) -> Result<DecisionOutcome, NodeError> {
        let root_key = removals.root_keys.load_root_key(request.root_key_path).await?;
        let (target, effects) = list_target_effects(&removals.replica, request.target)?;
        let get_target = |effect| if let Effect::Suspension(target) = effect { Some(target) } else { None };
        let kept_targets = select_subjects(&effects, request.exceptions, "suspension", get_target)?;
        let (device_ids, was_rejected) = removals.replica.read_log(|log| {
            let (log, mut device_ids) = (log, log.list_decided_devices(target));
            device_ids.retain(|&device_id| log.has_valid_removal(device_id));
            let was_rejected = device_ids.iter().all(|&device_id| log.has_valid_reject(device_id));
            (device_ids, was_rejected)
        });
        let mut shown_effects = self.select_shown_effects(&effects, request.effect_ids);
        // The reaction to a theft needs no review.
        if request.effect_ids.is_none() && !device_ids.iter().any(|id| self.reviewed_ids.lock().contains(id)) {
            shown_effects.extend(effects.iter().map(|(effect, _)| *effect));
        }
        let (changes, mut warnings) = undone.select_changes(removals, &device_ids).await?;
        let undone = changes.iter().map(|kept| kept.change).collect();
        let effects_to_end = shown_effects.into_iter().collect();
        let command =
            Command::Reject { target, effects: effects_to_end, kept_targets, undone, root_key: root_key.clone() };
        warnings.extend(run_undoing_command(&removals.rpc, command, &changes, root_key).await?);

        let mut outcome = DecisionOutcome { warnings, ..compare_effects(&removals.replica, target, effects) };
        outcome.effects.extend(summarize_changes(&removals.replica, &changes));
        if outcome.effects.is_empty() && was_rejected {
            let message = "nothing was rejected; the target is already rejected. `reelswarm unconfirmed --since AGE` shows \
                           what its removal has kept, and --undo FILE or --undo-since AGE undoes that";
            return Err(NodeError::refusal([vec![message.to_owned()], outcome.warnings].concat().join("; ")));
        }
        Ok(outcome)
    }

    fn select_shown_effects(&self, effects: &Effects, effect_ids: Option<&[Digest]>) -> BTreeSet<UnconfirmedEffect> {
        let shown_ids = effect_ids.map_or_else(|| self.shown_ids.lock().clone(), |ids| ids.iter().copied().collect());
        effects
            .iter()
            .filter(|(_, summary)| shown_ids.contains(&summary.effect_id))
            .map(|(effect, _)| *effect)
            .collect()
    }
}

pub fn list_unconfirmed_effects(replica: &ReplicaHandle) -> Vec<EffectSummary> {
    replica.read_replica(|replica| {
        let log = replica.log();
        log.list_unconfirmed_effects().iter().map(|effect| summarize_effect(replica, effect)).collect()
    })
}

/// Returns the unconfirmed effects of the devices that a removal of `selector` covers or would cover, followed by their
/// kept changes that `kept` selects. Without a target, these are all removed devices. Also returns the devices.
pub async fn review_effects(
    removals: &Removals,
    selector: TargetSelector<'_>,
    kept: ChangeSelector<'_>,
) -> Result<(Vec<EffectSummary>, BTreeSet<DeviceId>), NodeError> {
    let (effects, device_ids) = removals.replica.read_replica(|replica| {
        let log = replica.log();

        let (effects, device_ids) = if selector.member.is_none() && selector.device.is_none() {
            (log.list_unconfirmed_effects(), log.list_removed_devices())
        } else {
            // As for a decision, a removed member takes precedence over a current one with the same name.
            let target = (selector.select_target(log, &REMOVED_DEVICES, |device_id| log.has_valid_removal(device_id)))
                .or_else(|_| selector.select_target(log, &KNOWN_DEVICES, |_| true))?;
            let decided_ids = log.list_decided_devices(target);
            (
                log.list_target_effects(target),
                if decided_ids.is_empty() { list_included_devices(log, target) } else { decided_ids },
            )
        };
        Ok::<_, NodeError>((Vec::from_iter(effects.iter().map(|effect| summarize_effect(replica, effect))), device_ids))
    })?;
    let (changes, _) = kept.select_changes(removals, &device_ids).await?;
    Ok(([effects, summarize_changes(&removals.replica, &changes)].concat(), device_ids))
}

fn list_target_effects(
    replica: &ReplicaHandle,
    selector: TargetSelector,
) -> Result<(RemovalTarget, Effects), NodeError> {
    replica.read_replica(|replica| {
        let log = replica.log();

        let target = selector.select_target(log, &REMOVED_DEVICES, |device_id| log.has_valid_removal(device_id))?;
        Ok((
            target,
            log.list_target_effects(target)
                .into_iter()
                .map(|effect| (effect, summarize_effect(replica, &effect)))
                .collect(),
        ))
    })
}

fn compare_effects(replica: &ReplicaHandle, target: RemovalTarget, previous_effects: Effects) -> DecisionOutcome {
    replica.read_replica(|replica| {
        let log = replica.log();

        let remaining = log.list_target_effects(target);
        let ended_effects = previous_effects.into_iter().filter(|(effect, _)| remaining.binary_search(effect).is_err());
        DecisionOutcome {
            effects: ended_effects.map(|(_, summary)| summary).collect(),
            remaining_effects: remaining.iter().map(|effect| summarize_effect(replica, effect)).collect(),
            warnings: Vec::new(),
        }
    })
}

/// Resolves each of `selectors` among the `effects` for which `get_subject` returns a value.
fn select_subjects<T: Copy>(
    effects: &Effects,
    selectors: &[String],
    noun: &'static str,
    get_subject: impl Fn(Effect) -> Option<T>,
) -> Result<Vec<T>, NodeError> {
    let subjects: BTreeMap<&str, (T, &str)> = (effects.iter())
        .filter_map(|(effect, summary)| {
            Some((&*summary.subject_id, (get_subject(effect.effect)?, &*summary.subject_name)))
        })
        .collect();
    let select = |selector: &String| {
        let candidates = subjects.iter().map(|(&subject_id, &(_, name))| (subject_id, Some(name)));
        select_candidate(candidates, selector, &CandidateKind { noun, ..REMOVED_DEVICES }).map(|id| subjects[id].0)
    };
    selectors.iter().map(select).collect()
}

pub(super) fn summarize_changes(replica: &ReplicaHandle, changes: &[KeptChange]) -> Vec<EffectSummary> {
    replica.read_log(|log| {
        let summarize_change = |KeptChange { change, name, .. }: &KeptChange| {
            let (kind, effect) = if change.is_retraction {
                (EffectKind::Retraction, Effect::Withdrawal(change.file_id))
            } else {
                (EffectKind::Share, Effect::Share(change.file_id))
            };
            let effect = UnconfirmedEffect { author: change.author, effect };
            EffectSummary {
                is_kept: true,
                ..build_summary(log, &effect, kind, change.file_id.to_string(), name.clone())
            }
        };
        changes.iter().map(summarize_change).collect()
    })
}

fn summarize_effect(replica: &Replica, effect: &UnconfirmedEffect) -> EffectSummary {
    let log = replica.log();
    let describe_device = |id: DeviceId| (id.to_string(), get_member_name(log, id));
    let describe_file = |id: FileId| (id.to_string(), find_file_name(replica, id).unwrap_or_default());
    let (kind, (subject_id, subject_name)) = match effect.effect {
        Effect::Suspension(RemovalTarget::Device(id)) => (EffectKind::Suspension, describe_device(id)),
        Effect::Suspension(RemovalTarget::Member(id)) => {
            (EffectKind::Suspension, (id.to_string(), get_member_name(log, id.founder())))
        }
        Effect::Admission(id) => (EffectKind::Admission, describe_device(id)),
        Effect::Share(id) => (EffectKind::Share, describe_file(id)),
        Effect::Withdrawal(id) => (EffectKind::Retraction, describe_file(id)),
        Effect::Rejection(id) => (EffectKind::Rejection, describe_device(id)),
        Effect::Revocation(id) => (EffectKind::Revocation, describe_file(id)),
        Effect::Reshare(id) => (EffectKind::Reshare, describe_file(id)),
        Effect::Restoration(id) => (EffectKind::Restoration, describe_file(id)),
    };
    build_summary(log, effect, kind, subject_id, subject_name)
}

fn build_summary(
    log: &Log,
    effect: &UnconfirmedEffect,
    kind: EffectKind,
    subject_id: String,
    subject_name: String,
) -> EffectSummary {
    // A member has the ID of its first device. The name counts because a second `Share` of a file can change it.
    let (device_id, is_member) = (effect.author, matches!(effect.effect, Effect::Suspension(RemovalTarget::Member(_))));
    let description = format!("{device_id} {kind:?} {is_member} {subject_id} {subject_name}");
    let effect_id = Digest::from_bytes(blake3::hash(description.as_bytes()).into());
    EffectSummary {
        effect_id,
        device_id,
        member: get_member_name(log, device_id),
        kind,
        subject_id,
        subject_name,
        is_subject_device: matches!(
            effect.effect,
            Effect::Suspension(RemovalTarget::Device(_)) | Effect::Admission(_) | Effect::Rejection(_)
        ),
        is_kept: false,
    }
}

fn get_member_name(log: &Log, device_id: DeviceId) -> String {
    log.get_device(device_id).map(|device| device.member_name.to_owned()).unwrap_or_default()
}
