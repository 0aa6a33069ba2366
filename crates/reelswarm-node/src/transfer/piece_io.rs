//! The blocking work for one piece that arrives (invariant I7).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use reelswarm_crypto::{DeviceId, Digest, FileId, PieceLayout, Signature, SignedHash, hash_piece};
use reelswarm_delta::{Recipe, RecipeError};
use reelswarm_proto::swarm::PieceHeader;
use reelswarm_store::PooledBuffer;

use super::WORKER_COUNT;
use super::delta::RecipeAttachment;
use super::error::StepError;
use super::piece_cache::VerifiedPiece;
use super::session::{PieceVerdict, Session, SessionEvent};
use crate::transport::PayloadHash;

/// The signatures of pieces that wait are verified together, up to this size.
const MAX_BATCH_BYTES: usize = 2 << 20;
/// A further worker starts once this many pieces, or a full batch, wait for each running one. A worker for each piece
/// would cost a wakeup, a single verification, and a wait for the file's lock.
const BACKLOG_PIECES_PER_WORKER: usize = 8;

/// Into the page cache, decrypting and writing a piece take a few times as long as verifying it, also on a busy processor.
const MAX_CACHED_WRITE_RATIO: u32 = 8;

pub struct ReceivedPiece {
    pub peer: DeviceId,
    pub index: u32,
    pub signature: Signature,
    /// Only the gaps, if `attachment` says so, until [`Self::expand`].
    pub ciphertext: PooledBuffer,
    /// The hash of the payload as it arrived, if the transport has computed it.
    payload_hash: Option<PayloadHash>,
    attachment: Option<RecipeAttachment>,
    /// Set once `attachment` is verified.
    recipe: Option<Recipe>,
}

impl ReceivedPiece {
    pub fn new(peer: DeviceId, index: u32, signature: Signature, ciphertext: PooledBuffer) -> Self {
        Self { peer, index, signature, ciphertext, payload_hash: None, attachment: None, recipe: None }
    }

    pub fn decode(
        peer: DeviceId,
        header: &[u8],
        ciphertext: PooledBuffer,
        payload_hash: Option<PayloadHash>,
    ) -> postcard::Result<(PieceHeader, Self)> {
        let ((header, signature), rest): ((PieceHeader, _), _) = postcard::take_from_bytes(header)?;
        let (index, attachment) = (header.index, postcard::from_bytes(rest).ok());
        Ok((header, Self { payload_hash, attachment, ..Self::new(peer, index, signature, ciphertext) }))
    }

    /// Fails only for gaps. A whole piece is usable without its recipe.
    fn expand(&mut self, session: &Session) -> Result<(), RecipeError> {
        let Some(attachment) = &self.attachment else { return Ok(()) };
        let recipes = session.recipes.get().ok_or(RecipeError::MissingBase);
        let result = recipes.and_then(|recipes| recipes.expand_piece(self.index, attachment, &mut self.ciphertext));
        self.recipe = if attachment.has_gaps_only { Some(result?) } else { result.ok() };
        Ok(())
    }

    fn compute_hash(&self) -> Digest {
        match (&self.recipe, &self.attachment) {
            // The rebuilt piece has been compared with this hash.
            (Some(recipe), Some(attachment)) if attachment.has_gaps_only => recipe.piece_hash(),
            _ => self.payload_hash.map_or_else(|| hash_piece(&self.ciphertext), |hash| hash.digest),
        }
    }
}

/// Received pieces that wait for a worker. The download window bounds their number.
#[derive(Default)]
pub struct StoreQueue {
    pieces: VecDeque<ReceivedPiece>,
    worker_count: usize,
    /// The time that recent batches spent in each step. Both decay.
    verification_time: Duration,
    write_time: Duration,
}

impl StoreQueue {
    pub fn is_limited_by_disk(&self) -> bool {
        self.write_time > MAX_CACHED_WRITE_RATIO * self.verification_time
    }

    fn record_times(&mut self, verification_time: Duration, write_time: Duration) {
        self.verification_time = self.verification_time * 63 / 64 + verification_time;
        self.write_time = self.write_time * 63 / 64 + write_time;
    }

    /// Returns whether the caller must start a worker.
    fn push_piece(&mut self, piece: ReceivedPiece, max_batch_count: usize) -> bool {
        self.pieces.push_back(piece);
        let needs_worker = self.worker_count < *WORKER_COUNT
            && self.pieces.len() >= self.worker_count * BACKLOG_PIECES_PER_WORKER.min(max_batch_count);
        self.worker_count += usize::from(needs_worker);
        needs_worker
    }

    /// The calling worker must exit if this returns `None`.
    fn take_batch(&mut self, max_count: usize) -> Option<Vec<ReceivedPiece>> {
        let count = self.pieces.len().min(max_count);
        self.worker_count -= usize::from(count == 0);
        (count > 0).then(|| self.pieces.drain(..count).collect())
    }
}

/// Stores `piece` on a blocking thread, which reports [`SessionEvent::Received`].
pub fn queue_piece(session: &Arc<Session>, piece: ReceivedPiece) {
    let max_count = MAX_BATCH_BYTES.div_ceil(session.storage.layout().piece_bytes());
    if !session.store_queue.lock().push_piece(piece, max_count) {
        return;
    }
    let session = session.clone();
    tokio::task::spawn_blocking(move || {
        for pieces in std::iter::from_fn(|| session.store_queue.lock().take_batch(max_count)) {
            let lane_time: Duration = pieces.iter().filter_map(|piece| Some(piece.payload_hash?.compute_time)).sum();
            // The pieces are verified at once, and written as the events are taken.
            let start_time = Instant::now();
            let events = store_pieces(&session, pieces);
            let verification_time = start_time.elapsed();
            events.for_each(|event| session.report_event(event));
            let write_time = start_time.elapsed() - verification_time;
            session.store_queue.lock().record_times(lane_time + verification_time, write_time);
        }
    });
}

/// Returns each piece with its hash, or with `None` unless the sharer signed that hash for its index.
pub fn verify_pieces(
    file_id: FileId,
    layout: PieceLayout,
    pieces: Vec<ReceivedPiece>,
) -> impl Iterator<Item = (ReceivedPiece, Option<SignedHash>)> {
    let hashes: Vec<(u32, SignedHash)> = (pieces.iter())
        .map(|piece| (piece.index, SignedHash { hash: piece.compute_hash(), signature: piece.signature }))
        .collect();
    let is_batch_valid =
        hashes.len() > 1 && SignedHash::verify_batch(file_id, layout, &hashes, &mut rand::rng()).is_ok();
    pieces.into_iter().zip(hashes).map(move |(piece, (index, signed_hash))| {
        let is_valid = (is_batch_valid || signed_hash.verify(file_id, layout, index).is_ok())
            && piece.ciphertext.len() == layout.ciphertext_len(index);
        (piece, is_valid.then_some(signed_hash))
    })
}

/// Verifies each piece, and writes it to every target.
pub fn store_pieces(session: &Session, mut pieces: Vec<ReceivedPiece>) -> impl Iterator<Item = SessionEvent> {
    let mut failures = Vec::new();
    pieces.retain_mut(|piece| {
        let (peer, index) = (piece.peer, piece.index);
        let Err(error) = piece.expand(session) else { return true };
        tracing::info!(file_id = %session.file_id, index, %error, "cannot rebuild a piece, so it is fetched again");
        let verdict = match error {
            RecipeError::NotAuthentic | RecipeError::GapLength { .. } => PieceVerdict::Invalid,
            _ => PieceVerdict::NotRebuilt,
        };
        failures.push(SessionEvent::Received { peer, index, result: Ok(verdict) });
        false
    });
    let pieces = verify_pieces(session.file_id, session.storage.layout(), pieces);
    failures.into_iter().chain(pieces.map(move |(piece, signed_hash)| {
        let ReceivedPiece { peer, index, signature, ciphertext, attachment, recipe, .. } = piece;
        let result = signed_hash.map_or(Ok(PieceVerdict::Invalid), |signed_hash| {
            if let (Some(recipes), Some(recipe), Some(attachment)) = (session.recipes.get(), recipe, attachment) {
                recipes.insert_recipe(index, signature, &recipe, attachment.sealed_recipe, &ciphertext);
            }
            store_verified_piece(session, index, ciphertext, signed_hash)
        });
        SessionEvent::Received { peer, index, result }
    }))
}

fn store_verified_piece(
    session: &Session,
    index: u32,
    ciphertext: PooledBuffer,
    signed_hash: SignedHash,
) -> Result<PieceVerdict, StepError> {
    let piece = VerifiedPiece { signature: signed_hash.signature, ciphertext: Arc::new(ciphertext) };
    session.storage.write_piece(index, &piece.ciphertext, signed_hash)?;
    session.cache.lock().insert_piece(index, piece);
    Ok(PieceVerdict::Stored)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use reelswarm_crypto::{FileKey, MIN_PIECE_BYTES, ShareNumber, SigningKey};
    use reelswarm_store::{PieceCopy, PieceStore};

    use super::*;
    use crate::transfer::piece_cache::CacheCapacity;
    use crate::transfer::storage::Target;

    #[test]
    fn second_worker_starts_only_for_a_backlog() {
        let (mut queue, peer) = (StoreQueue::default(), DeviceId::from_bytes([1; _]));
        let push_piece = |queue: &mut StoreQueue| {
            queue.push_piece(ReceivedPiece::new(peer, 0, Signature::from_bytes([0; _]), PooledBuffer::new(0)), 4)
        };
        assert_eq!([(); 4].map(|()| push_piece(&mut queue)), [true, false, false, true]);
        assert_eq!([(); 3].map(|()| queue.take_batch(4).map(|pieces| pieces.len())), [Some(4), None, None]);
        assert!(push_piece(&mut queue), "both workers have exited");
    }

    #[test]
    fn piece_with_wrong_content_index_length_or_signer_is_not_stored() {
        let mut rng = StdRng::seed_from_u64(1);
        let [sharer_key, peer_key] = [(); 2].map(|()| SigningKey::generate(&mut rng));
        let share_number = ShareNumber { device: sharer_key.device_id(), run_id: 0, counter: 0 };
        let file_id = FileKey::generate(&mut rng).compute_file_id(share_number);
        // Both pieces have the same length, so only the signature distinguishes their indexes.
        let layout = PieceLayout::new(2 * MIN_PIECE_BYTES as u64).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let store = PieceStore::open(directory.path().join("store")).unwrap();
        let (engine, _events) = tokio::sync::mpsc::unbounded_channel();
        let session = Session::new(file_id, layout, engine);
        let copy = PieceCopy::Sealed(store.create_copy(file_id, layout).unwrap());
        session.storage.add_copies(Vec::new(), Some(Target::new(copy)));
        session.cache.lock().set_capacity(CacheCapacity::new(layout, 1, 0.0));

        let sign_piece = |key: &SigningKey, ciphertext: &[u8]| ReceivedPiece {
            peer: peer_key.device_id(),
            index: 0,
            signature: SignedHash::sign(key, file_id, layout, 0, hash_piece(ciphertext)).signature,
            ciphertext: ciphertext.into(),
            payload_hash: None,
            attachment: None,
            recipe: None,
        };
        let ciphertext = vec![7; layout.ciphertext_len(0)];
        let store_batch = |pieces| -> Vec<PieceVerdict> {
            let get_verdict = |event| match event {
                SessionEvent::Received { result, .. } => result.unwrap(),
                _ => unreachable!(),
            };
            store_pieces(&session, pieces).map(get_verdict).collect()
        };
        let mut altered_bytes = ciphertext.clone();
        altered_bytes[100] ^= 1;
        let build_cases = || {
            [
                (
                    "altered bytes",
                    ReceivedPiece { ciphertext: altered_bytes[..].into(), ..sign_piece(&sharer_key, &ciphertext) },
                ),
                ("wrong index", ReceivedPiece { index: 1, ..sign_piece(&sharer_key, &ciphertext) }),
                ("signed but too short", sign_piece(&sharer_key, &ciphertext[1..])),
                ("signed but too long", sign_piece(&sharer_key, &vec![7; ciphertext.len() + 1])),
                ("other signer", sign_piece(&peer_key, &ciphertext)),
            ]
        };
        for (case, piece) in build_cases() {
            assert_eq!(store_batch(vec![piece]), [PieceVerdict::Invalid], "{case}");
            assert!(session.storage.list_present_pieces().is_empty(), "{case}");
            assert!((0..2).all(|index| session.cache.lock().get_piece(index).is_none()), "{case}");
        }

        for (case, piece) in build_cases() {
            let verdicts = store_batch(vec![piece, sign_piece(&sharer_key, &ciphertext)]);
            assert_eq!(verdicts, [PieceVerdict::Invalid, PieceVerdict::Stored], "{case} in a batch");
        }
        assert_eq!(*session.read_piece(0).unwrap().0, ciphertext);
        let mut cache = session.cache.lock();
        assert_eq!(**cache.get_piece(0).unwrap().ciphertext, ciphertext);
        cache.set_capacity(CacheCapacity::default());
        assert!(cache.get_piece(0).is_none());
    }
}
