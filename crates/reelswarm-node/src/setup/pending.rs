//! The steps that `init` and `join` have in common.

use std::path::Path;
use std::{fs, io};

use reelswarm_crypto::{AgreementKey, SigningKey};
use reelswarm_log::Log;
use zeroize::Zeroizing;

use super::Enrollment;
use super::root_key::get_pending_export_path;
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
    pub directory: &'a DataDirectory,
    _lock: DirectoryLock,
}

impl<'a> PendingSetup<'a> {
    pub fn begin(directory: &'a DataDirectory, token: Option<&Token>) -> Result<Self, NodeError> {
        Self::derive_keys(directory, Self::lock_directory(directory, None)?, token)
    }

    /// With a `token_path`, the directory may contain the deployed files.
    pub fn lock_directory(directory: &DataDirectory, token_path: Option<&Path>) -> Result<DirectoryLock, NodeError> {
        // The first check protects the permissions of an unrelated directory, the second one excludes a race.
        check_unused(directory, token_path)?;
        directory.create()?;
        let lock = directory.lock()?;
        check_unused(directory, token_path).map(|()| lock)
    }

    /// Derives the device's keys from the secret of `token` and a seed that stays on disk until [`Self::commit`]. A `join` whose
    /// reply was lost therefore retries with the keys that were admitted, and another token gets other keys.
    pub fn derive_keys(
        directory: &'a DataDirectory,
        lock: DirectoryLock,
        token: Option<&Token>,
    ) -> Result<Self, NodeError> {
        let salt = token.map_or(&[][..], |token| &token.secret);
        let key_material = Zeroizing::new([&load_or_create_seed(directory)?, salt].concat());
        Ok(Self {
            signing_key: SigningKey::from_secret(blake3::derive_key("reelswarm v1 signing key", &key_material)),
            agreement_key: AgreementKey::from_secret(blake3::derive_key("reelswarm v1 agreement key", &key_material)),
            directory,
            _lock: lock,
        })
    }

    /// Completes the data directory, if `log` admits this device. Without `config_text`, it keeps a deployed configuration.
    pub fn commit(self, log: &Log, config_text: Option<&str>) -> Result<Enrollment, NodeError> {
        let enrollment = Enrollment::new(log, self.signing_key.device_id())
            .ok_or_else(|| NodeError::other("the received entries do not admit this device"))?;
        if let Some(text) = config_text {
            let path = self.directory.config_path();
            replace_private_file(&path, text.as_bytes()).map_err(describe_io_error("write", &path))?;
        }
        DeviceIdentity::new(log, &self.signing_key, &self.agreement_key).save(self.directory)?;
        record_origin(self.directory);
        delete_setup_seed(self.directory)?;
        Ok(enrollment)
    }
}

/// Accepts a directory that is missing, empty, or left by an interrupted setup.
pub(super) fn check_unused(directory: &DataDirectory, token_path: Option<&Path>) -> Result<(), NodeError> {
    let path = directory.path();
    let reason = if directory.identity_path().exists() {
        "already holds a device"
    } else if !directory.setup_seed_path().exists()
        && has_visible_files(directory, token_path).map_err(describe_io_error("read", path))?
    {
        "is not empty"
    } else {
        return Ok(());
    };
    let path = path.display();
    Err(NodeError::other(format!("the data directory {path} {reason}; choose another one with --data-dir")))
}

/// Ignores the files of a waiting daemon, and what file systems and file managers create by themselves.
fn has_visible_files(directory: &DataDirectory, token_path: Option<&Path>) -> io::Result<bool> {
    let mut ignored_paths = vec![directory.lock_path(), directory.wait_notice_path()];
    ignored_paths.extend(["lost+found", "daemon.log"].map(|name| directory.path().join(name)));
    if let Some(name) = token_path.and_then(Path::file_name) {
        // The last two remain if a copied seed was deleted.
        let deployed_paths = [directory.config_path(), directory.path().join(name)];
        ignored_paths
            .extend(deployed_paths.into_iter().chain([directory.contacts_path(), directory.enrolled_site_path()]));
    }
    if !directory.path().try_exists()? {
        return Ok(false);
    }
    for entry in fs::read_dir(directory.path())? {
        let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
        if !name.as_encoded_bytes().starts_with(b".") && !ignored_paths.contains(&path) {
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
