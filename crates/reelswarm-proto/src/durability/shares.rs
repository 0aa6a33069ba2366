//! The state of this device's shares: pending until the receipts satisfy I10, then saved.

use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileState, Holding, Log};

use super::collection::{Collection, Tally};
use super::contact::Contact;
use super::copies::Requirement;
use super::holder::REQUEST_LIFETIME;
use super::records::{RecordKey, ShareRecord};
use super::search::Demand;
use super::{Claim, Context, Durability, HolderStatus, Operation, Output, Refusal};

/// Members besides the sharer that must have the entry on disk.
pub(super) const REQUIRED_ENTRY_MEMBERS: usize = 2;
/// In a smaller group, a share stays pending.
pub const MIN_SAVING_MEMBER_COUNT: usize = REQUIRED_ENTRY_MEMBERS + 1;
/// How long a receipt stands in for its holder's `Holdings` entry in a count of pins: the convergence time of the log.
pub(super) const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(30);
/// A replica has this long to finish after another device has, and is always awaited beyond this percentage. A further
/// pin would have to be released again, after rereads.
const CACHED_COPY_DELAY: Duration = Duration::from_secs(1);
const NEARLY_COMPLETE_PERCENT: u64 = 90;

/// Receipts are sent directly, so they can arrive before gossip delivers the pins that they confirm.
pub(super) struct UnannouncedPins {
    device_ids: Vec<DeviceId>,
    expiry_time: Duration,
}

/// Detects that a pending share has lost its only source.
#[derive(Default)]
pub(super) struct SourceWatch {
    /// The most bytes that any replica has had since the loss.
    max_replica_bytes: u64,
    /// Since when no complete copy has been known and no replica has gained pieces.
    loss_time: Option<Duration>,
}

/// What separates a share from `saved`.
#[derive(Default, PartialEq, Eq)]
pub(super) struct Shortfall {
    pub copy_count: usize,
    pub member_count: usize,
    pub lacks_key_receipt: bool,
}

impl Durability {
    /// Whether this process has started or resumed the share.
    pub(super) fn is_from_this_run(&self, file_id: FileId) -> bool {
        (file_id.device() == self.device_id && file_id.share_number().run_id == self.run_id)
            || self.resumed_ids.contains(&file_id)
    }

    /// Whether this process is sealing `file_id`.
    pub fn is_sealing(&self, file_id: FileId, state: FileState) -> bool {
        state == FileState::Offered && self.is_from_this_run(file_id) && !self.shares.contains_key(&file_id)
    }

    pub(super) fn is_unsaved_share(&self, file_id: FileId, state: FileState) -> bool {
        let is_live_share = state == FileState::Live && file_id.device() == self.device_id;
        self.is_sealing(file_id, state) || (is_live_share && !self.shares.contains_key(&file_id))
    }

    /// Fails this device's pending share once no complete, readable copy is known and no replica gains pieces.
    pub(super) fn review_share_source(
        &mut self,
        file_id: FileId,
        watch: &mut SourceWatch,
        collection: Option<&Collection>,
        context: Context,
    ) {
        let (mut replica_bytes, mut has_complete_replica) = (0, false);
        if let Some(Collection { contacts, size_bytes, .. }) = collection {
            replica_bytes = contacts.values().map(|contact| contact.completed_bytes).max().unwrap_or(0);
            has_complete_replica = contacts.values().any(|contact| contact.has_every_piece(*size_bytes, context.now));
        }
        // A restored database can lack the only copy of the `Rekey` under which the file key is wrapped.
        let has_key_epochs = context.log.has_dependencies(file_id);
        // An absent holder may return, and cannot have evicted a pin. It may have those epochs, unless it has answered
        // without a receipt.
        let may_have_epochs = |device_id| {
            let contact = collection.and_then(|collection| collection.contacts.get(&device_id));
            !self.has_share_failed(file_id) && !contact.is_some_and(|contact| contact.lacks_dependencies)
        };
        let is_source = |(device_id, holding): (DeviceId, Holding)| match has_key_epochs {
            _ if device_id == self.device_id => false,
            true => holding.is_pinned || !self.detector.is_absent(device_id),
            false => holding.is_pinned && may_have_epochs(device_id),
        };
        let has_complete_copy = self.copies.get_copy(file_id).is_some_and(|copy| copy.has_every_piece());
        let has_source = (has_key_epochs && (has_complete_copy || has_complete_replica))
            || context.log.list_holders(file_id).into_iter().any(is_source);
        let previous_loss_time = watch.loss_time.take();
        match self.shares.get(&file_id) {
            Some(ShareRecord::Failed { .. }) if has_source => self.resume_share(file_id),
            // The arrival of an epoch marks no file.
            Some(ShareRecord::Failed { .. }) if !has_key_epochs => {
                self.timers.schedule_timer(file_id, context.now + ANNOUNCEMENT_TIMEOUT)
            }
            Some(_) => {}
            None => {
                let has_progress = replica_bytes > watch.max_replica_bytes;
                watch.max_replica_bytes = if has_source { 0 } else { watch.max_replica_bytes.max(replica_bytes) };
                if !has_source && !has_progress && context.is_ready() {
                    let deadline =
                        *watch.loss_time.insert(previous_loss_time.unwrap_or(context.now)) + ANNOUNCEMENT_TIMEOUT;
                    if context.now < deadline {
                        self.timers.schedule_timer(file_id, deadline);
                    } else {
                        let lost_part = if has_key_epochs { "only complete copy" } else { "key" };
                        self.fail_lost_share(file_id, lost_part, context);
                    }
                }
            }
        }
    }

    /// Fails a pending share that cannot be saved without `lost_part`. The remaining pieces become cache, unless other
    /// holders count on this pin.
    fn fail_lost_share(&mut self, file_id: FileId, lost_part: &str, context: Context) {
        let reason = format!("its {lost_part} was lost before it was saved; retract it and share the file again");
        if context.list_other_pinners(file_id).is_empty() {
            self.copies.unseed_file(file_id);
            self.copies.end_pin(file_id);
        }
        self.set_share_record(file_id, ShareRecord::Failed { reason });
        self.outputs.push(Output::PublishLoss(file_id));
    }

    pub fn has_share_failed(&self, file_id: FileId) -> bool {
        matches!(self.shares.get(&file_id), Some(ShareRecord::Failed { .. }))
    }

    /// Makes a failed share pending again, because a complete copy has appeared.
    fn resume_share(&mut self, file_id: FileId) {
        // The failure made the remaining pieces cache, which may have been deleted since.
        if self.copies.has_sealed_copy(file_id) {
            self.copies.create_pin(file_id, None);
        }
        self.shares.remove(&file_id);
        self.mark_record(RecordKey::Share(file_id));
        self.outputs.push(Output::PublishLoss(file_id));
    }

    /// Seeds and pins the copy that sealing has committed.
    pub fn finish_share(&mut self, file_id: FileId, size_bytes: u64, now: Duration) {
        self.copies.commit_sealed_copy(file_id, size_bytes, now);
    }

    /// Has no effect unless this process is sealing `file_id`, so the copy has never counted toward durability.
    pub fn fail_share(&mut self, file_id: FileId, reason: String, log: &Log) {
        if self.is_sealing(file_id, log.get_file_state(file_id)) {
            self.copies.discard_sealed_copy(file_id);
            self.set_share_record(file_id, ShareRecord::Failed { reason });
        }
    }

    fn set_share_record(&mut self, file_id: FileId, record: ShareRecord) {
        self.shares.insert(file_id, record);
        self.mark_record(RecordKey::Share(file_id));
        self.mark_file(file_id);
    }

    /// The record of the copy, which outlasts a retraction, keeps whether the share was saved.
    pub(super) fn prune_share_record(&mut self, file_id: FileId, log: &Log) {
        if log.get_file_state(file_id) == FileState::Retracted && self.shares.get(&file_id) == Some(&ShareRecord::Saved)
        {
            self.copies.record_saved_share(file_id);
        }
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
        let pin_id = self.copies.get_copy(file_id).and_then(|copy| copy.get_complete_pin_id());
        let own_claim = pin_id.map(|_| Claim { has_key: false, pin_id, is_takeover: false });
        collection.round.record_claim(self.device_id, own_claim);
        if std::mem::replace(&mut collection.is_offer_round, is_offered) && !is_offered {
            collection.start_round(&mut self.rng, context.now);
        }
        let pinners = context.list_other_pinners(file_id);
        collection.query_holders(&pinners, context.now);
        // A receipt for a pin that the log does not list may be stale, and would suppress the pin's replacement.
        for (device_id, contact) in &mut collection.contacts {
            contact.needs_request |= contact.has_pin()
                && !pinners.contains(device_id)
                && context.now >= contact.last_request_time + ANNOUNCEMENT_TIMEOUT;
        }
        let (tally, required_copy_count) = (collection.tally_receipts(context), collection.required_copy_count);
        // While the file is offered, the copy that is being sealed stands for the sharer's pin.
        let is_own_pin_expected = is_offered && pin_id.is_none();
        let shortfall = compute_shortfall(&tally, required_copy_count - usize::from(is_own_pin_expected), context);
        if collection.iter_active_replicas(context.now).next().is_some() {
            // Otherwise every long transfer would end with a reread. The replica checks each piece that it gets.
            self.copies.extend_verification(file_id, context.now);
        }
        let is_sufficient =
            |tally: &Tally| compute_shortfall(tally, required_copy_count, context) == Shortfall::default();
        if !is_offered
            && !matches!(context.refusal, Some(Refusal::WriteFailure | Refusal::Syncing))
            && let Some(confirmed) = collection.confirm_receipts(is_sufficient, &mut self.rng, context)
            && (!confirmed.pinning_devices.contains(&self.device_id)
                || self.copies.ensure_verified(file_id, Requirement::RECENT, context.now))
        {
            self.set_share_record(file_id, ShareRecord::Saved);
            self.record_unannounced_pins(file_id, confirmed.pinning_devices, context.now);
            // Unlike `Cancel`, a query lets a slower replica continue for a while, in case a pin moves to it.
            for device_id in Vec::from_iter(collection.iter_active_replicas(context.now)) {
                collection.contacts.insert(device_id, Contact::new(context.now));
                collection.send_requests(&mut self.outputs, context.now);
            }
            return true;
        }
        if !is_offered {
            pin_cached_copies(collection, shortfall.copy_count, &tally.pinning_devices, context);
            let cached = collection.contacts.values().filter(|contact| contact.status == Some(HolderStatus::Cached));
            for time in
                cached.map(|contact| contact.last_reply_time + CACHED_COPY_DELAY).filter(|&time| context.now < time)
            {
                self.timers.schedule_timer(file_id, time);
            }
        }
        if shortfall.lacks_key_receipt {
            collection.query_key_holders(context);
        }
        collection.review_replica_rates(&mut self.outputs, context);
        let mut holders = tally.pinning_devices;
        holders.extend(is_own_pin_expected.then_some(self.device_id));
        let demand = Demand {
            replica_count: shortfall.copy_count.saturating_sub(collection.count_awaited_holders(context.now)),
            needs_receipts: !is_offered && (shortfall.member_count > 0 || shortfall.lacks_key_receipt),
            holders: &holders,
        };
        self.meet_demand(collection, &demand, context);
        false
    }

    /// Counts the pins of `device_ids`, which have sent receipts, until the log lists them.
    pub(super) fn record_unannounced_pins(&mut self, file_id: FileId, mut device_ids: Vec<DeviceId>, now: Duration) {
        device_ids.retain(|&device_id| device_id != self.device_id);
        if !device_ids.is_empty() {
            self.unannounced_pins
                .insert(file_id, UnannouncedPins { device_ids, expiry_time: now + ANNOUNCEMENT_TIMEOUT });
        }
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
}

/// Lets devices that fetch the file for their users, and finish before the replicas, supply the `missing_count` pins.
fn pin_cached_copies(collection: &mut Collection, missing_count: usize, pinners: &[DeviceId], context: Context) {
    let (size_bytes, now) = (collection.size_bytes, context.now);
    let mut holders = pinners.to_vec();
    holders.extend(
        collection
            .iter_active_replicas(now)
            .filter(|id| collection.contacts[id].completed_bytes * 100 >= size_bytes * NEARLY_COMPLETE_PERCENT),
    );
    for (&device_id, contact) in collection.contacts.iter_mut().filter(|(_, contact)| contact.selection_count == 0) {
        match contact.status {
            // The open request is answered again when that fetch ends.
            Some(HolderStatus::Available { has_copy: true, .. }) => {
                contact.needs_request |= now >= contact.last_request_time + REQUEST_LIFETIME / 2;
            }
            Some(HolderStatus::Cached)
                if holders.len() < pinners.len() + missing_count
                    && now >= contact.last_reply_time + CACHED_COPY_DELAY
                    && context.planner.rank_location(device_id, &holders).adds_machine
                    && context.log.get_member_id(device_id) != context.log.get_member_id(context.device_id) =>
            {
                contact.start_replica(Operation::Store, now);
                contact.completed_bytes = size_bytes;
                holders.push(device_id);
            }
            _ => {}
        }
    }
}

pub(super) fn compute_shortfall(tally: &Tally, required_copy_count: usize, context: Context) -> Shortfall {
    let own_member_id = context.log.get_member_id(context.device_id);
    let member_count = tally.entry_members.iter().filter(|&&member_id| Some(member_id) != own_member_id).count();
    Shortfall {
        copy_count: required_copy_count.saturating_sub(tally.copy_count),
        member_count: REQUIRED_ENTRY_MEMBERS.saturating_sub(member_count),
        lacks_key_receipt: !tally.has_key,
    }
}
