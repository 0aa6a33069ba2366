//! Reads and encrypts the pieces of a source, and releases each one only when the journal has its hash (invariant I8).
//!
//! Three stages run at the same time, so that no thread with other work waits for a commit: some threads seal, one commits
//! their hashes in groups, and others release the pieces.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use reelswarm_crypto::{FileId, PieceLayout, PieceSealer, SignedHash, SigningKey, SubtreeHash, hash_piece};
use reelswarm_store::{PooledBuffer, Source, StoreError};
use tokio_util::sync::CancellationToken;

use super::WORKER_COUNT;
use super::seal_journal::SealJournal;
use crate::error::NodeError;

/// The pieces between the stages of all pipelines together. It covers a commit of 40 ms at 10 Gbit/s.
const MAX_PENDING_BYTES: usize = 64 << 20;
/// A commit starts when this part of the window waits for it.
const BATCH_DIVISOR: usize = 4;
/// A smaller batch waits for this part of the time that the pipeline has run, so the first piece does not wait.
const COMMIT_INTERVAL_DIVISOR: u32 = 16;
const MAX_COMMIT_INTERVAL: Duration = Duration::from_millis(50);

static PIPELINE_COUNT: AtomicUsize = AtomicUsize::new(0);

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
    /// The journal lacked the piece before, so nothing that has its index as a nonce has left a process.
    pub is_new: bool,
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
    is_new: bool,
    _slot: WindowSlot<'a>,
}

impl SealPipeline<'_> {
    /// Blocks until the sink has each piece that `take_index` returns. It must not return an index twice.
    pub fn seal_pieces(&self, take_index: impl Fn() -> Option<u32> + Sync) -> Result<(), SealError> {
        let (window, failure) = (Window::new(self.layout), OnceLock::new());
        let is_running = || failure.get().is_none() && !self.cancellation.is_cancelled();
        let record_result = |result: Result<(), SealError>| _ = result.map_err(|error| failure.set(error));
        let ((unrecorded_sender, unrecorded), (recorded_sender, recorded)) = (channel(), channel());
        let recorded = Mutex::new(recorded);
        std::thread::scope(|scope| {
            for _ in 0..(*WORKER_COUNT).min(self.layout.piece_count() as usize) {
                let (recorded_sender, unrecorded_sender) = (recorded_sender.clone(), unrecorded_sender.clone());
                let (window, take_index) = (&window, &take_index);
                scope.spawn(move || {
                    while is_running()
                        && let slot = window.acquire_slot()
                        && let Some(index) = take_index()
                    {
                        // A channel is closed only after a failure.
                        match self.seal_piece(index, slot) {
                            Ok(Some(piece)) if piece.is_new => drop(unrecorded_sender.send(piece)),
                            Ok(Some(piece)) => drop(recorded_sender.send(piece)),
                            result => record_result(result.map(drop)),
                        }
                    }
                });
                // It empties the channel also after a failure, since other threads may wait for those slots.
                scope.spawn(|| {
                    for piece in std::iter::from_fn(|| recorded.lock().recv().ok()).filter(|_| is_running()) {
                        record_result(self.release_piece(piece));
                    }
                });
            }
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

    fn seal_piece<'a>(&self, index: u32, slot: WindowSlot<'a>) -> Result<Option<PendingPiece<'a>>, SealError> {
        let Self { file_id, layout, source, .. } = *self;
        source.advise_sequential_read(layout.plaintext_offset(index));
        let mut buffer = PooledBuffer::new(layout.ciphertext_len(index));
        let plaintext = &mut buffer[..layout.plaintext_len(index)];
        let plaintext_hash = source.read_piece(layout, index, plaintext).map_err(SealError::Source)?;
        let recorded_hash = self.journal.get_hash(index);
        if recorded_hash.is_some_and(|hash| hash != plaintext_hash) {
            return Err(SealError::Final(StoreError::SourceChanged { path: source.path().to_owned() }.into()));
        } else if self.sink.has_piece(index) {
            return Ok(None);
        }
        self.cipher.seal_piece(index, &mut buffer);
        let signed_hash = SignedHash::sign(self.signing_key, file_id, layout, index, hash_piece(&buffer));
        let is_new = recorded_hash.is_none();
        Ok(Some(PendingPiece { index, ciphertext: buffer, signed_hash, plaintext_hash, is_new, _slot: slot }))
    }

    fn commit_hashes<'a>(
        &self,
        unrecorded: &Receiver<PendingPiece<'a>>,
        recorded: Sender<PendingPiece<'a>>,
        window: &Window,
    ) -> Result<(), SealError> {
        let start_time = Instant::now();
        let mut deadline = start_time;
        while let Ok(piece) = unrecorded.recv() {
            let mut batch = vec![piece];
            while batch.len() < window.get_capacity() / BATCH_DIVISOR
                && let Ok(piece) = unrecorded.recv_timeout(deadline.saturating_duration_since(Instant::now()))
            {
                batch.push(piece);
            }
            batch.extend(unrecorded.try_iter());
            if self.journal.is_durable() {
                deadline = Instant::now() + (start_time.elapsed() / COMMIT_INTERVAL_DIVISOR).min(MAX_COMMIT_INTERVAL);
            }
            let hashes = batch.iter().map(|piece| (piece.index, piece.plaintext_hash));
            self.journal.record_hashes(hashes.collect()).map_err(SealError::Final)?;
            batch.into_iter().for_each(|piece| recorded.send(piece).expect("the receiver outlives the threads"));
        }
        Ok(())
    }

    fn release_piece(&self, piece: PendingPiece) -> Result<(), SealError> {
        let PendingPiece { index, ciphertext, signed_hash, plaintext_hash, is_new, _slot } = piece;
        assert_eq!(self.journal.get_hash(index), Some(plaintext_hash), "piece {index} is released before its commit");
        let piece = RecordedPiece { index, ciphertext: Arc::new(ciphertext), signed_hash, is_new };
        self.sink.release_piece(piece).map_err(|error| SealError::Final(error.into()))
    }
}

/// Bounds the pieces of one pipeline. Each has its own part of the memory, so that a hung source blocks no other share.
struct Window {
    piece_bytes: usize,
    slot_count: Mutex<usize>,
    slot_freed: Condvar,
}

struct WindowSlot<'a>(&'a Window);

impl Window {
    fn new(layout: PieceLayout) -> Self {
        PIPELINE_COUNT.fetch_add(1, Ordering::Relaxed);
        Self { piece_bytes: layout.piece_bytes(), slot_count: Mutex::new(0), slot_freed: Condvar::new() }
    }

    fn get_capacity(&self) -> usize {
        (MAX_PENDING_BYTES / PIPELINE_COUNT.load(Ordering::Relaxed) / self.piece_bytes).max(*WORKER_COUNT)
    }

    fn acquire_slot(&self) -> WindowSlot<'_> {
        let mut slot_count = self.slot_count.lock();
        self.slot_freed.wait_while(&mut slot_count, |count| *count >= self.get_capacity());
        *slot_count += 1;
        WindowSlot(self)
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        PIPELINE_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Drop for WindowSlot<'_> {
    fn drop(&mut self) {
        *self.0.slot_count.lock() -= 1;
        self.0.slot_freed.notify_one();
    }
}

#[cfg(test)]
#[path = "seal_pipeline_tests.rs"]
mod tests;
