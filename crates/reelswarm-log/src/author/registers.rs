//! Signs `Holdings`, `DeviceInfo`, `Machine`, `GracePeriod` and `DeviceName` entries.
//!
//! A new version is one above the version in the log, never a clock reading. A device that meets a newer record of
//! its own therefore overrides it by publishing its true state again.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::FileId;

use super::{Author, AuthorResult};
use crate::device_info::DeviceInfo;
use crate::holdings::decode_slot_files;
use crate::limits::MAX_SLOT_FILES;
use crate::payload::{Holding, Holdings, Payload};
use crate::{AuthorError, FileRef, MachineId};

/// The `version` of a `DeviceInfo` that `join` publishes. Without it, release 0.3 takes the joiner for wire version 1.
const JOINER_INFO_VERSION: u64 = 1 << 32;
/// What this release understands, as the upper half of the `version` of its `Machine`. Level 1 knows `RevokeRetractions`,
/// and level 2 projects, discards and share extensions. An earlier release counts from a lower version, and never reaches this level.
pub const RELEASE_LEVEL: u32 = 2;
/// The `version` of a device's first `Machine`.
pub const FIRST_MACHINE_VERSION: u64 = (RELEASE_LEVEL as u64) << u32::BITS;

impl Author<'_> {
    pub fn set_device_info(&self, info: DeviceInfo) -> AuthorResult {
        if self.require_current()?.info == Some(&info) {
            return Ok(Vec::new());
        }
        let version =
            self.log.device_infos.get(&self.device_id()).map_or(0, |register| register.version.saturating_add(1));
        Ok(vec![self.sign_payload(&Payload::DeviceInfo { version, info })?])
    }

    /// Returns the first `DeviceInfo` of a device whose daemon has not run yet, and so has published no `Machine`.
    pub fn set_joiner_info(&self, info: DeviceInfo) -> AuthorResult {
        self.require_current()?;
        Ok(vec![self.sign_payload(&Payload::DeviceInfo { version: JOINER_INFO_VERSION, info })?])
    }

    pub fn set_machine_id(&self, machine_id: MachineId) -> AuthorResult {
        self.require_current()?;
        let register = self.log.machine_ids.get(&self.device_id());
        if register.is_some_and(|register| register.value == machine_id && register.version >= FIRST_MACHINE_VERSION) {
            return Ok(Vec::new());
        }
        let previous_version = register.map(|register| register.version.max(FIRST_MACHINE_VERSION));
        let version = previous_version.map_or(FIRST_MACHINE_VERSION, |version| version.saturating_add(1));
        Ok(vec![self.sign_payload(&Payload::Machine { version, machine_id })?])
    }

    /// Rounds `grace_period` up to whole seconds.
    pub fn set_grace_period(&self, grace_period: Duration) -> AuthorResult {
        self.require_current()?;
        let seconds = grace_period.as_secs().saturating_add(u64::from(grace_period.subsec_nanos() > 0));
        if self.log.get_grace_period(self.device_id()).as_secs() == seconds {
            return Ok(Vec::new());
        }
        let version = self.log.grace_periods.get(&self.device_id()).map_or(0, |(version, _)| version.saturating_add(1));
        Ok(vec![self.sign_payload(&Payload::GracePeriod { version, seconds })?])
    }

    pub fn set_device_name(&self, name: &str) -> AuthorResult {
        self.require_current()?;
        let version = match self.log.device_names.get(&self.device_id()) {
            Some((_, published_name)) if published_name == name => return Ok(Vec::new()),
            published => published.map_or(0, |(version, _)| version.saturating_add(1)),
        };
        Ok(vec![self.sign_payload(&Payload::DeviceName { version, name: name.to_owned() })?])
    }

    /// Makes `holdings` the complete holdings of this device, with one entry for each slot that changes.
    pub fn set_holdings(&self, holdings: impl IntoIterator<Item = (FileId, Holding)>) -> AuthorResult {
        self.rewrite_slots(holdings, |_| Holding::default())
    }

    /// Like `set_holdings`, but keeps the files that `changes` does not name.
    pub fn update_holdings(&self, changes: impl IntoIterator<Item = (FileId, Holding)>) -> AuthorResult {
        self.rewrite_slots(changes, |holding| holding)
    }

    /// `map_unnamed` gives the new holding of each published file that `changes` does not name.
    fn rewrite_slots(
        &self,
        changes: impl IntoIterator<Item = (FileId, Holding)>,
        map_unnamed: fn(Holding) -> Holding,
    ) -> AuthorResult {
        self.require_current()?;
        let mut changes: BTreeMap<FileRef, Holding> =
            changes.into_iter().map(|(file_id, holding)| (FileRef::new(file_id), holding)).collect();

        // A file keeps its slot. Taking its holding out of `changes` also removes it from any further slot.
        let mut slots: BTreeMap<u16, SlotDraft> = BTreeMap::new();
        for (slot, register) in self.log.holdings.iter_slots(self.device_id()) {
            let mut files = decode_slot_files(&register.entry);
            let mut is_changed = false;
            files.retain_mut(|(file_ref, holding)| {
                let new_holding = changes.get_mut(file_ref).map_or_else(|| map_unnamed(*holding), std::mem::take);
                is_changed |= std::mem::replace(holding, new_holding) != new_holding;
                new_holding.is_held()
            });
            slots.insert(slot, SlotDraft { version: register.version.saturating_add(1), files, is_changed });
        }

        // New files go to the slots that are republished anyway, then to the lowest slots with room.
        let mut new_files = changes.into_iter().filter(|(_, holding)| holding.is_held()).peekable();
        slots.values_mut().filter(|draft| draft.is_changed).for_each(|draft| draft.add_files(&mut new_files));
        let mut slot_numbers = 0..=u16::MAX;
        while new_files.peek().is_some() {
            let slot = slot_numbers.next().ok_or(AuthorError::TooManyHoldings)?;
            slots.entry(slot).or_default().add_files(&mut new_files);
        }

        let changed_slots = slots.into_iter().filter(|(_, draft)| draft.is_changed);
        changed_slots
            .map(|(slot, SlotDraft { version, mut files, .. })| {
                files.sort_unstable();
                self.sign_payload(&Payload::Holdings(Holdings { slot, version, files }))
            })
            .collect()
    }
}

#[derive(Default)]
struct SlotDraft {
    version: u64,
    files: Vec<(FileRef, Holding)>,
    is_changed: bool,
}

impl SlotDraft {
    /// Takes as many of `new_files` as fit.
    fn add_files(&mut self, new_files: &mut impl Iterator<Item = (FileRef, Holding)>) {
        let previous_count = self.files.len();
        self.files.extend(new_files.take(MAX_SLOT_FILES - previous_count));
        self.is_changed |= self.files.len() > previous_count;
    }
}
