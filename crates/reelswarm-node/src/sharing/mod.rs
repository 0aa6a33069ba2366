//! This device's shares, from their creation until they are saved, and the holders of their keys.

mod adoptions;
mod key_survey;
mod monitor;
mod own_shares;
mod risks;
mod unsaved_shares;
mod views;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use reelswarm_crypto::FileId;

use self::adoptions::Adoptions;
pub(crate) use self::adoptions::run_adoption_reports;
pub(crate) use self::key_survey::KeySurvey;
pub(crate) use self::monitor::{ShareMonitor, run_share_monitor};
pub use self::own_shares::ShareDescription;
pub(crate) use self::unsaved_shares::FailedShareTable;
pub use self::unsaved_shares::UnsavedShare;
pub use self::views::{RiskReport, ShareState, ShareStatus, UnreachableHolder};
use crate::copies::Copies;
use crate::file_events::EventLog;
use crate::replica::ReplicaHandle;
use crate::rpc::RpcClient;

/// Publishes and withdraws the files of this device, and reports how safe the files of the group are.
#[derive(Clone)]
pub struct Shares {
    replica: ReplicaHandle,
    rpc: RpcClient,
    copies: Copies,
    file_events: Arc<EventLog>,
    state: Arc<State>,
}

struct State {
    /// Locked after the replica.
    failed_shares: Mutex<FailedShareTable>,
    /// Why the sealing of a share waits. Locked after the replica and `failed_shares`.
    sealing_delays: Mutex<BTreeMap<FileId, String>>,
    monitor: ShareMonitor,
    adoptions: Adoptions,
}

impl Shares {
    pub(crate) fn new(
        rpc: RpcClient,
        copies: Copies,
        file_events: Arc<EventLog>,
        failed_shares: FailedShareTable,
        monitor: ShareMonitor,
    ) -> Self {
        Self {
            replica: rpc.replica().clone(),
            rpc,
            copies,
            file_events,
            state: Arc::new(State {
                failed_shares: Mutex::new(failed_shares),
                sealing_delays: Mutex::default(),
                monitor,
                adoptions: Adoptions::default(),
            }),
        }
    }

    /// Records the events of the shares that have been saved or have failed since the last poll.
    pub(crate) fn record_outcomes(&self) {
        self.state.monitor.poll_shares(self);
    }
}
