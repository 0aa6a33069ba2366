//! The daemon: transport, drivers and the local API.
//!
//! [`setup`] prepares a [`DataDirectory`] and [`run_daemon`] runs the node in it. Inside the daemon, [`control`] drives
//! the log and durability, [`transfer`] moves file content, both share one [`transport`], and [`api`] exposes them.

mod accept_retry;
pub mod api;
pub mod audit;
pub mod automation;
mod blocking;
pub mod config;
mod contacts;
pub mod control;
mod daemon;
mod damaged_records;
mod data_directory;
pub mod error;
pub mod file_events;
mod guest;
mod identity;
mod idle_sleep;
pub mod jobs;
mod json_record;
mod local_path;
mod machine;
mod name_pattern;
mod network_settings;
mod piece_stream;
mod quantity;
mod record;
mod recovery;
mod rescue;
pub mod setup;
mod store_volume;
pub mod text;
mod token_marker;
pub mod transfer;
pub mod transport;
mod volume;
mod wall_clock;

pub use daemon::run_daemon;
pub use data_directory::DataDirectory;
pub use error::{ErrorKind, NodeError};
pub use name_pattern::NamePattern;
pub use reelswarm_log::MAX_LABEL_BYTES;
pub use reelswarm_proto::durability::MIN_SAVING_MEMBER_COUNT;
pub use wall_clock::get_unix_seconds;
