//! Signs `Genesis` and `Admit` entries.

use std::collections::BTreeSet;

use rand::CryptoRng;
use reelswarm_crypto::{EpochKey, SigningKey};

use super::wraps::wrap_to_device;
use super::{Author, AuthorResult};
use crate::entry::GENESIS_GROUP_ID;
use crate::file_record::RECORD_RECIPIENT;
use crate::keyring::compute_commitment;
use crate::limits::{MAX_INHERITED_EPOCHS, MAX_INHERITED_FILES};
use crate::payload::{Admit, Epoch, Genesis, Invitation, JoinRequest, Payload, Role, Wraps};
use crate::share_extensions::EXTENSION_RECIPIENT;
use crate::version_link::LINK_RECIPIENT;
use crate::{AuthorError, GroupId, Keyring, Log, TokenId, VerifiedEntry, sign_entry};

/// Returns the ID and the first entries of a new group, whose only device is an admin.
pub fn create_group(
    root_key: &SigningKey,
    device_key: &SigningKey,
    keyring: &Keyring,
    group_name: &str,
    member_name: &str,
    rng: &mut impl CryptoRng,
) -> Result<(GroupId, Vec<VerifiedEntry>), AuthorError> {
    let genesis = sign_entry(root_key, GENESIS_GROUP_ID, &Payload::Genesis(Genesis { group_name: group_name.into() }))?;
    let group_id = genesis.group_id();
    let mut entries = vec![genesis];
    let log = Log::load(group_id, entries.clone());
    let invitation = Invitation::Member { name: member_name.into(), role: Role::Admin };
    let request = JoinRequest::sign(device_key, keyring.public_key(), group_id, device_key.device_id(), invitation);
    entries.extend(Author::new(&log, device_key, keyring).with_root_key(root_key).admit_device(request, rng)?);
    Ok((group_id, entries))
}

impl<'a> Author<'a> {
    /// Checks that `admit_device` would accept a request for `invitation` now.
    pub fn check_invitation(&self, invitation: &Invitation) -> Result<(), AuthorError> {
        self.select_admission_key(invitation).map(|_| ())
    }

    /// Admits the device that signed `request`, and starts an epoch for it and the current devices.
    ///
    /// A new device that holds the root key may admit itself, by naming itself as the inviter.
    pub fn admit_device(&self, request: JoinRequest, rng: &mut impl CryptoRng) -> AuthorResult {
        self.admit_device_with_token(request, None, rng)
    }

    /// As [`Self::admit_device`], and records `token_id` for [`Log::find_token_redeemer`].
    pub fn admit_device_with_token(
        &self,
        request: JoinRequest,
        token_id: Option<TokenId>,
        rng: &mut impl CryptoRng,
    ) -> AuthorResult {
        request.validate(self.log.group_id())?;
        if request.inviter != self.device_id() {
            return Err(AuthorError::WrongInviter);
        }
        if self.log.membership.is_known(request.device_id) {
            return Err(AuthorError::DuplicateDevice(request.device_id));
        }
        let signing_key = self.select_admission_key(&request.invitation)?;

        let mut entries = Vec::new();
        let key = EpochKey::generate(rng);
        let commitment = compute_commitment(&key, signing_key.device_id());
        let context = commitment.as_bytes();
        let is_self_admission = request.device_id == self.device_id();
        let mut wraps =
            if is_self_admission { Wraps::default() } else { self.wrap_for_group(&key, context, &mut entries, rng)? };
        wraps.devices.push((request.device_id, wrap_to_device(request.agreement_key, context, &key, rng)));
        let epoch = Epoch { commitment, wraps };
        let mut admit = Admit { request, epoch, inherited_epochs: Vec::new(), inherited_files: Vec::new(), token_id };
        if matches!(admit.request.invitation, Invitation::Device { .. }) {
            self.add_inherited_keys(&mut admit, rng);
        }
        entries.push(sign_entry(signing_key, self.log.group_id(), &Payload::Admit(admit))?);
        Ok(entries)
    }

    fn select_admission_key(&self, invitation: &Invitation) -> Result<&'a SigningKey, AuthorError> {
        invitation.validate()?;
        match invitation {
            Invitation::Device { member_id } if *member_id == self.require_current()?.member_id => {
                self.require_quota().map(|()| self.signing_key)
            }
            Invitation::Device { .. } => Err(AuthorError::WrongInviter),
            Invitation::Member { name, role } => {
                let signing_key = self.select_admin_key(*role == Role::Admin)?;
                let is_taken = self.log.iter_current_devices().any(|device| device.member_name == name);
                if is_taken { Err(AuthorError::DuplicateMemberName(name.clone())) } else { Ok(signing_key) }
            }
        }
    }

    pub(super) fn select_admin_key(&self, requires_root: bool) -> Result<&'a SigningKey, AuthorError> {
        if requires_root {
            let root_key = self.root_key.ok_or(AuthorError::RootKeyRequired)?;
            (self.log.root_id() == Some(root_key.device_id())).then_some(root_key).ok_or(AuthorError::WrongRootKey)
        } else {
            (self.require_current()?.role == Role::Admin).then_some(self.signing_key).ok_or(AuthorError::NotAdmin)
        }
    }

    /// Passes on the keys that were wrapped directly to this device; the joiner derives the others from them. If they
    /// exceed a limit, the epochs that lead to a retained file have priority.
    fn add_inherited_keys(&self, admit: &mut Admit, rng: &mut impl CryptoRng) {
        let recipient = admit.request.agreement_key;
        let keys = self.keyring.derive_keys(self.log);
        let mut sources: Vec<_> =
            keys.epochs.iter().filter(|(epoch_id, epoch)| epoch.source_id == **epoch_id).collect();
        let mut needed_ids = BTreeSet::new();
        for (file_id, entries) in self.log.files.iter_files(..) {
            // Unwrapping every key of a large index would take a third of a second.
            if sources.len() <= MAX_INHERITED_EPOCHS && !entries.iter().any(has_direct_wraps) {
                continue;
            }
            match self.keyring.open_file_entries(&keys, &self.log.list_file_entries(file_id)) {
                Some((_, Some(source_id))) => _ = needed_ids.insert(source_id),
                Some((file_key, None)) if admit.inherited_files.len() < MAX_INHERITED_FILES => {
                    let context = self.log.get_file_audience(file_id).build_wrap_context(file_id);
                    admit.inherited_files.push((file_id, wrap_to_device(recipient, &context, &file_key, rng)));
                }
                _ => {}
            }
        }
        sources.sort_by_key(|(epoch_id, _)| !needed_ids.contains(*epoch_id));
        sources.truncate(MAX_INHERITED_EPOCHS);
        for (epoch_id, epoch) in sources {
            admit
                .inherited_epochs
                .push((*epoch_id, wrap_to_device(recipient, epoch.commitment.as_bytes(), &epoch.key, rng)));
        }
    }
}

fn has_direct_wraps(entry: &VerifiedEntry) -> bool {
    let wraps = entry.decode_payload().and_then(Payload::into_file_wraps);
    wraps.is_some_and(|(_, wraps)| {
        wraps
            .devices
            .iter()
            .any(|(device_id, _)| ![RECORD_RECIPIENT, LINK_RECIPIENT, EXTENSION_RECIPIENT].contains(device_id))
    })
}
