//! The group's room for durable copies, from the devices' answers.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};

use reelswarm_crypto::DeviceId;
use reelswarm_log::FileState;
use serde::{Deserialize, Serialize};

use super::probes::{Outcome, Probe, ProbeTable};
use crate::catalog::NamedDevice;
use crate::replica::ReplicaHandle;
use crate::rpc::{Backlog, StorageReport};

/// A device is nearly full when at most this percentage of its capacity for pins is available.
const NEARLY_FULL_PERCENT: u128 = 20;
/// A smaller group has no device that could take over a copy, and its shares stay pending anyway.
const MIN_ABSORBING_DEVICE_COUNT: usize = 3;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Capacity {
    /// The storage devices, and any other device whose store is unusable. Sorted by member.
    pub devices: Vec<DeviceCapacity>,
    pub storage: Usage,
    /// The devices without the storage role.
    pub workstations: Usage,
    /// The current devices that none of the sums includes, because they have not reported their storage.
    pub unreported_device_count: usize,
    pub largest_device: Option<LargestDevice>,
    pub backlog: Backlog,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub pinned_bytes: u64,
    /// The room for further pins.
    pub available_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeviceCapacity {
    #[serde(flatten)]
    pub device: NamedDevice,
    pub state: StoreState,
    #[serde(flatten)]
    pub usage: Usage,
    pub problem: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StoreState {
    Ok,
    NearlyFull,
    Draining,
    Unusable,
    /// The latest request has neither an answer nor a timeout yet.
    Pending,
    Unreachable,
    /// The device answers, but its build reports no storage.
    Unreported,
}

/// The device with the most pinned bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LargestDevice {
    #[serde(flatten)]
    pub device: NamedDevice,
    /// The copies that its loss would make the group replace.
    pub replaced_bytes: u64,
    /// The room for them on the devices that do not have them already.
    pub available_bytes: u64,
    /// `None` if the reported room does not suffice, and further devices may have some.
    pub is_loss_absorbable: Option<bool>,
}

/// What the loss of one device would make the group copy.
#[derive(Default)]
struct Loss {
    replaced_bytes: u64,
    /// The part that each other device has pinned, and therefore cannot take.
    overlap_bytes: HashMap<DeviceId, u64>,
    /// The size and the remaining holders of each file, the largest first.
    files: Vec<(u64, Vec<DeviceId>)>,
}

fn classify_store(probe: Option<&Probe>) -> StoreState {
    let Some(probe) = probe else { return StoreState::Pending };
    match (probe.outcome, &probe.storage) {
        (Outcome::Unanswered, _) => StoreState::Unreachable,
        (_, Some(storage)) if storage.problem.is_some() => StoreState::Unusable,
        (Outcome::Pending, _) => StoreState::Pending,
        (_, None) => StoreState::Unreported,
        (_, Some(storage)) if storage.is_draining => StoreState::Draining,
        (_, Some(storage)) if is_nearly_full(storage) => StoreState::NearlyFull,
        _ => StoreState::Ok,
    }
}

fn is_nearly_full(storage: &StorageReport) -> bool {
    let [pinned_bytes, available_bytes] = [storage.pinned_bytes, storage.available_bytes].map(u128::from);
    100 * available_bytes <= NEARLY_FULL_PERCENT * (pinned_bytes + available_bytes)
}

/// A workstation that does not answer is probably asleep, so its room still counts. That of a storage device does not.
fn get_usage(probe: &Probe, is_storage: bool) -> Option<Usage> {
    let storage = probe.storage.as_ref()?;
    let accepts_pins =
        !storage.is_draining && storage.problem.is_none() && !(is_storage && probe.outcome == Outcome::Unanswered);
    let available_bytes = if accepts_pins { storage.available_bytes } else { 0 };
    Some(Usage { pinned_bytes: storage.pinned_bytes, available_bytes })
}

/// `probes` has only current devices.
pub(super) async fn compute_capacity(replica: &ReplicaHandle, probes: &ProbeTable) -> Capacity {
    let (mut capacity, mut usages) = (Capacity::default(), HashMap::new());
    let mut has_unknown_room = false;
    let device_ids: Vec<_> = replica.read_log(|log| log.iter_current_device_ids().collect());
    replica
        .visit_with_log(&device_ids, |log, device_id| {
            let is_storage = log.get_device_info(device_id).is_some_and(|info| info.is_storage);
            let probe = probes.get(&device_id);
            let (state, storage) = (classify_store(probe), probe.and_then(|probe| probe.storage.as_ref()));
            let usage = probe.and_then(|probe| get_usage(probe, is_storage));
            if is_storage || state == StoreState::Unusable {
                let (device, problem) =
                    (NamedDevice::new(log, device_id), storage.and_then(|storage| storage.problem.clone()));
                capacity.devices.push(DeviceCapacity { device, state, usage: usage.unwrap_or_default(), problem });
            }
            let Some((usage, storage)) = usage.zip(storage) else {
                capacity.unreported_device_count += 1;
                return has_unknown_room |= state != StoreState::Unreachable;
            };
            let total = if is_storage { &mut capacity.storage } else { &mut capacity.workstations };
            add_count(&mut total.pinned_bytes, usage.pinned_bytes);
            add_count(&mut total.available_bytes, usage.available_bytes);
            if state != StoreState::Unreachable {
                add_count(&mut capacity.backlog.repair_file_count, storage.backlog.repair_file_count);
                add_count(&mut capacity.backlog.move_file_count, storage.backlog.move_file_count);
                add_count(&mut capacity.backlog.move_bytes, storage.backlog.move_bytes);
            }
            usages.insert(device_id, usage);
        })
        .await;
    capacity.devices.sort_by(|left, right| left.device.cmp(&right.device));

    let largest = usages.iter().map(|(&device_id, usage)| (usage.pinned_bytes, device_id)).max();
    if let Some((1.., device_id)) = largest.filter(|_| device_ids.len() >= MIN_ABSORBING_DEVICE_COUNT) {
        usages.remove(&device_id);
        let loss = measure_loss(replica, device_id).await;
        let available_bytes = loss.compute_room(&usages);
        let is_sufficient =
            loss.can_place_files(&usages, |ids| replica.read_replica(|replica| replica.count_machines(ids)));
        capacity.largest_device = Some(LargestDevice {
            device: replica.read_log(|log| NamedDevice::new(log, device_id)),
            replaced_bytes: loss.replaced_bytes,
            available_bytes,
            is_loss_absorbable: (is_sufficient || !has_unknown_room).then_some(is_sufficient),
        });
    }
    capacity
}

/// Other devices supply the values, so a sum may overflow.
fn add_count(total: &mut u64, count: u64) {
    *total = total.saturating_add(count);
}

async fn measure_loss(replica: &ReplicaHandle, device_id: DeviceId) -> Loss {
    let holdings = replica.read_log(|log| log.list_holdings(device_id));
    let mut loss = Loss::default();
    replica
        .visit_items(&holdings, |replica, (file_id, holding)| {
            let is_needed = holding.is_pinned && replica.log().get_file_state(file_id) == FileState::Live;
            let Some(file) = replica.get_file_durability(file_id).filter(|_| is_needed) else { return };
            let copies = file.copies.iter().filter(|copy| copy.is_counted && copy.device_id != device_id);
            let holders = Vec::from_iter(copies.map(|copy| copy.device_id));
            if holders.len() < file.required_copy_count {
                add_count(&mut loss.replaced_bytes, file.size_bytes);
                for &holder in &holders {
                    add_count(loss.overlap_bytes.entry(holder).or_default(), file.size_bytes);
                }
                loss.files.push((file.size_bytes, holders));
            }
        })
        .await;
    loss.files.sort_by_key(|(size_bytes, _)| Reverse(*size_bytes));
    loss
}

impl Loss {
    /// Assigns each whole file to the device with the most room on another machine.
    fn can_place_files(
        &self,
        usages: &HashMap<DeviceId, Usage>,
        count_machines: impl Fn(&[DeviceId]) -> usize,
    ) -> bool {
        let mut rooms =
            BTreeSet::from_iter(usages.iter().map(|(&device_id, usage)| (usage.available_bytes, device_id)));
        self.files.iter().all(|(size_bytes, holders)| {
            let mut candidates = rooms.iter().rev().copied().take_while(|(room_bytes, _)| room_bytes >= size_bytes);
            let candidate = candidates.find(|(_, id)| {
                !holders.contains(id) && count_machines(&[&holders[..], &[*id]].concat()) > holders.len()
            });
            candidate.is_some_and(|(room_bytes, id)| {
                rooms.remove(&(room_bytes, id)) && rooms.insert((room_bytes - size_bytes, id))
            })
        })
    }

    /// Returns an upper bound, because it lets a file be divided among devices.
    fn compute_room(&self, usages: &HashMap<DeviceId, Usage>) -> u64 {
        let rooms = usages.iter().map(|(device_id, usage)| {
            usage.available_bytes.min(self.replaced_bytes - self.overlap_bytes.get(device_id).unwrap_or(&0))
        });
        rooms.fold(0, u64::saturating_add)
    }
}
