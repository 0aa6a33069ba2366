//! Links each share of a watch to the earlier shares of the same item.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use reelswarm_crypto::FileId;
use reelswarm_log::FileState;
use reelswarm_proto::replica::Replica;
use serde::{Deserialize, Serialize};

use super::tracked_map::TrackedMap;
use crate::catalog::find_file_name;

/// The first version of each item. Unlike a later one, it identifies the stack after its retraction too.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct VersionStacks(pub TrackedMap<FileId>);

impl VersionStacks {
    /// Returns the version that the next share of the item `name` replaces. After a fork, it prefers the branch of the watch.
    pub fn select_replaced(&self, replica: &Replica, name: &Path) -> Option<FileId> {
        let first_id = *self.0.get(&build_key(name))?;
        let (stack, name) = (replica.log().get_version_stack(first_id).ok()?, name.to_string_lossy());
        let versions = stack
            .iter_versions()
            .filter(|version| matches!(version.state, FileState::Live | FileState::Offered) && !version.is_unconfirmed);
        let replaced = versions.max_by_key(|version| {
            let has_same_name = find_file_name(replica, version.file_id).is_some_and(|other| other == name);
            (!version.is_replaced, version.file_id.device() == first_id.device(), has_same_name)
        });
        replaced.map(|version| version.file_id)
    }

    pub fn start_stack(&mut self, name: &Path, first_id: FileId) {
        self.0.insert(build_key(name), first_id);
    }

    /// Iterates over the key and the first version of each item.
    pub fn iter_first_versions(&self) -> impl Iterator<Item = (String, FileId)> {
        self.0.iter().map(|(key, file_id)| (key.clone(), *file_id))
    }

    pub fn contains_item(&self, name: &Path) -> bool {
        self.0.contains_key(&build_key(name))
    }
}

/// `name` is relative to the watched directory. Distinguishes names that are not UTF-8, which a lossy conversion would
/// link to each other.
pub(super) fn build_key(name: &Path) -> String {
    name.as_os_str().as_bytes().escape_ascii().to_string()
}

/// The inverse of [`build_key`].
pub(super) fn decode_key(key: &str) -> PathBuf {
    let mut bytes = key.bytes();
    let decode_byte = || match bytes.next()? {
        b'\\' => match bytes.next()? {
            b'x' => u8::from_str_radix(str::from_utf8(&[bytes.next()?, bytes.next()?]).ok()?, 16).ok(),
            b'n' => Some(b'\n'),
            b'r' => Some(b'\r'),
            b't' => Some(b'\t'),
            byte => Some(byte),
        },
        byte => Some(byte),
    };
    OsString::from_vec(std::iter::from_fn(decode_byte).collect()).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_of_every_byte_round_trips() {
        let name = PathBuf::from(OsString::from_vec((1..=u8::MAX).collect()));
        assert_eq!(decode_key(&build_key(&name)), name);
    }
}
