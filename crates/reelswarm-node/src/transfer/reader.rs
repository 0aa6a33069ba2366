//! Reads ranges of a file's plaintext while it arrives. It reserves no space and writes nothing.
//!
//! Invariant: every byte comes from a piece that the sharer has signed, and that has authenticated under the file key.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use parking_lot::Mutex;
use reelswarm_crypto::{FileId, FileKey, PieceCipher, PieceLayout};
use reelswarm_proto::swarm::TrafficClass;
use reelswarm_proto::transfer::{FileUse, ReaderId, StepFailure};
use reelswarm_store::{PooledBuffer, StoreError};
use tokio::sync::oneshot;

use super::Transfers;
use super::engine::EngineEvent;
use super::error::{StepError, run_step};
use super::session::{Session, SessionEvent};
use crate::blocking::run_blocking;
use crate::catalog::{FileInfo, FileLookup, FileVersions};
use crate::error::NodeError;
use crate::replica::FileAvailability;

/// A piece that a local copy loses this many times in a row is on a failing disk.
const MAX_READ_ATTEMPT_COUNT: usize = 4;
/// The pieces that have arrived are decrypted together, since waking a thread costs more than decrypting one.
const MAX_BATCH_BYTES: usize = 1 << 20;

/// Keeps a session in use until it is dropped.
pub struct ReaderGuard {
    pub session: Arc<Session>,
    pub reader_id: ReaderId,
    pub file_use: FileUse,
}

impl Drop for ReaderGuard {
    fn drop(&mut self) {
        self.session.report_event(SessionEvent::ReaderClosed(self.reader_id, self.file_use));
    }
}

/// Its user ends it when the file is withdrawn.
pub struct RangeReader {
    transfers: Transfers,
    guard: ReaderGuard,
    /// The pieces of the latest request, which is repeated if the session is replaced.
    requested_runs: Mutex<Vec<Range<u32>>>,
    cipher: Arc<PieceCipher>,
    /// The index and the plaintext of the piece that was read last, and of the rest of its batch.
    opened_pieces: VecDeque<(u32, Bytes)>,
}

impl Transfers {
    /// Waits for the offer or the share of `file_id`, and for its key.
    pub async fn wait_until_readable(&self, file_id: FileId) -> Result<(FileInfo, FileKey), NodeError> {
        let catalog = &self.context.catalog;
        let find_file = || {
            let (FileLookup::Offered(info) | FileLookup::Shared(info)) = catalog.get_file(file_id) else { return None };
            Some(catalog.unwrap_file_key(file_id).transpose()?.map(|file_key| (info, file_key)))
        };
        self.run_until_withdrawn(file_id, catalog.replica().wait_until(find_file)).await
    }

    /// Cancels `job` when a fetch of `file_id` would end, or when the only copy is lost.
    pub async fn run_while_readable<T>(
        &self,
        file_id: FileId,
        accepts_unconfirmed: bool,
        job: impl Future<Output = Result<T, NodeError>>,
    ) -> Result<T, NodeError> {
        let versions = FileVersions(&self.context.catalog);
        let job = async {
            tokio::select! {
                biased;
                loss = versions.wait_for_loss(file_id) => Err(loss),
                result = job => result,
            }
        };
        self.run_while_confirmed(file_id, accepts_unconfirmed, self.run_until_withdrawn(file_id, job)).await
    }

    pub async fn open_reader(&self, file_id: FileId, class: TrafficClass) -> Result<RangeReader, NodeError> {
        let (info, file_key) = self.wait_until_readable(file_id).await?;
        let layout = PieceLayout::new(info.size_bytes).map_err(NodeError::other)?;
        Ok(RangeReader {
            transfers: self.clone(),
            guard: self.register_reader(file_id, layout, FileUse::Fetch(class)).await?,
            requested_runs: Mutex::default(),
            cipher: Arc::new(PieceCipher::new(&file_key)),
            opened_pieces: VecDeque::new(),
        })
    }

    async fn register_reader(
        &self,
        file_id: FileId,
        layout: PieceLayout,
        file_use: FileUse,
    ) -> Result<ReaderGuard, NodeError> {
        let copies = self.context.copies.clone();
        let sources = run_blocking(move || Ok::<_, NodeError>(copies.open_copies(file_id))).await?;
        let availability = self.context.replica.read_replica(|replica| FileAvailability::new(replica, file_id));
        let (reply, guard) = oneshot::channel();
        let _ = self.engine.send(EngineEvent::OpenReader { availability, sources, layout, file_use, reply });
        guard.await.map_err(NodeError::other)
    }
}

impl RangeReader {
    pub fn layout(&self) -> PieceLayout {
        self.guard.session.storage.layout()
    }

    /// Starts to download `ranges`, which ascend and end within the file. They replace the earlier ones.
    pub fn request_ranges(&self, ranges: impl IntoIterator<Item = Range<u64>>) {
        let mut runs = Vec::<Range<u32>>::new();
        for indexes in ranges.into_iter().map(|offsets| self.layout().find_pieces(&offsets)) {
            match runs.last_mut() {
                Some(run) if indexes.start <= run.end => run.end = run.end.max(indexes.end),
                _ => runs.push(indexes),
            }
        }
        self.request_runs(runs);
    }

    fn request_runs(&self, runs: Vec<Range<u32>>) {
        self.requested_runs.lock().clone_from(&runs);
        self.guard.session.report_event(SessionEvent::RangesRequested(self.guard.reader_id, runs));
    }

    /// Returns the start of `offsets`, up to the end of a piece. Successive calls ascend within the requested ranges.
    pub async fn read_chunk(&mut self, offsets: Range<u64>) -> Result<Bytes, NodeError> {
        let indexes = self.layout().find_pieces(&offsets);
        let index = indexes.start;
        while self.opened_pieces.pop_front_if(|(opened_index, _)| *opened_index != index).is_some() {}
        if self.opened_pieces.is_empty() {
            self.opened_pieces = (index..).zip(self.read_pieces(indexes).await?).collect();
        }
        let (_, plaintext) = &self.opened_pieces[0];
        let [start, end] =
            [offsets.start, offsets.end].map(|offset| (offset - self.layout().plaintext_offset(index)) as usize);
        Ok(plaintext.slice(start..end.min(plaintext.len())))
    }

    /// Requests `offsets` and returns all of their bytes.
    pub async fn read_range(&mut self, offsets: Range<u64>) -> Result<Vec<u8>, NodeError> {
        self.request_ranges([offsets.clone()]);
        let mut bytes = Vec::new();
        while offsets.start + (bytes.len() as u64) < offsets.end {
            bytes.extend_from_slice(&self.read_chunk(offsets.start + bytes.len() as u64..offsets.end).await?);
        }
        Ok(bytes)
    }

    /// Leaves a session that the engine has replaced, even during a read from the stalled volume.
    async fn read_pieces(&mut self, indexes: Range<u32>) -> Result<Vec<Bytes>, NodeError> {
        let index = indexes.start;
        loop {
            let session = self.guard.session.clone();
            let (mut results, is_replaced) =
                (session.result.subscribe(), || session.is_replaced.load(Ordering::Acquire));
            let result = tokio::select! {
                biased;
                () = async { drop(results.wait_for(|_| is_replaced()).await) } => None,
                result = self.read_session_pieces(indexes.clone()) => Some(result),
            };
            if let Some(result) = result.filter(|result| result.is_ok() || !is_replaced()) {
                return result;
            }
            self.guard = self.transfers.register_reader(session.file_id, self.layout(), self.guard.file_use).await?;
            let mut runs = std::mem::take(self.requested_runs.get_mut());
            runs.retain(|run| run.end > index);
            runs.iter_mut().for_each(|run| run.start = run.start.max(index));
            self.request_runs(runs);
        }
    }

    /// Waits for the first of `indexes`, and adds those after it that are present.
    async fn read_session_pieces(&self, indexes: Range<u32>) -> Result<Vec<Bytes>, NodeError> {
        let (index, max_count) = (indexes.start, (MAX_BATCH_BYTES / self.layout().piece_bytes()).max(1));
        self.guard.session.report_event(SessionEvent::ReaderAdvanced(self.guard.reader_id, index));
        let mut attempt_count = 1;
        loop {
            self.wait_for_piece(index).await?;
            let (session, cipher) = (self.guard.session.clone(), self.cipher.clone());
            let later_indexes = indexes.clone().take(max_count).skip(1);
            let open_pieces = move || {
                let open_piece = |index| -> Result<_, StoreError> {
                    let mut plaintext = PooledBuffer::new(session.storage.layout().plaintext_len(index));
                    cipher.open_piece(index, &session.read_piece(index)?.0, &mut plaintext)?;
                    Ok(Bytes::from_owner(plaintext))
                };
                let mut pieces = vec![open_piece(index)?];
                // A later piece that fails is the first of the next batch.
                let present_indexes = later_indexes.take_while(|index| session.storage.has_piece(*index));
                pieces.extend(present_indexes.map_while(|index| open_piece(index).ok()));
                Ok(pieces)
            };
            match run_step(open_pieces).await {
                // The session has reported the damage, and downloads the piece.
                Err(StepError { failure: StepFailure::LostPieces, .. }) if attempt_count < MAX_READ_ATTEMPT_COUNT => {
                    attempt_count += 1
                }
                result => return Ok(result?),
            }
        }
    }

    async fn wait_for_piece(&self, index: u32) -> Result<(), StepError> {
        let session = &self.guard.session;
        loop {
            let change = session.change.notified();
            session.result.borrow().clone().transpose()?;
            if session.storage.has_piece(index) {
                return Ok(());
            }
            // The swarm may count the piece of a copy that has been evicted since.
            if session.storage.remove_invalid_copies() {
                session.report_event(SessionEvent::Damaged);
            }
            change.await;
        }
    }
}
