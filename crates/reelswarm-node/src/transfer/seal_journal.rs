//! Records which plaintext each nonce of a share has sealed, so that its sealing can resume (invariant I8).
//!
//! The records are in the entry database, whose restore from a backup is detected. `docs/formats/data-directory.md`
//! has their format.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use reelswarm_crypto::{FileId, PieceLayout, SubtreeHash};
use reelswarm_log::{FileState, Log};
use reelswarm_store::{DatabaseBatch, LocalRecord, SourceReference};
use serde::{Deserialize, Serialize};

use crate::data_directory::{Record, RestoreGeneration};
use crate::error::NodeError;

const KEY_PREFIX: &[u8] = b"seal/";

/// Stores a batch atomically and durably. Blocks.
pub type CommitFunction = Box<dyn Fn(DatabaseBatch) -> Result<(), NodeError> + Send + Sync>;

/// What a later process needs besides the `Offer`, which has the key, the description and the audience.
#[derive(Clone, Serialize, Deserialize)]
pub struct SealIntent {
    pub size_bytes: u64,
    pub source: SourceReference,
    pub is_source_synced: bool,
    /// The path of [`ShareOptions::origin`](super::ShareOptions::origin).
    pub origin: Option<Vec<u8>>,
    pub generation: RestoreGeneration,
}

impl Record for SealIntent {
    const TYPE_NAME: &'static str = "seal-intent";
}

#[derive(Serialize, Deserialize)]
struct HashBatch(Vec<(u32, SubtreeHash)>);

impl Record for HashBatch {
    const TYPE_NAME: &'static str = "seal-hashes";
}

/// Record 0 is the intent, and each further one is a [`HashBatch`].
fn encode_key(file_id: FileId, record_number: u32) -> Vec<u8> {
    [KEY_PREFIX, file_id.as_bytes(), &record_number.to_be_bytes()].concat()
}

/// The journal of a share whose sealing ended with an earlier process.
pub struct InterruptedSeal {
    pub file_id: FileId,
    pub layout: PieceLayout,
    pub intent: SealIntent,
    hashes: Vec<Option<SubtreeHash>>,
    record_count: u32,
}

impl InterruptedSeal {
    /// `records` are in ascending order of key. Returns `None` if one is missing or damaged.
    pub fn decode(file_id: FileId, records: &[&LocalRecord]) -> Option<Self> {
        let is_contiguous = (0..).zip(records).all(|(number, (key, _))| *key == encode_key(file_id, number));
        let ((_, intent), batches) = records.split_first().filter(|_| is_contiguous)?;
        let intent = SealIntent::decode(intent).ok()?;
        let layout = PieceLayout::new(intent.size_bytes).ok()?;
        let mut hashes = vec![None; layout.piece_count() as usize];
        for (_, batch) in batches {
            for (index, hash) in HashBatch::decode(batch).ok()?.0 {
                *hashes.get_mut(index as usize)? = Some(hash);
            }
        }
        Some(Self { file_id, layout, intent, hashes, record_count: records.len() as u32 })
    }
}

/// The journals that a process finds at its start.
#[derive(Default)]
pub struct StoredJournals {
    pub seals: Vec<InterruptedSeal>,
    /// The records of the shares that have ended or cannot resume.
    pub obsolete_keys: Vec<Vec<u8>>,
}

impl StoredJournals {
    /// A journal of another `generation` comes from a backup or a copy, and may lack pieces that have been sent.
    pub(crate) fn load(local_records: &[LocalRecord], log: &Log, generation: RestoreGeneration) -> Self {
        let mut records_by_file = BTreeMap::<_, Vec<_>>::new();
        for record @ (key, _) in local_records {
            if let Some(bytes) = key.strip_prefix(KEY_PREFIX).and_then(<[u8]>::first_chunk) {
                records_by_file.entry(FileId::from_bytes(*bytes)).or_default().push(record);
            }
        }
        let mut journals = Self::default();
        for (file_id, records) in records_by_file {
            let is_offered = log.get_file_state(file_id) == FileState::Offered;
            match InterruptedSeal::decode(file_id, &records) {
                Some(seal) if is_offered && seal.intent.generation == generation => journals.seals.push(seal),
                _ => journals.obsolete_keys.extend(records.into_iter().map(|(key, _)| key.clone())),
            }
        }
        journals
    }
}

pub struct SealJournal {
    file_id: FileId,
    /// `None` if the journal ends with this process.
    commit: Option<CommitFunction>,
    /// `None` after the deletion. Its lock is held during each commit, and is acquired before `hashes`.
    record_count: Mutex<Option<u32>>,
    /// By piece index. A hash is inserted only after its commit, and never changes.
    hashes: Mutex<Vec<Option<SubtreeHash>>>,
}

impl SealJournal {
    /// With `commit`, [`Self::record_intent`] must precede the first piece.
    pub fn new(file_id: FileId, layout: PieceLayout, commit: Option<CommitFunction>) -> Self {
        let hashes = Mutex::new(vec![None; layout.piece_count() as usize]);
        Self { file_id, commit, record_count: Mutex::new(Some(1)), hashes }
    }

    pub fn resume(seal: InterruptedSeal, commit: CommitFunction) -> Self {
        let InterruptedSeal { file_id, hashes, record_count, .. } = seal;
        Self { file_id, commit: Some(commit), record_count: Mutex::new(Some(record_count)), hashes: Mutex::new(hashes) }
    }

    pub fn is_durable(&self) -> bool {
        self.commit.is_some()
    }

    /// Returns `None` if no ciphertext of piece `index` has left a process.
    pub fn get_hash(&self, index: u32) -> Option<SubtreeHash> {
        self.hashes.lock()[index as usize]
    }

    /// Returns `None` unless every piece is recorded.
    pub fn list_hashes(&self) -> Option<Vec<SubtreeHash>> {
        self.hashes.lock().iter().copied().collect()
    }

    /// Blocks.
    pub fn record_intent(&self, intent: &SealIntent) -> Result<(), NodeError> {
        let record_count = self.record_count.lock();
        record_count.map_or(Ok(()), |_| self.commit_records([(0, Some(intent.encode()))]))
    }

    /// Blocks. Returns `true`, and records nothing, if an index would get a second hash. After `false`, the ciphertext of
    /// the pieces with these plaintext `hashes` may leave the process.
    pub fn record_hashes(&self, hashes: Vec<(u32, SubtreeHash)>) -> Result<bool, NodeError> {
        let (mut record_count, mut new_hashes) = (self.record_count.lock(), BTreeMap::new());
        let record_number = record_count.ok_or_else(|| NodeError::other("the share has ended"))?;
        for (index, hash) in hashes {
            if self.get_hash(index).unwrap_or_else(|| *new_hashes.entry(index).or_insert(hash)) != hash {
                return Ok(true);
            }
        }
        if !new_hashes.is_empty() {
            let batch = HashBatch(Vec::from_iter(new_hashes));
            self.commit_records([(record_number, Some(batch.encode()))])?;
            *record_count = Some(record_number + 1);
            let mut hashes = self.hashes.lock();
            batch.0.into_iter().for_each(|(index, hash)| hashes[index as usize] = Some(hash));
        }
        Ok(false)
    }

    /// Blocks.
    pub fn delete_records(&self) -> Result<(), NodeError> {
        let record_count = self.record_count.lock().take().unwrap_or(0);
        self.commit_records((0..record_count).map(|number| (number, None)))
    }

    fn commit_records(&self, records: impl IntoIterator<Item = (u32, Option<Vec<u8>>)>) -> Result<(), NodeError> {
        let Some(commit) = &self.commit else { return Ok(()) };
        let records = records.into_iter().map(|(number, value)| (encode_key(self.file_id, number), value));
        commit(DatabaseBatch { local_records: records.collect(), ..DatabaseBatch::default() })
    }
}
