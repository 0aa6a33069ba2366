//! Keeps the entry sets of a group's devices equal: gossip for latency, reconciliation for correctness.
//!
//! The [`Synchronizer`] treats entries as opaque bytes with an ID. Its owner holds the log, and has to:
//!
//! 1. mirror the log with [`Synchronizer::insert_entry`] and [`Synchronizer::remove_entry`], and the current devices
//!    with [`Synchronizer::set_device`] and [`Synchronizer::remove_device`];
//! 2. call [`Synchronizer::poll_actions`] after every input, and at least every [`Synchronizer::get_poll_interval`];
//! 3. answer each [`SyncAction::Verify`], in any order: insert the valid entries into the log, with
//!    [`Synchronizer::accept_charge`] as the filter, and then call [`Synchronizer::finish_batch`].
//!
//! `docs/formats/sync.md` specifies the messages, timers and limits.

mod draws;
mod gossip;
mod index;
mod intake;
pub mod link_model;
mod message;
mod neighbours;
mod peers;
mod precedence;
mod propagation;
mod pulls;
mod quorum;
mod reconciler;
mod session;
mod submission;
mod successors;
mod superseded;
mod synchronizer;
#[cfg(test)]
mod tests;
mod verification;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{EntryId, EntryKind, Log, VerifiedEntry};

pub use message::{EncodedEntry, PushedEntry, ShortId, SyncMessage};
pub use peers::{Presence, SiteId};
pub use quorum::IndexOrigin;
pub(crate) use synchronizer::Readiness;
pub use synchronizer::{CATCH_UP_TIMEOUT, Synchronizer};

/// Read access to the entries that were passed to [`Synchronizer::insert_entry`].
pub trait EntryReader {
    /// Returns the signed encoding of `entry_id`, or `None` if the entry is not stored.
    fn read_entry(&self, entry_id: EntryId) -> Option<Vec<u8>>;
}

impl EntryReader for Log {
    fn read_entry(&self, entry_id: EntryId) -> Option<Vec<u8>> {
        self.get_entry(entry_id).map(|entry| entry.as_bytes().to_vec())
    }
}

/// Selects how an entry is propagated. It must be a function of the entry alone, the same in every software version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryClass {
    /// Reconciled before all other entries, because those depend on them.
    Membership,
    /// Flooded inside a site without a preceding announcement: `Offer`, `Abandon`, `Share`, `Grant` and `Retract`.
    Urgent,
    /// Announced by ID and sent on request: `Holdings`, and entries of an unknown version.
    Background,
}

/// The properties of a verified entry that synchronization depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntrySummary {
    pub entry_id: EntryId,
    pub author: DeviceId,
    pub class: EntryClass,
    pub size_bytes: usize,
}

impl From<&VerifiedEntry> for EntrySummary {
    fn from(entry: &VerifiedEntry) -> Self {
        let class = EntryClass::from(entry.kind());
        Self { entry_id: entry.id(), author: entry.author(), class, size_bytes: entry.as_bytes().len() }
    }
}

impl From<EntryKind> for EntryClass {
    /// No new kind may be `Membership`: earlier releases reconcile it as `Unknown`, in the other partition.
    fn from(kind: EntryKind) -> Self {
        match kind {
            EntryKind::Genesis
            | EntryKind::Admit
            | EntryKind::Remove
            | EntryKind::Rekey
            | EntryKind::Invite
            | EntryKind::DeviceInfo
            | EntryKind::Machine
            | EntryKind::ConfirmRetractions
            | EntryKind::Reject
            | EntryKind::Finalize => EntryClass::Membership,
            EntryKind::Offer
            | EntryKind::Abandon
            | EntryKind::Share
            | EntryKind::Grant
            | EntryKind::Retract
            | EntryKind::Preserve
            | EntryKind::PersistentRetract
            | EntryKind::Revoke
            | EntryKind::RevokeRetractions
            | EntryKind::Loss
            | EntryKind::Unwatch
            | EntryKind::Site
            | EntryKind::DeviceName
            | EntryKind::Project
            | EntryKind::Withhold => EntryClass::Urgent,
            EntryKind::Holdings | EntryKind::GracePeriod | EntryKind::Unknown => EntryClass::Background,
        }
    }
}

/// Where an inserted entry came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryOrigin {
    /// Loaded at start. It is not gossiped.
    Disk,
    /// Authored by this device. It is sent to every site.
    Local,
    /// Received outside of synchronization, for example with a receipt request. It is forwarded to the neighbours.
    External,
    /// Inserted while the result of this [`SyncAction::Verify`] was applied.
    Batch(BatchId),
}

/// Identifies one [`SyncAction::Verify`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchId(u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SyncAction {
    /// Sends `message` with best effort, dialing `peer` if necessary.
    Send { peer: DeviceId, message: SyncMessage },
    /// Closes the link to `peer`, which timed out or violated the protocol. The next `Send` dials again.
    Disconnect { peer: DeviceId },
    /// Decodes `entries` and checks their signatures, off the event loop. Batches may run in parallel.
    Verify { batch_id: BatchId, entries: Vec<Vec<u8>> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SyncState {
    /// This device has not reconciled with a peer since it started, woke up or was isolated.
    Syncing,
    Ready,
    /// The group has other devices and none answers.
    Isolated,
}

/// The actions that the next [`Synchronizer::poll_actions`] returns.
#[derive(Default)]
struct Outbox(Vec<SyncAction>);

impl Outbox {
    fn send_message(&mut self, peer: DeviceId, message: SyncMessage) {
        self.0.push(SyncAction::Send { peer, message });
    }

    fn disconnect_peer(&mut self, peer: DeviceId) {
        self.0.push(SyncAction::Disconnect { peer });
    }
}
