//! Invitations, the admission of devices, and their reinstatement after a removal.

mod guests;
mod invitations;
mod reinstatement;
mod root_key;
mod views;

#[cfg(test)]
pub(crate) use self::guests::MAX_PRESENTED_ENTRY_COUNT;
pub(crate) use self::guests::{Presenter, serve_guests};
pub use self::invitations::{DEFAULT_INVITATION_LIFETIME, UnusedInvitation, list_invitations, revoke_invitation};
pub(crate) use self::invitations::{InvitationTable, compute_token_id};
pub(crate) use self::reinstatement::run_reinstatement_polls;
pub(crate) use self::root_key::list_root_key_warnings;
pub use self::views::{Invitation, Invitee};
