//! The event IDs that this device has skipped, because clients may have seen them before a restore from a backup.

use std::fs;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::data_directory::{DataDirectory, RestoreGeneration, replace_private_file};

/// No device has that many events, and the IDs stay below 2^53 for JSON readers.
const IDS_PER_MILLISECOND: u64 = 100;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct IdGaps {
    /// That of the previous start.
    #[serde(rename = "change_time")]
    generation: Option<RestoreGeneration>,
    /// The last ID before each gap and the last one in it, in ascending order.
    gaps: Vec<(u64, u64)>,
}

impl IdGaps {
    /// After a restore, adds a gap from `last_id` to an ID that `unix_time` gives, whose length is a multiple of
    /// `ring_length`. Blocks. If the write fails, the next start detects the restore again.
    pub fn load(
        directory: &DataDirectory,
        generation: RestoreGeneration,
        last_id: u64,
        ring_length: u64,
        unix_time: Duration,
    ) -> Self {
        let path = directory.path().join("event-id-gaps");
        let mut record: Self =
            fs::read(&path).ok().and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default();

        match record.generation.replace(generation) {
            Some(previous) if previous == generation => return record,
            Some(_) => {
                let (last_id, clock_id) =
                    (last_id.max(record.get_last_id()), unix_time.as_millis() as u64 * IDS_PER_MILLISECOND);
                let length = clock_id.saturating_sub(last_id).max(1).next_multiple_of(ring_length);
                record.gaps.push((last_id, last_id + length));
            }
            None => {}
        }
        if let Err(error) = replace_private_file(&path, &serde_json::to_vec(&record).expect("the record has no map")) {
            tracing::warn!(%error, ?path, "cannot record the skipped event IDs");
        }
        record
    }

    pub fn get_last_id(&self) -> u64 {
        self.gaps.last().map_or(0, |(_, last_id)| *last_id)
    }

    /// Returns the number of skipped IDs above `event_id`.
    pub fn count_ids_after(&self, event_id: u64) -> u64 {
        self.gaps.iter().map(|&(previous_id, last_id)| last_id.saturating_sub(previous_id.max(event_id))).sum()
    }
}
