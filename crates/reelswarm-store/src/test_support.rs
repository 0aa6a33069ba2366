//! Helpers shared by the unit tests.

use std::ffi::OsString;
use std::fs;
use std::path::Path;

use rand::{Rng, RngExt, SeedableRng, rngs::StdRng};

/// Asserts that `$result` is the `StoreError` variant `$variant`.
macro_rules! assert_error {
    ($result:expr, $variant:ident) => {{
        let error = $result.err();
        assert!(matches!(error, Some(crate::StoreError::$variant { .. })), "unexpected error: {error:?}");
    }};
}
pub(crate) use assert_error;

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

pub fn list_names(directory: &Path) -> Vec<OsString> {
    let mut names: Vec<_> = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    names.sort();
    names
}
