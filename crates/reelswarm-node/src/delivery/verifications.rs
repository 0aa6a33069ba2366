//! The devices that have reported a verified output of each file, as one local record for each file.

use std::collections::{BTreeMap, BTreeSet};

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_store::{DatabaseBatch, LocalRecord};
use serde::{Deserialize, Serialize};

use crate::data_directory::Record;

const KEY_PREFIX: &[u8] = b"delivery/";

#[derive(Default, Serialize, Deserialize)]
struct FileRecord {
    /// Sorted, each with the Unix time of its first report. It can include this device.
    devices: Vec<(DeviceId, u64)>,
    /// The sharing device has not received this device's report yet.
    needs_report: bool,
}

impl Record for FileRecord {
    const TYPE_NAME: &'static str = "delivery";
}

pub(crate) struct VerificationTable {
    own_id: DeviceId,
    files: BTreeMap<FileId, FileRecord>,
    unwritten_ids: BTreeSet<FileId>,
}

impl VerificationTable {
    /// Skips a record that cannot be decoded. Its devices are then asked again.
    pub fn load(own_id: DeviceId, local_records: &[LocalRecord]) -> Self {
        let decode_record = |(key, value): &LocalRecord| {
            Some((FileId::from_bytes(key.strip_prefix(KEY_PREFIX)?.try_into().ok()?), FileRecord::decode(value).ok()?))
        };
        Self { own_id, files: local_records.iter().filter_map(decode_record).collect(), unwritten_ids: BTreeSet::new() }
    }

    /// Returns `false` if the device has reported before.
    pub(super) fn add_verification(&mut self, file_id: FileId, device_id: DeviceId, reported_at: u64) -> bool {
        let record = self.files.entry(file_id).or_default();
        let Err(index) = record.devices.binary_search_by_key(&device_id, |(other_id, _)| *other_id) else {
            return false;
        };
        record.devices.insert(index, (device_id, reported_at));
        record.needs_report |= device_id == self.own_id && file_id.device() != self.own_id;
        self.unwritten_ids.insert(file_id);
        true
    }

    pub(super) fn list_devices(&self, file_id: FileId) -> BTreeMap<DeviceId, u64> {
        self.files.get(&file_id).map_or_else(BTreeMap::new, |record| record.devices.iter().copied().collect())
    }

    pub(super) fn list_files(&self) -> Vec<FileId> {
        self.files.keys().copied().collect()
    }

    pub(super) fn iter_unreported_files(&self) -> impl Iterator<Item = FileId> {
        self.files.iter().filter_map(|(file_id, record)| record.needs_report.then_some(*file_id))
    }

    pub(super) fn mark_reported(&mut self, file_ids: &[FileId]) {
        for &file_id in file_ids {
            self.files.entry(file_id).and_modify(|record| record.needs_report = false);
        }
        self.unwritten_ids.extend(file_ids);
    }

    pub(super) fn remove_files(&mut self, file_ids: Vec<FileId>) {
        file_ids.iter().for_each(|file_id| _ = self.files.remove(file_id));
        self.unwritten_ids.extend(file_ids);
    }

    /// Returns the changes, if there are any, and their files for [`Self::mark_unwritten`].
    pub(super) fn take_batch(&mut self) -> Option<(DatabaseBatch, BTreeSet<FileId>)> {
        let file_ids = Some(std::mem::take(&mut self.unwritten_ids)).filter(|file_ids| !file_ids.is_empty())?;
        let encode_record =
            |id: &FileId| ([KEY_PREFIX, id.as_bytes()].concat(), self.files.get(id).map(Record::encode));
        let local_records = file_ids.iter().map(encode_record).collect();
        Some((DatabaseBatch { local_records, ..DatabaseBatch::default() }, file_ids))
    }

    pub(super) fn mark_unwritten(&mut self, file_ids: BTreeSet<FileId>) {
        self.unwritten_ids.extend(file_ids);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_reports_and_the_duty_to_report_survive_a_restart_until_the_file_is_removed() {
        let [own_id, other_id] = [1, 2].map(|byte| DeviceId::from_bytes([byte; _]));
        let [fetched_id, observed_id] = [3, 4].map(|byte| FileId::from_bytes([byte; _]));
        let mut table = VerificationTable::load(own_id, &[]);
        assert!(table.add_verification(fetched_id, own_id, 10) && table.add_verification(observed_id, other_id, 20));
        assert!(!table.add_verification(fetched_id, own_id, 30));
        let records = table.take_batch().unwrap().0.local_records.into_iter().map(|(key, value)| (key, value.unwrap()));
        let mut table = VerificationTable::load(own_id, &Vec::from_iter(records));

        assert_eq!(table.list_devices(fetched_id), [(own_id, 10)].into());
        assert_eq!(Vec::from_iter(table.iter_unreported_files()), [fetched_id]);
        assert!(table.take_batch().is_none());
        table.remove_files(vec![fetched_id]);
        assert!(matches!(Vec::from_iter(table.take_batch().unwrap().0.local_records)[..], [(_, None)]));
        assert_eq!(table.list_files(), [observed_id]);
    }
}
