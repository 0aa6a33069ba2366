//! Wire messages of the durability protocol.

use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId, Signature, SigningKey, verify_signature};
use reelswarm_log::GroupId;
use serde::{Deserialize, Serialize};

use super::records::encode_value;
use crate::swarm::{RateLevel, ZoneId};
use crate::version::Appended;

const RECEIPT_CONTEXT: &str = "reelswarm v1 receipt";

/// Random bytes that bind replies to one round of one requester. Never persisted by the requester.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Nonce(pub [u8; 16]);

/// Random for each new pin, so two receipts of one device with equal IDs prove that it kept the pin in between.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PinId(pub [u8; 8]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DurabilityMessage {
    /// Replaces the sender's earlier request for `file_id`. It is answered at once, and again when the answer changes.
    Request {
        file_id: FileId,
        nonce: Nonce,
        size_bytes: u64,
        operation: Operation,
        #[serde(skip_serializing_if = "Appended::is_absent")]
        options: Appended<RequestOptions>,
    },
    Reply {
        file_id: FileId,
        nonce: Nonce,
        status: HolderStatus,
        receipt: Option<Receipt>,
        #[serde(skip_serializing_if = "Appended::is_absent")]
        report: Appended<DeviceReport>,
    },
    /// Withdraws the sender's request. It never releases a pin.
    Cancel {
        file_id: FileId,
    },
    Ping,
    Pong,
    /// `request_time_ms` has a meaning only for the sender, and returns in the `Report`.
    ReportRequest {
        request_time_ms: u64,
    },
    Report {
        request_time_ms: u64,
        /// The sender's wall clock.
        unix_time_ms: Option<u64>,
        /// Sorted by device.
        silences: Vec<Silence>,
        /// For how long no device has heard each device declare that it is normally on. Sorted by device.
        #[serde(skip_serializing_if = "Appended::is_absent")]
        declarations: Appended<Vec<Silence>>,
    },
    /// From one storage device to another.
    Usage {
        usage: StoreUsage,
        needs_answer: bool,
    },
}

/// The first bytes of a device ID. A report of 2,000 devices has about 24 kB.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DevicePrefix([u8; 8]);

impl DevicePrefix {
    pub fn new(device_id: DeviceId) -> Self {
        Self(*device_id.as_bytes().first_chunk().expect("a device ID has 32 bytes"))
    }
}

/// For how long no device has heard from `device`, as far as the sender knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Silence {
    pub device: DevicePrefix,
    pub duration_ms: u64,
}

impl Silence {
    pub(super) fn new(device: DevicePrefix, start_time: Duration, now: Duration) -> Self {
        Self { device, duration_ms: now.saturating_sub(start_time).as_millis().try_into().unwrap_or(u64::MAX) }
    }

    pub(super) fn get_start_time(self, now: Duration) -> Duration {
        now.saturating_sub(Duration::from_millis(self.duration_ms))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Asks for the status and a receipt, and changes nothing.
    Query,
    /// Asks the receiver to fetch and pin the file.
    Store,
    /// Like `Store`, but the new pin succeeds the sender's pin.
    Takeover,
    /// Like `Query`, but the sender may release its pin on the answer.
    Reread,
}

impl Operation {
    pub(super) fn requests_pin(self) -> bool {
        matches!(self, Self::Store | Self::Takeover)
    }
}

/// The default applies to a request without options.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestOptions {
    /// What the receipt for a pin needs in answer to a `Query`.
    pub verification_level: VerificationLevel,
    /// The sender repairs the file and has found no other room, so the receiver may use half of its reserve.
    pub may_use_reserve: bool,
    /// The file has its required pins, so the transfer can wait for spare capacity.
    pub is_rebalance: bool,
    /// No user waits for the pin, so its announcement may wait.
    pub is_background: bool,
    /// The file needs the pin and has found no room, so the receiver should give up spare pins of other files.
    pub lacks_room: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum VerificationLevel {
    /// Every piece was checked in the last minutes.
    #[default]
    Recent,
    /// Like `ReadFromDrive`, but the hashes with which an earlier release wrote the copy suffice.
    Recorded,
    /// Every piece was read from the drive at some time, and the copy's file has not changed since.
    ReadFromDrive,
}

/// Guides placement. Unlike a [`Receipt`], it never counts toward durability.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HolderStatus {
    /// The sender would accept a `Store`.
    Available {
        free_bytes: u64,
        has_copy: bool,
        fetch_count: u32,
    },
    /// The sender will pin the file when its fetch ends.
    Fetching {
        completed_bytes: u64,
    },
    /// The sender is rereading its copy, or has queued the reread, before it issues a receipt for it.
    Verifying,
    Pinned,
    Refused(Refusal),
    /// The sender has the complete copy, and would accept a `Store`.
    Cached,
}

/// What a transfer of one file to the sender would cost. Like [`HolderStatus`], it only guides placement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceReport {
    pub link: LinkReport,
    pub usage: StoreUsage,
    /// The sender has the ciphertext or an output.
    pub has_every_piece: bool,
    /// It has read its copy so recently that it would answer the `Reread` of a rebalancing without another read.
    pub has_recent_read: bool,
    /// It is replacing lost pins, so moves should leave its link alone.
    pub is_repairing: bool,
    /// The other files that it fetches for its user. Their pieces take precedence over those of a replica.
    pub user_fetch_count: u32,
    /// The other files that it seals, or fetches for a pin that the file needs.
    pub urgent_transfer_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkReport {
    pub zone: ZoneId,
    /// The rate that the swarm has learned. The lowest level means that it has learned none.
    pub rate: RateLevel,
    /// The configured limits. The highest level means that there is none.
    pub lan_limit: RateLevel,
    pub wan_limit: RateLevel,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreUsage {
    /// Includes the replicas that are being fetched.
    pub pinned_bytes: u64,
    /// The total size of the pins that the device accepts.
    pub capacity_bytes: u64,
}

impl StoreUsage {
    pub(super) fn get_utilization(self) -> f64 {
        self.pinned_bytes as f64 / self.capacity_bytes.max(1) as f64
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Refusal {
    Syncing,
    Cloned,
    WriteFailure,
    NoSpace,
    Busy,
    Releasing,
    FetchFailure,
}

impl Refusal {
    pub(super) fn describe_cause(self) -> &'static str {
        match self {
            Self::Syncing => "still syncing",
            Self::Cloned => "running a cloned data directory",
            Self::WriteFailure => "unable to write to disk",
            Self::NoSpace => "without enough space",
            Self::Busy => "busy with other copies",
            Self::Releasing => "draining or releasing the file",
            Self::FetchFailure => "unable to fetch the file",
        }
    }
}

/// What a receipt states beyond its base meaning: the `Share` entry and its dependencies are on the issuer's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    /// The issuer unwrapped the file key and checked its commitment.
    pub has_key: bool,
    /// The issuer has the complete, recently verified ciphertext under this pin, and is not releasing it.
    pub pin_id: Option<PinId>,
    /// The issuer went from unpinned to pinned for exactly this requester and nonce.
    pub is_takeover: bool,
}

/// The values that a receipt's signature covers besides its claim.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ReceiptScope {
    pub group_id: GroupId,
    pub requester: DeviceId,
    pub file_id: FileId,
    pub nonce: Nonce,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub claim: Claim,
    pub signature: Signature,
}

impl Receipt {
    pub fn sign(signing_key: &SigningKey, scope: ReceiptScope, claim: Claim) -> Self {
        Self { claim, signature: signing_key.sign(RECEIPT_CONTEXT, &encode_value(&(scope, claim))) }
    }

    /// Returns the claim if `issuer` signed it for `scope`.
    pub fn verify_claim(&self, issuer: DeviceId, scope: ReceiptScope) -> Option<Claim> {
        let message = encode_value(&(scope, self.claim));
        verify_signature(issuer, RECEIPT_CONTEXT, &message, &self.signature).is_ok().then_some(self.claim)
    }
}
