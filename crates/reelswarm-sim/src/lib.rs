//! Seeded simulator for the production state machines.

pub mod cluster;
pub mod faults;
pub mod flood;
pub mod large_group;
pub mod reference;
pub mod year;

use reelswarm_crowd_sim::schedule;
