//! The running replica: the log, its synchronization and durability, with the driver that executes their actions.
//!
//! The [`Replica`] state machine sits behind one mutex, which only this module names. It is never held across I/O, a
//! signature batch or an await point. Any task may query the replica or hand it an input. Only the driver executes the
//! resulting actions, so they take effect in order.

mod clock;
mod database;
mod device_info;
mod devices;
mod driver;
mod events;
mod group_view;
mod machine;
mod maintenance;
mod readiness;
mod visits;

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use reelswarm_crypto::DeviceId;
use reelswarm_log::{DeviceInfo, GroupId, Log};
use reelswarm_proto::replica::{Command, CommandId, CommandOutput, Event, Replica, ReplicaError};
use reelswarm_store::{DatabaseBatch, EntryDatabase};
use tokio::sync::{Notify, broadcast, oneshot, watch};

use self::clock::ReplicaClock;
pub use self::database::load_device;
pub(crate) use self::database::{LoadedDatabase, insert_known_entries, load_or_replace_database};
pub(crate) use self::device_info::withhold_new_storage_role;
pub(crate) use self::driver::{CopyExecutor, DriverHooks, run_driver};
use self::events::INDEX_EVENT_CAPACITY;
pub(crate) use self::events::IndexEvent;
pub use self::group_view::{FileAvailability, GroupView};
pub(crate) use self::machine::MachineIdentity;
pub(crate) use self::maintenance::{start_maintenance, update_contacts};
pub(crate) use self::readiness::get_node_state;
pub use self::readiness::{Freshness, NodeState};
use crate::blocking::run_blocking;
use crate::data_directory::{CommitCounter, EntryList};
use crate::error::NodeError;
use crate::wall_clock::get_unix_time;

/// The items that a long query visits before it releases the lock: about 1 ms of work.
pub(crate) const ITEMS_PER_LOCK: usize = 256;
/// Entries that one guest request or removal proof can make this device verify.
/// A chain grows by one entry for each device that admits another.
pub(crate) const MAX_PRESENTED_ENTRY_COUNT: usize = 128;

type CommandReply = oneshot::Sender<Result<CommandOutput, ReplicaError>>;

/// Queries answer from the local index at once; [`Freshness`] says when it is recent enough. Commands return once their
/// effect is on disk.
#[derive(Clone)]
pub struct ReplicaHandle(Arc<Shared>);

struct Shared {
    group_id: GroupId,
    device_id: DeviceId,
    site: String,
    /// From the configuration. The log lags behind it until the first reconciliation. Locked before `state`.
    device_info: Mutex<DeviceInfo>,
    state: Mutex<State>,
    database: EntryDatabase,
    /// Held across each commit, so that the counts are stored in ascending order.
    commit_counter: Mutex<CommitCounter>,
    /// The address at which this device, and each peer at its latest link, was last seen. Locked before `group_view`.
    locations: Mutex<HashMap<DeviceId, Option<IpAddr>>>,
    /// The driver replaces it before it executes the actions of a change. The lock is held only to copy the pointer.
    group_view: Mutex<Arc<GroupView>>,
    /// A copy of the synchronizer's flag, which transfers read without the lock of `state`.
    has_log_backlog: AtomicBool,
    /// Wakes the driver after an input from another task.
    has_actions: Notify,
    /// Counts the changes that may affect a query.
    changes: watch::Sender<u64>,
    index_events: broadcast::Sender<IndexEvent>,
}

struct State {
    replica: Replica,
    /// Read under the same lock, so that the replica never sees it go back.
    clock: ReplicaClock,
    machine: MachineIdentity,
    next_command_id: u64,
    pending_commands: HashMap<CommandId, CommandReply>,
}

impl ReplicaHandle {
    /// No action is executed until the caller polls [`run_driver`].
    pub(crate) fn new(
        replica: Replica,
        database: EntryDatabase,
        commit_counter: CommitCounter,
        machine: MachineIdentity,
        device_info: DeviceInfo,
    ) -> Self {
        let (group_id, device_id, site) = (replica.log().group_id(), replica.device_id(), device_info.site.clone());
        let group_view = Mutex::new(Arc::new(GroupView::new(replica.log(), device_id, &site)));
        let (clock, next_command_id, pending_commands) = Default::default();
        let handle = Self(Arc::new(Shared {
            group_id,
            device_id,
            site,
            device_info: Mutex::new(device_info.clone()),
            state: Mutex::new(State { replica, clock, machine, next_command_id, pending_commands }),
            database,
            commit_counter: Mutex::new(commit_counter),
            locations: Mutex::default(),
            group_view,
            has_log_backlog: false.into(),
            has_actions: Notify::new(),
            changes: watch::Sender::default(),
            index_events: broadcast::Sender::new(INDEX_EVENT_CAPACITY),
        }));
        // The configuration is validated, and the replica retries the write by itself.
        drop(handle.run_command(Command::SetDeviceInfo(device_info)));
        handle
    }

    pub fn group_id(&self) -> GroupId {
        self.0.group_id
    }

    pub fn device_id(&self) -> DeviceId {
        self.0.device_id
    }

    pub fn get_group_view(&self) -> Arc<GroupView> {
        self.0.group_view.lock().clone()
    }

    pub fn has_log_backlog(&self) -> bool {
        self.0.has_log_backlog.load(Ordering::Relaxed)
    }

    pub fn subscribe_changes(&self) -> watch::Receiver<u64> {
        self.0.changes.subscribe()
    }

    /// Everything that `read` sees belongs to one state. Gossip and receipts wait until it returns, and it must not call
    /// a method that takes the lock again.
    pub(crate) fn read_replica<T>(&self, read: impl FnOnce(&Replica) -> T) -> T {
        read(&self.0.state.lock().replica)
    }

    /// As [`Self::read_replica`], for a query that needs only the log.
    pub(crate) fn read_log<T>(&self, read: impl FnOnce(&Log) -> T) -> T {
        self.read_replica(|replica| read(replica.log()))
    }

    /// Calls `read` for each batch of `items`, and passes the lock to any waiting task in between.
    pub(crate) fn read_in_batches<T>(&self, items: &[T], mut read: impl FnMut(&Replica, &[T])) {
        for batch in items.chunks(ITEMS_PER_LOCK) {
            let state = self.0.state.lock();
            read(&state.replica, batch);
            MutexGuard::unlock_fair(state);
        }
    }

    /// As [`Self::read_in_batches`], for a task: it also yields between batches.
    pub(crate) async fn visit_items<T: Copy>(&self, items: &[T], mut visit: impl FnMut(&Replica, T)) {
        for batch in items.chunks(ITEMS_PER_LOCK) {
            self.read_in_batches(batch, |replica, batch| batch.iter().for_each(|item| visit(replica, *item)));
            tokio::task::yield_now().await;
        }
    }

    /// As [`Self::visit_items`], for a query that needs only the log.
    pub(crate) async fn visit_with_log<T: Copy>(&self, items: &[T], mut visit: impl FnMut(&Log, T)) {
        self.visit_items(items, |replica, item| visit(replica.log(), item)).await
    }

    /// Calls `poll` after every change, until it returns a value.
    pub(crate) async fn wait_until<T>(&self, poll: impl Fn() -> Option<T>) -> T {
        let mut changes = self.subscribe_changes();
        loop {
            if let Some(value) = poll() {
                return value;
            }
            changes.changed().await.expect("`self` owns the sender");
        }
    }

    /// Hands the replica an input with the present time, and wakes the driver.
    pub(crate) fn update_replica<T>(&self, update: impl FnOnce(&mut Replica, Duration) -> T) -> T {
        self.update_state(|state, now| update(&mut state.replica, now))
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut State, Duration) -> T) -> T {
        let mut state = self.0.state.lock();
        let now = state.clock.read_time();
        state.replica.set_wall_time(get_unix_time(), now);
        if let Some(machine_id) = state.machine.poll_id(now) {
            state.replica.set_machine_id(machine_id, now);
        }
        let result = update(&mut state, now);
        drop(state);
        self.0.has_actions.notify_one();
        result
    }

    pub(crate) fn report_event(&self, event: Event) {
        self.update_replica(|replica, now| replica.handle_event(event, now));
    }

    /// The replica verifies `entries` under its lock, so the excess over `MAX_PRESENTED_ENTRY_COUNT` is dropped. A removal
    /// proof lists each removal after the entries that authorize it, so its prefix still proves the first ones.
    pub(crate) fn receive_entries(&self, entries: EntryList) {
        if entries.len() > 0 {
            let mut encodings = entries.into_encodings();
            encodings.truncate(MAX_PRESENTED_ENTRY_COUNT);
            self.report_event(Event::EntriesReceived(encodings));
        }
    }

    /// The command takes effect even if the returned future is dropped.
    pub(crate) fn run_command(
        &self,
        command: Command,
    ) -> impl Future<Output = Result<CommandOutput, NodeError>> + use<> {
        let result = self.submit_command(command);
        async { Ok(result.await.map_err(NodeError::other)??) }
    }

    /// As [`Self::run_command`], but keeps the replica's error.
    pub(crate) fn submit_command(&self, command: Command) -> oneshot::Receiver<Result<CommandOutput, ReplicaError>> {
        let (reply, result) = oneshot::channel();
        self.update_state(|state, now| {
            let command_id = CommandId(state.next_command_id);
            state.next_command_id += 1;
            state.pending_commands.insert(command_id, reply);
            state.replica.handle_command(command_id, command, now);
        });
        result
    }

    /// Commits local records, which belong to this device and are no part of the log.
    pub(crate) async fn commit_batch(&self, batch: DatabaseBatch) -> Result<(), NodeError> {
        let handle = self.clone();
        run_blocking(move || handle.commit_batch_blocking(batch)).await
    }

    pub(crate) fn commit_batch_blocking(&self, batch: DatabaseBatch) -> Result<(), NodeError> {
        Ok(self.0.commit_counter.lock().commit_batch(&self.0.database, batch)?)
    }
}
