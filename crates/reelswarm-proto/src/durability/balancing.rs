//! Finds the files for the moves that the `Balancer` wants, and adds their new holders. `release` ends the old pins.

use rand::RngExt;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::FileState;

use super::collection::Collection;
use super::contact::Contact;
use super::policy::Plan;
use super::{Context, Durability, DurabilityMessage, HolderStatus, Operation, Output, StoreUsage};

/// Bounds the time that one evaluation spends on the search for a file.
const MAX_SCANNED_FILE_COUNT: usize = 256;

impl Durability {
    fn is_balancing_device(&self, context: Context) -> bool {
        context.planner.is_storage(self.device_id) && context.refusal.is_none() && !self.is_draining
    }

    pub(super) fn get_store_usage(&self) -> StoreUsage {
        self.balancer.deduct_moves(self.copies.get_store_usage())
    }

    pub(super) fn handle_usage(&mut self, peer: DeviceId, usage: StoreUsage, needs_answer: bool, context: Context) {
        if self.is_balancing_device(context) && context.planner.is_storage(peer) {
            self.balancer.record_report(peer, usage);
            let answer = DurabilityMessage::Usage { usage: self.get_store_usage(), needs_answer: false };
            self.outputs.extend(needs_answer.then_some(Output::Send(peer, answer)));
        }
    }

    /// Ends the moves that are over, polls the other storage devices, and marks the files of new moves.
    pub(super) fn review_balance(&mut self, context: Context) {
        for file_id in self.balancer.list_moving_files() {
            if !self.plans.get(&file_id).is_some_and(Plan::is_balancing) {
                self.balancer.finish_move(file_id, !self.copies.get_copy(file_id).is_some_and(|copy| copy.is_pinned()));
                self.mark_file(file_id);
            }
        }
        if !(self.is_balancing_device(context) && context.is_ready()) {
            return;
        }
        if self.balancer.start_due_poll(self.copies.copy_count(), context.now) {
            let poll = DurabilityMessage::Usage { usage: self.get_store_usage(), needs_answer: true };
            let peers = context.planner.iter_storage_devices().filter(|&device_id| device_id != self.device_id);
            self.outputs.extend(peers.map(|peer| Output::Send(peer, poll.clone())));
        }
        while !self.is_repairing(context.now)
            && let Some(file_id) = self.start_balancing_move(context)
        {
            self.mark_file(file_id);
        }
    }

    fn start_balancing_move(&mut self, context: Context) -> Option<FileId> {
        let usage = self.get_store_usage();
        let target_ids = self.balancer.list_targets(usage, self.copies.get_mean_pin_bytes());
        for _ in 0..MAX_SCANNED_FILE_COUNT {
            if target_ids.is_empty() || !self.balancer.take_scan_budget() {
                break;
            }
            // With a common start, the two holders of a file would both try to move it.
            let copy_count = self.copies.copy_count();
            let draw_file = || self.copies.iter_file_ids().nth(self.rng.random_range(0..copy_count.max(1)));
            let file_id = self.copies.find_next_file(self.balancer.cursor.or_else(draw_file)?)?;
            self.balancer.cursor = Some(file_id);
            let copy = self.copies.get_copy(file_id).filter(|copy| copy.get_complete_pin_id().is_some());
            let is_movable = !self.plans.get(&file_id).is_some_and(Plan::has_work)
                && self.balancer.get_target(file_id).is_none()
                && !self.should_release_pin(file_id)
                && context.log.get_file_state(file_id) == FileState::Live;
            let Some(size_bytes) = copy.filter(|_| is_movable).map(|copy| copy.size_bytes()) else { continue };
            let holders = self.list_present_pinners(file_id, context);
            let mut replacements = target_ids.iter().filter(|&&target_id| {
                !holders.contains(&target_id) && context.planner.can_replace_holder(target_id, self.device_id, &holders)
            });
            if replacements.any(|&target_id| self.balancer.start_move(file_id, size_bytes, target_id, usage)) {
                return Some(file_id);
            }
        }
        None
    }
}

impl Collection {
    /// Asks `successor_id` for a pin once all `holders` have confirmed theirs, so that the release will succeed.
    /// Returns whether the successor has a pin, or `None` while that is open.
    pub fn poll_successor(
        &mut self,
        successor_id: DeviceId,
        holders: &[DeviceId],
        outputs: &mut Vec<Output>,
        context: Context,
    ) -> Option<bool> {
        let now = context.now;
        self.cancel_stalled_replicas(outputs, now);
        let successor = self.contacts.entry(successor_id).or_insert_with(|| Contact::new(now));
        if successor.selection_count > 0 {
            return (!successor.is_replica()).then(|| successor.has_pin());
        }
        self.query_holders(holders, now);
        if self.is_awaiting_holders(now) || self.contacts.values().any(Contact::is_awaiting_reply) {
            return None;
        }
        let is_ready =
            |contact: &Contact| contact.has_pin() && !contact.report.is_some_and(|report| report.is_repairing);
        let are_holders_ready = holders.iter().all(|device_id| is_ready(&self.contacts[device_id]));
        // One that is fetching the file succeeds another holder.
        let successor = self.contacts.get_mut(&successor_id).filter(|contact| {
            are_holders_ready && matches!(contact.status, Some(HolderStatus::Available { .. } | HolderStatus::Cached))
        });
        successor.map_or(Some(false), |contact| {
            contact.start_replica(Operation::Store, now);
            None
        })
    }
}
