//! Signs new entries on behalf of one device.
//!
//! No function here modifies the log. Each returns the entries to insert, in order, so that the caller can persist
//! them first. The list is empty if the log already has the requested state.

mod decisions;
mod files;
mod invitations;
mod leavers;
mod membership;
mod projects;
pub(crate) mod registers;
mod removal;
mod sends;
mod sites;
mod watches;
mod withholding;
mod wraps;

use reelswarm_crypto::{DeviceId, SigningKey};

pub use self::leavers::AdoptionPlan;
pub use self::membership::create_group;
pub use self::projects::ProjectCommand;
use crate::limits::AUTHORING_QUOTA_BYTES;
use crate::payload::Payload;
use crate::{AuthorError, Device, Keyring, Log, VerifiedEntry, sign_entry};

type AuthorResult = Result<Vec<VerifiedEntry>, AuthorError>;

#[derive(Clone, Copy)]
pub struct Author<'a> {
    log: &'a Log,
    signing_key: &'a SigningKey,
    keyring: &'a Keyring,
    root_key: Option<&'a SigningKey>,
}

impl<'a> Author<'a> {
    /// `signing_key` and `keyring` must belong to the same device.
    pub fn new(log: &'a Log, signing_key: &'a SigningKey, keyring: &'a Keyring) -> Self {
        Self { log, signing_key, keyring, root_key: None }
    }

    /// Permits the admission and removal of admins. `root_key` signs only the entries that need it.
    pub fn with_root_key(self, root_key: &'a SigningKey) -> Self {
        Self { root_key: Some(root_key), ..self }
    }

    fn device_id(&self) -> DeviceId {
        self.signing_key.device_id()
    }

    fn require_current(&self) -> Result<Device<'a>, AuthorError> {
        let device = self.log.get_device(self.device_id());
        device
            .filter(|device| device.is_current && !self.log.is_finalized(device.device_id))
            .ok_or(AuthorError::NotCurrent)
    }

    /// Keeps a correct member well below the quota at which other devices would refuse its entries.
    fn require_quota(&self) -> Result<(), AuthorError> {
        let used_bytes = self.log.get_used_bytes(self.require_current()?.member_id);
        (used_bytes < AUTHORING_QUOTA_BYTES).then_some(()).ok_or(AuthorError::QuotaExceeded { used_bytes })
    }

    fn sign_payload(&self, payload: &Payload) -> Result<VerifiedEntry, AuthorError> {
        Ok(sign_entry(self.signing_key, self.log.group_id(), payload)?)
    }
}
