//! Checks of all copies, at a start and periodically. A copy that still has the ctime of its verification is not opened.

use std::fs::{self, File, Metadata};
use std::os::unix::fs::MetadataExt;

use reelswarm_crypto::FileId;

use super::{COPY_MODE, COPY_SUFFIX, CopySummary, PieceStore, is_own_file, is_unreadable};
use crate::error::{IoContext, Result};
use crate::file_io::sync_directory;

/// A copy as it was when it was known to be committed.
#[derive(Clone, Copy)]
pub struct VerifiedCopy {
    pub size_bytes: u64,
    pub change_time: (i64, i64),
}

impl PieceStore {
    /// Makes the copies durable and lists them in file ID order, without replaying their logs. An unreadable copy is
    /// listed as uncommitted. From then on, [`Self::measure_volume`] counts them.
    pub fn load_copies(&self, find_verified: impl Fn(FileId) -> Option<VerifiedCopy>) -> Result<Vec<CopySummary>> {
        let load_all = || {
            let file_ids = self.list_file_ids()?.into_iter();
            let summaries = file_ids.filter_map(|file_id| self.load_copy(file_id, find_verified(file_id)).transpose());
            let summaries = summaries.collect::<Result<_>>()?;
            sync_directory(&self.directory).map(|()| summaries)
        };
        match load_all() {
            Err(_) if self.is_deleted() && !self.directory.exists() => self.check_available().map(|()| Vec::new()),
            result => result,
        }
    }

    fn load_copy(&self, file_id: FileId, verified: Option<VerifiedCopy>) -> Result<Option<CopySummary>> {
        if let Some(VerifiedCopy { size_bytes, change_time }) = verified
            && let Some(metadata) = self.inspect_unchanged_copy(file_id, change_time)
        {
            let summary = CopySummary::new(file_id, size_bytes, true, &metadata);
            let allocated_bytes = reelswarm_sys::get_allocated_bytes(Ok(metadata));
            self.allocations.lock().register_copy(file_id, size_bytes, allocated_bytes);
            return Ok(Some(summary));
        }
        // A killed process can leave a commit marker in the page cache. It must be durable before it backs a receipt.
        let path = self.get_copy_path(file_id);
        match File::open(&path) {
            Err(error) if is_unreadable(&error) => {}
            file => file.and_then(|file| reelswarm_sys::flush_file(&file)).add_context("sync", &path)?,
        }
        let summary = self.get_copy_summary(file_id)?;
        Ok(summary.inspect(|summary| self.allocations.lock().register_copy(file_id, summary.size_bytes, 0)))
    }

    /// Whether the copy of `file_id`, which was committed at `change_time`, is known to be committed without a read.
    pub fn is_copy_unchanged(&self, file_id: FileId, change_time: (i64, i64)) -> bool {
        self.lock_shard(file_id).get(&file_id).is_none_or(|copy| copy.strong_count() == 0)
            && !self.damaged_log_ids.lock().contains(&file_id)
            && self.inspect_unchanged_copy(file_id, change_time).is_some()
    }

    /// Only an attempt to open a copy shows whether another owner or mode denies access to it.
    fn inspect_unchanged_copy(&self, file_id: FileId, change_time: (i64, i64)) -> Option<Metadata> {
        fs::metadata(self.get_copy_path(file_id)).ok().filter(|metadata| {
            (metadata.ctime(), metadata.ctime_nsec()) == change_time
                && metadata.mode() & COPY_MODE == COPY_MODE
                && is_own_file(metadata)
        })
    }

    fn list_file_ids(&self) -> Result<Vec<FileId>> {
        self.check_available()?;
        let mut file_ids = Vec::new();
        for entry in fs::read_dir(&self.directory).add_context("list", &self.directory)? {
            let name = entry.add_context("list", &self.directory)?.file_name();
            file_ids.extend(name.to_str().and_then(|name| name.strip_suffix(COPY_SUFFIX)?.parse::<FileId>().ok()));
        }
        file_ids.sort_unstable();
        Ok(file_ids)
    }
}
