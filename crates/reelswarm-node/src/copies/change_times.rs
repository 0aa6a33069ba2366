//! The ctime that each copy had at its last verification. It survives restarts, or each would cause a reread of
//! every copy for which a receipt is requested. A lost write costs one reread, so the writes are batched.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_store::{CopySummary, DatabaseBatch, LocalRecord};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Copies;
use crate::data_directory::Record;

/// Followed by the file ID.
const KEY_PREFIX: &[u8] = b"verified/";
const WRITE_INTERVAL: Duration = Duration::from_secs(10);
/// No file has this ctime, because its nanoseconds are negative.
const INVALID_TIME: ChangeTime = ChangeTime((0, -1));

/// Seconds and nanoseconds.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChangeTime(pub (i64, i64));

impl Record for ChangeTime {
    const TYPE_NAME: &'static str = "verified-change-time";
}

#[derive(Default)]
pub(crate) struct ChangeTimes {
    times: HashMap<FileId, ChangeTime>,
    dirty_ids: BTreeSet<FileId>,
}

impl ChangeTimes {
    pub fn load(local_records: &[LocalRecord]) -> Self {
        let decode_record = |(key, value): &LocalRecord| {
            Some((FileId::from_bytes(key.strip_prefix(KEY_PREFIX)?.try_into().ok()?), ChangeTime::decode(value).ok()?))
        };
        Self { times: local_records.iter().filter_map(decode_record).collect(), dirty_ids: BTreeSet::new() }
    }

    /// Schedules the deletion of the records whose files are not among `copies`, which are sorted by file ID.
    pub fn remove_absent_copies(&mut self, copies: &[CopySummary]) {
        let is_absent =
            |file_id: &FileId, _: &mut _| copies.binary_search_by_key(file_id, |copy| copy.file_id).is_err();
        self.dirty_ids.extend(self.times.extract_if(is_absent).map(|(file_id, _)| file_id));
    }

    pub fn get_time(&self, file_id: FileId) -> Option<ChangeTime> {
        self.times.get(&file_id).copied()
    }

    /// Whether a backup may have read the committed `copy` while it was written. One that began after the last write
    /// restores that write's mtime, which is the recorded ctime. `is_restored` refers to the data directory.
    pub fn may_be_torn(&self, copy: &CopySummary, is_restored: bool) -> bool {
        copy.is_committed
            && match self.get_time(copy.file_id) {
                Some(ChangeTime(time)) => time != copy.change_time && time != copy.modification_time,
                // Otherwise the daemon has only stopped before it wrote the record.
                None => is_restored || copy.change_time != copy.modification_time,
            }
    }

    pub fn set_time(&mut self, file_id: FileId, time: ChangeTime) {
        self.times.insert(file_id, time);
        self.dirty_ids.insert(file_id);
    }

    /// Makes the copy count as changed until its next verification, also after a restart.
    pub fn invalidate_time(&mut self, file_id: FileId) {
        if self.times.contains_key(&file_id) {
            self.set_time(file_id, INVALID_TIME);
        }
    }

    pub fn remove_time(&mut self, file_id: FileId) {
        self.dirty_ids.extend(self.times.remove(&file_id).map(|_| file_id));
    }

    fn take_changes(&mut self) -> Vec<(Vec<u8>, Option<Vec<u8>>)> {
        let encode_record = |file_id: FileId| {
            ([KEY_PREFIX, file_id.as_bytes()].concat(), self.times.get(&file_id).map(ChangeTime::encode))
        };
        std::mem::take(&mut self.dirty_ids).into_iter().map(encode_record).collect()
    }
}

pub(super) async fn run_change_time_writes(copies: Copies) {
    loop {
        sleep(WRITE_INTERVAL).await;
        let local_records = copies.state.verified_change_times.lock().take_changes();
        if !local_records.is_empty()
            && let Err(error) =
                copies.replica.commit_batch(DatabaseBatch { local_records, ..DatabaseBatch::default() }).await
        {
            tracing::debug!(%error, "cannot record the ctimes of verified copies");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_may_be_torn_unless_its_times_show_that_it_is_the_verified_one() {
        let file_id = FileId::from_bytes([1; FileId::LENGTH]);
        for (recorded_seconds, change_seconds, modification_seconds, is_restored, expected) in [
            (Some(5), 5, 4, true, false),
            (Some(5), 9, 5, true, false),
            (Some(5), 9, 4, false, true),
            (Some(5), 9, 9, false, true),
            (None, 5, 5, false, false),
            (None, 5, 5, true, true),
            (None, 9, 5, false, true),
        ] {
            let mut times = ChangeTimes::default();
            recorded_seconds.into_iter().for_each(|seconds| times.set_time(file_id, ChangeTime((seconds, 0))));
            let (change_time, modification_time) = ((change_seconds, 0), (modification_seconds, 0));
            let copy = CopySummary { file_id, size_bytes: 1, is_committed: true, change_time, modification_time };
            assert_eq!(times.may_be_torn(&copy, is_restored), expected, "{recorded_seconds:?} {copy:?}");
        }
    }
}
