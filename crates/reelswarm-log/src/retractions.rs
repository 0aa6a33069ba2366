//! The retractions of one device's files: which are retained, and how far each counts.

use std::sync::OnceLock;

use reelswarm_crypto::{DeviceId, ShareNumber};

use crate::decisions::Validity;
use crate::membership::Membership;
use crate::ranges::get_guard_number;
use crate::{ShareRanges, VerifiedEntry};

#[derive(Clone)]
pub(crate) struct Retraction {
    pub entry: VerifiedEntry,
    pub ranges: ShareRanges,
}

impl Retraction {
    pub fn is_strict_superset(&self, ranges: &ShareRanges) -> bool {
        self.ranges.is_superset(ranges) && self.ranges != *ranges
    }

    /// Returns the share numbers of `device_id` for which this retraction by a sibling has at least `validity`.
    pub fn list_ranges(&self, validity: Validity, device_id: DeviceId, membership: &Membership) -> ShareRanges {
        if membership.get_sharer_validity(&self.entry, device_id) < validity {
            return ShareRanges::default();
        }
        self.ranges.subtract(&membership.list_revoked_ranges(self.entry.author(), device_id, validity))
    }

    /// Compares two retractions by the sharing device.
    fn supersedes(&self, other: &Self) -> bool {
        self.ranges.is_superset(&other.ranges) && (self.ranges != other.ranges || self.entry.id() < other.entry.id())
    }
}

/// Retractions that count only as far as their authors do.
#[derive(Clone, Default)]
pub(crate) struct SiblingRetractions {
    pub retractions: Vec<Retraction>,
    /// The unions of the valid ranges and of those that are not void. Any member can sign many, so no query of a file scans them.
    unions: OnceLock<[(Validity, ShareRanges); 2]>,
}

impl SiblingRetractions {
    pub fn add_retraction(&mut self, retraction: Retraction, device_id: DeviceId, membership: &Membership) {
        if membership.get_sharer_validity(&retraction.entry, device_id) != Validity::Void {
            self.unions.take();
        }
        self.retractions.push(retraction);
    }

    fn get_unions(&self, device_id: DeviceId, membership: &Membership) -> &[(Validity, ShareRanges); 2] {
        self.unions.get_or_init(|| {
            [Validity::Valid, Validity::Unconfirmed].map(|validity| {
                let retractions = self.retractions.iter();
                let ranges =
                    Vec::from_iter(retractions.map(|other| other.list_ranges(validity, device_id, membership)));
                (validity, ranges.iter().flat_map(ShareRanges::as_slice).copied().collect())
            })
        })
    }

    fn get_validity(&self, number: ShareNumber, membership: &Membership) -> Validity {
        let mut unions = self.get_unions(number.device, membership).iter();
        unions.find(|(_, ranges)| ranges.contains_range(number.into())).map_or(Validity::Void, |union| union.0)
    }
}

#[derive(Clone, Default)]
pub(crate) struct DeviceRetractions {
    /// Signed by the sharing device itself, in arrival order.
    pub own: Vec<Retraction>,
    /// Signed by siblings, and made permanent by the root key.
    pub finalized: Vec<Retraction>,
    /// All other `Retract`s. They supersede nothing: a removal could miss one while naming its subset as a survivor.
    pub voidable: SiblingRetractions,
    /// The `PersistentRetract`s.
    pub persistent: SiblingRetractions,
}

impl DeviceRetractions {
    /// Appends the superseded entries to `dropped`. Returns `false` if `retraction` is obsolete.
    pub fn add_own(&mut self, retraction: Retraction, dropped: &mut Vec<VerifiedEntry>) -> bool {
        if self.own.iter().any(|other| other.supersedes(&retraction)) {
            return false;
        }
        let own = self.own.extract_if(.., |other| retraction.supersedes(other));
        let others = [&mut self.finalized, &mut self.voidable.retractions].into_iter();
        let others =
            others.flat_map(|others| others.extract_if(.., |other| retraction.ranges.is_superset(&other.ranges)));
        dropped.extend(own.chain(others).map(|other| other.entry));
        self.own.push(retraction);
        self.invalidate_unions();
        true
    }

    /// Whether a retained entry supersedes a sibling's `Retract` of `ranges`.
    pub fn is_superseded(&self, ranges: &ShareRanges) -> bool {
        self.own.iter().any(|other| other.ranges.is_superset(ranges))
            || self.finalized.iter().any(|other| other.is_strict_superset(ranges))
    }

    /// Makes the sibling's retraction in `entry` permanent. Returns `false` if compaction has dropped it.
    pub fn finalize_entry(&mut self, entry: &VerifiedEntry, dropped: &mut Vec<VerifiedEntry>) -> bool {
        let voidable = &mut self.voidable.retractions;
        let Some(retraction) = voidable.extract_if(.., |other| other.entry == *entry).next() else { return false };
        for others in [&mut self.finalized, voidable] {
            let subsets = others.extract_if(.., |other| retraction.is_strict_superset(&other.ranges));
            dropped.extend(subsets.map(|other| other.entry));
        }
        self.finalized.push(retraction);
        true
    }

    /// Must follow a change that can affect the validity or the member of an author.
    pub fn invalidate_unions(&mut self) {
        self.voidable.unions.take();
        self.persistent.unions.take();
    }

    pub fn has_own(&self, number: ShareNumber) -> bool {
        is_covered(&self.own, number)
    }

    /// Whether the log drops the entries of the files with `number`.
    pub fn is_compacted(&self, number: ShareNumber) -> bool {
        self.has_own(number) || is_covered(&self.finalized, number)
    }

    /// Returns the validity of the best retraction of `number`, which is `Void` if there is none.
    pub fn get_validity(&self, number: ShareNumber, membership: &Membership) -> Validity {
        if !self.has_own(number) {
            return self.get_sibling_validity(number, membership);
        }
        // An own retraction drops the siblings' `Retract`s that it covers, so none of those may count beside it (I2).
        let guard_number = get_guard_number(number);
        let guard_validity = if self.has_own(guard_number) {
            Validity::Void
        } else {
            self.get_sibling_validity(guard_number, membership)
        };
        let persistent_validity = self.persistent.get_validity(number, membership);
        membership.get_own_retraction_validity(number).max(persistent_validity).max(guard_validity)
    }

    /// Ignores the `PersistentRetract`s and the sharing device's own retractions.
    pub fn get_sibling_validity(&self, number: ShareNumber, membership: &Membership) -> Validity {
        if is_covered(&self.finalized, number) {
            Validity::Valid
        } else {
            self.get_uncompacted_validity(number, membership)
        }
    }

    /// Like `get_validity`, for a caller that knows that `number` is not compacted.
    pub fn get_uncompacted_validity(&self, number: ShareNumber, membership: &Membership) -> Validity {
        self.voidable.get_validity(number, membership)
    }

    /// Iterates over the retractions by other devices that a removal of their author can affect.
    pub fn iter_voidable(&self) -> impl Iterator<Item = &Retraction> {
        self.voidable.retractions.iter().chain(&self.persistent.retractions)
    }

    /// Returns the share numbers that siblings of `device_id` have validly retracted.
    pub fn unite_sibling_ranges(&self, device_id: DeviceId, membership: &Membership) -> ShareRanges {
        let [(_, valid_ranges), _] = self.voidable.get_unions(device_id, membership);
        valid_ranges.union(&unite_ranges(&self.finalized))
    }
}

pub(crate) fn unite_ranges<'a>(retractions: impl IntoIterator<Item = &'a Retraction>) -> ShareRanges {
    retractions.into_iter().flat_map(|retraction| retraction.ranges.as_slice()).copied().collect()
}

fn is_covered(retractions: &[Retraction], number: ShareNumber) -> bool {
    retractions.iter().any(|retraction| retraction.ranges.contains_range(number.into()))
}
