//! The group's side of unattended enrolment: tokens for several machines, and the devices that can admit their holders.
//!
//! Invariant: the token admits only the member's first machine. Each further one is admitted by a device of that member,
//! on its user's command, because the admin has seen the token. No state but the log outlives the process.

mod approvals;
mod waiting_table;

use std::cmp::Reverse;

use rand::seq::SliceRandom;
use reelswarm_crypto::DeviceId;
use reelswarm_log::{InboundAccess, Log, MemberId};

pub use self::waiting_table::WaitingMachine;
pub(super) use self::waiting_table::WaitingTable;
use super::Admission;
use super::invitations::refuse_token;
use crate::data_directory::{EntryList, list_credentials};
use crate::error::NodeError;
use crate::rpc::{FindSponsors, QueryGatewayAccess, RpcRouter, SponsorList, Voucher};
use crate::transport::{Gateway, GatewayAccess};
use crate::wall_clock::get_unix_seconds;

pub const MAX_ENROLLED_DEVICE_COUNT: u32 = 32;
/// The devices that a token names besides the inviter and the gateways, and the addresses of each.
const TOKEN_CONTACT_COUNT: usize = 4;
const CONTACT_ADDRESS_COUNT: usize = 2;
/// Requests for a pass that wait for a sponsor at once. Sleeping sponsors would otherwise occupy all of the router.
pub(super) const MAX_RELAYED_QUERY_COUNT: usize = 6;

impl Admission {
    pub(super) fn add_enrollment_handlers(&self, router: &mut RpcRouter) {
        router.add_handler(self, async |this, peer, request: FindSponsors| this.find_sponsors(peer, request));
        router.add_handler(self, Self::query_gateway_access);
        router.add_addressed_handler(self, async |this, peer, address, request| {
            this.record_request(peer, address, request)
        });
    }

    /// Returns the devices through which the holder of a token finds this one at a later address, always-on ones first.
    pub(super) fn select_token_contacts(&self) -> Vec<Gateway> {
        let (own_id, group) = (self.replica.device_id(), self.replica.get_group_view());
        let mut candidates =
            Vec::from_iter(group.iter_peer_infos().filter(|(id, info)| {
                *id != own_id && info.access == InboundAccess::Direct && !info.addresses.is_empty()
            }));
        candidates.shuffle(&mut rand::rng());
        self.replica.read_log(|log| {
            let own_level = log.get_release_level(own_id);
            candidates.sort_by_key(|(id, info)| Reverse((log.get_release_level(*id) >= own_level, info.is_storage)));
        });
        let contacts = candidates.into_iter().take(TOKEN_CONTACT_COUNT).map(|(device_id, info)| Gateway {
            device_id,
            addresses: info.addresses.iter().take(CONTACT_ADDRESS_COUNT).cloned().collect(),
        });
        contacts.collect()
    }

    fn check_voucher(&self, voucher: &Voucher) -> Result<(), NodeError> {
        if self.replica.is_removed() {
            Err(NodeError::other("the device was removed from the group"))
        } else if !self.replica.is_admin(voucher.terms.inviter) || !voucher.is_signed_by_inviter() {
            Err(refuse_token("does not come from a current admin's device"))
        } else if get_unix_seconds() > voucher.terms.expires_at {
            Err(refuse_token("has expired"))
        } else {
            Ok(())
        }
    }

    /// A device that is already admitted needs no valid voucher, so it can finish after its token has expired.
    fn find_sponsors(&self, peer: DeviceId, request: FindSponsors) -> Result<SponsorList, NodeError> {
        let FindSponsors { voucher, site, addresses } = request;
        let is_admitted = self.replica.read_log(|log| log.is_current(peer));
        if !is_admitted {
            self.check_voucher(&voucher)?;
        }
        let group = self.replica.get_group_view();
        let (member_id, sponsor_ids) = self.replica.read_log(|log| list_sponsors(log, &voucher));
        let declared_site = addresses.into_iter().find_map(|address| group.sites().find_site(address));
        let member_site = member_id.and_then(|_| sponsor_ids.iter().find_map(|id| group.get_site(*id)));
        let site = site.or(declared_site.or(member_site).map(str::to_owned));
        let entries = if is_admitted {
            self.select_join_contacts(peer, site.as_deref().unwrap_or_default())
        } else {
            self.replica.read_log(|log| {
                let device_ids = sponsor_ids.into_iter().chain(member_id.map(MemberId::founder));
                EntryList::from_iter(
                    device_ids.flat_map(|id| list_credentials(log, id).chain(log.list_removal_proof(id))),
                )
            })
        };
        Ok(SponsorList { entries, site, has_gateways: !group.get_roster().list_gateways(peer).is_empty() })
    }

    async fn query_gateway_access(
        self,
        _: DeviceId,
        request: QueryGatewayAccess,
    ) -> Result<Option<GatewayAccess>, NodeError> {
        self.check_voucher(&request.voucher)?;
        if !self.replica.read_log(|log| list_sponsors(log, &request.voucher)).1.contains(&request.sponsor) {
            return Err(refuse_token("does not concern that device"));
        }
        if request.sponsor == self.replica.device_id() {
            return Ok(self.rpc.issue_gateway_access(request.voucher.terms.expires_at));
        }
        let _permit = self.state.relayed_queries.try_acquire().map_err(|_| NodeError::other("the device is busy"))?;
        self.rpc.send_request(request.sponsor, request).await.map_err(NodeError::other)
    }
}

/// Returns the member that the token of `voucher` has founded and its current devices, or else the inviter alone.
pub(crate) fn list_sponsors(log: &Log, voucher: &Voucher) -> (Option<MemberId>, Vec<DeviceId>) {
    let terms = &voucher.terms;
    match log.find_invited_member(terms.inviter, &terms.member_name, terms.token_id) {
        Some(member_id) => (Some(member_id), log.list_member_devices(member_id)),
        None => (None, vec![terms.inviter]),
    }
}
