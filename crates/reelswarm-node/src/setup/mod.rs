//! Commands that prepare a data directory. They block, and need neither a daemon nor an async runtime.
//!
//! Invariant: the identity file is written last. A directory without it can be set up again after any crash.

mod initial_config;
mod inviter;
mod join;
mod key_storage;
mod pending;
mod root_key;
mod site_selection;
#[cfg(test)]
mod tests;
mod unattended;

use std::path::Path;

use reelswarm_crypto::{AgreementKey, DeviceId, SigningKey};
use reelswarm_log::{Keyring, Log, create_group};
use reelswarm_store::{DatabaseBatch, EntryDatabase};
use serde::{Deserialize, Serialize};

use self::initial_config::render_config;
pub use self::join::{find_enrollment, join_group};
pub use self::key_storage::{
    KeyStorage, back_up_storage_key, get_key_storage, protect_keys, restore_storage_key, unprotect_keys,
};
use self::pending::PendingSetup;
pub(crate) use self::pending::delete_setup_seed;
pub use self::root_key::{back_up_root_key, restore_root_key};
pub use self::site_selection::select_site;
pub use self::unattended::enroll_device;
use crate::config::Listen;
use crate::data_directory::DataDirectory;
use crate::error::NodeError;

/// The initial values of the configuration keys with the same names.
#[derive(Clone, Debug)]
pub struct NetworkOptions {
    pub site: String,
    pub listen: Listen,
    pub advertise: Option<String>,
    pub device_name: Option<String>,
}

/// The device that `init` or `join` created.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enrollment {
    pub group_id: String,
    pub group_name: String,
    pub member_id: String,
    pub member: String,
    pub device_id: DeviceId,
}

impl Enrollment {
    /// Returns `None` unless `device_id` is current in `log`.
    fn new(log: &Log, device_id: DeviceId) -> Option<Self> {
        let device = log.get_device(device_id).filter(|device| device.is_current)?;
        Some(Self {
            group_id: log.group_id().to_string(),
            group_name: log.group_name().unwrap_or_default().to_owned(),
            member_id: device.member_id.to_string(),
            member: device.member_name.to_owned(),
            device_id,
        })
    }
}

/// Creates a group whose only device is an admin. Writes the root key to `root_key_path`, or else into `directory`.
pub fn init_group(
    directory: &DataDirectory,
    group_name: &str,
    member_name: &str,
    network: &NetworkOptions,
    root_key_path: Option<&Path>,
) -> Result<Enrollment, NodeError> {
    let (config_text, _) = render_config(network, None)?;
    let setup = PendingSetup::begin(directory, None)?;
    let rng = &mut rand::rng();
    let exported_key = root_key_path.map(|path| root_key::load_export(directory, path)).transpose()?.flatten();
    let is_exported = exported_key.is_some();
    let root_key = exported_key.unwrap_or_else(|| SigningKey::generate(rng));
    let keyring = Keyring::new(setup.signing_key.device_id(), setup.agreement_key.clone());
    let (group_id, entries) =
        create_group(&root_key, &setup.signing_key, &keyring, group_name.trim(), member_name.trim(), rng)?;
    match root_key_path {
        Some(_) if is_exported => {}
        Some(path) => root_key::export_new_root_key(directory, &root_key, path)?,
        None => root_key::save_root_key(directory, &root_key, None)?,
    }
    setup.commit(&Log::load(group_id, entries), Some(&config_text))
}

/// Writes the data directory of a device that `log` admits, with every entry of `log` in its database.
pub fn import_device(
    directory: &DataDirectory,
    signing_key: SigningKey,
    agreement_key: AgreementKey,
    log: &Log,
    network: &NetworkOptions,
) -> Result<Enrollment, NodeError> {
    let (config_text, _) = render_config(network, None)?;
    let mut setup = PendingSetup::begin(directory, None)?;
    (setup.signing_key, setup.agreement_key) = (signing_key, agreement_key);
    let batch = DatabaseBatch { inserted_entries: log.iter_entries().cloned().collect(), ..DatabaseBatch::default() };
    EntryDatabase::open(&directory.database_path())?.commit_batch(&batch)?;
    setup.commit(log, Some(&config_text))
}
