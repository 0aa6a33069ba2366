//! Counts the members that can derive each file's key and that have a device that answers.

use std::collections::{BTreeSet, HashMap};

use futures_util::future::BoxFuture;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileState, KeyHolderIndex, KeyHolderSet, MemberId, VerifiedEntry};

use crate::control::Control;
use crate::rpc::{Survey, run_survey};

/// Files whose keys the same devices can derive. There is about one group for each change of membership.
pub(crate) struct KeyGroup {
    pub holders: KeyHolderSet,
    pub file_ids: Vec<FileId>,
    /// Stops growing at the count that the survey requires.
    pub reachable_members: BTreeSet<MemberId>,
}

/// Returns whether a device counts as reachable.
pub(crate) type DeviceProbe = fn(Control, DeviceId) -> BoxFuture<'static, bool>;

pub(crate) struct KeySurvey {
    pub index: KeyHolderIndex,
    pub groups: Vec<KeyGroup>,
    /// The devices whose answers count.
    pub reachable_ids: BTreeSet<DeviceId>,
}

struct RunningSurvey<'a> {
    control: &'a Control,
    survey: &'a mut KeySurvey,
    required_count: usize,
    probe_device: DeviceProbe,
}

impl KeySurvey {
    /// Groups the files whose state passes `is_included`.
    pub async fn for_states(control: &Control, is_included: fn(FileState) -> bool) -> Self {
        let snapshot = control.read_log(|log| log.snapshot_files());
        let file_ids: Vec<_> = snapshot.iter_file_views(is_included).map(|file| file.view.file_id).collect();
        Self::for_files(control, &file_ids).await
    }

    pub async fn for_files(control: &Control, file_ids: &[FileId]) -> Self {
        let index = control.read_log(KeyHolderIndex::new);
        let mut files_by_holders = HashMap::<KeyHolderSet, Vec<FileId>>::new();
        control
            .visit_with_log(file_ids, |log, file_id| {
                files_by_holders.entry(index.get_holders(log, file_id)).or_default().push(file_id);
            })
            .await;
        Self::new(index, files_by_holders)
    }

    /// Groups retracted `files` by the entries that their holders have kept.
    pub async fn for_entries(control: &Control, files: &[(FileId, Vec<VerifiedEntry>)]) -> Self {
        let index = control.read_log(KeyHolderIndex::new);
        let mut files_by_holders = HashMap::<KeyHolderSet, Vec<FileId>>::new();
        control
            .visit_with_log(&Vec::from_iter(0..files.len()), |log, file_index| {
                let (file_id, entries) = &files[file_index];
                files_by_holders.entry(index.get_entry_holders(log, *file_id, entries)).or_default().push(*file_id);
            })
            .await;
        Self::new(index, files_by_holders)
    }

    /// Has a group without files for the holders of each epoch key.
    pub fn for_epochs(control: &Control) -> Self {
        let index = control.read_log(KeyHolderIndex::new);
        let files_by_holders = index.iter_epoch_holders().map(|holders| (holders.clone(), Vec::new())).collect();
        Self::new(index, files_by_holders)
    }

    fn new(index: KeyHolderIndex, files_by_holders: HashMap<KeyHolderSet, Vec<FileId>>) -> Self {
        let create_group = |(holders, file_ids)| KeyGroup { holders, file_ids, reachable_members: BTreeSet::new() };
        Self { index, groups: files_by_holders.into_iter().map(create_group).collect(), reachable_ids: BTreeSet::new() }
    }

    /// Probes devices outside `excluded_ids` until each group has `required_count` reachable members, or none is left.
    pub async fn probe_holders(
        &mut self,
        control: &Control,
        required_count: usize,
        excluded_ids: &BTreeSet<DeviceId>,
        probe_device: DeviceProbe,
    ) {
        let device_ids =
            control.read_log(|log| log.iter_current_device_ids().filter(|id| !excluded_ids.contains(id)).collect());
        run_survey(control, &mut RunningSurvey { control, survey: self, required_count, probe_device }, device_ids)
            .await;
    }
}

impl Survey for RunningSurvey<'_> {
    /// The device, if it is reachable.
    type Answer = Option<DeviceId>;

    fn is_complete(&self) -> bool {
        self.survey.groups.iter().all(|group| group.reachable_members.len() >= self.required_count)
    }

    fn create_request(&self, device_id: DeviceId) -> Option<BoxFuture<'static, Option<DeviceId>>> {
        let mut groups = self.survey.groups.iter().filter(|group| group.reachable_members.len() < self.required_count);
        groups.find(|group| {
            let member_id = self.survey.index.find_member(&group.holders, device_id);
            member_id.is_some_and(|member_id| !group.reachable_members.contains(&member_id))
        })?;
        let (is_local, probe) =
            (device_id == self.control.device_id(), (self.probe_device)(self.control.clone(), device_id));
        Some(Box::pin(async move { (is_local || probe.await).then_some(device_id) }))
    }

    fn record_answer(&mut self, device_id: Option<DeviceId>) {
        let (Some(device_id), KeySurvey { index, groups, reachable_ids }) = (device_id, &mut *self.survey) else {
            return;
        };
        reachable_ids.insert(device_id);
        for group in groups.iter_mut().filter(|group| group.reachable_members.len() < self.required_count) {
            group.reachable_members.extend(index.find_member(&group.holders, device_id));
        }
    }
}
