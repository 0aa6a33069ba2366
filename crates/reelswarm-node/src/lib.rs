//! The daemon: transport, drivers and the local API.
//!
//! [`setup`] prepares a [`DataDirectory`] and [`run_daemon`] runs the node in it. Inside the daemon, [`replica`] drives
//! the log and durability, [`transfer`] moves file content, both share one [`transport`], and [`api`] exposes them.

mod accept_retry;
pub mod admission;
pub mod api;
pub mod audit;
pub mod automation;
mod blocking;
pub mod catalog;
pub mod config;

pub mod copies;
mod daemon;
mod data_directory;
pub mod delivery;
pub mod error;
pub mod file_events;
pub mod fleet;
pub mod jobs;
mod local_path;
mod name_pattern;
mod network;
mod quantity;
pub mod removal;
pub mod replica;
pub mod retention;
mod rpc;
pub mod setup;
pub mod sharing;
mod sites;
mod tasks;
#[cfg(test)]
mod test_node;
pub mod text;
pub mod transfer;
pub mod transport;
mod wall_clock;

pub use daemon::run_daemon;
pub use data_directory::DataDirectory;
pub use error::{ErrorKind, NodeError};
pub use name_pattern::NamePattern;
pub use reelswarm_log::{InboundAccess, MAX_LABEL_BYTES};
pub use reelswarm_proto::durability::MIN_SAVING_MEMBER_COUNT;
pub use wall_clock::get_unix_seconds;
