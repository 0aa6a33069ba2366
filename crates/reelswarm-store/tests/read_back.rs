//! Changes an output or a stored copy between its writes, and checks that the read-back notices.
//!
//! A child process inherits every descriptor, which would disturb the leases of other tests. So these tests have their own
//! binary, and run one at a time.
#![cfg(target_os = "linux")]
#![allow(unsafe_code)]

use std::cell::Cell;
use std::fs::{self, File, Permissions};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::{Arc, Barrier};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use reelswarm_crypto::{
    DeviceId, Digest, FileId, FileKey, PieceLayout, PieceSealer, ShareKind, Signature, SignedHash, TAG_BYTES,
    compute_manifest_root, hash_piece,
};
use reelswarm_store::{CopyVerification, OutputRequest, OutputStore, PieceCopy, PieceStore, Source, StoreError};
use reelswarm_sys::fault_injection::{SystemCall, clear_interceptor, fail_calls, set_interceptor};
use rustix::fs::FallocateFlags;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, Uid, WaitOptions};
use tempfile::TempDir;

const FILE_ID: FileId = FileId::from_bytes([1; FileId::LENGTH]);
const CLIP_BYTES: usize = 9_000_001;
/// In each subject, this offset of the large file is written and read back during the first three quarters.
const DAMAGE_OFFSET: u64 = 1 << 20;

static TEST_LOCK: Mutex<()> = Mutex::new(());

#[derive(Clone, Copy, Debug, PartialEq)]
enum Subject {
    File,
    Directory,
    Pin,
}

/// `Portable` has only the means that macOS has too.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Proof {
    Monitored,
    Portable,
}

struct Transfer {
    root: TempDir,
    layout: PieceLayout,
    pieces: Vec<(Vec<u8>, SignedHash)>,
    digest: Digest,
    copy: PieceCopy,
}

fn open_outputs(root: &Path) -> (OutputStore, Vec<reelswarm_store::Staging>) {
    let pieces = Arc::new(PieceStore::open(root.join("store")).unwrap());
    OutputStore::open(pieces, DeviceId::from_bytes([4; 32]), root.join("stagings")).unwrap()
}

fn build_key() -> FileKey {
    FileKey::from_secret([2; 32])
}

fn generate_clip() -> Vec<u8> {
    let mut bytes = vec![0; CLIP_BYTES];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes
}

impl Transfer {
    fn new(subject: Subject, proof: Proof) -> Self {
        let root = tempfile::tempdir().unwrap();
        let source_path = root.path().join("source");
        fs::create_dir(&source_path).and_then(|()| fs::create_dir(root.path().join("project"))).unwrap();
        fs::write(source_path.join("a.txt"), "notes").unwrap();
        fs::write(source_path.join("clip"), generate_clip()).unwrap();
        let source = Source::open(&if subject == Subject::Directory { source_path } else { source_path.join("clip") });
        let source = source.unwrap();
        let (layout, mut stream) =
            (PieceLayout::new(source.size_bytes()).unwrap(), vec![0; source.size_bytes() as usize]);
        source.read_at(0, &mut stream).unwrap();
        let seal_piece = |(plaintext, index): (&[u8], u32)| {
            let mut piece = [plaintext, &[0; TAG_BYTES]].concat();
            PieceSealer::new(&build_key()).seal_piece(index, &mut piece);
            let signed_hash = SignedHash { hash: hash_piece(&piece), signature: Signature::from_bytes([3; 64]) };
            (piece, signed_hash)
        };
        let pieces = stream.chunks(layout.piece_bytes()).zip(0..).map(seal_piece).collect();
        fail_calls(if proof == Proof::Portable { &[SystemCall::MonitorAccess] } else { &[] }, Errno::NOSYS);
        let create_output = |kind: ShareKind| {
            let (file_key, path) = (&build_key(), &root.path().join("project/out"));
            let request = OutputRequest { file_id: FILE_ID, file_key, layout, kind, path, mount_point: None };
            PieceCopy::Plaintext(open_outputs(root.path()).0.create_staging(request).unwrap().1)
        };
        let copy = match subject {
            Subject::Pin => PieceCopy::Sealed(
                PieceStore::open(root.path().join("project")).unwrap().create_copy(FILE_ID, layout).unwrap(),
            ),
            _ => create_output(source.kind()),
        };
        Self { root, layout, pieces, digest: blake3::hash(&stream).into(), copy }
    }

    /// Returns the index of the first piece after `quarter_count` quarters.
    fn find_quarter(&self, quarter_count: u32) -> u32 {
        self.layout.piece_count() * quarter_count / 4
    }

    /// Writes the missing pieces of `quarters`, and then reads behind the writes.
    fn write_quarters(&self, quarters: Range<u32>) {
        self.write_pieces(self.find_quarter(quarters.start)..self.find_quarter(quarters.end)).unwrap();
        self.copy.checkpoint().unwrap();
        self.copy.read_behind_writes();
    }

    fn write_pieces(&self, mut indexes: Range<u32>) -> Result<(), StoreError> {
        indexes.try_for_each(|index| {
            let (ciphertext, signed_hash) = &self.pieces[index as usize];
            self.copy.write_piece(index, ciphertext, *signed_hash)
        })
    }

    fn get_large_file(&self) -> PathBuf {
        let PieceCopy::Plaintext(copy) = &self.copy else {
            return self.root.path().join(format!("project/{FILE_ID}.copy"));
        };
        let (path, _) = copy.get_paths();
        if path.is_dir() { path.join("clip") } else { path }
    }

    /// Returns the bytes for which the final pass has accepted earlier reads, unless it fails.
    fn verify_copy(&self) -> Option<u64> {
        self.copy.commit(compute_manifest_root(self.layout, self.pieces.iter().map(|(_, signed)| signed.hash))).ok()?;
        match &self.copy {
            PieceCopy::Plaintext(copy) => {
                let accepted_bytes = Mutex::new(self.layout.size_bytes());
                let record_progress = |verified_bytes: u64| {
                    let mut accepted_bytes = accepted_bytes.lock();
                    *accepted_bytes = verified_bytes.min(*accepted_bytes);
                    true
                };
                copy.verify_content(self.digest, record_progress).ok().map(|()| accepted_bytes.into_inner())
            }
            PieceCopy::Sealed(copy) => {
                let verification = CopyVerification::start(copy.clone(), true).unwrap();
                let accepted_bytes = verification.count_verified_bytes();
                (verification.verify_pieces(usize::MAX).unwrap() && verification.is_intact()).then_some(accepted_bytes)
            }
        }
    }

    /// Writes the discarded pieces again, and expects the right result.
    fn repair_and_publish(&self) {
        self.copy.restore_pieces();
        self.write_pieces(0..self.layout.piece_count()).unwrap();
        assert!(self.verify_copy().is_some());
        let mut path = self.get_large_file();
        if let PieceCopy::Plaintext(copy) = &self.copy {
            copy.publish(self.digest, &Default::default(), || Ok(())).unwrap();
            path = self.get_large_file();
            assert!(fs::read(&path).unwrap() == generate_clip());
        }
        assert_eq!(path.metadata().unwrap().mode() & 0o700, 0o600);
    }
}

/// Calls `check` with a new transfer of each subject. For [`Proof::Portable`], its thread is an ordinary user.
fn run_with_each_subject(proof: Proof, check: impl Fn(Subject, Transfer) + Sync) {
    let _lock = TEST_LOCK.lock();
    let run_checks = || {
        if proof == Proof::Portable && rustix::process::geteuid().is_root() {
            rustix::thread::set_thread_uid(Uid::from_raw(65_534)).unwrap();
        }
        for subject in [Subject::File, Subject::Directory, Subject::Pin] {
            println!("subject={subject:?}, proof={proof:?}");
            check(subject, Transfer::new(subject, proof));
        }
    };
    thread::scope(|scope| scope.spawn(run_checks).join().unwrap());
}

/// A process that has made a change, and is stopped with its mappings until this is dropped.
struct OtherProgram(Pid);

impl OtherProgram {
    fn run(change: Change, path: &Path) -> Self {
        // SAFETY: the child only allocates, which the C library permits after a fork, and makes system calls.
        unsafe {
            let Some(child) = Pid::from_raw(libc::fork()) else {
                libc::syscall(libc::SYS_close_range, 3_u32, u32::MAX, 0_u32);
                if change(path).is_ok() {
                    libc::kill(libc::getpid(), libc::SIGSTOP);
                }
                libc::_exit(1)
            };
            let (_, status) = rustix::process::waitpid(Some(child), WaitOptions::UNTRACED).unwrap().unwrap();
            assert!(status.stopped(), "the change has failed");
            Self(child)
        }
    }
}

impl Drop for OtherProgram {
    fn drop(&mut self) {
        rustix::process::kill_process(self.0, Signal::KILL).unwrap();
        rustix::process::waitpid(Some(self.0), WaitOptions::empty()).unwrap();
    }
}

type Change = fn(&Path) -> io::Result<()>;

/// An ordinary user overrides the mode, and then restores it.
fn open_despite_mode(path: &Path) -> io::Result<File> {
    let open_file = || File::options().read(true).write(true).open(path);
    open_file().or_else(|_| {
        let permissions = path.metadata()?.permissions();
        fs::set_permissions(path, Permissions::from_mode(0o600))?;
        open_file().and_then(|file| file.set_permissions(permissions).map(|()| file))
    })
}

fn write_bytes(path: &Path) -> io::Result<()> {
    open_despite_mode(path)?.write_all_at(b"foreign", DAMAGE_OFFSET)
}

fn store_through_mapping(path: &Path, should_unmap: bool) -> io::Result<()> {
    let (file, protection) = (open_despite_mode(path)?, libc::PROT_READ | libc::PROT_WRITE);
    // SAFETY: the kernel chooses the address, and the file is longer than the offset.
    unsafe {
        let page =
            libc::mmap(std::ptr::null_mut(), 8, protection, libc::MAP_SHARED, file.as_raw_fd(), DAMAGE_OFFSET as i64);
        page.cast::<u64>().write_volatile(0);
        if should_unmap {
            libc::munmap(page, 8);
        }
    }
    Ok(())
}

/// Gives the other program's file the path, the size and the mode of the original.
fn replace_file(path: &Path) -> io::Result<()> {
    let other_path = path.with_extension("new");
    fs::copy(path, &other_path)?;
    write_bytes(&other_path).and_then(|()| fs::rename(&other_path, path))
}

/// Runs `change` after the first three quarters were read back: between two own writes, and also during one.
fn check_change(change: Change) {
    for (proof, is_during_write) in [(Proof::Monitored, false), (Proof::Monitored, true), (Proof::Portable, false)] {
        run_with_each_subject(proof, |_, transfer| {
            transfer.write_quarters(0..3);
            let (path, program) = (transfer.get_large_file(), Rc::new(Cell::new(None)));
            // Exceeds the resolution of an older kernel's timestamps.
            thread::sleep(Duration::from_millis(20));
            let (mut path, slot) = (Some(path), program.clone());
            let mut run_program = move || path.take().map(|path| slot.set(Some(OtherProgram::run(change, &path))));
            match is_during_write {
                true => set_interceptor(move |call| Ok(_ = (call == SystemCall::Write).then(&mut run_program))),
                false => drop(run_program()),
            }
            transfer.write_pieces(0..transfer.find_quarter(3) + 1).unwrap();
            clear_interceptor();
            // Both fail for a stored copy that was replaced.
            let _ = transfer.copy.checkpoint().and_then(|()| transfer.write_pieces(0..transfer.layout.piece_count()));
            assert_eq!(transfer.verify_copy(), None, "is_during_write={is_during_write}");
            drop(program.take().unwrap());
            // A replaced copy needs a new handle.
            if transfer.copy.is_valid() {
                transfer.repair_and_publish();
            }
        });
    }
}

#[test]
fn write_by_another_program_is_found() {
    check_change(write_bytes);
}

#[test]
fn write_that_restores_the_mtime_is_found() {
    check_change(|path| {
        let time = path.metadata()?.modified()?;
        write_bytes(path).and_then(|()| File::open(path)?.set_modified(time))
    });
}

#[test]
fn store_through_a_closed_mapping_is_found() {
    check_change(|path| store_through_mapping(path, true));
}

#[test]
fn store_through_an_open_mapping_is_found() {
    check_change(|path| store_through_mapping(path, false));
}

#[test]
fn truncation_is_found_although_the_length_is_restored() {
    check_change(|path| {
        let file = open_despite_mode(path)?;
        let (length, mut tail) = (file.metadata()?.len(), Vec::new());
        // The log of a stored copy follows its pieces.
        tail.resize(length.saturating_sub(CLIP_BYTES as u64) as usize, 0);
        file.read_exact_at(&mut tail, CLIP_BYTES as u64)?;
        file.set_len(DAMAGE_OFFSET).and_then(|()| file.set_len(length))?;
        file.write_all_at(&tail, CLIP_BYTES as u64)
    });
}

#[test]
fn punched_hole_is_found() {
    check_change(|path| {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(rustix::fs::fallocate(open_despite_mode(path)?, flags, DAMAGE_OFFSET, 4096)?)
    });
}

#[test]
fn replacement_is_found() {
    check_change(replace_file);
}

#[test]
fn move_of_the_project_to_another_volume_is_found() {
    for proof in [Proof::Monitored, Proof::Portable] {
        run_with_each_subject(proof, |_, transfer| {
            transfer.write_quarters(0..3);
            let (project, volume) = (transfer.root.path().join("project"), tempfile::tempdir_in("/dev/shm").unwrap());
            let moved_project = volume.path().join("project");
            assert!(
                std::process::Command::new("cp").arg("-a").args([&project, &moved_project]).status().unwrap().success()
            );
            // `mv` has copied the staging before this piece.
            transfer.write_pieces(transfer.find_quarter(3)..transfer.find_quarter(3) + 1).unwrap();
            fs::remove_dir_all(&project).and_then(|()| symlink(&moved_project, &project)).unwrap();
            let _ = transfer.copy.checkpoint();
            let _ = transfer.write_pieces(0..transfer.layout.piece_count());
            assert_eq!(transfer.verify_copy(), None);
            if transfer.copy.is_valid() {
                transfer.repair_and_publish();
            }
        });
    }
}

#[test]
fn write_that_the_volume_has_dropped_is_found_before_and_in_the_final_pass() {
    for quarter_index in [1, 3] {
        run_with_each_subject(Proof::Monitored, |_, transfer| {
            let lost_index = transfer.find_quarter(quarter_index);
            transfer.write_quarters(0..1);
            fail_calls(&[SystemCall::KeepWrite], Errno::IO);
            transfer.write_pieces(lost_index..lost_index + 1).unwrap();
            clear_interceptor();
            transfer.write_quarters(1..3);
            transfer.write_pieces(0..transfer.layout.piece_count()).unwrap();
            assert_eq!(transfer.verify_copy(), None);
            let missing_indexes = (0..transfer.layout.piece_count()).filter(|&index| !transfer.copy.has_piece(index));
            assert_eq!(Vec::from_iter(missing_indexes), [lost_index]);
            transfer.repair_and_publish();
        });
    }
}

#[test]
fn undisturbed_transfer_leaves_only_its_last_pieces_to_the_final_pass() {
    for proof in [Proof::Monitored, Proof::Portable] {
        run_with_each_subject(proof, |subject, transfer| {
            (0..3).for_each(|index| transfer.write_quarters(index..index + 1));
            let read_file: Change = |path| fs::read(path).map(drop);
            let _reader = (subject != Subject::Pin).then(|| OtherProgram::run(read_file, &transfer.get_large_file()));
            transfer.write_pieces(0..transfer.layout.piece_count()).unwrap();
            let (accepted_bytes, size_bytes) = (transfer.verify_copy().unwrap(), transfer.layout.size_bytes());
            // The last synced quarter is the lag.
            assert!((size_bytes * 45 / 100..size_bytes * 55 / 100).contains(&accepted_bytes), "{accepted_bytes}");
            // Only the first verification of a pin accepts earlier reads.
            assert_eq!(transfer.verify_copy(), Some(if subject == Subject::Pin { 0 } else { size_bytes }));
            transfer.repair_and_publish();
        });
    }
}

#[test]
fn ordinary_program_cannot_open_an_unfinished_file_for_writing() {
    run_with_each_subject(Proof::Portable, |_, transfer| {
        transfer.write_quarters(0..3);
        let error = File::options().write(true).open(transfer.get_large_file()).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::PermissionDenied);
        transfer.repair_and_publish();
    });
}

#[test]
fn root_without_the_reports_of_the_kernel_reads_everything_in_the_final_pass() {
    let _lock = TEST_LOCK.lock();
    let transfer = Transfer::new(Subject::File, Proof::Portable);
    transfer.write_quarters(0..3);
    transfer.write_quarters(3..4);
    assert_eq!(transfer.verify_copy() == Some(0), rustix::process::geteuid().is_root());
}

#[test]
fn short_reads_wait_while_a_sync_is_slow() {
    let _lock = TEST_LOCK.lock();
    let (transfer, barrier) = (Transfer::new(Subject::File, Proof::Monitored), Arc::new(Barrier::new(2)));
    let PieceCopy::Plaintext(copy) = &transfer.copy else { unreachable!() };
    let mut indexes = (0..transfer.layout.piece_count()).filter(|index| index % 4 != 0);
    indexes.try_for_each(|index| transfer.write_pieces(index..index + 1)).and_then(|()| copy.checkpoint()).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut barrier = Some(barrier.clone());
            set_interceptor(move |_| Ok(_ = barrier.take().map(|barrier| [barrier.wait(), barrier.wait()])));
            copy.checkpoint().unwrap();
        });
        barrier.wait();
        thread::sleep(Duration::from_millis(600));
        copy.read_behind_writes();
        let verified_bytes = copy.count_verified_bytes();
        barrier.wait();
        assert_eq!(verified_bytes, 0);
    });
    copy.read_behind_writes();
    assert!(copy.count_verified_bytes() > 0);
}

#[test]
fn transfer_continues_after_a_restart_and_reads_its_earlier_pieces_again() {
    run_with_each_subject(Proof::Portable, |subject, mut transfer| {
        transfer.write_quarters(0..2);
        let root = transfer.root.path();
        transfer.copy = match &transfer.copy {
            PieceCopy::Plaintext(copy) => {
                copy.close();
                let (outputs, stagings) = open_outputs(root);
                stagings[0].release_unwritten_blocks().unwrap();
                PieceCopy::Plaintext(outputs.resume_staging(&stagings[0], &build_key()).unwrap().unwrap())
            }
            PieceCopy::Sealed(_) => {
                let store = PieceStore::open(root.join("project")).unwrap();
                store.load_copies(|_| None).and_then(|_| store.check_writable()).unwrap();
                PieceCopy::Sealed(store.open_copy(FILE_ID).unwrap().unwrap())
            }
        };
        assert!((0..transfer.find_quarter(2)).all(|index| transfer.copy.read_piece(index).is_ok()));
        transfer.write_quarters(2..3);
        transfer.write_pieces(0..transfer.layout.piece_count()).unwrap();
        assert_eq!(transfer.verify_copy().unwrap() > 0, subject != Subject::Pin);
        transfer.repair_and_publish();
    });
}

#[test]
fn checkpoint_after_the_final_pass_causes_no_second_read() {
    for proof in [Proof::Monitored, Proof::Portable] {
        run_with_each_subject(proof, |subject, transfer| {
            if subject == Subject::Pin {
                return;
            }
            transfer.write_pieces(0..transfer.layout.piece_count()).unwrap();
            assert_eq!(transfer.verify_copy(), Some(0));
            // The ctime may be as coarse as the kernel's tick.
            thread::sleep(Duration::from_millis(20));
            transfer.copy.checkpoint().unwrap();
            assert_eq!(transfer.verify_copy(), Some(transfer.layout.size_bytes()));
        });
    }
}

#[test]
fn change_after_the_final_pass_is_found_by_the_publication() {
    let _lock = TEST_LOCK.lock();
    let transfer = Transfer::new(Subject::File, Proof::Monitored);
    let PieceCopy::Plaintext(copy) = &transfer.copy else { unreachable!() };
    transfer.write_quarters(0..4);
    assert!(transfer.verify_copy().is_some());
    thread::sleep(Duration::from_millis(20));
    write_bytes(&transfer.get_large_file()).unwrap();
    let result = copy.publish(transfer.digest, &Default::default(), || Ok(()));
    assert!(matches!(result, Err(StoreError::ReadBackMismatch { .. })), "{result:?}");
    transfer.repair_and_publish();
}
