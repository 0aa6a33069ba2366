//! Tests of the piece store, including simulated power loss and injected I/O errors.

use std::cell::RefCell;
use std::os::unix::fs::FileExt;
use std::rc::Rc;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use reelswarm_crypto::{Digest, MIN_PIECE_BYTES, Signature, SignedHash, compute_manifest_root, hash_piece};
use reelswarm_sys::fault_injection::{SystemCall, clear_interceptor, set_interceptor};

use super::format::Record;
use super::*;
use crate::test_support::{assert_error, generate_bytes, list_names, mutate_bytes};

const FILE_ID: FileId = FileId::from_bytes([1; FileId::LENGTH]);
const OWNER_ID: DeviceId = DeviceId::from_bytes([7; 32]);
const THREE_PIECE_BYTES: usize = 2 * MIN_PIECE_BYTES + 100;

/// The store keeps signatures but does not verify them.
fn build_signed_hash(piece: &[u8]) -> SignedHash {
    SignedHash { hash: hash_piece(piece), signature: Signature::from_bytes([piece[0]; 64]) }
}

struct Fixture {
    directory: tempfile::TempDir,
    store: PieceStore,
    layout: PieceLayout,
    pieces: Vec<Vec<u8>>,
    manifest_root: Digest,
    copy_path: PathBuf,
}

impl Fixture {
    fn new(size_bytes: usize) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let store = PieceStore::open(directory.path().join("pieces")).unwrap();
        let layout = PieceLayout::new(size_bytes as u64).unwrap();
        let data = generate_bytes(2 * layout.piece_bytes());
        let pieces: Vec<_> = (0..layout.piece_count())
            .map(|index| data[index as usize..][..layout.ciphertext_len(index)].to_vec())
            .collect();
        let manifest_root = compute_manifest_root(layout, pieces.iter().map(|piece| hash_piece(piece)));
        Self { copy_path: store.get_copy_path(FILE_ID), directory, store, layout, pieces, manifest_root }
    }

    fn write_piece(&self, copy: &StoredCopy, piece_index: u32) -> Result<()> {
        let piece = &self.pieces[piece_index as usize];
        copy.write_piece(piece_index, piece, build_signed_hash(piece))
    }

    /// Writes piece 0, checkpoints, writes the other pieces and commits.
    fn fill_copy(&self, copy: &StoredCopy) -> Result<()> {
        self.write_piece(copy, 0)?;
        copy.checkpoint()?;
        (1..self.layout.piece_count()).rev().try_for_each(|index| self.write_piece(copy, index))?;
        copy.commit(self.manifest_root)
    }

    fn create_copy(&self) -> Arc<StoredCopy> {
        self.store.create_copy(FILE_ID, self.layout).unwrap()
    }

    fn create_committed_copy(&self) -> Arc<StoredCopy> {
        let copy = self.create_copy();
        self.fill_copy(&copy).unwrap();
        assert_eq!(self.verify_copy(), (self.pieces.len(), true));
        copy
    }

    /// Checks the content of each present piece. Returns their count and whether the copy is committed.
    fn verify_copy(&self) -> (usize, bool) {
        let copy = self.create_copy();
        for index in copy.list_present_pieces().into_iter().rev() {
            let (buffer, signed_hash) = copy.read_piece(index).unwrap();
            assert_eq!(signed_hash, build_signed_hash(&buffer));
            assert!(*buffer == self.pieces[index as usize], "content of piece {index}");
        }
        assert_eq!(self.is_listed_as_committed(), copy.is_committed());
        (copy.list_present_pieces().len(), copy.is_committed())
    }

    fn is_listed_as_committed(&self) -> bool {
        self.store.load_copies(|_| None).unwrap().iter().any(|summary| summary.is_committed)
    }

    fn overwrite_bytes(&self, offset: u64, bytes: &[u8]) {
        open_private_file(&self.copy_path, false).unwrap().write_all_at(bytes, offset).unwrap();
    }
}

#[test]
fn boundary_sizes_round_trip() {
    for size_bytes in [0, 1, MIN_PIECE_BYTES - 1, MIN_PIECE_BYTES, MIN_PIECE_BYTES + 1, 33 * MIN_PIECE_BYTES] {
        let fixture = Fixture::new(size_bytes);
        drop(fixture.create_committed_copy());
        assert_eq!(fixture.verify_copy(), (fixture.pieces.len(), true));
        let max_log_bytes = u64::from(fixture.layout.piece_count()) * 128 + 4096;
        assert!(
            fs::metadata(&fixture.copy_path).unwrap().len() <= format::get_log_offset(fixture.layout) + max_log_bytes
        );
    }
}

#[test]
fn concurrent_checkpoints_lose_no_piece() {
    let fixture = &Fixture::new(40 * MIN_PIECE_BYTES);
    std::thread::scope(|scope| {
        for first_index in 0..4 {
            scope.spawn(move || {
                for index in (first_index..40).step_by(4) {
                    let copy = fixture.create_copy();
                    fixture.write_piece(&copy, index).and_then(|()| copy.checkpoint()).unwrap();
                }
            });
        }
    });
    assert_eq!(fixture.verify_copy(), (40, false));
}

#[test]
fn invalid_input_is_rejected() {
    let fixture = Fixture::new(THREE_PIECE_BYTES);
    let copy = fixture.create_copy();
    fixture.write_piece(&copy, 0).unwrap();
    assert_error!(copy.commit(fixture.manifest_root), MissingPiece);
    assert_error!(copy.read_piece(u32::MAX), MissingPiece);
    assert_error!(copy.write_piece(3, &fixture.pieces[0], build_signed_hash(b"a")), CopyMismatch);
    assert_error!(copy.write_piece(2, &fixture.pieces[0], build_signed_hash(b"a")), CopyMismatch);
    assert_error!(fixture.store.create_copy(FILE_ID, PieceLayout::new(1).unwrap()), CopyMismatch);
}

#[test]
fn manifest_mismatch_discards_only_a_copy_that_was_never_committed() {
    let fixture = Fixture::new(1);
    let copy = fixture.create_copy();
    fixture.write_piece(&copy, 0).and_then(|()| copy.checkpoint()).unwrap();
    assert!(copy.is_complete());
    drop(copy);
    for expected in [(0, false), (1, true)] {
        assert_error!(fixture.create_copy().commit(hash_piece(b"")), ManifestMismatch);
        assert_eq!(fixture.verify_copy(), expected);
        fixture.create_committed_copy();
    }
}

/// Before each write and sync, any subset of the sectors changed after the last sync may have reached the disk.
#[test]
fn power_loss_at_any_write_leaves_only_valid_pieces() {
    const SECTOR_BYTES: usize = 32;
    let fixture = Fixture::new(THREE_PIECE_BYTES);
    let crash_points = Rc::new(RefCell::new(Vec::new()));
    let (recorded_points, path, mut durable) = (crash_points.clone(), fixture.copy_path.clone(), Vec::new());
    set_interceptor(move |call| {
        let cached = fs::read(&path).unwrap();
        recorded_points.borrow_mut().push((durable.clone(), cached.clone()));
        if call == SystemCall::Sync {
            durable = cached;
            recorded_points.borrow_mut().push((durable.clone(), durable.clone()));
        }
        Ok(())
    });
    drop(fixture.create_committed_copy());
    clear_interceptor();

    let mut rng = StdRng::seed_from_u64(1);
    let mut outcomes = Vec::new();
    for (durable, cached) in crash_points.take() {
        for survival_probability in [0.0, 0.5, 0.9, 0.99] {
            let mut image = durable.clone();
            for (index, sector) in cached.chunks(SECTOR_BYTES).enumerate() {
                if rng.random_bool(survival_probability) {
                    image.resize(image.len().max(index * SECTOR_BYTES + sector.len()), 0);
                    image[index * SECTOR_BYTES..][..sector.len()].copy_from_slice(sector);
                }
            }
            fs::write(&fixture.copy_path, image).unwrap();
            let is_listed = fixture.is_listed_as_committed();
            let outcome = fixture.verify_copy();
            assert_eq!(outcome.1, is_listed);
            assert!([(0, false), (1, false), (3, true)].contains(&outcome), "{outcome:?}");
            outcomes.push(outcome);
        }
    }
    assert!(outcomes.contains(&(1, false)));
    assert_eq!(outcomes.last(), Some(&(3, true)));
}

#[test]
fn failed_write_or_sync_never_commits() {
    // `fill_copy` makes 7 writes (3 pieces, 2 records, 2 markers) and 5 syncs.
    for (failing_call, call_count, code) in [(SystemCall::Write, 7, Errno::NOSPC), (SystemCall::Sync, 5, Errno::IO)] {
        for mut remaining_count in 1..=call_count {
            let fixture = Fixture::new(THREE_PIECE_BYTES);
            let copy = fixture.create_copy();
            set_interceptor(move |call| {
                remaining_count -= i32::from(call == failing_call);
                if call == failing_call && remaining_count == 0 { Err(code) } else { Ok(()) }
            });
            assert_eq!(fixture.fill_copy(&copy).unwrap_err().is_out_of_space(), code == Errno::NOSPC);
            assert!(!fixture.verify_copy().1);
            if failing_call == SystemCall::Sync {
                assert_error!(copy.commit(fixture.manifest_root), CopyLost);
                assert!(fixture.verify_copy().0 <= 1, "pieces written before the failed sync are still present");
            }
            drop((fixture.create_committed_copy(), copy));
            assert_eq!(fixture.verify_copy(), (3, true));
        }
    }
}

#[test]
fn corrupt_piece_stays_absent_after_restart_until_repaired() {
    let fixture = Fixture::new(THREE_PIECE_BYTES);
    let copy = fixture.create_committed_copy();
    fixture.overwrite_bytes(format::get_piece_offset(fixture.layout, 1), b"corrupt");
    assert_error!(copy.read_piece(1), CorruptPiece);
    drop(copy);
    assert_eq!(fixture.verify_copy(), (2, false));
    fixture.create_committed_copy();
}

#[test]
fn piece_that_is_readable_again_is_restored_before_and_after_a_restart() {
    for should_reopen in [false, true] {
        let fixture = Fixture::new(THREE_PIECE_BYTES);
        let (mut copy, offset) = (fixture.create_committed_copy(), format::get_piece_offset(fixture.layout, 1));
        fixture.overwrite_bytes(offset, b"corrupt");
        assert_error!(copy.read_piece(1), CorruptPiece);
        assert_eq!(copy.restore_pieces(), 0);
        fixture.overwrite_bytes(offset, &fixture.pieces[1][..7]);
        if should_reopen {
            drop(copy);
            copy = fixture.create_copy();
        }
        assert_eq!(copy.restore_pieces(), 1);
        copy.commit(fixture.manifest_root).unwrap();
        drop(copy);
        assert_eq!(fixture.verify_copy(), (3, true));
    }
}

#[test]
fn corrupt_metadata_is_detected_and_repaired() {
    let fixture = Fixture::new(THREE_PIECE_BYTES);
    for (offset, expected) in [(4, (3, true)), (format::get_log_offset(fixture.layout) + 9, (0, false))] {
        let copy = fixture.create_committed_copy();
        copy.verify_metadata().unwrap();
        fixture.overwrite_bytes(offset, b"corrupt");
        assert_error!(copy.verify_metadata(), CopyLost);
        assert_eq!(fixture.verify_copy(), expected);
    }
}

#[test]
fn deletion_and_truncation_are_detected_with_an_open_descriptor() {
    let faults: [fn(&Path) -> io::Result<()>; 4] = [
        |path| fs::remove_file(path),
        |path| open_private_file(path, false)?.set_len(2 * MIN_PIECE_BYTES as u64),
        |path| fs::write(path, b""),
        |path| fs::remove_dir_all(path.parent().unwrap()),
    ];
    for inject_fault in faults {
        let fixture = Fixture::new(THREE_PIECE_BYTES);
        let copy = fixture.create_copy();
        (0..2).for_each(|index| fixture.write_piece(&copy, index).unwrap());
        inject_fault(&fixture.copy_path).unwrap();
        fixture.write_piece(&copy, 2).unwrap();
        assert_error!(copy.commit(fixture.manifest_root), CopyLost);

        let copy = fixture.create_committed_copy();
        inject_fault(&fixture.copy_path).unwrap();
        assert!(!fixture.is_listed_as_committed());
        assert_error!(copy.read_piece(0), CorruptPiece);
        assert!(!copy.is_committed() && !copy.list_present_pieces().contains(&1));
    }
}

#[test]
fn copy_that_cannot_be_opened_is_uncommitted_and_hides_no_other_copy() {
    let fixture = Fixture::new(1);
    fixture.create_committed_copy();
    // Permissions do not stop root, but a link to itself does.
    let path = fixture.store.get_copy_path(FileId::from_bytes([2; FileId::LENGTH]));
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let summaries = PieceStore::open(path.parent().unwrap()).unwrap().load_copies(|_| None).unwrap();
    assert_eq!(summaries.iter().map(|summary| summary.is_committed).collect::<Vec<_>>(), [true, false]);
}

#[test]
fn delete_copy_invalidates_the_shared_handle() {
    let fixture = Fixture::new(1);
    let copy = fixture.create_committed_copy();
    assert!(Arc::ptr_eq(&copy, &fixture.store.open_copy(FILE_ID).unwrap().unwrap()));
    fixture.store.delete_copy(FILE_ID).unwrap();
    assert_error!(copy.checkpoint(), CopyLost);
    assert!(fixture.store.open_copy(FILE_ID).unwrap().is_none());
}

#[test]
fn unplugged_volume_is_not_recreated() {
    let fixture = Fixture::new(1);
    let mount_point = fixture.directory.path().join("volume");
    fs::create_dir(&mount_point).unwrap();
    let store = PieceStore::open(mount_point.join("pieces")).unwrap();
    fs::rename(&mount_point, fixture.directory.path().join("unplugged")).unwrap();
    assert_error!(store.load_copies(|_| None), StoreUnavailable);
    assert_error!(PieceStore::open(mount_point.join("pieces")), StoreUnavailable);
    // Linux leaves an empty mount point.
    fs::create_dir(&mount_point).unwrap();
    assert_error!(store.create_copy(FILE_ID, fixture.layout), StoreUnavailable);
    let error = PieceStore::open_owned(&mount_point.join("pieces"), OWNER_ID, true).err();
    let is_missing = matches!(&error, Some(StoreError::Io { cause, .. }) if cause.kind() == io::ErrorKind::NotFound);
    assert!(is_missing, "unexpected error: {error:?}");
    assert!(list_names(&mount_point).is_empty());
}

#[test]
fn configured_store_has_one_owner() {
    // A store without an owner file is that of an earlier release.
    let fixture = Fixture::new(1);
    fixture.create_committed_copy();
    let (directory, other_id) = (fixture.copy_path.parent().unwrap(), DeviceId::from_bytes([8; 32]));
    let store = PieceStore::open_owned(directory, OWNER_ID, true).unwrap();
    let Err(StoreError::StoreOfOtherDevice { owner_path, .. }) = PieceStore::open_owned(directory, other_id, true)
    else {
        panic!("two devices opened {directory:?}");
    };
    assert!(PieceStore::open_owned(directory, OWNER_ID, true).unwrap().load_copies(|_| None).unwrap()[0].is_committed);

    fs::remove_file(owner_path).unwrap();
    PieceStore::open_owned(directory, other_id, true).unwrap();
    assert_error!(store.delete_copy(FILE_ID), StoreOfOtherDevice);
    assert!(fixture.copy_path.exists());
}

#[test]
fn default_store_has_one_owner_also_after_its_deletion() {
    let root = tempfile::tempdir().unwrap();
    let (directory, other_id) = (root.path().join("store"), DeviceId::from_bytes([8; 32]));
    let store = PieceStore::open_owned(&directory, OWNER_ID, false).unwrap();
    for is_configured in [false, true] {
        assert_error!(PieceStore::open_owned(&directory, other_id, is_configured), StoreOfOtherDevice);
        fs::remove_dir_all(&directory).unwrap();
        store.measure_volume().unwrap();
    }
}

#[test]
fn store_that_is_deleted_while_it_opens_is_created_again() {
    let fixture = Fixture::new(1);
    drop(fixture.create_committed_copy());
    let directory = fixture.store.directory().to_owned();
    let mut directory_to_delete = Some(directory.clone());
    set_interceptor(move |_| {
        directory_to_delete.take().into_iter().for_each(|directory| fs::remove_dir_all(directory).unwrap());
        Ok(())
    });
    let summaries = PieceStore::open(&directory).unwrap().load_copies(|_| None).unwrap();
    clear_interceptor();
    assert!(PieceStore::exists(&directory) && summaries.is_empty());
}

#[test]
fn configured_store_is_recreated_only_in_an_existing_directory_of_its_own_volume() {
    let fixture = Fixture::new(1);
    let [volume, unplugged_volume] = ["volume", "unplugged"].map(|name| fixture.directory.path().join(name));
    let directory = volume.join("store");
    fs::create_dir_all(&directory).unwrap();
    let store = PieceStore::open_owned(&directory, OWNER_ID, true).unwrap();
    fs::rename(&volume, &unplugged_volume).unwrap();
    fs::create_dir_all(&directory).unwrap();
    assert_error!(store.create_copy(FILE_ID, fixture.layout), StoreUnavailable);
    assert!(!store.is_deleted() && list_names(&directory).is_empty());
    fs::remove_dir_all(&volume).unwrap();
    fs::rename(&unplugged_volume, &volume).unwrap();

    fs::rename(&directory, volume.join("old")).unwrap();
    assert_error!(store.measure_volume(), StoreUnavailable);
    assert!(store.is_deleted() && !directory.exists());
    fs::create_dir(&directory).unwrap();
    for _ in 0..2 {
        store.create_copy(FILE_ID, fixture.layout).unwrap();
        assert_eq!(list_names(&directory).len(), 3);
        fs::read_dir(&directory).unwrap().for_each(|entry| fs::remove_file(entry.unwrap().path()).unwrap());
    }
}

#[test]
fn damaged_log_is_uncommitted_but_kept_until_a_repair_writes() {
    let fixture = Fixture::new(THREE_PIECE_BYTES);
    drop(fixture.create_committed_copy());
    let (content, offset) = (fs::read(&fixture.copy_path).unwrap(), format::get_log_offset(fixture.layout) + 9);
    let intact_byte = content[offset as usize];
    fixture.overwrite_bytes(offset, &[intact_byte ^ 1]);
    assert_eq!(fixture.verify_copy(), (0, false));
    assert!(!fixture.is_listed_as_committed());

    let waiting_fetch = fixture.create_copy();
    fixture.overwrite_bytes(offset, &[intact_byte]);
    assert_eq!(fixture.verify_copy(), (3, true));
    assert!(!waiting_fetch.is_valid());

    fixture.overwrite_bytes(offset, &[intact_byte ^ 1]);
    drop(fixture.create_committed_copy());
    assert!(fixture.is_listed_as_committed());
    assert_eq!(fixture.verify_copy(), (3, true));
}

#[test]
fn unreadable_log_is_damage_and_is_not_truncated() {
    let fixture = Fixture::new(THREE_PIECE_BYTES);
    drop(fixture.create_committed_copy());
    // Every read of this descriptor fails.
    let file = File::options().write(true).open(&fixture.copy_path).unwrap();
    assert!(format::read_header(&file, FILE_ID, &fixture.copy_path).unwrap().is_none());
    let copy =
        StoredCopy::load(file, fixture.copy_path.clone(), FILE_ID, fixture.layout, WriteGuard::new_void()).unwrap();
    assert!(!copy.is_committed() && copy.read_piece(0).is_err_and(|error| error.is_damage()));
    assert_eq!(fixture.verify_copy(), (3, true));
}

#[test]
fn measurement_counts_copies_and_outputs_until_they_are_gone() {
    let fixture = Fixture::new(1_000_000);
    let count_allocated_bytes = || fixture.store.measure_volume().unwrap().allocated_bytes;
    let (copy, output_path) = (fixture.create_copy(), fixture.directory.path().join("output"));
    fixture.fill_copy(&copy).unwrap();
    assert!(fixture.store.measure_output_volume(&output_path).unwrap().is_none());
    let (directory, kind) = (output_path.parent().unwrap(), reelswarm_crypto::ShareKind::File);
    let staging = output::StagingDirectory(directory.join("staging"));
    staging.create(Path::new("/"), &output_path).unwrap();
    let output =
        fixture.store.allocate_output(directory, || StagedOutput::create(&output_path, staging, kind, 3)).unwrap();
    output.0.write_at(0, b"123").unwrap();
    assert_eq!(count_allocated_bytes(), 1_000_003);
    drop(output);
    assert_eq!(count_allocated_bytes(), 1_000_000);
    let file = File::open(&fixture.copy_path).unwrap();
    fixture.store.delete_copy(FILE_ID).unwrap();
    // The blocks are free although `copy` is still open.
    assert_eq!((count_allocated_bytes(), file.metadata().unwrap().len()), (0, 0));
}

#[test]
fn newer_format_version_is_not_overwritten() {
    let fixture = Fixture::new(1);
    let header = crate::frame::encode_frame(FILE_ID, 0, b"RSWMCOPY\x02\0\0\0");
    fs::write(&fixture.copy_path, &header).unwrap();
    assert_error!(fixture.store.create_copy(FILE_ID, fixture.layout), UnsupportedVersion);
    assert_eq!(fs::read(&fixture.copy_path).unwrap(), header);
}

#[test]
fn fuzzed_records_with_valid_checksums_never_yield_wrong_pieces() {
    let fixture = Fixture::new(THREE_PIECE_BYTES);
    fixture.create_committed_copy();
    let file = open_private_file(&fixture.copy_path, false).unwrap();
    let log_end = file.metadata().unwrap().len();
    let metadata = format::PieceMetadata { tag: [0; 16].into(), signed_hash: build_signed_hash(b"a") };
    let record = &Record::Pieces(vec![(0, None), (1, Some(metadata))]);
    let mut rng = StdRng::seed_from_u64(2);
    for _ in 0..1000 {
        let payload = mutate_bytes(&postcard::to_stdvec(record).unwrap(), &mut rng);
        let mut frames = crate::frame::encode_frame(FILE_ID, log_end, &payload);
        frames.extend(format::encode_record(FILE_ID, log_end + frames.len() as u64, &Record::CheckpointMarker));
        file.set_len(log_end).unwrap();
        fixture.overwrite_bytes(log_end, &frames);
        let copy = fixture.create_copy();
        for (index, expected) in (0..).zip(&fixture.pieces) {
            assert!(copy.read_piece(index).ok().is_none_or(|(actual, _)| *actual == *expected));
        }
    }
}

#[test]
fn pieces_behind_a_corrupt_marker_are_restored_without_another_copy() {
    let fixture = Fixture::new(THREE_PIECE_BYTES);
    drop(fixture.create_committed_copy());
    let (file, content) = (File::open(&fixture.copy_path).unwrap(), fs::read(&fixture.copy_path).unwrap());
    let (_, checkpoint_offset) =
        format::read_record(&file, FILE_ID, format::get_log_offset(fixture.layout)).unwrap().unwrap();
    for offset in [checkpoint_offset, content.len() as u64 - 3] {
        fs::write(&fixture.copy_path, &content).unwrap();
        fixture.overwrite_bytes(offset, &[content[offset as usize] ^ 1]);
        assert!(!fixture.verify_copy().1);
        let copy = fixture.create_copy();
        copy.restore_pieces();
        copy.commit(fixture.manifest_root).unwrap();
        drop(copy);
        assert_eq!(fixture.verify_copy(), (3, true));
    }
}

#[test]
fn pieces_behind_a_corrupt_record_are_restored() {
    let fixture = Fixture::new(THREE_PIECE_BYTES);
    drop(fixture.create_committed_copy());
    // The length of the record of piece 0.
    fixture.overwrite_bytes(format::get_log_offset(fixture.layout), &[0xff; 4]);
    let copy = fixture.create_copy();
    assert_eq!(copy.restore_pieces(), 2);
    fixture.write_piece(&copy, 0).unwrap();
    copy.commit(fixture.manifest_root).unwrap();
    drop(copy);
    assert_eq!(fixture.verify_copy(), (3, true));
}

#[test]
fn verified_copy_is_trusted_only_while_its_ctime_is_unchanged() {
    let fixture = Fixture::new(100);
    let copy = fixture.create_committed_copy();
    let change_time = fixture.store.get_copy_summary(FILE_ID).unwrap().unwrap().change_time;
    assert!(!fixture.store.is_copy_unchanged(FILE_ID, change_time), "an open handle can know of damage");
    drop(copy);
    assert!(fixture.store.is_copy_unchanged(FILE_ID, change_time));
    // The size shows whether the header was read.
    let load_copy = || fixture.store.load_copies(|_| Some(VerifiedCopy { size_bytes: 7, change_time })).unwrap()[0];
    assert_eq!((load_copy().size_bytes, load_copy().is_committed), (7, true));
    while load_copy().change_time == change_time {
        open_private_file(&fixture.copy_path, false).unwrap().set_len(format::get_log_offset(fixture.layout)).unwrap();
    }
    assert_eq!((load_copy().size_bytes, load_copy().is_committed), (100, false));
    assert!(!fixture.store.is_copy_unchanged(FILE_ID, change_time));
}
