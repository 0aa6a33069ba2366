//! Selects the site of a joiner by the networks that the admins have declared.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};

use reelswarm_crypto::SigningKey;

use super::inviter::{describe_rpc_error, request_from_inviter};
use crate::admission::Token;
use crate::config::Config;
use crate::error::{ErrorKind, NodeError};
use crate::rpc::{FindSite, RpcError};

/// Asks the inviting device for the site of the listen address, or else of the advertised one. It does not use `token` up.
pub fn select_site(token: &str, listen: SocketAddr, advertise: Option<&str>) -> Result<String, NodeError> {
    let token = Token::parse_argument(token)?;
    let (_, config) = Config::render_initial("unknown", listen, advertise, None)?;
    let advertised_addresses = config.resolve_advertised_address()?.to_socket_addrs().into_iter().flatten();
    let addresses = [listen].into_iter().chain(advertised_addresses).map(|address| address.ip());
    let mut addresses = Vec::from_iter(addresses.filter(|address| !address.is_unspecified()));
    addresses.dedup();
    let address_list = Vec::from_iter(addresses.iter().map(IpAddr::to_string)).join(" or ");

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(NodeError::other)?;
    let signing_key = SigningKey::generate(&mut rand::rng());
    let build_request =
        || FindSite { secret: token.secret, invitation: token.invitation.clone(), addresses: addresses.clone() };
    let reason = match runtime.block_on(request_from_inviter(&signing_key, &token, build_request)) {
        Ok(Some(site)) => return Ok(site),
        Ok(None) if address_list.is_empty() => "the advertised name has no IP address".to_owned(),
        Ok(None) => format!("no site has a network that contains {address_list}"),
        Err(RpcError::Refused(error)) if error.kind != ErrorKind::NotPermitted => {
            "the inviting device is too old to select a site".to_owned()
        }
        Err(error) => return Err(describe_rpc_error(error, &token.inviter_addresses)),
    };
    Err(NodeError::new(ErrorKind::Usage, format!("{reason}; pass the name of this device's site with --site")))
}
