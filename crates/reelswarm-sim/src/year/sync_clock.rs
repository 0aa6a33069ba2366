//! Stops the clocks of all synchronizers while their probes could discover nothing.
//!
//! The clocks run from each change of a log or of reachability until every log, sync state and presence record is
//! right again. No other timer is skipped, and every message that is sent is still delivered.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::Digest;
use reelswarm_proto::sync::{Presence, SyncState};

use super::world::{World, YearEvent};
use super::{MINUTE, ViolationKind};
use crate::cluster::ProcessEvent;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Exceeds the 30 s of P1, and the 45 s for which a presence record is valid.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(90);
/// Bounds on the interval between ticks, which serve the timers that `Replica::get_next_deadline` omits.
const MIN_TICK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_TICK_INTERVAL: Duration = MINUTE;

#[derive(Default)]
pub(super) struct SyncClock {
    /// The latest change of a log or of reachability. `None` once the group has converged.
    change_time: Option<Duration>,
    /// By machine index: the replica's latest change notification, and its entry set at that time.
    notifications: BTreeMap<usize, (Duration, Digest)>,
}

impl SyncClock {
    /// The interval doubles after a change, so a timer that the change started takes at most twice its duration.
    pub fn get_max_tick_interval(&self, machine_index: usize, now: Duration) -> Duration {
        let idle_time = self.notifications.get(&machine_index).map_or(Duration::ZERO, |&(time, _)| now - time);
        idle_time.clamp(MIN_TICK_INTERVAL, MAX_TICK_INTERVAL)
    }
}

impl World {
    pub fn record_replica_change(&mut self, machine_index: usize) {
        let root = self.machines[machine_index].get_replica().synchronizer().get_root();
        let previous = self.scenario.sync_clock.notifications.insert(machine_index, (self.now, root));
        if previous.is_none_or(|(_, previous_root)| previous_root != root) {
            self.start_sync_clocks();
        }
    }

    /// Must precede every change of reachability.
    pub fn start_sync_clocks(&mut self) {
        if self.scenario.sync_clock.change_time.replace(self.now).is_none() {
            self.set_sync_clocks_stopped(false);
            self.schedule_after(CHECK_INTERVAL, YearEvent::CheckConvergence);
        }
    }

    pub fn stop_sync_clocks_if_converged(&mut self) {
        self.count_event("converging_seconds");
        let change_time = self.scenario.sync_clock.change_time.expect("a change has scheduled this check");
        let divergence = (0..self.machines.len()).find_map(|index| Some((index, self.find_divergence(index)?)));
        if let Some((machine_index, description)) = divergence {
            if self.now < change_time + CONVERGENCE_TIMEOUT {
                return self.schedule_after(CHECK_INTERVAL, YearEvent::CheckConvergence);
            }
            self.report_machine_violation(ViolationKind::NotConverged, machine_index, description);
        }
        self.scenario.sync_clock.change_time = None;
        self.set_sync_clocks_stopped(!self.scenario.options.should_run_every_probe);
    }

    /// Describes something that the synchronizer of `machine_index` has yet to discover.
    fn find_divergence(&self, machine_index: usize) -> Option<String> {
        let machine = &self.machines[machine_index];
        let replica = machine.is_running().then(|| machine.get_replica()).filter(|replica| !replica.is_removed())?;
        let (synchronizer, mut has_peer) = (replica.synchronizer(), false);
        for (peer_index, peer) in self.machines.iter().enumerate() {
            if peer_index == machine_index || !replica.log().is_current(peer.device.device_id) {
                continue;
            }
            let is_reachable = self.is_reachable(machine_index, peer_index);
            let stale_presence = if is_reachable { Presence::Unreachable } else { Presence::Reachable };
            if is_reachable && peer.get_replica().synchronizer().get_root() != synchronizer.get_root() {
                return Some(format!("has other entries than machine {peer_index}"));
            } else if synchronizer.get_presence(peer.device.device_id) == stale_presence {
                return Some(format!("records machine {peer_index} as {stale_presence:?}"));
            }
            has_peer |= is_reachable;
        }
        let is_ready = has_peer || replica.log().current_device_count() == 1;
        let (state, expected) =
            (replica.get_sync_state(), if is_ready { SyncState::Ready } else { SyncState::Isolated });
        (state != expected).then(|| format!("is {state:?}, expected {expected:?}"))
    }

    fn set_sync_clocks_stopped(&mut self, is_stopped: bool) {
        for machine_index in 0..self.machines.len() {
            if self.machines[machine_index].is_running() {
                let (simulated_time, (process, now)) = (self.now, self.enter_process(machine_index));
                process.replica.set_sync_clock_stopped(is_stopped, now);
                process.next_tick_time = simulated_time;
                self.schedule_process_event(machine_index, Duration::ZERO, ProcessEvent::Tick);
            }
        }
    }
}
