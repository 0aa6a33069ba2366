//! Remembers which devices keep lacking room or keep not answering, across the searches of all files.
//!
//! In a full group, hundreds of files lack a pin or a successor. Each would otherwise probe every device, at each of its
//! attempts. A save never skips a device.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::collection::{Collection, Purpose};
use super::{HolderStatus, Refusal};

/// A device is skipped for this fraction of the time for which it has been refusing, up to a maximum.
const EXCLUSION_DIVISOR: u32 = 8;
const MAX_OPTIONAL_EXCLUSION: Duration = Duration::from_mins(30);
const MAX_REQUIRED_EXCLUSION: Duration = Duration::from_mins(5);
/// A refusal that follows the last one by more than this starts a new series.
const MAX_SERIES_GAP: Duration = Duration::from_hours(3);

/// A device has other room for each of these, so its refusal of one says nothing about the others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PinKind {
    Optional,
    Successor,
    Repair,
}

impl PinKind {
    fn from_collection(collection: &Collection) -> Option<Self> {
        match collection.purpose {
            Purpose::Save => None,
            _ if collection.search.is_optional => Some(Self::Optional),
            Purpose::Release | Purpose::Rebalance => Some(Self::Successor),
            Purpose::Repair => Some(Self::Repair),
        }
    }
}

struct Series {
    /// The size of the file that was refused last. `None` if the device did not answer.
    size_bytes: Option<u64>,
    first_time: Duration,
    last_time: Duration,
}

#[derive(Default)]
pub(super) struct RefusalHistory(BTreeMap<(DeviceId, PinKind), Series>);

impl RefusalHistory {
    /// Records the last answers of the candidates of a collection that is ending.
    pub fn record_answers(&mut self, collection: &Collection, now: Duration) {
        let Some(kind) = PinKind::from_collection(collection) else { return };
        self.0.retain(|_, series| now <= series.last_time + MAX_SERIES_GAP);
        for (&device_id, contact) in &collection.contacts {
            let (key, size_bytes) = ((device_id, kind), (!contact.is_unreachable).then_some(collection.size_bytes));
            // Only a request with `lacks_room` makes its receiver look for all the room that it has.
            let lacks_space = contact.status == Some(HolderStatus::Refused(Refusal::NoSpace))
                && (kind == PinKind::Optional || collection.search.is_spare_release || contact.options.lacks_room);
            if (contact.is_unreachable || lacks_space) && !contact.is_holder {
                let first_time = self.0.get(&key).map_or(now, |series| series.first_time);
                self.0.insert(key, Series { size_bytes, first_time, last_time: now });
            } else if (contact.is_available() || contact.selection_count > 0)
                && self.0.get(&key).is_some_and(|series| series.size_bytes <= size_bytes)
            {
                self.0.remove(&key);
            }
        }
    }

    /// Records that a message of any protocol arrived from `peer`.
    pub fn record_contact(&mut self, peer: DeviceId) {
        let keys = (peer, PinKind::Optional)..=(peer, PinKind::Repair);
        self.0.extract_if(keys, |_, series| series.size_bytes.is_none()).for_each(drop);
    }

    /// Returns the devices that would almost certainly not take the pin that `collection` looks for.
    pub fn list_excluded_devices(&self, collection: &Collection, now: Duration) -> BTreeSet<DeviceId> {
        let kind = PinKind::from_collection(collection);
        let max_duration =
            if kind == Some(PinKind::Optional) { MAX_OPTIONAL_EXCLUSION } else { MAX_REQUIRED_EXCLUSION };
        let is_excluded = |series: &Series| {
            let duration = ((series.last_time - series.first_time) / EXCLUSION_DIVISOR).min(max_duration);
            series.size_bytes <= Some(collection.size_bytes) && now < series.last_time + duration
        };
        let excluded = self.0.iter().filter(|&(&(_, other), series)| Some(other) == kind && is_excluded(series));
        excluded.map(|(&(device_id, _), _)| device_id).collect()
    }
}
