//! Recognizes the outputs of another machine's subscription in a watched directory.

use std::fs::{self, Metadata};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use reelswarm_crypto::{FileId, ShareKind};
use reelswarm_store::{Fingerprint, scan_tree};

use super::Watcher;
use super::state::{HoldReason, ItemStatus};
use crate::automation::index_scan::map_index;
use crate::automation::output_paths::has_output_mark;
use crate::blocking::run_blocking;
use crate::catalog::{CatalogFile, find_file};
use crate::data_directory::describe_io_error;
use crate::error::NodeError;
use crate::jobs::{decode_output_time, derive_output_name, has_share_timestamp, read_delivery_time, split_share_path};

/// A subscription adds a fraction to the time of a share, and FAT rounds an mtime to an even second.
const MAX_OUTPUT_TIME_ERROR_SECONDS: u64 = 2;
const EXFAT_TIME_RESOLUTION_NANOSECONDS: u32 = 10_000_000;

/// The mtime of an item, and its size unless it is a directory.
type Summary = (SystemTime, Option<u64>);

fn summarize_metadata(metadata: &Metadata) -> Summary {
    (metadata.modified().unwrap_or(SystemTime::UNIX_EPOCH), (!metadata.is_dir()).then_some(metadata.len()))
}

/// exFAT drops the mark of an output.
fn is_rounded_time(time: SystemTime) -> bool {
    let age = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    age.subsec_nanos().is_multiple_of(EXFAT_TIME_RESOLUTION_NANOSECONDS)
}

/// Blocks. Returns `path`, its ancestors up to the count `depth`, and the items inside it that can be outputs.
fn list_candidates(path: &Path, depth: usize) -> Result<Vec<(PathBuf, Summary)>, NodeError> {
    let summarize_path = |path: &Path| Some((path.to_owned(), summarize_metadata(&fs::metadata(path).ok()?)));
    let mut candidates = Vec::from_iter(path.ancestors().take(depth).filter_map(summarize_path));
    if path.is_dir() {
        let mut entries = scan_tree(path, summarize_metadata)?;
        entries.retain(|(entry, (time, size_bytes))| {
            !entry.relative_path().as_os_str().is_empty()
                && (size_bytes.is_none() || decode_output_time(*time).is_some() || is_rounded_time(*time))
        });
        candidates.extend(entries.iter().map(|(entry, summary)| (path.join(entry.relative_path()), *summary)));
    }
    Ok(candidates)
}

/// Blocks. Returns the latest time at which a subscription has delivered one of the directories among `candidates`.
fn find_latest_delivery(candidates: &[(PathBuf, Summary)]) -> Result<Option<SystemTime>, NodeError> {
    let mut directories = candidates.iter().filter(|(_, (_, size_bytes))| size_bytes.is_none());
    directories.try_fold(None, |latest_time, (path, _)| {
        Ok(latest_time.max(read_delivery_time(path).map_err(describe_io_error("inspect the marker of", path))?))
    })
}

impl Watcher<'_> {
    /// Returns the latest time of the outputs that are, contain or are inside the item `path`. The files of a delivered
    /// directory keep the mtimes of their source, and a directory that a job has created for its output has no mark.
    pub(super) async fn find_latest_output_time(&mut self, path: &Path) -> Result<Option<SystemTime>, NodeError> {
        let (depth, path) = (self.rule.get_item_name(path).iter().count(), path.to_owned());
        let inspect_item = move || {
            let candidates = list_candidates(&path, depth)?;
            Ok::<_, NodeError>((find_latest_delivery(&candidates)?, candidates))
        };
        let (mut latest_time, candidates) = run_blocking(inspect_item).await?;
        for (path, (modified_at, size_bytes)) in candidates {
            if Some(modified_at) > latest_time && self.is_subscription_output(&path, modified_at, size_bytes).await? {
                latest_time = Some(modified_at);
            }
            tokio::task::consume_budget().await;
        }
        Ok(latest_time)
    }

    /// Whether the directory `path` has the files of a held output. A rename leaves its marker behind.
    pub(super) async fn is_renamed_output(&self, path: &Path, fingerprint: &Fingerprint) -> bool {
        let has_same_files =
            |other: &Fingerprint| (other.layout, other.coarse_times) == (fingerprint.layout, fingerprint.coarse_times);
        tokio::fs::metadata(path).await.is_ok_and(|metadata| metadata.is_dir())
            && self.state.items.values().any(|record| {
                matches!(record.status, ItemStatus::Held(HoldReason::SubscriptionOutput))
                    && record.fingerprint.as_ref().is_some_and(has_same_files)
            })
    }

    /// Another machine can subscribe into the directory, and would fetch each share of its own output again. An output
    /// has the time of its share as its mtime, and either the name of the share or that time in its name. A
    /// retraction erases both from the log, and then only the fraction of the mtime shows the output.
    async fn is_subscription_output(
        &mut self,
        path: &Path,
        modified_at: SystemTime,
        size_bytes: Option<u64>,
    ) -> Result<bool, NodeError> {
        let get_seconds = |time: SystemTime| time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        let files = self.list_files_shared_near(get_seconds(modified_at)).await?;
        let replica = &self.context.environment.replica;
        let (name, own_id) = (path.file_name().unwrap_or_default().to_string_lossy().into_owned(), replica.device_id());
        let has_size = |file: &CatalogFile| file.kind == ShareKind::Directory || Some(file.size_bytes) == size_bytes;
        // A renamed copy of a listed file's output is an export. A directory has no size that would show its source.
        let is_listed_file = |file: &CatalogFile| file.kind == ShareKind::File && has_size(file);
        let is_marked = has_output_mark(path, modified_at);
        // The name of a project's file can be unknown here, and its copy is not for another audience either.
        let is_project_file = |file: &CatalogFile| is_listed_file(file) && file.project_id.is_some();
        if is_marked && (!files.iter().any(is_listed_file) || files.iter().any(is_project_file)) {
            return Ok(true);
        }
        // Without the mark, only the size and the time can be compared with an unreadable file.
        let is_rounded = is_rounded_time(modified_at);
        let has_name = |file: &CatalogFile| {
            [&file.name, split_share_path(&file.name).1].into_iter().any(|other| derive_output_name(other) == name)
        };
        let is_source = |file: &CatalogFile| {
            has_size(file)
                && (has_share_timestamp(&name, file.shared_at_unix_seconds)
                    || (file.file_id.device() != own_id && has_name(file))
                    || (is_rounded && file.is_unreadable() && is_listed_file(file)))
        };
        Ok(files.iter().any(is_source))
    }

    /// Scans the index once for each poll, whose items were all listed before that.
    async fn list_files_shared_near(&mut self, unix_seconds: u64) -> Result<Vec<CatalogFile>, NodeError> {
        let replica = &self.context.environment.replica;
        let share_times = match self.share_times.take() {
            Some(share_times) => share_times,
            None => map_index(replica, |file| Some((file.shared_at_unix_seconds, file.file_id))).await?,
        };
        let (first, last) =
            (unix_seconds.saturating_sub(MAX_OUTPUT_TIME_ERROR_SECONDS), unix_seconds + MAX_OUTPUT_TIME_ERROR_SECONDS);
        let near_files = (self.share_times.insert(share_times).range((first, FileId::from_bytes([0; _]))..))
            .take_while(|(seconds, _)| *seconds <= last);
        Ok(replica.read_replica(|replica| near_files.filter_map(|(_, file_id)| find_file(replica, *file_id)).collect()))
    }
}
