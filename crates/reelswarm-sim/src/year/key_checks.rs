//! Checks that a file that too few members can decrypt is reported, by unwrapping its key with each machine's own,
//! and that no machine outside a file's project can.

use std::collections::BTreeSet;

use reelswarm_crypto::FileId;
use reelswarm_log::{KeyHolderIndex, Log};

use super::ViolationKind;
use super::world::World;
use crate::cluster::FOUNDER_INDEX;

const MIN_READER_COUNT: usize = 2;

impl World {
    /// Whether `machines` of at least `MIN_READER_COUNT` members can unwrap the key of `file_id`.
    fn has_enough_readers(&mut self, file_id: FileId, machines: &[usize]) -> bool {
        let log = self.machines[FOUNDER_INDEX].get_replica().log();
        let (key_access, mut members) = (&mut self.oracle.get_file(file_id).key_access, BTreeSet::new());
        machines.iter().any(|&index| {
            let device = &self.machines[index].device;
            if *key_access
                .entry(index)
                .or_insert_with(|| device.create_keyring().unwrap_file_key(log, file_id).is_some())
            {
                members.insert(device.member_id);
            }
            members.len() >= MIN_READER_COUNT
        })
    }

    pub fn check_key_holders(&mut self) {
        let machines =
            self.list_machines(|index| self.get_founder_log().is_current(self.machines[index].device.device_id));
        let key_index = KeyHolderIndex::new(self.get_founder_log());
        for file_id in self.oracle.list_protected_files() {
            if self.get_founder_log().has_dependencies(file_id) && !self.has_enough_readers(file_id, &machines) {
                self.count_event("check.KeyShortage");
                // The daemon probes the indexed holders. It is least likely to report a file if all that exist answer.
                let holders = self.list_indexed_key_holders(&key_index, self.get_founder_log(), file_id);
                let answering = holders.iter().filter(|index| machines.contains(index));
                let members: BTreeSet<_> = answering.map(|&index| self.machines[index].device.member_id).collect();
                if members.len() >= key_index.required_member_count() {
                    let description =
                        format!("has fewer than {MIN_READER_COUNT} readers, but the index lists machines {holders:?}");
                    self.report_file_violation(ViolationKind::KeyShortageUnreported, file_id, description);
                }
            }
        }
    }

    /// Removed machines try too, with the founder's entries.
    pub fn check_project_keys(&mut self) {
        let files = self.oracle.files.iter().filter(|(_, file)| file.is_in_project && !file.is_retraction_requested);
        let file_ids = Vec::from_iter(files.map(|(&file_id, _)| file_id));
        if file_ids.is_empty() {
            return;
        }
        for index in 0..self.machines.len() {
            if self.is_eligible(self.machines[index].device.member_id) {
                continue;
            }
            let keyring = self.machines[index].device.create_keyring();
            for &file_id in &file_ids {
                self.count_event("check.ProjectOutsider");
                if keyring.unwrap_file_key(self.get_founder_log(), file_id).is_some() {
                    let description = format!("has a key that machine {index} unwraps outside its project");
                    self.report_file_violation(ViolationKind::KeyOutsideProject, file_id, description);
                }
            }
        }
    }

    /// Returns the machines that have the key of `file_id` according to the product.
    pub fn list_indexed_key_holders(&self, key_index: &KeyHolderIndex, log: &Log, file_id: FileId) -> Vec<usize> {
        let holders = key_index.get_holders(log, file_id);
        key_index.iter_devices(&holders).map(|(device_id, _)| self.find_machine(device_id)).collect()
    }
}
