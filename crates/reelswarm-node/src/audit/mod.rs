//! The record of the shares, fetches, retractions and membership changes that this device made or saw.
//!
//! One background task formats and appends the records, so no transfer or command waits for them.

mod entries;
mod repeats;
mod segments;
mod writer;

use std::sync::Arc;

use parking_lot::Mutex;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::LogChange;
use reelswarm_proto::replica::Replica;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use self::entries::{build_record, describe_change};
use self::repeats::RepeatFilter;
use self::segments::Segments;
pub(crate) use self::writer::run_audit_writer;
use crate::data_directory::DataDirectory;
use crate::error::NodeError;
use crate::file_events::EventLog;
use crate::replica::ReplicaHandle;
use crate::wall_clock::get_unix_seconds;

/// Events that wait for the disk: several times a first synchronization. The excess is reported as a gap.
const MAX_PENDING_EVENT_COUNT: usize = 250_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditAction {
    Share,
    Reshare,
    Send,
    Retract,
    /// Follows the `Share` record of an adoption.
    Adopt,
    Discard,
    /// Of a discarded file.
    Restore,
    Fetch,
    Play,
    Recover,
    Invite,
    /// Of an unused token.
    Revoke,
    Admit,
    Remove,
    Reject,
    /// A change of a project, or of the rule that a share names its audience.
    Project,
    /// Events were lost, because the disk was full or too slow.
    Gap,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditRecord {
    /// When this device made or saw the change, in seconds since the Unix epoch.
    pub recorded_at: u64,
    pub action: AuditAction,
    /// Who acted. `member` is absent if `device_id` is the root key.
    pub member: Option<String>,
    pub device_id: DeviceId,
    pub file_id: Option<FileId>,
    /// The name that every device lists. A witness sends it to other devices, also after a rollback to an earlier release.
    pub file_name: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub project: Option<String>,
    /// Present if this device had the key of a project file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub private_name: Option<String>,
    pub detail: String,
}

enum Event {
    LogChange(LogChange),
    Local { action: AuditAction, file_id: Option<FileId>, detail: String },
}

#[derive(Default)]
struct PendingEvents {
    events: Vec<(u64, Event)>,
    lost_count: usize,
}

pub(crate) struct AuditLog {
    replica: ReplicaHandle,
    /// Receives the retractions, whose names only the audit record has.
    file_events: Arc<EventLog>,
    pending: Mutex<PendingEvents>,
    has_events: Notify,
    /// Locked on blocking threads only.
    segments: Mutex<Segments>,
    /// The entry database was empty at the start, so the stored records may describe entries that arrive again.
    is_rebuilding: bool,
    /// Locked after `segments`. The flag tells that the replica had reconciled before the previous write.
    repeats: Mutex<Option<(RepeatFilter, bool)>>,
}

impl AuditLog {
    pub fn new(
        replica: ReplicaHandle,
        file_events: Arc<EventLog>,
        directory: &DataDirectory,
        is_rebuilding: bool,
    ) -> Self {
        let segments = Mutex::new(Segments::new(directory.path().join("audit")));
        Self {
            replica,
            file_events,
            pending: Mutex::default(),
            has_events: Notify::new(),
            segments,
            is_rebuilding,
            repeats: Mutex::default(),
        }
    }

    /// Records something that this device did and that leaves no entry in the log.
    pub fn record_action(&self, action: AuditAction, file_id: Option<FileId>, detail: String) {
        self.enqueue_events([Event::Local { action, file_id, detail }]);
    }

    pub fn record_log_changes(&self, changes: Vec<LogChange>) {
        self.enqueue_events(changes.into_iter().map(Event::LogChange));
    }

    fn enqueue_events(&self, events: impl IntoIterator<Item = Event>) {
        let (mut pending, now) = (self.pending.lock(), get_unix_seconds());
        pending.events.extend(events.into_iter().map(|event| (now, event)));
        pending.lost_count += pending.events.len().saturating_sub(MAX_PENDING_EVENT_COUNT);
        pending.events.truncate(MAX_PENDING_EVENT_COUNT);
        self.has_events.notify_one();
    }

    async fn wait_for_events(&self) {
        self.has_events.notified().await;
    }

    /// Blocks on the disk. Reads the replica once for each event, to look up its names.
    fn write_pending_events(&self, on_record: impl FnMut(&AuditRecord)) -> Result<(), NodeError> {
        let mut segments = self.segments.lock();
        let (mut repeats, has_reconciled) = (self.repeats.lock(), self.replica.read_replica(Replica::has_reconciled));
        let mut filter = self.is_rebuilding.then(|| {
            let (filter, had_reconciled) = repeats.get_or_insert_with(|| (RepeatFilter::load(&segments), false));
            (filter, std::mem::replace(had_reconciled, has_reconciled))
        });
        let PendingEvents { mut events, lost_count } = std::mem::take(&mut *self.pending.lock());
        let unwritten_count = events.len() + lost_count;
        if lost_count > 0 {
            let detail = format!("up to {lost_count} events were not recorded");
            events.push((get_unix_seconds(), Event::Local { action: AuditAction::Gap, file_id: None, detail }));
        }
        let records = events.into_iter().flat_map(|(recorded_at, event)| {
            self.replica.read_replica(|replica| match event {
                Event::LogChange(change) => describe_change(replica, &change, recorded_at),
                Event::Local { action, file_id, detail } => {
                    let record = build_record(replica, recorded_at, action, replica.device_id(), file_id);
                    vec![AuditRecord { detail, ..record }]
                }
            })
        });
        let mut records = records
            .filter(|record| {
                !filter.as_mut().is_some_and(|(filter, had_reconciled)| filter.is_repeat(record, *had_reconciled))
            })
            .inspect(on_record);
        let result = segments.append_records(&mut records);
        // `on_record` also gets the records that a failure has left unwritten.
        records.for_each(drop);
        result.inspect_err(|_| self.pending.lock().lost_count += unwritten_count)
    }
}
