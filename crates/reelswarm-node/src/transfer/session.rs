//! One file while it is being sealed, fetched, read or served.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use reelswarm_crypto::{DeviceId, FileId, PieceLayout, SignedHash};
use reelswarm_proto::swarm::SwarmId;
use reelswarm_proto::transfer::{FileUse, ReaderId};
use reelswarm_store::{PieceCopy, PooledBuffer, StoreError};
use tokio::sync::{Notify, oneshot, watch};

use super::Transfers;
use super::delta::SharedRecipes;
use super::engine::{EngineEvent, EngineSender};
use super::error::StepError;
use super::piece_cache::PieceCache;
use super::piece_io::StoreQueue;
use super::seal_order::SealOrder;
use super::seal_pacer::SealPacer;
use super::storage::{CopyReader, PieceStorage, Target};
use crate::error::NodeError;
use crate::replica::FileAvailability;

/// The part of a session that the engine shares with blocking threads and commands.
pub struct Session {
    pub file_id: FileId,
    pub swarm_id: SwarmId,
    pub storage: PieceStorage,
    /// `None` while pieces are missing.
    pub result: watch::Sender<Option<Result<(), StepError>>>,
    pub cache: Mutex<PieceCache>,
    pub store_queue: Mutex<StoreQueue>,
    pub seal_pacer: SealPacer,
    /// Set if the file has a base, and this device has both keys.
    pub recipes: OnceLock<Arc<SharedRecipes>>,
    pub seal_order: Mutex<SealOrder>,
    /// Wakes the readers after a change of the pieces or of `result`.
    pub change: Notify,
    /// Whether [`SessionEvent::Damaged`] is queued. Each one costs the engine a pass over all pieces.
    pub is_damage_reported: AtomicBool,
    /// The engine has closed the session because of a stalled target. Its fetches and readers continue in a new one.
    pub is_replaced: AtomicBool,
    engine: EngineSender,
}

/// What a blocking thread or a command reports about a session.
pub enum SessionEvent {
    Sealed(u32),
    RecipesLoaded(Option<Arc<SharedRecipes>>),
    Received {
        peer: DeviceId,
        index: u32,
        result: Result<PieceVerdict, StepError>,
    },
    Sent {
        peer: DeviceId,
        index: u32,
        payload_bytes: usize,
    },
    /// A copy has lost pieces that it had.
    Damaged,
    /// A target has got the pieces of the other copies.
    Filled,
    Checkpointed,
    /// The copies that this device has now, for a fetch that gets no pieces.
    Reopened(Vec<PieceCopy>),
    Released(FileUse, Arc<Target>),
    /// The reader will read these pieces, in ascending order.
    RangesRequested(ReaderId, Vec<Range<u32>>),
    /// The reader needs this piece now, and none before it.
    ReaderAdvanced(ReaderId, u32),
    ReaderClosed(ReaderId, FileUse),
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum PieceVerdict {
    Stored,
    Invalid,
    /// Its gaps did not yield the piece. The peer, the recipe or the local base may be the cause.
    NotRebuilt,
}

impl Session {
    pub fn new(file_id: FileId, layout: PieceLayout, engine: EngineSender) -> Arc<Self> {
        let (result, cache, store_queue, seal_order, change) = Default::default();
        let (storage, seal_pacer) = (PieceStorage::new(file_id, layout), SealPacer::new(layout));
        Arc::new(Self {
            recipes: OnceLock::new(),
            file_id,
            swarm_id: file_id.into(),
            storage,
            result,
            cache,
            store_queue,
            seal_pacer,
            seal_order,
            change,
            is_damage_reported: AtomicBool::new(false),
            is_replaced: AtomicBool::new(false),
            engine,
        })
    }

    pub fn report_event(self: &Arc<Self>, event: SessionEvent) {
        // The engine is gone only when the daemon is stopping.
        let _ = self.engine.send(EngineEvent::Session(self.clone(), event));
    }

    /// Blocks, and reports the damage that it finds.
    pub fn read_piece(self: &Arc<Self>, index: u32) -> Result<(PooledBuffer, SignedHash), StoreError> {
        self.read_piece_with(index, PieceCopy::read_piece)
    }

    /// As [`Self::read_piece`], with another way to read each copy.
    pub fn read_piece_with(
        self: &Arc<Self>,
        index: u32,
        read_copy: CopyReader,
    ) -> Result<(PooledBuffer, SignedHash), StoreError> {
        let (result, has_lost_piece) = self.storage.read_piece(index, read_copy);
        if has_lost_piece && !self.is_damage_reported.swap(true, Ordering::AcqRel) {
            self.report_event(SessionEvent::Damaged);
        }
        result
    }
}

/// Keeps a session in use until it is dropped.
pub struct SessionGuard {
    pub session: Arc<Session>,
    pub target: Arc<Target>,
    pub file_use: FileUse,
}

impl Drop for SessionGuard {
    fn drop(&mut self) {
        self.session.report_event(SessionEvent::Released(self.file_use, self.target.clone()));
    }
}

impl Transfers {
    /// `sources` are the other copies of the file on this device.
    pub(super) async fn acquire_session(
        &self,
        file_id: FileId,
        sources: Vec<PieceCopy>,
        target: Arc<Target>,
        file_use: FileUse,
    ) -> Result<SessionGuard, NodeError> {
        let (reply, guard) = oneshot::channel();
        let availability = self.context.replica.read_replica(|replica| FileAvailability::new(replica, file_id));
        let _ = self.engine.send(EngineEvent::Acquire { availability, sources, target, file_use, reply });
        guard.await.map_err(NodeError::other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_reads_queue_one_event_until_the_engine_handles_it() {
        let (engine, events) = tokio::sync::mpsc::unbounded_channel();
        let session = Session::new(FileId::from_bytes([1; _]), PieceLayout::new(1 << 20).unwrap(), engine);
        assert!((0..session.storage.layout().piece_count()).all(|index| session.read_piece(index).is_err()));
        assert_eq!(events.len(), 1);
    }
}
