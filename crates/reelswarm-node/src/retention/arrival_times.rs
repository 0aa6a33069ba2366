//! When shares and retractions arrived, according to the audit record of this device or, failing that, of others.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileChange, ShareRanges};
use reelswarm_proto::sync::Presence;

use super::witnesses::ask_witnesses;
use crate::audit::{AuditAction, AuditLog, AuditRecord};
use crate::error::NodeError;
use crate::rpc::{RpcClient, WitnessQuery, WitnessedRetraction};
use crate::wall_clock::get_unix_seconds;

/// Each reads its whole audit record.
pub(super) const MAX_WITNESS_COUNT: usize = 8;
/// These fit into one guest request and one reply. The caller warns about the files that stay unidentified.
const MAX_QUERIED_RANGE_COUNT: usize = 8192;
const MAX_WITNESSED_RETRACTION_COUNT: usize = 3000;

/// The file name and the time of arrival of each change.
pub(crate) type Arrivals = BTreeMap<FileChange, (String, u64)>;

pub(crate) async fn read_arrivals(
    audit_log: &Arc<AuditLog>,
    author_ids: &BTreeSet<DeviceId>,
) -> Result<Arrivals, NodeError> {
    let mut arrivals = BTreeMap::new();
    let add_record = |record: AuditRecord| {
        if let (AuditAction::Share | AuditAction::Retract, Some(file_id)) = (record.action, record.file_id)
            && author_ids.contains(&record.device_id)
        {
            let change =
                FileChange { author: record.device_id, file_id, is_retraction: record.action == AuditAction::Retract };
            arrivals.entry(change).or_insert((record.file_name.unwrap_or_default(), record.recorded_at));
        }
    };
    if !author_ids.is_empty() {
        audit_log.visit_records(add_record).await?;
    }
    Ok(arrivals)
}

/// Returns the latest retractions by `author` of its files in `ranges`, if this device has recorded the share too.
pub(super) async fn list_witnessed_retractions(
    audit_log: &Arc<AuditLog>,
    author: DeviceId,
    ranges: &ShareRanges,
) -> Result<Vec<WitnessedRetraction>, NodeError> {
    let (arrivals, now) = (read_arrivals(audit_log, &BTreeSet::from([author])).await?, get_unix_seconds());
    let retractions =
        arrivals.iter().filter(|(change, _)| change.is_retraction && is_in_ranges(change.file_id, author, ranges));
    let mut retractions = Vec::from_iter(retractions.filter_map(|(change, (_, retracted_at))| {
        let (name, shared_at) = arrivals.get(&FileChange { is_retraction: false, ..*change })?;
        Some(WitnessedRetraction {
            file_id: change.file_id,
            name: name.clone(),
            share_age_seconds: now.saturating_sub(*shared_at),
            retraction_age_seconds: now.saturating_sub(*retracted_at),
        })
    }));
    retractions.sort_by_key(|retraction| retraction.retraction_age_seconds);
    retractions.truncate(MAX_WITNESSED_RETRACTION_COUNT);
    Ok(retractions)
}

fn is_in_ranges(file_id: FileId, sharer_id: DeviceId, ranges: &ShareRanges) -> bool {
    file_id.device() == sharer_id && ranges.contains_range(file_id.share_number().into())
}

/// Adds the files that `author_ids` have shared and retracted before this device listed them. The time of the share
/// decides whether an undone retraction lists the file, so a file is omitted unless both changes pass [`select_time`].
pub(crate) async fn add_witnessed_arrivals(
    rpc: &RpcClient,
    author_ids: &BTreeSet<DeviceId>,
    max_age: Duration,
    arrivals: &mut Arrivals,
) {
    let witness_ids: BTreeSet<_> = rpc.replica().read_replica(|replica| {
        let is_witness = |id: &DeviceId| {
            !author_ids.contains(id)
                && replica.log().may_receive_keys(*id)
                && replica.synchronizer().get_presence(*id) != Presence::Unreachable
        };
        replica.log().iter_current_device_ids().filter(is_witness).collect()
    });
    for &author in author_ids {
        let known_ids = arrivals.keys().map(|change| change.file_id);
        let ranges = rpc.replica().read_log(|log| log.list_unidentified_retractions(author, known_ids));
        let ranges = ShareRanges::from_iter(ranges.as_slice().iter().copied().take(MAX_QUERIED_RANGE_COUNT));
        if ranges.as_slice().is_empty() {
            continue;
        }
        let query = WitnessQuery::Retractions { device_id: author, ranges: ranges.clone() };
        // For each file, the name and each witness's times of the share and of the retraction, by this device's clock.
        let mut files = BTreeMap::<FileId, (String, BTreeMap<DeviceId, [u64; 2]>)>::new();
        ask_witnesses(rpc, witness_ids.clone(), MAX_WITNESS_COUNT, query, |witness_id, answer| {
            let now = get_unix_seconds();
            for file in answer.retractions.into_iter().filter(|file| is_in_ranges(file.file_id, author, &ranges)) {
                let times = [file.share_age_seconds, file.retraction_age_seconds].map(|age| now.saturating_sub(age));
                files.entry(file.file_id).or_insert((file.name, BTreeMap::new())).1.insert(witness_id, times);
            }
            ControlFlow::Continue(())
        })
        .await;
        let min_time = get_unix_seconds().saturating_sub(max_age.as_secs());
        for (file_id, (name, reports)) in files {
            let times = [0, 1].map(|index| select_time(reports.values().map(|times| times[index]).collect(), min_time));
            let [Some(shared_at), Some(retracted_at)] = times else { continue };
            for (is_retraction, time) in [(false, shared_at), (true, retracted_at)] {
                arrivals.entry(FileChange { author, file_id, is_retraction }).or_insert((name.clone(), time));
            }
        }
    }
}

/// Returns the second earliest of the `times` that witnesses report for one change, or the only one.
///
/// A witness that was off reports a late time, and one whose clock was set forward an early one. So if only one of several
/// times precedes `min_time`, the change may or may not precede it, and the result is `None`.
fn select_time(mut times: Vec<u64>, min_time: u64) -> Option<u64> {
    times.sort_unstable();
    match times[..] {
        [first, second, ..] => (min_time <= first || second < min_time).then_some(second),
        _ => times.pop(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_of_several_witnesses_cannot_date_a_change_before_the_period() {
        let min_time = 100;
        assert_eq!(select_time(vec![120, 10, 121], min_time), None);
        assert_eq!(select_time(vec![100, 99], min_time), None);
        assert_eq!(select_time(vec![150, 100, 101], min_time), Some(101));
        assert_eq!(select_time(vec![150, 10, 90, 160], min_time), Some(90));
        assert_eq!(select_time(vec![10], min_time), Some(10));
    }
}
