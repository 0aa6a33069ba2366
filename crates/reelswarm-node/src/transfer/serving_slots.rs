//! Decides which stored copies are open for serving while peers ask for more than the limit. Performs no I/O.
//!
//! A request with a higher demand replaces a served file at once, and equal ones take turns. The peers of a replaced
//! file ask again, and then wait behind the earlier requests.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::swarm::{Demand, RequestedFile, TrafficClass};

/// Copies that are open only for serving. Each takes a descriptor, and memory for its pieces' hashes.
const MAX_SERVED_FILE_COUNT: usize = 48;
/// Copies that are being opened. A served file is closed only after its replacement has been found in the store.
const MAX_LOADING_FILE_COUNT: usize = 8;
/// Up to this many files of a class take precedence over the further files of any class, so that no class starves.
const RESERVED_FILE_COUNT: usize = 2;
/// A file that was served for this long gives way to a request with the same demand.
const TIME_SLICE: Duration = Duration::from_secs(5);

pub struct ServedFile {
    pub file_id: FileId,
    /// `None` if no peer needs a piece.
    pub demand: Option<Demand>,
    pub open_time: Duration,
}

/// Whether a file is within the reservation of its class, and its demand. The lowest is closed first.
type Rank = Option<(bool, Demand)>;

pub struct ServingSlots {
    /// In the order in which they are closed.
    files: Vec<(Rank, ServedFile)>,
    class_sizes: BTreeMap<TrafficClass, usize>,
}

impl ServingSlots {
    pub fn new(mut files: Vec<ServedFile>) -> Self {
        let mut class_sizes = BTreeMap::new();
        files.sort_by_key(|file| Reverse((file.demand, file.open_time)));
        let mut rank_demand = |demand: Demand| {
            let class_size = class_sizes.entry(demand.class).or_default();
            *class_size += 1;
            (*class_size <= RESERVED_FILE_COUNT, demand)
        };
        let mut files = Vec::from_iter(files.into_iter().map(|file| (file.demand.map(&mut rank_demand), file)));
        files.sort_by_key(|(rank, file)| (*rank, file.open_time));
        Self { files, class_sizes }
    }

    /// Returns the files that have to be closed.
    pub fn iterate_excess_files(&self) -> impl Iterator<Item = FileId> + '_ {
        self.files.iter().rev().skip(MAX_SERVED_FILE_COUNT).map(|(_, file)| file.file_id)
    }

    /// Returns the file to open next, beside `loading_count` others. `requests` omits those.
    pub fn select_request(
        &self,
        requests: impl Iterator<Item = RequestedFile>,
        loading_count: usize,
        now: Duration,
    ) -> Option<FileId> {
        if loading_count >= MAX_LOADING_FILE_COUNT {
            return None;
        }
        let rank_demand = |demand: Demand| {
            Some((self.class_sizes.get(&demand.class).is_none_or(|size| *size < RESERVED_FILE_COUNT), demand))
        };
        let request =
            requests.max_by_key(|request| (rank_demand(request.demand), Reverse(request.first_request_time)))?;
        let replaced_file = (self.files.len() + loading_count).checked_sub(MAX_SERVED_FILE_COUNT);
        let has_slot = replaced_file.map(|index| &self.files[index]).is_none_or(|(rank, file)| {
            (rank_demand(request.demand), now >= file.open_time + TIME_SLICE) > (*rank, false)
        });
        has_slot.then_some(request.file_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ORDINARY: TrafficClass = TrafficClass::Fetch { priority: 0 };
    const URGENT: TrafficClass = TrafficClass::Fetch { priority: 100 };

    fn to_file_id(index: usize) -> FileId {
        FileId::from_bytes([index as u8; _])
    }

    /// File `n` has `classes[n]`, and was opened at `n` milliseconds.
    fn create_slots(classes: &[Option<TrafficClass>]) -> ServingSlots {
        let files = classes.iter().enumerate().map(|(index, class)| ServedFile {
            file_id: to_file_id(index),
            demand: class.map(|class| Demand { class, crowd_exponent: 0 }),
            open_time: Duration::from_millis(index as u64),
        });
        ServingSlots::new(files.collect())
    }

    /// Returns the index in `classes`, which is in order of arrival, of the request that gets a slot.
    fn select_index(slots: &ServingSlots, classes: &[TrafficClass], now: Duration) -> Option<usize> {
        let requests = classes.iter().enumerate().map(|(index, &class)| RequestedFile {
            file_id: to_file_id(index),
            demand: Demand { class, crowd_exponent: 0 },
            first_request_time: Duration::from_millis(index as u64),
        });
        slots.select_request(requests, 0, now).map(|file_id| file_id.as_bytes()[0].into())
    }

    #[test]
    fn higher_priority_replaces_a_file_at_once_and_equal_priorities_take_turns() {
        let mut classes = vec![Some(ORDINARY); MAX_SERVED_FILE_COUNT];
        let slots = create_slots(&classes);
        assert_eq!(select_index(&slots, &[ORDINARY, URGENT], TIME_SLICE / 2), Some(1));
        assert_eq!(select_index(&slots, &[ORDINARY, ORDINARY], TIME_SLICE / 2), None);
        assert_eq!(select_index(&slots, &[ORDINARY, ORDINARY], TIME_SLICE), Some(0));
        classes.insert(0, Some(URGENT));
        assert_eq!(Vec::from_iter(create_slots(&classes).iterate_excess_files()), [to_file_id(1)]);
    }

    #[test]
    fn file_that_no_peer_needs_gives_way_at_once() {
        let mut classes = vec![Some(ORDINARY); MAX_SERVED_FILE_COUNT];
        classes[20] = None;
        assert_eq!(select_index(&create_slots(&classes), &[ORDINARY], Duration::ZERO), Some(0));
        classes.push(Some(ORDINARY));
        assert_eq!(Vec::from_iter(create_slots(&classes).iterate_excess_files()), [to_file_id(20)]);
    }

    #[test]
    fn lower_class_keeps_only_its_reservation() {
        let mut classes = vec![Some(URGENT); MAX_SERVED_FILE_COUNT];
        assert_eq!(select_index(&create_slots(&classes), &[URGENT, TrafficClass::Repair], TIME_SLICE), Some(1));
        classes[..RESERVED_FILE_COUNT].fill(Some(TrafficClass::Repair));
        assert_eq!(select_index(&create_slots(&classes), &[TrafficClass::Repair], 2 * TIME_SLICE), None);
        classes.push(Some(URGENT));
        assert_eq!(Vec::from_iter(create_slots(&classes).iterate_excess_files()), [to_file_id(RESERVED_FILE_COUNT)]);
    }
}
