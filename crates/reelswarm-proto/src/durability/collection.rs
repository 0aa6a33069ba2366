//! The requesting side: collects the receipts of other devices for one file.
//!
//! A collection is soft state. After a restart it begins again with a new nonce, from the pins that the log lists.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{Log, MemberId};

use super::contact::Contact;
use super::placement::Search;
use super::{Context, DurabilityMessage, HolderStatus, Nonce, Operation, Output, PinId, Receipt, ReceiptScope};

/// Receipts decide only while their nonce is at most this old. A holder that confirmed its copy long ago, while the
/// share lacked something else, may have lost it since.
const ROUND_VALIDITY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    Save,
    Repair,
    /// Ends this device's pin, with a handover if the file has no pin to spare.
    Release,
    /// Ends this device's pin if enough others exist.
    ReleaseSurplus,
}

impl Purpose {
    pub fn is_release(self) -> bool {
        matches!(self, Self::Release | Self::ReleaseSurplus)
    }
}

/// The sum of a collection's receipts.
#[derive(Default)]
pub(super) struct Tally {
    pub has_own_pin: bool,
    pub pinning_devices: Vec<DeviceId>,
    pub pinning_members: BTreeSet<MemberId>,
    /// The members that have the entry on disk, possibly including the requester's own.
    pub entry_members: BTreeSet<MemberId>,
    pub has_key: bool,
    pub has_takeover: bool,
}

pub(super) struct Collection {
    pub file_id: FileId,
    pub size_bytes: u64,
    pub required_copy_count: usize,
    pub purpose: Purpose,
    pub contacts: BTreeMap<DeviceId, Contact>,
    pub search: Search,
    /// The present round began before the `Share` existed, so its requests may have expired without a receipt.
    pub is_offer_round: bool,
    /// The requester's complete pin, if it counts toward the purpose.
    pub own_pin_id: Option<PinId>,
    /// The value of `own_pin_id` when `nonce` was drawn.
    prior_own_pin_id: Option<PinId>,
    nonce: Nonce,
    round_start_time: Duration,
}

impl Collection {
    pub fn new(
        file_id: FileId,
        size_bytes: u64,
        required_copy_count: usize,
        purpose: Purpose,
        rng: &mut StdRng,
        now: Duration,
    ) -> Self {
        Self {
            file_id,
            size_bytes,
            required_copy_count,
            purpose,
            contacts: BTreeMap::new(),
            search: Search::default(),
            is_offer_round: false,
            own_pin_id: None,
            prior_own_pin_id: None,
            nonce: Nonce(rng.random()),
            round_start_time: now,
        }
    }

    /// Draws a new nonce and asks every reachable contact again.
    pub fn start_round(&mut self, rng: &mut StdRng, now: Duration) {
        (self.nonce, self.round_start_time) = (Nonce(rng.random()), now);
        self.search.postpone_probes(now);
        self.prior_own_pin_id = self.own_pin_id;
        for contact in self.contacts.values_mut() {
            (contact.is_fresh, contact.prior_pin_id) = (false, contact.get_pin_id());
            contact.needs_request |= !contact.is_unreachable;
        }
    }

    /// Returns the receipts that may decide now, if they satisfy `is_sufficient`. Starts a new round if only that can
    /// make the latest receipts count.
    ///
    /// A pin counts only if it was confirmed both before and after the nonce was drawn. All counted pins therefore
    /// existed at that instant, and a pin that is handed over during a round never counts beside its successor.
    pub fn confirm_receipts(
        &mut self,
        is_sufficient: impl Fn(&Tally) -> bool,
        rng: &mut StdRng,
        context: Context,
    ) -> Option<Tally> {
        if !is_sufficient(&self.tally_receipts(context.log)) {
            return None;
        }
        if context.now > self.round_start_time + ROUND_VALIDITY
            || !is_sufficient(&self.tally_contacts(context.log, true, |_| true))
        {
            self.start_round(rng, context.now);
        }
        Some(self.tally_contacts(context.log, true, |contact| contact.is_fresh)).filter(is_sufficient)
    }

    /// Returns the latest receipts whatever their age. They guide placement and decide nothing.
    pub fn tally_receipts(&self, log: &Log) -> Tally {
        self.tally_contacts(log, false, |_| true)
    }

    fn tally_contacts(&self, log: &Log, requires_prior_pin: bool, filter: impl Fn(&Contact) -> bool) -> Tally {
        let is_counted =
            |pin_id: Option<PinId>, prior_pin_id| pin_id.is_some() && (!requires_prior_pin || pin_id == prior_pin_id);
        let mut tally = Tally { has_own_pin: is_counted(self.own_pin_id, self.prior_own_pin_id), ..Tally::default() };
        for (&device_id, contact) in &self.contacts {
            let Some(claim) = contact.claim.filter(|_| filter(contact) && log.is_current(device_id)) else { continue };
            tally.entry_members.extend(log.get_member_id(device_id));
            tally.has_key |= claim.has_key;
            if is_counted(claim.pin_id, contact.prior_pin_id) {
                tally.pinning_devices.push(device_id);
                tally.pinning_members.extend(log.get_member_id(device_id));
                tally.has_takeover |= claim.pin_id == contact.takeover_pin_id;
            }
        }
        tally
    }

    /// Asks those of `device_ids` that are not known as holders yet.
    pub fn query_holders(&mut self, device_ids: &[DeviceId], now: Duration) {
        for &device_id in device_ids {
            let contact = self.contacts.entry(device_id).or_insert_with(|| Contact::new(now));
            contact.needs_request |= !std::mem::replace(&mut contact.is_holder, true);
        }
    }

    pub fn count_awaited_holders(&self, now: Duration) -> usize {
        self.contacts.values().filter(|contact| contact.is_awaited_holder(self.size_bytes, now)).count()
    }

    /// Whether a holder is rereading its copy, or has yet to answer the present nonce.
    pub fn is_awaiting_holders(&self, now: Duration) -> bool {
        self.count_awaited_holders(now) > 0
            || self.contacts.values().any(|contact| contact.get_pin_id().is_some() && contact.is_awaiting_reply())
    }

    pub fn handle_reply(
        &mut self,
        peer: DeviceId,
        nonce: Nonce,
        status: HolderStatus,
        receipt: Option<Receipt>,
        context: Context,
    ) {
        let Some(contact) = self.contacts.get_mut(&peer).filter(|_| nonce == self.nonce) else { return };
        let scope = ReceiptScope {
            group_id: context.log.group_id(),
            requester: context.device_id,
            file_id: self.file_id,
            nonce,
        };
        let claim = receipt.and_then(|receipt| receipt.verify_claim(peer, scope));
        contact.record_reply(status, claim, self.size_bytes, context.now);
    }

    /// Lets an unreachable `peer` be probed again at once. Returns whether the collection has changed.
    pub fn handle_connect(&mut self, peer: DeviceId, now: Duration) -> bool {
        self.contacts.get(&peer).is_some_and(|contact| {
            contact.is_unreachable && !contact.is_replica() && contact.unanswered_since.is_none()
        }) && self.contacts.remove(&peer).is_some()
            && self.expedite_probes(now)
    }

    /// Returns whether the collection has changed.
    pub fn handle_disconnect(&mut self, peer: DeviceId) -> bool {
        let Some(contact) = self.contacts.get_mut(&peer) else { return false };
        if contact.unanswered_since.is_some() {
            contact.mark_unreachable();
        } else if contact.claim.is_some() || (contact.is_replica() && !contact.is_unreachable) {
            // The link may just have been idle, or the peer may have crashed: one more request tells which.
            (contact.is_fresh, contact.needs_request) = (false, true);
        }
        true
    }

    /// Applies reply timeouts and forgets removed devices.
    pub fn expire_contacts(&mut self, context: Context) {
        self.contacts.retain(|&device_id, _| context.log.is_current(device_id));
        self.contacts.values_mut().for_each(|contact| contact.apply_timeout(context.now));
    }

    pub fn send_requests(&mut self, outputs: &mut Vec<Output>, now: Duration) {
        let &mut Self { file_id, nonce, size_bytes, purpose, .. } = self;
        for (&peer, contact) in &mut self.contacts {
            if contact.poll_request(now) {
                let needs_reread = purpose.is_release() && !contact.is_replica() && !contact.has_confirmed_pin;
                let operation = if needs_reread { Operation::Reread } else { contact.operation };
                outputs.push(Output::Send(peer, DurabilityMessage::Request { file_id, nonce, size_bytes, operation }));
            }
        }
    }

    pub fn cancel_replicas(&self, outputs: &mut Vec<Output>) {
        let replicas = self.contacts.iter().filter(|(_, contact)| contact.is_replica());
        outputs
            .extend(replicas.map(|(&peer, _)| Output::Send(peer, DurabilityMessage::Cancel { file_id: self.file_id })));
    }
}
