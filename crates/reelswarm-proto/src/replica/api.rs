//! Inputs and outputs of [`Replica`](super::Replica).

use std::collections::BTreeSet;
use std::sync::Arc;

use reelswarm_crypto::{AgreementKey, DeviceId, Digest, FileId, FileKey, SealedDigest, SigningKey};
use reelswarm_log::{
    Audience, DeviceInfo, EntryId, FileChange, FileDescription, Invite, JoinRequest, LogChange, MemberId, Recipient,
    RemovalTarget, Role, TokenId, UnconfirmedEffect, VerifiedEntry,
};

use super::{
    LinkReport, OutputState, ReplicaError, RetainedFile, SpaceLease, SpacePurpose, VerificationJob, VerifiedBatch,
    VolumeSpace,
};

/// The secret keys of this device.
#[derive(Clone)]
pub struct Identity {
    pub signing_key: Arc<SigningKey>,
    pub agreement_key: Arc<AgreementKey>,
}

/// Chosen by the driver to match [`Action::CompleteCommand`] to its command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CommandId(pub u64);

/// A request of the local user. Except for the reservations and `CollectGarbage`, which must work on a full disk, it
/// succeeds only after its effects are durable. If it fails, it has no effect; only `SetDeviceInfo` is retried.
pub enum Command {
    /// Publishes an offer. Output: [`CommandOutput::ShareBegun`].
    BeginShare {
        description: FileDescription,
        /// The file whose next version this share is.
        replaced_id: Option<FileId>,
        /// `None` if the user has named none. A new version inherits it.
        audience: Option<Audience>,
        /// The file is sent to these in the same write.
        recipients: Vec<Recipient>,
    },
    /// As `BeginShare`, for the content of a file whose sharer has left.
    BeginAdoption(FileId),
    /// Publishes that these adoptions by this device are saved. It skips those that are not.
    ReportAdoptions(Vec<FileId>),
    /// Publishes the share and pins the local copy, which must be committed.
    FinishShare {
        file_id: FileId,
        manifest_root: Digest,
        sealed_digest: SealedDigest,
        /// The encoded metadata of a single file, or empty.
        record: Vec<u8>,
    },
    /// Withdraws an offer whose sealing failed.
    FailShare {
        file_id: FileId,
        reason: String,
    },
    Retract(FileId),
    /// Retracts all the files in one write, or none.
    RetractAll(Vec<FileId>),
    Reshare(FileId),
    /// Reshares as many of the first files as suit one write, and returns [`CommandOutput::ResharedCount`].
    ReshareBatch {
        file_ids: Vec<FileId>,
        /// The members that the user has reviewed. The command fails if the files' common audience has any other.
        reviewed_ids: Option<BTreeSet<MemberId>>,
    },
    /// Names recipients of a file, and gives them no key.
    Send {
        file_id: FileId,
        recipients: Vec<Recipient>,
        sent_at_unix_seconds: u64,
    },
    /// Announces the copy, after fetching it with [`Action::FetchCopy`] if necessary. Succeeds once the intent is on
    /// disk; [`LocalCopy::is_complete`](super::LocalCopy) reports the end of the fetch.
    Seed(FileId),
    Unseed(FileId),
    /// Announces a token for a new member. `root_key` is required to invite an admin.
    Invite {
        invite: Invite,
        role: Role,
        root_key: Option<Arc<SigningKey>>,
    },
    /// Succeeds for a device that is current already. `root_key` is required to admit an admin.
    Admit {
        request: JoinRequest,
        token_id: Option<TokenId>,
        root_key: Option<Arc<SigningKey>>,
    },
    /// `root_key` is required to remove an admin.
    Remove {
        targets: Vec<RemovalTarget>,
        /// The retractions whose grace period has ended. `root_key` finalizes only these.
        expired_retractions: BTreeSet<FileChange>,
        root_key: Option<Arc<SigningKey>>,
    },
    /// Like `Remove`, but the removals omit the `undone` changes, and the targets are rejected too.
    RemoveAndReject {
        targets: Vec<RemovalTarget>,
        undone: Vec<FileChange>,
        root_key: Option<Arc<SigningKey>>,
    },
    /// Makes exactly `effects` permanent.
    Confirm {
        effects: Vec<UnconfirmedEffect>,
        root_key: Option<Arc<SigningKey>>,
    },
    /// Voids the unconfirmed entries of the removed `target` and its `undone` changes. Of its suspensions, it ends those in
    /// `effects`, but keeps `kept_targets` removed.
    Reject {
        target: RemovalTarget,
        effects: Vec<UnconfirmedEffect>,
        kept_targets: Vec<RemovalTarget>,
        undone: Vec<FileChange>,
        root_key: Option<Arc<SigningKey>>,
    },
    /// Voids `changes` of removed devices, and nothing else.
    Undo {
        changes: Vec<FileChange>,
        root_key: Option<Arc<SigningKey>>,
    },
    /// Makes a voided share live again.
    RestoreShare {
        file_id: FileId,
        root_key: Option<Arc<SigningKey>>,
    },
    /// Hides files of a removed member in one write, or none. Their copies are freed after the grace period.
    Discard {
        member_id: MemberId,
        file_ids: Vec<FileId>,
        root_key: Option<Arc<SigningKey>>,
    },
    ChangeSite(reelswarm_log::SiteChange),
    ChangeProjects(reelswarm_log::ProjectCommand),
    /// Publishes that this device has removed that generation of a watch.
    RemoveWatch {
        rule_id: String,
        generation: u32,
    },
    /// Sets the site, addresses and storage role. Send it at every start; it publishes only a difference.
    SetDeviceInfo(DeviceInfo),
    /// Makes room for a copy or an output by evicting cached copies. Output: [`CommandOutput::SpaceReserved`].
    ReserveSpace {
        file_id: FileId,
        size_bytes: u64,
        purpose: SpacePurpose,
    },
    /// Output: [`CommandOutput::FreedBytes`].
    CollectGarbage,
    /// While draining, the device hands over every pin and accepts none. The setting survives restarts.
    SetDraining(bool),
    /// Pins the leased, committed and intact copy of a retracted file. If the write fails, the pin may stay.
    PinRetainedFile(RetainedFile),
    /// Completes a [`RetainedPinTask`](super::RetainedPinTask), for which `holders` have confirmed their pins.
    RecordRetainingHolders {
        file_id: FileId,
        holders: Vec<DeviceId>,
        should_release: bool,
    },
}

#[derive(Debug)]
pub enum CommandOutput {
    Done,
    ShareBegun { file_id: FileId, file_key: FileKey },
    FreedBytes(u64),
    ResharedCount(usize),
    SpaceReserved(SpaceLease),
}

/// An observation of the driver.
#[derive(Clone, Debug)]
pub enum Event {
    Connected(DeviceId),
    /// The link closed or the dial failed.
    Disconnected(DeviceId),
    Message {
        peer: DeviceId,
        bytes: Vec<u8>,
    },
    /// Encoded entries that arrived outside gossip, such as an admission chain. They are verified here.
    EntriesReceived(Vec<Vec<u8>>),
    /// The result of an [`Action::VerifyEntries`].
    EntriesVerified(VerifiedBatch),
    /// The outstanding [`Action::Persist`] is durable.
    WriteCompleted,
    /// The outstanding [`Action::Persist`] failed. The replica retries with a later batch.
    WriteFailed {
        reason: String,
        is_out_of_space: bool,
    },
    /// Verified bytes of an [`Action::FetchCopy`]. Report about once a second: requesters replace a stalled replica.
    CopyProgress {
        file_id: FileId,
        completed_bytes: u64,
    },
    /// The copy matches the share's manifest root and is synced.
    CopyCompleted {
        file_id: FileId,
        should_seed: bool,
    },
    /// A fetch has published its output and recorded it. Report it before the lease is released.
    OutputPublished(FileId),
    /// The result of an inspection of a published output. Report a change within a minute.
    OutputChecked(FileId, OutputState),
    /// An [`Action::FetchCopy`] ended with an error.
    FetchFailed {
        file_id: FileId,
        is_out_of_space: bool,
    },
    /// A piece of a complete copy is corrupt or missing. Also the negative answer to [`Action::VerifyCopy`].
    CopyDamaged(FileId),
    /// The positive answer to [`Action::VerifyCopy`].
    CopyVerified(FileId),
    /// The positive answer to [`Action::CheckCopyPresence`].
    CopyPresent(FileId),
    /// The answer to [`Action::CheckCopyPresence`] for a committed copy whose file has changed since it was verified.
    CopyModified(FileId),
    /// The piece store's volume. Report it every few seconds and before [`Command::ReserveSpace`].
    VolumeMeasured(VolumeSpace),
    /// The copies that peers are downloading. Report them with each [`Event::VolumeMeasured`].
    CopiesServed(BTreeSet<FileId>),
    /// The cached copies of files whose pinned holders are all silent. `CollectGarbage` keeps them, and eviction takes
    /// them late.
    CopiesUnconfirmed(BTreeSet<FileId>),
    /// What the swarm has learned about this device's link, and its rate limits. Report a change within seconds.
    LinkChanged(LinkReport),
}

/// An obligation of the driver. Actions on one copy must take effect in order.
#[derive(Debug)]
pub enum Action {
    Send {
        peer: DeviceId,
        bytes: Vec<u8>,
    },
    /// Close the links to a device that was removed, timed out or violated the protocol.
    Disconnect(DeviceId),
    /// Run the job off the event loop, and report [`Event::EntriesVerified`]. The outstanding bytes are bounded.
    VerifyEntries(VerificationJob),
    /// Write atomically and durably, then report [`Event::WriteCompleted`] or [`Event::WriteFailed`]. At most one
    /// batch is outstanding, which yields group commit.
    Persist(WriteBatch),
    CompleteCommand {
        command_id: CommandId,
        result: Result<CommandOutput, ReplicaError>,
    },
    /// Fetch or repair the ciphertext, then report [`Event::CopyCompleted`] or [`Event::FetchFailed`].
    FetchCopy(FileId),
    /// Stop an [`Action::FetchCopy`] without reporting a result.
    CancelFetch(FileId),
    DeleteCopy(FileId),
    /// Delete the record of the published output. The output belongs to the user.
    ForgetOutput(FileId),
    /// Read and check every piece, then report [`Event::CopyVerified`] or [`Event::CopyDamaged`].
    VerifyCopy(FileId),
    /// Check that the store has the committed copy, without reading its pieces. Then report [`Event::CopyPresent`],
    /// [`Event::CopyModified`] or [`Event::CopyDamaged`].
    CheckCopyPresence(FileId),
    /// Query results may have changed: wake the callers that wait on them.
    NotifyChange {
        /// The insertions since the last notification, except those of only `Holdings` and `DeviceInfo` entries.
        log_changes: Vec<LogChange>,
    },
}

/// One transaction. No entry ID or key occurs twice in it.
#[derive(Clone, Debug, Default)]
pub struct WriteBatch {
    pub inserted_entries: Vec<VerifiedEntry>,
    pub deleted_entries: Vec<EntryId>,
    /// `None` deletes the key.
    pub local_records: Vec<(Vec<u8>, Option<Vec<u8>>)>,
}
