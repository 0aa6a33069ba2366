//! `daemon --enrollment-file`: joins with a deployed token and configuration, and repeats that until it succeeds.
//!
//! Invariant: the token file is deleted last, and the keys follow from a seed on disk. After a crash at any step, the
//! machine therefore asks as the same device, and finds the admission that it may already have.

mod seed_origin;
mod sponsors;
mod token_file;

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use reelswarm_log::Invitation;
use reelswarm_store::{allow_missing, delete_file};

use self::seed_origin::{delete_copied_seed, get_origin_path};
use self::sponsors::{Routes, enroll_with_voucher};
use self::token_file::read_token_file;
use super::NetworkOptions;
use super::initial_config::render_config;
use super::join::redeem_token;
use super::pending::{PendingSetup, check_unused};
use super::site_selection::query_site;
use crate::admission::Token;
use crate::config::{Config, DEFAULT_PORT, Listen};
use crate::data_directory::{DataDirectory, StoredIdentity, WaitNotice, describe_io_error, replace_private_file};
use crate::error::NodeError;
use crate::text::fold_member_name;

/// The delay is this fraction of the time for which the reason has been the same, within these bounds, plus jitter.
const RETRY_DELAY_DIVISOR: u32 = 8;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
/// 2,000 waiting machines then make about 130 requests a second, spread over the devices that their tokens name.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(12);

/// Blocks until `directory` holds a device. If that device is new, it calls `protect_keys`, which returns a notice
/// for the log. It then deletes the token file.
pub fn enroll_device(
    directory: &DataDirectory,
    token_path: &Path,
    protect_keys: impl FnOnce() -> String,
) -> Result<(), NodeError> {
    if !directory.identity_path().exists() {
        check_unused(directory, Some(token_path))?;
        directory.create()?;
        wait_for_admission(directory, token_path);
    }
    let origin_path = get_origin_path(directory);
    if origin_path.exists() {
        let notice = protect_keys();
        tracing::info!("{notice}");
        delete_file(&origin_path).map_err(describe_io_error("delete", &origin_path))?;
    }
    delete_token_file(directory, token_path)
}

/// Also ends when `init` or `join` has set the directory up.
fn wait_for_admission(directory: &DataDirectory, token_path: &Path) {
    let (mut notice, mut routes) = (WaitNotice::new(directory, "to join a group"), Routes::default());
    let mut change_time = Instant::now();
    notice.publish_reason("its first attempt has not ended yet");
    while !directory.identity_path().exists() {
        let Err(error) = attempt_enrollment(directory, token_path, &mut routes) else {
            return tracing::info!("joined the group");
        };
        if notice.report_reason(&error.message) {
            change_time = Instant::now();
        }
        let delay = (change_time.elapsed() / RETRY_DELAY_DIVISOR).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        sleep(delay.mul_f64(rand::random_range(1.0..1.5)));
    }
}

/// Reads both files again, because device management may deliver or correct them at any time.
fn attempt_enrollment(directory: &DataDirectory, token_path: &Path, routes: &mut Routes) -> Result<(), NodeError> {
    let token = read_token_file(token_path)?.ok_or_else(|| {
        // `join` does not replace a deployed configuration.
        let alternative = if directory.config_path().exists() { "" } else { ", or run `reelswarm join`" };
        NodeError::other(format!("the token file {} does not exist; deploy it{alternative}", token_path.display()))
    })?;
    let config = Config::load_deployed(directory)?;
    let lock = PendingSetup::lock_directory(directory, Some(token_path))?;
    delete_copied_seed(directory)?;
    let setup = PendingSetup::derive_keys(directory, lock, Some(&token))?;
    let (log, site) = if token.get_enrollment().is_some() {
        enroll_with_voucher(&setup, &token, &config, routes)?
    } else {
        let site = if config.site.is_empty() { query_site(&token, &config)? } else { config.site.clone() };
        (redeem_token(&setup, &token, &site)?, site)
    };
    let config_text = prepare_config(directory, &token, &config, site)?;
    setup.commit(&log, config_text.as_deref()).map(drop)
}

/// Returns the text of a `config.toml` if none was deployed. A deployed one stays as it is, since it may be deployed again.
fn prepare_config(
    directory: &DataDirectory,
    token: &Token,
    config: &Config,
    site: String,
) -> Result<Option<String>, NodeError> {
    let site_path = directory.enrolled_site_path();
    if config.site.is_empty() {
        replace_private_file(&site_path, site.as_bytes()).map_err(describe_io_error("write", &site_path))?;
    }
    let options = NetworkOptions { site, listen: Listen::Port(DEFAULT_PORT), advertise: None, device_name: None };
    (!directory.config_path().exists()).then(|| Ok(render_config(&options, Some(token))?.0)).transpose()
}

/// Fails if the token is another member's, as on a machine whose disk image contains a device.
fn delete_token_file(directory: &DataDirectory, token_path: &Path) -> Result<(), NodeError> {
    let token = read_token_file(token_path).inspect_err(|error| tracing::warn!(%error, "ignoring the token file"));
    let Ok(Some(token)) = token else { return Ok(()) };
    let identity = StoredIdentity::load(directory)?;
    let log = identity.build_log()?;
    let device =
        log.get_device(identity.device_id()).ok_or_else(|| NodeError::other("the identity has no admission"))?;
    let member = device.member_name;
    let is_own_member = match &token.invitation {
        Invitation::Member { name, .. } => fold_member_name(name) == fold_member_name(member),
        Invitation::Device { member_id } => *member_id == device.member_id,
    };
    if !is_own_member || token.group_id != log.group_id() {
        return Err(NodeError::other(format!(
            "{} holds a device of {member:?}, but the token in {} is for another member or group. If the directory \
             comes from a disk image, delete all of it except config.toml and the token file; otherwise delete the \
             token file",
            directory.path().display(),
            token_path.display()
        )));
    }
    if let Err(error) = allow_missing(delete_file(token_path)) {
        tracing::warn!(%error, path = %token_path.display(), "cannot delete the token file");
    }
    Ok(())
}
