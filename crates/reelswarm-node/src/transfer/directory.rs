//! Answers the swarm's questions about the group from snapshots of the log.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::InboundAccess;
use reelswarm_proto::swarm::{SwarmDirectory, TrafficLimits};

use crate::replica::{FileAvailability, ReplicaHandle};
use crate::transport::Transport;

#[derive(Clone)]
pub struct LogDirectory {
    replica: ReplicaHandle,
    transport: Transport,
    /// Only the engine's task locks it, directly or through the swarm.
    table: Arc<Mutex<HolderTable>>,
}

#[derive(Default)]
struct HolderTable {
    /// Of the open files.
    holders: HashMap<FileId, Vec<DeviceId>>,
    reachable_ids: HashSet<DeviceId>,
}

impl LogDirectory {
    pub fn new(replica: ReplicaHandle, transport: Transport) -> Self {
        Self { replica, transport, table: Arc::default() }
    }

    pub fn update_file(&self, availability: &FileAvailability) {
        let mut table = self.table.lock();
        for &(device_id, is_reachable) in &availability.holders {
            match is_reachable {
                true => table.reachable_ids.insert(device_id),
                false => table.reachable_ids.remove(&device_id),
            };
        }
        table.holders.insert(availability.file_id, availability.holders.iter().map(|holder| holder.0).collect());
    }

    pub fn remove_file(&self, file_id: FileId) {
        self.table.lock().holders.remove(&file_id);
    }
}

impl SwarmDirectory for LogDirectory {
    fn is_same_site(&self, device: DeviceId) -> bool {
        self.replica.get_group_view().is_same_site(device)
    }

    fn is_reachable(&self, device: DeviceId) -> bool {
        self.table.lock().reachable_ids.contains(&device)
    }

    fn list_holders(&self, file_id: FileId) -> Vec<DeviceId> {
        self.table.lock().holders.get(&file_id).cloned().unwrap_or_default()
    }

    fn list_site_devices(&self) -> Vec<Vec<DeviceId>> {
        self.replica.get_group_view().list_site_devices().into_values().collect()
    }

    fn accepts_connections(&self, device: DeviceId) -> bool {
        self.replica.get_group_view().get_access(device) != InboundAccess::Indirect
    }

    fn find_visited_device(&self) -> Option<DeviceId> {
        let group = self.replica.get_group_view();
        group.find_site_device(&group.get_visited_site(self.replica.device_id())?)
    }

    fn has_log_backlog(&self) -> bool {
        self.replica.has_log_backlog()
    }

    fn get_traffic_limits(&self) -> TrafficLimits {
        let limits = self.transport.get_rate_limits();
        TrafficLimits {
            lan: limits.lan_bytes_per_second,
            wan: limits.wan_bytes_per_second,
            site: self.replica.get_group_view().get_site_limit(),
        }
    }
}
