//! The empty file `ID.marker`, whose ctime is in the state of its watch.
//!
//! No program can set a ctime, so another one shows a restore. The log does not show one that has revived a removed watch.

use std::fs::File;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::SystemTime;

use crate::automation::table::MARKER_EXTENSION;
use crate::blocking::run_blocking;
use crate::data_directory::{FILE_MODE, create_private_directory, describe_io_error};
use crate::error::NodeError;
use crate::token_marker::ChangeTime;

/// Creates the marker if it is missing. The next write of the state makes its name durable.
pub(super) async fn read_marker_time(state_path: &Path) -> Result<ChangeTime, NodeError> {
    let path = state_path.with_extension(MARKER_EXTENSION);
    run_blocking(move || {
        create_private_directory(path.parent().expect("the path is inside the data directory"))
            .and_then(|()| File::options().append(true).create(true).mode(FILE_MODE).open(&path))
            .and_then(|file| file.sync_all().and_then(|()| file.metadata()))
            .map(|metadata| (metadata.ctime(), metadata.ctime_nsec()))
            .map_err(describe_io_error("open", &path))
    })
    .await
}

/// Stores `time` as the mtime of the volume record, because a poll that finds no change does not write the state.
/// After a failure, the time in the state counts.
pub(super) async fn record_listing_time(state_path: &Path, time: SystemTime) {
    let path = state_path.with_extension("volume");
    let _ = tokio::task::spawn_blocking(move || std::fs::File::open(path)?.set_modified(time)).await;
}

pub(super) async fn read_listing_time(state_path: &Path) -> Option<SystemTime> {
    tokio::fs::metadata(state_path.with_extension("volume")).await.ok()?.modified().ok()
}
