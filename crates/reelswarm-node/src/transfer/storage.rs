//! Every copy that one open file has on this device: a sealed one, a published output, and the staged outputs.
//!
//! The swarm has the union of their pieces. An arriving piece is written to the target of each running fetch, and a
//! fetch takes the other pieces that its target lacks from the other copies. Without a fetch, it stays in memory for the readers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use reelswarm_crypto::{FileId, PieceLayout, SignedHash};
use reelswarm_store::{PieceCopy, PooledBuffer, StoreError};
use tokio::sync::{SetOnce, watch};

use super::error::StepError;

/// A target whose volume has completed no pending access for this long is stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// A sealed copy that delays an output still gets one of this many pieces, so that its sharer sees a rate and no stall.
const DEFERRED_PIECE_STRIDE: u32 = 16;

pub type CopyReader = fn(&PieceCopy, u32) -> Result<(PooledBuffer, SignedHash), StoreError>;

/// The copy that one seal or fetch writes.
pub struct Target {
    pub copy: PieceCopy,
    /// The first failure. It ends this fetch, and not the download, which other fetches may share.
    pub error: SetOnce<StepError>,
    /// The number of pending reads and writes of `copy`, and the time since which none has ended.
    accesses: watch::Sender<(usize, Instant)>,
}

impl Target {
    pub fn new(copy: PieceCopy) -> Arc<Self> {
        Arc::new(Self { copy, error: SetOnce::new(), accesses: watch::Sender::new((0, Instant::now())) })
    }

    fn run_access<T>(&self, access: impl FnOnce() -> T) -> T {
        self.accesses.send_modify(|(count, time)| {
            *time = if *count == 0 { Instant::now() } else { *time };
            *count += 1;
        });
        let result = access();
        self.accesses.send_modify(|(count, time)| (*count, *time) = (*count - 1, Instant::now()));
        result
    }

    fn is_stalled(&self) -> bool {
        let (count, time) = *self.accesses.borrow();
        count > 0 && time.elapsed() > STALL_TIMEOUT
    }

    pub async fn wait_for_accesses(&self) {
        drop(self.accesses.subscribe().wait_for(|(count, _)| *count == 0).await);
    }

    fn record_result(&self, result: Result<(), StoreError>) -> Result<(), StepError> {
        result.map_err(StepError::from).inspect_err(|error| drop(self.error.set(error.clone())))
    }
}

#[derive(Clone, Default)]
struct Copies {
    /// Includes the copies of `targets`. Sealed copies come first, because they are read without encryption.
    sources: Vec<PieceCopy>,
    targets: Vec<Arc<Target>>,
}

pub struct PieceStorage {
    file_id: FileId,
    layout: PieceLayout,
    /// With an `RwLock`, a nested read would deadlock only when the engine writes in between, which no test would show.
    copies: Mutex<Copies>,
    /// The engine bounds them with [`Self::evict_pieces`].
    buffered_pieces: Mutex<BTreeMap<u32, (Arc<PooledBuffer>, SignedHash)>>,
    has_sealed_damage: AtomicBool,
}

impl PieceStorage {
    pub fn new(file_id: FileId, layout: PieceLayout) -> Self {
        let (copies, buffered_pieces, has_sealed_damage) = Default::default();
        Self { file_id, layout, copies, buffered_pieces, has_sealed_damage }
    }

    pub fn layout(&self) -> PieceLayout {
        self.layout
    }

    /// Also drops the copies that have become invalid.
    pub fn add_copies(&self, sources: Vec<PieceCopy>, target: Option<Arc<Target>>) {
        let mut copies = self.copies.lock();
        copies.sources.retain(PieceCopy::is_valid);
        for copy in sources.into_iter().chain(target.iter().map(|target| target.copy.clone())) {
            if copy.layout() == self.layout && !copies.sources.contains(&copy) {
                copies.sources.push(copy);
            }
        }
        copies.sources.sort_by_key(|copy| matches!(copy, PieceCopy::Plaintext(_)));
        copies.targets.extend(target);
    }

    /// A sealed copy or a published output stays as a source.
    pub fn remove_target(&self, target: &Arc<Target>) {
        let mut copies = self.copies.lock();
        copies.targets.retain(|other| !Arc::ptr_eq(other, target));
        let is_staged = matches!(&target.copy, PieceCopy::Plaintext(copy) if !copy.is_published());
        if is_staged && copies.targets.iter().all(|other| other.copy != target.copy) {
            copies.sources.retain(|copy| *copy != target.copy);
        }
    }

    /// Returns whether there was one.
    pub fn remove_invalid_copies(&self) -> bool {
        self.copies.lock().sources.extract_if(.., |copy| !copy.is_valid()).count() > 0
    }

    /// Whether any copy can still be read.
    pub fn is_valid(&self) -> bool {
        self.copies.lock().sources.iter().any(PieceCopy::is_valid)
    }

    /// Ends the fetches whose copies were deleted, so that they open new ones.
    pub fn fail_lost_targets(&self) {
        for target in self.list_targets().iter().filter(|target| !target.copy.is_valid()) {
            let _ = target.record_result(Err(StoreError::CopyLost { file_id: self.file_id }));
        }
    }

    /// Whether the volume of one target blocks the workers that another target or a reader needs too.
    pub fn has_blocking_target(&self, has_reader: bool) -> bool {
        let copies = self.copies.lock();
        (has_reader || copies.targets.len() > 1) && copies.targets.iter().any(|target| target.is_stalled())
    }

    pub fn list_present_pieces(&self) -> Vec<u32> {
        (0..self.layout.piece_count()).filter(|&index| self.has_piece(index)).collect()
    }

    pub fn has_piece(&self, index: u32) -> bool {
        self.is_buffered(index) || self.copies.lock().sources.iter().any(|copy| copy.has_piece(index))
    }

    pub fn is_buffered(&self, index: u32) -> bool {
        self.buffered_pieces.lock().contains_key(&index)
    }

    pub fn has_target(&self) -> bool {
        !self.copies.lock().targets.is_empty()
    }

    /// Removes pieces from the memory, and returns those that no copy has.
    pub fn evict_pieces(&self, mut indexes: Vec<u32>) -> Vec<u32> {
        indexes.iter().for_each(|index| _ = self.buffered_pieces.lock().remove(index));
        indexes.retain(|index| !self.has_piece(*index));
        indexes
    }

    /// Returns the number of pieces in the sealed copy.
    pub fn count_sealed_pieces(&self) -> usize {
        let Some(PieceCopy::Sealed(copy)) = self.copies.lock().sources.first().cloned() else { return 0 };
        copy.count_pieces()
    }

    /// Returns how many of the first pieces a target needs in order: the listing of a directory, or all on exFAT.
    pub fn count_ordered_pieces(&self) -> u32 {
        let count_pieces = |target: &Arc<Target>| match &target.copy {
            PieceCopy::Plaintext(copy) => copy.count_ordered_pieces(),
            PieceCopy::Sealed(_) => 0,
        };
        self.copies.lock().targets.iter().map(count_pieces).max().unwrap_or(0)
    }

    /// Returns the piece from the first copy that has it intact, and whether a copy has lost it in this call.
    pub fn read_piece(
        &self,
        index: u32,
        read_copy: CopyReader,
    ) -> (Result<(PooledBuffer, SignedHash), StoreError>, bool) {
        if let Some((ciphertext, signed_hash)) = self.buffered_pieces.lock().get(&index) {
            return (Ok((ciphertext[..].into(), *signed_hash)), false);
        }
        let (Copies { sources, targets }, mut last_error) = (self.copies.lock().clone(), None);
        for copy in sources.iter().filter(|copy| copy.has_piece(index)) {
            let (target, read_piece) = (targets.iter().find(|target| target.copy == *copy), || read_copy(copy, index));
            match target.map_or_else(read_piece, |target| target.run_access(read_piece)) {
                Ok(piece) => return (Ok(piece), last_error.is_some()),
                Err(error) => last_error = Some(error),
            }
            self.has_sealed_damage.fetch_or(matches!(copy, PieceCopy::Sealed(_)), Ordering::AcqRel);
        }
        (Err(last_error.unwrap_or(StoreError::MissingPiece { file_id: self.file_id, piece_index: index })), true)
    }

    /// Returns whether a read has found damage in the sealed copy since the last call.
    pub fn take_sealed_damage(&self) -> bool {
        self.has_sealed_damage.swap(false, Ordering::AcqRel)
    }

    /// Fails if there are targets, and none of them takes the verified piece.
    pub fn write_piece(
        &self,
        index: u32,
        ciphertext: &Arc<PooledBuffer>,
        signed_hash: SignedHash,
    ) -> Result<(), StepError> {
        let write_piece = |target: Arc<Target>| {
            target.record_result(target.run_access(|| target.copy.write_piece(index, ciphertext, signed_hash)))
        };
        let (deferred_targets, targets): (Vec<_>, Vec<_>) = (self.list_targets().into_iter())
            .partition(|target| !index.is_multiple_of(DEFERRED_PIECE_STRIDE) && self.is_deferred(target));
        let result = targets.into_iter().map(write_piece).reduce(Result::or);
        let fallback_targets = deferred_targets.into_iter().filter(|_| !matches!(result, Some(Ok(()))));
        fallback_targets.map(write_piece).chain(result.clone()).reduce(Result::or).unwrap_or_else(|| {
            self.buffered_pieces.lock().insert(index, (ciphertext.clone(), signed_hash));
            Ok(())
        })
    }

    /// Whether `target` should leave its drive to an output, for which a user waits, and take the pieces from that later.
    pub fn is_deferred(&self, target: &Target) -> bool {
        self.copies.lock().targets.iter().any(|other| target.copy.delays_output(&other.copy))
    }

    pub fn has_costly_sync(&self) -> bool {
        self.copies.lock().targets.iter().any(|target| target.copy.has_costly_sync())
    }

    /// Makes the written pieces durable. A failure ends the fetch of that copy. `on_synced` gets each copy before the
    /// next one is synced.
    pub fn checkpoint(&self, on_synced: impl Fn(PieceCopy)) -> Result<(), StepError> {
        let Copies { sources, targets } = self.copies.lock().clone();
        let checkpoint_copy = |copy: PieceCopy| {
            let result = copy.checkpoint().map_err(StepError::from).inspect_err(|error| {
                let targets = targets.iter().filter(|target| target.copy == copy);
                targets.for_each(|target| drop(target.error.set(error.clone())));
            });
            result.map(|()| on_synced(copy))
        };
        // The outputs come first, since a user waits for them.
        sources.into_iter().rev().map(checkpoint_copy).fold(Ok(()), Result::and)
    }

    pub fn list_targets(&self) -> Vec<Arc<Target>> {
        self.copies.lock().targets.clone()
    }
}
