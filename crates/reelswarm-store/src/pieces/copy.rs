//! One partial or complete ciphertext copy.
//!
//! Piece reads and writes are positional and hold no lock during I/O. A handle becomes permanently invalid when an
//! fsync fails, because the kernel may then serve data that is not on disk, or when its file is deleted or truncated.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use reelswarm_crypto::{Digest, FileId, PieceLayout, RangeDecryptor, SignedHash, hash_piece, hash_split_piece};

use super::format::{self, PieceMetadata, Record};
use super::state::{CopyState, ReplayedLog};
use crate::buffer::PooledBuffer;
use crate::bulk_writer::BulkWriter;
use crate::error::{IoContext, Result, StoreError, allow_missing};
use crate::file_io::sync_directory;
use crate::plaintext::get_piece_range;
use crate::read_back::{DriveLoad, Location, ReadBack, WriteGuard};

pub(super) const COPY_MODE: u32 = 0o600;
/// The mode of a new copy until its commit. The execute bit tells it from a copy that a user has made read-only.
pub(super) const GUARDED_COPY_MODE: u32 = 0o500;
/// A first verification that starts later than this after the commit reads every piece.
const MAX_VERIFICATION_DELAY: Duration = Duration::from_mins(10);

/// Dropping the last handle discards the progress made after the last [`Self::checkpoint`].
pub struct StoredCopy {
    file_id: FileId,
    has_costly_sync: bool,
    layout: PieceLayout,
    path: PathBuf,
    file: File,
    /// The device and inode numbers of `file`.
    identity: (u64, u64),
    is_invalid: AtomicBool,
    /// The file has unreadable, corrupt or unmarked records after `log_end`. The first append removes them.
    has_damaged_log: AtomicBool,
    state: Mutex<CopyState>,
    write_finished: Condvar,
    writer: BulkWriter,
    /// The end offset of the last marker. Its lock serializes log appends, and is acquired before `state`.
    log_end: Mutex<u64>,
    read_back: Arc<ReadBack>,
    /// The time of the first commit, until the first verification.
    unverified_since: Mutex<Option<Instant>>,
}

impl StoredCopy {
    /// Replays the log of `file` and removes a torn record after its last marker. A damaged log is kept
    /// until a repair has pieces to record: the error may be transient, and this copy the last one.
    pub(super) fn load(
        file: File,
        path: PathBuf,
        file_id: FileId,
        layout: PieceLayout,
        guard: WriteGuard,
    ) -> Result<Self> {
        let ReplayedLog { state, log_end, has_read_error, has_unmarked_pieces } =
            CopyState::replay_log(&file, file_id, layout);
        let metadata = file.metadata().add_context("inspect", &path)?;
        let has_damaged_log = !state.is_committed
            && metadata.len() > log_end
            && (has_read_error
                || has_unmarked_pieces
                || format::ends_with_commit_marker(&file, file_id, metadata.len()).unwrap_or(true));
        if metadata.len() != log_end && !has_damaged_log {
            // Without the sync, power loss could bring back an old marker behind new, unsynced records.
            file.set_len(log_end).and_then(|()| reelswarm_sys::sync_file(&file)).add_context("resize", &path)?;
        }
        guard.add_file(0, || file.metadata());
        guard.watch_file(0, &file, &path);
        Ok(Self {
            read_back: ReadBack::new(layout.size_bytes(), guard).into(),
            unverified_since: Mutex::new(None),
            file_id,
            has_costly_sync: reelswarm_sys::fills_holes(&path),
            layout,
            path,
            file,
            identity: (metadata.dev(), metadata.ino()),
            is_invalid: AtomicBool::new(false),
            has_damaged_log: AtomicBool::new(has_damaged_log),
            state: Mutex::new(state),
            write_finished: Condvar::new(),
            writer: BulkWriter::default(),
            log_end: Mutex::new(log_end),
        })
    }

    pub fn file_id(&self) -> FileId {
        self.file_id
    }

    pub fn layout(&self) -> PieceLayout {
        self.layout
    }

    /// Returns the root over the hashes of the present pieces, which is the manifest root once the copy is complete.
    pub fn compute_manifest_root(&self) -> Digest {
        self.state.lock().compute_manifest_root(self.layout)
    }

    /// Whether every piece is present, durable or not.
    pub fn is_complete(&self) -> bool {
        self.is_valid() && self.state.lock().is_complete()
    }

    pub fn has_piece(&self, piece_index: u32) -> bool {
        self.is_valid() && self.state.lock().get_piece(piece_index).is_some()
    }

    pub fn count_pieces(&self) -> usize {
        self.state.lock().present_count
    }

    pub fn list_present_pieces(&self) -> Vec<u32> {
        let state = self.state.lock();
        (0..self.layout.piece_count()).filter(|&index| self.is_valid() && state.get_piece(index).is_some()).collect()
    }

    /// Whether the copy was committed and no damage has been detected since. Performs no I/O.
    pub fn is_committed(&self) -> bool {
        self.is_valid() && self.state.lock().is_committed
    }

    /// Returns the device number of the store's volume, and the load of its drive.
    pub(crate) fn get_drive(&self) -> (u64, &DriveLoad) {
        (self.identity.0, self.read_back.drive_load())
    }

    pub(crate) fn has_costly_sync(&self) -> bool {
        self.has_costly_sync
    }

    pub(super) fn has_damaged_log(&self) -> bool {
        self.has_damaged_log.load(Ordering::Acquire)
    }

    /// If this is false, replace the handle by calling `PieceStore::create_copy`.
    pub fn is_valid(&self) -> bool {
        !self.is_invalid.load(Ordering::Acquire)
    }

    /// Stores `ciphertext`, which includes the tag, unless the piece is present. The caller has verified both arguments.
    pub fn write_piece(&self, piece_index: u32, ciphertext: &[u8], signed_hash: SignedHash) -> Result<()> {
        self.check_valid()?;
        if piece_index >= self.layout.piece_count() || ciphertext.len() != self.layout.ciphertext_len(piece_index) {
            return Err(self.build_mismatch(format!("it has no piece {piece_index} of {} bytes", ciphertext.len())));
        }
        let (data, &tag) = ciphertext.split_last_chunk().expect("ciphertext_len includes the tag");
        let offset = format::get_piece_offset(self.layout, piece_index);
        let mut state = self.state.lock();
        // A sharer can sign two versions of one piece, and concurrent writes would mix them.
        self.write_finished.wait_while(&mut state, |state| state.writing_pieces.contains(&piece_index));
        if state.get_piece(piece_index).is_some() {
            return Ok(());
        }
        state.writing_pieces.insert(piece_index);
        let result =
            MutexGuard::unlocked(&mut state, || self.run_write(|| self.writer.write_at(&self.file, offset, data)));
        state.writing_pieces.remove(&piece_index);
        self.write_finished.notify_all();
        result.add_context("write", &self.path)?;
        state.set_piece(piece_index, Some(PieceMetadata { tag: tag.into(), signed_hash }));
        self.read_back.record_write(get_piece_range(self.layout, piece_index));
        Ok(())
    }

    /// Returns the verified ciphertext of a piece, including its tag.
    ///
    /// Damage of any kind makes the piece absent and the copy uncommitted, and returns [`StoreError::CorruptPiece`].
    pub fn read_piece(&self, piece_index: u32) -> Result<(PooledBuffer, SignedHash)> {
        let file_id = self.file_id;
        let corrupt_piece = StoreError::CorruptPiece { file_id, piece_index };
        match self.check_data_file() {
            Err(StoreError::CopyLost { .. }) => return Err(corrupt_piece),
            result => result?,
        }
        let metadata = self.require_piece(&self.state.lock(), piece_index)?;
        let Some(ciphertext) = self.read_verified_data(piece_index, metadata) else {
            self.discard_piece(piece_index);
            return Err(corrupt_piece);
        };
        Ok((ciphertext, metadata.signed_hash))
    }

    /// Fills `buffer` with plaintext from `offset` of the file, which may be damaged.
    pub fn read_unverified(
        &self,
        decryptor: &RangeDecryptor,
        mut offset: u64,
        mut buffer: &mut [u8],
    ) -> std::io::Result<()> {
        self.file.read_exact_at(buffer, format::get_piece_offset(self.layout, 0) + offset)?;
        let piece_bytes = self.layout.piece_bytes() as u64;
        while !buffer.is_empty() {
            let (piece_index, start) = ((offset / piece_bytes) as u32, offset % piece_bytes);
            let (part, rest) = buffer.split_at_mut(buffer.len().min((piece_bytes - start) as usize));
            decryptor.decrypt_range(piece_index, start as usize, part);
            (offset, buffer) = (offset + part.len() as u64, rest);
        }
        Ok(())
    }

    /// Drops `range` of the file's content from the page cache.
    pub(crate) fn evict_range(&self, range: Range<u64>) {
        let start = format::get_piece_offset(self.layout, 0);
        if reelswarm_sys::should_evict(&self.path, self.layout.size_bytes()) {
            reelswarm_sys::advise_cache(
                &self.file,
                start + range.start..start + range.end,
                reelswarm_sys::CacheAdvice::Evict,
            );
        }
    }

    /// Rereads the pieces that were discarded after a commit, and makes those present that are intact, as they are
    /// after a transient read error. Returns their count.
    pub fn restore_pieces(&self) -> usize {
        let discarded_pieces = self.state.lock().discarded_pieces.clone();
        let mut restored_count = 0;
        for (piece_index, metadata) in discarded_pieces {
            if self.read_verified_data(piece_index, metadata).is_some() {
                let mut state = self.state.lock();
                if state.get_piece(piece_index).is_none() && !state.writing_pieces.contains(&piece_index) {
                    state.set_piece(piece_index, Some(metadata));
                    restored_count += 1;
                }
            }
        }
        restored_count
    }

    /// Makes the pieces stored so far survive power loss.
    pub fn checkpoint(&self) -> Result<()> {
        self.persist_changes(None)
    }

    /// Checks that every piece is present and that the hashes match `manifest_root`, then makes the copy durable.
    /// If the hashes do not match and the copy was never committed, discards every piece so that a retry can succeed.
    pub fn commit(&self, manifest_root: Digest) -> Result<()> {
        let result = self.persist_changes(Some(manifest_root));
        if matches!(result, Err(StoreError::ManifestMismatch { .. })) {
            self.checkpoint()?;
        }
        result
    }

    /// Reads the pieces back that are synced and due, so that the first verification can omit them.
    pub fn read_behind_writes(&self) -> bool {
        let is_expected = |chunk: Range<u64>, data: &[u8]| self.has_expected_data(chunk.start, data);
        self.read_back.read_behind_writes(self.locate_data(), || self.is_valid(), is_expected)
    }

    /// Returns the reads behind the writes, to the first verification of a new copy.
    pub(super) fn take_read_back(&self) -> Option<Arc<ReadBack>> {
        let commit_time = self.unverified_since.lock().take()?;
        (commit_time.elapsed() < MAX_VERIFICATION_DELAY).then(|| self.read_back.clone())
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    pub(super) fn locate_data(&self) -> Location<'_> {
        Location::File { path: &self.path, start_offset: format::get_piece_offset(self.layout, 0) }
    }

    /// Whether `data` is the present piece at `offset` of the content, without its tag.
    pub(super) fn has_expected_data(&self, offset: u64, data: &[u8]) -> bool {
        let metadata = self.state.lock().get_piece((offset / self.layout.piece_bytes() as u64) as u32).copied();
        metadata.is_some_and(|metadata| hash_split_piece(data, &metadata.tag) == metadata.signed_hash.hash)
    }

    /// The drive lacks the piece at `range` of the content.
    pub(super) fn discard_unreadable_piece(&self, range: Range<u64>) {
        // The page cache may still have the piece, and `restore_pieces` would then accept it without a new write.
        let start = format::get_piece_offset(self.layout, 0);
        self.evict_cached_range(start + range.start..start + range.end);
        self.discard_piece((range.start / self.layout.piece_bytes() as u64) as u32);
    }

    /// A failure says nothing about the copy.
    fn evict_cached_range(&self, range: Range<u64>) {
        // Through a read-only descriptor, no system can change the file's ctime.
        let _ = File::open(&self.path).and_then(|file| reelswarm_sys::evict_cached_range(&file, range));
    }

    /// Reads the header and the log from the drive, to detect damage to metadata that this handle has cached.
    pub(super) fn verify_metadata(&self) -> Result<()> {
        let log_end = self.log_end.lock();
        self.check_file(*log_end)?;
        self.evict_cached_range(0..1);
        self.evict_cached_range(format::get_log_offset(self.layout)..*log_end);
        let replayed_end = CopyState::replay_log(&self.file, self.file_id, self.layout).log_end;
        if replayed_end != *log_end || format::read_header(&self.file, self.file_id, &self.path)? != Some(self.layout) {
            self.mark_invalid();
        }
        self.check_valid()
    }

    /// Invalidates this handle and waits for its log append, so that another handle can own the file.
    pub(super) fn revoke_handle(&self) {
        self.mark_invalid();
        drop(self.log_end.lock());
    }

    /// Frees the blocks of the deleted file, which would otherwise last until every upload has dropped its handle.
    pub(super) fn free_blocks(&self) {
        if self.file.metadata().is_ok_and(|metadata| metadata.nlink() == 0) {
            let _ = self.file.set_len(0);
        }
    }

    fn mark_invalid(&self) {
        self.is_invalid.store(true, Ordering::Release);
    }

    fn check_valid(&self) -> Result<()> {
        if self.is_valid() { Ok(()) } else { Err(StoreError::CopyLost { file_id: self.file_id }) }
    }

    pub(super) fn check_data_file(&self) -> Result<()> {
        self.check_file(format::get_log_offset(self.layout))
    }

    /// Inspects the path, not the descriptor: a descriptor still reads a file that was unlinked or moved away.
    pub(super) fn check_file(&self, min_file_bytes: u64) -> Result<()> {
        let metadata = allow_missing(fs::metadata(&self.path)).add_context("inspect", &self.path)?;
        if !metadata.is_some_and(|found| (found.dev(), found.ino()) == self.identity && found.len() >= min_file_bytes) {
            self.mark_invalid();
        }
        self.check_valid()
    }

    /// Whether the file was neither deleted, replaced nor truncated, and a damaged log has not become readable. Never
    /// waits for a running checkpoint, which checks the log length itself.
    pub(super) fn is_file_intact(&self) -> bool {
        let Some(log_end) = self.log_end.try_lock() else {
            return self.check_data_file().is_ok();
        };
        self.check_file(*log_end).is_ok()
            && !(self.has_damaged_log()
                && CopyState::replay_log(&self.file, self.file_id, self.layout).log_end > *log_end)
    }

    fn require_piece(&self, state: &CopyState, piece_index: u32) -> Result<PieceMetadata> {
        state.get_piece(piece_index).copied().ok_or(StoreError::MissingPiece { file_id: self.file_id, piece_index })
    }

    fn read_verified_data(&self, piece_index: u32, metadata: PieceMetadata) -> Option<PooledBuffer> {
        let mut ciphertext = PooledBuffer::new(self.layout.ciphertext_len(piece_index));
        let (data, tag) = ciphertext.split_at_mut(self.layout.plaintext_len(piece_index));
        self.file.read_exact_at(data, format::get_piece_offset(self.layout, piece_index)).ok()?;
        tag.copy_from_slice(metadata.tag.as_slice());
        (hash_piece(&ciphertext) == metadata.signed_hash.hash).then_some(ciphertext)
    }

    fn discard_piece(&self, piece_index: u32) {
        let was_committed = {
            let mut state = self.state.lock();
            let was_committed = state.is_committed;
            state.set_piece(piece_index, None);
            was_committed
        };
        if was_committed {
            // Supersedes the commit marker. If this fails, the first read after a restart detects the damage again.
            let _ = self.checkpoint();
        }
    }

    /// Appends the dirty metadata, then a commit marker if `manifest_root` is given or a checkpoint marker otherwise.
    fn persist_changes(&self, manifest_root: Option<Digest>) -> Result<()> {
        let mut log_end = self.log_end.lock();
        self.check_file(*log_end)?;
        let (records, change_count) = {
            let mut state = self.state.lock();
            if let Some(expected_root) = manifest_root {
                self.check_complete(&mut state, expected_root)?;
            }
            let records = state.build_dirty_records();
            if records.is_empty() && (manifest_root.is_none() || state.is_committed) {
                return Ok(());
            }
            (records, state.dirty_pieces.len())
        };
        if manifest_root.is_some() && has_guarded_mode(&self.file) {
            let result = self.read_back.guard().end_protection(0, &self.file, COPY_MODE);
            reelswarm_sys::allow_unsupported(result).add_context("set the mode of", &self.path)?;
        }
        let marker = if manifest_root.is_some() { Record::CommitMarker } else { Record::CheckpointMarker };
        // The truncation keeps a later handle from reading a marker that is only in the page cache.
        *log_end = self.append_transaction(*log_end, &records, &marker).inspect_err(|_| {
            if self.file.set_len(*log_end).is_err() {
                self.mark_invalid();
            }
        })?;
        self.check_file(*log_end)?;

        let mut state = self.state.lock();
        if manifest_root.is_some() && !state.was_ever_committed {
            *self.unverified_since.lock() = Some(Instant::now());
        }
        state.apply_marker(&marker, change_count);
        // Every piece was present above, so a piece that is dirty now was found corrupt during the sync.
        if let (Some(_), Some(&piece_index)) = (manifest_root, state.dirty_pieces.first()) {
            return Err(StoreError::CorruptPiece { file_id: self.file_id, piece_index });
        }
        Ok(())
    }

    fn check_complete(&self, state: &mut CopyState, expected: Digest) -> Result<()> {
        (0..self.layout.piece_count()).try_for_each(|index| self.require_piece(state, index).map(drop))?;
        let actual = state.compute_manifest_root(self.layout);
        if actual == expected {
            return Ok(());
        }
        if !state.was_ever_committed {
            (0..self.layout.piece_count()).for_each(|index| state.set_piece(index, None));
        }
        Err(StoreError::ManifestMismatch { expected, actual })
    }

    /// Returns the end offset of `marker`.
    fn append_transaction(&self, offset: u64, records: &[Record], marker: &Record) -> Result<u64> {
        if self.has_damaged_log() {
            self.file.set_len(offset).add_context("resize", &self.path)?;
            self.sync_file()?;
            self.has_damaged_log.store(false, Ordering::Release);
        }
        let marker_offset = records.iter().try_fold(offset, |offset, record| self.append_record(offset, record))?;
        // The disk may reorder writes: without this sync the marker could survive power loss and the pieces not.
        self.sync_file()?;
        if offset == format::get_log_offset(self.layout) {
            let directory = self.path.parent().expect("a copy is inside the store directory");
            sync_directory(directory).inspect_err(|_| self.mark_invalid())?;
        }
        let end = self.append_record(marker_offset, marker)?;
        self.sync_file()?;
        Ok(end)
    }

    fn append_record(&self, offset: u64, record: &Record) -> Result<u64> {
        let frame = format::encode_record(self.file_id, offset, record);
        self.run_write(|| reelswarm_sys::write_at(&self.file, offset, &frame)).add_context("write", &self.path)?;
        Ok(offset + frame.len() as u64)
    }

    fn run_write<T>(&self, write: impl FnOnce() -> T) -> T {
        self.read_back.guard().run_write(0, &self.file, write)
    }

    fn sync_file(&self) -> Result<()> {
        let result = self.read_back.run_sync(|| reelswarm_sys::sync_file(&self.file));
        result.inspect_err(|_| self.mark_invalid()).add_context("sync", &self.path)
    }

    fn build_mismatch(&self, reason: String) -> StoreError {
        StoreError::CopyMismatch { file_id: self.file_id, reason }
    }
}

pub(super) fn has_guarded_mode(file: &File) -> bool {
    file.metadata().is_ok_and(|metadata| metadata.mode() & 0o777 == GUARDED_COPY_MODE)
}
