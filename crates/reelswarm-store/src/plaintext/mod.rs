//! Copies that are backed by plaintext: the outputs of this device's fetches, with their records in the piece store.
//!
//! Invariant: the record of a staging directory is durable before that directory exists, and is deleted after it, so
//! no crash leaves plaintext that the next start cannot find.

mod content;
mod copy;
mod deferred;
mod record;
mod reorder_buffer;
#[cfg(test)]
mod tests;
mod volume_access;

use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use reelswarm_crypto::{DeviceId, FileId, FileKey, PieceLayout, ShareKind, SignedHash};
use reelswarm_sys::{find_mount_point, is_mounted};

use self::content::inspect_content;
pub(crate) use self::content::{get_piece_range, read_content};
pub use self::copy::PlaintextCopy;
use self::copy::{Backing, Content};
use self::record::{Header, RecordEncoder, RecordReader};
use self::volume_access::VolumeAccess;
use crate::error::{IoContext, Result, StoreError, allow_missing};
use crate::file_io::{create_file, sync_parent_directory};
use crate::listing::{EntryKind, PackedListing};
use crate::output::{STAGING_PREFIX, StagedOutput, StagingDirectory, measure_item, resolve_output_path};
use crate::pieces::{OutputAllocation, PieceStore};
use crate::read_back::WriteGuard;

const STAGING_EXTENSION: &str = "staging";
const OUTPUT_EXTENSION: &str = "output";
/// Of the records in which releases before this format kept the path of a staging directory.
const PATH_EXTENSION: &str = "path";

pub struct OutputRequest<'a> {
    pub file_id: FileId,
    pub file_key: &'a FileKey,
    pub layout: PieceLayout,
    pub kind: ShareKind,
    pub path: &'a Path,
    /// Where the caller has found the volume of `path` mounted. Defaults to the present mount point.
    pub mount_point: Option<&'a Path>,
}

/// A staged output, which may be closed.
#[derive(Clone)]
pub struct Staging {
    pub file_id: FileId,
    header: Header,
    record_path: PathBuf,
}

impl Staging {
    pub fn output_path(&self) -> &Path {
        self.header.output_path()
    }

    /// Frees the preallocated space of a closed staging. Only a single file has any.
    pub fn release_unwritten_blocks(&self) -> Result<()> {
        let directory = self.header.get_staging_directory();
        if self.header.kind == ShareKind::Directory || directory.may_be_linked() {
            return Ok(());
        }
        WriteGuard::new_void()
            .open_for_writing(0, rustix::fs::CWD, &directory.content_path())
            .and_then(|file| {
                reelswarm_sys::release_unwritten_blocks(&file).and_then(|()| reelswarm_sys::sync_file(&file))
            })
            .add_context("free the unused space of", self.output_path())
    }

    pub fn check_mounted(&self) -> Result<()> {
        let path = self.output_path().to_owned();
        is_mounted(self.header.mount_point()).then_some(()).ok_or(StoreError::VolumeUnmounted { path })
    }
}

/// What the header of a published output's record says.
#[derive(Clone, Debug)]
pub struct OutputSummary {
    pub file_id: FileId,
    pub size_bytes: u64,
    pub mount_point: PathBuf,
    pub file_count: u32,
    pub publication_time: SystemTime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutputCondition {
    Unchanged,
    /// Its volume, or that of its record, is not mounted, does not answer or reports I/O errors.
    Unmounted,
    /// It was edited, moved or deleted.
    Lost,
}

pub type StreamReader = Box<dyn Fn(u64, &mut [u8]) -> std::io::Result<()>>;

pub struct OutputStore {
    pieces: Arc<PieceStore>,
    /// Has a second copy of the header of each staging record, under the same name. It outlasts a lost store.
    header_directory: PathBuf,
    /// Starts the name of each staging directory of this device.
    staging_prefix: String,
    /// Any other directory with `staging_prefix` has lost its record and its header.
    staging_names: Mutex<HashSet<String>>,
    volume_access: Arc<VolumeAccess>,
}

impl OutputStore {
    /// Also returns the stagings that an earlier process has left.
    pub fn open(
        pieces: Arc<PieceStore>,
        device_id: DeviceId,
        header_directory: PathBuf,
    ) -> Result<(Self, Vec<Staging>)> {
        let staging_prefix = format!("{STAGING_PREFIX}{}-", hex::encode(&device_id.as_bytes()[..8]));
        let (staging_names, volume_access) = Default::default();
        let (store, mut stagings) =
            (Self { pieces, header_directory, staging_prefix, staging_names, volume_access }, Vec::new());
        for (file_id, record_path) in store.list_records(STAGING_EXTENSION)? {
            match RecordReader::open(&record_path, file_id) {
                Ok(Some(RecordReader { header, .. })) => stagings.push(Staging { file_id, header, record_path }),
                Ok(None) => drop(fs::remove_file(record_path)),
                Err(error @ StoreError::UnsupportedVersion { .. }) => return Err(error),
                Err(_) => {}
            }
        }
        stagings.extend(store.list_unrecorded_stagings());
        store.staging_names.lock().extend(stagings.iter().map(|staging| staging.header.staging_name.clone()));
        store.list_paths(PATH_EXTENSION)?.iter().for_each(|record_path| remove_earlier_staging(record_path));
        Ok((store, stagings))
    }

    /// Stages an output whose space the caller has reserved. Fails if its path exists.
    pub fn create_staging(&self, request: OutputRequest) -> Result<(Staging, Arc<PlaintextCopy>)> {
        let OutputRequest { file_id, file_key, layout, kind, path: requested_path, mount_point } = request;
        let (path, directory) = resolve_output_path(requested_path)?;
        if kind == ShareKind::File && requested_path.as_os_str().as_bytes().ends_with(b"/") {
            return Err(StoreError::OutputNamesDirectory { path: requested_path.to_owned() });
        }
        self.remove_unrecorded_stagings(&directory);
        let canonical_directory = fs::canonicalize(&directory).add_context("resolve", &directory)?;
        let mount_point = mount_point.map_or_else(|| find_mount_point(&canonical_directory), Ok);
        let mount_point = mount_point.add_context("inspect", &directory)?;
        let [output_path, mount_point] = [&path, mount_point].map(|path| path.as_os_str().as_bytes().to_vec().into());
        let suffix = format!("{:016x}", rand::random::<u64>());
        let (size_bytes, staging_name) = (layout.size_bytes(), format!("{}{suffix}", self.staging_prefix));
        let header = Header { size_bytes, kind, output_path, mount_point, staging_name, publication: None };
        let record_path = self.pieces.get_directory()?.join(format!("{file_id}.{suffix}.{STAGING_EXTENSION}"));
        let record = RecordEncoder::with_header(file_id, &header).bytes;
        create_file(&record_path, &record, 0o600).add_context("write", &record_path)?;
        // A full or failing data directory does not prevent a fetch to another volume.
        let _ = fs::DirBuilder::new().mode(0o700).create(&self.header_directory);
        let _ = create_file(&self.get_header_path(&record_path), &record, 0o600);
        self.staging_names.lock().insert(header.staging_name.clone());
        let staging = Staging { file_id, header: header.clone(), record_path: record_path.clone() };
        let staging_directory = header.get_staging_directory();
        staging_directory.create(header.mount_point(), &path).inspect_err(|error| match error {
            StoreError::VolumeUnmounted { .. } => drop(self.delete_staging_record(&staging)),
            _ => drop(self.remove_staging(&staging)),
        })?;
        let create_output = || StagedOutput::create(&path, staging_directory, kind, size_bytes);
        let output = self.pieces.allocate_output(&directory, create_output);
        let allocation = output.inspect_err(|_| drop(self.remove_staging(&staging)))?;
        let (content, volume_access) = (Content::Staged(allocation.0.clone()), self.volume_access.clone());
        let backing = Backing { header, record_path, content, volume_access };
        let (pieces, record_bytes) = (vec![None; layout.piece_count() as usize], record.len() as u64);
        let copy = PlaintextCopy::new(file_id, layout, file_key, backing, pieces, record_bytes, Some(allocation));
        Ok((staging, Arc::new(copy)))
    }

    /// Opens a closed staging with its recorded pieces. Returns `None` if nothing of it can be used.
    pub fn resume_staging(&self, staging: &Staging, file_key: &FileKey) -> Result<Option<Arc<PlaintextCopy>>> {
        staging.check_mounted()?;
        let (path, directory) = (staging.output_path(), staging.header.get_staging_directory());
        directory.release_reservation(path).add_context("remove the reservation", path)?;
        let result = self.load_copy(staging.file_id, file_key, &staging.record_path, |layout, listing, pieces| {
            let indexes = (0..).zip(pieces).filter_map(|(index, piece)| piece.and(Some(index)));
            let ranges = indexes.map(|index| get_piece_range(layout, index));
            let open_output = || StagedOutput::open(path, directory.clone(), listing, layout.size_bytes(), ranges);
            self.pieces.allocate_output(&directory.0, open_output).map(Some)
        });
        match result {
            Err(StoreError::StagingLost { .. }) => Ok(None),
            Err(_) if !directory.0.exists() => Ok(None),
            result => result,
        }
    }

    /// Deletes whatever a closed or published staging has left. Fails while its volume is not mounted.
    pub fn remove_staging(&self, staging: &Staging) -> Result<()> {
        staging.check_mounted()?;
        let (mount_point, directory) = (staging.header.mount_point(), staging.header.get_staging_directory());
        let staged_at = fs::metadata(&staging.record_path).and_then(|metadata| metadata.created()).ok();
        let directory = directory.follow_rename(mount_point).follow_move(mount_point, staged_at);
        let result = directory.release_reservation(staging.output_path()).and_then(|()| directory.remove());
        result.add_context("remove", &directory.0)?;
        // Power loss must not bring the directory back without its record.
        allow_missing(sync_parent_directory(&directory.0)).add_context("remove", &directory.0)?;
        staging.check_mounted()?;
        self.delete_staging_record(staging)
    }

    fn delete_staging_record(&self, staging: &Staging) -> Result<()> {
        self.staging_names.lock().remove(&staging.header.staging_name);
        // The next start deletes a header that stays.
        let _ = fs::remove_file(self.get_header_path(&staging.record_path));
        allow_missing(fs::remove_file(&staging.record_path)).map(drop).add_context("delete", &staging.record_path)
    }

    /// Makes the published `copy` the output from which `file_id` is served, in place of any earlier one.
    pub fn record_output(&self, file_id: FileId, copy: &PlaintextCopy) -> Result<OutputSummary> {
        let record_path = self.get_output_record_path(file_id)?;
        copy.write_record(record_path.clone())?;
        summarize_output(file_id, &record_path)?.ok_or(StoreError::CopyLost { file_id })
    }

    pub fn open_output(&self, file_id: FileId, file_key: &FileKey) -> Result<Option<Arc<PlaintextCopy>>> {
        let record_path = self.get_output_record_path(file_id)?;
        let result = self.load_copy(file_id, file_key, &record_path, |_, _, pieces| {
            pieces.iter().all(Option::is_some).then_some(None).ok_or(StoreError::CopyLost { file_id })
        });
        if let Ok(None) | Err(StoreError::CopyLost { .. }) = result {
            return self.forget_output(file_id).map(|()| None);
        }
        Ok(result?.filter(|copy| copy.is_readable()))
    }

    /// Rewrites the record of `file_id` if an earlier release has left its attributes unsealed. Keeps its mtime.
    pub fn seal_attributes(&self, file_id: FileId, get_key: impl FnOnce() -> Option<FileKey>) -> Result<()> {
        let record_path = self.get_output_record_path(file_id)?;
        let Some(mut record) = RecordReader::open(&record_path, file_id)? else { return Ok(()) };
        record.read_listing(None).add_context("read", &record_path)?;
        if record.has_plain_attributes
            && let Some(file_key) = get_key()
            && let Some(summary) = summarize_output(file_id, &record_path)?
            && let Some(copy) = self.open_output(file_id, &file_key)?
        {
            copy.write_record(record_path.clone())?;
            let result = fs::File::open(&record_path).and_then(|file| file.set_modified(summary.publication_time));
            result.add_context("set the modification time of", &record_path)?;
        }
        Ok(())
    }

    /// Deletes the record of the published output of `file_id`. The output itself belongs to the user.
    pub fn forget_output(&self, file_id: FileId) -> Result<()> {
        let record_path = self.get_output_record_path(file_id)?;
        allow_missing(fs::remove_file(&record_path)).map(drop).add_context("delete", &record_path)
    }

    pub fn list_outputs(&self) -> Result<Vec<OutputSummary>> {
        let mut summaries = Vec::new();
        for (file_id, record_path) in self.list_records(OUTPUT_EXTENSION)? {
            match summarize_output(file_id, &record_path) {
                Ok(Some(summary)) => summaries.push(summary),
                Err(error @ StoreError::UnsupportedVersion { .. }) => return Err(error),
                Ok(None) | Err(_) => drop(fs::remove_file(record_path)),
            }
        }
        Ok(summaries)
    }

    /// Whether `file_id` has a staged or published output, or that cannot be determined.
    pub fn has_record(&self, file_id: FileId) -> bool {
        [STAGING_EXTENSION, OUTPUT_EXTENSION].into_iter().any(|extension| {
            self.list_records(extension).map_or(true, |records| records.iter().any(|(other, _)| *other == file_id))
        })
    }

    /// Returns a function that reads the published directory `file_id` at an offset, if it is unchanged at `path`. Unlike
    /// a `Source`, it takes a directory's times, modes and attributes from the record, because the volume may have changed them.
    pub fn open_recorded_stream(&self, file_id: FileId, file_key: &FileKey, path: &Path) -> Option<StreamReader> {
        let mut record = RecordReader::open(&self.get_output_record_path(file_id).ok()?, file_id).ok()??;
        let (listing, header) = (record.read_listing(Some(file_key)).ok()??, record.header);
        let is_unchanged = inspect_content(path, Some(&listing)).ok()?.0.fingerprint == header.publication?.fingerprint;
        // The fingerprint covers only the regular files.
        let mut other_entries = listing.entries().iter().filter(|entry| !matches!(entry.kind, EntryKind::File { .. }));
        let is_complete = other_entries.all(|entry| measure_item(path, entry).is_some());
        (is_unchanged && is_complete && header.output_path() == path).then(|| -> StreamReader {
            Box::new(move |offset, buffer| read_content(header.output_path(), Some(&listing), offset, buffer))
        })
    }

    /// Inspects each file of the published output of `file_id`, without opening it.
    pub fn check_output(&self, file_id: FileId) -> OutputCondition {
        let Ok(record_path) = self.get_output_record_path(file_id) else { return OutputCondition::Unmounted };
        let Ok(Some(mut record)) = RecordReader::open(&record_path, file_id) else { return OutputCondition::Lost };
        let actual = record.read_listing(None).and_then(|listing| {
            self.volume_access.retry_failed_read(&record.header, listing.clone())?;
            inspect_content(record.header.output_path(), listing.as_deref())
        });
        if actual.as_ref().is_err_and(|error| !content::is_lasting_error(error)) {
            return OutputCondition::Unmounted;
        }
        match actual.ok().map(|(publication, _)| publication).zip(record.header.publication) {
            Some((actual, expected)) if actual.fingerprint == expected.fingerprint => OutputCondition::Unchanged,
            _ if is_mounted(record.header.mount_point()) => OutputCondition::Lost,
            _ => OutputCondition::Unmounted,
        }
    }

    /// `open_staging` returns `None` for a published output.
    fn load_copy(
        &self,
        file_id: FileId,
        file_key: &FileKey,
        record_path: &Path,
        open_staging: impl FnOnce(
            PieceLayout,
            Option<Arc<PackedListing>>,
            &[Option<SignedHash>],
        ) -> Result<Option<Arc<OutputAllocation>>>,
    ) -> Result<Option<Arc<PlaintextCopy>>> {
        let Some(mut record) = RecordReader::open(record_path, file_id)? else { return Ok(None) };
        let listing = record.read_listing(Some(file_key)).add_context("read", record_path)?;
        if listing.is_some() != (record.header.kind == ShareKind::Directory) {
            return Ok(None);
        }
        let pieces = record.read_pieces().add_context("read", record_path)?;
        let RecordReader { header, layout, offset, .. } = record;
        let allocation = open_staging(layout, listing.clone(), &pieces)?;
        let content =
            allocation.as_ref().map_or(Content::Published(listing), |output| Content::Staged(output.0.clone()));
        let backing =
            Backing { header, record_path: record_path.to_owned(), content, volume_access: self.volume_access.clone() };
        Ok(Some(Arc::new(PlaintextCopy::new(file_id, layout, file_key, backing, pieces, offset, allocation))))
    }

    /// Returns the stagings of which only the header is left. They can be removed, but not resumed.
    fn list_unrecorded_stagings(&self) -> Vec<Staging> {
        let load_staging = |entry: fs::DirEntry| {
            let (header_path, record_path) = (entry.path(), self.pieces.directory().join(entry.file_name()));
            let file_id = parse_file_id(&header_path).filter(|_| !record_path.exists())?;
            Some(Staging { file_id, header: RecordReader::open(&header_path, file_id).ok()??.header, record_path })
        };
        fs::read_dir(&self.header_directory)
            .into_iter()
            .flatten()
            .map_while(Result::ok)
            .filter_map(load_staging)
            .collect()
    }

    fn get_header_path(&self, record_path: &Path) -> PathBuf {
        self.header_directory.join(record_path.file_name().expect("a record has a file name"))
    }

    fn remove_unrecorded_stagings(&self, directory: &Path) {
        for entry in fs::read_dir(directory).into_iter().flatten().map_while(Result::ok) {
            let is_unrecorded =
                |name: &str| name.starts_with(&self.staging_prefix) && !self.staging_names.lock().contains(name);
            if entry.file_name().to_str().is_some_and(is_unrecorded) {
                // The next staging in this directory repeats it after an error.
                let _ = StagingDirectory(entry.path()).remove();
            }
        }
    }

    fn get_output_record_path(&self, file_id: FileId) -> Result<PathBuf> {
        Ok(self.pieces.get_directory()?.join(format!("{file_id}.{OUTPUT_EXTENSION}")))
    }

    fn list_records(&self, extension: &str) -> Result<Vec<(FileId, PathBuf)>> {
        let parse_name = |path: PathBuf| Some((parse_file_id(&path)?, path));
        Ok(self.list_paths(extension)?.into_iter().filter_map(parse_name).collect())
    }

    fn list_paths(&self, extension: &str) -> Result<Vec<PathBuf>> {
        let directory = self.pieces.get_directory()?;
        let entries = fs::read_dir(directory).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let paths = entries.add_context("list", directory)?.into_iter().map(|entry| entry.path());
        Ok(paths.filter(|path| path.extension().is_some_and(|actual| actual == extension)).collect())
    }
}

fn parse_file_id(record_path: &Path) -> Option<FileId> {
    record_path.file_prefix()?.to_str()?.parse().ok()
}

fn summarize_output(file_id: FileId, record_path: &Path) -> Result<Option<OutputSummary>> {
    let Some(RecordReader { header, .. }) = RecordReader::open(record_path, file_id)? else { return Ok(None) };
    let time =
        fs::metadata(record_path).and_then(|metadata| metadata.modified()).add_context("inspect", record_path)?;
    Ok(header.publication.map(|publication| OutputSummary {
        file_id,
        size_bytes: header.size_bytes,
        mount_point: header.mount_point().to_owned(),
        file_count: publication.file_count,
        publication_time: time,
    }))
}

/// Keeps the record while the parent of its directory is missing, because that volume may be reconnected.
fn remove_earlier_staging(record_path: &Path) {
    // The store's directory may also have files of the user.
    if !record_path.file_name().is_some_and(|name| name.as_bytes().starts_with(STAGING_PREFIX.as_bytes())) {
        return;
    }
    let Ok(record) = fs::read(record_path) else { return };
    let path = Path::new(OsStr::from_bytes(&record));
    // A torn record may name an ancestor of the staging directory, which must never be removed.
    let is_torn = path.file_name() != record_path.file_stem();
    if is_torn || (path.parent().is_some_and(Path::exists) && StagingDirectory(path.to_owned()).remove().is_ok()) {
        let _ = fs::remove_file(record_path);
    }
}
