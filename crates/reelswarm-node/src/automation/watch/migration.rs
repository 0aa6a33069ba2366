//! Converts the state of an earlier release, which is a set of content fingerprints without the names of their items.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use reelswarm_crypto::{Digest, FileId, ShareKind};
use reelswarm_store::{
    FileIdentities, Fingerprint, compute_partial_fingerprint, compute_whole_fingerprint, is_system_path, is_table_name,
};
use serde::Deserialize;

use super::directory::DirectoryIdentity;
use super::marker::read_marker_time;
use super::sharing::poll_sealing;
use super::state::{HoldReason, ItemRecord, ItemShare, ItemStatus, WatchState, list_own_share_numbers};
use crate::automation::table::RuleContext;
use crate::automation::version_stacks::VersionStacks;
use crate::automation::versions::ShareVersions;
use crate::blocking::run_blocking;
use crate::catalog::{Catalog, find_file};
use crate::config::Watch;
use crate::data_directory::{decode_line, describe_io_error};
use crate::error::NodeError;
use crate::local_path::LocalPath;
use crate::replica::Freshness;

#[derive(Deserialize)]
struct EarlierState {
    handled_versions: BTreeSet<Digest>,
    sealing: Option<(Digest, FileId)>,
    #[serde(default)]
    shares: ShareVersions,
    #[serde(default)]
    stacks: VersionStacks,
    /// `None` in a state of release 0.1.0.
    migration: Option<serde_json::Value>,
    mount_point: Option<LocalPath>,
}

pub(super) async fn load_state(rule: &Watch, context: &RuleContext) -> Result<WatchState, NodeError> {
    let path = context.state_path.clone();
    let read_state =
        move || WatchState::decode_file(&fs::read(&path).map_err(describe_io_error("read", &path))?, &path);
    if let Some(state) = run_blocking(read_state).await? {
        return Ok(state);
    }
    let state = migrate_state(context.read_state().await?.swap_remove(0), rule, context).await?;
    context.write_state(&state).await.map(|()| state)
}

/// Returns `None` unless the file at `path` has the state of an earlier release.
async fn read_earlier_state(path: &Path) -> Option<EarlierState> {
    decode_line(&tokio::fs::read(path).await.ok()?, path).ok()?.ok()
}

pub(super) async fn read_handled_versions(path: &Path) -> Option<BTreeSet<Digest>> {
    Some(read_earlier_state(path).await?.handled_versions)
}

pub(super) async fn read_earlier_stacks(path: &Path) -> Option<VersionStacks> {
    Some(read_earlier_state(path).await?.stacks)
}

async fn migrate_state(
    mut earlier: EarlierState,
    rule: &Watch,
    context: &RuleContext,
) -> Result<WatchState, NodeError> {
    let (environment, state_path) = (&context.environment, &context.state_path);
    // Own shares that only the catch-up brings show a restore.
    let known_numbers = list_own_share_numbers(&environment.replica);
    environment.replica.wait_until_fresh(Freshness::Reconciled).await;
    context.wait_for_volume().await;
    let metadata = tokio::fs::metadata(state_path).await.map_err(describe_io_error("inspect", state_path))?;
    let saved_at = metadata.modified().map_err(describe_io_error("inspect", state_path))?;
    // A restore can keep the mtime, but not the ctime.
    let installed_at = SystemTime::UNIX_EPOCH + Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32);
    if let Some((version, file_id)) = earlier.sealing
        && environment.replica.wait_until(|| poll_sealing(environment, file_id)).await.is_ok()
    {
        earlier.handled_versions.insert(version);
        earlier.shares.add_share(&environment.catalog, file_id, false);
    }
    let mut state = WatchState::new(
        DirectoryIdentity::read(&rule.directory).await?,
        read_marker_time(state_path).await?,
        &environment.replica,
    );
    let is_other_volume = earlier.mount_point.as_ref().is_some_and(|path| *path != state.directory.mount_point);
    for path in rule.list_items().await? {
        let fingerprint = rule.inspect_item(&path).await.ok();
        let status = match &fingerprint {
            Some(fingerprint) if earlier.is_handled(rule, &path, fingerprint, saved_at).await => {
                let file_id = earlier.shares.get_last_share(&path.file_name().unwrap_or_default().to_string_lossy());
                match file_id.and_then(|file_id| match_share(&environment.catalog, file_id, fingerprint)) {
                    Some(share) => {
                        let files = rule.read_item(&path, FileIdentities::read).await.ok();
                        ItemStatus::Shared(Box::new(ItemShare { files, ..share }))
                    }
                    None => ItemStatus::Existing,
                }
            }
            _ if is_other_volume => ItemStatus::Held(HoldReason::OtherVolume),
            Some(fingerprint) if fingerprint.modified_at > saved_at && fingerprint.modified_at >= installed_at => {
                continue;
            }
            _ => ItemStatus::Held(HoldReason::StaleState),
        };
        state.items.insert(rule.build_item_key(&path), ItemRecord::new(fingerprint, status));
    }
    let EarlierState { handled_versions, shares, stacks, .. } = earlier;
    Ok(WatchState { known_numbers, migrated_versions: handled_versions, shares, stacks, ..state })
}

/// The last share of an item can have an earlier state of it, if a later one was retracted or a rollback was ignored.
fn match_share(catalog: &Catalog, file_id: FileId, fingerprint: &Fingerprint) -> Option<ItemShare> {
    let file = catalog.replica().read_replica(|replica| find_file(replica, file_id))?;
    let precedes_share = |time: SystemTime| {
        time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs() < file.shared_at_unix_seconds
    };
    let share = ItemShare::from_log(catalog, file_id);
    let has_size = file.kind == ShareKind::Directory || file.size_bytes == fingerprint.size_bytes;
    let digest = share.digest.filter(|_| precedes_share(fingerprint.changed_at));
    (has_size && precedes_share(fingerprint.modified_at)).then_some(ItemShare { digest, ..share })
}

impl EarlierState {
    /// Each release has omitted other system files from its fingerprints. It last wrote its state at `saved_at`.
    async fn is_handled(&self, rule: &Watch, path: &Path, fingerprint: &Fingerprint, saved_at: SystemTime) -> bool {
        let is_listed = |fingerprint: &Fingerprint| self.handled_versions.contains(&fingerprint.content);
        let include_tables = |path: &Path, _| {
            compute_partial_fingerprint(path, path, |file| {
                !is_system_path(file) || file.file_name().is_some_and(is_table_name)
            })
        };
        if is_listed(fingerprint) || rule.read_item(path, include_tables).await.as_ref().is_ok_and(is_listed) {
            return true;
        }
        let Ok(whole) = rule.read_item(path, |path, _| compute_whole_fingerprint(path)).await else { return false };
        // After a change of a system file, a fingerprint of release 0.1.0 cannot be reproduced, and the ctimes decide.
        is_listed(&whole)
            || (self.migration.is_none() && fingerprint.changed_at <= saved_at && whole.changed_at > saved_at)
    }
}
