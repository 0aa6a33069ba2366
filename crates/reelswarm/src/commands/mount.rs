//! `mount`.

use std::io;
use std::path::PathBuf;

use clap::Args;
use futures_util::future::select_all;
use reelswarm_mount::{Mount, MountOptions, is_hangup_ignored};
use reelswarm_node::{DataDirectory, NodeError, config};
use serde_json::json;
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

use super::CommandResult;
use crate::output::text::{escape_text, format_count};
use crate::output::{Format, print_diagnostic};

const WORKER_THREAD_COUNT: usize = 2;

#[derive(Args)]
pub struct MountArguments {
    /// An empty or new directory
    directory: PathBuf,
    /// The most disk space for the encrypted cache of what was read
    #[arg(long, value_name = "SIZE", default_value = "10 GB", value_parser = parse_cache_size)]
    cache_size: u64,
}

fn parse_cache_size(text: &str) -> Result<u64, String> {
    if text == "0" { Ok(0) } else { config::parse_size(text) }
}

pub fn run_mount(
    directory: DataDirectory,
    arguments: MountArguments,
    format: Format,
    is_offline: bool,
) -> CommandResult {
    let options = MountOptions {
        data_directory: directory,
        mount_point: arguments.directory,
        cache_bytes: arguments.cache_size,
        is_offline,
        print_warning: |message| print_diagnostic(&format!("warning: {message}")),
    };
    let runtime = Builder::new_multi_thread().worker_threads(WORKER_THREAD_COUNT).enable_all().build();
    let runtime = runtime.map_err(NodeError::other)?;
    let result = runtime.block_on(async {
        let hangup = (!is_hangup_ignored()).then(SignalKind::hangup);
        let signals = [SignalKind::interrupt(), SignalKind::terminate()].into_iter().chain(hangup).map(signal);
        let mut signals = signals.collect::<io::Result<Vec<_>>>().map_err(NodeError::other)?;
        let mut stop_signal = select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv())));
        let mut mount = tokio::select! {
            _ = &mut stop_signal => return Ok(()),
            mount = Mount::start(options) => mount?,
        };
        let (path, file_count) = (mount.mount_point().to_string_lossy(), mount.count_files());
        format.print_result(&json!({ "directory": path, "file_count": file_count }), |_| {
            format!("Mounted {} at {}. Press Ctrl-C to unmount.", format_count(file_count, "file"), escape_text(&path))
        })?;
        tokio::select! {
            _ = stop_signal => {}
            result = mount.wait_for_end() => result?,
        }
        Ok(mount.unmount()?)
    });
    // A program that keeps a file open also keeps the session's thread.
    runtime.shutdown_background();
    result
}
