//! Reads and encrypts the pieces of a source, and releases each one only when the journal has its hash (invariant I8).
//!
//! No thread with other work waits for a commit: some threads seal, one commits their hashes in groups, and one releases
//! the pieces. While pieces wait for that one, the others help it, so the window fills only during a slow commit.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use reelswarm_crypto::{FileId, PieceLayout, PieceSealer, SignedHash, SigningKey, SubtreeHash, hash_piece};
use reelswarm_store::{PooledBuffer, Source, StoreError};
use tokio_util::sync::CancellationToken;

use super::WORKER_COUNT;
use super::seal_journal::SealJournal;
use super::seal_window::{SealTask, SealWindow, WindowSlot};
use crate::error::NodeError;

/// A commit starts when this part of the window waits for it.
const BATCH_DIVISOR: usize = 4;
/// A smaller batch waits for this part of the time that the pipeline has run, so the first piece does not wait.
const COMMIT_INTERVAL_DIVISOR: u32 = 16;
const MAX_COMMIT_INTERVAL: Duration = Duration::from_millis(50);
/// The committing thread takes the hashes of this time at once, so that each piece does not wake it.
const COLLECTION_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Debug)]
pub enum SealError {
    /// Another attempt may succeed if the cause is an outage of the source's volume.
    Source(StoreError),
    Final(NodeError),
}

/// A piece whose plaintext has the hash in the journal.
pub struct RecordedPiece {
    pub index: u32,
    pub ciphertext: Arc<PooledBuffer>,
    pub signed_hash: SignedHash,
}

pub trait PieceSink: Sync {
    /// Such a piece is only compared with the journal.
    fn has_piece(&self, index: u32) -> bool;

    fn release_piece(&self, piece: RecordedPiece) -> Result<(), StoreError>;
}

pub struct SealPipeline<'a> {
    pub file_id: FileId,
    pub layout: PieceLayout,
    pub source: &'a Source,
    pub journal: &'a SealJournal,
    pub cipher: PieceSealer,
    pub signing_key: &'a SigningKey,
    pub sink: &'a dyn PieceSink,
    pub cancellation: &'a CancellationToken,
}

struct PendingPiece<'a> {
    index: u32,
    ciphertext: PooledBuffer,
    signed_hash: SignedHash,
    plaintext_hash: SubtreeHash,
    _slot: WindowSlot<'a>,
}

/// An index and the hash of its plaintext, with the piece unless it was only hashed.
type UnrecordedHash<'a> = ((u32, SubtreeHash), Option<PendingPiece<'a>>);

impl SealPipeline<'_> {
    /// Blocks until the sink has each piece of the ascending `indexes`. `take_index` returns each of them once, in any order.
    pub fn seal_pieces(&self, indexes: &[u32], take_index: impl Fn() -> Option<u32> + Sync) -> Result<(), SealError> {
        let (window, failure) = (SealWindow::new(self.layout, indexes), OnceLock::new());
        let is_running = || failure.get().is_none() && !self.cancellation.is_cancelled();
        let record_result = |result: Result<(), SealError>| _ = result.map_err(|error| failure.set(error));
        let ((unrecorded_sender, unrecorded), (recorded_sender, recorded)) = (channel(), channel());
        let recorded = Mutex::new(recorded);
        std::thread::scope(|scope| {
            for _ in 0..(*WORKER_COUNT).min(indexes.len()) {
                let (recorded_sender, unrecorded_sender) = (recorded_sender.clone(), unrecorded_sender.clone());
                let (window, take_index, recorded) = (&window, &take_index, &recorded);
                scope.spawn(move || {
                    while is_running() {
                        // The releasing thread holds the lock only while the channel is empty.
                        let recorded_piece = recorded.try_lock().and_then(|receiver| receiver.try_recv().ok());
                        if let Some(piece) = recorded_piece {
                            record_result(self.release_piece(piece));
                            continue;
                        }
                        record_result(match window.wait_for_task() {
                            SealTask::Seal(slot) => match take_index() {
                                Some(index) => self.seal_piece(index, slot, &unrecorded_sender, &recorded_sender),
                                None => break,
                            },
                            SealTask::Hash(index) => self.hash_ahead(index, &unrecorded_sender),
                        });
                    }
                });
            }
            // It empties the channel also after a failure, since other threads may wait for those slots.
            scope.spawn(|| {
                for piece in std::iter::from_fn(|| recorded.lock().recv().ok()).filter(|_| is_running()) {
                    record_result(self.release_piece(piece));
                }
            });
            drop(unrecorded_sender);
            record_result(self.commit_hashes(&unrecorded, recorded_sender, &window));
            drop(unrecorded);
        });
        match failure.into_inner() {
            None if self.cancellation.is_cancelled() => {
                Err(SealError::Final(NodeError::other("sealing was cancelled")))
            }
            failure => failure.map_or(Ok(()), Err),
        }
    }

    /// Also leaves room for the tag.
    fn read_piece(&self, index: u32) -> Result<(PooledBuffer, SubtreeHash), SealError> {
        let mut buffer = PooledBuffer::new(self.layout.ciphertext_len(index));
        let plaintext = &mut buffer[..self.layout.plaintext_len(index)];
        self.source.read_piece(self.layout, index, plaintext).map(|hash| (buffer, hash)).map_err(SealError::Source)
    }

    fn hash_ahead(&self, index: u32, unrecorded: &Sender<UnrecordedHash>) -> Result<(), SealError> {
        if self.journal.get_hash(index).is_none() {
            // A channel is closed only after a failure.
            drop(unrecorded.send(((index, self.read_piece(index)?.1), None)));
        }
        Ok(())
    }

    fn seal_piece<'a>(
        &self,
        index: u32,
        slot: WindowSlot<'a>,
        unrecorded: &Sender<UnrecordedHash<'a>>,
        recorded: &Sender<PendingPiece<'a>>,
    ) -> Result<(), SealError> {
        let Self { file_id, layout, source, .. } = *self;
        source.advise_sequential_read(layout.plaintext_offset(index));
        let (mut ciphertext, plaintext_hash) = self.read_piece(index)?;
        let recorded_hash = self.journal.get_hash(index);
        if recorded_hash.is_some_and(|hash| hash != plaintext_hash) {
            return Err(self.describe_change());
        } else if self.sink.has_piece(index) {
            return Ok(());
        }
        self.cipher.seal_piece(index, &mut ciphertext);
        let signed_hash = SignedHash::sign(self.signing_key, file_id, layout, index, hash_piece(&ciphertext));
        let piece = PendingPiece { index, ciphertext, signed_hash, plaintext_hash, _slot: slot };
        match recorded_hash {
            Some(_) => drop(recorded.send(piece)),
            None => drop(unrecorded.send(((index, plaintext_hash), Some(piece)))),
        }
        Ok(())
    }

    fn commit_hashes<'a>(
        &self,
        unrecorded: &Receiver<UnrecordedHash<'a>>,
        recorded: Sender<PendingPiece<'a>>,
        window: &SealWindow,
    ) -> Result<(), SealError> {
        let start_time = Instant::now();
        let mut deadline = start_time;
        while let Ok(first) = unrecorded.recv() {
            let mut batch = vec![first];
            while batch.len() < window.get_capacity() / BATCH_DIVISOR
                && let Ok(next) = unrecorded.recv_timeout(deadline.saturating_duration_since(Instant::now()))
            {
                std::thread::sleep(COLLECTION_INTERVAL.min(deadline.saturating_duration_since(Instant::now())));
                batch.extend([next].into_iter().chain(unrecorded.try_iter()));
            }
            let (hashes, pieces): (Vec<_>, Vec<_>) = batch.into_iter().chain(unrecorded.try_iter()).unzip();
            if self.journal.is_durable() {
                deadline = Instant::now() + (start_time.elapsed() / COMMIT_INTERVAL_DIVISOR).min(MAX_COMMIT_INTERVAL);
            }
            let has_conflict = window.run_commit(|| self.journal.record_hashes(hashes)).map_err(SealError::Final)?;
            if has_conflict {
                return Err(self.describe_change());
            }
            pieces
                .into_iter()
                .flatten()
                .for_each(|piece| recorded.send(piece).expect("the receiver outlives the threads"));
        }
        Ok(())
    }

    fn release_piece(&self, piece: PendingPiece) -> Result<(), SealError> {
        let PendingPiece { index, ciphertext, signed_hash, plaintext_hash, _slot } = piece;
        assert_eq!(self.journal.get_hash(index), Some(plaintext_hash), "piece {index} is released before its commit");
        let piece = RecordedPiece { index, ciphertext: Arc::new(ciphertext), signed_hash };
        self.sink.release_piece(piece).map_err(|error| SealError::Final(error.into()))
    }

    fn describe_change(&self) -> SealError {
        SealError::Final(StoreError::SourceChanged { path: self.source.path().to_owned() }.into())
    }
}

#[cfg(test)]
#[path = "seal_pipeline_tests.rs"]
mod tests;
