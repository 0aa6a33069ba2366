//! Read-only views of the index and of the running transfers.

use super::fleet::list_fleet_warnings;
use crate::api::Services;
use crate::api::messages::{
    FileProgress, GetProgress, GetStatus, ListFiles, ListSeeders, ListTransfers, ListVersions, SeederList,
    TransferList, TransferSummary, VersionList,
};
use crate::api::search::FileFilter;
use crate::api::status::{NodeStatus, build_status};
use crate::catalog::{FileLookup, FileSelection, FileVersions};
use crate::data_directory::describe_damaged_records;
use crate::error::NodeError;
use crate::transfer::TransferProgress;

pub async fn get_status(services: &Services, _: GetStatus) -> Result<NodeStatus, NodeError> {
    let mut status = build_status(services);
    // `doctor` has checks of its own for these conditions.
    if status.is_admin && status.unconfirmed_file_count > 0 {
        status.warnings.push(format!(
            "unconfirmed entries of removed devices list or hide {} of the group's files; review them with `reelswarm \
             unconfirmed`",
            status.unconfirmed_file_count
        ));
    }
    status.warnings.extend(status.is_admin.then(|| services.catalog.describe_restrictions()).flatten());
    status.warnings.extend(services.catalog.describe_missed_members());
    status.warnings.extend(super::enrollment::describe_waiting_machines(services));
    status.warnings.extend(super::requests::describe_open_requests(services));
    status.warnings.extend(describe_damaged_records(&services.data_directory).await);
    status.warnings.extend(services.metrics_error.lock().clone());
    status.warnings.extend(list_fleet_warnings(services, status.is_admin));
    Ok(status)
}

pub async fn list_files(services: &Services, request: ListFiles) -> Result<FileSelection, NodeError> {
    let catalog = services.catalog.clone();
    let sharer_devices = request.sharer.as_deref().map(|sharer| catalog.list_sharer_devices(sharer)).transpose()?;
    let project_id = request.project.as_deref().map(|project| catalog.resolve_project(project)).transpose()?;
    // A scan of a large index would delay the transfers that share this worker thread.
    let search = tokio::task::spawn_blocking(move || {
        let filter = FileFilter::new(&request, sharer_devices, project_id);
        let page = request.offset..request.offset.saturating_add(request.limit.unwrap_or(usize::MAX));
        catalog.search_files(|file| filter.is_match(file), request.order, page)
    });
    search.await.map_err(NodeError::other)
}

pub async fn list_seeders(services: &Services, request: ListSeeders) -> Result<SeederList, NodeError> {
    let file_id = services.catalog.resolve_file(&request.file)?;
    let catalog = &services.catalog;
    let seeders = if request.should_probe {
        catalog.probe_seeders(&services.rpc, file_id).await
    } else {
        catalog.list_seeders(file_id)
    };
    Ok(SeederList { seeders: seeders? })
}

pub async fn list_versions(services: &Services, request: ListVersions) -> Result<VersionList, NodeError> {
    Ok(VersionList { versions: FileVersions(&services.catalog).list_versions(&request.file)? })
}

pub async fn list_transfers(services: &Services, _: ListTransfers) -> Result<TransferList, NodeError> {
    let transfers = services.transfers.list_progress().into_iter();
    let transfers = transfers.map(|progress| summarize_transfer(services, progress)).collect();
    Ok(TransferList { transfers, relay: services.transfers.get_relay_status() })
}

pub async fn get_progress(services: &Services, request: GetProgress) -> Result<FileProgress, NodeError> {
    let file_id = services.catalog.resolve_file(&request.file)?;
    Ok(FileProgress { file_id, transfer: services.get_progress(file_id) })
}

fn summarize_transfer(services: &Services, progress: TransferProgress) -> TransferSummary {
    let name = match services.catalog.get_file(progress.file_id) {
        FileLookup::Offered(file) | FileLookup::Shared(file) => Some(file.name),
        _ => None,
    };
    TransferSummary { name, progress }
}
