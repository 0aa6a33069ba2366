//! What a device says that it stores. The log lacks its latest pins, those of retracted files, and all after a removal.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reelswarm_crypto::{DeviceId, FileId};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};

use crate::audit::{AuditAction, AuditLog, AuditRecord};
use crate::data_directory::EntryList;
use crate::error::NodeError;
use crate::replica::ReplicaHandle;
use crate::rpc::{InventoryItem, InventoryPage, QueryInventory, ReportInventory, RpcClient, RpcRouter};

/// Fits into a guest request.
const PAGE_ITEM_COUNT: usize = 2000;
/// Four times the files of the largest supported group. It bounds the memory that a removed device can take.
const MAX_ITEM_COUNT: usize = 200_000;
/// An admin's device forgets the inventories when it restarts. The pause between reports doubles between these values.
const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(2);
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Clone)]
pub(crate) struct Inventory {
    items: Vec<InventoryItem>,
    time: Instant,
    is_complete: bool,
    /// The device knew of its removal, so it stores no further copy.
    is_final: bool,
    /// The items whose retractions the audit record had when it was first needed.
    dated_ids: Arc<OnceCell<BTreeSet<FileId>>>,
}

impl Inventory {
    fn new() -> Self {
        Self { items: Vec::new(), time: Instant::now(), is_complete: false, is_final: true, dated_ids: Arc::default() }
    }

    fn get_last_id(&self) -> Option<FileId> {
        self.items.last().map(|item| item.file_id)
    }

    fn append_page(&mut self, page: InventoryPage) -> Result<(), NodeError> {
        if page.previous_id != self.get_last_id() || self.items.len() + page.items.len() > MAX_ITEM_COUNT {
            return Err(NodeError::other(format!("the page is out of order, or exceeds {MAX_ITEM_COUNT} items")));
        }
        self.items.extend(page.items);
        (self.time, self.is_complete) = (Instant::now(), page.is_last);
        self.is_final &= page.is_removed;
        Ok(())
    }

    /// Omits the retracted files whose grace periods have ended since.
    pub fn iter_items(&self) -> impl Iterator<Item = InventoryItem> {
        let age_seconds = self.time.elapsed().as_secs();
        self.items.iter().copied().filter(move |item| item.remaining_grace_seconds.is_none_or(|s| s >= age_seconds))
    }

    /// Whether the retraction of `file_id` may be in its grace period although the audit record lacks it, as it does for a
    /// file that this device never listed. Such a retraction counts for one grace period after the report.
    pub async fn has_undated_retraction(&self, inventories: &Inventories, file_id: FileId) -> bool {
        let grace_period = inventories.replica.read_replica(|replica| replica.grace_period());
        if self.time.elapsed() >= grace_period {
            return false;
        }
        let dated_ids = self.dated_ids.get_or_try_init(|| self.list_dated_retractions(&inventories.audit_log)).await;
        !dated_ids.is_ok_and(|dated_ids| dated_ids.contains(&file_id))
    }

    async fn list_dated_retractions(&self, audit_log: &Arc<AuditLog>) -> Result<BTreeSet<FileId>, NodeError> {
        let file_ids = BTreeSet::from_iter(self.items.iter().map(|item| item.file_id));
        let mut dated_ids = BTreeSet::new();
        let add_record = |record: AuditRecord| {
            dated_ids.extend(record.file_id.filter(|id| record.action == AuditAction::Retract && file_ids.contains(id)))
        };
        audit_log.visit_records(add_record).await?;
        Ok(dated_ids)
    }
}

/// Exchanges inventories, and keeps the final ones of removed devices.
#[derive(Clone)]
pub(crate) struct Inventories {
    replica: ReplicaHandle,
    rpc: RpcClient,
    audit_log: Arc<AuditLog>,
    state: Arc<State>,
}

#[derive(Default)]
struct State {
    /// Locked after the replica.
    final_inventories: Mutex<BTreeMap<DeviceId, Inventory>>,
}

impl Inventories {
    pub(crate) fn new(rpc: RpcClient, audit_log: Arc<AuditLog>) -> Self {
        Self { replica: rpc.replica().clone(), rpc, audit_log, state: Arc::default() }
    }

    pub(crate) fn add_handlers(&self, router: &mut RpcRouter) {
        router.add_handler(self, async |this, _, QueryInventory { removal_proof, previous_id }| {
            this.replica.receive_entries(removal_proof);
            Ok(this.build_inventory_page(previous_id))
        });
        router.add_handler(self, async |this, peer, ReportInventory(page)| this.accept_inventory_page(peer, page));
    }

    /// Returns the devices with a valid removal, and forgets the inventories of all others.
    pub(super) fn list_removed_devices(&self) -> Vec<DeviceId> {
        self.replica.read_log(|log| {
            self.state.final_inventories.lock().retain(|&device_id, _| log.has_valid_removal(device_id));
            log.iter_member_names().map(|(device_id, _)| device_id).filter(|id| log.has_valid_removal(*id)).collect()
        })
    }

    /// Asks the removed devices that have not reported. Those that take longer than `max_wait` report in the background.
    pub(crate) async fn collect_inventories(&self, max_wait: Duration) {
        let (this, mut device_ids) = (self.clone(), self.list_removed_devices());
        device_ids.retain(|&device_id| !self.has_final_inventory(device_id));
        let collection = async move { this.rpc.query_devices(device_ids, |id| this.collect_final_inventory(id)).await };
        drop(timeout(max_wait, tokio::spawn(collection)).await);
    }

    fn build_inventory_page(&self, previous_id: Option<FileId>) -> InventoryPage {
        self.replica.read_replica(|replica| {
            let copies = replica.list_local_copies().into_iter().filter(|copy| Some(copy.file_id) > previous_id);
            let items =
                copies.filter(|copy| copy.is_pinned || copy.is_complete || copy.has_output).map(|copy| InventoryItem {
                    file_id: copy.file_id,
                    is_pinned: copy.is_pinned,
                    remaining_grace_seconds: replica
                        .get_remaining_grace_period(copy.file_id)
                        .map(|time| time.as_secs()),
                });
            let items = Vec::from_iter(items.take(PAGE_ITEM_COUNT));
            InventoryPage {
                previous_id,
                is_last: items.len() < PAGE_ITEM_COUNT,
                items,
                is_removed: replica.is_removed(),
            }
        })
    }

    /// Returns `None` if `device_id` does not answer, or runs an earlier build. A removed device learns of its removal.
    pub(super) async fn query_inventory(&self, device_id: DeviceId) -> Option<Inventory> {
        let mut removal_proof = EntryList::from_iter(self.replica.read_log(|log| log.list_removal_proof(device_id)));
        if !removal_proof.fits_guest_request() {
            // A removed device also receives its removal in the reply to its own request.
            removal_proof = EntryList::default();
        }
        let mut inventory = Inventory::new();
        while !inventory.is_complete {
            let (removal_proof, previous_id) = (std::mem::take(&mut removal_proof), inventory.get_last_id());
            let reply = self.rpc.send_request(device_id, QueryInventory { removal_proof, previous_id }).await;
            let page = reply.ok().filter(|page| page.is_last || page.items.len() >= PAGE_ITEM_COUNT)?;
            inventory.append_page(page).ok()?;
        }
        Some(inventory)
    }

    pub(super) fn has_final_inventory(&self, device_id: DeviceId) -> bool {
        self.state.final_inventories.lock().get(&device_id).is_some_and(|other| other.is_complete && other.is_final)
    }

    pub(super) fn get_final_inventory(&self, device_id: DeviceId) -> Option<Inventory> {
        self.has_final_inventory(device_id).then(|| self.state.final_inventories.lock().get(&device_id).cloned())?
    }

    async fn collect_final_inventory(&self, device_id: DeviceId) {
        if let Some(inventory) = self.query_inventory(device_id).await.filter(|inventory| inventory.is_final) {
            self.state.final_inventories.lock().insert(device_id, inventory);
        }
    }

    /// Returns whether this device needs further pages.
    fn accept_inventory_page(&self, peer: DeviceId, page: InventoryPage) -> Result<bool, NodeError> {
        let is_removed = self.replica.read_log(|log| log.has_valid_removal(peer));
        if !is_removed || !self.replica.is_admin(self.replica.device_id()) || self.has_final_inventory(peer) {
            return Ok(false);
        }
        let mut inventories = self.state.final_inventories.lock();
        if page.previous_id.is_none() {
            inventories.remove(&peer);
        }
        let inventory = inventories.entry(peer).or_insert_with(Inventory::new);
        inventory.append_page(page).map(|()| !inventory.is_complete)
    }

    /// For a removed device. The admins cannot ask it once the log has dropped its addresses, or through a firewall.
    pub(super) async fn run_inventory_reports(&self) {
        let mut interval = MIN_REPORT_INTERVAL;
        loop {
            self.rpc.query_devices(self.replica.list_admin_devices(), |admin_id| self.report_inventory(admin_id)).await;
            sleep(interval).await;
            interval = MAX_REPORT_INTERVAL.min(2 * interval);
        }
    }

    async fn report_inventory(&self, admin_id: DeviceId) {
        // The first page is empty, because the admin usually has the inventory already.
        let mut page = InventoryPage { is_removed: true, ..InventoryPage::default() };
        loop {
            let (last_id, is_last) = (page.items.last().map(|item| item.file_id), page.is_last);
            let reply = self.rpc.send_request(admin_id, ReportInventory(page)).await;
            if is_last || !matches!(reply, Ok(true)) {
                return;
            }
            page = self.build_inventory_page(last_id);
        }
    }
}
