//! Writes a selection into a staged output, and publishes it once its digests match (P4, I9).
//!
//! Each file is written from its start, so its length tells a later attempt where to continue. The staged copy records no
//! piece, and is therefore never served or cached.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use reelswarm_crypto::{Digest, hash_plaintext_piece};

use super::{Selection, merge_ranges};
use crate::attributes::FileMetadata;
use crate::digests::{SegmentHashes, hash_segment};
use crate::error::{IoContext, Result, StoreError};
use crate::output::{StagedOutput, measure_item};
use crate::plaintext::{PlaintextCopy, read_content};
use crate::read_back::ProgressCheck;

#[derive(Clone)]
pub enum ExpectedDigests {
    /// One for each entry of the share.
    Items(Arc<[u8]>),
    /// That of the whole stream, for a share without a table.
    Stream(Digest),
}

/// A chunk is the part of one of [`Self::list_ranges`] that lies in one piece. Its methods block.
pub struct SelectionWriter {
    selection: Arc<Selection>,
    copy: Arc<PlaintextCopy>,
    expected: ExpectedDigests,
    segment_hashes: Mutex<SegmentHashes>,
    stream_hasher: Mutex<blake3::Hasher>,
    /// The offsets in the selection's stream and the hash of each staged segment, by its first offset.
    staged_hashes: Mutex<BTreeMap<u64, (Range<u64>, blake3::Hash)>>,
}

impl SelectionWriter {
    /// `copy` is a staged directory with the size of `selection`. Fails with [`StoreError::StagingLost`] if it has other items.
    pub fn open(selection: Arc<Selection>, copy: Arc<PlaintextCopy>, expected: ExpectedDigests) -> Result<Self> {
        copy.access_staging(|output| match output.get_listing() {
            Some(listing) if listing.encoded != selection.listing.encoded => Err(output.describe_loss()),
            _ => output.write_at(0, &selection.listing.encoded).map(drop),
        })?;
        copy.checkpoint()?;
        let (segment_hashes, stream_hasher, staged_hashes) = Default::default();
        Ok(Self { selection, copy, expected, segment_hashes, stream_hasher, staged_hashes })
    }

    /// Returns the offsets in the share for [`Self::reread_chunk`], and those for [`Self::write_chunk`].
    pub fn list_ranges(&self) -> Result<[Vec<Range<u64>>; 2]> {
        let layout = self.selection.share.layout;
        if let ExpectedDigests::Stream(_) = self.expected {
            return Ok([Vec::new(), Vec::from_iter(Some(0..layout.size_bytes()))]);
        }
        let path = self.copy.access_staging(|output| Ok(output.content_path()))?;
        let ranges = self.selection.iter_entries().map(|(entry, Range { start, end })| {
            let mut offset = start + measure_item(&path, entry).unwrap_or(0);
            if offset < end {
                offset = start.max(offset - offset % layout.piece_bytes() as u64);
            }
            (start..offset, offset..end)
        });
        Ok(<[Vec<_>; 2]>::from(ranges.unzip()).map(merge_ranges))
    }

    /// Hashes a chunk that an earlier attempt has written.
    pub fn reread_chunk(&self, offsets: Range<u64>) -> Result<()> {
        let (listing, mut bytes) = (&self.selection.listing, vec![0; (offsets.end - offsets.start) as usize]);
        self.copy.access_staging(|output| {
            for (offset, buffer_range) in self.locate_segments(offsets.start, bytes.len()) {
                output.record_write(offset..offset + buffer_range.len() as u64);
                read_content(&output.content_path(), Some(listing), offset, &mut bytes[buffer_range])
                    .map_err(|_| output.describe_loss())?;
            }
            Ok(())
        })?;
        self.hash_chunk(offsets.start, &bytes);
        self.copy.access_staging(|output| {
            let segments = self.locate_segments(offsets.start, bytes.len());
            segments.for_each(|(offset, range)| output.queue_read(offset..offset + range.len() as u64));
            Ok(())
        })
    }

    /// Successive calls ascend.
    pub fn write_chunk(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.hash_chunk(offset, bytes);
        self.copy.access_staging(|output| {
            for (offset, range) in self.locate_segments(offset, bytes.len()) {
                output.write_at(offset, &bytes[range.clone()])?;
                output.queue_read(offset..offset + range.len() as u64);
            }
            // The next chunk may take indefinitely long, and an open descriptor would block an unmount.
            output.close_descriptor().add_context("write", output.path())
        })
    }

    pub fn verify_digests(&self) -> Result<()> {
        match &self.expected {
            &ExpectedDigests::Stream(expected) => {
                let actual = self.stream_hasher.lock().finalize().into();
                if actual == expected { Ok(()) } else { Err(StoreError::DigestMismatch { expected, actual }) }
            }
            ExpectedDigests::Items(digests) => {
                let (Selection { share, share_indexes, .. }, hashes) = (&*self.selection, self.segment_hashes.lock());
                let is_wrong =
                    |index: &&usize| digests.as_chunks().0.get(**index) != Some(&hashes.compute_digest(**index));
                let path =
                    share_indexes.iter().find(is_wrong).map(|index| share.listing.entries()[*index].relative_path());
                path.map_or(Ok(()), |path| Err(StoreError::ItemDigestMismatch { path: path.to_owned() }))
            }
        }
    }

    /// Syncs the chunks written so far, unless that lets none be read back before the end.
    pub fn sync_chunks(&self) -> Result<()> {
        self.copy.access_staging(|output| if output.has_unsynced_chunks() { output.sync() } else { Ok(()) })
    }

    /// Reads the chunks back that are synced and due, so that [`Self::verify_content`] can omit them.
    /// Returns whether to repeat the call.
    pub fn read_behind_writes(&self) -> bool {
        let is_expected = |segment, bytes: &[u8]| self.has_staged_hash(segment, bytes);
        self.copy
            .get_staged_output()
            .is_some_and(|output| output.read_behind_writes(|| self.copy.is_valid(), is_expected))
    }

    /// Completes the read-back of the staged output. [`Self::publish`] cannot be cancelled, and reads again only after a change.
    pub fn verify_content(&self, should_continue: impl ProgressCheck) -> Result<()> {
        self.copy.access_staging(|output| self.read_back(output, should_continue))
    }

    /// Verifies the content and makes the output visible. Returns warnings about the metadata that it lacks.
    /// `inspect_staging` runs once the staged content is final.
    pub fn publish(&self, inspect_staging: impl FnOnce() -> Result<()>) -> Result<Vec<String>> {
        self.verify_digests()?;
        self.copy.access_staging(|output| {
            let warnings = output.finish_verified(&FileMetadata::default(), || self.read_back(output, |_| true))?;
            inspect_staging()?;
            output.publish().map(|()| warnings)
        })
    }

    fn read_back(&self, output: &StagedOutput, should_continue: impl ProgressCheck) -> Result<()> {
        let segments = Vec::from_iter(self.staged_hashes.lock().values().map(|(offsets, _)| offsets.clone()));
        output.read_back(segments.into_iter(), should_continue, |segment, bytes| {
            bytes.is_some_and(|bytes| self.has_staged_hash(segment, bytes))
        })
    }

    fn has_staged_hash(&self, segment: Range<u64>, bytes: &[u8]) -> bool {
        let (start, actual) = (segment.start, (segment, blake3::hash(bytes)));
        self.staged_hashes.lock().get(&start) == Some(&actual)
    }

    /// Returns the selected parts of a chunk: the offset in the selection's stream, and the range in the chunk.
    fn locate_segments(&self, offset: u64, length: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
        self.selection.split_range(offset, length).map(|(index, segment)| {
            (self.selection.listing.get_content_range(index).start + segment.file_offset, segment.buffer_range)
        })
    }

    fn hash_chunk(&self, offset: u64, bytes: &[u8]) {
        for (start, range) in self.locate_segments(offset, bytes.len()) {
            let segment = (start..start + range.len() as u64, blake3::hash(&bytes[range]));
            self.staged_hashes.lock().insert(start, segment);
        }
        if let ExpectedDigests::Stream(_) = self.expected {
            self.stream_hasher.lock().update(bytes);
            return;
        }
        let layout = self.selection.share.layout;
        let piece_index = (offset / layout.piece_bytes() as u64) as u32;
        for (_, segment) in self.selection.split_range(offset, bytes.len()) {
            let hash =
                hash_segment(layout, &bytes[segment.buffer_range], || hash_plaintext_piece(layout, piece_index, bytes));
            self.segment_hashes.lock().insert_hash(segment.entry_index, piece_index, hash);
        }
    }
}
