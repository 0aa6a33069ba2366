//! The empty files that record the removal of a watch outside the data directory, whose restore brings the rule back.
//!
//! One is beside the data directory and one in the watched directory, because either can be unwritable or replaced.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use reelswarm_store::{allow_missing, delete_file, sync_parent_directory};
use tokio::time::timeout;

use super::state::WatchState;
use crate::automation::Environment;
use crate::automation::table::{REMOVED_EXTENSION, RuleContext};
use crate::blocking::run_blocking;
use crate::data_directory::{check_volume, describe_io_error};
use crate::error::NodeError;

/// A volume that does not respond delays `unwatch` by at most this.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

fn build_name(environment: &Environment, state_path: &Path) -> String {
    let (device_id, rule_id) = (environment.replica.device_id(), state_path.file_stem().unwrap_or_default());
    format!(".reelswarm-unwatched-{:.16}-{}", device_id.to_string(), rule_id.display())
}

/// The state of the rule has been retired. A failure does not prevent the removal.
pub(super) async fn create_tombstones(environment: &Environment, state_path: &Path) {
    let name = build_name(environment, state_path);
    let create_file = |path: PathBuf| {
        run_blocking(move || {
            // An existing tombstone may be superseded, so it needs a new mtime.
            allow_missing(fs::remove_file(&path))
                .and_then(|_| File::create_new(&path)?.sync_all())
                .and_then(|()| sync_parent_directory(&path))
                .map_err(describe_io_error("create", &path))
        })
    };
    let create_in_directory = async {
        let state = WatchState::read_file(state_path.with_extension(REMOVED_EXTENSION)).await;
        let directory = state.ok_or_else(|| NodeError::other("the state of the watch is unreadable"))?.directory;
        check_volume(&directory.path, Some(directory.mount_point)).await?;
        create_file(directory.path.join(&name)).await
    };
    let results = [
        create_file(environment.data_directory.path().with_file_name(&name)).await,
        timeout(WRITE_TIMEOUT, create_in_directory).await.map_err(NodeError::other).and_then(|result| result),
    ];
    for error in results.into_iter().filter_map(Result::err) {
        tracing::warn!(?state_path, reason = ?error.message, "cannot record the removal of a watch");
    }
}

/// Returns the tombstones that exist for the watch on `directory`, with their mtimes.
pub(super) async fn list_tombstones(
    context: &RuleContext,
    directory: &Path,
) -> Result<Vec<(PathBuf, SystemTime)>, NodeError> {
    let name = build_name(&context.environment, &context.state_path);
    let paths = [context.environment.data_directory.path().with_file_name(&name), directory.join(&name)];
    let read_tombstone = |path: PathBuf| {
        let modified_at = fs::symlink_metadata(&path).ok()?.modified().ok()?;
        // An earlier time cannot be serialized.
        Some((path, modified_at.max(SystemTime::UNIX_EPOCH)))
    };
    run_blocking(move || Ok::<_, NodeError>(paths.into_iter().filter_map(read_tombstone).collect())).await
}

/// Returns the mtimes of the tombstones that cannot be deleted, such as one on a read-only volume.
pub(super) async fn delete_tombstones(context: &RuleContext, directory: &Path) -> Result<Vec<SystemTime>, NodeError> {
    let mut tombstones = list_tombstones(context, directory).await?;
    run_blocking(move || {
        tombstones.retain(|(path, _)| allow_missing(delete_file(path)).is_err());
        Ok::<_, NodeError>(tombstones.into_iter().map(|(_, modified_at)| modified_at).collect())
    })
    .await
}
