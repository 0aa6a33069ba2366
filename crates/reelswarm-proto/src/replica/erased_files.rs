//! Tracks whether this device still expects others to republish the shares that a removed device has erased (I13).
//!
//! Until then, any name or stack of versions may lack a file. The wait has to end, because nobody else may ever have had
//! the share. Running devices get a timeout. A stopped one is awaited if it pins a file that the log lacks: the erased
//! share's ID is unknown, so any such pin may be its, unless the driver finds the ID of the pinned file.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId, ShareNumber};
use reelswarm_log::{FileRef, Log};
use serde::{Deserialize, Serialize};

use super::{Core, ReplicaError};
use crate::durability::encode_value;

/// Holders republish after 3 s, and the last of 2,000 other devices takes its turn after 58 s.
const REPUBLICATION_TIMEOUT: Duration = Duration::from_secs(60);
/// For a share that was erased before the start, and so has had some time already.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);
/// A holder that returns may withdraw its pin before it republishes the share.
const WITHDRAWAL_TIMEOUT: Duration = Duration::from_secs(10);
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
const RECORD_KEY: &[u8] = b"awaited-pins";

/// It is stored, because a large group always has later unresolved pins, which would prolong the wait at each start.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct AwaitedPins {
    /// The erased numbers for which `file_refs` is complete.
    numbers: BTreeSet<ShareNumber>,
    file_refs: BTreeSet<FileRef>,
}

pub(super) struct ErasedFiles {
    deadlines: HashMap<ShareNumber, Duration>,
    awaited_pins: AwaitedPins,
    has_changed_record: bool,
    withdrawal_deadline: Duration,
    next_update_time: Duration,
}

impl ErasedFiles {
    pub fn load(local_records: &[(Vec<u8>, Vec<u8>)], log: &Log, now: Duration) -> Result<Self, ReplicaError> {
        let record = local_records.iter().find(|(key, _)| key == RECORD_KEY);
        let awaited_pins = record.map(|(_, value)| postcard::from_bytes(value)).transpose();
        Ok(Self {
            deadlines: log.list_erased_numbers().into_iter().map(|number| (number, now + STARTUP_TIMEOUT)).collect(),
            awaited_pins: awaited_pins.map_err(ReplicaError::InvalidRecord)?.unwrap_or_default(),
            has_changed_record: false,
            withdrawal_deadline: Duration::ZERO,
            next_update_time: now,
        })
    }

    pub fn update_deadlines(&mut self, log: &Log, now: Duration) {
        let get_deadline = |number| self.deadlines.get(&number).copied().unwrap_or(now + REPUBLICATION_TIMEOUT);
        self.deadlines = log.list_erased_numbers().into_iter().map(|number| (number, get_deadline(number))).collect();
    }

    pub fn update_awaited_pins(&mut self, core: &Core) {
        let (log, now) = (&core.log, core.now);
        if now < self.next_update_time {
            return;
        }
        self.next_update_time = now + UPDATE_INTERVAL;
        self.deadlines.retain(|&number, _| log.is_number_erased(number));
        let mut pins = if self.deadlines.is_empty() { AwaitedPins::default() } else { self.awaited_pins.clone() };
        let new_deadlines = self.deadlines.iter().filter(|(number, _)| !pins.numbers.contains(number));
        if let Some(&deadline) = new_deadlines.map(|(_, deadline)| deadline).max() {
            pins.file_refs.extend(log.iter_unresolved_pins());
            if now >= deadline && core.synchronizer.has_reached_group() {
                pins.numbers = self.deadlines.keys().copied().collect();
            }
        }
        let previous_count = pins.file_refs.len();
        pins.file_refs.retain(|&file_ref| !log.list_unresolved_pinners(file_ref).is_empty());
        if pins.file_refs.len() < previous_count {
            self.withdrawal_deadline = now + WITHDRAWAL_TIMEOUT;
        }
        self.has_changed_record |= pins != self.awaited_pins;
        self.awaited_pins = pins;
    }

    /// If its write fails, the next process only waits for longer.
    pub fn take_changed_record(&mut self) -> Option<(Vec<u8>, Option<Vec<u8>>)> {
        std::mem::take(&mut self.has_changed_record)
            .then(|| (RECORD_KEY.to_vec(), Some(encode_value(&self.awaited_pins))))
    }

    pub fn get_remaining_time(&self, file_id: FileId, core: &Core) -> Option<Duration> {
        let (log, now) = (&core.log, core.now);
        let pending =
            self.deadlines.iter().filter(|&(&number, &deadline)| now < deadline && log.is_number_erased(number));
        let has_withdrawal =
            || self.awaited_pins.file_refs.iter().any(|&pin| log.list_unresolved_pinners(pin).is_empty());
        let withdrawal_deadline = self.has_erased_successor(file_id, log).then(|| match has_withdrawal() {
            true => now + WITHDRAWAL_TIMEOUT,
            false => self.withdrawal_deadline,
        });
        let deadline = pending.map(|(_, &deadline)| deadline).chain(withdrawal_deadline).max()?;
        (now < deadline).then(|| deadline - now)
    }

    pub fn list_awaited_pins(&self, file_id: FileId, log: &Log) -> BTreeMap<FileRef, Vec<DeviceId>> {
        if !self.has_erased_successor(file_id, log) {
            return BTreeMap::new();
        }
        let pins = self.awaited_pins.file_refs.iter().map(|&pin| (pin, log.list_unresolved_pinners(pin)));
        pins.filter(|(_, holder_ids)| !holder_ids.is_empty()).collect()
    }

    /// Whether an erased share may be a later version of `file_id`.
    fn has_erased_successor(&self, file_id: FileId, log: &Log) -> bool {
        let selected = file_id.share_number();
        self.deadlines.keys().any(|&number| {
            log.get_member_id(number.device) == log.get_member_id(selected.device)
                && ((number.device, number.run_id) != (selected.device, selected.run_id)
                    || number.counter > selected.counter)
                && log.is_number_erased(number)
        })
    }
}
