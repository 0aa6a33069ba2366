//! Presents a directory as its packed stream. No descriptor stays open between reads.

use std::fs;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use reelswarm_crypto::{PieceLayout, SubtreeHash};
use reelswarm_sys::CacheAdvice;

use super::version::{ItemVersion, wait_for_timestamp_tick};
use super::writers::{SourceFile, WriterDetector};
use crate::attributes::{AttributeSnapshot, TABLE_NAME, TableEncoder};
use crate::digests::{DigestTable, SegmentHashes, hash_segment};
use crate::error::{IoContext, Result, StoreError};
use crate::file_io::open_for_reading;
use crate::listing::{Entry, EntryKind, PackedListing, encode_listing};
use crate::parallel::map_in_parallel;
use crate::scan::{LinkPolicy, is_inaccessible, scan_source};
use crate::system_names::is_system_path;
use crate::warnings::Warnings;

/// The memory for files like `.DS_Store`. It holds the `._NAME` files of 16,000 items; further ones must not change.
const MAX_BUFFERED_BYTES: u64 = 64 << 20;

pub(super) struct PackedDirectory {
    root: PathBuf,
    listing: PackedListing,
    /// One element for each entry of `listing`.
    items: Vec<Item>,
    writers: WriterDetector,
    segment_hashes: Mutex<SegmentHashes>,
}

enum Item {
    /// `link_target` is the canonical target of a link that the entry replaces.
    OnDisk { version: ItemVersion, link_target: Option<Box<Path>> },
    /// The table of attributes, or metadata that the system may rewrite or delete at any time.
    InMemory(Box<[u8]>),
    /// Reads as zeros until it is finished.
    DigestTable,
}

impl PackedDirectory {
    pub fn open(root: &Path, link_policy: LinkPolicy, warnings: &mut Warnings) -> Result<Self> {
        let scanned = scan_source(root, link_policy, |path, metadata, is_followed| {
            let attributes = AttributeSnapshot::read(path, warnings);
            let (version, link_target) = (ItemVersion::new(metadata, &attributes), is_followed.then(|| path.into()));
            (Item::OnDisk { version, link_target }, attributes)
        })?;
        let (mut entries, mut items, mut table) = (Vec::new(), Vec::new(), TableEncoder::default());
        let mut remaining_bytes = MAX_BUFFERED_BYTES;
        for (mut entry, (mut item, attributes)) in scanned {
            let (path, is_metadata) = (get_item_path(root, &entry, &item), is_system_path(entry.relative_path()));
            if let EntryKind::File { size_bytes, .. } = &mut entry.kind
                && is_metadata
                && *size_bytes <= remaining_bytes
            {
                let content = match read_file(&path, remaining_bytes) {
                    Err(error) if is_inaccessible(&error) => continue,
                    result => result.add_context("read", &path)?,
                };
                *size_bytes = content.len() as u64;
                remaining_bytes -= *size_bytes;
                item = Item::InMemory(content.into());
            }
            table.add_entry(&entry, attributes, warnings);
            entries.push(entry);
            items.push(item);
        }
        if let Some(table) = table.finish() {
            let kind = EntryKind::File { size_bytes: table.len() as u64, is_executable: false };
            let entry = Entry { path: TABLE_NAME.into(), kind, ..entries[0] };
            let index = entries.partition_point(|other| other.path < entry.path);
            entries.insert(index, entry);
            items.insert(index, Item::InMemory(table.into()));
        }
        let encoded_listing = encode_listing(&entries);
        drop(entries);
        let listing = PackedListing::decode(encoded_listing).map_err(|error| match error {
            StoreError::InvalidListing { reason } => StoreError::UnsupportedSource { path: root.into(), reason },
            error => error,
        })?;
        let link_targets = items.iter().filter_map(|item| Some(item.link_target()?.to_owned()));
        let writers = WriterDetector::new(link_targets.chain([root.to_owned()]).collect());
        wait_for_timestamp_tick(items.iter().filter_map(Item::version));
        Ok(Self { root: root.to_owned(), listing, items, writers, segment_hashes: Mutex::default() })
    }

    pub fn listing(&self) -> &PackedListing {
        &self.listing
    }

    pub fn add_digest_table(&mut self) {
        if let Some((listing, index)) = self.listing.insert_digest_table() {
            self.listing = listing;
            self.items.insert(index, Item::DigestTable);
        }
    }

    pub fn hash_segments(&self, layout: PieceLayout, index: u32, plaintext: &[u8], subtree_hash: SubtreeHash) {
        for segment in self.listing.split_range(layout.plaintext_offset(index), plaintext.len()) {
            if !matches!(self.items[segment.entry_index], Item::DigestTable) {
                let hash = hash_segment(layout, &plaintext[segment.buffer_range], || subtree_hash);
                self.segment_hashes.lock().insert_hash(segment.entry_index, index, hash);
            }
        }
    }

    pub fn finish_digest_table(&self) {
        let Some((_, start_offset)) = self.listing.locate_digests() else { return };
        let hashes = std::mem::take(&mut *self.segment_hashes.lock());
        let digests = (0..self.items.len()).flat_map(|index| hashes.compute_digest(index)).collect();
        self.listing.digest_table.get_or_init(|| DigestTable { start_offset, digests });
    }

    pub fn size_bytes(&self) -> u64 {
        self.listing.stream_bytes()
    }

    pub fn writers(&self) -> &WriterDetector {
        &self.writers
    }

    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let listing_part = self.listing.get_encoded_part(offset, buffer.len());
        buffer[..listing_part.len()].copy_from_slice(listing_part);
        self.listing.split_range(offset, buffer.len()).try_for_each(|segment| {
            let buffer = &mut buffer[segment.buffer_range];
            match &self.items[segment.entry_index] {
                Item::InMemory(content) => {
                    buffer.copy_from_slice(&content[segment.file_offset as usize..][..buffer.len()]);
                    Ok(())
                }
                Item::DigestTable => {
                    self.listing
                        .digest_table
                        .get()
                        .unwrap_or(&DigestTable::default())
                        .read_at(segment.file_offset, buffer);
                    Ok(())
                }
                Item::OnDisk { version, .. } => SourceFile::open(
                    self.get_path(segment.entry_index),
                    version,
                    &self.writers,
                )?
                .read_unchanged(version, segment.file_offset, buffer),
            }
        })
    }

    pub fn advise_cache(&self, offset: u64, length: usize, advice: CacheAdvice) {
        for segment in self.listing.split_range(offset, length) {
            if let Ok(file) = open_for_reading(&self.get_path(segment.entry_index)) {
                reelswarm_sys::advise_cache(&file, segment.file_range(), advice);
            }
        }
    }

    /// Whether the range of the stream overlaps a file whose ctime does not rule out a write.
    pub fn needs_second_read(&self, offset: u64, length: usize) -> bool {
        let mut segments = self.listing.split_range(offset, length);
        segments.any(|segment| self.items[segment.entry_index].version().is_some_and(ItemVersion::needs_second_read))
    }

    pub fn reopen_files(&self) -> Result<()> {
        self.check_versions(|index, entry, version| match entry.kind {
            EntryKind::File { size_bytes: 1.., .. } => SourceFile::reopen(self.get_path(index), version, &self.writers),
            _ => Ok(()),
        })
    }

    pub fn verify_unchanged(&self) -> Result<()> {
        self.check_versions(|index, entry, version| {
            let path = self.get_path(index);
            if self.items[index].link_target().is_some() {
                let link_path = self.root.join(entry.relative_path());
                if fs::canonicalize(&link_path).ok().as_ref() != Some(&path) {
                    return Err(StoreError::SourceChanged { path: link_path });
                }
            }
            if entry.kind != EntryKind::Directory {
                version.check_file(fs::symlink_metadata(&path), &path)?;
            } else if !is_system_path(entry.relative_path())
                && version.check_directory(fs::symlink_metadata(&path), &path)?
            {
                self.verify_names(entry, &path)?;
            }
            Ok(())
        })
    }

    /// Calls `check` for each item that is read from its volume, with its entry index.
    fn check_versions(&self, check: impl Fn(usize, &Entry, &ItemVersion) -> Result<()> + Sync) -> Result<()> {
        let check_item = |index: usize| {
            self.items[index].version().map_or(Ok(()), |version| check(index, &self.listing.entries()[index], version))
        };
        map_in_parallel(self.items.len(), check_item).map(drop)
    }

    /// Fails if the directory `entry` has gained an item of the user. A removed item fails its own check.
    fn verify_names(&self, entry: &Entry, path: &Path) -> Result<()> {
        for child in fs::read_dir(path).add_context("list", path)? {
            let name = child.add_context("list", path)?.file_name();
            let separator: &[u8] = if entry.path.is_empty() { b"" } else { b"/" };
            let is_listed = self.listing.find_entry(&[&entry.path, separator, name.as_bytes()].concat()).is_some();
            if !is_listed && !is_system_path(name.as_ref()) {
                return Err(StoreError::SourceChanged { path: path.join(name) });
            }
        }
        Ok(())
    }

    /// Hashes the listing, the items in memory, and the version of each other file.
    pub fn hash_items(&self, hasher: &mut blake3::Hasher, has_exact_timestamps: bool) {
        hasher.update(self.listing.get_encoded_part(0, usize::MAX));
        for item in &self.items {
            if let Item::InMemory(content) = item {
                hasher.update(content);
            }
        }
        self.iter_files().for_each(|(_, version)| version.hash_version(hasher, has_exact_timestamps));
    }

    /// Iterates over the regular files that are read from their volume, with their entry indexes.
    pub fn iter_files(&self) -> impl Iterator<Item = (usize, &ItemVersion)> {
        let files = self.iter_versions().filter(|(_, entry, _)| matches!(entry.kind, EntryKind::File { .. }));
        files.map(|(index, _, version)| (index, version))
    }

    fn iter_versions(&self) -> impl Iterator<Item = (usize, &Entry, &ItemVersion)> {
        let entries = self.listing.entries().iter().zip(&self.items).enumerate();
        entries.filter_map(|(index, (entry, item))| Some((index, entry, item.version()?)))
    }

    pub fn get_path(&self, entry_index: usize) -> PathBuf {
        get_item_path(&self.root, &self.listing.entries()[entry_index], &self.items[entry_index])
    }
}

impl Item {
    fn version(&self) -> Option<&ItemVersion> {
        if let Self::OnDisk { version, .. } = self { Some(version) } else { None }
    }

    fn link_target(&self) -> Option<&Path> {
        if let Self::OnDisk { link_target, .. } = self { link_target.as_deref() } else { None }
    }
}

fn get_item_path(root: &Path, entry: &Entry, item: &Item) -> PathBuf {
    item.link_target().map_or_else(|| root.join(entry.relative_path()), Path::to_owned)
}

fn read_file(path: &Path, max_bytes: u64) -> io::Result<Vec<u8>> {
    let mut content = Vec::new();
    open_for_reading(path)?.take(max_bytes).read_to_end(&mut content).map(|_| content)
}
