//! The copies in this device's piece store, and the published outputs that it seeds.

mod actions;
mod change_times;
mod integrity;
mod maintenance;
mod outputs;
mod storage;
mod storage_role;
mod survey;
mod views;

pub(crate) use self::actions::{CopyFetcher, CopyTasks, Deletion, run_deletions};
pub(crate) use self::change_times::ChangeTimes;
pub(crate) use self::maintenance::{Restoration, ScrubProgress, start_maintenance, update_contacts};
pub(crate) use self::outputs::PublishedOutputs;
pub use self::storage::CopyLease;
pub(crate) use self::storage::convert_usage;
pub(crate) use self::storage_role::{publish_storage_role, withhold_new_storage_role};
pub use self::views::{DrainStatus, ScrubReport};
