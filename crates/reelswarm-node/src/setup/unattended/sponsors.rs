//! One attempt to join with a token for several machines: find the devices that can admit this one, and ask them.
//!
//! Invariant: the token's secret goes only to the inviter, and to devices whose signed entries show that they belong to
//! the member that the token has founded. Any other device sees only the voucher.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use reelswarm_crypto::DeviceId;
use reelswarm_log::{Invitation, JoinRequest, Log, MemberId};
use reelswarm_proto::replica::DeviceName;
use reelswarm_proto::version::Appended;
use tokio::time::sleep;

use crate::admission::{Token, TokenEnrollment, list_sponsors};
use crate::config::Config;
use crate::data_directory::save_contacts;
use crate::error::{ErrorKind, NodeError};
use crate::rpc::{FindSponsors, QueryGatewayAccess, RequestApproval, RpcError, SponsorList, Voucher, dial_and_request};
use crate::setup::inviter::build_runtime;
use crate::setup::join::redeem_token;
use crate::setup::pending::PendingSetup;
use crate::setup::site_selection::{describe_unknown_site, list_own_addresses};
use crate::text::{abbreviate_id, truncate_peer_text};
use crate::transport::{Gateway, GatewayAccess};

/// After this time without an answer from one contact, the next is also asked.
const CONTACT_INTERVAL: Duration = Duration::from_millis(500);

/// What earlier attempts have learned.
#[derive(Default)]
pub(super) struct Routes {
    /// The sponsors that have answered. They are the first to know of an admission.
    sponsors: Vec<Gateway>,
    accesses: BTreeMap<DeviceId, GatewayAccess>,
}

struct Attempt<'a> {
    setup: &'a PendingSetup<'a>,
    token: &'a Token,
    voucher: &'a Voucher,
}

/// Returns a log that admits this device, and its site. An error says what the machine waits for.
pub(super) fn enroll_with_voucher(
    setup: &PendingSetup,
    token: &Token,
    config: &Config,
    routes: &mut Routes,
) -> Result<(Log, String), NodeError> {
    let TokenEnrollment { voucher, contacts } = token.get_enrollment().expect("the caller has checked the token");
    let (attempt, runtime) = (Attempt { setup, token, voucher }, build_runtime()?);
    let (site, addresses) = (Some(config.site.clone()).filter(|site| !site.is_empty()), list_own_addresses(config));
    let request = FindSponsors { voucher: Box::new(voucher.clone()), site, addresses };
    let contacts = attempt.order_contacts(contacts, routes);
    let (contact, SponsorList { entries, site, has_gateways }, log) =
        runtime.block_on(attempt.find_sponsors(&contacts, &request))?;
    let site = request.site.or(site).ok_or_else(|| {
        let reason = describe_unknown_site(&request.addresses);
        NodeError::other(format!("{reason}; set `site` in config.toml, or ask an admin to run `reelswarm site add`"))
    })?;
    let site = crate::config::parse_site_name(&site).map_err(NodeError::other)?;
    let (member_id, sponsor_ids) = list_sponsors(&log, voucher);
    if member_id.is_some() && sponsor_ids.contains(&setup.signing_key.device_id()) {
        save_contacts(setup.directory, &entries)?;
        return Ok((log, site));
    }
    let sponsors = Vec::from_iter(sponsor_ids.into_iter().map(|device_id| {
        let addresses = log.get_device_info(device_id).map(|info| info.addresses.clone()).unwrap_or_default();
        Gateway { device_id, addresses }
    }));
    if has_gateways {
        runtime.block_on(attempt.query_accesses(contact, &sponsors, routes));
    }
    let Some(member_id) = member_id else {
        let mut token = token.clone();
        // The contact may be stale, so the token's addresses remain as the last ones.
        let addresses = Vec::from_iter(sponsors.into_iter().flat_map(|sponsor| sponsor.addresses));
        token.inviter_addresses.retain(|address| !addresses.contains(address));
        token.inviter_addresses.splice(..0, addresses);
        if let Some(access) = routes.accesses.get(&token.inviter) {
            token.gateway_access = Appended(Some(Some(access.clone())));
        }
        let was_refused = routes.sponsors.iter().any(|sponsor| sponsor.device_id == token.inviter);
        let mut error = match redeem_token(setup, &token, &site) {
            Ok(log) => return Ok((log, site)),
            Err(error) => error,
        };
        *routes = Routes::default();
        // Another machine may just have founded the member, which the inviter knows before any contact does.
        if error.kind == ErrorKind::NotPermitted {
            routes.sponsors.push(Gateway { device_id: token.inviter, addresses: token.inviter_addresses });
            if !was_refused {
                error.message = "it checks whether another machine of its member has joined first".to_owned();
            }
        }
        return Err(error);
    };
    Err(runtime.block_on(attempt.request_approval(member_id, sponsors, config, &site, routes)))
}

impl Attempt<'_> {
    /// The inviter comes last, because the first machines of all members are queueing there.
    fn order_contacts(&self, token_contacts: &[Gateway], routes: &Routes) -> Vec<Gateway> {
        let gateways = self.token.get_gateway_access().into_iter().flat_map(|access| &access.gateways);
        let mut contacts = Vec::from_iter(token_contacts.iter().chain(gateways).cloned());
        // No stale or hostile contact answers every attempt.
        contacts.shuffle(&mut rand::rng());
        let inviter = Gateway { device_id: self.token.inviter, addresses: self.token.inviter_addresses.clone() };
        routes.sponsors.iter().cloned().chain(contacts).chain([inviter]).collect()
    }

    /// Returns the first valid answer.
    async fn find_sponsors<'c>(
        &self,
        contacts: &'c [Gateway],
        request: &FindSponsors,
    ) -> Result<(&'c Gateway, SponsorList, Log), NodeError> {
        let mut queries = FuturesUnordered::from_iter((0..).zip(contacts).map(async |(index, contact)| {
            sleep(CONTACT_INTERVAL * index).await;
            let Gateway { device_id, addresses } = contact;
            (contact, dial_and_request(&self.setup.signing_key, *device_id, addresses, None, request.clone()).await)
        }));
        let mut refusal = None;
        while let Some((contact, result)) = queries.next().await {
            match result {
                Ok(reply) => match reply.entries.build_log(self.token.group_id) {
                    Ok(log) => return Ok((contact, reply, log)),
                    Err(error) => tracing::debug!(%error, "a contact has sent an invalid entry"),
                },
                Err(RpcError::Refused(error)) if error.kind == ErrorKind::NotPermitted => refusal = Some(error),
                Err(error) => tracing::debug!(%error, "no answer from a contact"),
            }
        }
        let mut addresses = Vec::from_iter(contacts.iter().flat_map(|contact| &contact.addresses).cloned());
        addresses.sort();
        addresses.dedup();
        Err(refusal.unwrap_or_else(|| {
            let addresses = addresses.join(", ");
            NodeError::other(format!(
                "no device that the token names answers ({addresses}); start the inviting machine"
            ))
        }))
    }

    async fn query_accesses(&self, contact: &Gateway, sponsors: &[Gateway], routes: &mut Routes) {
        let sponsor_ids = sponsors.iter().map(|sponsor| sponsor.device_id);
        let queries = sponsor_ids.filter(|id| !routes.accesses.contains_key(id)).map(async |sponsor| {
            let request = QueryGatewayAccess { voucher: Box::new(self.voucher.clone()), sponsor };
            let reply = dial_and_request(&self.setup.signing_key, contact.device_id, &contact.addresses, None, request);
            Some((sponsor, reply.await.ok()??))
        });
        let accesses = join_all(queries).await;
        routes.accesses.extend(accesses.into_iter().flatten());
    }

    /// Asks every device of the member, so that its user can approve on any of them. Returns the reason for the wait.
    async fn request_approval(
        &self,
        member_id: MemberId,
        sponsors: Vec<Gateway>,
        config: &Config,
        site: &str,
        routes: &mut Routes,
    ) -> NodeError {
        let PendingSetup { signing_key, agreement_key, .. } = self.setup;
        let device_name =
            config.select_device_name().map(|(DeviceName::Configured(name) | DeviceName::HostName(name))| name);
        let requests = sponsors.iter().map(|Gateway { device_id, addresses }| {
            let (invitation, group_id) = (Invitation::Device { member_id }, self.token.group_id);
            let request = JoinRequest::sign(signing_key, agreement_key.public_key(), group_id, *device_id, invitation);
            let request = RequestApproval {
                secret: self.token.secret,
                voucher: Box::new(self.voucher.clone()),
                request: Box::new(request),
                device_name: device_name.clone(),
                site: site.to_owned(),
            };
            dial_and_request(signing_key, *device_id, addresses, routes.accesses.get(device_id), request)
        });
        let replies = join_all(requests).await;
        let (mut names, mut silent_ids, mut refusal) = (Vec::new(), Vec::new(), None);
        routes.sponsors.clear();
        for (sponsor, reply) in sponsors.into_iter().zip(replies) {
            let device_id = abbreviate_id(sponsor.device_id);
            match reply {
                Ok(mut name) => {
                    name.iter_mut().for_each(truncate_peer_text);
                    names.push(name.map_or(device_id.clone(), |name| format!("{name:?} ({device_id})")));
                    routes.sponsors.push(sponsor);
                }
                Err(RpcError::Refused(error)) => refusal = Some(error),
                Err(_) => {
                    silent_ids.push(device_id);
                    routes.accesses.remove(&sponsor.device_id);
                }
            }
        }
        let (member, own_id) = (&self.voucher.terms.member_name, abbreviate_id(signing_key.device_id()));
        match refusal {
            _ if !names.is_empty() => NodeError::other(format!(
                "this machine, {own_id}, needs the approval of {member:?}; run `reelswarm enrollment approve` on {}",
                names.join(" or ")
            )),
            Some(error) => error,
            None if silent_ids.is_empty() => {
                NodeError::other(format!("{member:?} was removed; ask for a new invitation"))
            }
            None => NodeError::other(format!(
                "this machine, {own_id}, needs the approval of {member:?}, whose joined machines do not answer ({}); \
                 start one of them",
                silent_ids.join(", ")
            )),
        }
    }
}
