//! The sharer's operations on a file.

use std::collections::BTreeSet;

use reelswarm_proto::replica::MIN_COPY_COUNT;
use reelswarm_store::LinkPolicy;

use crate::api::Services;
use crate::api::context::RequestContext;
use crate::api::messages::{DismissShare, FileReference, GetShareStatus, ListShares, ShareFile, ShareList};
use crate::catalog::FileVersions;
use crate::error::NodeError;
use crate::sharing::{ShareState, ShareStatus};
use crate::transfer::ShareOptions;

pub async fn share_file(services: &RequestContext, request: ShareFile) -> Result<ShareStatus, NodeError> {
    if !request.everyone {
        services.require_present_rosters().await?;
    }
    let copy_count = request.copy_count.unwrap_or(MIN_COPY_COUNT);
    let tags = request.tags.iter().map(|tag| tag.trim().to_owned()).collect();
    let link_policy = LinkPolicy::new(request.follow_links);
    let versions = FileVersions(&services.catalog);
    let replaced_id = match &request.replaces {
        Some(selector) => Some(services.resolve_with(|| versions.resolve_replaced(selector)).await?),
        None => None,
    };
    let audience = services.catalog.resolve_audience(request.project.as_deref(), request.everyone)?;
    let recipients = match &request.recipients[..] {
        [] => BTreeSet::new(),
        selectors => {
            let own_id = services.replica.device_id();
            let audience = services.replica.read_log(|log| log.select_audience(own_id, audience, replaced_id))?;
            services.deliveries.resolve_recipients(selectors, audience, own_id).await?
        }
    };
    let options = ShareOptions {
        path: request.path.to_path_buf(),
        name: request.name,
        tags,
        copy_count,
        link_policy,
        replaced_id,
        audience,
        recipients: recipients.iter().cloned().collect(),
        origin: None,
    };
    let (file_id, mut warnings) = services.transfers.start_share(options).await?;
    let sent_file = (!recipients.is_empty()).then(|| services.deliveries.describe_send(file_id, &recipients));
    let recipient_count = sent_file.as_ref().map(|sent_file| sent_file.recipient_count);
    warnings.extend(sent_file.into_iter().flat_map(|sent_file| sent_file.warnings));
    warnings.extend(replaced_id.and_then(|_| versions.check_latest(file_id)));
    Ok(ShareStatus { warnings, recipient_count, ..services.shares.get_share_status(file_id)? })
}

pub async fn get_share_status(services: &RequestContext, request: GetShareStatus) -> Result<ShareStatus, NodeError> {
    let file_id = services.catalog.resolve_file(&request.file)?;
    if request.should_wait
        && let Some(result) = services.deadline.run_future(services.shares.wait_until_settled(file_id)).await
    {
        return result;
    }
    let mut status = services.shares.get_share_status(file_id)?;
    if status.state != ShareState::Pending {
        status.key_holders = services.deadline.run_future(services.shares.probe_key_holders(file_id)).await.flatten();
    }
    Ok(status)
}

pub async fn list_shares(services: &Services, _: ListShares) -> Result<ShareList, NodeError> {
    Ok(ShareList { shares: services.shares.list_unsaved_shares() })
}

pub async fn dismiss_share(services: &Services, request: DismissShare) -> Result<FileReference, NodeError> {
    Ok(FileReference { file_id: services.shares.dismiss_share(&request.file).await? })
}
