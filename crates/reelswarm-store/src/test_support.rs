//! Helpers shared by the unit tests of this crate and of `reelswarm-media`.

use std::ffi::OsString;
use std::fs::{self, File};
use std::path::Path;

use rand::{Rng, RngExt, SeedableRng, rngs::StdRng};
use reelswarm_sys::USER_ATTRIBUTE_PREFIX;

/// Asserts that `$result` is the `StoreError` variant `$variant`.
#[macro_export]
macro_rules! assert_error {
    ($result:expr, $variant:ident) => {{
        let error = $result.err();
        assert!(matches!(error, Some($crate::StoreError::$variant { .. })), "unexpected error: {error:?}");
    }};
}
pub use assert_error;

pub fn generate_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(length as u64).fill_bytes(&mut bytes);
    bytes
}

/// Truncates the non-empty `bytes`, or randomizes a suffix or one byte of it.
pub fn mutate_bytes(bytes: &[u8], rng: &mut StdRng) -> Vec<u8> {
    let (mut mutated, index) = (bytes.to_vec(), rng.random_range(0..bytes.len()));
    match rng.random_range(0..6) {
        0 => mutated.truncate(index),
        1 => rng.fill_bytes(&mut mutated[index..]),
        2 => mutated[index] = b"/.\0"[rng.random_range(0..3)],
        _ => mutated[index] = rng.random(),
    }
    mutated
}

/// `offset` is a multiple of the page size.
#[cfg(test)]
#[allow(unsafe_code)]
pub fn is_page_cached(file: &File, offset: u64) -> bool {
    use std::os::fd::AsRawFd;

    let mut status = 0_u8;
    // SAFETY: the kernel chooses the address, the mapping is never dereferenced, and `mincore` writes one byte.
    unsafe {
        let page =
            libc::mmap(std::ptr::null_mut(), 1, libc::PROT_READ, libc::MAP_SHARED, file.as_raw_fd(), offset as i64);
        assert_eq!((libc::mincore(page, 1, (&raw mut status).cast()), libc::munmap(page, 1)), (0, 0));
    }
    status & 1 == 1
}

/// `name` is the portable name.
pub fn set_attribute(path: &Path, name: &str, value: &[u8]) {
    let name = [USER_ATTRIBUTE_PREFIX, name.as_bytes()].concat();
    reelswarm_sys::write_attribute(&File::open(path).unwrap(), &name, value).unwrap();
}

pub fn list_names(directory: &Path) -> Vec<OsString> {
    let mut names: Vec<_> = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    names.sort();
    names
}
