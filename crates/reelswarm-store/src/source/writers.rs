//! Covers the writes to a source that advance no timestamp: stores through a shared memory mapping, a `write` call
//! that began before the source was opened, and the writes of another machine behind cached attributes.
//! `journal/sources-and-outputs.md` has the experiments.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use reelswarm_sys::LeaseOutcome;

use super::version::ItemVersion;
use crate::error::{IoContext, Result};
use crate::file_io::{bypass_page_cache, open_for_reading};

pub(super) struct WriterDetector {
    /// The source, and the targets of the links that it follows.
    roots: Vec<PathBuf>,
    has_lease_conflict: AtomicBool,
    initial_search: Arc<OnceLock<bool>>,
}

impl WriterDetector {
    pub fn new(roots: Vec<PathBuf>) -> Self {
        let initial_search = reelswarm_sys::start_mapping_search(&roots);
        Self { roots, has_lease_conflict: AtomicBool::new(false), initial_search }
    }

    /// Call it after the last read.
    pub fn has_found_writer(&self) -> bool {
        let final_search = reelswarm_sys::start_mapping_search(&self.roots);
        self.has_lease_conflict.load(Ordering::Relaxed) || *self.initial_search.wait() || *final_search.wait()
    }
}

pub(super) struct SourceFile {
    pub handle: File,
    path: PathBuf,
    needs_write_back: bool,
}

impl SourceFile {
    pub fn open(path: PathBuf, version: &ItemVersion, writers: &WriterDetector) -> Result<Self> {
        let result = open_for_reading(&path).and_then(|file| Ok((reelswarm_sys::probe_lease(&file)?, file)));
        if result.is_err() {
            version.check_file(fs::symlink_metadata(&path), &path)?;
        }
        let (outcome, handle) = result.add_context("open", &path)?;
        writers.has_lease_conflict.fetch_or(outcome == LeaseOutcome::Refused, Ordering::Relaxed);
        if !reelswarm_sys::is_every_write_observable(&handle, outcome) {
            version.require_second_read();
        }
        Ok(Self { handle, path, needs_write_back: outcome == LeaseOutcome::Unavailable })
    }

    /// Finds a writer that appeared during sealing. Also empties the page cache of a file that is read again,
    /// because that cache lacks the writes of other machines.
    pub fn reopen(path: PathBuf, version: &ItemVersion, writers: &WriterDetector) -> Result<()> {
        let file = Self::open(path, version, writers)?;
        if version.needs_second_read() {
            bypass_page_cache(&file.handle);
        }
        version.check_file(file.handle.metadata(), &file.path)
    }

    pub fn read_unchanged(&self, version: &ItemVersion, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let result = self.prepare_read(offset, buffer.len()).and_then(|()| self.handle.read_exact_at(buffer, offset));
        // A write updates the ctime before the data, so a check after the read covers the bytes that were read.
        version.check_file(self.handle.metadata(), &self.path)?;
        result.add_context("read", &self.path)
    }

    /// If the writers of the file are unknown, makes each later store to the range advance the ctime.
    fn prepare_read(&self, offset: u64, length: usize) -> std::io::Result<()> {
        if self.needs_write_back { reelswarm_sys::protect_dirty_pages(&self.handle, offset, length) } else { Ok(()) }
    }
}

#[cfg(all(test, target_os = "linux"))]
#[allow(unsafe_code)]
mod tests {
    use std::os::fd::AsRawFd;
    use std::path::Path;

    use reelswarm_crypto::{PieceLayout, hash_plaintext_piece};

    use super::*;
    use crate::Source;
    use crate::test_support::assert_error;

    fn create_mapped_file(path: &Path) -> impl Fn(u8) + use<> {
        fs::write(path, b"frame").unwrap();
        map_file(path)
    }

    /// Leaves the file with one dirty, mapped page and no descriptor. Returns a function that stores its first byte.
    fn map_file(path: &Path) -> impl Fn(u8) + use<> {
        let file = File::options().read(true).write(true).open(path).unwrap();
        // SAFETY: the kernel chooses the address, so the mapping replaces no memory.
        let page =
            unsafe { libc::mmap(std::ptr::null_mut(), 1, libc::PROT_WRITE, libc::MAP_SHARED, file.as_raw_fd(), 0) };
        assert_ne!(page, libc::MAP_FAILED);
        // SAFETY: the page is never unmapped, and the file is never truncated.
        let store_byte = move |value| unsafe { page.cast::<u8>().write_volatile(value) };
        // SAFETY: as above. After a load, tmpfs advances no timestamp for the first store either.
        unsafe { page.cast::<u8>().read_volatile() };
        store_byte(1);
        store_byte
    }

    #[test]
    fn second_read_detects_a_store_through_a_mapping() {
        let directory = tempfile::tempdir().unwrap();
        let file_path = directory.path().join("cut.mov");
        let store_byte = create_mapped_file(&file_path);
        for (value, path) in [(2, &*file_path), (3, directory.path())] {
            let source = Source::open(path).unwrap();
            let (layout, mut plaintext) =
                (PieceLayout::new(source.size_bytes()).unwrap(), vec![0; source.size_bytes() as usize]);
            source.read_at(0, &mut plaintext).unwrap();
            let hashes = [hash_plaintext_piece(layout, 0, &plaintext)];
            source.verify_content(layout, &hashes).unwrap();
            store_byte(value);
            assert_error!(source.verify_content(layout, &hashes), SourceChanged);
        }
    }

    #[test]
    fn mapping_that_is_created_after_the_read_is_detected_on_tmpfs() {
        for is_directory in [false, true] {
            let directory = tempfile::tempdir_in("/dev/shm").unwrap();
            let file_path = directory.path().join("cut.mov");
            fs::write(&file_path, b"frame").unwrap();
            let source = Source::open(if is_directory { directory.path() } else { &file_path }).unwrap();
            let layout = PieceLayout::new(source.size_bytes()).unwrap();
            let mut plaintext = vec![0; source.size_bytes() as usize];
            source.read_at(0, &mut plaintext).unwrap();
            let _store_byte = map_file(&file_path);
            assert_error!(source.verify_content(layout, &[hash_plaintext_piece(layout, 0, &plaintext)]), SourceChanged);
        }
    }

    /// The thread becomes an ordinary user, who gets no lease on the file of root.
    #[test]
    fn store_through_a_mapping_is_detected_on_tmpfs_without_a_lease() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let path = directory.path().join("cut.mov");
        let check_source = || {
            let store_byte = create_mapped_file(&path);
            if rustix::process::geteuid().is_root() {
                rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(65_534)).unwrap();
            }
            let (source, layout) = (Source::open(&path).unwrap(), PieceLayout::new(5).unwrap());
            let hashes = [source.read_piece(layout, 0, &mut [0; 5]).unwrap()];
            source.verify_content(layout, &hashes).unwrap();
            store_byte(2);
            assert_error!(source.verify_content(layout, &hashes), SourceChanged);
        };
        std::thread::scope(|scope| scope.spawn(check_source).join().unwrap());
    }

    /// The file is beside the test binary, because `/tmp` may be a tmpfs, which has no write-back.
    #[test]
    fn store_after_write_back_advances_the_ctime() {
        let directory = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let path = directory.path().join("cut.mov");
        let store_byte = create_mapped_file(&path);
        let source = Source::open(&path).unwrap();
        SourceFile { handle: File::open(&path).unwrap(), path, needs_write_back: true }.prepare_read(0, 1).unwrap();
        store_byte(2);
        assert_error!(source.verify_unchanged(), SourceChanged);
    }
}
