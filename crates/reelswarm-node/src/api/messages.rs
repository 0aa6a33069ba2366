//! Requests and replies of the local API. The route table pairs them.
//!
//! A field named `file` is a file ID, a unique prefix of one, or a unique name.

use std::time::Duration;

use reelswarm_crypto::DeviceId;
pub use reelswarm_crypto::{Digest, FileId};
use reelswarm_log::MemberId;
use serde::{Deserialize, Serialize};

use crate::admission::{Invitee, UnusedInvitation};
use crate::audit::AuditRecord;
use crate::automation::RuleStatus;
pub use crate::catalog::FileOrder;
use crate::catalog::{FileSummary, MemberSummary, NamedDevice, SeederSummary, SharerCount, VersionSummary};
use crate::error::NodeError;
use crate::jobs::{Job, JobAction, JobId};
pub use crate::local_path::LocalPath;
use crate::name_pattern::NamePattern;
use crate::removal::EffectSummary;
use crate::sharing::UnsavedShare;
use crate::text::split_tags;
pub use crate::transfer::{Phase, RelayStatus, TransferProgress};

/// A duration, encoded as a non-negative number of seconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct Seconds(pub Duration);

/// 100 years, which keeps every computed deadline far from overflow.
const MAX_SECONDS: f64 = 100.0 * 365.0 * 86_400.0;

impl TryFrom<f64> for Seconds {
    type Error = String;

    fn try_from(seconds: f64) -> Result<Self, String> {
        if !(0.0..=MAX_SECONDS).contains(&seconds) {
            return Err(format!("a duration of {seconds} seconds is not between 0 seconds and 100 years"));
        }
        Ok(Self(Duration::from_secs_f64(seconds)))
    }
}

impl From<Seconds> for f64 {
    fn from(seconds: Seconds) -> Self {
        seconds.0.as_secs_f64()
    }
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GetStatus {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OpenWebPage {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListDirectory {
    /// Defaults to the home directory of the daemon's user.
    pub path: Option<LocalPath>,
}

/// Every filter that is present must match.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListFiles {
    /// Words that the name must all contain, ignoring case and Unicode normalization.
    pub search: Option<String>,
    /// A name, or the directories with which a name starts, ignoring case and Unicode normalization.
    pub prefix: Option<String>,
    pub sharer: Option<String>,
    pub tag: Option<String>,
    /// A name or an ID prefix.
    pub project: Option<String>,
    pub min_size_bytes: Option<u64>,
    pub max_size_bytes: Option<u64>,
    /// Inclusive bounds on the sharer's timestamp, in seconds since the Unix epoch.
    pub min_shared_at: Option<u64>,
    pub max_shared_at: Option<u64>,
    /// Whether this device seeds or pins the file.
    pub is_held: Option<bool>,
    #[serde(default)]
    pub order: FileOrder,
    #[serde(default)]
    pub offset: usize,
    pub limit: Option<usize>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListSeeders {
    pub file: String,
    #[serde(default)]
    pub should_probe: bool,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListVersions {
    pub file: String,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListTransfers {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GetProgress {
    pub file: String,
}

fn deserialize_tag_lists<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Vec<String>, D::Error> {
    Ok(Vec::<String>::deserialize(deserializer)?.iter().flat_map(|list| split_tags(list)).map(str::to_owned).collect())
}

/// Returns once the file ID exists.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShareFile {
    pub path: LocalPath,
    pub name: Option<String>,
    /// Each element is a tag, or a list of tags with commas.
    #[serde(default, deserialize_with = "deserialize_tag_lists")]
    pub tags: Vec<String>,
    pub copy_count: Option<u8>,
    /// Replaces each symbolic link that leaves the directory with its target.
    #[serde(default)]
    pub follow_links: bool,
    /// The file whose next version this share is.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replaces: Option<String>,
    /// As in `POST /v1/send`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub recipients: Vec<String>,
    /// Only the members of this project get the key, the name and the tags.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub project: Option<String>,
    /// States that the whole group is meant, which an admin can require.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub everyone: bool,
    /// Bounds the wait for the catch-up that precedes the share.
    pub timeout_seconds: Option<Seconds>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GetShareStatus {
    pub file: String,
    /// Delays the reply until the share is saved or failed, or until the timeout.
    #[serde(default)]
    pub should_wait: bool,
    pub timeout_seconds: Option<Seconds>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListShares {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DismissShare {
    pub file: String,
}

/// Selects files of this device's member: either `file` and `files`, or those that pass every filter.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OwnFileSelector {
    pub file: Option<String>,
    pub files: Vec<String>,
    pub tag: Option<String>,
    pub project: Option<String>,
    pub older_than_seconds: Option<Seconds>,
    /// Only returns the selection.
    pub is_dry_run: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RetractFiles(pub OwnFileSelector);

#[derive(Debug, Serialize, Deserialize)]
pub struct ReshareFiles(pub OwnFileSelector);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SelectedFiles {
    /// Present if the request named exactly one file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub file_id: Option<FileId>,
    pub file_ids: Vec<FileId>,
    /// In the order of `file_ids`.
    pub names: Vec<String>,
    /// Why files that pass the filters were left out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
    /// The files of other members that pass the filters. Only their sharers can select them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_files: Vec<SharerCount>,
}

/// Returns once the verified file is at `path`. Disconnecting cancels the fetch.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FetchFile {
    pub file: String,
    /// Selects the latest version of `file`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub latest: bool,
    /// If there are any, only the matching items of a directory are fetched.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub include: Vec<NamePattern>,
    pub path: LocalPath,
    /// Adds an ASC MHL generation after the output is published.
    #[serde(default)]
    pub should_write_mhl: bool,
    pub timeout_seconds: Option<Seconds>,
    /// The output is published only if the daemon can claim this [`PublicationTicket`](super::PublicationTicket).
    pub ticket_id: Option<u32>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListJobs {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CreateJob {
    pub file: String,
    /// Selects the latest version of `file`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub latest: bool,
    /// If there are any, only the matching items of a directory are fetched.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub include: Vec<NamePattern>,
    pub path: LocalPath,
    #[serde(default)]
    pub priority: i32,
    /// Adds an ASC MHL generation after the output is published.
    #[serde(default)]
    pub should_write_mhl: bool,
    /// Refuses an unconfirmed share although `file` is its full ID. For a client that took the ID from a list.
    #[serde(default)]
    pub requires_confirmation: bool,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UpdateJob {
    pub job_id: JobId,
    pub action: JobAction,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeedFile {
    pub file: String,
    pub timeout_seconds: Option<Seconds>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UnseedFile {
    pub file: String,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CollectGarbage {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScrubStore {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListAtRiskFiles {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetDraining {
    pub is_draining: bool,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GetDrainStatus {
    /// Delays the reply until no pinned copy is left, or until the timeout.
    #[serde(default)]
    pub should_wait: bool,
    pub timeout_seconds: Option<Seconds>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListRecoverable {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecoverFile {
    pub file: String,
    pub path: LocalPath,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListMembers {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CreateInvitation {
    pub invitee: Invitee,
    /// For a member: the machines that may enrol with the token.
    pub device_count: Option<u32>,
    pub lifetime_seconds: Option<Seconds>,
    /// The file of the root key, if the data directory does not have it.
    pub root_key_path: Option<LocalPath>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListInvitations {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RevokeInvitation {
    /// An ID, a unique prefix of one, or the invitee's name.
    pub invitation_id: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct InvitationList {
    pub invitations: Vec<UnusedInvitation>,
}

/// Removes `device` if it is present, and otherwise every device of `member`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RemoveMember {
    pub member: Option<String>,
    pub device: Option<String>,
    /// ID prefixes of devices that `device` has admitted, and that stay in the group.
    #[serde(default)]
    pub kept_devices: Vec<String>,
    /// Keeps every device that `device` has admitted.
    #[serde(default)]
    pub should_keep_admitted: bool,
    /// Removes a member even if its devices hold every copy of a file.
    #[serde(default)]
    pub is_forced: bool,
    /// Names or ID prefixes of the files whose share or retraction by the target is undone, although it is valid.
    #[serde(default)]
    pub undone_files: Vec<String>,
    /// Likewise for those that have arrived within this time.
    pub undo_since_seconds: Option<Seconds>,
    /// The file of the root key, if the data directory does not have it.
    pub root_key_path: Option<LocalPath>,
}

/// Asks what the removal would include, and changes nothing.
#[derive(Debug, Serialize, Deserialize)]
pub struct PreviewRemoval(pub RemoveMember);

/// Asks the other holders of the files that `devices` and the devices of `member` hold or have shared.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListUnansweredFiles {
    pub member: Option<MemberId>,
    #[serde(default)]
    pub devices: Vec<DeviceId>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListUnconfirmed {
    pub member: Option<String>,
    pub device: Option<String>,
    /// Adds the valid shares and retractions that have arrived within this time.
    pub since_seconds: Option<Seconds>,
    /// The reply does not count as a review, because the caller passes `effect_ids` to its decisions.
    #[serde(default)]
    pub is_preview: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct EffectList {
    pub effects: Vec<EffectSummary>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConfirmEntries {
    pub member: Option<String>,
    pub device: Option<String>,
    /// The effects that the admin has seen. The default is those that `ListUnconfirmed` has returned.
    pub effect_ids: Option<Vec<Digest>>,
    /// ID prefixes of the devices whose admissions are confirmed too.
    #[serde(default)]
    pub admitted: Vec<String>,
    pub root_key_path: Option<LocalPath>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RejectEntries {
    pub member: Option<String>,
    pub device: Option<String>,
    /// Names or ID prefixes of the suspended members and devices that stay removed.
    #[serde(default)]
    pub kept: Vec<String>,
    /// The effects that the admin has seen. The default is those that `ListUnconfirmed` has returned.
    pub effect_ids: Option<Vec<Digest>>,
    /// Names or ID prefixes of the files whose share or retraction by the target is undone, although it is valid.
    #[serde(default)]
    pub undone_files: Vec<String>,
    /// Likewise for those that have arrived within this time.
    pub undo_since_seconds: Option<Seconds>,
    pub root_key_path: Option<LocalPath>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListVoidedFiles {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestoreFile {
    pub file: String,
    /// The file of the root key, if the data directory does not have it.
    pub root_key_path: Option<LocalPath>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListAuditRecords {
    /// The `next_cursor` of the previous page.
    #[serde(default)]
    pub cursor: u64,
    #[serde(default)]
    pub min_recorded_at: u64,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GetMetrics {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GetConfigChanges {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListEvents {
    /// Selects the events after this ID. Defaults to the latest event.
    pub since: Option<u64>,
    /// Delays the reply until there is such an event, or until the timeout.
    #[serde(default)]
    pub should_wait: bool,
    pub timeout_seconds: Option<Seconds>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GetDiagnosis {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListSubscriptions {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RemoveSubscription {
    pub rule_id: String,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListWatches {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RemoveWatch {
    pub rule_id: String,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ResumeWatch {
    pub rule_id: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ErrorReply {
    pub error: NodeError,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct EmptyReply {}

#[derive(Debug, Serialize, Deserialize)]
pub struct ShareList {
    pub shares: Vec<UnsavedShare>,
}

/// The reply to a command that changes what other devices list or permit.
#[derive(Debug, Serialize, Deserialize)]
pub struct Change<T> {
    #[serde(flatten)]
    pub result: T,
    /// Another device has stored the change, or the group has no other device.
    pub is_propagated: bool,
    /// For an undone change, the current devices on which it stays in force until they are upgraded.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unreached_devices: Vec<NamedDevice>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FileReference {
    pub file_id: FileId,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct WebPageAddress {
    /// Contains the access token.
    pub url: String,
    /// An HTML file with mode 0600 that redirects to `url`.
    pub launch_path: LocalPath,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct DirectoryListing {
    pub path: LocalPath,
    /// Directories first, then by name.
    pub entries: Vec<DirectoryEntry>,
    /// Exceeds the length of `entries` if the listing is truncated.
    pub entry_count: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct DirectoryEntry {
    pub name: String,
    pub is_directory: bool,
    /// Absent for a directory.
    pub size_bytes: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FilePage {
    pub files: Vec<FileSummary>,
    /// The number of matches before `offset` and `limit` apply.
    pub match_count: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FileList<T> {
    pub files: Vec<T>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SeederList {
    pub seeders: Vec<SeederSummary>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct VersionList {
    /// Oldest first.
    pub versions: Vec<VersionSummary>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct MemberList {
    pub members: Vec<MemberSummary>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct JobList {
    pub jobs: Vec<Job>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RuleList<R> {
    pub rules: Vec<RuleStatus<R>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AuditPage {
    pub records: Vec<AuditRecord>,
    /// Absent on the last page.
    pub next_cursor: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Metrics {
    /// The Prometheus text format.
    pub text: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Diagnosis {
    pub checks: Vec<Check>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Check {
    pub subject: String,
    pub severity: Severity,
    /// The finding and, unless it is `Ok`, the corrective action.
    pub message: String,
}

impl Check {
    pub fn new(subject: &str, severity: Severity, message: impl Into<String>) -> Self {
        Self { subject: subject.to_owned(), severity, message: message.into() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    Ok,
    Warning,
    Error,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GarbageReport {
    pub freed_bytes: u64,
    /// The cached copies that stay because no holder of a pin answers.
    #[serde(default)]
    pub unconfirmed_copy_count: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FetchedFile {
    pub file_id: FileId,
    pub path: LocalPath,
    pub size_bytes: u64,
    pub digest: Digest,
    /// The ASC MHL manifest, if the request asked for one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mhl_path: Option<LocalPath>,
    /// The metadata that the output lacks, and the existence of a newer version.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TransferList {
    pub transfers: Vec<TransferSummary>,
    pub relay: RelayStatus,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FileProgress {
    pub file_id: FileId,
    /// Absent while this device is not transferring the file.
    pub transfer: Option<TransferProgress>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TransferSummary {
    /// Absent if the file is not in the index.
    pub name: Option<String>,
    #[serde(flatten)]
    pub progress: TransferProgress,
}
