//! Writes and reads the audit record off the event loop.

use std::sync::Arc;
use std::time::Duration;

use super::{AuditAction, AuditLog, AuditRecord};
use crate::blocking::run_blocking;
use crate::error::NodeError;
use crate::file_events::EventKind;

/// Events share one sync per this interval. A crash loses those that are still waiting.
const WRITE_DELAY: Duration = Duration::from_millis(250);

pub(crate) async fn run_audit_writer(audit_log: Arc<AuditLog>) {
    loop {
        audit_log.wait_for_events().await;
        tokio::time::sleep(WRITE_DELAY).await;
        audit_log.flush_records().await;
    }
}

impl AuditLog {
    pub(crate) async fn flush_records(self: &Arc<Self>) {
        let audit_log = self.clone();
        let write_records = move || {
            audit_log.write_pending_events(|record| {
                // A file without a name was never listed on this device.
                if let (AuditAction::Retract | AuditAction::Discard, Some(file_id), Some(name)) =
                    (record.action, record.file_id, &record.file_name)
                {
                    audit_log.file_events.append_event(
                        EventKind::Retracted,
                        file_id,
                        Some(record.private_name.as_ref().unwrap_or(name).clone()),
                        None,
                        None,
                    );
                }
            })
        };
        if let Err(error) = run_blocking(write_records).await {
            tracing::warn!(%error, "cannot write the audit record");
        }
    }

    /// Writes the pending events. Then returns the records of the first segment whose number is at least `cursor`, and the
    /// cursor of the next segment.
    pub(crate) async fn read_page(self: &Arc<Self>, cursor: u64) -> Result<(Vec<AuditRecord>, Option<u64>), NodeError> {
        self.flush_records().await;
        let audit_log = self.clone();
        run_blocking(move || audit_log.segments.lock().read_page(cursor)).await
    }

    /// Calls `visit` for every record, oldest first.
    pub(crate) async fn visit_records(self: &Arc<Self>, mut visit: impl FnMut(AuditRecord)) -> Result<(), NodeError> {
        let mut next_cursor = Some(0);
        while let Some(cursor) = next_cursor {
            let records;
            (records, next_cursor) = self.read_page(cursor).await?;
            records.into_iter().for_each(&mut visit);
        }
        Ok(())
    }
}
