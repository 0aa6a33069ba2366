//! Members, invitations, removals and the shares that a removal voided.

use crate::api::Services;
use crate::api::messages::{
    CreateInvitation, EmptyReply, FileList, FileReference, ListMembers, ListVoidedFiles, MemberList, RemoveMember,
    RestoreFile,
};
use crate::control::{DEFAULT_INVITATION_LIFETIME, FileSummary, Invitation};
use crate::error::{ErrorKind, NodeError};

pub async fn list_members(services: &Services, _: ListMembers) -> Result<MemberList, NodeError> {
    services.control.wait_until_synced().await;
    Ok(MemberList { members: services.control.list_members() })
}

pub async fn create_invitation(services: &Services, request: CreateInvitation) -> Result<Invitation, NodeError> {
    let lifetime = request.lifetime_seconds.map_or(DEFAULT_INVITATION_LIFETIME, |lifetime| lifetime.0);
    services.control.create_invitation(request.invitee, lifetime).await
}

pub async fn remove_member(services: &Services, request: RemoveMember) -> Result<EmptyReply, NodeError> {
    services.control.wait_until_synced().await;
    let member = match (request.member, &request.device) {
        (Some(member), _) => member,
        (None, Some(device_prefix)) => find_device_owner(services, device_prefix)?,
        (None, None) => return Err(NodeError::new(ErrorKind::Usage, "a removal needs `member` or `device`")),
    };
    services.control.remove_member(&member, request.device.as_deref(), request.is_forced).await.map(|()| EmptyReply {})
}

/// Returns the ID of the only member with a device whose ID starts with `device_prefix`.
fn find_device_owner(services: &Services, device_prefix: &str) -> Result<String, NodeError> {
    let mut members = services.control.list_members();
    members
        .retain(|member| member.devices.iter().any(|device| device.device_id.to_string().starts_with(device_prefix)));
    match members.as_slice() {
        [member] => Ok(member.member_id.clone()),
        _ => Err(NodeError::other(format!(
            "device ID {device_prefix:?} matches devices of {} members; `reelswarm members` shows the IDs",
            members.len()
        ))),
    }
}

pub async fn list_voided_files(services: &Services, _: ListVoidedFiles) -> Result<FileList<FileSummary>, NodeError> {
    services.control.wait_until_synced().await;
    Ok(FileList { files: services.control.list_voided_files() })
}

pub async fn restore_file(services: &Services, request: RestoreFile) -> Result<FileReference, NodeError> {
    Ok(FileReference { file_id: services.control.restore_file(&request.file).await? })
}
