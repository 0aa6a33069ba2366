//! The control plane: the [`Replica`] state machine and everything that connects it to sockets and disks.
//!
//! The replica sits behind one mutex, which is never held across I/O, a signature batch or an await point. Any task may
//! query it or hand it an input. Only the driver executes the resulting actions, so they take effect in order.

#[cfg(test)]
pub(crate) mod tests;

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use reelswarm_crypto::{DeviceId, FileId, SigningKey};
use reelswarm_log::{DeviceInfo, GroupId, Log, Role};
use reelswarm_proto::replica::{Command, CommandId, CommandOutput, Event, Replica, ReplicaError};
use reelswarm_proto::sync::Presence;
use reelswarm_store::{DatabaseBatch, EntryDatabase, PieceStore};
use tokio::sync::{Notify, broadcast, oneshot, watch};

use crate::admission::InvitationTable;
use crate::api::NodeStatus;
use crate::audit::AuditLog;
use crate::blocking::run_blocking;
use crate::data_directory::DataDirectory;
use crate::error::NodeError;
use crate::file_events::{EventLog, ShareMonitor};
use crate::replica::{GroupView, IndexEvent, MachineIdentity, ReplicaClock, get_node_state};
use crate::sharing::FailedShareTable;
use crate::transport::{PeerDirectory, PeerLocation, WeakTransport};
use crate::wall_clock::get_unix_time;

/// About 1 ms of work.
pub(crate) const ITEMS_PER_LOCK: usize = 256;

type CommandReply = oneshot::Sender<Result<CommandOutput, ReplicaError>>;

/// A handle on the control plane. Queries answer from the local index at once; [`Freshness`] says when it is
/// recent enough. Commands return once their effect is on disk.
#[derive(Clone)]
pub struct Control(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub(crate) directory: DataDirectory,
    pub(crate) group_id: GroupId,
    pub(crate) device_id: DeviceId,
    /// From the configuration. The log lags behind it until the first reconciliation.
    pub(crate) device_info: Mutex<DeviceInfo>,
    pub(crate) site: String,
    pub(crate) signing_key: Arc<SigningKey>,
    pub(crate) database: EntryDatabase,
    /// Held across each commit, so that the counts are stored in ascending order.
    pub(crate) commit_counter: Mutex<crate::data_directory::CommitCounter>,
    pub(crate) store: Arc<PieceStore>,
    pub(crate) outputs: crate::copies::PublishedOutputs,
    pub(crate) clock: Mutex<ReplicaClock>,
    pub(crate) replica: Mutex<Replica>,
    /// The driver replaces it before it executes the actions of a change. The lock is held only to copy the pointer.
    pub(crate) group_view: Mutex<Arc<GroupView>>,
    /// A copy of the synchronizer's flag, which transfers read without the lock of `replica`.
    pub(crate) has_log_backlog: AtomicBool,
    /// Wakes the driver after an input from another task.
    pub(crate) has_actions: Notify,
    /// Counts the changes that may affect a query.
    pub(crate) changes: watch::Sender<u64>,
    pub(crate) index_events: broadcast::Sender<IndexEvent>,
    pub(crate) audit_log: AuditLog,
    pub(crate) file_events: EventLog,
    pub(crate) share_monitor: ShareMonitor,
    pub(crate) next_command_id: AtomicU64,
    pub(crate) pending_commands: Mutex<HashMap<CommandId, CommandReply>>,
    /// Copies that the replica has dropped and the store still has. The number of copies bounds it.
    pub(crate) pending_deletions: watch::Sender<VecDeque<crate::copies::Deletion>>,
    /// The ctime of each copy when this process last hashed all of its pieces.
    pub(crate) verified_change_times: Mutex<crate::copies::ChangeTimes>,
    pub(crate) machine: Mutex<MachineIdentity>,
    pub(crate) invitations: Mutex<InvitationTable>,
    /// Held from the last check of a token until its admission is in the log.
    pub(crate) admission_lock: tokio::sync::Mutex<()>,
    pub(crate) removals: crate::removal::RemovalState,
    pub(crate) transport: OnceLock<WeakTransport>,
    /// Locked after `replica`.
    pub(crate) failed_shares: Mutex<FailedShareTable>,
    /// Why the piece store was unusable at its last check.
    pub(crate) store_error: Mutex<Option<String>>,
    /// A read of the store's volume has timed out and has not returned yet. Each further call would block a thread.
    pub(crate) is_store_hung: watch::Sender<bool>,
    pub(crate) restoration: Option<crate::copies::Restoration>,
    pub(crate) served_ids: Mutex<BTreeSet<FileId>>,
}

impl Control {
    pub fn device_id(&self) -> DeviceId {
        self.0.device_id
    }

    /// Returns the addresses that this device publishes.
    pub(crate) fn get_addresses(&self) -> Vec<String> {
        self.0.device_info.lock().addresses.clone()
    }

    pub(crate) fn publish_address(&self, address: String) {
        let mut info = self.0.device_info.lock();
        if !info.addresses.contains(&address) {
            info.addresses = vec![address];
            // The replica retries the write by itself.
            drop(self.run_command(Command::SetDeviceInfo(info.clone())));
        }
    }

    pub(crate) fn file_events(&self) -> &EventLog {
        &self.0.file_events
    }

    pub(crate) fn share_monitor(&self) -> &ShareMonitor {
        &self.0.share_monitor
    }

    pub fn get_group_view(&self) -> Arc<GroupView> {
        self.0.group_view.lock().clone()
    }

    pub fn has_log_backlog(&self) -> bool {
        self.0.has_log_backlog.load(Ordering::Relaxed)
    }

    pub fn is_removed(&self) -> bool {
        self.read_replica(|replica| replica.is_removed())
    }

    pub(crate) fn list_current_devices(&self) -> Vec<DeviceId> {
        self.read_log(|log| log.iter_current_device_ids().collect())
    }

    /// Whether `device_id` answered recently.
    pub fn is_reachable(&self, device_id: DeviceId) -> bool {
        self.read_replica(|replica| replica.synchronizer().get_presence(device_id)) == Presence::Reachable
    }

    pub fn subscribe_changes(&self) -> watch::Receiver<u64> {
        self.0.changes.subscribe()
    }

    pub fn get_status(&self) -> NodeStatus {
        self.read_replica(|replica| {
            let (log, storage) = (replica.log(), replica.get_storage_status());
            let device =
                log.get_device(self.device_id()).expect("the log contains the admission chain of the identity");
            NodeStatus {
                state: get_node_state(replica),
                has_reconciled: replica.synchronizer().has_reached_group(),
                group_id: self.0.group_id.to_string(),
                group_name: log.group_name().unwrap_or_default().to_owned(),
                member: device.member_name.to_owned(),
                member_id: device.member_id.to_string(),
                device_id: device.device_id,
                site: self.0.site.clone(),
                is_admin: device.is_current && device.role == Role::Admin,
                is_removed: replica.is_removed(),
                is_draining: storage.is_draining,
                is_clone_detected: replica.is_clone_detected(),
                member_count: log.count_members(),
                device_count: log.current_device_count(),
                file_count: log.count_files(),
                unconfirmed_file_count: log.iter_unconfirmed_files().count(),
                index_digest: log.compute_index_digest().to_string(),
                stored_bytes: storage.used_bytes,
                pinned_bytes: storage.pinned_bytes,
                quota_bytes: storage.quota_bytes,
                warnings: self.list_warnings(replica),
            }
        })
    }

    fn list_warnings(&self, replica: &Replica) -> Vec<String> {
        let conditions = [
            (replica.is_removed(), "this device was removed from the group; ask an admin for a new invitation"),
            (
                replica.log().is_restricted(self.device_id()),
                "a removed admin has removed this device, so it gets no keys of new files until an admin decides; \
                 ask an admin to run `reelswarm unconfirmed`",
            ),
            (
                replica.is_clone_detected(),
                "another daemon runs a clone of this data directory, so this device confirms no copies; \
                 stop one of them",
            ),
            (
                replica.is_restored_alone(),
                "this data directory was restored or copied, and knows no other device. If any joined after the backup, \
                 its index is stale: run it at its earlier address, where they dial it, or join the group as a new device",
            ),
            (replica.log().needs_upgrade(), "the group has entries of a newer format; upgrade reelswarm"),
        ];
        let warnings = conditions.into_iter().filter_map(|(is_met, warning)| is_met.then_some(warning));
        let warnings = warnings.chain(replica.get_write_error()).map(str::to_owned);
        let quota_warnings = replica.log().list_members_at_quota().into_iter().map(|member_id| {
            let name = replica.log().get_member_name(member_id).unwrap_or_default();
            format!(
                "member {name:?} has filled its quota of the index and cannot share; it has to retract files, or an \
                 admin has to remove the device that filled it"
            )
        });
        warnings.chain(self.0.store_error.lock().clone()).chain(quota_warnings).collect()
    }

    /// Everything that `read` sees belongs to one state. Gossip and receipts wait until it returns, and it must not call
    /// a method that takes the lock again.
    pub(crate) fn read_replica<T>(&self, read: impl FnOnce(&Replica) -> T) -> T {
        read(&self.0.replica.lock())
    }

    /// As [`Self::read_replica`], for a query that needs only the log.
    pub(crate) fn read_log<T>(&self, read: impl FnOnce(&Log) -> T) -> T {
        self.read_replica(|replica| read(replica.log()))
    }

    /// Calls `read` for each batch of `items`, and passes the lock to any waiting task in between.
    pub(crate) fn read_in_batches<T>(&self, items: &[T], mut read: impl FnMut(&Replica, &[T])) {
        for batch in items.chunks(ITEMS_PER_LOCK) {
            let replica = self.0.replica.lock();
            read(&replica, batch);
            MutexGuard::unlock_fair(replica);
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

    pub(crate) fn update_replica<T>(&self, update: impl FnOnce(&mut Replica, Duration) -> T) -> T {
        // The clock is read under the lock, so that the replica never sees it go back.
        let mut replica = self.0.replica.lock();
        let now = self.0.clock.lock().read_time();
        replica.set_wall_time(get_unix_time(), now);
        if let Some(machine_id) = self.0.machine.lock().poll_id(now) {
            replica.set_machine_id(machine_id, now);
        }
        let result = update(&mut replica, now);
        drop(replica);
        self.0.has_actions.notify_one();
        result
    }

    pub(crate) fn report_event(&self, event: Event) {
        self.update_replica(|replica, now| replica.handle_event(event, now));
    }

    /// The command takes effect even if the returned future is dropped.
    pub(crate) fn run_command(
        &self,
        command: Command,
    ) -> impl Future<Output = Result<CommandOutput, NodeError>> + use<> {
        let result = self.submit_command(command);
        async { Ok(result.await.map_err(NodeError::other)??) }
    }

    pub(crate) fn submit_command(&self, command: Command) -> oneshot::Receiver<Result<CommandOutput, ReplicaError>> {
        let command_id = CommandId(self.0.next_command_id.fetch_add(1, Ordering::Relaxed));
        let (reply, result) = oneshot::channel();
        self.0.pending_commands.lock().insert(command_id, reply);
        self.update_replica(|replica, now| replica.handle_command(command_id, command, now));
        result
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

    pub(crate) async fn commit_batch(&self, batch: DatabaseBatch) -> Result<(), NodeError> {
        let control = self.clone();
        run_blocking(move || control.0.commit_counter.lock().commit_batch(&control.0.database, batch)).await
    }

    /// Keeps the next start from taking a backup of the running daemon for a restore.
    pub(crate) async fn reset_counter_timestamps(&self) {
        let control = self.clone();
        let reset_timestamps = move || control.0.commit_counter.lock().reset_timestamps().map_err(NodeError::other);
        if let Err(error) = run_blocking(reset_timestamps).await {
            tracing::debug!(%error, "cannot set the mtime of the commit count");
        }
    }
}

impl PeerDirectory for Control {
    fn is_current(&self, peer: DeviceId) -> bool {
        self.get_group_view().is_current(peer)
    }

    fn locate_peer(&self, peer: DeviceId) -> Option<PeerLocation> {
        self.get_group_view().get_device_info(peer).map(|info| PeerLocation {
            addresses: info.addresses.clone(),
            remote_site: (info.site != self.0.site).then(|| info.site.clone()),
        })
    }
}
