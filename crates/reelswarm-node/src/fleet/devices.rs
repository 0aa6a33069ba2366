//! The state of every current device, as it reports that itself.

use reelswarm_crypto::DeviceId;
use reelswarm_log::InboundAccess;
use reelswarm_proto::version::WIRE_VERSION;
use serde::{Deserialize, Serialize};

use super::Fleet;
use super::last_contacts::LastContact;
use super::probes::{Outcome, Probe, sweep_devices};
use crate::catalog::NamedDevice;
use crate::error::NodeError;
use crate::replica::NodeState;
use crate::rpc::DeviceReport;

/// In the order in which devices are listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeviceState {
    Unhealthy,
    Unreachable,
    Healthy,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeviceHealth {
    #[serde(flatten)]
    pub device: NamedDevice,
    pub state: DeviceState,
    /// As the device has published it.
    pub access: InboundAccess,
    /// As of `last_seen_at`.
    pub version: Option<String>,
    /// The latest contact with this device, in seconds since the Unix epoch.
    pub last_seen_at: Option<u64>,
    pub free_bytes: Option<u64>,
    pub problems: Vec<String>,
}

/// The current devices whose latest probe has found a problem, or has had no answer. Sorted by member.
#[derive(Default)]
pub(crate) struct FailingDevices {
    pub unhealthy: Vec<NamedDevice>,
    pub unreachable: Vec<NamedDevice>,
}

impl Fleet {
    /// Asks the current devices of `site`, or all. Sorted by state and member.
    pub async fn list_devices(&self, site: Option<&str>) -> Result<Vec<DeviceHealth>, NodeError> {
        let mut devices = self.0.replica.read_log(|log| {
            Vec::from_iter(log.iter_current_device_ids().map(|device_id| NamedDevice::new(log, device_id)))
        });
        devices.retain(|device| site.is_none_or(|site| device.site == site));
        if let Some(site) = site.filter(|_| devices.is_empty()) {
            return Err(NodeError::refusal(format!(
                "site {site:?} has no device; `reelswarm site list` shows the sites"
            )));
        }
        let answered_ids = sweep_devices(self, devices.iter().map(|device| device.device_id).collect()).await;
        let probes = self.copy_current_probes();
        let get_report = |device_id| probes.get(&device_id).and_then(|probe| probe.device.as_ref());
        let contacts = devices.iter().filter_map(|&NamedDevice { device_id, .. }| {
            Some((device_id, self.get_last_contact(device_id, get_report(device_id))?))
        });
        let group = self.0.replica.get_group_view();
        let contacts = self.0.last_contacts.merge_contacts(contacts.collect(), group.clone());
        let describe_device = |device: NamedDevice| {
            let (state, free_bytes, problems) = match get_report(device.device_id) {
                _ if !answered_ids.contains(&device.device_id) => (DeviceState::Unreachable, None, Vec::new()),
                Some(report) if report.problems.is_empty() => (DeviceState::Healthy, report.free_bytes, Vec::new()),
                Some(report) => (DeviceState::Unhealthy, report.free_bytes, report.problems.clone()),
                None => (DeviceState::Unhealthy, None, vec![self.explain_missing_report(device.device_id).to_owned()]),
            };
            let contact = contacts.get(&device.device_id);
            let (version, last_seen_at) = contact.map(|contact| (contact.version.clone(), contact.seen_at)).unzip();
            let access = group.get_access(device.device_id);
            DeviceHealth { device, state, access, version: version.flatten(), last_seen_at, free_bytes, problems }
        };
        let mut devices = Vec::from_iter(devices.into_iter().map(describe_device));
        devices.sort_by(|left, right| (left.state, &left.device).cmp(&(right.state, &right.device)));
        Ok(devices)
    }

    fn get_last_contact(&self, device_id: DeviceId, report: Option<&DeviceReport>) -> Option<LastContact> {
        let version = match self.get_wire_version(device_id)? {
            // These releases state only their wire version.
            ..=2 => Some("0.1.0"),
            3 => Some("0.2.0-dev"),
            4 => Some("0.3.0-dev"),
            _ => report.map(|report| &*report.version),
        };
        let seen_at = self.0.transport.get_last_contact_time(device_id)?;
        Some(LastContact { seen_at, version: version.map(str::to_owned) })
    }

    fn explain_missing_report(&self, device_id: DeviceId) -> &'static str {
        if self.get_wire_version(device_id) < Some(WIRE_VERSION) {
            "needs an upgrade, and reports no other problem until then"
        } else {
            "does not know yet that this device is a member"
        }
    }

    /// Asks no device. Empty unless this is an admin's device that reaches the group.
    pub fn list_failing_devices(&self) -> FailingDevices {
        if !self.is_admin() || self.0.replica.get_state() != NodeState::Ready {
            return FailingDevices::default();
        }
        self.0.replica.read_log(|log| {
            let probes = self.0.probes.lock();
            let list_devices = |is_listed: fn(&Probe) -> bool| {
                let probes = probes.iter().filter(|(device_id, probe)| is_listed(probe) && log.is_current(**device_id));
                let mut devices = Vec::from_iter(probes.map(|(device_id, _)| NamedDevice::new(log, *device_id)));
                devices.sort();
                devices
            };
            FailingDevices {
                unhealthy: list_devices(Probe::has_problems),
                unreachable: list_devices(|probe| probe.outcome == Outcome::Unanswered),
            }
        })
    }
}
