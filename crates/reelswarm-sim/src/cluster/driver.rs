//! Does for a replica what the daemon does: starts it, delivers its events and executes its actions.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use reelswarm_crypto::FileId;
use reelswarm_proto::replica::{Action, Command, CommandId, Event, OutputState, Replica};

use super::machine::Process;
use super::network::Packet;
use super::world::{ProcessEvent, World};
use super::{CheckResult, Scenario, require};

/// One input that causes more actions than this has started an endless loop.
const MAX_ACTIONS_PER_EVENT: usize = 100_000;
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

impl<S: Scenario> World<S> {
    pub fn start_process(&mut self, machine_index: usize) -> CheckResult {
        let (process_id, rng) = (self.allocate_id(), &mut self.rng);
        let machine = &mut self.machines[machine_index];
        let clock_offset = Duration::from_secs(rng.random_range(0..100_000_000));
        let clock_rate = rng.random_range(S::CLOCK_RATES);
        let now = clock_offset + self.now.mul_f64(clock_rate);
        let (identity, stored) = (machine.device.identity.clone(), machine.load_stored_state(self.group_id));
        let mut replica = Replica::new(identity, machine.settings.clone(), stored, StdRng::from_rng(rng), now)
            .map_err(|error| format!("machine {machine_index} cannot start: {error}"))?;
        replica.set_wall_time(self.now, now);
        machine.process = Some(Process {
            process_id,
            replica,
            transfers: S::create_transfers(machine.device.device_id, StdRng::from_rng(rng)),
            clock_offset,
            clock_rate,
            uncounted_time: Duration::ZERO,
            next_tick_time: Duration::MAX,
            links: BTreeMap::new(),
            unsynced_batch: None,
            commands: BTreeMap::new(),
            deferred_events: None,
            has_been_ready: false,
            is_only_device: false,
            initial_holdings: BTreeMap::new(),
        });
        let command = Command::SetDeviceInfo(machine.info.clone());
        S::record_start(self, machine_index);
        self.trace_event(machine_index, format_args!("starts"));
        self.submit_simple_command(machine_index, command);
        let notification = Action::NotifyChange { log_changes: Vec::new() };
        self.execute_action(machine_index, notification)?;
        self.drain_actions(machine_index)
    }

    /// A power loss: the outstanding transaction and each unsynced piece may or may not have reached the disk.
    pub fn crash_process(&mut self, machine_index: usize) {
        let Some(process) = self.machines[machine_index].process.take() else { return };
        if let Some(batch) = process.unsynced_batch {
            if self.rng.random_bool(0.3) {
                S::store_batch(self, machine_index, batch);
            } else {
                self.count_event("fault.DroppedWrite");
            }
        }
        for (_, copy) in self.machines[machine_index].disk.copies.iter_mut().filter(|(_, copy)| !copy.is_committed) {
            copy.pieces.retain(|_| self.rng.random());
        }
        for link_id in process.links.into_values() {
            self.close_link(link_id, 8000);
        }
    }

    /// Delivers the events that a paused process has missed.
    pub fn resume_process(&mut self, machine_index: usize) -> CheckResult {
        let unix_time = self.now;
        let (process, now) = self.enter_process(machine_index);
        process.replica.set_wall_time(unix_time, now);
        let process_id = process.process_id;
        for event in process.deferred_events.take().expect("only a paused process is resumed") {
            self.deliver_event(machine_index, process_id, event)?;
        }
        Ok(())
    }

    /// Returns the process of `machine_index` and the reading of its clock.
    pub fn enter_process(&mut self, machine_index: usize) -> (&mut Process<S>, Duration) {
        let process = self.machines[machine_index].get_process();
        let now = process.read_clock(self.now);
        (process, now)
    }

    /// The user deletes an output, or a transfer has ended whose lease deferred that news.
    pub fn schedule_output_check(&mut self, machine_index: usize, file_id: FileId) {
        if self.machines[machine_index].process.is_some() {
            let delay = self.draw_delay(1, 2000);
            self.schedule_process_event(machine_index, delay, ProcessEvent::OutputCheck(file_id));
        }
    }

    pub fn submit_simple_command(&mut self, machine_index: usize, command: Command) {
        self.submit_command(machine_index, command, S::Continuation::default());
    }

    pub fn submit_command(&mut self, machine_index: usize, command: Command, continuation: S::Continuation) {
        let command_id = CommandId(self.allocate_id());
        self.machines[machine_index].get_process().commands.insert(command_id, continuation);
        S::record_command(self, machine_index);
        let (process, now) = self.enter_process(machine_index);
        process.replica.handle_command(command_id, command, now);
    }

    pub fn report_event(&mut self, machine_index: usize, event: Event) {
        let (process, now) = self.enter_process(machine_index);
        if let Event::Disconnected(peer) = event {
            S::handle_disconnect(&mut process.transfers, peer, now);
        }
        process.replica.handle_event(event, now);
    }

    pub fn deliver_event(&mut self, machine_index: usize, process_id: u64, event: ProcessEvent<S>) -> CheckResult {
        let process = self.machines[machine_index].process.as_mut();
        let Some(process) = process.filter(|process| process.process_id == process_id) else {
            if let ProcessEvent::Packet { link_id, .. } = event {
                self.close_link(link_id, 100);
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
            ProcessEvent::Transfer(event) => S::handle_transfer_event(self, machine_index, event),
            ProcessEvent::WriteEnded => self.end_write(machine_index),
            ProcessEvent::PresenceCheckEnded(file_id) => {
                let is_present = self.machines[machine_index].disk.has_committed_copy(file_id);
                let event = if is_present { Event::CopyPresent(file_id) } else { Event::CopyDamaged(file_id) };
                self.report_event(machine_index, event);
            }
            ProcessEvent::OutputCheck(file_id) if self.machines[machine_index].disk.outputs.contains_key(&file_id) => {}
            ProcessEvent::OutputCheck(file_id) => {
                self.report_event(machine_index, Event::OutputChecked(file_id, OutputState::Missing));
            }
            ProcessEvent::Replica(event) => self.report_event(machine_index, event),
            ProcessEvent::Packet { link_id, packet } => self.receive_packet(machine_index, link_id, packet),
            ProcessEvent::LinkClosed { link_id } => self.handle_closed_link(machine_index, link_id),
        }
        self.drain_actions(machine_index)
    }

    fn end_write(&mut self, machine_index: usize) {
        let machine = &mut self.machines[machine_index];
        let batch = machine.get_process().unsynced_batch.take().expect("a write is outstanding");
        let is_successful = !machine.is_disk_full;
        // A transaction whose sync fails can still reach the disk.
        if is_successful || self.rng.random_bool(0.1) {
            S::store_batch(self, machine_index, batch);
        }
        let failure = Event::WriteFailed { reason: "the disk is full".into(), is_out_of_space: true };
        self.report_event(machine_index, if is_successful { Event::WriteCompleted } else { failure });
    }

    /// Executes every pending action of the replica and the transfers, and then sets their timers.
    pub fn drain_actions(&mut self, machine_index: usize) -> CheckResult {
        for action_count in 0.. {
            require!(action_count < MAX_ACTIONS_PER_EVENT, "machine {machine_index} emits actions without end");
            S::check_process(self, machine_index)?;
            let process = self.machines[machine_index].get_process();
            if let Some(action) = process.replica.poll_action() {
                self.execute_action(machine_index, action)?;
            } else if !S::execute_transfer_action(self, machine_index) {
                break;
            }
        }
        let max_delay = S::get_max_tick_interval(self, machine_index);
        let process = self.machines[machine_index].get_process();
        let local_delay = process.replica.get_next_deadline().saturating_sub(process.read_clock(self.now));
        let delay = local_delay.min(max_delay).div_f64(process.clock_rate) + TIMER_RESOLUTION;
        if self.now + delay + TIMER_RESOLUTION < process.next_tick_time {
            process.next_tick_time = self.now + delay;
            self.schedule_process_event(machine_index, delay, ProcessEvent::Tick);
        }
        S::schedule_transfer_tick(self, machine_index);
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
                S::check_message(self, machine_index, peer, &bytes)?;
                self.send_packet(machine_index, peer, Packet::Control(bytes));
            }
            Action::Disconnect(peer) => {
                if let Some(&link_id) = process.links.get(&peer) {
                    self.close_link(link_id, 100);
                    self.handle_closed_link(machine_index, link_id);
                }
            }
            Action::VerifyEntries(job) => {
                let batch = job.run_with(|encodings, group_id| self.entry_cache.verify_entries(encodings, group_id));
                let delay = self.draw_delay(1, 50);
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
                S::complete_command(self, machine_index, continuation, result)?;
            }
            Action::FetchCopy(file_id) => S::fetch_copy(self, machine_index, file_id),
            Action::CancelFetch(file_id) => S::cancel_fetch(self, machine_index, file_id),
            Action::DeleteCopy(file_id) => S::delete_copy(self, machine_index, file_id)?,
            Action::ForgetOutput(file_id) => S::forget_output(self, machine_index, file_id),
            Action::VerifyCopy(file_id) => S::verify_copy(self, machine_index, file_id),
            Action::CheckCopyPresence(file_id) => {
                let delay = self.draw_delay(1, 10);
                self.schedule_process_event(machine_index, delay, ProcessEvent::PresenceCheckEnded(file_id));
            }
            Action::NotifyChange { log_changes } => S::handle_change(self, machine_index, &log_changes)?,
        }
        Ok(())
    }
}
