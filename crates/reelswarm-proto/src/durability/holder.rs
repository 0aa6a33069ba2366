//! The responding side: accepts requests to pin a file, and issues receipts.

use std::collections::BTreeMap;
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::FileState;

use super::announcements::BackgroundChange;
use super::copies::Requirement;
use super::{
    Claim, Context, Durability, DurabilityMessage, HolderStatus, Nonce, Operation, Output, Receipt, ReceiptScope,
    Refusal, RequestOptions, SpacePurpose, VerificationLevel, is_replicated,
};
use crate::version::Appended;

/// Open requests of one peer. Further ones are refused as `Busy`.
const MAX_REQUESTS_PER_PEER: usize = 256;
/// Files that have open requests. Requests for further files are refused as `Busy`.
const MAX_REQUESTED_FILES: usize = 4096;
/// Running fetches at which this device refuses further replicas as `Busy`.
const MAX_REPLICA_FETCHES: usize = 32;
/// How long a request stays open without being repeated.
pub(super) const REQUEST_LIFETIME: Duration = Duration::from_secs(30);
/// The same for an accepted request to pin. Progress of the fetch also renews it.
const ACCEPTED_REQUEST_LIFETIME: Duration = Duration::from_mins(10);
/// A move or a surplus pin, whose copy stays as cache, is released against a read of at most this age.
const MAX_REBALANCE_READ_AGE: Duration = Duration::from_hours(23);

/// A request whose answer may still change.
#[derive(Clone, Copy)]
pub(super) struct OpenRequest {
    nonce: Nonce,
    /// The requester's statement, used only until the file's entry arrives.
    size_bytes: u64,
    operation: Operation,
    options: RequestOptions,
    /// Space is allocated, and the copy will be pinned when it is complete.
    is_accepted: bool,
    /// When the peer first asked for `operation`.
    arrival_time: Duration,
    renewal_time: Duration,
    last_answer: Option<(Discriminant<HolderStatus>, Option<Claim>)>,
    /// The latest receipt for `nonce`, so that each poll of a transfer costs no key unwrapping and no signature.
    last_receipt: Option<Receipt>,
}

impl OpenRequest {
    /// `min_read_time` is the earliest start of a read on which a rebalancing may rely.
    fn get_requirement(&self, min_read_time: Duration) -> Requirement {
        match self.operation {
            Operation::Query => Requirement::Level(self.options.verification_level),
            // The file can do without this pin, or the release that follows demands a read of one of the pins.
            Operation::Store if self.options.is_rebalance => Requirement::Level(self.options.verification_level),
            Operation::Takeover if self.options.is_background => Requirement::Level(self.options.verification_level),
            Operation::Reread if self.options.is_rebalance => Requirement::ReadSince(min_read_time),
            // A cached copy may have decayed since it was checked.
            Operation::Store => Requirement::RECENT,
            // The sender may delete an intact copy on the receipt. No user waits for it, so it can await a reread.
            Operation::Takeover | Operation::Reread => Requirement::RereadSince(self.arrival_time),
        }
    }

    fn is_save(&self) -> bool {
        self.operation == Operation::Store && !self.options.is_background
    }

    fn get_space_purpose(&self) -> SpacePurpose {
        if self.options.may_use_reserve { SpacePurpose::Repair } else { SpacePurpose::Store }
    }

    fn get_expiry_time(&self) -> Duration {
        self.renewal_time + if self.is_accepted { ACCEPTED_REQUEST_LIFETIME } else { REQUEST_LIFETIME }
    }
}

#[derive(Default)]
pub(super) struct RequestTable {
    requests: BTreeMap<FileId, BTreeMap<DeviceId, OpenRequest>>,
    request_counts: BTreeMap<DeviceId, usize>,
}

impl RequestTable {
    /// Returns `false` if a limit is reached.
    fn insert_request(
        &mut self,
        file_id: FileId,
        peer: DeviceId,
        nonce: Nonce,
        size_bytes: u64,
        (operation, options): (Operation, RequestOptions),
        now: Duration,
    ) -> bool {
        let previous = self.remove_request(file_id, peer);
        let has_capacity = self.request_counts.get(&peer).is_none_or(|&count| count < MAX_REQUESTS_PER_PEER)
            && (self.has_file(file_id) || self.requests.len() < MAX_REQUESTED_FILES);
        if has_capacity {
            let repeated = previous.filter(|previous| previous.operation == operation);
            let (is_accepted, arrival_time) =
                repeated.map_or((false, now), |request| (request.is_accepted, request.arrival_time));
            let request = OpenRequest {
                nonce,
                size_bytes,
                operation,
                options,
                is_accepted,
                arrival_time,
                renewal_time: now,
                last_answer: None,
                last_receipt: previous
                    .filter(|previous| previous.nonce == nonce)
                    .and_then(|previous| previous.last_receipt),
            };
            self.requests.entry(file_id).or_default().insert(peer, request);
            *self.request_counts.entry(peer).or_default() += 1;
        }
        has_capacity
    }

    pub fn remove_request(&mut self, file_id: FileId, peer: DeviceId) -> Option<OpenRequest> {
        let requests = self.requests.get_mut(&file_id)?;
        let request = requests.remove(&peer)?;
        if requests.is_empty() {
            self.requests.remove(&file_id);
        }
        self.request_counts.entry(peer).and_modify(|count| *count -= 1);
        Some(request)
    }

    pub fn has_file(&self, file_id: FileId) -> bool {
        self.requests.contains_key(&file_id)
    }

    pub fn has_accepted_request(&self, file_id: FileId) -> bool {
        self.requests.get(&file_id).is_some_and(|requests| requests.values().any(|request| request.is_accepted))
    }

    /// Whether `file_id` has accepted requests, and can do without each of those pins.
    pub fn has_only_optional_requests(&self, file_id: FileId) -> bool {
        let requests = self.requests.get(&file_id).into_iter().flat_map(BTreeMap::values);
        requests.filter(|request| request.is_accepted).map(|request| request.options.is_rebalance).min() == Some(true)
    }

    /// Returns the arrival of the oldest accepted request of a share that is being saved.
    pub fn find_oldest_save(&self) -> Option<Duration> {
        let requests = self.requests.values().flat_map(BTreeMap::values);
        let saves = requests.filter(|request| request.is_accepted && request.is_save());
        saves.map(|request| request.arrival_time).min()
    }

    pub fn iter_files(&self) -> impl Iterator<Item = FileId> {
        self.requests.keys().copied()
    }

    pub fn renew_requests(&mut self, file_id: FileId, now: Duration) {
        let requests = self.requests.get_mut(&file_id).into_iter().flat_map(BTreeMap::values_mut);
        requests.filter(|request| request.is_accepted).for_each(|request| request.renewal_time = now);
    }

    fn list_requests(&self, file_id: FileId) -> Vec<(DeviceId, OpenRequest)> {
        self.requests.get(&file_id).into_iter().flatten().map(|(peer, request)| (*peer, *request)).collect()
    }

    fn get_request(&mut self, file_id: FileId, peer: DeviceId) -> &mut OpenRequest {
        self.requests.get_mut(&file_id).and_then(|requests| requests.get_mut(&peer)).expect("the request was listed")
    }
}

impl Durability {
    pub(super) fn handle_request(
        &mut self,
        file_id: FileId,
        peer: DeviceId,
        nonce: Nonce,
        size_bytes: u64,
        (operation, options): (Operation, RequestOptions),
        now: Duration,
    ) {
        let previous = self.requests.requests.get(&file_id).and_then(|requests| requests.get(&peer));
        if previous.is_some_and(|request| request.is_accepted) && !operation.requests_pin() {
            // A requester that has restarted probes its replica before it repeats the request.
            self.copies.defer_cancellation(file_id, now + REQUEST_LIFETIME);
        }
        if self.requests.insert_request(file_id, peer, nonce, size_bytes, (operation, options), now) {
            self.mark_file(file_id);
        } else {
            self.refuse_request(file_id, peer, nonce, Refusal::Busy);
        }
    }

    /// Returns the earliest start of a read on which a rebalancing may rely.
    pub(super) fn get_min_read_time(&self, now: Duration) -> Duration {
        now.saturating_sub(MAX_REBALANCE_READ_AGE).max(self.last_unready_time)
    }

    fn ensure_verified(&mut self, file_id: FileId, request: &OpenRequest, now: Duration) -> bool {
        self.copies.ensure_verified(file_id, request.get_requirement(self.get_min_read_time(now)), now)
    }

    fn refuse_request(&mut self, file_id: FileId, peer: DeviceId, nonce: Nonce, refusal: Refusal) {
        let status = HolderStatus::Refused(refusal);
        self.outputs.push(Output::Send(
            peer,
            DurabilityMessage::Reply { file_id, nonce, status, receipt: None, report: Appended(None) },
        ));
    }

    pub(super) fn refuse_pin_requests(&mut self, file_id: FileId, refusal: Refusal) {
        for (peer, request) in self.requests.list_requests(file_id) {
            if request.is_accepted {
                self.requests.remove_request(file_id, peer);
                self.refuse_request(file_id, peer, request.nonce, refusal);
            }
        }
    }

    /// Expires requests, allocates space for those that ask for a pin, and pins a complete copy for the first of them.
    pub(super) fn accept_requests(&mut self, file_id: FileId, state: FileState, context: Context) {
        for (peer, request) in self.requests.list_requests(file_id) {
            if context.now >= request.get_expiry_time() || !context.log.is_current(peer) {
                self.requests.remove_request(file_id, peer);
                continue;
            }
            let is_accepted = request.operation.requests_pin()
                && (state == FileState::Offered || is_replicated(state))
                && self.copies.get_copy(file_id).is_none_or(|copy| copy.get_complete_pin_id().is_none())
                && self.find_refusal(file_id, &request, context).is_none();
            self.requests.get_request(file_id, peer).is_accepted = is_accepted;
            if !is_accepted {
                if request.options.lacks_room && self.find_refusal(file_id, &request, context) == Some(Refusal::NoSpace)
                {
                    let size_bytes = self.copies.get_size(file_id, context.log).unwrap_or(request.size_bytes);
                    self.displace_spare_pins(size_bytes, context);
                }
                continue;
            }
            if !self.copies.has_sealed_copy(file_id) {
                if request.options.is_background {
                    self.announcements.defer_evictions(self.read_clocks(context));
                }
                let size_bytes = self.copies.get_size(file_id, context.log).unwrap_or(request.size_bytes);
                self.copies.allocate_replica(file_id, size_bytes, request.get_space_purpose(), context.now);
            }
            let is_takeover = request.operation == Operation::Takeover;
            // The ciphertext of a pinned file needs its copies even while the log lacks an epoch of its key.
            let is_repair = request.options.is_background && is_replicated(state);
            if (is_repair || context.log.has_dependencies(file_id))
                && self.ensure_verified(file_id, &request, context.now)
            {
                self.copies.create_pin(file_id, is_takeover.then_some((peer, request.nonce)));
                if request.options.is_background {
                    let change = match request.options.is_rebalance {
                        true => BackgroundChange::OptionalPin,
                        false => BackgroundChange::RequiredPin,
                    };
                    self.announcements.defer_change(file_id, change, self.read_clocks(context));
                }
            }
        }
    }

    /// Returns why this device would not take a new pin of `file_id`.
    fn find_refusal(&self, file_id: FileId, request: &OpenRequest, context: Context) -> Option<Refusal> {
        // A copy that the user gave up is pinned again to replace a lost one, but not for another holder's convenience.
        let is_takeover = request.operation == Operation::Takeover;
        let is_declined =
            is_takeover && self.copies.get_copy(file_id).is_some_and(|copy| copy.is_given_up() || copy.is_pinned());
        if context.refusal.is_some() {
            context.refusal
        } else if self.copies.get_copy(file_id).is_some_and(|copy| copy.has_recurring_damage) {
            Some(Refusal::FetchFailure)
        } else if self.is_draining || is_declined {
            Some(Refusal::Releasing)
        } else if (!self.copies.has_sealed_copy(file_id) && self.copies.fetch_count() >= MAX_REPLICA_FETCHES)
            || ((is_takeover || request.options.is_background) && self.is_busy_for_background(file_id, context.now))
        {
            Some(Refusal::Busy)
        } else if request.options.is_rebalance
            && let Some(refusal) = self.find_rebalance_refusal(file_id, context)
        {
            Some(refusal)
        } else if is_takeover && let Some(refusal) = self.find_takeover_refusal(file_id) {
            Some(refusal)
        } else if is_takeover && !request.is_accepted && self.copies.is_reread_refused(file_id) {
            // A transfer would only add to the copies that wait for their rereads.
            Some(Refusal::Busy)
        } else {
            let size_bytes = self.copies.get_size(file_id, context.log).unwrap_or(request.size_bytes);
            (!self.copies.has_replica_space(file_id, size_bytes, request.get_space_purpose()))
                .then_some(Refusal::NoSpace)
        }
    }

    /// Replies to each request whose answer has changed, and closes those whose answer is final.
    pub(super) fn answer_requests(&mut self, file_id: FileId, state: FileState, context: Context) {
        for (peer, request) in self.requests.list_requests(file_id) {
            let status = self.derive_status(file_id, peer, &request, context);
            if status == HolderStatus::Verifying
                && self.copies.get_copy(file_id).is_some_and(|copy| copy.is_checking_presence())
            {
                // The result of the check marks the file, so an interim reply would only add a message.
                self.timers.schedule_timer(file_id, request.get_expiry_time());
                continue;
            }
            let claim = (context.refusal.is_none() && context.log.has_dependencies(file_id)).then(|| {
                let pin = self
                    .copies
                    .get_copy(file_id)
                    .and_then(|copy| copy.pin())
                    .filter(|_| status == HolderStatus::Pinned);
                Claim {
                    has_key: request.last_receipt.is_some_and(|receipt| receipt.claim.has_key)
                        || context.keyring.unwrap_file_key(context.log, file_id).is_some(),
                    pin_id: pin.map(|pin| pin.pin_id),
                    is_takeover: pin.is_some_and(|pin| pin.takeover == Some((peer, request.nonce))),
                }
            });
            if claim.is_some_and(|claim| claim.pin_id.is_some()) {
                self.restart_release_round(file_id, context.now);
            }
            let answer = Some((discriminant(&status), claim));
            if std::mem::replace(&mut self.requests.get_request(file_id, peer).last_answer, answer) != answer {
                let nonce = request.nonce;
                let scope = ReceiptScope { group_id: context.log.group_id(), requester: peer, file_id, nonce };
                // Only a save counts a receipt without a pin, and a signature costs more than all the rest of a probe.
                let is_useful = |claim: &Claim| {
                    claim.pin_id.is_some() || request.options.verification_level == VerificationLevel::Recent
                };
                let receipt = claim.filter(is_useful).map(|claim| {
                    let unchanged = request.last_receipt.filter(|receipt| receipt.claim == claim);
                    unchanged.unwrap_or_else(|| Receipt::sign(context.signing_key, scope, claim))
                });
                self.requests.get_request(file_id, peer).last_receipt = receipt;
                let report = Appended(Some(self.build_report(file_id, context)));
                let reply = DurabilityMessage::Reply { file_id, nonce, status, receipt, report };
                self.outputs.push(if claim.is_some() {
                    Output::SendAfterWrite(peer, reply)
                } else {
                    Output::Send(peer, reply)
                });
            }
            let is_in_progress = matches!(
                status,
                HolderStatus::Fetching { .. }
                    | HolderStatus::Verifying
                    | HolderStatus::Available { has_copy: true, .. }
            );
            if state == FileState::Retracted || (claim.is_some() && !is_in_progress) {
                self.requests.remove_request(file_id, peer);
            } else {
                self.timers.schedule_timer(file_id, request.get_expiry_time());
            }
        }
    }

    fn derive_status(
        &mut self,
        file_id: FileId,
        peer: DeviceId,
        request: &OpenRequest,
        context: Context,
    ) -> HolderStatus {
        let copy = self.copies.get_copy(file_id);
        let is_complete = copy.is_some_and(|copy| copy.is_complete());
        if let Some(refusal) = context.refusal {
            HolderStatus::Refused(refusal)
        } else if self.should_withhold_pin(file_id, peer)
            || (request.options.is_rebalance && self.relies_on_pin(file_id, peer, context))
        {
            HolderStatus::Refused(Refusal::Releasing)
        } else if copy.is_some_and(|copy| copy.get_complete_pin_id().is_some()) {
            if self.ensure_verified(file_id, request, context.now) {
                HolderStatus::Pinned
            } else if !request.operation.requests_pin()
                && self.copies.is_reread_refused(file_id)
                && self.copies.get_copy(file_id).is_some_and(|copy| !copy.is_checking_presence())
            {
                HolderStatus::Refused(Refusal::Busy)
            } else {
                HolderStatus::Verifying
            }
        } else if let Some(refusal) = self.find_refusal(file_id, request, context) {
            HolderStatus::Refused(refusal)
        } else if !self.requests.has_accepted_request(file_id) && !copy.is_some_and(|copy| copy.is_pinned()) {
            if is_complete {
                return HolderStatus::Cached;
            }
            HolderStatus::Available {
                free_bytes: self.copies.get_available_bytes(),
                has_copy: copy.is_some_and(|copy| copy.is_stored_or_arriving()),
                fetch_count: self.copies.count_transfers() as u32,
            }
        } else if is_complete {
            HolderStatus::Verifying
        } else {
            HolderStatus::Fetching { completed_bytes: self.copies.get_fetched_bytes(file_id) }
        }
    }
}
