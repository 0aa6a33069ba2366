//! Covers the writes to a source that advance no timestamp: stores through a shared memory mapping, and a `write` call
//! that began before the source was opened. `journal/sources-and-outputs.md` has the experiments.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use crate::platform::{self, LeaseOutcome};

pub(crate) struct WriterDetector {
    has_lease_conflict: AtomicBool,
    initial_search: Arc<OnceLock<bool>>,
}

impl WriterDetector {
    pub fn new(root: &Path) -> Self {
        Self { has_lease_conflict: AtomicBool::new(false), initial_search: platform::start_mapping_search(root) }
    }

    /// Call it once for each descriptor, before its first read.
    pub fn inspect_file(&self, file: File) -> io::Result<SourceFile> {
        let outcome = platform::probe_lease(&file)?;
        self.has_lease_conflict.fetch_or(outcome == LeaseOutcome::Refused, Ordering::Relaxed);
        Ok(SourceFile { handle: file, needs_write_back: outcome == LeaseOutcome::Unavailable })
    }

    /// Call it after the last read.
    pub fn has_found_writer(&self, root: &Path) -> bool {
        let final_search = platform::start_mapping_search(root);
        self.has_lease_conflict.load(Ordering::Relaxed) || *self.initial_search.wait() || *final_search.wait()
    }
}

pub(crate) struct SourceFile {
    pub handle: File,
    needs_write_back: bool,
}

impl SourceFile {
    /// If the writers of the file are unknown, makes each later store to the range advance the ctime.
    pub fn prepare_read(&self, offset: u64, length: usize) -> io::Result<()> {
        if self.needs_write_back { platform::protect_dirty_pages(&self.handle, offset, length) } else { Ok(()) }
    }
}

#[cfg(all(test, target_os = "linux"))]
#[allow(unsafe_code)]
mod tests {
    use std::fs;
    use std::os::fd::AsRawFd;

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

    /// The file is beside the test binary, because `/tmp` may be a tmpfs, which has no write-back.
    #[test]
    fn store_after_write_back_advances_the_ctime() {
        let directory = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let path = directory.path().join("cut.mov");
        let store_byte = create_mapped_file(&path);
        let source = Source::open(&path).unwrap();
        SourceFile { handle: File::open(&path).unwrap(), needs_write_back: true }.prepare_read(0, 1).unwrap();
        store_byte(2);
        assert_error!(source.verify_unchanged(), SourceChanged);
    }
}
