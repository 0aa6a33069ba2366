//! Lists the files that the devices of a removal may hold, and that the group has to keep.

use std::collections::BTreeSet;
use std::pin::pin;

use futures_util::future::{join_all, maybe_done};
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileRef, FileState};

use super::is_kept;
use crate::error::NodeError;
use crate::removal::Removals;
use crate::removal::inventory::Inventory;
use crate::retention::{list_recoverable_pins, remove_expired_files, resolve_references};
use crate::text::abbreviate_id;

#[derive(Default)]
pub(crate) struct HeldFiles {
    pub file_ids: Vec<FileId>,
    /// The devices that sent no inventory.
    pub silent_ids: Vec<DeviceId>,
}

enum Answer {
    Inventory(Inventory),
    /// The pins of retracted files, which an earlier release lists only for a recovery. A device that is off lists none.
    RecoverablePins {
        file_ids: Vec<FileId>,
        is_complete: bool,
    },
}

async fn ask_device(removals: &Removals, device_id: DeviceId) -> Answer {
    // The timeouts of a device that is off run at the same time.
    let mut pins = pin!(maybe_done(list_recoverable_pins(&removals.rpc, device_id)));
    let mut inventory = pin!(removals.inventories.query_inventory(device_id));
    let inventory = tokio::select! {
        inventory = &mut inventory => inventory,
        () = &mut pins => inventory.await,
    };
    if let Some(inventory) = inventory {
        return Answer::Inventory(inventory);
    }
    pins.as_mut().await;
    let (file_ids, is_complete) = pins.take_output().expect("`pins` has completed");
    Answer::RecoverablePins { file_ids, is_complete }
}

/// What the devices of a removal have said about their stores.
pub(super) struct TargetAnswers {
    answers: Vec<(Answer, DeviceId)>,
}

impl TargetAnswers {
    pub fn list_answering_devices(&self) -> BTreeSet<DeviceId> {
        self.answers.iter().filter(|(answer, _)| matches!(answer, Answer::Inventory(_))).map(|&(_, id)| id).collect()
    }
}

pub(super) async fn ask_targets(removals: &Removals, removed_ids: &BTreeSet<DeviceId>) -> TargetAnswers {
    let queries = Vec::from_iter(removed_ids.iter().map(|&device_id| ask_device(removals, device_id)));
    let answers = join_all(queries).await.into_iter().zip(removed_ids.iter().copied()).collect();
    TargetAnswers { answers }
}

/// Fails with the reason to refuse the removal.
pub(super) async fn list_held_files(
    removals: &Removals,
    removed_ids: &BTreeSet<DeviceId>,
    TargetAnswers { answers }: TargetAnswers,
) -> Result<HeldFiles, String> {
    let (mut held_ids, mut file_ids, mut silent_ids) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    for (answer, device_id) in answers {
        match answer {
            Answer::Inventory(inventory) => {
                held_ids.extend(inventory.iter_items().map(|item| item.file_id));
                let pins =
                    inventory.iter_items().filter(|item| item.is_pinned && item.remaining_grace_seconds.is_some());
                file_ids.extend(pins.map(|item| item.file_id));
            }
            Answer::RecoverablePins { file_ids, is_complete: false } if !file_ids.is_empty() => {
                return Err(format!(
                    "device {} has listed only part of its files; try again",
                    abbreviate_id(device_id)
                ));
            }
            Answer::RecoverablePins { file_ids: pinned_ids, .. } => {
                file_ids.extend(pinned_ids);
                silent_ids.push(device_id);
            }
        }
    }
    for &device_id in removed_ids {
        let holdings = removals.replica.read_log(|log| log.list_holdings(device_id));
        // A `Share` can arrive before the holdings of its sharer.
        let shared_ids = removals.replica.read_log(|log| log.list_device_files(device_id));
        held_ids.extend(holdings.into_iter().map(|(file_id, _)| file_id).chain(shared_ids));
    }
    removals
        .replica
        .visit_with_log(&Vec::from_iter(held_ids), |log, file_id| {
            file_ids.extend(is_kept(log.get_file_state(file_id)).then_some(file_id));
        })
        .await;

    let describe_error = |error| format!("cannot read the audit record, which lists the retracted files: {error}");
    file_ids.extend(list_announced_retained_pins(removals, removed_ids).await.map_err(describe_error)?);
    for &device_id in &silent_ids {
        let mut file_refs = removals.replica.read_log(|log| log.list_retracted_pins(device_id));
        file_ids.iter().for_each(|&file_id| _ = file_refs.remove(&FileRef::new(file_id)));
        remove_expired_files(&removals.witnesses, device_id, &mut file_refs, removed_ids)
            .await
            .map_err(describe_error)?;
        file_ids.extend(resolve_references(&removals.rpc, &mut file_refs, removed_ids).await);
        if !file_refs.is_empty() {
            return Err(format!(
                "a device to be removed does not answer, and may have the last copy of retracted files ({}) that no \
                 other device confirms now; start that device, or their other holders",
                file_refs.len()
            ));
        }
    }
    Ok(HeldFiles { file_ids: Vec::from_iter(file_ids), silent_ids })
}

/// Returns the files that were retracted within the grace period, and whose pins `removed_ids` announce. An inventory
/// does not show them if its device is off, or has yet to receive the retraction.
async fn list_announced_retained_pins(
    removals: &Removals,
    removed_ids: &BTreeSet<DeviceId>,
) -> Result<BTreeSet<FileId>, NodeError> {
    let mut file_ids = BTreeSet::new();
    removals
        .replica
        .visit_with_log(&Vec::from_iter(removals.witnesses.list_recent_retractions().await?), |log, file_id| {
            let is_pinned = removed_ids.iter().any(|&device_id| log.get_holding(device_id, file_id).is_pinned);
            file_ids.extend((is_pinned && log.get_file_state(file_id) == FileState::Retracted).then_some(file_id));
        })
        .await;
    Ok(file_ids)
}
