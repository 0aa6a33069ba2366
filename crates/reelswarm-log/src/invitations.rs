//! Folds `Invite` entries, so that an invitation by one admin replaces those of all others for the same name.
//!
//! No other rule reads them. Only the inviting device does, when a joiner presents a token.

use std::collections::BTreeMap;

use reelswarm_crypto::{DeviceId, Digest};

use crate::payload::{Invite, Role};
use crate::register::{Register, WriteOutcome, write_register};
use crate::{Log, VerifiedEntry};

/// A removed admin's invitation still replaces earlier ones, unless it could leave no higher version for later ones.
const MAX_REMOVED_AUTHOR_VERSION: u64 = u64::MAX / 2;

/// The latest `Invite` of each author, by name digest.
#[derive(Clone, Default)]
pub(crate) struct InviteTable(BTreeMap<Digest, BTreeMap<DeviceId, Register<Invite>>>);

impl InviteTable {
    pub fn write_invite(&mut self, entry: &VerifiedEntry, invite: Invite) -> WriteOutcome {
        let register = Register { version: invite.version, entry: entry.clone(), value: invite };
        write_register(self.0.entry(invite.name_digest).or_default(), entry.author(), register)
    }
}

impl Log {
    /// Returns the invitations for `name_digest` that no other one replaces. Several exist only if they were concurrent.
    pub fn list_latest_invites(&self, name_digest: Digest) -> Vec<Invite> {
        let has_authority = |author, version| {
            self.root_id() == Some(author)
                || self.get_device(author).is_some_and(|device| {
                    device.role == Role::Admin && (device.is_current || version <= MAX_REMOVED_AUTHOR_VERSION)
                })
        };
        let mut invites: Vec<Invite> = (self.invites.0.get(&name_digest).into_iter().flatten())
            .filter(|(author, register)| has_authority(**author, register.version))
            .map(|(_, register)| register.value)
            .collect();
        let latest_version = invites.iter().map(|invite| invite.version).max();
        invites.retain(|invite| Some(invite.version) == latest_version);
        invites
    }
}
