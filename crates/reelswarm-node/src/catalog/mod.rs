//! The group's files and members, as users name and list them.

mod error_text;
mod file_versions;
mod files;
mod listing;
mod member_names;
mod membership;
mod selector;
mod views;

pub(crate) use self::error_text::explain_error;
pub use self::file_versions::FileVersions;
pub use self::files::{FileInfo, FileLookup, ShareDescription};
pub use self::listing::{FileAttributes, FileSelection};
pub(crate) use self::member_names::{check_new_name, count_named_members, select_member};
pub(crate) use self::selector::{CandidateKind, is_candidate, select_candidate};
pub use self::views::{FileSummary, MemberSummary, SeederSummary, VersionSummary};
