//! Generates the reference index: the log of a large group, with real keys and signatures.
//!
//! The generator first builds the live state, then extends the history without changing the size of that state: it
//! replaces files, moves holdings between devices, and replaces devices. Device activity and file popularity follow
//! Zipf distributions. The files have no ciphertext.

mod config;
mod directories;
mod generator;
mod history;
mod replay;
#[cfg(test)]
mod tests;

use rand::rngs::StdRng;
use reelswarm_crypto::{AgreementKey, SigningKey};
use reelswarm_log::{Keyring, Log, VerifiedEntry};

pub use self::config::ReferenceConfig;
pub use self::directories::{DirectoryOptions, write_directories};
pub use self::generator::generate_reference_index;
pub use self::history::HistoryEntry;
pub use self::replay::replay_history;

/// The index of the only admin device, which is never replaced.
pub const ADMIN_INDEX: usize = 0;

pub const SITE_COUNT: usize = 6;

#[derive(Clone, Debug)]
pub struct DeviceSecrets {
    pub signing_key: SigningKey,
    pub agreement_key: AgreementKey,
}

impl DeviceSecrets {
    fn generate(rng: &mut StdRng) -> Self {
        Self { signing_key: SigningKey::generate(rng), agreement_key: AgreementKey::generate(rng) }
    }

    pub fn create_keyring(&self) -> Keyring {
        Keyring::new(self.signing_key.device_id(), self.agreement_key.clone())
    }
}

pub struct ReferenceIndex {
    /// Holds the entries that compaction retained.
    pub log: Log,
    pub root_key: SigningKey,
    /// The current devices, most active first.
    pub devices: Vec<DeviceSecrets>,
    /// One device for each of `daemon_infos`.
    pub daemon_devices: Vec<DeviceSecrets>,
    /// The retained entries before the last `week_length` entries, or the initial state if the history is shorter.
    pub week_old_entries: Vec<VerifiedEntry>,
}

pub fn get_site_name(device_index: usize) -> String {
    format!("site-{}", device_index % SITE_COUNT)
}

/// Returns a log with only the admissions and the `DeviceInfo` of `devices`, like that of a device after `join`.
pub fn load_credentials(log: &Log, devices: &[DeviceSecrets]) -> Log {
    let entries = devices.iter().map(|device| device.signing_key.device_id()).flat_map(|device_id| {
        log.list_admission_chain(device_id).into_iter().chain(log.get_device_info_entry(device_id).cloned())
    });
    Log::load(log.group_id(), entries)
}
