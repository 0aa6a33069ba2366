//! Messages and state machines, without I/O.

pub mod durability;
mod error;
pub mod replica;
pub mod swarm;
pub mod sync;
