//! Measures a volume together with the part of it that the copies and staged outputs occupy.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use reelswarm_crypto::FileId;

use crate::error::Result;
use crate::file_io::read_volume_size;
use crate::output::{BlockUsage, StagedOutput, VolumeOutputs};

#[derive(Clone, Copy, Debug)]
pub struct VolumeUsage {
    pub total_bytes: u64,
    /// Without what staged directories will need to fill their last blocks, which no reservation covers.
    pub free_bytes: u64,
    /// The blocks of the copies and staged outputs, each up to its plaintext size. Their metadata counts as other data.
    pub allocated_bytes: u64,
    /// The total, since the store was opened, of the bytes that deletions of copies have not freed at once.
    pub unfreed_bytes: u64,
    /// The file system has snapshots, or frees blocks some time after a deletion.
    pub may_delay_frees: bool,
    /// `u64::MAX` if the file system has no such limit.
    pub free_inode_count: u64,
}

/// While it exists, the blocks of a staged output count as reserved space, and not as other data.
pub struct OutputAllocation(pub(crate) Arc<StagedOutput>);

/// The files on one volume. Its lock is held while one is created or deleted, so a measurement counts each block once.
#[derive(Default)]
pub(super) struct Allocations {
    /// The plaintext size and the allocated bytes of each copy.
    copies: HashMap<FileId, (u64, u64)>,
    outputs: VolumeOutputs,
    unfreed_bytes: u64,
}

impl Allocations {
    pub fn register_copy(&mut self, file_id: FileId, size_bytes: u64, allocated_bytes: u64) {
        self.copies.insert(file_id, (size_bytes, allocated_bytes.min(size_bytes)));
    }

    pub fn remove_copy(&mut self, file_id: FileId) {
        self.copies.remove(&file_id);
    }

    /// Runs `delete`, which deletes the copy at `path`, and records its blocks if they do not become free.
    pub fn track_deletion(&mut self, file_id: FileId, path: &Path, delete: impl FnOnce() -> Result<()>) -> Result<()> {
        let (size_bytes, _) = self.copies.remove(&file_id).unwrap_or_default();
        let (metadata, directory) = (fs::metadata(path), path.parent().unwrap_or(path));
        let has_other_link = metadata.as_ref().is_ok_and(|metadata| metadata.nlink() > 1);
        let copy_bytes = reelswarm_sys::get_allocated_bytes(metadata).min(size_bytes);
        let read_free_bytes = || read_volume_size(directory).map_or(0, |(_, free_bytes)| free_bytes);
        let initial_free_bytes = read_free_bytes();
        delete()?;
        // Other writers disturb the difference, so it only decides between all of the copy and none of it.
        let is_freed = || read_free_bytes() >= initial_free_bytes.saturating_add(copy_bytes / 2);
        if has_other_link || (reelswarm_sys::may_delay_frees(directory) && !is_freed()) {
            self.unfreed_bytes += copy_bytes;
        }
        Ok(())
    }

    pub fn register_output(&mut self, output: &Arc<OutputAllocation>) {
        if let Some(usage) = output.0.get_block_usage() {
            usage.volume_outputs.get_or_init(|| self.outputs.clone());
        }
        let mut outputs = self.outputs.lock();
        outputs.retain(|output| output.strong_count() > 0);
        outputs.push(Arc::downgrade(output));
    }

    /// Inspects only the copies that were not fully allocated at the last measurement.
    pub fn measure_volume(
        &mut self,
        directory: &Path,
        get_copy_path: impl Fn(FileId) -> PathBuf,
    ) -> Result<VolumeUsage> {
        let mut allocated_bytes = 0;
        for (&file_id, (size_bytes, copy_bytes)) in &mut self.copies {
            if copy_bytes < size_bytes {
                *copy_bytes = reelswarm_sys::get_allocated_bytes(fs::metadata(get_copy_path(file_id))).min(*size_bytes);
            }
            allocated_bytes += *copy_bytes;
        }
        let outputs: Vec<_> = self.outputs.lock().iter().filter_map(Weak::upgrade).collect();
        allocated_bytes += outputs.iter().map(|output| output.0.count_allocated_bytes()).sum::<u64>();
        let usages = outputs.iter().filter_map(|output| output.0.get_block_usage());
        let padding_bytes = usages.map(BlockUsage::get_pending_padding_bytes).sum();
        let (total_bytes, free_bytes) = read_volume_size(directory)?;
        Ok(VolumeUsage {
            total_bytes,
            free_bytes: free_bytes.saturating_sub(padding_bytes),
            allocated_bytes,
            unfreed_bytes: self.unfreed_bytes,
            may_delay_frees: reelswarm_sys::may_delay_frees(directory),
            free_inode_count: reelswarm_sys::read_free_inode_count(directory),
        })
    }
}
