//! Reads the plaintext of a share, and detects a source that changes while it is being sealed.
//!
//! Detection compares the inode, the size, the mtime and the ctime. Restoring an mtime advances the ctime.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use reelswarm_crypto::{PieceLayout, ShareKind, SubtreeHash, hash_plaintext_piece};

use crate::error::{IoContext, Result, StoreError, allow_missing, check_range};
use crate::file_io::open_for_reading;
use crate::listing::{EntryKind, Listing, encode_listing};
use crate::platform::{self, CacheAdvice};
use crate::scan::{read_entry_kind, scan_tree};
use crate::writers::{SourceFile, WriterDetector};

/// Twice the longest kernel tick. Two writes within one tick can get the same ctime.
const FINE_TIMESTAMP_RESOLUTION: Duration = Duration::from_millis(20);
/// The resolution of FAT, assumed for every ctime without a fractional part.
const COARSE_TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(2);
/// The unit of [`Source::advise_sequential_read`]. No page cache folio or piece crosses a multiple of it.
const ADVICE_BLOCK_BYTES: u64 = 4 << 20;
/// About 13 ms at 10 Gbit/s.
const PREFETCH_DISTANCE_BYTES: u64 = 16 << 20;
/// Exceeds the distance between concurrent readers.
const EVICTION_DISTANCE_BYTES: u64 = 64 << 20;

/// A regular file, or a directory presented as its packed stream.
pub struct Source {
    path: PathBuf,
    content: Content,
    writers: WriterDetector,
    should_evict: bool,
}

enum Content {
    File {
        file: SourceFile,
        version: FileVersion,
    },
    /// `versions` has one element for each entry of `listing`. No descriptor stays open between reads.
    Directory {
        encoded_listing: Vec<u8>,
        listing: Listing,
        versions: Vec<FileVersion>,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct FileVersion {
    device: u64,
    inode: u64,
    size_bytes: u64,
    modified_time: (i64, i64),
    changed_time: (i64, i64),
}

impl From<&Metadata> for FileVersion {
    fn from(metadata: &Metadata) -> Self {
        Self {
            device: metadata.dev(),
            inode: metadata.ino(),
            size_bytes: metadata.len(),
            modified_time: (metadata.mtime(), metadata.mtime_nsec()),
            changed_time: (metadata.ctime(), metadata.ctime_nsec()),
        }
    }
}

impl Source {
    /// Follows `path` if it is a symbolic link, but no link below it.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let path = fs::canonicalize(&path).add_context("open", path.as_ref())?;
        // Check the type before opening: opening a device can have side effects.
        let metadata = fs::metadata(&path).add_context("inspect", &path)?;
        let writers = WriterDetector::new(&path);
        let content = if read_entry_kind(&path, &metadata)? == EntryKind::Directory {
            pack_directory(&path)?
        } else {
            let file = open_for_reading(&path).and_then(|file| writers.inspect_file(file));
            Content::File { file: file.add_context("open", &path)?, version: (&metadata).into() }
        };
        wait_for_timestamp_tick(match &content {
            Content::File { version, .. } => std::slice::from_ref(version),
            Content::Directory { versions, .. } => versions,
        });
        let mut source = Self { path, content, writers, should_evict: false };
        source.should_evict = platform::should_evict(&source.path, source.size_bytes());
        PieceLayout::new(source.size_bytes())?;
        Ok(source)
    }

    pub fn kind(&self) -> ShareKind {
        match self.content {
            Content::File { .. } => ShareKind::File,
            Content::Directory { .. } => ShareKind::Directory,
        }
    }

    pub fn size_bytes(&self) -> u64 {
        match &self.content {
            Content::File { version, .. } => version.size_bytes,
            Content::Directory { listing, .. } => listing.stream_bytes(),
        }
    }

    /// Fills `buffer` from `offset`. Fails if a file that it read has changed since [`Self::open`].
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        check_range(offset, buffer.len(), self.size_bytes())?;
        match &self.content {
            Content::File { file, version } => read_unchanged(file, &self.path, version, offset, buffer),
            Content::Directory { encoded_listing, listing, versions } => {
                if let Some(remainder) = encoded_listing.get(offset as usize..) {
                    let length = remainder.len().min(buffer.len());
                    buffer[..length].copy_from_slice(&remainder[..length]);
                }
                listing.split_range(offset, buffer.len()).try_for_each(|segment| {
                    let path = self.path.join(listing.entries()[segment.entry_index].relative_path());
                    let version = &versions[segment.entry_index];
                    let file = self.open_file(&path, version)?;
                    read_unchanged(&file, &path, version, segment.file_offset, &mut buffer[segment.buffer_range])
                })
            }
        }
    }

    fn open_file(&self, path: &Path, version: &FileVersion) -> Result<SourceFile> {
        open_for_reading(path).and_then(|file| self.writers.inspect_file(file)).or_else(|error| {
            check_version(fs::symlink_metadata(path), path, version)?;
            Err(error).add_context("open", path)
        })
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
                platform::advise_cache(&file.handle, offset..offset + ADVICE_BLOCK_BYTES, advice)
            }
            Content::Directory { listing, .. } => {
                for segment in listing.split_range(offset, ADVICE_BLOCK_BYTES as usize) {
                    let path = self.path.join(listing.entries()[segment.entry_index].relative_path());
                    if let Ok(file) = open_for_reading(&path) {
                        platform::advise_cache(&file, segment.file_range(), advice);
                    }
                }
            }
        }
    }

    /// Reads the source again if a process was able to write to it without advancing a timestamp, and fails unless its
    /// pieces have the `expected` hashes. Call it after the last read.
    pub fn verify_content(&self, layout: PieceLayout, expected: &[SubtreeHash]) -> Result<()> {
        self.reopen_files()?;
        if !self.writers.has_found_writer(&self.path) {
            return Ok(());
        }
        let mut buffer = vec![0; layout.piece_bytes()];
        for (index, expected) in (0..).zip(expected) {
            let plaintext = &mut buffer[..layout.plaintext_len(index)];
            self.read_at(layout.plaintext_offset(index), plaintext)?;
            if hash_plaintext_piece(layout, index, plaintext) != *expected {
                return Err(StoreError::SourceChanged { path: self.path.clone() });
            }
        }
        Ok(())
    }

    /// Finds a writer that appeared during sealing. An NFS client also caches attributes for up to a minute, which hides
    /// the writes of other machines, and revalidates them when the file is opened.
    fn reopen_files(&self) -> Result<()> {
        let reopen_file = |path: &Path, version: &FileVersion| {
            check_version(self.open_file(path, version)?.handle.metadata(), path, version)
        };
        match &self.content {
            Content::File { version, .. } => reopen_file(&self.path, version),
            Content::Directory { listing, versions, .. } => {
                let entries = listing.entries().iter().zip(versions);
                let mut files =
                    entries.filter(|(entry, _)| matches!(entry.kind, EntryKind::File { size_bytes: 1.., .. }));
                files.try_for_each(|(entry, version)| reopen_file(&self.path.join(entry.relative_path()), version))
            }
        }
    }

    /// Fails if anything was modified, replaced, added or removed since [`Self::open`]. Call it after the last read.
    pub fn verify_unchanged(&self) -> Result<()> {
        match &self.content {
            Content::File { version, .. } => check_version(fs::metadata(&self.path), &self.path, version),
            Content::Directory { listing, versions, .. } => {
                listing.entries().iter().zip(versions).try_for_each(|(entry, version)| {
                    let path = self.path.join(entry.relative_path());
                    check_version(fs::symlink_metadata(&path), &path, version)
                })
            }
        }
    }
}

fn read_unchanged(file: &SourceFile, path: &Path, version: &FileVersion, offset: u64, buffer: &mut [u8]) -> Result<()> {
    let result = file.prepare_read(offset, buffer.len()).and_then(|()| file.handle.read_exact_at(buffer, offset));
    // A write updates the ctime before the data, so a check after the read covers the bytes that were read.
    check_version(file.handle.metadata(), path, version)?;
    result.add_context("read", path)
}

fn check_version(metadata: io::Result<Metadata>, path: &Path, expected: &FileVersion) -> Result<()> {
    match allow_missing(metadata).add_context("inspect", path)? {
        Some(metadata) if FileVersion::from(&metadata) == *expected => Ok(()),
        _ => Err(StoreError::SourceChanged { path: path.to_owned() }),
    }
}

/// Sleeps until a new write would get a different ctime than each of `versions`. Older files cause no delay.
fn wait_for_timestamp_tick(versions: &[FileVersion]) {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let delays = versions.iter().map(|version| {
        let (seconds, nanoseconds) = version.changed_time;
        let resolution = if nanoseconds == 0 { COARSE_TIMESTAMP_RESOLUTION } else { FINE_TIMESTAMP_RESOLUTION };
        resolution.saturating_sub(now.abs_diff(Duration::new(seconds.max(0) as u64, nanoseconds as u32)))
    });
    std::thread::sleep(delays.max().unwrap_or_default());
}

fn pack_directory(root: &Path) -> Result<Content> {
    let (entries, versions): (Vec<_>, _) = scan_tree(root, |metadata| FileVersion::from(metadata))?.into_iter().unzip();
    let encoded_listing = encode_listing(&entries);
    drop(entries);
    match Listing::decode(&encoded_listing) {
        Err(StoreError::InvalidListing { reason }) => Err(StoreError::UnsupportedSource { path: root.into(), reason }),
        result => Ok(Content::Directory { listing: result?, encoded_listing, versions }),
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use super::*;
    use crate::test_support::{assert_error, is_page_cached};

    #[test]
    fn change_is_detected_with_restored_mtime() {
        let changes: [fn(&File) -> io::Result<()>; 3] =
            [|file| file.write_all_at(b"x", 0), |file| file.write_all_at(b"x", 5), |file| file.set_len(2)];
        for apply_change in changes {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("cut.mov");
            fs::write(&path, b"frame").unwrap();
            let sources = [Source::open(&path).unwrap(), Source::open(&directory).unwrap()];
            let file = File::options().write(true).open(&path).unwrap();
            let modified_time = file.metadata().unwrap().modified().unwrap();
            apply_change(&file).and_then(|()| file.set_modified(modified_time)).unwrap();
            for source in sources {
                assert_error!(source.read_at(0, &mut vec![0; source.size_bytes() as usize]), SourceChanged);
                assert_error!(source.verify_unchanged(), SourceChanged);
            }
        }
    }

    #[test]
    fn large_source_is_evicted_behind_the_reader() {
        for size_bytes in [2 * EVICTION_DISTANCE_BYTES, 1 << 30] {
            let directory = tempfile::tempdir().unwrap();
            let file_path = directory.path().join("cut.mov");
            for path in [&*file_path, directory.path()] {
                let file = File::options().read(true).write(true).create(true).truncate(true).open(&file_path).unwrap();
                let offsets = [1 << 20, EVICTION_DISTANCE_BYTES - (1 << 20)];
                offsets.into_iter().try_for_each(|offset| file.write_all_at(b"frame", offset)).unwrap();
                file.set_len(size_bytes).and_then(|()| file.sync_all()).unwrap();
                let source = Source::open(path).unwrap();
                source.advise_sequential_read(EVICTION_DISTANCE_BYTES);
                let expected = [!platform::should_evict(path, size_bytes), true];
                assert_eq!(
                    offsets.map(|offset| is_page_cached(&file, offset)),
                    expected,
                    "{path:?}, {size_bytes} bytes"
                );
                source.advise_sequential_read(size_bytes - ADVICE_BLOCK_BYTES);
                source.verify_unchanged().unwrap();
            }
        }
    }

    #[test]
    fn added_or_removed_entry_is_detected() {
        let directory = tempfile::tempdir().unwrap();
        let changes: [fn(PathBuf) -> io::Result<()>; 2] = [fs::create_dir, fs::remove_dir];
        for apply_change in changes {
            let source = Source::open(&directory).unwrap();
            apply_change(directory.path().join("clips")).unwrap();
            assert_error!(source.verify_unchanged(), SourceChanged);
        }
    }

    #[test]
    fn special_files_and_escaping_links_are_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("entry");
        assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
        assert_error!(Source::open(&path), UnsupportedSource);
        assert_error!(Source::open(&directory), UnsupportedSource);
        fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink("../outside", &path)).unwrap();
        assert_error!(Source::open(&directory), UnsupportedSource);
    }
}
