//! Sends a file, and reports who has it.

use std::collections::BTreeMap;

use crate::api::Services;
use crate::api::context::RequestContext;
use crate::api::delivery_messages::{Delivery, GetDelivery, SendFile, SiteDelivery};
use crate::api::messages::Change;
use crate::catalog::find_file;
use crate::delivery::{Refresh, SentFile};
use crate::error::NodeError;

pub async fn send_file(services: &RequestContext, request: SendFile) -> Result<Change<SentFile>, NodeError> {
    let file_id = services.resolve_file(&request.file).await?;
    let audience = services.replica.read_log(|log| log.get_file_audience(file_id));
    let recipients = services.deliveries.resolve_recipients(&request.recipients, audience, file_id.device()).await?;
    Ok(services.report_change(services.deliveries.send_file(file_id, recipients).await?).await)
}

pub async fn get_delivery(services: &Services, request: GetDelivery) -> Result<Delivery, NodeError> {
    let file_id = services.catalog.resolve_file(&request.file)?;
    let seeders = services.catalog.list_seeders(file_id)?;
    let refresh = match (request.is_local, request.is_poll) {
        (true, _) => Refresh::Nobody,
        (false, true) => Refresh::Poll,
        (false, false) => Refresh::Everyone,
    };
    let count_fetchers =
        async { if request.is_local { BTreeMap::new() } else { services.transfers.count_fetchers(file_id).await } };
    let (fetcher_counts, ()) = tokio::join!(count_fetchers, services.deliveries.refresh_delivery(file_id, refresh));
    let sites = services.replica.get_group_view().list_site_devices().into_iter().map(|(site, devices)| {
        let complete_count = seeders.iter().filter(|seeder| seeder.site == site).count();
        // Another device reports the number of fetchers, and it may be stale.
        let fetching_count = fetcher_counts.get(&site).map_or(0, |count| *count as usize);
        let fetching_count = fetching_count.min(devices.len().saturating_sub(complete_count));
        SiteDelivery { site, device_count: devices.len(), complete_count, fetching_count }
    });
    let size_bytes = services.replica.read_replica(|replica| find_file(replica, file_id)).map_or(0, |it| it.size_bytes);
    Ok(Delivery {
        file_id,
        size_bytes,
        sites: sites.collect(),
        progress: services.deliveries.summarize_delivery(file_id),
    })
}
