//! Entries that a device authors without a command: rekeys, reissued retractions and abandoned offers.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use reelswarm_crypto::FileId;
use reelswarm_log::{EntryKind, FileState, LogChange, VerifiedEntry};

use super::Core;
use crate::durability::Durability;
use crate::sync::SyncState;

/// The author of a removal rekeys at once. In case it fails to, the number of other devices that have tried doubles
/// with each of these intervals, so the first `Rekey` reaches nearly all of them before their turn.
const REKEY_INTERVAL: Duration = Duration::from_secs(5);
/// Leaves the writes in between to commands, which have to fail promptly on a full disk.
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(super) struct Maintenance {
    /// Files of this device that may need a `Retract` or an `Abandon`.
    unreviewed_files: BTreeSet<FileId>,
    rekey_time: Option<Duration>,
    /// This device authored the removal. Others skip the rekey if clean epochs already cover every device.
    is_rekey_required: bool,
    retry_time: Duration,
}

impl Maintenance {
    pub fn new(core: &Core) -> Self {
        let unreviewed_files = core.log.list_device_files(core.device_id).into_iter().collect();
        Self { unreviewed_files, rekey_time: None, is_rekey_required: false, retry_time: Duration::ZERO }
    }

    pub fn handle_log_change(&mut self, change: &LogChange, is_local: bool, core: &Core, rng: &mut StdRng) {
        let needs_review = |file_id: &&FileId| {
            file_id.device() == core.device_id && core.log.get_file_state(**file_id) != FileState::Live
        };
        self.unreviewed_files.extend(change.changed_files.iter().filter(|file_id| !is_local && needs_review(file_id)));
        if change.is_validity_changed {
            let rank = rng.random_range(1.0..=core.log.current_device_count().max(2) as f64);
            self.is_rekey_required |= is_local;
            let delay = if self.is_rekey_required { Duration::ZERO } else { REKEY_INTERVAL.mul_f64(1.0 + rank.log2()) };
            self.rekey_time = Some(core.now + delay);
        }
    }

    pub fn handle_write_failure(&mut self, lost_entries: &[VerifiedEntry], core: &Core) {
        let is_rekey_lost = lost_entries.iter().any(|entry| entry.kind() == EntryKind::Rekey);
        let rekey_time = is_rekey_lost.then_some(core.now).or(self.rekey_time);
        *self = Self { rekey_time, retry_time: core.now + RETRY_DELAY, ..Self::new(core) };
    }

    /// Waits for reconciliation: the log may lack the `Share` of an offer, or a removal that voids a retraction.
    pub fn is_due(&self, core: &Core) -> bool {
        core.synchronizer.get_state() == SyncState::Ready
            && !core.synchronizer.is_resuming()
            && core.now >= self.retry_time
            && (!self.unreviewed_files.is_empty() || self.rekey_time.is_some_and(|time| core.now >= time))
    }

    /// Authoring fails only for a removed device, which has nothing to maintain.
    pub fn author_entries(&mut self, core: &Core, durability: &Durability, rng: &mut StdRng) -> Vec<VerifiedEntry> {
        let (author, log) = (core.get_author(), &core.log);
        let mut entries = Vec::new();
        if !self.is_due(core) {
            return entries;
        }
        if self.rekey_time.take_if(|time| core.now >= *time).is_some()
            && (std::mem::take(&mut self.is_rekey_required) || core.keyring.count_uncovered_devices(log) > 0)
        {
            entries.extend(author.rotate_epoch(rng).unwrap_or_default());
        }
        let mut retracted_ids = Vec::new();
        for file_id in std::mem::take(&mut self.unreviewed_files) {
            match log.get_file_state(file_id) {
                FileState::Retracted => retracted_ids.push(file_id),
                // Not a `Retract`: this disk may be a backup from the middle of a seal that was completed and saved.
                FileState::Offered if !durability.is_sealing(file_id, FileState::Offered) => {
                    entries.extend(author.abandon_offer(file_id).unwrap_or_default());
                }
                _ => {}
            }
        }
        entries.extend(author.retract_files(&retracted_ids).unwrap_or_default());
        entries
    }
}
