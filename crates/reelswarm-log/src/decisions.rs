//! Indexes the decisions of admins that are in effect: removals, and the entries that cite one.
//!
//! `Membership` decides which decisions have authority, and builds a new table when that can have changed.

use std::collections::{HashMap, HashSet};

use reelswarm_crypto::DeviceId;

use crate::payload::{RemovalTarget, Remove, Retract};
use crate::{EntryId, EntryKind, ShareRanges, VerifiedEntry};

/// How far an entry counts, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Validity {
    Void,
    /// No removal of its author names it. It has only the effects that grant no access and can be undone.
    Unconfirmed,
    Valid,
}

#[derive(Clone)]
pub(crate) struct Removal {
    pub entry: VerifiedEntry,
    pub payload: Remove,
    /// An unconfirmed removal only suspends its target.
    pub is_valid: bool,
}

impl Removal {
    pub fn has_survivor(&self, entry_id: EntryId) -> bool {
        self.payload.survivors.binary_search(&entry_id).is_ok()
    }
}

/// The valid `Reject`s of one device that cite one removal.
#[derive(Clone, Default)]
pub(crate) struct Rejection {
    pub entries: Vec<VerifiedEntry>,
    suspension_ids: HashSet<EntryId>,
}

impl Rejection {
    pub fn covers_entry(&self, entry: &VerifiedEntry) -> bool {
        entry.kind() != EntryKind::Remove || self.suspension_ids.contains(&entry.id())
    }
}

#[derive(Clone, Default)]
pub(crate) struct DecisionTable {
    removals: HashMap<RemovalTarget, Vec<Removal>>,
    /// By cited removal and device.
    rejections: HashMap<(EntryId, DeviceId), Rejection>,
    /// By cited removal and sharing device.
    confirmed_ranges: HashMap<(EntryId, DeviceId), ShareRanges>,
}

impl DecisionTable {
    pub fn add_removal(&mut self, removal: Removal) {
        self.removals.entry(removal.payload.target).or_default().push(removal);
    }

    pub fn add_rejection(
        &mut self,
        removal_id: EntryId,
        device_id: DeviceId,
        suspension_ids: Vec<EntryId>,
        entry: &VerifiedEntry,
    ) {
        let rejection = self.rejections.entry((removal_id, device_id)).or_default();
        rejection.entries.push(entry.clone());
        rejection.suspension_ids.extend(suspension_ids);
    }

    pub fn confirm_retractions(&mut self, removal_id: EntryId, retract: &Retract) {
        let ranges = self.confirmed_ranges.entry((removal_id, retract.device_id)).or_default();
        *ranges = ranges.union(&retract.ranges);
    }

    pub fn get_removals(&self, target: RemovalTarget) -> &[Removal] {
        self.removals.get(&target).map_or(&[], Vec::as_slice)
    }

    /// The order is unspecified.
    pub fn iter_removals(&self) -> impl Iterator<Item = &Removal> {
        self.removals.values().flatten()
    }

    pub fn get_rejection(&self, removal: &Removal, device_id: DeviceId) -> Option<&Rejection> {
        self.rejections.get(&(removal.entry.id(), device_id)).filter(|_| removal.is_valid)
    }

    pub fn get_confirmed_ranges(&self, removal: &Removal, device_id: DeviceId) -> Option<&ShareRanges> {
        self.confirmed_ranges.get(&(removal.entry.id(), device_id)).filter(|_| removal.is_valid)
    }
}
