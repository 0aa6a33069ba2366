//! Writes and reads the audit record off the event loop.

use std::time::Duration;

use crate::audit::{AuditAction, AuditRecord};
use crate::blocking::run_blocking;
use crate::control::Control;
use crate::error::NodeError;
use crate::file_events::EventKind;

/// Events share one sync per this interval. A crash loses those that are still waiting.
const WRITE_DELAY: Duration = Duration::from_millis(250);

pub(crate) async fn run_audit_writer(control: Control) {
    loop {
        control.audit_log().wait_for_events().await;
        tokio::time::sleep(WRITE_DELAY).await;
        control.flush_audit_log().await;
    }
}

impl Control {
    pub(crate) async fn flush_audit_log(&self) {
        let shared = self.0.clone();
        let write_records = move || {
            shared.audit_log.write_pending_events(&shared.replica, |record| {
                // A file without a name was never listed on this device.
                if let (AuditAction::Retract, Some(file_id), Some(name)) =
                    (record.action, record.file_id, &record.file_name)
                {
                    shared.file_events.append_event(EventKind::Retracted, file_id, Some(name.clone()), None, None);
                }
            })
        };
        if let Err(error) = run_blocking(write_records).await {
            tracing::warn!(%error, "cannot write the audit record");
        }
    }

    /// Writes the pending events, then calls [`AuditLog::read_page`](crate::audit::AuditLog::read_page).
    pub(crate) async fn read_audit_page(&self, cursor: u64) -> Result<(Vec<AuditRecord>, Option<u64>), NodeError> {
        self.flush_audit_log().await;
        let shared = self.0.clone();
        run_blocking(move || shared.audit_log.read_page(cursor)).await
    }
}
