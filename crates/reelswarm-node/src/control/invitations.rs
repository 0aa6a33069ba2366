//! The tokens that this device has issued. Only hashes of them are stored.

use std::collections::HashMap;
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{JoinRequest, Role, TokenId};
use reelswarm_store::{DatabaseBatch, LocalRecord};
use serde::{Deserialize, Serialize};

use super::{Control, Invitation, Invitee};
use crate::audit::AuditAction;
use crate::blocking::run_blocking;
use crate::error::{ErrorKind, NodeError};
use crate::guest::{Token, TokenSecret};
use crate::record::Record;
use crate::token_marker::{ChangeTime, TokenMarker};
use crate::wall_clock::get_unix_seconds;

pub const DEFAULT_INVITATION_LIFETIME: Duration = Duration::from_hours(7 * 24);
const MAX_INVITATION_LIFETIME_DAYS: u64 = 365;
/// Unused tokens of one device: enough to provision the largest supported group at once, in under 2 MB.
const MAX_INVITATION_COUNT: usize = 10_000;
const KEY_PREFIX: &[u8] = b"invitation/";

#[derive(Clone, Copy, Serialize, Deserialize)]
struct InvitationRecord {
    expires_at: u64,
    /// The only device that may still present the token, to repeat a join whose reply it lost.
    redeemed_by: Option<DeviceId>,
    /// The ctime with which the token's [`TokenMarker`] was created.
    marker_time: ChangeTime,
    #[serde(skip)]
    is_from_this_run: bool,
}

impl Record for InvitationRecord {
    const TYPE_NAME: &'static str = "invitation";
}

#[derive(Default)]
pub(super) struct InvitationTable(HashMap<TokenId, InvitationRecord>);

impl InvitationTable {
    pub fn load(local_records: &[LocalRecord]) -> Self {
        let decode_record = |(key, value): &LocalRecord| {
            let token_id = TokenId::from_bytes(key.strip_prefix(KEY_PREFIX)?.try_into().ok()?);
            Some((token_id, InvitationRecord::decode(value).ok()?))
        };
        Self(local_records.iter().filter_map(decode_record).collect())
    }

    /// Returns the spent token that `record` replaces in a full table.
    fn add_token(
        &mut self,
        token_id: TokenId,
        record: InvitationRecord,
        now: u64,
    ) -> Result<Option<TokenId>, NodeError> {
        // Spent tokens only serve retries and precise errors, so they stay until their space is needed.
        let mut replaced_id = None;
        if self.0.len() >= MAX_INVITATION_COUNT {
            let spent_records =
                self.0.iter().filter(|(_, record)| record.redeemed_by.is_some() || now > record.expires_at);
            let Some((&oldest_id, _)) = spent_records.min_by_key(|(_, record)| record.expires_at) else {
                return Err(NodeError::other(format!(
                    "this device has {MAX_INVITATION_COUNT} unused invitations; wait until some are used or expire"
                )));
            };
            self.0.remove(&oldest_id);
            replaced_id = Some(oldest_id);
        }
        self.0.insert(token_id, record);
        Ok(replaced_id)
    }

    fn check_token(
        &mut self,
        token_id: TokenId,
        joiner: DeviceId,
        now: u64,
    ) -> Result<&mut InvitationRecord, NodeError> {
        Err(refuse_token(match self.0.get_mut(&token_id) {
            None => "is unknown to the inviting device",
            Some(record) if record.redeemed_by.is_some_and(|device_id| device_id != joiner) => "was already used",
            Some(record) if now > record.expires_at => "has expired",
            Some(record) => return Ok(record),
        }))
    }

    /// `marker_time` is the present ctime of the token's marker.
    fn redeem_token(
        &mut self,
        token_id: TokenId,
        joiner: DeviceId,
        marker_time: Option<ChangeTime>,
        now: u64,
    ) -> Result<(), NodeError> {
        let record = self.check_token(token_id, joiner, now)?;
        if !record.is_from_this_run && record.redeemed_by.is_none() && marker_time != Some(record.marker_time) {
            return Err(refuse_token(
                "may have been used, because the inviting device's data directory was restored or copied since",
            ));
        }
        record.redeemed_by = Some(joiner);
        Ok(())
    }

    /// Returns the batch that makes the records of `token_ids`, or their absence, durable.
    fn build_batch(&self, token_ids: impl IntoIterator<Item = TokenId>) -> DatabaseBatch {
        let encode_record =
            |token_id: TokenId| ([KEY_PREFIX, token_id.as_bytes()].concat(), self.0.get(&token_id).map(Record::encode));
        DatabaseBatch { local_records: token_ids.into_iter().map(encode_record).collect(), ..DatabaseBatch::default() }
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
        self.store_token(compute_token_id(&secret, &invitation), expires_at, now).await?;
        self.audit_log().record_action(AuditAction::Invite, None, audit_detail);
        let inviter_addresses = self.0.device_info.addresses.clone();
        let token =
            Token { group_id: self.0.group_id, inviter: self.device_id(), inviter_addresses, invitation, secret };
        Ok(Invitation { token: token.encode_text(), expires_at })
    }

    async fn store_token(&self, token_id: TokenId, expires_at: u64, now: u64) -> Result<(), NodeError> {
        let marker_time = self.access_marker(token_id, TokenMarker::create_file).await?;
        let record = InvitationRecord { expires_at, redeemed_by: None, marker_time, is_from_this_run: true };
        let result = self.0.invitations.lock().add_token(token_id, record, now);
        if let Some(obsolete_id) = *result.as_ref().unwrap_or(&Some(token_id)) {
            self.access_marker(obsolete_id, TokenMarker::delete_file).await?;
        }
        let batch = self.0.invitations.lock().build_batch(result?.into_iter().chain([token_id]));
        self.commit_batch(batch).await
    }

    async fn access_marker<T: Send + 'static>(
        &self,
        token_id: TokenId,
        access: fn(&TokenMarker) -> Result<T, NodeError>,
    ) -> Result<T, NodeError> {
        let marker = TokenMarker::new(&self.0.directory, token_id);
        run_blocking(move || access(&marker)).await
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
        let (joiner, now) = (request.device_id, get_unix_seconds());
        // An invalid token neither waits nor causes a scan of the log.
        let is_from_this_run = self.0.invitations.lock().check_token(token_id, joiner, now)?.is_from_this_run;
        self.wait_until_synced().await;
        if !is_from_this_run {
            self.check_logged_redeemer(token_id, joiner)?;
        }
        let marker_time = self.access_marker(token_id, TokenMarker::find_change_time).await?;
        self.0.invitations.lock().redeem_token(token_id, joiner, marker_time, now)?;
        let batch = self.0.invitations.lock().build_batch([token_id]);
        // In the other order, a crash would leave an unused token without its marker.
        self.commit_batch(batch).await?;
        self.access_marker(token_id, TokenMarker::delete_file).await.map(|()| token_id)
    }

    /// The rollback of a whole volume to a snapshot restores the record and also the marker's ctime.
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

    const MARKER_TIME: ChangeTime = (10, 20);

    fn build_id(number: usize) -> TokenId {
        TokenId::from_bytes(blake3::hash(&number.to_le_bytes()).into())
    }

    fn build_record(expires_at: u64) -> InvitationRecord {
        InvitationRecord { expires_at, redeemed_by: None, marker_time: MARKER_TIME, is_from_this_run: true }
    }

    #[test]
    fn redeemed_token_stays_bound_to_its_joiner_after_a_restart() {
        let [joiner, other_device] = [1, 2].map(|byte| DeviceId::from_bytes([byte; 32]));
        let (mut table, token_id) = (InvitationTable::default(), build_id(0));
        table.add_token(token_id, build_record(100), 0).unwrap();
        table.redeem_token(token_id, joiner, Some(MARKER_TIME), 50).unwrap();
        let (key, value) = table.build_batch([token_id]).local_records.remove(0);
        let mut table = InvitationTable::load(&[(key, value.unwrap())]);
        assert!(table.redeem_token(token_id, other_device, None, 60).unwrap_err().message.contains("already used"));
        assert!(table.redeem_token(token_id, joiner, None, 60).is_ok());
        assert!(table.redeem_token(token_id, joiner, None, 101).unwrap_err().message.contains("expired"));
    }

    #[test]
    fn full_table_replaces_only_spent_tokens() {
        let mut table = InvitationTable::default();
        for number in 0..MAX_INVITATION_COUNT {
            table.add_token(build_id(number), build_record(100 + number as u64), 0).unwrap();
        }
        assert!(table.add_token(build_id(usize::MAX), build_record(500), 100).is_err());
        let replaced_id = table.add_token(build_id(usize::MAX), build_record(500), 101).unwrap();
        assert_eq!(
            table.build_batch(replaced_id).local_records,
            [([KEY_PREFIX, build_id(0).as_bytes()].concat(), None)]
        );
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
