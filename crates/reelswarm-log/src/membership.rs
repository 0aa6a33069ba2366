//! Folds `Admit` and `Remove` entries into the set of current devices.
//!
//! An admission is *authorized* if a chain of admissions links it to the root key, whatever was removed. That only
//! ever becomes true, so it decides whose entries are stored. An admission is *valid* if, in addition, its author is
//! current or a removal names it as a survivor. That can change in both directions, so it only decides what is shown.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};

use reelswarm_crypto::{AgreementPublicKey, DeviceId};

use crate::payload::{Invitation, JoinRequest, RemovalTarget, Remove, Role};
use crate::{EntryId, EntryKind, MemberId, VerifiedEntry};

#[derive(Clone)]
pub(crate) struct Admission {
    pub entry: VerifiedEntry,
    pub device_id: DeviceId,
    pub member_id: MemberId,
    /// Present if the admission founds the member.
    pub member_name: Option<String>,
    pub role: Role,
    pub agreement_key: AgreementPublicKey,
    is_authorized: bool,
    is_valid: bool,
}

impl Admission {
    pub fn is_covered_by(&self, target: RemovalTarget) -> bool {
        [RemovalTarget::Device(self.device_id), RemovalTarget::Member(self.member_id)].contains(&target)
    }
}

#[derive(Clone, Default)]
pub(crate) struct Membership {
    root_id: Option<DeviceId>,
    admissions: Vec<Admission>,
    admissions_by_author: HashMap<DeviceId, Vec<usize>>,
    /// The authorized admissions of each known device, best first. A device has several only if a join was repeated.
    devices: HashMap<DeviceId, Vec<usize>>,
    /// The keys of `devices`, for iteration.
    sorted_devices: BTreeSet<DeviceId>,
    current_devices: HashSet<DeviceId>,
    removals: Vec<(VerifiedEntry, Remove)>,
    /// Indexes of the removals whose author has authority over the target.
    effective_removals: HashMap<RemovalTarget, Vec<usize>>,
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
    pub fn add_admission(&mut self, entry: VerifiedEntry, request: &JoinRequest) -> Vec<DeviceId> {
        let (member_id, member_name, role) = match &request.invitation {
            Invitation::Member { name, role } => (MemberId::from_founder(request.device_id), Some(name.clone()), *role),
            Invitation::Device { member_id } => (*member_id, None, Role::Regular),
        };
        let mut worklist = vec![self.admissions.len()];
        self.admissions_by_author.entry(entry.author()).or_default().push(self.admissions.len());
        self.admissions.push(Admission {
            entry,
            device_id: request.device_id,
            member_id,
            member_name,
            role,
            agreement_key: request.agreement_key,
            is_authorized: false,
            is_valid: false,
        });

        let mut new_devices = Vec::new();
        while let Some(index) = worklist.pop() {
            let admission = &self.admissions[index];
            let device_id = admission.device_id;
            if admission.is_authorized || self.root_id == Some(device_id) || !self.has_authority(admission, |_| true) {
                continue;
            }
            let admission_indexes = self.devices.entry(device_id).or_default();
            let is_new_device = admission_indexes.is_empty();
            admission_indexes.push(index);
            self.sorted_devices.insert(device_id);
            self.needs_revalidation |= !is_new_device || admission.role == Role::Admin;
            new_devices.extend(is_new_device.then_some(device_id));
            self.admissions[index].is_authorized = true;
            self.validate_admission(index);
            self.update_device(device_id);
            worklist.extend(self.admissions_by_author.get(&device_id).into_iter().flatten());
        }
        new_devices
    }

    /// Returns whether the removal is effective. Any member can sign one that is not, so that must cost little.
    ///
    /// The usual removal, which names all of its target's admissions as survivors, needs no revalidation.
    pub fn add_removal(&mut self, entry: VerifiedEntry, removal: Remove) -> bool {
        let target = removal.target;
        self.removals.push((entry, removal));
        if !self.apply_removal(self.removals.len() - 1) {
            return false;
        }
        let covered =
            self.admissions.iter().filter(|admission| admission.is_authorized && admission.is_covered_by(target));
        for device_id in covered.map(|admission| admission.device_id).collect::<Vec<_>>() {
            let mut authored = self.admissions_by_author.get(&device_id).into_iter().flatten();
            let has_cascade = authored.any(|index| self.compute_validity(*index) != self.admissions[*index].is_valid);
            // An admin's removal also affects its removals, and repeated admissions can form a cycle.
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
            && stored_entry.is_some_and(|entry| entry.kind() == EntryKind::Remove && self.is_voided_removal(entry));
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
        self.select_effective_removals();
        self.admissions.iter_mut().for_each(|admission| admission.is_valid = false);
        let mut worklist: VecDeque<usize> = (0..self.admissions.len()).collect();
        while let Some(index) = worklist.pop_front() {
            if self.validate_admission(index) {
                worklist.extend(self.admissions_by_author.get(&self.admissions[index].device_id).into_iter().flatten());
            }
        }
        for device_id in self.sorted_devices.clone() {
            self.update_device(device_id);
        }
        true
    }

    /// Only the root removes an admin, so its removals decide which removals by admins count.
    fn select_effective_removals(&mut self) {
        self.effective_removals.clear();
        let (by_root, by_others): (Vec<usize>, Vec<usize>) =
            (0..self.removals.len()).partition(|index| self.is_signed_by_root(&self.removals[*index].0));
        by_root.into_iter().chain(by_others).for_each(|index| _ = self.apply_removal(index));
    }

    /// Records the removal as effective if its author has authority over its target, and returns whether it has.
    fn apply_removal(&mut self, index: usize) -> bool {
        let (entry, removal) = &self.removals[index];
        let author = entry.author();
        let is_effective = self.is_signed_by_root(entry)
            || (self.is_admin(author)
                && !self.requires_root(removal.target)
                && (!self.is_voided_removal(entry) || self.is_finalized(entry.id())));
        if is_effective {
            self.effective_removals.entry(removal.target).or_default().push(index);
        }
        is_effective
    }

    /// Returns whether the admin that signed the removal in `entry` was removed without keeping it.
    fn is_voided_removal(&self, entry: &VerifiedEntry) -> bool {
        self.is_targeted(entry.author(), MemberId::from_founder(entry.author())) && !self.is_survivor(entry)
    }

    /// Returns whether the admission changed from void to valid.
    fn validate_admission(&mut self, index: usize) -> bool {
        let has_become_valid = !self.admissions[index].is_valid && self.compute_validity(index);
        self.admissions[index].is_valid |= has_become_valid;
        has_become_valid
    }

    fn compute_validity(&self, index: usize) -> bool {
        let admission = &self.admissions[index];
        admission.is_authorized
            && (self.has_authority(admission, |parent| self.is_active(parent)) || self.is_survivor(&admission.entry))
    }

    /// Returns whether the root signed `admission`, or its author has an admission that permits it and passes `filter`.
    fn has_authority(&self, admission: &Admission, filter: impl Fn(&Admission) -> bool) -> bool {
        let is_founding = admission.member_name.is_some();
        if self.is_signed_by_root(&admission.entry) {
            return admission.role == Role::Admin;
        }
        self.iter_admissions(admission.entry.author()).any(|parent| {
            let is_permitted = if is_founding {
                parent.role == Role::Admin && admission.role == Role::Regular
            } else {
                parent.member_id == admission.member_id
            };
            is_permitted && filter(parent)
        })
    }

    fn update_device(&mut self, device_id: DeviceId) {
        let mut admission_indexes = self.devices[&device_id].clone();
        admission_indexes.sort_by_key(|index| {
            let admission = &self.admissions[*index];
            (!self.is_active(admission), !admission.is_valid, admission.role != Role::Admin, admission.entry.id())
        });
        if self.is_active(&self.admissions[admission_indexes[0]]) {
            self.current_devices.insert(device_id);
        } else {
            self.current_devices.remove(&device_id);
        }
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
        admission.is_valid && !self.is_targeted(admission.device_id, admission.member_id)
    }

    fn is_targeted(&self, device_id: DeviceId, member_id: MemberId) -> bool {
        self.has_removal(RemovalTarget::Device(device_id)) || self.has_removal(RemovalTarget::Member(member_id))
    }

    pub fn has_removal(&self, target: RemovalTarget) -> bool {
        self.effective_removals.contains_key(&target)
    }

    fn is_admin(&self, device_id: DeviceId) -> bool {
        self.iter_admissions(device_id).any(|admission| admission.role == Role::Admin)
    }

    fn is_survivor(&self, entry: &VerifiedEntry) -> bool {
        let (author, entry_id) = (entry.author(), entry.id());
        self.iter_removals(author).any(|(removal_entry, removal)| {
            removal.survivors.binary_search(&entry_id).is_ok()
                && (self.is_signed_by_root(removal_entry) || !self.is_admin(author))
        })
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

    /// Returns whether the author of `entry` is current or a removal names `entry` as a survivor.
    pub fn is_valid(&self, entry: &VerifiedEntry) -> bool {
        self.is_current(entry.author()) || self.is_survivor(entry)
    }

    /// Returns whether `entry` is valid and its author belongs to the same member as `device_id`.
    pub fn is_valid_for(&self, entry: &VerifiedEntry, device_id: DeviceId) -> bool {
        self.is_valid(entry) && self.get_member_id(entry.author()) == self.get_member_id(device_id)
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
        self.get_founding_admission(member_id)?.member_name.as_deref()
    }

    pub fn get_founding_admission(&self, member_id: MemberId) -> Option<&Admission> {
        self.iter_admissions(member_id.founder()).find(|admission| admission.member_name.is_some())
    }

    /// Iterates over the authorized admissions of `device_id`. The first defines its member, role and agreement key.
    pub fn iter_admissions(&self, device_id: DeviceId) -> impl Iterator<Item = &Admission> {
        let indexes = self.devices.get(&device_id).into_iter().flatten();
        indexes.map(|index| &self.admissions[*index])
    }

    /// Iterates over the defining admission of each known device and whether it is current, by device ID.
    pub fn iter_devices(&self) -> impl Iterator<Item = (&Admission, bool)> {
        self.sorted_devices.iter().map(|id| (&self.admissions[self.devices[id][0]], self.is_current(*id)))
    }

    /// Iterates over the effective removals that cover `device_id`.
    pub fn iter_removals(&self, device_id: DeviceId) -> impl Iterator<Item = &(VerifiedEntry, Remove)> {
        self.iter_admissions(device_id)
            .map(|admission| RemovalTarget::Member(admission.member_id))
            .chain([RemovalTarget::Device(device_id)])
            .filter_map(|target| self.effective_removals.get(&target))
            .flatten()
            .map(|index| &self.removals[*index])
    }

    /// The order is unspecified.
    pub fn iter_revoked_epochs(&self) -> impl Iterator<Item = EntryId> {
        self.effective_removals.values().flatten().flat_map(|index| &self.removals[*index].1.revoked_epochs).copied()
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
