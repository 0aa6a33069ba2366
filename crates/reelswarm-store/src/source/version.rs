//! Decides from its metadata whether an item of a source has changed.
//!
//! A write that restores the mtime advances only the ctime, but so does a new extended attribute, mode or hard link. An
//! item whose other metadata explains its new ctime is accepted, and its content has to be read again.

use std::fs::Metadata;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use reelswarm_sys::has_stable_inodes;

use crate::attributes::AttributeSnapshot;
use crate::error::{IoContext, Result, StoreError, allow_missing};
use crate::warnings::Warnings;

/// Twice the longest kernel tick. Two writes within one tick can get the same ctime.
const FINE_TIMESTAMP_RESOLUTION: Duration = Duration::from_millis(20);
/// The resolution of FAT, assumed for every ctime without a fractional part.
const COARSE_TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(2);

pub(super) struct ItemVersion {
    /// The device and the inode.
    identity: (u64, u64),
    size_bytes: u64,
    modified_time: (i64, i64),
    changed_time: (i64, i64),
    metadata_hash: u64,
    has_metadata_change: AtomicBool,
    may_hide_writes: AtomicBool,
}

impl ItemVersion {
    pub fn new(metadata: &Metadata, attributes: &AttributeSnapshot) -> Self {
        Self {
            identity: (metadata.dev(), metadata.ino()),
            size_bytes: metadata.len(),
            modified_time: (metadata.mtime(), metadata.mtime_nsec()),
            changed_time: (metadata.ctime(), metadata.ctime_nsec()),
            metadata_hash: hash_metadata(metadata, attributes),
            has_metadata_change: AtomicBool::new(false),
            may_hide_writes: AtomicBool::new(false),
        }
    }

    pub fn device_number(&self) -> u64 {
        self.identity.0
    }

    /// Hashes only what a volume keeps when it is mounted again. Without exact timestamps, that excludes the inode
    /// number and the ctime.
    pub fn hash_version(&self, hasher: &mut blake3::Hasher, has_exact_timestamps: bool) {
        let (inode, changed_time) =
            if has_exact_timestamps { (self.identity.1, self.changed_time) } else { (0, (0, 0)) };
        let times = [self.modified_time.0, self.modified_time.1, changed_time.0, changed_time.1];
        hasher.update([self.size_bytes, inode].map(u64::to_le_bytes).as_flattened());
        hasher.update(times.map(i64::to_le_bytes).as_flattened());
    }

    /// Whether an unchanged ctime does not rule out a write.
    pub fn needs_second_read(&self) -> bool {
        self.has_metadata_change.load(Ordering::Relaxed) || self.may_hide_writes.load(Ordering::Relaxed)
    }

    pub fn require_second_read(&self) {
        self.may_hide_writes.store(true, Ordering::Relaxed);
    }

    /// Fails unless `metadata`, which is that of the file or link `path`, allows that its content is unchanged.
    pub fn check_file(&self, metadata: io::Result<Metadata>, path: &Path) -> Result<()> {
        let metadata = self.check_identity(metadata, path)?;
        if metadata.len() != self.size_bytes || (metadata.mtime(), metadata.mtime_nsec()) != self.modified_time {
            return Err(StoreError::SourceChanged { path: path.to_owned() });
        }
        let changed_time = (metadata.ctime(), metadata.ctime_nsec());
        // exFAT stores no ctime, so an inode that is loaded again reports its mtime.
        let is_reloaded = metadata.ino() != self.identity.1 && changed_time == self.modified_time;
        if changed_time != self.changed_time && !is_reloaded && !self.has_metadata_change.load(Ordering::Relaxed) {
            let attributes = AttributeSnapshot::read(path, &mut Warnings::default());
            if hash_metadata(&metadata, &attributes) == self.metadata_hash {
                return Err(StoreError::SourceChanged { path: path.to_owned() });
            }
            self.has_metadata_change.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Fails if the directory `path` was replaced. Returns whether it may have gained a name.
    pub fn check_directory(&self, metadata: io::Result<Metadata>, path: &Path) -> Result<bool> {
        let metadata = self.check_identity(metadata, path)?;
        Ok((metadata.mtime(), metadata.mtime_nsec()) != self.modified_time
            || (metadata.ctime(), metadata.ctime_nsec()) != self.changed_time
            || metadata.ino() != self.identity.1)
    }

    /// On a volume without stable inode numbers, the second read detects a replaced file.
    fn check_identity(&self, metadata: io::Result<Metadata>, path: &Path) -> Result<Metadata> {
        let (device, inode) = self.identity;
        let is_same_item = |actual: &Metadata| {
            actual.dev() == device && (actual.ino() == inode || !has_stable_inodes(path.parent().unwrap_or(path)))
        };
        let metadata = allow_missing(metadata).add_context("inspect", path)?;
        metadata.filter(is_same_item).ok_or_else(|| StoreError::SourceChanged { path: path.to_owned() })
    }
}

fn hash_metadata(metadata: &Metadata, attributes: &AttributeSnapshot) -> u64 {
    let mut hasher = DefaultHasher::new();
    (metadata.mode(), metadata.uid(), metadata.gid(), metadata.nlink(), attributes.hash).hash(&mut hasher);
    #[cfg(target_os = "macos")]
    std::os::macos::fs::MetadataExt::st_flags(metadata).hash(&mut hasher);
    hasher.finish()
}

/// Sleeps until a new write would get a different ctime than each of `versions`. Older files cause no delay.
pub(super) fn wait_for_timestamp_tick<'a>(versions: impl IntoIterator<Item = &'a ItemVersion>) {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let delays = versions.into_iter().map(|version| {
        let (seconds, nanoseconds) = version.changed_time;
        let resolution = if nanoseconds == 0 { COARSE_TIMESTAMP_RESOLUTION } else { FINE_TIMESTAMP_RESOLUTION };
        resolution.saturating_sub(now.abs_diff(Duration::new(seconds.max(0) as u64, nanoseconds as u32)))
    });
    std::thread::sleep(delays.max().unwrap_or_default());
}
