//! Folds `Site` entries: the networks by which a device finds its site, and the limit on each site's link.
//!
//! They change no list of files and are never compacted, so that releases that ignore them keep the same index and
//! entries (I15).

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::num::NonZeroU64;

use ipnet::IpNet;
use reelswarm_crypto::DeviceId;
use serde::{Deserialize, Serialize};

use crate::decisions::Validity;
use crate::invitations::MAX_REMOVED_AUTHOR_VERSION;
use crate::limits::MAX_SITE_NETWORKS;
use crate::validation::{check_field, check_label, check_length};
use crate::{EntryError, Log, Role, VerifiedEntry};

pub const MINUTES_PER_DAY: u16 = 24 * 60;

/// Changes apply in ascending order of (`version`, entry ID).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteChange {
    pub version: u64,
    pub site: String,
    pub action: SiteAction,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SiteAction {
    /// Takes each network from any other site.
    AddNetworks(Vec<IpNet>),
    RemoveNetworks(Vec<IpNet>),
    SetLimit(Option<SiteLimit>),
}

/// The most that all devices of a site together exchange with other sites, in each direction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteLimit {
    pub bytes_per_second: NonZeroU64,
    /// Without one, the limit always applies.
    pub schedule: Option<WeeklySchedule>,
}

/// One interval of local time that starts on each of some weekdays.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WeeklySchedule {
    /// Bit 0 is Monday.
    pub weekdays: u8,
    /// After midnight. An interval whose end is before its start ends on the next day.
    pub start_minute: u16,
    pub end_minute: u16,
    /// An IANA name.
    pub time_zone: String,
}

/// What the admins have declared.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sites {
    /// The site of each network.
    pub networks: BTreeMap<IpNet, String>,
    pub limits: BTreeMap<String, SiteLimit>,
}

pub(crate) type SiteTable = BTreeMap<DeviceId, Vec<(VerifiedEntry, SiteChange)>>;

impl SiteChange {
    pub(crate) fn validate(&self) -> Result<(), EntryError> {
        check_label("site", &self.site)?;
        match &self.action {
            SiteAction::AddNetworks(networks) | SiteAction::RemoveNetworks(networks) => {
                check_length("network list", networks.len(), 1..=MAX_SITE_NETWORKS)?;
                let is_canonical = networks.iter().all(|network| network.trunc() == *network);
                check_field(is_canonical, "network", "the bits after its prefix must be zero")
            }
            SiteAction::SetLimit(Some(SiteLimit { schedule: Some(schedule), .. })) => {
                let &WeeklySchedule { weekdays, start_minute, end_minute, .. } = schedule;
                check_field((1..1 << 7).contains(&weekdays), "schedule", "it must have 1 to 7 weekdays")?;
                let is_valid = start_minute < MINUTES_PER_DAY && end_minute <= MINUTES_PER_DAY;
                check_field(is_valid && start_minute != end_minute, "schedule", "it must have two different times")?;
                check_label("time zone", &schedule.time_zone)
            }
            SiteAction::SetLimit(_) => Ok(()),
        }
    }
}

impl Sites {
    /// Returns the site of the smallest network that contains `address`.
    pub fn find_site(&self, address: IpAddr) -> Option<&str> {
        let networks = self.networks.iter().filter(|(network, _)| network.contains(&address.to_canonical()));
        networks.max_by_key(|(network, _)| network.prefix_len()).map(|(_, site)| site.as_str())
    }

    pub fn list_networks(&self, site: &str) -> Vec<IpNet> {
        self.networks.iter().filter(|(_, other)| *other == site).map(|(network, _)| *network).collect()
    }

    pub(crate) fn apply_action(&mut self, site: &str, action: &SiteAction) {
        match action {
            SiteAction::AddNetworks(networks) => {
                self.networks.extend(networks.iter().map(|network| (*network, site.to_owned())))
            }
            SiteAction::RemoveNetworks(networks) => {
                self.networks.retain(|network, other| other != site || !networks.contains(network))
            }
            SiteAction::SetLimit(Some(limit)) => _ = self.limits.insert(site.to_owned(), limit.clone()),
            SiteAction::SetLimit(None) => _ = self.limits.remove(site),
        }
    }
}

impl Log {
    pub fn compute_sites(&self) -> Sites {
        let mut sites = Sites::default();
        self.list_site_changes().into_iter().for_each(|change| sites.apply_action(&change.site, &change.action));
        sites
    }

    /// Returns the changes that count, in the order in which they apply. An unconfirmed one has no effect.
    pub(crate) fn list_site_changes(&self) -> Vec<&SiteChange> {
        let mut changes = Vec::new();
        for (&author, entries) in &self.site_changes {
            let max_version = match self.get_device(author) {
                Some(device) if device.role == Role::Admin && device.is_current => u64::MAX,
                Some(device) if device.role == Role::Admin => MAX_REMOVED_AUTHOR_VERSION,
                _ => continue,
            };
            changes.extend(entries.iter().filter(|(entry, change)| {
                change.version <= max_version && self.membership.get_decision_validity(entry) == Validity::Valid
            }));
        }
        changes.sort_by_key(|(entry, change)| (change.version, entry.id()));
        changes.into_iter().map(|(_, change)| change).collect()
    }
}
