//! Reads ranges of shares through the cache, and decides which downloads run.
//!
//! Offsets are those of the share, in which the files of a directory follow each other in the order of their paths. A
//! frame sequence is therefore one sequential run, like a movie.
//!
//! Invariant: a read returns all of its range, or an error.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use reelswarm_node::api::Client;
use reelswarm_node::api::mount_messages::OpenMountedFile;
use reelswarm_node::{ErrorKind, NodeError};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::cache::{BLOCK_BYTES, BlockCache, BlockKey};
use crate::download::{Download, RETRY_INTERVAL, SEQUENTIAL_BLOCK_COUNT, is_final_error};
use crate::tree::{NodeId, Share};

/// The longest wait for one open, or for the next bytes of a read. It covers a restart of the daemon, and the loss of a silent seeder.
const TIMEOUT: Duration = Duration::from_secs(30);
/// The kernel repeats a failed read at once, which would double the timeout.
const FAILURE_LIFETIME: Duration = Duration::from_secs(1);
/// 64 MiB, in addition to the daemon's 32 MiB.
const MAX_AHEAD_BLOCK_COUNT: u64 = 512;
/// A read that skips up to 2 MiB continues its run. The kernel's requests arrive out of order, too.
const MAX_SKIPPED_BLOCK_COUNT: u64 = 16;
/// The downloads that no read waits for. Each takes a part of the daemon's memory for read-ahead.
const MAX_BACKGROUND_COUNT: usize = 8;
/// A read elsewhere in the share ends a run that has had no read for this long, so that a seek gets the whole link.
const ABANDONED_RUN_AGE: Duration = Duration::from_millis(500);
/// A read that has waited this long ends such runs too.
const STALL_DURATION: Duration = Duration::from_secs(2);

struct Run {
    share_id: NodeId,
    read_time: Instant,
    download: Arc<Download>,
}

impl Run {
    fn is_awaited(&self) -> bool {
        Arc::strong_count(&self.download) > 1
    }

    /// Whether it yields to a read elsewhere in the share `share_id`.
    fn is_abandoned(&self, share_id: NodeId) -> bool {
        self.share_id == share_id && !self.is_awaited() && self.read_time.elapsed() > ABANDONED_RUN_AGE
    }
}

pub struct Content {
    client: Arc<Client>,
    cache: Arc<BlockCache>,
    /// The least recently read first.
    runs: Mutex<VecDeque<Run>>,
    failures: Mutex<HashMap<BlockKey, (Instant, NodeError)>>,
}

impl Content {
    pub fn new(client: Arc<Client>, cache: Arc<BlockCache>) -> Self {
        Self { client, cache, runs: Mutex::default(), failures: Mutex::default() }
    }

    /// Asks the daemon whether the process `process_id` may open a file of `share` now.
    pub async fn check_access(&self, share: &Share, process_id: u32) -> Result<(), NodeError> {
        let request = OpenMountedFile { file_id: share.file.file_id, process_id: Some(process_id) };
        let mut last_error = None;
        let repeat_request = async {
            loop {
                match self.client.open_stream(&request).await.map(drop) {
                    Err(error) if !is_final_error(&error) => last_error = Some(error),
                    result => return result,
                }
                sleep(RETRY_INTERVAL).await;
            }
        };
        let result = timeout(TIMEOUT, repeat_request).await;
        result.unwrap_or_else(|_| Err(describe_timeout(last_error, "the daemon does not reply")))
    }

    /// `offsets` end within the share.
    pub async fn read_range(&self, share: &Arc<Share>, offsets: Range<u64>) -> Result<Bytes, NodeError> {
        let (mut parts, mut offset) = (Vec::new(), offsets.start);
        while offset < offsets.end {
            let (block, start) = (self.read_block(share, offset / BLOCK_BYTES).await?, offset % BLOCK_BYTES);
            let length = (BLOCK_BYTES - start).min(offsets.end - offset);
            parts.push(block.slice(start as usize..(start + length) as usize));
            offset += length;
        }
        check_share(share)?;
        Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
    }

    /// Call it once `share_id` has ended.
    pub fn remove_share(&self, share_id: NodeId) {
        self.runs.lock().retain(|run| {
            if run.share_id == share_id {
                run.download.stop_download();
            }
            run.share_id != share_id
        });
        self.cache.remove_share(share_id);
    }

    async fn read_block(&self, share: &Arc<Share>, index: u64) -> Result<Bytes, NodeError> {
        let (key, mut last_error, mut deadline) = ((share.node_id, index), None, Instant::now() + TIMEOUT);
        while Instant::now() < deadline {
            if let Some(download) = self.advance_run(share, index)? {
                let mut progress = download.progress.clone();
                let block_arrival = progress.wait_for(|progress| {
                    last_error.clone_from(&progress.error);
                    index < progress.next_index
                });
                let has_ended = tokio::select! {
                    biased;
                    result = timeout_at(deadline, block_arrival) => result.map(|result| result.is_err()),
                    never = self.end_runs_during_stall(share.node_id) => match never {},
                };
                if has_ended.is_err()
                    && let Some(arrival_time) = progress.borrow().arrival_time
                {
                    // Beside a crowd, a block and those before it can take longer than `TIMEOUT`.
                    deadline = deadline.max(arrival_time + TIMEOUT);
                }
                if let Some(error) = last_error.take_if(|error| has_ended == Ok(true) && is_final_error(error)) {
                    return Err(error);
                }
            }
            if let Some(block) = self.cache.read_block(key) {
                return Ok(block);
            }
            yield_now().await;
        }
        let (error, mut failures) = (describe_timeout(last_error, "no seeder sends it"), self.failures.lock());
        failures.retain(|_, (time, _)| time.elapsed() < FAILURE_LIFETIME);
        failures.insert(key, (Instant::now(), error.clone()));
        Err(error)
    }

    /// The daemon may serve the read-ahead of an earlier run of the share first, which on a slow link exceeds `TIMEOUT`.
    async fn end_runs_during_stall(&self, share_id: NodeId) -> Infallible {
        loop {
            sleep(STALL_DURATION).await;
            self.runs.lock().retain(|run| !run.is_abandoned(share_id));
        }
    }

    /// Moves the read-ahead for a read of the block at `index`. Returns the download to wait for, unless it is cached.
    fn advance_run(&self, share: &Arc<Share>, index: u64) -> Result<Option<Arc<Download>>, NodeError> {
        let (share_id, mut runs) = (share.node_id, self.runs.lock());
        check_share(share)?;
        runs.retain(|run| !run.download.has_ended());
        let is_cached = self.cache.has_block((share_id, index));
        if let Some((time, error)) = self.failures.lock().get(&(share_id, index))
            && !is_cached
            && time.elapsed() < FAILURE_LIFETIME
        {
            return Err(error.clone());
        }
        // A download caches a block before it advances, so one that it has passed and that is absent was evicted.
        let is_continued = |Run { download, .. }: &Run| {
            let next_index = download.progress.borrow().next_index;
            let last_index = next_index.max(download.read_index.load(Ordering::Relaxed)) + MAX_SKIPPED_BLOCK_COUNT;
            (download.run_start..=last_index).contains(&index)
                && (next_index <= index || self.cache.has_block((share_id, index)))
        };
        let download = match runs.iter().rposition(|run| run.share_id == share_id && is_continued(run)) {
            Some(run_index) => runs.remove(run_index).expect("`run_index` is in range").download,
            None => match self.start_download(share, index, is_cached) {
                Some(download) => {
                    runs.retain(|run| !run.is_abandoned(share_id));
                    download.into()
                }
                None => return Ok(None),
            },
        };
        let mut excess_count = (runs.len() + 1).saturating_sub(MAX_BACKGROUND_COUNT);
        runs.retain(|run| {
            let is_excess = excess_count > 0 && !run.is_awaited();
            excess_count -= usize::from(is_excess);
            !is_excess
        });
        // The read-ahead of all runs, and as many blocks behind them, fit into half of the cache.
        let max_ahead_count = MAX_AHEAD_BLOCK_COUNT.min(self.cache.get_capacity() / 4 / (runs.len() as u64 + 1));
        download.record_read(index, max_ahead_count);
        runs.push_back(Run { share_id, read_time: Instant::now(), download: download.clone() });
        Ok((!is_cached).then_some(download))
    }

    /// Cached blocks before `index` count as its run, so that a player continues at full speed after a pause. For a
    /// cached block, it starts one only if such a run is about to reach a gap.
    fn start_download(&self, share: &Arc<Share>, index: u64, is_cached: bool) -> Option<Download> {
        let count_blocks = |indexes: &mut dyn Iterator<Item = u64>| self.cache.count_blocks(share.node_id, indexes);
        let run_length = count_blocks(&mut (index.saturating_sub(SEQUENTIAL_BLOCK_COUNT)..index).rev());
        let ahead_count = if is_cached { count_blocks(&mut (index..index + SEQUENTIAL_BLOCK_COUNT)) } else { 0 };
        let is_gap_near = ahead_count < run_length && (index + ahead_count) * BLOCK_BYTES < share.file.size_bytes;
        let (client, cache) = (self.client.clone(), self.cache.clone());
        (!is_cached || is_gap_near)
            .then(|| Download::start(client, cache, share.clone(), index - run_length, index + ahead_count))
    }
}

fn check_share(share: &Share) -> Result<(), NodeError> {
    match share.has_ended() {
        true => Err(NodeError::new(ErrorKind::UnknownFile, "it was retracted, or this device may no longer read it")),
        false => Ok(()),
    }
}

fn describe_timeout(last_error: Option<NodeError>, default_cause: &str) -> NodeError {
    let cause = last_error.map_or_else(|| default_cause.to_owned(), |error| error.message);
    NodeError::new(ErrorKind::Timeout, format!("timed out after {} s: {cause}", TIMEOUT.as_secs()))
}
