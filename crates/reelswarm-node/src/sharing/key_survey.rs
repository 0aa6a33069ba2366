//! Counts the members that can derive each file's key and that have a device that answers.

use std::collections::{BTreeSet, HashMap};

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileState, KeyHolderIndex, KeyHolderSet, MemberId, VerifiedEntry};

use crate::catalog::list_file_ids;
use crate::replica::ReplicaHandle;
use crate::rpc::RpcClient;

/// Files whose keys the same devices can derive. There is about one group for each change of membership.
pub(crate) struct KeyGroup {
    pub holders: KeyHolderSet,
    pub file_ids: Vec<FileId>,
    /// Stops growing at the count that the survey requires.
    pub reachable_members: BTreeSet<MemberId>,
}

pub(crate) struct KeySurvey {
    pub index: KeyHolderIndex,
    pub groups: Vec<KeyGroup>,
    /// The devices whose answers count.
    pub reachable_ids: BTreeSet<DeviceId>,
}

impl KeySurvey {
    /// Groups the files whose state passes `is_included`.
    pub async fn for_states(replica: &ReplicaHandle, is_included: fn(FileState) -> bool) -> Self {
        Self::for_files(replica, &list_file_ids(replica, is_included)).await
    }

    pub async fn for_files(replica: &ReplicaHandle, file_ids: &[FileId]) -> Self {
        let index = replica.read_log(KeyHolderIndex::new);
        let mut files_by_holders = HashMap::<KeyHolderSet, Vec<FileId>>::new();
        replica
            .visit_with_log(file_ids, |log, file_id| {
                files_by_holders.entry(index.get_holders(log, file_id)).or_default().push(file_id);
            })
            .await;
        Self::new(index, files_by_holders)
    }

    /// Groups retracted `files` by the entries that their holders have kept.
    pub async fn for_entries(replica: &ReplicaHandle, files: &[(FileId, Vec<VerifiedEntry>)]) -> Self {
        let index = replica.read_log(KeyHolderIndex::new);
        let mut files_by_holders = HashMap::<KeyHolderSet, Vec<FileId>>::new();
        replica
            .visit_with_log(&Vec::from_iter(0..files.len()), |log, file_index| {
                let (file_id, entries) = &files[file_index];
                files_by_holders.entry(index.get_entry_holders(log, *file_id, entries)).or_default().push(*file_id);
            })
            .await;
        Self::new(index, files_by_holders)
    }

    /// Has a group without files for the holders of each epoch key.
    pub fn for_epochs(replica: &ReplicaHandle) -> Self {
        let index = replica.read_log(KeyHolderIndex::new);
        let files_by_holders = index.iter_epoch_holders().map(|holders| (holders.clone(), Vec::new())).collect();
        Self::new(index, files_by_holders)
    }

    fn new(index: KeyHolderIndex, files_by_holders: HashMap<KeyHolderSet, Vec<FileId>>) -> Self {
        let create_group = |(holders, file_ids)| KeyGroup { holders, file_ids, reachable_members: BTreeSet::new() };
        Self { index, groups: files_by_holders.into_iter().map(create_group).collect(), reachable_ids: BTreeSet::new() }
    }

    /// Probes devices outside `excluded_ids` until each group has `required_count` reachable members, or none is left.
    /// `probe_device` returns whether another device counts as reachable.
    pub async fn probe_holders<F: Future<Output = bool>>(
        &mut self,
        rpc: &RpcClient,
        required_count: usize,
        excluded_ids: &BTreeSet<DeviceId>,
        probe_device: impl Fn(DeviceId) -> F,
    ) {
        let device_ids = rpc.replica().list_current_devices().into_iter().filter(|id| !excluded_ids.contains(id));
        let (mut survey, own_id) = (rpc.start_survey(device_ids), rpc.replica().device_id());
        let is_incomplete = |group: &KeyGroup| group.reachable_members.len() < required_count;
        while self.groups.iter().any(is_incomplete) {
            let create_request = |device_id| {
                self.groups.iter().filter(|group| is_incomplete(group)).find(|group| {
                    let member_id = self.index.find_member(&group.holders, device_id);
                    member_id.is_some_and(|member_id| !group.reachable_members.contains(&member_id))
                })?;
                let probe = probe_device(device_id);
                Some(async move { device_id == own_id || probe.await })
            };
            let Some((device_id, is_reachable)) = survey.receive_answer(create_request).await else { break };
            if is_reachable {
                self.reachable_ids.insert(device_id);
                for group in self.groups.iter_mut().filter(|group| is_incomplete(group)) {
                    group.reachable_members.extend(self.index.find_member(&group.holders, device_id));
                }
            }
        }
    }
}
