//! The status of the daemon. Its serialized field names are part of the local API.

use reelswarm_crypto::DeviceId;
use reelswarm_log::Role;
use reelswarm_proto::replica::Replica;
use serde::{Deserialize, Serialize};

use super::Services;
use crate::replica::{NodeState, get_node_state};
use crate::transport::ConnectivityStatus;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub state: NodeState,
    /// The daemon has been ready since it started. Until then, queries need the local view.
    #[serde(default)]
    pub has_reconciled: bool,
    pub group_id: String,
    pub group_name: String,
    pub member: String,
    pub member_id: String,
    pub device_id: DeviceId,
    pub site: String,
    pub is_admin: bool,
    pub is_removed: bool,
    pub is_draining: bool,
    /// Another running daemon has this device's identity.
    pub is_clone_detected: bool,
    pub member_count: usize,
    pub device_count: usize,
    pub file_count: usize,
    /// Files that an unconfirmed entry of a removed device lists or hides.
    pub unconfirmed_file_count: usize,
    pub index_digest: String,
    /// Changes when the projects or this device's keys may have changed. It differs between devices and runs.
    pub key_version: u64,
    /// Ciphertext in the piece store, pinned and cached.
    pub stored_bytes: u64,
    pub pinned_bytes: u64,
    pub quota_bytes: Option<u64>,
    #[serde(default)]
    pub connectivity: ConnectivityStatus,
    /// Conditions that need an operator, one sentence each.
    pub warnings: Vec<String>,
}

pub(super) fn build_status(services: &Services) -> NodeStatus {
    let (site, store_error) =
        (services.replica.get_group_view().own_site().to_owned(), services.copies.get_store_error());
    let connectivity = services.transport.get_connectivity_status();
    services.replica.read_replica(|replica| {
        let (log, storage) = (replica.log(), replica.get_storage_status());
        let device = log.get_device(replica.device_id()).expect("the log contains the admission chain of the identity");
        NodeStatus {
            state: get_node_state(replica),
            has_reconciled: replica.synchronizer().has_reached_group(),
            group_id: log.group_id().to_string(),
            group_name: log.group_name().unwrap_or_default().to_owned(),
            member: device.member_name.to_owned(),
            member_id: device.member_id.to_string(),
            device_id: device.device_id,
            site,
            is_admin: device.is_current && device.role == Role::Admin,
            is_removed: replica.is_removed(),
            is_draining: storage.is_draining,
            is_clone_detected: replica.is_clone_detected(),
            member_count: log.count_members(),
            device_count: log.current_device_count(),
            file_count: log.count_files(),
            unconfirmed_file_count: log.iter_unconfirmed_files().count(),
            key_version: log.key_version(),
            index_digest: log.compute_index_digest().to_string(),
            stored_bytes: storage.used_bytes,
            pinned_bytes: storage.pinned_bytes,
            quota_bytes: storage.quota_bytes,
            connectivity,
            warnings: list_warnings(replica, store_error),
        }
    })
}

fn list_warnings(replica: &Replica, store_error: Option<String>) -> Vec<String> {
    let conditions = [
        (replica.is_removed(), "this device was removed from the group; ask an admin for a new invitation"),
        (
            replica.log().is_restricted(replica.device_id()),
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
    warnings.chain(store_error).chain(quota_warnings).collect()
}
