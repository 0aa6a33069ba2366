//! Members, invitations, removals and the shares that a removal voided.

use crate::api::Services;
use crate::api::messages::{
    Change, CreateInvitation, FileList, FileReference, ListMembers, ListVoidedFiles, MemberList, RemovalReply,
    RemoveMember, RestoreFile,
};
use crate::control::{DEFAULT_INVITATION_LIFETIME, FileSummary, Invitation};
use crate::error::NodeError;

pub async fn list_members(services: &Services, _: ListMembers) -> Result<MemberList, NodeError> {
    Ok(MemberList { members: services.control.list_members() })
}

pub async fn create_invitation(services: &Services, request: CreateInvitation) -> Result<Invitation, NodeError> {
    let lifetime = request.lifetime_seconds.map_or(DEFAULT_INVITATION_LIFETIME, |lifetime| lifetime.0);
    services.control.create_invitation(request.invitee, lifetime, request.root_key_path.as_deref()).await
}

pub async fn remove_member(services: &Services, request: RemoveMember) -> Result<Change<RemovalReply>, NodeError> {
    let RemoveMember { member, device, is_forced, root_key_path } = request;
    let warnings = services
        .control
        .remove_member(member.as_deref(), device.as_deref(), is_forced, root_key_path.as_deref())
        .await?;
    Ok(services.report_change(RemovalReply { warnings }).await)
}

pub async fn list_voided_files(services: &Services, _: ListVoidedFiles) -> Result<FileList<FileSummary>, NodeError> {
    Ok(FileList { files: services.control.list_voided_files() })
}

pub async fn restore_file(services: &Services, request: RestoreFile) -> Result<Change<FileReference>, NodeError> {
    let file_id = services.control.restore_file(&request.file, request.root_key_path.as_deref()).await?;
    Ok(services.report_change(FileReference { file_id }).await)
}
