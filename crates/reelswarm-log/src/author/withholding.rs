//! Signs `Withhold` entries, and the `Grant`s that pass withheld keys on after a reinstatement.

use std::collections::BTreeSet;

use rand::CryptoRng;
use reelswarm_crypto::FileId;

use super::{Author, AuthorResult};
use crate::limits::{MAX_DIRECT_WRAPS, MAX_RETRACT_RANGES, MAX_WITHHELD_MEMBERS};
use crate::payload::{Payload, Withhold};
use crate::{Device, FileState, KeyHolderIndex, MemberId, ShareRanges};

impl Author<'_> {
    /// Records that `member_ids` are entitled to the keys of this device's files in `ranges`.
    pub fn record_withheld_keys(&self, ranges: &ShareRanges, mut member_ids: BTreeSet<MemberId>) -> AuthorResult {
        self.require_current()?;
        for withhold in self.log.iter_withholdings(self.device_id()).filter(|other| other.ranges.is_superset(ranges)) {
            withhold.member_ids.iter().for_each(|member_id| _ = member_ids.remove(member_id));
        }
        let mut entries = Vec::new();
        for member_ids in Vec::from_iter(member_ids).chunks(MAX_WITHHELD_MEMBERS) {
            for chunk in ranges.as_slice().chunks(MAX_RETRACT_RANGES) {
                let (ranges, member_ids) = (chunk.iter().copied().collect(), member_ids.to_vec());
                entries.push(self.sign_payload(&Payload::Withhold(Withhold { ranges, member_ids }))?);
            }
        }
        Ok(entries)
    }

    /// Gives each key that this member has withheld to the entitled devices that may receive it now, and to no other.
    pub fn grant_withheld_keys(&self, rng: &mut impl CryptoRng) -> AuthorResult {
        let file_ids = self.list_withheld_files(self.require_current()?.member_id);
        if file_ids.is_empty() {
            return Ok(Vec::new());
        }
        self.require_quota()?;
        let (log, index, mut entries) = (self.log, KeyHolderIndex::new(self.log), Vec::new());
        let devices =
            Vec::from_iter(log.iter_current_devices().filter(|device| log.may_receive_keys(device.device_id)));
        // Each group wrap would otherwise start a key tree of its own.
        let has_group_epoch = self.keyring.count_uncovered_devices(log) == 0;
        for file_id in file_ids {
            let (holders, member_ids) =
                (index.get_holders(log, file_id), log.list_entitled_members(file_id.share_number()));
            let (entitled, later_joiners): (Vec<&Device>, Vec<_>) = (devices.iter())
                .filter(|device| index.find_member(&holders, device.device_id).is_none())
                .partition(|device| member_ids.contains(&device.member_id));
            let device_ids = Vec::from_iter(entitled.iter().map(|device| device.device_id));
            let file_key = (!device_ids.is_empty()).then(|| self.keyring.unwrap_file_key(log, file_id));
            let Some(file_key) = file_key.flatten() else { continue };
            if later_joiners.is_empty() && has_group_epoch {
                let wraps = self.wrap_for_group(&file_key, file_id.as_bytes(), &mut entries, rng)?;
                entries.push(self.sign_grant(file_id, wraps)?);
                continue;
            }
            for chunk in device_ids.chunks(MAX_DIRECT_WRAPS) {
                entries.push(self.sign_grant(file_id, self.wrap_key(&file_key, file_id.as_bytes(), &[], chunk, rng))?);
            }
        }
        Ok(entries)
    }

    /// Returns the live and restorable files of `member_id` that a `Withhold` covers.
    fn list_withheld_files(&self, member_id: MemberId) -> BTreeSet<FileId> {
        let log = self.log;
        let device_ids = log.withholdings.keys().filter(|&&device_id| log.get_member_id(device_id) == Some(member_id));
        let list_files = |&device_id| {
            log.iter_withholdings(device_id)
                .flat_map(move |withhold| log.files.list_files_in_ranges(device_id, &withhold.ranges))
        };
        (device_ids.flat_map(list_files))
            .filter(|&file_id| {
                let state = log.get_file_state(file_id);
                state == FileState::Live || state.is_restorable()
            })
            .collect()
    }
}
