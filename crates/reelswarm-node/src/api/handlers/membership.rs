//! Members, invitations, removals and the shares that a removal voided.

use crate::api::Services;
use crate::api::messages::{
    CreateInvitation, FileList, FileReference, ListMembers, ListVoidedFiles, MemberList, RemovalReply, RemoveMember,
    RestoreFile,
};
use crate::control::{DEFAULT_INVITATION_LIFETIME, FileSummary, Invitation};
use crate::error::NodeError;

pub async fn list_members(services: &Services, _: ListMembers) -> Result<MemberList, NodeError> {
    services.control.wait_until_synced().await;
    Ok(MemberList { members: services.control.list_members() })
}

pub async fn create_invitation(services: &Services, request: CreateInvitation) -> Result<Invitation, NodeError> {
    let lifetime = request.lifetime_seconds.map_or(DEFAULT_INVITATION_LIFETIME, |lifetime| lifetime.0);
    services.control.create_invitation(request.invitee, lifetime, request.root_key_path.as_deref()).await
}

pub async fn remove_member(services: &Services, request: RemoveMember) -> Result<RemovalReply, NodeError> {
    let RemoveMember { member, device, is_forced, root_key_path } = request;
    let warnings = services
        .control
        .remove_member(member.as_deref(), device.as_deref(), is_forced, root_key_path.as_deref())
        .await?;
    Ok(RemovalReply { warnings })
}

pub async fn list_voided_files(services: &Services, _: ListVoidedFiles) -> Result<FileList<FileSummary>, NodeError> {
    services.control.wait_until_synced().await;
    Ok(FileList { files: services.control.list_voided_files() })
}

pub async fn restore_file(services: &Services, request: RestoreFile) -> Result<FileReference, NodeError> {
    Ok(FileReference { file_id: services.control.restore_file(&request.file, request.root_key_path.as_deref()).await? })
}
