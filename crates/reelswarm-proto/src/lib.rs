//! Messages and state machines, without I/O.
pub mod swarm;

pub mod sync;
