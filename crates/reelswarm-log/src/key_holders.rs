//! Which current devices can derive the key of a file, computed from the recipients that the wraps name.
//!
//! Only a recipient can check that a wrap opens, so the result trusts the authors of the wraps.

use std::collections::HashMap;

use reelswarm_crypto::{DeviceId, FileId};

use crate::payload::Payload;
use crate::{EntryId, Log, MemberId, VerifiedEntry};

/// With fewer members that can derive its key, one departure makes a file unreadable.
const MIN_KEY_HOLDER_COUNT: usize = 2;

/// A set of the devices of one [`KeyHolderIndex`]. Files that were shared with the same devices have equal sets.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct KeyHolderSet(Vec<u64>);

impl KeyHolderSet {
    fn contains(&self, index: usize) -> bool {
        self.0[index / 64] & (1 << (index % 64)) != 0
    }

    fn add_all(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(word, other_word)| *word |= other_word);
    }
}

/// The current devices and the holders of every epoch key, as of one moment. Building it reads each epoch once, and a
/// query reads only the entries of its file.
pub struct KeyHolderIndex {
    /// Sorted by member.
    devices: Vec<(DeviceId, MemberId)>,
    device_indexes: HashMap<DeviceId, usize>,
    member_count: usize,
    epoch_holders: HashMap<EntryId, KeyHolderSet>,
}

impl KeyHolderIndex {
    pub fn new(log: &Log) -> Self {
        let mut devices: Vec<_> =
            log.iter_current_devices().map(|device| (device.device_id, device.member_id)).collect();
        devices.sort_unstable_by_key(|&(device_id, member_id)| (member_id, device_id));
        let device_indexes = devices.iter().enumerate().map(|(index, (device_id, _))| (*device_id, index)).collect();
        let mut index =
            Self { devices, device_indexes, member_count: log.count_members(), epoch_holders: HashMap::new() };
        index.epoch_holders =
            log.epochs.fold_recipients(|device_ids| index.build_set(device_ids), KeyHolderSet::add_all);
        index
    }

    /// A file is at risk if fewer members than this can derive its key.
    pub fn required_member_count(&self) -> usize {
        MIN_KEY_HOLDER_COUNT.min(self.member_count)
    }

    /// `log` may have grown since [`Self::new`]. Its newer devices and epochs are then ignored.
    pub fn get_holders(&self, log: &Log, file_id: FileId) -> KeyHolderSet {
        self.get_entry_holders(log, file_id, &log.list_file_entries(file_id))
    }

    /// As [`Self::get_holders`], from the `entries` of a file that `log` has compacted.
    pub fn get_entry_holders(&self, log: &Log, file_id: FileId, entries: &[VerifiedEntry]) -> KeyHolderSet {
        let mut holders = self.build_set(log.epochs.iter_file_inheritors(file_id));
        for entry in entries {
            let Some((_, wraps)) = entry.decode_payload().and_then(Payload::into_file_wraps) else { continue };
            holders.add_all(&self.build_set(wraps.devices.iter().map(|(device_id, _)| *device_id)));
            let epoch_holders = wraps.epochs.iter().filter_map(|(epoch_id, _)| self.epoch_holders.get(epoch_id));
            epoch_holders.for_each(|other| holders.add_all(other));
        }
        holders
    }

    pub fn iter_epoch_holders(&self) -> impl Iterator<Item = &KeyHolderSet> {
        self.epoch_holders.values()
    }

    /// Iterates by member.
    pub fn iter_devices(&self, holders: &KeyHolderSet) -> impl Iterator<Item = (DeviceId, MemberId)> {
        self.devices.iter().enumerate().filter_map(|(index, device)| holders.contains(index).then_some(*device))
    }

    /// Returns the members that have a device in `holders`, sorted.
    pub fn list_members(&self, holders: &KeyHolderSet) -> Vec<MemberId> {
        let mut member_ids: Vec<_> = self.iter_devices(holders).map(|(_, member_id)| member_id).collect();
        member_ids.dedup();
        member_ids
    }

    /// Returns the member of `device_id` if that device is in `holders`.
    pub fn find_member(&self, holders: &KeyHolderSet, device_id: DeviceId) -> Option<MemberId> {
        self.device_indexes
            .get(&device_id)
            .filter(|index| holders.contains(**index))
            .map(|index| self.devices[*index].1)
    }

    fn build_set(&self, device_ids: impl IntoIterator<Item = DeviceId>) -> KeyHolderSet {
        let mut words = vec![0; self.devices.len().div_ceil(64)];
        for index in device_ids.into_iter().filter_map(|device_id| self.device_indexes.get(&device_id)) {
            words[index / 64] |= 1 << (index % 64);
        }
        KeyHolderSet(words)
    }
}
