//! Remembers which devices keep lacking room or keep not answering, across the searches of all files.
//!
//! In a full group, hundreds of files lack a spare pin or a successor. Each would otherwise probe every device, at each
//! of its attempts. A save, a repair of a required pin and a user's handover never skip a device.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::collection::Collection;
use super::{HolderStatus, Refusal};

/// A device is skipped for this fraction of the time for which it has been refusing, up to the maximum.
const EXCLUSION_DIVISOR: u32 = 8;
const MAX_EXCLUSION_DURATION: Duration = Duration::from_mins(30);
/// A refusal that follows the last one by more than this starts a new series.
const MAX_SERIES_GAP: Duration = Duration::from_hours(3);

struct Series {
    /// The size of the file that was refused last. `None` if the device did not answer.
    size_bytes: Option<u64>,
    first_time: Duration,
    last_time: Duration,
}

#[derive(Default)]
pub(super) struct RefusalHistory(BTreeMap<DeviceId, Series>);

impl RefusalHistory {
    /// Records the last answers of the candidates of a collection that is ending.
    pub fn record_answers(&mut self, collection: &Collection, now: Duration) {
        self.0.retain(|_, series| now <= series.last_time + MAX_SERIES_GAP);
        for (&device_id, contact) in collection.contacts.iter().filter(|(_, contact)| !contact.is_holder) {
            let size_bytes = (!contact.is_unreachable).then_some(collection.size_bytes);
            if contact.is_unreachable || contact.status == Some(HolderStatus::Refused(Refusal::NoSpace)) {
                let first_time = self.0.get(&device_id).map_or(now, |series| series.first_time);
                self.0.insert(device_id, Series { size_bytes, first_time, last_time: now });
            } else if contact.is_available()
                && self.0.get(&device_id).is_some_and(|series| series.size_bytes <= size_bytes)
            {
                self.0.remove(&device_id);
            }
        }
    }

    /// Records that a message of any protocol arrived from `peer`.
    pub fn record_contact(&mut self, peer: DeviceId) {
        if self.0.get(&peer).is_some_and(|series| series.size_bytes.is_none()) {
            self.0.remove(&peer);
        }
    }

    /// Returns the devices that would almost certainly not take a file of `size_bytes` now.
    pub fn list_excluded_devices(&self, size_bytes: u64, now: Duration) -> BTreeSet<DeviceId> {
        let is_excluded = |series: &Series| {
            let duration = ((series.last_time - series.first_time) / EXCLUSION_DIVISOR).min(MAX_EXCLUSION_DURATION);
            series.size_bytes <= Some(size_bytes) && now < series.last_time + duration
        };
        self.0.iter().filter(|(_, series)| is_excluded(series)).map(|(&device_id, _)| device_id).collect()
    }
}
