//! Copies of data directories, and the convergence of the devices that run them.

use std::fs;
use std::path::Path;

use serde_json::Value;

use super::{Node, list_files_recursively, wait_until};

/// Copies the regular files under `source`, as a backup tool does.
pub fn copy_directory(source: &Path, destination: &Path) {
    for source_path in list_files_recursively(source) {
        let destination_path = destination.join(source_path.strip_prefix(source).unwrap());
        fs::create_dir_all(destination_path.parent().unwrap()).unwrap();
        fs::copy(source_path, destination_path).unwrap();
    }
}

/// Waits until all `nodes` are ready with one index digest, and returns the status of the first.
#[track_caller]
pub fn wait_for_equal_indexes(nodes: &[&Node]) -> Value {
    wait_until(|| {
        let statuses: Vec<Value> = nodes.iter().map(|node| node.run_json(&["status"])).collect();
        let is_equal =
            |status: &Value| status["state"] == "ready" && status["index_digest"] == statuses[0]["index_digest"];
        if statuses.iter().all(is_equal) { Ok(statuses[0].clone()) } else { Err(Value::from(statuses).to_string()) }
    })
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RollbackMethod {
    /// The identity file keeps its ctime, as in a snapshot of the volume, so the daemon detects no restore.
    Snapshot,
    /// The identity file is a copy too, so the device counts toward no quorum.
    FileCopy,
}

impl Node {
    /// Replaces the data directory of the stopped daemon with `snapshot_path`.
    pub fn roll_back_volume(&self, snapshot_path: &Path, method: RollbackMethod) {
        if method == RollbackMethod::Snapshot {
            let discarded_path = self.data_directory.with_extension("discarded");
            fs::create_dir(&discarded_path).unwrap();
            for (source, target) in [(&*self.data_directory, &*discarded_path), (snapshot_path, &self.data_directory)] {
                let names = fs::read_dir(source).unwrap().map(|entry| entry.unwrap().file_name());
                for name in Vec::from_iter(names.filter(|name| name != "identity")) {
                    fs::rename(source.join(&name), target.join(&name)).unwrap();
                }
            }
            // The rename has changed only its ctime, which shows a restore. A write sets both times.
            let counter_path = self.data_directory.join("commit-count");
            fs::write(&counter_path, fs::read(&counter_path).unwrap()).unwrap();
        } else {
            fs::remove_dir_all(&self.data_directory).unwrap();
            fs::rename(snapshot_path, &self.data_directory).unwrap();
        }
    }

    /// Restarts the running daemon around the backup.
    pub fn back_up_device(&mut self) {
        self.stop_daemon();
        copy_directory(&self.data_directory, &self.data_directory.with_extension("backup"));
        self.start_daemon();
    }

    /// Replaces the data directory of the stopped daemon with its backup, and starts the daemon.
    pub fn restore_device(&mut self) {
        fs::remove_dir_all(&self.data_directory).unwrap();
        copy_directory(&self.data_directory.with_extension("backup"), &self.data_directory);
        self.start_daemon();
    }

    /// Gives the data directory of the stopped daemon the sign of a restore, after which no share resumes.
    pub fn mark_restored(&self) {
        let identity_path = self.data_directory.join("identity");
        fs::set_permissions(&identity_path, fs::metadata(&identity_path).unwrap().permissions()).unwrap();
    }

    /// Gives this node the disk of the stopped `original`, but its own site and listen address.
    pub fn copy_device(&self, original: &Node) {
        self.init_group();
        let config_path = self.data_directory.join("config.toml");
        let own_config = fs::read(&config_path).unwrap();
        fs::remove_dir_all(&self.data_directory).unwrap();
        copy_directory(&original.data_directory, &self.data_directory);
        fs::write(config_path, own_config).unwrap();
    }
}
