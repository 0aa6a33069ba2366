//! Checks that a file that too few members can decrypt is reported, by unwrapping its key with each machine's own.

use std::collections::BTreeSet;

use reelswarm_crypto::FileId;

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
        for file_id in self.oracle.list_protected_files() {
            if self.get_founder_log().has_dependencies(file_id) && !self.has_enough_readers(file_id, &machines) {
                self.count_event("check.KeyShortage");
                if self.machines[FOUNDER_INDEX].get_replica().list_files_at_risk(&[file_id]).is_empty() {
                    let description = format!("can be read by fewer than {MIN_READER_COUNT} members");
                    self.report_file_violation(ViolationKind::KeyShortageUnreported, file_id, description);
                }
            }
        }
    }
}
