//! Remembers the files that the user has unseeded, beyond the deletion of their copies.
//!
//! Otherwise the only device of a site would receive such a file again as soon as `gc` had deleted it.

use std::collections::BTreeSet;

use reelswarm_crypto::FileId;

use super::records::{decode_record, encode_value};
use crate::error::ReplicaError;

/// Outside `replica/`, where earlier releases refuse unknown keys.
const KEY_PREFIX: &[u8] = b"declined/";

#[derive(Default)]
pub(super) struct DeclinedFiles {
    file_ids: BTreeSet<FileId>,
    dirty_ids: BTreeSet<FileId>,
    /// The files of the outstanding write.
    writing_ids: BTreeSet<FileId>,
}

impl DeclinedFiles {
    pub fn load(local_records: &[(Vec<u8>, Vec<u8>)]) -> Result<Self, ReplicaError> {
        let keys = local_records.iter().filter_map(|(key, _)| key.strip_prefix(KEY_PREFIX));
        Ok(Self { file_ids: keys.map(decode_record).collect::<Result<_, _>>()?, ..Self::default() })
    }

    pub fn is_declined(&self, file_id: FileId) -> bool {
        self.file_ids.contains(&file_id)
    }

    pub fn iter_file_ids(&self) -> impl Iterator<Item = FileId> {
        self.file_ids.iter().copied()
    }

    pub fn set_declined(&mut self, file_id: FileId, is_declined: bool) {
        if if is_declined { self.file_ids.insert(file_id) } else { self.file_ids.remove(&file_id) } {
            self.dirty_ids.insert(file_id);
        }
    }

    pub fn has_dirty_records(&self) -> bool {
        !self.dirty_ids.is_empty()
    }

    /// Encodes the dirty records for one write, whose result [`Self::finish_write`] must report.
    pub fn start_write(&mut self) -> Vec<(Vec<u8>, Option<Vec<u8>>)> {
        self.writing_ids = std::mem::take(&mut self.dirty_ids);
        let encode_record =
            |&file_id| ([KEY_PREFIX, &encode_value(&file_id)].concat(), self.is_declined(file_id).then(Vec::new));
        self.writing_ids.iter().map(encode_record).collect()
    }

    pub fn finish_write(&mut self, is_durable: bool) {
        let file_ids = std::mem::take(&mut self.writing_ids);
        if !is_durable {
            self.dirty_ids.extend(file_ids);
        }
    }
}
