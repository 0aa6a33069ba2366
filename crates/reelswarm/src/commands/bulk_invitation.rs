//! `invite --from-file`.

use std::collections::BTreeSet;
use std::path::Path;

use reelswarm_node::admission::{Invitation, Invitee};
use reelswarm_node::api::messages::{CreateInvitation, ListMembers, Seconds};
use reelswarm_node::text::{decode_text, fold_member_name};
use reelswarm_node::{ErrorKind, MAX_LABEL_BYTES, NodeError};
use serde::Serialize;
use serde_json::json;

use super::CommandResult;
use crate::output::csv::render_csv;
use crate::output::text::format_timestamp;
use crate::session::Session;

#[derive(Serialize)]
struct NamedInvitation<'a> {
    member: &'a str,
    #[serde(flatten)]
    invitation: Invitation,
}

/// Prints all tokens or none. Nobody can use a token that was not printed, since the daemon stores only its hash.
pub async fn invite_members(
    session: &Session,
    path: &Path,
    device_count: Option<u32>,
    lifetime_seconds: Option<Seconds>,
) -> CommandResult {
    let bytes = std::fs::read(path).map_err(|error| NodeError::other(format!("cannot read {path:?}: {error}")))?;
    let (text, false) = decode_text(&bytes) else {
        return Err(NodeError::other(format!("cannot read {path:?} as UTF-8 text; save it as UTF-8")).into());
    };
    // Spreadsheets on macOS can end lines with a carriage return alone.
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let members = session.client.send_request(ListMembers {}).await?.members;
    let names = parse_names(&text, members.iter().map(|member| fold_member_name(&member.name)).collect())
        .map_err(|reason| NodeError::new(ErrorKind::Usage, format!("{}: {reason}", path.display())))?;
    let mut invitations = Vec::new();
    for member in names {
        let request = CreateInvitation {
            invitee: Invitee::Member { name: member.to_owned() },
            // Even for one machine, the token then names other devices that know where this one is.
            device_count: device_count.or(Some(1)),
            lifetime_seconds,
            root_key_path: None,
        };
        let describe_error =
            |error: NodeError| NodeError::new(error.kind, format!("cannot invite {member:?}: {error}"));
        let invitation = session.client.send_request(request).await.map_err(describe_error)?;
        invitations.push(NamedInvitation { member, invitation });
    }
    session.format.print_result(&json!({ "invitations": invitations }), |_| {
        let rows = invitations.iter().map(|NamedInvitation { member, invitation }| {
            [member.to_string(), invitation.token.clone(), format_timestamp(invitation.expires_at)]
        });
        render_csv(["member", "token", "expires_at"], rows)
    })
}

fn parse_names(text: &str, mut used_names: BTreeSet<String>) -> Result<Vec<&str>, String> {
    let mut names = Vec::new();
    for (line_index, name) in text.lines().map(str::trim).enumerate() {
        let reject_line = |reason: &str| Err(format!("line {}: {name:?} {reason}", line_index + 1));
        if fold_member_name(name).is_empty() || name.starts_with('#') {
            continue;
        } else if name.contains([',', ';', '"']) || name.contains(char::is_control) {
            return reject_line("looks like a table row; write one name per line, without quotes or separators");
        } else if name.len() > MAX_LABEL_BYTES {
            return reject_line(&format!("is longer than {MAX_LABEL_BYTES} bytes"));
        } else if !used_names.insert(fold_member_name(name)) {
            return reject_line("is already a member or occurs twice; delete the line");
        }
        names.push(name);
    }
    if names.is_empty() { Err("expected one member name per line, found none".to_owned()) } else { Ok(names) }
}
