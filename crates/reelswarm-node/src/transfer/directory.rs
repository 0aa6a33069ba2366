//! Answers the swarm's questions about the group from the log.

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_proto::swarm::SwarmDirectory;

use crate::control::Control;

pub struct LogDirectory(pub Control);

impl SwarmDirectory for LogDirectory {
    fn is_same_site(&self, device: DeviceId) -> bool {
        self.0.get_site(device) == self.0.get_site(self.0.device_id())
    }

    fn is_reachable(&self, device: DeviceId) -> bool {
        self.0.is_reachable(device)
    }

    fn list_holders(&self, file_id: FileId) -> Vec<DeviceId> {
        self.0.list_holders(file_id)
    }

    fn list_site_devices(&self) -> Vec<Vec<DeviceId>> {
        self.0.list_site_devices().into_values().collect()
    }
}
