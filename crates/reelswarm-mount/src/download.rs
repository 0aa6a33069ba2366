//! Copies consecutive blocks of one share from the daemon into the cache, up to a limit that its readers raise.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::TryStreamExt;
use reelswarm_node::api::Client;
use reelswarm_node::api::mount_messages::ReadMountedFile;
use reelswarm_node::{ErrorKind, NodeError};
use tokio::io::AsyncReadExt;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::io::StreamReader;
use tokio_util::task::AbortOnDropHandle;

use crate::cache::{BLOCK_BYTES, BlockCache};
use crate::tree::Share;

/// The pause before a request to the daemon is repeated.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// After 8 MiB, a reader is a player or a copy, and neither an indexer nor a thumbnailer.
pub const SEQUENTIAL_BLOCK_COUNT: u64 = 64;
/// A download that has been at its limit for this long ends, and frees the daemon's memory.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct Progress {
    pub next_index: u64,
    /// The failure of the latest request, unless a block has arrived since.
    pub error: Option<NodeError>,
    /// Of the latest bytes, which may be a part of a block. Its change notifies nobody.
    pub arrival_time: Option<Instant>,
}

/// Whether the same request would fail again.
pub fn is_final_error(error: &NodeError) -> bool {
    matches!(error.kind, ErrorKind::UnknownFile | ErrorKind::NotPermitted | ErrorKind::Usage)
}

/// Dropping it ends the download.
pub struct Download {
    /// The first block of the readers' run, which may precede the download.
    pub run_start: u64,
    /// The block that was read last.
    pub read_index: AtomicU64,
    /// It is closed once the download has ended.
    pub progress: watch::Receiver<Progress>,
    target: watch::Sender<Target>,
    task: AbortOnDropHandle<()>,
}

#[derive(Clone, Copy, Default)]
struct Target {
    end_index: u64,
    is_sequential: bool,
}

impl Download {
    pub fn start(client: Arc<Client>, cache: Arc<BlockCache>, share: Arc<Share>, run_start: u64, index: u64) -> Self {
        let (progress_sender, progress) = watch::channel(Progress { next_index: index, ..Progress::default() });
        let (target, target_receiver) = watch::channel(Target::default());
        let worker = Worker { client, cache, share, progress: progress_sender, target: target_receiver };
        let task = AbortOnDropHandle::new(tokio::spawn(worker.copy_blocks()));
        Self { run_start, read_index: run_start.into(), progress, target, task }
    }

    /// Records a read of the block at `index`. The read-ahead grows with the run, up to `max_ahead_count` blocks.
    pub fn record_read(&self, index: u64, max_ahead_count: u64) {
        const GROWTH_FACTOR: u64 = 4;
        let run_length = index.saturating_sub(self.run_start);
        let end_index = index + 1 + (GROWTH_FACTOR * run_length).min(max_ahead_count);
        self.read_index.store(index, Ordering::Relaxed);
        self.target.send_if_modified(|target| {
            target.is_sequential |= run_length >= SEQUENTIAL_BLOCK_COUNT;
            let is_raised = target.end_index < end_index;
            target.end_index = target.end_index.max(end_index);
            is_raised
        });
    }

    pub fn stop_download(&self) {
        self.task.abort();
    }

    pub fn has_ended(&self) -> bool {
        self.progress.has_changed().is_err()
    }
}

struct Worker {
    client: Arc<Client>,
    cache: Arc<BlockCache>,
    share: Arc<Share>,
    progress: watch::Sender<Progress>,
    target: watch::Receiver<Target>,
}

impl Worker {
    async fn copy_blocks(mut self) {
        let (share_id, block_count) = (self.share.node_id, self.share.file.size_bytes.div_ceil(BLOCK_BYTES));
        while self.get_next_index() < block_count
            && let Some(target) = self.wait_for_target().await
        {
            let start_index = self.get_next_index();
            // The daemon reads ahead within a request, so one long request never leaves the link idle.
            let end_index = if target.is_sequential { block_count } else { target.end_index.min(block_count) };
            match self.cache.find_block(share_id, start_index..end_index).unwrap_or(end_index) {
                end_index if end_index == start_index => self.advance_progress(),
                end_index => match self.copy_range(end_index, target.is_sequential).await {
                    Ok(true) => {}
                    Ok(false) => return,
                    Err(error) => {
                        let is_final = is_final_error(&error);
                        self.progress.send_modify(|progress| progress.error = Some(error));
                        if is_final {
                            return;
                        }
                        sleep(RETRY_INTERVAL).await;
                    }
                },
            }
        }
    }

    /// Returns `false` if the download has become idle, or has reached the blocks of another one.
    async fn copy_range(&mut self, end_index: u64, is_sequential: bool) -> Result<bool, NodeError> {
        let (offset, file) = (self.get_next_index() * BLOCK_BYTES, &self.share.file);
        let mut length = (end_index * BLOCK_BYTES).min(file.size_bytes) - offset;
        let request = ReadMountedFile { file_id: file.file_id, offset, length, is_sequential };
        let progress = self.progress.clone();
        let chunks = self.client.open_stream(&request).await?.inspect_ok(|_| {
            progress.send_if_modified(|progress| {
                progress.arrival_time = Some(Instant::now());
                false
            });
        });
        let mut body = pin!(StreamReader::new(chunks));
        while length > 0 {
            if self.wait_for_target().await.is_none()
                || self.cache.has_block((self.share.node_id, self.get_next_index()))
            {
                return Ok(false);
            }
            let mut block = vec![0; length.min(BLOCK_BYTES) as usize];
            length -= block.len() as u64;
            body.read_exact(&mut block).await.map_err(|error| NodeError::from_io("the daemon's reply ended", error))?;
            self.cache.write_block((self.share.node_id, self.get_next_index()), block);
            // The write may have overlapped the removal of the share's blocks.
            if self.share.has_ended() {
                self.cache.remove_share(self.share.node_id);
            }
            self.advance_progress();
        }
        Ok(true)
    }

    async fn wait_for_target(&mut self) -> Option<Target> {
        let next_index = self.get_next_index();
        Some(*timeout(IDLE_TIMEOUT, self.target.wait_for(|target| next_index < target.end_index)).await.ok()?.ok()?)
    }

    fn get_next_index(&self) -> u64 {
        self.progress.borrow().next_index
    }

    fn advance_progress(&self) {
        self.progress.send_modify(|progress| (progress.next_index, progress.error) = (progress.next_index + 1, None));
    }
}
