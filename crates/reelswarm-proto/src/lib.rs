//! Messages and state machines, without I/O.

pub mod durability;
pub mod replica;
pub mod swarm;
pub mod sync;
