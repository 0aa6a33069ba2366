//! Refuses a tree whose bytes fit on its volume, but whose blocks do not. Its lease covers only the size of
//! the packed stream.

use std::io::{self, Write};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;

use super::staging::DEFERRED_NAME;
use crate::error::{IoContext, Result, StoreError};
use crate::listing::{Entry, EntryKind};
use crate::pieces::OutputAllocation;

/// The rounding may use half of the space that the ledger leaves, so a tree that it has just admitted is not refused.
const MIN_FREE_PERCENT: u64 = 1;
const MAX_MIN_FREE_BYTES: u64 = 128 << 20;

/// The staged outputs of one volume.
pub(crate) type VolumeOutputs = Arc<Mutex<Vec<Weak<OutputAllocation>>>>;

/// What a tree needs beyond the size of its stream.
#[derive(Default)]
pub(crate) struct BlockUsage {
    /// Measured before any piece is deferred. `None` for a resumed tree, which has been checked already.
    pub(super) available_bytes: Option<u64>,
    pub volume_outputs: OnceLock<VolumeOutputs>,
    block_bytes: OnceLock<u64>,
    /// The unused ends of the last blocks of the files that have not been written yet.
    pending_padding_bytes: AtomicU64,
}

impl BlockUsage {
    pub(super) fn measure_volume(path: &Path) -> io::Result<Self> {
        Ok(Self { available_bytes: Some(measure_available_bytes(path)?.0), ..Self::default() })
    }

    pub fn get_pending_padding_bytes(&self) -> u64 {
        self.pending_padding_bytes.load(Ordering::Relaxed)
    }

    /// Call it when the first byte of `entry` is written.
    pub(super) fn record_allocation(&self, entry: &Entry) {
        let padding_bytes = self.block_bytes.get().map_or(0, |block_bytes| compute_padding(entry, *block_bytes));
        let subtract = |bytes: u64| Some(bytes.saturating_sub(padding_bytes));
        let _ = self.pending_padding_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract);
    }

    /// Fails unless `entries` fit below `staging_directory`, together with the rest of the volume's other outputs.
    pub(super) fn reserve_blocks(&self, staging_directory: &Path, entries: &[Entry]) -> Result<()> {
        let Some(mut available_bytes) = self.available_bytes else { return Ok(()) };
        let path = staging_directory.parent().unwrap_or(staging_directory);
        let block_bytes = measure_block_bytes(staging_directory).add_context("write to", path)?;
        let needed_bytes = count_tree_bytes(entries, block_bytes);
        let padding_bytes = entries.iter().map(|entry| compute_padding(entry, block_bytes)).sum::<u64>();
        // Under this lock, the later of two trees counts the padding of the earlier one.
        let outputs = self.volume_outputs.get().map(|outputs| outputs.lock());
        let (mut other_bytes, mut other_padding_bytes) = (0, 0);
        for output in outputs.iter().flat_map(|outputs| outputs.iter()).filter_map(Weak::upgrade) {
            if !output.0.get_block_usage().is_some_and(|usage| std::ptr::eq(usage, self)) {
                other_bytes += output.0.count_unallocated_bytes();
                other_padding_bytes += output.0.get_block_usage().map_or(0, Self::get_pending_padding_bytes);
            }
        }
        let (present_bytes, slack_bytes) = measure_available_bytes(staging_directory).add_context("inspect", path)?;
        // The ledger has left room for little padding. `other_bytes` is too high on a volume without holes.
        if padding_bytes + other_padding_bytes > slack_bytes {
            let deferred_bytes = staging_directory.join(DEFERRED_NAME).metadata().map_or(0, |metadata| metadata.len());
            let remaining_bytes = present_bytes.saturating_add(deferred_bytes);
            available_bytes = remaining_bytes.saturating_sub(other_bytes + other_padding_bytes);
        }
        if needed_bytes > available_bytes {
            return Err(StoreError::TooFewBlocks { path: path.to_owned(), needed_bytes, block_bytes, available_bytes });
        }
        self.block_bytes.get_or_init(|| block_bytes);
        self.pending_padding_bytes.store(padding_bytes, Ordering::Relaxed);
        Ok(())
    }
}

/// Returns the bytes that `entries` occupy in whole blocks.
pub(crate) fn count_tree_bytes(entries: &[Entry], block_bytes: u64) -> u64 {
    let get_allocated_bytes = |entry: &Entry| match entry.kind {
        EntryKind::File { size_bytes, .. } => size_bytes.next_multiple_of(block_bytes),
        EntryKind::Directory => block_bytes,
        EntryKind::Symlink { .. } => 0,
    };
    entries.iter().map(get_allocated_bytes).sum()
}

fn compute_padding(entry: &Entry, block_bytes: u64) -> u64 {
    let EntryKind::File { size_bytes, .. } = entry.kind else { return 0 };
    size_bytes.next_multiple_of(block_bytes) - size_bytes
}

/// Returns the bytes that trees may occupy on the volume of `path`, and the bytes that then stay free.
fn measure_available_bytes(path: &Path) -> io::Result<(u64, u64)> {
    let (total_bytes, free_bytes) = reelswarm_sys::read_volume_size(path)?;
    let min_free_bytes = (total_bytes / 100 * MIN_FREE_PERCENT).min(MAX_MIN_FREE_BYTES);
    Ok((free_bytes.saturating_sub(min_free_bytes), min_free_bytes))
}

/// Measures a file of one byte, because NFS and ZFS report their transfer size as their block size.
pub(crate) fn measure_block_bytes(directory: &Path) -> io::Result<u64> {
    let (mut file, _path) = tempfile::NamedTempFile::new_in(directory)?.into_parts();
    file.write_all(&[1])?;
    let block_bytes = reelswarm_sys::get_allocated_bytes(file.metadata()).max(1);
    reelswarm_sys::close_file(file).map(|()| block_bytes)
}
