//! Tells a later state of one export from a new export with the same name, by comparing the plaintext of two shares.

use reelswarm_crypto::{FileKey, PieceCipher, ShareKind};

use crate::error::{Result, check_range};
use crate::listing::{Entry, EntryKind, HEADER_BYTES, Listing, decode_header};
use crate::piece_copy::PieceCopy;
use crate::system_names::is_system_path;

/// Reads the plaintext of a complete copy.
pub struct PlaintextReader<'a> {
    copy: &'a PieceCopy,
    cipher: PieceCipher,
    /// The piece that `plaintext` holds.
    piece_index: Option<u32>,
    plaintext: Vec<u8>,
}

impl<'a> PlaintextReader<'a> {
    pub fn new(copy: &'a PieceCopy, file_key: &FileKey) -> Self {
        Self { copy, cipher: PieceCipher::new(file_key), piece_index: None, plaintext: Vec::new() }
    }

    /// Returns between 1 and `max_length` bytes at `offset`, up to the end of a piece.
    fn read_slice(&mut self, offset: u64, max_length: u64) -> Result<&[u8]> {
        let layout = self.copy.layout();
        check_range(offset, max_length as usize, layout.size_bytes())?;
        let piece_index = (offset / layout.piece_bytes() as u64) as u32;
        if self.piece_index.take() != Some(piece_index) {
            self.plaintext.resize(layout.plaintext_len(piece_index), 0);
            self.cipher.open_piece(piece_index, &self.copy.read_piece(piece_index)?.0, &mut self.plaintext)?;
        }
        self.piece_index = Some(piece_index);
        let remainder = &self.plaintext[(offset - layout.plaintext_offset(piece_index)) as usize..];
        Ok(&remainder[..remainder.len().min(max_length as usize)])
    }

    fn read_listing(&mut self) -> Result<Listing> {
        let mut encoded = self.read_slice(0, HEADER_BYTES as u64)?.to_vec();
        let (listing_bytes, _) = decode_header(encoded.first_chunk().expect("the first piece holds the whole header"))?;
        while encoded.len() < listing_bytes {
            encoded.extend_from_slice(self.read_slice(encoded.len() as u64, (listing_bytes - encoded.len()) as u64)?);
        }
        Listing::decode(&encoded)
    }
}

/// Whether `later` is `earlier` with bytes appended or files added, and so contains every byte of it. Both are of
/// `kind`. Reads up to the first difference.
pub fn is_continuation(kind: ShareKind, mut earlier: PlaintextReader, mut later: PlaintextReader) -> Result<bool> {
    let earlier_bytes = earlier.copy.layout().size_bytes();
    let ranges = match kind {
        _ if later.copy.layout().size_bytes() <= earlier_bytes => None,
        ShareKind::File => Some(vec![([0, 0], earlier_bytes)]),
        ShareKind::Directory => match_entries(&earlier.read_listing()?, &later.read_listing()?),
    };
    let Some(ranges) = ranges else { return Ok(false) };
    for ([earlier_offset, later_offset], length) in ranges {
        let mut position = 0;
        while position < length {
            let expected = earlier.read_slice(earlier_offset + position, length - position)?;
            let actual = later.read_slice(later_offset + position, expected.len() as u64)?;
            if !expected.starts_with(actual) {
                return Ok(false);
            }
            position += actual.len() as u64;
        }
    }
    Ok(true)
}

/// Returns the offsets in both streams and the length of each entry of `earlier`, if `later` has kept all of them.
fn match_entries(earlier: &Listing, later: &Listing) -> Option<Vec<([u64; 2], u64)>> {
    let entries = earlier.entries().iter().enumerate();
    let entries = entries.filter(|(_, entry)| !is_system_path(entry.relative_path()));
    let ranges = entries.map(|(index, entry)| {
        let later_index = later.entries().binary_search_by_key(&&entry.path, |entry| &entry.path).ok()?;
        let (range, later_range) = (earlier.get_content_range(index), later.get_content_range(later_index));
        is_kept(entry, &later.entries()[later_index])
            .then_some(([range.start, later_range.start], range.end - range.start))
    });
    ranges.collect()
}

/// A file that was written again belongs to a new export, even if its bytes are the same.
fn is_kept(earlier: &Entry, later: &Entry) -> bool {
    match (&earlier.kind, &later.kind) {
        (EntryKind::Directory, EntryKind::Directory) => true,
        (EntryKind::File { size_bytes, .. }, EntryKind::File { size_bytes: later_bytes, .. }) => {
            later_bytes > size_bytes || earlier == later
        }
        _ => earlier == later,
    }
}
