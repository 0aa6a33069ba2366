//! One stored copy while it is being sealed, fetched or served.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_proto::swarm::{SwarmId, TrafficClass};
use reelswarm_store::StoredCopy;
use tokio::sync::{oneshot, watch};

use super::Transfers;
use super::engine::{EngineEvent, EngineSender};
use super::piece_cache::PieceCache;
use super::piece_io::StoreQueue;
use super::plaintext::PlaintextWriter;
use super::seal_pacer::SealPacer;
use crate::control::FileAvailability;
use crate::error::NodeError;

/// The part of a session that the engine shares with blocking threads and commands.
pub struct Session {
    pub file_id: FileId,
    pub swarm_id: SwarmId,
    pub copy: Arc<StoredCopy>,
    /// Each arriving piece is also decrypted into these.
    pub writers: Mutex<Vec<Weak<PlaintextWriter>>>,
    /// `None` while pieces are missing.
    pub result: watch::Sender<Option<Result<(), NodeError>>>,
    pub cache: Mutex<PieceCache>,
    pub store_queue: Mutex<StoreQueue>,
    pub seal_pacer: SealPacer,
    engine: EngineSender,
}

/// What a blocking thread or a command reports about a session.
pub enum SessionEvent {
    Sealed(u32),
    Received {
        peer: DeviceId,
        index: u32,
        result: Result<PieceVerdict, NodeError>,
    },
    Sent {
        peer: DeviceId,
        index: u32,
    },
    /// The copy has lost pieces that it had.
    Damaged,
    /// Lost pieces were found intact.
    Restored,
    Checkpointed(Result<(), NodeError>),
    Released(SessionUse),
}

/// Why a command keeps a session open.
#[derive(Clone, Copy)]
pub enum SessionUse {
    Seal,
    Fetch(TrafficClass),
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum PieceVerdict {
    Stored,
    Invalid,
}

impl Session {
    pub fn new(file_id: FileId, copy: Arc<StoredCopy>, engine: EngineSender) -> Arc<Self> {
        let (writers, result, cache, store_queue) = Default::default();
        let seal_pacer = SealPacer::new(copy.layout());
        Arc::new(Self {
            file_id,
            swarm_id: file_id.into(),
            copy,
            writers,
            result,
            cache,
            store_queue,
            seal_pacer,
            engine,
        })
    }

    pub fn report_event(self: &Arc<Self>, event: SessionEvent) {
        // The engine is gone only when the daemon is stopping.
        let _ = self.engine.send(EngineEvent::Session(self.clone(), event));
    }

    pub fn list_writers(&self) -> Vec<Arc<PlaintextWriter>> {
        let mut writers = self.writers.lock();
        writers.retain(|writer| writer.strong_count() > 0);
        writers.iter().filter_map(Weak::upgrade).collect()
    }
}

/// Keeps a session in use until it is dropped.
pub struct SessionGuard {
    pub session: Arc<Session>,
    pub session_use: SessionUse,
}

impl Drop for SessionGuard {
    fn drop(&mut self) {
        self.session.report_event(SessionEvent::Released(self.session_use));
    }
}

impl Transfers {
    pub(super) async fn acquire_session(
        &self,
        file_id: FileId,
        copy: Arc<StoredCopy>,
        session_use: SessionUse,
    ) -> Result<SessionGuard, NodeError> {
        let (reply, guard) = oneshot::channel();
        let availability = FileAvailability::new(&self.context.control.lock_replica(), file_id);
        let _ = self.engine.send(EngineEvent::Acquire { availability, copy, session_use, reply });
        guard.await.map_err(NodeError::other)
    }
}
