//! Asks the holders that the log lists whether they have their copies now, and answers that question.

use std::collections::{BTreeSet, HashMap};

use futures_util::future::BoxFuture;
use reelswarm_crypto::{DeviceId, FileId};

use super::Control;
use super::survey::{Survey, run_survey, visit_with_log};
use crate::blocking::run_blocking;
use crate::error::NodeError;
use crate::guest::{CopyReply, GuestMessage};

/// The holder opens each copy, so one query takes up to a few seconds on a hard disk.
const MAX_QUERIED_FILE_COUNT: usize = 256;

struct CopySurvey {
    control: Control,
    file_ids: Vec<FileId>,
    /// These are indexes into `file_ids`.
    unconfirmed_indexes: BTreeSet<usize>,
    indexes_by_holder: HashMap<DeviceId, Vec<usize>>,
}

impl Survey for CopySurvey {
    /// The indexes of the files that one holder has confirmed.
    type Answer = Vec<usize>;

    fn is_complete(&self) -> bool {
        self.unconfirmed_indexes.is_empty()
    }

    fn create_request(&self, holder: DeviceId) -> Option<BoxFuture<'static, Vec<usize>>> {
        let indexes = self.indexes_by_holder[&holder].iter().filter(|index| self.unconfirmed_indexes.contains(index));
        let files: Vec<_> = indexes.map(|&index| (index, self.file_ids[index])).collect();
        (!files.is_empty()).then(|| Box::pin(query_holder(self.control.clone(), holder, files)) as _)
    }

    fn record_answer(&mut self, indexes: Vec<usize>) {
        indexes.iter().for_each(|index| _ = self.unconfirmed_indexes.remove(index));
    }
}

async fn query_holder(control: Control, holder: DeviceId, files: Vec<(usize, FileId)>) -> Vec<usize> {
    let mut confirmed_indexes = Vec::new();
    for files in files.chunks(MAX_QUERIED_FILE_COUNT) {
        let file_ids = files.iter().map(|(_, file_id)| *file_id).collect();
        let reply = if holder == control.device_id() {
            control.check_held_copies(file_ids).await
        } else {
            control.request_guest_reply::<CopyReply>(holder, GuestMessage::QueryCopies(file_ids)).await.flatten()
        };
        let Ok(flags) = reply else { break };
        confirmed_indexes.extend(files.iter().zip(flags).filter_map(|((index, _), is_held)| is_held.then_some(*index)));
    }
    confirmed_indexes
}

impl Control {
    /// Returns those of `file_ids` for which no current device outside `excluded_ids` confirms a complete copy now.
    pub(crate) async fn list_unavailable_files(
        &self,
        file_ids: Vec<FileId>,
        excluded_ids: &BTreeSet<DeviceId>,
    ) -> Vec<FileId> {
        let indexes = Vec::from_iter(0..file_ids.len());
        let mut indexes_by_holder = HashMap::<DeviceId, Vec<usize>>::new();
        visit_with_log(self, &indexes, |log, index| {
            for (holder, _) in log.list_holders(file_ids[index]) {
                indexes_by_holder.entry(holder).or_default().push(index);
            }
        })
        .await;
        // This device may not have announced all of its copies yet.
        indexes_by_holder.insert(self.device_id(), indexes.clone());
        let holders = indexes_by_holder.keys().copied().filter(|holder| !excluded_ids.contains(holder)).collect();
        let unconfirmed_indexes = BTreeSet::from_iter(indexes);
        let mut survey = CopySurvey { control: self.clone(), file_ids, unconfirmed_indexes, indexes_by_holder };
        run_survey(self, &mut survey, holders).await;
        survey.unconfirmed_indexes.iter().map(|index| survey.file_ids[*index]).collect()
    }

    /// Returns for each file whether this device seeds or pins it, and the store has the committed copy now.
    pub(super) async fn check_held_copies(&self, mut file_ids: Vec<FileId>) -> CopyReply {
        file_ids.truncate(MAX_QUERIED_FILE_COUNT);
        let control = self.clone();
        let is_held = move |file_id| {
            let copy = control.lock_replica().get_local_copy(file_id);
            copy.is_some_and(|copy| copy.is_complete && (copy.is_pinned || copy.is_seeded))
                && matches!(control.store().get_copy_summary(file_id), Ok(Some(summary)) if summary.is_committed)
        };
        run_blocking(move || Ok::<_, NodeError>(file_ids.into_iter().map(is_held).collect())).await
    }
}
