//! Reads the plaintext of a share, and detects a source that changes while it is being sealed.

mod directory;
mod reference;
mod stored;
#[cfg(test)]
mod tests;
mod version;
mod writers;

use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use reelswarm_crypto::{PieceLayout, ShareKind, SubtreeHash, combine_subtrees, hash_plaintext_piece};
use reelswarm_sys::CacheAdvice;

use self::directory::PackedDirectory;
pub use self::reference::SourceReference;
use self::stored::StoredContent;
use self::version::{ItemVersion, wait_for_timestamp_tick};
use self::writers::{SourceFile, WriterDetector};
use crate::attributes::{AttributeSnapshot, FileRecord};
use crate::digests::hash_directory;
use crate::error::{IoContext, Result, StoreError, check_range};
use crate::listing::EntryKind;
use crate::scan::{LinkPolicy, read_entry_kind};
use crate::warnings::Warnings;

/// The unit of [`Source::advise_sequential_read`]. No page cache folio or piece crosses a multiple of it.
const ADVICE_BLOCK_BYTES: u64 = 4 << 20;
/// About 13 ms at 10 Gbit/s.
const PREFETCH_DISTANCE_BYTES: u64 = 16 << 20;
/// Exceeds the distance between concurrent readers.
const EVICTION_DISTANCE_BYTES: u64 = 64 << 20;

/// A regular file, a directory presented as its packed stream, or the stored copy of another share.
pub struct Source {
    path: PathBuf,
    link_policy: LinkPolicy,
    device_number: u64,
    content: Content,
    size_bytes: u64,
    should_evict: bool,
    warnings: Vec<String>,
}

enum Content {
    File { file: SourceFile, version: ItemVersion, writers: WriterDetector, record: FileRecord },
    Directory(PackedDirectory),
    Stored(Box<StoredContent>),
}

impl Source {
    /// Follows `path` if it is a symbolic link, but no link below it.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        Self::open_with_policy(path, LinkPolicy::Keep)
    }

    pub fn open_with_policy(path: impl AsRef<Path>, link_policy: LinkPolicy) -> Result<Self> {
        let path = fs::canonicalize(&path).add_context("open", path.as_ref())?;
        crate::check_not_private(&path)?;
        // Check the type before opening: opening a device can have side effects.
        let metadata = fs::metadata(&path).add_context("inspect", &path)?;
        let mut warnings = Warnings::default();
        let (size_bytes, content) = if read_entry_kind(&path, &metadata)? == EntryKind::Directory {
            let directory = PackedDirectory::open(&path, link_policy, &mut warnings)?;
            (directory.size_bytes(), Content::Directory(directory))
        } else {
            let attributes = AttributeSnapshot::read(&path, &mut warnings);
            let (version, writers) =
                (ItemVersion::new(&metadata, &attributes), WriterDetector::new(vec![path.clone()]));
            let file = SourceFile::open(path.clone(), &version, &writers)?;
            let record = FileRecord::new(&path, &metadata, attributes, &mut warnings);
            wait_for_timestamp_tick([&version]);
            (metadata.len(), Content::File { file, version, writers, record })
        };
        PieceLayout::new(size_bytes)?;
        let should_evict = reelswarm_sys::should_evict(&path, size_bytes);
        let (device_number, warnings) = (metadata.dev(), warnings.into_messages());
        Ok(Self { path, link_policy, device_number, content, size_bytes, should_evict, warnings })
    }

    /// Gives a directory the table of its files' digests, unless it is at a limit of the format.
    pub fn with_digest_table(mut self) -> Self {
        if let Content::Directory(directory) = &mut self.content {
            directory.add_digest_table();
            self.size_bytes = directory.size_bytes();
        }
        self
    }

    /// Returns the pieces that have their content only after [`Self::finish_digest_table`].
    pub fn find_digest_pieces(&self, layout: PieceLayout) -> Range<u32> {
        let Content::Directory(directory) = &self.content else { return 0..0 };
        directory.listing().locate_digests().map_or(0..0, |(offsets, _)| layout.find_pieces(&offsets))
    }

    /// Call it once [`Self::read_piece`] has read every piece outside [`Self::find_digest_pieces`].
    pub fn finish_digest_table(&self) {
        if let Content::Directory(directory) = &self.content {
            directory.finish_digest_table();
        }
    }

    /// Fills `plaintext` with piece `index`, and returns its hash.
    pub fn read_piece(&self, layout: PieceLayout, index: u32, plaintext: &mut [u8]) -> Result<SubtreeHash> {
        match &self.content {
            Content::Stored(stored) => stored.read_piece(index, plaintext)?,
            _ => self.read_at(layout.plaintext_offset(index), plaintext)?,
        }
        let subtree_hash = hash_plaintext_piece(layout, index, plaintext);
        if let Content::Directory(directory) = &self.content {
            directory.hash_segments(layout, index, plaintext, subtree_hash);
        }
        Ok(subtree_hash)
    }

    pub fn kind(&self) -> ShareKind {
        match &self.content {
            Content::File { .. } => ShareKind::File,
            Content::Directory(_) => ShareKind::Directory,
            Content::Stored(stored) => stored.kind,
        }
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// The record of a directory is the hash of its listing and digests. Its packed stream contains its metadata.
    pub fn encode_file_record(&self) -> Vec<u8> {
        match &self.content {
            Content::File { record, .. } => record.encode(),
            Content::Stored(stored) => stored.record.clone(),
            Content::Directory(directory) => {
                let table = directory.listing().digest_table.get();
                table.map_or(Vec::new(), |table| hash_directory(directory.listing(), &table.digests).to_vec())
            }
        }
    }

    /// Describes the attributes that the share cannot keep.
    pub fn warnings(&self) -> &[String] {
        &self.warnings
    }

    /// Fills `buffer` from `offset`. Fails if a file that it read has changed since [`Self::open`].
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        check_range(offset, buffer.len(), self.size_bytes)?;
        match &self.content {
            Content::File { file, version, .. } => file.read_unchanged(version, offset, buffer),
            Content::Directory(directory) => directory.read_at(offset, buffer),
            Content::Stored(stored) => stored.read_unverified(offset, buffer),
        }
    }

    /// Prefetches a directory ahead of `offset`, and evicts a large source behind it. Call it before reading each piece.
    pub fn advise_sequential_read(&self, offset: u64) {
        if !offset.is_multiple_of(ADVICE_BLOCK_BYTES) {
            return;
        }
        // The kernel's readahead ends with each file.
        if self.kind() == ShareKind::Directory {
            self.advise_block(offset + PREFETCH_DISTANCE_BYTES, CacheAdvice::Prefetch);
        }
        if self.should_evict && offset >= EVICTION_DISTANCE_BYTES {
            self.advise_block(offset - EVICTION_DISTANCE_BYTES, CacheAdvice::Evict);
        }
    }

    fn advise_block(&self, offset: u64, advice: CacheAdvice) {
        match &self.content {
            Content::File { file, .. } => {
                reelswarm_sys::advise_cache(&file.handle, offset..offset + ADVICE_BLOCK_BYTES, advice)
            }
            Content::Directory(directory) => directory.advise_cache(offset, ADVICE_BLOCK_BYTES as usize, advice),
            Content::Stored(_) => {}
        }
    }

    /// Reads again each piece that a process was able to change without a trace in the timestamps, and fails unless it has
    /// the `expected` hash. Call it after the last read.
    pub fn verify_content(&self, layout: PieceLayout, expected: &[SubtreeHash]) -> Result<()> {
        let writers = match &self.content {
            Content::File { version, writers, .. } => {
                SourceFile::reopen(self.path.clone(), version, writers).map(|()| writers)?
            }
            Content::Directory(directory) => directory.reopen_files().map(|()| directory.writers())?,
            Content::Stored(stored) if combine_subtrees(layout, expected) == stored.digest => return Ok(()),
            Content::Stored(_) => return Err(StoreError::SourceChanged { path: self.path.clone() }),
        };
        let (has_writer, mut buffer) = (writers.has_found_writer(), vec![0; layout.piece_bytes()]);
        for (index, expected) in (0..).zip(expected) {
            let (offset, plaintext) = (layout.plaintext_offset(index), &mut buffer[..layout.plaintext_len(index)]);
            if has_writer || self.needs_second_read(offset, plaintext.len()) {
                self.advise_sequential_read(offset);
                self.read_at(offset, plaintext)?;
                if hash_plaintext_piece(layout, index, plaintext) != *expected {
                    return Err(StoreError::SourceChanged { path: self.path.clone() });
                }
            }
        }
        Ok(())
    }

    fn needs_second_read(&self, offset: u64, length: usize) -> bool {
        match &self.content {
            Content::File { version, .. } => version.needs_second_read(),
            Content::Directory(directory) => directory.needs_second_read(offset, length),
            Content::Stored(_) => false,
        }
    }

    /// Fails if an item of the user was modified, replaced, added or removed since [`Self::open`]. Call it after the last read.
    pub fn verify_unchanged(&self) -> Result<()> {
        match &self.content {
            Content::File { version, .. } => version.check_file(fs::metadata(&self.path), &self.path),
            Content::Directory(directory) => directory.verify_unchanged(),
            Content::Stored(_) => Ok(()),
        }
    }
}
