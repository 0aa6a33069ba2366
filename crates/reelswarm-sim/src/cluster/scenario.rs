//! What a simulator adds to the driver: its workload, its model of transfers and its oracle.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::StdRng;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::LogChange;
use reelswarm_proto::replica::{CommandOutput, ReplicaError, WriteBatch};

use super::{CheckResult, Device, World};

pub(crate) trait Scenario: Sized {
    type Oracle: Default;
    /// An event that belongs to no process.
    type Event;
    /// What follows the completion of a command. The default is nothing.
    type Continuation: Default;
    /// The state of one process's transfers.
    type Transfers;
    type TransferEvent;
    type TransferPacket;

    /// The range from which each process draws the rate of its monotonic clock.
    const CLOCK_RATES: Range<f64>;

    fn add_founder(world: &mut World<Self>, device: Device);
    fn handle_event(world: &mut World<Self>, event: Self::Event) -> CheckResult;
    fn complete_command(
        world: &mut World<Self>,
        machine_index: usize,
        continuation: Self::Continuation,
        result: Result<CommandOutput, ReplicaError>,
    ) -> CheckResult;
    /// Called when a process has started, and whenever the result of one of its queries may have changed.
    fn handle_change(world: &mut World<Self>, machine_index: usize, log_changes: &[LogChange]) -> CheckResult;

    /// A tick occurs after this time even if the replica's deadline is later.
    fn get_max_tick_interval(_world: &World<Self>, _machine_index: usize) -> Duration {
        Duration::MAX
    }

    fn create_transfers(device_id: DeviceId, rng: StdRng) -> Self::Transfers;
    fn fetch_copy(world: &mut World<Self>, machine_index: usize, file_id: FileId);
    fn cancel_fetch(world: &mut World<Self>, machine_index: usize, file_id: FileId);
    fn delete_copy(world: &mut World<Self>, machine_index: usize, file_id: FileId) -> CheckResult;
    fn forget_output(world: &mut World<Self>, machine_index: usize, file_id: FileId);
    fn verify_copy(world: &mut World<Self>, machine_index: usize, file_id: FileId);
    fn handle_transfer_event(world: &mut World<Self>, machine_index: usize, event: Self::TransferEvent);
    fn receive_transfer_packet(
        world: &mut World<Self>,
        machine_index: usize,
        peer: DeviceId,
        packet: Self::TransferPacket,
    );
    /// Called after the last pending action of a process.
    fn schedule_transfer_tick(world: &mut World<Self>, machine_index: usize);

    /// Returns whether the transfers had a pending action.
    fn execute_transfer_action(_world: &mut World<Self>, _machine_index: usize) -> bool {
        false
    }

    fn handle_disconnect(_transfers: &mut Self::Transfers, _peer: DeviceId, _now: Duration) {}

    fn store_batch(world: &mut World<Self>, machine_index: usize, batch: WriteBatch) {
        world.machines[machine_index].disk.apply_batch(batch);
    }

    /// Called before a new process receives its first input.
    fn record_start(_world: &mut World<Self>, _machine_index: usize) {}

    /// Called before the replica receives a command.
    fn record_command(_world: &mut World<Self>, _machine_index: usize) {}

    /// Called after each input and each action.
    fn check_process(_world: &mut World<Self>, _machine_index: usize) -> CheckResult {
        Ok(())
    }

    /// Called before a control message is sent.
    fn check_message(world: &mut World<Self>, machine_index: usize, peer: DeviceId, bytes: &[u8]) -> CheckResult;
}
