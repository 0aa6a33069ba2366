//! Identifies the machine, so that two daemons on it count as one copy.

use std::time::Duration;

use reelswarm_log::{GroupId, MachineId};

/// A change of the host name reaches the replica before any input that arrives this much later.
const HOST_NAME_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Follows the host name. Otherwise a running daemon would differ from one that starts after the name has changed.
pub(crate) struct MachineIdentity {
    /// The salt, so that the ID says nothing outside the group.
    group_id: GroupId,
    /// The configured name, or else the operating system's machine ID.
    base_name: String,
    uses_host_name: bool,
    next_check_time: Duration,
}

impl MachineIdentity {
    pub fn new(configured_name: Option<&str>, group_id: GroupId) -> Self {
        let base_name = configured_name.map_or_else(|| machine_uid::get().unwrap_or_default(), str::to_owned);
        // Linux machines that were cloned from one image share their machine ID. That of a Mac is in its hardware, and
        // its host name changes with the network.
        let uses_host_name = configured_name.is_none() && (base_name.is_empty() || !cfg!(target_os = "macos"));
        Self { group_id, base_name, uses_host_name, next_check_time: Duration::ZERO }
    }

    pub fn derive_id(&self) -> MachineId {
        let mut hasher = blake3::Hasher::new_derive_key("reelswarm v1 machine ID");
        hasher.update(self.group_id.as_bytes()).update(self.base_name.as_bytes());
        if self.uses_host_name {
            hasher.update(format!("\n{}", hostname::get().unwrap_or_default().display()).as_bytes());
        }
        MachineId::from_bytes(hasher.finalize().into())
    }

    /// Returns the present ID if a check is due.
    pub fn poll_id(&mut self, now: Duration) -> Option<MachineId> {
        (now >= self.next_check_time).then(|| {
            self.next_check_time = now + HOST_NAME_CHECK_INTERVAL;
            self.derive_id()
        })
    }
}
