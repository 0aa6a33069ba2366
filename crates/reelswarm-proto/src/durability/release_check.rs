//! Decides which verification each request demands of the receiver's copy.
//!
//! A release gives up an intact copy, so one remaining copy must have just been read from its drive. The others need
//! only an earlier read. The new one is requested last, when nothing else can make the release fail. For a
//! rebalancing, which leaves its copy as cache, the holder may answer from a read of the last day.

use std::cmp::Reverse;
use std::time::Duration;

use rand::rngs::StdRng;
use reelswarm_crypto::DeviceId;

use super::collection::{Collection, Purpose, Tally};
use super::planner::compute_affinity;
use super::{Context, VerificationLevel};

/// For how long after its end a reread supports a release.
const REREAD_VALIDITY: Duration = Duration::from_mins(20);

impl Collection {
    pub fn get_verification_level(&self) -> VerificationLevel {
        match self.purpose {
            Purpose::Save => VerificationLevel::Recent,
            Purpose::Release | Purpose::Rebalance => VerificationLevel::ReadFromDrive,
            Purpose::Repair => VerificationLevel::Recorded,
        }
    }

    /// Returns whether confirmed receipts satisfy `is_sufficient`, and one of their copies has just been reread.
    pub fn confirm_release(
        &mut self,
        is_sufficient: impl Fn(&Tally) -> bool,
        rng: &mut StdRng,
        context: Context,
    ) -> bool {
        let is_reread = |time: Duration| context.now < time + REREAD_VALIDITY;
        let contacts = self.contacts.iter().filter(|(_, contact)| contact.reread_time.is_some_and(is_reread));
        let reread_ids: Vec<DeviceId> = contacts.map(|(&device_id, _)| device_id).collect();
        let has_reread = |tally: &Tally| tally.pinning_devices.iter().any(|device_id| reread_ids.contains(device_id));
        let tally = self.tally_receipts(context);
        if is_sufficient(&tally) && !has_reread(&tally) {
            self.request_reread(&tally.pinning_devices, rng, context);
            return false;
        }
        self.confirm_receipts(|tally| is_sufficient(tally) && has_reread(tally), rng, context).is_some()
    }

    /// Asks one of `holders` for a reread, unless one can be expected already.
    fn request_reread(&mut self, holders: &[DeviceId], rng: &mut StdRng, context: Context) {
        let (file_id, size_bytes, now) = (self.file_id, self.size_bytes, context.now);
        if self.contacts.values().any(|contact| contact.is_reread_expected(size_bytes, now)) {
            return;
        }
        // Without a recent read, the order is the same for each release, so that several share one.
        let has_recent_read = |device_id| {
            self.contacts
                .get(&device_id)
                .and_then(|contact| contact.report)
                .is_some_and(|report| report.has_recent_read)
        };
        let is_new = |device_id| self.contacts.get(&device_id).is_some_and(|contact| contact.selection_count > 0);
        let holder = holders.iter().max_by_key(|&&device_id| {
            let is_free = self.purpose == Purpose::Rebalance && (has_recent_read(device_id) || is_new(device_id));
            (is_free, context.is_storage(device_id), Reverse(compute_affinity(file_id, device_id)))
        });
        if let Some(contact) = holder.and_then(|device_id| self.contacts.get_mut(device_id)) {
            contact.request_reread(now);
            // A late answer to an earlier query must not pass for the result of the reread.
            self.start_round(rng, now);
        }
    }
}
