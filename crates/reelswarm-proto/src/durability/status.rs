//! Results of durability queries.

use std::time::Duration;

use reelswarm_crypto::{DeviceId, Digest, FileId, SealedDigest, ShareKind};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShareState {
    Pending,
    Saved,
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShareStatus {
    pub state: ShareState,
    /// What a pending share lacks, or why it failed. `None` once it is saved.
    pub reason: Option<String>,
}

/// One announced copy of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyLocation {
    pub device_id: DeviceId,
    pub site: String,
    pub is_pinned: bool,
    pub is_seeded: bool,
    /// The copy is pinned, its holder is within its repair delay, and no earlier copy is on the same machine.
    pub is_counted: bool,
    /// For how long no device has heard from the holder. `None` if it seems to be running.
    pub outage_duration: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileDurability {
    pub file_id: FileId,
    pub name: String,
    pub size_bytes: u64,
    pub required_copy_count: usize,
    pub pinned_copy_count: usize,
    /// The whole group runs on one machine, so each device counts as a copy.
    pub is_single_machine: bool,
    /// The group has several sites, and the pins that count are all in one.
    pub is_single_site: bool,
    /// Sorted by site, then by device.
    pub copies: Vec<CopyLocation>,
}

/// What this device holds of one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LocalCopy {
    pub file_id: FileId,
    pub size_bytes: u64,
    /// The piece store has the committed ciphertext.
    pub is_complete: bool,
    /// A published output has every piece.
    pub has_output: bool,
    pub is_seeded: bool,
    pub is_pinned: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StorageStatus {
    pub quota_bytes: Option<u64>,
    pub used_bytes: u64,
    pub pinned_bytes: u64,
    /// The room for further pins, including what the cache occupies.
    pub available_bytes: u64,
    pub is_draining: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NeededCopies {
    /// Pins of live, restorable or recoverable files, and copies that are being sealed or are about to be pinned.
    /// A drain is complete when this is 0.
    pub copy_count: usize,
    /// Those of `copy_count` whose shares are voided.
    pub voided_count: usize,
}

/// The background work of one device that is running or waiting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    /// Files of which this device has a pin, and too few other devices confirm one.
    pub repair_file_count: usize,
    pub repair_bytes: u64,
    /// Pins that are to leave this device, and spare pins that it is to place.
    pub move_file_count: usize,
    pub move_bytes: u64,
}

/// A retracted file whose pinned copy is still in its grace period.
#[derive(Clone, Debug)]
pub struct RecoverableFile {
    pub file_id: FileId,
    pub name: String,
    pub size_bytes: u64,
    pub kind: ShareKind,
    pub manifest_root: Digest,
    pub sealed_digest: SealedDigest,
    pub remaining_grace_period: Duration,
}
