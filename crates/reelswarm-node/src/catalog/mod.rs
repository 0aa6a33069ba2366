//! The group's files and members, as users name and list them.
//!
//! Only this module reads the name and the tags of a file from the log. `clippy.toml` enforces that.

#![expect(clippy::disallowed_methods)]

mod device_names;
mod error_text;
mod file;
mod file_versions;
mod files;
mod listing;
mod member_names;
mod membership;
mod selector;
mod sharer_counts;
mod views;

pub use self::device_names::{NamedDevice, name_devices};
pub(crate) use self::error_text::explain_error;
pub(crate) use self::file::{CatalogFile, find_file, find_file_name, list_file_ids, read_entry_name};
pub use self::file_versions::FileVersions;
pub(crate) use self::files::check_file_state;
pub use self::files::{FileInfo, FileLookup};
pub use self::listing::{FileAttributes, FileSelection};
pub(crate) use self::member_names::{check_new_name, count_named_members, select_member};
pub(crate) use self::selector::{CandidateKind, is_candidate, select_candidate};
pub use self::sharer_counts::SharerCount;
pub(crate) use self::sharer_counts::count_by_sharer;
pub use self::views::{FileSummary, MemberSummary, SeederSummary, VersionSummary};
use crate::replica::ReplicaHandle;

/// Answers from the local index at once.
#[derive(Clone)]
pub struct Catalog {
    replica: ReplicaHandle,
}

impl Catalog {
    pub(crate) fn new(replica: ReplicaHandle) -> Self {
        Self { replica }
    }

    pub(crate) fn replica(&self) -> &ReplicaHandle {
        &self.replica
    }
}
