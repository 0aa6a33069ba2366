//! Checks I13: no process sees a removal, a retraction or a saved share undone.

use std::collections::{BTreeMap, BTreeSet};

use reelswarm_crypto::FileId;
use reelswarm_log::{EntryKind, FileState, LogChange};
use reelswarm_proto::sync::SyncState;

use super::ViolationKind;
use super::oracle::FileRecord;
use super::world::World;
use crate::cluster::FOUNDER_INDEX;

/// What the log of one process has shown so far.
#[derive(Default)]
pub(super) struct View {
    removed_machines: BTreeSet<usize>,
    file_states: BTreeMap<FileId, FileState>,
}

impl World {
    pub fn check_history(&mut self, machine_index: usize, log_changes: &[LogChange]) {
        // A removed machine receives only a part of the later entries.
        if log_changes.is_empty() || !self.is_member(machine_index) {
            return;
        }
        let file_ids: Vec<FileId> = match log_changes.iter().any(|change| change.is_validity_changed) {
            true => self.oracle.files.keys().copied().collect(),
            false => log_changes.iter().flat_map(|change| change.changed_files.iter().copied()).collect(),
        };
        file_ids.into_iter().for_each(|file_id| self.check_file_state(machine_index, file_id));
        for removed_index in self.oracle.removed_machines.clone() {
            let (log, device_id) =
                (self.machines[machine_index].get_replica().log(), self.machines[removed_index].device.device_id);
            // The rejection of its admin can arrive before the founder's own removal. It gets no keys in between.
            let is_restricted = self.oracle.kept_removals.contains(&removed_index) && !log.may_receive_keys(device_id);
            // A machine that is catching up can have an admission without the entries that make it valid.
            let is_syncing = self.machines[machine_index].get_replica().get_sync_state() == SyncState::Syncing;
            let view = self.oracle.views.entry(machine_index).or_default();
            if log.has_valid_removal(device_id)
                || log.is_suspended(device_id)
                || (log.is_removed(device_id) && !is_syncing)
            {
                view.removed_machines.insert(removed_index);
            } else if log.is_current(device_id) && !is_restricted && view.removed_machines.contains(&removed_index) {
                let description = format!("is current again on machine {machine_index}");
                self.report_machine_violation(ViolationKind::RemovalUndone, removed_index, description);
            }
        }
    }

    /// A rejected retraction hides its file on a machine until the rejection and the preserved share have both arrived.
    /// So such a file, and a removal that a rejection keeps, is checked in the founder's log, which `NotConverged` compares with the others.
    pub fn check_rejections(&mut self) {
        // The rejection may be waiting for its write.
        if !self.machines[FOUNDER_INDEX].get_process().commands.is_empty() {
            return;
        }
        for index in self.oracle.kept_removals.clone() {
            if self.get_founder_log().is_current(self.machines[index].device.device_id) {
                self.report_machine_violation(
                    ViolationKind::RemovalUndone,
                    index,
                    "is current after a rejection".into(),
                );
            }
        }
        let is_hidden = |&(&file_id, file): &(&FileId, &FileRecord)| {
            file.is_retraction_rejected
                && file.is_listed()
                && self.get_founder_log().get_file_state(file_id) != FileState::Live
        };
        for file_id in Vec::from_iter(self.oracle.files.iter().filter(is_hidden).map(|(&file_id, _)| file_id)) {
            let description = "is not live after the rejection of its retraction".into();
            self.report_file_violation(ViolationKind::SavedShareHidden, file_id, description);
        }
    }

    fn check_file_state(&mut self, machine_index: usize, file_id: FileId) {
        let Some(file) = self.oracle.files.get(&file_id).filter(|file| !file.is_retraction_rejected) else { return };
        let log = self.machines[machine_index].get_replica().log();
        let state = log.get_file_state(file_id);
        let lacks_share = match state {
            FileState::Unknown | FileState::Offered => true,
            // The sharer's removal has arrived between its `Offer` and its `Share`.
            FileState::Abandoned => {
                let mut kinds = log.list_file_entries(file_id).into_iter().map(|entry| entry.kind());
                !log.is_current(file_id.device())
                    && !kinds.any(|kind| matches!(kind, EntryKind::Share | EntryKind::Abandon))
            }
            _ => false,
        };
        let view = self.oracle.views.entry(machine_index).or_default();
        let previous_state = view.file_states.insert(file_id, state).unwrap_or(FileState::Unknown);
        let is_awaiting_share = lacks_share && previous_state != FileState::Live;
        let kind = if previous_state.is_retracted() && state.is_listed() {
            ViolationKind::RetractionUndone
        } else if file.is_listed() && state != FileState::Live && !is_awaiting_share {
            ViolationKind::SavedShareHidden
        } else {
            return;
        };
        self.report_file_violation(
            kind,
            file_id,
            format!("was {previous_state:?} and is {state:?} on machine {machine_index}"),
        );
    }
}
