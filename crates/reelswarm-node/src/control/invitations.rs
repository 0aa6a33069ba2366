//! The tokens that this device has issued. Only hashes of them are stored.

use std::collections::HashMap;
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{JoinRequest, Role, TokenId};
use reelswarm_store::{DatabaseBatch, LocalRecord};
use serde::{Deserialize, Serialize};

use super::{Control, Invitation, Invitee, get_unix_seconds};
use crate::audit::AuditAction;
use crate::error::{ErrorKind, NodeError};
use crate::guest::{Token, TokenSecret};
use crate::record::Record;

pub const DEFAULT_INVITATION_LIFETIME: Duration = Duration::from_hours(7 * 24);
const MAX_INVITATION_LIFETIME_DAYS: u64 = 365;
/// Unused tokens of one device: enough to provision the largest supported group at once, in under 2 MB.
const MAX_INVITATION_COUNT: usize = 10_000;
const KEY_PREFIX: &[u8] = b"invitation/";

type TokenKey = Vec<u8>;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct InvitationRecord {
    expires_at: u64,
    /// The only device that may still present the token, to repeat a join whose reply it lost.
    redeemed_by: Option<DeviceId>,
    #[serde(skip)]
    is_from_this_run: bool,
}

impl Record for InvitationRecord {
    const TYPE_NAME: &'static str = "invitation";
}

/// Each modifying method returns the batch that makes its change durable.
#[derive(Default)]
pub(super) struct InvitationTable(HashMap<TokenKey, InvitationRecord>);

impl InvitationTable {
    pub fn load(local_records: &[LocalRecord]) -> Self {
        let records = local_records.iter().filter(|(key, _)| key.starts_with(KEY_PREFIX));
        Self(records.filter_map(|(key, value)| Some((key.clone(), InvitationRecord::decode(value).ok()?))).collect())
    }

    fn add_token(&mut self, key: TokenKey, expires_at: u64, now: u64) -> Result<DatabaseBatch, NodeError> {
        // Spent tokens only serve retries and precise errors, so they stay until their space is needed.
        let mut batch = DatabaseBatch::default();
        if self.0.len() >= MAX_INVITATION_COUNT {
            let spent_records =
                self.0.iter().filter(|(_, record)| record.redeemed_by.is_some() || now > record.expires_at);
            let Some((oldest_key, _)) = spent_records.min_by_key(|(_, record)| record.expires_at) else {
                return Err(NodeError::other(format!(
                    "this device has {MAX_INVITATION_COUNT} unused invitations; wait until some are used or expire"
                )));
            };
            let oldest_key = oldest_key.clone();
            self.0.remove(&oldest_key);
            batch.local_records.push((oldest_key, None));
        }
        let record = InvitationRecord { expires_at, redeemed_by: None, is_from_this_run: true };
        self.0.insert(key.clone(), record);
        batch.local_records.push((key, Some(record.encode())));
        Ok(batch)
    }

    fn check_token(&mut self, key: &TokenKey, joiner: DeviceId, now: u64) -> Result<&mut InvitationRecord, NodeError> {
        Err(refuse_token(match self.0.get_mut(key) {
            None => "is unknown to the inviting device",
            Some(record) if record.redeemed_by.is_some_and(|device_id| device_id != joiner) => "was already used",
            Some(record) if now > record.expires_at => "has expired",
            Some(record) => return Ok(record),
        }))
    }

    fn redeem_token(&mut self, key: TokenKey, joiner: DeviceId, now: u64) -> Result<DatabaseBatch, NodeError> {
        let record = self.check_token(&key, joiner, now)?;
        record.redeemed_by = Some(joiner);
        Ok(DatabaseBatch { local_records: vec![(key, Some(record.encode()))], ..DatabaseBatch::default() })
    }
}

fn refuse_token(reason: &str) -> NodeError {
    NodeError::new(ErrorKind::NotPermitted, format!("the token {reason}; ask for a new invitation"))
}

/// Covers `invitation`, so that a joiner who edits the name or the role in its token presents an unknown token.
fn compute_token_id(secret: &TokenSecret, invitation: &reelswarm_log::Invitation) -> TokenId {
    let material = postcard::to_stdvec(&(secret, invitation)).expect("postcard encodes every invitation");
    TokenId::from_bytes(blake3::derive_key("reelswarm v1 token key", &material))
}

fn build_token_key(token_id: TokenId) -> TokenKey {
    [KEY_PREFIX, token_id.as_bytes()].concat()
}

impl Control {
    pub async fn create_invitation(&self, invitee: Invitee, lifetime: Duration) -> Result<Invitation, NodeError> {
        if lifetime.is_zero() || lifetime > Duration::from_hours(24 * MAX_INVITATION_LIFETIME_DAYS) {
            let message = format!("an invitation must expire after 1 second to {MAX_INVITATION_LIFETIME_DAYS} days");
            return Err(NodeError::new(ErrorKind::Usage, message));
        }
        self.wait_until_synced().await;
        let root_key = self.load_root_key().await;
        let invite_member = |name: &str, role| reelswarm_log::Invitation::Member { name: name.trim().to_owned(), role };
        let audit_detail = match &invitee {
            Invitee::Member { name } => format!("member {name}"),
            Invitee::Admin { name } => format!("admin {name}"),
            Invitee::Device => "another device of this member".to_owned(),
        };
        let invitation = match invitee {
            Invitee::Member { name } => invite_member(&name, Role::Regular),
            Invitee::Admin { name } => invite_member(&name, Role::Admin),
            Invitee::Device => {
                let member_id = self.lock_replica().log().get_member_id(self.device_id());
                reelswarm_log::Invitation::Device { member_id: member_id.expect("the log admits this device") }
            }
        };
        match root_key {
            Some(root_key) => {
                self.lock_replica().get_author().with_root_key(&root_key).check_invitation(&invitation)?
            }
            None => self.lock_replica().get_author().check_invitation(&invitation)?,
        }

        let (secret, now) = (rand::random(), get_unix_seconds());
        let expires_at = now + lifetime.as_secs();
        let key = build_token_key(compute_token_id(&secret, &invitation));
        let batch = self.0.invitations.lock().add_token(key, expires_at, now)?;
        self.commit_batch(batch).await?;
        self.audit_log().record_action(AuditAction::Invite, None, audit_detail);
        let inviter_addresses = self.0.device_info.addresses.clone();
        let token =
            Token { group_id: self.0.group_id, inviter: self.device_id(), inviter_addresses, invitation, secret };
        Ok(Invitation { token: token.encode_text(), expires_at })
    }

    /// A device that is already admitted needs no token, so it can repeat its join after the token has expired.
    pub(super) async fn redeem_invitation(
        &self,
        secret: &TokenSecret,
        request: &JoinRequest,
    ) -> Result<TokenId, NodeError> {
        let token_id = compute_token_id(secret, &request.invitation);
        if self.lock_replica().log().is_current(request.device_id) {
            return Ok(token_id);
        }
        let (key, joiner, now) = (build_token_key(token_id), request.device_id, get_unix_seconds());
        // An invalid token neither waits nor causes a scan of the log.
        let is_from_this_run = self.0.invitations.lock().check_token(&key, joiner, now)?.is_from_this_run;
        self.wait_until_synced().await;
        if !is_from_this_run {
            self.check_logged_redeemer(token_id, joiner)?;
        }
        let batch = self.0.invitations.lock().redeem_token(key, joiner, now)?;
        self.commit_batch(batch).await.map(|()| token_id)
    }

    /// A record that was loaded from disk may come from a backup that precedes the token's use.
    fn check_logged_redeemer(&self, token_id: TokenId, joiner: DeviceId) -> Result<(), NodeError> {
        let replica = self.lock_replica();
        match replica.log().find_token_redeemer(token_id) {
            Some(device_id) if device_id != joiner => Err(refuse_token("was already used")),
            None if !replica.has_reconciled() => Err(NodeError::other(
                "the inviting device has reached no other device since it started, so it cannot check that the token \
                 is unused; start another device of the group and try again, or ask for a new invitation",
            )),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_key(number: usize) -> TokenKey {
        [KEY_PREFIX, &number.to_le_bytes()].concat()
    }

    #[test]
    fn redeemed_token_stays_bound_to_its_joiner_after_a_restart() {
        let [joiner, other_device] = [1, 2].map(|byte| DeviceId::from_bytes([byte; 32]));
        let mut table = InvitationTable::default();
        table.add_token(build_key(0), 100, 0).unwrap();
        let (key, value) = table.redeem_token(build_key(0), joiner, 50).unwrap().local_records.remove(0);
        let mut table = InvitationTable::load(&[(key, value.unwrap())]);
        assert!(table.redeem_token(build_key(0), other_device, 60).unwrap_err().message.contains("already used"));
        assert!(table.redeem_token(build_key(0), joiner, 60).is_ok());
        assert!(table.redeem_token(build_key(0), joiner, 101).unwrap_err().message.contains("expired"));
    }

    #[test]
    fn full_table_replaces_only_spent_tokens() {
        let mut table = InvitationTable::default();
        for number in 0..MAX_INVITATION_COUNT {
            table.add_token(build_key(number), 100 + number as u64, 0).unwrap();
        }
        assert!(table.add_token(build_key(usize::MAX), 500, 100).is_err());
        assert_eq!(table.add_token(build_key(usize::MAX), 500, 101).unwrap().local_records[0], (build_key(0), None));
        assert_eq!(table.0.len(), MAX_INVITATION_COUNT);
    }

    #[test]
    fn token_key_covers_name_and_role() {
        let compute_key = |name: &str, role| {
            compute_token_id(&[7; 16], &reelswarm_log::Invitation::Member { name: name.into(), role })
        };
        assert_ne!(compute_key("ben", Role::Regular), compute_key("ben", Role::Admin));
        assert_ne!(compute_key("ben", Role::Regular), compute_key("ana", Role::Regular));
    }
}
