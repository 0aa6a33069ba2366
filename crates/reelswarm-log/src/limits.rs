//! Limits on every size and count that the author of an entry controls.
//!
//! Except for the `MAX_POSTPONED_*` pair they are part of the format: every node rejects an entry that exceeds one.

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

/// Direct wraps in one `Rekey`. A larger group is split into subgroups of this size, with one `Rekey` each.
pub const MAX_REKEY_DIRECT_WRAPS: usize = 64;

/// Epoch wraps in one `Rekey`, which bounds the number of subgroups.
pub const MAX_REKEY_EPOCH_WRAPS: usize = 2048;

/// Epoch keys that an `Admit` passes to another device of the same member.
pub const MAX_INHERITED_EPOCHS: usize = 1024;

/// Directly wrapped file keys that an `Admit` passes to another device of the same member.
pub const MAX_INHERITED_FILES: usize = 512;

/// Surviving entries named by one `Remove`. A longer list is split over several entries, which the fold unites.
pub const MAX_SURVIVORS: usize = 4096;

/// Ranges in one `Retract`. Retracting one more file republishes at most this many, about 1.4 kB.
pub const MAX_RETRACT_RANGES: usize = 128;

/// Files in one `Holdings` slot, so that one `seed` command costs at most about 550 bytes.
pub const MAX_SLOT_FILES: usize = 32;

/// Total size of the entries that wait for their author's admission. The oldest are discarded first; reconciliation
/// delivers them again.
pub const MAX_POSTPONED_BYTES: usize = 4 * 1024 * 1024;

/// Number of entries that wait for their author's admission.
pub const MAX_POSTPONED_ENTRIES: usize = 16 * 1024;

const _: () = assert!(MAX_ENTRY_BYTES <= MAX_POSTPONED_BYTES);
