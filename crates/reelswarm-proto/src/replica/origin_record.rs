//! Stores the [`IndexOrigin`], so that a restart does not turn a copy of a stale index into evidence (invariant I4).

use super::ReplicaError;
use crate::durability::encode_value;
use crate::sync::IndexOrigin;

/// It is absent for [`IndexOrigin::Group`], as in the databases of earlier releases.
const RECORD_KEY: &[u8] = b"index-origin";

pub(super) struct OriginRecord {
    /// `None` after a failed write, which may or may not have reached the disk.
    stored_origin: Option<IndexOrigin>,
}

impl OriginRecord {
    pub fn load(local_records: &[(Vec<u8>, Vec<u8>)]) -> Result<(Self, IndexOrigin), ReplicaError> {
        let record = local_records.iter().find(|(key, _)| key == RECORD_KEY);
        let origin = record.map_or(Ok(IndexOrigin::Group), |(_, value)| postcard::from_bytes(value));
        let origin = origin.map_err(ReplicaError::InvalidRecord)?;
        Ok((Self { stored_origin: Some(origin) }, origin))
    }

    pub fn is_outdated(&self, origin: IndexOrigin) -> bool {
        self.stored_origin != Some(origin)
    }

    pub fn take_change(&mut self, origin: IndexOrigin) -> Option<(Vec<u8>, Option<Vec<u8>>)> {
        (self.stored_origin.replace(origin) != Some(origin))
            .then(|| (RECORD_KEY.to_vec(), (origin != IndexOrigin::Group).then(|| encode_value(&origin))))
    }

    pub fn handle_write_failure(&mut self) {
        self.stored_origin = None;
    }
}
