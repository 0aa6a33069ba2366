//! Decides whether devices that have all just started or woken vouch for each other's indexes (invariant I4).

use std::collections::BTreeMap;

use reelswarm_crypto::DeviceId;
use serde::{Deserialize, Serialize};

use super::peers::Peers;

/// Probing a majority of 2,000 devices would take over 6 minutes. This many peers take about 10 s.
const QUORUM_SAMPLE_SIZE: usize = 32;

/// What a device's database is evidence of. A local record stores it, so the order of the variants is fixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexOrigin {
    /// The database has been up to date at some time.
    Group,
    /// It has not been up to date since it was empty or restored. It has lost entries if the log has a `Machine` of the device.
    Empty,
    /// The same, and the device has since signed its first `Machine`, so it has lost nothing.
    New,
}

/// Whether `responders`, which include this device, are a quorum.
///
/// A device that has lost entries is no evidence. A new one shows on which side of a partition the others are, but
/// knows only what they know. The rest therefore have to be a quorum of the devices that have a history, too.
pub(super) fn is_quorum(peers: &Peers, responders: &BTreeMap<DeviceId, IndexOrigin>) -> bool {
    // Each reconciliation calls this, so a count that cannot pass `is_majority` must not cost a pass over the group.
    if responders.len() <= QUORUM_SAMPLE_SIZE
        && 2 * responders.len() <= peers.len() + 1
        && !responders.keys().any(|&device| peers.is_storage(device))
    {
        return false;
    }
    let is_new = |device| match responders.get(&device) {
        Some(IndexOrigin::Group) => false,
        Some(IndexOrigin::New) => true,
        Some(IndexOrigin::Empty) | None => !peers.is_established(device),
    };
    let is_voter =
        |device| responders.get(&device).is_some_and(|&origin| origin == IndexOrigin::Group || is_new(device));
    // A propagated entry is on two devices.
    let has_propagated_entries = peers.iter_group().filter(|&device| !is_voter(device)).count() < 2;
    is_majority(peers, |_| true, is_voter)
        && (has_propagated_entries || is_majority(peers, |device| !is_new(device), is_voter))
}

/// Whether the voters are most of the counted devices, most of the counted storage devices, or a sample of most sites.
fn is_majority(peers: &Peers, is_counted: impl Fn(DeviceId) -> bool, is_voter: impl Fn(DeviceId) -> bool) -> bool {
    let devices = Vec::from_iter(peers.iter_group().filter(|&device| is_counted(device)));
    let voters = Vec::from_iter(devices.iter().copied().filter(|&device| is_voter(device)));
    let count_storage = |devices: &[DeviceId]| devices.iter().filter(|&&device| peers.is_storage(device)).count();
    2 * voters.len() > devices.len()
        || 2 * count_storage(&voters) > count_storage(&devices)
        || (voters.len() > QUORUM_SAMPLE_SIZE && peers.covers_most_sites(&voters))
}
