//! Operations on this device's stored copies.

use reelswarm_proto::replica::RetainedPinAction;

use super::fetching::resolve_output_path;
use crate::api::Services;
use crate::api::context::{Deadline, RequestContext};
use crate::api::fleet_messages::RecoverableList;
use crate::api::messages::{
    CollectGarbage, FetchedFile, FileReference, GarbageReport, GetDrainStatus, ListAtRiskFiles, ListRecoverable,
    RecoverFile, ScrubStore, SeedFile, SetDraining, UnseedFile,
};
use crate::catalog::{FileLookup, name_devices};
use crate::copies::{DrainStatus, ScrubReport};
use crate::data_directory::ExpectedVolume;
use crate::error::{ErrorKind, NodeError};
use crate::replica::Freshness;
use crate::retention::RecoverySearch;
use crate::sharing::RiskReport;

pub async fn seed_file(services: &RequestContext, request: SeedFile) -> Result<FileReference, NodeError> {
    let file_id = services.resolve_file(&request.file).await?;
    if matches!(services.catalog.get_file(file_id), FileLookup::Unknown) {
        let message = format!("file {file_id} is not in the index; `reelswarm list` shows the live files");
        return Err(NodeError::new(ErrorKind::UnknownFile, message));
    }
    services
        .run_transfer(
            file_id,
            services.deadline,
            super::RESUME_ADVICE,
            services.transfers.fetch_live_ciphertext(file_id),
        )
        .await?;
    services.copies.seed_file(file_id).await.map(|()| FileReference { file_id })
}

pub async fn unseed_file(services: &RequestContext, request: UnseedFile) -> Result<FileReference, NodeError> {
    let file_id = services.resolve_file(&request.file).await?;
    services.copies.unseed_file(file_id).await.map(|()| FileReference { file_id })
}

pub async fn collect_garbage(services: &Services, _: CollectGarbage) -> Result<GarbageReport, NodeError> {
    let (freed_bytes, unconfirmed_copy_count) = services.cache_review.collect_confirmed_garbage().await?;
    Ok(GarbageReport { freed_bytes, unconfirmed_copy_count })
}

pub async fn scrub_store(services: &Services, _: ScrubStore) -> Result<ScrubReport, NodeError> {
    services.copies.scrub_store().await
}

pub async fn list_at_risk_files(services: &Services, _: ListAtRiskFiles) -> Result<RiskReport, NodeError> {
    let mut report = services.shares.report_copy_risks();
    services.shares.add_key_risks(&mut report.files).await;
    Ok(report)
}

pub async fn set_draining(services: &Services, request: SetDraining) -> Result<DrainStatus, NodeError> {
    if request.is_draining {
        wait_until_pins_known(services, Deadline::new(None)).await?;
    }
    services.copies.set_draining(request.is_draining).await.map(|()| services.copies.get_drain_status())
}

pub async fn get_drain_status(services: &Services, request: GetDrainStatus) -> Result<DrainStatus, NodeError> {
    let deadline = Deadline::new(request.timeout_seconds);
    if services.copies.get_drain_status().is_draining {
        wait_until_pins_known(services, deadline).await?;
    }
    if request.should_wait {
        deadline.run_future(services.copies.wait_until_drained()).await;
    }
    Ok(DrainStatus { waiting_reason: describe_missing_upgrades(services), ..services.copies.get_drain_status() })
}

/// Earlier releases can neither take nor confirm the pin of a retracted file.
const RETAINED_PIN_WIRE_VERSION: u16 = 4;

fn describe_missing_upgrades(services: &Services) -> Option<String> {
    let tasks = services.replica.read_replica(|replica| replica.list_retained_pin_tasks());
    let file_count = tasks.iter().filter(|task| task.action == RetainedPinAction::Handover).count();
    let mut devices = services.fleet.list_outdated_devices();
    devices.retain(|outdated| outdated.wire_version < RETAINED_PIN_WIRE_VERSION);
    (file_count > 0 && !devices.is_empty()).then(|| {
        format!(
            "Each of its retracted files ({file_count}) needs two other machines that have room and run this release; if \
             there are too few, upgrade {}, or wait for the end of the grace period.",
            name_devices(devices.iter().map(|outdated| &outdated.device))
        )
    })
}

/// A database that was restored from a backup learns of its later pins from the group.
async fn wait_until_pins_known(services: &Services, deadline: Deadline) -> Result<(), NodeError> {
    if !services.replica.has_reconciled() {
        deadline.run_future(services.replica.wait_until_synced()).await;
    }
    let message = "this device has not reached the group since it started, so it cannot tell which copies it must \
                   hand over; connect it and run `reelswarm drain` again";
    services.replica.has_reconciled().then_some(()).ok_or_else(|| NodeError::new(ErrorKind::Timeout, message))
}

pub async fn list_recoverable_files(
    services: &RequestContext,
    _: ListRecoverable,
) -> Result<RecoverableList, NodeError> {
    let (files, warning) = create_search(services).list_files().await;
    Ok(RecoverableList { files, warnings: Vec::from_iter(warning) })
}

fn create_search(services: &RequestContext) -> RecoverySearch {
    RecoverySearch::new(services.rpc.clone(), services.freshness == Freshness::Local)
}

pub async fn recover_file(services: &RequestContext, request: RecoverFile) -> Result<FetchedFile, NodeError> {
    let volume = ExpectedVolume::inspect(request.path.clone());
    let recovery = create_search(services).find_file(&request.file).await?;
    let file_id = recovery.file.file_id;
    let path = resolve_output_path(request.path, std::future::ready(Ok(recovery.file.name.clone()))).await?;
    let outcome = services.transfers.recover_file(recovery, path.to_path_buf(), &volume).await?;
    Ok(FetchedFile {
        file_id,
        path,
        size_bytes: outcome.size_bytes,
        digest: outcome.digest,
        mhl_path: None,
        warnings: outcome.warnings,
    })
}
