//! `keys`: where this device stores its keys.

use std::path::PathBuf;

use clap::{Args, Subcommand, ValueEnum};
use reelswarm_node::DataDirectory;
use reelswarm_node::api::messages::LocalPath;
use reelswarm_node::setup::{self, KeyStorage};
use serde_json::json;

use super::CommandResult;
use crate::arguments::build_path_parser;
use crate::output::Format;

const PROTECTION_NOTICE: &str = "This device's keys are under the system's keychain. A backup of its data directory \
                                 opens elsewhere only with the file of `reelswarm keys backup --output PATH`.";

#[derive(Subcommand)]
pub enum KeysCommand {
    /// Show where the keys are stored
    Status,
    /// Encrypt the keys under a storage key in the system's keychain
    Protect,
    /// Store the keys in plain files, so that the daemon starts without a login
    Unprotect {
        /// A file written by `keys backup`, for a machine whose keychain lacks the storage key
        #[arg(long, value_name = "PATH")]
        storage_key: Option<PathBuf>,
    },
    /// Write the storage key to a new file
    Backup {
        /// The path to create; it must not exist
        #[arg(long, short, value_name = "PATH", value_parser = build_path_parser())]
        output: LocalPath,
    },
    /// Put a backed-up storage key into the keychain
    Restore {
        /// A file written by `keys backup`
        path: PathBuf,
    },
}

#[derive(Clone, Copy, Args)]
pub struct KeyStorageArguments {
    /// Where the new device stores its keys
    #[arg(long, env = "REELSWARM_KEY_STORAGE", value_name = "STORAGE", default_value = "auto")]
    key_storage: NewKeyStorage,
}

#[derive(Clone, Copy, ValueEnum)]
enum NewKeyStorage {
    /// Under the system's keychain, if there is one
    Auto,
    /// In plain files
    File,
}

impl KeyStorageArguments {
    /// Returns a notice for the user. The device is usable whatever the keychain answers.
    pub(super) fn protect_new_device(self, directory: &DataDirectory) -> String {
        match self.key_storage {
            NewKeyStorage::File => describe_storage(KeyStorage::File).to_owned(),
            NewKeyStorage::Auto => match setup::protect_keys(directory) {
                Ok(()) => PROTECTION_NOTICE.to_owned(),
                Err(_) => "No keychain took this device's keys, so they are in plain files. `reelswarm keys protect` \
                           tries again."
                    .to_owned(),
            },
        }
    }
}

fn describe_storage(storage: KeyStorage) -> &'static str {
    match storage {
        KeyStorage::Keychain => PROTECTION_NOTICE,
        KeyStorage::File => "This device's keys are in plain files in its data directory.",
    }
}

pub fn run_command(directory: &DataDirectory, command: KeysCommand, format: Format) -> CommandResult {
    match command {
        KeysCommand::Status => {}
        KeysCommand::Protect => setup::protect_keys(directory)?,
        KeysCommand::Unprotect { storage_key } => setup::unprotect_keys(directory, storage_key.as_deref())?,
        KeysCommand::Restore { path } => setup::restore_storage_key(directory, &path)?,
        KeysCommand::Backup { output } => {
            setup::back_up_storage_key(directory, &output)?;
            return format.print_result(&json!({ "path": output }), |_| {
                format!(
                    "Wrote the storage key to {:?}. Keep it apart from the backups of the data directory.",
                    &*output
                )
            });
        }
    }
    let storage = setup::get_key_storage(directory)?;
    format.print_result(&json!({ "key_storage": storage }), |_| describe_storage(storage).to_owned())
}
