//! The copies in this device's piece store, and the published outputs that it seeds.

mod actions;
mod change_times;
mod integrity;
mod maintenance;
mod outputs;
mod storage;
mod survey;
mod views;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use reelswarm_crypto::FileId;
use reelswarm_store::PieceStore;
use tokio::sync::{Semaphore, watch};

use self::actions::Deletion;
pub(crate) use self::actions::{CopyFetcher, CopyTasks, run_deletions};
pub(crate) use self::change_times::ChangeTimes;
pub(crate) use self::maintenance::{ScrubProgress, start_maintenance};
pub use self::outputs::Outputs;
pub use self::storage::CopyLease;
pub(crate) use self::storage::convert_usage;
pub(crate) use self::survey::CopyRequirement;
pub use self::views::{DrainStatus, ScrubReport};
use crate::replica::ReplicaHandle;
use crate::rpc::{QueryCopies, QueryPins, RpcClient, RpcRouter};

/// The sealed copies of this device: their space, their integrity, and the health of their store.
#[derive(Clone)]
pub struct Copies {
    replica: ReplicaHandle,
    rpc: RpcClient,
    outputs: Outputs,
    store: Arc<PieceStore>,
    state: Arc<State>,
}

struct State {
    /// Copies that the replica has dropped and the store still has. The number of copies bounds it.
    pending_deletions: watch::Sender<VecDeque<Deletion>>,
    /// The ctime of each copy when this process last hashed all of its pieces.
    verified_change_times: Mutex<ChangeTimes>,
    /// Why the piece store was unusable at its last check.
    store_error: Mutex<Option<String>>,
    /// A read of the store's volume has timed out and has not returned yet. Each further call would block a thread.
    is_store_hung: watch::Sender<bool>,
    /// A check of a hanging volume never returns its thread, so only one runs at a time.
    store_check_permit: Arc<Semaphore>,
    served_ids: Mutex<BTreeSet<FileId>>,
    /// The modified copies that wait for `reread_lock`, or are being read under it.
    reread_ids: Mutex<BTreeSet<FileId>>,
    reread_lock: tokio::sync::Mutex<()>,
}

impl Copies {
    pub(crate) fn new(rpc: RpcClient, outputs: Outputs, store: Arc<PieceStore>, change_times: ChangeTimes) -> Self {
        Self {
            replica: rpc.replica().clone(),
            rpc,
            outputs,
            store,
            state: Arc::new(State {
                pending_deletions: watch::Sender::default(),
                verified_change_times: Mutex::new(change_times),
                store_error: Mutex::default(),
                is_store_hung: watch::Sender::default(),
                store_check_permit: Arc::new(Semaphore::new(1)),
                served_ids: Mutex::default(),
                reread_ids: Mutex::default(),
                reread_lock: tokio::sync::Mutex::default(),
            }),
        }
    }

    pub(crate) fn add_handlers(&self, router: &mut RpcRouter) {
        router.add_handler(self, async |copies, _, QueryCopies(file_ids)| {
            Ok(copies.check_held_copies(file_ids, CopyRequirement::SeededOrPinned).await)
        });
        router.add_handler(self, async |copies, _, QueryPins(file_ids)| {
            Ok(copies.check_held_copies(file_ids, CopyRequirement::Pinned).await)
        });
    }
}
