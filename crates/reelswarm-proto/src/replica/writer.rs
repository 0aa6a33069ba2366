//! Group commit: collects changes into one transaction at a time, and holds back whatever depends on it.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{EntryId, EntryKind, VerifiedEntry};

use super::commands::Rollback;
use super::{Action, CommandId, CommandOutput, ControlMessage, Replica, ReplicaError, WriteBatch};
use crate::sync::{EntryOrigin, PushedEntry, ShortId, SyncMessage};

/// Changes that nothing waits for, such as received entries, share one sync per this interval.
const LAZY_WRITE_DELAY: Duration = Duration::from_millis(500);
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A write that has been outstanding for this long no longer delays the withdrawal of lost copies.
const WRITE_STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Receipts that wait for the disk. Further ones are dropped, and their requesters ask again.
const MAX_DEFERRED_MESSAGES: usize = 4096;

#[derive(Default)]
struct Transaction {
    /// Changes that the log in memory already has. `None` deletes the entry.
    entry_changes: BTreeMap<EntryId, Option<VerifiedEntry>>,
    /// Entries of this device, which enter the log after the commit.
    authored_entries: Vec<VerifiedEntry>,
    deferred_messages: Vec<(DeviceId, ControlMessage)>,
    command: Option<(CommandId, CommandOutput)>,
    /// Undoes `command` if the write fails.
    rollback: Option<Rollback>,
    start_time: Duration,
}

impl Transaction {
    /// Whether this transaction stores a received entry of one of `authors` whose ID begins with `short_id`.
    fn has_received_entry(&self, short_id: ShortId, authors: [Option<DeviceId>; 2]) -> bool {
        let mut min_id = [0; 32];
        min_id[..short_id.0.len()].copy_from_slice(&short_id.0);
        self.entry_changes
            .range(EntryId::from_bytes(min_id)..)
            .take_while(|(entry_id, _)| ShortId::from(**entry_id) == short_id)
            .any(|(_, entry)| entry.as_ref().is_some_and(|entry| authors.contains(&Some(entry.author()))))
    }
}

#[derive(Default)]
pub(super) struct Writer {
    next: Transaction,
    outstanding: Option<Transaction>,
    write_time: Option<Duration>,
    /// The cause of the last write's failure, and the time of the next attempt.
    failure: Option<(String, Duration)>,
    next_withdrawal_time: Duration,
}

impl Writer {
    pub fn insert_entry(&mut self, entry: VerifiedEntry) {
        self.next.entry_changes.insert(entry.id(), Some(entry));
    }

    pub fn delete_entry(&mut self, entry_id: EntryId) {
        self.next.entry_changes.insert(entry_id, None);
    }

    pub fn defer_message(&mut self, peer: DeviceId, message: ControlMessage) {
        if self.next.deferred_messages.len() < MAX_DEFERRED_MESSAGES {
            self.next.deferred_messages.push((peer, message));
        }
    }

    pub fn schedule_write(&mut self, time: Duration) {
        self.write_time = Some(self.write_time.map_or(time, |other| other.min(time)));
    }

    pub fn get_error(&self) -> Option<&str> {
        self.failure.as_ref().map(|(reason, _)| reason.as_str())
    }
}

/// Whether the user is told if no other device has an entry of `kind`. Shares have receipts instead.
fn is_propagation_reported(kind: EntryKind) -> bool {
    use EntryKind::{
        Abandon, Admit, DeviceInfo, DeviceName, GracePeriod, Holdings, Invite, Loss, Machine, Offer, Rekey, Share,
        Withhold,
    };
    !matches!(
        kind,
        Offer
            | Abandon
            | Loss
            | Share
            | Invite
            | Admit
            | Rekey
            | Holdings
            | DeviceInfo
            | Machine
            | Withhold
            | GracePeriod
            | DeviceName
    )
}

impl Replica {
    /// An author takes the return of its entry as proof of storage, so such an entry waits for its commit. Any peer
    /// may have signed with the root key.
    pub(super) fn push_entries(&mut self, peer: DeviceId, entries: Vec<PushedEntry>) {
        let (unwritten_entries, entries): (Vec<_>, Vec<_>) = entries.into_iter().partition(|entry| {
            let mut transactions = self.writer.outstanding.iter().chain([&self.writer.next]);
            transactions.any(|transaction| {
                transaction.has_received_entry(entry.short_id, [Some(peer), self.core.log.root_id()])
            })
        });
        if !unwritten_entries.is_empty() {
            self.writer.defer_message(peer, ControlMessage::Sync(SyncMessage::Push { entries: unwritten_entries }));
        }
        if !entries.is_empty() {
            self.send_message(peer, &ControlMessage::Sync(SyncMessage::Push { entries }));
        }
    }

    /// Publishes the loss of announced copies without a commit, while writes fail or stall. A daemon that outlives its
    /// disk answers pings, so nothing else would start their repair. If a crash loses these entries, the next process
    /// receives them and publishes its true holdings above them, as after a restore.
    pub(super) fn withdraw_lost_copies(&mut self) {
        let (writer, now) = (&mut self.writer, self.core.now);
        let is_stalled = writer.outstanding.as_ref().is_some_and(|write| now >= write.start_time + WRITE_STALL_TIMEOUT);
        if !(is_stalled || writer.failure.is_some()) || now < writer.next_withdrawal_time {
            return;
        }
        writer.next_withdrawal_time = now + WRITE_RETRY_DELAY;
        for entry in self.registers.author_withdrawals(&self.core, &self.durability) {
            self.writer.insert_entry(entry.clone());
            self.insert_entry(entry, EntryOrigin::Local);
            // The outstanding write may have an entry of the same version that still lists the copies.
            self.registers.schedule_full_publication(now);
        }
    }

    pub(super) fn is_write_due(&mut self) -> bool {
        let (writer, now) = (&mut self.writer, self.core.now);
        if !writer.next.entry_changes.is_empty() || self.durability.has_dirty_records() {
            writer.schedule_write(now + LAZY_WRITE_DELAY);
        }
        match &writer.failure {
            _ if writer.outstanding.is_some() => false,
            _ if !self.commands.is_empty() => true,
            Some((_, retry_time)) => now >= *retry_time,
            None => {
                (!writer.next.deferred_messages.is_empty() && !self.core.synchronizer.is_resuming())
                    || writer.write_time.is_some_and(|time| now >= time)
                    || self.durability.has_urgent_records()
                    || self.origin_record.is_outdated(self.core.synchronizer.get_index_origin())
                    || self.registers.is_due(&self.core)
                    || self.maintenance.is_due(&self.core)
            }
        }
    }

    pub(super) fn start_write(&mut self) {
        let mut authored_entries = self.maintenance.author_entries(&self.core, &self.durability, &mut self.rng);
        if authored_entries.is_empty()
            && let Some((command_id, command)) = self.commands.pop_front()
        {
            let rollback = self.prepare_rollback(&command);
            match self.execute_command(command) {
                Ok((output, entries)) => {
                    self.writer.next.rollback = rollback;
                    (self.writer.next.command, authored_entries) = (Some((command_id, output)), entries)
                }
                Err(error) => self.complete_command(command_id, Err(error)),
            }
            self.advance_durability();
        }
        // Holdings are committed together with the records that they announce.
        authored_entries.extend(self.registers.author_entries(&self.core, &self.durability));

        let mut transaction =
            Transaction { authored_entries, start_time: self.core.now, ..std::mem::take(&mut self.writer.next) };
        let mut batch =
            WriteBatch { local_records: self.durability.start_write(self.core.now), ..WriteBatch::default() };
        batch.local_records.extend(self.maintenance.erased_files.take_changed_record());
        batch.local_records.extend(self.origin_record.take_change(self.core.synchronizer.get_index_origin()));
        if transaction.command.is_some() {
            let withheld_keys = &mut self.maintenance.withheld_keys;
            batch.local_records.extend(withheld_keys.record_omissions(&transaction.authored_entries, &self.core));
            withheld_keys.record_offline_files(&transaction.authored_entries, &self.core);
        }
        batch.local_records.extend(self.maintenance.withheld_keys.take_offline_files_record());
        for entry in &transaction.authored_entries {
            transaction.entry_changes.remove(&entry.id());
        }
        let inserted_entries = transaction.entry_changes.values().flatten().chain(&transaction.authored_entries);
        batch.inserted_entries.extend(inserted_entries.cloned());
        batch
            .deleted_entries
            .extend(transaction.entry_changes.iter().filter_map(|(id, entry)| entry.is_none().then_some(id)));

        (self.writer.outstanding, self.writer.write_time) = (Some(transaction), None);
        if batch.inserted_entries.is_empty() && batch.deleted_entries.is_empty() && batch.local_records.is_empty() {
            self.complete_write();
        } else {
            self.actions.push_back(Action::Persist(batch));
        }
    }

    pub(super) fn complete_write(&mut self) {
        let transaction = self.writer.outstanding.take().expect("the driver reports only a write that it was given");
        self.writer.failure = None;
        self.durability.finish_write(true);
        for entry in transaction.authored_entries {
            let tracked_id = is_propagation_reported(entry.kind()).then(|| entry.id());
            self.insert_entry(entry, EntryOrigin::Local);
            if let Some(entry_id) = tracked_id {
                self.core.synchronizer.track_propagation(entry_id);
            }
        }
        // A copy may have changed again while its announcement was being written.
        for file_id in self.registers.take_published_files() {
            self.durability.mark_file(file_id);
        }
        for (peer, message) in transaction.deferred_messages {
            // A refusal would make the requester replace this replica, so the receipt waits for the catch-up instead.
            if self.core.synchronizer.is_resuming() {
                self.writer.defer_message(peer, message);
            } else {
                self.send_message(peer, &message);
            }
        }
        if let Some((command_id, output)) = transaction.command {
            self.complete_command(command_id, Ok(output));
        }
    }

    /// Discards the command, receipts and authored entries of the failed write. Its other changes join the next one.
    pub(super) fn fail_write(&mut self, reason: String, is_out_of_space: bool) {
        let mut transaction =
            self.writer.outstanding.take().expect("the driver reports only a write that it was given");
        let error = ReplicaError::WriteFailed { reason: reason.clone(), is_out_of_space };
        self.writer.failure = Some((reason, self.core.now + WRITE_RETRY_DELAY));
        transaction.entry_changes.append(&mut self.writer.next.entry_changes);
        self.writer.next = Transaction { entry_changes: transaction.entry_changes, ..Transaction::default() };
        self.durability.finish_write(false);
        self.origin_record.handle_write_failure();
        if let Some(rollback) = transaction.rollback {
            self.apply_rollback(rollback);
        }
        for entry in &transaction.authored_entries {
            // A commit whose sync failed may still reach the disk.
            self.writer.next.entry_changes.insert(entry.id(), self.core.log.get_entry(entry.id()).cloned());
            if let Some(file_id) = entry.file_id().filter(|_| entry.kind() == EntryKind::Share) {
                self.durability.fail_share(file_id, error.to_string(), &self.core.log);
            }
        }
        self.registers.schedule_full_publication(self.core.now);
        self.maintenance.handle_write_failure(&transaction.authored_entries, &self.core);
        if let Some((command_id, _)) = transaction.command {
            self.complete_command(command_id, Err(error));
        }
    }
}
