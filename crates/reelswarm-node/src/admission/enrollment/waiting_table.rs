//! The machines that have asked this device for approval. They repeat their requests, so the table is in memory only.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use reelswarm_crypto::DeviceId;
use reelswarm_log::JoinRequest;
use serde::{Deserialize, Serialize};

use crate::catalog::{CandidateKind, select_candidate};
use crate::error::{ErrorKind, NodeError};
use crate::rpc::VoucherTerms;
use crate::text::abbreviate_id;

/// Further machines are refused. It is twice the most that a token admits.
const MAX_WAITING_COUNT: usize = 64;
/// A machine stays listed for this long after its last request, so a laptop that was just closed can be approved.
const REQUEST_LIFETIME_SECONDS: u64 = 900;
const WAITING_MACHINES: CandidateKind =
    CandidateKind { noun: "waiting machine", list_command: "enrollment", error_kind: ErrorKind::Other };

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitingMachine {
    /// The only field that another holder of the token cannot choose.
    pub device_id: DeviceId,
    pub name: Option<String>,
    pub site: String,
    /// From where its latest request came. `None` if that was through a gateway.
    pub address: Option<IpAddr>,
    pub last_seen_at: u64,
}

#[derive(Clone)]
pub(super) struct ApprovalRequest {
    pub machine: WaitingMachine,
    pub request: JoinRequest,
    pub terms: VoucherTerms,
}

#[derive(Default)]
pub(in crate::admission) struct WaitingTable {
    requests: BTreeMap<DeviceId, ApprovalRequest>,
    /// The machines of the latest list that the user has asked for, since the latest approval.
    shown_ids: Option<BTreeSet<DeviceId>>,
}

impl WaitingTable {
    /// Returns whether the machine is new.
    pub(super) fn add_request(&mut self, request: ApprovalRequest) -> Result<bool, NodeError> {
        let device_id = request.machine.device_id;
        if self.requests.len() >= MAX_WAITING_COUNT && !self.requests.contains_key(&device_id) {
            return Err(NodeError::other(format!("{MAX_WAITING_COUNT} other machines already wait for approval")));
        }
        Ok(self.requests.insert(device_id, request).is_none())
    }

    pub(super) fn remove_obsolete(&mut self, now: u64, is_admitted: impl Fn(DeviceId) -> bool) {
        self.requests.retain(|device_id, ApprovalRequest { machine, terms, .. }| {
            now <= terms.expires_at.min(machine.last_seen_at + REQUEST_LIFETIME_SECONDS) && !is_admitted(*device_id)
        });
    }

    /// Removes the requests that can no longer be approved, because the member has all the machines of their token.
    pub(super) fn remove_surplus(&mut self, member_device_count: usize) {
        self.requests.retain(|_, request| member_device_count < request.terms.device_count as usize);
    }

    pub(super) fn list_machines(&mut self, is_shown: bool) -> Vec<WaitingMachine> {
        if is_shown {
            self.shown_ids = Some(self.requests.keys().copied().collect());
        }
        let mut machines = Vec::from_iter(self.requests.values().map(|request| request.machine.clone()));
        machines.sort_by(|left, right| left.name.cmp(&right.name));
        machines
    }

    /// Returns the requests that `selectors` name, or without any, all. `member_device_count` have joined already.
    pub(super) fn select_requests(
        &mut self,
        selectors: &[String],
        member_device_count: usize,
    ) -> Result<Vec<ApprovalRequest>, NodeError> {
        // A name is no selector, because any holder of the token can choose it.
        let select_id = |selector: &String| {
            select_candidate(self.requests.keys().map(|device_id| (*device_id, None)), selector, &WAITING_MACHINES)
        };
        let mut device_ids = selectors.iter().map(select_id).collect::<Result<BTreeSet<_>, _>>()?;
        if selectors.is_empty() {
            device_ids.extend(self.requests.keys());
            if let Some(new_id) = self.shown_ids.as_ref().and_then(|shown_ids| device_ids.difference(shown_ids).next())
            {
                return Err(NodeError::refusal(format!(
                    "machine {} has begun to wait since the last list; run `reelswarm enrollment` again",
                    abbreviate_id(new_id)
                )));
            }
        }
        let requests = Vec::from_iter(device_ids.iter().map(|device_id| self.requests[device_id].clone()));
        if let Some(limit) = requests.iter().map(|request| request.terms.device_count as usize).min()
            && member_device_count + requests.len() > limit
        {
            return Err(NodeError::refusal(format!(
                "the token is for {limit} machines, and this would make {}; approve only your own, by the IDs that \
                 `reelswarm status` shows on them",
                member_device_count + requests.len()
            )));
        }
        self.shown_ids = None;
        Ok(requests)
    }
}

#[cfg(test)]
mod tests {
    use reelswarm_crypto::{AgreementKey, SigningKey};
    use reelswarm_log::{GroupId, Invitation, Role, TokenId};

    use super::*;

    fn add_machine(table: &mut WaitingTable, byte: u8) -> Result<String, NodeError> {
        let (key, agreement_key) = (SigningKey::from_secret([byte; 32]), AgreementKey::from_secret([2; 32]));
        let (device_id, group_id, token_id) =
            (key.device_id(), GroupId::from_bytes([3; 32]), TokenId::from_bytes([4; 32]));
        let invitation = Invitation::Member { name: "ben".into(), role: Role::Regular };
        table.add_request(ApprovalRequest {
            machine: WaitingMachine {
                device_id,
                name: Some("mac".into()),
                site: "oslo".into(),
                address: None,
                last_seen_at: 0,
            },
            request: JoinRequest::sign(&key, agreement_key.public_key(), group_id, device_id, invitation),
            terms: VoucherTerms {
                inviter: device_id,
                member_name: "ben".into(),
                token_id,
                device_count: 3,
                expires_at: 5000,
            },
        })?;
        Ok(abbreviate_id(device_id))
    }

    #[test]
    fn approval_covers_only_shown_machines_within_the_device_count() {
        let mut table = WaitingTable::default();
        let own_id = add_machine(&mut table, 1).unwrap();
        table.list_machines(true);
        add_machine(&mut table, 2).unwrap();
        table.list_machines(false);
        let mut select = |selectors: &[String], count| table.select_requests(selectors, count).map(|list| list.len());
        assert!(select(&[], 1).unwrap_err().message.contains("since the last list"));
        assert!(select(&["mac".into()], 1).is_err());
        assert_eq!(select(&[own_id.clone(), own_id], 2), Ok(1));
        assert!(select(&[], 2).unwrap_err().message.contains("would make 4"));
        assert_eq!(select(&[], 1), Ok(2));
    }

    #[test]
    fn table_is_bounded_and_forgets_silent_machines() {
        let mut table = WaitingTable::default();
        assert_eq!((0..=255).filter(|byte| add_machine(&mut table, *byte).is_ok()).count(), MAX_WAITING_COUNT);
        assert!(add_machine(&mut table, 0).is_ok());
        for (now, expected_count) in [(REQUEST_LIFETIME_SECONDS, MAX_WAITING_COUNT), (REQUEST_LIFETIME_SECONDS + 1, 0)]
        {
            table.remove_obsolete(now, |_| false);
            assert_eq!(table.list_machines(false).len(), expected_count);
        }
    }
}
