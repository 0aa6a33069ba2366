//! Derives a file's risk and its next step from its present pins.
//!
//! Invariant: [`derive_step`] is a pure function. How a pin disappeared has no effect, so a restart, a removal and the
//! loss of a disk all lead to the same step.

use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};

use super::collection::Purpose;
use super::planner::{Candidate, Placement, PlacementPlanner, Priority, compute_affinity, count_predecessors};
use super::search::SEARCH_TIMEOUT;

/// Lets the two holdings entries of a handover arrive in either order.
const REPAIR_DELAY: Duration = Duration::from_secs(3);
/// Added for each device that precedes this one, so that normally only the first one acts.
pub(super) const STAGGER_DELAY: Duration = Duration::from_secs(10);
const MOVE_DELAY: Duration = Duration::from_secs(10);
/// Lets a handover finish before its surplus pin ends.
const SURPLUS_DELAY: Duration = Duration::from_mins(1);

/// What is wrong with a file's pins, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Risk {
    /// No other machine confirms a pin.
    SingleCopy,
    /// Fewer machines confirm a pin than the sharer asked for.
    MissingCopy,
    /// This device has to give up its pin.
    Handover,
    /// Fewer than two members have a pin on a storage device, or all pins are in one site.
    WeakHolders,
    /// Its release moves no data, so it does not wait behind the moves.
    SurplusPin,
    /// A pin would cover a further site elsewhere.
    None,
    /// Nothing is, but another storage device has more room for this one's pin.
    Imbalance,
}

/// What a device that has a pin knows about the file.
pub(super) struct Facts<'a> {
    pub file_id: FileId,
    pub device_id: DeviceId,
    pub required_count: usize,
    pub is_complete: bool,
    pub should_release: bool,
    /// A removed device has uploaded this copy, because the other holders did not confirm theirs.
    pub is_rescued: bool,
    /// The other devices that have a pin and are not absent.
    pub other_holders: &'a [DeviceId],
    /// Those of `other_holders` that are not known to be unreachable.
    pub reachable_holders: &'a [DeviceId],
    /// Devices of which one outranks a holder if any device does.
    pub candidates: &'a [DeviceId],
    /// How long a file waits for a spare pin on a device that is no better than its holders.
    pub spare_delay: Duration,
    /// How long this device leaves a move to a storage device to the holder that it replaces.
    pub mover_timeout: Duration,
}

/// This device's part in a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// It adds the missing pin and keeps its own.
    Keeper,
    /// Another holder is to add the missing pin. Two that did so at once would often choose different devices.
    Backup,
    /// It adds a better holder, and then ends its own pin.
    Mover,
    /// It adds a storage device or a second site if another holder has not, and keeps its own pin.
    BackupMover,
    /// It only ends its own pin.
    Surplus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Step {
    pub purpose: Purpose,
    pub risk: Risk,
    /// For how long the step must have been necessary before it starts.
    pub delay: Duration,
    /// The number of pins that a repair restores, and that any other step has to keep.
    pub copy_count: usize,
    pub role: Role,
}

impl Step {
    pub fn new(purpose: Purpose, risk: Risk, copy_count: usize) -> Self {
        Self { purpose, risk, delay: Duration::ZERO, copy_count, role: Role::Keeper }
    }

    pub fn adds_only_spare(self) -> bool {
        self.purpose == Purpose::Rebalance && matches!(self.role, Role::Keeper | Role::Backup)
    }
}

impl Facts<'_> {
    fn add_own_pin(&self, device_ids: &[DeviceId]) -> Vec<DeviceId> {
        [device_ids, &[self.device_id]].concat()
    }

    fn get_target_count(&self, planner: &PlacementPlanner) -> usize {
        planner.compute_target_count(self.required_count, &self.add_own_pin(self.other_holders))
    }

    /// Whether the file has fewer pins than the group keeps where there is room.
    pub fn lacks_pins(&self, planner: &PlacementPlanner) -> bool {
        planner.count_machines(&self.add_own_pin(self.other_holders)) < self.get_target_count(planner)
    }
}

/// Returns what this device has to do for the file, apart from a requested release.
pub(super) fn derive_step(facts: &Facts, planner: &PlacementPlanner) -> Option<Step> {
    let &Facts { file_id, device_id, required_count, other_holders, reachable_holders, .. } = facts;
    let holders = facts.add_own_pin(other_holders);
    let (pin_count, target_count) = (planner.count_machines(&holders), facts.get_target_count(planner));
    let confirmed_count = planner.count_machines(&facts.add_own_pin(reachable_holders));
    // A damaged holder is no source for others. It repairs its own copy, and the intact holders do the rest.
    let lacks_pins = facts.is_complete && pin_count < target_count;

    // The holders of a file that has all its pins may sleep until they are absent.
    if (lacks_pins || (facts.is_rescued && facts.is_complete)) && confirmed_count < required_count {
        let risk = if confirmed_count == 1 { Risk::SingleCopy } else { Risk::MissingCopy };
        let predecessor_count = count_predecessors(file_id, device_id, reachable_holders) as u32;
        // A release goes first, because it replaces the pin as well. Every candidate may decline it but accept a repair.
        let delay =
            if facts.should_release { SEARCH_TIMEOUT } else { REPAIR_DELAY + STAGGER_DELAY * predecessor_count };
        let copy_count = required_count.max(pin_count + 1);
        let role = if predecessor_count > 0 { Role::Backup } else { Role::Keeper };
        return Some(Step { delay, role, ..Step::new(Purpose::Repair, risk, copy_count) });
    }
    if facts.should_release || (holders.len() == required_count && planner.is_best_set(&holders)) {
        return None;
    }
    let candidates = Vec::from_iter(facts.candidates.iter().copied().filter(|id| !holders.contains(id)));
    let desired = list_target_holders(file_id, required_count, &holders, &candidates, planner);
    let is_weak = target_count > required_count || planner.is_in_one_site(&holders);
    let risk = if is_weak && pin_count <= target_count { Risk::WeakHolders } else { Risk::None };
    let step = Step { delay: MOVE_DELAY, ..Step::new(Purpose::Rebalance, risk, required_count) };
    if is_pin_surplus(file_id, device_id, required_count, facts.is_complete, other_holders, planner) {
        // Another holder may have made the move to the storage devices.
        let is_on_storage = !planner.is_storage(device_id) && other_holders.iter().all(|&id| planner.is_storage(id));
        return Some(Step {
            delay: if is_on_storage { MOVE_DELAY } else { SURPLUS_DELAY },
            role: Role::Surplus,
            risk: risk.min(Risk::SurplusPin),
            ..step
        });
    }
    // The sharer comes last, because it adds no pin while its share is pending.
    let get_precedence = |id| (!desired.contains(&id), id != file_id.device(), compute_affinity(file_id, id));
    let mut predecessors = reachable_holders.iter().filter(|&&id| get_precedence(id) > get_precedence(device_id));
    let has_predecessor = predecessors.clone().next().is_some();
    if facts.is_complete && !desired.contains(&device_id) {
        // The first mover adds every desired holder. Holders ping each other only while the file lacks a pin.
        return Some(Step { role: if lacks_pins && has_predecessor { Role::Backup } else { Role::Mover }, ..step });
    }
    // The holder that is to move may be asleep, or dead and not yet absent.
    if !lacks_pins && facts.is_complete && desired.iter().any(|&id| planner.is_storage(id) && !holders.contains(&id)) {
        return Some(Step { delay: facts.mover_timeout, role: Role::BackupMover, ..step });
    }
    if !lacks_pins && facts.is_complete && planner.is_in_one_site(&holders) && desired.len() > holders.len() {
        let backup_step = Step { delay: facts.mover_timeout, role: Role::BackupMover, ..step };
        return Some(if predecessors.any(|&id| !planner.is_outdated(id)) { backup_step } else { step });
    }
    if !lacks_pins || planner.device_count() <= holders.len() {
        return None;
    }
    let has_better_candidate = candidates.iter().any(|&candidate_id| planner.improves_holders(candidate_id, &holders));
    Some(Step {
        delay: if has_better_candidate { MOVE_DELAY } else { facts.spare_delay },
        role: if has_predecessor { Role::Backup } else { Role::Keeper },
        ..step
    })
}

/// Whether `other_holders` are better holders than any set with `device_id`.
pub(super) fn is_pin_surplus(
    file_id: FileId,
    device_id: DeviceId,
    required_count: usize,
    is_complete: bool,
    other_holders: &[DeviceId],
    planner: &PlacementPlanner,
) -> bool {
    if !is_complete {
        return planner.count_machines(other_holders) >= required_count;
    }
    !list_target_holders(file_id, required_count, &[other_holders, &[device_id]].concat(), &[], planner)
        .contains(&device_id)
}

/// Every holder gets the same result, so they agree on whose pin moves.
fn list_target_holders(
    file_id: FileId,
    copy_count: usize,
    holders: &[DeviceId],
    candidate_ids: &[DeviceId],
    planner: &PlacementPlanner,
) -> Vec<DeviceId> {
    let candidates = &Vec::from_iter(candidate_ids.iter().copied().map(Candidate::new));
    let priority = Priority::Location;
    planner.compute_target_holders(Placement {
        file_id,
        priority,
        copy_count,
        holders,
        movable_holders: holders,
        candidates,
    })
}
