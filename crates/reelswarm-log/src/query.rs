//! Read-only views of the index. Every result, its order included, is a function of the entry set, except that the
//! lists of membership entries are in an order that suits insertion.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::{AgreementPublicKey, DeviceId, FileId};

use crate::decisions::Validity;
use crate::device_info::DeviceInfo;
use crate::files::get_file_id;
use crate::holdings::decode_slot_files;
use crate::limits::AUTHORING_QUOTA_BYTES;
use crate::limits::DEFAULT_GRACE_PERIOD;
use crate::membership::Admission;
use crate::payload::{FileDescription, Holding, Manifest, Payload, Role};
use crate::snapshot::prefetch_entries;
use crate::{Account, EntryId, EntryKind, FileRef, FileState, Log, MachineId, MemberId, TokenId, VerifiedEntry};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Device<'a> {
    pub device_id: DeviceId,
    pub member_id: MemberId,
    pub member_name: &'a str,
    pub role: Role,
    pub is_current: bool,
    pub agreement_key: AgreementPublicKey,
    /// `None` until the device publishes it, and after its removal.
    pub info: Option<&'a DeviceInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub member_id: MemberId,
    /// Unique, unless two admins admitted the same name concurrently.
    pub name: String,
    /// The current devices, sorted.
    pub devices: Vec<DeviceId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct File {
    pub file_id: FileId,
    pub state: FileState,
    pub sharer: MemberId,
    /// The `Share` or `Offer` that supplies the description.
    pub entry_id: EntryId,
    pub description: FileDescription,
    /// `None` while the file is only offered.
    pub manifest: Option<Manifest>,
}

/// Membership.
impl Log {
    pub fn is_current(&self, device_id: DeviceId) -> bool {
        self.membership.is_current(device_id)
    }

    /// Whether a removal covers the device or its admission is not valid. An unknown device is neither current nor removed.
    pub fn is_removed(&self, device_id: DeviceId) -> bool {
        !self.is_current(device_id)
            && (self.get_member_id(device_id).is_some() || self.membership.iter_removals(device_id).next().is_some())
    }

    pub fn current_device_count(&self) -> usize {
        self.membership.current_count()
    }

    /// Also answers for a removed device.
    pub fn get_member_id(&self, device_id: DeviceId) -> Option<MemberId> {
        self.membership.get_member_id(device_id)
    }

    /// Also answers for a removed member.
    pub fn get_member_name(&self, member_id: MemberId) -> Option<&str> {
        self.membership.get_member_name(member_id)
    }

    /// Iterates over every current or removed device, with the name of its member.
    pub fn iter_member_names(&self) -> impl Iterator<Item = (DeviceId, &str)> {
        let admissions = self.membership.iter_devices().map(|(admission, _)| admission);
        admissions.filter_map(|admission| Some((admission.device_id, self.get_member_name(admission.member_id)?)))
    }

    /// Also answers for a removed device.
    pub fn get_device(&self, device_id: DeviceId) -> Option<Device<'_>> {
        self.membership.iter_admissions(device_id).next().map(|admission| self.describe_device(admission))
    }

    /// Returns `None` unless the device is current.
    pub fn get_device_info(&self, device_id: DeviceId) -> Option<&DeviceInfo> {
        self.device_infos.get(&device_id).filter(|_| self.is_current(device_id)).map(|register| &register.value)
    }

    /// Returns `None` until the device publishes its machine, which release 0.1.0 does not.
    pub fn get_machine_id(&self, device_id: DeviceId) -> Option<MachineId> {
        self.machine_ids.get(&device_id).map(|register| register.value)
    }

    /// Returns the highest [`RELEASE_LEVEL`](crate::RELEASE_LEVEL) with which the device has run; a rollback does not lower it.
    /// Returns 0 until its daemon has first caught up.
    pub fn get_release_level(&self, device_id: DeviceId) -> u32 {
        self.machine_ids.get(&device_id).map_or(0, |register| (register.version >> u32::BITS) as u32)
    }

    /// Returns [`DEFAULT_GRACE_PERIOD`] for a device that has published no other, which includes every earlier release.
    pub fn get_grace_period(&self, device_id: DeviceId) -> Duration {
        self.grace_periods.get(&device_id).map_or(DEFAULT_GRACE_PERIOD, |&(_, seconds)| Duration::from_secs(seconds))
    }

    /// Also answers for a removed device. A device chooses its own name, so several can have the same one.
    pub fn get_device_name(&self, device_id: DeviceId) -> Option<&str> {
        self.device_names.get(&device_id).map(|(_, name)| name.as_str())
    }

    /// Also answers for a device that is not current, as long as its entry is retained.
    pub fn get_last_device_info(&self, device_id: DeviceId) -> Option<&DeviceInfo> {
        self.device_infos.get(&device_id).map(|register| &register.value)
    }

    /// Returns the signed entry behind `get_device_info`.
    pub fn get_device_info_entry(&self, device_id: DeviceId) -> Option<&VerifiedEntry> {
        self.device_infos.get(&device_id).filter(|_| self.is_current(device_id)).map(|register| &register.entry)
    }

    /// Iterates by device ID.
    pub fn iter_current_devices(&self) -> impl Iterator<Item = Device<'_>> {
        self.iter_current_admissions().map(|admission| self.describe_device(admission))
    }

    /// Iterates by device ID, without the lookups of `iter_current_devices`.
    pub fn iter_current_device_ids(&self) -> impl Iterator<Item = DeviceId> {
        self.iter_current_admissions().map(|admission| admission.device_id)
    }

    /// Returns the members that have a current device, by name and ID.
    pub fn list_members(&self) -> Vec<Member> {
        let mut members: BTreeMap<(&str, MemberId), Vec<DeviceId>> = BTreeMap::new();
        for device in self.iter_current_devices() {
            members.entry((device.member_name, device.member_id)).or_default().push(device.device_id);
        }
        members
            .into_iter()
            .map(|((name, member_id), devices)| Member { member_id, name: name.into(), devices })
            .collect()
    }

    pub fn count_members(&self) -> usize {
        self.iter_current_admissions().map(|admission| admission.member_id).collect::<BTreeSet<_>>().len()
    }

    /// Returns the cost of the retained entries of the current devices of `member_id`.
    pub fn get_used_bytes(&self, member_id: MemberId) -> u64 {
        self.usage.get_used_bytes(Account { member_id, is_current: true })
    }

    /// Returns the members that may share no further file, sorted.
    pub fn list_members_at_quota(&self) -> Vec<MemberId> {
        self.usage.list_members_above(AUTHORING_QUOTA_BYTES)
    }

    /// Returns the entries that prove the admission of `device_id` to an empty log, starting with `Genesis`.
    pub fn list_admission_chain(&self, device_id: DeviceId) -> Vec<VerifiedEntry> {
        let admissions = self.membership.list_ancestry(device_id).into_iter().map(|admission| &admission.entry);
        self.get_entry(self.group_id().genesis_id()).into_iter().chain(admissions).cloned().collect()
    }

    /// Returns the entries that, added to the admission chain of `device_id`, decide whether it is current: the
    /// decisions about the devices in that chain, and about the admins who made them. It includes every rejection of
    /// an admin, which may void a suspension that the recipient has and this log lacks.
    pub fn list_removal_proof(&self, device_id: DeviceId) -> Vec<VerifiedEntry> {
        let (membership, mut entries) = (&self.membership, Vec::new());
        let ancestors = membership.list_ancestry(device_id).into_iter().map(|admission| admission.device_id);
        for subject_id in membership.iter_rejected_admins().chain(ancestors) {
            let decisions = membership.iter_removals(subject_id).flat_map(|removal| {
                let rejection = membership.decisions().get_rejection(removal, subject_id);
                rejection.into_iter().flat_map(|rejection| &rejection.entries).chain([&removal.entry])
            });
            for decision in decisions {
                // Only the root admits and removes the author of a decision, so one level suffices.
                entries.extend(self.list_admission_chain(decision.author()));
                entries.extend(membership.iter_removals(decision.author()).map(|removal| removal.entry.clone()));
                entries.extend(membership.get_finalizer(decision.id()).cloned());
                entries.push(decision.clone());
            }
        }
        let mut entry_ids = BTreeSet::new();
        entries.retain(|entry| entry_ids.insert(entry.id()));
        entries
    }

    /// Returns the device, current or removed, that was admitted with `token_id`. Reads every admission.
    pub fn find_token_redeemer(&self, token_id: TokenId) -> Option<DeviceId> {
        self.membership.iter_devices().find_map(|(admission, _)| match admission.entry.decode_payload()? {
            Payload::Admit(admit) if admit.token_id == Some(token_id) => Some(admission.device_id),
            _ => None,
        })
    }

    /// Returns the member named `name` that `inviter` has founded with `token_id`, also if it was removed since.
    pub fn find_invited_member(&self, inviter: DeviceId, name: &str, token_id: TokenId) -> Option<MemberId> {
        let admissions = self.membership.iter_devices().map(|(admission, _)| admission);
        let mut candidates = admissions.filter(|admission| admission.inviter == inviter && admission.is_founding(name));
        candidates.find_map(|admission| match admission.entry.decode_payload()? {
            Payload::Admit(admit) if admit.token_id == Some(token_id) => Some(admission.member_id),
            _ => None,
        })
    }

    /// Returns the current devices of `member_id`.
    pub fn list_member_devices(&self, member_id: MemberId) -> Vec<DeviceId> {
        let admissions = self.membership.iter_devices().filter(|(admission, _)| admission.member_id == member_id);
        admissions.filter_map(|(admission, is_current)| is_current.then_some(admission.device_id)).collect()
    }

    fn iter_current_admissions(&self) -> impl Iterator<Item = &Admission> {
        self.membership.iter_devices().filter_map(|(admission, is_current)| is_current.then_some(admission))
    }

    fn describe_device<'a>(&'a self, admission: &'a Admission) -> Device<'a> {
        let &Admission { device_id, member_id, role, agreement_key, .. } = admission;
        let member_name = self.get_member_name(member_id).expect("an authorized device descends from a founder");
        let (is_current, info) = (self.is_current(device_id), self.get_device_info(device_id));
        Device { device_id, member_id, member_name, role, is_current, agreement_key, info }
    }
}

/// Files.
impl Log {
    pub fn get_file_state(&self, file_id: FileId) -> FileState {
        self.files.get_state(file_id, &self.membership).0
    }

    /// Returns the plaintext size of `file_id` if it is live.
    pub fn get_live_size(&self, file_id: FileId) -> Option<u64> {
        let (FileState::Live, Some(share)) = self.files.get_state(file_id, &self.membership) else { return None };
        Some(share.view_file()?.size_bytes)
    }

    /// Whether a valid retraction by the sharing device, or a finalized one, has compacted the file's entries.
    pub fn is_permanently_retracted(&self, file_id: FileId) -> bool {
        self.files.is_compacted(file_id)
            && self.files.get_retraction_validity(file_id, &self.membership) == Validity::Valid
    }

    /// Only a valid retraction or a discard lets a holder free its pin. A file is also `Retracted` while an unconfirmed or void
    /// retraction has compacted its `Share` and no holder has preserved it.
    pub fn is_validly_retracted(&self, file_id: FileId) -> bool {
        self.files.get_retraction_validity(file_id, &self.membership) == Validity::Valid || self.is_discarded(file_id)
    }

    /// Whether `entry`, which the log may have compacted, is a valid `Share` or `Grant` of a file that only a retraction
    /// that is not valid has taken out of the log.
    pub fn is_wrongly_compacted(&self, entry: &VerifiedEntry) -> bool {
        entry.file_id().is_some_and(|file_id| {
            self.membership.get_sharer_validity(entry, file_id.device()) == Validity::Valid
                && self.get_file_state(file_id) == FileState::Retracted
                && !self.is_validly_retracted(file_id)
        })
    }

    /// Returns `None` if the log retains neither a `Share` nor an `Offer` of `file_id`.
    pub fn get_file(&self, file_id: FileId) -> Option<File> {
        let (state, entry) = self.files.get_state(file_id, &self.membership);
        self.describe_file(state, entry?)
    }

    /// Returns the state of `file_id`, and the `Share` or `Offer` behind [`Self::get_file`].
    pub fn get_describing_entry(&self, file_id: FileId) -> Option<(FileState, &VerifiedEntry)> {
        let (state, entry) = self.files.get_state(file_id, &self.membership);
        Some((state, entry?))
    }

    /// Returns the live and conflicted files, by name and ID.
    pub fn list_files(&self) -> Vec<File> {
        let mut files: Vec<File> = self.iter_files(FileState::is_listed).collect();
        files.sort_unstable_by(|left, right| {
            (&left.description.name, &left.file_id).cmp(&(&right.description.name, &right.file_id))
        });
        files
    }

    /// Iterates over the files that have a `Share` or `Offer` and whose state passes `filter`, unsorted.
    pub fn iter_files(&self, filter: impl Fn(FileState) -> bool) -> impl Iterator<Item = File> {
        let files = (0..=u8::MAX).flat_map(|shard| prefetch_entries(self.get_shard_files(shard)));
        files.filter(move |(state, _)| filter(*state)).filter_map(|(state, entry)| self.describe_file(*state, entry))
    }

    /// Returns the files of the sharing device `device_id` that have retained entries, in any state.
    pub fn list_device_files(&self, device_id: DeviceId) -> Vec<FileId> {
        self.files.list_device_files(device_id)
    }

    /// Returns the share numbers that `device_id` has used, those of compacted files included, except `known_numbers`.
    /// The result can have the guard numbers of its own members.
    pub fn list_share_numbers(&self, device_id: DeviceId, known_numbers: &crate::ShareRanges) -> crate::ShareRanges {
        let retained = self.list_device_files(device_id).into_iter().map(|file_id| file_id.share_number().into());
        let retractions = self.files.get_retractions(device_id).into_iter();
        let compacted =
            crate::retractions::unite_ranges(retractions.flat_map(|all| all.own.iter().chain(&all.finalized)));
        compacted.union(&retained.collect()).subtract(known_numbers).subtract(&known_numbers.get_guard_ranges())
    }

    /// Returns the retained `Offer`, `Abandon` and `Share` entries of `file_id`, and its sharer's `Grant`s that are not void.
    pub fn list_file_entries(&self, file_id: FileId) -> Vec<VerifiedEntry> {
        let is_effective = |entry: &&VerifiedEntry| {
            entry.kind() != EntryKind::Grant
                || self.membership.get_sharer_validity(entry, file_id.device()) != Validity::Void
        };
        self.files.get_entries(file_id).iter().filter(is_effective).cloned().collect()
    }

    /// Whether a key wrap of `file_id` names an epoch whose entry, or that of an ancestor, has not arrived.
    pub fn has_unresolved_epochs(&self, file_id: FileId) -> bool {
        self.list_file_entries(file_id).iter().any(|entry| self.has_unresolved_wraps(entry))
    }

    fn has_unresolved_wraps(&self, entry: &VerifiedEntry) -> bool {
        let wraps = entry.decode_payload().and_then(Payload::into_file_wraps);
        wraps.is_some_and(|(_, wraps)| wraps.epochs.iter().any(|(epoch_id, _)| !self.epochs.is_resolved(*epoch_id)))
    }

    /// Whether `file_id` is live or restorable, and this log has every entry that its recipients need to unwrap its key.
    pub fn has_dependencies(&self, file_id: FileId) -> bool {
        let (state, Some(share)) = self.files.get_state(file_id, &self.membership) else { return false };
        (state == FileState::Live || state.is_restorable()) && !self.has_unresolved_wraps(share)
    }

    fn describe_file(&self, state: FileState, entry: &VerifiedEntry) -> Option<File> {
        let (description, manifest) = entry.describe_file()?;
        Some(File {
            file_id: get_file_id(entry),
            state,
            sharer: self.get_member_id(entry.author())?,
            entry_id: entry.id(),
            description,
            manifest,
        })
    }
}

/// Holdings. They count only for current devices, and whatever the state of the file, so that the pins of a voided
/// share stay visible.
impl Log {
    /// Returns the devices that seed or pin `file_id`, sorted.
    pub fn list_holders(&self, file_id: FileId) -> Vec<(DeviceId, Holding)> {
        self.holdings.list_holders(FileRef::new(file_id))
    }

    pub fn list_seeders(&self, file_id: FileId) -> Vec<DeviceId> {
        self.list_holders(file_id).into_iter().filter_map(|(id, holding)| holding.is_seeded.then_some(id)).collect()
    }

    pub fn list_pinners(&self, file_id: FileId) -> Vec<DeviceId> {
        self.list_holders(file_id).into_iter().filter_map(|(id, holding)| holding.is_pinned.then_some(id)).collect()
    }

    /// Returns the pins that `device_id` announces of files that are retracted or have no entry.
    pub fn list_retracted_pins(&self, device_id: DeviceId) -> BTreeSet<FileRef> {
        let holdings = self.holdings.iter_slots(device_id).flat_map(|(_, slot)| decode_slot_files(&slot.entry));
        let file_refs = holdings.filter_map(|(file_ref, holding)| holding.is_pinned.then_some(file_ref));
        file_refs.filter(|&file_ref| self.is_retracted_or_unknown(file_ref)).collect()
    }

    /// Returns the devices for which [`Self::list_retracted_pins`] contains `file_ref`.
    pub fn list_retracted_pinners(&self, file_ref: FileRef) -> Vec<DeviceId> {
        let holders = self.holdings.list_holders(file_ref).into_iter();
        holders
            .filter(|(_, holding)| holding.is_pinned && self.is_retracted_or_unknown(file_ref))
            .map(|(id, _)| id)
            .collect()
    }

    fn is_retracted_or_unknown(&self, file_ref: FileRef) -> bool {
        self.files.resolve_reference(file_ref).all(|file_id| self.get_file_state(file_id) == FileState::Retracted)
    }

    pub fn get_holding(&self, device_id: DeviceId, file_id: FileId) -> Holding {
        self.holdings.get_holding(device_id, FileRef::new(file_id))
    }

    /// Returns the holdings of `device_id` by file ID, omitting files that have no retained entry.
    pub fn list_holdings(&self, device_id: DeviceId) -> Vec<(FileId, Holding)> {
        if self.is_current(device_id) { self.list_last_holdings(device_id) } else { Vec::new() }
    }

    /// Also answers for a removed device, until it is finalized.
    pub fn list_last_holdings(&self, device_id: DeviceId) -> Vec<(FileId, Holding)> {
        let slots = self.holdings.iter_slots(device_id);
        let mut holdings: BTreeMap<FileId, Holding> = BTreeMap::new();
        for (file_ref, holding) in slots.flat_map(|(_, slot)| decode_slot_files(&slot.entry)) {
            for file_id in self.files.resolve_reference(file_ref) {
                holdings.entry(file_id).and_modify(|other| *other = other.union(holding)).or_insert(holding);
            }
        }
        holdings.into_iter().collect()
    }
}
