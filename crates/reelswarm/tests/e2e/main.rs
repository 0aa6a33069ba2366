//! End-to-end tests. Every node is a process of the real binary on the loopback interface.
//!
//! They form one test binary, so that the workspace is linked once.

mod admission;
mod api;
mod attributes;
mod bulk_changes;
#[cfg(target_os = "linux")]
mod clock_faults;
mod command_line;
mod deltas;
mod directories;
mod events;
mod fetch_faults;
mod file_versions;
mod fleet;
mod foreign_volumes;
mod formats;
mod harness;
mod invitations;
mod jobs;
mod join_retries;
mod membership;
mod mixed_builds;
mod network_faults;
mod network_settings;
mod outputs;
mod partial_fetches;
mod placement;
mod playback;
mod promises;
mod provisioning;
mod queries;
mod readiness;
mod records;
mod recovery;
mod relays;
mod removal;
mod removal_checks;
mod reports;
mod rescue;
mod retracted_files;
mod share_faults;
mod small_volumes;
mod storage;
mod subscriptions;
mod tokens;
mod unconfirmed;
mod undoing;
mod versions;
mod watches;
mod web_page;
