//! Deterministic tests of several replicas on a simulated network, clock and disk.

mod absence;
mod availability;
mod balancing;
mod churn;
mod cluster;
mod delayed_frees;
mod flood;
mod full_groups;
mod fuzz;
mod handover;
mod log;
mod lost_copies;
mod node;
mod placement;
mod projects;
mod rebalancing;
mod removal;
mod repair;
mod rereads;
mod saving;
mod space;
mod storage;
mod successors;
mod versions;
