//! The `Holdings` registers, and their inversion from files to holders.

use std::collections::{BTreeMap, HashMap};

use reelswarm_crypto::DeviceId;

use crate::interner::{DeviceIndex, DeviceInterner};
use crate::payload::{Holding, Holdings, Payload};
use crate::register::{Register, WriteOutcome, write_register};
use crate::{FileRef, VerifiedEntry};

/// A device index and the two flags of a `Holding` in 4 bytes. The reference index has a million of these.
#[derive(Clone, Copy, PartialEq, Eq)]
struct PackedHolder(u32);

impl PackedHolder {
    fn new(device_index: DeviceIndex, holding: Holding) -> Self {
        Self(device_index << 2 | u32::from(u8::from(holding)))
    }

    fn device_index(self) -> DeviceIndex {
        self.0 >> 2
    }

    fn holding(self) -> Holding {
        Holding::from(self.0 as u8)
    }
}

#[derive(Clone, Default)]
pub(crate) struct HoldingsTable {
    interner: DeviceInterner,
    /// The files of a slot are decoded from its entry on demand rather than stored twice.
    slots: BTreeMap<(DeviceIndex, u16), Register<()>>,
    /// One element for each slot of a current device that lists the file, so a device may occur more than once.
    holders: HashMap<FileRef, Vec<PackedHolder>>,
    /// During a bulk load, collects what `holders` will contain.
    deferred_pairs: Option<Vec<(FileRef, PackedHolder)>>,
}

pub(crate) fn decode_slot_files(entry: &VerifiedEntry) -> Vec<(FileRef, Holding)> {
    match entry.decode_payload() {
        Some(Payload::Holdings(holdings)) => holdings.files,
        _ => unreachable!("slot entry {} is not a Holdings entry", entry.id()),
    }
}

impl HoldingsTable {
    /// Starts a bulk load of an empty table, which `invert_slots` must end before any query.
    pub fn defer_inversion(&mut self) {
        self.deferred_pairs = Some(Vec::new());
    }

    /// Builds `holders` with one sort. Inserting the pairs one by one costs two cache misses each.
    pub fn invert_slots(&mut self) {
        let Some(mut pairs) = self.deferred_pairs.take() else { return };
        pairs.sort_unstable_by_key(|(file_ref, _)| file_ref.to_sort_key());
        let groups = pairs.chunk_by(|left, right| left.0 == right.0);
        self.holders = groups.map(|group| (group[0].0, group.iter().map(|(_, holder)| *holder).collect())).collect();
    }

    /// Appends the files whose holders changed to `changed_references`. `is_indexed` says whether the author is current.
    pub fn write_slot(
        &mut self,
        entry: &VerifiedEntry,
        holdings: &Holdings,
        is_indexed: bool,
        changed_references: &mut Vec<FileRef>,
    ) -> WriteOutcome {
        let device_index = self.interner.intern_device(entry.author());
        let register = Register { version: holdings.version, entry: entry.clone(), value: () };
        let outcome = write_register(&mut self.slots, (device_index, holdings.slot), register);
        let (WriteOutcome::Written { replaced }, true) = (&outcome, is_indexed) else { return outcome };
        if let Some(pairs) = self.deferred_pairs.as_mut().filter(|_| replaced.is_none()) {
            let files = holdings.files.iter();
            pairs.extend(files.map(|&(file_ref, holding)| (file_ref, PackedHolder::new(device_index, holding))));
            return outcome;
        }
        // A database rarely holds a superseded slot, so a replacement just ends the bulk load.
        self.invert_slots();
        let old_files = replaced.as_ref().map(decode_slot_files).unwrap_or_default();

        for &(file_ref, holding) in old_files.iter().filter(|file| !holdings.files.contains(file)) {
            self.remove_holder(file_ref, PackedHolder::new(device_index, holding));
            changed_references.push(file_ref);
        }
        for &(file_ref, holding) in holdings.files.iter().filter(|file| !old_files.contains(file)) {
            self.add_holder(file_ref, PackedHolder::new(device_index, holding));
            changed_references.push(file_ref);
        }
        outcome
    }

    /// Adds the slots of a device that has become current to `holders`, or removes those of one that no longer is.
    /// Most files in the slots of a removed device are eventually retracted, and each would keep a row.
    pub fn set_indexed(&mut self, device_id: DeviceId, is_indexed: bool) {
        let Some(device_index) = self.interner.get_index(device_id) else { return };
        let files: Vec<_> = self.iter_slots(device_id).flat_map(|(_, slot)| decode_slot_files(&slot.entry)).collect();
        let update_holders = if is_indexed { Self::add_holder } else { Self::remove_holder };
        for (file_ref, holding) in files {
            update_holders(self, file_ref, PackedHolder::new(device_index, holding));
        }
    }

    /// Removes the slots of a device that is not indexed, and returns their entries.
    pub fn take_slots(&mut self, device_id: DeviceId) -> impl Iterator<Item = VerifiedEntry> {
        let range = self.interner.get_index(device_id).map(|index| (index, 0)..=(index, u16::MAX));
        let slots = range.map(|range| self.slots.extract_if(range, |_, _| true));
        slots.into_iter().flatten().map(|(_, register)| register.entry)
    }

    fn add_holder(&mut self, file_ref: FileRef, holder: PackedHolder) {
        let holders = self.holders.entry(file_ref).or_default();
        // Doubling would leave a third of the reference index's million elements unused.
        if holders.len() == holders.capacity() {
            holders.reserve_exact(4 + holders.len() / 8);
        }
        holders.push(holder);
    }

    fn remove_holder(&mut self, file_ref: FileRef, holder: PackedHolder) {
        let holders = self.holders.get_mut(&file_ref).expect("every file of an indexed slot has a row");
        let index = holders.iter().position(|other| *other == holder);
        holders.swap_remove(index.expect("every holder of an indexed slot is in its file's row"));
        if holders.is_empty() {
            self.holders.remove(&file_ref);
        }
    }

    /// Iterates over the slots of `device_id` by slot number.
    pub fn iter_slots(&self, device_id: DeviceId) -> impl Iterator<Item = (u16, &Register<()>)> {
        let slots = self.interner.get_index(device_id).map(|index| self.slots.range((index, 0)..=(index, u16::MAX)));
        slots.into_iter().flatten().map(|((_, slot), register)| (*slot, register))
    }

    pub fn get_holding(&self, device_id: DeviceId, file_ref: FileRef) -> Holding {
        let device_index = self.interner.get_index(device_id);
        self.iter_packed_holders(file_ref)
            .filter(|holder| Some(holder.device_index()) == device_index)
            .fold(Holding::default(), |holding, holder| holding.union(holder.holding()))
    }

    pub fn iter_references(&self) -> impl Iterator<Item = FileRef> {
        self.holders.keys().copied()
    }

    /// Returns each holder once, by device ID.
    pub fn list_holders(&self, file_ref: FileRef) -> Vec<(DeviceId, Holding)> {
        let mut holders: Vec<(DeviceId, Holding)> = self
            .iter_packed_holders(file_ref)
            .map(|holder| (self.interner.device_ids()[holder.device_index() as usize], holder.holding()))
            .collect();
        holders.sort_unstable_by_key(|(device_id, _)| *device_id);
        holders.dedup_by(|next, previous| {
            let is_same_device = next.0 == previous.0;
            if is_same_device {
                previous.1 = previous.1.union(next.1);
            }
            is_same_device
        });
        holders
    }

    fn iter_packed_holders(&self, file_ref: FileRef) -> impl Iterator<Item = PackedHolder> {
        self.holders.get(&file_ref).into_iter().flatten().copied()
    }
}
