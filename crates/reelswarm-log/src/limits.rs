//! Limits on every size and count that the author of an entry controls.
//!
//! Those up to `MAX_SLOT_FILES` are part of the format: every node rejects an entry that exceeds one. The others are
//! local policy.

use std::time::Duration;

/// Size of a whole entry, envelope included. The largest entries of version 1, an `Admit` or a `Remove` with full
/// lists, stay below it.
pub const MAX_ENTRY_BYTES: usize = 256 * 1024;

/// Length of a file name. Four times the usual file system limit, which leaves room for replacement characters.
pub const MAX_FILE_NAME_BYTES: usize = 1024;

/// Length of a group name, member name, site or tag.
pub const MAX_LABEL_BYTES: usize = 128;

/// Tags of one file.
pub const MAX_TAGS: usize = 32;

/// Addresses of one device.
pub const MAX_ADDRESSES: usize = 16;

/// Length of an address: a 253-byte DNS name, a colon and a port.
pub const MAX_ADDRESS_BYTES: usize = 259;

/// Direct wraps in an `Admit`, `Offer`, `Share` or `Grant`. An author that needs more publishes a `Rekey` first.
pub const MAX_DIRECT_WRAPS: usize = 32;

/// Epoch wraps in an `Admit`, `Offer`, `Share` or `Grant`. An author that needs more publishes a `Rekey` first.
pub const MAX_EPOCH_WRAPS: usize = 8;

/// Direct wraps in one `Rekey`.
pub const MAX_REKEY_DIRECT_WRAPS: usize = 64;

/// Epoch wraps in one `Rekey`.
pub const MAX_REKEY_EPOCH_WRAPS: usize = 2048;

/// Epoch keys that an `Admit` passes to another device of the same member.
pub const MAX_INHERITED_EPOCHS: usize = 1024;

/// Directly wrapped file keys that an `Admit` passes to another device of the same member.
pub const MAX_INHERITED_FILES: usize = 512;

/// Surviving entries named by one `Remove`. A longer list is split over several entries, which the fold unites.
pub const MAX_SURVIVORS: usize = 4096;

/// Ranges in one `Retract`. Retracting one more file republishes at most this many, about 1.4 kB.
pub const MAX_RETRACT_RANGES: usize = 128;

/// Ranges in one `ConfirmRetractions` or `Revoke`. A longer list is split over several entries.
pub const MAX_CONFIRMED_RANGES: usize = 4096;

/// Members in one `Withhold`. A longer list is split over several entries.
pub const MAX_WITHHELD_MEMBERS: usize = 4096;

/// Devices, and likewise entries, named by one `Finalize`.
pub const MAX_FINALIZED_IDS: usize = 2048;

/// Networks in one `Site` entry.
pub const MAX_SITE_NETWORKS: usize = 256;

/// Members, and likewise cited entries, in one `Project` entry. A longer list is split over several entries.
pub const MAX_PROJECT_LIST_LENGTH: usize = 2048;

/// Every file has at least this many pinned copies, whatever its entry asks for.
pub const MIN_COPY_COUNT: u8 = 2;
/// Bounds the storage that one share can claim from the group.
pub const MAX_COPY_COUNT: u8 = 16;

/// Files in one `Holdings` slot, so that one `seed` command costs at most about 550 bytes.
pub const MAX_SLOT_FILES: usize = 32;

/// The least that an entry counts toward a byte limit, for the cost of its signature check and its index records.
pub const MIN_ENTRY_COST_BYTES: usize = 512;

/// Cost of the entries that wait for their author's admission. It exceeds the membership entries of 2,000 devices
/// and 1,000 replacements, which a joiner receives in any order. Reconciliation delivers evicted entries again.
pub const MAX_POSTPONED_BYTES: u64 = 16 << 20;

/// Cost of the retained entries of a member's current devices, beyond which no device takes more from that member.
pub const MEMBER_QUOTA_BYTES: u64 = 64 << 20;

/// The same for its removed devices. It has room for a removed flooder's entries, which have exceeded the quota.
pub const REMOVED_DEVICES_QUOTA_BYTES: u64 = 2 * MEMBER_QUOTA_BYTES;

/// A member that uses this much signs no further offer, grant or device admission: about 90,000 files with their
/// holdings. The rest of its quota is left for retractions, holdings and devices that sign concurrently.
pub const AUTHORING_QUOTA_BYTES: u64 = 48 << 20;

/// The additional cost of an admission by a regular device, which limits a member to about 750 devices.
pub const ADMISSION_COST_BYTES: u64 = 64 << 10;

/// The additional cost of retaining a retraction by the sharing device, with which the fold compares each of that
/// device's shares and retractions. A correct device retains one for every 128 ranges.
pub const OWN_RETRACTION_COST_BYTES: u64 = 4 << 10;

/// Digits in the shortest ID prefix. A shorter one could be a name, such as the date `250108`.
pub const MIN_ID_PREFIX_DIGITS: usize = 8;

const _: () = assert!(MAX_ENTRY_BYTES as u64 <= MAX_POSTPONED_BYTES && AUTHORING_QUOTA_BYTES < MEMBER_QUOTA_BYTES);

/// The grace period of a device without a `GracePeriod` entry.
pub const DEFAULT_GRACE_PERIOD: Duration = Duration::from_hours(7 * 24);
