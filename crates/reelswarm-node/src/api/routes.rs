//! The route table, from which both the router and the client's request types derive.

use std::sync::Arc;

use axum::extract::{FromRequest, Query, Request, State};
use axum::http::{HeaderValue, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodFilter, get, on};
use axum::{Json, Router};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Services;
use super::context::RequestContext;
use super::delivery_messages::{Delivery, GetDelivery, SendFile};
use super::enrollment_messages::{ApproveMachines, ListWaitingMachines, MachineList};
use super::fleet_messages::{DeviceList, FleetReport, GetFleet, ListDevices, RecoverableList};
use super::handlers::{
    automation, delivery, diagnosis, enrollment, fetching, fleet, leavers, membership, mount, own_files, projects,
    queries, reading, reports, requests, sharing, sites, storage, web_page,
};
use super::item_messages::{Contents, ListContents, PlayFile, PlaybackAddress};
use super::leaver_messages::{AdoptFiles, DiscardFiles, LeaverFiles, LeaverList, ListLeavers};
use super::messages::*;
use super::mount_messages::{FollowReadableFiles, OpenMountedFile, ReadMountedFile, StreamedReply};
use super::project_messages::{
    AcceptRequest, AddProjectMembers, ChangedProject, CloseProject, CreateProject, GetProjectStatus, ListProjects,
    ListRequests, ProjectList, ProjectStatus, RemoveProjectMembers, RequestList, RequestSummary, RequireAudience,
};
use super::site_messages::{AddSiteNetworks, LimitSite, ListSites, RemoveSiteNetworks, Site, SiteList};
use super::status::NodeStatus;
use super::version::{BUILD_VERSION, VERSION_PATH, get_version};
use crate::admission::{Invitation, UnusedInvitation};
use crate::automation::RuleStatus;
use crate::catalog::{FileSummary, explain_error};
use crate::config::{PendingChanges, Subscription, Watch};
use crate::copies::{DrainStatus, ScrubReport};
use crate::delivery::SentFile;
use crate::error::{ErrorKind, NodeError};
use crate::file_events::EventPage;
use crate::jobs::Job;
use crate::removal::{DecisionOutcome, RemovalPlan, UnansweredFile};
use crate::replica::Freshness;
use crate::sharing::{RiskReport, ShareStatus};

/// Present on a reply that was computed while too few devices answered. It is not part of the body, so that equal
/// indexes give byte-identical bodies.
pub(super) const ISOLATED_HEADER: &str = "reelswarm-isolated";
/// With the value `true`, a request asks for the local view.
pub(super) const OFFLINE_HEADER: &str = "reelswarm-offline";

/// The parameters of one route: the query string of a `GET`, or the JSON body of a `POST`.
pub trait ApiRequest: Serialize + DeserializeOwned {
    const METHOD: Method;
    const PATH: &'static str;
    type Reply: Serialize + DeserializeOwned;
}

/// A handler's result whose JSON is that of the route's `Reply`.
pub(super) trait EncodeReply<Reply> {
    fn encode_reply(self) -> Response;
}

impl<Reply: Serialize> EncodeReply<Reply> for Reply {
    fn encode_reply(self) -> Response {
        Json(self).into_response()
    }
}

macro_rules! select_freshness {
    () => {
        Freshness::Reconciled
    };
    ($variant:ident) => {
        Freshness::$variant
    };
}

/// A route needs [`Freshness::Reconciled`] unless another variant follows its handler.
macro_rules! define_routes {
    ($($method:ident $path:literal $request:ty => $reply:ty, $handler:path $(, $freshness:ident)?;)*) => {
        $(impl ApiRequest for $request {
            const METHOD: Method = Method::$method;
            const PATH: &'static str = $path;
            type Reply = $reply;
        })*

        /// The router performs no authentication: that is the job of the listener that serves it.
        pub(super) fn build_router(services: Arc<Services>) -> Router {
            Router::new()
                $(.route($path, on(MethodFilter::$method, |State(services): State<Arc<Services>>, request: Request| {
                    async move {
                        let result = async {
                            let freshness = read_freshness(&request, select_freshness!($($freshness)?))?;
                            let request = parse_request::<$request>(request).await?;
                            let context = RequestContext::admit_request(services.clone(), freshness, get_timeout(&request));
                            let context = context.await?;
                            $handler(&context, request).await
                        };
                        build_response::<$reply>(&services, result.await)
                    }
                })))*
                .route(VERSION_PATH, get(get_version))
                .fallback(reject_unknown_route)
                .method_not_allowed_fallback(reject_unknown_route)
                .with_state(services)
        }
    };
}

define_routes! {
    GET  "/v1/status"        GetStatus        => NodeStatus,                queries::get_status, Local;
    GET  "/v1/files"         ListFiles        => FilePage,                  queries::list_files;
    GET  "/v1/seeders"       ListSeeders      => SeederList,                queries::list_seeders;
    GET  "/v1/versions"      ListVersions     => VersionList,               queries::list_versions;
    GET  "/v1/transfers"     ListTransfers    => TransferList,              queries::list_transfers, Local;
    GET  "/v1/progress"      GetProgress      => FileProgress,              queries::get_progress, Local;
    POST "/v1/share"         ShareFile        => ShareStatus,               sharing::share_file, BestEffort;
    GET  "/v1/share"         GetShareStatus   => ShareStatus,               sharing::get_share_status;
    GET  "/v1/shares"        ListShares       => ShareList,                 sharing::list_shares;
    POST "/v1/shares/dismiss" DismissShare    => FileReference,             sharing::dismiss_share, Local;
    POST "/v1/retract"       RetractFiles     => Change<SelectedFiles>,     own_files::retract_files, BestEffort;
    POST "/v1/reshare"       ReshareFiles     => Change<SelectedFiles>,     own_files::reshare_files, BestEffort;
    POST "/v1/fetch"         FetchFile        => FetchedFile,               fetching::fetch_file;
    GET  "/v1/contents"      ListContents     => Contents,                  reading::list_contents;
    POST "/v1/play"          PlayFile         => PlaybackAddress,           reading::play_file;
    GET  "/v1/mount/files"   FollowReadableFiles => StreamedReply,          mount::follow_files;
    POST "/v1/mount/open"    OpenMountedFile  => EmptyReply,                mount::open_file;
    POST "/v1/mount/read"    ReadMountedFile  => StreamedReply,             mount::read_file;
    GET  "/v1/jobs"          ListJobs         => JobList,                   fetching::list_jobs, Local;
    POST "/v1/jobs"          CreateJob        => Job,                       fetching::create_job;
    POST "/v1/jobs/update"   UpdateJob        => Job,                       fetching::update_job, Local;
    POST "/v1/seed"          SeedFile         => FileReference,             storage::seed_file, BestEffort;
    POST "/v1/unseed"        UnseedFile       => FileReference,             storage::unseed_file, BestEffort;
    POST "/v1/gc"            CollectGarbage   => GarbageReport,             storage::collect_garbage, Local;
    POST "/v1/scrub"         ScrubStore       => ScrubReport,               storage::scrub_store, Local;
    GET  "/v1/at-risk"       ListAtRiskFiles  => RiskReport,                storage::list_at_risk_files;
    POST "/v1/drain"         SetDraining      => DrainStatus,               storage::set_draining, Local;
    GET  "/v1/drain"         GetDrainStatus   => DrainStatus,               storage::get_drain_status, Local;
    GET  "/v1/recoverable"   ListRecoverable  => RecoverableList,           storage::list_recoverable_files;
    POST "/v1/recover"       RecoverFile      => FetchedFile,               storage::recover_file;
    GET  "/v1/members"       ListMembers      => MemberList,                membership::list_members;
    POST "/v1/invite"        CreateInvitation => Invitation,                membership::create_invitation, BestEffort;
    GET  "/v1/invitations"   ListInvitations  => InvitationList,            membership::list_invitations, Local;
    POST "/v1/invitations/revoke" RevokeInvitation => UnusedInvitation,     membership::revoke_invitation, Local;
    GET  "/v1/enrollment"    ListWaitingMachines => MachineList,            enrollment::list_machines, Local;
    POST "/v1/enrollment/approve" ApproveMachines => Change<MachineList>,   enrollment::approve_machines, BestEffort;
    POST "/v1/remove"        RemoveMember     => Change<RemovalPlan>,       membership::remove_member, BestEffort;
    POST "/v1/remove/preview" PreviewRemoval  => RemovalPlan,               membership::preview_removal, BestEffort;
    POST "/v1/unanswered-files"     ListUnansweredFiles => FileList<UnansweredFile>, membership::list_unanswered_files, Local;
    GET  "/v1/unconfirmed"   ListUnconfirmed  => EffectList,                membership::list_unconfirmed;
    POST "/v1/confirm"       ConfirmEntries   => Change<DecisionOutcome>,   membership::confirm_entries, BestEffort;
    POST "/v1/reject"        RejectEntries    => Change<DecisionOutcome>,   membership::reject_entries, BestEffort;
    GET  "/v1/voided"        ListVoidedFiles  => FileList<FileSummary>,     membership::list_voided_files;
    POST "/v1/restore"       RestoreFile      => Change<FileReference>,     membership::restore_file, BestEffort;
    GET  "/v1/leavers"       ListLeavers      => LeaverList,                leavers::list_leavers;
    POST "/v1/adopt"         AdoptFiles       => Change<LeaverFiles>,       leavers::adopt_files;
    POST "/v1/discard"       DiscardFiles     => Change<LeaverFiles>,       leavers::discard_files;
    GET  "/v1/sites"         ListSites        => SiteList,                  sites::list_sites;
    POST "/v1/sites/add"     AddSiteNetworks  => Change<Site>,              sites::add_networks, BestEffort;
    POST "/v1/sites/remove"  RemoveSiteNetworks => Change<Site>,            sites::remove_networks, BestEffort;
    POST "/v1/sites/limit"   LimitSite        => Change<Site>,              sites::limit_site, BestEffort;
    GET  "/v1/projects"      ListProjects     => ProjectList,               projects::list_projects;
    POST "/v1/projects"      CreateProject    => Change<ChangedProject>,    projects::create_project;
    POST "/v1/projects/add"  AddProjectMembers => Change<ChangedProject>,   projects::add_members;
    POST "/v1/projects/remove" RemoveProjectMembers => Change<ChangedProject>, projects::remove_members, BestEffort;
    POST "/v1/projects/close" CloseProject    => Change<ChangedProject>,    projects::close_project;
    GET  "/v1/projects/status" GetProjectStatus => ProjectStatus,           requests::get_project_status;
    GET  "/v1/requests"      ListRequests     => RequestList,               requests::list_requests;
    POST "/v1/requests/accept" AcceptRequest  => Change<RequestSummary>,    requests::accept_request;
    POST "/v1/projects/require" RequireAudience => Change<ProjectList>,     projects::require_audience, BestEffort;
    POST "/v1/ui"            OpenWebPage      => WebPageAddress,            web_page::open_web_page, Local;
    GET  "/v1/directory"     ListDirectory    => DirectoryListing,          web_page::list_directory, Local;
    GET  "/v1/delivery"      GetDelivery      => Delivery,                  delivery::get_delivery;
    POST "/v1/send"          SendFile         => Change<SentFile>,          delivery::send_file, BestEffort;
    GET  "/v1/audit"         ListAuditRecords => AuditPage,                 reports::list_audit_records, Local;
    GET  "/v1/events"        ListEvents       => EventPage,                 reports::list_events, Local;
    GET  "/v1/config/changes" GetConfigChanges => PendingChanges,           diagnosis::get_config_changes, Local;
    GET  "/v1/metrics"       GetMetrics       => Metrics,                   reports::get_metrics, Local;
    GET  "/v1/fleet"         GetFleet         => FleetReport,               fleet::get_fleet, Local;
    GET  "/v1/devices"       ListDevices      => DeviceList,                fleet::list_devices;
    GET  "/v1/diagnosis"     GetDiagnosis     => Diagnosis,                 diagnosis::get_diagnosis, Local;

    GET  "/v1/subscriptions"        ListSubscriptions  => RuleList<Subscription>,   automation::list_subscriptions, Local;
    POST "/v1/subscriptions"        Subscription       => RuleStatus<Subscription>, automation::add_subscription, BestEffort;
    POST "/v1/subscriptions/remove" RemoveSubscription => EmptyReply,               automation::remove_subscription, Local;
    GET  "/v1/watches"              ListWatches        => RuleList<Watch>,          automation::list_watches, Local;
    POST "/v1/watches"              Watch              => RuleStatus<Watch>,        automation::add_watch, Local;
    POST "/v1/watches/remove"       RemoveWatch        => Change<EmptyReply>,       automation::remove_watch, Local;
    POST "/v1/watches/resume"       ResumeWatch        => RuleStatus<Watch>,        automation::resume_watch, Local;
}

fn read_freshness(request: &Request, route_freshness: Freshness) -> Result<Freshness, NodeError> {
    match request.headers().get(OFFLINE_HEADER).map(HeaderValue::as_bytes) {
        Some(b"true") => Ok(Freshness::Local),
        Some(b"false") | None => Ok(route_freshness),
        Some(_) => Err(NodeError::new(ErrorKind::Usage, format!("header {OFFLINE_HEADER} must be true or false"))),
    }
}

/// Returns the parameter `timeout_seconds`, which has one meaning in every route that accepts it.
fn get_timeout(request: &impl Serialize) -> Option<Seconds> {
    Seconds::deserialize(serde_json::to_value(request).ok()?.get("timeout_seconds")?).ok()
}

/// `Json` limits the body to 2 MiB.
async fn parse_request<R: ApiRequest>(request: Request) -> Result<R, NodeError> {
    let result = if R::METHOD == Method::GET {
        Query::try_from_uri(request.uri()).map(|query| query.0).map_err(|rejection| rejection.body_text())
    } else if let Some(query) = request.uri().query().filter(|query| !query.is_empty()) {
        Err(format!("a POST takes its parameters in the JSON body, but the query string is {query:?}"))
    } else {
        Json::from_request(request, &()).await.map(|body| body.0).map_err(|rejection| rejection.body_text())
    };
    result.map_err(|message| NodeError::new(ErrorKind::Usage, message))
}

fn build_response<T>(services: &Services, result: Result<impl EncodeReply<T>, NodeError>) -> Response {
    let mut response = match result {
        Ok(reply) => reply.encode_reply(),
        Err(error) => (get_status_code(&error), Json(ErrorReply { error: explain_error(&services.catalog, error) }))
            .into_response(),
    };
    if services.replica.may_be_stale() {
        response.headers_mut().insert(ISOLATED_HEADER, HeaderValue::from_static("true"));
    }
    response
}

fn get_status_code(error: &NodeError) -> StatusCode {
    match error.kind {
        ErrorKind::Other if error.is_refusal() => StatusCode::UNPROCESSABLE_ENTITY,
        ErrorKind::Other => StatusCode::INTERNAL_SERVER_ERROR,
        ErrorKind::Usage => StatusCode::BAD_REQUEST,
        ErrorKind::Timeout => StatusCode::GATEWAY_TIMEOUT,
        ErrorKind::OutputExists => StatusCode::CONFLICT,
        ErrorKind::NotPermitted => StatusCode::FORBIDDEN,
        ErrorKind::UnknownFile => StatusCode::NOT_FOUND,
        ErrorKind::NoSpace => StatusCode::INSUFFICIENT_STORAGE,
        ErrorKind::DaemonNotRunning => StatusCode::SERVICE_UNAVAILABLE,
    }
}

async fn reject_unknown_route(method: Method, uri: Uri) -> (StatusCode, Json<ErrorReply>) {
    let message = format!(
        "daemon version {BUILD_VERSION} has no route {method} {}; if reelswarm was upgraded, restart the daemon",
        uri.path()
    );
    (StatusCode::NOT_FOUND, Json(ErrorReply { error: NodeError::new(ErrorKind::Usage, message) }))
}
