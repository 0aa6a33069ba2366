//! The empty file `ID.listed`, whose mtime is the time of the latest listing. A poll that finds no change does not
//! write the state.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::SystemTime;

use crate::automation::table::LISTED_EXTENSION;
use crate::data_directory::FILE_MODE;

/// After a failure, the time in the state counts.
pub(super) async fn record_listing_time(state_path: &Path, time: SystemTime) {
    let path = state_path.with_extension(LISTED_EXTENSION);
    let set_time = move || File::options().append(true).create(true).mode(FILE_MODE).open(path)?.set_modified(time);
    let _ = tokio::task::spawn_blocking(set_time).await;
}

pub(super) async fn read_listing_time(state_path: &Path) -> Option<SystemTime> {
    tokio::fs::metadata(state_path.with_extension(LISTED_EXTENSION)).await.ok()?.modified().ok()
}
