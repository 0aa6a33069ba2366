//! A simulated computer: its keys, the disk that survives a crash, and the process that does not.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId, PieceLayout};
use reelswarm_log::{DeviceInfo, EntryId, GroupId, Keyring, Log, MemberId, VerifiedEntry};
use reelswarm_proto::replica::{
    CommandId, Identity, Replica, Settings, StoredCopyInfo, StoredState, VolumeSpace, WriteBatch,
};

use super::Scenario;
use super::world::ProcessEvent;

#[derive(Clone)]
pub(crate) struct StoredCopy {
    pub layout: PieceLayout,
    /// The progress of a transfer that is modelled piece by piece.
    pub pieces: BTreeSet<u32>,
    /// The progress of a transfer that is modelled as a sequential copy.
    pub prefix_bytes: u64,
    /// Every piece is present and synced.
    pub is_committed: bool,
}

/// A copy is preallocated, so it occupies its full size from its creation.
#[derive(Clone, Default)]
pub(crate) struct CopyStore {
    copies: BTreeMap<FileId, StoredCopy>,
    allocated_bytes: u64,
}

impl CopyStore {
    /// Has no effect if the copy exists.
    pub fn create_copy(&mut self, file_id: FileId, layout: PieceLayout) {
        self.copies.entry(file_id).or_insert_with(|| {
            self.allocated_bytes += layout.size_bytes();
            StoredCopy { layout, pieces: BTreeSet::new(), prefix_bytes: 0, is_committed: false }
        });
    }

    pub fn update_copy(&mut self, file_id: FileId, update: impl FnOnce(&mut StoredCopy)) {
        self.copies.entry(file_id).and_modify(update);
    }

    pub fn delete_copy(&mut self, file_id: FileId) {
        self.allocated_bytes -= self.copies.remove(&file_id).map_or(0, |copy| copy.layout.size_bytes());
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&FileId, &mut StoredCopy)> {
        self.copies.iter_mut()
    }
}

impl Deref for CopyStore {
    type Target = BTreeMap<FileId, StoredCopy>;

    fn deref(&self) -> &Self::Target {
        &self.copies
    }
}

#[derive(Clone, Default)]
pub(crate) struct Disk {
    pub entries: BTreeMap<EntryId, VerifiedEntry>,
    pub local_records: BTreeMap<Vec<u8>, Vec<u8>>,
    pub copies: CopyStore,
    /// The size of each published output that is unchanged and has its record.
    pub outputs: BTreeMap<FileId, u64>,
    /// The shares that have a journal. A restore or a clone keeps them, like one that leaves no sign.
    pub seal_intents: BTreeSet<FileId>,
}

impl Disk {
    /// Returns the inserted entries.
    pub fn apply_batch(&mut self, batch: WriteBatch) -> Vec<VerifiedEntry> {
        let entries = batch.inserted_entries;
        batch.deleted_entries.iter().for_each(|entry_id| _ = self.entries.remove(entry_id));
        self.entries.extend(entries.iter().map(|entry| (entry.id(), entry.clone())));
        for (key, value) in batch.local_records {
            match value {
                Some(value) => self.local_records.insert(key, value),
                None => self.local_records.remove(&key),
            };
        }
        entries
    }

    pub fn load_log(&self, group_id: GroupId) -> Log {
        Log::load(group_id, self.entries.values().cloned())
    }

    pub fn has_every_piece(&self, file_id: FileId) -> bool {
        self.has_committed_copy(file_id) || self.outputs.contains_key(&file_id)
    }

    pub fn has_committed_copy(&self, file_id: FileId) -> bool {
        self.copies.get(&file_id).is_some_and(|copy| copy.is_committed)
    }
}

pub(crate) struct Process<S: Scenario> {
    /// Unique in the world, so that the events of a crashed process do not reach its successor.
    pub process_id: u64,
    pub replica: Replica,
    pub transfers: S::Transfers,
    /// The monotonic clock reads `clock_offset + clock_rate * (simulated time - uncounted_time)`.
    pub clock_offset: Duration,
    pub clock_rate: f64,
    /// The system sleep that the monotonic clock has not counted.
    pub uncounted_time: Duration,
    pub next_tick_time: Duration,
    /// The IDs of the network's links.
    pub links: BTreeMap<DeviceId, u64>,
    pub unsynced_batch: Option<WriteBatch>,
    pub commands: BTreeMap<CommandId, S::Continuation>,
    /// `Some` while the process is paused.
    pub deferred_events: Option<Vec<ProcessEvent<S>>>,
    pub has_been_ready: bool,
    /// The log had no other current device at the last check, so the process was ready without a reconciliation.
    pub is_only_device: bool,
    /// What the device's log announced when the process started, or when it found that its disk is old.
    pub initial_holdings: BTreeMap<FileId, reelswarm_log::Holding>,
}

impl<S: Scenario> Process<S> {
    pub fn read_clock(&self, now: Duration) -> Duration {
        self.clock_offset + (now - self.uncounted_time).mul_f64(self.clock_rate)
    }
}

/// What a clone of a machine shares with the original.
#[derive(Clone)]
pub(crate) struct Device {
    pub identity: Identity,
    pub device_id: DeviceId,
    pub member_id: MemberId,
    /// The machine that admitted it. `None` for the founder.
    pub inviter_index: Option<usize>,
    /// The disk right after joining.
    pub initial_disk: Disk,
}

impl Device {
    pub fn create_keyring(&self) -> Keyring {
        Keyring::new(self.device_id, (*self.identity.agreement_key).clone())
    }

    /// Stores what a joiner receives from the device that has admitted it.
    pub fn store_contacts(&mut self, inviter_log: &Log) {
        let contacts = inviter_log.iter_current_device_ids().chain([self.device_id]);
        let entries = contacts.flat_map(|device_id| list_credentials(inviter_log, device_id));
        self.initial_disk.entries = entries.map(|entry| (entry.id(), entry)).collect();
    }
}

pub(crate) struct Machine<S: Scenario> {
    pub device: Device,
    /// Its address is the machine's index in decimal.
    pub info: DeviceInfo,
    pub settings: Settings,
    pub disk: Disk,
    pub backup: Disk,
    pub volume_bytes: u64,
    /// The user's own files on the volume.
    pub user_bytes: u64,
    pub is_disk_full: bool,
    pub is_clone: bool,
    pub process: Option<Process<S>>,
}

impl<S: Scenario> Machine<S> {
    pub fn new(device: Device, info: DeviceInfo, settings: Settings, volume_bytes: u64) -> Self {
        let (disk, backup) = (device.initial_disk.clone(), device.initial_disk.clone());
        Self {
            device,
            info,
            settings,
            disk,
            backup,
            volume_bytes,
            user_bytes: 0,
            is_disk_full: false,
            is_clone: false,
            process: None,
        }
    }

    pub fn is_running(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.deferred_events.is_none())
    }

    pub fn get_replica(&self) -> &Replica {
        &self.process.as_ref().expect("the machine has a process").replica
    }

    pub fn get_process(&mut self) -> &mut Process<S> {
        self.process.as_mut().expect("the machine has a process")
    }

    pub fn get_free_bytes(&self) -> u64 {
        if self.is_disk_full { 0 } else { self.volume_bytes - self.user_bytes - self.disk.copies.allocated_bytes }
    }

    /// With `is_disk_full` the volume has no size and hence no reserve: it refuses new copies and evicts nothing.
    pub fn measure_volume(&self) -> VolumeSpace {
        let allocated_bytes = self.disk.copies.allocated_bytes;
        let total_bytes = if self.is_disk_full { 0 } else { self.volume_bytes };
        VolumeSpace { free_bytes: self.get_free_bytes(), allocated_bytes, ..VolumeSpace::new_empty(total_bytes) }
    }

    pub fn load_stored_state(&self, group_id: GroupId) -> StoredState {
        let describe_copy = |(&file_id, copy): (&FileId, &StoredCopy)| StoredCopyInfo {
            file_id,
            size_bytes: copy.layout.size_bytes(),
            is_committed: copy.is_committed,
        };
        StoredState {
            log: self.disk.load_log(group_id),
            local_records: self.disk.local_records.clone().into_iter().collect(),
            copies: self.disk.copies.iter().map(describe_copy).collect(),
            outputs: self.disk.outputs.clone().into_iter().collect(),
            resumed_ids: self.disk.seal_intents.iter().copied().collect(),
            volume: self.measure_volume(),
        }
    }
}

/// Returns the admission chain and the `DeviceInfo` of `device_id`.
pub(super) fn list_credentials(log: &Log, device_id: DeviceId) -> Vec<VerifiedEntry> {
    let mut entries = log.list_admission_chain(device_id);
    entries.extend(log.get_device_info_entry(device_id).cloned());
    entries
}
