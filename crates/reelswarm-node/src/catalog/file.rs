//! The description of a file, as this device shows it to its user.

use reelswarm_crypto::FileId;
use reelswarm_crypto::ShareKind;
use reelswarm_log::{FileState, FileView, MemberId, ProjectId, VerifiedEntry};
use reelswarm_proto::replica::Replica;

use crate::replica::ReplicaHandle;

/// Other components read names and tags only through this module. Its functions take the [`Replica`], so that a caller
/// can combine them with other queries in one [`ReplicaHandle::read_replica`].
#[derive(Clone, Debug)]
pub(crate) struct CatalogFile {
    pub file_id: FileId,
    pub state: FileState,
    pub sharer: MemberId,
    /// Of a project file, the private name and tags if this device has the key. They must reach no other device.
    pub name: String,
    pub tags: Vec<String>,
    /// The placeholder that every device lists, if `name` is a private name.
    pub public_name: Option<String>,
    /// The project that the share names. [`find_project_name`](super::find_project_name) says whether that counts.
    pub project_id: Option<ProjectId>,
    pub size_bytes: u64,
    pub kind: ShareKind,
    /// The sharer's clock. It is a label, and orders nothing in the index.
    pub shared_at_unix_seconds: u64,
}

impl CatalogFile {
    /// Whether `name` is a placeholder, because this device lacks the key of the project file.
    pub fn is_unreadable(&self) -> bool {
        self.project_id.is_some() && self.public_name.is_none()
    }
}

/// Returns `None` if the entries of `file_id` have not arrived, or are compacted.
pub(crate) fn find_file(replica: &Replica, file_id: FileId) -> Option<CatalogFile> {
    let (state, entry) = replica.log().get_describing_entry(file_id)?;
    describe_entry(replica, state, entry, &[])
}

/// Describes an `Offer` or a `Share`, which the log may have dropped. A key may also come from `kept_entries`.
pub(crate) fn read_entry_file(
    replica: &Replica,
    entry: &VerifiedEntry,
    kept_entries: &[VerifiedEntry],
) -> Option<CatalogFile> {
    describe_entry(replica, replica.log().get_file_state(entry.file_id()?), entry, kept_entries)
}

fn describe_entry(
    replica: &Replica,
    state: FileState,
    entry: &VerifiedEntry,
    kept_entries: &[VerifiedEntry],
) -> Option<CatalogFile> {
    let FileView { file_id, name, tags, size_bytes, kind, shared_at_unix_seconds, .. } = entry.view_file()?;
    let (sharer, project_id) = (replica.log().get_member_id(entry.author())?, entry.read_project_id());
    let (name, tags, public_name) = match project_id.and_then(|_| replica.open_description(entry, kept_entries)) {
        Some(private) => (private.name, private.tags, Some(name.to_owned())),
        None => (name.to_owned(), tags.into_iter().map(str::to_owned).collect(), None),
    };
    Some(CatalogFile {
        file_id,
        state,
        sharer,
        name,
        tags,
        public_name,
        project_id,
        size_bytes,
        kind,
        shared_at_unix_seconds,
    })
}

pub(crate) fn find_file_name(replica: &Replica, file_id: FileId) -> Option<String> {
    find_file(replica, file_id).map(|file| file.name)
}

/// Returns the files whose state passes `is_included`. The scan runs on a snapshot, outside the replica's lock.
pub(crate) fn list_file_ids(replica: &ReplicaHandle, is_included: fn(FileState) -> bool) -> Vec<FileId> {
    replica.read_log(|log| log.snapshot_files()).iter_file_views(is_included).map(|file| file.view.file_id).collect()
}
