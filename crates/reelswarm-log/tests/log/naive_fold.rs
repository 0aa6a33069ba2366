//! The fold rules as recursive definitions over the whole, uncompacted history. It shares no logic with the crate.
//!
//! It assumes that no device is admitted twice.

use std::collections::BTreeMap;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::*;

use crate::support::{FileRow, Group, Index};

struct NaiveFold {
    root_id: DeviceId,
    entries: Vec<(EntryId, DeviceId, Payload)>,
}

/// The member ID, member name and role of a device.
type Identity = (MemberId, String, Role);

pub fn compute_expected_index(group: &Group, entries: &[VerifiedEntry]) -> Index {
    let entries = entries.iter().map(|entry| (entry.id(), entry.author(), entry.decode_payload().unwrap())).collect();
    let fold = NaiveFold { root_id: group.root_key.device_id(), entries };
    let mut devices = BTreeMap::new();
    for device_id in group.nodes.iter().map(|node| node.device_id).filter(|device_id| fold.is_current(*device_id)) {
        let (member_id, name, role) = fold.get_identity(device_id).unwrap();
        devices.insert(device_id, (member_id, name, role, fold.get_device_info(device_id)));
    }
    let device_ids: Vec<DeviceId> = devices.keys().copied().collect();
    let files = group.file_keys.keys().map(|&file_id| (file_id, fold.compute_row(file_id, &device_ids))).collect();
    Index { devices, files }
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

    fn list_removals(&self, device_id: DeviceId) -> Vec<&Remove> {
        let mut removals = Vec::new();
        for (entry_id, author, payload) in &self.entries {
            let Payload::Remove(removal) = payload else { continue };
            let (is_covered, principal) = match removal.target {
                RemovalTarget::Device(target_id) => (target_id == device_id, target_id),
                RemovalTarget::Member(member_id) => {
                    (self.get_member_id(device_id) == Some(member_id), member_id.founder())
                }
            };
            let is_finalized = || self.is_finalized(|finalize| finalize.entry_ids.contains(entry_id));
            let has_admin_authority = || {
                self.is_admin(*author)
                    && !self.is_admin(principal)
                    && (self.is_valid(*entry_id, *author) || is_finalized())
            };
            if is_covered && (*author == self.root_id || has_admin_authority()) {
                removals.push(removal);
            }
        }
        removals
    }

    fn is_current(&self, device_id: DeviceId) -> bool {
        self.get_identity(device_id).is_some()
            && self.find_admission(device_id).is_some_and(|(entry_id, author, _)| self.is_valid(entry_id, author))
            && self.list_removals(device_id).is_empty()
    }

    fn is_valid(&self, entry_id: EntryId, author: DeviceId) -> bool {
        let is_survivor = || self.list_removals(author).iter().any(|removal| removal.survivors.contains(&entry_id));
        author == self.root_id || self.is_current(author) || (self.get_identity(author).is_some() && is_survivor())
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
        let is_sharer = |entry_id, author| {
            self.is_valid(entry_id, author) && self.get_member_id(author) == self.get_member_id(number.device)
        };
        let (mut is_retracted, mut has_share, mut has_offer, mut has_abandon) = (false, false, false, false);
        let mut valid_shares = BTreeMap::new();
        let mut grant_ids = Vec::new();
        for &(entry_id, author, ref payload) in &self.entries {
            match payload {
                Payload::Retract(retract) if retract.device_id == number.device => {
                    let is_covered = (retract.ranges.as_slice().iter()).any(|range| {
                        range.run_id == number.run_id && (range.first..=range.last).contains(&number.counter)
                    });
                    let is_finalized = || {
                        self.is_finalized(|finalize| finalize.entry_ids.contains(&entry_id))
                            && self.get_member_id(author) == self.get_member_id(number.device)
                    };
                    is_retracted |=
                        is_covered && (author == number.device || is_sharer(entry_id, author) || is_finalized());
                }
                _ if payload.file_id() != Some(file_id) => {}
                Payload::Share { description, manifest, .. } => {
                    has_share = true;
                    if self.is_valid(entry_id, author) {
                        valid_shares.insert(entry_id, (description.size_bytes, description.kind, manifest));
                    }
                }
                Payload::Offer { .. } => has_offer = true,
                Payload::Abandon { .. } => has_abandon = true,
                Payload::Grant { .. } if is_sharer(entry_id, author) => grant_ids.push(entry_id),
                _ => {}
            }
        }
        let state = match valid_shares.values().next() {
            _ if self.get_identity(number.device).is_none() => FileState::Unknown,
            _ if is_retracted => FileState::Retracted,
            Some(content) if valid_shares.values().all(|other| other == content) => FileState::Live,
            Some(_) => FileState::Conflicted,
            None if has_share => FileState::Voided,
            None if has_abandon || (has_offer && !self.is_current(number.device)) => FileState::Abandoned,
            None if has_offer => FileState::Offered,
            None => FileState::Unknown,
        };
        let holders =
            current_devices.iter().map(|&device_id| (device_id, self.get_holding(device_id, FileRef::new(file_id))));
        FileRow {
            state,
            share_id: valid_shares.into_keys().next().filter(|_| state.is_listed()),
            grant_ids: grant_ids.into_iter().filter(|_| state.is_listed()).collect(),
            holders: holders.filter(|(_, holding)| *holding != Holding::default()).collect(),
        }
    }
}
