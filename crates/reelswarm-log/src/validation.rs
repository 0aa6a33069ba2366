//! The checks on a payload that need no other entry.

use std::ops::RangeInclusive;

use reelswarm_crypto::{DeviceId, MAX_FILE_BYTES};

use crate::limits::*;
use crate::payload::{Admit, FileDescription, Invitation, JoinRequest, Payload, Role, Wraps};
use crate::{EntryError, EntryKind, GroupId, ShareRanges, VerifiedEntry, verify_entry};

pub(crate) fn check_length(field: &'static str, length: usize, range: RangeInclusive<usize>) -> Result<(), EntryError> {
    let error = EntryError::InvalidLength { field, length, min: *range.start(), max: *range.end() };
    range.contains(&length).then_some(()).ok_or(error)
}

pub(crate) fn check_field(is_valid: bool, field: &'static str, requirement: &'static str) -> Result<(), EntryError> {
    is_valid.then_some(()).ok_or(EntryError::InvalidField { field, requirement })
}

pub(crate) fn check_label(field: &'static str, label: &str) -> Result<(), EntryError> {
    check_length(field, label.len(), 1..=MAX_LABEL_BYTES)
}

fn check_ranges(ranges: &ShareRanges, permitted_counts: RangeInclusive<usize>) -> Result<(), EntryError> {
    check_length("range list", ranges.as_slice().len(), permitted_counts)?;
    check_field(ranges.is_canonical(), "range list", "ranges must ascend and must not touch")
}

impl Payload {
    pub(crate) fn validate(&self, group_id: GroupId, author: DeviceId) -> Result<(), EntryError> {
        if let Some(file_id) = self.file_id()
            && file_id.device() != author
            && !matches!(self, Self::Grant { .. })
        {
            return Err(EntryError::ForeignFile { author, file_id });
        }
        match self {
            Self::Genesis(genesis) => check_label("group name", &genesis.group_name),
            Self::Admit(admit) => admit.validate(group_id, author),
            Self::Remove(removal) => {
                check_length("survivor list", removal.survivors.len(), 0..=MAX_SURVIVORS)?;
                check_length("revoked epoch list", removal.revoked_epochs.len(), 0..=MAX_INHERITED_EPOCHS)?;
                let is_ascending = removal.survivors.is_sorted_by(|left, right| left < right);
                check_field(is_ascending, "survivor list", "IDs must be strictly ascending")
            }
            Self::Rekey(epoch) => epoch.wraps.validate(MAX_REKEY_EPOCH_WRAPS, MAX_REKEY_DIRECT_WRAPS),
            Self::DeviceInfo { info, .. } => {
                check_label("site", &info.site)?;
                let marker_count = usize::from(info.access.get_marker().is_some());
                check_length("address list", info.addresses.len() + marker_count, 0..=MAX_ADDRESSES)?;
                info.addresses
                    .iter()
                    .try_for_each(|address| check_length("address", address.len(), 1..=MAX_ADDRESS_BYTES))
            }
            Self::Retract(retract) | Self::PersistentRetract(retract) => {
                check_ranges(&retract.ranges, 1..=MAX_RETRACT_RANGES)
            }
            Self::ConfirmRetractions { retract, .. } | Self::RevokeRetractions { retract, .. } => {
                check_ranges(&retract.ranges, 1..=MAX_CONFIRMED_RANGES)
            }
            Self::Revoke(revoke) => {
                check_length("revoked entry list", revoke.entry_ids.len(), 0..=MAX_SURVIVORS)?;
                check_ranges(&revoke.ranges, 0..=MAX_CONFIRMED_RANGES)
            }
            Self::Withhold(withhold) => {
                check_length("member list", withhold.member_ids.len(), 1..=MAX_WITHHELD_MEMBERS)?;
                check_ranges(&withhold.ranges, 1..=MAX_RETRACT_RANGES)
            }
            Self::Preserve(encoding) => {
                // The kind is checked first, because nested entries would otherwise recurse without a bound.
                let kind = VerifiedEntry::from_trusted_bytes(encoding)?.kind();
                let is_permitted = matches!(kind, EntryKind::Share | EntryKind::Grant);
                check_field(is_permitted, "preserved entry", "it must be a Share or a Grant")?;
                verify_entry(encoding, group_id).map(|_| ())
            }
            Self::Offer { description, wraps, .. } | Self::Share { description, wraps, .. } => {
                description.validate()?;
                wraps.validate(MAX_EPOCH_WRAPS, MAX_DIRECT_WRAPS)
            }
            &Self::Loss { file_id, .. } => {
                (file_id.device() == author).then_some(()).ok_or(EntryError::ForeignFile { author, file_id })
            }
            Self::Abandon { .. }
            | Self::Machine { .. }
            | Self::Invite(_)
            | Self::Unwatch { .. }
            | Self::GracePeriod { .. } => Ok(()),
            Self::Site(change) => change.validate(),
            Self::DeviceName { name, .. } => check_label("device name", name),
            Self::Project(change) => change.validate(),
            Self::Reject { suspension_ids, .. } => {
                check_length("suspension list", suspension_ids.len(), 0..=MAX_SURVIVORS)
            }
            Self::Grant { wraps, .. } => wraps.validate(MAX_EPOCH_WRAPS, MAX_DIRECT_WRAPS),
            Self::Finalize(finalize) => {
                check_length("finalized device list", finalize.device_ids.len(), 0..=MAX_FINALIZED_IDS)?;
                check_length("finalized entry list", finalize.entry_ids.len(), 0..=MAX_FINALIZED_IDS)
            }
            Self::Holdings(holdings) => {
                check_length("holdings slot", holdings.files.len(), 0..=MAX_SLOT_FILES)?;
                let is_ascending = holdings.files.is_sorted_by(|left, right| left.0 < right.0);
                check_field(is_ascending, "holdings slot", "file references must be strictly ascending")?;
                let are_held = holdings.files.iter().all(|(_, holding)| holding.is_held());
                check_field(are_held, "holdings slot", "each file must be seeded or pinned")
            }
        }
    }
}

impl Admit {
    fn validate(&self, group_id: GroupId, author: DeviceId) -> Result<(), EntryError> {
        let request = &self.request;
        // The joiner's wrap comes on top of those for the current devices.
        self.epoch.wraps.validate(MAX_EPOCH_WRAPS, MAX_DIRECT_WRAPS + 1)?;
        let has_joiner = self.epoch.wraps.devices.iter().any(|(device_id, _)| *device_id == request.device_id);
        check_field(has_joiner, "epoch", "its key must be wrapped to the joiner")?;
        let is_admin = matches!(request.invitation, Invitation::Member { role: Role::Admin, .. });
        check_field(
            is_admin || request.inviter == author,
            "inviter",
            "it must sign the admission of a regular device",
        )?;
        let (max_epochs, max_files) = match request.invitation {
            Invitation::Member { .. } => (0, 0),
            Invitation::Device { .. } => (MAX_INHERITED_EPOCHS, MAX_INHERITED_FILES),
        };
        check_length("inherited epoch list", self.inherited_epochs.len(), 0..=max_epochs)?;
        check_length("inherited file list", self.inherited_files.len(), 0..=max_files)?;
        request.validate(group_id)
    }
}

impl JoinRequest {
    pub(crate) fn validate(&self, group_id: GroupId) -> Result<(), EntryError> {
        self.invitation.validate()?;
        check_field(self.device_id.validate_key().is_ok(), "device key", "it must be a curve point of large order")?;
        check_field(
            self.agreement_key.validate_key().is_ok(),
            "agreement key",
            "it must be a curve point of large order",
        )?;
        self.verify(group_id)
    }
}

impl Invitation {
    /// Checks the length of the member name.
    pub fn validate(&self) -> Result<(), EntryError> {
        match self {
            Self::Member { name, .. } => check_label("member name", name),
            Self::Device { .. } => Ok(()),
        }
    }
}

impl FileDescription {
    /// Checks every field against its limit.
    pub fn validate(&self) -> Result<(), EntryError> {
        check_length("file name", self.name.len(), 1..=MAX_FILE_NAME_BYTES)?;
        check_field(self.size_bytes <= MAX_FILE_BYTES, "file size", "it must not exceed 2 TiB")?;
        check_field(self.copy_count >= MIN_COPY_COUNT, "copy count", "it must be at least 2")?;
        check_length("tag list", self.tags.len(), 0..=MAX_TAGS)?;
        self.tags.iter().try_for_each(|tag| check_label("tag", tag))
    }
}

impl Wraps {
    fn validate(&self, max_epoch_wraps: usize, max_direct_wraps: usize) -> Result<(), EntryError> {
        check_length("epoch wrap list", self.epochs.len(), 0..=max_epoch_wraps)?;
        check_length("direct wrap list", self.devices.len(), 0..=max_direct_wraps)
    }
}
