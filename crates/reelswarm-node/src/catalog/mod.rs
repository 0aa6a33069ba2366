//! The group's files and members, as users name and list them.
//!
//! Only this module reads the name and the tags of a file from the log. `clippy.toml` enforces that.
//! It decrypts those of a project file, which must then reach no other device.

#![expect(clippy::disallowed_methods)]

mod device_names;
mod error_text;
mod file;
mod file_versions;
mod files;
mod listing;
mod member_names;
mod membership;
mod project_files;
mod projects;
mod readable_files;
mod selector;
mod sharer_counts;
mod views;

use std::sync::Arc;

use parking_lot::Mutex;

pub(crate) use self::device_names::select_device;
pub use self::device_names::{NamedDevice, name_devices};
pub(crate) use self::error_text::explain_error;
pub(crate) use self::file::{CatalogFile, find_file, find_file_name, list_file_ids, read_entry_file};
pub use self::file_versions::FileVersions;
pub(crate) use self::files::check_file_state;
pub use self::files::{FileInfo, FileLookup};
pub use self::listing::{FileAttributes, FileOrder, FileSelection};
pub(crate) use self::member_names::{check_new_name, count_named_members, select_member};
use self::project_files::OpenedFiles;
pub(crate) use self::project_files::{find_project_name, may_be_later_cut};
pub use self::projects::ProjectSummary;
pub(crate) use self::readable_files::ReadableFiles;
pub use self::readable_files::{ReadableChanges, ReadableFile};
pub(crate) use self::selector::{CandidateKind, has_id_prefix, is_candidate, select_candidate};
pub use self::sharer_counts::SharerCount;
pub(crate) use self::sharer_counts::count_by_sharer;
pub use self::views::{FileSummary, MemberSummary, SeederSummary, VersionSummary};
use crate::replica::ReplicaHandle;

/// Answers from the local index at once.
#[derive(Clone)]
pub struct Catalog {
    replica: ReplicaHandle,
    opened_files: Arc<Mutex<Arc<OpenedFiles>>>,
}

impl Catalog {
    pub(crate) fn new(replica: ReplicaHandle) -> Self {
        Self { replica, opened_files: Arc::default() }
    }

    pub(crate) fn replica(&self) -> &ReplicaHandle {
        &self.replica
    }
}
