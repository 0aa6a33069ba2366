//! Decides what a poll of a watch looks at, so that its cost follows the changes and not the number of items.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::path::PathBuf;
use std::time::Duration;

use tokio::time::Instant;

use crate::data_directory::ChangeTime;

pub(super) const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// The interval while few files are changing.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// An idle watch inspects at most 200 files a second on average.
const DELAY_PER_FILE: Duration = Duration::from_millis(5);
/// The same for listings of an unchanged directory, which cost less per name.
const LISTING_DELAY_PER_ITEM: Duration = Duration::from_millis(1);
/// A change within this time of the previous one can leave the times of a directory as they are, as on FAT.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(2);

/// The ctime and the mtime.
pub(super) type DirectoryTimes = [ChangeTime; 2];

/// When a directory is listed again. `T` has its times.
#[derive(Clone, Copy)]
pub(super) struct ListingSchedule<T> {
    /// As they were before the latest listing.
    pub times: T,
    /// When the directory is listed although it still has `times`.
    due_time: Instant,
}

impl<T: PartialEq> ListingSchedule<T> {
    pub fn new(times: T, previous: Option<Self>, delay: Duration, now: Instant) -> Self {
        let is_unchanged = previous.is_some_and(|previous| previous.times == times);
        Self { times, due_time: now + if is_unchanged { delay } else { delay.min(TIMESTAMP_RESOLUTION) } }
    }

    /// The times are only a hint: a network volume caches them, and some file systems do not keep them.
    pub fn is_due(&self, times: &T, now: Instant) -> bool {
        self.times != *times || now >= self.due_time
    }
}

pub(super) struct PollSchedule {
    /// The shortest time between two passes over what seems unchanged.
    pass_interval: Duration,
    listing: Option<ListingSchedule<DirectoryTimes>>,
    pass_start_time: Instant,
    /// The last item that the running pass has inspected.
    rescan_cursor: Option<PathBuf>,
    rescan_time: Instant,
}

impl PollSchedule {
    pub fn new(quiet_period: Duration, now: Instant) -> Self {
        let pass_interval = (quiet_period / 2).min(MAX_POLL_INTERVAL);
        Self { pass_interval, listing: None, pass_start_time: now, rescan_cursor: None, rescan_time: now }
    }

    /// Each poll inspects the `unsettled_file_count` files that are not known to be handled.
    pub fn get_poll_interval(&self, unsettled_file_count: usize) -> Duration {
        DELAY_PER_FILE.mul_f64(unsettled_file_count as f64).max(IDLE_POLL_INTERVAL).min(self.pass_interval)
    }

    pub fn is_listing_due(&self, times: DirectoryTimes, now: Instant) -> bool {
        self.listing.is_none_or(|listing| listing.is_due(&times, now))
    }

    pub fn record_listing(&mut self, times: DirectoryTimes, item_count: usize, now: Instant) {
        self.listing = Some(ListingSchedule::new(times, self.listing, self.get_listing_delay(item_count), now));
    }

    /// Returns the time between two listings of `item_count` names that seem unchanged.
    pub fn get_listing_delay(&self, item_count: usize) -> Duration {
        LISTING_DELAY_PER_ITEM.mul_f64(item_count as f64).max(self.pass_interval)
    }

    pub fn is_listing_requested(&self) -> bool {
        self.listing.is_none()
    }

    pub fn request_listing(&mut self) {
        self.listing = None;
    }

    /// Returns the next of `items` to inspect again, since a write to an item does not change its directory.
    pub fn select_rescans<V>(
        &mut self,
        items: &BTreeMap<PathBuf, V>,
        count_files: impl Fn(&V) -> usize,
        now: Instant,
    ) -> Vec<PathBuf> {
        if self.rescan_cursor.is_none() {
            if now < self.pass_start_time + self.pass_interval {
                return Vec::new();
            }
            self.pass_start_time = now;
        }
        self.rescan_time = self.rescan_time.max(now.checked_sub(self.pass_interval).unwrap_or(now));
        let start = self.rescan_cursor.clone().map_or(Bound::Unbounded, Bound::Excluded);
        let mut paths = Vec::new();
        for (path, item) in items.range((start, Bound::Unbounded)) {
            if self.rescan_time > now {
                self.rescan_cursor = paths.last().cloned().or(self.rescan_cursor.take());
                return paths;
            }
            self.rescan_time += DELAY_PER_FILE.mul_f64(count_files(item) as f64);
            paths.push(path.clone());
        }
        self.rescan_cursor = None;
        paths
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUIET_PERIOD: Duration = Duration::from_secs(30);

    /// Returns how often each item is inspected in 1,000 s, and the most files of one poll.
    fn count_rescans(file_counts: &[usize]) -> (Vec<usize>, usize) {
        let paths = (0..file_counts.len()).map(|index| PathBuf::from(format!("{index:06}")));
        let (items, start_time) = (BTreeMap::from_iter(paths.zip(file_counts.iter().copied())), Instant::now());
        let (mut schedule, mut counts) = (PollSchedule::new(QUIET_PERIOD, start_time), vec![0; file_counts.len()]);
        let mut max_file_count = 0;
        for second in 1..=1000 {
            let paths = schedule.select_rescans(&items, |count| *count, start_time + Duration::from_secs(second));
            max_file_count = max_file_count.max(paths.iter().map(|path| items[path]).sum());
            paths.iter().for_each(|path| counts[path.to_str().unwrap().parse::<usize>().unwrap()] += 1);
        }
        (counts, max_file_count)
    }

    #[test]
    fn rescans_reach_every_item_at_a_bounded_rate() {
        assert_eq!(count_rescans(&[1, 1, 1]), (vec![200; 3], 3));
        let (counts, max_file_count) = count_rescans(&[1; 50_000]);
        assert!(counts.iter().all(|count| (3..=5).contains(count)) && max_file_count <= 1001, "{max_file_count}");
        let (counts, _) = count_rescans(&[1, 20_000, 1]);
        assert!(counts.iter().all(|count| (9..=11).contains(count)), "{counts:?}");
    }

    #[test]
    fn large_directory_is_listed_after_a_change_and_once_more() {
        let (start_time, times) = (Instant::now(), [(1, 0); 2]);
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        let mut schedule = PollSchedule::new(QUIET_PERIOD, start_time);
        let listing_seconds = (0..60).filter(|&second| {
            let times = if second < 55 { times } else { [(2, 0); 2] };
            let is_due = schedule.is_listing_due(times, get_time(second));
            is_due.then(|| schedule.record_listing(times, 50_000, get_time(second))).is_some()
        });
        assert_eq!(Vec::from_iter(listing_seconds), [0, 2, 52, 55, 57]);
    }
}
