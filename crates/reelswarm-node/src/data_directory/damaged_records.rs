//! Keeps the records of jobs and rules that cannot be decoded, and reports them until the user deletes them.
//!
//! One damaged record thus neither stops a device that holds pins nor disappears unnoticed.

use std::fs;
use std::path::{Path, PathBuf};

use crate::data_directory::{DataDirectory, create_private_directory, describe_io_error};
use crate::error::NodeError;

const MAX_REPORTED_NAME_COUNT: usize = 5;

fn get_damaged_directory(data_directory: &DataDirectory) -> PathBuf {
    data_directory.path().join("damaged")
}

/// Moves `path`, which is in `data_directory`. `jobs/9.json` becomes `damaged/jobs-9.json`.
pub(crate) fn quarantine_record(data_directory: &DataDirectory, path: &Path) -> Result<(), NodeError> {
    let relative_path = path.strip_prefix(data_directory.path()).expect("callers pass a path in `data_directory`");
    let directory = get_damaged_directory(data_directory);
    let new_path = directory.join(relative_path.to_string_lossy().replace('/', "-"));
    tracing::error!(?path, ?new_path, "moving a damaged record");
    create_private_directory(&directory)
        .and_then(|()| fs::rename(path, new_path))
        .map_err(describe_io_error("move the damaged record", path))
}

/// Returns `None` if there is no damaged record.
pub(crate) async fn describe_damaged_records(data_directory: &DataDirectory) -> Option<String> {
    let directory = get_damaged_directory(data_directory);
    let (mut entries, mut names) = (tokio::fs::read_dir(&directory).await.ok()?, Vec::new());
    while names.len() < MAX_REPORTED_NAME_COUNT
        && let Ok(Some(entry)) = entries.next_entry().await
    {
        names.push(entry.file_name().display().to_string());
    }
    (!names.is_empty()).then(|| {
        format!(
            "damaged records are not in effect ({}); create the missing jobs and rules again, and delete {directory:?}",
            names.join(", ")
        )
    })
}
