//! Opens a source again after a restart or an outage of its volume, and only if its metadata is unchanged.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use reelswarm_crypto::Digest;
use reelswarm_sys::{allow_unsupported, find_mount_point, has_exact_timestamps, is_mounted, read_mount_id};
use serde::{Deserialize, Serialize};

use super::{Content, Source};
use crate::error::{IoContext, Result, StoreError};
use crate::file_io::open_for_reading;
use crate::scan::LinkPolicy;

/// What remains of a [`Source`] when it is closed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceReference {
    path: Vec<u8>,
    follows_links: bool,
    mount_point: Vec<u8>,
    /// Covers everything in the share except the content of files on disk, and the version of each of those.
    fingerprint: Digest,
    has_exact_timestamps: bool,
    /// Those of each volume. `None` if the system has no such IDs.
    mount_ids: Option<Vec<String>>,
}

impl SourceReference {
    pub fn path(&self) -> &Path {
        OsStr::from_bytes(&self.path).as_ref()
    }

    /// Whether each file is on a local volume, where no program can write to it and restore its ctime.
    pub fn has_exact_timestamps(&self) -> bool {
        self.has_exact_timestamps
    }

    pub fn is_volume_mounted(&self) -> bool {
        is_mounted(OsStr::from_bytes(&self.mount_point).as_ref())
    }

    /// Fails unless the source has the recorded metadata. `was_synced` is whether [`Source::sync_content`] has succeeded.
    ///
    /// A volume that loses power can keep the size and the times of a new file, and lose its data. Without that sync,
    /// each volume must therefore have stayed mounted.
    pub fn reopen_source(&self, was_synced: bool) -> Result<Source> {
        let path = self.path().to_owned();
        let source = Source::open_with_policy(&path, LinkPolicy::new(self.follows_links))?.with_digest_table();
        let actual = source.build_reference()?;
        if (actual.fingerprint, &actual.path) != (self.fingerprint, &self.path) {
            Err(StoreError::SourceChanged { path })
        } else if !was_synced && (actual.mount_ids.is_none() || actual.mount_ids != self.mount_ids) {
            Err(StoreError::SourceNotSynced { path })
        } else {
            Ok(source)
        }
    }
}

impl Source {
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Call it before [`Self::finish_digest_table`].
    pub fn build_reference(&self) -> Result<SourceReference> {
        let volumes = self.list_volumes();
        let is_stored = matches!(self.content, Content::Stored(_));
        let has_exact_timestamps = !is_stored && volumes.values().all(|path| has_exact_timestamps(path));
        let mut hasher = blake3::Hasher::new();
        hasher.update(&[self.kind() as u8, has_exact_timestamps.into()]);
        match &self.content {
            Content::File { version, record, .. } => {
                version.hash_version(&mut hasher, has_exact_timestamps);
                hasher.update(&record.encode());
            }
            Content::Directory(directory) => directory.hash_items(&mut hasher, has_exact_timestamps),
            Content::Stored(stored) => _ = hasher.update(stored.digest.as_bytes()),
        }
        let mount_point = find_mount_point(&self.path).add_context("inspect", &self.path)?;
        Ok(SourceReference {
            path: self.path.as_os_str().as_bytes().to_vec(),
            follows_links: self.link_policy == LinkPolicy::FollowExternal,
            mount_point: mount_point.as_os_str().as_bytes().to_vec(),
            fingerprint: hasher.finalize().into(),
            has_exact_timestamps,
            mount_ids: volumes.values().map(|path| read_mount_id(path)).collect(),
        })
    }

    /// Makes the content of every file survive a power loss. It takes as long as the volume needs for a recent export.
    pub fn sync_content(&self) -> Result<()> {
        let directory = match &self.content {
            Content::File { file, .. } => return self.sync_drive(&file.handle),
            Content::Directory(directory) => directory,
            Content::Stored(_) => return Ok(()),
        };
        for (device_number, path) in self.list_volumes() {
            let volume = open_on_device(&path, device_number)?;
            if allow_unsupported(reelswarm_sys::sync_volume(&volume)).add_context("sync", &path)?.is_none() {
                for (index, _) in directory.iter_files().filter(|(_, file)| file.device_number() == device_number) {
                    let path = directory.get_path(index);
                    allow_unsupported(reelswarm_sys::flush_file(&open_on_device(&path, device_number)?))
                        .add_context("sync", &path)?;
                }
                self.sync_drive(&volume)?;
            }
        }
        Ok(())
    }

    fn sync_drive(&self, file: &File) -> Result<()> {
        allow_unsupported(reelswarm_sys::sync_file(file)).map(drop).add_context("sync", &self.path)
    }

    /// Whether the cause of `error` may be an outage of the volume. `reference` is that of this source.
    pub fn may_have_lost_volume(&self, reference: &SourceReference, error: &StoreError) -> bool {
        let is_read_failure = matches!(error, StoreError::Io { path, cause, .. } if path.starts_with(&self.path)
            && !matches!(cause.kind(), io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied));
        let is_remounted = fs::metadata(&self.path).is_ok_and(|metadata| metadata.dev() != self.device_number);
        !matches!(self.content, Content::Stored(_))
            && (is_read_failure || is_remounted || !reference.is_volume_mounted())
    }

    /// Returns one file on each volume, by device number.
    fn list_volumes(&self) -> BTreeMap<u64, PathBuf> {
        let mut volumes = BTreeMap::new();
        match &self.content {
            Content::File { .. } => _ = volumes.insert(self.device_number, self.path.clone()),
            Content::Stored(_) => {}
            Content::Directory(directory) => {
                for (index, version) in directory.iter_files() {
                    volumes.entry(version.device_number()).or_insert_with(|| directory.get_path(index));
                }
            }
        }
        volumes
    }
}

/// After an unmount, `path` can lead to the enclosing volume.
fn open_on_device(path: &Path, device_number: u64) -> Result<File> {
    let file = open_for_reading(path).add_context("open", path)?;
    let is_expected = file.metadata().add_context("inspect", path)?.dev() == device_number;
    is_expected.then_some(file).ok_or_else(|| StoreError::SourceChanged { path: path.to_owned() })
}
