//! Lists, confirms and rejects what removed devices have signed that their removals do not name.

use std::collections::BTreeMap;
use std::path::Path;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{Effect, Log, RemovalTarget, UnconfirmedEffect};
use reelswarm_proto::replica::Command;
use serde::{Deserialize, Serialize};

use super::Control;
use super::removal::TargetSelector;
use super::selector::{CandidateKind, select_candidate};
use crate::error::{ErrorKind, NodeError};

const REMOVED_DEVICES: CandidateKind =
    CandidateKind { noun: "removed device", list_command: "unconfirmed", error_kind: ErrorKind::Other };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EffectKind {
    Suspension,
    Admission,
    Share,
    Retraction,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct EffectSummary {
    /// The removed device that signed the entry, and its member.
    pub device_id: DeviceId,
    pub member: String,
    pub kind: EffectKind,
    /// The ID of the affected member, device or file.
    pub subject_id: String,
    /// The name of that member or file, or of the device's member.
    pub subject_name: String,
}

#[derive(Clone, Copy)]
pub enum Decision {
    Confirm,
    Reject,
}

pub fn list_unconfirmed_effects(control: &Control) -> Vec<EffectSummary> {
    let replica = control.lock_replica();
    replica.log().list_unconfirmed_effects().iter().map(|effect| summarize_effect(replica.log(), effect)).collect()
}

/// Returns the effects that were decided. `exceptions` are the names or ID prefixes of the admissions that a
/// confirmation includes, or of the suspensions that a rejection turns into removals.
pub async fn decide_effects(
    control: &Control,
    selector: TargetSelector<'_>,
    decision: Decision,
    exceptions: &[String],
    root_key_path: Option<&Path>,
) -> Result<Vec<EffectSummary>, NodeError> {
    let root_key = control.load_root_key(root_key_path).await?;
    let (target, effects) = {
        let replica = control.lock_replica();
        let log = replica.log();
        let target = selector.select_target(log, &REMOVED_DEVICES, |device_id| log.has_valid_removal(device_id))?;
        let authors = log.list_covered_devices(target);
        let effects = log.list_unconfirmed_effects().into_iter().filter(|effect| authors.contains(&effect.author));
        (target, Vec::from_iter(effects.map(|effect| (effect, summarize_effect(log, &effect)))))
    };
    let command = match decision {
        Decision::Confirm => {
            let get_device = |effect| if let Effect::Admission(device_id) = effect { Some(device_id) } else { None };
            let admitted_ids = select_subjects(&effects, exceptions, "unconfirmed admission", get_device)?;
            Command::Confirm { target, admitted_ids, root_key }
        }
        Decision::Reject => {
            let get_target = |effect| if let Effect::Suspension(target) = effect { Some(target) } else { None };
            let kept_targets = select_subjects(&effects, exceptions, "suspension", get_target)?;
            Command::Reject { target, kept_targets, root_key }
        }
    };
    control.run_command(command).await?;
    let remaining = control.lock_replica().log().list_unconfirmed_effects();
    Ok(effects
        .into_iter()
        .filter(|(effect, _)| remaining.binary_search(effect).is_err())
        .map(|(_, summary)| summary)
        .collect())
}

/// Resolves each of `selectors` among the `effects` for which `get_subject` returns a value.
fn select_subjects<T: Copy>(
    effects: &[(UnconfirmedEffect, EffectSummary)],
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

fn summarize_effect(log: &Log, effect: &UnconfirmedEffect) -> EffectSummary {
    let get_member_name = |device_id| log.get_device(device_id).map(|device| device.member_name.to_owned());
    let get_file_name = |file_id| log.get_file(file_id).map(|file| file.description.name);
    let (kind, subject_id, subject_name) = match effect.effect {
        Effect::Suspension(RemovalTarget::Device(id)) => (EffectKind::Suspension, id.to_string(), get_member_name(id)),
        Effect::Suspension(RemovalTarget::Member(id)) => {
            (EffectKind::Suspension, id.to_string(), get_member_name(id.founder()))
        }
        Effect::Admission(id) => (EffectKind::Admission, id.to_string(), get_member_name(id)),
        Effect::Share(id) => (EffectKind::Share, id.to_string(), get_file_name(id)),
        Effect::Withdrawal(id) => (EffectKind::Retraction, id.to_string(), get_file_name(id)),
    };
    let (member, subject_name) = (get_member_name(effect.author).unwrap_or_default(), subject_name.unwrap_or_default());
    EffectSummary { device_id: effect.author, member, kind, subject_id, subject_name }
}
