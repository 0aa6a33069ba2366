//! Tells a user what state a share is in, and what a pending one lacks.

use std::collections::BTreeMap;

use reelswarm_crypto::FileId;
use reelswarm_log::{Audience, FileState};

use super::collection::Collection;
use super::records::{RecordKey, ShareRecord};
use super::shares::{REQUIRED_ENTRY_MEMBERS, compute_shortfall};
use super::{Context, Durability, HolderStatus, Refusal, ShareState, ShareStatus};
use crate::sync::SyncState;

impl Durability {
    pub fn get_share_status(&self, file_id: FileId, context: Context) -> Option<ShareStatus> {
        let report_failure = |reason: &str| (ShareState::Failed, Some(reason.to_owned()));
        let (key, file_state) = (RecordKey::Share(file_id), context.log.get_file_state(file_id));
        let is_durable = !self.dirty_keys.contains(&key) && !self.writing_keys.contains(&key);
        let (state, reason) = match (file_state, self.shares.get(&file_id)) {
            _ if file_id.device() != self.device_id => return None,
            (FileState::Retracted | FileState::Withdrawn, _) => report_failure("the file was retracted"),
            (FileState::Conflicted, _) => report_failure("two shares have this file ID; share the file again"),
            (FileState::Voided, _) => report_failure("this device was removed; ask an admin to restore the share"),
            (_, Some(ShareRecord::Saved)) if is_durable => (ShareState::Saved, None),
            (_, Some(ShareRecord::Failed { reason })) => report_failure(reason),
            (FileState::Live, _) => (ShareState::Pending, Some(self.describe_pending_share(file_id, context))),
            _ if self.is_sealing(file_id, file_state) => (ShareState::Pending, Some("the file is being sealed".into())),
            (FileState::Offered | FileState::Abandoned, _) => {
                report_failure("sealing was interrupted; share the file again")
            }
            (FileState::Unknown, _) => return None,
        };
        Some(ShareStatus { state, reason })
    }

    fn describe_pending_share(&self, file_id: FileId, context: Context) -> String {
        if context.synchronizer.get_state() == SyncState::Isolated {
            return "no other device is reachable, so none has confirmed the entry or a copy".into();
        }
        if let Some(refusal @ (Refusal::Syncing | Refusal::WriteFailure)) = context.refusal {
            return format!("this device is {}", refusal.describe_cause());
        }
        let causes = self.get_collection(file_id).map(|collection| self.list_pending_causes(collection, context));
        causes
            .filter(|causes| !causes.is_empty())
            .map_or("receipts are being confirmed".into(), |causes| causes.join("; "))
    }

    fn list_pending_causes(&self, collection: &Collection, context: Context) -> Vec<String> {
        let tally = collection.tally_receipts(context);
        let shortfall = compute_shortfall(&tally, collection.required_copy_count, context);
        let mut causes = Vec::new();
        if shortfall.copy_count > 0 {
            let required_count = collection.required_copy_count;
            let (copy_count, detail) = (required_count - shortfall.copy_count, describe_placement(collection, context));
            causes.push(format!("the ciphertext is on {copy_count} of {required_count} devices ({detail})"));
        }
        if shortfall.member_count > 0 {
            let member_count = REQUIRED_ENTRY_MEMBERS - shortfall.member_count;
            let is_group_too_small = context.log.count_members() <= REQUIRED_ENTRY_MEMBERS;
            let detail = if is_group_too_small { " (the group has too few members; invite another)" } else { "" };
            causes.push(format!(
                "the entry is on disk at {member_count} of {REQUIRED_ENTRY_MEMBERS} other members{detail}"
            ));
        }
        if shortfall.lacks_key_receipt && !tally.entry_members.is_empty() {
            let has_local_key = collection.round.list_latest_claims().iter().any(|(_, claim)| claim.has_key);
            let exception = if has_local_key { ", except on this machine" } else { "" };
            let advice = match context.log.get_file_audience(collection.file_id) {
                Audience::Everyone => "run `reelswarm reshare` if they joined later",
                Audience::Project(_) => {
                    "start or upgrade a device of its project on another machine, or have one added and run `reelswarm reshare`"
                }
            };
            causes.push(format!("no other device that answers has the file key{exception} ({advice})"));
        }
        causes
    }
}

fn describe_placement(collection: &Collection, context: Context) -> String {
    let replicas = collection.contacts.values().filter(|contact| contact.is_replica() && !contact.is_unreachable);
    if let Some(completed_bytes) = replicas.map(|contact| contact.completed_bytes).max() {
        return format!("a replica has received {}%", completed_bytes * 100 / collection.size_bytes.max(1));
    }
    if context.log.current_device_count() < collection.required_copy_count {
        return "the group has too few devices".into();
    }
    let mut device_counts = BTreeMap::<&str, usize>::new();
    let pinners = collection.tally_receipts(context).pinning_devices;
    for (&device_id, contact) in &collection.contacts {
        match contact.status {
            _ if contact.is_available() && !context.planner.rank_location(device_id, &pinners).adds_machine => {
                *device_counts.entry("on a machine that has a copy").or_default() += 1
            }
            Some(HolderStatus::Refused(refusal)) => *device_counts.entry(refusal.describe_cause()).or_default() += 1,
            None if contact.is_unreachable => *device_counts.entry("unreachable").or_default() += 1,
            _ => {}
        }
    }
    let causes: Vec<String> = device_counts.iter().map(|(cause, count)| format!("{count} {cause}")).collect();
    if causes.is_empty() { "selecting a replica".into() } else { format!("candidates: {}", causes.join(", ")) }
}
