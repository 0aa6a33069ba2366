//! Decides when the local index is recent enough to act on (invariant I4), and reports whether a change has left it.

use std::time::Duration;

use reelswarm_proto::replica::Replica;
use reelswarm_proto::sync::SyncState;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout, timeout_at};

use super::ReplicaHandle;
use crate::error::{ErrorKind, NodeError};

/// Whether the local index can be trusted to be recent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Syncing,
    Ready,
    Isolated,
}

/// A request without a deadline fails after this long on an isolated device. It covers two search rounds.
const ISOLATED_WAIT_TIMEOUT: Duration = Duration::from_secs(3);
/// The same on a syncing device, unless it is loading entries. It covers the time until a resumed device is isolated.
const SYNCING_WAIT_TIMEOUT: Duration = Duration::from_secs(9);
/// Covers the search for a new neighbour, if the change removed the only one.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(3);

/// What an operation requires of the local index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// Nothing: the operation does not read the index, or the caller asked for the local view.
    Local,
    /// A running catch-up ends first, but a device that cannot reach the group proceeds.
    BestEffort,
    /// The device has reconciled since it started. Since its last suspension, it has reconciled or become isolated.
    Reconciled,
}

impl ReplicaHandle {
    /// A caller can run before the driver's first tick after a suspension, so this ticks under the same lock.
    fn query_present<T>(&self, query: impl FnOnce(&Replica) -> T) -> T {
        self.update_replica(|replica, now| {
            replica.handle_tick(now);
            query(replica)
        })
    }

    pub fn get_state(&self) -> NodeState {
        self.query_present(get_node_state)
    }

    /// Whether answers come from an index that no other device vouches for.
    pub(crate) fn may_be_stale(&self) -> bool {
        self.query_present(|replica| get_node_state(replica) == NodeState::Isolated || replica.is_restored_alone())
    }

    /// Whether this process has ever been [`NodeState::Ready`].
    pub(crate) fn has_reconciled(&self) -> bool {
        self.read_replica(|replica| replica.synchronizer().has_reached_group())
    }

    /// Returns [`NodeState::Ready`] or [`NodeState::Isolated`].
    pub async fn wait_until_synced(&self) -> NodeState {
        self.wait_until(|| Some(self.get_state()).filter(|state| *state != NodeState::Syncing)).await
    }

    pub(crate) async fn wait_until_ready(&self) {
        self.wait_until(|| (self.get_state() == NodeState::Ready).then_some(())).await
    }

    /// Waits without a time limit.
    pub(crate) async fn wait_until_fresh(&self, freshness: Freshness) {
        self.wait_until(|| self.query_present(|replica| is_fresh(replica, freshness)).then_some(())).await
    }

    /// Waits until `deadline`, or briefly if there is none.
    pub(crate) async fn require_freshness(
        &self,
        freshness: Freshness,
        deadline: Option<Instant>,
    ) -> Result<(), NodeError> {
        let start_time = Instant::now();
        loop {
            let check_time = deadline.unwrap_or_else(|| Instant::now() + ISOLATED_WAIT_TIMEOUT);
            if timeout_at(check_time, self.wait_until_fresh(freshness)).await.is_ok() {
                return Ok(());
            }
            let (state, is_loading) =
                self.query_present(|replica| (get_node_state(replica), replica.synchronizer().has_ready_source()));
            let (kind, cause) = match state {
                _ if self.is_removed() => (ErrorKind::NotPermitted, "was removed from the group"),
                NodeState::Isolated => (ErrorKind::Timeout, "has not reached the group since it started"),
                _ if deadline.is_none() && (is_loading || start_time.elapsed() < SYNCING_WAIT_TIMEOUT) => continue,
                _ => (ErrorKind::Timeout, "is still catching up with the group"),
            };
            let message = format!(
                "this device {cause}, so its index may lack files, retractions and removals; pass --offline to use \
                 the local index"
            );
            return if freshness == Freshness::Reconciled { Err(NodeError::new(kind, message)) } else { Ok(()) };
        }
    }

    /// Returns whether another device has stored this device's retractions, grants and removals, after a brief wait.
    pub(crate) async fn confirm_propagation(&self) -> bool {
        let result = self.wait_until(|| {
            self.read_replica(|replica| {
                let is_propagated = replica.synchronizer().is_propagated();
                (is_propagated || replica.get_sync_state() == SyncState::Isolated).then_some(is_propagated)
            })
        });
        timeout(PROPAGATION_TIMEOUT, result).await.unwrap_or(false)
    }
}

fn is_fresh(replica: &Replica, freshness: Freshness) -> bool {
    match (freshness, replica.synchronizer().get_request_state()) {
        (Freshness::Local, _) | (_, SyncState::Ready) | (Freshness::BestEffort, SyncState::Isolated) => true,
        (Freshness::Reconciled, SyncState::Isolated) => replica.synchronizer().has_reached_group(),
        (_, SyncState::Syncing) => false,
    }
}

pub(crate) fn get_node_state(replica: &Replica) -> NodeState {
    match replica.synchronizer().get_request_state() {
        SyncState::Syncing => NodeState::Syncing,
        SyncState::Ready => NodeState::Ready,
        SyncState::Isolated => NodeState::Isolated,
    }
}
