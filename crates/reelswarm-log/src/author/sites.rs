//! Signs `Site` entries.

use super::{Author, AuthorResult};
use crate::{AuthorError, Payload, SiteChange};

impl Author<'_> {
    /// Raises `change.version` above that of all earlier changes.
    pub fn change_site(&self, mut change: SiteChange) -> AuthorResult {
        self.select_admin_key(false)?;
        change.validate()?;
        let (sites, mut new_sites) = (self.log.compute_sites(), self.log.compute_sites());
        new_sites.apply_action(&change.site, &change.action);
        if new_sites == sites {
            return Ok(Vec::new());
        }
        self.require_quota()?;
        if let Some(latest) = self.log.list_site_changes().last() {
            change.version = change.version.max(latest.version.checked_add(1).ok_or(AuthorError::SiteVersionOverflow)?);
        }
        Ok(vec![self.sign_payload(&Payload::Site(change))?])
    }
}
