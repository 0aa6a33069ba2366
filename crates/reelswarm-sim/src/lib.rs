//! Seeded simulator for the production state machines.

pub mod cluster;
pub mod crowd;
pub mod faults;
pub mod flood;
pub mod large_group;
pub mod reference;
mod schedule;
pub mod year;
