//! Moves file content: sealing, fetching and serving.
//!
//! One task (`engine`) runs the swarm state machine for all files. Hashing, encryption and disk I/O
//! run on blocking threads, one piece at a time, so that they overlap with the transfer. So does most of the read-back.

mod adoption;
mod claimed_piece;
mod delta;
mod directory;
mod engine;
mod error;
mod fetch;
mod fetcher_count;
mod fill;
mod import;
mod link_memory;
mod open_file;
mod origin;
mod output;
mod piece_cache;
mod piece_io;
mod piece_stream;
mod publication;
mod reader;
mod recovery;
mod relay;
mod seal;
mod seal_journal;
mod seal_order;
mod seal_pacer;
mod seal_pass;
mod seal_pipeline;
mod seal_source;
mod seal_window;
mod selection;
mod selection_history;
mod serving_slots;
mod session;
mod space;
mod staging;
mod stall_monitor;
mod storage;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use reelswarm_crypto::{Digest, FileId, SigningKey};
use reelswarm_proto::swarm::{Bottleneck, TrafficClass};
pub use reelswarm_proto::transfer::Phase;
use reelswarm_store::{LinkPolicy, PieceStore, ReadBackProgress};
use serde::{Deserialize, Serialize};
use tokio::sync::{broadcast, mpsc, oneshot};

use self::engine::{Engine, EngineEvent, EngineSender};
pub use self::import::CopyImport;
pub use self::output::PreparedOutput;
pub(crate) use self::piece_stream::{PieceSender, receive_batch, receive_sealed_pieces};
pub use self::reader::RangeReader;
pub(crate) use self::recovery::Recovery;
pub use self::relay::RelayStatus;
pub(crate) use self::seal_journal::StoredJournals;
use self::space::{SPACE_REQUEST_CAPACITY, SpaceRequest};
pub use self::staging::StagingTable;
use crate::audit::AuditLog;
use crate::blocking::run_blocking;
use crate::catalog::Catalog;
use crate::copies::{Copies, Outputs};
use crate::data_directory::RestoreGeneration;
use crate::error::NodeError;
use crate::replica::ReplicaHandle;
use crate::rpc::RpcClient;
use crate::sharing::Shares;
use crate::transport::{SwarmEvent, Transport, spawn_on_event_loop};

/// Threads that seal or store the pieces of one file. Eight exceed 25 Gbit/s, also for a directory of small files.
static WORKER_COUNT: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(2, usize::from).clamp(2, 8));

pub type JobClasses = BTreeMap<FileId, Vec<TrafficClass>>;

pub struct TransferContext {
    pub signing_key: Arc<SigningKey>,
    pub transport: Transport,
    pub rpc: RpcClient,
    pub replica: ReplicaHandle,
    pub catalog: Catalog,
    pub copies: Copies,
    pub outputs: Outputs,
    pub shares: Shares,
    pub(crate) audit_log: Arc<AuditLog>,
    pub store: Arc<PieceStore>,
    pub is_relaying_enabled: bool,
    pub learned_link_path: PathBuf,
    pub(crate) restore_generation: RestoreGeneration,
}

#[derive(Clone, Debug)]
pub struct ShareOptions {
    pub path: PathBuf,
    /// Defaults to the last component of `path`.
    pub name: Option<String>,
    pub tags: Vec<String>,
    pub copy_count: u8,
    pub link_policy: LinkPolicy,
    /// The file whose next version this share is.
    pub replaced_id: Option<FileId>,
    /// `None` if the user has named none.
    pub audience: Option<reelswarm_log::Audience>,
    pub recipients: Vec<reelswarm_log::Recipient>,
    /// Identifies the item of a watch. `None` for a share by command.
    pub origin: Option<PathBuf>,
}

#[derive(Clone, Debug)]
pub struct FetchOutcome {
    pub size_bytes: u64,
    pub digest: Digest,
    /// The metadata that the output lacks.
    pub warnings: Vec<String>,
    /// That of the output before it became visible, if it is to get an ASC MHL manifest.
    pub media_fingerprint: Option<Digest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransferProgress {
    pub file_id: FileId,
    pub phase: Phase,
    /// Whether the pieces are downloaded for a player, and are not stored.
    pub is_playback: bool,
    pub size_bytes: u64,
    pub completed_bytes: u64,
    /// The part that has been read back from its volume. `None` unless `phase` is [`Phase::Verifying`].
    pub verified_bytes: Option<u64>,
    /// The part of `completed_bytes` that is in the sealed copy.
    #[serde(skip)]
    pub sealed_bytes: u64,
    pub downloaded_bytes: u64,
    /// The part of `downloaded_bytes` that was copied from an earlier version on this device.
    pub reused_bytes: u64,
    pub uploaded_bytes: u64,
    pub peer_count: usize,
    pub waiting_reason: Option<String>,
    /// `None` unless pieces are being downloaded.
    pub bottleneck: Option<Bottleneck>,
}

impl TransferProgress {
    /// Returns a fetch of which nothing is known yet.
    pub fn new(file_id: FileId) -> Self {
        Self {
            file_id,
            phase: Phase::Fetching,
            is_playback: false,
            size_bytes: 0,
            completed_bytes: 0,
            verified_bytes: None,
            sealed_bytes: 0,
            downloaded_bytes: 0,
            reused_bytes: 0,
            uploaded_bytes: 0,
            peer_count: 0,
            waiting_reason: None,
            bottleneck: None,
        }
    }

    /// Of two read-backs of one file, the one that is further behind is shown.
    fn show_read_back(&mut self, read_back: &ReadBackProgress) {
        let verified_bytes = Some(read_back.verified_bytes().min(self.verified_bytes.unwrap_or(u64::MAX)));
        // Another fetch of the file may still be waiting for pieces.
        if self.waiting_reason.is_none() || self.completed_bytes == self.size_bytes {
            let (size_bytes, completed_bytes) = (read_back.size_bytes, read_back.size_bytes);
            let (phase, waiting_reason, bottleneck) = (Phase::Verifying, None, None);
            *self = Self { phase, size_bytes, completed_bytes, verified_bytes, waiting_reason, bottleneck, ..*self };
        }
    }
}

#[derive(Clone)]
pub struct Transfers {
    context: Arc<TransferContext>,
    engine: EngineSender,
    stagings: StagingTable,
    space_requests: broadcast::Sender<SpaceRequest>,
    /// Rewritten by the engine at every tick.
    progress: Arc<Mutex<BTreeMap<FileId, TransferProgress>>>,
    relay_status: Arc<Mutex<RelayStatus>>,
}

impl Transfers {
    pub fn start(context: TransferContext, swarm_events: mpsc::Receiver<SwarmEvent>) -> Self {
        let (engine, engine_events) = mpsc::unbounded_channel();

        let (context, progress, relay_status) = (Arc::<TransferContext>::new(context), Arc::default(), Arc::default());
        let stagings = StagingTable::start(Arc::clone(&context), context.outputs.take_stagings());
        let space_requests = broadcast::Sender::new(SPACE_REQUEST_CAPACITY);
        let transfers = Self { context, engine, stagings, space_requests, progress, relay_status };
        spawn_on_event_loop(Engine::new(transfers.clone()).run(engine_events, swarm_events));
        transfers
    }

    pub fn stagings(&self) -> &StagingTable {
        &self.stagings
    }

    pub fn get_progress(&self, file_id: FileId) -> Option<TransferProgress> {
        let mut progress = self.progress.lock().get(&file_id).cloned();
        if let Some(progress) = progress.as_mut().filter(|progress| progress.phase == Phase::Sealing) {
            progress.waiting_reason = self.context.shares.get_sealing_delay(file_id);
        }
        for read_back in self.context.store.read_backs().list_entries().iter().filter(|entry| entry.file_id == file_id)
        {
            progress.get_or_insert_with(|| TransferProgress::new(file_id)).show_read_back(read_back);
        }
        progress
    }

    /// Sets the class of each running job, by file.
    pub fn set_job_classes(&self, classes: JobClasses) {
        let _ = self.engine.send(EngineEvent::SetJobClasses(classes));
    }

    pub fn get_relay_status(&self) -> RelayStatus {
        *self.relay_status.lock()
    }

    pub fn list_progress(&self) -> Vec<TransferProgress> {
        let read_backs = self.context.store.read_backs().list_entries();
        let mut file_ids = BTreeSet::from_iter(self.progress.lock().keys().copied());
        file_ids.extend(read_backs.iter().map(|entry| entry.file_id));
        file_ids.into_iter().filter_map(|file_id| self.get_progress(file_id)).collect()
    }

    /// Makes the pieces fetched so far durable. Call it before the daemon stops.
    pub async fn checkpoint_copies(&self) -> Result<(), NodeError> {
        let (reply, sessions) = oneshot::channel();
        let _ = self.engine.send(EngineEvent::ListChangedSessions(reply));
        let sessions = sessions.await.map_err(NodeError::other)?;
        run_blocking(move || sessions.iter().map(|session| session.storage.checkpoint(drop)).fold(Ok(()), Result::and))
            .await
    }
}
