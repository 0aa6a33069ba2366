//! Marks a share with its origin, so that a watch recognizes its own shares in the log after a restore.
//!
//! The mark follows the sealed record of the `Share`, where every release ignores it. Only the sharing device can
//! compute it, so it shows no path to other members.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use reelswarm_crypto::FileId;

use super::Transfers;

const SIGNATURE_CONTEXT: &str = "reelswarm v1 share origin";
/// Fits into the padding of the record of a directory, and of a file without attributes.
const MARK_BYTES: usize = 16;

impl Transfers {
    /// Returns whether this device has shared `file_id` with that `origin`. `None` if the `Share` or its key is
    /// missing, or if its record may have had no room for a mark.
    pub(crate) fn has_origin(&self, file_id: FileId, origin: &Path) -> Option<bool> {
        let catalog = &self.context.catalog;
        let file_key = catalog.unwrap_file_key(file_id).ok()??;
        let record = catalog.get_share_entry(file_id)?.open_file_record(&file_key)?.ok()?;
        let mark = self.compute_origin_mark(origin);
        let has_mark = record.windows(MARK_BYTES).any(|window| window == mark);
        (has_mark || record.len() < self.get_record_limit(file_id)).then_some(has_mark)
    }

    /// An empty `record` stays empty, because a reader would take the mark for its content.
    pub(super) fn append_origin_mark(&self, file_id: FileId, record: &mut Vec<u8>, origin: &Path) {
        if !record.is_empty() && record.len() + MARK_BYTES <= self.get_record_limit(file_id) {
            record.extend(self.compute_origin_mark(origin));
        }
    }

    pub(super) fn get_record_limit(&self, file_id: FileId) -> usize {
        self.context.replica.read_log(|log| log.get_record_limit(file_id))
    }

    /// An Ed25519 signature is deterministic.
    fn compute_origin_mark(&self, origin: &Path) -> [u8; MARK_BYTES] {
        let signature = self.context.signing_key.sign(SIGNATURE_CONTEXT, origin.as_os_str().as_bytes());
        *blake3::hash(signature.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}
