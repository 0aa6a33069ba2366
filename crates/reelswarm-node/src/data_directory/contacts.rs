//! Contacts: the few signed entries with which a device that has no entry database can reach the group.
//!
//! A joiner receives them from its inviter, and the daemon keeps its own in a file beside the database.

use std::collections::BTreeSet;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{DeviceInfo, EntryError, GroupId, InboundAccess, Log, VerifiedEntry, verify_entries};
use reelswarm_proto::connectivity::MAX_GATEWAY_COUNT;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::record::Record;
use crate::data_directory::{DataDirectory, describe_io_error, read_optional_file, replace_private_file};
use crate::error::NodeError;
use crate::transport::MAX_GUEST_REQUEST_BYTES;

/// Covers the other fields and the checksum of a guest request.
const REQUEST_OVERHEAD_BYTES: usize = 256;

/// Encoded entries, without duplicates, in an order that suits insertion.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EntryList(Vec<ByteBuf>);

impl Record for EntryList {
    const TYPE_NAME: &'static str = "contacts";
}

impl FromIterator<VerifiedEntry> for EntryList {
    fn from_iter<I: IntoIterator<Item = VerifiedEntry>>(entries: I) -> Self {
        let mut entry_ids = BTreeSet::new();
        let distinct_entries = entries.into_iter().filter(|entry| entry_ids.insert(entry.id()));
        Self(distinct_entries.map(|entry| ByteBuf::from(entry.as_bytes())).collect())
    }
}

impl EntryList {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// The `Remove` of a device with thousands of entries exceeds a guest request, which the peer would never answer.
    pub fn fits_guest_request(&self) -> bool {
        postcard::to_stdvec(self).is_ok_and(|bytes| bytes.len() + REQUEST_OVERHEAD_BYTES <= MAX_GUEST_REQUEST_BYTES)
    }

    /// Fails if any entry is invalid, since no correct device sends one.
    pub fn verify(&self, group_id: GroupId) -> Result<Vec<VerifiedEntry>, EntryError> {
        verify_entries(&self.0, group_id, &mut rand::rng()).into_iter().collect()
    }

    /// Verifies the entries and folds them into a log of their own.
    pub fn build_log(&self, group_id: GroupId) -> Result<Log, EntryError> {
        Ok(Log::load(group_id, self.verify(group_id)?))
    }

    pub fn into_encodings(self) -> Vec<Vec<u8>> {
        self.0.into_iter().map(ByteBuf::into_vec).collect()
    }
}

/// Returns the entries that let an empty log accept and dial `device_id`.
pub(crate) fn list_credentials(log: &Log, device_id: DeviceId) -> impl Iterator<Item = VerifiedEntry> {
    log.list_admission_chain(device_id).into_iter().chain(log.get_device_info_entry(device_id).cloned())
}

/// Chooses the contacts of one device.
pub(crate) struct ContactSelector<'a> {
    log: &'a Log,
    /// Dialable devices by XOR distance from the owner, those that accept no connection last.
    /// This order is stable while the group grows, and differs between
    /// owners, which spreads the first synchronization of joiners over the group.
    candidates: Vec<(DeviceId, &'a DeviceInfo)>,
    selected_devices: BTreeSet<DeviceId>,
}

impl<'a> ContactSelector<'a> {
    pub fn new(log: &'a Log, owner: DeviceId) -> Self {
        let devices = log.iter_current_device_ids().filter_map(|id| Some((id, log.get_device_info(id)?)));
        let mut candidates: Vec<_> = devices.filter(|(id, info)| *id != owner && !info.addresses.is_empty()).collect();
        candidates.sort_by_cached_key(|(id, info)| -> (bool, [u8; 32]) {
            let distance = std::array::from_fn(|index| id.as_bytes()[index] ^ owner.as_bytes()[index]);
            (info.access == InboundAccess::Indirect, distance)
        });
        Self { log, candidates, selected_devices: BTreeSet::from([owner]) }
    }

    pub fn into_candidates(self) -> Vec<(DeviceId, &'a DeviceInfo)> {
        self.candidates
    }

    pub fn has_candidate(&self, is_eligible: impl Fn(DeviceId, &DeviceInfo) -> bool) -> bool {
        self.candidates.iter().any(|(id, info)| is_eligible(*id, info))
    }

    /// Selects the nearest `count` devices that pass `is_eligible`.
    pub fn select_nearest(mut self, count: usize, is_eligible: impl Fn(DeviceId, &DeviceInfo) -> bool) -> Self {
        let eligible_devices = self.candidates.iter().filter(|(id, info)| is_eligible(*id, info));
        self.selected_devices.extend(eligible_devices.take(count).map(|(id, _)| *id));
        self
    }

    /// The owner may reach nothing else.
    pub fn select_gateways(self) -> Self {
        self.select_nearest(MAX_GATEWAY_COUNT, |_, info| info.access == InboundAccess::Gateway)
    }

    /// Includes the removals of the devices in each admission chain, which would otherwise appear to be current.
    pub fn collect_entries(self) -> EntryList {
        let list_entries = |id| list_credentials(self.log, id).chain(self.log.list_removal_proof(id));
        self.selected_devices.iter().copied().flat_map(list_entries).collect()
    }
}

/// Returns no entries if the file does not exist.
pub(crate) fn load_contacts(directory: &DataDirectory, group_id: GroupId) -> Result<Vec<VerifiedEntry>, NodeError> {
    let Some(content) = read_optional_file(&directory.contacts_path())? else { return Ok(Vec::new()) };
    EntryList::decode(&content).map_err(NodeError::other)?.verify(group_id).map_err(NodeError::other)
}

/// Writes nothing if the file already holds `contacts`.
pub(crate) fn save_contacts(directory: &DataDirectory, contacts: &EntryList) -> Result<(), NodeError> {
    let (path, content) = (directory.contacts_path(), contacts.encode());
    if std::fs::read(&path).is_ok_and(|stored_content| stored_content == content) {
        return Ok(());
    }
    replace_private_file(&path, &content).map_err(describe_io_error("write", &path))
}
