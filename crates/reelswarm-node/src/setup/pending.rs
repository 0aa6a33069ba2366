//! The steps that `init` and `join` have in common.

use std::{fs, io};

use reelswarm_crypto::{AgreementKey, SigningKey};
use reelswarm_log::{DeviceInfo, Log, Sites};
use zeroize::Zeroizing;

use super::initial_config::render_config;
use super::root_key::get_pending_export_path;
use super::{Enrollment, NetworkOptions};
use crate::admission::Token;
use crate::data_directory::{
    DataDirectory, DeviceIdentity, DirectoryLock, describe_io_error, read_optional_file, record_origin,
    replace_private_file,
};
use crate::error::NodeError;

const SEED_BYTES: usize = 32;

/// A locked data directory that has no identity yet.
pub(super) struct PendingSetup<'a> {
    pub signing_key: SigningKey,
    pub agreement_key: AgreementKey,
    pub device_info: DeviceInfo,
    directory: &'a DataDirectory,
    config_text: String,
    _lock: DirectoryLock,
}

impl<'a> PendingSetup<'a> {
    /// Derives the device's keys from the secret of `token` and a seed that stays on disk until [`Self::commit`]. A `join` whose
    /// reply was lost therefore retries with the keys that were admitted, and another token gets other keys.
    pub fn begin(
        directory: &'a DataDirectory,
        network: &NetworkOptions,
        token: Option<&Token>,
    ) -> Result<Self, NodeError> {
        let (config_text, config) = render_config(network, token)?;
        let device_info = config.build_device_info(&Sites::default(), None);
        // The first check protects the permissions of an unrelated directory, the second one excludes a race.
        check_unused(directory)?;
        directory.create()?;
        let lock = directory.lock()?;
        check_unused(directory)?;
        let salt = token.map_or(&[][..], |token| &token.secret);
        let key_material = Zeroizing::new([&load_or_create_seed(directory)?, salt].concat());
        Ok(Self {
            signing_key: SigningKey::from_secret(blake3::derive_key("reelswarm v1 signing key", &key_material)),
            agreement_key: AgreementKey::from_secret(blake3::derive_key("reelswarm v1 agreement key", &key_material)),
            device_info,
            directory,
            config_text,
            _lock: lock,
        })
    }

    /// Completes the data directory, if `log` admits this device.
    pub fn commit(self, log: &Log) -> Result<Enrollment, NodeError> {
        let enrollment = Enrollment::new(log, self.signing_key.device_id())
            .ok_or_else(|| NodeError::other("the received entries do not admit this device"))?;
        let config_path = self.directory.config_path();
        replace_private_file(&config_path, self.config_text.as_bytes())
            .map_err(describe_io_error("write", &config_path))?;
        DeviceIdentity::new(log, &self.signing_key, &self.agreement_key).save(self.directory)?;
        record_origin(self.directory);
        delete_setup_seed(self.directory)?;
        Ok(enrollment)
    }
}

/// Accepts a directory that is missing, empty, or left by an interrupted setup.
fn check_unused(directory: &DataDirectory) -> Result<(), NodeError> {
    let path = directory.path();
    let reason = if directory.identity_path().exists() {
        "already holds a device"
    } else if !directory.setup_seed_path().exists()
        && has_visible_files(directory).map_err(describe_io_error("read", path))?
    {
        "is not empty"
    } else {
        return Ok(());
    };
    let path = path.display();
    Err(NodeError::other(format!("the data directory {path} {reason}; choose another one with --data-dir")))
}

/// Ignores the lock file and what file systems and file managers create by themselves.
fn has_visible_files(directory: &DataDirectory) -> io::Result<bool> {
    if !directory.path().try_exists()? {
        return Ok(false);
    }
    for entry in fs::read_dir(directory.path())? {
        let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
        if !name.as_encoded_bytes().starts_with(b".") && name != "lost+found" && path != directory.lock_path() {
            return Ok(true);
        }
    }
    Ok(false)
}

fn load_or_create_seed(directory: &DataDirectory) -> Result<Zeroizing<Vec<u8>>, NodeError> {
    let path = directory.setup_seed_path();
    if let Some(seed) = read_optional_file(&path)?.filter(|seed| seed.len() == SEED_BYTES) {
        return Ok(Zeroizing::new(seed));
    }
    let seed = Zeroizing::new(rand::random::<[u8; SEED_BYTES]>().to_vec());
    replace_private_file(&path, &seed).map_err(describe_io_error("write", &path))?;
    Ok(seed)
}

/// The daemon repeats this step, in case the setup crashed between writing the identity and deleting the seed.
pub(crate) fn delete_setup_seed(directory: &DataDirectory) -> Result<(), NodeError> {
    let paths = [get_pending_export_path(directory), directory.setup_seed_path()];
    let mut existing_paths = paths.iter().filter(|path| path.exists());
    existing_paths.try_for_each(|path| fs::remove_file(path).map_err(describe_io_error("delete", path)))
}
