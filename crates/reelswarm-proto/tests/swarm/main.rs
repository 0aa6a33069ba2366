//! Deterministic tests of `Swarm` on an in-memory network. All times are simulated.

mod faulty_peers;
mod fuzz;
mod limits;
mod network;
mod rate_limits;
mod readers;
mod relays;
mod requested_pieces;
mod site_links;
mod zones;
