//! Caches the states of all files in 256 shards, for searches and for the index digest.
//!
//! A file belongs to the shard of its reference's first byte, so a change to it costs a pass over 1/256 of the files.

use std::sync::{Arc, OnceLock};

use reelswarm_crypto::{Digest, FileId};

use crate::snapshot::{FileSnapshot, ProjectFile, ShardFiles};
use crate::{FileRef, FileState, Log};

#[derive(Clone)]
struct Shard {
    files: ShardFiles,
    listed_count: usize,
    listed_hash: blake3::Hash,
    unconfirmed_ids: Vec<FileId>,
    /// For each file with a version link, the reference of its first version and its index in `files`. Sorted.
    links: Vec<(FileRef, usize)>,
    project_files: Arc<[ProjectFile]>,
}

#[derive(Clone)]
pub(crate) struct ShardCache(Vec<OnceLock<Shard>>);

impl Default for ShardCache {
    fn default() -> Self {
        Self(vec![OnceLock::new(); 1 << u8::BITS])
    }
}

impl ShardCache {
    pub fn invalidate_file(&mut self, file_id: FileId) {
        self.0[usize::from(FileRef::new(file_id).shard())].take();
    }
}

impl Log {
    /// Hashes the listed files and the current devices with their `DeviceInfo` and holdings. Logs with equal digests
    /// show identical member, file and seeder lists.
    pub fn compute_index_digest(&self) -> Digest {
        let mut input: Vec<u8> =
            (0..=u8::MAX).flat_map(|shard| *self.get_shard(shard).listed_hash.as_bytes()).collect();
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
        (0..=u8::MAX).map(|shard| self.get_shard(shard).listed_count).sum()
    }

    /// Iterates over the files that pass [`Self::is_file_unconfirmed`], unsorted.
    pub fn iter_unconfirmed_files(&self) -> impl Iterator<Item = FileId> {
        (0..=u8::MAX).flat_map(|shard| self.get_shard(shard).unconfirmed_ids.iter().copied())
    }

    /// Shares the cached shards, so it copies only the IDs of the unconfirmed files.
    pub fn snapshot_files(&self) -> FileSnapshot {
        let shards = (0..=u8::MAX).map(|shard| self.get_shard_files(shard).clone()).collect();
        let project_shards = (0..=u8::MAX).map(|shard| self.get_shard(shard).project_files.clone()).collect();
        FileSnapshot { shards, project_shards, unconfirmed_ids: self.iter_unconfirmed_files().collect() }
    }

    /// Iterates over the files of any member and state whose links name `first_ref` as their first version.
    pub(crate) fn iter_linked_files(&self, first_ref: FileRef) -> impl Iterator<Item = FileId> {
        (0..=u8::MAX).flat_map(move |shard| {
            let Shard { files, links, .. } = self.get_shard(shard);
            let links = links[links.partition_point(|link| link.0 < first_ref)..].iter();
            links.take_while(move |link| link.0 == first_ref).filter_map(|&(_, index)| files[index].1.file_id())
        })
    }

    pub(crate) fn get_shard_files(&self, shard: u8) -> &ShardFiles {
        &self.get_shard(shard).files
    }

    fn get_shard(&self, shard: u8) -> &Shard {
        self.shards.0[usize::from(shard)].get_or_init(|| {
            let describe_file = |(file_id, entries)| {
                let (state, entry) = self.files.derive_state(file_id, entries, &self.membership);
                Some((state, entry?.clone()))
            };
            let files: ShardFiles =
                self.files.iter_files(FileRef::get_shard_range(shard)).filter_map(describe_file).collect();
            let (mut input, mut listed_count) = (Vec::new(), 0);
            for (state, share) in files.iter().filter(|(state, _)| state.is_listed()) {
                listed_count += 1;
                input.extend(share.id().as_bytes());
                let is_unconfirmed = self.is_state_unconfirmed(*state, share);
                input.push(u8::from(*state == FileState::Conflicted) | u8::from(is_unconfirmed) << 1);
                // The list shows the member of a removed device too, which the rest of the digest omits.
                if !self.is_current(share.author())
                    && let Some(member_id) = self.get_member_id(share.author())
                    && let Some(member_name) = self.get_member_name(member_id)
                {
                    input.extend(member_id.as_bytes());
                    input.extend(blake3::hash(member_name.as_bytes()).as_bytes());
                }
            }
            let unconfirmed_files = files.iter().filter(|(state, entry)| self.is_state_unconfirmed(*state, entry));
            let unconfirmed_ids = unconfirmed_files.filter_map(|(_, entry)| entry.file_id()).collect();
            let entries = files.iter().map(|(_, entry)| entry).enumerate();
            let mut links = Vec::from_iter(
                entries.filter_map(|(index, entry)| Some((entry.read_version_link()?.first_ref, index))),
            );
            links.sort_unstable();
            let project_files = files.iter().filter_map(|(state, entry)| {
                Some(ProjectFile { project_id: entry.read_project_id()?, state: *state, entry: entry.clone() })
            });
            let project_files = project_files.collect();
            Shard { files, listed_count, listed_hash: blake3::hash(&input), unconfirmed_ids, links, project_files }
        })
    }
}
