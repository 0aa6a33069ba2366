//! Reads the listing of a shared directory, and fetches some of its items.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use reelswarm_crypto::{Digest, FileId, ShareKind};
use reelswarm_media::{HISTORY_DIRECTORY_NAME, split_history_path};
use reelswarm_proto::swarm::TrafficClass;
use reelswarm_proto::transfer::StepFailure;
use reelswarm_store::{
    EntryKind, ExpectedDigests, Selection, SelectionWriter, ShareListing, StoreError, sync_parent_directory,
};

use super::error::{StepError, run_step};
use super::output::LeasedOutput;
use super::selection_history::{list_partial_histories, verify_histories};
use super::space::{ListingSource, SpaceRequest, SpaceRequests};
use super::{FetchOutcome, PreparedOutput, RangeReader, Transfers};
use crate::blocking::{run_blocking, spawn_repeated};
use crate::catalog::{FileInfo, FileLookup};
use crate::data_directory::{ExpectedVolume, describe_io_error};
use crate::error::{ErrorKind, NodeError};
use crate::name_pattern::NamePattern;

/// As long as 64 MB take at 1 Gbit/s.
const SYNC_INTERVAL: Duration = Duration::from_millis(500);

impl Transfers {
    /// Also returns the reader, which keeps the file's peers.
    pub async fn read_listing(
        &self,
        file_id: FileId,
        class: TrafficClass,
    ) -> Result<(ShareListing, RangeReader), NodeError> {
        let (info, _) = self.wait_until_readable(file_id).await?;
        if info.kind != ShareKind::Directory {
            return Err(NodeError::new(
                ErrorKind::Usage,
                format!("{:?} is a single file, so it has no items", info.name),
            ));
        }
        self.run_until_withdrawn(file_id, async {
            let mut reader = self.open_reader(file_id, class).await?;
            let layout = reader.layout();
            let header = reader.read_range(0..ShareListing::HEADER_BYTES.min(layout.size_bytes())).await?;
            let encoded = reader.read_range(0..ShareListing::decode_length(&header)?.min(layout.size_bytes())).await?;
            Ok((run_blocking(move || ShareListing::decode(encoded, layout)).await?, reader))
        })
        .await
    }

    /// As [`Self::prepare_output`], for the items that match `patterns`. The caller ends it when the file is withdrawn.
    pub(super) async fn prepare_selection(
        &self,
        file_id: FileId,
        path: PathBuf,
        volume: &ExpectedVolume,
        patterns: &[NamePattern],
        should_write_mhl: bool,
    ) -> Result<PreparedOutput, NodeError> {
        let (selection, mut reader) = self.select_items(file_id, patterns, should_write_mhl).await?;
        let (digest, record) = self.wait_for_share(file_id).await?;
        let expected = match selection.locate_digests().zip(record) {
            Some((offsets, record)) => selection.verify_digests(reader.read_range(offsets).await?, &record)?,
            None => ExpectedDigests::Stream(digest),
        };
        let (mut may_restart, mut _kept_staging) = (true, None);
        loop {
            let (info, file_key) = self.wait_until_readable(file_id).await?;
            let info = FileInfo { size_bytes: selection.size_bytes(), kind: ShareKind::Directory, ..info };
            let source = Some(ListingSource::Selection(&selection));
            let (output, requests) = self.stage_output(file_id, &info, file_key, path.clone(), volume, source).await?;
            let (items, copy, expected) = (selection.clone(), output.copy.clone(), expected.clone());
            let attempt = async {
                let writer = Arc::new(access_staging(move || SelectionWriter::open(items, copy, expected)).await?);
                write_selection(&output, &writer, &mut reader, requests)
                    .await
                    .map(|displacement| (writer, displacement))
            };
            match attempt.await {
                Ok((writer, Some(Displacement { requests, request, missing_offset }))) => {
                    _kept_staging = Some(self.stagings.keep_staging(file_id, &path));
                    drop((writer, output, requests, request));
                    reader.read_range(missing_offset..missing_offset + 1).await?;
                }
                Ok((writer, None)) => {
                    if should_write_mhl {
                        verify_histories(selection, &mut reader, output.copy.get_paths()).await?;
                    }
                    return Ok(PreparedOutput::from_selection(output, writer, digest));
                }
                Err(StepError { failure: StepFailure::LostPieces, .. }) if std::mem::take(&mut may_restart) => {
                    output.discard_staging().await?
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Succeeds if `path` has the items that match `patterns`, which it downloads again for the comparison.
    pub async fn compare_selection(
        &self,
        file_id: FileId,
        path: &Path,
        patterns: &[NamePattern],
        should_write_mhl: bool,
    ) -> Result<FetchOutcome, NodeError> {
        let (selection, mut reader) = self.select_items(file_id, patterns, should_write_mhl).await?;
        let (digest, _) = self.wait_for_share(file_id).await?;
        let require =
            |is_equal: bool, path: &Path| is_equal.then_some(()).ok_or(StoreError::OutputExists { path: path.into() });
        let (items, directory) = (selection.clone(), path.to_owned());
        run_blocking(move || {
            require(items.has_items_at(&directory), &directory)?;
            sync_parent_directory(&directory).map_err(describe_io_error("sync", &directory))
        })
        .await?;
        let (items, path) = (selection.clone(), path.to_owned());
        let compare_chunk = move |offset, bytes: Bytes| require(items.has_content_at(&path, offset, &bytes), &path);
        consume_ranges(&mut reader, selection.list_content_ranges(), compare_chunk).await?;
        Ok(FetchOutcome { size_bytes: selection.size_bytes(), digest, warnings: Vec::new(), media_fingerprint: None })
    }

    /// Fails unless every pattern matches an item.
    async fn select_items(
        &self,
        file_id: FileId,
        patterns: &[NamePattern],
        should_write_mhl: bool,
    ) -> Result<(Arc<Selection>, RangeReader), NodeError> {
        let (listing, mut reader) = self.read_listing(file_id, TrafficClass::default()).await?;
        let (listing, partial_histories) = match should_write_mhl {
            true => {
                let patterns = patterns.to_vec();
                list_partial_histories(listing, &mut reader, move |path| is_file_selected(&patterns, path)).await?
            }
            false => (listing, BTreeSet::new()),
        };
        let mut patterns = Vec::from_iter(patterns.iter().map(|pattern| (pattern.clone(), false)));
        run_blocking(move || {
            let selection = listing.select_items(|entry| {
                let path = String::from_utf8_lossy(&entry.path);
                let is_match = |pattern: &NamePattern| pattern.is_item_match(&path, entry.kind == EntryKind::Directory);
                // A selected history directory would select its documents.
                let history_prefix = match entry.kind {
                    EntryKind::Directory => path.strip_suffix(HISTORY_DIRECTORY_NAME),
                    _ => split_history_path(&path).map(|(prefix, _)| prefix),
                };
                let is_omitted = history_prefix.is_some_and(|prefix| partial_histories.contains(prefix));
                patterns.iter_mut().filter(|(pattern, _)| is_match(pattern)).fold(false, |_, (_, has_match)| {
                    *has_match = true;
                    !is_omitted
                })
            })?;
            let Some((pattern, _)) = patterns.iter().find(|(_, has_match)| !has_match) else {
                return Ok((Arc::new(selection), reader));
            };
            let message = format!("no item matches {:?}; `reelswarm contents` lists them", pattern.to_string());
            Err(NodeError::new(ErrorKind::UnknownFile, message))
        })
        .await
    }

    /// Waits until sealing has ended. Returns the digest of the whole share, and its record if it has one.
    async fn wait_for_share(&self, file_id: FileId) -> Result<(Digest, Option<Vec<u8>>), NodeError> {
        let catalog = &self.context.catalog;
        let find_share = || {
            let FileLookup::Shared(info) = catalog.get_file(file_id) else { return None };
            info.manifest.zip(catalog.get_share_entry(file_id))
        };
        let ((_, sealed_digest), share) = catalog.replica().wait_until(find_share).await;
        let (_, file_key) = self.wait_until_readable(file_id).await?;
        Ok((
            file_key.open_digest(&sealed_digest).map_err(NodeError::other)?,
            share.open_file_record(&file_key).and_then(Result::ok),
        ))
    }
}

/// Whether one of `patterns` matches the file at `path`, or a directory above it.
fn is_file_selected(patterns: &[NamePattern], path: &str) -> bool {
    let directories = path.match_indices('/').map(|(index, _)| (&path[..index], true));
    let mut items = directories.chain([(path, false)]);
    items.any(|(path, is_directory)| patterns.iter().any(|pattern| pattern.is_item_match(path, is_directory)))
}

struct Displacement {
    requests: SpaceRequests,
    request: SpaceRequest,
    missing_offset: u64,
}

async fn write_selection(
    output: &LeasedOutput,
    writer: &Arc<SelectionWriter>,
    reader: &mut RangeReader,
    mut requests: SpaceRequests,
) -> Result<Option<Displacement>, StepError> {
    let (layout, handle) = (reader.layout(), writer.clone());
    let [staged_ranges, missing_ranges] = access_staging(move || handle.list_ranges()).await?;
    for offsets in staged_ranges {
        for piece_start in layout.find_pieces(&offsets).map(|index| layout.plaintext_offset(index)) {
            let chunk = offsets.start.max(piece_start)..offsets.end.min(piece_start + layout.piece_bytes() as u64);
            let handle = writer.clone();
            access_staging(move || handle.reread_chunk(chunk)).await?;
        }
    }
    let written_end = Arc::new(AtomicU64::new(0));
    let find_missing_offset = || {
        let end = written_end.load(Ordering::Relaxed);
        missing_ranges.iter().find(|offsets| offsets.end > end).map(|offsets| offsets.start.max(end))
    };
    let (handle, progress) = (writer.clone(), written_end.clone());
    let write_chunk = move |offset, bytes: Bytes| {
        handle.write_chunk(offset, &bytes).map(|()| progress.store(offset + bytes.len() as u64, Ordering::Relaxed))
    };
    tokio::select! {
        result = consume_ranges(reader, missing_ranges.clone(), write_chunk) => result?,
        request = requests.wait_for_displacement(find_missing_offset) => {
            return Ok(Some(Displacement { requests, request, missing_offset: find_missing_offset().unwrap_or_default() }));
        }
        error = read_behind_writes(writer) => return Err(error),
    }
    drop(requests);
    let handle = writer.clone();
    access_staging(move || handle.verify_digests()).await?;
    let handle = writer.clone();
    output.run_final_pass(move |should_continue| handle.verify_content(should_continue)).await.map(|()| None)
}

/// A selection is no target of its session, whose checkpoints therefore do not cover it. Returns only a failure.
async fn read_behind_writes(writer: &Arc<SelectionWriter>) -> StepError {
    loop {
        tokio::time::sleep(SYNC_INTERVAL).await;
        let [syncing_handle, reading_handle] = [writer.clone(), writer.clone()];
        if let Err(error) = run_step(move || syncing_handle.sync_chunks()).await {
            return error;
        }
        spawn_repeated(move || reading_handle.read_behind_writes());
    }
}

/// Runs `job` on a blocking thread. Power loss or a user may have changed what an earlier attempt has staged.
async fn access_staging<T: Send + 'static>(
    job: impl FnOnce() -> Result<T, StoreError> + Send + 'static,
) -> Result<T, StepError> {
    tokio::task::spawn_blocking(job).await.map_err(NodeError::other)?.map_err(|error| match error {
        StoreError::StagingLost { .. } | StoreError::ItemDigestMismatch { .. } => {
            StepError { failure: StepFailure::LostPieces, error: error.into() }
        }
        error => error.into(),
    })
}

/// Passes each chunk of `ranges`, with its offset, to `consume_chunk` on a blocking thread.
async fn consume_ranges(
    reader: &mut RangeReader,
    ranges: Vec<Range<u64>>,
    consume_chunk: impl Fn(u64, Bytes) -> Result<(), StoreError> + Clone + Send + 'static,
) -> Result<(), NodeError> {
    reader.request_ranges(ranges.iter().cloned());
    for mut offsets in ranges {
        while !offsets.is_empty() {
            let (offset, bytes, consume_chunk) =
                (offsets.start, reader.read_chunk(offsets.clone()).await?, consume_chunk.clone());
            offsets.start += bytes.len() as u64;
            run_blocking(move || consume_chunk(offset, bytes)).await?;
        }
    }
    Ok(())
}
