//! Pins of retracted files. The log no longer lists them, so each one records the other holders, and the driver moves them.

use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::VerifiedEntry;

use super::state::Retention;
use super::{Context, CopyState, CopyTable};
use crate::error::ReplicaError;

/// What travels with the ciphertext of a retracted file.
pub struct RetainedFile {
    pub file_id: FileId,
    pub entries: Vec<VerifiedEntry>,
    pub remaining_grace_period: Duration,
    pub holders: Vec<DeviceId>,
}

impl CopyTable {
    /// The caller holds a lease on the copy, which is committed and intact.
    pub fn pin_retained_file(&mut self, file: RetainedFile, context: Context) -> Result<(), ReplicaError> {
        let RetainedFile { file_id, mut entries, remaining_grace_period, mut holders } = file;
        if !self.get_copy(file_id).is_some_and(|copy| copy.is_sealed() && copy.may_expire && copy.lease_count > 0) {
            return Err(ReplicaError::FileNotLive { file_id, state: context.log.get_file_state(file_id) });
        }
        entries.retain(|entry| !context.log.contains_entry(entry.id()));
        holders.retain(|&holder| holder != self.device_id);
        let start_uptime = self.clock.get_uptime(context.now);
        let elapsed_time = self.grace_period.saturating_sub(remaining_grace_period);
        self.update_record(file_id, |record| {
            if record.retention.is_none() {
                record.inherited_grace_seconds = elapsed_time.as_secs();
            }
            let retention = record.retention.get_or_insert(Retention { start_uptime, entries: Vec::new() });
            // A fetch that ended during the retraction keeps none.
            if retention.entries.is_empty() {
                retention.entries.extend(entries.iter().map(|entry| entry.as_bytes().to_vec().into()));
            }
            record.other_holders = holders;
        });
        if !self.get_copy(file_id).is_some_and(CopyState::is_complete) {
            self.set_integrity(file_id, true, None);
        }
        self.create_pin(file_id, None);
        Ok(())
    }

    /// `holders` have just confirmed their pins. With `should_release`, this device's copy becomes cache.
    pub fn record_retaining_holders(&mut self, file_id: FileId, holders: Vec<DeviceId>, should_release: bool) {
        if self.get_copy(file_id).is_some_and(|copy| copy.may_expire) {
            self.update_record(file_id, |record| record.other_holders = holders);
            if should_release {
                self.end_pin(file_id);
            }
        }
    }
}
