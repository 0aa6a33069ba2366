//! The record of an output: where it is, and the signed hash of each piece. `docs/formats/pieces.md` has the format.
//!
//! A record is only a hint. No piece is used before it has been read and compared with its signed hash.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use reelswarm_crypto::{Digest, FileId, FileKey, PieceLayout, ShareKind, SignedHash};
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

use crate::digests::DigestTable;
use crate::error::{IoContext, Result, StoreError, allow_missing};
use crate::frame::{MAX_PAYLOAD_BYTES, encode_frame, read_frame};
use crate::listing::{Entry, PackedListing, decode_header};
use crate::output::StagingDirectory;

const MAGIC: &[u8; 8] = b"RSWMOUTP";
const FORMAT_VERSION: u32 = 1;
/// An encoded item has at most 103 bytes.
const MAX_FRAME_ITEM_COUNT: usize = 4096;
const MAX_LISTING_PART_BYTES: usize = MAX_PAYLOAD_BYTES / 2;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Header {
    pub size_bytes: u64,
    pub kind: ShareKind,
    pub output_path: ByteBuf,
    pub mount_point: ByteBuf,
    /// The name of the staging directory, which is unique to one output.
    pub staging_name: String,
    /// `None` while the output is staged.
    pub publication: Option<Publication>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Publication {
    /// Covers the size and mtime of each file.
    pub fingerprint: Digest,
    pub file_count: u32,
}

impl Header {
    pub fn output_path(&self) -> &Path {
        Path::new(OsStr::from_bytes(&self.output_path))
    }

    pub fn mount_point(&self) -> &Path {
        Path::new(OsStr::from_bytes(&self.mount_point))
    }

    pub fn get_staging_directory(&self) -> StagingDirectory {
        StagingDirectory(self.output_path().with_file_name(&self.staging_name))
    }

    /// Returns the path of the file or directory that has the plaintext now.
    pub fn get_content_path(&self) -> PathBuf {
        match self.publication {
            Some(_) => self.output_path().to_owned(),
            None => self.get_staging_directory().content_path(),
        }
    }
}

#[derive(Serialize, Deserialize)]
enum Frame {
    ListingPart(ByteBuf),
    Pieces(Vec<(u32, SignedHash)>),
    SealedTablePart(ByteBuf),
}

/// The attributes, the digests, and the chain files by entry index.
type Tables = (Option<ByteBuf>, Option<DigestTable>, Option<BTreeMap<usize, Vec<u8>>>);

/// Encodes the frames that follow `start_offset` in a record.
pub(super) struct RecordEncoder {
    file_id: FileId,
    start_offset: u64,
    pub bytes: Vec<u8>,
}

impl RecordEncoder {
    pub fn new(file_id: FileId, start_offset: u64) -> Self {
        Self { file_id, start_offset, bytes: Vec::new() }
    }

    pub fn with_header(file_id: FileId, header: &Header) -> Self {
        let mut encoder = Self::new(file_id, 0);
        encoder.push_frame(&(MAGIC, FORMAT_VERSION.to_le_bytes(), header));
        encoder
    }

    pub fn push_listing(&mut self, listing: &PackedListing) {
        self.push_parts(&listing.encoded, Frame::ListingPart);
    }

    /// Follows [`Self::push_listing`] for a published output, which no longer has these parts of its stream.
    pub fn push_tables(&mut self, listing: &PackedListing, file_key: &FileKey) {
        let (attributes, digests) = (listing.attribute_table.get(), listing.digest_table.get());
        let chain_files = listing.chain_files.get().filter(|files| !files.is_empty());
        if attributes.is_none() && chain_files.is_none() {
            // Earlier releases can read this form.
            return self.push_parts(&digests.map(encode_value).unwrap_or_default(), Frame::ListingPart);
        }
        let tables = encode_value(&(attributes.map(|table| Bytes::new(table)), digests, chain_files));
        self.push_parts(&file_key.seal_tables(tables, &mut rand::rng()), Frame::SealedTablePart);
    }

    fn push_parts(&mut self, bytes: &[u8], build_frame: fn(ByteBuf) -> Frame) {
        bytes.chunks(MAX_LISTING_PART_BYTES).for_each(|part| self.push_frame(&build_frame(part.to_vec().into())));
    }

    pub fn push_pieces(&mut self, pieces: &[(u32, SignedHash)]) {
        pieces.chunks(MAX_FRAME_ITEM_COUNT).for_each(|pieces| self.push_frame(&Frame::Pieces(pieces.to_vec())));
    }

    fn push_frame(&mut self, value: &impl Serialize) {
        let payload = encode_value(value);
        self.bytes.extend(encode_frame(self.file_id, self.start_offset + self.bytes.len() as u64, &payload));
    }
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("encoding into a Vec cannot fail")
}

/// Reads a record from its start up to its first invalid frame.
pub(super) struct RecordReader {
    file: File,
    file_id: FileId,
    /// The end of the frames that have been read.
    pub offset: u64,
    pub header: Header,
    pub layout: PieceLayout,
    /// Whether [`Self::read_listing`] has found the unsealed attributes of an earlier release.
    pub has_plain_attributes: bool,
}

impl RecordReader {
    /// Returns `None` if the record is missing, or its header is torn or corrupt.
    pub fn open(path: &Path, file_id: FileId) -> Result<Option<Self>> {
        let Some(file) = allow_missing(File::open(path)).add_context("open", path)? else { return Ok(None) };
        let Some((payload, offset)) = read_frame(&file, file_id, 0).add_context("read", path)? else { return Ok(None) };
        let Some((version, header)) = payload.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk) else {
            return Ok(None);
        };
        let version = u32::from_le_bytes(*version);
        if version != FORMAT_VERSION {
            return Err(StoreError::UnsupportedVersion { path: path.to_owned(), version });
        }
        Ok(postcard::from_bytes(header).ok().and_then(|header: Header| {
            Some(Self {
                file,
                file_id,
                offset,
                layout: PieceLayout::new(header.size_bytes).ok()?,
                header,
                has_plain_attributes: false,
            })
        }))
    }

    /// Returns `None` for a file, and for a directory whose listing is incomplete. Without `file_key`, the result serves
    /// only to inspect the output, because its sealed tables read as zeros.
    pub fn read_listing(&mut self, file_key: Option<&FileKey>) -> io::Result<Option<Arc<PackedListing>>> {
        let (mut encoded, mut sealed_tables) = (Vec::new(), Vec::new());
        while let Some((frame, end)) = self.peek_frame()? {
            match frame {
                Frame::ListingPart(part) => encoded.extend_from_slice(&part),
                Frame::SealedTablePart(part) => sealed_tables.extend_from_slice(&part),
                Frame::Pieces(_) => break,
            }
            self.offset = end;
        }
        Ok(self.decode_listing(encoded, sealed_tables, file_key).map(Arc::new))
    }

    fn decode_listing(
        &mut self,
        mut encoded: Vec<u8>,
        sealed_tables: Vec<u8>,
        file_key: Option<&FileKey>,
    ) -> Option<PackedListing> {
        let (listing_bytes, _) = decode_header(encoded.first_chunk()?).ok()?;
        let plain_tables = encoded.split_off(listing_bytes.min(encoded.len()));
        let listing =
            PackedListing::decode(encoded).ok().filter(|list| list.stream_bytes() == self.header.size_bytes)?;
        if self.header.publication.is_none() {
            return Some(listing);
        }
        let get_size = |index| listing.get_content_range(index).count();
        let attribute_bytes = listing.entries().iter().position(Entry::is_attribute_table).map_or(0, get_size);
        let (attributes, digests, chain_files): Tables = if sealed_tables.is_empty() {
            let (attributes, digests) = plain_tables.split_at(plain_tables.len().min(attribute_bytes));
            self.has_plain_attributes = !attributes.is_empty();
            (Some(attributes.to_vec().into()), postcard::from_bytes(digests).ok(), None)
        } else if let Some(file_key) = file_key {
            postcard::from_bytes(&file_key.open_tables(sealed_tables)?).ok()?
        } else {
            let chain_files = listing.iter_chain_files().map(|index| (index, vec![0; get_size(index)]));
            (Some(vec![0; attribute_bytes].into()), None, Some(chain_files.collect()))
        };
        listing.attribute_table.get_or_init(|| attributes.unwrap_or_default().into_vec());
        listing.digest_table.get_or_init(|| digests.unwrap_or_default());
        listing.chain_files.get_or_init(|| chain_files.unwrap_or_default());
        Some(listing)
    }

    /// Returns the signed hashes by piece index. Call it after [`Self::read_listing`].
    pub fn read_pieces(&mut self) -> io::Result<Vec<Option<SignedHash>>> {
        let mut signed_hashes = vec![None; self.layout.piece_count() as usize];
        while let Some((Frame::Pieces(pieces), end)) = self.peek_frame()? {
            for (index, signed_hash) in pieces.into_iter().filter(|(index, _)| *index < self.layout.piece_count()) {
                signed_hashes[index as usize] = Some(signed_hash);
            }
            self.offset = end;
        }
        Ok(signed_hashes)
    }

    fn peek_frame(&self) -> io::Result<Option<(Frame, u64)>> {
        let frame = read_frame(&self.file, self.file_id, self.offset)?;
        Ok(frame.and_then(|(payload, end)| Some((postcard::from_bytes(&payload).ok()?, end))))
    }
}
