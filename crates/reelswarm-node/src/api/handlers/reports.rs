//! Delivery by site, the audit record, the events and the metrics.

use std::collections::BTreeMap;

use crate::api::Services;
use crate::api::context::RequestContext;
use crate::api::messages::{
    AuditPage, Delivery, GetDelivery, GetMetrics, ListAuditRecords, ListEvents, Metrics, SiteDelivery,
};
use crate::api::metrics::render_metrics;
use crate::error::NodeError;
use crate::file_events::EventPage;

pub async fn get_delivery(services: &Services, request: GetDelivery) -> Result<Delivery, NodeError> {
    let file_id = services.catalog.resolve_file(&request.file)?;
    let seeders = services.catalog.list_seeders(file_id)?;
    let fetcher_counts =
        if request.is_local { BTreeMap::new() } else { services.transfers.count_fetchers(file_id).await };
    let sites = services.replica.get_group_view().list_site_devices().into_iter().map(|(site, devices)| {
        let complete_count = seeders.iter().filter(|seeder| seeder.site == site).count();
        // Another device reports the number of fetchers, and it may be stale.
        let fetching_count = fetcher_counts.get(&site).map_or(0, |count| *count as usize);
        let fetching_count = fetching_count.min(devices.len().saturating_sub(complete_count));
        SiteDelivery { site, device_count: devices.len(), complete_count, fetching_count }
    });
    Ok(Delivery { file_id, sites: sites.collect() })
}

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
