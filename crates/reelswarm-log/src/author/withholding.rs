//! Signs `Withhold` entries, and the `Grant`s that pass keys on to reinstated members and to further devices of members.

use std::collections::{BTreeSet, HashMap};

use rand::CryptoRng;
use reelswarm_crypto::{DeviceId, FileId};

use super::{Author, AuthorResult};
use crate::limits::{MAX_DIRECT_WRAPS, MAX_RETRACT_RANGES, MAX_WITHHELD_MEMBERS};
use crate::payload::{Payload, Withhold};
use crate::{
    Audience, Device, EntryId, EntryKind, FileState, KeyHolderIndex, Log, MemberId, ProjectScope, RemovalTarget,
    ShareExtension, ShareRanges, wrap_extensions,
};

/// The members that are owed the key of a file: `member_ids`, and those of the devices that the wraps name.
#[derive(Default, PartialEq, Eq, Hash)]
struct Entitlement {
    member_ids: BTreeSet<MemberId>,
    epoch_ids: Vec<EntryId>,
    device_ids: Vec<DeviceId>,
    /// Of a project file, those of its `Share` and of this device's `Grant`s. Only the members on their rosters are owed the key.
    scopes: Vec<ProjectScope>,
    /// This device has wrapped the key of the project file, so it owes it to all of those members.
    has_own_scope: bool,
}

impl Entitlement {
    fn list_members(&self, log: &Log) -> BTreeSet<MemberId> {
        let device_ids =
            log.epochs.list_named_devices(&self.epoch_ids).into_iter().chain(self.device_ids.iter().copied());
        let member_ids =
            device_ids.filter_map(|device_id| log.get_member_id(device_id)).chain(self.member_ids.iter().copied());
        if self.scopes.is_empty() {
            return member_ids.collect();
        }
        let roster =
            BTreeSet::from_iter(self.scopes.iter().flat_map(|scope| log.get_projects().list_entitled_members(scope)));
        if self.has_own_scope { roster } else { member_ids.filter(|member_id| roster.contains(member_id)).collect() }
    }
}

impl Author<'_> {
    /// Records that `member_ids` are entitled to the keys of this device's files in `ranges`.
    pub fn record_withheld_keys(&self, ranges: &ShareRanges, mut member_ids: BTreeSet<MemberId>) -> AuthorResult {
        self.require_current()?;
        for withhold in self.log.iter_withholdings(self.device_id()).filter(|other| other.ranges.is_superset(ranges)) {
            withhold.member_ids.iter().for_each(|member_id| _ = member_ids.remove(member_id));
        }
        let mut entries = Vec::new();
        for member_ids in Vec::from_iter(member_ids).chunks(MAX_WITHHELD_MEMBERS) {
            for chunk in ranges.as_slice().chunks(MAX_RETRACT_RANGES) {
                let (ranges, member_ids) = (chunk.iter().copied().collect(), member_ids.to_vec());
                entries.push(self.sign_payload(&Payload::Withhold(Withhold { ranges, member_ids }))?);
            }
        }
        Ok(entries)
    }

    /// Gives the key of each file of this member to the entitled devices that lack it and may receive it now, and to no other.
    pub fn grant_withheld_keys(&self, rng: &mut impl CryptoRng) -> AuthorResult {
        let entitlements = self.list_entitlements(self.require_current()?.member_id);
        if entitlements.is_empty() {
            return Ok(Vec::new());
        }
        self.require_quota()?;
        let (log, index, mut entries) = (self.log, KeyHolderIndex::new(self.log), Vec::new());
        let devices =
            Vec::from_iter(log.iter_current_devices().filter(|device| log.may_receive_keys(device.device_id)));
        // Each group wrap would otherwise start a key tree of its own.
        let has_group_epoch = self.keyring.count_uncovered_devices(log) == 0;
        // Most files have the same recipients as many others.
        let mut missing_devices = HashMap::new();
        for (file_id, entitlement) in entitlements {
            let cache_entry = missing_devices.entry((index.get_holders(log, file_id), entitlement));
            let (device_ids, has_later_joiners) = cache_entry.or_insert_with_key(|(holders, entitlement)| {
                let member_ids = entitlement.list_members(log);
                // A later joiner can claim to hold the key, and would get it from a group wrap.
                let (mut entitled, later_joiners): (Vec<&Device>, Vec<_>) =
                    devices.iter().partition(|device| member_ids.contains(&device.member_id));
                entitled.retain(|device| index.find_member(holders, device.device_id).is_none());
                (Vec::from_iter(entitled.iter().map(|device| device.device_id)), !later_joiners.is_empty())
            });
            let file_key = (!device_ids.is_empty()).then(|| self.keyring.unwrap_file_key(log, file_id));
            let Some(file_key) = file_key.flatten() else { continue };
            let audience = log.get_file_audience(file_id);
            if !*has_later_joiners && has_group_epoch && audience == Audience::Everyone {
                let wraps = self.wrap_for_group(&file_key, file_id.as_bytes(), &mut entries, rng)?;
                entries.push(self.sign_grant(file_id, wraps)?);
                continue;
            }
            // The scope cites no change, because this `Grant` entitles no further member.
            let build_scope = |project_id| ShareExtension::Project(ProjectScope { project_id, change_ids: Vec::new() });
            let extensions = wrap_extensions(audience.project_id().map(build_scope).as_slice());
            for chunk in device_ids.chunks(MAX_DIRECT_WRAPS - extensions.len()) {
                let mut wraps = self.wrap_key(&file_key, &audience.build_wrap_context(file_id), &[], chunk, rng);
                wraps.devices.extend(&extensions);
                entries.push(self.sign_grant(file_id, wraps)?);
            }
        }
        Ok(entries)
    }

    /// Returns the live and restorable files of `member_id` that this device has wrapped or that a `Withhold` covers.
    ///
    /// Only the author of a wrap knows that it left a device out by ignorance. Any other may lack that device's removal.
    fn list_entitlements(&self, member_id: MemberId) -> Vec<(FileId, Entitlement)> {
        let (log, mut entitlements) = (self.log, Vec::new());
        let device_ids = log.list_covered_devices(RemovalTarget::Member(member_id));
        for file_id in device_ids.into_iter().flat_map(|device_id| log.list_device_files(device_id)) {
            let (state, number) = (log.get_file_state(file_id), file_id.share_number());
            let mut entitlement =
                Entitlement { member_ids: log.list_entitled_members(number.device, number), ..Entitlement::default() };
            let own_entries = log.files.get_entries(file_id).iter().filter(|entry| entry.author() == self.device_id());
            for (_, wraps) in own_entries.filter_map(|entry| entry.decode_payload()?.into_file_wraps()) {
                entitlement.member_ids.extend(log.list_entitled_members(self.device_id(), number));
                entitlement.epoch_ids.extend(wraps.epochs.iter().map(|(epoch_id, _)| *epoch_id));
                entitlement.device_ids.extend(wraps.devices.iter().map(|(device_id, _)| *device_id));
            }
            if (state == FileState::Live || state.is_restorable()) && entitlement != Entitlement::default() {
                if log.get_file_audience(file_id) != Audience::Everyone {
                    for entry in log.files.get_entries(file_id) {
                        let is_own = entry.author() == self.device_id();
                        let scope = entry.read_project_scope().filter(|_| is_own || entry.kind() == EntryKind::Share);
                        entitlement.has_own_scope |=
                            is_own && scope.as_ref().is_some_and(|scope| !scope.change_ids.is_empty());
                        entitlement.scopes.extend(scope);
                    }
                }
                entitlements.push((file_id, entitlement));
            }
        }
        entitlements
    }
}
