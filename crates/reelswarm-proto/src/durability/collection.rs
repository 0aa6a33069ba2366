//! The requesting side: collects the receipts of other devices for one file.
//!
//! A collection is soft state. After a restart it begins again with a new nonce, from the pins that the log lists.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::MemberId;

use super::contact::Contact;
use super::round::{Decision, ReceiptRound};
use super::search::Search;
use super::trial::ReplicaTrial;
use super::{
    Claim, Context, DeviceReport, DurabilityMessage, HolderStatus, Nonce, Operation, Output, Receipt, ReceiptScope,
};
use crate::version::Appended;

/// A repair asks for space in the reserves only after it has searched for this long. Such a pin is soon handed over.
const RESERVE_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    Save,
    Repair,
    /// Ends this device's pin on request, with a handover if the file has no pin to spare.
    Release,
    /// Ends this device's pin if enough better holders exist or can be added.
    Rebalance,
}

impl Purpose {
    pub fn is_release(self) -> bool {
        matches!(self, Self::Release | Self::Rebalance)
    }
}

/// The sum of a collection's receipts.
#[derive(Default)]
pub(super) struct Tally {
    pub pinning_devices: Vec<DeviceId>,
    /// The machines of `pinning_devices`.
    pub copy_count: usize,
    pub pinning_members: BTreeSet<MemberId>,
    /// The members that have the entry on disk, possibly including the requester's own.
    pub entry_members: BTreeSet<MemberId>,
    /// A device on another machine than the requester's has the file key.
    pub has_key: bool,
    pub has_takeover: bool,
}

impl Tally {
    fn new(claims: &[(DeviceId, Claim)], context: Context) -> Self {
        let mut tally = Self::default();
        for &(device_id, claim) in claims.iter().filter(|(device_id, _)| context.log.is_current(*device_id)) {
            tally.entry_members.extend(context.log.get_member_id(device_id));
            tally.has_key |=
                claim.has_key && context.planner.rank_location(device_id, &[context.device_id]).adds_machine;
            tally.has_takeover |= claim.is_takeover;
            if claim.pin_id.is_some() {
                tally.pinning_devices.push(device_id);
                tally.pinning_members.extend(context.log.get_member_id(device_id));
            }
        }
        Self { copy_count: context.planner.count_machines(&tally.pinning_devices), ..tally }
    }
}

pub(super) struct Collection {
    pub file_id: FileId,
    pub size_bytes: u64,
    pub required_copy_count: usize,
    pub purpose: Purpose,
    pub contacts: BTreeMap<DeviceId, Contact>,
    pub search: Search,
    pub trial: ReplicaTrial,
    /// The storage device to which a rebalancing gives this device's pin, although it is no better a holder.
    pub successor_id: Option<DeviceId>,
    /// The present round began before the `Share` existed, so its requests may have expired without a receipt.
    pub is_offer_round: bool,
    /// The receipts that are being collected may end this device's pin. A rebalancing first adds holders.
    pub is_releasing: bool,
    pub round: ReceiptRound<DeviceId>,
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
            trial: ReplicaTrial::default(),
            successor_id: None,
            is_offer_round: false,
            is_releasing: purpose == Purpose::Release,
            round: ReceiptRound::new(Nonce(rng.random()), now),
        }
    }

    pub fn start_round(&mut self, rng: &mut StdRng, now: Duration) {
        self.round.renew_nonce(Nonce(rng.random()), now);
        self.repeat_requests(now);
    }

    /// Asks every reachable contact again, after the nonce has changed.
    pub fn repeat_requests(&mut self, now: Duration) {
        self.search.postpone_probes(now);
        self.contacts.values_mut().for_each(|contact| contact.needs_request |= !contact.is_unreachable);
    }

    /// Returns the receipts that may decide now, if they satisfy `is_sufficient`. Starts a new round if only that can
    /// make the latest receipts count.
    pub fn confirm_receipts(
        &mut self,
        is_sufficient: impl Fn(&Tally) -> bool,
        rng: &mut StdRng,
        context: Context,
    ) -> Option<Tally> {
        match self.round.evaluate_claims(|claims| is_sufficient(&Tally::new(claims, context)), context.now) {
            Decision::Confirm(claims) => return Some(Tally::new(&claims, context)),
            Decision::RenewNonce => self.start_round(rng, context.now),
            Decision::Wait => {}
        }
        None
    }

    /// Returns the latest receipts whatever their age. They guide placement and decide nothing.
    pub fn tally_receipts(&self, context: Context) -> Tally {
        Tally::new(&self.round.list_latest_claims(), context)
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
            || self.contacts.values().any(|contact| contact.has_pin() && contact.is_awaiting_reply())
    }

    pub fn handle_reply(
        &mut self,
        peer: DeviceId,
        nonce: Nonce,
        status: HolderStatus,
        receipt: Option<Receipt>,
        report: Option<DeviceReport>,
        context: Context,
    ) {
        let Some(contact) = self.contacts.get_mut(&peer).filter(|_| nonce == self.round.nonce()) else { return };
        let scope = ReceiptScope {
            group_id: context.log.group_id(),
            requester: context.device_id,
            file_id: self.file_id,
            nonce,
        };
        let receipt = receipt.filter(|&receipt| {
            contact.verified_receipt == Some((nonce, receipt)) || receipt.verify_claim(peer, scope).is_some()
        });
        contact.verified_receipt = receipt.map(|receipt| (nonce, receipt));
        let claim = receipt.map(|receipt| receipt.claim);
        // Only a device that was asked to take over can succeed the requester.
        let claim = claim.map(|claim| Claim { is_takeover: claim.is_takeover && contact.selection_count > 0, ..claim });
        if let Some(pin_id) = claim.and_then(|claim| claim.pin_id)
            && contact.pin_id.replace(pin_id) != Some(pin_id)
        {
            contact.reread_time = None;
        }
        contact.report = report.or(contact.report);
        contact.record_reply(status, claim.is_some_and(|claim| claim.pin_id.is_some()), self.size_bytes, context.now);
        self.round.record_claim(peer, claim);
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
        } else if self.round.get_latest_claim(peer).is_some() || (contact.is_replica() && !contact.is_unreachable) {
            // The link may just have been idle, or the peer may have crashed: one more request tells which.
            contact.needs_request = true;
            self.round.suspend_claim(peer);
        }
        true
    }

    /// Applies reply timeouts and forgets the devices that are removed or on an excluded machine.
    pub fn expire_contacts(&mut self, context: Context) {
        self.contacts.retain(|&id, _| context.log.is_current(id) && self.search.accepts_machine(id, context));
        self.round.retain_devices(|device_id| device_id == context.device_id || self.contacts.contains_key(&device_id));
        for (&device_id, contact) in &mut self.contacts {
            contact.apply_timeout(context.now);
            if contact.is_unreachable {
                self.round.record_claim(device_id, None);
            }
        }
    }

    pub fn send_requests(&mut self, outputs: &mut Vec<Output>, now: Duration) {
        let (file_id, size_bytes, purpose, nonce) = (self.file_id, self.size_bytes, self.purpose, self.round.nonce());
        let lacks_room =
            !self.search.is_optional && !self.search.is_spare_release && self.search.get_age(now) >= RESERVE_DELAY;
        let verification_level = self.get_verification_level();
        let may_use_reserve = purpose == Purpose::Repair && lacks_room;
        for (&peer, contact) in &mut self.contacts {
            if contact.poll_request(now) {
                contact.options.verification_level = verification_level;
                contact.options.may_use_reserve |= may_use_reserve;
                contact.options.is_rebalance = purpose == Purpose::Rebalance;
                (contact.options.is_background, contact.options.lacks_room) = (self.search.is_background, lacks_room);
                let (operation, options) = (contact.operation, Appended(Some(contact.options)));
                let request = DurabilityMessage::Request { file_id, nonce, size_bytes, operation, options };
                outputs.push(Output::Send(peer, request));
            }
        }
    }

    pub fn cancel_replica(&mut self, device_id: DeviceId, outputs: &mut Vec<Output>) {
        self.contacts
            .entry(device_id)
            .and_modify(|contact| (contact.operation, contact.status) = (Operation::Query, None));
        outputs.push(Output::Send(device_id, DurabilityMessage::Cancel { file_id: self.file_id }));
    }

    pub fn cancel_replicas(&self, outputs: &mut Vec<Output>) {
        let replicas = self.contacts.iter().filter(|(_, contact)| contact.is_replica());
        outputs
            .extend(replicas.map(|(&peer, _)| Output::Send(peer, DurabilityMessage::Cancel { file_id: self.file_id })));
    }
}
