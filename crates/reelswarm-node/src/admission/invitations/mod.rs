//! Issues tokens, and admits the joiners that present them.
//!
//! Invariant: a token admits at most one device. A token for a new member ends when any admin invites the same name
//! again, or when a member with that name is admitted.

mod table;
mod unused;

use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::seq::SliceRandom;
use reelswarm_crypto::{DeviceId, Digest};
use reelswarm_log::{AuthorError, Invitation, Invite, JoinRequest, Log, Role, TokenId};
use reelswarm_proto::replica::Command;
use reelswarm_proto::version::Appended;

use self::table::InvitationRecord;
pub(crate) use self::table::InvitationTable;
pub(super) use self::table::refuse_token;
pub use self::unused::{UnusedInvitation, list_invitations, revoke_invitation};
use super::enrollment::MAX_ENROLLED_DEVICE_COUNT;
use super::views::Invitee;
use super::{Token, TokenEnrollment};
use crate::admission::Admission;
use crate::audit::AuditAction;
use crate::blocking::run_blocking;
use crate::catalog::{check_new_name, count_named_members};
use crate::data_directory::{EntryList, TokenMarker};
use crate::error::{ErrorKind, NodeError};
use crate::rpc::{FindRedeemer, TokenSecret, VoucherTerms};
use crate::text::fold_member_name;
use crate::wall_clock::get_unix_seconds;

pub const DEFAULT_INVITATION_LIFETIME: Duration = Duration::from_hours(7 * 24);
const MAX_INVITATION_LIFETIME_DAYS: u64 = 365;
/// How long a token that a device issues before it has reconciled works without that. The only surviving device of a
/// group could otherwise admit nobody.
const UNRECONCILED_LIFETIME_SECONDS: u64 = 600;
/// Devices that are asked whether a token of an earlier run was used.
const QUERIED_DEVICE_COUNT: usize = 16;
/// Answers that suffice in a large group, most of whose laptops may be asleep.
const MAX_REQUIRED_ANSWER_COUNT: usize = 4;

/// Covers `invitation`, so that a joiner who edits the name or the role in its token presents an unknown token.
pub(crate) fn compute_token_id(secret: &TokenSecret, invitation: &Invitation) -> TokenId {
    let material = postcard::to_stdvec(&(secret, invitation)).expect("postcard encodes every invitation");
    TokenId::from_bytes(blake3::derive_key("reelswarm v1 token key", &material))
}

fn compute_name_digest(name: &str) -> Digest {
    Digest::from_bytes(blake3::derive_key("reelswarm v2 member name", fold_member_name(name).as_bytes()))
}

/// Fails if `log` shows that the token for the new member `name` has ended.
fn check_member_token(log: &Log, token_id: TokenId, name: &str) -> Result<(), NodeError> {
    let invites = log.list_latest_invites(compute_name_digest(name));
    let former_member_count = match invites.iter().find(|invite| invite.token_id == token_id) {
        Some(invite) => invite.former_member_count,
        // Release 0.1.0 did not announce its tokens, so such a token may be older than any former member.
        None if invites.is_empty() => 0,
        None => return Err(refuse_token(&format!("was replaced by a later invitation for {name:?}"))),
    };
    if count_named_members(log, name) > former_member_count {
        return Err(refuse_token(&format!("has ended, because a member named {name:?} joined with another token")));
    }
    check_new_name(log, name)
}

impl Admission {
    /// The token of an admin reads the root key from `root_key_path` again when it is redeemed.
    pub async fn create_invitation(
        &self,
        invitee: Invitee,
        device_count: Option<u32>,
        lifetime: Duration,
        root_key_path: Option<&Path>,
    ) -> Result<super::Invitation, NodeError> {
        if lifetime.is_zero() || lifetime > Duration::from_hours(24 * MAX_INVITATION_LIFETIME_DAYS) {
            let message = format!("an invitation must expire after 1 second to {MAX_INVITATION_LIFETIME_DAYS} days");
            return Err(NodeError::new(ErrorKind::Usage, message));
        }
        if let Some(count) = device_count
            && !(matches!(invitee, Invitee::Member { .. }) && (1..=MAX_ENROLLED_DEVICE_COUNT).contains(&count))
        {
            let message = format!(
                "the device count is {count}, expected 1 to {MAX_ENROLLED_DEVICE_COUNT}, for a member that is no admin"
            );
            return Err(NodeError::new(ErrorKind::Usage, message));
        }
        self.replica.wait_until_synced().await;
        if self.replica.is_removed() {
            return Err(AuthorError::NotCurrent.into());
        }
        let root_key_path = root_key_path.filter(|_| matches!(invitee, Invitee::Admin { .. }));
        let root_key = self.root_keys.load_root_key(root_key_path).await?;
        let invite_member = |name: &str, role| Invitation::Member { name: name.trim().to_owned(), role };
        let (invitation, audit_detail) = match invitee {
            Invitee::Member { name } => (invite_member(&name, Role::Regular), format!("member {name}")),
            Invitee::Admin { name } => (invite_member(&name, Role::Admin), format!("admin {name}")),
            Invitee::Device => {
                (Invitation::Device { member_id: self.get_member_id() }, "another device of this member".to_owned())
            }
        };
        match &root_key {
            Some(root_key) => self
                .replica
                .read_replica(|replica| replica.get_author().with_root_key(root_key).check_invitation(&invitation))?,
            None => self.replica.read_replica(|replica| replica.get_author().check_invitation(&invitation))?,
        }

        let (secret, now) = (rand::random(), get_unix_seconds());
        let (token_id, expires_at) = (compute_token_id(&secret, &invitation), now + lifetime.as_secs());
        let mut announcement = None;
        if let Invitation::Member { name, role } = &invitation {
            let former_member_count =
                self.replica.read_log(|log| check_new_name(log, name).map(|()| count_named_members(log, name)))?;
            // The clock orders the invitations of two admins that have not seen each other's.
            let invite = Invite { name_digest: compute_name_digest(name), version: now, token_id, former_member_count };
            announcement = Some(Command::Invite { invite, role: *role, root_key });
        }
        self.store_token(token_id, invitation.clone(), expires_at, root_key_path.map(Path::to_owned), now).await?;
        if let Some(command) = announcement {
            self.replica.run_command(command).await?;
        }
        self.audit_log.record_action(AuditAction::Invite, None, audit_detail);
        let inviter_addresses = self.replica.get_addresses();
        let enrollment = match (&invitation, device_count) {
            (Invitation::Member { name, .. }, Some(device_count)) => {
                let (inviter, member_name) = (self.replica.device_id(), name.clone());
                let terms = VoucherTerms { inviter, member_name, token_id, device_count, expires_at };
                Some(TokenEnrollment { voucher: self.rpc.sign_voucher(terms), contacts: self.select_token_contacts() })
            }
            _ => None,
        };
        let token = Token {
            group_id: self.replica.group_id(),
            inviter: self.replica.device_id(),
            inviter_addresses,
            invitation,
            secret,
            gateway_access: Appended(Some(self.rpc.issue_gateway_access(expires_at))),
            enrollment: Appended(Some(enrollment)),
        };
        Ok(super::Invitation { token: token.encode_within_limit(), expires_at })
    }

    async fn store_token(
        &self,
        token_id: TokenId,
        invitation: Invitation,
        expires_at: u64,
        root_key_path: Option<PathBuf>,
        now: u64,
    ) -> Result<(), NodeError> {
        let marker_time =
            self.access_marker(token_id, move |marker| marker.create_file(root_key_path.as_deref())).await?;
        let is_reconciled = self.replica.read_replica(|replica| replica.has_reconciled_since_resume());
        let unreconciled_expires_at = if is_reconciled { 0 } else { now + UNRECONCILED_LIFETIME_SECONDS };
        let record = InvitationRecord {
            expires_at,
            redeemed_by: None,
            marker_time,
            is_from_this_run: true,
            unreconciled_expires_at,
            invitation: Some(invitation),
        };
        let result = self.state.invitations.lock().add_token(token_id, record, now);
        if let Some(obsolete_id) = *result.as_ref().unwrap_or(&Some(token_id)) {
            self.access_marker(obsolete_id, TokenMarker::delete_file).await?;
        }
        let batch = self.state.invitations.lock().build_batch(result?.into_iter().chain([token_id]));
        self.replica.commit_batch(batch).await
    }

    async fn access_marker<T: Send + 'static>(
        &self,
        token_id: TokenId,
        access: impl FnOnce(&TokenMarker) -> Result<T, NodeError> + Send + 'static,
    ) -> Result<T, NodeError> {
        let marker = TokenMarker::new(&self.directory, token_id);
        run_blocking(move || access(&marker)).await
    }

    /// A device that is already admitted needs no token, so it can repeat its join after the token has expired.
    pub(super) async fn admit_joiner(&self, secret: &TokenSecret, request: JoinRequest) -> Result<(), NodeError> {
        let (joiner, now) = (request.device_id, get_unix_seconds());
        if self.replica.read_log(|log| log.is_current(joiner)) {
            return Ok(());
        }
        let token_id = compute_token_id(secret, &request.invitation);
        let marker_time = self.access_marker(token_id, TokenMarker::find_change_time).await?;
        // An invalid token neither waits nor causes a scan of the log.
        let record = self.state.invitations.lock().check_token(token_id, joiner, marker_time, now)?.clone();
        self.replica.wait_until_synced().await;
        self.check_logged_state(token_id, &request, &record)?;
        if !self.replica.read_replica(|replica| replica.has_reconciled_since_resume())
            && now > record.unreconciled_expires_at
        {
            return Err(postpone_join("has reached no other device since it started or woke"));
        }
        if !record.is_from_this_run {
            self.query_redeemer(token_id, joiner).await?;
        }
        let root_key_path = self.access_marker(token_id, TokenMarker::read_root_key_path).await?;
        let root_key = self.root_keys.load_root_key(root_key_path.as_deref()).await.map_err(|error| {
            tracing::warn!(%error, "cannot admit an admin");
            NodeError::other(
                "the inviting device cannot read the root key; ask its admin to connect the key's drive, then run the \
                 same command again",
            )
        })?;

        // Two joiners with different spellings of one name must not both pass the check.
        let _admission_guard = self.state.admission_lock.lock().await;
        self.check_logged_state(token_id, &request, &record)?;
        self.state.invitations.lock().check_token(token_id, joiner, marker_time, now)?.redeemed_by = Some(joiner);
        let batch = self.state.invitations.lock().build_batch([token_id]);
        // The token is bound to the joiner on disk first, so that no crash lets it admit a second device or leaves an
        // unused token without its marker.
        self.replica.commit_batch(batch).await?;
        self.access_marker(token_id, TokenMarker::delete_file).await?;
        self.replica.run_command(Command::Admit { request, token_id: Some(token_id), root_key }).await?;
        tracing::info!(device_id = %joiner, "admitted a device");
        Ok(())
    }

    fn check_logged_state(
        &self,
        token_id: TokenId,
        request: &JoinRequest,
        record: &InvitationRecord,
    ) -> Result<(), NodeError> {
        self.replica.read_replica(|replica| {
            let log = replica.log();
            if replica.is_removed() {
                return Err(refuse_token("comes from a device that was removed from the group"));
            }
            if !record.is_from_this_run {
                check_redeemer(log, token_id, request.device_id)?;
            }
            match &request.invitation {
                Invitation::Member { name, .. } if !log.is_current(request.device_id) => {
                    check_member_token(log, token_id, name)
                }
                _ => Ok(()),
            }
        })
    }

    /// The rollback of a whole volume restores a token's record and its marker's ctime, and the peer with which this
    /// device has reconciled may be as stale. So a storage device or a majority of the others has to answer too.
    async fn query_redeemer(&self, token_id: TokenId, joiner: DeviceId) -> Result<(), NodeError> {
        let is_storage =
            |peer| self.replica.read_log(|log| log.get_device_info(peer).is_some_and(|info| info.is_storage));
        let mut peers: Vec<_> = self.replica.list_current_devices();
        peers.retain(|&peer| peer != self.replica.device_id());
        let required_count = (peers.len() / 2 + 1).min(peers.len()).min(MAX_REQUIRED_ANSWER_COUNT);
        peers.shuffle(&mut rand::rng());
        peers.sort_by_cached_key(|&peer| (!is_storage(peer), !self.replica.is_reachable(peer)));
        peers.truncate(QUERIED_DEVICE_COUNT);
        let replies = self.rpc.query_devices(peers, |peer| self.rpc.send_request(peer, FindRedeemer(token_id))).await;
        let (mut answer_count, mut has_storage_answer) = (0, false);
        for (peer, reply) in replies {
            if let Ok(entries) = reply
                && let Ok(log) = entries.build_log(self.replica.group_id())
            {
                check_redeemer(&log, token_id, joiner)?;
                answer_count += 1;
                has_storage_answer |= is_storage(peer);
            }
        }
        // The peer with which this device has reconciled counts even if it has stopped since.
        let answer_count = usize::max(answer_count, 1);
        if answer_count < required_count && !has_storage_answer {
            return Err(postpone_join(&format!(
                "has restarted and reaches only {answer_count} of the {required_count} other devices that it needs"
            )));
        }
        Ok(())
    }

    /// Answers [`FindRedeemer`].
    pub(super) fn find_redeemer_chain(&self, peer: DeviceId, token_id: TokenId) -> Result<EntryList, NodeError> {
        self.replica.read_log(|log| {
            if !log.is_current(peer) {
                return Err(AuthorError::NotCurrent.into());
            }
            let chain = log.find_token_redeemer(token_id).map(|device_id| log.list_admission_chain(device_id));
            Ok(EntryList::from_iter(chain.unwrap_or_default()))
        })
    }
}

fn check_redeemer(log: &Log, token_id: TokenId, joiner: DeviceId) -> Result<(), NodeError> {
    match log.find_token_redeemer(token_id) {
        Some(device_id) if device_id != joiner => Err(refuse_token("was already used")),
        _ => Ok(()),
    }
}

fn postpone_join(reason: &str) -> NodeError {
    NodeError::other(format!(
        "the inviting device {reason}, so it cannot check that the token is unused; start another device of the group \
         and try again, or ask for a new invitation"
    ))
}

#[cfg(test)]
mod tests {
    use reelswarm_crypto::{AgreementKey, SigningKey};
    use reelswarm_log::{Author, Keyring, MemberId, Payload, RemovalTarget, create_group, sign_entry};

    use super::*;

    #[test]
    fn token_key_covers_name_and_role() {
        let compute_key =
            |name: &str, role| compute_token_id(&[7; 16], &Invitation::Member { name: name.into(), role });
        assert_ne!(compute_key("ben", Role::Regular), compute_key("ben", Role::Admin));
        assert_ne!(compute_key("ben", Role::Regular), compute_key("ana", Role::Regular));
    }

    #[test]
    fn unannounced_token_ends_with_an_admission_or_an_invitation_by_an_admin() {
        let rng = &mut rand::rng();
        let [root_key, admin_key, ben_key] = [1, 2, 3].map(|byte| SigningKey::from_secret([byte; 32]));
        let keyring = Keyring::new(admin_key.device_id(), AgreementKey::from_secret([4; 32]));
        let (group_id, entries) = create_group(&root_key, &admin_key, &keyring, "group", "ana", rng).unwrap();
        let mut log = Log::load(group_id, entries);
        let [old_id, new_id] = [5, 6].map(|byte| TokenId::from_bytes([byte; 32]));
        assert_eq!(check_member_token(&log, old_id, "ben"), Ok(()));

        let invitation = Invitation::Member { name: "Ben".into(), role: Role::Regular };
        let agreement_key = AgreementKey::from_secret([7; 32]).public_key();
        let request = JoinRequest::sign(&ben_key, agreement_key, group_id, admin_key.device_id(), invitation);
        for entry in Author::new(&log, &admin_key, &keyring).admit_device(request, rng).unwrap() {
            log.insert(entry);
        }
        let target = RemovalTarget::Member(MemberId::from_founder(ben_key.device_id()));
        for entry in Author::new(&log, &admin_key, &keyring).remove_target(target).unwrap() {
            log.insert(entry);
        }
        assert!(check_member_token(&log, old_id, "ben").unwrap_err().message.contains("has ended"));

        let name_digest = compute_name_digest("Cleo");
        let payload = Payload::Invite(Invite { name_digest, version: 0, token_id: new_id, former_member_count: 0 });
        log.insert(sign_entry(&ben_key, group_id, &payload).unwrap());
        assert_eq!(check_member_token(&log, old_id, "cleo"), Ok(()));
        log.insert(sign_entry(&admin_key, group_id, &payload).unwrap());
        assert!(check_member_token(&log, old_id, "cleo").unwrap_err().message.contains("replaced"));
        assert_eq!(check_member_token(&log, new_id, "cleo"), Ok(()));
    }
}
