//! Publishes this device's `Holdings`, `DeviceInfo`, `Machine`, `GracePeriod` and `DeviceName` registers, and detects a
//! clone that writes them too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use reelswarm_crypto::FileId;
use reelswarm_log::{DeviceInfo, Holding, MachineId, Payload, VerifiedEntry};

use super::Core;
use crate::durability::Durability;
use crate::rate_limit::{Rate, TokenBucket};

/// Publications without delay. Changes beyond this rate wait for `COALESCING_DELAY`.
const IMMEDIATE_PUBLICATION_RATE: Rate = Rate { burst_tokens: 8, tokens_per_second: 1 };
const COALESCING_DELAY: Duration = Duration::from_millis(500);
/// Up to this group size a fetched copy is announced at once.
const MAX_UNDELAYED_DEVICE_COUNT: usize = 16;
/// In a larger group it waits for a random time in this range for each device: 5 to 40 s for 1,000 devices. The
/// announcements of a crowd would otherwise compete with the pieces of its last fetchers.
const FETCH_DELAY_PER_DEVICE: std::ops::Range<Duration> = Duration::from_millis(5)..Duration::from_millis(40);
const MAX_DELAYING_DEVICE_COUNT: usize = 2000;
/// Overwrites of one register that indicate a running clone. A restored disk meets one for each stale version that
/// another partition has kept.
const CLONE_CONFLICT_COUNT: u32 = 4;
/// Conflicts are forgotten after this time without one, so a device resumes once its clone is gone.
const CONFLICT_LIFETIME: Duration = Duration::from_secs(20);
/// The time that the other daemons of this machine need to see and publish a change of its ID.
const MACHINE_CHANGE_DURATION: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RegisterKey {
    DeviceInfo,
    Machine,
    HoldingsSlot(u16),
}

/// The name that a device publishes.
#[derive(Clone, Debug)]
pub enum DeviceName {
    Configured(String),
    /// Never replaces a published name, because the host name of a laptop changes with its network (I5).
    HostName(String),
}

pub(super) struct RegisterPublisher {
    device_info: Option<DeviceInfo>,
    machine_id: Option<MachineId>,
    /// `None` once this process has published it. Its entries are never compacted, so two clones must not alternate.
    grace_period: Option<Duration>,
    /// Likewise.
    device_name: Option<DeviceName>,
    /// When the log last had another machine ID for this device.
    machine_change_time: Option<Duration>,
    changed_files: BTreeSet<FileId>,
    /// The files of the outstanding write.
    published_files: BTreeSet<FileId>,
    /// The log may differ from the true state in more than `changed_files`.
    needs_full_publication: bool,
    publication_time: Option<Duration>,
    publication_bucket: TokenBucket,
    /// The registers whose latest value this process wrote.
    written_registers: BTreeSet<RegisterKey>,
    conflict_counts: BTreeMap<RegisterKey, u32>,
    conflict_expiry_time: Duration,
    is_suspended: bool,
    /// The files that the user has unseeded, and that the log has listed as seeded during this suspension.
    unseeded_files: BTreeSet<FileId>,
}

impl RegisterPublisher {
    pub fn new(machine_id: Option<MachineId>, grace_period: Duration) -> Self {
        Self {
            grace_period: Some(grace_period),
            device_name: None,
            machine_id,
            machine_change_time: None,
            device_info: None,
            changed_files: BTreeSet::new(),
            published_files: BTreeSet::new(),
            needs_full_publication: true,
            publication_time: Some(Duration::ZERO),
            publication_bucket: TokenBucket::default(),
            written_registers: BTreeSet::new(),
            conflict_counts: BTreeMap::new(),
            conflict_expiry_time: Duration::ZERO,
            is_suspended: false,
            unseeded_files: BTreeSet::new(),
        }
    }

    pub fn set_device_info(&mut self, info: DeviceInfo) {
        self.device_info = Some(info);
    }

    pub fn set_device_name(&mut self, name: DeviceName) {
        (self.device_name, self.needs_full_publication) = (Some(name), true);
        self.schedule_publication(Duration::ZERO);
    }

    pub fn set_machine_id(&mut self, machine_id: MachineId, now: Duration) {
        if self.machine_id.replace(machine_id) != Some(machine_id) {
            self.schedule_full_publication(now);
        }
    }

    /// Returns whether another daemon on this machine may still have its previous ID, and so count as a second copy.
    pub fn poll_machine_change(&mut self, core: &Core) -> bool {
        if core.log.get_machine_id(core.device_id).zip(self.machine_id).is_some_and(|(listed, own)| listed != own) {
            self.machine_change_time = Some(core.now);
        }
        self.machine_change_time.is_some_and(|time| core.now < time + MACHINE_CHANGE_DURATION)
    }

    pub fn schedule_holding(&mut self, file_id: FileId, is_urgent: bool, core: &Core, rng: &mut StdRng) {
        let (is_new, device_count) = (self.changed_files.insert(file_id), core.log.current_device_count());
        if is_urgent || device_count <= MAX_UNDELAYED_DEVICE_COUNT {
            self.expedite_holdings(core);
        } else if is_new {
            let delay = rng.random_range(FETCH_DELAY_PER_DEVICE) * device_count.min(MAX_DELAYING_DEVICE_COUNT) as u32;
            self.schedule_publication(core.now + delay);
        }
    }

    /// An `unseed` is published during a suspension too. It only clears a flag, so two suspended clones cannot alternate.
    pub fn schedule_unseed(&mut self, file_id: FileId, core: &Core) {
        if self.is_suspended && core.log.get_holding(core.device_id, file_id).is_seeded {
            self.unseeded_files.insert(file_id);
        }
    }

    /// Publishes with the next write, unless changes arrive in a burst.
    pub fn expedite_holdings(&mut self, core: &Core) {
        if self.publication_time.is_none_or(|time| time > core.now) {
            let is_immediate = self.publication_bucket.take_tokens(IMMEDIATE_PUBLICATION_RATE, 1, core.now);
            self.schedule_publication(core.now + if is_immediate { Duration::ZERO } else { COALESCING_DELAY });
        }
    }

    /// Keeps an earlier publication time.
    pub fn schedule_publication(&mut self, time: Duration) {
        self.publication_time = Some(self.publication_time.map_or(time, |other| other.min(time)));
    }

    pub fn schedule_full_publication(&mut self, now: Duration) {
        self.needs_full_publication = true;
        self.schedule_publication(now + COALESCING_DELAY);
    }

    /// Records an inserted entry with this device's signature. Unless `is_authored_here`, it comes from a process that
    /// ran after this disk was backed up, or from a clone, and the true state has to be published above it.
    pub fn record_own_entry(&mut self, entry: &VerifiedEntry, is_authored_here: bool, now: Duration) {
        let key = match entry.decode_payload() {
            Some(Payload::DeviceInfo { .. }) => RegisterKey::DeviceInfo,
            Some(Payload::Machine { .. }) => RegisterKey::Machine,
            Some(Payload::Holdings(holdings)) => RegisterKey::HoldingsSlot(holdings.slot),
            Some(Payload::GracePeriod { .. }) if is_authored_here => return self.grace_period = None,
            Some(Payload::DeviceName { .. }) if is_authored_here => return self.device_name = None,
            Some(Payload::GracePeriod { .. } | Payload::DeviceName { .. }) => {
                return self.schedule_full_publication(now);
            }
            _ => return,
        };
        if is_authored_here {
            self.written_registers.insert(key);
            return;
        }
        if self.written_registers.remove(&key) {
            *self.conflict_counts.entry(key).or_default() += 1;
            self.conflict_expiry_time = now + CONFLICT_LIFETIME;
        }
        self.schedule_full_publication(now);
    }

    pub fn is_clone_detected(&self) -> bool {
        self.conflict_counts.values().any(|&count| count >= CLONE_CONFLICT_COUNT)
    }

    /// A suspended device publishes once per `CONFLICT_LIFETIME`, and resumes if that is not overwritten.
    pub fn expire_conflicts(&mut self, now: Duration) {
        if now >= self.conflict_expiry_time {
            if std::mem::take(&mut self.is_suspended) {
                self.unseeded_files.clear();
                self.conflict_expiry_time = now + 2 * CONFLICT_LIFETIME;
            } else {
                self.conflict_counts.clear();
            }
        }
    }

    pub fn is_due(&self, core: &Core) -> bool {
        let has_changes = match self.is_suspended {
            true => !self.unseeded_files.is_empty(),
            false => self.publication_time.is_some_and(|time| core.now >= time),
        };
        has_changes && is_log_fresh(core)
    }

    /// Returns the entries that remove the announced holdings whose content is gone. They depend on no local record.
    pub fn author_withdrawals(&self, core: &Core, durability: &Durability) -> Vec<VerifiedEntry> {
        if self.is_suspended || !is_log_fresh(core) {
            return Vec::new();
        }
        let holdings = core.log.list_holdings(core.device_id).into_iter().map(|(file_id, announced)| {
            let (is_complete, has_output) =
                durability.get_local_copy(file_id).map_or((false, false), |copy| (copy.is_complete, copy.has_output));
            let is_seeded = announced.is_seeded && (is_complete || has_output);
            (file_id, Holding { is_seeded, is_pinned: announced.is_pinned && is_complete })
        });
        core.get_author().update_holdings(holdings).unwrap_or_default()
    }

    pub fn author_entries(&mut self, core: &Core, durability: &Durability) -> Vec<VerifiedEntry> {
        if !self.is_due(core) {
            return Vec::new();
        }
        if self.is_suspended {
            let file_ids = std::mem::take(&mut self.unseeded_files).into_iter();
            let changes = file_ids.filter(|&file_id| durability.is_declined(file_id)).map(|file_id| {
                (file_id, Holding { is_seeded: false, ..core.log.get_holding(core.device_id, file_id) })
            });
            return core.get_author().update_holdings(changes).unwrap_or_default();
        }
        self.publication_time = None;
        self.published_files = std::mem::take(&mut self.changed_files);
        // Authoring fails beyond two million holdings, and for a removed device, whose reinstatement publishes again.
        let author = core.get_author();
        if !std::mem::take(&mut self.needs_full_publication) {
            let changes = self
                .published_files
                .iter()
                .map(|&file_id| (file_id, durability.copies.get_holding(file_id, &core.log)));
            return author.update_holdings(changes).unwrap_or_default();
        }
        // This last publication takes the clone's count to the threshold as well, so that both report the conflict.
        self.is_suspended = self.is_clone_detected();
        let mut entries = author.set_holdings(durability.copies.list_holdings(&core.log)).unwrap_or_default();
        entries.extend(self.device_info.clone().and_then(|info| author.set_device_info(info).ok()).unwrap_or_default());
        entries.extend(self.machine_id.and_then(|id| author.set_machine_id(id).ok()).unwrap_or_default());
        entries.extend(self.grace_period.and_then(|period| author.set_grace_period(period).ok()).unwrap_or_default());
        let name = match &self.device_name {
            Some(DeviceName::Configured(name)) => Some(name),
            Some(DeviceName::HostName(name)) if core.log.get_device_name(core.device_id).is_none() => Some(name),
            _ => None,
        };
        entries.extend(name.and_then(|name| author.set_device_name(name).ok()).unwrap_or_default());
        entries
    }

    pub fn take_published_files(&mut self) -> BTreeSet<FileId> {
        std::mem::take(&mut self.published_files)
    }
}

fn is_log_fresh(core: &Core) -> bool {
    core.has_reconciled && !core.synchronizer.is_resuming()
}
