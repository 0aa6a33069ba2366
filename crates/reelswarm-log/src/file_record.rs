//! Carries the sealed metadata of a single file in its `Share`, as direct wraps to a key that no device can have.
//!
//! Every release accepts such wraps and ignores them (invariant I15). The record therefore arrives, is preserved and is
//! compacted together with its `Share`. An entry of a new kind could never be compacted.

use reelswarm_crypto::{CryptoError, DeviceId, DirectWrap, FileKey, TAG_BYTES};

use crate::VerifiedEntry;
use crate::limits::MAX_DIRECT_WRAPS;
use crate::payload::Payload;

/// The length of a record with its padding. A longer one would leave no direct wrap for a version link.
pub const MAX_FILE_RECORD_BYTES: usize = (MAX_DIRECT_WRAPS - 1) * DirectWrap::LENGTH - TAG_BYTES;

/// A point of small order, which no admission accepts.
pub(crate) const RECORD_RECIPIENT: DeviceId = DeviceId::from_bytes([0; _]);

/// Pads `record` with zeros, seals it and splits it. An empty record takes no wrap.
pub(crate) fn wrap_record(file_key: &FileKey, record: &[u8]) -> Vec<(DeviceId, DirectWrap)> {
    if record.is_empty() {
        return Vec::new();
    }
    let mut padded = record.to_vec();
    padded.resize((record.len() + TAG_BYTES).next_multiple_of(DirectWrap::LENGTH) - TAG_BYTES, 0);
    let sealed = file_key.seal_record(padded);
    sealed.as_chunks().0.iter().map(|chunk| (RECORD_RECIPIENT, DirectWrap::from_bytes(*chunk))).collect()
}

impl VerifiedEntry {
    /// Returns the padded record of a `Share`, or `None` if this entry has none.
    pub fn open_file_record(&self, file_key: &FileKey) -> Option<Result<Vec<u8>, CryptoError>> {
        let Payload::Share { wraps, .. } = self.decode_payload()? else { return None };
        let chunks = wraps.devices.iter().filter(|(device_id, _)| *device_id == RECORD_RECIPIENT);
        let sealed: Vec<u8> = chunks.flat_map(|(_, wrap)| *wrap.as_bytes()).collect();
        (!sealed.is_empty()).then(|| file_key.open_record(sealed))
    }
}
