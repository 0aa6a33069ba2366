//! Predicts from the log which files a forced removal loses. A listed holder may have died, so it can lose more.

use std::collections::BTreeSet;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::FileState;
use serde::{Deserialize, Serialize};

use crate::replica::ReplicaHandle;
use crate::sharing::KeySurvey;

#[derive(Debug, Serialize, Deserialize)]
pub struct LostFile {
    pub file_id: FileId,
    pub name: String,
}

/// Returns the live files whose holders, or whose key holders, are all among `removed_ids`.
pub(crate) async fn list_lost_files(replica: &ReplicaHandle, removed_ids: &BTreeSet<DeviceId>) -> Vec<LostFile> {
    let are_all_removed = |device_ids: BTreeSet<DeviceId>| !device_ids.is_empty() && device_ids.is_subset(removed_ids);
    let survey = KeySurvey::for_states(replica, |state| state == FileState::Live).await;
    let mut files = Vec::new();
    for group in &survey.groups {
        let is_key_lost = are_all_removed(survey.index.iter_devices(&group.holders).map(|(id, _)| id).collect());
        replica
            .visit_with_log(&group.file_ids, |log, file_id| {
                let mut holder_ids = BTreeSet::from_iter(log.list_holders(file_id).into_iter().map(|(id, _)| id));
                // A `Share` can arrive before the holdings of its sharer.
                if holder_ids.is_empty() {
                    holder_ids.insert(file_id.device());
                }
                if is_key_lost || are_all_removed(holder_ids) {
                    files.extend(log.get_file(file_id).map(|file| LostFile { file_id, name: file.description.name }));
                }
            })
            .await;
    }
    files.sort_by(|left, right| left.name.cmp(&right.name));
    files
}
