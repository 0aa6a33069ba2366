//! The `config.toml` of a data directory. `docs/configuration.md` describes every key.

mod address;
mod address_plan;
mod changes;
mod rule_checks;
mod rules;
mod scrub_rate;

#[cfg(test)]
mod tests;

use std::fs;
use std::net::SocketAddr;
use std::num::{NonZeroU16, NonZeroU64};
use std::path::PathBuf;
use std::time::Duration;

use ipnet::IpNet;
use reelswarm_log::{DeviceInfo, InboundAccess, MAX_LABEL_BYTES, Sites};
use reelswarm_proto::replica::{DeviceName, Settings};
use reelswarm_store::allow_missing;
use serde::{Deserialize, Deserializer};

pub use self::address::{AdvertisedAddress, DEFAULT_PORT, Listen};
pub(crate) use self::address_plan::AddressPlan;
pub use self::changes::PendingChanges;
use self::rule_checks::check_distinct_rules;
pub(crate) use self::rule_checks::{RuleDefinition, check_directories, compute_rule_id};
pub use self::rules::{Label, Subscription, Watch};
pub use self::scrub_rate::ScrubRate;
use crate::data_directory::{DataDirectory, check_store_volume, describe_io_error, read_optional_file};
use crate::error::{ErrorKind, NodeError};
use crate::network::find_local_address;
use crate::quantity::{self, deserialize_text};
pub use crate::quantity::{check_decimal_point, parse_duration, parse_rate, parse_size};
use crate::transport::RateLimits;

const FORMAT_VERSION: i64 = 1;
/// Each watch repeats the check of the directories when it starts.
const DIRECTORY_CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// Follows the keys that `init` and `join` set. Every line is a comment, so the defaults stay in the code.
const TEMPLATE: &str = include_str!("template.toml");

/// How suitable the device is for pinned copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StorageRole {
    #[default]
    Workstation,
    /// An always-on machine, preferred for pinned copies.
    Storage,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// A file without it has version 1.
    format_version: Option<i64>,
    /// Empty only before an enrolment has selected it.
    #[serde(default, deserialize_with = "deserialize_site")]
    pub site: String,
    #[serde(default, deserialize_with = "deserialize_device_name")]
    pub device_name: Option<String>,
    /// Without it, the device listens on `port` of the addresses that it finds.
    #[serde(default, deserialize_with = "address::deserialize_listen_address")]
    pub listen: Option<SocketAddr>,
    port: Option<NonZeroU16>,
    /// The networks that count as the group's, in addition to those of its sites.
    #[serde(default, deserialize_with = "address::deserialize_networks")]
    pub networks: Vec<IpNet>,
    pub advertise: Option<AdvertisedAddress>,
    #[serde(default, rename = "gateway")]
    pub is_gateway: bool,
    /// Relative to the data directory unless it is absolute.
    #[serde(default, deserialize_with = "deserialize_store_directory")]
    pub store_directory: Option<PathBuf>,
    #[serde(default, rename = "quota", deserialize_with = "quantity::deserialize_size_limit")]
    pub quota_bytes: Option<u64>,
    #[serde(default, deserialize_with = "deserialize_storage_role")]
    pub storage_role: StorageRole,
    /// Replaces the detected identity of this machine.
    #[serde(default, rename = "machine", deserialize_with = "deserialize_machine_name")]
    pub machine_name: Option<String>,
    #[serde(default, rename = "lan_rate_limit", deserialize_with = "quantity::deserialize_rate_limit")]
    pub lan_bytes_per_second: Option<u64>,
    #[serde(default, rename = "wan_rate_limit", deserialize_with = "quantity::deserialize_rate_limit")]
    pub wan_bytes_per_second: Option<u64>,
    #[serde(default = "get_default_relay", rename = "relay")]
    pub allows_relaying: bool,
    #[serde(default = "get_default_repair_delay", deserialize_with = "quantity::deserialize_interval")]
    pub repair_delay: Duration,
    #[serde(default = "get_default_storage_repair_delay", deserialize_with = "quantity::deserialize_interval")]
    pub storage_repair_delay: Duration,
    #[serde(default = "get_default_grace_period", deserialize_with = "quantity::deserialize_duration")]
    pub grace_period: Duration,
    #[serde(default)]
    pub scrub_rate: ScrubRate,
    #[serde(default = "get_default_scrub_interval", deserialize_with = "quantity::deserialize_interval")]
    pub scrub_interval: Duration,
    #[serde(default, deserialize_with = "address::deserialize_listen_address")]
    pub metrics_listen: Option<SocketAddr>,
    #[serde(default, rename = "subscription")]
    pub subscriptions: Vec<Subscription>,
    #[serde(default, rename = "watch")]
    pub watches: Vec<Watch>,
}

fn get_default_relay() -> bool {
    true
}

fn get_default_repair_delay() -> Duration {
    Settings::default().absence_delay
}

fn get_default_storage_repair_delay() -> Duration {
    Settings::default().storage_absence_delay
}

fn get_default_grace_period() -> Duration {
    Settings::default().grace_period
}

fn get_default_scrub_interval() -> Duration {
    Duration::from_hours(30 * 24)
}

impl Config {
    /// Reads the configuration of `directory`. An error names the file, the line and the value.
    pub fn load(directory: &DataDirectory) -> Result<Self, NodeError> {
        let path = directory.config_path();
        let mut config =
            Self::check_text(directory, &fs::read_to_string(&path).map_err(describe_io_error("read", &path))?)?;
        if config.site.is_empty() && directory.identity_path().exists() {
            let site = read_optional_file(&directory.enrolled_site_path())?.unwrap_or_default();
            let describe_error = |_| NodeError::other(format!("{}: missing field `site`", path.display()));
            config.site = parse_site_name(&String::from_utf8_lossy(&site)).map_err(describe_error)?;
        }
        Ok(config)
    }

    /// As [`Self::load`], before the device has joined. The file may be missing.
    pub(crate) fn load_deployed(directory: &DataDirectory) -> Result<Self, NodeError> {
        let path = directory.config_path();
        let text = allow_missing(fs::read_to_string(&path)).map_err(describe_io_error("read", &path))?;
        Self::check_text(directory, &text.unwrap_or_default())
    }

    fn check_text(directory: &DataDirectory, text: &str) -> Result<Self, NodeError> {
        let path = directory.config_path();
        let config =
            Self::parse_text(text).map_err(|reason| NodeError::other(format!("{}: {reason}", path.display())))?;
        if let (Some(listen), Some(port)) = (config.listen, config.port.map(u16::from))
            && listen.port() != port
        {
            let message = format!("`listen` is \"{listen}\", but `port` is {port}; remove one of them");
            return Err(NodeError::other(format!("{}: {message}", path.display())));
        }
        check_distinct_rules(&config.subscriptions)?;
        check_distinct_rules(&config.watches)?;
        check_directories(&config.subscriptions, &config.watches, DIRECTORY_CHECK_TIMEOUT).map(|()| config)
    }

    fn parse_text(text: &str) -> Result<Self, String> {
        // The version is checked first, since a later one would otherwise be reported as an unknown key.
        match text.parse::<toml::Table>().ok().and_then(|table| table.get("format_version")?.as_integer()) {
            None | Some(FORMAT_VERSION) => {
                toml::from_str(text).map_err(|error| describe_error(text, &error)).and_then(Self::check_gateway)
            }
            Some(version) => {
                Err(format!("it has format version {version}, expected {FORMAT_VERSION}; upgrade reelswarm"))
            }
        }
    }

    fn check_gateway(self) -> Result<Self, String> {
        if self.is_gateway && self.advertise.is_none() {
            return Err(
                "gateway = true needs `advertise`, the address at which devices outside the studio reach this one"
                    .into(),
            );
        }
        Ok(self)
    }

    /// Returns the text of a new configuration file and its parsed form.
    pub(crate) fn render_initial(
        site: &str,
        listen: Listen,
        advertise: Option<&str>,
        device_name: Option<&str>,
        networks: &[IpNet],
    ) -> Result<(String, Self), NodeError> {
        let networks = Vec::from_iter(networks.iter().map(IpNet::to_string));
        let values: [(&str, Option<toml::Value>); 5] = [
            ("site", Some(site.into())),
            match listen {
                Listen::Port(port) => ("port", Some(i64::from(port).into())),
                Listen::Address(address) => ("listen", Some(address.to_string().into())),
            },
            ("networks", (!networks.is_empty()).then(|| networks.into())),
            ("advertise", advertise.map(toml::Value::from)),
            ("device_name", device_name.map(toml::Value::from)),
        ];
        let lines = values.into_iter().filter_map(|(key, value)| Some(format!("{key} = {}\n", value?)));
        let text = lines.collect::<String>() + TEMPLATE;
        let config = toml::from_str(&text).map_err(|error| NodeError::new(ErrorKind::Usage, error.message()))?;
        Ok((text, config))
    }

    pub fn get_port(&self) -> u16 {
        self.listen.map(|listen| listen.port()).or(self.port.map(u16::from)).unwrap_or(DEFAULT_PORT)
    }

    /// Returns `advertise` as `HOST:PORT`.
    pub fn get_advertised_address(&self) -> Option<String> {
        self.advertise.as_ref().map(|address| address.format_with_default_port(self.get_port()))
    }

    /// Returns a warning if this machine lacks the configured address.
    pub fn check_listen_address(&self) -> Option<String> {
        let listen = self.listen?;
        let consequence = match find_local_address(listen) {
            Some(address) if address == listen => return None,
            Some(address) => format!("the daemon uses {address} instead"),
            None => "no device can dial it; connect to that network, or remove `listen`".to_owned(),
        };
        Some(format!("this machine lacks the listen address {listen}, so {consequence}"))
    }

    pub(crate) fn copy_addresses_from(&mut self, other: &Self) {
        (self.listen, self.port) = (other.listen, other.port);
        (self.networks, self.advertise) = (other.networks.clone(), other.advertise.clone());
    }

    pub(crate) fn get_rate_limits(&self) -> RateLimits {
        RateLimits {
            lan_bytes_per_second: self.lan_bytes_per_second.and_then(NonZeroU64::new),
            wan_bytes_per_second: self.wan_bytes_per_second.and_then(NonZeroU64::new),
        }
    }

    /// A device with a limit on its site's traffic would spend that limit on other people's fetches.
    pub fn is_relaying_enabled(&self) -> bool {
        self.allows_relaying && self.lan_bytes_per_second.is_none()
    }

    pub fn resolve_store_path(&self, directory: &DataDirectory) -> PathBuf {
        directory.path().join(self.store_directory.as_deref().unwrap_or("store".as_ref()))
    }

    /// A configured directory is never created, since its volume may be disconnected.
    pub fn check_store_directory(&self, directory: &DataDirectory) -> Result<(), NodeError> {
        let path = self.resolve_store_path(directory);
        if self.store_directory.is_some() && !path.is_dir() {
            return Err(NodeError::other(format!(
                "store_directory {} is not a directory; connect its volume, or create it to start an empty store",
                path.display()
            )));
        }
        check_store_volume(directory, &path)
    }

    /// Returns `None` if no name is configured and the host name is not a valid one.
    pub(crate) fn select_device_name(&self) -> Option<DeviceName> {
        let read_host_name = || parse_name("host name", hostname::get().ok()?.to_str()?).ok().map(DeviceName::HostName);
        self.device_name.clone().map(DeviceName::Configured).or_else(read_host_name)
    }

    /// Returns what this device publishes about itself at its start. `published` is what its log has. Blocks briefly.
    pub(crate) fn build_device_info(&self, sites: &Sites, published: Option<&DeviceInfo>) -> DeviceInfo {
        let plan = AddressPlan::new(self, sites, published.map_or(&[], |info| &info.addresses), &[]);
        let is_storage = self.storage_role == StorageRole::Storage;
        let access = if self.is_gateway { InboundAccess::Gateway } else { InboundAccess::Direct };
        DeviceInfo { site: self.site.clone(), addresses: plan.published_addresses, is_storage, access }
    }
}

/// Adds the cause of a syntax error that is invisible or hard to see in pasted text.
fn describe_error(text: &str, error: &toml::de::Error) -> String {
    let description = error.to_string().trim_end().to_owned();
    let is_typographic = |character: &char| "“”„‘’\u{a0}\u{202f}\u{200b}".contains(*character);
    // The description quotes the line.
    match description.chars().find(is_typographic) {
        Some(character) if text.parse::<toml::Table>().is_err() => format!(
            "{description}\nthe line contains U+{:04X}; type it again with plain quotes and spaces",
            u32::from(character)
        ),
        _ => description,
    }
}

fn deserialize_site<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    deserialize_text(deserializer, parse_site_name)
}

pub(crate) fn parse_site_name(text: &str) -> Result<String, String> {
    parse_name("site", text)
}

fn deserialize_device_name<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<String>, D::Error> {
    deserialize_text(deserializer, |text| parse_name("device_name", text).map(Some))
}

fn parse_name(key: &str, text: &str) -> Result<String, String> {
    let name = text.trim();
    if name.is_empty() || name.len() > MAX_LABEL_BYTES || name.contains(char::is_control) {
        return Err(format!("{key} {name:?} must have 1 to {MAX_LABEL_BYTES} bytes and no control characters"));
    }
    // Names that look equal must be equal.
    Ok(quantity::normalize_whitespace(name))
}

fn deserialize_machine_name<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<String>, D::Error> {
    deserialize_text(deserializer, |name| match name.trim() {
        "" => Err("machine must not be empty; remove the key to detect the machine".to_owned()),
        name => Ok(Some(name.to_owned())),
    })
}

fn deserialize_storage_role<'de, D: Deserializer<'de>>(deserializer: D) -> Result<StorageRole, D::Error> {
    deserialize_text(deserializer, |role| match role.to_ascii_lowercase().as_str() {
        "workstation" => Ok(StorageRole::Workstation),
        "storage" => Ok(StorageRole::Storage),
        _ => Err(format!("storage_role is {role:?}, expected \"workstation\" or \"storage\"")),
    })
}

fn deserialize_store_directory<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<PathBuf>, D::Error> {
    deserialize_text(deserializer, |path| {
        if path.is_empty() || path.starts_with('~') {
            return Err(format!("store_directory {path:?} must be a full path, such as \"/Volumes/Media/reelswarm\""));
        }
        Ok(Some(PathBuf::from(path)))
    })
}
