//! Selects the site of a joiner by the networks that the admins have declared.

use std::collections::HashSet;
use std::net::{IpAddr, ToSocketAddrs};

use reelswarm_crypto::SigningKey;
use reelswarm_log::Sites;

use super::NetworkOptions;
use super::initial_config::render_config;
use super::inviter::{advise_joiner, build_runtime, describe_rpc_error, request_from_inviter};
use crate::admission::Token;
use crate::config::{AddressPlan, Config, Listen};
use crate::error::{ErrorKind, NodeError};
use crate::rpc::{FindSite, RpcError};

/// Asks the inviting device for the site of this machine's address, or else of the advertised one. It does not use `token` up.
pub fn select_site(token: &str, listen: Listen, advertise: Option<&str>) -> Result<String, NodeError> {
    let token = Token::parse_argument(token)?;
    let options = NetworkOptions {
        site: "unknown".to_owned(),
        listen,
        advertise: advertise.map(str::to_owned),
        device_name: None,
    };
    let (_, config) = render_config(&options, Some(&token))?;
    query_site(&token, &config).map_err(|mut error| {
        if error.kind == ErrorKind::Usage {
            error.message.push_str("; pass the name of this device's site with --site");
        }
        advise_joiner(error, &token)
    })
}

pub(super) fn query_site(token: &Token, config: &Config) -> Result<String, NodeError> {
    let (addresses, signing_key) = (list_own_addresses(config), SigningKey::generate(&mut rand::rng()));
    let build_request =
        || FindSite { secret: token.secret, invitation: token.invitation.clone(), addresses: addresses.clone() };
    let reason = match build_runtime()?.block_on(request_from_inviter(&signing_key, token, build_request)) {
        Ok(Some(site)) => return Ok(site),
        Ok(None) => describe_unknown_site(&addresses),
        Err(RpcError::Refused(error)) if error.kind != ErrorKind::NotPermitted => {
            "the inviting device is too old to select a site".to_owned()
        }
        Err(error) => return Err(describe_rpc_error(error, &token.inviter_addresses)),
    };
    Err(NodeError::new(ErrorKind::Usage, reason))
}

pub(super) fn list_own_addresses(config: &Config) -> Vec<IpAddr> {
    let plan = AddressPlan::new(config, &Sites::default(), &[], &[]);
    let listen_ip = config.listen.map(|address| address.ip()).filter(|ip| !ip.is_unspecified());
    let own_ips = listen_ip.into_iter().chain(plan.usable_addresses.iter().map(|address| address.ip));
    let published_addresses =
        plan.published_addresses.iter().flat_map(|name| name.to_socket_addrs().into_iter().flatten());
    let mut addresses = Vec::from_iter(own_ips.chain(published_addresses.map(|address| address.ip())));
    let mut seen_ips = HashSet::new();
    addresses.retain(|&ip| seen_ips.insert(ip));
    addresses
}

pub(super) fn describe_unknown_site(addresses: &[IpAddr]) -> String {
    match Vec::from_iter(addresses.iter().map(IpAddr::to_string)).join(" or ") {
        list if list.is_empty() => "this machine has no IP address".to_owned(),
        list => format!("no site has a network that contains {list}"),
    }
}
