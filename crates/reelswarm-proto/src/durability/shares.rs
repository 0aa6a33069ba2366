//! The state of this device's shares: pending until the receipts satisfy I10, then saved.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileState, Log};

use super::collection::{Collection, Tally};
use super::placement::Demand;
use super::policy::list_other_pinners;
use super::records::{RecordKey, ShareRecord};
use super::verification::Verification;
use super::{Context, Durability, HolderStatus, Operation, Refusal, ShareState, ShareStatus};
use crate::sync::SyncState;

/// Members besides the sharer that must have the entry on disk.
const REQUIRED_ENTRY_MEMBERS: usize = 2;
/// How long a receipt stands in for its holder's `Holdings` entry in a share's status: the convergence time of the log.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(30);

/// Receipts are sent directly, so they can save a share before gossip delivers the pins that they confirm.
pub(super) struct UnannouncedPins {
    device_ids: Vec<DeviceId>,
    expiry_time: Duration,
}

/// What separates a share from `saved`.
#[derive(Default, PartialEq, Eq)]
struct Shortfall {
    copy_count: usize,
    member_count: usize,
    lacks_key_receipt: bool,
}

impl Durability {
    pub(super) fn is_from_this_run(&self, file_id: FileId) -> bool {
        file_id.device() == self.device_id && file_id.share_number().run_id == self.run_id
    }

    /// Whether this process is sealing `file_id`.
    pub fn is_sealing(&self, file_id: FileId, state: FileState) -> bool {
        state == FileState::Offered && self.is_from_this_run(file_id) && !self.shares.contains_key(&file_id)
    }

    pub(super) fn is_unsaved_share(&self, file_id: FileId, state: FileState) -> bool {
        let is_live_share = state == FileState::Live && file_id.device() == self.device_id;
        self.is_sealing(file_id, state) || (is_live_share && self.shares.get(&file_id) != Some(&ShareRecord::Saved))
    }

    /// Seeds and pins the copy that sealing has committed.
    pub fn finish_share(&mut self, file_id: FileId, size_bytes: u64, now: Duration) {
        self.register_copy(file_id, size_bytes, now);
        self.set_integrity(file_id, true, Some(Verification::new(None, size_bytes, now)));
        self.set_seeded(file_id, true);
        self.create_pin(file_id, None);
    }

    /// Has no effect unless this process is sealing `file_id`, so the copy has never counted toward durability.
    pub fn fail_share(&mut self, file_id: FileId, reason: String, log: &Log) {
        if self.is_sealing(file_id, log.get_file_state(file_id)) {
            self.update_record(file_id, |record| (record.is_seeded, record.pin) = (false, None));
            self.set_integrity(file_id, false, None);
            self.copies.entry(file_id).and_modify(|copy| copy.is_provisional = true);
            self.set_share_record(file_id, ShareRecord::Failed { reason });
        }
    }

    fn set_share_record(&mut self, file_id: FileId, record: ShareRecord) {
        self.shares.insert(file_id, record);
        self.mark_record(RecordKey::Share(file_id));
        self.mark_file(file_id);
    }

    pub(super) fn prune_share_record(&mut self, file_id: FileId, log: &Log) {
        if self.shares.contains_key(&file_id) && log.is_permanently_retracted(file_id) {
            self.shares.remove(&file_id);
            self.mark_record(RecordKey::Share(file_id));
        }
    }

    /// Writes may fail for hours, after which the receipts behind an unwritten `Saved` would be stale.
    pub(super) fn revert_unwritten_saves(&mut self) {
        for key in &self.dirty_keys {
            if let RecordKey::Share(file_id) = key
                && self.shares.get(file_id) == Some(&ShareRecord::Saved)
            {
                self.shares.remove(file_id);
                self.marked_files.insert(*file_id);
            }
        }
    }

    /// Returns whether the share is saved. Replicas are placed from the `Offer` on, so they fetch during sealing.
    pub(super) fn advance_save(&mut self, collection: &mut Collection, state: FileState, context: Context) -> bool {
        let file_id = collection.file_id;
        let is_offered = state == FileState::Offered;
        if std::mem::replace(&mut collection.is_offer_round, is_offered) && !is_offered {
            collection.start_round(&mut self.rng, context.now);
        }
        let pinners = list_other_pinners(file_id, context);
        collection.query_holders(&pinners, context.now);
        // A receipt for a pin that the log does not list may be stale, and would suppress the pin's replacement.
        for (device_id, contact) in &mut collection.contacts {
            contact.needs_request |= contact.get_pin_id().is_some()
                && !pinners.contains(device_id)
                && context.now >= contact.last_request_time + ANNOUNCEMENT_TIMEOUT;
        }
        collection.own_pin_id = self.copies.get(&file_id).and_then(|copy| copy.get_complete_pin_id());
        let (tally, required_copy_count) = (collection.tally_receipts(context.log), collection.required_copy_count);
        // While the file is offered, the copy that is being sealed stands for the sharer's pin.
        let is_own_pin_expected = is_offered && !tally.has_own_pin;
        let shortfall = compute_shortfall(&tally, required_copy_count - usize::from(is_own_pin_expected), context);
        if collection.iter_active_replicas(context.now).next().is_some() {
            // Otherwise every long transfer would end with a reread. The replica checks each piece that it gets.
            self.extend_verification(file_id, context.now);
        }
        let is_sufficient =
            |tally: &Tally| compute_shortfall(tally, required_copy_count, context) == Shortfall::default();
        if !is_offered
            && context.refusal != Some(Refusal::WriteFailure)
            && let Some(confirmed) = collection.confirm_receipts(is_sufficient, &mut self.rng, context)
            && (!confirmed.has_own_pin || self.ensure_verified(file_id, None, context.now))
        {
            self.set_share_record(file_id, ShareRecord::Saved);
            let (device_ids, expiry_time) = (confirmed.pinning_devices, context.now + ANNOUNCEMENT_TIMEOUT);
            self.unannounced_pins.insert(file_id, UnannouncedPins { device_ids, expiry_time });
            return true;
        }
        let mut holders = tally.pinning_devices;
        holders.extend((is_offered || tally.has_own_pin).then_some(self.device_id));
        let demand = Demand {
            replica_count: shortfall.copy_count.saturating_sub(collection.count_awaited_holders(context.now)),
            operation: Operation::Store,
            needs_receipts: !is_offered && (shortfall.member_count > 0 || shortfall.lacks_key_receipt),
            holders: &holders,
        };
        self.meet_demand(collection, &demand, context);
        false
    }

    pub(super) fn prune_unannounced_pins(&mut self, file_id: FileId, context: Context) {
        let Some(pins) = self.unannounced_pins.get_mut(&file_id) else { return };
        let log = context.log;
        pins.device_ids
            .retain(|&device_id| log.is_current(device_id) && !log.get_holding(device_id, file_id).is_pinned);
        if pins.device_ids.is_empty() || context.now >= pins.expiry_time {
            self.unannounced_pins.remove(&file_id);
        } else {
            self.timers.schedule_timer(file_id, pins.expiry_time);
        }
    }

    pub fn list_unannounced_pinners(&self, file_id: FileId) -> Vec<DeviceId> {
        self.unannounced_pins.get(&file_id).map(|pins| pins.device_ids.clone()).unwrap_or_default()
    }

    pub fn list_pending_shares(&self, log: &Log) -> Vec<FileId> {
        let mut file_ids = log.list_device_files(self.device_id);
        file_ids.retain(|&file_id| self.is_unsaved_share(file_id, log.get_file_state(file_id)));
        file_ids
    }

    pub fn get_share_status(&self, file_id: FileId, context: Context) -> Option<ShareStatus> {
        let report_failure = |reason: &str| (ShareState::Failed, Some(reason.to_owned()));
        let (key, file_state) = (RecordKey::Share(file_id), context.log.get_file_state(file_id));
        let is_durable = !self.dirty_keys.contains(&key) && !self.writing_keys.contains(&key);
        let (state, reason) = match (file_state, self.shares.get(&file_id)) {
            _ if file_id.device() != self.device_id => return None,
            (FileState::Retracted, _) => report_failure("the file was retracted"),
            (FileState::Conflicted, _) => report_failure("two shares have this file ID; share the file again"),
            (FileState::Voided, _) => report_failure("this device was removed; ask an admin to restore the share"),
            (_, Some(ShareRecord::Saved)) if is_durable => (ShareState::Saved, None),
            (FileState::Live, _) => (ShareState::Pending, Some(self.describe_pending_share(file_id, context))),
            (_, Some(ShareRecord::Failed { reason })) => report_failure(reason),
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
        let tally = collection.tally_receipts(context.log);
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
            causes.push(
                "no other device that answers has the file key (run `reelswarm reshare` if they joined later)".into(),
            );
        }
        causes
    }
}

fn compute_shortfall(tally: &Tally, required_copy_count: usize, context: Context) -> Shortfall {
    let own_member_id = context.log.get_member_id(context.device_id);
    let member_count = tally.entry_members.iter().filter(|&&member_id| Some(member_id) != own_member_id).count();
    Shortfall {
        copy_count: required_copy_count.saturating_sub(tally.pinning_devices.len() + usize::from(tally.has_own_pin)),
        member_count: REQUIRED_ENTRY_MEMBERS.saturating_sub(member_count),
        lacks_key_receipt: !tally.has_key,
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
    for contact in collection.contacts.values() {
        match contact.status {
            Some(HolderStatus::Refused(refusal)) => *device_counts.entry(refusal.describe_cause()).or_default() += 1,
            None if contact.is_unreachable => *device_counts.entry("unreachable").or_default() += 1,
            _ => {}
        }
    }
    let causes: Vec<String> = device_counts.iter().map(|(cause, count)| format!("{count} {cause}")).collect();
    if causes.is_empty() { "selecting a replica".into() } else { format!("candidates: {}", causes.join(", ")) }
}
