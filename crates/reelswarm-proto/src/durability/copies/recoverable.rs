//! Pins of retracted files. The log has dropped their files, so each one records the other holders, and the driver moves them.

use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::VerifiedEntry;

use super::state::Retention;
use super::{Context, CopyState, CopyTable};
use crate::error::ReplicaError;

/// Bounds the time for which another device can occupy this store beyond its own grace period.
const MAX_GRACE_EXTENSION: Duration = Duration::from_hours(365 * 24);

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
        // The sender relies on this pin for its whole remaining time, even if this device's own period is shorter.
        let remaining_time = remaining_grace_period.min(self.grace_period.saturating_add(MAX_GRACE_EXTENSION));
        let own_time = self.get_remaining_grace_period(file_id, context.now);
        let (is_extended, grace_period) = (own_time.is_none_or(|time| time < remaining_time), self.grace_period);
        self.update_record(file_id, |record| {
            let retention = record.retention.get_or_insert(Retention { start_uptime, entries: Vec::new() });
            // A fetch that ended during the retraction keeps none.
            if retention.entries.is_empty() {
                retention.entries.extend(entries.iter().map(|entry| entry.as_bytes().to_vec().into()));
            }
            if is_extended {
                let total_time = start_uptime.saturating_sub(retention.start_uptime).saturating_add(remaining_time);
                let seconds = i64::try_from(grace_period.abs_diff(total_time).as_secs()).unwrap_or(i64::MAX);
                record.inherited_grace_seconds = if total_time > grace_period { -seconds } else { seconds };
            }
            record.other_holders = holders;
        });
        if !self.get_copy(file_id).is_some_and(CopyState::is_complete) {
            self.set_integrity(file_id, true, None);
        }
        self.create_pin(file_id, None);
        Ok(())
    }

    /// `holders` have pins. With `should_release`, they have just confirmed them, and this device's copy becomes cache.
    pub fn record_retaining_holders(&mut self, file_id: FileId, holders: Vec<DeviceId>, should_release: bool) {
        if self.get_copy(file_id).is_some_and(|copy| copy.may_expire) {
            self.update_record(file_id, |record| record.other_holders = holders);
            if should_release {
                self.end_pin(file_id);
            }
        }
    }
}
