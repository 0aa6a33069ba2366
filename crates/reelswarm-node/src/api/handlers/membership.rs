//! Members, invitations, removals and the shares that a removal voided.

use reelswarm_log::RemovalTarget;
use reelswarm_proto::version::STABLE_WIRE_VERSION;

use crate::admission::{DEFAULT_INVITATION_LIFETIME, Invitation, UnusedInvitation};
use crate::api::Services;
use crate::api::messages::{
    Change, ConfirmEntries, CreateInvitation, EffectList, FileList, FileReference, InvitationList, ListInvitations,
    ListMembers, ListUnansweredFiles, ListUnconfirmed, ListVoidedFiles, MemberList, PreviewRemoval, RejectEntries,
    RemoveMember, RestoreFile, RevokeInvitation, Seconds,
};
use crate::catalog::FileSummary;
use crate::error::{ErrorKind, NodeError};
use crate::removal::{
    ChangeSelector, DecisionOutcome, DecisionRequest, KeptDevices, RemovalPlan, TargetSelector, UnansweredFile,
    execute_removal, plan_removal, review_effects,
};
use crate::{admission, removal};

pub async fn list_members(services: &Services, _: ListMembers) -> Result<MemberList, NodeError> {
    Ok(MemberList { members: services.catalog.list_members() })
}

pub async fn create_invitation(services: &Services, request: CreateInvitation) -> Result<Invitation, NodeError> {
    let lifetime = request.lifetime_seconds.map_or(DEFAULT_INVITATION_LIFETIME, |lifetime| lifetime.0);
    services
        .admission
        .create_invitation(request.invitee, request.device_count, lifetime, request.root_key_path.as_deref())
        .await
}

pub async fn list_invitations(services: &Services, _: ListInvitations) -> Result<InvitationList, NodeError> {
    Ok(InvitationList { invitations: admission::list_invitations(&services.admission).await? })
}

pub async fn revoke_invitation(services: &Services, request: RevokeInvitation) -> Result<UnusedInvitation, NodeError> {
    admission::revoke_invitation(&services.admission, &request.invitation_id).await
}

pub async fn preview_removal(services: &Services, request: PreviewRemoval) -> Result<RemovalPlan, NodeError> {
    let mut plan = build_removal_plan(services, &request.0).await?;
    plan.predict_losses(&services.replica).await;

    Ok(plan)
}

pub async fn list_unanswered_files(
    services: &Services,
    request: ListUnansweredFiles,
) -> Result<FileList<UnansweredFile>, NodeError> {
    let list_devices =
        |member_id| services.replica.read_log(|log| log.list_covered_devices(RemovalTarget::Member(member_id)));
    let device_ids = request.member.into_iter().flat_map(list_devices).chain(request.devices).collect();
    Ok(FileList { files: removal::list_unanswered_files(&services.removals, &device_ids).await })
}

async fn build_removal_plan(services: &Services, request: &RemoveMember) -> Result<RemovalPlan, NodeError> {
    let RemoveMember { member, device, kept_devices, should_keep_admitted, undone_files, undo_since_seconds, .. } =
        request;
    if device.is_none() && (*should_keep_admitted || !kept_devices.is_empty()) {
        let message =
            "`kept_devices` and `should_keep_admitted` need `device`; `member` alone removes all of its devices";
        return Err(NodeError::new(ErrorKind::Usage, message));
    }
    let kept = if *should_keep_admitted { KeptDevices::All } else { KeptDevices::Selected(kept_devices) };
    let target = TargetSelector { member: member.as_deref(), device: device.as_deref() };
    plan_removal(&services.removals, target, kept, build_change_selector(services, *undo_since_seconds, undone_files))
        .await
}

fn build_change_selector<'a>(services: &Services, max_age: Option<Seconds>, files: &'a [String]) -> ChangeSelector<'a> {
    ChangeSelector { max_age: max_age.map(|age| age.0), files, grace_period: services.config.grace_period }
}

pub async fn remove_member(services: &Services, request: RemoveMember) -> Result<Change<RemovalPlan>, NodeError> {
    let guard = if request.is_forced { None } else { Some(services.removals.lock_removals().await) };
    let mut plan = build_removal_plan(services, &request).await?;
    execute_removal(&services.removals, &mut plan, request.is_forced, request.root_key_path.as_deref()).await?;
    drop(guard);
    Ok(tokio::join!(services.report_change(plan), services.fleet.collect_inventories()).0)
}

pub async fn list_unconfirmed(services: &Services, request: ListUnconfirmed) -> Result<EffectList, NodeError> {
    let target = TargetSelector { member: request.member.as_deref(), device: request.device.as_deref() };
    let (effects, device_ids) =
        review_effects(&services.removals, target, build_change_selector(services, request.since_seconds, &[])).await?;
    if !request.is_preview {
        services.effect_review.record_shown_effects(&services.replica, &effects, device_ids);
    }
    Ok(EffectList { effects })
}

pub async fn confirm_entries(
    services: &Services,
    request: ConfirmEntries,
) -> Result<Change<DecisionOutcome>, NodeError> {
    let decision = DecisionRequest {
        target: TargetSelector { member: request.member.as_deref(), device: request.device.as_deref() },
        effect_ids: request.effect_ids.as_deref(),
        exceptions: &request.admitted,
        root_key_path: request.root_key_path.as_deref(),
    };
    let outcome = services.effect_review.confirm_effects(&services.removals, decision).await?;
    Ok(services.report_change(outcome).await)
}

pub async fn reject_entries(services: &Services, request: RejectEntries) -> Result<Change<DecisionOutcome>, NodeError> {
    let decision = DecisionRequest {
        target: TargetSelector { member: request.member.as_deref(), device: request.device.as_deref() },
        effect_ids: request.effect_ids.as_deref(),
        exceptions: &request.kept,
        root_key_path: request.root_key_path.as_deref(),
    };
    let undone = build_change_selector(services, request.undo_since_seconds, &request.undone_files);
    let outcome = services.effect_review.reject_effects(&services.removals, decision, undone).await?;
    let has_revocation = outcome.effects.iter().any(|effect| effect.is_kept);
    Ok(report_decision(services, outcome, has_revocation).await)
}

/// Names the devices whose release ignores a `Revoke` or `RevokeRetractions`, and so keeps the undone changes.
async fn report_decision<T>(services: &Services, result: T, has_revocation: bool) -> Change<T> {
    let mut devices = if has_revocation { services.fleet.list_outdated_devices() } else { Vec::new() };
    let has_range_revocations = services.replica.read_log(|log| log.has_range_revocations());
    devices.retain(|outdated| has_range_revocations || outdated.wire_version <= STABLE_WIRE_VERSION);
    let unreached_devices = devices.into_iter().map(|outdated| outdated.device).collect();
    Change { unreached_devices, ..services.report_change(result).await }
}

pub async fn list_voided_files(services: &Services, _: ListVoidedFiles) -> Result<FileList<FileSummary>, NodeError> {
    Ok(FileList { files: services.catalog.list_voided_files() })
}

pub async fn restore_file(services: &Services, request: RestoreFile) -> Result<Change<FileReference>, NodeError> {
    let (grace_period, root_key_path) = (services.config.grace_period, request.root_key_path.as_deref());
    let (file_id, has_revocation) =
        removal::restore_file(&services.removals, &request.file, grace_period, root_key_path).await?;
    Ok(report_decision(services, FileReference { file_id }, has_revocation).await)
}
