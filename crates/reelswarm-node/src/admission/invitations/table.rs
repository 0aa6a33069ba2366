//! The tokens that this device has issued. Only hashes of them are stored.

use std::collections::HashMap;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{Invitation, TokenId};
use reelswarm_store::{DatabaseBatch, LocalRecord};
use serde::{Deserialize, Serialize};

use crate::data_directory::{ChangeTime, Record};
use crate::error::{ErrorKind, NodeError};

const UNKNOWN_TOKEN_REASON: &str = "is unknown to the inviting device, or was revoked";
const EXPIRED_TOKEN_REASON: &str = "has expired";
/// Unused tokens of one device: enough to provision the largest supported group at once, in under 2 MB.
const MAX_INVITATION_COUNT: usize = 10_000;
const KEY_PREFIX: &[u8] = b"invitation/";
/// The invitee has a record of its own, so that an [`InvitationRecord`] keeps the encoding of release 0.1.0.
const INVITEE_KEY_PREFIX: &[u8] = b"invitee/";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct InvitationRecord {
    pub expires_at: u64,
    /// The only device that may still present the token, to repeat a join whose reply it lost.
    pub redeemed_by: Option<DeviceId>,
    /// The ctime with which the token's marker was created.
    pub marker_time: ChangeTime,
    #[serde(skip)]
    pub is_from_this_run: bool,
    /// Until this time, the token works even if this device has not reconciled.
    #[serde(skip)]
    pub unreconciled_expires_at: u64,
    /// `None` for a token of an earlier release.
    #[serde(skip)]
    pub invitation: Option<Invitation>,
}

impl Record for Invitation {
    const TYPE_NAME: &'static str = "invitee";
}

impl Record for InvitationRecord {
    const TYPE_NAME: &'static str = "invitation";
}

#[derive(Default)]
pub(crate) struct InvitationTable(HashMap<TokenId, InvitationRecord>);

impl InvitationTable {
    pub fn load(local_records: &[LocalRecord]) -> Result<Self, NodeError> {
        let mut records = decode_records::<InvitationRecord>(local_records, KEY_PREFIX)?;
        let mut invitations = decode_records(local_records, INVITEE_KEY_PREFIX)?;
        records.iter_mut().for_each(|(token_id, record)| record.invitation = invitations.remove(token_id));
        Ok(Self(records))
    }

    /// Returns the spent token that `record` replaces in a full table.
    pub(super) fn add_token(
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

    pub(super) fn list_token_ids(&self) -> Vec<TokenId> {
        self.0.keys().copied().collect()
    }

    pub(super) fn remove_token(&mut self, token_id: TokenId) -> DatabaseBatch {
        self.0.remove(&token_id);
        self.build_batch([token_id])
    }

    /// Also accepts a redeemed token, whose joiner may repeat its command.
    pub(crate) fn check_expiry(&self, token_id: TokenId, now: u64) -> Result<(), NodeError> {
        match self.0.get(&token_id) {
            None => Err(refuse_token(UNKNOWN_TOKEN_REASON)),
            Some(record) if now > record.expires_at => Err(refuse_token(EXPIRED_TOKEN_REASON)),
            Some(_) => Ok(()),
        }
    }

    /// `marker_time` is the present ctime of the token's marker.
    pub(super) fn check_token(
        &mut self,
        token_id: TokenId,
        joiner: DeviceId,
        marker_time: Option<ChangeTime>,
        now: u64,
    ) -> Result<&mut InvitationRecord, NodeError> {
        let is_restored = |record: &InvitationRecord| {
            !record.is_from_this_run && record.redeemed_by.is_none() && marker_time != Some(record.marker_time)
        };
        Err(refuse_token(match self.0.get_mut(&token_id) {
            None => UNKNOWN_TOKEN_REASON,
            Some(record) if record.redeemed_by.is_some_and(|device_id| device_id != joiner) => "was already used",
            Some(record) if now > record.expires_at => EXPIRED_TOKEN_REASON,
            Some(record) if is_restored(record) => {
                "may have been used, because the inviting device's data directory was restored or copied since"
            }
            Some(record) => return Ok(record),
        }))
    }

    /// Returns the batch that makes the records of `token_ids`, or their absence, durable.
    pub(crate) fn build_batch(&self, token_ids: impl IntoIterator<Item = TokenId>) -> DatabaseBatch {
        let encode_records = |token_id: TokenId| {
            let record = self.0.get(&token_id);
            let invitation = record.and_then(|record| record.invitation.as_ref());
            [(KEY_PREFIX, record.map(Record::encode)), (INVITEE_KEY_PREFIX, invitation.map(Record::encode))]
                .map(|(prefix, value)| ([prefix, token_id.as_bytes()].concat(), value))
        };
        DatabaseBatch {
            local_records: token_ids.into_iter().flat_map(encode_records).collect(),
            ..DatabaseBatch::default()
        }
    }
}

fn decode_records<R: Record>(local_records: &[LocalRecord], prefix: &[u8]) -> Result<HashMap<TokenId, R>, NodeError> {
    let decode_record = |(key, value): &LocalRecord| {
        let token_id = TokenId::from_bytes(key.strip_prefix(prefix)?.try_into().ok()?);
        Some(R::decode_stored(value).map(|record| (token_id, record)))
    };
    local_records.iter().filter_map(decode_record).collect()
}

pub(in crate::admission) fn refuse_token(reason: &str) -> NodeError {
    NodeError::new(ErrorKind::NotPermitted, format!("the token {reason}; ask for a new invitation"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MARKER_TIME: ChangeTime = (10, 20);

    fn build_id(number: usize) -> TokenId {
        TokenId::from_bytes(blake3::hash(&number.to_le_bytes()).into())
    }

    fn build_record(expires_at: u64) -> InvitationRecord {
        InvitationRecord {
            expires_at,
            redeemed_by: None,
            marker_time: MARKER_TIME,
            is_from_this_run: true,
            unreconciled_expires_at: 0,
            invitation: None,
        }
    }

    #[test]
    fn redeemed_token_stays_bound_to_its_joiner_after_a_restart() {
        let [joiner, other_device] = [1, 2].map(|byte| DeviceId::from_bytes([byte; 32]));
        let (mut table, token_id) = (InvitationTable::default(), build_id(0));
        table.add_token(token_id, build_record(100), 0).unwrap();
        table.check_token(token_id, joiner, Some(MARKER_TIME), 50).unwrap().redeemed_by = Some(joiner);
        let (key, value) = table.build_batch([token_id]).local_records.remove(0);
        let mut table = InvitationTable::load(&[(key, value.unwrap())]).unwrap();
        assert!(table.check_token(token_id, other_device, None, 60).unwrap_err().message.contains("already used"));
        assert!(table.check_token(token_id, joiner, None, 60).is_ok());
        assert!(table.check_token(token_id, joiner, None, 101).unwrap_err().message.contains("expired"));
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
            [KEY_PREFIX, INVITEE_KEY_PREFIX].map(|prefix| ([prefix, build_id(0).as_bytes()].concat(), None))
        );
        assert_eq!(table.0.len(), MAX_INVITATION_COUNT);
    }
}
