//! Refuses a tree whose bytes fit on its volume, but whose blocks do not. Its reservation precedes its listing, so the
//! ledger has admitted only the size of the packed stream.

use std::io::{self, Write};
use std::path::Path;

use crate::error::{IoContext, Result, StoreError};
use crate::listing::{Entry, EntryKind};

/// The rounding may use half of the space that the ledger leaves, so a tree that it has just admitted is not refused.
const MIN_FREE_PERCENT: u64 = 1;
const MAX_MIN_FREE_BYTES: u64 = 128 << 20;

/// Returns the bytes that a tree may occupy on the volume of `path`.
pub(super) fn measure_available_bytes(path: &Path) -> io::Result<u64> {
    let (total_bytes, free_bytes) = reelswarm_sys::read_volume_size(path)?;
    Ok(free_bytes.saturating_sub((total_bytes / 100 * MIN_FREE_PERCENT).min(MAX_MIN_FREE_BYTES)))
}

/// Fails if `entries` need more than `available_bytes` below `staging_directory`.
pub(super) fn check_block_usage(staging_directory: &Path, entries: &[Entry], available_bytes: u64) -> Result<()> {
    let path = staging_directory.parent().unwrap_or(staging_directory);
    let block_bytes = measure_block_bytes(staging_directory).add_context("write to", path)?;
    let get_allocated_bytes = |entry: &Entry| match entry.kind {
        EntryKind::File { size_bytes, .. } => size_bytes.next_multiple_of(block_bytes),
        EntryKind::Directory => block_bytes,
        EntryKind::Symlink { .. } => 0,
    };
    match entries.iter().map(get_allocated_bytes).sum::<u64>() {
        needed_bytes if needed_bytes > available_bytes => {
            Err(StoreError::TooFewBlocks { path: path.to_owned(), needed_bytes, block_bytes, available_bytes })
        }
        _ => Ok(()),
    }
}

/// Measures a file of one byte, because NFS and ZFS report their transfer size as their block size.
fn measure_block_bytes(directory: &Path) -> io::Result<u64> {
    let (mut file, _path) = tempfile::NamedTempFile::new_in(directory)?.into_parts();
    file.write_all(&[1])?;
    let block_bytes = reelswarm_sys::get_allocated_bytes(file.metadata()).max(1);
    reelswarm_sys::close_file(file).map(|()| block_bytes)
}
