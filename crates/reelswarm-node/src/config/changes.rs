//! The keys of `config.toml` whose values a running daemon does not use yet.

use serde::{Deserialize, Serialize};

use super::Config;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PendingChanges {
    /// SIGHUP applies these.
    pub needs_reload: Vec<String>,
    pub needs_restart: Vec<String>,
}

impl PendingChanges {
    /// Compares `edited` with what the daemon read at its start and at its latest reload.
    pub(crate) fn new(initial: &Config, reloaded: &Config, edited: &Config) -> Self {
        let list_keys = |keys: &[(&str, bool)]| {
            keys.iter().filter(|(_, is_changed)| *is_changed).map(|(key, _)| key.to_string()).collect()
        };
        Self {
            needs_reload: list_keys(&[
                ("listen", reloaded.listen != edited.listen),
                ("port", reloaded.port != edited.port),
                ("networks", reloaded.networks != edited.networks),
                ("advertise", reloaded.advertise != edited.advertise),
                ("lan_rate_limit", reloaded.lan_bytes_per_second != edited.lan_bytes_per_second),
                ("wan_rate_limit", reloaded.wan_bytes_per_second != edited.wan_bytes_per_second),
            ]),
            needs_restart: list_keys(&[
                ("site", initial.site != edited.site),
                ("device_name", initial.device_name != edited.device_name),
                ("gateway", initial.is_gateway != edited.is_gateway),
                ("store_directory", initial.store_directory != edited.store_directory),
                ("quota", initial.quota_bytes != edited.quota_bytes),
                ("storage_role", initial.storage_role != edited.storage_role),
                ("machine", initial.machine_name != edited.machine_name),
                ("relay", initial.is_relaying_enabled() != edited.is_relaying_enabled()),
                ("repair_delay", initial.repair_delay != edited.repair_delay),
                ("storage_repair_delay", initial.storage_repair_delay != edited.storage_repair_delay),
                ("grace_period", initial.grace_period != edited.grace_period),
                ("scrub_rate", initial.scrub_rate != edited.scrub_rate),
                ("scrub_interval", initial.scrub_interval != edited.scrub_interval),
                ("metrics_listen", initial.metrics_listen != edited.metrics_listen),
                ("subscription", initial.subscriptions != edited.subscriptions),
                ("watch", initial.watches != edited.watches),
            ]),
        }
    }

    pub fn list_warnings(&self) -> Vec<String> {
        [(&self.needs_reload, "send SIGHUP to the daemon, or restart it"), (&self.needs_restart, "restart the daemon")]
            .into_iter()
            .filter(|(keys, _)| !keys.is_empty())
            .map(|(keys, action)| format!("changes in config.toml are not in force ({}); {action}", keys.join(", ")))
            .collect()
    }
}
