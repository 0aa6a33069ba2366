//! Finds the files whose `Share` a removed or restricted device has taken out of the log (I13).

use reelswarm_crypto::{DeviceId, FileId, ShareNumber};

use crate::decisions::Validity;
use crate::retractions::unite_ranges;
use crate::{EntryKind, FileRef, Log, ShareRanges};

/// Bounds the work for a retraction of numbers that no file has. Such numbers count as erased, so the limit hides no
/// such retraction.
const MAX_NUMBERS_PER_DEVICE: usize = 4096;

impl Log {
    /// Returns the share numbers that pass [`Self::is_number_erased`].
    pub fn list_erased_numbers(&self) -> Vec<ShareNumber> {
        let mut erased_numbers = Vec::new();
        let Self { membership, files, .. } = self;
        let devices = membership.iter_devices().map(|(admission, _)| admission.device_id);
        for device in devices.filter(|&device| !membership.may_receive_keys(device)) {
            let Some(retractions) = files.get_retractions(device) else { continue };
            let valid_ranges = membership.decisions().list_undisputed_ranges(membership.iter_removals(device), device);
            let known_ids = files.list_device_files(device).into_iter().filter(|&id| self.has_sharer_entry(id));
            let known_ranges = known_ids.map(|id| id.share_number().into()).collect();
            let ranges = unite_ranges(&retractions.own).subtract(&valid_ranges.union(&known_ranges));
            let numbers = ranges.as_slice().iter().flat_map(|range| {
                (range.first..=range.last).map(move |counter| ShareNumber { device, run_id: range.run_id, counter })
            });
            erased_numbers.extend(numbers.take(MAX_NUMBERS_PER_DEVICE).filter(|&number| self.is_number_erased(number)));
        }
        erased_numbers
    }

    /// Iterates over the references that have [`Self::list_unresolved_pinners`]. Takes time proportional to the files.
    pub fn iter_unresolved_pins(&self) -> impl Iterator<Item = FileRef> {
        self.holdings.iter_references().filter(|&file_ref| !self.list_unresolved_pinners(file_ref).is_empty())
    }

    /// Returns the current devices that pin `file_ref`, if the log has no entry of that file. They have not seen its
    /// retraction yet or keep it for the grace period, so they still have its `Share`.
    pub fn list_unresolved_pinners(&self, file_ref: FileRef) -> Vec<DeviceId> {
        if self.files.resolve_reference(file_ref).any(|file_id| self.has_sharer_entry(file_id)) {
            return Vec::new();
        }
        self.holdings
            .list_holders(file_ref)
            .into_iter()
            .filter_map(|(id, holding)| holding.is_pinned.then_some(id))
            .collect()
    }

    /// Whether a retraction that is not valid has compacted the file with `number`, and no device has republished it.
    pub fn is_number_erased(&self, number: ShareNumber) -> bool {
        self.files.get_retractions(number.device).is_some_and(|retractions| {
            retractions.has_own(number) && retractions.get_validity(number, &self.membership) != Validity::Valid
        }) && !(self.files.list_files_in_ranges(number.device, &ShareRanges::from_iter([number.into()])).into_iter())
            .any(|file_id| self.has_sharer_entry(file_id))
    }

    /// A `Grant` does not count: any device can sign and preserve one, and it has neither the name nor the version link.
    ///
    /// A removed or restricted device can also sign and preserve a substitute for the `Share` that it has erased. So a
    /// preserved `Share` counts only if it is valid, or if a current and unrestricted device has preserved it.
    fn has_sharer_entry(&self, file_id: FileId) -> bool {
        let Self { membership, files, .. } = self;
        files.get_entries(file_id).iter().filter(|entry| entry.kind() != EntryKind::Grant).any(|entry| {
            membership.get_validity(entry) == Validity::Valid
                || !files.is_compacted(file_id)
                || files.get_preservers(entry.id()).iter().any(|&id| membership.may_receive_keys(id))
        })
    }
}
