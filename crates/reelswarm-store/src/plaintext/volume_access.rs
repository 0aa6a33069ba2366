//! Reads published outputs with a timeout, so that a volume that stops answering delays no other work for long.
//!
//! A system call cannot be cancelled, so each access runs on a worker thread. While one is overdue, further accesses to
//! its volume fail at once, which bounds the number of blocked threads.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use parking_lot::Mutex;

use super::content::read_content;
use super::record::Header;
use crate::buffer::PooledBuffer;
use crate::listing::PackedListing;

/// A drive that needs longer to spin up is used again as soon as it has answered.
const ACCESS_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_IDLE_WORKER_COUNT: usize = 8;

type Worker = mpsc::Sender<Box<dyn FnOnce() + Send>>;

#[derive(Default)]
pub(super) struct VolumeAccess {
    idle_workers: Mutex<Vec<Worker>>,
    /// The mount point of each access that has timed out. Its job owns the value.
    overdue_volumes: Mutex<Vec<Weak<PathBuf>>>,
    /// By staging name, the range of an output whose read has failed without a sign of a change.
    unreadable_ranges: Mutex<HashMap<String, Range<u64>>>,
}

impl VolumeAccess {
    /// `job` may still run after a timeout, so it must change nothing on the volume.
    pub fn run_job<T: Send + 'static>(
        &self,
        header: &Header,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.run_with_timeout(header.mount_point(), ACCESS_TIMEOUT, job)
    }

    pub fn record_read_failure(&self, header: &Header, range: Range<u64>) {
        self.unreadable_ranges.lock().insert(header.staging_name.clone(), range);
    }

    /// Repeats the last failed read of the output, if there is one.
    pub fn retry_failed_read(&self, header: &Header, listing: Option<Arc<PackedListing>>) -> io::Result<()> {
        let Some(range) = self.unreadable_ranges.lock().get(&header.staging_name).cloned() else { return Ok(()) };
        let (path, mut buffer) = (header.get_content_path(), PooledBuffer::new((range.end - range.start) as usize));
        self.run_job(header, move || read_content(&path, listing.as_deref(), range.start, &mut buffer))?;
        self.unreadable_ranges.lock().remove(&header.staging_name);
        Ok(())
    }

    fn run_with_timeout<T: Send + 'static>(
        &self,
        mount_point: &Path,
        timeout: Duration,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        if self.is_overdue(mount_point) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let idle_worker = self.idle_workers.lock().pop();
        // At the system's limit of threads, the access has no timeout.
        let Ok(worker) = idle_worker.map_or_else(start_worker, Ok) else { return job() };
        let ((sender, receiver), volume) = (mpsc::sync_channel(1), Arc::new(mount_point.to_owned()));
        let overdue_volume = Arc::downgrade(&volume);
        let run_job = move || {
            let result = job();
            drop(volume);
            drop(sender.send(result));
        };
        worker.send(Box::new(run_job)).expect("a worker runs as long as its sender exists");
        let Ok(result) = receiver.recv_timeout(timeout) else {
            self.overdue_volumes.lock().push(overdue_volume);
            return Err(io::ErrorKind::TimedOut.into());
        };
        let mut idle_workers = self.idle_workers.lock();
        idle_workers.push(worker);
        idle_workers.truncate(MAX_IDLE_WORKER_COUNT);
        result
    }

    fn is_overdue(&self, mount_point: &Path) -> bool {
        let mut volumes = self.overdue_volumes.lock();
        volumes.retain(|volume| volume.strong_count() > 0);
        volumes.iter().filter_map(Weak::upgrade).any(|volume| *volume == mount_point)
    }
}

fn start_worker() -> io::Result<Worker> {
    let (worker, jobs): (Worker, _) = mpsc::channel();
    std::thread::Builder::new().name("output-reader".into()).spawn(move || jobs.into_iter().for_each(|job| job()))?;
    Ok(worker)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocked_access_fails_only_its_own_volume_and_only_until_it_returns() {
        let (access, (sender, receiver)) = (VolumeAccess::default(), mpsc::channel::<()>());
        let blocked_job = move || receiver.recv().map_err(io::Error::other);
        let error = access.run_with_timeout(Path::new("/nas"), Duration::ZERO, blocked_job).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        let can_access = |path| access.run_with_timeout(Path::new(path), Duration::MAX, || Ok(())).is_ok();
        assert!(!can_access("/nas") && can_access("/"));
        drop(sender);
        while !can_access("/nas") {
            std::thread::yield_now();
        }
    }
}
