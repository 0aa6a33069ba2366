//! The daemon's use of the root key. It reads the key for one command at a time, and never writes it.

use std::path::Path;
use std::sync::Arc;

use reelswarm_crypto::{DeviceId, SigningKey};
use reelswarm_log::{Invitation, Log, Payload, Role};

use crate::blocking::run_blocking;
use crate::data_directory::{DataDirectory, read_group_root_key, read_root_key};
use crate::error::NodeError;
use crate::replica::ReplicaHandle;
use crate::text::abbreviate_id;

/// Reads the root key for the commands that need it.
#[derive(Clone)]
pub struct RootKeySource {
    replica: ReplicaHandle,
    directory: DataDirectory,
}

impl RootKeySource {
    pub(crate) fn new(replica: ReplicaHandle, directory: DataDirectory) -> Self {
        Self { replica, directory }
    }

    /// Reads the root key at `path`. Without one, returns the key in the data directory unless this device is removed.
    pub(crate) async fn load_root_key(&self, path: Option<&Path>) -> Result<Option<Arc<SigningKey>>, NodeError> {
        if let Some(path) = path.map(Path::to_owned) {
            let root_id = self.replica.read_log(|log| log.root_id());
            return Ok(Some(Arc::new(run_blocking(move || read_group_root_key(&path, root_id)).await?)));
        }
        if self.replica.is_removed() {
            return Ok(None);
        }
        let path = self.directory.root_key_path();
        let result = run_blocking(move || read_root_key(&path)).await;
        // An unreadable root key must not block the commands that do not need it.
        Ok(result.inspect_err(|error| tracing::warn!(%error, "ignoring the root key")).ok().flatten().map(Arc::new))
    }
}

/// Returns a warning for each of `removed_ids` that is an admin or has admitted one. The log does not show which of
/// them have stored the root key.
pub(crate) fn list_root_key_warnings(log: &Log, removed_ids: impl IntoIterator<Item = DeviceId>) -> Vec<String> {
    let devices = log.iter_member_names().filter_map(|(device_id, _)| log.get_device(device_id));
    let admins = devices.filter(|device| device.role == Role::Admin);
    let mut possible_holder_ids = Vec::new();
    for entry in admins.flat_map(|admin| log.list_admission_chain(admin.device_id)) {
        if let Some(Payload::Admit(admit)) = entry.decode_payload()
            && matches!(admit.request.invitation, Invitation::Member { role: Role::Admin, .. })
        {
            possible_holder_ids.extend([admit.request.device_id, admit.request.inviter]);
        }
    }
    let describe_device = |device_id| {
        format!(
            "device {} may still have the root key, which no removal revokes. If its data directory has root.key, move \
             it with `reelswarm root-key backup --output PATH --delete-original`. If the key was stolen with the device, \
             create a new group",
            abbreviate_id(device_id)
        )
    };
    removed_ids.into_iter().filter(|device_id| possible_holder_ids.contains(device_id)).map(describe_device).collect()
}
