//! Writes the reference index as data directories that a daemon can run in.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use reelswarm_log::{DeviceInfo, Log};
use reelswarm_node::DataDirectory;
use reelswarm_node::config::Listen;
use reelswarm_node::setup::{NetworkOptions, import_device};
use serde::Serialize;

use super::{ADMIN_INDEX, ReferenceConfig, ReferenceIndex, generate_reference_index, load_credentials};

/// No generated device is in this site, so the two daemons find each other without trying the absent devices.
const DAEMON_SITE: &str = "daemons";

#[derive(clap::Args)]
pub struct DirectoryOptions {
    /// Must not exist.
    output_directory: PathBuf,
    /// The address of the devices in `current` and `admin`.
    #[arg(long)]
    server_listen: SocketAddr,
    /// The address of the device in `week-old` and `empty`.
    #[arg(long)]
    client_listen: SocketAddr,
    #[command(flatten)]
    config: ReferenceConfig,
}

#[derive(Default, Serialize)]
pub struct DirectoryReport {
    index_digest: String,
    history_length: usize,
    retained_count: usize,
    retained_bytes_by_kind: BTreeMap<String, usize>,
    /// The retained entries that `week-old` lacks.
    changed_count: usize,
    changed_bytes: usize,
}

pub fn write_directories(options: DirectoryOptions) -> Result<DirectoryReport> {
    let DirectoryOptions { output_directory, server_listen, client_listen, mut config } = options;
    config.validate_counts()?;
    ensure!(!output_directory.exists(), "output_directory {} exists", output_directory.display());
    // As the only storage device, the server is a quorum (I4).
    let addresses = [server_listen, client_listen];
    let describe_daemon = |address: SocketAddr| DeviceInfo {
        site: DAEMON_SITE.to_owned(),
        addresses: vec![address.to_string()],
        is_storage: address == server_listen,
        ..DeviceInfo::default()
    };
    config.daemon_infos = addresses.map(describe_daemon).into();
    let ReferenceIndex { log, devices, daemon_devices, week_old_entries, .. } =
        generate_reference_index(&config, |_| {});

    let empty_log = load_credentials(&log, &daemon_devices);
    let week_old_log = Log::load(log.group_id(), week_old_entries);
    for (name, device, listen, log) in [
        ("current", &daemon_devices[0], server_listen, &log),
        ("admin", &devices[ADMIN_INDEX], server_listen, &log),
        ("week-old", &daemon_devices[1], client_listen, &week_old_log),
        ("empty", &daemon_devices[1], client_listen, &empty_log),
    ] {
        let network = NetworkOptions {
            site: DAEMON_SITE.to_owned(),
            listen: Listen::Address(listen),
            advertise: None,
            device_name: None,
        };
        let (directory, device) = (DataDirectory::new(output_directory.join(name)), device.clone());
        import_device(&directory, device.signing_key, device.agreement_key, log, &network)?;
        if name == "current" {
            writeln!(File::options().append(true).open(directory.config_path())?, "storage_role = \"storage\"")?;
        }
    }

    let mut report = DirectoryReport {
        index_digest: log.compute_index_digest().to_string(),
        history_length: config.history_length,
        retained_count: log.entry_count(),
        ..DirectoryReport::default()
    };
    for entry in log.iter_entries() {
        *report.retained_bytes_by_kind.entry(format!("{:?}", entry.kind())).or_default() += entry.as_bytes().len();
        if !week_old_log.contains_entry(entry.id()) {
            report.changed_count += 1;
            report.changed_bytes += entry.as_bytes().len();
        }
    }
    Ok(report)
}
