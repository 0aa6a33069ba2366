//! The joiner's side of an admission.

use reelswarm_log::{Author, JoinRequest, Keyring, Log};

use super::inviter::{describe_rpc_error, request_from_inviter};
use super::pending::PendingSetup;
use super::{Enrollment, NetworkOptions};
use crate::admission::{Token, compute_token_id};
use crate::data_directory::{DataDirectory, Record, StoredIdentity, save_contacts};
use crate::error::NodeError;
use crate::rpc::{Join, Present, dial_and_request};

/// A joiner that learns of at most this many devices gives its address to the inviter at once. Otherwise the first few
/// members could not find each other if the inviter stopped before their daemons started.
const MAX_DEVICE_COUNT_FOR_EARLY_ADDRESS: usize = 4;

/// Returns the device in `directory` if `token` has admitted it.
pub fn find_enrollment(directory: &DataDirectory, token: &str) -> Option<Enrollment> {
    let (token, identity) = (Token::decode_text(token).ok()?, StoredIdentity::load(directory).ok()?);
    let log = identity.build_log().ok().filter(|log| log.group_id() == token.group_id)?;
    let redeemer = log.find_token_redeemer(compute_token_id(&token.secret, &token.invitation))?;
    Enrollment::new(&log, redeemer).filter(|_| redeemer == identity.device_id())
}

/// Redeems `token` at the inviting device. After a failure, the same call can be repeated with the same `directory`.
pub fn join_group(directory: &DataDirectory, token: &str, network: &NetworkOptions) -> Result<Enrollment, NodeError> {
    let token = Token::parse_argument(token)?;
    let setup = PendingSetup::begin(directory, network, Some(&token))?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(NodeError::other)?;
    let (signing_key, addresses) = (&setup.signing_key, &token.inviter_addresses);
    let describe_error = |error| describe_rpc_error(error, addresses);
    let send_address = |message: Present| {
        runtime
            .block_on(dial_and_request(signing_key, token.inviter, addresses, token.get_gateway_access(), message))
            .map_err(describe_error)
    };

    let agreement_key = setup.agreement_key.public_key();
    let request =
        JoinRequest::sign(&setup.signing_key, agreement_key, token.group_id, token.inviter, token.invitation.clone());
    let site = &setup.device_info.site;
    let build_join = || Join { secret: token.secret, request: Box::new(request.clone()), site: site.clone() };
    let contacts = runtime.block_on(request_from_inviter(signing_key, &token, build_join)).map_err(describe_error)?;
    let log = contacts.build_log(token.group_id).map_err(|error| {
        NodeError::other(format!("the reply of the inviting device contains an invalid entry: {error}"))
    })?;
    save_contacts(directory, &contacts)?;

    if log.current_device_count() <= MAX_DEVICE_COUNT_FOR_EARLY_ADDRESS
        && let Err(error) = build_address_message(&setup, &log).and_then(send_address)
    {
        tracing::debug!(%error, "the address will be published when the daemon starts");
    }
    setup.commit(&log)
}

fn build_address_message(setup: &PendingSetup, log: &Log) -> Result<Present, NodeError> {
    let device_id = setup.signing_key.device_id();
    let keyring = Keyring::new(device_id, setup.agreement_key.clone());
    let device_info = Author::new(log, &setup.signing_key, &keyring).set_joiner_info(setup.device_info.clone())?;
    Ok(Present(log.list_admission_chain(device_id).into_iter().chain(device_info).collect()))
}
