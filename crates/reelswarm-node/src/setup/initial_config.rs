//! The first `config.toml` of a device.

use std::net::ToSocketAddrs;

use super::NetworkOptions;
use crate::admission::Token;
use crate::config::{Config, Listen};
use crate::error::NodeError;
use crate::network::{find_source_address, list_local_addresses, select_initial_networks};

/// Returns the file's text and its parsed form. It records the networks in which the device is set up, because its
/// daemon may first run somewhere else.
pub(super) fn render_config(options: &NetworkOptions, token: Option<&Token>) -> Result<(String, Config), NodeError> {
    let has_fixed_address = matches!(options.listen, Listen::Address(address) if !address.ip().is_unspecified());
    let networks = if has_fixed_address || options.advertise.is_some() {
        Vec::new()
    } else {
        let names = token.into_iter().flat_map(|token| &token.inviter_addresses);
        let destinations = names.flat_map(|name| name.to_socket_addrs().into_iter().flatten());
        let routes = destinations.filter_map(|address| Some((find_source_address(address)?, address.ip())));
        let has_gateway = token.is_some_and(|token| token.get_gateway_access().is_some());
        select_initial_networks(&list_local_addresses(), &Vec::from_iter(routes), has_gateway)
    };
    Config::render_initial(
        &options.site,
        options.listen,
        options.advertise.as_deref(),
        options.device_name.as_deref(),
        &networks,
    )
}
