//! Signs `Invite` entries.

use super::{Author, AuthorResult};
use crate::payload::{Invite, Payload, Role};
use crate::sign_entry;

impl Author<'_> {
    /// Announces an invitation for a new member with `role`. Raises `invite.version` above that of all earlier ones.
    pub fn announce_invitation(&self, mut invite: Invite, role: Role) -> AuthorResult {
        let signing_key = self.select_admin_key(role == Role::Admin)?;
        if let Some(latest) = self.log.list_latest_invites(invite.name_digest).first() {
            invite.version = invite.version.max(latest.version.saturating_add(1));
        }
        Ok(vec![sign_entry(signing_key, self.log.group_id(), &Payload::Invite(invite))?])
    }
}
