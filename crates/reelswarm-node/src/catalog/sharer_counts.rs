//! Counts files by the member who shared them.

use std::collections::BTreeMap;

use reelswarm_log::{Log, MemberId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharerCount {
    pub member: String,
    pub member_id: MemberId,
    pub file_count: usize,
}

/// `sharer_ids` has one element for each file.
pub(crate) fn count_by_sharer(log: &Log, sharer_ids: impl IntoIterator<Item = MemberId>) -> Vec<SharerCount> {
    let mut file_counts = BTreeMap::<MemberId, usize>::new();
    sharer_ids.into_iter().for_each(|member_id| *file_counts.entry(member_id).or_default() += 1);
    let build_count = |(member_id, file_count)| SharerCount {
        member: log.get_member_name(member_id).unwrap_or_default().to_owned(),
        member_id,
        file_count,
    };
    file_counts.into_iter().map(build_count).collect()
}
