//! `members`, `invite`, `invitations`, `voided` and `restore`.

use reelswarm_node::admission::Invitee;
use reelswarm_node::api::messages::{
    CreateInvitation, ListInvitations, ListMembers, ListVoidedFiles, LocalPath, MemberList, RestoreFile,
    RevokeInvitation,
};
use reelswarm_node::get_unix_seconds;
use reelswarm_node::text::abbreviate_id;

use super::CommandResult;
use super::bulk_invitation::invite_members;
use super::queries::render_files;
use crate::arguments::InviteArguments;
use crate::output::table::render_table;
use crate::output::text::{format_count, format_duration, format_timestamp};
use crate::output::{Format, print_diagnostic};
use crate::session::Session;

pub async fn list_members(session: &Session) -> CommandResult {
    session.print_reply(ListMembers {}, render_members).await
}

fn render_members(reply: &MemberList) -> String {
    let rows = reply.members.iter().flat_map(|member| {
        member.devices.iter().map(|device| {
            let roles = [device.is_admin.then_some("admin"), device.is_storage.then_some("storage")];
            [
                member.name.clone(),
                abbreviate_id(&member.member_id),
                abbreviate_id(device.device_id),
                device.name.clone().unwrap_or_default(),
                device.site.clone(),
                device.addresses.join(", "),
                roles.into_iter().flatten().collect::<Vec<_>>().join(", "),
            ]
        })
    });
    render_table(["MEMBER", "MEMBER ID", "DEVICE", "NAME", "SITE", "ADDRESS", "ROLE"], rows, "No members.")
}

/// The token is alone on stdout, so that a shell can capture it.
pub async fn create_invitation(session: &Session, arguments: InviteArguments) -> CommandResult {
    if let Some(path) = &arguments.from_file {
        return invite_members(session, path, arguments.device_count, arguments.expires_in).await;
    }
    let invitee = match arguments.member {
        Some(name) if arguments.admin => Invitee::Admin { name },
        Some(name) => Invitee::Member { name },
        None => Invitee::Device,
    };
    let root_key_path = arguments.root_key.path;
    let condition = if arguments.admin && root_key_path.is_some() { " and can read the root key's file" } else { "" };
    let request = CreateInvitation {
        invitee,
        device_count: arguments.device_count,
        lifetime_seconds: arguments.expires_in,
        root_key_path,
    };
    let invitation = session.client.send_request(request).await?;
    session.format.print_result(&invitation, |invitation| invitation.token.clone())?;
    if session.format == Format::Text {
        let lifetime = format_duration(invitation.expires_at.saturating_sub(get_unix_seconds()));
        print_diagnostic(&match arguments.device_count {
            Some(count) => format!(
                "This secret token enrols up to {} within {lifetime}, the first while this daemon runs. Save it in a \
                 file on each, and run:\nreelswarm daemon --enrollment-file PATH",
                format_count(count as usize, "machine")
            ),
            None => format!(
                "This secret token works once, within {lifetime}, while this daemon runs{condition}. On the new machine, \
                 run:\nreelswarm join TOKEN --site SITE"
            ),
        });
    }
    Ok(())
}

pub async fn list_invitations(session: &Session) -> CommandResult {
    let reply = session.client.send_request(ListInvitations {}).await?;
    session.format.print_result(&reply, |reply| {
        let rows = reply.invitations.iter().map(|invitation| {
            let [invitee, kind] = [&invitation.invitee, &invitation.kind].map(|text| text.clone().unwrap_or_default());
            [abbreviate_id(&invitation.invitation_id), invitee, kind, format_timestamp(invitation.expires_at)]
        });
        render_table(["ID", "INVITEE", "KIND", "EXPIRES"], rows, "No unused invitations.")
    })
}

pub async fn revoke_invitation(session: &Session, invitation_id: String) -> CommandResult {
    let request = RevokeInvitation { invitation_id };
    session.print_reply(request, |invitation| format!("Revoked {}.", abbreviate_id(&invitation.invitation_id))).await
}

pub async fn list_voided_files(session: &Session) -> CommandResult {
    session.print_reply(ListVoidedFiles {}, |reply| render_files(&reply.files, "No voided shares.")).await
}

pub async fn restore_file(session: &Session, file: String, root_key_path: Option<LocalPath>) -> CommandResult {
    let request = RestoreFile { file, root_key_path };
    let reply = session.client.send_request(request).await?;
    session.print_change(&reply, |file| format!("Restored {}.", abbreviate_id(file.file_id)))
}
