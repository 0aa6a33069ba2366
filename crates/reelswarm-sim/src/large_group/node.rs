//! The two kinds of simulated device, and the shared verification of entries.

use std::collections::{BTreeSet, HashMap};
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::StdRng;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{EntryId, InsertOutcome, Log, VerifiedEntry, verify_entry};
use reelswarm_proto::replica::{Action, CommandOutput, ControlMessage, Event, Replica};
use reelswarm_proto::sync::{BatchId, EntryOrigin, EntryReader, SyncAction, Synchronizer};

/// The result of checking each encoding. Gossip nodes share it, so that one of them does the arithmetic for all.
pub type VerificationCache = HashMap<Vec<u8>, Option<VerifiedEntry>>;

pub enum Output {
    Send(DeviceId, Vec<u8>),
    Disconnect(DeviceId),
    FetchCopy(FileId),
}

/// The entries that every device started with, which nothing in the scenario supersedes, and the later ones.
pub struct LayeredLog {
    pub base: Rc<Log>,
    /// Starts with the admissions of the devices that author entries.
    pub recent: Log,
}

impl EntryReader for LayeredLog {
    fn read_entry(&self, entry_id: EntryId) -> Option<Vec<u8>> {
        self.recent.read_entry(entry_id).or_else(|| self.base.read_entry(entry_id))
    }
}

/// Runs a synchronizer and a fold. It answers no durability request.
pub struct GossipNode {
    pub synchronizer: Synchronizer,
    pub log: LayeredLog,
}

/// Runs the whole control plane, on a disk whose writes complete at once.
pub struct ReplicaNode {
    pub replica: Replica,
    pub rng: StdRng,
    pub written_entries: BTreeSet<EntryId>,
    pub copies: BTreeSet<FileId>,
    pub last_output: Option<CommandOutput>,
}

pub enum Node {
    Gossip(Box<GossipNode>),
    Replica(Box<ReplicaNode>),
}

impl Node {
    pub fn synchronizer(&self) -> &Synchronizer {
        match self {
            Self::Gossip(node) => &node.synchronizer,
            Self::Replica(node) => node.replica.synchronizer(),
        }
    }

    /// Returns a log that has every entry that the scenario added and this node retains.
    pub fn get_recent_log(&self) -> &Log {
        match self {
            Self::Gossip(node) => &node.log.recent,
            Self::Replica(node) => node.replica.log(),
        }
    }

    /// Handles a message with its sender, or with `None` only the timers.
    pub fn handle_input(
        &mut self,
        message: Option<(DeviceId, Vec<u8>)>,
        cache: &mut VerificationCache,
        now: Duration,
    ) -> Vec<Output> {
        match self {
            Self::Gossip(node) => {
                if let Some((peer, bytes)) = message
                    && let Some(ControlMessage::Sync(message)) = ControlMessage::from_bytes(&bytes)
                {
                    node.synchronizer.handle_message(peer, message, &node.log, now);
                }
                node.execute_actions(cache, now)
            }
            Self::Replica(node) => {
                match message {
                    Some((peer, bytes)) => node.replica.handle_event(Event::Message { peer, bytes }, now),
                    None => node.replica.handle_tick(now),
                }
                node.execute_actions(now)
            }
        }
    }
}

impl GossipNode {
    fn execute_actions(&mut self, cache: &mut VerificationCache, now: Duration) -> Vec<Output> {
        let (mut outputs, mut has_input) = (Vec::new(), true);
        while std::mem::take(&mut has_input) {
            for action in self.synchronizer.poll_actions(&self.log, now) {
                match action {
                    SyncAction::Send { peer, message } => {
                        outputs.push(Output::Send(peer, ControlMessage::Sync(message).to_bytes()));
                    }
                    SyncAction::Disconnect { peer } => outputs.push(Output::Disconnect(peer)),
                    SyncAction::Verify { batch_id, entries } => {
                        self.insert_batch(batch_id, entries, cache, now);
                        has_input = true;
                    }
                }
            }
        }
        outputs
    }

    fn insert_batch(
        &mut self,
        batch_id: BatchId,
        encodings: Vec<Vec<u8>>,
        cache: &mut VerificationCache,
        now: Duration,
    ) {
        let Self { synchronizer, log: LayeredLog { recent: log, .. } } = self;
        let (peer, encoding_count, mut valid_ids) =
            (synchronizer.get_batch_peer(batch_id), encodings.len(), Vec::new());
        for encoding in encodings {
            let result = cache.entry(encoding).or_insert_with_key(|bytes| verify_entry(bytes, log.group_id()).ok());
            let Some(entry) = result.clone() else { continue };
            valid_ids.push(entry.id());
            let outcome = log.insert_filtered(entry, peer, |_, charge| synchronizer.accept_charge(charge, now));
            if let InsertOutcome::Applied(change) = outcome {
                change.dropped.iter().for_each(|entry| synchronizer.remove_entry(entry.id()));
                change
                    .added
                    .iter()
                    .for_each(|entry| synchronizer.insert_entry(entry.into(), EntryOrigin::Batch(batch_id)));
            }
        }
        synchronizer.finish_batch(batch_id, &valid_ids, encoding_count - valid_ids.len(), now);
    }
}

impl ReplicaNode {
    fn execute_actions(&mut self, now: Duration) -> Vec<Output> {
        let mut outputs = Vec::new();
        while let Some(action) = self.replica.poll_action() {
            let mut report_event = |event| self.replica.handle_event(event, now);
            match action {
                Action::Send { peer, bytes } => outputs.push(Output::Send(peer, bytes)),
                Action::Disconnect(peer) => outputs.push(Output::Disconnect(peer)),
                Action::FetchCopy(file_id) => outputs.push(Output::FetchCopy(file_id)),
                Action::VerifyEntries(job) => report_event(Event::EntriesVerified(job.run(&mut self.rng))),
                Action::Persist(batch) => {
                    self.written_entries.extend(batch.inserted_entries.iter().map(VerifiedEntry::id));
                    batch.deleted_entries.iter().for_each(|entry_id| _ = self.written_entries.remove(entry_id));
                    report_event(Event::WriteCompleted);
                }
                Action::CompleteCommand { result, .. } => {
                    self.last_output = Some(result.expect("the scenario runs only permitted commands"));
                }
                Action::DeleteCopy(file_id) => _ = self.copies.remove(&file_id),
                Action::VerifyCopy(file_id) | Action::CheckCopyPresence(file_id) if !self.copies.contains(&file_id) => {
                    report_event(Event::CopyDamaged(file_id));
                }
                Action::VerifyCopy(file_id) => report_event(Event::CopyVerified(file_id)),
                Action::CheckCopyPresence(file_id) => report_event(Event::CopyPresent(file_id)),
                Action::CancelFetch(_) | Action::ForgetOutput(_) | Action::NotifyChange { .. } => {}
            }
        }
        outputs
    }
}
