//! A member's approval of its further machines.

use std::net::SocketAddr;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{Invitation, MAX_LABEL_BYTES, MemberId, Role};
use reelswarm_proto::replica::Command;

use super::list_sponsors;
use super::waiting_table::{ApprovalRequest, WaitingMachine, WaitingTable};
use crate::admission::invitations::refuse_token;
use crate::admission::{Admission, compute_token_id};
use crate::error::{ErrorKind, NodeError};
use crate::rpc::RequestApproval;
use crate::wall_clock::get_unix_seconds;

impl Admission {
    /// Answers [`RequestApproval`].
    pub(super) fn record_request(
        &self,
        peer: DeviceId,
        address: Option<SocketAddr>,
        RequestApproval { secret, voucher, request, device_name, site }: RequestApproval,
    ) -> Result<Option<String>, NodeError> {
        self.check_voucher(&voucher)?;
        let (own_id, member_id) = (self.replica.device_id(), self.get_member_id());
        let invitation = Invitation::Member { name: voucher.terms.member_name.clone(), role: Role::Regular };
        let (invited_id, device_ids) = self.replica.read_log(|log| list_sponsors(log, &voucher));
        if compute_token_id(&secret, &invitation) != voucher.terms.token_id || invited_id != Some(member_id) {
            return Err(refuse_token("is not that of this device's member"));
        }
        let is_valid = (request.device_id, request.inviter) == (peer, own_id)
            && request.invitation == Invitation::Device { member_id }
            && request.verify(self.replica.group_id()).is_ok()
            && device_name.iter().chain([&site]).all(|label| label.len() <= MAX_LABEL_BYTES);
        if !is_valid {
            return Err(NodeError::new(ErrorKind::NotPermitted, "the request for approval is invalid"));
        }
        if !device_ids.contains(&peer) && device_ids.len() >= voucher.terms.device_count as usize {
            let message = format!(
                "the token is for {} machines, and the member has {}; use a token of `reelswarm invite --device` from \
                 one of them",
                voucher.terms.device_count,
                device_ids.len()
            );
            return Err(NodeError::new(ErrorKind::NotPermitted, message));
        }
        let (address, last_seen_at) = (address.map(|address| address.ip().to_canonical()), get_unix_seconds());
        let machine = WaitingMachine { device_id: peer, name: device_name, site, address, last_seen_at };
        let request = ApprovalRequest { machine, request: *request, terms: voucher.terms };
        if self.update_table(|table| table.add_request(request))? {
            tracing::info!(device_id = %peer, ?address, "a machine waits for approval");
        }
        Ok(self.replica.read_log(|log| log.get_device_name(own_id).map(str::to_owned)))
    }

    /// After a list that `is_shown`, an approval without selectors refuses any machine that the list lacked.
    pub fn list_waiting_machines(&self, is_shown: bool) -> Vec<WaitingMachine> {
        self.update_table(|table| table.list_machines(is_shown))
    }

    /// Admits the waiting machines whose IDs begin with `selectors`, or all. They find that out with their next request.
    pub async fn approve_machines(&self, selectors: &[String]) -> Result<Vec<WaitingMachine>, NodeError> {
        let member_id = self.get_member_id();
        let _admission_guard = self.state.admission_lock.lock().await;
        let device_count = self.replica.read_log(|log| log.list_member_devices(member_id).len());
        let mut machines = Vec::new();
        for ApprovalRequest { machine, request, .. } in
            self.update_table(|table| table.select_requests(selectors, device_count))?
        {
            self.replica.run_command(Command::Admit { request, token_id: None, root_key: None }).await?;
            tracing::info!(device_id = %machine.device_id, "approved a machine");
            machines.push(machine);
        }
        Ok(machines)
    }

    fn update_table<T>(&self, update: impl FnOnce(&mut WaitingTable) -> T) -> T {
        let mut table = self.state.waiting_machines.lock();
        self.replica.read_log(|log| {
            table.remove_obsolete(get_unix_seconds(), |id| log.get_device(id).is_some());
            if let Some(member_id) = log.get_member_id(self.replica.device_id()) {
                table.remove_surplus(log.list_member_devices(member_id).len());
            }
        });
        update(&mut table)
    }

    pub(in crate::admission) fn get_member_id(&self) -> MemberId {
        self.replica.read_log(|log| log.get_member_id(self.replica.device_id())).expect("the log admits this device")
    }
}
