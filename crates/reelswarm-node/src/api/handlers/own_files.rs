//! Retracts or reshares a selection of the member's own files.

use std::collections::HashSet;

use reelswarm_crypto::FileId;
use reelswarm_log::AuthorError;
use reelswarm_proto::replica::{Replica, ReplicaError};

use super::queries::list_files;
use crate::api::context::RequestContext;
use crate::api::messages::{Change, ListFiles, OwnFileSelector, ReshareFiles, RetractFiles, SelectedFiles};
use crate::catalog::{count_by_sharer, explain_error};
use crate::error::{ErrorKind, NodeError};
use crate::replica::Freshness;
use crate::wall_clock::get_unix_seconds;

pub async fn retract_files(
    services: &RequestContext,
    request: RetractFiles,
) -> Result<Change<SelectedFiles>, NodeError> {
    let selection = select_files(services, &request.0, Replica::check_retraction).await?;
    if !request.0.is_dry_run {
        services.shares.retract_files(&selection.file_ids).await?;
    }
    Ok(services.report_change(selection).await)
}

pub async fn reshare_files(
    services: &RequestContext,
    request: ReshareFiles,
) -> Result<Change<SelectedFiles>, NodeError> {
    services.require_present_rosters().await?;
    let selection = select_files(services, &request.0, Replica::check_reshare).await?;
    if !request.0.is_dry_run {
        services.shares.reshare_files(&selection.file_ids, None).await?;
    }
    Ok(services.report_change(selection).await)
}

/// A named file that fails `check_file` fails the request. One that a filter has matched is left out with a warning.
async fn select_files(
    services: &RequestContext,
    selector: &OwnFileSelector,
    check_file: fn(&Replica, FileId) -> Result<(), ReplicaError>,
) -> Result<SelectedFiles, NodeError> {
    let (catalog, has_filter) = (
        &services.catalog,
        selector.tag.is_some() || selector.project.is_some() || selector.older_than_seconds.is_some(),
    );
    if has_filter == (selector.file.is_some() || !selector.files.is_empty()) {
        let message = "expected either `file` or `files`, or else `tag`, `project` or `older_than_seconds`";
        return Err(NodeError::new(ErrorKind::Usage, message));
    }
    let mut file_ids = if has_filter { list_matching_files(services, selector).await? } else { Vec::new() };
    let other_files = services.replica.read_log(|log| {
        let own_id = log.get_member_id(services.replica.device_id());
        let other_ids = file_ids.extract_if(.., |file_id| log.get_member_id(file_id.device()) != own_id);
        count_by_sharer(log, other_ids.filter_map(|file_id| log.get_member_id(file_id.device())))
    });
    for file in selector.file.iter().chain(&selector.files) {
        file_ids.push(services.resolve_file(file).await?);
    }
    let file_id = file_ids.first().copied().filter(|_| !has_filter && file_ids.len() == 1);
    let (mut selection, mut distinct_ids) =
        (SelectedFiles { file_id, other_files, ..SelectedFiles::default() }, HashSet::new());
    file_ids.retain(|&file_id| distinct_ids.insert(file_id));
    for file_id in file_ids {
        let mut result = catalog.replica().read_replica(|replica| check_file(replica, file_id));
        // A stolen device chooses the tags and the time of its shares (I13).
        if has_filter && catalog.replica().read_log(|log| log.is_file_unconfirmed(file_id)) {
            result = Err(AuthorError::UnconfirmedFile(file_id).into());
        }
        match result {
            Ok(()) => {
                selection.file_ids.push(file_id);
                selection.names.push(catalog.get_file_name(file_id).unwrap_or_default());
            }
            Err(error) if has_filter => selection.warnings.push(explain_error(catalog, error.into()).message),
            Err(error) => return Err(error.into()),
        }
        tokio::task::consume_budget().await;
    }
    Ok(selection)
}

async fn list_matching_files(services: &RequestContext, selector: &OwnFileSelector) -> Result<Vec<FileId>, NodeError> {
    if services.replica.is_removed() {
        return Err(AuthorError::NotCurrent.into());
    }
    if services.freshness != Freshness::Local {
        services.replica.require_freshness(Freshness::Reconciled, None).await?;
    }
    let request = ListFiles {
        tag: selector.tag.clone(),
        project: selector.project.clone(),
        max_shared_at: selector.older_than_seconds.map(|age| get_unix_seconds().saturating_sub(age.0.as_secs())),
        ..ListFiles::default()
    };
    Ok(list_files(services, request).await?.into_summaries().map(|file| file.file_id).collect())
}
