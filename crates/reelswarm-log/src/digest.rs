//! The index digest, which lets members compare their lists by one value.

use std::sync::OnceLock;

use reelswarm_crypto::{Digest, FileId};

use crate::{FileRef, FileState, Log};

/// For each value of a file reference's first byte, the hash and the number of the listed files. A change to one
/// file therefore costs a pass over 1/256 of them.
#[derive(Clone)]
pub(crate) struct DigestCache(Vec<OnceLock<(blake3::Hash, usize)>>);

impl Default for DigestCache {
    fn default() -> Self {
        Self(vec![OnceLock::new(); 1 << u8::BITS])
    }
}

impl DigestCache {
    pub fn invalidate_file(&mut self, file_id: FileId) {
        self.0[usize::from(FileRef::new(file_id).shard())].take();
    }
}

impl Log {
    /// Hashes the listed files and the current devices with their `DeviceInfo` and holdings. Logs with equal digests
    /// show identical member, file and seeder lists.
    pub fn compute_index_digest(&self) -> Digest {
        let mut input: Vec<u8> = (0..=u8::MAX).flat_map(|shard| *self.summarize_shard(shard).0.as_bytes()).collect();
        // An entry ID commits to the entry's kind and author, so the sequence needs no separators.
        for (admission, _) in self.membership.iter_devices().filter(|(_, is_current)| *is_current) {
            let founding = self.membership.get_founding_admission(admission.member_id);
            let admissions = founding.into_iter().chain([admission]).map(|admission| &admission.entry);
            let slots = self.holdings.iter_slots(admission.device_id).map(|(_, slot)| &slot.entry);
            for entry in admissions.chain(self.get_device_info_entry(admission.device_id)).chain(slots) {
                input.extend(entry.id().as_bytes());
            }
        }
        Digest::from_bytes(blake3::derive_key("reelswarm v1 index digest", &input))
    }

    /// Returns the length of `list_files`.
    pub fn count_files(&self) -> usize {
        (0..=u8::MAX).map(|shard| self.summarize_shard(shard).1).sum()
    }

    fn summarize_shard(&self, shard: u8) -> (blake3::Hash, usize) {
        *self.digest_cache.0[usize::from(shard)].get_or_init(|| {
            let (mut input, mut file_count) = (Vec::new(), 0);
            for (_, state, share) in self.files.iter_states(&self.membership, FileRef::get_shard_range(shard)) {
                let Some(share) = share.filter(|_| state.is_listed()) else { continue };
                file_count += 1;
                input.extend(share.id().as_bytes());
                input.push(u8::from(state == FileState::Conflicted));
                // The list shows the member of a removed device too, which the rest of the digest omits.
                if !self.is_current(share.author())
                    && let Some(member_id) = self.get_member_id(share.author())
                    && let Some(founding) = self.membership.get_founding_admission(member_id)
                {
                    input.extend(founding.entry.id().as_bytes());
                }
            }
            (blake3::hash(&input), file_count)
        })
    }
}
