//! The recipients to whom a sharer has sent a file.
//!
//! A send is a `Grant` whose only wraps are a [`ShareExtension::Recipients`]. Every release relays it and compacts it with
//! its file (I15), and it gives nobody a key.

use std::collections::{BTreeMap, BTreeSet};

use reelswarm_crypto::{DeviceId, FileId};

use crate::decisions::Validity;
use crate::share_extensions::EXTENSION_RECIPIENT;
use crate::{Audience, Device, EntryKind, Log, Payload, Recipient, ShareExtension, VerifiedEntry};

/// The members and the single devices that are to get a file, each with its devices. One device of a member suffices.
pub type Addressees = BTreeMap<Recipient, BTreeSet<DeviceId>>;

impl VerifiedEntry {
    /// Whether this is a `Grant` that has only extensions. The report of a saved adoption is one too.
    pub fn is_send(&self) -> bool {
        self.kind() == EntryKind::Grant
            && self.decode_payload().and_then(Payload::into_file_wraps).is_some_and(|(_, wraps)| {
                wraps.epochs.is_empty() && wraps.devices.iter().all(|(device_id, _)| *device_id == EXTENSION_RECIPIENT)
            })
    }
}

impl Log {
    /// Returns the recipients of the valid sends of `file_id`, each with the time of its latest one.
    pub fn list_recipients(&self, file_id: FileId) -> BTreeMap<Recipient, u64> {
        let grants = self.files.get_entries(file_id).iter().filter(|entry| {
            entry.kind() == EntryKind::Grant
                && self.membership.get_sharer_validity(entry, file_id.device()) == Validity::Valid
        });
        let mut send_times = BTreeMap::new();
        for extension in grants.flat_map(VerifiedEntry::read_extensions) {
            let ShareExtension::Recipients(recipients, sent_at) = extension else { continue };
            for recipient in recipients {
                let time = send_times.entry(recipient).or_default();
                *time = sent_at.max(*time);
            }
        }
        send_times
    }

    /// Returns the time of the latest send of `file_id` that includes `device_id`.
    pub fn find_send_time(&self, file_id: FileId, device_id: DeviceId) -> Option<u64> {
        let send_times = Some(self.list_recipients(file_id)).filter(|times| !times.is_empty())?;
        let recipients = self.list_covering_recipients(
            self.get_file_audience(file_id),
            file_id.device(),
            self.get_device(device_id)?,
        );
        recipients.iter().filter_map(|recipient| send_times.get(recipient).copied()).max()
    }

    /// Replaces sites by devices, and projects by members. A removed member or device that was named stays, so that its removal completes no
    /// delivery.
    pub fn expand_recipients(&self, file_id: FileId, recipients: &BTreeSet<Recipient>) -> Addressees {
        let (audience, mut addressees) = (self.get_file_audience(file_id), Addressees::new());
        for device in self.iter_member_names().filter_map(|(device_id, _)| self.get_device(device_id)) {
            let covering = self.list_covering_recipients(audience, file_id.device(), device);
            for recipient in covering.iter().filter(|&recipient| recipients.contains(recipient)) {
                let addressee = match recipient {
                    Recipient::Member(_) | Recipient::Project(_) => Recipient::Member(device.member_id),
                    Recipient::Device(_) | Recipient::Site(_) => Recipient::Device(device.device_id),
                };
                addressees.entry(addressee).or_default().insert(device.device_id);
            }
        }
        for device_ids in addressees.values_mut().filter(|ids| ids.iter().any(|&device_id| self.is_current(device_id)))
        {
            device_ids.retain(|&device_id| self.is_current(device_id));
        }
        addressees
    }

    /// Returns the recipients that include a current device in `audience`, for a file of the sharing device `sharer_id`.
    pub fn list_possible_recipients(&self, audience: Audience, sharer_id: DeviceId) -> BTreeSet<Recipient> {
        let devices = self.iter_current_devices().filter(|device| self.is_in_audience(audience, device.device_id));
        devices.flat_map(|device| self.list_covering_recipients(audience, sharer_id, device)).collect()
    }

    /// Returns the recipients that include `device`. None includes the sharing device. A site omits its storage devices, a
    /// project omits the sharer's member, and both omit the devices outside `audience`.
    fn list_covering_recipients(&self, audience: Audience, sharer_id: DeviceId, device: Device) -> Vec<Recipient> {
        if device.device_id == sharer_id {
            return Vec::new();
        }
        let mut recipients = vec![Recipient::Member(device.member_id), Recipient::Device(device.device_id)];
        if device.is_current && self.is_in_audience(audience, device.device_id) {
            recipients
                .extend(device.info.filter(|info| !info.is_storage).map(|info| Recipient::Site(info.site.clone())));
            let (projects, is_sharer) = (self.get_projects(), self.get_member_id(sharer_id) == Some(device.member_id));
            let project_ids = projects.iter_projects().map(|(project_id, _)| project_id);
            let project_ids = project_ids.filter(|&id| !is_sharer && projects.is_on_roster(id, device.member_id));
            recipients.extend(project_ids.map(Recipient::Project));
        }
        recipients
    }
}
