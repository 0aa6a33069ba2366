//! The fold rules as recursive definitions over the whole, uncompacted history. It shares no logic with the crate.
//!
//! It assumes that no device is admitted twice.

use std::collections::{BTreeMap, BTreeSet};

use reelswarm_crypto::{DeviceId, FileId, ShareNumber};
use reelswarm_log::*;

use crate::support::{FileRow, Group, Index};

struct NaiveFold {
    root_id: DeviceId,
    entries: Vec<(EntryId, DeviceId, Payload)>,
    /// The entries inside the `Preserve`s of known devices.
    preserved_entries: Vec<(EntryId, DeviceId, Payload)>,
}

/// The member ID, member name and role of a device.
type Identity = (MemberId, String, Role);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Validity {
    Void,
    Unconfirmed,
    Valid,
}

fn build_fold(group: &Group, entries: &[VerifiedEntry]) -> NaiveFold {
    let decode_entry = |entry: &VerifiedEntry| (entry.id(), entry.author(), entry.decode_payload().unwrap());
    let entries = entries.iter().map(decode_entry).collect();
    let mut fold = NaiveFold { root_id: group.root_key.device_id(), entries, preserved_entries: Vec::new() };
    fold.preserved_entries = Vec::from_iter(fold.entries.iter().filter_map(|(_, author, payload)| {
        let Payload::Preserve(encoding) = payload else { return None };
        fold.get_identity(*author).map(|_| decode_entry(&verify_entry(encoding, group.group_id).unwrap()))
    }));
    fold
}

/// Returns the roster of `project_id` as it is if only valid removals count. No other member may ever get a key that
/// was wrapped in the view of `entries`.
pub fn list_validly_added_members(
    group: &Group,
    entries: &[VerifiedEntry],
    project_id: ProjectId,
) -> BTreeSet<MemberId> {
    build_fold(group, entries).compute_roster(project_id, Validity::Valid)
}

pub fn compute_expected_index(group: &Group, entries: &[VerifiedEntry]) -> Index {
    let fold = build_fold(group, entries);
    let mut devices = BTreeMap::new();
    for device_id in group.nodes.iter().map(|node| node.device_id).filter(|device_id| fold.is_current(*device_id)) {
        let (member_id, name, role) = fold.get_identity(device_id).unwrap();
        devices.insert(device_id, (member_id, name, role, fold.get_device_info(device_id)));
    }
    let device_ids: Vec<DeviceId> = devices.keys().copied().collect();
    let files = group.file_keys.keys().map(|&file_id| (file_id, fold.compute_row(file_id, &device_ids))).collect();
    let restricted_devices = device_ids.into_iter().filter(|&device_id| fold.is_restricted(device_id)).collect();
    let rosters = fold.list_projects().into_iter().map(|id| (id, fold.compute_roster(id, Validity::Void))).collect();
    Index { devices, restricted_devices, files, rosters }
}

fn is_covered(retract: &Retract, number: ShareNumber) -> bool {
    let mut ranges = retract.ranges.as_slice().iter().filter(|_| retract.device_id == number.device);
    ranges.any(|range| range.run_id == number.run_id && (range.first..=range.last).contains(&number.counter))
}

impl NaiveFold {
    fn find_admission(&self, device_id: DeviceId) -> Option<(EntryId, DeviceId, &Invitation)> {
        self.entries.iter().find_map(|(entry_id, author, payload)| match payload {
            Payload::Admit(admit) if admit.request.device_id == device_id => {
                Some((*entry_id, *author, &admit.request.invitation))
            }
            _ => None,
        })
    }

    fn get_identity(&self, device_id: DeviceId) -> Option<Identity> {
        let (_, author, invitation) = self.find_admission(device_id)?;
        match invitation {
            Invitation::Member { name, role } => {
                let is_permitted = if *role == Role::Admin { author == self.root_id } else { self.is_admin(author) };
                is_permitted.then(|| (MemberId::from_founder(device_id), name.clone(), *role))
            }
            Invitation::Device { member_id } => {
                let (author_member_id, name, _) = self.get_identity(author)?;
                (author_member_id == *member_id).then_some((*member_id, name, Role::Regular))
            }
        }
    }

    fn is_admin(&self, device_id: DeviceId) -> bool {
        self.get_identity(device_id).is_some_and(|identity| identity.2 == Role::Admin)
    }

    fn get_member_id(&self, device_id: DeviceId) -> Option<MemberId> {
        self.get_identity(device_id).map(|identity| identity.0)
    }

    /// Returns the removals of `device_id` that have `expected_validity`, without the restrictions.
    fn list_removals(&self, device_id: DeviceId, expected_validity: Validity) -> Vec<(EntryId, &Remove)> {
        let mut removals = self.list_removal_entries(device_id, expected_validity);
        removals.retain(|(entry_id, _)| {
            expected_validity == Validity::Valid || !self.is_rejected(self.get_entry(*entry_id).1)
        });
        removals
    }

    fn get_entry(&self, entry_id: EntryId) -> &(EntryId, DeviceId, Payload) {
        self.entries.iter().chain(&self.preserved_entries).find(|entry| entry.0 == entry_id).unwrap()
    }

    fn list_restrictions(&self, device_id: DeviceId) -> Vec<(EntryId, &Remove)> {
        let mut removals = self.list_removal_entries(device_id, Validity::Unconfirmed);
        removals.retain(|(entry_id, _)| self.is_rejected(self.get_entry(*entry_id).1));
        removals
    }

    fn is_restricted(&self, device_id: DeviceId) -> bool {
        let (entry_id, inviter, _) = self.find_admission(device_id).unwrap();
        !self.list_restrictions(device_id).is_empty() || self.is_entry_restricted(entry_id, inviter)
    }

    fn is_named_by_valid_removal(&self, entry_id: EntryId, author: DeviceId) -> bool {
        self.list_removals(author, Validity::Valid).iter().any(|(_, removal)| removal.survivors.contains(&entry_id))
    }

    fn is_entry_restricted(&self, entry_id: EntryId, author: DeviceId) -> bool {
        author != self.root_id
            && !self.is_named_by_valid_removal(entry_id, author)
            && (self.list_restrictions(author).iter().any(|(_, removal)| !removal.survivors.contains(&entry_id))
                || self.find_admission(author).is_some_and(|(id, inviter, _)| self.is_entry_restricted(id, inviter)))
    }

    fn get_decision_validity(&self, entry_id: EntryId, author: DeviceId) -> Validity {
        if author == self.root_id || self.is_admin(author) {
            self.get_validity(entry_id, author)
        } else {
            Validity::Void
        }
    }

    /// Whether a `Reject` that is not void cites a removal that does not name the entry, or an admission above it.
    fn is_disputed(&self, entry_id: EntryId, author: DeviceId) -> bool {
        let has_reject = |cited_id: EntryId| {
            self.entries.iter().any(|(reject_id, admin, payload)| {
                matches!(payload, Payload::Reject { removal_id, device_id, .. } if *removal_id == cited_id && *device_id == author)
                    && self.get_decision_validity(*reject_id, *admin) != Validity::Void
            })
        };
        author != self.root_id
            && !self.is_named_by_valid_removal(entry_id, author)
            && ([Validity::Valid, Validity::Unconfirmed]
                .into_iter()
                .flat_map(|validity| self.list_removals(author, validity))
                .any(|(removal_id, removal)| !removal.survivors.contains(&entry_id) && has_reject(removal_id))
                || self.find_admission(author).is_some_and(|(id, inviter, _)| self.is_disputed(id, inviter)))
    }

    /// Returns the validity of the strongest `Revoke` of `device_id` that passes `is_listed`, unless a valid removal that
    /// passes `is_kept` names it.
    fn get_revocation(
        &self,
        device_id: DeviceId,
        is_listed: impl Fn(&Revoke) -> bool,
        is_kept: impl Fn(EntryId, &Remove) -> bool,
    ) -> Validity {
        let mut strongest = Validity::Void;
        for (entry_id, author, payload) in &self.entries {
            let Payload::Revoke(revoke) = payload else { continue };
            if revoke.device_id != device_id
                || !is_listed(revoke)
                || (self.is_admin(device_id) && *author != self.root_id)
            {
                continue;
            }
            let is_restored = (self.list_removals(device_id, Validity::Valid).into_iter())
                .any(|(removal_id, removal)| removal.survivors.contains(entry_id) && is_kept(removal_id, removal));
            for validity in [Validity::Valid, Validity::Unconfirmed] {
                if !is_restored
                    && self.list_removals(device_id, validity).iter().any(|(id, _)| *id == revoke.removal_id)
                {
                    strongest = strongest.max(validity.min(self.get_decision_validity(*entry_id, *author)));
                }
            }
        }
        strongest
    }

    /// Returns the highest validity that the `RevokeRetractions` leave to a retraction of `number` by the sibling `author`.
    fn limit_retraction(&self, author: DeviceId, number: ShareNumber) -> Validity {
        let [valid, unconfirmed] =
            [Validity::Valid, Validity::Unconfirmed].map(|validity| self.list_removals(author, validity));
        let limits = self.entries.iter().filter_map(|(entry_id, admin, payload)| {
            let Payload::RevokeRetractions { removal_id, device_id, retract } = payload else { return None };
            let is_applicable = *device_id == author
                && is_covered(retract, number)
                && valid.iter().chain(&unconfirmed).any(|(id, _)| id == removal_id)
                && (!self.is_admin(author) || *admin == self.root_id);
            is_applicable.then(|| match self.get_decision_validity(*entry_id, *admin) {
                Validity::Void => Validity::Valid,
                Validity::Valid if !valid.is_empty() => Validity::Void,
                _ => Validity::Unconfirmed,
            })
        });
        limits.min().unwrap_or(Validity::Valid)
    }

    /// Applies the rules that concern only shares and retractions.
    fn get_file_entry_validity(&self, entry_id: EntryId, author: DeviceId) -> Validity {
        let validity = self.get_validity(entry_id, author);
        let is_listed = |revoke: &Revoke| revoke.entry_ids.contains(&entry_id);
        let revocation = self.get_revocation(author, is_listed, |_, removal| removal.survivors.contains(&entry_id));
        match self.get_entry(entry_id).2 {
            Payload::Grant { .. } => validity,
            _ if validity == Validity::Void || revocation == Validity::Valid => Validity::Void,
            Payload::Share { .. } if revocation == Validity::Unconfirmed || self.is_disputed(entry_id, author) => {
                Validity::Void
            }
            Payload::Share { .. } => validity,
            _ if revocation == Validity::Unconfirmed || self.is_entry_restricted(entry_id, author) => {
                Validity::Unconfirmed
            }
            _ => validity,
        }
    }

    fn list_removal_entries(&self, device_id: DeviceId, expected_validity: Validity) -> Vec<(EntryId, &Remove)> {
        let mut removals = Vec::new();
        for (entry_id, author, payload) in &self.entries {
            let Payload::Remove(removal) = payload else { continue };
            let (is_covered, principal) = match removal.target {
                RemovalTarget::Device(target_id) => (target_id == device_id, target_id),
                RemovalTarget::Member(member_id) => {
                    (self.get_member_id(device_id) == Some(member_id), member_id.founder())
                }
            };
            if is_covered && (*author == self.root_id || (self.is_admin(*author) && !self.is_admin(principal))) {
                let is_finalized = self.is_finalized(|finalize| finalize.entry_ids.contains(entry_id));
                let validity = if is_finalized { Validity::Valid } else { self.get_validity(*entry_id, *author) };
                removals.extend((validity == expected_validity).then_some((*entry_id, removal)));
            }
        }
        removals
    }

    /// Returns the valid entries of admins that cite a valid removal of `device_id`.
    fn list_citations(&self, device_id: DeviceId) -> Vec<&Payload> {
        let removals = self.list_removals(device_id, Validity::Valid);
        let citations = self.entries.iter().filter(|&&(entry_id, author, ref payload)| {
            let (Payload::Reject { removal_id, .. } | Payload::ConfirmRetractions { removal_id, .. }) = payload else {
                return false;
            };
            removals.iter().any(|(other_id, _)| other_id == removal_id)
                && (author == self.root_id || (self.is_admin(author) && self.is_valid(entry_id, author)))
        });
        citations.map(|(_, _, payload)| payload).collect()
    }

    fn is_rejected(&self, device_id: DeviceId) -> bool {
        self.list_citations(device_id)
            .iter()
            .any(|payload| matches!(payload, Payload::Reject { device_id: id, .. } if *id == device_id))
    }

    /// Whether only unconfirmed removals can keep `device_id` from being current.
    fn is_admitted(&self, device_id: DeviceId) -> bool {
        self.get_identity(device_id).is_some()
            && self.find_admission(device_id).is_some_and(|(entry_id, author, _)| self.is_valid(entry_id, author))
            && self.list_removals(device_id, Validity::Valid).is_empty()
    }

    fn is_current(&self, device_id: DeviceId) -> bool {
        self.is_admitted(device_id) && self.list_removals(device_id, Validity::Unconfirmed).is_empty()
    }

    fn is_valid(&self, entry_id: EntryId, author: DeviceId) -> bool {
        let is_named = |(_, removal): (EntryId, &Remove)| removal.survivors.contains(&entry_id);
        author == self.root_id
            || (self.get_identity(author).is_some()
                && self.list_removals(author, Validity::Valid).into_iter().any(is_named))
            || (self.is_admitted(author) && self.list_removals(author, Validity::Unconfirmed).into_iter().all(is_named))
    }

    fn get_validity(&self, entry_id: EntryId, author: DeviceId) -> Validity {
        if self.is_valid(entry_id, author) {
            return Validity::Valid;
        }
        let is_removal = self.entries.iter().any(|entry| entry.0 == entry_id && matches!(entry.2, Payload::Remove(_)));
        let has_marker = |(_, removal): (EntryId, &Remove)| removal.survivors.contains(&Remove::UNCONFIRMED_MARKER);
        let is_unconfirmed = self.get_identity(author).is_some()
            && (self.find_admission(author))
                .is_some_and(|(id, inviter, _)| self.get_validity(id, inviter) != Validity::Void)
            && self.list_removals(author, Validity::Valid).into_iter().all(has_marker)
            && !self.list_citations(author).into_iter().any(|payload| {
                matches!(payload, Payload::Reject { device_id, suspension_ids, .. }
                    if *device_id == author && (!is_removal || suspension_ids.contains(&entry_id)))
            });
        if is_unconfirmed { Validity::Unconfirmed } else { Validity::Void }
    }

    fn get_own_retraction_validity(&self, number: ShareNumber) -> Validity {
        let citations = self.list_citations(number.device);
        let is_kept = |cited_id: Option<EntryId>| {
            citations.iter().any(|payload| {
                matches!(payload, Payload::ConfirmRetractions { removal_id, retract }
                    if is_covered(retract, number) && cited_id.is_none_or(|id| id == *removal_id))
            })
        };
        let is_listed = |revoke: &Revoke| {
            is_covered(&Retract { device_id: revoke.device_id, ranges: revoke.ranges.clone() }, number)
        };
        let revocation = self.get_revocation(number.device, is_listed, |removal_id, _| is_kept(Some(removal_id)));
        if self.is_current(number.device) && !self.is_restricted(number.device) {
            Validity::Valid
        } else if revocation == Validity::Valid || (!is_kept(None) && self.is_rejected(number.device)) {
            Validity::Void
        } else if is_kept(None) && revocation == Validity::Void {
            Validity::Valid
        } else {
            Validity::Unconfirmed
        }
    }

    /// Returns the updates of `project_id` by admin devices that have at least `min_validity`.
    fn list_updates(
        &self,
        project_id: ProjectId,
        min_validity: Validity,
    ) -> Vec<(EntryId, &[EntryId], &ProjectAction)> {
        Vec::from_iter(self.entries.iter().filter_map(|(entry_id, author, payload)| {
            let Payload::Project(ProjectChange::Update { project_id: id, parent_ids, action }) = payload else {
                return None;
            };
            (*id == project_id && self.is_admin(*author) && self.get_validity(*entry_id, *author) >= min_validity)
                .then_some((*entry_id, &parent_ids[..], action))
        }))
    }

    fn list_projects(&self) -> Vec<ProjectId> {
        Vec::from_iter(self.entries.iter().filter_map(|(entry_id, author, payload)| {
            let project_id = ProjectId::from_bytes(*entry_id.as_bytes());
            (matches!(payload, Payload::Project(ProjectChange::Create { .. }))
                && self.is_admin(*author)
                && (self.is_valid(*entry_id, *author) || !self.list_updates(project_id, Validity::Valid).is_empty()))
            .then_some(project_id)
        }))
    }

    /// Counts the removals that have at least `min_validity`.
    fn compute_roster(&self, project_id: ProjectId, min_validity: Validity) -> BTreeSet<MemberId> {
        let mut citations = BTreeMap::<MemberId, Vec<EntryId>>::new();
        for (_, parent_ids, action) in self.list_updates(project_id, Validity::Valid) {
            let ProjectAction::AddMembers(member_ids) = action else { continue };
            member_ids.iter().for_each(|member_id| citations.entry(*member_id).or_default().extend(parent_ids));
        }
        for (entry_id, _, action) in self.list_updates(project_id, min_validity) {
            let ProjectAction::RemoveMembers(member_ids) = action else { continue };
            citations.retain(|member_id, cited_ids| !member_ids.contains(member_id) || cited_ids.contains(&entry_id));
        }
        citations.into_keys().collect()
    }

    fn get_device_info(&self, device_id: DeviceId) -> Option<DeviceInfo> {
        let records = self.entries.iter().filter_map(|(entry_id, author, payload)| match payload {
            Payload::DeviceInfo { version, info } if *author == device_id => Some(((version, entry_id), info)),
            _ => None,
        });
        records.max_by_key(|(rank, _)| *rank).map(|(_, info)| info.clone())
    }

    fn is_finalized(&self, is_named: impl Fn(&Finalize) -> bool) -> bool {
        let mut root_entries = self.entries.iter().filter(|(_, author, _)| *author == self.root_id);
        root_entries.any(|(_, _, payload)| matches!(payload, Payload::Finalize(finalize) if is_named(finalize)))
    }

    fn get_holding(&self, device_id: DeviceId, file_ref: FileRef) -> Holding {
        let mut records = BTreeMap::new();
        for (entry_id, author, payload) in &self.entries {
            if let Payload::Holdings(holdings) = payload
                && *author == device_id
                && !self.is_finalized(|finalize| finalize.device_ids.contains(&device_id))
            {
                records.insert((holdings.version, entry_id), holdings);
            }
        }
        let winners: BTreeMap<u16, &Holdings> =
            records.into_values().map(|holdings| (holdings.slot, holdings)).collect();
        let files = winners.values().flat_map(|holdings| &holdings.files).filter(|file| file.0 == file_ref);
        Holding::from(files.fold(0, |flags, file| flags | u8::from(file.1)))
    }

    fn compute_row(&self, file_id: FileId, current_devices: &[DeviceId]) -> FileRow {
        let number = file_id.share_number();
        let get_sharer_validity = |entry_id, author| {
            let is_sharer = self.get_member_id(author) == self.get_member_id(number.device);
            if is_sharer { self.get_file_entry_validity(entry_id, author) } else { Validity::Void }
        };
        let get_sibling_validity =
            |entry_id, author| get_sharer_validity(entry_id, author).min(self.limit_retraction(author, number));
        let guard_number = ShareNumber { run_id: !number.run_id, ..number };
        let [has_own_retraction, has_own_guard] = [number, guard_number].map(|number| {
            self.entries.iter().any(|(_, author, payload)| {
                *author == number.device && matches!(payload, Payload::Retract(retract) if is_covered(retract, number))
            })
        });
        let mut retraction = if has_own_retraction { self.get_own_retraction_validity(number) } else { Validity::Void };
        for &(entry_id, author, ref payload) in &self.entries {
            let is_finalized = || {
                self.is_finalized(|finalize| finalize.entry_ids.contains(&entry_id))
                    && self.get_member_id(author) == self.get_member_id(number.device)
            };
            retraction = retraction.max(match (payload, has_own_retraction) {
                (Payload::Retract(retract), false) if is_covered(retract, number) && is_finalized() => Validity::Valid,
                (Payload::Retract(retract), false) | (Payload::PersistentRetract(retract), true)
                    if is_covered(retract, number) =>
                {
                    get_sibling_validity(entry_id, author)
                }
                (Payload::Retract(retract), true) if !has_own_guard && is_covered(retract, guard_number) => {
                    if is_finalized() {
                        Validity::Valid
                    } else {
                        get_sibling_validity(entry_id, author)
                    }
                }
                _ => Validity::Void,
            });
        }
        let (mut has_offer, mut has_abandon, mut grant_ids) = (false, false, Vec::new());
        let mut shares = BTreeMap::<Validity, BTreeMap<_, _>>::new();
        for &(entry_id, author, ref payload) in if has_own_retraction { &self.preserved_entries } else { &self.entries }
        {
            match payload {
                _ if payload.file_id() != Some(file_id) => {}
                Payload::Share { description, manifest, .. } => {
                    let content = (description.size_bytes, description.kind, manifest);
                    shares.entry(self.get_file_entry_validity(entry_id, author)).or_default().insert(entry_id, content);
                }
                Payload::Offer { .. } => has_offer = true,
                Payload::Abandon { .. } => has_abandon = true,
                Payload::Grant { .. } if get_sharer_validity(entry_id, author) != Validity::Void => {
                    grant_ids.push(entry_id)
                }
                _ => {}
            }
        }
        let (share_validity, best_shares) = shares.pop_last().unwrap_or((Validity::Void, BTreeMap::new()));
        let is_discarded = |share_id: &EntryId| {
            let is_listed =
                |revoke: &Revoke| [share_id, &Revoke::DISCARD_MARKER].iter().all(|id| revoke.entry_ids.contains(id));
            let mut removals = self.list_removals(number.device, Validity::Valid).into_iter();
            removals.any(|(_, removal)| matches!(removal.target, RemovalTarget::Member(_)))
                && self.get_revocation(number.device, is_listed, |_, removal| removal.survivors.contains(share_id))
                    == Validity::Valid
        };
        let state = match best_shares.values().next() {
            _ if self.get_identity(number.device).is_none() => FileState::Unknown,
            Some(_) if retraction == Validity::Unconfirmed => FileState::Withdrawn,
            _ if retraction != Validity::Void => FileState::Retracted,
            Some(_) if share_validity == Validity::Void && best_shares.keys().any(is_discarded) => FileState::Retracted,
            Some(_) if share_validity == Validity::Void => FileState::Voided,
            Some(content) if best_shares.values().all(|other| other == content) => FileState::Live,
            Some(_) => FileState::Conflicted,
            None if has_own_retraction => FileState::Retracted,
            None if has_abandon || (has_offer && !self.is_current(number.device)) => FileState::Abandoned,
            None if has_offer => FileState::Offered,
            None => FileState::Unknown,
        };
        let holders =
            current_devices.iter().map(|&device_id| (device_id, self.get_holding(device_id, FileRef::new(file_id))));
        FileRow {
            state,
            share_id: best_shares.into_keys().next().filter(|_| state.is_listed()),
            grant_ids: grant_ids.into_iter().filter(|_| state.is_listed()).collect(),
            holders: holders.filter(|(_, holding)| *holding != Holding::default()).collect(),
        }
    }
}
