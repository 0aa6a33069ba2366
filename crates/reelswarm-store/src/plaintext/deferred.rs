//! The pieces of a directory that arrive before its listing is complete. They wait as ciphertext in one file.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use reelswarm_crypto::{PieceLayout, SignedHash, hash_piece};

use crate::buffer::PooledBuffer;
use crate::file_io::open_private_file;

pub(super) struct DeferredPieces {
    path: PathBuf,
    layout: PieceLayout,
    /// The offset of each piece in the file.
    pieces: BTreeMap<u32, (u64, SignedHash)>,
    /// In the order of their offsets. They leave from the end, so the file shrinks as the output grows.
    indexes: Vec<u32>,
    end_offset: u64,
    /// The pieces before this index have been added to the incomplete listing.
    pub next_listing_index: u32,
}

impl DeferredPieces {
    pub fn new(path: PathBuf, layout: PieceLayout) -> Self {
        Self { path, layout, pieces: BTreeMap::new(), indexes: Vec::new(), end_offset: 0, next_listing_index: 0 }
    }

    pub fn get_last_index(&self) -> Option<u32> {
        self.indexes.last().copied()
    }

    pub fn insert_piece(&mut self, index: u32, ciphertext: &[u8], signed_hash: SignedHash) -> io::Result<()> {
        let file = open_private_file(&self.path, true)?;
        reelswarm_sys::write_at(&file, self.end_offset, ciphertext)?;
        reelswarm_sys::close_file(file)?;
        self.pieces.insert(index, (self.end_offset, signed_hash));
        self.indexes.push(index);
        self.end_offset += ciphertext.len() as u64;
        Ok(())
    }

    pub fn read_piece(&self, index: u32) -> io::Result<Option<(PooledBuffer, SignedHash)>> {
        let Some(&(offset, signed_hash)) = self.pieces.get(&index) else { return Ok(None) };
        let mut ciphertext = PooledBuffer::new(self.layout.ciphertext_len(index));
        File::open(&self.path)?.read_exact_at(&mut ciphertext, offset)?;
        let is_intact = hash_piece(&ciphertext) == signed_hash.hash;
        is_intact.then_some(Some((ciphertext, signed_hash))).ok_or(io::ErrorKind::InvalidData.into())
    }

    pub fn remove_last_piece(&mut self) -> io::Result<()> {
        let Some((offset, _)) = self.indexes.pop().and_then(|index| self.pieces.remove(&index)) else { return Ok(()) };
        self.end_offset = offset;
        open_private_file(&self.path, false)?.set_len(offset)
    }
}
