//! The versions and the health of the group's devices and, for admins, their storage and the removed machines that files depend on.
//!
//! Invariant: a device asks others only while a client asks it. An idle group sends nothing for this, and the log holds
//! none of it, so the results are observations of one device and never an input of the index (I1, I5).

mod capacity;
mod devices;
mod health;
mod last_contacts;
mod probes;
#[cfg(test)]
mod tests;
mod versions;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reelswarm_crypto::DeviceId;
use reelswarm_proto::version::WIRE_VERSION;
use serde::{Deserialize, Serialize};
use tokio::sync::{SetOnce, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

pub use self::capacity::{Capacity, DeviceCapacity, LargestDevice, StoreState, Usage};
pub(crate) use self::devices::FailingDevices;
pub use self::devices::{DeviceHealth, DeviceState};
pub(crate) use self::health::{ProblemSource, check_store, is_data_volume_full};
use self::last_contacts::LastContacts;
use self::probes::{PROBE_LIFETIME, Probe, ProbeTable, probe_devices};
pub use self::versions::OutdatedDevice;
use crate::catalog::NamedDevice;
use crate::copies::Copies;
use crate::data_directory::DataDirectory;
use crate::removal::{ErasureChecker, Inventories, RemovedDevice};
use crate::replica::{NodeState, ReplicaHandle};
pub use crate::rpc::Backlog;
use crate::rpc::{QueryHealth, RpcClient, RpcRouter};
use crate::transport::Transport;

/// The devices that one refresh asks besides the storage devices, at about 1 kB each way.
const MAX_SAMPLED_DEVICE_COUNT: usize = 32;
/// The age at which a status is renewed for a client that polls, such as the web page, and for one that waits.
const MAX_POLLED_AGE: Duration = Duration::from_secs(30);
const MAX_AWAITED_AGE: Duration = Duration::from_secs(5);
/// A refresh publishes the answers so far after this time, which covers three round trips between continents.
pub(crate) const INTERIM_DELAY: Duration = Duration::from_millis(800);
/// How long `remove` waits for the inventories of its targets, which may be switched off next.
const INVENTORY_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FleetStatus {
    pub outdated_devices: Vec<OutdatedDevice>,
    /// The devices that have not stated their versions to this daemon. Only an admin's `doctor` lists them.
    #[serde(skip)]
    pub unknown_version_devices: Vec<NamedDevice>,
    /// Only on an admin's device that reaches the group.
    pub capacity: Option<Capacity>,
    /// Likewise.
    pub removed_devices: Vec<RemovedDevice>,
}

#[derive(Clone)]
pub(crate) struct Fleet(Arc<Shared>);

struct Shared {
    replica: ReplicaHandle,
    rpc: RpcClient,
    copies: Copies,
    directory: DataDirectory,
    inventories: Inventories,
    transport: Transport,
    probes: Mutex<ProbeTable>,
    last_contacts: LastContacts,
    problem_source: SetOnce<ProblemSource>,
    /// Held while a status is computed, so that none replaces a later one.
    publication_lock: tokio::sync::Mutex<()>,
    erasure: ErasureChecker,
    /// The start time and the task of the latest background refresh.
    refresh: Mutex<Option<(Instant, JoinHandle<()>)>>,
    /// With the time of its computation.
    status: watch::Sender<(Instant, Arc<FleetStatus>)>,
}

impl Fleet {
    pub fn new(
        rpc: RpcClient,
        transport: Transport,
        copies: Copies,
        inventories: Inventories,
        erasure: ErasureChecker,
        directory: &DataDirectory,
    ) -> Self {
        let replica = rpc.replica().clone();
        let (probes, publication_lock, refresh) = Default::default();
        let status = watch::Sender::new((Instant::now(), Arc::default()));
        Self(Arc::new(Shared {
            replica,
            rpc,
            copies,
            directory: directory.clone(),
            inventories,
            transport,
            probes,
            last_contacts: LastContacts::load(directory),
            problem_source: SetOnce::new(),
            publication_lock,
            erasure,
            refresh,
            status,
        }))
    }

    pub fn add_handlers(&self, router: &mut RpcRouter) {
        router.add_handler(self, async |fleet, peer, _: QueryHealth| Ok(health::report_health(&fleet, peer).await));
    }

    /// Reports of health wait for this call.
    pub fn set_problem_source(&self, source: ProblemSource) {
        assert!(self.0.problem_source.set(source).is_ok(), "the source of problems is set once");
    }

    /// Returns the latest status at once, and renews an old one in the background. It omits the removed devices.
    pub fn poll_status(&self) -> Arc<FleetStatus> {
        self.start_refresh(MAX_POLLED_AGE);
        self.0.status.borrow().1.clone()
    }

    /// Returns a recent status, after at most `INTERIM_DELAY` of waiting for other devices.
    pub async fn wait_for_status(&self) -> Arc<FleetStatus> {
        let (start_time, mut receiver) = (self.start_refresh(MAX_AWAITED_AGE), self.0.status.subscribe());
        let removed_devices = self.list_removed_devices(Some(INTERIM_DELAY)).await;
        let status = receiver.wait_for(|(time, _)| Some(*time) >= start_time).await;
        Arc::new(FleetStatus { removed_devices, ..FleetStatus::clone(&status.expect("`self` owns the sender").1) })
    }

    /// Asks every device if this is an admin's, which takes 26 s at most in a group of 2,000.
    pub async fn survey_devices(&self) -> Arc<FleetStatus> {
        let device_ids = if self.is_admin() { self.0.replica.list_current_devices() } else { self.select_devices() };
        let ((), removed_devices) = tokio::join!(probe_devices(self, device_ids), self.list_removed_devices(None));
        let mut status = FleetStatus { removed_devices, ..FleetStatus::clone(&*self.publish_status().await) };
        if self.is_admin() {
            let Shared { replica, transport, .. } = &*self.0;
            status.unknown_version_devices =
                replica.read_log(|log| versions::list_unknown_devices(log, transport, replica.device_id()));
        }
        Arc::new(status)
    }

    async fn list_removed_devices(&self, max_wait: Option<Duration>) -> Vec<RemovedDevice> {
        if !self.is_admin() || self.0.replica.get_state() != NodeState::Ready {
            return Vec::new();
        }
        self.0.erasure.list_devices(max_wait).await
    }

    /// Asks the removed devices what they store.
    pub async fn collect_inventories(&self) {
        self.0.inventories.collect_inventories(INVENTORY_TIMEOUT).await;
    }

    /// Asks the devices, since one that was upgraded may not have connected yet.
    pub async fn query_versions(&self, device_ids: Vec<DeviceId>) {
        probe_devices(self, device_ids).await;
    }

    /// Returns `None` if the device has neither connected nor answered.
    pub fn get_wire_version(&self, device_id: DeviceId) -> Option<u16> {
        let Shared { replica, transport, .. } = &*self.0;
        versions::get_wire_version(transport, replica.device_id(), device_id)
    }

    fn is_admin(&self) -> bool {
        self.0.replica.is_admin(self.0.replica.device_id())
    }

    pub fn list_outdated_devices(&self) -> Vec<OutdatedDevice> {
        let Shared { replica, transport, .. } = &*self.0;
        replica.read_log(|log| versions::list_outdated_devices(log, transport, replica.device_id()))
    }

    /// Returns the start time of the latest refresh. A syncing device starts none, because its log is incomplete.
    fn start_refresh(&self, max_age: Duration) -> Option<Instant> {
        let mut refresh = self.0.refresh.lock();
        let is_due = refresh.as_ref().is_none_or(|(time, task)| task.is_finished() && time.elapsed() >= max_age);
        if is_due && self.0.replica.get_state() != NodeState::Syncing {
            *refresh = Some((Instant::now(), tokio::spawn(self.clone().run_refresh())));
        }
        refresh.as_ref().map(|(start_time, _)| *start_time)
    }

    async fn run_refresh(self) {
        let mut probes = pin!(probe_devices(&self, self.select_devices()));
        if timeout(INTERIM_DELAY, &mut probes).await.is_err() {
            tokio::join!(self.publish_status(), probes);
        }
        self.publish_status().await;
    }

    /// Selects the devices whose last answer is the oldest: any of them for an admin, and otherwise outdated ones.
    /// An admin always asks the storage devices, and also asks some that have reported a problem, which may have ended.
    fn select_devices(&self) -> Vec<DeviceId> {
        let (Shared { replica, transport, .. }, is_admin) = (&*self.0, self.is_admin());
        let own_id = replica.device_id();
        replica.read_log(|log| {
            let probes = self.0.probes.lock();
            let is_required =
                |&id: &DeviceId| id == own_id || log.get_device_info(id).is_some_and(|info| info.is_storage);
            let (mut device_ids, mut candidates): (Vec<_>, Vec<_>) =
                log.iter_current_device_ids().partition(|id| is_admin && is_required(id));
            let get_start_time = |device_id: &DeviceId| probes.get(device_id).map(|probe| probe.start_time);
            candidates.sort_by_key(get_start_time);
            let has_problems = |id: &mut DeviceId| is_admin && probes.get(id).is_some_and(Probe::has_problems);
            device_ids.extend(candidates.extract_if(.., has_problems).take(MAX_SAMPLED_DEVICE_COUNT));
            candidates.retain(|&id| {
                versions::get_wire_version(transport, own_id, id).is_some_and(|version| version < WIRE_VERSION)
                    || (is_admin && get_start_time(&id).is_none_or(|time| time.elapsed() >= PROBE_LIFETIME))
            });
            device_ids.extend(candidates.into_iter().take(MAX_SAMPLED_DEVICE_COUNT));
            device_ids
        })
    }

    async fn publish_status(&self) -> Arc<FleetStatus> {
        let (replica, _guard) = (&self.0.replica, self.0.publication_lock.lock().await);
        let mut status = FleetStatus { outdated_devices: self.list_outdated_devices(), ..FleetStatus::default() };
        // To an isolated device, every other one seems to have failed.
        if self.is_admin() && replica.get_state() == NodeState::Ready {
            let probes = self.copy_current_probes();
            status.capacity = Some(capacity::compute_capacity(replica, &probes).await);
        }
        let status = Arc::new(status);
        self.0.status.send_replace((Instant::now(), status.clone()));
        status
    }

    fn copy_current_probes(&self) -> ProbeTable {
        let (group, mut probes) = (self.0.replica.get_group_view(), self.0.probes.lock());
        probes.retain(|&device_id, _| group.is_current(device_id));
        probes.clone()
    }
}
