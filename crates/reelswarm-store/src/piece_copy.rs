//! The two ways in which a device holds the pieces of a file.

use std::sync::Arc;
use std::time::Instant;

use reelswarm_crypto::{Digest, PieceLayout, SignedHash};

use crate::buffer::PooledBuffer;
use crate::error::Result;
use crate::pieces::StoredCopy;
use crate::plaintext::PlaintextCopy;

/// Two values are equal if they are the same handle.
#[derive(Clone)]
pub enum PieceCopy {
    /// Ciphertext in the piece store. Only this kind can be pinned.
    Sealed(Arc<StoredCopy>),
    /// A staged or published output, whose pieces are sealed again when they are read.
    Plaintext(Arc<PlaintextCopy>),
}

impl PartialEq for PieceCopy {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Sealed(left), Self::Sealed(right)) => Arc::ptr_eq(left, right),
            (Self::Plaintext(left), Self::Plaintext(right)) => Arc::ptr_eq(left, right),
            _ => false,
        }
    }
}

macro_rules! dispatch {
    ($value:expr, $copy:ident => $call:expr) => {
        match $value {
            PieceCopy::Sealed($copy) => $call,
            PieceCopy::Plaintext($copy) => $call,
        }
    };
}

impl PieceCopy {
    pub fn layout(&self) -> PieceLayout {
        dispatch!(self, copy => copy.layout())
    }

    /// An invalid copy has no pieces, and never becomes valid again.
    pub fn is_valid(&self) -> bool {
        dispatch!(self, copy => copy.is_valid())
    }

    pub fn has_piece(&self, piece_index: u32) -> bool {
        dispatch!(self, copy => copy.has_piece(piece_index))
    }

    /// A staged output may have a piece from an earlier attempt, which [`Self::read_piece`] has yet to verify.
    pub fn has_verified_piece(&self, piece_index: u32) -> bool {
        match self {
            Self::Sealed(copy) => copy.has_piece(piece_index),
            Self::Plaintext(copy) => copy.has_verified_piece(piece_index),
        }
    }

    /// Rereads the pieces that a sealed copy has lost since its commit, in case the error was transient.
    pub fn restore_pieces(&self) {
        if let Self::Sealed(copy) = self {
            copy.restore_pieces();
        }
    }

    /// Checks the pieces against `manifest_root`. A sealed copy is then durable; an output becomes so when it is published.
    pub fn commit(&self, manifest_root: Digest) -> Result<()> {
        match self {
            Self::Sealed(copy) => copy.commit(manifest_root),
            Self::Plaintext(copy) => copy.verify_manifest(manifest_root),
        }
    }

    /// Returns the verified ciphertext of a piece, including its tag. Damage makes the piece absent.
    pub fn read_piece(&self, piece_index: u32) -> Result<(PooledBuffer, SignedHash)> {
        dispatch!(self, copy => copy.read_piece(piece_index))
    }

    /// As [`Self::read_piece`], but never waits long for a user's volume.
    pub fn read_piece_with_timeout(&self, piece_index: u32) -> Result<(PooledBuffer, SignedHash)> {
        match self {
            Self::Sealed(copy) => copy.read_piece(piece_index),
            Self::Plaintext(copy) => copy.read_piece_with_timeout(piece_index),
        }
    }

    /// The caller has verified both arguments. Has no effect if the piece is present.
    pub fn write_piece(&self, piece_index: u32, ciphertext: &[u8], signed_hash: SignedHash) -> Result<()> {
        dispatch!(self, copy => copy.write_piece(piece_index, ciphertext, signed_hash))
    }

    /// Drops `range` of a large file's content from the page cache.
    pub fn evict_range(&self, range: std::ops::Range<u64>) {
        dispatch!(self, copy => copy.evict_range(range))
    }

    /// Whether a checkpoint first writes zeros in place of the missing pieces.
    pub fn has_costly_sync(&self) -> bool {
        dispatch!(self, copy => copy.has_costly_sync())
    }

    /// Whether this is a sealed copy, `output` is a staged output on the same volume, and that does not keep up with their
    /// writes. Performs no I/O.
    pub fn delays_output(&self, output: &Self) -> bool {
        let (Self::Sealed(copy), Self::Plaintext(output)) = (self, output) else { return false };
        let ((device_number, load), now) = (copy.get_drive(), Instant::now());
        output.get_drive().is_some_and(|(output_device_number, output_load)| {
            output_device_number == device_number && (load.has_backlog(now) || output_load.has_backlog(now))
        })
    }

    /// Reads some pieces back that a checkpoint has synced, for at most a few seconds. Only a later verification reports damage.
    /// Returns whether to repeat the call.
    pub fn read_behind_writes(&self) -> bool {
        dispatch!(self, copy => copy.read_behind_writes())
    }

    /// Makes the pieces written so far survive power loss.
    pub fn checkpoint(&self) -> Result<()> {
        dispatch!(self, copy => copy.checkpoint())
    }
}
