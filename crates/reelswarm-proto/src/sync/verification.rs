//! Tracks the batches whose signatures the driver is checking, and the valid entries that the log did not store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{EntryId, MIN_ENTRY_COST_BYTES};

use super::message::PushedEntry;
use super::superseded::SupersededIds;
use super::{BatchId, Outbox, SyncAction};

/// Gossip from a peer is dropped while this many of its bytes await verification.
const MAX_PENDING_BYTES_PER_PEER: usize = 2 << 20;
/// All gossip is dropped while this many bytes await verification. Reconciliation is limited by its request window.
const MAX_PENDING_BYTES: usize = 16 << 20;
/// How long an entry that was valid but not stored is not requested again.
const DECLINE_DURATION: Duration = Duration::from_secs(3);
/// Declined entries that are remembered. Others may be requested again at once.
const MAX_DECLINED_COUNT: usize = 16_384;

pub(super) struct Batch {
    pub peer: DeviceId,
    pub is_from_session: bool,
    encoding_hashes: Vec<[u8; 32]>,
    cost_bytes: usize,
}

#[derive(Default)]
pub(super) struct VerificationQueue {
    batches: BTreeMap<BatchId, Batch>,
    last_batch_id: BatchId,
    /// Hashes of whole encodings. Entry IDs exclude the signature, so a forged copy would suppress the valid one.
    pending_hashes: BTreeSet<[u8; 32]>,
    pending_bytes: BTreeMap<DeviceId, usize>,
    decline_deadlines: BTreeMap<EntryId, Duration>,
    pub superseded_ids: SupersededIds,
}

impl VerificationQueue {
    pub fn has_capacity(&self, peer: DeviceId) -> bool {
        self.pending_bytes.get(&peer).is_none_or(|&size_bytes| size_bytes < MAX_PENDING_BYTES_PER_PEER)
            && self.pending_bytes.values().sum::<usize>() < MAX_PENDING_BYTES
    }

    /// Emits one batch with those `received_entries` that are not being verified already.
    pub fn submit_batch(
        &mut self,
        peer: DeviceId,
        is_from_session: bool,
        received_entries: Vec<PushedEntry>,
        outbox: &mut Outbox,
    ) {
        let mut batch = Batch { peer, is_from_session, encoding_hashes: Vec::new(), cost_bytes: 0 };
        let mut entries = Vec::new();
        for PushedEntry { encoding, .. } in received_entries {
            let hash = blake3::hash(&encoding).into();
            if self.pending_hashes.insert(hash) {
                batch.encoding_hashes.push(hash);
                batch.cost_bytes += encoding.len().max(MIN_ENTRY_COST_BYTES);
                entries.push(encoding.into_vec());
            }
        }
        if !entries.is_empty() {
            self.last_batch_id.0 += 1;
            *self.pending_bytes.entry(peer).or_default() += batch.cost_bytes;
            self.batches.insert(self.last_batch_id, batch);
            outbox.0.push(SyncAction::Verify { batch_id: self.last_batch_id, entries });
        }
    }

    pub fn get_batch(&self, batch_id: BatchId) -> Option<&Batch> {
        self.batches.get(&batch_id)
    }

    pub fn remove_batch(&mut self, batch_id: BatchId) -> Option<Batch> {
        let batch = self.batches.remove(&batch_id)?;
        for hash in &batch.encoding_hashes {
            self.pending_hashes.remove(hash);
        }
        self.pending_bytes.entry(batch.peer).and_modify(|size_bytes| *size_bytes -= batch.cost_bytes);
        self.pending_bytes.retain(|_, size_bytes| *size_bytes > 0);
        Some(batch)
    }

    pub fn get_last_batch_id(&self) -> BatchId {
        self.last_batch_id
    }

    /// Returns whether `batch_id` and all earlier batches are finished.
    pub fn is_finished_through(&self, batch_id: BatchId) -> bool {
        self.batches.range(..=batch_id).next().is_none()
    }

    pub fn count_session_batches(&self, peer: DeviceId) -> usize {
        self.batches.values().filter(|batch| batch.is_from_session && batch.peer == peer).count()
    }

    /// Records a valid entry that is superseded or from an unknown author.
    pub fn decline_entry(&mut self, entry_id: EntryId, now: Duration) {
        if self.decline_deadlines.len() < MAX_DECLINED_COUNT {
            self.decline_deadlines.insert(entry_id, now + DECLINE_DURATION);
        }
    }

    pub fn is_declined(&self, entry_id: EntryId) -> bool {
        self.decline_deadlines.contains_key(&entry_id) || self.superseded_ids.contains(entry_id)
    }

    pub fn clear_declined_entries(&mut self) {
        self.decline_deadlines.clear();
    }

    pub fn remove_expired_records(&mut self, now: Duration) {
        self.decline_deadlines.retain(|_, deadline| now < *deadline);
    }
}
