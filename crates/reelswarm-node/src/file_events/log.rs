//! The latest events, in memory and as a ring of local records in the entry database.

use std::collections::VecDeque;
use std::fs;
use std::path::PathBuf;

use reelswarm_crypto::FileId;
use reelswarm_store::{DatabaseBatch, LocalRecord};
use tokio::sync::watch;

use super::id_gaps::IdGaps;
use super::{EventKind, EventPage, FileEvent};
use crate::blocking::run_blocking;
use crate::data_directory::{DataDirectory, RestoreGeneration, describe_io_error, replace_private_file};
use crate::error::{ErrorKind, NodeError};
use crate::local_path::LocalPath;
use crate::wall_clock::{get_unix_seconds, get_unix_time};

const KEY_PREFIX: &[u8] = b"event/";
/// About 4 MB. A further event replaces the oldest one.
const MAX_EVENT_COUNT: u64 = 10_000;
/// The reservation costs one sync per this many events.
const RESERVED_ID_COUNT: u64 = 1000;

struct State {
    /// In order of their IDs.
    events: VecDeque<FileEvent>,
    /// The latest event that is on disk, or the end of a later gap.
    durable_id: u64,
}

impl State {
    fn get_last_id(&self) -> u64 {
        self.events.back().map_or(self.durable_id, |event| event.event_id.max(self.durable_id))
    }

    fn iter_events_after(&self, event_id: u64) -> impl Iterator<Item = &FileEvent> {
        self.events.range(self.events.partition_point(|event| event.event_id <= event_id)..)
    }
}

pub(crate) struct EventLog {
    state: watch::Sender<State>,
    /// Stores `reserved_id` outside the database, so that a rebuilt one reuses no ID.
    reservation_path: PathBuf,
    /// No client has seen a higher ID.
    reserved_id: tokio::sync::Mutex<u64>,
    gaps: IdGaps,
}

impl EventLog {
    /// An event that cannot be decoded counts as missed.
    pub fn load(local_records: &[LocalRecord], directory: &DataDirectory, generation: RestoreGeneration) -> Self {
        let records = local_records.iter().filter(|(key, _)| key.starts_with(KEY_PREFIX));
        let mut events: Vec<FileEvent> = records.filter_map(|(_, value)| serde_json::from_slice(value).ok()).collect();
        events.sort_unstable_by_key(|event| event.event_id);
        let reservation_path = directory.path().join("event-id");
        let reserved_id = fs::read_to_string(&reservation_path).ok().and_then(|text| text.parse().ok()).unwrap_or(0);
        let last_id = events.last().map_or(reserved_id, |event| event.event_id);
        let gaps = IdGaps::load(directory, generation, last_id, MAX_EVENT_COUNT, get_unix_time());
        let durable_id = last_id.max(gaps.get_last_id());
        let state = watch::Sender::new(State { events: events.into(), durable_id });
        Self { state, reservation_path, reserved_id: reserved_id.into(), gaps }
    }

    /// A failure is repeated with the next event, so that a full disk delays no event that the database has stored.
    pub(super) async fn reserve_ids(&self, last_id: u64) {
        let mut reserved_id = self.reserved_id.lock().await;
        if last_id > *reserved_id {
            let (path, next_id) = (self.reservation_path.clone(), last_id.next_multiple_of(RESERVED_ID_COUNT));
            let write = move || {
                replace_private_file(&path, next_id.to_string().as_bytes()).map_err(describe_io_error("write", &path))
            };
            match run_blocking(write).await {
                Ok(()) => *reserved_id = next_id,
                Err(error) => tracing::warn!(%error, "cannot reserve event IDs"),
            }
        }
    }

    pub fn append_event(
        &self,
        kind: EventKind,
        file_id: FileId,
        name: Option<String>,
        path: Option<LocalPath>,
        reason: Option<String>,
    ) {
        self.state.send_modify(|state| {
            let (event_id, recorded_at) = (state.get_last_id() + 1, get_unix_seconds());
            if state.events.len() as u64 >= MAX_EVENT_COUNT {
                state.events.pop_front();
            }
            state.events.push_back(FileEvent { event_id, kind, file_id, name, path, reason, recorded_at });
        });
    }

    /// Returns the durable events after `since`, which defaults to the latest of them.
    pub fn read_page(&self, since: Option<u64>) -> Result<EventPage, NodeError> {
        let state = self.state.borrow();
        let (since, last_event_id) = (since.unwrap_or(state.durable_id), state.durable_id);
        if since > last_event_id {
            let message = format!("this device has no event {since}; the ID of its latest event is {last_event_id}");
            return Err(NodeError::new(ErrorKind::Usage, message));
        }
        let events: Vec<_> =
            state.iter_events_after(since).take_while(|event| event.event_id <= last_event_id).cloned().collect();
        let missed_count =
            (last_event_id - since).saturating_sub(self.gaps.count_ids_after(since) + events.len() as u64);
        Ok(EventPage { missed_count, events, last_event_id })
    }

    pub async fn wait_for_event_after(&self, event_id: u64) {
        drop(self.state.subscribe().wait_for(|state| state.durable_id > event_id).await);
    }

    pub(super) async fn wait_for_unwritten_event(&self) {
        drop(self.state.subscribe().wait_for(|state| state.get_last_id() > state.durable_id).await);
    }

    /// Returns the unwritten events, if there are any, and the ID for [`Self::confirm_write`].
    pub(super) fn build_batch(&self) -> Option<(DatabaseBatch, u64)> {
        let state = self.state.borrow();
        let encode_event = |event: &FileEvent| {
            let key = [KEY_PREFIX, &(event.event_id % MAX_EVENT_COUNT).to_be_bytes()].concat();
            (key, Some(serde_json::to_vec(event).expect("an event has no map")))
        };
        let local_records = state.iter_events_after(state.durable_id).map(encode_event).collect();
        let (batch, last_id) = (DatabaseBatch { local_records, ..DatabaseBatch::default() }, state.get_last_id());
        (last_id > state.durable_id).then_some((batch, last_id))
    }

    pub(super) fn confirm_write(&self, last_id: u64) {
        self.state.send_modify(|state| state.durable_id = state.durable_id.max(last_id));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn load_log(records: &[LocalRecord], directory: &DataDirectory) -> EventLog {
        EventLog::load(records, directory, RestoreGeneration::read(directory).unwrap())
    }

    #[test]
    fn only_written_events_are_visible_and_their_storage_is_bounded() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::new(root.path());
        fs::write(directory.identity_path(), "").unwrap();
        let (log, mut records) = (load_log(&[], &directory), BTreeMap::new());
        for previous_id in 0..MAX_EVENT_COUNT + 5 {
            log.append_event(EventKind::Saved, FileId::from_bytes([1; FileId::LENGTH]), None, None, None);
            assert!(log.read_page(Some(previous_id)).unwrap().events.is_empty());
            let (batch, last_id) = log.build_batch().unwrap();
            records.extend(batch.local_records.into_iter().map(|(key, value)| (key, value.unwrap())));
            log.confirm_write(last_id);
        }
        for log in [log, load_log(&Vec::from_iter(records), &directory)] {
            let page = log.read_page(Some(2)).unwrap();
            assert_eq!((page.missed_count, page.events[0].event_id, page.last_event_id), (3, 6, MAX_EVENT_COUNT + 5));
        }
    }

    #[test]
    fn restored_directory_skips_the_ids_that_clients_may_have_seen_and_counts_none_as_missed() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::new(root.path());
        fs::write(directory.identity_path(), "").unwrap();
        let write_event = |log: &EventLog| {
            log.append_event(EventKind::Saved, FileId::from_bytes([1; FileId::LENGTH]), None, None, None);
            let (batch, last_id) = log.build_batch().unwrap();
            log.confirm_write(last_id);
            Vec::from_iter(batch.local_records.into_iter().map(|(key, value)| (key, value.unwrap())))
        };
        let backup = write_event(&load_log(&[], &directory));
        let log = load_log(&backup, &directory);
        write_event(&log);
        assert_eq!(log.read_page(None).unwrap().last_event_id, 2);

        let generation = RestoreGeneration::read(&directory).unwrap();
        while RestoreGeneration::read(&directory).unwrap() == generation {
            fs::write(directory.identity_path(), "restored").unwrap();
        }
        // The gap outlasts a start without an event.
        drop(load_log(&backup, &directory));
        let log = load_log(&backup, &directory);
        write_event(&log);
        for (since, event_count) in [(0, 2), (2, 1)] {
            let page = log.read_page(Some(since)).unwrap();
            assert_eq!((page.events.len(), page.missed_count), (event_count, 0), "since={since}");
        }
    }
}
