//! The sharer's operations on a file.

use reelswarm_proto::replica::MIN_COPY_COUNT;

use super::Deadline;
use crate::api::Services;
use crate::api::messages::{FileReference, GetShareStatus, ReshareFile, RetractFile, ShareFile};
use crate::control::{ShareState, ShareStatus};
use crate::error::NodeError;
use crate::transfer::ShareOptions;

pub async fn share_file(services: &Services, request: ShareFile) -> Result<ShareStatus, NodeError> {
    let copy_count = request.copy_count.unwrap_or(MIN_COPY_COUNT);
    services.wait_until_synced(Deadline::new(request.timeout_seconds)).await?;
    let tags = request.tags.iter().map(|tag| tag.trim().to_owned()).collect();
    let options = ShareOptions { path: request.path.to_path_buf(), name: request.name, tags, copy_count };
    services.control.get_share_status(services.transfers.start_share(options).await?)
}

pub async fn get_share_status(services: &Services, request: GetShareStatus) -> Result<ShareStatus, NodeError> {
    let deadline = Deadline::new(request.timeout_seconds);
    services.wait_until_synced(deadline).await?;
    let file_id = services.control.resolve_file(&request.file)?;
    if request.should_wait
        && let Some(result) = deadline.run_future(services.control.wait_until_settled(file_id)).await
    {
        return result;
    }
    let mut status = services.control.get_share_status(file_id)?;
    if status.state != ShareState::Pending {
        status.key_holders = deadline.run_future(services.control.probe_key_holders(file_id)).await.flatten();
    }
    Ok(status)
}

pub async fn retract_file(services: &Services, request: RetractFile) -> Result<FileReference, NodeError> {
    let file_id = services.resolve_file(&request.file).await?;
    services.control.retract_file(file_id).await.map(|()| FileReference { file_id })
}

pub async fn reshare_file(services: &Services, request: ReshareFile) -> Result<FileReference, NodeError> {
    let file_id = services.resolve_file(&request.file).await?;
    services.control.reshare_file(file_id).await.map(|()| FileReference { file_id })
}
