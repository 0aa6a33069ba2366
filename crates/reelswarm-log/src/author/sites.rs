//! Signs `Site` entries.

use super::{Author, AuthorResult};
use crate::{AuthorError, Payload, SiteChange};

impl Author<'_> {
    /// Raises `change.version` above that of all earlier changes. A change without an effect is signed too, since it has to
    /// override an earlier one that this device has not received.
    pub fn change_site(&self, mut change: SiteChange) -> AuthorResult {
        self.select_admin_key(false)?;
        change.validate()?;
        self.require_quota()?;
        if let Some(latest) = self.log.list_site_changes().last() {
            change.version = change.version.max(latest.version.checked_add(1).ok_or(AuthorError::SiteVersionOverflow)?);
        }
        Ok(vec![self.sign_payload(&Payload::Site(change))?])
    }
}
