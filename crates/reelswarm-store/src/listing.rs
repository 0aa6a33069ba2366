//! The listing at the start of a directory's packed stream. The contents of its files follow it, in listing order.
//!
//! Invariant: in a [`Listing`], every path is relative and normalized, its parent is a directory entry, and every
//! symbolic link resolves inside the tree. The sharer and the fetcher run the same validation.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::ops::{Deref, Range};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::OnceLock;

use reelswarm_crypto::MAX_FILE_BYTES;
use serde::{Deserialize, Serialize};

use crate::digests::DigestTable;
use crate::error::{Result, StoreError};

/// With `MAX_LISTING_BYTES`, bounds a decoded listing to under 100 MB. It is 5.7 hours of frames at 24 per second.
pub const MAX_DIRECTORY_ENTRY_COUNT: usize = 500_000;
/// Bounds the buffer in which a fetcher assembles the listing.
const MAX_LISTING_BYTES: usize = 32 << 20;
/// `PATH_MAX` of macOS, without the terminator. Applies to paths inside the share and to link targets.
const MAX_PATH_BYTES: usize = 1023;
/// `NAME_MAX` of Linux.
const MAX_NAME_BYTES: usize = 255;
/// Removing a staged tree needs one descriptor for each level.
const MAX_PATH_DEPTH: usize = 64;
const CHAIN_FILE_SUFFIX: &str = "ascmhl/ascmhl_chain.xml";
/// For all chain files of a directory together: about 20,000 generations.
const MAX_CHAIN_FILE_BYTES: u64 = 4 << 20;

const MAGIC: &[u8; 8] = b"RSWMPACK";
const FORMAT_VERSION: u32 = 1;
/// The magic, then the version, the listing length and the entry count.
pub(crate) const HEADER_BYTES: usize = MAGIC.len() + 3 * size_of::<u32>();

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Relative to the root, with `/` separators. Empty for the root.
    #[serde(with = "serde_bytes")]
    pub path: Vec<u8>,
    pub modified_seconds: i64,
    pub modified_nanoseconds: u32,
    pub kind: EntryKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    Directory,
    File {
        size_bytes: u64,
        is_executable: bool,
    },
    Symlink {
        #[serde(with = "serde_bytes")]
        target: Vec<u8>,
    },
}

impl Entry {
    /// Returns `.` for the root.
    pub fn relative_path(&self) -> &Path {
        Path::new(OsStr::from_bytes(if self.path.is_empty() { b"." } else { &self.path }))
    }

    /// Whether the entry is metadata of the share, and not one of the user's items.
    pub(crate) fn is_table(&self) -> bool {
        self.is_attribute_table() || self.is_digest_table()
    }

    /// Relative to the root of a staged tree. A table is staged beside the tree, so that it is not published.
    pub(crate) fn staged_path(&self) -> &Path {
        match (self.is_attribute_table(), self.is_digest_table()) {
            (true, _) => Path::new("../attributes"),
            (_, true) => Path::new("../digests"),
            _ => self.relative_path(),
        }
    }
}

/// The part of a stream range that lies in one file.
pub(crate) struct Segment {
    pub entry_index: usize,
    pub file_offset: u64,
    /// Relative to the start of the stream range.
    pub buffer_range: Range<usize>,
}

impl Segment {
    pub fn file_range(&self) -> Range<u64> {
        self.file_offset..self.file_offset + self.buffer_range.len() as u64
    }
}

pub(crate) struct Listing {
    entries: Vec<Entry>,
    /// The content of entry `i` is at `offsets[i]..offsets[i + 1]` in the stream.
    offsets: Vec<u64>,
}

impl Listing {
    /// Parses and validates `encoded`, which must be exactly one listing with its header.
    pub fn decode(encoded: &[u8]) -> Result<Self> {
        let (header, mut remainder) = encoded.split_first_chunk().ok_or_else(|| build_error("truncated header"))?;
        let (listing_bytes, entry_count) = decode_header(header)?;
        let mut listing = Self { entries: Vec::new(), offsets: vec![listing_bytes as u64] };
        for entry_index in 0..entry_count {
            let entry: Entry;
            (entry, remainder) = postcard::take_from_bytes(remainder)
                .map_err(|error| build_error(format!("entry {entry_index} is malformed: {error}")))?;
            let end = listing
                .validate_next_entry(&entry)
                .map_err(|reason| build_error(format!("{:?} {reason}", abbreviate_path(&entry.path))))?;
            listing.entries.push(entry);
            listing.offsets.push(end);
        }
        if listing_bytes != encoded.len() || !remainder.is_empty() {
            return Err(build_error(format!("{entry_count} entries do not fill {listing_bytes} bytes")));
        }
        Ok(listing)
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// Returns the index of the entry with `path`.
    pub fn find_entry(&self, path: &[u8]) -> Option<usize> {
        self.entries.binary_search_by(|entry| entry.path.as_slice().cmp(path)).ok()
    }

    /// Returns the indexes of the ASC MHL chain files that an output's record keeps.
    pub fn iter_chain_files(&self) -> impl Iterator<Item = usize> {
        let mut remaining_bytes = MAX_CHAIN_FILE_BYTES;
        self.entries.iter().enumerate().filter_map(move |(index, entry)| match entry.kind {
            EntryKind::File { size_bytes, .. } if entry.relative_path().ends_with(CHAIN_FILE_SUFFIX) => {
                remaining_bytes = remaining_bytes.checked_sub(size_bytes)?;
                Some(index)
            }
            _ => None,
        })
    }

    /// The root is its own parent.
    pub fn find_parent(&self, path: &[u8]) -> Option<usize> {
        self.find_entry(&path[..path.iter().rposition(|&byte| byte == b'/').unwrap_or(0)])
    }

    pub fn check_stream_size(&self, expected_bytes: u64) -> Result<()> {
        if self.stream_bytes() != expected_bytes {
            return Err(build_error(format!("it describes {} bytes, expected {expected_bytes}", self.stream_bytes())));
        }
        Ok(())
    }

    /// The length of the packed stream, including the listing.
    pub fn stream_bytes(&self) -> u64 {
        self.offsets[self.entries.len()]
    }

    /// Returns the stream offsets of the content of an entry.
    pub fn get_content_range(&self, entry_index: usize) -> Range<u64> {
        self.offsets[entry_index]..self.offsets[entry_index + 1]
    }

    /// Returns the non-empty file segments of the `length` bytes at stream offset `offset`.
    pub fn split_range(&self, offset: u64, length: usize) -> impl Iterator<Item = Segment> {
        let range_end = offset + length as u64;
        let first_index = self.offsets[1..].partition_point(|&entry_end| entry_end <= offset);
        let end_index = self.offsets[..self.entries.len()].partition_point(|&entry_start| entry_start < range_end);
        (first_index..end_index).filter_map(move |entry_index| {
            let start = self.offsets[entry_index].max(offset);
            let end = self.offsets[entry_index + 1].min(range_end);
            (start < end).then(|| Segment {
                entry_index,
                file_offset: start - self.offsets[entry_index],
                buffer_range: (start - offset) as usize..(end - offset) as usize,
            })
        })
    }

    /// Returns the stream offset at which the content of `entry` ends.
    fn validate_next_entry(&self, entry: &Entry) -> Result<u64, String> {
        match self.entries.last() {
            None if entry.path.is_empty() && entry.kind == EntryKind::Directory => {}
            None => return Err("is the first entry, expected the root directory".into()),
            Some(previous) if previous.path >= entry.path => return Err("is duplicated or out of order".into()),
            Some(_) => self.validate_path(&entry.path)?,
        }
        if entry.modified_nanoseconds >= 1_000_000_000 {
            return Err(format!("has a modification time with {} nanoseconds", entry.modified_nanoseconds));
        }
        match &entry.kind {
            EntryKind::File { size_bytes, .. } => self
                .stream_bytes()
                .checked_add(*size_bytes)
                .filter(|&end| end <= MAX_FILE_BYTES)
                .ok_or_else(|| format!("takes the share over the limit of {MAX_FILE_BYTES} bytes")),
            EntryKind::Symlink { target } if !is_contained_target(&entry.path, target) => Err(format!(
                "is a symbolic link to {:?}, which may leave the directory; \
                 `--follow-links` shares the targets of such links",
                abbreviate_path(target)
            )),
            _ => Ok(self.stream_bytes()),
        }
    }

    fn validate_path(&self, path: &[u8]) -> Result<(), String> {
        if path.len() > MAX_PATH_BYTES || split_components(path).count() > MAX_PATH_DEPTH {
            return Err(format!("exceeds the path limit of {MAX_PATH_BYTES} bytes or {MAX_PATH_DEPTH} levels"));
        }
        if !split_components(path).all(is_valid_name) {
            return Err(format!(
                "has a component that is empty, `.`, `..`, over {MAX_NAME_BYTES} bytes or contains NUL"
            ));
        }
        match self.find_parent(path) {
            Some(parent_index) if self.entries[parent_index].kind == EntryKind::Directory => Ok(()),
            _ => Err("has a parent that is not a listed directory".into()),
        }
    }
}

/// A listing together with its encoding, which is the start of the packed stream.
pub(crate) struct PackedListing {
    pub encoded: Vec<u8>,
    /// The content of the table of attributes, once it is complete. A published output does not contain it.
    pub attribute_table: OnceLock<Vec<u8>>,
    /// The same for the table of digests.
    pub digest_table: OnceLock<DigestTable>,
    /// The shared content of the ASC MHL chain files by entry index. Each new generation replaces them in the output.
    pub chain_files: OnceLock<BTreeMap<usize, Vec<u8>>>,
    listing: Listing,
}

impl PackedListing {
    pub fn decode(encoded: Vec<u8>) -> Result<Self> {
        Ok(Self {
            listing: Listing::decode(&encoded)?,
            encoded,
            attribute_table: OnceLock::new(),
            digest_table: OnceLock::new(),
            chain_files: OnceLock::new(),
        })
    }

    pub fn get_chain_file(&self, entry_index: usize) -> Option<&Vec<u8>> {
        self.chain_files.get()?.get(&entry_index)
    }

    /// Returns those of the `length` bytes at stream offset `offset` that belong to the listing.
    pub fn get_encoded_part(&self, offset: u64, length: usize) -> &[u8] {
        let remainder = self.encoded.get(offset as usize..).unwrap_or_default();
        &remainder[..remainder.len().min(length)]
    }
}

impl Deref for PackedListing {
    type Target = Listing;

    fn deref(&self) -> &Listing {
        &self.listing
    }
}

/// Encodes `entries` without validating them. A length that overflows its field saturates, and decoding rejects it.
pub(crate) fn encode_listing(entries: &[Entry]) -> Vec<u8> {
    let mut encoded = vec![0; HEADER_BYTES];
    for entry in entries {
        encoded = postcard::to_extend(entry, encoded).expect("encoding into a Vec cannot fail");
    }
    let [listing_bytes, entry_count] = [encoded.len(), entries.len()].map(|value| value.try_into().unwrap_or(u32::MAX));
    let fields = [FORMAT_VERSION, listing_bytes, entry_count].map(u32::to_le_bytes);
    encoded[..HEADER_BYTES].copy_from_slice(&[MAGIC, fields.as_flattened()].concat());
    encoded
}

/// Returns the length of the listing, including `header`, and its entry count.
pub(crate) fn decode_header(header: &[u8; HEADER_BYTES]) -> Result<(usize, usize)> {
    let fields = header.strip_prefix(MAGIC).ok_or_else(|| build_error("the stream is not a packed directory"))?;
    let [version, listing_bytes, entry_count] =
        std::array::from_fn(|index| u32::from_le_bytes(fields.as_chunks().0[index]) as usize);
    if version != FORMAT_VERSION as usize {
        return Err(build_error(format!("format version is {version}, expected {FORMAT_VERSION}; upgrade reelswarm")));
    }
    if !(HEADER_BYTES..=MAX_LISTING_BYTES).contains(&listing_bytes) {
        return Err(build_error(format!("the listing has {listing_bytes} bytes; the limit is {MAX_LISTING_BYTES}")));
    }
    if !(1..=MAX_DIRECTORY_ENTRY_COUNT).contains(&entry_count) {
        return Err(build_error(format!("entry count is {entry_count}, expected 1 to {MAX_DIRECTORY_ENTRY_COUNT}")));
    }
    Ok((listing_bytes, entry_count))
}

/// Accepts `..` only at the start of `target`, where it traverses real directories. After a name it could traverse
/// another link, and its result would not follow from the text.
pub(crate) fn is_contained_target(link_path: &[u8], target: &[u8]) -> bool {
    let get_components = || split_components(target).filter(|name| !matches!(*name, b"" | b"."));
    let parent_count = get_components().take_while(|name| *name == b"..").count();
    (1..=MAX_PATH_BYTES).contains(&target.len())
        && !target.starts_with(b"/")
        && parent_count < split_components(link_path).count()
        && get_components().skip(parent_count).all(is_valid_name)
}

fn split_components(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.split(|&byte| byte == b'/')
}

fn is_valid_name(name: &[u8]) -> bool {
    !matches!(name, b"" | b"." | b"..") && name.len() <= MAX_NAME_BYTES && !name.contains(&0)
}

/// Bounds the length of an error message that quotes an unvalidated path.
fn abbreviate_path(path: &[u8]) -> &OsStr {
    OsStr::from_bytes(&path[..path.len().min(MAX_PATH_BYTES)])
}

pub(crate) fn build_error(reason: impl Into<String>) -> StoreError {
    StoreError::InvalidListing { reason: reason.into() }
}
