//! Drives one replica over an in-memory database and piece store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{DeviceInfo, EntryId, EntryKind, GroupId, Log, VerifiedEntry};
use reelswarm_proto::replica::{
    Action, Command, CommandId, CommandOutput, Event, Identity, Replica, ReplicaError, Settings, StoredCopyInfo,
    StoredState, VolumeSpace, WriteBatch,
};
use reelswarm_proto::sync::SyncState;

#[derive(Clone, Copy, Default)]
pub struct StoredCopy {
    pub size_bytes: u64,
    pub completed_bytes: u64,
    pub is_committed: bool,
    pub is_corrupt: bool,
}

#[derive(Clone, Default)]
pub struct Disk {
    pub entries: BTreeMap<EntryId, VerifiedEntry>,
    pub records: BTreeMap<Vec<u8>, Vec<u8>>,
    pub outputs: BTreeMap<FileId, u64>,
    pub copies: BTreeMap<FileId, StoredCopy>,
}

impl Disk {
    pub fn with_entries(entries: Vec<VerifiedEntry>) -> Self {
        Self { entries: entries.into_iter().map(|entry| (entry.id(), entry)).collect(), ..Self::default() }
    }

    pub fn has_intact_copy(&self, file_id: FileId) -> bool {
        self.copies.get(&file_id).is_some_and(|copy| copy.is_committed && !copy.is_corrupt)
    }

    pub fn has_share_entry(&self, file_id: FileId) -> bool {
        self.entries.values().any(|entry| entry.kind() == EntryKind::Share && entry.file_id() == Some(file_id))
    }

    pub fn load_state(&self, group_id: GroupId) -> StoredState {
        let describe_copy = |(&file_id, copy): (&FileId, &StoredCopy)| StoredCopyInfo {
            file_id,
            size_bytes: copy.size_bytes,
            is_committed: copy.is_committed,
        };
        StoredState {
            outputs: self.outputs.clone().into_iter().collect(),
            log: Log::load(group_id, self.entries.values().cloned()),
            local_records: self.records.clone().into_iter().collect(),
            copies: self.copies.iter().map(describe_copy).collect(),
            resumed_ids: Vec::new(),
            volume: VolumeSpace::new_empty(1 << 40),
        }
    }

    fn apply_batch(&mut self, batch: WriteBatch) {
        for entry in batch.inserted_entries {
            let entry_id = entry.id();
            assert!(!batch.deleted_entries.contains(&entry_id), "entry {entry_id} occurs twice in one batch");
            self.entries.insert(entry_id, entry);
        }
        self.entries.retain(|entry_id, _| !batch.deleted_entries.contains(entry_id));
        for (key, value) in batch.local_records {
            match value {
                Some(value) => self.records.insert(key, value),
                None => self.records.remove(&key),
            };
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DiskMode {
    Healthy,
    Full,
    /// Database writes never complete.
    Stalled,
}

/// Everything that a power loss discards.
pub struct Process {
    pub replica: Replica,
    pub unsynced_batch: Option<WriteBatch>,
    pub fetches: BTreeSet<FileId>,
    /// The end time of each running verification that will succeed.
    verifications: BTreeMap<FileId, Duration>,
    pub events: Vec<Event>,
    pub results: BTreeMap<CommandId, Result<CommandOutput, ReplicaError>>,
    /// What a request that waits for notifications has last seen.
    pub notified_request_state: SyncState,
}

pub struct Node {
    pub identity: Identity,
    pub info: DeviceInfo,
    pub settings: Settings,
    pub disk: Disk,
    pub disk_mode: DiskMode,
    pub process: Option<Process>,
    /// Nodes in different partitions lose each other's messages without any link event.
    pub partition: usize,
    /// The wall clock reads this much more than the simulated time.
    pub wall_clock_offset: Duration,
    pub fetch_bytes_per_second: u64,
    pub verification_duration: Duration,
    pub started_fetch_count: usize,
    pub successful_verification_count: usize,
    pub disconnected_peers: Vec<DeviceId>,
}

impl Node {
    pub fn new(identity: Identity, info: DeviceInfo, disk: Disk) -> Self {
        Self {
            identity,
            info,
            settings: Settings::default(),
            disk,
            disk_mode: DiskMode::Healthy,
            process: None,
            partition: 0,
            wall_clock_offset: Duration::from_secs(1_800_000_000),
            fetch_bytes_per_second: 100_000_000,
            verification_duration: Duration::ZERO,
            started_fetch_count: 0,
            successful_verification_count: 0,
            disconnected_peers: Vec::new(),
        }
    }

    pub fn device_id(&self) -> DeviceId {
        self.identity.signing_key.device_id()
    }

    pub fn start_process(&mut self, group_id: GroupId, rng: &mut StdRng, now: Duration) {
        let (identity, settings, stored) =
            (self.identity.clone(), self.settings.clone(), self.disk.load_state(group_id));
        let mut replica = Replica::new(identity, settings, stored, StdRng::from_rng(rng), now).unwrap();
        replica.set_wall_time(now + self.wall_clock_offset, now);
        replica.handle_command(CommandId(0), Command::SetDeviceInfo(self.info.clone()), now);
        let (fetches, verifications, events, results) = Default::default();
        let (unsynced_batch, notified_request_state) = (None, SyncState::Syncing);
        self.process =
            Some(Process { replica, unsynced_batch, fetches, verifications, events, results, notified_request_state });
    }

    /// Makes the outstanding write durable. The replica learns of it one step later, so a crash can fall in between.
    fn sync_batch(&mut self) {
        let Some(process) = &mut self.process else { return };
        let Some(batch) = process.unsynced_batch.take_if(|_| self.disk_mode != DiskMode::Stalled) else { return };
        process.events.push(if self.disk_mode == DiskMode::Full {
            Event::WriteFailed { reason: "no space left on device".into(), is_out_of_space: true }
        } else {
            self.disk.apply_batch(batch);
            Event::WriteCompleted
        });
    }

    /// Returns the messages that the replica sent.
    pub fn run_step(&mut self, rng: &mut StdRng, now: Duration) -> Vec<(DeviceId, Vec<u8>)> {
        let events = self.process.as_mut().map(|process| std::mem::take(&mut process.events));
        self.sync_batch();
        let (Some(process), Some(events)) = (&mut self.process, events) else { return Vec::new() };
        process.replica.set_wall_time(now + self.wall_clock_offset, now);
        events.into_iter().for_each(|event| process.replica.handle_event(event, now));
        if now >= process.replica.get_next_deadline() {
            process.replica.handle_tick(now);
            assert!(process.replica.get_next_deadline() > now, "the driver would spin on a deadline in the past");
        }
        let mut messages = Vec::new();
        while let Some(action) = process.replica.poll_action() {
            match action {
                Action::Send { peer, bytes } => messages.push((peer, bytes)),
                Action::Disconnect(peer) => self.disconnected_peers.push(peer),
                Action::VerifyEntries(job) => process.events.push(Event::EntriesVerified(job.run(rng))),
                Action::Persist(batch) => {
                    assert!(process.unsynced_batch.replace(batch).is_none(), "two outstanding writes")
                }
                Action::CompleteCommand { command_id, result } => _ = process.results.insert(command_id, result),
                Action::FetchCopy(file_id) => {
                    self.started_fetch_count += 1;
                    assert!(process.fetches.insert(file_id), "two fetches of {file_id}");
                }
                Action::CancelFetch(file_id) => _ = process.fetches.remove(&file_id),
                Action::ForgetOutput(file_id) => _ = self.disk.outputs.remove(&file_id),
                Action::DeleteCopy(file_id) => _ = self.disk.copies.remove(&file_id),
                Action::VerifyCopy(file_id) if self.disk.has_intact_copy(file_id) => {
                    self.successful_verification_count += 1;
                    process.verifications.insert(file_id, now + self.verification_duration);
                }
                Action::VerifyCopy(file_id) => {
                    self.disk.copies.remove(&file_id);
                    process.events.push(Event::CopyDamaged(file_id));
                }
                Action::CheckCopyPresence(file_id) => {
                    let is_present = self.disk.copies.get(&file_id).is_some_and(|copy| copy.is_committed);
                    process.events.push(if is_present {
                        Event::CopyPresent(file_id)
                    } else {
                        Event::CopyDamaged(file_id)
                    });
                }
                Action::NotifyChange { .. } => {
                    process.notified_request_state = process.replica.synchronizer().get_request_state();
                }
            }
        }
        let request_state = process.replica.synchronizer().get_request_state();
        assert_eq!(process.notified_request_state, request_state, "the request state changed without a notification");
        let finished = process.verifications.extract_if(.., |_, end_time| *end_time <= now);
        process.events.extend(finished.map(|(file_id, _)| Event::CopyVerified(file_id)));
        messages
    }
}
