//! Cuts the power at every commit of a journal, and checks that no index gets two ciphertexts (invariant I8).

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use reelswarm_crypto::{FileKey, ShareNumber};
use reelswarm_store::{DatabaseBatch, LocalRecord};

use super::*;
use crate::data_directory::{DataDirectory, RestoreGeneration};
use crate::transfer::seal_journal::{CommitFunction, InterruptedSeal, SealIntent};

const PIECE_COUNT: u32 = 12;
const PIECE_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug)]
struct PowerLoss {
    /// The number of commits that succeed before it.
    commit_count: usize,
    is_last_batch_stored: bool,
}

#[derive(Default)]
struct Disk {
    records: BTreeMap<Vec<u8>, Vec<u8>>,
    power_loss: Option<PowerLoss>,
    commit_count: usize,
}

impl Disk {
    fn commit_batch(&mut self, batch: DatabaseBatch) -> Result<(), NodeError> {
        let power_loss = self.power_loss.filter(|loss| loss.commit_count <= self.commit_count);
        if power_loss.is_none_or(|loss| loss.commit_count == self.commit_count && loss.is_last_batch_stored) {
            for (key, value) in batch.local_records {
                self.records.remove(&key);
                self.records.extend(value.map(|value| (key, value)));
            }
        }
        self.commit_count += 1;
        power_loss.map_or(Ok(()), |_| Err(NodeError::other("power loss")))
    }
}

/// One share, whose store loses every piece with each process.
struct Share {
    file_id: FileId,
    file_key: FileKey,
    signing_key: SigningKey,
    layout: PieceLayout,
    source_path: PathBuf,
    disk: Arc<Mutex<Disk>>,
    /// Everything that has left any process.
    ciphertexts: Mutex<BTreeMap<u32, Vec<u8>>>,
    _root: tempfile::TempDir,
}

impl PieceSink for Share {
    fn has_piece(&self, _: u32) -> bool {
        false
    }

    fn release_piece(&self, RecordedPiece { index, ciphertext, .. }: RecordedPiece) -> Result<(), StoreError> {
        let earlier = self.ciphertexts.lock().insert(index, ciphertext.to_vec());
        assert!(earlier.as_ref().is_none_or(|earlier| *earlier == **ciphertext), "piece {index} has two ciphertexts");
        Ok(())
    }
}

impl Share {
    fn new(content: &[u8]) -> Self {
        let (file_key, signing_key) = (FileKey::from_secret([1; 32]), SigningKey::from_secret([2; 32]));
        let file_id = file_key.compute_file_id(ShareNumber { device: signing_key.device_id(), run_id: 0, counter: 0 });
        let (root, layout) = (tempfile::tempdir().unwrap(), PieceLayout::new(content.len() as u64).unwrap());
        let (directory, (disk, ciphertexts)) = (DataDirectory::new(root.path()), Default::default());
        let source_path = directory.identity_path();
        fs::write(&source_path, content).unwrap();
        let intent = SealIntent {
            size_bytes: layout.size_bytes(),
            source: Source::open(&source_path).unwrap().build_reference().unwrap(),
            is_source_synced: true,
            origin: None,
            generation: RestoreGeneration::read(&directory).unwrap(),
        };
        let share = Self { file_id, file_key, signing_key, layout, source_path, disk, ciphertexts, _root: root };
        SealJournal::new(file_id, layout, Some(share.build_commit_function())).record_intent(&intent).unwrap();
        share
    }

    fn build_commit_function(&self) -> CommitFunction {
        let disk = self.disk.clone();
        Box::new(move |batch| disk.lock().commit_batch(batch))
    }

    fn load_journal(&self) -> Option<SealJournal> {
        let records: Vec<LocalRecord> = self.disk.lock().records.clone().into_iter().collect();
        let seal = InterruptedSeal::decode(self.file_id, &Vec::from_iter(&records))?;
        Some(SealJournal::resume(seal, self.build_commit_function()))
    }

    /// Seals `batches`, each of which needs at least one commit. The source is opened without a check of its
    /// fingerprint, as if no write left a trace in its metadata.
    fn run_process(&self, batches: &[Vec<u32>], power_loss: Option<PowerLoss>) -> Result<(), SealError> {
        let (journal, source) = (&self.load_journal().unwrap(), &Source::open(&self.source_path).unwrap());
        let mut disk = self.disk.lock();
        (disk.power_loss, disk.commit_count) = (power_loss, 0);
        drop(disk);
        let Self { file_id, layout, ref signing_key, .. } = *self;
        let (cipher, cancellation) = (PieceSealer::new(&self.file_key), &CancellationToken::new());
        let pipeline = SealPipeline { file_id, layout, source, journal, cipher, signing_key, sink: self, cancellation };
        batches.iter().try_for_each(|batch| {
            let indexes = Mutex::new(batch.iter().copied());
            pipeline.seal_pieces(batch, || indexes.lock().next())
        })
    }
}

fn generate_content(rng: &mut StdRng) -> Vec<u8> {
    let mut content = vec![0; PIECE_COUNT as usize * PIECE_BYTES];
    rng.fill_bytes(&mut content);
    content
}

#[test]
fn power_loss_at_each_commit_lets_exactly_the_unrecorded_pieces_change() {
    let batches = Vec::from_iter((0..PIECE_COUNT).map(|index| vec![index]));
    let content = generate_content(&mut StdRng::seed_from_u64(1));
    for commit_count in 0..PIECE_COUNT as usize {
        for is_last_batch_stored in [false, true] {
            let (power_loss, share) = (PowerLoss { commit_count, is_last_batch_stored }, Share::new(&content));
            share.run_process(&batches, Some(power_loss)).unwrap_err();
            assert_eq!(share.ciphertexts.lock().len(), commit_count, "{power_loss:?}");

            fs::write(&share.source_path, vec![0; content.len()]).unwrap();
            let (recorded, unrecorded) = batches.split_at(commit_count + usize::from(is_last_batch_stored));
            for batch in recorded.chunks(1) {
                let result = share.run_process(batch, None);
                assert!(
                    matches!(&result, Err(SealError::Final(error)) if error.message.contains("changed")),
                    "{result:?}"
                );
            }
            share.run_process(unrecorded, None).unwrap();

            let recorded_bytes = recorded.len() * PIECE_BYTES;
            let final_content = [&content[..recorded_bytes], &vec![0; content.len() - recorded_bytes]].concat();
            fs::write(&share.source_path, final_content).unwrap();
            share.run_process(&[batches.concat()], None).unwrap();
            assert_eq!(share.ciphertexts.lock().len(), PIECE_COUNT as usize, "{power_loss:?}");
        }
    }
}

#[test]
fn repeated_power_losses_and_hidden_writes_never_reuse_a_nonce() {
    for seed in 0..20 {
        let mut rng = StdRng::seed_from_u64(seed);
        let original = generate_content(&mut rng);
        let share = Share::new(&original);
        for _ in 0..6 {
            let mut content = original.clone();
            (0..rng.random_range(0..3)).for_each(|_| content[rng.random_range(0..original.len())] ^= 1);
            fs::write(&share.source_path, content).unwrap();
            let mut indexes = Vec::from_iter(0..PIECE_COUNT);
            indexes.rotate_left(rng.random_range(0..PIECE_COUNT as usize));
            let batches = Vec::from_iter(indexes.chunks(rng.random_range(1..8)).map(<[u32]>::to_vec));
            let power_loss = PowerLoss { commit_count: rng.random_range(0..4), is_last_batch_stored: rng.random() };
            let _ = share.run_process(&batches, Some(power_loss));
            let journal = share.load_journal().unwrap();
            assert!(share.ciphertexts.lock().keys().all(|&index| journal.get_hash(index).is_some()), "seed={seed}");
        }
    }
}

#[test]
fn journal_with_a_missing_or_damaged_record_is_refused_and_a_deleted_one_takes_no_piece() {
    let share = Share::new(&generate_content(&mut StdRng::seed_from_u64(1)));
    share.run_process(&[vec![0], vec![1], vec![2]], None).unwrap();
    let records = share.disk.lock().records.clone();
    assert_eq!(records.len(), 4);
    for (position, key) in records.keys().enumerate() {
        share.disk.lock().records.get_mut(key).unwrap()[1] ^= 1;
        assert!(share.load_journal().is_none(), "record {position} is damaged");
        share.disk.lock().records.remove(key);
        // Only a rollback of the database removes its latest record.
        assert_eq!(share.load_journal().is_some(), position == 3, "record {position} is missing");
        share.disk.lock().records = records.clone();
    }
    let journal = share.load_journal().unwrap();
    journal.delete_records().unwrap();
    journal.record_hashes(vec![(3, SubtreeHash::default())]).unwrap_err();
    assert!(share.disk.lock().records.is_empty());
}

#[test]
fn second_hash_of_an_index_is_refused_with_its_whole_batch() {
    let share = Share::new(&generate_content(&mut StdRng::seed_from_u64(1)));
    share.run_process(&[vec![0]], None).unwrap();
    let journal = share.load_journal().unwrap();
    let (hash, other_hash) = (journal.get_hash(0).unwrap(), SubtreeHash::default());
    for batch in [vec![(1, hash), (0, other_hash)], vec![(1, hash), (1, other_hash)]] {
        assert!(journal.record_hashes(batch).unwrap());
        assert_eq!(share.load_journal().unwrap().get_hash(1), None);
    }
    assert!(!journal.record_hashes(vec![(0, hash), (1, other_hash), (1, other_hash)]).unwrap());
    assert_eq!(share.load_journal().unwrap().get_hash(1), Some(other_hash));
}
