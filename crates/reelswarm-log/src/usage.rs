//! Counts the retained entries of each member against its quota.
//!
//! The fold never reads these counts. They only decide what a device signs, and from whom it takes an entry.

use std::collections::HashMap;

use reelswarm_crypto::DeviceId;

use crate::limits::{
    ADMISSION_COST_BYTES, MEMBER_QUOTA_BYTES, MIN_ENTRY_COST_BYTES, OWN_RETRACTION_COST_BYTES,
    REMOVED_DEVICES_QUOTA_BYTES,
};
use crate::{EntryKind, MemberId, VerifiedEntry};

/// The current devices of a member share one quota and its removed devices another, so that removing a flooding
/// device lets the others publish again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Account {
    pub member_id: MemberId,
    pub is_current: bool,
}

impl Account {
    pub fn quota_bytes(self) -> u64 {
        if self.is_current { MEMBER_QUOTA_BYTES } else { REMOVED_DEVICES_QUOTA_BYTES }
    }
}

/// What storing one entry would cost.
#[derive(Clone, Copy, Debug)]
pub struct Charge {
    pub kind: EntryKind,
    pub account: Account,
    pub cost_bytes: u64,
    /// What the entry adds to `used_bytes` if it supersedes no other. At least `cost_bytes`.
    pub retained_bytes: u64,
    /// The cost of the account's retained entries.
    pub used_bytes: u64,
    /// The number of current devices of the author's member.
    pub member_device_count: u64,
    /// The device that delivered the entry, if it is known.
    pub peer: Option<DeviceId>,
    /// Whether `peer` belongs to another member than the author.
    pub is_forwarded: bool,
}

#[derive(Clone, Copy)]
struct DeviceUsage {
    account: Account,
    is_admin: bool,
    content_bytes: u64,
    membership_bytes: u64,
    admission_count: u64,
}

impl DeviceUsage {
    fn new(account: Account, is_admin: bool) -> Self {
        Self { account, is_admin, content_bytes: 0, membership_bytes: 0, admission_count: 0 }
    }

    fn add_entry(&mut self, entry: &VerifiedEntry) {
        let counter = if entry.kind().is_membership() { &mut self.membership_bytes } else { &mut self.content_bytes };
        *counter += get_entry_cost(entry);
        self.admission_count += u64::from(entry.kind() == EntryKind::Admit);
    }

    /// An admin signs the membership entries of the whole group, so they are free while it is current.
    fn get_cost(&self) -> u64 {
        self.content_bytes
            + match (self.is_admin, self.account.is_current) {
                (true, true) => 0,
                (true, false) => self.membership_bytes,
                (false, _) => self.membership_bytes + self.admission_count * ADMISSION_COST_BYTES,
            }
    }
}

pub(crate) fn get_entry_cost(entry: &VerifiedEntry) -> u64 {
    entry.as_bytes().len().max(MIN_ENTRY_COST_BYTES) as u64
}

/// Not part of `Charge::cost_bytes`, because each retraction of a burst replaces the previous one.
fn get_retention_cost(entry: &VerifiedEntry) -> u64 {
    if entry.is_own_retraction() { OWN_RETRACTION_COST_BYTES } else { 0 }
}

/// The root key has no account, and its entries are not counted.
#[derive(Clone, Default)]
pub(crate) struct UsageTable {
    devices: HashMap<DeviceId, DeviceUsage>,
    used_bytes: HashMap<Account, u64>,
    current_device_counts: HashMap<MemberId, u64>,
}

impl UsageTable {
    /// Moves the entries of `device_id` to `account`. Returns whether the device was current before.
    pub fn assign_device(&mut self, device_id: DeviceId, account: Account, is_admin: bool) -> bool {
        let initial_usage = DeviceUsage::new(Account { is_current: false, ..account }, is_admin);
        let previous = self.devices.entry(device_id).or_insert(initial_usage).account;
        *self.current_device_counts.entry(previous.member_id).or_default() -= u64::from(previous.is_current);
        *self.current_device_counts.entry(account.member_id).or_default() += u64::from(account.is_current);
        self.update_device(device_id, |usage| (usage.account, usage.is_admin) = (account, is_admin));
        previous.is_current
    }

    pub fn add_entry(&mut self, entry: &VerifiedEntry) {
        self.update_device(entry.author(), |usage| {
            usage.add_entry(entry);
            usage.content_bytes += get_retention_cost(entry);
        });
    }

    /// Compaction drops no membership entry.
    pub fn remove_entry(&mut self, entry: &VerifiedEntry) {
        self.update_device(entry.author(), |usage| {
            usage.content_bytes -= get_entry_cost(entry) + get_retention_cost(entry)
        });
    }

    fn update_device(&mut self, device_id: DeviceId, update: impl FnOnce(&mut DeviceUsage)) {
        let Some(usage) = self.devices.get_mut(&device_id) else { return };
        *self.used_bytes.entry(usage.account).or_default() -= usage.get_cost();
        update(usage);
        *self.used_bytes.entry(usage.account).or_default() += usage.get_cost();
    }

    /// Returns `None` for an entry that is free.
    pub fn compute_charge(&self, entry: &VerifiedEntry, peer: Option<DeviceId>) -> Option<Charge> {
        let &DeviceUsage { account, is_admin, .. } = self.devices.get(&entry.author())?;
        let mut usage = DeviceUsage::new(account, is_admin);
        usage.add_entry(entry);
        let peer_usage = peer.and_then(|peer| self.devices.get(&peer));
        let is_forwarded = peer_usage.is_some_and(|usage| usage.account.member_id != account.member_id);
        let (cost_bytes, used_bytes) = (usage.get_cost(), self.get_used_bytes(account));
        let member_device_count = self.current_device_counts[&account.member_id];
        let retained_bytes = cost_bytes + get_retention_cost(entry);
        let kind = entry.kind();
        let charge =
            Charge { kind, account, cost_bytes, retained_bytes, used_bytes, member_device_count, peer, is_forwarded };
        (cost_bytes > 0).then_some(charge)
    }

    pub fn get_used_bytes(&self, account: Account) -> u64 {
        self.used_bytes.get(&account).copied().unwrap_or(0)
    }

    /// Returns the members whose current devices use at least `min_bytes`, sorted.
    pub fn list_members_above(&self, min_bytes: u64) -> Vec<MemberId> {
        let accounts = self.used_bytes.iter().filter(|(account, used)| account.is_current && **used >= min_bytes);
        let mut member_ids: Vec<_> = accounts.map(|(account, _)| account.member_id).collect();
        member_ids.sort_unstable();
        member_ids
    }
}
