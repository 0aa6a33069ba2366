//! A read-only file system of the files that this device can read. `docs/mount.md` describes it.
//!
//! It runs in a process of its own, as a client of the local API, so that it outlives a restart of the daemon. The
//! daemon authenticates every piece, and decides what may be read.

mod cache;
mod content;
mod download;
mod feed;
mod fuse;
mod items;
mod paths;
mod tree;
mod volume;

use std::convert::Infallible;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, path};

use fuser::{Config, MountOption, Session, SessionUnmounter};
use reelswarm_node::api::Client;
use reelswarm_node::{DataDirectory, ErrorKind, NodeError};
pub use reelswarm_sys::is_hangup_ignored;
use reelswarm_sys::{MOUNT_NAME, list_named_mounts};
use tokio::task::{JoinHandle, JoinSet, spawn_blocking};
use tokio::time::sleep;

use self::cache::BlockCache;
use self::content::Content;
use self::feed::Feed;
use self::fuse::{FuseAdapter, HAS_INVALIDATIONS};
use self::volume::Volume;

const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// They also read the cache, and the kernel has two requests in flight for a sequential read.
const SESSION_THREAD_COUNT: usize = 2;

pub struct MountOptions {
    /// Of the daemon. The cache is on its volume.
    pub data_directory: DataDirectory,
    pub mount_point: PathBuf,
    pub cache_bytes: u64,
    /// Uses the daemon's index, however old it is.
    pub is_offline: bool,
    pub print_warning: fn(&str),
}

/// Dropping it unmounts.
pub struct Mount {
    mount_point: PathBuf,
    device_number: Option<u64>,
    volume: Arc<Volume>,
    unmounter: SessionUnmounter,
    session: JoinHandle<io::Result<()>>,
    _tasks: JoinSet<Infallible>,
}

impl Mount {
    /// Returns once the mount point shows the files.
    pub async fn start(options: MountOptions) -> Result<Self, NodeError> {
        let client = Arc::new(Client::new(options.data_directory.clone()));
        client.set_offline(options.is_offline);
        // An unusable data directory has no daemon, and the feed's error says more.
        let cache_file = tempfile::tempfile_in(options.data_directory.path()).or_else(|_| tempfile::tempfile());
        let cache_file = cache_file.map_err(|error| NodeError::from_io("cannot create the cache", error))?;
        let cache = Arc::new(BlockCache::new(cache_file, options.cache_bytes));
        let volume = Arc::new(Volume::new(Content::new(client.clone(), cache.clone()), options.print_warning));
        let feed = Feed::connect(&client, volume.clone(), None).await?;

        let mount_point = prepare_mount_point(&options.mount_point, &options.data_directory)?;
        let mut config = Config::default();
        config.mount_options = vec![
            MountOption::FSName(MOUNT_NAME.into()),
            MountOption::Subtype(MOUNT_NAME.into()),
            MountOption::RO,
            MountOption::NoExec,
            MountOption::NoAtime,
        ];
        config.n_threads = Some(SESSION_THREAD_COUNT);
        let mut session = Session::new(FuseAdapter::new(volume.clone()), &mount_point, &config).map_err(|error| {
            let requirement = if cfg!(target_os = "macos") { "macFUSE" } else { "/dev/fuse and the package fuse3" };
            NodeError::other(format!("cannot mount {mount_point:?}: {error}; a mount needs {requirement}"))
        })?;
        let mut tasks = JoinSet::new();
        tasks.spawn(feed.follow_changes(client, HAS_INVALIDATIONS.then(|| session.notifier())));
        tasks.spawn(fit_cache(cache));
        let unmounter = session.unmount_callable();
        let session = spawn_blocking(|| session.run());
        let device_number = read_device_number(&mount_point);
        Ok(Self { mount_point, device_number, volume, unmounter, session, _tasks: tasks })
    }

    pub fn mount_point(&self) -> &Path {
        &self.mount_point
    }

    pub fn count_files(&self) -> usize {
        self.volume.count_files()
    }

    /// Returns once another program has unmounted it.
    pub async fn wait_for_end(&mut self) -> Result<(), NodeError> {
        let result = (&mut self.session).await.map_err(NodeError::other)?;
        result.map_err(|error| NodeError::from_io("the connection to the kernel has failed", error))
    }

    /// On Linux it succeeds while files are open. Their reads fail once this process has ended.
    pub fn unmount(&mut self) -> Result<(), NodeError> {
        // After a lazy unmount, an open file keeps the session, and the path may have another mount.
        if read_device_number(&self.mount_point).zip(self.device_number).is_some_and(|(actual, own)| actual != own) {
            return Ok(());
        }
        let result = self.unmounter.unmount();
        result.map_err(|error| NodeError::from_io(format!("cannot unmount {:?}", self.mount_point), error))
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = self.unmount();
    }
}

fn read_device_number(path: &Path) -> Option<u64> {
    path.metadata().ok().map(|metadata| metadata.dev())
}

async fn fit_cache(cache: Arc<BlockCache>) -> Infallible {
    loop {
        let cache = cache.clone();
        // After an error the previous limit stays, and a failed write lowers it.
        let _ = spawn_blocking(move || cache.fit_volume()).await;
        sleep(SPACE_CHECK_INTERVAL).await;
    }
}

/// Returns the canonical path of an empty directory. Removes the mount that a killed process has left there.
fn prepare_mount_point(path: &Path, data_directory: &DataDirectory) -> Result<PathBuf, NodeError> {
    let describe_error = |error| NodeError::from_io(format!("cannot use {path:?} as the mount point"), error);
    let refuse_path = |reason| Err(NodeError::new(ErrorKind::Usage, format!("the mount point {path:?} {reason}")));
    // A trailing slash would make `canonicalize` ask a dead mount whether it is a directory.
    let path = &PathBuf::from_iter(path::absolute(path).map_err(describe_error)?.components());
    if let Ok(mount_point) = path.canonicalize()
        && list_named_mounts(MOUNT_NAME).contains(&mount_point)
    {
        if rustix::fs::statvfs(&mount_point).err() != Some(rustix::io::Errno::NOTCONN) {
            return refuse_path("is already mounted");
        }
        Command::new("fusermount3").args(["-u", "-z"]).arg(&mount_point).status().map_err(describe_error)?;
    }
    fs::create_dir_all(path).map_err(describe_error)?;
    let mount_point = path.canonicalize().map_err(describe_error)?;
    if data_directory.path().canonicalize().is_ok_and(|directory| mount_point.starts_with(directory)) {
        return refuse_path("is inside the data directory; choose another directory");
    }
    match fs::read_dir(&mount_point).map_err(describe_error)?.next() {
        Some(_) => refuse_path("is not empty, and a mount would hide its files; choose another directory"),
        None => Ok(mount_point),
    }
}
