//! What a device says that it stores. The log lacks its latest pins, those of retracted files, and all after a removal.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};

use crate::audit::AuditAction;
use crate::control::Control;
use crate::data_directory::{EntryList, Record};
use crate::error::NodeError;
use crate::fleet::{is_admin, list_admin_devices};
use crate::rpc::GuestMessage;

/// Fits into a guest request.
const PAGE_ITEM_COUNT: usize = 2000;
/// Four times the files of the largest supported group. It bounds the memory that a removed device can take.
const MAX_ITEM_COUNT: usize = 200_000;
const PAGE_TIMEOUT: Duration = Duration::from_secs(6);
/// An admin's device forgets the inventories when it restarts. The pause between reports doubles between these values.
const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(2);
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct InventoryItem {
    pub file_id: FileId,
    pub is_pinned: bool,
    /// Present if the device knows that the file is retracted.
    pub remaining_grace_seconds: Option<u64>,
}

/// The items whose IDs follow `previous_id`, in ascending order.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct InventoryPage {
    previous_id: Option<FileId>,
    items: Vec<InventoryItem>,
    is_last: bool,
    is_removed: bool,
}

pub(crate) type InventoryReply = Result<InventoryPage, NodeError>;

impl Record for InventoryReply {
    const TYPE_NAME: &'static str = "inventory-reply";
}

/// Whether the receiver of a page needs further ones.
pub(crate) type ReportReply = Result<bool, NodeError>;

impl Record for ReportReply {
    const TYPE_NAME: &'static str = "inventory-report-reply";
}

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

/// The final inventories of removed devices.
pub(crate) type InventoryTable = BTreeMap<DeviceId, Inventory>;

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
    pub async fn has_undated_retraction(&self, control: &Control, file_id: FileId) -> bool {
        let grace_period = control.read_replica(|replica| replica.grace_period());
        if self.time.elapsed() >= grace_period {
            return false;
        }
        let dated_ids = self.dated_ids.get_or_try_init(|| self.list_dated_retractions(control)).await;
        !dated_ids.is_ok_and(|dated_ids| dated_ids.contains(&file_id))
    }

    async fn list_dated_retractions(&self, control: &Control) -> Result<BTreeSet<FileId>, NodeError> {
        let file_ids = BTreeSet::from_iter(self.items.iter().map(|item| item.file_id));
        let (mut dated_ids, mut next_cursor) = (BTreeSet::new(), Some(0));
        while let Some(cursor) = next_cursor {
            let records;
            (records, next_cursor) = control.read_audit_page(cursor).await?;
            let retractions = records.iter().filter(|record| record.action == AuditAction::Retract);
            dated_ids.extend(retractions.filter_map(|record| record.file_id).filter(|id| file_ids.contains(id)));
        }
        Ok(dated_ids)
    }
}

impl Control {
    fn build_inventory_page(&self, previous_id: Option<FileId>) -> InventoryPage {
        self.read_replica(|replica| {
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

    pub(crate) fn answer_inventory_query(
        &self,
        peer: DeviceId,
        removal_proof: EntryList,
        previous_id: Option<FileId>,
    ) -> InventoryReply {
        if !is_admin(self, peer) {
            return Err(NodeError::other("only an admin's device receives an inventory"));
        }
        self.receive_entries(removal_proof);
        Ok(self.build_inventory_page(previous_id))
    }

    /// Returns `None` if `device_id` does not answer, or runs an earlier build. A removed device learns of its removal.
    pub(crate) async fn query_inventory(&self, device_id: DeviceId) -> Option<Inventory> {
        let mut removal_proof = EntryList::from_iter(self.read_log(|log| log.list_removal_proof(device_id)));
        if !removal_proof.fits_guest_request() {
            // A removed device also receives its removal in the reply to its own request.
            removal_proof = EntryList::default();
        }
        let mut inventory = Inventory::new();
        while !inventory.is_complete {
            let (removal_proof, previous_id) = (std::mem::take(&mut removal_proof), inventory.get_last_id());
            let message = GuestMessage::QueryInventory { removal_proof, previous_id };
            let reply = timeout(PAGE_TIMEOUT, self.request_guest_reply::<InventoryReply>(device_id, message)).await;
            let page = reply.ok()?.flatten().ok().filter(|page| page.is_last || page.items.len() >= PAGE_ITEM_COUNT)?;
            inventory.append_page(page).ok()?;
        }
        Some(inventory)
    }

    pub(crate) fn has_final_inventory(&self, device_id: DeviceId) -> bool {
        self.0.removals.inventories.lock().get(&device_id).is_some_and(|other| other.is_complete && other.is_final)
    }

    pub(crate) fn get_final_inventory(&self, device_id: DeviceId) -> Option<Inventory> {
        self.has_final_inventory(device_id).then(|| self.0.removals.inventories.lock().get(&device_id).cloned())?
    }

    pub(crate) async fn collect_final_inventory(&self, device_id: DeviceId) {
        if let Some(inventory) = self.query_inventory(device_id).await.filter(|inventory| inventory.is_final) {
            self.0.removals.inventories.lock().insert(device_id, inventory);
        }
    }

    pub(crate) fn accept_inventory_page(&self, peer: DeviceId, page: InventoryPage) -> ReportReply {
        let is_removed = self.read_log(|log| log.has_valid_removal(peer));
        if !is_removed || !is_admin(self, self.device_id()) || self.has_final_inventory(peer) {
            return Ok(false);
        }
        let mut inventories = self.0.removals.inventories.lock();
        if page.previous_id.is_none() {
            inventories.remove(&peer);
        }
        let inventory = inventories.entry(peer).or_insert_with(Inventory::new);
        inventory.append_page(page).map(|()| !inventory.is_complete)
    }

    /// For a removed device. The admins cannot ask it once the log has dropped its addresses, or through a firewall.
    pub(crate) async fn run_inventory_reports(&self) {
        let mut interval = MIN_REPORT_INTERVAL;
        loop {
            let reports = list_admin_devices(self).into_iter().map(|admin_id| self.report_inventory(admin_id));
            futures_util::future::join_all(reports).await;
            sleep(interval).await;
            interval = MAX_REPORT_INTERVAL.min(2 * interval);
        }
    }

    async fn report_inventory(&self, admin_id: DeviceId) {
        // The first page is empty, because the admin usually has the inventory already.
        let mut page = InventoryPage { is_removed: true, ..InventoryPage::default() };
        loop {
            let (last_id, is_last) = (page.items.last().map(|item| item.file_id), page.is_last);
            let reply = self.request_guest_reply::<ReportReply>(admin_id, GuestMessage::ReportInventory(page)).await;
            if is_last || reply.flatten() != Ok(true) {
                return;
            }
            page = self.build_inventory_page(last_id);
        }
    }
}
