//! Reads every piece of a stored copy from its drive.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::{StoredCopy, is_unreadable};
use crate::error::{IoContext, Result};
use crate::plaintext::get_piece_range;
use crate::read_back::{ReadBack, WriteGuard};

/// Its methods block.
pub struct CopyVerification {
    copy: Arc<StoredCopy>,
    read_back: Arc<ReadBack>,
    is_first: bool,
    has_intact_metadata: bool,
}

impl CopyVerification {
    /// With `accepts_earlier_reads`, the first verification of a new copy omits the pieces that were read behind their writes.
    pub fn start(copy: Arc<StoredCopy>, accepts_earlier_reads: bool) -> Result<Self> {
        let has_intact_metadata = allow_damage(copy.verify_metadata())?;
        let (layout, first_read_back) = (copy.layout(), accepts_earlier_reads.then(|| copy.take_read_back()).flatten());
        let is_first = first_read_back.is_some();
        let read_back =
            first_read_back.unwrap_or_else(|| ReadBack::new(layout.size_bytes(), WriteGuard::new_void()).into());
        let chunks = copy.list_present_pieces().into_iter().map(|index| get_piece_range(layout, index));
        read_back.start_final_pass(copy.locate_data(), chunks, false);
        Ok(Self { copy, read_back, is_first, has_intact_metadata })
    }

    /// Whether the copy has just been written.
    pub fn is_first(&self) -> bool {
        self.is_first
    }

    pub fn size_bytes(&self) -> u64 {
        self.copy.layout().size_bytes()
    }

    pub fn count_verified_bytes(&self) -> u64 {
        self.read_back.count_verified_bytes()
    }

    pub fn is_finished(&self) -> bool {
        !(self.copy.is_valid() && self.read_back.has_due_chunks())
    }

    /// Whether no damage has been found so far. Performs no I/O.
    pub fn is_intact(&self) -> bool {
        self.has_intact_metadata && self.copy.is_committed()
    }

    /// Continues with at most `max_read_count` reads of a few MiB. Makes each damaged piece absent.
    pub fn verify_pieces(&self, max_read_count: usize) -> Result<bool> {
        let (copy, read_count) = (&self.copy, AtomicUsize::new(0));
        let check_piece = |chunk: Range<u64>, data: io::Result<&[u8]>| {
            let is_intact = match data {
                Ok(data) => copy.has_expected_data(chunk.start, data),
                Err(error) if is_damage(&error) => false,
                Err(error) => {
                    return allow_damage(copy.check_data_file().and(Err(error).add_context("read", copy.path())));
                }
            };
            if !is_intact && allow_damage(copy.check_data_file())? {
                copy.discard_unreadable_piece(chunk);
            }
            Ok(is_intact)
        };
        let should_continue = |_| read_count.fetch_add(1, Ordering::Relaxed) < max_read_count;
        let is_intact = self.read_back.continue_final_pass(copy.locate_data(), should_continue, check_piece)?;
        // The pieces were read through the path, which may have named another file.
        Ok(allow_damage(copy.check_data_file())? && is_intact)
    }
}

/// Whether `error`, from opening or reading a copy, concerns its pieces.
fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{NotFound, PermissionDenied, WouldBlock};
    is_unreadable(error) && !matches!(error.kind(), NotFound | PermissionDenied | WouldBlock)
}

/// Separates damage, which gives `Ok(false)`, from errors that say nothing about the copy.
fn allow_damage(result: Result<()>) -> Result<bool> {
    match result {
        Err(error) if error.is_damage() => Ok(false),
        result => result.map(|()| true),
    }
}
