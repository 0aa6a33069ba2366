//! This machine's addresses and routes, and the selection of the addresses that a device publishes.

mod interfaces;
mod routes;
mod selection;
#[cfg(test)]
mod tests;

pub(crate) use self::interfaces::list_local_addresses;
pub(crate) use self::routes::{find_local_address, find_source_address};
pub(crate) use self::selection::{
    InterfaceKind, LocalAddress, can_witness_address, get_surrounding_network, merge_addresses,
    select_initial_networks, select_usable_addresses,
};
