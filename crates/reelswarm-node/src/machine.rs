//! Identifies the machine, so that two daemons on it count as one copy.

use reelswarm_log::{GroupId, MachineId};

/// Returns a hash of `configured_name`, or else of the operating system's machine ID and the host name. Machines that
/// were cloned from one image share the former. `group_id` is the salt, so the hash says nothing outside the group.
pub(crate) fn derive_machine_id(configured_name: Option<&str>, group_id: GroupId) -> MachineId {
    let name = configured_name.map(str::to_owned).unwrap_or_else(|| {
        format!("{}\n{}", machine_uid::get().unwrap_or_default(), hostname::get().unwrap_or_default().display())
    });
    let mut hasher = blake3::Hasher::new_derive_key("reelswarm v1 machine ID");
    MachineId::from_bytes(hasher.update(group_id.as_bytes()).update(name.as_bytes()).finalize().into())
}
