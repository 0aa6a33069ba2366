//! Folds admissions and the decisions of admins into the set of current devices, and into the validity of each entry.
//!
//! An admission is *authorized* if a chain of admissions links it to the root key, whatever was removed. That only
//! ever becomes true, so it decides whose entries are stored. Its [`Validity`] can change in both directions, so it
//! only decides what is shown.
//!
//! Invariant: an unconfirmed entry never makes a device current or another entry valid.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};

use reelswarm_crypto::{AgreementPublicKey, DeviceId, ShareNumber};

use crate::decisions::{DecisionTable, Removal, Revocation, TrustLevel, Validity};
use crate::payload::{Invitation, JoinRequest, Payload, RemovalTarget, Remove, Role};
use crate::{EntryId, EntryKind, MemberId, ShareRanges, VerifiedEntry};

/// Follows the name of a member whose admission is unconfirmed, since a removed admin can choose any name.
const UNCONFIRMED_SUFFIX: &str = " (unconfirmed)";

#[derive(Clone)]
pub(crate) struct Admission {
    pub entry: VerifiedEntry,
    pub device_id: DeviceId,
    pub member_id: MemberId,
    /// The author, or the device that used the root key.
    pub inviter: DeviceId,
    /// Present if the admission founds the member. It ends with `UNCONFIRMED_SUFFIX`.
    suffixed_name: Option<String>,
    pub role: Role,
    pub agreement_key: AgreementPublicKey,
    is_authorized: bool,
    trust_level: TrustLevel,
}

impl Admission {
    /// Whether it founds a member named `name`.
    pub fn is_founding(&self, name: &str) -> bool {
        self.suffixed_name.as_deref().and_then(|text| text.strip_suffix(UNCONFIRMED_SUFFIX)) == Some(name)
    }

    pub fn get_targets(&self) -> [RemovalTarget; 2] {
        [RemovalTarget::Device(self.device_id), RemovalTarget::Member(self.member_id)]
    }

    pub fn get_validity(&self) -> Validity {
        self.trust_level.get_validity(EntryKind::Admit)
    }

    pub fn is_covered_by(&self, target: RemovalTarget) -> bool {
        self.get_targets().contains(&target)
    }
}

#[derive(Clone, Default)]
pub(crate) struct Membership {
    root_id: Option<DeviceId>,
    admissions: Vec<Admission>,
    admissions_by_author: HashMap<DeviceId, Vec<usize>>,
    /// The authorized admissions of each known device, best first. A device has several only if a join was repeated.
    devices: HashMap<DeviceId, Vec<usize>>,
    /// The first admission of each of `devices`, and whether it is current, for iteration without lookups.
    sorted_devices: BTreeMap<DeviceId, (usize, bool)>,
    current_devices: HashSet<DeviceId>,
    /// The current devices that get no keys.
    restricted_devices: HashSet<DeviceId>,
    /// Every `Remove` and every entry that cites one, with or without authority.
    decision_entries: Vec<VerifiedEntry>,
    decisions: DecisionTable,
    /// The `Finalize` with the lowest ID that names each finalized entry, which may not have arrived.
    finalizers: HashMap<EntryId, VerifiedEntry>,
    /// Whether an entry has arrived that can change the validity of earlier entries.
    needs_revalidation: bool,
    /// Devices whose member, role or validity may have changed since the last `take_updated_devices`.
    updated_devices: Vec<DeviceId>,
}

impl Membership {
    pub fn root_id(&self) -> Option<DeviceId> {
        self.root_id
    }

    pub fn set_root(&mut self, root_id: DeviceId) {
        self.root_id = Some(root_id);
    }

    /// Returns the devices that became known. The first admission of a regular device takes logarithmic time.
    pub fn add_admission(&mut self, entry: VerifiedEntry, inviter: DeviceId, request: &JoinRequest) -> Vec<DeviceId> {
        let (member_id, member_name, role) = match &request.invitation {
            Invitation::Member { name, role } => (MemberId::from_founder(request.device_id), Some(name), *role),
            Invitation::Device { member_id } => (*member_id, None, Role::Regular),
        };
        let mut worklist = vec![self.admissions.len()];
        self.admissions_by_author.entry(entry.author()).or_default().push(self.admissions.len());
        self.admissions.push(Admission {
            entry,
            device_id: request.device_id,
            member_id,
            inviter,
            suffixed_name: member_name.map(|name| format!("{name}{UNCONFIRMED_SUFFIX}")),
            role,
            agreement_key: request.agreement_key,
            is_authorized: false,
            trust_level: TrustLevel::Void,
        });

        let mut new_devices = Vec::new();
        while let Some(index) = worklist.pop() {
            let admission = &self.admissions[index];
            let device_id = admission.device_id;
            if admission.is_authorized || self.root_id == Some(device_id) || !self.has_authority(admission) {
                continue;
            }
            let admission_indexes = self.devices.entry(device_id).or_default();
            let is_new_device = admission_indexes.is_empty();
            admission_indexes.push(index);
            self.needs_revalidation |= !is_new_device || admission.role == Role::Admin;
            new_devices.extend(is_new_device.then_some(device_id));
            self.admissions[index].is_authorized = true;
            self.validate_admission(index);
            self.update_device(device_id);
            worklist.extend(self.admissions_by_author.get(&device_id).into_iter().flatten());
        }
        new_devices
    }

    /// Adds a `Remove` or an entry that cites one, and returns whether it is in effect. Any member can sign one
    /// that is not, so that must cost little.
    ///
    /// The usual removal, which names all of its target's admissions as survivors, needs no revalidation.
    pub fn add_decision(&mut self, entry: &VerifiedEntry) -> bool {
        self.decision_entries.push(entry.clone());
        if !self.apply_decision(entry) {
            return false;
        }
        self.needs_revalidation |= entry.kind() == EntryKind::Reject;
        let Some(Payload::Remove(Remove { target, .. })) = entry.decode_payload() else { return true };
        let covered =
            self.admissions.iter().filter(|admission| admission.is_authorized && admission.is_covered_by(target));
        for device_id in covered.map(|admission| admission.device_id).collect::<Vec<_>>() {
            let mut authored = self.admissions_by_author.get(&device_id).into_iter().flatten();
            let has_cascade =
                authored.any(|index| self.compute_trust_level(*index) != self.admissions[*index].trust_level);
            // An admin's removal also affects its decisions, and repeated admissions can form a cycle.
            self.needs_revalidation |= has_cascade || self.is_admin(device_id) || self.devices[&device_id].len() > 1;
            self.update_device(device_id);
        }
        true
    }

    /// Records that the root key's `finalizer` names `entry_id`, and returns whether it is the first to do so.
    /// `stored_entry` is that entry, if it has arrived.
    pub fn finalize_entry(
        &mut self,
        entry_id: EntryId,
        stored_entry: Option<&VerifiedEntry>,
        finalizer: &VerifiedEntry,
    ) -> bool {
        let is_first = !self.is_finalized(entry_id);
        self.needs_revalidation |= is_first
            && stored_entry
                .is_some_and(|entry| entry.kind() == EntryKind::Remove && self.get_validity(entry) != Validity::Valid);
        if self.get_finalizer(entry_id).is_none_or(|other| finalizer.id() < other.id()) {
            self.finalizers.insert(entry_id, finalizer.clone());
        }
        is_first
    }

    pub fn get_finalizer(&self, entry_id: EntryId) -> Option<&VerifiedEntry> {
        self.finalizers.get(&entry_id)
    }

    pub fn is_finalized(&self, entry_id: EntryId) -> bool {
        self.finalizers.contains_key(&entry_id)
    }

    /// Recomputes validity from all entries if necessary, and returns whether it did. Must precede any query.
    pub fn revalidate_entries(&mut self) -> bool {
        if !std::mem::take(&mut self.needs_revalidation) {
            return false;
        }
        self.rebuild_decisions();
        self.admissions.iter_mut().for_each(|admission| admission.trust_level = TrustLevel::Void);
        let mut worklist: VecDeque<usize> = (0..self.admissions.len()).collect();
        while let Some(index) = worklist.pop_front() {
            if self.validate_admission(index) {
                worklist.extend(self.admissions_by_author.get(&self.admissions[index].device_id).into_iter().flatten());
            }
        }
        for device_id in Vec::from_iter(self.sorted_devices.keys().copied()) {
            self.update_device(device_id);
        }
        true
    }

    /// The root's decisions determine which citations of admins are valid, and the valid `Reject`s which of their other
    /// decisions are void or restrictions.
    fn rebuild_decisions(&mut self) {
        self.decisions = DecisionTable::default();
        let (root_entries, mut entries): (Vec<_>, Vec<_>) =
            self.decision_entries.iter().cloned().partition(|entry| self.is_signed_by_root(entry));
        root_entries.iter().for_each(|entry| _ = self.apply_decision(entry));
        entries.sort_by_cached_key(|entry| {
            entry.kind() == EntryKind::Remove || self.get_decision_validity(entry) != Validity::Valid
        });
        entries.iter().for_each(|entry| _ = self.apply_decision(entry));
    }

    /// Returns `Void` unless the root key or an admin has signed `entry`.
    pub fn get_decision_validity(&self, entry: &VerifiedEntry) -> Validity {
        match self.iter_admissions(entry.author()).find(|admission| admission.role == Role::Admin) {
            _ if self.is_signed_by_root(entry) => Validity::Valid,
            None => Validity::Void,
            Some(_) if entry.kind() == EntryKind::Remove && self.is_finalized(entry.id()) => Validity::Valid,
            Some(admission) => self.evaluate_entry(entry, admission).get_validity(entry.kind()),
        }
    }

    /// Adds `entry` to the decision table if its author has the authority, and returns whether it has.
    fn apply_decision(&mut self, entry: &VerifiedEntry) -> bool {
        let is_valid = match self.get_decision_validity(entry) {
            Validity::Void => return false,
            validity => validity == Validity::Valid,
        };
        let may_remove = |target| self.is_signed_by_root(entry) || !self.requires_root(target);
        match entry.decode_payload() {
            Some(Payload::Remove(payload)) if may_remove(payload.target) => {
                let is_restriction = !is_valid && self.is_rejected(entry.author());
                self.decisions.add_removal(Removal { entry: entry.clone(), payload, is_valid }, is_restriction)
            }
            Some(Payload::ConfirmRetractions { removal_id, retract }) if is_valid => {
                self.decisions.confirm_retractions(removal_id, &retract)
            }
            Some(Payload::Reject { removal_id, device_id, suspension_ids }) if is_valid => {
                self.decisions.add_rejection(removal_id, device_id, suspension_ids, entry)
            }
            Some(Payload::Reject { removal_id, device_id, .. }) => {
                self.decisions.add_unconfirmed_rejection(removal_id, device_id)
            }
            Some(Payload::Revoke(revoke)) if may_remove(RemovalTarget::Device(revoke.device_id)) => {
                self.decisions.add_revocation(revoke, entry, is_valid)
            }
            Some(Payload::RevokeRetractions { removal_id, device_id, retract })
                if may_remove(RemovalTarget::Device(device_id)) =>
            {
                self.decisions.revoke_retractions(removal_id, device_id, retract, is_valid)
            }
            _ => return false,
        }
        true
    }

    /// Returns whether the trust level of the admission has risen.
    fn validate_admission(&mut self, index: usize) -> bool {
        let (previous, trust_level) = (self.admissions[index].trust_level, self.compute_trust_level(index));
        self.admissions[index].trust_level = previous.max(trust_level);
        trust_level > previous
    }

    fn compute_trust_level(&self, index: usize) -> TrustLevel {
        let admission = &self.admissions[index];
        if admission.is_authorized && self.is_signed_by_root(&admission.entry) {
            return TrustLevel::Valid;
        }
        let parents = self.iter_parents(admission).filter(|_| admission.is_authorized);
        parents.map(|parent| self.evaluate_entry(&admission.entry, parent)).max().unwrap_or(TrustLevel::Void)
    }

    /// The removal rule. Returns the trust level of `entry` by virtue of one `admission` of its author.
    fn evaluate_entry(&self, entry: &VerifiedEntry, admission: &Admission) -> TrustLevel {
        let mut trust_level = admission.trust_level;
        for target in admission.get_targets() {
            let removals = self.decisions.get_removals(target).iter();
            for verdict in removals.filter_map(|removal| self.decisions.evaluate_entry(removal, entry)) {
                if verdict == TrustLevel::Valid {
                    return verdict;
                }
                trust_level = trust_level.min(verdict);
            }
            if self.decisions.get_restrictions(target).iter().any(|restriction| !restriction.has_survivor(entry.id())) {
                trust_level = trust_level.min(TrustLevel::Restricted);
            }
        }
        trust_level
    }

    fn has_authority(&self, admission: &Admission) -> bool {
        if self.is_signed_by_root(&admission.entry) {
            admission.role == Role::Admin
        } else {
            self.iter_parents(admission).next().is_some()
        }
    }

    /// Iterates over the admissions of the author of `admission` that permit it.
    fn iter_parents<'a>(&'a self, admission: &'a Admission) -> impl Iterator<Item = &'a Admission> {
        self.iter_admissions(admission.entry.author()).filter(|parent| match admission.suffixed_name {
            Some(_) => parent.role == Role::Admin && admission.role == Role::Regular,
            None => parent.member_id == admission.member_id,
        })
    }

    fn update_device(&mut self, device_id: DeviceId) {
        let mut admission_indexes = self.devices[&device_id].clone();
        admission_indexes.sort_by_key(|index| {
            let admission = &self.admissions[*index];
            (
                !self.is_active(admission),
                Reverse(admission.get_validity()),
                admission.role != Role::Admin,
                admission.entry.id(),
            )
        });
        let is_current = self.is_active(&self.admissions[admission_indexes[0]]);
        let is_restricted =
            is_current && !admission_indexes.iter().any(|index| self.is_unrestricted(&self.admissions[*index]));
        for (devices, is_element) in
            [(&mut self.current_devices, is_current), (&mut self.restricted_devices, is_restricted)]
        {
            _ = if is_element { devices.insert(device_id) } else { devices.remove(&device_id) };
        }
        self.sorted_devices.insert(device_id, (admission_indexes[0], is_current));
        self.devices.insert(device_id, admission_indexes);
        self.updated_devices.push(device_id);
    }

    pub fn take_updated_devices(&mut self) -> Vec<DeviceId> {
        std::mem::take(&mut self.updated_devices)
    }

    fn is_signed_by_root(&self, entry: &VerifiedEntry) -> bool {
        self.root_id == Some(entry.author())
    }

    fn is_active(&self, admission: &Admission) -> bool {
        admission.get_validity() == Validity::Valid
            && admission.get_targets().into_iter().all(|target| self.decisions.get_removals(target).is_empty())
    }

    fn is_unrestricted(&self, admission: &Admission) -> bool {
        admission.trust_level == TrustLevel::Valid
            && self.is_active(admission)
            && admission.get_targets().into_iter().all(|target| self.decisions.get_restrictions(target).is_empty())
    }

    pub fn decisions(&self) -> &DecisionTable {
        &self.decisions
    }

    fn is_admin(&self, device_id: DeviceId) -> bool {
        self.iter_admissions(device_id).any(|admission| admission.role == Role::Admin)
    }

    /// Returns whether `target` is an admin device or the member that one founded.
    pub fn requires_root(&self, target: RemovalTarget) -> bool {
        match target {
            RemovalTarget::Device(device_id) => self.is_admin(device_id),
            RemovalTarget::Member(member_id) => self.is_admin(member_id.founder()),
        }
    }

    /// Returns whether entries signed by `author` are stored.
    pub fn is_known(&self, author: DeviceId) -> bool {
        self.devices.contains_key(&author) || self.root_id == Some(author)
    }

    pub fn is_current(&self, device_id: DeviceId) -> bool {
        self.current_devices.contains(&device_id)
    }

    pub fn may_receive_keys(&self, device_id: DeviceId) -> bool {
        self.is_current(device_id) && !self.restricted_devices.contains(&device_id)
    }

    pub fn get_validity(&self, entry: &VerifiedEntry) -> Validity {
        if self.may_receive_keys(entry.author()) {
            return Validity::Valid;
        }
        self.get_trust_level(entry).get_validity(entry.kind())
    }

    pub fn get_trust_level(&self, entry: &VerifiedEntry) -> TrustLevel {
        self.evaluate_with_revocations(entry, |_| true)
    }

    pub fn get_trust_level_before_discard(&self, entry: &VerifiedEntry) -> TrustLevel {
        self.evaluate_with_revocations(entry, |revocation| !revocation.is_discard())
    }

    /// Whether a valid discard voids `entry`, and a valid removal covers the whole member of its author.
    pub fn is_discarded(&self, entry: &VerifiedEntry) -> bool {
        let removals = self.iter_removals(entry.author());
        let ends_member =
            |removal: &Removal| removal.is_valid && matches!(removal.payload.target, RemovalTarget::Member(_));
        entry.kind() == EntryKind::Share
            && removals.clone().any(ends_member)
            && self.decisions.limit_entry(removals, entry, Revocation::is_discard) == TrustLevel::Void
    }

    fn evaluate_with_revocations(&self, entry: &VerifiedEntry, is_included: fn(&Revocation) -> bool) -> TrustLevel {
        let levels = self.iter_admissions(entry.author()).map(|admission| self.evaluate_entry(entry, admission));
        let limit = self.decisions.limit_entry(self.iter_removals(entry.author()), entry, is_included);
        levels.max().unwrap_or(TrustLevel::Void).min(limit)
    }

    /// Like `get_validity`, but `Void` unless the author of `entry` belongs to the same member as `device_id`.
    pub fn get_sharer_validity(&self, entry: &VerifiedEntry, device_id: DeviceId) -> Validity {
        let is_sharer = self.get_member_id(entry.author()) == self.get_member_id(device_id);
        if is_sharer { self.get_validity(entry) } else { Validity::Void }
    }

    pub fn get_admission_validity(&self, device_id: DeviceId) -> Validity {
        self.iter_admissions(device_id).next().map_or(Validity::Void, Admission::get_validity)
    }

    /// Returns how far a retraction of `number` by the sharing device counts.
    pub fn get_own_retraction_validity(&self, number: ShareNumber) -> Validity {
        if self.may_receive_keys(number.device) {
            return Validity::Valid;
        }
        self.decisions.evaluate_own_retraction(self.iter_removals(number.device), number)
    }

    /// Returns the share numbers of `device_id` for which the retractions by its sibling `author` count less than `validity`.
    pub fn list_revoked_ranges(&self, author: DeviceId, device_id: DeviceId, validity: Validity) -> ShareRanges {
        self.decisions.list_revoked_ranges(self.iter_removals(author), author, device_id, validity)
    }

    /// Unlike a comparison of `get_member_id`, this only ever becomes true.
    pub fn have_common_member(&self, first_id: DeviceId, second_id: DeviceId) -> bool {
        let iter_members = |device_id| self.iter_admissions(device_id).map(|admission| admission.member_id);
        iter_members(first_id).any(|member_id| iter_members(second_id).any(|other_id| other_id == member_id))
    }

    pub fn current_count(&self) -> usize {
        self.current_devices.len()
    }

    pub fn get_member_id(&self, device_id: DeviceId) -> Option<MemberId> {
        self.iter_admissions(device_id).next().map(|admission| admission.member_id)
    }

    pub fn get_member_name(&self, member_id: MemberId) -> Option<&str> {
        let admission = self.get_founding_admission(member_id)?;
        let name = admission.suffixed_name.as_deref()?;
        if admission.get_validity() == Validity::Unconfirmed {
            Some(name)
        } else {
            name.strip_suffix(UNCONFIRMED_SUFFIX)
        }
    }

    pub fn get_founding_admission(&self, member_id: MemberId) -> Option<&Admission> {
        self.iter_admissions(member_id.founder()).find(|admission| admission.suffixed_name.is_some())
    }

    /// Iterates over the authorized admissions of `device_id`. The first defines its member, role and agreement key.
    pub fn iter_admissions(&self, device_id: DeviceId) -> impl Iterator<Item = &Admission> + Clone {
        let indexes = self.devices.get(&device_id).into_iter().flatten();
        indexes.map(|index| &self.admissions[*index])
    }

    /// Iterates over the defining admission of each known device and whether it is current, by device ID.
    pub fn iter_devices(&self) -> impl Iterator<Item = (&Admission, bool)> {
        self.sorted_devices.values().map(|&(index, is_current)| (&self.admissions[index], is_current))
    }

    /// Iterates over the valid and unconfirmed removals that cover `device_id`.
    pub fn iter_removals(&self, device_id: DeviceId) -> impl Iterator<Item = &Removal> + Clone {
        self.iter_admissions(device_id)
            .map(|admission| RemovalTarget::Member(admission.member_id))
            .chain([RemovalTarget::Device(device_id)])
            .flat_map(|target| self.decisions.get_removals(target))
    }

    pub fn iter_valid_removals(&self, device_id: DeviceId) -> impl Iterator<Item = &Removal> {
        self.iter_removals(device_id).filter(|removal| removal.is_valid)
    }

    /// Iterates over the admins whose removal has been followed by a `Reject`.
    pub fn iter_rejected_admins(&self) -> impl Iterator<Item = DeviceId> {
        let indexes = self.root_id.and_then(|root_id| self.admissions_by_author.get(&root_id)).into_iter().flatten();
        indexes.map(|index| self.admissions[*index].device_id).filter(|&device_id| self.is_rejected(device_id))
    }

    /// Whether a valid `Reject` of `device_id` cites a valid removal.
    pub fn is_rejected(&self, device_id: DeviceId) -> bool {
        self.iter_removals(device_id).any(|removal| self.decisions.get_rejection(removal, device_id).is_some())
    }

    /// The order is unspecified.
    pub fn iter_revoked_epochs(&self) -> impl Iterator<Item = EntryId> {
        self.decisions.iter_removals().flat_map(|removal| &removal.payload.revoked_epochs).copied()
    }

    /// Returns the admissions of `device_id` and of its ancestors, each author's own admission first.
    pub fn list_ancestry(&self, device_id: DeviceId) -> Vec<&Admission> {
        let mut indexes = BTreeSet::new();
        let mut worklist = vec![device_id];
        while let Some(device_id) = worklist.pop() {
            for index in self.devices.get(&device_id).into_iter().flatten() {
                if indexes.insert(*index) {
                    worklist.push(self.admissions[*index].entry.author());
                }
            }
        }
        indexes.into_iter().map(|index| &self.admissions[index]).collect()
    }
}
