//! Does for a replica what the daemon does: starts it, delivers its events and executes its actions.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use reelswarm_proto::replica::{Action, Command, CommandId, Event, Replica};

use super::machine::Process;
use super::network::Packet;
use super::transfer::Transfers;
use super::workload::Continuation;
use super::world::{ProcessEvent, World};
use super::{CheckResult, require};

/// One input that causes more actions than this has started an endless loop.
const MAX_ACTIONS_PER_EVENT: usize = 100_000;
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

impl World {
    pub fn start_process(&mut self, machine_index: usize) -> CheckResult {
        let (process_id, rng) = (self.allocate_id(), &mut self.rng);
        let machine = &mut self.machines[machine_index];
        let clock_offset = Duration::from_secs(rng.random_range(0..100_000_000));
        let clock_rate = rng.random_range(0.8..1.25);
        let now = clock_offset + self.now.mul_f64(clock_rate);
        let (identity, stored) = (machine.device.identity.clone(), machine.load_stored_state(self.group_id));
        let replica = Replica::new(identity, machine.settings.clone(), stored, StdRng::from_rng(rng), now)
            .map_err(|error| format!("machine {machine_index} cannot start: {error}"))?;
        let initial_holdings = self.oracle.list_own_holdings(&replica);
        machine.process = Some(Process {
            process_id,
            replica,
            transfers: Transfers::new(machine.device.device_id, StdRng::from_rng(rng)),
            clock_offset,
            clock_rate,
            next_tick_time: Duration::MAX,
            links: BTreeMap::new(),
            unsynced_batch: None,
            commands: BTreeMap::new(),
            deferred_events: None,
            has_been_ready: false,
            is_only_device: false,
            initial_holdings,
        });
        let command = Command::SetDeviceInfo(machine.info.clone());
        self.trace_event(machine_index, format_args!("starts"));
        self.submit_command(machine_index, command, Continuation::None);
        let notification = Action::NotifyChange { log_changes: Vec::new() };
        self.execute_action(machine_index, notification)?;
        self.drain_actions(machine_index)
    }

    /// A power loss: the outstanding transaction and each unsynced piece may or may not have reached the disk.
    pub fn crash_process(&mut self, machine_index: usize) {
        let Some(process) = self.machines[machine_index].process.take() else { return };
        if let Some(batch) = process.unsynced_batch {
            if self.rng.random_bool(0.3) {
                self.store_batch(machine_index, batch);
            } else {
                self.count_event("fault.DroppedWrite");
            }
        }
        for copy in self.machines[machine_index].disk.copies.values_mut().filter(|copy| !copy.is_committed) {
            copy.pieces.retain(|_| self.rng.random());
        }
        for link_index in process.links.into_values() {
            self.close_link(link_index, 8000);
        }
    }

    /// Returns the process of `machine_index` and the reading of its clock.
    pub fn enter_process(&mut self, machine_index: usize) -> (&mut Process, Duration) {
        let process = self.machines[machine_index].get_process();
        let now = process.read_clock(self.now);
        (process, now)
    }

    pub fn submit_command(&mut self, machine_index: usize, command: Command, continuation: Continuation) {
        let command_id = CommandId(self.allocate_id());
        self.machines[machine_index].get_process().commands.insert(command_id, continuation);
        self.record_key_recipients(machine_index);
        let (process, now) = self.enter_process(machine_index);
        process.replica.handle_command(command_id, command, now);
    }

    pub fn report_event(&mut self, machine_index: usize, event: Event) {
        let (process, now) = self.enter_process(machine_index);
        if let Event::Disconnected(peer) = event {
            process.transfers.swarm.handle_disconnect(peer, now);
        }
        process.replica.handle_event(event, now);
    }

    pub fn deliver_event(&mut self, machine_index: usize, process_id: u64, event: ProcessEvent) -> CheckResult {
        let process = self.machines[machine_index].process.as_mut();
        let Some(process) = process.filter(|process| process.process_id == process_id) else {
            if let ProcessEvent::Packet { link_index, .. } = event {
                self.close_link(link_index, 100);
            }
            return Ok(());
        };
        if let Some(deferred_events) = &mut process.deferred_events {
            deferred_events.push(event);
            return Ok(());
        }
        match event {
            ProcessEvent::Tick if self.now < process.next_tick_time => return Ok(()),
            ProcessEvent::Tick => {
                process.next_tick_time = Duration::MAX;
                process.replica.handle_tick(process.read_clock(self.now));
            }
            ProcessEvent::TransferTick => self.advance_transfers(machine_index),
            ProcessEvent::WriteEnded => self.end_write(machine_index),
            ProcessEvent::VerificationEnded(file_id) => self.end_verification(machine_index, file_id),
            ProcessEvent::PresenceCheckEnded(file_id) => {
                let is_present = self.machines[machine_index].disk.has_committed_copy(file_id);
                let event = if is_present { Event::CopyPresent(file_id) } else { Event::CopyDamaged(file_id) };
                self.report_event(machine_index, event);
            }
            ProcessEvent::Replica(event) => self.report_event(machine_index, event),
            ProcessEvent::Packet { link_index, packet } => self.receive_packet(machine_index, link_index, packet),
            ProcessEvent::LinkClosed { link_index } => self.handle_closed_link(machine_index, link_index),
        }
        self.drain_actions(machine_index)
    }

    fn end_write(&mut self, machine_index: usize) {
        let machine = &mut self.machines[machine_index];
        let batch = machine.get_process().unsynced_batch.take().expect("a write is outstanding");
        let is_successful = !machine.is_disk_full;
        // A transaction whose sync fails can still reach the disk.
        if is_successful || self.rng.random_bool(0.1) {
            self.store_batch(machine_index, batch);
        }
        let failure = Event::WriteFailed { reason: "the disk is full".into(), is_out_of_space: true };
        self.report_event(machine_index, if is_successful { Event::WriteCompleted } else { failure });
    }

    /// Executes every pending action of the replica and the swarm, and then sets their timers.
    pub fn drain_actions(&mut self, machine_index: usize) -> CheckResult {
        for action_count in 0.. {
            require!(action_count < MAX_ACTIONS_PER_EVENT, "machine {machine_index} emits actions without end");
            self.check_readiness(machine_index)?;
            let process = self.machines[machine_index].get_process();
            if let Some(action) = process.replica.poll_action() {
                self.execute_action(machine_index, action)?;
            } else if let Some(action) = process.transfers.swarm.poll_action() {
                self.execute_swarm_action(machine_index, action);
            } else {
                break;
            }
        }
        let process = self.machines[machine_index].get_process();
        let local_delay = process.replica.get_next_deadline().saturating_sub(process.read_clock(self.now));
        let delay = local_delay.div_f64(process.clock_rate) + TIMER_RESOLUTION;
        if self.now + delay + TIMER_RESOLUTION < process.next_tick_time {
            process.next_tick_time = self.now + delay;
            self.schedule_process_event(machine_index, delay, ProcessEvent::Tick);
        }
        self.schedule_transfer_tick(machine_index);
        Ok(())
    }

    fn execute_action(&mut self, machine_index: usize, action: Action) -> CheckResult {
        if let Action::FetchCopy(_) | Action::CancelFetch(_) | Action::DeleteCopy(_) | Action::CompleteCommand { .. } =
            action
        {
            self.trace_event(machine_index, format_args!("{action:?}"));
        }
        let process = self.machines[machine_index].get_process();
        match action {
            Action::Send { peer, bytes } => {
                self.check_message(machine_index, peer, &bytes)?;
                self.send_packet(machine_index, peer, Packet::Control(bytes));
            }
            Action::Disconnect(peer) => {
                if let Some(&link_index) = process.links.get(&peer) {
                    self.close_link(link_index, 100);
                    self.handle_closed_link(machine_index, link_index);
                }
            }
            Action::VerifyEntries(job) => {
                let (batch, delay) = (job.run(&mut self.rng), self.draw_delay(1, 50));
                self.schedule_process_event(machine_index, delay, ProcessEvent::Replica(Event::EntriesVerified(batch)));
            }
            Action::Persist(batch) => {
                require!(
                    process.unsynced_batch.replace(batch).is_none(),
                    "machine {machine_index} overlaps two writes"
                );
                let delay =
                    if self.rng.random_bool(0.03) { self.draw_delay(200, 3000) } else { self.draw_delay(1, 200) };
                self.schedule_process_event(machine_index, delay, ProcessEvent::WriteEnded);
            }
            Action::CompleteCommand { command_id, result } => {
                let continuation = process.commands.remove(&command_id).ok_or("a command completes twice")?;
                self.continue_operation(machine_index, continuation, result)?;
            }
            Action::FetchCopy(file_id) => self.start_fetch(machine_index, file_id, false),
            Action::CancelFetch(file_id) => self.cancel_fetch(machine_index, file_id),
            Action::DeleteCopy(file_id) => {
                self.delete_copy(machine_index, file_id);
                self.check_pins(machine_index)?;
            }
            Action::VerifyCopy(file_id) => self.start_verification(machine_index, file_id),
            Action::CheckCopyPresence(file_id) => {
                let delay = self.draw_delay(1, 10);
                self.schedule_process_event(machine_index, delay, ProcessEvent::PresenceCheckEnded(file_id));
            }
            Action::NotifyChange { .. } => {
                process.transfers.update_directory(&process.replica, self.oracle.files.keys().copied());
                self.check_replica(machine_index)?;
            }
        }
        Ok(())
    }
}
