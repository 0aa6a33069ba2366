//! Predicts which files a forced removal loses: at once from the log, whose holders may have died, and by asking those.

use std::collections::BTreeSet;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileState, Log};
use reelswarm_proto::replica::Replica;
use serde::{Deserialize, Serialize};

use super::Removals;
use crate::catalog::find_file;
use crate::replica::ReplicaHandle;
use crate::sharing::KeySurvey;

#[derive(Debug, Serialize, Deserialize)]
pub struct LostFile {
    pub file_id: FileId,
    pub name: String,
}

/// Returns the live files whose holders, or whose key holders, are all among `removed_ids`.
pub(super) async fn list_lost_files(replica: &ReplicaHandle, removed_ids: &BTreeSet<DeviceId>) -> Vec<LostFile> {
    let are_all_removed = |device_ids: BTreeSet<DeviceId>| !device_ids.is_empty() && device_ids.is_subset(removed_ids);
    let survey = KeySurvey::for_states(replica, |state| state == FileState::Live).await;
    let mut files = Vec::new();
    for group in &survey.groups {
        let is_key_lost = are_all_removed(survey.index.iter_devices(&group.holders).map(|(id, _)| id).collect());
        replica
            .visit_items(&group.file_ids, |replica, file_id| {
                let mut holder_ids =
                    BTreeSet::from_iter(replica.log().list_holders(file_id).into_iter().map(|(id, _)| id));
                // A `Share` can arrive before the holdings of its sharer.
                if holder_ids.is_empty() {
                    holder_ids.insert(file_id.device());
                }
                if is_key_lost || are_all_removed(holder_ids) {
                    files.extend(find_file(replica, file_id).map(|file| LostFile { file_id, name: file.name }));
                }
            })
            .await;
    }
    files.sort_by(|left, right| left.name.cmp(&right.name));
    files
}

#[derive(Debug, Serialize, Deserialize)]
pub struct UnansweredFile {
    pub file_id: FileId,
    pub name: String,
    /// The members whose other devices the log lists as holders.
    pub holders: BTreeSet<String>,
}

/// Returns the live files that `device_ids` hold or have shared, and of which no other device confirms a copy now.
pub(crate) async fn list_unanswered_files(
    Removals { replica, copies, .. }: &Removals,
    device_ids: &BTreeSet<DeviceId>,
) -> Vec<UnansweredFile> {
    let (mut held_ids, mut live_ids, mut files) = (BTreeSet::new(), Vec::new(), Vec::new());
    for &device_id in device_ids {
        held_ids.extend(replica.read_log(|log| log.list_holdings(device_id)).into_iter().map(|(file_id, _)| file_id));
        held_ids.extend(replica.read_log(|log| log.list_device_files(device_id)));
    }
    let add_live_file = |log: &Log, id| live_ids.extend((log.get_file_state(id) == FileState::Live).then_some(id));
    replica.visit_with_log(&Vec::from_iter(held_ids), add_live_file).await;
    let describe_file = |replica: &Replica, file_id| {
        let log = replica.log();
        let holder_ids = log.list_holders(file_id).into_iter().map(|(id, _)| id).filter(|id| !device_ids.contains(id));
        let holders = holder_ids.filter_map(|id| Some(log.get_device(id)?.member_name.to_owned())).collect();
        files.extend(find_file(replica, file_id).map(|file| UnansweredFile { file_id, name: file.name, holders }));
    };
    replica.visit_items(&copies.survey_copies(live_ids, device_ids, 1).await.unconfirmed_ids, describe_file).await;
    files.sort_by(|left, right| left.name.cmp(&right.name));
    files
}
