//! Keeps the recent history of each file and machine, so that a violation can be diagnosed without a second run.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::{self, Write};
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::durability::{DurabilityMessage, HolderStatus, Operation};

use super::world::World;
use super::{DAY, GIGABYTE, HOUR, ViolationKind};

/// Of the events of one file, and of its messages.
const MAX_FILE_LINE_COUNT: usize = 50;
const MAX_MACHINE_LINE_COUNT: usize = 8;
/// A message that equals the last one of its kind between two machines is recorded once in this time.
const REPETITION_INTERVAL: Duration = HOUR;
/// About one file in one hour. Polls of a transfer are 3,600.
const MAX_HOURLY_MESSAGE_COUNT: usize = 30_000;

/// A time, a machine index and a description.
type Line = (Duration, usize, String);

#[derive(PartialEq, Eq)]
enum MessageSummary {
    Request(Operation),
    Reply(Discriminant<HolderStatus>),
}

#[derive(Default)]
pub(super) struct FileTrace {
    events: VecDeque<Line>,
    messages: VecDeque<Line>,
    /// The present hour, and its number of messages.
    hourly_count: (u64, usize),
    /// By the indexes of the sender and the receiver, and whether the message is a reply.
    last_messages: BTreeMap<(usize, usize, bool), (MessageSummary, Duration)>,
}

pub(super) type MachineTrace = VecDeque<Line>;

fn append_line(lines: &mut VecDeque<Line>, max_line_count: usize, line: Line) {
    if lines.len() == max_line_count {
        lines.pop_front();
    }
    lines.push_back(line);
}

fn classify_message(message: &DurabilityMessage) -> &'static str {
    match message {
        DurabilityMessage::Request { .. } => "Request",
        DurabilityMessage::Reply { status: HolderStatus::Fetching { .. }, .. } => "Fetching",
        DurabilityMessage::Reply { status: HolderStatus::Verifying, .. } => "Verifying",
        DurabilityMessage::Reply { status: HolderStatus::Refused(_), .. } => "Refused",
        DurabilityMessage::Reply { .. } => "OtherReply",
        DurabilityMessage::Ping => "Ping",
        _ => "Other",
    }
}

impl World {
    pub fn print_line(&self, text: fmt::Arguments) {
        let (seed, day, seconds) = (self.scenario.seed, self.now.div_duration_f64(DAY), self.now.as_secs());
        eprintln!("seed {seed}, day {day:.2} ({seconds} s): {text}");
    }

    pub fn trace_machine(&mut self, machine_index: usize, description: String) {
        self.trace_event(machine_index, format_args!("{description}"));
        let lines = &mut self.scenario.profiles[machine_index].trace;
        append_line(lines, MAX_MACHINE_LINE_COUNT, (self.now, machine_index, description));
    }

    pub fn trace_file(&mut self, machine_index: usize, file_id: FileId, description: String) {
        self.trace_event(machine_index, format_args!("{file_id:?}: {description}"));
        let line = (self.now, machine_index, description);
        append_line(&mut self.oracle.get_file(file_id).trace.events, MAX_FILE_LINE_COUNT, line);
    }

    pub fn trace_message(&mut self, machine_index: usize, peer_index: usize, message: &DurabilityMessage) {
        self.trace_event(machine_index, format_args!("sends to machine {peer_index} {message:?}"));
        *self.oracle.message_counts.entry(classify_message(message)).or_default() += 1;
        let (file_id, summary, content): (_, _, &dyn fmt::Debug) = match message {
            DurabilityMessage::Request { file_id, operation, .. } => {
                (file_id, MessageSummary::Request(*operation), operation)
            }
            DurabilityMessage::Reply { file_id, status, .. } => {
                (file_id, MessageSummary::Reply(discriminant(status)), status)
            }
            _ => return,
        };
        let (now, trace) = (self.now, &mut self.oracle.get_file(*file_id).trace);
        let is_reply = matches!(summary, MessageSummary::Reply(_));
        let hour = now.as_secs() / HOUR.as_secs();
        let message_count = if trace.hourly_count.0 == hour { trace.hourly_count.1 + 1 } else { 1 };
        trace.hourly_count = (hour, message_count);
        if message_count.abs_diff(MAX_HOURLY_MESSAGE_COUNT) < MAX_FILE_LINE_COUNT {
            trace.last_messages.clear();
        }
        let key = (machine_index, peer_index, is_reply);
        if trace
            .last_messages
            .get(&key)
            .is_none_or(|(last, time)| *last != summary || now > *time + REPETITION_INTERVAL)
        {
            trace.last_messages.insert(key, (summary, now));
            let description = format!("{} {peer_index}: {content:?}", if is_reply { "answers" } else { "asks" });
            append_line(&mut trace.messages, MAX_FILE_LINE_COUNT, (now, machine_index, description));
        }
        if message_count == MAX_HOURLY_MESSAGE_COUNT {
            let description = format!("has {message_count} messages in one hour");
            self.report_file_violation(ViolationKind::MessageLoop, *file_id, description);
        }
    }

    /// Describes each machine and its view of `file_id`, and then the history of the file and of its holders.
    pub fn describe_file(&self, file_id: FileId) -> String {
        let (file, mut text) = (&self.oracle.files[&file_id], String::new());
        let mut lines = Vec::from_iter(file.trace.events.iter().chain(&file.trace.messages));
        for (index, profile) in self.scenario.profiles.iter().enumerate() {
            if file.trace.events.iter().any(|line| line.1 == index) {
                lines.extend(&profile.trace);
            }
        }
        lines.sort_by_key(|line| line.0);
        _ = write!(text, "\n  {} bytes, shared by machine {}", file.description.size_bytes, file.sharer_index);
        for index in self.list_machines(|_| true) {
            let replica = self.machines[index].get_replica();
            let pinners =
                Vec::from_iter(replica.log().list_pinners(file_id).into_iter().map(|id| self.find_machine(id)));
            _ = write!(text, "\n  {}", self.describe_machine(index));
            if let Some(copy) = replica.get_local_copy(file_id) {
                _ = write!(
                    text,
                    "\n    is_pinned={} is_complete={} is_seeded={} is_corrupt={} is_reported={}, {:?} with pins {pinners:?}, {:?}",
                    copy.is_pinned,
                    copy.is_complete,
                    copy.is_seeded,
                    self.is_corrupt(index, file_id),
                    !replica.list_files_at_risk(&[file_id]).is_empty(),
                    replica.log().get_file_state(file_id),
                    replica.get_share_status(file_id),
                );
            }
        }
        text + &format_lines(lines)
    }

    /// Describes each machine, and then the last events of `machine_index` and the last messages about its pins.
    pub fn describe_machine_history(&self, machine_index: usize) -> String {
        let file_ids = self.machines[machine_index].disk.copies.keys().filter(|&&id| self.has_pin(machine_index, id));
        let last_lines = file_ids.flat_map(|id| self.oracle.files[id].trace.messages.iter().rev().take(3));
        let mut lines = Vec::from_iter(last_lines.chain(&self.scenario.profiles[machine_index].trace));
        lines.sort_by_key(|line| line.0);
        let machines =
            self.list_machines(|_| true).into_iter().map(|index| format!("\n  {}", self.describe_machine(index)));
        String::from_iter(machines) + &format_lines(lines.split_off(lines.len().saturating_sub(MAX_FILE_LINE_COUNT)))
    }

    fn describe_machine(&self, machine_index: usize) -> String {
        let (machine, profile) = (&self.machines[machine_index], &self.scenario.profiles[machine_index]);
        let usage = self.measure_usage(machine_index);
        let flags = [
            (!self.is_online(machine_index), ", offline"),
            (self.is_blocked(machine_index, crate::cluster::FOUNDER_INDEX), ", cut off from the founder"),
            (!self.is_member(machine_index), ", removed"),
            (profile.is_draining, ", draining"),
        ];
        format!(
            "machine {machine_index}: {:?} of {:?} in site {}, {} GB, room for {} GB, {}{}",
            profile.kind,
            machine.device.member_id,
            profile.site_index,
            machine.volume_bytes / GIGABYTE,
            usage.room_bytes / GIGABYTE,
            usage.describe_space(),
            String::from_iter(flags.into_iter().filter_map(|(is_set, name)| is_set.then_some(name))),
        )
    }
}

fn format_lines<'a>(lines: impl IntoIterator<Item = &'a Line>) -> String {
    let format_line =
        |(time, index, description): &Line| format!("\n  {} s, machine {index} {description}", time.as_secs());
    lines.into_iter().map(format_line).collect()
}
