//! Finds the files whose `Share` a removed device has taken out of the log (I13).

use reelswarm_crypto::ShareNumber;

use crate::decisions::Validity;
use crate::{Log, ShareRanges};

/// Bounds the work for a retraction of numbers that no file has. Such numbers count as erased, so the limit hides no
/// such retraction.
const MAX_NUMBERS_PER_DEVICE: usize = 4096;

impl Log {
    /// Returns the share numbers that pass [`Self::is_number_erased`].
    pub fn list_erased_numbers(&self) -> Vec<ShareNumber> {
        let mut erased_numbers = Vec::new();
        for (admission, _) in self.membership.iter_devices().filter(|(_, is_current)| !is_current) {
            let device = admission.device_id;
            let retractions = self.files.get_retractions(device).into_iter().flat_map(|all| &all.own);
            let numbers = retractions.flat_map(|retraction| retraction.ranges.as_slice()).flat_map(|range| {
                (range.first..=range.last).map(move |counter| ShareNumber { device, run_id: range.run_id, counter })
            });
            erased_numbers.extend(numbers.filter(|&number| self.is_number_erased(number)).take(MAX_NUMBERS_PER_DEVICE));
        }
        erased_numbers
    }

    /// Whether a retraction that is not valid has compacted the file with `number`, and no device has republished it.
    pub fn is_number_erased(&self, number: ShareNumber) -> bool {
        self.files.get_retractions(number.device).is_some_and(|retractions| {
            retractions.has_own(number) && retractions.get_validity(number, &self.membership) != Validity::Valid
        }) && self.files.list_files_in_ranges(number.device, &ShareRanges::from_iter([number.into()])).is_empty()
    }
}
