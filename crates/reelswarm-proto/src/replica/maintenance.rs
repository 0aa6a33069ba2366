//! Entries that a device authors without a command: rekeys, reissued retractions, abandoned offers, lost and
//! preserved shares, and withheld keys.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use reelswarm_crypto::FileId;
use reelswarm_log::{EntryKind, FileState, LogChange, Payload, VerifiedEntry};

use super::Core;
use super::compacted_entries::CompactedEntries;
use super::erased_files::ErasedFiles;
use super::withheld_keys::WithheldKeys;
use crate::durability::Durability;
use crate::sync::SyncState;

/// The author of a removal rekeys at once. In case it fails to, the number of other devices that have tried doubles
/// with each of these intervals, so the first `Rekey` reaches nearly all of them before their turn.
const REKEY_INTERVAL: Duration = Duration::from_secs(5);
/// Leaves the writes in between to commands, which have to fail promptly on a full disk.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A removal can arrive before the entry that confirms its target's retractions, and a `Preserve` is never compacted.
const PRESERVATION_DELAY: Duration = Duration::from_secs(3);

pub(super) struct Maintenance {
    /// Files of this device that may need a `Retract`, an `Abandon` or a `Loss`.
    unreviewed_files: BTreeSet<FileId>,
    /// Files that a sibling has retracted, in ascending order of the time at which this device reissues that.
    reissues: VecDeque<(Duration, FileId)>,
    /// A reissue is permanent, so it waits for the grace period, within which an admin can undo a thief's retraction.
    reissue_delay: Duration,
    /// When to look for pinned files whose retraction is not valid.
    preservation_time: Option<Duration>,
    /// The same for cached files and `compacted_entries`. Hundreds of devices can have those, so they take turns as for a `Rekey`.
    cache_preservation_time: Option<Duration>,
    pub compacted_entries: CompactedEntries,
    pub erased_files: ErasedFiles,
    rekey_time: Option<Duration>,
    /// This device authored the removal. Others skip the rekey if clean epochs already cover every device.
    is_rekey_required: bool,
    pub withheld_keys: WithheldKeys,
    retry_time: Duration,
}

/// The number of devices whose delay has passed doubles with each [`REKEY_INTERVAL`].
fn draw_turn_delay(core: &Core, rng: &mut StdRng) -> Duration {
    let rank = rng.random_range(1.0..=core.log.current_device_count().max(2) as f64);
    REKEY_INTERVAL.mul_f64(1.0 + rank.log2())
}

impl Maintenance {
    pub fn new(core: &Core, grace_period: Duration, withheld_keys: WithheldKeys, erased_files: ErasedFiles) -> Self {
        Self {
            unreviewed_files: BTreeSet::from_iter(core.log.list_device_files(core.device_id)),
            reissues: VecDeque::new(),
            reissue_delay: grace_period,
            preservation_time: Some(core.now + PRESERVATION_DELAY),
            cache_preservation_time: None,
            compacted_entries: CompactedEntries::default(),
            erased_files,
            rekey_time: None,
            is_rekey_required: false,
            withheld_keys,
            retry_time: Duration::ZERO,
        }
    }

    pub fn schedule_review(&mut self, file_id: FileId) {
        self.unreviewed_files.insert(file_id);
    }

    pub fn handle_log_change(&mut self, change: &LogChange, is_local: bool, core: &Core, rng: &mut StdRng) {
        self.withheld_keys.handle_log_change(change, is_local, core, rng);
        let needs_review = |file_id: &&FileId| {
            file_id.device() == core.device_id && core.log.get_file_state(**file_id) != FileState::Live
        };
        self.unreviewed_files.extend(change.changed_files.iter().filter(|file_id| !is_local && needs_review(file_id)));
        // A device that was restored from a backup receives its own entries.
        for entry in change.added.iter().filter(|entry| !is_local && entry.author() == core.device_id) {
            if let Some(Payload::Loss { file_id, .. }) = entry.decode_payload() {
                self.schedule_review(file_id);
            }
        }
        let is_late_retraction =
            |entry: &VerifiedEntry| entry.kind() == EntryKind::Retract && !core.log.may_receive_keys(entry.author());
        if change.is_validity_changed || change.added.iter().any(is_late_retraction) {
            self.erased_files.update_deadlines(&core.log, core.now);
            let time = core.now + PRESERVATION_DELAY;
            let turn_time =
                self.cache_preservation_time.unwrap_or_else(|| time + draw_turn_delay(core, rng) - REKEY_INTERVAL);
            (self.preservation_time, self.cache_preservation_time) = (Some(time), Some(turn_time.max(time)));
        }
        self.compacted_entries.handle_log_change(change, &core.log, core.now);
        if change.is_validity_changed {
            self.is_rekey_required |= is_local;
            let delay = if self.is_rekey_required { Duration::ZERO } else { draw_turn_delay(core, rng) };
            self.rekey_time = Some(core.now + delay);
        }
    }

    pub fn handle_write_failure(&mut self, lost_entries: &[VerifiedEntry], core: &Core) {
        let is_rekey_lost = lost_entries.iter().any(|entry| entry.kind() == EntryKind::Rekey);
        self.rekey_time = is_rekey_lost.then_some(core.now).or(self.rekey_time);
        self.unreviewed_files.extend(core.log.list_device_files(core.device_id));
        self.reissues.clear();
        self.withheld_keys.handle_write_failure(core.now);
        self.preservation_time.get_or_insert(core.now);
        self.retry_time = core.now + RETRY_DELAY;
    }

    /// Waits for reconciliation: the log may lack the `Share` of an offer, or a removal that voids a retraction.
    pub fn is_due(&self, core: &Core) -> bool {
        let deadlines = [
            self.rekey_time,
            self.preservation_time,
            self.cache_preservation_time,
            self.withheld_keys.grant_time(),
            self.reissues.front().map(|(time, _)| *time),
        ];
        core.synchronizer.get_state() == SyncState::Ready
            && !core.synchronizer.is_resuming()
            && core.now >= self.retry_time
            && (!self.unreviewed_files.is_empty() || deadlines.into_iter().flatten().any(|time| core.now >= time))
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
        let includes_cache = self.cache_preservation_time.take_if(|time| core.now >= *time).is_some();
        let includes_pins = self.preservation_time.take_if(|time| core.now >= *time).is_some();
        if includes_pins && !includes_cache {
            self.cache_preservation_time.get_or_insert_with(|| core.now + draw_turn_delay(core, rng));
        }
        if includes_pins || includes_cache {
            let copies = durability.list_local_copies().into_iter();
            let due_copies = copies.filter(|copy| if copy.is_pinned { includes_pins } else { includes_cache });
            for file_id in due_copies.map(|copy| copy.file_id) {
                let retained_entries = Vec::from_iter(durability.copies.iter_retained_entries(file_id));
                entries.extend(author.preserve_file(file_id, &retained_entries).unwrap_or_default());
            }
        }
        if includes_cache {
            for entry in self.compacted_entries.iter_entries().filter(|entry| log.is_wrongly_compacted(entry)) {
                let file_id = entry.file_id().expect("a `Share` or `Grant` names its file");
                // A copy that retains the entries has been handled above.
                if durability.copies.iter_retained_entries(file_id).next().is_none() {
                    entries.extend(author.preserve_file(file_id, std::slice::from_ref(entry)).unwrap_or_default());
                }
            }
        }
        for file_id in std::mem::take(&mut self.unreviewed_files) {
            match log.get_file_state(file_id) {
                FileState::Retracted => self.reissues.push_back((core.now + self.reissue_delay, file_id)),
                // Not a `Retract`: this disk may be a backup from the middle of a seal that was completed and saved.
                FileState::Offered if !durability.is_sealing(file_id, FileState::Offered) => {
                    entries.extend(author.abandon_offer(file_id).unwrap_or_default());
                }
                FileState::Live => {
                    entries
                        .extend(author.report_loss(file_id, durability.has_share_failed(file_id)).unwrap_or_default());
                }
                _ => {}
            }
        }
        let due_count = self.reissues.partition_point(|(time, _)| core.now >= *time);
        let due_ids = self.reissues.drain(..due_count).map(|(_, file_id)| file_id);
        entries.extend(author.reissue_retractions(&Vec::from_iter(due_ids)).unwrap_or_default());
        entries.extend(self.withheld_keys.author_entries(core, rng));
        entries
    }
}
