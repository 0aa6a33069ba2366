//! The pins of retracted files that this device has announced, but lost together with their records.
//!
//! Its next publication withdraws them, which to the other holders looks like the end of a grace period. Their references
//! are therefore stored first, until another holder has confirmed the report of the loss.

use reelswarm_log::FileRef;

use super::records::RecordKey;
use super::{Context, Durability};

impl Durability {
    /// Must precede the publication of holdings.
    pub(super) fn record_forgotten_pins(&mut self, context: Context) {
        if !(context.has_reconciled && std::mem::take(&mut self.copies.has_unchecked_announcements)) {
            return;
        }
        let mut file_refs = context.log.list_retracted_pins(self.device_id);
        for (file_id, copy) in self.copies.iter_copies() {
            if !file_refs.is_empty() && copy.is_pinned() && copy.has_share_entry(file_id, context.log) {
                file_refs.remove(&FileRef::new(file_id));
            }
        }
        if !file_refs.is_empty() {
            self.forgotten_pins.extend(file_refs);
            self.dirty_keys.insert(RecordKey::Device);
        }
    }

    pub fn iter_forgotten_pins(&self) -> impl Iterator<Item = FileRef> {
        self.forgotten_pins.iter().copied()
    }

    pub fn remove_forgotten_pin(&mut self, file_ref: FileRef) {
        if self.forgotten_pins.remove(&file_ref) {
            self.dirty_keys.insert(RecordKey::Device);
        }
    }
}
