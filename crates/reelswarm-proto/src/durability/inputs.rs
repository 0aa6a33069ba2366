//! The settings and the stored state from which a replica starts.

use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_log::{DEFAULT_GRACE_PERIOD, Log, MachineId};

use super::VolumeSpace;

/// Local storage policy. The site and the storage role come from the device's `DeviceInfo`.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Upper bound on the total size of stored copies. `None` leaves only the bound of the volume.
    pub quota_bytes: Option<u64>,
    /// How long a pinned copy outlives the retraction of its file.
    pub grace_period: Duration,
    /// How long a workstation may be unreachable before its pinned copies are replaced.
    pub absence_delay: Duration,
    /// The same for a device with the storage role. The lower of the two delays applies to it.
    pub storage_absence_delay: Duration,
    /// Devices with equal IDs count as one copy. `None` makes this device a machine of its own.
    pub machine_id: Option<MachineId>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            quota_bytes: None,
            grace_period: DEFAULT_GRACE_PERIOD,
            absence_delay: Duration::from_hours(72),
            storage_absence_delay: Duration::from_hours(1),
            machine_id: None,
        }
    }
}

/// The contents of the data directory at start.
pub struct StoredState {
    /// The log, loaded with every stored entry.
    pub log: Log,
    /// The local key-value table. Keys without the prefix `replica/` are ignored.
    pub local_records: Vec<(Vec<u8>, Vec<u8>)>,
    /// Every copy in the piece store.
    pub copies: Vec<StoredCopyInfo>,
    /// The file and the size of each published output that has a record.
    pub outputs: Vec<(FileId, u64)>,
    /// The offers of earlier processes that the driver goes on sealing. Each needs a `FinishShare` or a `FailShare`, and
    /// any other offer of this device is abandoned.
    pub resumed_ids: Vec<FileId>,
    /// The piece store's volume.
    pub volume: VolumeSpace,
}

#[derive(Clone, Copy, Debug)]
pub struct StoredCopyInfo {
    pub file_id: FileId,
    pub size_bytes: u64,
    pub is_committed: bool,
}
