//! Asks holders whether they have their copies now, and answers that question.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::FileState;
use reelswarm_proto::replica::Event;
use tokio::time::{Instant, timeout_at};

use super::Copies;
use crate::catalog::find_file;
use crate::rpc::{QueryCopies, QueryPins};

/// The holder opens each copy, so one query takes up to a few seconds on a hard disk.
const MAX_QUERIED_FILE_COUNT: usize = 256;
/// Ends a query of a store that hangs. The remaining copies are not confirmed.
const QUERY_TIMEOUT: Duration = Duration::from_secs(30);
/// How long one query waits for the rereads of modified copies. They continue, so a later query finds their results.
const REREAD_TIMEOUT: Duration = Duration::from_secs(5);

/// Which copies a holder confirms.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CopyRequirement {
    SeededOrPinned,
    /// Only the holder can tell, because the log lists a pin for some time after its release. A holder with a wire
    /// version below 5 confirms nothing.
    Pinned,
}

pub(crate) struct CopyConfirmations {
    /// The files that too few machines have confirmed.
    pub unconfirmed_ids: Vec<FileId>,
    /// The devices whose confirmations count.
    pub holders: BTreeSet<DeviceId>,
}

/// Returns the indexes of the `files` that `holder` confirms.
async fn query_holder(
    copies: &Copies,
    holder: DeviceId,
    files: Vec<(usize, FileId)>,
    requirement: CopyRequirement,
) -> Vec<usize> {
    let mut confirmed_indexes = Vec::new();
    for files in files.chunks(MAX_QUERIED_FILE_COUNT) {
        let file_ids = files.iter().map(|(_, file_id)| *file_id).collect();
        let reply = if holder == copies.replica.device_id() {
            Ok(copies.check_held_copies(file_ids, requirement).await)
        } else if requirement == CopyRequirement::Pinned {
            copies.rpc.send_request(holder, QueryPins(file_ids)).await
        } else {
            copies.rpc.send_request(holder, QueryCopies(file_ids)).await
        };
        let Ok(flags) = reply else { break };
        confirmed_indexes.extend(files.iter().zip(flags).filter_map(|((index, _), is_held)| is_held.then_some(*index)));
    }
    confirmed_indexes
}

impl Copies {
    /// Asks current devices outside `excluded_ids`, until `required_count` machines confirm a complete copy of each file.
    pub(crate) async fn survey_copies(
        &self,
        file_ids: Vec<FileId>,
        excluded_ids: &BTreeSet<DeviceId>,
        required_count: usize,
    ) -> CopyConfirmations {
        self.survey_holders(file_ids, excluded_ids, required_count, CopyRequirement::SeededOrPinned).await
    }

    /// As [`Self::survey_copies`], but only the copies that meet `requirement` count.
    pub(crate) async fn survey_holders(
        &self,
        file_ids: Vec<FileId>,
        excluded_ids: &BTreeSet<DeviceId>,
        required_count: usize,
        requirement: CopyRequirement,
    ) -> CopyConfirmations {
        let indexes = Vec::from_iter(0..file_ids.len());
        let (mut indexes_by_holder, mut unlisted_indexes) = (HashMap::<DeviceId, Vec<usize>>::new(), Vec::new());
        self.replica
            .visit_with_log(&indexes, |log, index| {
                if log.get_file_state(file_ids[index]) == FileState::Retracted {
                    return unlisted_indexes.push(index);
                }
                let holders = log.list_holders(file_ids[index]).into_iter();
                let holders = holders.filter_map(|(holder, holding)| {
                    (holding.is_pinned || requirement == CopyRequirement::SeededOrPinned).then_some(holder)
                });
                // This device may not have announced all of its copies yet.
                for holder in BTreeSet::from_iter(holders.chain([self.replica.device_id()])) {
                    indexes_by_holder.entry(holder).or_default().push(index);
                }
            })
            .await;
        let mut device_ids = self.replica.list_current_devices();
        device_ids.retain(|id| {
            !excluded_ids.contains(id) && (indexes_by_holder.contains_key(id) || !unlisted_indexes.is_empty())
        });
        let (mut survey, mut unconfirmed_indexes) = (self.rpc.start_survey(device_ids), BTreeSet::from_iter(indexes));
        let mut holders_by_index = vec![Vec::new(); file_ids.len()];
        while !unconfirmed_indexes.is_empty() {
            let create_request = |holder| {
                // Any device may hold a retracted file.
                let indexes = indexes_by_holder.get(&holder).into_iter().flatten().chain(&unlisted_indexes);
                let indexes = indexes.filter(|index| unconfirmed_indexes.contains(*index));
                let files: Vec<_> = indexes.map(|&index| (index, file_ids[index])).collect();
                (!files.is_empty()).then(|| query_holder(self, holder, files, requirement))
            };
            let Some((holder, mut indexes)) = survey.receive_answer(create_request).await else { break };
            indexes.retain(|index| unconfirmed_indexes.contains(index));
            for index in indexes {
                holders_by_index[index].push(holder);
                if self.replica.read_replica(|replica| replica.count_machines(&holders_by_index[index]))
                    >= required_count
                {
                    unconfirmed_indexes.remove(&index);
                }
            }
        }
        CopyConfirmations {
            unconfirmed_ids: unconfirmed_indexes.iter().map(|index| file_ids[*index]).collect(),
            holders: holders_by_index.into_iter().flatten().collect(),
        }
    }

    /// Returns for each file whether this device meets `requirement`, and the store has the committed copy now,
    /// unchanged since its last verification.
    pub(crate) async fn check_held_copies(&self, mut file_ids: Vec<FileId>, requirement: CopyRequirement) -> Vec<bool> {
        file_ids.truncate(MAX_QUERIED_FILE_COUNT);
        let (start_time, mut flags) = (Instant::now(), vec![false; file_ids.len()]);
        for (file_id, flag) in file_ids.into_iter().zip(&mut flags) {
            let check = self.check_held_copy(file_id, requirement, start_time + REREAD_TIMEOUT);
            let Ok(is_held) = timeout_at(start_time + QUERY_TIMEOUT, check).await else { break };
            *flag = is_held;
        }
        flags
    }

    async fn check_held_copy(&self, file_id: FileId, requirement: CopyRequirement, reread_deadline: Instant) -> bool {
        let copy = self.replica.read_replica(|replica| {
            // After a restore, the ciphertext of a retracted file can lack the entries without which nobody can read it.
            let has_entries = find_file(replica, file_id).is_some() || replica.list_recovery_entries(file_id).is_some();
            replica.get_local_copy(file_id).filter(|_| has_entries)
        });
        let accepts_seeded = requirement == CopyRequirement::SeededOrPinned;
        if !copy.is_some_and(|copy| copy.is_complete && (copy.is_pinned || (accepts_seeded && copy.is_seeded))) {
            return false;
        }
        let event = self.check_copy_presence(file_id).await;
        if !matches!(event, Event::CopyModified(_)) || !self.state.reread_ids.lock().insert(file_id) {
            return matches!(event, Event::CopyPresent(_));
        }
        let copies = self.clone();
        let reread = tokio::spawn(async move {
            let _guard = copies.state.reread_lock.lock().await;
            let is_intact = copies.reread_copy(file_id).await;
            copies.state.reread_ids.lock().remove(&file_id);
            is_intact
        });
        matches!(timeout_at(reread_deadline, reread).await, Ok(Ok(true)))
    }

    /// Reads every piece from the drive, and returns whether all are intact. A damaged copy is withdrawn.
    pub(crate) async fn reread_copy(&self, file_id: FileId) -> bool {
        let is_intact = matches!(self.check_copy_content(file_id).await, Event::CopyVerified(_));
        if !is_intact {
            self.report_copy_damaged(file_id);
        }
        is_intact
    }
}
