//! Messages and state machines, without I/O.

pub mod connectivity;
pub mod durability;
mod error;
pub mod link;
pub mod rate_limit;
pub mod replica;
pub mod swarm;
pub mod sync;
pub mod transfer;
pub mod version;
