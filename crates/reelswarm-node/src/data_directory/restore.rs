//! Detects that a data directory was restored or copied, which no program can do without changing a file's ctime.

use serde::{Deserialize, Serialize};

use super::record::Record;
use super::token_marker::ChangeTime;
use crate::data_directory::{DataDirectory, describe_io_error, read_optional_file, replace_private_file};
use crate::error::NodeError;

/// The ctime of the identity file, which is written only once.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct Origin(ChangeTime);

impl Record for Origin {
    const TYPE_NAME: &'static str = "origin";
}

/// Returns whether the identity file has changed since the first call, which the setup makes.
pub(crate) fn detect_restore(directory: &DataDirectory) -> bool {
    compare_origin(directory).inspect_err(|error| tracing::warn!(%error, "cannot detect a restore")).unwrap_or(false)
}

fn compare_origin(directory: &DataDirectory) -> Result<bool, NodeError> {
    let (origin, path) = (Origin(directory.read_identity_change_time()?), directory.path().join("origin"));
    if let Some(recorded) = read_optional_file(&path)?.and_then(|content| Origin::decode(&content).ok()) {
        return Ok(recorded != origin);
    }
    replace_private_file(&path, &origin.encode()).map_err(describe_io_error("write", &path))?;
    Ok(false)
}
