//! Tests of copies that are backed by outputs.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use reelswarm_crypto::{Digest, PieceSealer, Signature, TAG_BYTES, compute_manifest_root, hash_piece};
use reelswarm_sys::fault_injection::{SystemCall, fail_calls};
use tempfile::TempDir;

use super::*;
use crate::Source;
use crate::test_support::{assert_error, generate_bytes, list_names, set_attribute};

const FILE_ID: FileId = FileId::from_bytes([1; FileId::LENGTH]);

struct Fixture {
    root: TempDir,
    file_key: FileKey,
    layout: PieceLayout,
    kind: ShareKind,
    pieces: Vec<(Vec<u8>, SignedHash)>,
    digest: Digest,
}

impl Fixture {
    /// The directory's listing takes several pieces. Its first file is named `0` and has content in the last piece.
    fn new(kind: ShareKind) -> Self {
        let root = tempfile::tempdir().unwrap();
        let source_path = root.path().join("source");
        fs::create_dir(root.path().join("outputs")).unwrap();
        if kind == ShareKind::Directory {
            fs::create_dir(&source_path).unwrap();
            (0..200)
                .for_each(|index| fs::write(source_path.join(format!("{index:0200}")), generate_bytes(index)).unwrap());
        }
        fs::write(get_large_file(&source_path, kind), generate_bytes(100_000)).unwrap();
        set_attribute(&get_large_file(&source_path, kind), "label", b"red");
        let source = Source::open(&source_path).unwrap();
        let (layout, file_key) = (PieceLayout::new(source.size_bytes()).unwrap(), FileKey::from_secret([2; 32]));
        let mut stream = vec![0; source.size_bytes() as usize];
        source.read_at(0, &mut stream).unwrap();
        let seal_piece = |(plaintext, index): (&[u8], u32)| {
            let mut piece = [plaintext, &[0; TAG_BYTES]].concat();
            PieceSealer::new(&file_key).seal_piece(index, &mut piece);
            let signed_hash = SignedHash { hash: hash_piece(&piece), signature: Signature::from_bytes([3; 64]) };
            (piece, signed_hash)
        };
        let pieces = stream.chunks(layout.piece_bytes()).zip(0..).map(seal_piece).collect();
        Self { root, file_key, layout, kind, pieces, digest: blake3::hash(&stream).into() }
    }

    fn open_store(&self) -> (OutputStore, Vec<Staging>) {
        let pieces = PieceStore::open(self.root.path().join("store")).unwrap();
        OutputStore::open(Arc::new(pieces), DeviceId::from_bytes([4; 32]), self.root.path().join("stagings")).unwrap()
    }

    fn get_output_path(&self) -> PathBuf {
        self.root.path().join("outputs/out")
    }

    fn create_staging(&self, store: &OutputStore) -> (Staging, Arc<PlaintextCopy>) {
        let (file_key, path) = (&self.file_key, &self.get_output_path());
        store
            .create_staging(OutputRequest {
                file_id: FILE_ID,
                file_key,
                layout: self.layout,
                kind: self.kind,
                path,
                mount_point: None,
            })
            .unwrap()
    }

    fn write_pieces(&self, copy: &PlaintextCopy, indexes: impl Iterator<Item = u32>) {
        for index in indexes {
            let (ciphertext, signed_hash) = &self.pieces[index as usize];
            copy.write_piece(index, ciphertext, *signed_hash).unwrap();
            assert_eq!(*copy.read_piece(index).unwrap().0, *ciphertext, "{:?}, index={index}", self.kind);
        }
    }

    fn publish_output(&self, store: &OutputStore) {
        let (staging, copy) = self.create_staging(store);
        self.write_pieces(&copy, (0..self.layout.piece_count()).rev());
        let hashes = self.pieces.iter().map(|(_, signed_hash)| signed_hash.hash);
        copy.verify_manifest(compute_manifest_root(self.layout, hashes)).unwrap();
        copy.publish(self.digest, &Default::default(), || Ok(())).unwrap();
        store.record_output(FILE_ID, &copy).unwrap();
        store.remove_staging(&staging).unwrap();
    }

    fn list_output_names(&self) -> Vec<std::ffi::OsString> {
        list_names(&self.root.path().join("outputs"))
    }
}

fn get_large_file(path: &Path, kind: ShareKind) -> PathBuf {
    if kind == ShareKind::File { path.to_owned() } else { path.join("z") }
}

fn flip_last_byte(path: &Path) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let (metadata, mut byte) = (file.metadata().unwrap(), [0]);
    file.read_exact_at(&mut byte, metadata.len() - 1).unwrap();
    file.write_all_at(&[!byte[0]], metadata.len() - 1).unwrap();
    file.set_modified(metadata.modified().unwrap()).unwrap();
}

fn iterate_fixtures() -> impl Iterator<Item = Fixture> {
    [ShareKind::File, ShareKind::Directory].into_iter().map(Fixture::new)
}

#[test]
fn published_output_yields_the_original_ciphertext_after_a_restart() {
    for fixture in iterate_fixtures() {
        fixture.publish_output(&fixture.open_store().0);
        let (store, stagings) = fixture.open_store();
        assert!(stagings.is_empty());
        assert_eq!(fixture.list_output_names(), ["out"]);
        assert_eq!(store.check_output(FILE_ID), OutputCondition::Unchanged);
        let copy = store.open_output(FILE_ID, &fixture.file_key).unwrap().unwrap();
        for (index, expected) in (0..).zip(&fixture.pieces) {
            let (ciphertext, signed_hash) = copy.read_piece(index).unwrap();
            assert!((ciphertext.to_vec(), signed_hash) == *expected, "index={index}");
        }
    }
}

#[test]
fn edit_that_keeps_the_mtime_yields_no_ciphertext_and_ends_the_record() {
    for fixture in iterate_fixtures() {
        let (store, _) = fixture.open_store();
        fixture.publish_output(&store);
        flip_last_byte(&get_large_file(&fixture.get_output_path(), fixture.kind));
        let copy = store.open_output(FILE_ID, &fixture.file_key).unwrap().unwrap();
        assert_error!(copy.read_piece(fixture.layout.piece_count() - 1), CorruptPiece);
        assert!(!copy.has_piece(0));
        assert_eq!(store.check_output(FILE_ID), OutputCondition::Lost);
    }
}

#[test]
fn check_finds_an_edit_a_move_and_a_deletion_but_ignores_an_added_file() {
    let changes: [fn(&Path) -> std::io::Result<()>; 3] = [
        |path| File::open(path)?.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(1)),
        |path| fs::rename(path, path.with_file_name("moved")),
        |path| fs::remove_file(path),
    ];
    for (change_file, fixture) in
        changes.into_iter().flat_map(|change| iterate_fixtures().map(move |other| (change, other)))
    {
        let (store, _) = fixture.open_store();
        fixture.publish_output(&store);
        let path = get_large_file(&fixture.get_output_path(), fixture.kind);
        fs::write(path.with_file_name(".DS_Store"), b"finder").unwrap();
        assert_eq!(store.check_output(FILE_ID), OutputCondition::Unchanged);
        change_file(&path).unwrap();
        assert_eq!(store.check_output(FILE_ID), OutputCondition::Lost);
    }
}

#[test]
fn resumed_staging_publishes_only_pieces_that_were_read_back_intact() {
    for fixture in iterate_fixtures() {
        let last_index = fixture.layout.piece_count() - 1;
        let (_, copy) = fixture.create_staging(&fixture.open_store().0);
        fixture.write_pieces(&copy, 0..=last_index);
        copy.checkpoint().unwrap();
        let (store, stagings) = fixture.open_store();
        flip_last_byte(&get_large_file(&stagings[0].header.get_content_path(), fixture.kind));

        let copy = store.resume_staging(&stagings[0], &fixture.file_key).unwrap().unwrap();
        assert_error!(copy.publish(fixture.digest, &Default::default(), || Ok(())), StagingLost);
        assert!((0..last_index).all(|index| copy.read_piece(index).is_ok() && copy.has_verified_piece(index)));
        assert_error!(copy.read_piece(last_index), CorruptPiece);
        fixture.write_pieces(&copy, last_index..=last_index);
        assert_error!(copy.publish(blake3::hash(b"").into(), &Default::default(), || Ok(())), DigestMismatch);
        assert!(!fixture.get_output_path().exists());
        copy.publish(fixture.digest, &Default::default(), || Ok(())).unwrap();
        assert!(fs::read(get_large_file(&fixture.get_output_path(), fixture.kind)).unwrap() == generate_bytes(100_000));
    }
}

#[test]
fn staging_is_not_created_on_a_bare_mount_point() {
    let fixture = Fixture::new(ShareKind::File);
    let (file_key, layout, kind, path) = (&fixture.file_key, fixture.layout, fixture.kind, &fixture.get_output_path());
    let request = OutputRequest { file_id: FILE_ID, file_key, layout, kind, path, mount_point: path.parent() };
    let result = fixture.open_store().0.create_staging(request);
    assert!(matches!(result, Err(StoreError::VolumeUnmounted { .. })));
    assert!(fixture.list_output_names().is_empty());
    assert!(fixture.open_store().1.is_empty());
}

#[test]
fn staging_is_removed_after_its_directory_was_renamed() {
    let fixture = Fixture::new(ShareKind::File);
    let (store, _) = fixture.open_store();
    let (staging, _) = fixture.create_staging(&store);
    fs::rename(fixture.root.path().join("outputs"), fixture.root.path().join("renamed")).unwrap();
    store.remove_staging(&staging).unwrap();
    assert!(list_names(&fixture.root.path().join("renamed")).is_empty());
}

#[test]
fn staging_whose_record_was_lost_is_removed_by_the_next_one_in_its_directory() {
    let fixture = Fixture::new(ShareKind::File);
    fixture.create_staging(&fixture.open_store().0);
    let foreign_path = fixture.root.path().join(format!("outputs/{STAGING_PREFIX}other-device"));
    fs::create_dir(&foreign_path).unwrap();
    fixture.create_staging(&fixture.open_store().0);
    assert_eq!(fixture.list_output_names().len(), 3);
    ["store", "stagings"].iter().for_each(|name| fs::remove_dir_all(fixture.root.path().join(name)).unwrap());
    fixture.create_staging(&fixture.open_store().0);
    assert!(fixture.list_output_names().len() == 2 && foreign_path.exists());
}

#[test]
fn staging_of_an_earlier_release_is_removed_unless_its_record_is_torn() {
    let fixture = Fixture::new(ShareKind::File);
    fixture.open_store();
    let (name, directory) = (format!("{STAGING_PREFIX}0"), fixture.root.path().join("outputs"));
    fs::create_dir(directory.join(&name)).unwrap();
    for (record, expected_count) in [(directory.clone(), 1), (directory.join(&name), 0)] {
        fs::write(fixture.root.path().join(format!("store/{name}.path")), record.as_os_str().as_bytes()).unwrap();
        fixture.open_store();
        assert_eq!(fixture.list_output_names().len(), expected_count);
    }
    assert_eq!(list_names(&fixture.root.path().join("store")), ["reelswarm-store"]);
}

/// XNU returns `ENOTSUP` for each operation that a file system lacks, as its SMB and NFS clients do for these.
#[test]
fn output_on_a_volume_without_atomic_renames_links_or_attributes_is_published_and_verified() {
    use SystemCall::*;
    for fixture in iterate_fixtures() {
        fail_calls(&[RenameNoReplace, HardLink, SyncVolume, WriteAttribute], rustix::io::Errno::NOTSUP);
        let (store, path) = (fixture.open_store().0, fixture.get_output_path());
        fixture.publish_output(&store);
        if fixture.kind == ShareKind::Directory {
            let mut stream = vec![0; fixture.layout.size_bytes() as usize];
            store.open_recorded_stream(FILE_ID, &fixture.file_key, &path).unwrap()(0, &mut stream).unwrap();
            assert_eq!(Digest::from(blake3::hash(&stream)), fixture.digest);
            assert_eq!(list_names(&path).len(), 201);
            assert!(
                store.open_recorded_stream(FILE_ID, &fixture.file_key, &fixture.root.path().join("source")).is_none()
            );
        }
        fail_calls(&[], rustix::io::Errno::NOTSUP);
    }
}

#[test]
fn partial_output_on_hfs_is_not_extended_and_keeps_its_files_open_until_a_checkpoint() {
    fail_calls(&[SystemCall::KeepHoles], rustix::io::Errno::NOTSUP);
    for fixture in iterate_fixtures() {
        let (store, last_index) = (fixture.open_store().0, fixture.layout.piece_count() - 1);
        let (staging, copy) = fixture.create_staging(&store);
        fixture.write_pieces(&copy, 0..last_index);
        let path = get_large_file(&staging.header.get_content_path(), fixture.kind).canonicalize().unwrap();
        assert!(copy.has_costly_sync() && path.metadata().unwrap().len() < 100_000);
        assert!(reelswarm_sys::has_visible_writer(&path).unwrap());
        copy.checkpoint().unwrap();
        assert!(!reelswarm_sys::has_visible_writer(&path).unwrap());
        fixture.write_pieces(&copy, last_index..=last_index);
        copy.publish(fixture.digest, &Default::default(), || Ok(())).unwrap();
    }
}

#[test]
fn staging_that_differs_from_its_writes_is_published_only_after_its_repair() {
    for fixture in iterate_fixtures() {
        let last_index = fixture.layout.piece_count() - 1;
        let (staging, copy) = fixture.create_staging(&fixture.open_store().0);
        fixture.write_pieces(&copy, 0..=last_index);
        let path = get_large_file(&staging.header.get_content_path(), fixture.kind);
        flip_last_byte(&path);
        assert_error!(copy.publish(fixture.digest, &Default::default(), || Ok(())), ReadBackMismatch);
        assert!(!copy.has_piece(last_index) && copy.has_piece(last_index - 1));
        fixture.write_pieces(&copy, last_index..=last_index);
        copy.verify_content(fixture.digest, |_| true).unwrap();

        // A change between the read-back and the publication causes another read.
        flip_last_byte(&path);
        File::open(&path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert_error!(copy.publish(fixture.digest, &Default::default(), || Ok(())), ReadBackMismatch);
        assert!(!fixture.get_output_path().exists());
        fixture.write_pieces(&copy, last_index..=last_index);
        copy.publish(fixture.digest, &Default::default(), || Ok(())).unwrap();
        assert!(fs::read(get_large_file(&fixture.get_output_path(), fixture.kind)).unwrap() == generate_bytes(100_000));
    }
}

#[test]
fn staged_tree_with_another_size_or_name_is_not_published() {
    let changes: [fn(&Path) -> std::io::Result<()>; 3] = [
        |path| File::options().write(true).open(path)?.set_len(5),
        |path| File::options().write(true).open(path)?.set_len(100_001),
        |path| fs::write(path.with_extension("bak"), b"added"),
    ];
    let fixture = Fixture::new(ShareKind::Directory);
    for change_file in changes {
        let (staging, copy) = fixture.create_staging(&fixture.open_store().0);
        fixture.write_pieces(&copy, 0..fixture.layout.piece_count());
        change_file(&get_large_file(&staging.header.get_content_path(), fixture.kind)).unwrap();
        assert_error!(copy.publish(fixture.digest, &Default::default(), || Ok(())), StagingLost);
        assert!(!fixture.get_output_path().exists());
    }
}

#[test]
fn manifest_mismatch_ends_the_staging_of_a_directory_but_not_of_a_file() {
    for fixture in iterate_fixtures() {
        let (_, copy) = fixture.create_staging(&fixture.open_store().0);
        fixture.write_pieces(&copy, 0..fixture.layout.piece_count());
        assert_error!(copy.verify_manifest(fixture.digest), ManifestMismatch);
        assert_eq!(copy.is_valid(), fixture.kind == ShareKind::File);
    }
}

#[test]
fn staging_is_removed_after_its_directory_was_renamed_and_created_again() {
    let fixture = Fixture::new(ShareKind::File);
    let (store, _) = fixture.open_store();
    let (staging, _) = fixture.create_staging(&store);
    let [directory, renamed_directory] = ["outputs", "renamed"].map(|name| fixture.root.path().join(name));
    fs::rename(&directory, &renamed_directory).and_then(|()| fs::create_dir(&directory)).unwrap();
    store.remove_staging(&staging).unwrap();
    assert!(list_names(&renamed_directory).is_empty());
}

#[test]
fn attributes_are_sealed_in_a_new_record_and_in_that_of_an_earlier_release() {
    let fixture = Fixture::new(ShareKind::Directory);
    let (store, _) = fixture.open_store();
    fixture.publish_output(&store);
    let record_path = store.get_output_record_path(FILE_ID).unwrap();
    let check_record = |is_plain: bool| {
        assert_eq!(fs::read(&record_path).unwrap().windows(9).any(|bytes| bytes == b"label\x03red"), is_plain);
        assert_eq!(store.check_output(FILE_ID), OutputCondition::Unchanged);
        let copy = store.open_output(FILE_ID, &fixture.file_key).unwrap().unwrap();
        assert!((0..fixture.layout.piece_count()).all(|index| copy.read_piece(index).is_ok()));
    };
    check_record(false);

    let mut record = RecordReader::open(&record_path, FILE_ID).unwrap().unwrap();
    let mut listing = Arc::into_inner(record.read_listing(Some(&fixture.file_key)).unwrap().unwrap()).unwrap();
    listing.encoded.extend(listing.attribute_table.take().unwrap());
    let mut encoder = RecordEncoder::with_header(FILE_ID, &record.header);
    encoder.push_listing(&listing);
    encoder.push_pieces(&Vec::from_iter((0..).zip(fixture.pieces.iter().map(|(_, hash)| *hash))));
    fs::write(&record_path, encoder.bytes).unwrap();
    check_record(true);
    store.seal_attributes(FILE_ID, || Some(fixture.file_key.clone())).unwrap();
    check_record(false);
}

#[test]
fn release_of_unwritten_blocks_keeps_the_written_pieces() {
    let fixture = Fixture::new(ShareKind::File);
    let (store, _) = fixture.open_store();
    let (staging, copy) = fixture.create_staging(&store);
    let (ciphertext, signed_hash) = &fixture.pieces[2];
    copy.write_piece(2, ciphertext, *signed_hash).and_then(|()| copy.checkpoint()).unwrap();
    copy.close();
    staging.release_unwritten_blocks().unwrap();
    assert!(reelswarm_sys::get_allocated_bytes(staging.header.get_content_path().metadata()) < 50_000);
    let copy = store.resume_staging(&staging, &fixture.file_key).unwrap().unwrap();
    assert_eq!(*copy.read_piece(2).unwrap().0, *ciphertext);
}

#[test]
fn staged_tree_with_an_added_item_is_not_resumed() {
    let fixture = Fixture::new(ShareKind::Directory);
    let (store, _) = fixture.open_store();
    let (staging, copy) = fixture.create_staging(&store);
    fixture.write_pieces(&copy, 0..fixture.layout.piece_count());
    copy.checkpoint().unwrap();
    for (name, is_resumed) in [(".DS_Store", true), ("added", false)] {
        fs::write(staging.header.get_content_path().join(name), "").unwrap();
        assert_eq!(store.resume_staging(&staging, &fixture.file_key).unwrap().is_some(), is_resumed);
    }
}

#[test]
fn staging_is_found_after_the_store_was_lost() {
    let fixture = Fixture::new(ShareKind::File);
    drop(fixture.create_staging(&fixture.open_store().0));
    assert_eq!(fixture.open_store().1.len(), 1);
    fs::remove_dir_all(fixture.root.path().join("store")).unwrap();
    let (store, stagings) = fixture.open_store();
    assert!(store.resume_staging(&stagings[0], &fixture.file_key).unwrap().is_none());
    store.remove_staging(&stagings[0]).unwrap();
    assert!(["outputs", "stagings"].iter().all(|name| list_names(&fixture.root.path().join(name)).is_empty()));
}

#[test]
fn staging_is_removed_after_its_directory_has_moved_to_another_parent() {
    for is_recreated in [false, true] {
        let fixture = Fixture::new(ShareKind::File);
        let (store, root) = (fixture.open_store().0, fixture.root.path());
        let (staging, copy) = fixture.create_staging(&store);
        copy.close();
        fs::create_dir_all(root.join("archive/week")).unwrap();
        fs::rename(root.join("outputs"), root.join("archive/week/old")).unwrap();
        if is_recreated {
            // Exceeds the resolution of the kernel's timestamps.
            std::thread::sleep(Duration::from_millis(20));
            fs::create_dir(root.join("outputs")).unwrap();
        }
        store.remove_staging(&staging).unwrap();
        assert!(list_names(&root.join("archive/week/old")).is_empty(), "is_recreated={is_recreated}");
    }
}

#[test]
fn pieces_of_an_unlinked_file_stay_readable() {
    for fixture in iterate_fixtures() {
        let store = fixture.open_store().0;
        let (staging, copy) = fixture.create_staging(&store);
        fixture.write_pieces(&copy, 0..fixture.layout.piece_count());
        let is_expected = fixture.kind == ShareKind::File && reelswarm_sys::has_stable_inodes(fixture.root.path());
        assert_eq!(copy.unlink_staging().unwrap(), is_expected);
        assert_eq!(fixture.list_output_names().is_empty(), is_expected);
        assert_eq!(*copy.read_piece(1).unwrap().0, *fixture.pieces[1].0);
        copy.close();
        store.remove_staging(&staging).unwrap();
    }
}
