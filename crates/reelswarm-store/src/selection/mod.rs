//! The items of a shared directory, and the fetch of some of them.
//!
//! The selected items form a packed stream of their own, which is staged and published like a whole directory.

#[cfg(test)]
mod tests;
mod writer;

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use reelswarm_crypto::PieceLayout;

pub use self::writer::{ExpectedDigests, SelectionWriter};
use crate::digests::hash_directory;
use crate::error::Result;
use crate::file_io::open_for_reading;
use crate::listing::{Entry, HEADER_BYTES, PackedListing, Segment, build_error, decode_header, encode_listing};
use crate::output::count_tree_bytes;
use crate::output::{check_tree_names, measure_item};

/// The validated listing of a share.
pub struct ShareListing {
    listing: PackedListing,
    layout: PieceLayout,
}

impl ShareListing {
    pub const HEADER_BYTES: u64 = HEADER_BYTES as u64;

    /// Returns the length of the listing that starts with `header`.
    pub fn decode_length(header: &[u8]) -> Result<u64> {
        Ok(decode_header(header.first_chunk().ok_or_else(|| build_error("truncated header"))?)?.0 as u64)
    }

    pub fn decode(encoded: Vec<u8>, layout: PieceLayout) -> Result<Self> {
        let listing = PackedListing::decode(encoded)?;
        listing.check_stream_size(layout.size_bytes()).map(|()| Self { listing, layout })
    }

    /// Returns the bytes that the output occupies in whole blocks.
    pub fn count_tree_bytes(&self, block_bytes: u64) -> u64 {
        count_tree_bytes(self.listing.entries(), block_bytes)
    }

    /// Returns the user's items below the root, each with the offsets of its content in the share.
    pub fn iter_items(&self) -> impl Iterator<Item = (&Entry, Range<u64>)> {
        let entries = self.listing.entries().iter().enumerate().skip(1).filter(|(_, entry)| !entry.is_table());
        entries.map(|(index, entry)| (entry, self.listing.get_content_range(index)))
    }

    /// Selects the matching items, everything below them, and the directories above them. `is_match` gets every item.
    pub fn select_items(self, mut is_match: impl FnMut(&Entry) -> bool) -> Result<Selection> {
        let entries = self.listing.entries();
        let find_parent = |entry: &Entry| self.listing.find_parent(&entry.path).expect("a listing has every parent");
        let mut flags = vec![false; entries.len()];
        for (index, entry) in entries.iter().enumerate().skip(1) {
            flags[index] =
                entry.is_attribute_table() || (!entry.is_table() && is_match(entry)) || flags[find_parent(entry)];
        }
        for (index, entry) in entries.iter().enumerate().rev() {
            flags[find_parent(entry)] |= flags[index] || index == 0;
        }
        let share_indexes = Vec::from_iter((0..entries.len()).filter(|index| flags[*index]));
        let selected_entries = Vec::from_iter(share_indexes.iter().map(|index| entries[*index].clone()));
        Ok(Selection { listing: PackedListing::decode(encode_listing(&selected_entries))?, share_indexes, share: self })
    }
}

/// All offsets in its interface are those of the share's stream.
pub struct Selection {
    share: ShareListing,
    listing: PackedListing,
    /// For each entry of `listing`, its index in `share`. They ascend.
    share_indexes: Vec<usize>,
}

impl Selection {
    /// The length of the selection's own packed stream.
    pub fn size_bytes(&self) -> u64 {
        self.listing.stream_bytes()
    }

    /// As [`ShareListing::count_tree_bytes`].
    pub fn count_tree_bytes(&self, block_bytes: u64) -> u64 {
        count_tree_bytes(self.listing.entries(), block_bytes)
    }

    /// Returns each entry of the whole share, with the offsets of its content and whether it is selected.
    pub fn iter_share_entries(&self) -> impl Iterator<Item = (&Entry, Range<u64>, bool)> {
        self.share.listing.entries().iter().enumerate().map(|(index, entry)| {
            (entry, self.share.listing.get_content_range(index), self.share_indexes.binary_search(&index).is_ok())
        })
    }

    pub fn list_content_ranges(&self) -> Vec<Range<u64>> {
        merge_ranges(self.iter_entries().map(|(_, offsets)| offsets))
    }

    /// Returns the offsets of the digests, if the share lists a table of them.
    pub fn locate_digests(&self) -> Option<Range<u64>> {
        self.share.listing.locate_digests().map(|(offsets, _)| offsets)
    }

    /// Checks `digests` and the listing against the padded `record` of the `Share`.
    pub fn verify_digests(&self, digests: Vec<u8>, record: &[u8]) -> Result<ExpectedDigests> {
        match record.starts_with(&hash_directory(&self.share.listing, &digests)) {
            true => Ok(ExpectedDigests::Items(digests.into())),
            false => Err(build_error("it differs from the one that its sharer signed; ask for it to be shared again")),
        }
    }

    /// Returns whether the directory at `path` has every selected item, with its kind and size, and no other.
    pub fn has_items_at(&self, path: &Path) -> bool {
        let mut entries = self.iter_entries().filter(|(entry, _)| !entry.is_table());
        entries.all(|(entry, offsets)| measure_item(path, entry) == Some(offsets.end - offsets.start))
            && check_tree_names(path, &self.listing).is_ok()
    }

    /// Returns whether the selected files in the directory at `path` have the `bytes` at `offset`.
    pub fn has_content_at(&self, path: &Path, offset: u64, bytes: &[u8]) -> bool {
        self.split_range(offset, bytes.len()).all(|(index, segment)| {
            let (entry, mut actual) = (&self.listing.entries()[index], vec![0; segment.buffer_range.len()]);
            let mut read_file =
                || open_for_reading(&path.join(entry.relative_path()))?.read_exact_at(&mut actual, segment.file_offset);
            entry.is_table() || (read_file().is_ok() && actual == bytes[segment.buffer_range])
        })
    }

    fn iter_entries(&self) -> impl Iterator<Item = (&Entry, Range<u64>)> {
        self.listing
            .entries()
            .iter()
            .zip(self.share_indexes.iter().map(|index| self.share.listing.get_content_range(*index)))
    }

    /// Returns the segments of the selected files, each with the index of its entry in `listing`.
    fn split_range(&self, offset: u64, length: usize) -> impl Iterator<Item = (usize, Segment)> {
        let segments = self.share.listing.split_range(offset, length);
        segments.filter_map(|segment| Some((self.share_indexes.binary_search(&segment.entry_index).ok()?, segment)))
    }
}

/// Joins the ascending `ranges` that touch, and omits the empty ones.
fn merge_ranges(ranges: impl IntoIterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    let ranges = Vec::from_iter(ranges.into_iter().filter(|offsets| !offsets.is_empty()));
    ranges.chunk_by(|first, second| first.end == second.start).map(|run| run[0].start..run[run.len() - 1].end).collect()
}
