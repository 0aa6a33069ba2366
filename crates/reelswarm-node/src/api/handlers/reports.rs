//! The audit record, the events and the metrics.

use crate::api::Services;
use crate::api::context::RequestContext;
use crate::api::messages::{AuditPage, GetMetrics, ListAuditRecords, ListEvents, Metrics};
use crate::api::metrics::render_metrics;
use crate::error::NodeError;
use crate::file_events::EventPage;

pub async fn list_audit_records(services: &Services, request: ListAuditRecords) -> Result<AuditPage, NodeError> {
    let (mut records, next_cursor) = services.audit_log.read_page(request.cursor).await?;
    records.retain(|record| record.recorded_at >= request.min_recorded_at);
    Ok(AuditPage { records, next_cursor })
}

pub async fn list_events(services: &RequestContext, request: ListEvents) -> Result<EventPage, NodeError> {
    let events = &services.file_events;
    let page = events.read_page(request.since)?;
    if !request.should_wait || !page.events.is_empty() {
        return Ok(page);
    }
    services.deadline.run_future(events.wait_for_event_after(page.last_event_id)).await;
    events.read_page(Some(page.last_event_id))
}

pub async fn get_metrics(services: &Services, _: GetMetrics) -> Result<Metrics, NodeError> {
    Ok(Metrics { text: render_metrics(services).await? })
}
