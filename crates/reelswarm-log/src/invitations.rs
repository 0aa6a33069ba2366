//! Folds `Invite` entries, so that an invitation by one admin replaces those of all others for the same name.
//!
//! No other rule reads them. Only the inviting device does, when a joiner presents a token.

use std::collections::BTreeMap;

use reelswarm_crypto::{DeviceId, Digest};

use crate::payload::{Invite, Role};
use crate::register::{Register, WriteOutcome, write_register};
use crate::{EntryId, Log, MAX_SURVIVORS, VerifiedEntry};

/// A removed admin's entry still replaces earlier ones, unless it could leave no higher version for later ones.
pub(crate) const MAX_REMOVED_AUTHOR_VERSION: u64 = u64::MAX / 2;

/// Among the survivors of a removal, states that they include the digest of each name that its target had invited.
const INVITATIONS_MARKER: EntryId = EntryId::from_bytes([1; 32]);
/// Leaves room for the other lists that each part of a split removal repeats.
const MAX_KEPT_NAMES: usize = MAX_SURVIVORS / 5;

/// The latest `Invite` of each author, by name digest.
#[derive(Clone, Default)]
pub(crate) struct InviteTable(BTreeMap<Digest, BTreeMap<DeviceId, Register<Invite>>>);

impl InviteTable {
    pub fn write_invite(&mut self, entry: &VerifiedEntry, invite: Invite) -> WriteOutcome {
        let register = Register { version: invite.version, entry: entry.clone(), value: invite };
        write_register(self.0.entry(invite.name_digest).or_default(), entry.author(), register)
    }
}

/// An admin chooses its digests, and could make one equal to the ID of an entry that it withholds until its removal.
fn derive_survivor_id(name_digest: Digest) -> EntryId {
    EntryId::from_bytes(blake3::derive_key("reelswarm v2 invited name survivor", name_digest.as_bytes()))
}

impl Log {
    /// Returns the survivors with which a removal keeps the invitations of `author`. They stand for names, because a
    /// later invitation replaces the entry. An empty result keeps all, also later ones.
    pub(crate) fn list_invitation_survivors(&self, author: DeviceId) -> Vec<EntryId> {
        let names = self.invites.0.iter().filter(|(_, registers)| registers.contains_key(&author));
        let ids = Vec::from_iter(names.map(|(digest, _)| derive_survivor_id(*digest)).chain([INVITATIONS_MARKER]));
        if ids.len() <= MAX_KEPT_NAMES { ids } else { Vec::new() }
    }

    /// Whether `author` is rejected, and had not invited `name_digest` in the view of any admin who removed it.
    fn is_invitation_rejected(&self, author: DeviceId, name_digest: Digest) -> bool {
        let is_named = |id| self.membership.iter_valid_removals(author).any(|removal| removal.has_survivor(id));
        self.membership.is_rejected(author)
            && is_named(INVITATIONS_MARKER)
            && !is_named(derive_survivor_id(name_digest))
    }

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
            .filter(|(author, _)| !self.is_invitation_rejected(**author, name_digest))
            .map(|(_, register)| register.value)
            .collect();
        let latest_version = invites.iter().map(|invite| invite.version).max();
        invites.retain(|invite| Some(invite.version) == latest_version);
        invites
    }
}
