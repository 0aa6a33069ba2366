//! Indexes the decisions of admins that are in effect: removals, and the entries that cite one.
//!
//! `Membership` decides which decisions have authority, and builds a new table when that can have changed.

use std::collections::{HashMap, HashSet};

use reelswarm_crypto::{DeviceId, ShareNumber};

use crate::payload::{RemovalTarget, Remove, Retract, Revoke};
use crate::{EntryId, EntryKind, ShareRanges, VerifiedEntry};

/// How far an entry counts, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Validity {
    Void,
    /// No removal of its author names it. It has only the effects that grant no access and can be undone.
    Unconfirmed,
    Valid,
}

/// A refinement of [`Validity`] that the entries of a device inherit from its admission, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TrustLevel {
    Void,
    /// A `Reject` or `Revoke` covers the entry, but it or the removal that it cites is unconfirmed.
    Disputed,
    Unconfirmed,
    /// A restriction does not name the entry. It is valid, but a device that it admits gets no keys, and it frees no copy.
    Restricted,
    Valid,
}

impl TrustLevel {
    pub fn get_validity(self, kind: EntryKind) -> Validity {
        match self {
            Self::Void => Validity::Void,
            // A dispute may hide a file. Voiding any other entry could list a file or reinstate a device.
            Self::Disputed if kind == EntryKind::Share => Validity::Void,
            Self::Disputed | Self::Unconfirmed => Validity::Unconfirmed,
            Self::Restricted if matches!(kind, EntryKind::Retract | EntryKind::PersistentRetract) => {
                Validity::Unconfirmed
            }
            Self::Restricted | Self::Valid => Validity::Valid,
        }
    }
}

#[derive(Clone)]
pub(crate) struct Removal {
    pub entry: VerifiedEntry,
    pub payload: Remove,
    /// An unconfirmed removal only suspends or restricts its target.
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

/// One `Revoke`.
#[derive(Clone)]
pub(crate) struct Revocation {
    pub entry: VerifiedEntry,
    pub is_valid: bool,
    entry_ids: HashSet<EntryId>,
    ranges: ShareRanges,
}

impl Revocation {
    pub fn has_entry(&self, entry_id: EntryId) -> bool {
        self.entry_ids.contains(&entry_id)
    }

    pub fn is_discard(&self) -> bool {
        self.has_entry(Revoke::DISCARD_MARKER)
    }
}

/// One `RevokeRetractions`.
#[derive(Clone)]
struct RangeRevocation {
    is_valid: bool,
    /// Includes the guard numbers.
    retract: Retract,
}

#[derive(Clone, Default)]
pub(crate) struct DecisionTable {
    removals: HashMap<RemovalTarget, Vec<Removal>>,
    /// The unconfirmed removals by rejected admins. They only withhold keys.
    restrictions: HashMap<RemovalTarget, Vec<Removal>>,
    /// The valid `Reject`s. This and the following tables are by cited removal and device.
    rejections: HashMap<(EntryId, DeviceId), Rejection>,
    unconfirmed_rejections: HashSet<(EntryId, DeviceId)>,
    revocations: HashMap<(EntryId, DeviceId), Vec<Revocation>>,
    range_revocations: HashMap<(EntryId, DeviceId), Vec<RangeRevocation>>,
    confirmed_ranges: HashMap<(EntryId, DeviceId), ShareRanges>,
}

impl DecisionTable {
    pub fn add_removal(&mut self, removal: Removal, is_restriction: bool) {
        let table = if is_restriction { &mut self.restrictions } else { &mut self.removals };
        table.entry(removal.payload.target).or_default().push(removal);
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

    pub fn add_unconfirmed_rejection(&mut self, removal_id: EntryId, device_id: DeviceId) {
        self.unconfirmed_rejections.insert((removal_id, device_id));
    }

    pub fn add_revocation(&mut self, revoke: Revoke, entry: &VerifiedEntry, is_valid: bool) {
        let Revoke { removal_id, device_id, entry_ids, ranges } = revoke;
        let revocation =
            Revocation { entry: entry.clone(), is_valid, entry_ids: entry_ids.into_iter().collect(), ranges };
        self.revocations.entry((removal_id, device_id)).or_default().push(revocation);
    }

    pub fn revoke_retractions(
        &mut self,
        removal_id: EntryId,
        device_id: DeviceId,
        mut retract: Retract,
        is_valid: bool,
    ) {
        retract.ranges = retract.ranges.union(&retract.ranges.get_guard_ranges());
        self.range_revocations.entry((removal_id, device_id)).or_default().push(RangeRevocation { is_valid, retract });
    }

    pub fn has_range_revocations(&self) -> bool {
        !self.range_revocations.is_empty()
    }

    /// Returns the share numbers of `device_id` for which the retractions by its sibling `author` count less than
    /// `validity`. `removals` are those of `author`.
    pub fn list_revoked_ranges<'a>(
        &self,
        removals: impl Iterator<Item = &'a Removal> + Clone,
        author: DeviceId,
        device_id: DeviceId,
        validity: Validity,
    ) -> ShareRanges {
        let is_removed = removals.clone().any(|removal| removal.is_valid);
        let revocations = removals.filter_map(|removal| self.range_revocations.get(&(removal.entry.id(), author)));
        (revocations.flatten())
            .filter(|revocation| revocation.retract.device_id == device_id)
            .filter(|revocation| validity == Validity::Valid || (revocation.is_valid && is_removed))
            .flat_map(|revocation| revocation.retract.ranges.as_slice().iter().copied())
            .collect()
    }

    pub fn confirm_retractions(&mut self, removal_id: EntryId, retract: &Retract) {
        let ranges = self.confirmed_ranges.entry((removal_id, retract.device_id)).or_default();
        *ranges = ranges.union(&retract.ranges);
    }

    /// Restrictions are not included.
    pub fn get_removals(&self, target: RemovalTarget) -> &[Removal] {
        self.removals.get(&target).map_or(&[], Vec::as_slice)
    }

    pub fn get_restrictions(&self, target: RemovalTarget) -> &[Removal] {
        self.restrictions.get(&target).map_or(&[], Vec::as_slice)
    }

    /// Iterates over the removals and the restrictions. The order is unspecified.
    pub fn iter_removals(&self) -> impl Iterator<Item = &Removal> {
        self.removals.values().chain(self.restrictions.values()).flatten()
    }

    /// Returns the valid `Reject`s of `device_id` that cite `removal`, if that is valid too.
    pub fn get_rejection(&self, removal: &Removal, device_id: DeviceId) -> Option<&Rejection> {
        self.rejections.get(&(removal.entry.id(), device_id)).filter(|_| removal.is_valid)
    }

    /// Like `get_rejection`, but `removal` may be unconfirmed.
    pub fn has_valid_reject(&self, removal: &Removal, device_id: DeviceId) -> bool {
        self.rejections.contains_key(&(removal.entry.id(), device_id))
    }

    pub fn get_revocations(&self, removal: &Removal, device_id: DeviceId) -> &[Revocation] {
        self.revocations.get(&(removal.entry.id(), device_id)).map_or(&[], Vec::as_slice)
    }

    /// Returns the verdict of `removal` on `entry`, whose author it covers. `None` if an unconfirmed removal names it.
    /// `Revoke`s are not considered.
    pub fn evaluate_entry(&self, removal: &Removal, entry: &VerifiedEntry) -> Option<TrustLevel> {
        if removal.has_survivor(entry.id()) {
            return removal.is_valid.then_some(TrustLevel::Valid);
        }
        let is_covered =
            |rejection: &Rejection| entry.kind() != EntryKind::Remove || rejection.suspension_ids.contains(&entry.id());
        let is_strict = removal.is_valid && !removal.has_survivor(Remove::UNCONFIRMED_MARKER);
        Some(if is_strict || self.get_rejection(removal, entry.author()).is_some_and(is_covered) {
            TrustLevel::Void
        } else if self.has_valid_reject(removal, entry.author())
            || self.unconfirmed_rejections.contains(&(removal.entry.id(), entry.author()))
        {
            TrustLevel::Disputed
        } else {
            TrustLevel::Unconfirmed
        })
    }

    /// Returns the highest trust level that the `Revoke`s that pass `is_included` permit for `entry`. `removals` are those
    /// of its author.
    pub fn limit_entry<'a>(
        &self,
        removals: impl Iterator<Item = &'a Removal> + Clone,
        entry: &VerifiedEntry,
        is_included: fn(&Revocation) -> bool,
    ) -> TrustLevel {
        let is_revocable = matches!(entry.kind(), EntryKind::Share | EntryKind::Retract | EntryKind::PersistentRetract);
        let is_listed =
            |revocation: &Revocation| is_revocable && revocation.has_entry(entry.id()) && is_included(revocation);
        self.evaluate_revocations(removals, entry.author(), is_listed, |removal| removal.has_survivor(entry.id()))
    }

    /// Returns the share numbers of `device_id` that its `removals` confirm and no `Revoke` lists. Its own retractions of
    /// these are valid.
    pub fn list_undisputed_ranges<'a>(
        &self,
        removals: impl Iterator<Item = &'a Removal> + Clone,
        device_id: DeviceId,
    ) -> ShareRanges {
        let valid_removals = removals.clone().filter(|removal| removal.is_valid);
        let confirmed =
            valid_removals.filter_map(|removal| self.confirmed_ranges.get(&(removal.entry.id(), device_id)));
        let revoked = removals.flat_map(|removal| self.get_revocations(removal, device_id));
        ShareRanges::from_iter(confirmed.flat_map(ShareRanges::as_slice).copied())
            .subtract(&revoked.flat_map(|revocation| revocation.ranges.as_slice()).copied().collect())
    }

    /// Returns the validity of the retraction of `number` by the sharing device, which has `removals` or is restricted.
    pub fn evaluate_own_retraction<'a>(
        &self,
        removals: impl Iterator<Item = &'a Removal> + Clone,
        number: ShareNumber,
    ) -> Validity {
        let is_kept = |removal: &Removal| {
            let ranges = self.confirmed_ranges.get(&(removal.entry.id(), number.device)).filter(|_| removal.is_valid);
            ranges.is_some_and(|ranges| ranges.contains_range(number.into()))
        };
        let validity = if removals.clone().any(is_kept) {
            Validity::Valid
        } else if removals.clone().any(|removal| self.get_rejection(removal, number.device).is_some()) {
            Validity::Void
        } else {
            Validity::Unconfirmed
        };
        let is_listed = |revocation: &Revocation| revocation.ranges.contains_range(number.into());
        validity.min(
            self.evaluate_revocations(removals, number.device, is_listed, is_kept).get_validity(EntryKind::Retract),
        )
    }

    /// A `Revoke` overrides every removal, except a valid one that has seen it and keeps the subject nevertheless. It has
    /// its full effect only if both it and the removal that it cites are valid.
    fn evaluate_revocations<'a>(
        &self,
        removals: impl Iterator<Item = &'a Removal> + Clone,
        device_id: DeviceId,
        is_listed: impl Fn(&Revocation) -> bool,
        is_kept: impl Fn(&Removal) -> bool,
    ) -> TrustLevel {
        let mut trust_level = TrustLevel::Valid;
        for cited in removals.clone() {
            for revocation in self.get_revocations(cited, device_id).iter().filter(|revocation| is_listed(revocation)) {
                let is_restored = |removal: &Removal| {
                    removal.is_valid && removal.has_survivor(revocation.entry.id()) && is_kept(removal)
                };
                if !removals.clone().any(is_restored) {
                    trust_level = trust_level.min(if revocation.is_valid && cited.is_valid {
                        TrustLevel::Void
                    } else {
                        TrustLevel::Disputed
                    });
                }
            }
        }
        trust_level
    }
}
