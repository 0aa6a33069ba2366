//! Checks that the group can still fetch and read every file without the devices that are about to be removed.
//!
//! Only answers to this check count. The log also lists holders that have died, and a partition looks healthy at first.

mod held_files;
mod quorum;

use std::collections::BTreeSet;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileState, RemovalTarget};
use reelswarm_proto::replica::Replica;
use tokio::time::timeout;

use self::held_files::{HeldFiles, ask_targets, list_held_files};
use self::quorum::{catch_up, check_admin_majority, find_quorum};
use crate::catalog::{NamedDevice, find_file, name_devices};
use crate::error::NodeError;
use crate::removal::Removals;
use crate::replica::ReplicaHandle;
use crate::retention::RecoverySearch;
use crate::rpc::RpcClient;
use crate::sharing::KeySurvey;
use crate::text::{abbreviate_id, join_names};

/// The withdrawal of a refused removal continues in the background after this time.
const MAX_WITHDRAWAL_WAIT: Duration = Duration::from_secs(2);

/// The witnesses, on which a removal relies, or else the reason to refuse it.
type CheckResult = Result<BTreeSet<DeviceId>, String>;

impl Removals {
    /// Fails unless, for each file that `removed_ids` hold or can read, another device confirms a copy and another
    /// holder of its key answers. Takes about two minutes at most, if 2,000 devices sleep.
    pub(super) async fn check_removal(
        &self,
        targets: &[RemovalTarget],
        removed_ids: &BTreeSet<DeviceId>,
    ) -> Result<(), NodeError> {
        let mut informed_ids =
            BTreeSet::from_iter(removed_ids.iter().copied().chain(self.replica.list_admin_devices()));
        let (voter_ids, pending_ids, answers) = tokio::join!(
            find_quorum(&self.rpc, removed_ids),
            self.announcements.announce_removal(removed_ids, informed_ids.clone(), false),
            ask_targets(self, removed_ids)
        );
        let (mut excluded_ids, is_connected) = (removed_ids | &pending_ids, voter_ids.is_ok());
        let held_files = async {
            let voter_ids = voter_ids?;
            // The checks cover only the files of the index.
            catch_up(&self.replica, &voter_ids | &answers.list_answering_devices()).await?;
            list_held_files(self, removed_ids, answers).await
        };
        let mut problems = Vec::new();
        let HeldFiles { file_ids, silent_ids } = held_files.await.unwrap_or_else(|problem| {
            problems.push(problem);
            HeldFiles::default()
        });
        while problems.is_empty() {
            let (copies, keys, retracted_keys) = tokio::join!(
                check_copies(self, &file_ids, &excluded_ids),
                check_keys(&self.rpc, removed_ids, &excluded_ids),
                check_retracted_keys(self, removed_ids, &excluded_ids)
            );
            let has_remote_witness = [&copies, &keys, &retracted_keys]
                .into_iter()
                .flatten()
                .flatten()
                .any(|&id| id != self.replica.device_id());
            let mut witness_ids = BTreeSet::new();
            for result in [copies, keys, retracted_keys, check_siblings(&self.replica, removed_ids, &excluded_ids)] {
                match result {
                    Ok(device_ids) => witness_ids.extend(device_ids),
                    Err(problem) => problems.push(problem),
                }
            }
            let mut receiver_ids = witness_ids.clone();
            if problems.is_empty() && has_remote_witness && !silent_ids.is_empty() {
                match check_admin_majority(&self.rpc, removed_ids).await {
                    Ok(admin_ids) => receiver_ids.extend(admin_ids),
                    // An earlier release sends no inventory.
                    Err(_) if do_all_answer(&self.rpc, &silent_ids).await => {}
                    Err(problem) => problems.push(problem),
                }
            }
            if problems.is_empty() {
                informed_ids.extend(&receiver_ids);
                excluded_ids.extend(self.announcements.announce_removal(removed_ids, receiver_ids, false).await);
                let has_uncovered_device = self.replica.read_log(|log| {
                    excluded_ids.extend(witness_ids.iter().filter(|&&id| !log.is_current(id)));
                    let mut covered_ids = targets.iter().flat_map(|&target| log.list_covered_devices(target));
                    covered_ids.any(|id| !removed_ids.contains(&id) && !log.has_valid_removal(id))
                });
                if has_uncovered_device {
                    problems
                        .push("the member has a device that the checks did not cover; run the command again".into());
                } else if witness_ids.is_disjoint(&excluded_ids) {
                    return Ok(());
                }
            }
        }
        if is_connected {
            problems.extend(describe_other_removals(&self.replica, &(&excluded_ids - removed_ids)));
        }
        let (announcements, target_ids) = (self.announcements.clone(), removed_ids.clone());
        let withdrawal =
            tokio::spawn(async move { announcements.announce_removal(&target_ids, informed_ids, true).await });
        drop(timeout(MAX_WITHDRAWAL_WAIT, withdrawal).await);
        Err(NodeError::refusal(format!(
            "{}. For a device that is stolen or gone for good, pass --force",
            problems.join(". Also, ")
        )))
    }
}

pub(crate) fn is_kept(state: FileState) -> bool {
    state == FileState::Live || state.is_restorable()
}

async fn do_all_answer(rpc: &RpcClient, device_ids: &[DeviceId]) -> bool {
    rpc.ping_devices(device_ids.iter().copied().collect(), |_, _| true).await.len() == device_ids.len()
}

fn describe_other_removals(replica: &ReplicaHandle, device_ids: &BTreeSet<DeviceId>) -> Option<String> {
    replica.read_log(|log| {
        let current_ids = device_ids.iter().filter(|&&id| log.is_current(id));
        let devices = Vec::from_iter(current_ids.map(|&id| NamedDevice::new(log, id)));
        (!devices.is_empty()).then(|| {
            format!("another admin is removing {}; try again when that has ended", name_devices(devices.iter()))
        })
    })
}

/// Fails if another admin is removing all the devices that a member would keep.
fn check_siblings(
    replica: &ReplicaHandle,
    removed_ids: &BTreeSet<DeviceId>,
    excluded_ids: &BTreeSet<DeviceId>,
) -> CheckResult {
    let mut witness_ids = BTreeSet::new();
    replica.read_replica(|replica| {
        let log = replica.log();
        for member_id in BTreeSet::from_iter(removed_ids.iter().filter_map(|&id| log.get_member_id(id))) {
            let sibling_ids = &log.list_covered_devices(RemovalTarget::Member(member_id)) - removed_ids;
            let remaining_ids = sibling_ids.difference(excluded_ids).filter(|&&id| log.is_current(id));
            match remaining_ids.min_by_key(|&&id| replica.synchronizer().get_presence(id)) {
                None if !sibling_ids.is_disjoint(excluded_ids) => {
                    let name = log.get_member_name(member_id).unwrap_or_default();
                    return Err(format!("member {name:?} would have no device left"));
                }
                witness_id => witness_ids.extend(witness_id),
            }
        }
        Ok(witness_ids)
    })
}

/// Fails unless a device outside `excluded_ids` confirms a copy of each of `file_ids`.
async fn check_copies(removals: &Removals, file_ids: &[FileId], excluded_ids: &BTreeSet<DeviceId>) -> CheckResult {
    let survey = removals.copies.survey_copies(file_ids.to_vec(), excluded_ids, 1).await;
    let file_ids = survey.unconfirmed_ids;
    if file_ids.is_empty() {
        return Ok(survey.holders);
    }

    let mut member_names = BTreeSet::new();
    removals
        .replica
        .visit_with_log(&file_ids, |log, file_id| {
            let pinners = log.list_pinners(file_id).into_iter().filter(|id| !excluded_ids.contains(id));
            member_names.extend(pinners.filter_map(|id| Some(format!("{:?}", log.get_device(id)?.member_name))));
        })
        .await;
    let alternative = match member_names.len() {
        0 => String::new(),
        count => format!(", or start the other holders, which belong to {}", join_names(member_names, count)),
    };
    Err(format!(
        "the removal would lose every copy of {} that a device confirms now; first run `reelswarm drain` on the devices \
         to be removed or `reelswarm seed FILE` on another device{alternative}",
        removals.replica.read_replica(|replica| name_files(replica, &file_ids))
    ))
}

/// Fails unless a device outside `excluded_ids` answers for each key that `removed_ids` can derive.
async fn check_keys(
    rpc: &RpcClient,
    removed_ids: &BTreeSet<DeviceId>,
    excluded_ids: &BTreeSet<DeviceId>,
) -> CheckResult {
    let survey = KeySurvey::for_states(rpc.replica(), is_kept).await;
    let survey = find_lost_keys(rpc, survey, removed_ids, excluded_ids).await;
    let file_ids: Vec<_> = survey.groups.into_iter().flat_map(|group| group.file_ids).collect();
    file_ids.is_empty().then_some(survey.reachable_ids).ok_or_else(|| {
        format!(
            "the removal would leave no device that answers and can derive the key of {}; first start a device \
             of another member that could fetch it, have the sharer run `reelswarm reshare FILE`, or give the member a \
             device that stays (`reelswarm invite --device` on one of its devices) and remove the others with --device",
            rpc.replica().read_replica(|replica| name_files(replica, &file_ids))
        )
    })
}

/// As [`check_keys`], for retracted files. Only their holders have their wraps, and the search asks every device. It is
/// therefore skipped if a remaining device answers for each epoch key that `removed_ids` can derive.
async fn check_retracted_keys(
    removals: &Removals,
    removed_ids: &BTreeSet<DeviceId>,
    excluded_ids: &BTreeSet<DeviceId>,
) -> CheckResult {
    let rpc = &removals.rpc;
    let epochs = find_lost_keys(rpc, KeySurvey::for_epochs(rpc.replica()), removed_ids, excluded_ids).await;
    if epochs.groups.is_empty() {
        return Ok(if may_have_retracted_files(removals).await { epochs.reachable_ids } else { BTreeSet::new() });
    }

    let files = RecoverySearch::new(rpc.clone(), false).list_file_entries().await;
    let survey = KeySurvey::for_entries(rpc.replica(), &files).await;
    let survey = find_lost_keys(rpc, survey, removed_ids, excluded_ids).await;
    let file_ids: Vec<_> = survey.groups.into_iter().flat_map(|group| group.file_ids).collect();
    file_ids.is_empty().then_some(survey.reachable_ids).ok_or_else(|| {
        format!(
            "the removal would leave no device that answers and can derive the key of {}; first start a device of \
             another member that could fetch it, or wait until its grace period has ended",
            rpc.replica().read_replica(|replica| name_files(replica, &file_ids))
        )
    })
}

/// Whether any file may be in its grace period. An earlier release announces no pin of one, so the audit record counts too.
async fn may_have_retracted_files(Removals { replica, witnesses, .. }: &Removals) -> bool {
    let has_retracted_pin = |device_id| replica.read_log(|log| !log.list_retracted_pins(device_id).is_empty());
    !witnesses.list_recent_retractions().await.is_ok_and(|file_ids| file_ids.is_empty())
        || replica.list_current_devices().into_iter().any(has_retracted_pin)
}

/// Keeps the groups of `survey` whose keys `removed_ids` can derive, and no answering device outside `excluded_ids` can.
async fn find_lost_keys(
    rpc: &RpcClient,
    mut survey: KeySurvey,
    removed_ids: &BTreeSet<DeviceId>,
    excluded_ids: &BTreeSet<DeviceId>,
) -> KeySurvey {
    survey.groups.retain(|group| removed_ids.iter().any(|id| survey.index.find_member(&group.holders, *id).is_some()));
    survey.probe_holders(rpc, 1, excluded_ids, |device_id| rpc.ping_device(device_id)).await;
    survey.groups.retain(|group| group.reachable_members.is_empty());
    survey
}

fn name_files(replica: &Replica, file_ids: &[FileId]) -> String {
    let name_file = |&file_id: &FileId| match find_file(replica, file_id) {
        Some(file) => format!("{:?} ({})", file.name, abbreviate_id(file_id)),
        None => format!("the recoverable file {}", abbreviate_id(file_id)),
    };
    join_names(file_ids.iter().map(name_file), file_ids.len())
}
