//! Decides when a removed machine is safe to erase: it has said what it stores, and two other machines confirm each file.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileState, Log, MIN_COPY_COUNT};
use reelswarm_proto::replica::Replica;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::Inventories;
use super::inventory::Inventory;
use crate::catalog::NamedDevice;
use crate::copies::Copies;
use crate::replica::ReplicaHandle;
use crate::retention::Witnesses;
use crate::rpc::InventoryItem;

/// `status` reuses a survey for this multiple of its duration, so that it can show the result of a slow one.
const REUSE_FACTOR: u32 = 4;
const MAX_REUSE_TIME: Duration = Duration::from_secs(60);
/// Half of the time for which `status` waits for a survey.
const INVENTORY_WAIT: Duration = Duration::from_millis(400);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemovedDevice {
    #[serde(flatten)]
    pub device: NamedDevice,
    pub is_safe_to_erase: bool,
    /// Whether it has listed its copies since its removal. Otherwise it may have files that the log does not show.
    pub has_reported: bool,
    /// The files that it is known to have, and that two other machines have not confirmed.
    pub dependent_file_count: usize,
}

struct SurveyResult {
    /// The files with enough confirmations, by the result of [`list_colocated_devices`], whose copies do not count.
    confirmed_ids: BTreeMap<BTreeSet<DeviceId>, BTreeSet<FileId>>,
    holders: BTreeSet<DeviceId>,
    /// Until when the result is reused.
    expiry_time: Instant,
}

impl SurveyResult {
    /// A holder that was removed after its confirmation would otherwise count toward its own erasure.
    fn has_current_holders(&self, replica: &ReplicaHandle) -> bool {
        replica.read_log(|log| self.holders.iter().all(|&holder| log.is_current(holder)))
    }
}

type SharedSurvey = Shared<BoxFuture<'static, Option<Arc<SurveyResult>>>>;

/// Has the latest survey, which continues if its client stops waiting.
#[derive(Clone)]
pub(crate) struct ErasureChecker {
    replica: ReplicaHandle,
    copies: Copies,
    inventories: Inventories,
    witnesses: Witnesses,
    state: Arc<State>,
}

#[derive(Default)]
struct State {
    latest_survey: Mutex<Option<SharedSurvey>>,
}

impl ErasureChecker {
    pub(crate) fn new(replica: ReplicaHandle, copies: Copies, inventories: Inventories, witnesses: Witnesses) -> Self {
        Self { replica, copies, inventories, witnesses, state: Arc::default() }
    }

    /// The log must be up to date. A survey that takes longer than `max_wait` confirms nothing yet. Without `max_wait`, it
    /// waits for a new one. The result is sorted by member.
    pub async fn list_devices(&self, max_wait: Option<Duration>) -> Vec<RemovedDevice> {
        let survey = {
            let mut latest = self.state.latest_survey.lock();
            let is_expired = |result: &Option<Arc<SurveyResult>>| {
                result.as_ref().is_none_or(|result| {
                    result.expiry_time <= Instant::now() || !result.has_current_holders(&self.replica)
                })
            };
            latest.take_if(|survey| max_wait.is_none() || survey.peek().is_some_and(is_expired));
            let start_survey = || tokio::spawn(survey_copies(self.clone())).map(Result::ok).boxed().shared();
            latest.get_or_insert_with(start_survey).clone()
        };
        let result = timeout(max_wait.unwrap_or(Duration::MAX), tokio::spawn(survey)).await;
        // In this order, no device is both among `removed_ids` and among the holders that count.
        let removed_ids = self.inventories.list_removed_devices();
        let result =
            result.ok().and_then(|result| result.ok()?).filter(|result| result.has_current_holders(&self.replica));
        let mut devices = Vec::new();
        for device_id in removed_ids {
            let colocated_ids = self.replica.read_log(|log| list_colocated_devices(log, device_id));
            let confirmed_ids = result.as_ref().and_then(|result| result.confirmed_ids.get(&colocated_ids));
            let is_confirmed = |file_id: &FileId| confirmed_ids.is_some_and(|ids| ids.contains(file_id));
            let has_reported = self.inventories.has_final_inventory(device_id);
            let files = list_needed_files(self, device_id).await;
            let dependent_file_count =
                files.iter().filter(|(id, is_confirmable)| !(*is_confirmable && is_confirmed(id))).count();
            devices.push(RemovedDevice {
                device: self.replica.read_log(|log| NamedDevice::new(log, device_id)),
                is_safe_to_erase: has_reported && dependent_file_count == 0,
                has_reported,
                dependent_file_count,
            });
        }
        devices.sort_by(|left, right| left.device.cmp(&right.device));
        devices
    }
}

/// Returns the current devices on the machine of `device_id`, which are erased with it. If the whole group runs on that
/// machine, each device counts as a machine, and the result is empty.
fn list_colocated_devices(log: &Log, device_id: DeviceId) -> BTreeSet<DeviceId> {
    let Some(machine_id) = log.get_machine_id(device_id) else { return BTreeSet::new() };
    let device_ids = log.iter_current_device_ids().filter(|&id| log.get_machine_id(id).is_some());
    let (colocated_ids, other_ids): (BTreeSet<_>, _) =
        device_ids.partition(|&id| log.get_machine_id(id) == Some(machine_id));
    if other_ids.is_empty() { BTreeSet::new() } else { colocated_ids }
}

async fn survey_copies(checker: ErasureChecker) -> Arc<SurveyResult> {
    checker.inventories.collect_inventories(INVENTORY_WAIT).await;
    let (start_time, mut confirmed_ids) = (Instant::now(), BTreeMap::<_, BTreeSet<_>>::new());
    for device_id in checker.inventories.list_removed_devices() {
        let files = list_needed_files(&checker, device_id).await.into_iter();
        let colocated_ids = checker.replica.read_log(|log| list_colocated_devices(log, device_id));
        let file_ids = confirmed_ids.entry(colocated_ids).or_default();
        file_ids.extend(files.filter_map(|(file_id, is_confirmable)| is_confirmable.then_some(file_id)));
    }
    let mut holders = BTreeSet::new();
    for (colocated_ids, file_ids) in &mut confirmed_ids {
        let survey =
            checker.copies.survey_copies(Vec::from_iter(file_ids.clone()), colocated_ids, MIN_COPY_COUNT.into()).await;
        survey.unconfirmed_ids.iter().for_each(|file_id| _ = file_ids.remove(file_id));
        holders.extend(survey.holders);
    }
    let expiry_time = Instant::now() + MAX_REUSE_TIME.min(REUSE_FACTOR * start_time.elapsed());
    Arc::new(SurveyResult { confirmed_ids, holders, expiry_time })
}

/// Returns the files of `device_id` that the group has to keep, each with whether confirmations would suffice.
async fn list_needed_files(checker: &ErasureChecker, device_id: DeviceId) -> Vec<(FileId, bool)> {
    let mut items = checker.replica.read_log(|log| {
        let held_ids = log.list_last_holdings(device_id).into_iter().map(|(file_id, _)| file_id);
        // A `Share` can arrive without the holdings of its sharer.
        let file_ids = held_ids.chain(log.list_device_files(device_id));
        let create_item = |file_id| InventoryItem { file_id, is_pinned: false, remaining_grace_seconds: None };
        BTreeMap::from_iter(file_ids.map(|file_id| (file_id, create_item(file_id))))
    });
    let mut expired_ids = BTreeSet::new();
    if let Some(inventory) = checker.inventories.get_final_inventory(device_id) {
        items.extend(inventory.iter_items().map(|item| (item.file_id, item)));
        expired_ids = list_expired_pins(checker, &inventory).await;
    }
    let mut files = Vec::new();
    checker
        .replica
        .visit_items(&Vec::from_iter(items.into_values()), |replica, item| {
            let is_in_grace_period = !expired_ids.contains(&item.file_id);
            files.extend(
                classify_item(replica, device_id, item, is_in_grace_period)
                    .map(|is_confirmable| (item.file_id, is_confirmable)),
            );
        })
        .await;
    files
}

/// Returns the pins that `inventory` reports as live, and whose grace periods have ended. A removed device receives no
/// retraction.
async fn list_expired_pins(checker: &ErasureChecker, inventory: &Inventory) -> BTreeSet<FileId> {
    let pins = inventory.iter_items().filter(|item| item.is_pinned && item.remaining_grace_seconds.is_none());
    let (pinned_ids, mut retracted_ids) = (Vec::from_iter(pins.map(|item| item.file_id)), BTreeSet::new());
    checker
        .replica
        .visit_with_log(&pinned_ids, |log, file_id| {
            retracted_ids.extend((log.get_file_state(file_id) == FileState::Retracted).then_some(file_id));
        })
        .await;
    if retracted_ids.is_empty() {
        return retracted_ids;
    }
    // If the audit record cannot be read, any of the retractions may be recent.
    let Ok(recent_ids) = checker.witnesses.list_recent_retractions().await else { return BTreeSet::new() };
    let mut expired_ids = BTreeSet::new();
    for file_id in &retracted_ids - &recent_ids {
        if !inventory.has_undated_retraction(&checker.inventories, file_id).await {
            expired_ids.insert(file_id);
        }
    }
    expired_ids
}

/// Returns `None` if the group does not need the file, and otherwise whether the log shows no lack of copies.
fn classify_item(
    replica: &Replica,
    device_id: DeviceId,
    item: InventoryItem,
    is_in_grace_period: bool,
) -> Option<bool> {
    let (log, file_id) = (replica.log(), item.file_id);
    // The group would not take that copy, and has no other.
    if log.is_own_void_share(file_id, device_id) && log.list_pinners(file_id).is_empty() {
        return None;
    }
    match log.get_file_state(file_id) {
        // Such a retraction has compacted the `Share`, and no holder has preserved it.
        FileState::Retracted if !log.is_validly_retracted(file_id) => Some(false),
        FileState::Retracted => (item.is_pinned && is_in_grace_period).then_some(true),
        // The `Share` has not reached this device.
        FileState::Unknown | FileState::Offered => item.is_pinned.then_some(false),
        FileState::Abandoned | FileState::Conflicted => None,
        FileState::Live | FileState::Voided | FileState::Withdrawn => {
            replica.get_file_durability(file_id).map(|file| file.pinned_copy_count >= MIN_COPY_COUNT.into())
        }
    }
}
