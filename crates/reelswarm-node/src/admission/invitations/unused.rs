//! Lists and revokes the tokens of this device that could still admit a joiner.

use reelswarm_log::{Invitation, Role, TokenId};
use serde::{Deserialize, Serialize};

use super::check_member_token;
use crate::admission::Admission;
use crate::audit::AuditAction;
use crate::blocking::run_blocking;
use crate::catalog::{CandidateKind, select_candidate};
use crate::data_directory::TokenMarker;
use crate::error::{ErrorKind, NodeError};
use crate::text::abbreviate_id;
use crate::wall_clock::get_unix_seconds;

const UNUSED_INVITATIONS: CandidateKind =
    CandidateKind { noun: "unused invitation", list_command: "invitations", error_kind: ErrorKind::Other };

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnusedInvitation {
    /// A hash of the token, which admits nobody.
    pub invitation_id: String,
    /// A member's name. Like `kind`, it is unknown for a token of an earlier release.
    pub invitee: Option<String>,
    /// `member`, `admin` or `device`.
    pub kind: Option<String>,
    pub expires_at: u64,
}

/// In order of expiry.
pub async fn list_invitations(admission: &Admission) -> Result<Vec<UnusedInvitation>, NodeError> {
    let mut invitations = Vec::from_iter(list_tokens(admission).await?.into_iter().map(|(_, invitation)| invitation));
    invitations.sort_by_cached_key(|invitation| (invitation.expires_at, invitation.invitation_id.clone()));
    Ok(invitations)
}

/// `selector` is an ID prefix or the invitee's name.
pub async fn revoke_invitation(admission: &Admission, selector: &str) -> Result<UnusedInvitation, NodeError> {
    // A concurrent join either precedes the selection, or fails its last check.
    let _admission_guard = admission.state.admission_lock.lock().await;
    let tokens = list_tokens(admission).await?;
    let candidates = tokens.iter().map(|(token_id, invitation)| (*token_id, invitation.invitee.as_deref()));
    let token_id = select_candidate(candidates, selector, &UNUSED_INVITATIONS)?;
    let (_, invitation) = tokens.into_iter().find(|(id, _)| *id == token_id).expect("`token_id` is a candidate");
    // Without its marker, the token also stays invalid if the database is restored from a backup.
    admission.access_marker(token_id, TokenMarker::delete_file).await?;
    let batch = admission.state.invitations.lock().remove_token(token_id);
    admission.replica.commit_batch(batch).await?;
    let detail = format!(
        "invitation {} for {}",
        abbreviate_id(token_id),
        invitation.invitee.as_deref().unwrap_or("an unknown invitee")
    );
    admission.audit_log.record_action(AuditAction::Revoke, None, detail);
    Ok(invitation)
}

async fn list_tokens(admission: &Admission) -> Result<Vec<(TokenId, UnusedInvitation)>, NodeError> {
    let (token_ids, admission) = (admission.state.invitations.lock().list_token_ids(), admission.clone());
    run_blocking(move || {
        token_ids
            .into_iter()
            .filter_map(|id| describe_token(&admission, id).transpose())
            .collect::<Result<_, NodeError>>()
    })
    .await
}

/// Returns `None` if a joiner with this token would be refused.
fn describe_token(admission: &Admission, token_id: TokenId) -> Result<Option<(TokenId, UnusedInvitation)>, NodeError> {
    let marker_time = TokenMarker::new(&admission.directory, token_id).find_change_time()?;
    let result = admission
        .state
        .invitations
        .lock()
        .check_token(token_id, admission.replica.device_id(), marker_time, get_unix_seconds())
        .cloned();
    let Ok(record) = result else { return Ok(None) };
    admission.replica.read_replica(|replica| {
        let description = match &record.invitation {
            _ if replica.is_removed() => return Ok(None),
            Some(Invitation::Member { name, .. }) if check_member_token(replica.log(), token_id, name).is_err() => {
                return Ok(None);
            }
            Some(Invitation::Member { name, role }) => {
                Some((name.as_str(), if *role == Role::Admin { "admin" } else { "member" }))
            }
            Some(Invitation::Device { member_id }) => replica.log().get_member_name(*member_id).zip(Some("device")),
            None => None,
        };
        let (invitee, kind) = description.map(|(name, kind)| (name.to_owned(), kind.to_owned())).unzip();
        Ok(Some((
            token_id,
            UnusedInvitation { invitation_id: token_id.to_string(), invitee, kind, expires_at: record.expires_at },
        )))
    })
}
