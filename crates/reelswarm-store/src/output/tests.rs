//! Tests of output staging, with each publish method, and of directory round trips.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::time::{Duration, SystemTime};

use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use reelswarm_sys::fault_injection::{SystemCall::*, *};
use rustix::io::Errno;

use super::*;
use crate::Source;
use crate::listing::{Entry, EntryKind, Listing, encode_listing};
use crate::scan::scan_tree;
use crate::test_support::{assert_error, generate_bytes, list_names, mutate_bytes};

/// The calls that ext4, APFS, NFS and exFAT lack, in that order.
const UNSUPPORTED_CALLS: [&[SystemCall]; 4] = [&[], &[SyncVolume], &[RenameNoReplace], &[RenameNoReplace, HardLink]];
const EMPTY_FILE: EntryKind = EntryKind::File { size_bytes: 0, is_executable: false };

/// Calls `check` with an empty directory and an output path in it.
fn run_with_each_method(check: impl Fn(&Path, &Path)) {
    for calls in UNSUPPORTED_CALLS {
        fail_calls(calls, Errno::NOTSUP);
        let directory = tempfile::tempdir().unwrap();
        check(directory.path(), &directory.path().join("n".repeat(255)));
    }
}

/// Removes its staging directory when it is dropped.
struct TestOutput(StagedOutput);

impl TestOutput {
    fn create(path: impl AsRef<Path>, kind: ShareKind, size_bytes: u64) -> Result<Self> {
        let (path, directory) = resolve_output_path(path.as_ref())?;
        let staging = StagingDirectory(directory.join(format!("{STAGING_PREFIX}{}", rand::random::<u64>())));
        staging.create(Path::new("/"), &path)?;
        StagedOutput::create(&path, staging, kind, size_bytes).map(Self)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<WriteOutcome> {
        self.0.write_at(offset, bytes)
    }

    fn publish(&self) -> Result<()> {
        self.0.finish(&FileMetadata::default()).and_then(|_| self.0.publish())
    }
}

impl Drop for TestOutput {
    fn drop(&mut self) {
        self.0.staging.remove().unwrap();
    }
}

fn stage_bytes(path: &Path, kind: ShareKind, bytes: &[u8]) -> Result<TestOutput> {
    let output = TestOutput::create(path, kind, bytes.len() as u64)?;
    output.write_at(0, bytes)?;
    Ok(output)
}

fn stage_file(path: &Path, bytes: &[u8]) -> Result<TestOutput> {
    stage_bytes(path, ShareKind::File, bytes)
}

fn build_entry(path: &str, kind: EntryKind) -> Entry {
    Entry { path: path.into(), modified_seconds: 1, modified_nanoseconds: 2, kind }
}

fn build_link(path: &str, target: &str) -> Entry {
    build_entry(path, EntryKind::Symlink { target: target.into() })
}

fn encode_with_root(entries: &[Entry]) -> Vec<u8> {
    encode_listing(&[&[build_entry("", EntryKind::Directory)], entries].concat())
}

#[test]
fn file_appears_only_when_complete_and_published() {
    for size_bytes in [0, 1, 16385] {
        run_with_each_method(|directory, path| {
            let expected = generate_bytes(size_bytes);
            let output = TestOutput::create(path, ShareKind::File, size_bytes as u64).unwrap();
            assert_error!(output.write_at(1, &expected), OutOfRange);
            for (index, chunk) in expected.chunks(5000).enumerate().rev() {
                assert_error!(output.publish(), IncompleteOutput);
                for _ in 0..2 {
                    output.write_at(index as u64 * 5000, chunk).unwrap();
                }
            }
            assert!(!path.exists());
            output.publish().unwrap();
            drop(output);
            assert_eq!((fs::read(path).unwrap(), list_names(directory).len()), (expected, 1));
        });
    }
}

#[test]
fn existing_path_is_never_replaced() {
    let creators: [fn(&Path) -> io::Result<()>; 3] =
        [|path| fs::write(path, b"existing"), |path| symlink("dangling", path), |path| fs::create_dir(path)];
    for create_existing in creators {
        run_with_each_method(|directory, path| {
            let file_output = stage_file(path, b"new").unwrap();
            let tree_output = stage_bytes(path, ShareKind::Directory, &encode_with_root(&[])).unwrap();
            create_existing(path).unwrap();
            let expected = scan_tree(directory, |_| ()).unwrap().pop().unwrap();
            for output in [file_output, tree_output] {
                assert_error!(output.publish(), OutputExists);
            }
            assert_error!(stage_file(path, b"new"), OutputExists);
            assert_error!(stage_file(&path.join(""), b"new"), OutputExists);
            assert_eq!(scan_tree(directory, |_| ()).unwrap()[1..], [expected]);
        });
    }
}

#[test]
fn exactly_one_concurrent_publish_succeeds() {
    run_with_each_method(|_, path| {
        let outputs = [0, 1, 2, 3].map(|index| (index, stage_file(path, &[index]).unwrap()));
        let threads = outputs.map(|(index, output)| std::thread::spawn(move || output.publish().map(|()| index)));
        let published_indices: Vec<u8> = threads.into_iter().filter_map(|thread| thread.join().unwrap().ok()).collect();
        assert_eq!(fs::read(path).unwrap(), published_indices);
    });
}

#[test]
fn reservation_is_removed_after_a_failure_or_a_crash_unless_someone_has_written_to_it() {
    for (kind, bytes) in [(ShareKind::File, b"new".to_vec()), (ShareKind::Directory, encode_with_root(&[]))] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("out");
        let output = stage_bytes(&path, kind, &bytes).unwrap();
        fail_calls(&[RenameNoReplace, HardLink, Rename], Errno::NOTSUP);
        assert_error!(output.publish(), Io);
        assert!(!path.exists());

        // A panic in place of the rename leaves what a crash would.
        set_interceptor(|call| match call {
            Rename => panic!("crash"),
            RenameNoReplace | HardLink => Err(Errno::NOTSUP),
            _ => Ok(()),
        });
        let crash_publication =
            || std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| output.0.publish())).unwrap_err();
        crash_publication();
        assert!(path.exists());
        output.0.staging.release_reservation(&path).unwrap();
        assert!(!path.exists());

        crash_publication();
        let user_path = if kind == ShareKind::File { path.clone() } else { path.join("file") };
        fs::write(&user_path, b"user").unwrap();
        output.0.staging.release_reservation(&path).unwrap();
        assert_eq!(fs::read(user_path).unwrap(), b"user");
        clear_interceptor();
    }
}

#[test]
fn full_volume_or_failed_sync_leaves_nothing() {
    run_with_each_method(|directory, path| {
        let output = stage_file(path, b"123").unwrap();
        fail_calls(&[Write, Sync], Errno::NOSPC);
        assert_error!(output.write_at(0, b"123"), VolumeFull);
        assert_error!(output.0.sync(), VolumeFull);
        clear_interceptor();
        assert_error!(output.publish(), EarlierSyncFailed);
        drop(output);
        assert!(list_names(directory).is_empty());
    });
}

#[test]
fn missing_output_directory_is_not_recreated() {
    run_with_each_method(|directory, path| {
        let output = stage_file(path, b"new").unwrap();
        fs::remove_dir_all(directory).unwrap();
        assert_error!(output.publish(), Io);
        assert_error!(stage_file(path, b"new"), Io);
        assert!(!directory.exists());
    });
}

#[test]
fn directory_round_trips_in_any_write_order() {
    let directory = tempfile::tempdir().unwrap();
    let card = directory.path().join("card");
    fs::create_dir_all(card.join("clips/empty")).unwrap();
    let mut names: Vec<&[u8]> = vec![b"clips.txt", b"clips/a", b"=\x1b[2J\n<b>", &[b'n'; 255], "e\u{301}".as_bytes()];
    if cfg!(target_os = "linux") {
        names.extend([&b"clips/A"[..], b"\xff\xfe", "\u{e9}".as_bytes()]);
    }
    for (index, name) in names.iter().enumerate() {
        fs::write(card.join(OsStr::from_bytes(name)), generate_bytes(index * 50)).unwrap();
    }
    symlink("../clips.txt", card.join("clips/link")).unwrap();
    let file = File::open(card.join("clips/a")).unwrap();
    file.set_permissions(fs::Permissions::from_mode(0o755)).unwrap();
    file.set_modified(SystemTime::UNIX_EPOCH - Duration::new(5, 7)).unwrap();

    let cases = [(card.clone(), 13), (card.clone(), 16384), (card.join("clips/empty"), 100), (card, 97)];
    for (case_index, (root, chunk_bytes)) in cases.into_iter().enumerate() {
        fail_calls(UNSUPPORTED_CALLS[case_index], Errno::NOTSUP);
        let (source, path) = (Source::open(&root).unwrap(), directory.path().join(case_index.to_string()));
        let output = TestOutput::create(&path, source.kind(), source.size_bytes()).unwrap();
        let mut offsets: Vec<u64> = (0..source.size_bytes()).step_by(chunk_bytes).collect();
        offsets.shuffle(&mut StdRng::seed_from_u64(1));
        while !offsets.is_empty() {
            offsets.retain(|&offset| {
                let mut buffer = vec![0; chunk_bytes.min((source.size_bytes() - offset) as usize)];
                source.read_at(offset, &mut buffer).unwrap();
                output.write_at(offset, &buffer).unwrap() == WriteOutcome::Deferred
            });
        }
        assert!(!path.exists());
        source.verify_unchanged().and_then(|()| output.publish()).unwrap();
        let expected = scan_tree(&root, fs::Metadata::is_file).unwrap();
        assert_eq!(scan_tree(&path, fs::Metadata::is_file).unwrap(), expected);
        for (entry, _) in expected.iter().filter(|(_, is_file)| *is_file) {
            let read_file = |root: &Path| fs::read(root.join(entry.relative_path())).unwrap();
            assert_eq!(read_file(&path), read_file(&root));
        }
    }
}

#[test]
fn files_are_written_while_another_thread_creates_them() {
    const CHUNK_BYTES: usize = 1500;
    let [frames, directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    (1000..1200).for_each(|size| fs::write(frames.path().join(size.to_string()), generate_bytes(size)).unwrap());
    let (source, path) = (Source::open(&frames).unwrap(), directory.path().join("out"));
    let mut stream = vec![0; source.size_bytes() as usize];
    source.read_at(0, &mut stream).unwrap();
    let (stream, output) = (&stream, &TestOutput::create(&path, source.kind(), source.size_bytes()).unwrap());
    std::thread::scope(|scope| {
        for first_index in 0..4 {
            scope.spawn(move || {
                for (index, chunk) in stream.chunks(CHUNK_BYTES).enumerate().skip(first_index).step_by(4) {
                    while output.write_at((index * CHUNK_BYTES) as u64, chunk).unwrap() == WriteOutcome::Deferred {
                        std::thread::yield_now();
                    }
                }
            });
        }
    });
    output.publish().unwrap();
    assert!((1000..1200).all(|size| fs::read(path.join(size.to_string())).unwrap() == generate_bytes(size)));
}

#[test]
fn invalid_listing_writes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let outside = format!("{}/outside", directory.path().display());
    let paths = ["..", "../../outside", &outside, ".", "", "a/", "a\0", "unlisted/a", &"n".repeat(256)];
    let mut listings: Vec<_> = paths.iter().map(|path| vec![build_entry(path, EMPTY_FILE)]).collect();
    listings.extend(["..", "./../a", &outside, "b/../..", "b/..", ""].map(|target| vec![build_link("a", target)]));
    listings.extend(
        [1, u64::MAX].map(|size_bytes| vec![build_entry("a", EntryKind::File { size_bytes, is_executable: false })]),
    );
    listings.extend([
        vec![build_link("a", "."), build_entry("a/b", EMPTY_FILE)],
        vec![build_entry("a", EMPTY_FILE); 2],
        vec![Entry { modified_nanoseconds: u32::MAX, ..build_entry("a", EMPTY_FILE) }],
        (1..=65).map(|depth| build_entry(&vec!["a"; depth].join("/"), EntryKind::Directory)).collect(),
    ]);
    for stream in listings.iter().map(|entries| encode_with_root(entries)).chain([vec![], vec![0; 5], vec![0; 50]]) {
        let output = stage_bytes(&directory.path().join("out"), ShareKind::Directory, &stream);
        assert_error!(output.and_then(|output| output.publish()), InvalidListing);
        assert!(list_names(directory.path()).is_empty());
    }
}

#[test]
fn fuzzed_listing_is_rejected_or_stays_inside_the_tree() {
    let file = EntryKind::File { size_bytes: 300, is_executable: false };
    let encoded = encode_with_root(&[
        build_entry(".a", EntryKind::Directory),
        build_entry(".a/.b", file),
        build_link(".a/c", ".."),
    ]);
    let mut rng = StdRng::seed_from_u64(2);
    for listing in (0..20_000).filter_map(|_| Listing::decode(&mutate_bytes(&encoded, &mut rng)).ok()) {
        let mut components = listing.entries()[1..].iter().flat_map(|entry| entry.relative_path().components());
        assert!(components.all(|component| matches!(component, std::path::Component::Normal(_))));
        assert!(listing.split_range(10, 100).all(|segment| segment.buffer_range.end <= 100));
    }
}

#[test]
fn listing_matches_specification_vector() {
    let encoded = encode_with_root(&[build_entry("a", EntryKind::File { size_bytes: 300, is_executable: false })]);
    assert_eq!(hex::encode(encoded), "5253574d5041434b010000002000000002000000000202000161020201ac0200");
}

#[test]
fn collision_error_names_both_paths() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("tree");
    let tree = StagedTree::create(&root, 0, ReadBack::new(0, WriteGuard::new_void()).into()).unwrap();
    let earlier_entries = [build_entry("A.mov", EMPTY_FILE), build_entry("B.mov", EMPTY_FILE)];
    earlier_entries.iter().for_each(|entry| tree.create_entry(0, entry, &[]).unwrap());
    // On a case-sensitive volume, a hard link makes the two names resolve to one inode.
    if !root.join("b.mov").exists() {
        fs::hard_link(root.join("B.mov"), root.join("b.mov")).unwrap();
    }
    let error = tree.create_entry(0, &build_entry("b.mov", EMPTY_FILE), &earlier_entries).unwrap_err();
    assert!(error.to_string().starts_with(r#""B.mov" and "b.mov" are the same name"#), "{error}");
}

#[test]
fn error_of_close_fails_the_write_or_the_sync() {
    let directory = tempfile::tempdir().unwrap();
    let listing = encode_with_root(&[build_entry("a", EntryKind::File { size_bytes: 1, is_executable: false })]);
    let (path, offset) = (directory.path().join("out"), listing.len() as u64);
    let output = TestOutput::create(&path, ShareKind::Directory, offset + 1).unwrap();
    output.write_at(0, &listing).unwrap();
    fail_calls(&[Close], Errno::NOSPC);
    assert_error!(output.write_at(offset, b"x"), VolumeFull);
    drop(output);
    assert_error!(stage_file(&path, b"x").unwrap().publish(), VolumeFull);
    assert!(list_names(directory.path()).is_empty());
}

#[test]
fn tree_refuses_a_second_listing() {
    let directory = tempfile::tempdir().unwrap();
    let [first, second] = ["a", "b"].map(|name| encode_with_root(&[build_entry(name, EMPTY_FILE)]));
    let output = stage_bytes(&directory.path().join("out"), ShareKind::Directory, &first).unwrap();
    assert_error!(output.write_at(0, &second), InvalidListing);
}

#[test]
fn content_that_may_have_a_second_name_is_not_resumed() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("out");
    let output = stage_file(&path, b"new").unwrap();
    let resume_output = || StagedOutput::open(&path, output.0.staging.clone(), None, 3, std::iter::empty());
    fs::hard_link(output.0.content_path(), &path).unwrap();
    assert_error!(resume_output(), StagingLost);
    fs::remove_file(&path).unwrap();
    resume_output().unwrap();

    fail_calls(&[RenameNoReplace], Errno::NOTSUP);
    output.publish().unwrap();
    // The link count is now 1, as sshfs always reports it.
    fs::remove_file(&path).unwrap();
    assert_error!(resume_output(), StagingLost);
}

#[test]
fn write_to_the_reservation_just_before_the_rename_is_kept() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("out");
    let (output, mut user_path) = (stage_file(&path, b"new").unwrap(), Some(path.clone()));
    set_interceptor(move |call| match call {
        RenameNoReplace | HardLink => Err(Errno::NOTSUP),
        Rename => user_path.take().map_or(Ok(()), |path| fs::write(path, b"user").map_err(|_| Errno::IO)),
        _ => Ok(()),
    });
    assert_error!(output.publish(), OutputExists);
    assert_eq!(fs::read(&path).unwrap(), b"user");
}

/// The program opens the reservation just before the rename, and writes only after the first copy has been made.
#[cfg(target_os = "linux")]
#[test]
fn write_to_the_reservation_after_the_rename_is_kept() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("out");
    let (output, mut user_path, mut user_file) = (stage_file(&path, b"new").unwrap(), Some(path.clone()), None);
    set_interceptor(move |call| {
        if let Some(path) = user_path.take_if(|_| call == Rename) {
            user_file = Some(File::create(path).unwrap());
        } else if let Some(mut file) = user_file.take_if(|_| call == Sync) {
            io::Write::write_all(&mut file, b"user").unwrap();
        }
        if matches!(call, RenameNoReplace | HardLink) { Err(Errno::NOTSUP) } else { Ok(()) }
    });
    assert_error!(output.publish(), OutputExists);
    assert_eq!(fs::read(&path).unwrap(), b"user");
}

#[test]
fn tree_whose_blocks_do_not_fit_creates_no_entry() {
    let directory = tempfile::tempdir().unwrap();
    let kind = EntryKind::File { size_bytes: 1, is_executable: false };
    let listing =
        encode_with_root(&Vec::from_iter((100..200).map(|name| build_entry(&name.to_string(), kind.clone()))));
    let (root, size_bytes) = (directory.path().join("tree"), listing.len() as u64 + 100);
    let mut tree = StagedTree::create(&root, size_bytes, create_read_back(&StagingDirectory(root.clone()), 0)).unwrap();
    tree.block_usage.available_bytes = Some(10 * size_bytes);
    assert_error!(tree.write_at(0, &listing), TooFewBlocks);
    assert!(list_names(&root).is_empty());
}

#[test]
fn entry_whose_creation_failed_in_an_abandoned_write_is_created_before_the_publication() {
    let directory = tempfile::tempdir().unwrap();
    let (path, listing) = (directory.path().join("out"), encode_with_root(&[build_entry("a", EMPTY_FILE)]));
    let output = TestOutput::create(&path, ShareKind::Directory, listing.len() as u64).unwrap();
    let entry_path = output.0.content_path().join("a");
    fs::create_dir(&entry_path).unwrap();
    assert_error!(output.write_at(0, &listing), Io);
    output.write_at(0, &listing).unwrap();
    assert_error!(output.publish(), Io);
    fs::remove_dir(entry_path).unwrap();
    output.publish().unwrap();
    assert!(path.join("a").is_file());
}
