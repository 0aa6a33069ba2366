//! Members, invitations, removals and the shares that a removal voided.

use super::fleet::report_removal;
use crate::api::Services;
use crate::api::messages::{
    Change, ConfirmEntries, CreateInvitation, EffectList, FileList, FileReference, ListMembers, ListUnconfirmed,
    ListVoidedFiles, MemberList, PreviewRemoval, RejectEntries, RemoveMember, RestoreFile,
};
use crate::control::{
    DEFAULT_INVITATION_LIFETIME, Decision, FileSummary, Invitation, KeptDevices, RemovalPlan, TargetSelector,
    decide_effects, execute_removal, list_unconfirmed_effects, plan_removal,
};
use crate::error::NodeError;

pub async fn list_members(services: &Services, _: ListMembers) -> Result<MemberList, NodeError> {
    Ok(MemberList { members: services.control.list_members() })
}

pub async fn create_invitation(services: &Services, request: CreateInvitation) -> Result<Invitation, NodeError> {
    let lifetime = request.lifetime_seconds.map_or(DEFAULT_INVITATION_LIFETIME, |lifetime| lifetime.0);
    services.control.create_invitation(request.invitee, lifetime, request.root_key_path.as_deref()).await
}

pub async fn preview_removal(services: &Services, request: PreviewRemoval) -> Result<RemovalPlan, NodeError> {
    let RemoveMember { member, device, kept_devices, should_keep_admitted, .. } = &request.0;
    let kept = if *should_keep_admitted { KeptDevices::All } else { KeptDevices::Selected(kept_devices) };
    plan_removal(&services.control, TargetSelector { member: member.as_deref(), device: device.as_deref() }, kept)
}

pub async fn remove_member(services: &Services, request: RemoveMember) -> Result<Change<RemovalPlan>, NodeError> {
    let plan = preview_removal(services, PreviewRemoval(request.clone())).await?;
    execute_removal(&services.control, &plan, request.is_forced, request.root_key_path.as_deref()).await?;
    Ok(report_removal(services, plan).await)
}

pub async fn list_unconfirmed(services: &Services, _: ListUnconfirmed) -> Result<EffectList, NodeError> {
    Ok(EffectList { effects: list_unconfirmed_effects(&services.control) })
}

pub async fn confirm_entries(services: &Services, request: ConfirmEntries) -> Result<Change<EffectList>, NodeError> {
    let selector = TargetSelector { member: request.member.as_deref(), device: request.device.as_deref() };
    let root_key_path = request.root_key_path.as_deref();
    let effects =
        decide_effects(&services.control, selector, Decision::Confirm, &request.admitted, root_key_path).await?;
    Ok(services.report_change(EffectList { effects }).await)
}

pub async fn reject_entries(services: &Services, request: RejectEntries) -> Result<Change<EffectList>, NodeError> {
    let selector = TargetSelector { member: request.member.as_deref(), device: request.device.as_deref() };
    let root_key_path = request.root_key_path.as_deref();
    let effects = decide_effects(&services.control, selector, Decision::Reject, &request.kept, root_key_path).await?;
    Ok(services.report_change(EffectList { effects }).await)
}

pub async fn list_voided_files(services: &Services, _: ListVoidedFiles) -> Result<FileList<FileSummary>, NodeError> {
    Ok(FileList { files: services.control.list_voided_files() })
}

pub async fn restore_file(services: &Services, request: RestoreFile) -> Result<Change<FileReference>, NodeError> {
    let file_id = services.control.restore_file(&request.file, request.root_key_path.as_deref()).await?;
    Ok(services.report_change(FileReference { file_id }).await)
}
