//! The pieces of one file, backed by a staged or published output (invariants I8 and I9).

use std::collections::HashSet;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::{Condvar, Mutex, RwLock};
use reelswarm_crypto::{
    Digest, FileId, FileKey, PieceCipher, PieceLayout, ShareKind, SignedHash, SubtreeHash, combine_subtrees,
    compute_manifest_root, hash_plaintext_piece,
};
use reelswarm_sys::is_mounted;

use super::content::{FileStamp, get_piece_range, inspect_content, is_lasting_error, read_content, read_stamp};
use super::deferred::DeferredPieces;
use super::record::{Header, RecordEncoder, RecordReader};
use super::reorder_buffer::ReorderBuffer;
use super::volume_access::VolumeAccess;
use crate::attributes::FileMetadata;
use crate::buffer::PooledBuffer;
use crate::error::{IoContext, Result, StoreError};
use crate::file_io::{open_for_reading, open_private_file, replace_file};
use crate::listing::PackedListing;
use crate::output::{DEFERRED_NAME, StagedOutput};
use crate::pieces::OutputAllocation;
use crate::read_back::{DriveLoad, ProgressCheck};

pub struct PlaintextCopy {
    file_id: FileId,
    layout: PieceLayout,
    file_key: FileKey,
    cipher: PieceCipher,
    /// Held for reading during each access, so that none follows the publication or [`Self::close`].
    backing: RwLock<Backing>,
    is_invalid: AtomicBool,
    has_costly_sync: bool,
    /// See [`StagedOutput::inspect_drive`]. It needs no lock that a hung volume can hold.
    drive: Option<(u64, Arc<DriveLoad>)>,
    /// Only for a volume without holes. Its lock is acquired before that of `pieces`, and held during writes.
    reorder_buffer: Option<Mutex<ReorderBuffer>>,
    allocation: Mutex<Option<Arc<OutputAllocation>>>,
    missing_listing_count: AtomicU32,
    pieces: Mutex<PieceTable>,
    write_finished: Condvar,
    /// Its lock is acquired before that of `pieces`.
    deferred_pieces: Mutex<DeferredPieces>,
    /// The length of the record of a staged output, and whether it has the listing.
    record_end: Mutex<(u64, bool)>,
    /// By entry index, or `None` if the output had changed before they were first needed.
    published_stamps: Arc<OnceLock<Option<Vec<Option<FileStamp>>>>>,
    /// The staged file after [`Self::unlink_staging`].
    unlinked_file: OnceLock<File>,
}

pub(super) struct Backing {
    pub header: Header,
    pub record_path: PathBuf,
    pub content: Content,
    pub volume_access: Arc<VolumeAccess>,
}

impl Backing {
    /// Calls `read` with the path and the listing of the content. For a published output, it always has a timeout.
    fn access_content<T: Send + 'static>(
        &self,
        has_timeout: bool,
        read: impl FnOnce(&Path, Option<&PackedListing>) -> std::io::Result<T> + Send + 'static,
    ) -> std::io::Result<T> {
        let (path, listing) = (self.header.get_content_path(), self.content.get_listing().cloned());
        let job = move || read(&path, listing.as_deref());
        match self.content {
            Content::Staged(_) if !has_timeout => job(),
            _ => self.volume_access.run_job(&self.header, job),
        }
    }
}

pub(super) enum Content {
    Staged(Arc<StagedOutput>),
    Published(Option<Arc<PackedListing>>),
}

impl Content {
    fn get_listing(&self) -> Option<&Arc<PackedListing>> {
        match self {
            Self::Staged(output) => output.get_listing(),
            Self::Published(listing) => listing.as_ref(),
        }
    }
}

#[derive(Default)]
struct PieceTable {
    signed_hashes: Vec<Option<SignedHash>>,
    /// Whether this handle has written each piece of a staged output, or has checked it. Empty after the publication.
    checked_flags: Vec<bool>,
    /// The hash of each piece of a staged output as it was last read back. The plaintext is hashed nowhere else.
    subtree_hashes: Vec<Option<SubtreeHash>>,
    unrecorded_pieces: Vec<(u32, SignedHash)>,
    writing_indexes: HashSet<u32>,
}

impl PieceTable {
    fn discard_piece(&mut self, index: usize) {
        (self.signed_hashes[index], self.checked_flags[index], self.subtree_hashes[index]) = (None, false, None);
    }
}

impl PlaintextCopy {
    pub(super) fn new(
        file_id: FileId,
        layout: PieceLayout,
        file_key: &FileKey,
        backing: Backing,
        signed_hashes: Vec<Option<SignedHash>>,
        record_bytes: u64,
        allocation: Option<Arc<OutputAllocation>>,
    ) -> Self {
        let subtree_count = if matches!(backing.content, Content::Staged(_)) { signed_hashes.len() } else { 0 };
        let end_index = signed_hashes.iter().rposition(Option::is_some).map_or(0, |index| index + 1);
        let deferred_path = backing.header.get_staging_directory().0.join(DEFERRED_NAME);
        let lacks_listing = backing.header.kind == ShareKind::Directory && backing.content.get_listing().is_none();
        Self {
            file_id,
            layout,
            file_key: file_key.clone(),
            cipher: PieceCipher::new(file_key),
            record_end: Mutex::new((record_bytes, backing.content.get_listing().is_some())),
            allocation: Mutex::new(allocation),
            missing_listing_count: u32::from(lacks_listing).into(),
            has_costly_sync: matches!(&backing.content, Content::Staged(_))
                && reelswarm_sys::fills_holes(&backing.header.get_content_path()),
            drive: if let Content::Staged(output) = &backing.content { output.inspect_drive() } else { None },
            reorder_buffer: matches!(&backing.content, Content::Staged(output) if output.lacks_holes())
                .then(|| ReorderBuffer::new(layout.piece_bytes(), end_index as u32).into()),
            backing: RwLock::new(backing),
            is_invalid: AtomicBool::new(false),
            pieces: Mutex::new(PieceTable {
                signed_hashes,
                checked_flags: vec![false; subtree_count],
                subtree_hashes: vec![None; subtree_count],
                ..PieceTable::default()
            }),
            write_finished: Condvar::new(),
            published_stamps: Arc::default(),
            unlinked_file: OnceLock::new(),
            deferred_pieces: Mutex::new(DeferredPieces::new(deferred_path, layout)),
        }
    }

    pub fn layout(&self) -> PieceLayout {
        self.layout
    }

    pub(crate) fn has_costly_sync(&self) -> bool {
        self.has_costly_sync
    }

    pub(crate) fn get_drive(&self) -> Option<(u64, &DriveLoad)> {
        self.drive.as_ref().map(|(device_number, load)| (*device_number, &**load))
    }

    pub fn is_valid(&self) -> bool {
        !self.is_invalid.load(Ordering::Acquire)
    }

    pub fn has_piece(&self, index: u32) -> bool {
        self.is_valid() && self.pieces.lock().signed_hashes[index as usize].is_some()
    }

    /// The first call on a staged output returns its allocation, which must last exactly as long as its lease.
    pub fn take_allocation(&self) -> Option<Arc<OutputAllocation>> {
        self.allocation.lock().take()
    }

    /// Returns the path that has the plaintext now, and the path of the output.
    pub fn get_paths(&self) -> (PathBuf, PathBuf) {
        let header = &self.backing.read().header;
        (header.get_content_path(), header.output_path().to_owned())
    }

    /// Returns `None` once the output is published.
    pub(crate) fn get_staged_output(&self) -> Option<Arc<StagedOutput>> {
        let Content::Staged(output) = &self.backing.read().content else { return None };
        Some(output.clone())
    }

    /// Runs `access` unless the copy is closed. [`Self::close`] waits for it.
    pub(crate) fn access_staging<T>(&self, access: impl FnOnce(&StagedOutput) -> Result<T>) -> Result<T> {
        match &self.backing.read().content {
            Content::Staged(output) if self.is_valid() => access(output),
            _ => Err(StoreError::CopyLost { file_id: self.file_id }),
        }
    }

    /// Returns how many of the first pieces should arrive in order, because other bytes would be written twice.
    pub fn count_ordered_pieces(&self) -> u32 {
        if self.reorder_buffer.is_some() { self.layout.piece_count() } else { self.count_missing_listing_pieces() }
    }

    /// Returns how many pieces at the start of a staged directory are known to be needed before any can be written.
    fn count_missing_listing_pieces(&self) -> u32 {
        self.missing_listing_count.load(Ordering::Acquire)
    }

    /// Decrypts `ciphertext` into the staged output, unless the piece is present. The caller has verified both arguments.
    pub fn write_piece(&self, index: u32, ciphertext: &[u8], signed_hash: SignedHash) -> Result<()> {
        let backing = self.backing.read();
        let Content::Staged(output) = &backing.content else { return Ok(()) };
        self.check_valid()?;
        let mut pieces = self.pieces.lock();
        // A sharer can sign two versions of one piece, and concurrent writes would mix them.
        self.write_finished.wait_while(&mut pieces, |pieces| pieces.writing_indexes.contains(&index));
        if pieces.signed_hashes[index as usize].is_some() {
            return Ok(());
        }
        pieces.writing_indexes.insert(index);
        drop(pieces);
        let result =
            self.defer_piece(output, index, ciphertext, signed_hash).and_then(|is_deferred| match is_deferred {
                true => self.write_deferred_pieces(output),
                false => self.write_in_order(output, index, ciphertext, signed_hash),
            });
        self.pieces.lock().writing_indexes.remove(&index);
        self.write_finished.notify_all();
        result
    }

    /// Returns `false`, and does nothing, unless the listing is incomplete.
    fn defer_piece(&self, output: &StagedOutput, index: u32, ciphertext: &[u8], hash: SignedHash) -> Result<bool> {
        if self.count_missing_listing_pieces() == 0 {
            return Ok(false);
        }
        let mut deferred_pieces = self.deferred_pieces.lock();
        deferred_pieces.insert_piece(index, ciphertext, hash).add_context("write", output.path())?;
        self.pieces.lock().signed_hashes[index as usize] = Some(hash);
        while output.get_listing().is_none() {
            let index = deferred_pieces.next_listing_index;
            let Some((ciphertext, _)) = deferred_pieces.read_piece(index).add_context("read", output.path())? else {
                break;
            };
            output.write_at(self.layout.plaintext_offset(index), &self.open_piece(index, &ciphertext)?)?;
            deferred_pieces.next_listing_index += 1;
        }
        let listing_count = output.get_missing_listing_bytes().unwrap_or(0).div_ceil(self.layout.piece_bytes());
        self.missing_listing_count.store(listing_count as u32, Ordering::Release);
        Ok(true)
    }

    fn write_deferred_pieces(&self, output: &StagedOutput) -> Result<()> {
        while output.get_listing().is_some() {
            let mut deferred_pieces = self.deferred_pieces.lock();
            let Some(index) = deferred_pieces.get_last_index() else { break };
            if let Some((ciphertext, hash)) = deferred_pieces.read_piece(index).add_context("read", output.path())? {
                self.write_in_order(output, index, &ciphertext, hash)?;
            }
            deferred_pieces.remove_last_piece().add_context("write", output.path())?;
        }
        Ok(())
    }

    fn open_piece(&self, index: u32, ciphertext: &[u8]) -> Result<PooledBuffer> {
        let mut plaintext = PooledBuffer::new(self.layout.plaintext_len(index));
        self.cipher.open_piece(index, ciphertext, &mut plaintext)?;
        Ok(plaintext)
    }

    fn write_in_order(&self, output: &StagedOutput, index: u32, ciphertext: &[u8], hash: SignedHash) -> Result<()> {
        let Some(mut buffer) = self.reorder_buffer.as_ref().map(Mutex::lock) else {
            return self.write_plaintext(output, index, ciphertext, hash);
        };
        buffer.insert_piece(index, ciphertext, hash);
        self.pieces.lock().signed_hashes[index as usize] = Some(hash);
        while let Some((index, (ciphertext, hash))) = buffer.take_due_piece() {
            let result = self.write_plaintext(output, index, &ciphertext, hash);
            result.inspect_err(|_| self.pieces.lock().discard_piece(index as usize))?;
        }
        Ok(())
    }

    fn write_plaintext(&self, output: &StagedOutput, index: u32, ciphertext: &[u8], hash: SignedHash) -> Result<()> {
        let plaintext = self.open_piece(index, ciphertext)?;
        output.write_at(self.layout.plaintext_offset(index), &plaintext)?;
        output.queue_read(get_piece_range(self.layout, index));
        let mut pieces = self.pieces.lock();
        pieces.signed_hashes[index as usize] = Some(hash);
        pieces.checked_flags[index as usize] = true;
        pieces.unrecorded_pieces.push((index, hash));
        Ok(())
    }

    /// Reads a piece and seals it again. A mismatch makes the piece absent, or ends the copy if it is published.
    pub fn read_piece(&self, index: u32) -> Result<(PooledBuffer, SignedHash)> {
        self.reseal_piece(index, false)
    }

    /// As [`Self::read_piece`], but also gives up on a staged output whose volume does not answer. That keeps the piece.
    pub fn read_piece_with_timeout(&self, index: u32) -> Result<(PooledBuffer, SignedHash)> {
        self.reseal_piece(index, true)
    }

    fn reseal_piece(&self, index: u32, has_timeout: bool) -> Result<(PooledBuffer, SignedHash)> {
        let (backing, file_id) = (self.backing.read(), self.file_id);
        self.check_valid()?;
        let corrupt_piece = StoreError::CorruptPiece { file_id, piece_index: index };
        let (signed_hash, is_unchecked) = {
            let pieces = self.pieces.lock();
            (pieces.signed_hashes[index as usize], pieces.checked_flags.get(index as usize) == Some(&false))
        };
        let signed_hash = signed_hash.ok_or(StoreError::MissingPiece { file_id, piece_index: index })?;
        if is_unchecked && let Some(result) = self.deferred_pieces.lock().read_piece(index).transpose() {
            return result.map_err(|_| corrupt_piece);
        }
        let reorder_buffer = self.reorder_buffer.as_ref().filter(|_| is_unchecked);
        if let Some(piece) = reorder_buffer.and_then(|buffer| buffer.lock().get_piece(index)) {
            return Ok(piece);
        }
        let mut buffer = PooledBuffer::new(self.layout.ciphertext_len(index));
        let (offset, length) = (self.layout.plaintext_offset(index), self.layout.plaintext_len(index));
        let result = match self.unlinked_file.get() {
            Some(file) => file.read_exact_at(&mut buffer[..length], offset).map(|()| buffer),
            None => backing.access_content(has_timeout, move |path, listing| {
                read_content(path, listing, offset, &mut buffer[..length]).map(|()| buffer)
            }),
        };
        let result = match (result, &backing.content) {
            (Err(error), Content::Staged(output)) if has_timeout && error.kind() == std::io::ErrorKind::TimedOut => {
                return Err(error).add_context("read", output.path());
            }
            (result, _) => result,
        };
        let is_lasting = result.as_ref().err().is_none_or(is_lasting_error);
        let Some(piece) = result.ok().and_then(|buffer| self.cipher.reseal_piece(index, buffer, signed_hash.hash))
        else {
            self.discard_piece(&backing, index, is_lasting);
            return Err(corrupt_piece);
        };
        if let (true, Content::Staged(output)) = (is_unchecked, &backing.content)
            && !std::mem::replace(&mut self.pieces.lock().checked_flags[index as usize], true)
        {
            output.queue_read(get_piece_range(self.layout, index));
        }
        Ok((piece.into_ciphertext(), signed_hash))
    }

    /// Fills `buffer` from `offset` of the published output without hashing it. Fails if a file that it reads has a new size
    /// or mtime, because a sharer could otherwise test guesses about the user's own edits.
    pub fn read_unverified(&self, offset: u64, buffer: &mut [u8]) -> std::io::Result<()> {
        let (backing, mut bytes) = (self.backing.read(), PooledBuffer::new(buffer.len()));
        let (stamps, publication) = (self.published_stamps.clone(), backing.header.publication);
        let bytes = backing.access_content(true, move |path, listing| {
            let stamps = stamps.get_or_init(|| {
                let (actual, stamps) = inspect_content(path, listing).ok()?;
                (actual.fingerprint == publication?.fingerprint).then_some(stamps)
            });
            read_content(path, listing, offset, &mut bytes)?;
            let is_unchanged = |index| {
                stamps.as_ref().is_some_and(|stamps| read_stamp(path, listing, index).ok() == Some(stamps[index]))
            };
            let is_unchanged = match listing {
                Some(listing) => {
                    listing.split_range(offset, bytes.len()).all(|segment| is_unchanged(segment.entry_index))
                }
                None => is_unchanged(0),
            };
            is_unchanged.then_some(bytes).ok_or_else(|| std::io::Error::other("the output has changed"))
        })?;
        buffer.copy_from_slice(&bytes);
        Ok(())
    }

    /// Drops `range` of a single file from the page cache.
    pub(crate) fn evict_range(&self, range: Range<u64>) {
        let size_bytes = self.layout.size_bytes();
        let _ = self.backing.read().access_content(true, move |path, _| {
            if reelswarm_sys::should_evict(path, size_bytes) {
                reelswarm_sys::advise_cache(&open_for_reading(path)?, range, reelswarm_sys::CacheAdvice::Evict);
            }
            Ok(())
        });
    }

    /// Returns `false` while a read that has ended an earlier handle of the published output still fails.
    pub(super) fn is_readable(&self) -> bool {
        let backing = self.backing.read();
        backing.volume_access.retry_failed_read(&backing.header, backing.content.get_listing().cloned()).is_ok()
    }

    fn discard_piece(&self, backing: &Backing, index: u32, is_lasting: bool) {
        if let Content::Staged(_) = backing.content {
            return self.pieces.lock().discard_piece(index as usize);
        }
        self.is_invalid.store(true, Ordering::Release);
        // A later output of the file may have replaced the record.
        let record = RecordReader::open(&backing.record_path, self.file_id).ok().flatten();
        if is_lasting
            && record.is_some_and(|record| record.header.staging_name == backing.header.staging_name)
            && is_mounted(backing.header.mount_point())
        {
            let _ = fs::remove_file(&backing.record_path);
        } else {
            backing.volume_access.record_read_failure(&backing.header, get_piece_range(self.layout, index));
        }
    }

    /// Whether this handle has written the piece to the staged output, or has checked it with [`Self::read_piece`].
    pub fn has_verified_piece(&self, index: u32) -> bool {
        self.pieces.lock().checked_flags.get(index as usize) != Some(&false)
    }

    pub fn is_published(&self) -> bool {
        self.pieces.lock().checked_flags.is_empty()
    }

    /// Makes the pieces written so far survive power loss, and leaves no descriptor open on the output's volume.
    pub fn checkpoint(&self) -> Result<()> {
        let (backing, mut record_end) = (self.backing.read(), self.record_end.lock());
        let (Content::Staged(output), true) = (&backing.content, self.is_valid()) else { return Ok(()) };
        let pieces = std::mem::take(&mut self.pieces.lock().unrecorded_pieces);
        let mut encoder = RecordEncoder::new(self.file_id, record_end.0);
        let listing = output.get_listing();
        listing.filter(|_| !record_end.1).inspect(|listing| encoder.push_listing(listing));
        encoder.push_pieces(&pieces);
        output.sync()?;
        let result = open_private_file(&backing.record_path, false).and_then(|file| {
            reelswarm_sys::write_at(&file, record_end.0, &encoder.bytes).and_then(|()| reelswarm_sys::flush_file(&file))
        });
        // The fetch needs its record only to resume, so it continues if the store is full or lost.
        match result {
            Ok(()) => *record_end = (record_end.0 + encoder.bytes.len() as u64, listing.is_some()),
            Err(_) => self.pieces.lock().unrecorded_pieces.extend(pieces),
        }
        Ok(())
    }

    /// Checks the signed hashes against `expected`. A mismatch discards every piece, so that a retry can succeed.
    /// A directory then needs a new staging, because its tree may follow a false listing, and this copy becomes invalid.
    pub fn verify_manifest(&self, expected: Digest) -> Result<()> {
        let is_directory = self.backing.read().header.kind == ShareKind::Directory;
        let mut pieces = self.pieces.lock();
        if let Some(index) = pieces.signed_hashes.iter().position(Option::is_none) {
            return Err(StoreError::MissingPiece { file_id: self.file_id, piece_index: index as u32 });
        }
        let actual = compute_manifest_root(self.layout, pieces.signed_hashes.iter().flatten().map(|hash| hash.hash));
        if actual == expected {
            return Ok(());
        }
        (0..pieces.checked_flags.len()).for_each(|index| pieces.discard_piece(index));
        self.is_invalid.fetch_or(is_directory, Ordering::AcqRel);
        Err(StoreError::ManifestMismatch { expected, actual })
    }

    /// Reads the pieces back that are synced and due, so that [`Self::verify_content`] can omit them.
    pub fn read_behind_writes(&self) -> bool {
        let is_expected = |chunk, plaintext: &[u8]| self.record_read(chunk, plaintext, false);
        self.get_staged_output().is_some_and(|output| output.read_behind_writes(|| self.is_valid(), is_expected))
    }

    /// Completes the read-back of the staged output, and checks that its bytes have the digest `expected`. Discards each
    /// piece that differs. [`Self::publish`] cannot be cancelled, and reads again only after a change.
    pub fn verify_content(&self, expected: Digest, should_continue: impl ProgressCheck) -> Result<()> {
        self.access_staging(|output| {
            self.write_deferred_pieces(output)?;
            let read_digest = |should_reseal: bool| {
                let chunks = (0..self.layout.piece_count()).map(|index| get_piece_range(self.layout, index));
                output.read_back(chunks, &should_continue, |chunk, plaintext| {
                    let index = self.find_piece(&chunk);
                    let is_expected = plaintext.is_some_and(|bytes| self.record_read(chunk, bytes, should_reseal));
                    if !is_expected {
                        self.pieces.lock().discard_piece(index as usize);
                    }
                    is_expected
                })?;
                let subtree_hashes: Option<Vec<_>> = self.pieces.lock().subtree_hashes.iter().copied().collect();
                let subtree_hashes =
                    subtree_hashes.ok_or_else(|| StoreError::ReadBackMismatch { path: output.path().into() });
                Ok::<_, StoreError>(combine_subtrees(self.layout, &subtree_hashes?))
            };
            if read_digest(false)? == expected {
                return Ok(());
            }
            // Only the signed hashes show which pieces differ. If none does, the sharer has published a wrong digest.
            output.discard_reads();
            let actual = read_digest(true)?;
            (actual == expected).then_some(()).ok_or(StoreError::DigestMismatch { expected, actual })
        })
    }

    /// Returns how much of the staged output has been read back. Performs no I/O.
    pub fn count_verified_bytes(&self) -> u64 {
        self.get_staged_output().map_or(0, |output| output.count_verified_bytes())
    }

    fn find_piece(&self, chunk: &Range<u64>) -> u32 {
        (chunk.start / self.layout.piece_bytes() as u64) as u32
    }

    /// Records the hash of the piece that the volume has at `chunk`. Returns whether it is present and, with
    /// `should_reseal`, matches its signed hash.
    fn record_read(&self, chunk: Range<u64>, plaintext: &[u8], should_reseal: bool) -> bool {
        let index = self.find_piece(&chunk);
        let subtree_hash = hash_plaintext_piece(self.layout, index, plaintext);
        let signed_hash = {
            let mut pieces = self.pieces.lock();
            pieces.subtree_hashes[index as usize] = Some(subtree_hash);
            pieces.signed_hashes[index as usize]
        };
        let is_authentic = |signed_hash: SignedHash| {
            let mut buffer = PooledBuffer::new(self.layout.ciphertext_len(index));
            buffer[..plaintext.len()].copy_from_slice(plaintext);
            self.cipher.reseal_piece(index, buffer, signed_hash.hash).is_some()
        };
        signed_hash.is_some_and(|signed_hash| !should_reseal || is_authentic(signed_hash))
    }

    /// Checks the digest and makes the output visible. [`Self::has_verified_piece`] holds for every piece.
    /// Returns warnings about the metadata that the output lacks. `inspect_staging` runs once the staged content is final.
    pub fn publish(
        &self,
        expected: Digest,
        metadata: &FileMetadata,
        inspect_staging: impl FnOnce() -> Result<()>,
    ) -> Result<Vec<String>> {
        let output = self.get_staged_output().expect("an output is published once");
        self.check_valid()?;
        self.write_deferred_pieces(&output)?;
        let check_pieces = || match self.pieces.lock().checked_flags.contains(&false) {
            true => Err(output.describe_loss()),
            false => Ok(()),
        };
        check_pieces()?;
        let warnings = output.finish_verified(metadata, || self.verify_content(expected, |_| true))?;
        inspect_staging()?;
        let mut backing = self.backing.write();
        // An upload may have found a changed piece since the read-back.
        check_pieces()?;
        let listing = output.get_listing().cloned();
        // Once the output is visible, its user may change it.
        let publication = inspect_content(&backing.header.get_content_path(), listing.as_deref());
        let (publication, _) = publication.map_err(|_| output.describe_loss())?;
        output.publish()?;
        (backing.header.publication, backing.content) = (Some(publication), Content::Published(listing));
        let mut pieces = self.pieces.lock();
        (pieces.checked_flags, pieces.subtree_hashes) = Default::default();
        Ok(warnings)
    }

    /// Writes the record of a published output to `record_path`, from which it is served later.
    pub(super) fn write_record(&self, record_path: PathBuf) -> Result<()> {
        let mut encoder = {
            let mut backing = self.backing.write();
            backing.record_path.clone_from(&record_path);
            let mut encoder = RecordEncoder::with_header(self.file_id, &backing.header);
            if let Some(listing) = backing.content.get_listing() {
                encoder.push_listing(listing);
                encoder.push_tables(listing, &self.file_key);
            }
            encoder
        };
        let signed_hashes = self.pieces.lock().signed_hashes.clone();
        encoder.push_pieces(&Vec::from_iter((0..).zip(signed_hashes.into_iter().flatten())));
        replace_file(&record_path, &encoder.bytes, 0o600).add_context("write", &record_path)
    }

    /// Removes the staging of an ended fetch, whose pieces stay readable until this copy is dropped. Returns `false`, and
    /// does nothing, for a directory and on a volume that may keep a name for an open file.
    pub fn unlink_staging(&self) -> Result<bool> {
        let header = &self.backing.write().header;
        let (directory, path) = (header.get_staging_directory(), header.get_content_path());
        if header.kind == ShareKind::Directory
            || header.publication.is_some()
            || !reelswarm_sys::has_stable_inodes(&path)
        {
            return Ok(false);
        }
        let file = open_for_reading(&path).add_context("open", &path)?;
        self.unlinked_file.get_or_init(|| file);
        directory.remove().map(|()| true).add_context("remove", &directory.0)
    }

    /// Ends a staged copy, so that another handle can own its files. Waits for its running reads and writes.
    pub fn close(&self) {
        if let Content::Staged(output) = &self.backing.write().content {
            self.is_invalid.store(true, Ordering::Release);
            // The next handle reads each piece back before it uses it.
            let _ = output.close_descriptor();
        }
    }

    fn check_valid(&self) -> Result<()> {
        if self.is_valid() { Ok(()) } else { Err(StoreError::CopyLost { file_id: self.file_id }) }
    }
}
