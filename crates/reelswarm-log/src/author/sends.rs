//! Signs the `Grant`s that send a file.

use reelswarm_crypto::FileId;

use super::{Author, AuthorResult};
use crate::limits::MAX_DIRECT_WRAPS;
use crate::{FileState, Recipient, ShareExtension, Wraps, wrap_extensions};

impl Author<'_> {
    /// Sends a live file of this member, or one that is still being sealed.
    pub fn send_file(&self, file_id: FileId, recipients: &[Recipient], sent_at_unix_seconds: u64) -> AuthorResult {
        self.require_sharer(file_id)?;
        if self.log.get_file_state(file_id) != FileState::Offered {
            self.require_state(file_id, FileState::Live)?;
        }
        self.require_quota()?;
        self.sign_sends(file_id, recipients, sent_at_unix_seconds)
    }

    /// Also for a file whose `Offer` goes into the same write. One entry names up to 77 members or devices.
    pub fn sign_sends(&self, file_id: FileId, recipients: &[Recipient], sent_at_unix_seconds: u64) -> AuthorResult {
        if recipients.is_empty() {
            return Ok(Vec::new());
        }
        let devices = wrap_extensions(&[ShareExtension::Recipients(recipients.to_vec(), sent_at_unix_seconds)]);
        if devices.len() <= MAX_DIRECT_WRAPS || recipients.len() == 1 {
            return Ok(vec![self.sign_grant(file_id, Wraps { epochs: Vec::new(), devices })?]);
        }
        let (first, second) = recipients.split_at(recipients.len() / 2);
        let [first, second] = [first, second].map(|half| self.sign_sends(file_id, half, sent_at_unix_seconds));
        Ok([first?, second?].concat())
    }
}
