//! The description of a file, as this device shows it to its user.

use reelswarm_crypto::FileId;
use reelswarm_crypto::ShareKind;
use reelswarm_log::{File, FileDescription, FileState, MemberId, VerifiedEntry};
use reelswarm_proto::replica::Replica;

use crate::replica::ReplicaHandle;

/// Other components read names and tags only through this module. Its functions take the [`Replica`], so that a caller
/// can combine them with other queries in one [`ReplicaHandle::read_replica`].
#[derive(Clone, Debug)]
pub(crate) struct CatalogFile {
    pub file_id: FileId,
    pub state: FileState,
    pub sharer: MemberId,
    pub name: String,
    pub tags: Vec<String>,
    pub size_bytes: u64,
    pub kind: ShareKind,
    /// The sharer's clock. It is a label, and orders nothing in the index.
    pub shared_at_unix_seconds: u64,
}

/// Returns `None` if the entries of `file_id` have not arrived, or are compacted.
pub(crate) fn find_file(replica: &Replica, file_id: FileId) -> Option<CatalogFile> {
    let File { state, sharer, description, .. } = replica.log().get_file(file_id)?;
    let FileDescription { name, tags, size_bytes, kind, shared_at_unix_seconds, .. } = description;
    Some(CatalogFile { file_id, state, sharer, name, tags, size_bytes, kind, shared_at_unix_seconds })
}

pub(crate) fn find_file_name(replica: &Replica, file_id: FileId) -> Option<String> {
    find_file(replica, file_id).map(|file| file.name)
}

/// Returns the name in an `Offer` or a `Share`, which the log may have dropped.
pub(crate) fn read_entry_name(entry: &VerifiedEntry) -> Option<String> {
    entry.describe_file().map(|(description, _)| description.name)
}

/// Returns the files whose state passes `is_included`. The scan runs on a snapshot, outside the replica's lock.
pub(crate) fn list_file_ids(replica: &ReplicaHandle, is_included: fn(FileState) -> bool) -> Vec<FileId> {
    replica.read_log(|log| log.snapshot_files()).iter_file_views(is_included).map(|file| file.view.file_id).collect()
}
