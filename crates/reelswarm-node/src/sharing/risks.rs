//! Reports the files that have too few copies, and those that too few members can read, which no repair notices.

use std::collections::{BTreeSet, HashMap, HashSet};

use reelswarm_crypto::FileId;
use reelswarm_log::{FileState, Log, MemberId};
use reelswarm_proto::replica::{FileDurability, Replica};

use super::Shares;
use super::key_survey::KeySurvey;
use super::views::{AtRiskFile, KeyHolders, RiskReport};
use crate::catalog::{find_file_name, list_file_ids};
use crate::rpc::RpcClient;
use crate::text::abbreviate_id;

impl Shares {
    /// Returns the files with too few pinned copies, those with the fewest first, and the other files that are in one site.
    pub fn report_copy_risks(&self) -> RiskReport {
        let (file_ids, mut files) = (list_file_ids(&self.replica, |state| state == FileState::Live), Vec::new());
        self.replica.read_in_batches(&file_ids, |replica, file_ids| {
            files.extend(
                replica.list_weakly_held_files(file_ids).into_iter().map(|file| add_private_name(replica, file)),
            );
        });
        files.sort_by_cached_key(|file| (file.pinned_copy_count, file.name.clone(), file.file_id));
        let (files, single_site_files): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|file| file.pinned_copy_count < file.required_copy_count);
        RiskReport {
            files: files.into_iter().map(Into::into).collect(),
            single_site_files: single_site_files.into_iter().map(Into::into).collect(),
        }
    }

    /// Returns `None` unless the file is live.
    pub async fn probe_key_holders(&self, file_id: FileId) -> Option<KeyHolders> {
        if self.replica.read_log(|log| log.get_file_state(file_id)) != FileState::Live {
            return None;
        }
        let survey = KeySurvey::for_files(&self.replica, &[file_id]).await;
        describe_key_holders(&self.rpc, survey, &HashSet::from([file_id])).await.remove(&file_id)
    }

    /// Returns the key holders of the live files that may have too few, and of those among `included_ids`.
    pub async fn probe_key_risks(&self, included_ids: &HashSet<FileId>) -> HashMap<FileId, KeyHolders> {
        let survey = KeySurvey::for_states(&self.replica, |state| state == FileState::Live).await;
        describe_key_holders(&self.rpc, survey, included_ids).await
    }

    /// Sets the key holders of `files`, and appends the files that lack only key holders, those with the fewest first.
    pub async fn add_key_risks(&self, files: &mut Vec<AtRiskFile>) {
        let mut holders_by_file = self.probe_key_risks(&files.iter().map(|file| file.file_id).collect()).await;
        files.iter_mut().for_each(|file| file.key_holders = holders_by_file.remove(&file.file_id));
        let copy_risk_count = files.len();
        for (file_id, holders) in holders_by_file.into_iter().filter(|(_, holders)| holders.is_at_risk()) {
            let Some(file) = self
                .replica
                .read_replica(|replica| Some(add_private_name(replica, replica.get_file_durability(file_id)?)))
            else {
                continue;
            };
            files.push(AtRiskFile { key_holders: Some(holders), ..file.into() });
        }
        files[copy_risk_count..].sort_by_cached_key(|file| {
            (file.key_holders.as_ref().map(|holders| holders.reachable_member_count), file.name.clone(), file.file_id)
        });
    }
}

fn add_private_name(replica: &Replica, file: FileDurability) -> FileDurability {
    FileDurability { name: find_file_name(replica, file.file_id).unwrap_or(file.name), ..file }
}

/// A device that answered recently counts as reachable without a dial, since it may accept no connections.
async fn describe_key_holders(
    rpc: &RpcClient,
    mut survey: KeySurvey,
    included_ids: &HashSet<FileId>,
) -> HashMap<FileId, KeyHolders> {
    let required_member_count = survey.index.required_member_count();
    let probe_device =
        |device_id| async move { rpc.replica().is_reachable(device_id) || rpc.probe_device(device_id).await };
    survey.probe_holders(rpc, required_member_count, &BTreeSet::new(), probe_device).await;
    let (mut holders_by_file, mut audience_sizes) = (HashMap::new(), HashMap::new());
    for group in &mut survey.groups {
        if group.reachable_members.len() >= required_member_count {
            group.file_ids.retain(|file_id| included_ids.contains(file_id));
        }
        let member_ids = survey.index.list_members(&group.holders);
        let (member_count, reachable_member_count) = (member_ids.len(), group.reachable_members.len());
        rpc.replica()
            .visit_with_log(&group.file_ids, |log, file_id| {
                // No reshare could give a second member the keys of a project that has one.
                let audience_size = audience_sizes.entry(log.get_file_audience(file_id));
                let audience_size =
                    *audience_size.or_insert_with_key(|&audience| log.list_audience_members(audience).len());
                let required_member_count = required_member_count.min(audience_size.max(1));
                let holders = KeyHolders { member_count, reachable_member_count, required_member_count, advice: None };
                let advice =
                    holders.is_at_risk().then(|| compose_advice(log, file_id, &member_ids, &group.reachable_members));
                holders_by_file.insert(file_id, KeyHolders { advice, ..holders });
            })
            .await;
    }
    holders_by_file
}

fn compose_advice(log: &Log, file_id: FileId, member_ids: &[MemberId], reachable_ids: &BTreeSet<MemberId>) -> String {
    let get_name = |member_id: &MemberId| log.get_member_name(*member_id).unwrap_or_default();
    let short_id = abbreviate_id(file_id);
    let sharer = log.get_member_id(file_id.device()).filter(|member_id| member_ids.contains(member_id));
    let Some(holder) = reachable_ids.first().or(sharer.as_ref()).or(member_ids.first()) else {
        return "no current member can derive the key; share the file again from a fetched copy".to_owned();
    };
    let name = get_name(holder);
    let cause = match (member_ids.len(), reachable_ids.is_empty()) {
        (_, true) => "no device that can derive the key answers".to_owned(),
        (1, false) => format!("only {name:?} can derive the key"),
        (member_count, false) => {
            format!("of the {member_count} members that can derive the key, only {name:?} answers")
        }
    };
    if Some(*holder) == sharer {
        format!("{cause}; ask {name:?} to run `reelswarm reshare {short_id}`")
    } else {
        let suffix = log.get_file_audience(file_id).project_id().map_or("", |_| " with --project");
        format!("{cause}; ask {name:?} to run `reelswarm fetch {short_id}` and to share the output{suffix}")
    }
}
