//! The founder reviews the unconfirmed entries of a removed target, and confirms or rejects them.

use rand::RngExt;
use reelswarm_log::{Effect, FileChange, RemovalTarget};
use reelswarm_proto::replica::Command;

use super::DAY;
use super::operations::{Continuation, Operation};
use super::world::World;
use crate::cluster::FOUNDER_INDEX;

/// The entries of the other removals stay unconfirmed for good.
const REVIEW_PROBABILITY: f64 = 0.7;

impl World {
    pub fn schedule_review(&mut self, target: RemovalTarget) {
        if self.rng.random_bool(REVIEW_PROBABILITY) {
            self.schedule_operation(FOUNDER_INDEX, DAY..14 * DAY, Operation::Review(target));
        }
    }

    /// A rejection keeps the target's removals of other members, whose machines have been erased.
    pub fn review_entries(&mut self, target: RemovalTarget) {
        let (effects, root_key) =
            (self.get_founder_log().list_target_effects(target), self.get_root_key(FOUNDER_INDEX));
        if effects.is_empty() {
            return;
        }
        if self.rng.random() {
            return self.submit_command(
                FOUNDER_INDEX,
                Command::Confirm { effects, root_key },
                Continuation::Decide("Confirm"),
            );
        }
        let mut kept_targets = Vec::new();
        for effect in &effects {
            match effect.effect {
                Effect::Suspension(target) => {
                    kept_targets.push(target);
                    self.oracle.kept_removals.extend(self.list_targets(target));
                }
                Effect::Share(file_id) => {
                    self.trace_file(FOUNDER_INDEX, file_id, "rejects its share".into());
                    self.oracle.get_file(file_id).is_share_rejected = true;
                }
                Effect::Withdrawal(file_id) => {
                    self.trace_file(FOUNDER_INDEX, file_id, "rejects its retraction".into());
                    // The rejection also voids a share that is unconfirmed itself.
                    let share = FileChange { author: file_id.device(), file_id, is_retraction: false };
                    self.oracle.get_file(file_id).is_share_rejected |= !self.get_founder_log().is_change_valid(share);
                    self.protect_file_again(file_id);
                }
                _ => {}
            }
        }
        let command = Command::Reject { target, effects, kept_targets, undone: Vec::new(), root_key };
        self.submit_command(FOUNDER_INDEX, command, Continuation::Decide("Reject"));
    }
}
