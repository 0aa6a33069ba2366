//! The joiner's side of an admission.

use reelswarm_log::{Author, JoinRequest, Keyring, Log, Sites};

use super::initial_config::render_config;
use super::inviter::{advise_joiner, build_runtime, describe_rpc_error, request_from_inviter};
use super::pending::PendingSetup;
use super::{Enrollment, NetworkOptions};
use crate::admission::{Token, compute_token_id};
use crate::config::Config;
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
    let (config_text, config) = render_config(network, Some(&token))?;
    let setup = PendingSetup::begin(directory, Some(&token))?;
    let log = redeem_token(&setup, &token, &config.site).map_err(|error| advise_joiner(error, &token))?;
    if log.current_device_count() <= MAX_DEVICE_COUNT_FOR_EARLY_ADDRESS
        && let Err(error) = send_address(&setup, &token, &log, &config)
    {
        tracing::debug!(%error, "the address will be published when the daemon starts");
    }
    setup.commit(&log, Some(&config_text))
}

/// Returns the log of the inviter's reply, whose entries it stores as the contacts.
pub(super) fn redeem_token(setup: &PendingSetup, token: &Token, site: &str) -> Result<Log, NodeError> {
    let PendingSetup { signing_key, agreement_key, directory, .. } = setup;
    let request = JoinRequest::sign(
        signing_key,
        agreement_key.public_key(),
        token.group_id,
        token.inviter,
        token.invitation.clone(),
    );
    let build_join = || Join { secret: token.secret, request: Box::new(request.clone()), site: site.to_owned() };
    let reply = build_runtime()?.block_on(request_from_inviter(signing_key, token, build_join));
    let contacts = reply.map_err(|error| describe_rpc_error(error, &token.inviter_addresses))?;
    let log = contacts.build_log(token.group_id).map_err(|error| {
        NodeError::other(format!("the reply of the inviting device contains an invalid entry: {error}"))
    })?;
    save_contacts(directory, &contacts).map(|()| log)
}

fn send_address(setup: &PendingSetup, token: &Token, log: &Log, config: &Config) -> Result<(), NodeError> {
    let PendingSetup { signing_key, agreement_key, .. } = setup;
    let keyring = Keyring::new(signing_key.device_id(), agreement_key.clone());
    let device_info = config.build_device_info(&Sites::default(), None);
    let entries = Author::new(log, signing_key, &keyring).set_joiner_info(device_info)?;
    let message = Present(log.list_admission_chain(signing_key.device_id()).into_iter().chain(entries).collect());
    let request =
        dial_and_request(signing_key, token.inviter, &token.inviter_addresses, token.get_gateway_access(), message);
    build_runtime()?.block_on(request).map(drop).map_err(NodeError::other)
}
