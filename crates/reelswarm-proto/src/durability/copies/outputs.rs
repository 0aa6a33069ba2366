//! The outputs from which this device serves files. They take no space of the store, and never support a receipt.

use std::time::Duration;

use reelswarm_crypto::FileId;

use super::state::{CopyRecord, CopyState, OutputState};
use super::{CopyTable, Output, SpacePurpose};

impl CopyTable {
    /// The fetch still holds its lease.
    pub fn handle_output_published(&mut self, file_id: FileId) {
        self.copies.entry(file_id).and_modify(|copy| copy.output = OutputState::Available);
        self.announce_copy(file_id);
        self.mark_record(file_id);
    }

    pub fn handle_output_checked(&mut self, file_id: FileId, state: OutputState) {
        let copy = self.copies.get_mut(&file_id).filter(|copy| copy.output != OutputState::Missing);
        let Some(copy) = copy.filter(|copy| copy.output != state) else { return };
        // A running fetch may be replacing the record, so only a later check may delete it.
        let is_deferred = state == OutputState::Missing && copy.lease_count > 0;
        copy.output = if is_deferred { OutputState::Unmounted } else { state };
        if copy.output == OutputState::Missing {
            copy.record.is_seeded &= copy.is_complete || copy.record.is_kept;
            self.outputs.push(Output::DeleteOutputRecord(file_id));
        }
        self.mark_record(file_id);
    }

    /// Pins a copy that may be the last one. An output is sealed into the store first, if that has room.
    pub fn pin_cached_copy(&mut self, file_id: FileId, now: Duration) -> bool {
        let size_bytes = self.copies[&file_id].size_bytes();
        let has_room = self.allocate_copy(file_id, size_bytes, SpacePurpose::Rescue, now).is_ok();
        if has_room {
            self.create_pin(file_id, None);
        }
        has_room
    }

    /// Deletes the sealed copy of `file_id`. If the file has an output, it is served from that.
    pub(super) fn delete_ciphertext(&mut self, file_id: FileId) {
        let copy = self.copies.get_mut(&file_id).expect("callers delete only stored copies");
        let (output, record) = (std::mem::take(&mut copy.output), copy.record.clone());
        self.delete_copy(file_id);
        if output != OutputState::Missing {
            let record =
                CopyRecord { is_output_only: true, is_kept: false, verification: Default::default(), ..record };
            self.copies.insert(file_id, CopyState { output, ..CopyState::new(record) });
        }
    }
}
