//! The empty file `ID.marker`, whose ctime is in the state of its watch.
//!
//! No program can set a ctime, so another one shows a restore. The log does not show one that has revived a removed watch.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use crate::automation::table::MARKER_EXTENSION;
use crate::blocking::run_blocking;
use crate::data_directory::{ChangeTime, FILE_MODE, create_private_directory, describe_io_error, get_change_time};
use crate::error::NodeError;

/// Creates the marker if it is missing. The next write of the state makes its name durable.
pub(super) async fn read_marker_time(state_path: &Path) -> Result<ChangeTime, NodeError> {
    let path = state_path.with_extension(MARKER_EXTENSION);
    run_blocking(move || {
        create_private_directory(path.parent().expect("the path is inside the data directory"))
            .and_then(|()| File::options().append(true).create(true).mode(FILE_MODE).open(&path))
            .and_then(|file| file.sync_all().and_then(|()| file.metadata()))
            .map(|metadata| get_change_time(&metadata))
            .map_err(describe_io_error("open", &path))
    })
    .await
}
