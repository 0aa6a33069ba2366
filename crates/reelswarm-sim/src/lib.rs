//! Seeded simulator for the production state machines.
pub mod crowd;
pub mod faults;

pub mod large_group;
pub mod reference;
