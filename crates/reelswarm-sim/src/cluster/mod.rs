//! Machines, a network and a driver for the production `Replica`, on which a [`Scenario`] runs.

mod driver;
mod entry_cache;
mod machine;
mod network;
mod scenario;
mod seeds;
mod transfer_job;
mod world;

pub(crate) use self::machine::{Device, Disk, Machine};
pub(crate) use self::network::Packet;
pub(crate) use self::scenario::Scenario;
pub use self::seeds::SeedOptions;
pub(crate) use self::seeds::run_each_seed;
pub(crate) use self::transfer_job::{JobKey, TransferJob};
pub(crate) use self::world::{FOUNDER_INDEX, ProcessEvent, World, WorldEvent};

/// Describes a violated invariant.
pub(crate) type CheckResult = Result<(), String>;

/// Returns a violation with the formatted message unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(format!($($message)+));
        }
    };
}
pub(crate) use require;
