//! Asks the devices of a project for the key receipt of a save. Placement chooses among all devices, of which few may
//! have the key.

use std::cmp::Reverse;

use reelswarm_crypto::DeviceId;
use reelswarm_log::Audience;

use super::Context;
use super::collection::Collection;
use super::contact::Contact;
use super::planner::compute_affinity;
use crate::sync::Presence;

/// The devices that are asked at once. If half of all machines are asleep, one save in 256 has to wait for a timeout.
const KEY_PROBE_COUNT: usize = 8;

impl Collection {
    /// Call it from the `Offer` on, so that the links are open when the `Share` needs its receipts.
    pub fn query_key_holders(&mut self, context: Context) {
        let (log, now, audience) = (context.log, context.now, context.log.get_file_audience(self.file_id));
        if audience == Audience::Everyone {
            return;
        }
        let is_key_holder = |&device_id: &DeviceId| {
            device_id != context.device_id
                && log.is_in_audience(audience, device_id)
                && log.may_receive_keys(device_id)
                && context.planner.rank_location(device_id, &[context.device_id]).adds_machine
        };
        let mut device_ids = Vec::from_iter(log.iter_current_device_ids().filter(is_key_holder));
        // A device of an earlier release, or one that has joined since the share, answers without the key.
        let is_promising = |device_id: &&DeviceId| {
            self.contacts.get(device_id).is_some_and(|contact| !contact.is_unreachable)
                && self.round.get_latest_claim(**device_id).is_none()
        };
        let missing_count = KEY_PROBE_COUNT.saturating_sub(device_ids.iter().filter(is_promising).count());
        let interval = self.search.get_probe_interval(now);
        let get_request_time =
            |device_id: &DeviceId| self.contacts.get(device_id).map(|contact| contact.last_request_time);
        device_ids.retain(|device_id| {
            !is_promising(&device_id) && get_request_time(device_id).is_none_or(|time| now >= time + interval)
        });
        device_ids.sort_by_cached_key(|device_id| {
            let is_running = context.synchronizer.get_presence(*device_id) == Presence::Reachable;
            (get_request_time(device_id), Reverse((is_running, compute_affinity(self.file_id, *device_id))))
        });
        for device_id in device_ids.into_iter().take(missing_count) {
            self.contacts.entry(device_id).or_insert_with(|| Contact::new(now)).needs_request = true;
        }
    }
}
