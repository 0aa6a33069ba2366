//! Keeps across restarts when each device was last seen. Nothing depends on the file, so a damaged one counts as empty.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use reelswarm_crypto::DeviceId;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::data_directory::{DataDirectory, Record, replace_private_file};
use crate::replica::GroupView;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LastContact {
    /// In seconds since the Unix epoch.
    pub seen_at: u64,
    pub version: Option<String>,
}

type ContactTable = BTreeMap<DeviceId, LastContact>;

impl Record for ContactTable {
    const TYPE_NAME: &'static str = "last-contacts";
}

pub(super) struct LastContacts {
    /// Locked until the file is written.
    path: Arc<Mutex<PathBuf>>,
    table: parking_lot::Mutex<ContactTable>,
}

impl LastContacts {
    /// Blocks on the disk.
    pub fn load(directory: &DataDirectory) -> Self {
        let path = directory.path().join("last-seen");
        let table = std::fs::read(&path).ok().and_then(|bytes| ContactTable::decode(&bytes).ok()).unwrap_or_default();
        Self { path: Arc::new(path.into()), table: table.into() }
    }

    /// Adds the `contacts` of this process, and returns those of all current devices. It does not wait for the disk.
    pub fn merge_contacts(&self, contacts: ContactTable, group: Arc<GroupView>) -> ContactTable {
        let mut table = self.table.lock();
        table.retain(|device_id, _| group.is_current(*device_id));
        for (device_id, LastContact { seen_at, version }) in contacts {
            let version = version.or_else(|| table.remove(&device_id)?.version);
            table.insert(device_id, LastContact { seen_at, version });
        }
        if let Ok(path) = self.path.clone().try_lock_owned() {
            let content = table.encode();
            tokio::task::spawn_blocking(move || {
                if let Err(error) = replace_private_file(&path, &content) {
                    tracing::debug!(%error, "cannot store when the devices were last seen");
                }
            });
        }
        table.clone()
    }
}
