//! Records an event when a pending share of this device is saved or fails.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_log::FileState;
use reelswarm_proto::replica::{Replica, ShareState};
use tokio::sync::watch;

use super::Shares;
use crate::catalog::find_file_name;
use crate::file_events::EventKind;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Keeps the cost of polling constant while thousands of shares cannot be saved.
const POLL_DELAY_PER_SHARE: Duration = Duration::from_millis(2);

/// The names of the pending shares. A failure compacts the entry that has the name.
pub(crate) struct ShareMonitor(watch::Sender<BTreeMap<FileId, String>>);

impl ShareMonitor {
    /// Includes the offers whose sealing ended with the previous process.
    pub fn new(replica: &Replica) -> Self {
        let log = replica.log();
        let offered_ids = log
            .list_device_files(replica.device_id())
            .into_iter()
            .filter(|&file_id| log.get_file_state(file_id) == FileState::Offered);
        let file_ids = offered_ids.chain(replica.list_pending_shares());
        Self(watch::Sender::new(file_ids.filter_map(|id| Some((id, find_file_name(replica, id)?))).collect()))
    }

    pub fn add_share(&self, file_id: FileId, name: String) {
        self.0.send_modify(|names| drop(names.insert(file_id, name)));
    }

    /// Returns the number of shares that were pending before.
    pub fn poll_shares(&self, shares: &Shares) -> usize {
        let file_ids = Vec::from_iter(self.0.borrow().keys().copied());
        file_ids.iter().for_each(|&file_id| self.poll_share(shares, file_id));
        file_ids.len()
    }

    fn poll_share(&self, shares: &Shares, file_id: FileId) {
        let (status, may_be_stale) = shares.replica.read_replica(|replica| {
            // A retraction has its own event.
            let status =
                replica.get_share_status(file_id).filter(|_| !replica.log().get_file_state(file_id).is_retracted());
            // A restored database can lack the `Share` that followed an offer of an earlier run.
            let may_be_stale = !replica.has_reconciled()
                && file_id.share_number().run_id != replica.get_run_id()
                && replica.log().get_file_state(file_id) == FileState::Offered;
            (status, may_be_stale)
        });
        if may_be_stale || status.as_ref().is_some_and(|status| status.state == ShareState::Pending) {
            return;
        }
        let mut name = None;
        self.0.send_modify(|names| name = names.remove(&file_id));
        if let Some(status) = status {
            let kind = if status.state == ShareState::Saved { EventKind::Saved } else { EventKind::ShareFailed };
            shares.file_events.append_event(kind, file_id, name, None, status.reason);
        }
    }
}

pub(crate) async fn run_share_monitor(shares: Shares) {
    let (monitor, mut changes) = (&shares.state.monitor, shares.replica.subscribe_changes());
    let mut names = monitor.0.subscribe();
    loop {
        names.mark_unchanged();
        let share_count = monitor.poll_shares(&shares);
        tokio::time::sleep(MIN_POLL_INTERVAL.max(POLL_DELAY_PER_SHARE * share_count as u32)).await;
        tokio::select! {
            _ = names.changed() => {}
            _ = changes.changed(), if share_count > 0 => {}
        }
    }
}
