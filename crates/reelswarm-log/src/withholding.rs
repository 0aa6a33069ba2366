//! Which devices may receive keys, and which members a sharer has left out of the wraps of its files.

use std::collections::{BTreeSet, HashMap};

use reelswarm_crypto::{DeviceId, FileId, ShareNumber};

use crate::decisions::Validity;
use crate::payload::Withhold;
use crate::{Log, MemberId, VerifiedEntry};

/// Every `Withhold`, valid or not, by author.
pub(crate) type WithholdingTable = HashMap<DeviceId, Vec<(VerifiedEntry, Withhold)>>;

impl Log {
    /// Whether `device_id` is current and not restricted by a removal that a rejected admin has signed.
    pub fn may_receive_keys(&self, device_id: DeviceId) -> bool {
        self.membership.may_receive_keys(device_id)
    }

    /// Whether `device_id` is current, but gets no keys.
    pub fn is_restricted(&self, device_id: DeviceId) -> bool {
        self.is_current(device_id) && !self.may_receive_keys(device_id)
    }

    /// Returns the devices with valid removals that only admins have signed. The root key may have removed those
    /// admins without having seen that.
    pub fn list_revocably_removed_devices(&self) -> Vec<DeviceId> {
        let is_final =
            |entry: &VerifiedEntry| self.root_id() == Some(entry.author()) || self.membership.is_finalized(entry.id());
        (self.list_removed_devices().into_iter())
            .filter(|&device_id| {
                !self.membership.iter_valid_removals(device_id).any(|removal| is_final(&removal.entry))
            })
            .collect()
    }

    /// Returns the members that have a device which gets no keys until an admin decides.
    pub(crate) fn list_withheld_members(&self) -> BTreeSet<MemberId> {
        self.withheld_members.get_or_init(|| self.compute_withheld_members()).clone()
    }

    fn compute_withheld_members(&self) -> BTreeSet<MemberId> {
        let membership = &self.membership;
        let admissions = membership.iter_devices().map(|(admission, _)| admission);
        let admissions = admissions.filter(|admission| {
            !self.may_receive_keys(admission.device_id)
                && !self.has_valid_removal(admission.device_id)
                && membership.get_admission_validity(admission.device_id) != Validity::Void
                && membership.get_admission_validity(admission.member_id.founder()) == Validity::Valid
        });
        admissions.map(|admission| admission.member_id).collect()
    }

    /// Iterates over the valid `Withhold`s that `device_id` has signed.
    pub(crate) fn iter_withholdings(&self, device_id: DeviceId) -> impl Iterator<Item = &Withhold> {
        let records = self.withholdings.get(&device_id).into_iter().flatten();
        records
            .filter(|(entry, _)| self.membership.get_validity(entry) == Validity::Valid)
            .map(|(_, withhold)| withhold)
    }

    /// Whether `device_id` was left out of the wraps of `file_id`, and a device of the sharer will now pass the key on.
    pub fn is_key_owed(&self, file_id: FileId, device_id: DeviceId) -> bool {
        let mut member_ids = self.list_entitled_members(file_id.device(), file_id.share_number());
        // A `Withhold` covers the later files of its run, whatever their projects.
        if let Some(scope) =
            self.files.get_state(file_id, &self.membership).1.and_then(VerifiedEntry::read_project_scope)
        {
            member_ids = &member_ids & &self.get_projects().list_entitled_members(&scope);
        }
        let sharer = self.get_member_id(file_id.device());
        self.may_receive_keys(device_id)
            && self.get_member_id(device_id).is_some_and(|member_id| member_ids.contains(&member_id))
            && self.iter_current_device_ids().any(|id| id != device_id && self.get_member_id(id) == sharer)
    }

    /// Returns the members that are entitled to the key of `number`, although the wraps by `author` may omit their devices.
    pub(crate) fn list_entitled_members(&self, author: DeviceId, number: ShareNumber) -> BTreeSet<MemberId> {
        let withholdings = self.iter_withholdings(author);
        let withholdings = withholdings.filter(|withhold| withhold.ranges.contains_range(number.into()));
        withholdings.flat_map(|withhold| &withhold.member_ids).copied().collect()
    }
}
