//! Invitations, the admission of devices, and their reinstatement after a removal.

mod enrollment;
mod guests;
mod invitations;
mod reinstatement;
mod root_key;
mod token;
mod views;

use std::sync::Arc;

use parking_lot::Mutex;

pub use self::enrollment::WaitingMachine;
pub(crate) use self::enrollment::list_sponsors;
use self::enrollment::{MAX_RELAYED_QUERY_COUNT, WaitingTable};
pub(crate) use self::guests::Presenter;
pub use self::invitations::{DEFAULT_INVITATION_LIFETIME, UnusedInvitation, list_invitations, revoke_invitation};
pub(crate) use self::invitations::{InvitationTable, compute_token_id};
pub(crate) use self::reinstatement::run_reinstatement_polls;
pub use self::root_key::RootKeySource;
pub(crate) use self::root_key::list_root_key_warnings;
pub(crate) use self::token::{Token, TokenEnrollment};
pub use self::views::{Invitation, Invitee};
use crate::audit::AuditLog;
use crate::data_directory::DataDirectory;
use crate::replica::ReplicaHandle;
use crate::rpc::RpcClient;

/// Issues tokens, and admits the devices that present them.
#[derive(Clone)]
pub struct Admission {
    replica: ReplicaHandle,
    rpc: RpcClient,
    audit_log: Arc<AuditLog>,
    root_keys: RootKeySource,
    directory: DataDirectory,
    state: Arc<State>,
}

struct State {
    invitations: Mutex<InvitationTable>,
    /// Held from the last check of a token until its admission is in the log.
    admission_lock: tokio::sync::Mutex<()>,
    waiting_machines: Mutex<WaitingTable>,
    relayed_queries: tokio::sync::Semaphore,
}

impl Admission {
    pub(crate) fn new(
        rpc: RpcClient,
        audit_log: Arc<AuditLog>,
        root_keys: RootKeySource,
        directory: DataDirectory,
        invitations: InvitationTable,
    ) -> Self {
        Self {
            replica: rpc.replica().clone(),
            rpc,
            audit_log,
            root_keys,
            directory,
            state: Arc::new(State {
                invitations: Mutex::new(invitations),
                admission_lock: tokio::sync::Mutex::default(),
                waiting_machines: Mutex::default(),
                relayed_queries: tokio::sync::Semaphore::new(MAX_RELAYED_QUERY_COUNT),
            }),
        }
    }
}
