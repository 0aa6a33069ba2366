//! Finds the shares and retractions that a removal keeps, and completes their undoing.
//!
//! The log has neither a clock nor the name of a file that its own device has retracted. Both come from audit records, which a
//! thief cannot backdate.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId, SigningKey};
use reelswarm_log::{FileChange, Log, RemovalTarget};
use reelswarm_proto::replica::Command;
use tokio::time::timeout;

use super::Removals;
use crate::catalog::{CandidateKind, NamedDevice, find_file, name_devices, select_candidate};
use crate::error::{ErrorKind, NodeError};
use crate::retention::{Arrivals, add_witnessed_arrivals, read_arrivals};
use crate::rpc::RpcClient;
use crate::wall_clock::get_unix_seconds;

/// Holders republish a compacted `Share` 3 s after they see that its retraction is void.
const REPUBLICATION_TIMEOUT: Duration = Duration::from_secs(20);
/// The first wire version whose fold applies a `RevokeRetractions`.
const RANGE_REVOCATION_WIRE_VERSION: u16 = 4;

const KEPT_FILES: CandidateKind = CandidateKind {
    noun: "kept share or retraction",
    list_command: "unconfirmed --since AGE",
    error_kind: ErrorKind::UnknownFile,
};
const RESTORABLE_FILES: CandidateKind = CandidateKind { noun: "voided file", list_command: "voided", ..KEPT_FILES };

#[derive(Clone, Copy)]
pub struct ChangeSelector<'a> {
    /// Selects the changes that this device has received within this time.
    pub max_age: Option<Duration>,
    /// Names or ID prefixes of further files.
    pub files: &'a [String],
    /// An older retraction has no copies left, unless its holders have a longer one. Only its full ID selects it.
    pub grace_period: Duration,
}

#[derive(Clone, Debug)]
pub(crate) struct KeptChange {
    pub change: FileChange,
    pub name: String,
    /// For a retraction that the audit record lacks, this is the time of its share, which is a lower bound.
    received_at: u64,
    is_time_exact: bool,
    /// Whether the file is listed. Otherwise a kept retraction hides it.
    is_listed: bool,
}

impl ChangeSelector<'_> {
    pub(crate) fn is_empty(&self) -> bool {
        self.max_age.is_none() && self.files.is_empty()
    }

    /// Also returns a warning for each retraction that stays, although it may be within `max_age`.
    pub(super) async fn select_changes(
        self,
        removals: &Removals,
        author_ids: &BTreeSet<DeviceId>,
    ) -> Result<(Vec<KeptChange>, Vec<String>), NodeError> {
        if self.is_empty() {
            return Ok(Default::default());
        }
        let (changes, has_unidentified_files) = self.list_candidates(removals, author_ids).await?;
        let min_time = self.max_age.map_or(u64::MAX, |age| get_unix_seconds().saturating_sub(age.as_secs()).max(1));
        let mut selection =
            BTreeSet::from_iter(changes.iter().filter(|kept| kept.received_at >= min_time).map(|kept| kept.change));
        for selector in self.files {
            // One name can stand for a thief's share and for the retraction of the file that it replaces.
            let matches = Vec::from_iter(changes.iter().filter(|kept| {
                (kept.is_listed || kept.change.is_retraction) && select_file([*kept], selector, &KEPT_FILES).is_ok()
            }));
            let (retractions, shares): (Vec<&KeptChange>, Vec<_>) =
                matches.iter().partition(|kept| kept.change.is_retraction);
            for candidates in [retractions, shares].into_iter().filter(|kind| matches.is_empty() || !kind.is_empty()) {
                select_file(candidates, selector, &KEPT_FILES)?;
            }
            selection.extend(matches.iter().map(|kept| kept.change));
        }
        let (selected, others): (Vec<_>, Vec<_>) =
            changes.into_iter().partition(|kept| selection.contains(&kept.change));
        let warnings = others.iter().filter(|kept| self.max_age.is_some() && !kept.is_time_exact).map(|kept| {
            format!(
                "file {:?} stays retracted, because this device has no record of when that happened; `reelswarm restore \
                 {}` lists it again",
                kept.name, kept.change.file_id
            )
        });
        let unidentified_warning = (has_unidentified_files && self.max_age.is_some()).then(|| {
            "files that were retracted before this device listed them stay retracted, unless running devices have \
             records of them that agree on the time; `reelswarm recover` shows their IDs, and `reelswarm restore ID` \
             lists one again"
                .to_owned()
        });
        Ok((selected, warnings.chain(unidentified_warning).collect()))
    }

    /// Returns the valid retractions by `author_ids` within the grace period, and their valid shares of listed files and of
    /// the files that those retractions hide. Also returns whether they have retracted files whose IDs this device lacks.
    async fn list_candidates(
        self,
        removals: &Removals,
        author_ids: &BTreeSet<DeviceId>,
    ) -> Result<(Vec<KeptChange>, bool), NodeError> {
        let sibling_ids = removals.replica.read_log(|log| {
            let member_ids = BTreeSet::from_iter(author_ids.iter().filter_map(|&id| log.get_member_id(id)));
            member_ids.into_iter().flat_map(|id| log.list_covered_devices(RemovalTarget::Member(id))).collect()
        });
        let mut arrivals = read_arrivals(&removals.audit_log, &sibling_ids).await?;
        if let Some(max_age) = self.max_age {
            add_witnessed_arrivals(&removals.rpc, author_ids, max_age, &mut arrivals).await;
        }
        let now = get_unix_seconds();
        removals.replica.read_replica(|replica| {
            let log = replica.log();
            let min_retraction_time = now.saturating_sub(self.grace_period.as_secs());
            let named_ids =
                BTreeSet::from_iter(self.files.iter().filter_map(|selector| selector.parse::<FileId>().ok()));
            // The audit record can have gaps.
            for &author in author_ids {
                for file in log.list_device_files(author).into_iter().filter_map(|file_id| find_file(replica, file_id))
                {
                    let change = FileChange { author, file_id: file.file_id, is_retraction: false };
                    arrivals.entry(change).or_insert((file.name, file.shared_at_unix_seconds));
                }
            }
            let mut undated_changes = correct_reissue_times(log, &mut arrivals, min_retraction_time);
            for change in log.list_sibling_retractions(sibling_ids) {
                if let (false, Some(file)) = (arrivals.contains_key(&change), find_file(replica, change.file_id)) {
                    arrivals.insert(change, (file.name, file.shared_at_unix_seconds));
                    undated_changes.insert(change);
                }
            }
            for &author in author_ids {
                for &file_id in &named_ids {
                    arrivals.entry(FileChange { author, file_id, is_retraction: true }).or_default();
                }
            }
            let has_unidentified_files = author_ids.iter().any(|&author| {
                let known_ids = arrivals.keys().map(|change| change.file_id);
                !log.list_unidentified_retractions(author, known_ids).as_slice().is_empty()
            });
            arrivals.retain(|change, (_, received_at)| {
                let is_selectable = *received_at >= min_retraction_time
                    || undated_changes.contains(change)
                    || named_ids.contains(&change.file_id);
                author_ids.contains(&change.author)
                    && (!change.is_retraction || (is_selectable && log.is_change_valid(*change)))
            });
            let retracted_ids =
                BTreeSet::from_iter(arrivals.keys().filter(|change| change.is_retraction).map(|change| change.file_id));
            let changes = arrivals.into_iter().map(|(change, (name, received_at))| KeptChange {
                change,
                name,
                received_at,
                is_time_exact: !undated_changes.contains(&change),
                is_listed: log.get_file_state(change.file_id).is_listed(),
            });
            let is_candidate = |kept: &KeptChange| {
                retracted_ids.contains(&kept.change.file_id) || (kept.is_listed && log.is_change_valid(kept.change))
            };
            Ok((changes.filter(is_candidate).collect(), has_unidentified_files))
        })
    }
}

/// A sharing device repeats a sibling's retraction by itself, so no age selects that. Returns the repetitions since
/// `min_time` whose original this device has not recorded.
fn correct_reissue_times(log: &Log, arrivals: &mut Arrivals, min_time: u64) -> BTreeSet<FileChange> {
    let originals = arrivals.keys().filter(|change| change.is_retraction && change.author != change.file_id.device());
    let (original_ids, mut undated_changes) =
        (BTreeSet::from_iter(originals.map(|change| change.file_id)), BTreeSet::new());
    for (change, (_, received_at)) in arrivals.iter_mut().filter(|(change, _)| log.is_reissued_retraction(**change)) {
        if std::mem::take(received_at) >= min_time && !original_ids.contains(&change.file_id) {
            undated_changes.insert(*change);
        }
    }
    undated_changes
}

/// Returns the finalizable retractions that this device received more than `grace_period` ago.
pub(super) async fn list_expired_retractions(
    removals: &Removals,
    grace_period: Duration,
) -> Result<BTreeSet<FileChange>, NodeError> {
    let mut changes = removals.replica.read_log(|log| log.list_finalizable_retractions());
    let author_ids = changes.iter().map(|change| change.author).collect();
    let arrivals = read_arrivals(&removals.audit_log, &author_ids).await?;
    let max_time = get_unix_seconds().saturating_sub(grace_period.as_secs());
    changes.retain(|change| arrivals.get(change).is_some_and(|(_, received_at)| *received_at < max_time));
    Ok(changes)
}

fn select_file<'a>(
    changes: impl IntoIterator<Item = &'a KeptChange>,
    selector: &str,
    kind: &CandidateKind,
) -> Result<FileId, NodeError> {
    let files = BTreeMap::from_iter(changes.into_iter().map(|kept| (kept.change.file_id, Some(kept.name.as_str()))));
    select_candidate(files, selector, kind)
}

/// Fails if undoing `changes` would split the index (I15), because a device may run a release that ignores it.
fn check_release_support(rpc: &RpcClient, changes: &[KeptChange]) -> Result<(), NodeError> {
    rpc.replica().read_log(|log| {
    let other_ids = log.list_unselected_files(&Vec::from_iter(changes.iter().map(|kept| kept.change)));
    let is_outdated = |id: &DeviceId| {
        changes.iter().all(|kept| kept.change.author != *id)
            && match rpc.get_peer_version(*id) {
                Some(version) => version < RANGE_REVOCATION_WIRE_VERSION,
                None => *id != rpc.replica().device_id() && !log.supports_range_revocations(*id),
            }
    };
    let devices = Vec::from_iter(log.iter_current_device_ids().filter(is_outdated).map(|id| NamedDevice::new(log, id)));
    let Some(other_id) = other_ids.first().filter(|_| !devices.is_empty()) else { return Ok(()) };
    Err(NodeError::refusal(format!(
        "nothing was changed: the same command retracted {} other files, such as {other_id}, and {} did not last run \
         a release that can list only some of them again. Upgrade and start those devices, remove them, or undo all of \
         the files with --undo of `remove` or `reject`. `remove` without undo options works meanwhile",
        other_ids.len(),
        name_devices(devices.iter())
    )))
})
}

/// Runs `command`, which undoes `changes`, and returns a warning for each file that does not come back.
///
/// No removal could name a `Share` that its retraction had compacted, so this names it once a holder has republished it.
pub(super) async fn run_undoing_command(
    rpc: &RpcClient,
    command: Command,
    changes: &[KeptChange],
    root_key: Option<Arc<SigningKey>>,
) -> Result<Vec<String>, NodeError> {
    check_release_support(rpc, changes)?;
    let voided_ids =
        BTreeSet::from_iter(changes.iter().filter(|kept| !kept.change.is_retraction).map(|kept| kept.change.file_id));
    let retractions = changes.iter().filter(|kept| !voided_ids.contains(&kept.change.file_id));
    let names = BTreeMap::from_iter(retractions.map(|kept| (kept.change.file_id, &kept.name)));
    let is_awaited =
        |log: &Log, file_id| log.find_restorable_share(file_id).is_none() && !log.is_validly_retracted(file_id);
    let compacted_ids = Vec::from_iter(
        names.keys().copied().filter(|&id| rpc.replica().read_replica(|replica| find_file(replica, id).is_none())),
    );
    rpc.replica().run_command(command).await?;

    let have_all_arrived =
        || compacted_ids.iter().all(|&id| !rpc.replica().read_log(|log| is_awaited(log, id))).then_some(());
    // The files that are still missing after the timeout get a warning.
    let _ = timeout(REPUBLICATION_TIMEOUT, rpc.replica().wait_until(have_all_arrived)).await;
    for file_id in compacted_ids {
        let needs_restoration = rpc.replica().read_log(|log| {
            let share = FileChange { author: file_id.device(), file_id, is_retraction: false };
            let is_complete = log.is_change_valid(share) && log.list_restorable_grants(file_id).is_empty();
            !is_awaited(log, file_id) && !log.get_file_state(file_id).is_retracted() && !is_complete
        });
        if needs_restoration {
            rpc.replica().run_command(Command::RestoreShare { file_id, root_key: root_key.clone() }).await?;
        }
    }
    rpc.replica().read_log(|log| {
    let missing_files = names.into_iter().filter(|(file_id, _)| !log.get_file_state(*file_id).is_listed());
    let describe_file = |(file_id, name)| {
        let reason = if is_awaited(log, file_id) {
            "no running device has a copy within its grace period; once one starts, `reelswarm unconfirmed` or `reelswarm voided` lists the file"
        } else {
            "another retraction or a rejection still hides it"
        };
        format!("file {name:?} is not listed again: {reason}")
    };
    Ok(missing_files.map(describe_file).collect())
})
}

/// Lists again a voided file, or one whose retraction the removal of its author has kept. Returns its ID, and
/// whether that took a `Revoke`.
pub async fn restore_file(
    removals: &Removals,
    selector: &str,
    grace_period: Duration,
    root_key_path: Option<&Path>,
) -> Result<(FileId, bool), NodeError> {
    let root_key = removals.root_keys.load_root_key(root_key_path).await?;
    let removed_ids = removals.replica.read_log(|log| log.list_removed_devices());
    let files = [selector.to_owned()];
    let (mut retractions, _) =
        ChangeSelector { max_age: None, files: &files, grace_period }.list_candidates(removals, &removed_ids).await?;
    retractions.retain(|kept| kept.change.is_retraction);
    let voided_files = removals.catalog.list_voided_files();
    let discarded_files = removals.list_discarded_files(&removed_ids).await;
    let candidates = (retractions.iter().map(|kept| (kept.change.file_id, Some(kept.name.as_str()))))
        .chain(voided_files.iter().map(|file| (file.file_id, Some(file.name.as_str()))))
        .chain(discarded_files.iter().map(|(file_id, name)| (*file_id, Some(name.as_str()))));
    let file_id = select_candidate(BTreeMap::from_iter(candidates), selector, &RESTORABLE_FILES)?;
    retractions.retain(|kept| kept.change.file_id == file_id);
    if discarded_files.contains_key(&file_id) {
        removals.require_retained_copy(file_id).await?;
    }
    if retractions.is_empty() {
        removals.replica.run_command(Command::RestoreShare { file_id, root_key }).await?;
        return Ok((file_id, false));
    }
    let command =
        Command::Undo { changes: retractions.iter().map(|kept| kept.change).collect(), root_key: root_key.clone() };
    match run_undoing_command(&removals.rpc, command, &retractions, root_key).await?.pop() {
        Some(warning) => Err(NodeError::refusal(warning)),
        None => Ok((file_id, true)),
    }
}
