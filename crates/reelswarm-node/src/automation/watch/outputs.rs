//! Recognizes the outputs of another machine's subscription in a watched directory.

use std::collections::BTreeSet;
use std::fs::{self, Metadata};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use reelswarm_crypto::{FileId, ShareKind};
use reelswarm_store::{is_system_path, scan_tree};

use super::Watcher;
use super::state::OutputEvidence;
use crate::automation::index_scan::map_index;
use crate::automation::output_paths::has_output_mark;
use crate::blocking::run_blocking;
use crate::catalog::{CatalogFile, find_file};
use crate::data_directory::describe_io_error;
use crate::error::NodeError;
use crate::jobs::{decode_output_time, derive_output_name, has_share_timestamp, read_delivery_time, split_share_path};

/// A subscription adds a fraction to the time of a share, and FAT rounds an mtime to an even second.
const MAX_OUTPUT_TIME_ERROR_SECONDS: u64 = 2;
/// A held item is recognized elsewhere by this many of its files. That is about 1.3 kB of state.
const MAX_SAMPLED_FILE_COUNT: usize = 64;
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

/// What an item shows of the outputs that are, contain or are inside it.
struct Inspection {
    /// The paths whose mtimes can be those of outputs.
    candidates: Vec<(PathBuf, Summary)>,
    delivered_at: Option<SystemTime>,
    /// Of all of the user's files in the item.
    file_hashes: BTreeSet<u64>,
}

impl Inspection {
    /// Blocks. `depth` counts the components of `path` below the watched directory.
    fn read(path: &Path, depth: usize) -> Result<Self, NodeError> {
        let summarize_path = |path: &Path| Some((path.to_owned(), summarize_metadata(&fs::metadata(path).ok()?)));
        let mut items = Vec::from_iter(path.ancestors().take(depth).filter_map(summarize_path));
        let outer_count = items.len();
        if path.is_dir() {
            let entries = scan_tree(path, summarize_metadata)?.into_iter().filter(|(entry, _)| !entry.path.is_empty());
            items.extend(entries.map(|(entry, summary)| (path.join(entry.relative_path()), summary)));
        }
        let directories = items.iter().filter(|(_, (_, size_bytes))| size_bytes.is_none());
        let delivered_at = find_latest_delivery(directories.map(|(path, _)| path.as_path()))?;
        let file_hashes = items.iter().filter_map(|(path, summary)| hash_file(path, *summary)).collect();
        let inner_items = items.split_off(outer_count).into_iter();
        items
            .extend(inner_items.filter(|(_, (time, _))| decode_output_time(*time).is_some() || is_rounded_time(*time)));
        Ok(Self { candidates: items, delivered_at, file_hashes })
    }
}

/// Returns `None` for a directory, and for a file that is empty or that a system has written.
fn hash_file(path: &Path, (modified_at, size_bytes): Summary) -> Option<u64> {
    let name = path.file_name().filter(|name| !is_system_path(name.as_ref()))?;
    let age = modified_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    let mut hasher = blake3::Hasher::new();
    hasher.update(&size_bytes.filter(|size_bytes| *size_bytes > 0)?.to_le_bytes());
    hasher.update(&age.as_nanos().to_le_bytes()).update(name.as_encoded_bytes());
    hasher.finalize().as_bytes().first_chunk().copied().map(u64::from_le_bytes)
}

/// Blocks. Returns the latest time at which a subscription has delivered one of `directories`.
fn find_latest_delivery<'a>(mut directories: impl Iterator<Item = &'a Path>) -> Result<Option<SystemTime>, NodeError> {
    directories.try_fold(None, |latest_time, path| {
        Ok(latest_time.max(read_delivery_time(path).map_err(describe_io_error("inspect the marker of", path))?))
    })
}

impl Watcher<'_> {
    /// Whether the item `path` is, contains or is inside an output, or has a file of a held one. `touched_at` is its latest
    /// mtime if only its times have advanced since it was held, which a new output of the same size can cause too.
    pub(super) async fn is_held_as_output(
        &mut self,
        path: &Path,
        touched_at: Option<SystemTime>,
    ) -> Result<bool, NodeError> {
        let Inspection { candidates, delivered_at, file_hashes } = self.inspect_outputs(path).await?;
        let is_known_output = if touched_at.is_some() {
            delivered_at > self.get_record(path).and_then(|record| record.output.as_ref()?.delivered_at)
        } else {
            let mut held_outputs = self.state.items.values().filter_map(|record| record.output.as_ref());
            delivered_at.is_some()
                || held_outputs.any(|output| output.file_hashes.iter().any(|hash| file_hashes.contains(hash)))
        };
        if is_known_output {
            return Ok(true);
        }
        for (path, (modified_at, size_bytes)) in candidates {
            // Only `touch` makes the mtime of an item later than that of each output.
            if Some(modified_at) >= touched_at && self.is_subscription_output(&path, modified_at, size_bytes).await? {
                return Ok(true);
            }
            tokio::task::consume_budget().await;
        }
        Ok(false)
    }

    /// Keeps some hashes of the earlier output at `path`, which may have been renamed since.
    pub(super) async fn collect_evidence(&self, path: &Path) -> Result<Box<OutputEvidence>, NodeError> {
        let inspection = self.inspect_outputs(path).await?;
        let mut file_hashes = Vec::from_iter(inspection.file_hashes.iter().copied().take(MAX_SAMPLED_FILE_COUNT));
        let earlier = self.get_record(path).and_then(|record| record.output.as_ref());
        let earlier_hashes = earlier.iter().flat_map(|output| &output.file_hashes);
        file_hashes
            .extend(earlier_hashes.filter(|hash| !inspection.file_hashes.contains(hash)).take(MAX_SAMPLED_FILE_COUNT));
        Ok(Box::new(OutputEvidence { delivered_at: inspection.delivered_at, file_hashes }))
    }

    async fn inspect_outputs(&self, path: &Path) -> Result<Inspection, NodeError> {
        let (depth, path) = (self.rule.get_item_name(path).iter().count(), path.to_owned());
        run_blocking(move || Inspection::read(&path, depth)).await
    }

    /// Whether a subscription has delivered the watched directory, or one above it.
    pub(super) async fn is_in_delivered_directory(&self) -> Result<bool, NodeError> {
        let directory = self.rule.directory.clone();
        let find_delivery = move || find_latest_delivery(directory.ancestors().filter(|path| path.parent().is_some()));
        Ok(run_blocking(find_delivery).await?.is_some())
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
