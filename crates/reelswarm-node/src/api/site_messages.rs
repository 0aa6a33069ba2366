//! The requests and replies of the `site` commands.

use serde::{Deserialize, Serialize};

use crate::catalog::NamedDevice;

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListSites {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AddSiteNetworks {
    pub name: String,
    pub networks: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RemoveSiteNetworks {
    pub name: String,
    pub networks: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LimitSite {
    pub name: String,
    pub rate: String,
    pub schedule: Option<String>,
    pub time_zone: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SiteList {
    pub sites: Vec<Site>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Site {
    pub name: String,
    pub networks: Vec<String>,
    pub device_count: usize,
    pub limit_bytes_per_second: Option<u64>,
    pub schedule: Option<String>,
    pub time_zone: Option<String>,
    pub is_limit_active: bool,
    /// If it has a limit: its devices that are too old to obey it, and the number whose version is unknown here.
    pub outdated_devices: Vec<NamedDevice>,
    pub unknown_version_count: usize,
}
