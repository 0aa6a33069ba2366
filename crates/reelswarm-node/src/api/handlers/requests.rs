//! The requests of admins to the sharers of a project.

use reelswarm_crypto::Digest;
use reelswarm_log::{Audience, MemberId, ProjectRequest, RequestKind};

use super::projects::find_project;
use crate::api::Services;
use crate::api::messages::Change;
use crate::api::project_messages::{
    AcceptRequest, GetProjectStatus, ListRequests, ProjectStatus, RequestList, RequestSummary,
};
use crate::catalog::{CandidateKind, select_candidate};
use crate::error::{ErrorKind, NodeError};

const REQUESTS: CandidateKind =
    CandidateKind { noun: "request", list_command: "requests", error_kind: ErrorKind::Other };

pub async fn list_requests(services: &Services, _: ListRequests) -> Result<RequestList, NodeError> {
    let requests = list_own_requests(services).into_iter().map(|request| describe_request(services, request));
    Ok(RequestList { requests: requests.collect() })
}

pub async fn accept_request(
    services: &Services,
    acceptance: AcceptRequest,
) -> Result<Change<RequestSummary>, NodeError> {
    let requests = list_own_requests(services);
    let candidates = requests.iter().map(|request| (compute_request_id(request), None));
    let request_id = select_candidate(candidates, acceptance.request.trim(), &REQUESTS).map_err(|mut error| {
        error.message += ". A request gets another ID when its files or recipients change";
        error
    })?;
    let request = requests.into_iter().find(|it| compute_request_id(it) == request_id).expect("it was a candidate");
    let (reviewed_ids, request) = (request.member_ids.clone(), describe_request(services, request));
    match request.kind {
        RequestKind::Reshare => services.shares.reshare_files(&request.file_ids, Some(reviewed_ids)).await?,
        RequestKind::Retract => services.shares.retract_files(&request.file_ids).await?,
    }
    Ok(services.report_change(request).await)
}

pub async fn get_project_status(services: &Services, query: GetProjectStatus) -> Result<ProjectStatus, NodeError> {
    let project_id = services.catalog.resolve_project(&query.project)?;
    let requests = services.replica.read_log(|log| log.list_requests(|other_id, _| other_id == project_id));
    let mut requests = Vec::from_iter(requests.into_iter().map(|request| describe_request(services, request)));
    requests.sort_by(|left, right| left.member.cmp(&right.member));
    Ok(ProjectStatus { project: find_project(services, project_id)?, requests })
}

pub(super) fn describe_open_requests(services: &Services) -> Option<String> {
    let request_count = list_own_requests(services).len();
    (request_count > 0).then(|| {
        format!("requests of admins that wait for you: {request_count}; review them with `reelswarm requests`")
    })
}

/// Leaves out the files that this device cannot reshare or retract. Another device of its member may.
fn list_own_requests(services: &Services) -> Vec<ProjectRequest> {
    services.replica.read_replica(|replica| {
        let own_id = replica.log().get_member_id(replica.device_id());
        let mut requests = replica.log().list_requests(|_, sharer_id| Some(sharer_id) == own_id);
        requests.retain_mut(|ProjectRequest { kind, file_ids, .. }| {
            file_ids.retain(|&file_id| match kind {
                RequestKind::Reshare => replica.check_reshare(file_id).is_ok(),
                RequestKind::Retract => replica.check_retraction(file_id).is_ok(),
            });
            !file_ids.is_empty()
        });
        requests
    })
}

/// The ID covers all that the user reviews, so an acceptance applies to nothing else.
fn compute_request_id(ProjectRequest { kind, project_id, file_ids, recipient_ids, .. }: &ProjectRequest) -> Digest {
    let content = postcard::to_stdvec(&(kind, project_id, file_ids, recipient_ids)).expect("postcard encodes IDs");
    Digest::from_bytes(blake3::derive_key("reelswarm v1 project request", &content))
}

fn describe_request(services: &Services, request: ProjectRequest) -> RequestSummary {
    let request_id = compute_request_id(&request);
    let ProjectRequest { kind, project_id, sharer_id, file_ids, recipient_ids, .. } = request;
    let names = file_ids.iter().map(|&file_id| services.catalog.get_file_name(file_id).unwrap_or_default()).collect();
    services.replica.read_log(|log| {
        let get_name = |member_id: MemberId| log.get_member_name(member_id).unwrap_or_default().to_owned();
        let mut recipients = Vec::from_iter(recipient_ids.into_iter().map(get_name));
        recipients.sort();
        RequestSummary {
            request_id,
            kind,
            project: log.get_projects().get_project(project_id).map(|project| project.name.clone()).unwrap_or_default(),
            project_id,
            member: get_name(sharer_id),
            is_member_removed: !log.list_audience_members(Audience::Everyone).contains(&sharer_id),
            file_count: file_ids.len(),
            file_ids,
            names,
            recipients,
        }
    })
}
