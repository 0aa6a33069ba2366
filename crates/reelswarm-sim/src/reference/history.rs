//! Entries of the history. 95% are `Holdings`, which the generator leaves unsigned so that other threads can sign them.

use std::collections::HashMap;
use std::sync::Arc;

use reelswarm_crypto::{FileId, SigningKey};
use reelswarm_log::{FileRef, GroupId, Holding, Holdings, MAX_SLOT_FILES, Payload, VerifiedEntry, sign_entry};

pub enum HistoryEntry {
    Signed(VerifiedEntry),
    Unsigned { signing_key: Arc<SigningKey>, group_id: GroupId, slot: Holdings },
}

impl HistoryEntry {
    pub fn to_signed(&self) -> VerifiedEntry {
        match self {
            Self::Signed(entry) => entry.clone(),
            Self::Unsigned { signing_key, group_id, slot } => {
                sign_entry(signing_key, *group_id, &Payload::Holdings(slot.clone()))
                    .expect("`HoldingSlots` keeps slots valid")
            }
        }
    }
}

/// The latest slots of one device. `Author` can only update slots that are signed and in a log.
#[derive(Default)]
pub(super) struct HoldingSlots {
    slots: Vec<Holdings>,
    slot_indexes: HashMap<FileRef, usize>,
}

impl HoldingSlots {
    /// `entries` are the first holdings of a device, whose slots are numbered from zero.
    pub fn from_entries<'a>(entries: impl Iterator<Item = &'a VerifiedEntry>) -> Self {
        let mut result = Self::default();
        for entry in entries {
            let Some(Payload::Holdings(slot)) = entry.decode_payload() else { panic!("{entry:?} has no holdings") };
            result.slot_indexes.extend(slot.files.iter().map(|(file_ref, _)| (*file_ref, usize::from(slot.slot))));
            result.slots.push(slot);
        }
        result
    }

    pub fn slots(&self) -> &[Holdings] {
        &self.slots
    }

    /// Returns the slot that `Author::update_holdings` would sign for this change.
    pub fn set_holding(&mut self, file_id: FileId, holding: Holding) -> Holdings {
        let file_ref = FileRef::new(file_id);
        let find_room = || self.slots.iter().position(|slot| slot.files.len() < MAX_SLOT_FILES);
        let slot_index = self.slot_indexes.remove(&file_ref).or_else(find_room).unwrap_or(self.slots.len());
        match self.slots.get_mut(slot_index) {
            Some(slot) => slot.version += 1,
            None => self.slots.push(Holdings { slot: slot_index as u16, version: 0, files: Vec::new() }),
        }
        let slot = &mut self.slots[slot_index];
        slot.files.retain(|(other, _)| *other != file_ref);
        if holding.is_held() {
            slot.files.insert(slot.files.partition_point(|(other, _)| *other < file_ref), (file_ref, holding));
            self.slot_indexes.insert(file_ref, slot_index);
        }
        slot.clone()
    }
}
