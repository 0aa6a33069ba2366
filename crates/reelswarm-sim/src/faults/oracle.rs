//! What really happened, and the safety checks that compare each replica with it after every change.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::{DeviceId, Digest, FileId};
use reelswarm_log::{
    Audience, EntryId, EntryKind, FileDescription, FileState, GroupId, Holding, Log, Manifest, MemberId, Payload,
    RemovalTarget, VerifiedEntry,
};
use reelswarm_proto::durability::{DurabilityMessage, Operation};
use reelswarm_proto::replica::{ControlMessage, Replica, ShareState, WriteBatch};
use reelswarm_proto::sync::SyncState;

use super::discards::{DiscardStatus, check_discarded_state, derive_discard_status, strip_discards};
use super::leavers::has_current_device;
use super::projects::{RequestedMembers, has_removed_admin};
use super::versions::{VersionPaths, derive_lost_files};
use super::workload::Continuation;
use super::world::{FOUNDER_INDEX, World};
use super::{CheckResult, require};

/// How long a receipt for a destroyed pin can still justify a release: 10 s on the slowest clock, and a write.
const RECEIPT_LIFETIME: Duration = Duration::from_secs(15);

pub(super) struct FileRecord {
    pub sharer: MemberId,
    pub audience: Audience,
    /// As every device lists it.
    pub description: FileDescription,
    pub private_name: Option<String>,
    pub manifest: Manifest,
    pub is_saved: bool,
    /// A device of the sharer has issued a retraction, successfully or not.
    pub is_retraction_requested: bool,
    /// An admin has issued a discard, successfully or not.
    pub is_discard_requested: bool,
    /// The file that this one adopts.
    pub original_id: Option<FileId>,
    /// A disk has had the sharer's retraction. One that failed must end no pin.
    pub is_retraction_stored: bool,
    /// A disk has had a discard. That permits a machine to end its own pin, and only while its log shows the discard.
    is_discard_stored: bool,
    /// The machines that have a complete, synced and pinned copy.
    pub pinning_machines: BTreeSet<usize>,
    /// The machines that have asked for a successor since their last release. Their pins replace no lost one.
    releasing_machines: BTreeSet<usize>,
    /// The machines that have sent a receipt for their present pin, which a power loss must therefore not destroy.
    confirming_machines: BTreeSet<usize>,
    /// When faults or discards destroyed the pinned copies that have not been replaced.
    pin_loss_times: Vec<Duration>,
    /// The other pins that faults have destroyed.
    replaced_pin_count: usize,
    /// The devices that have ever had a complete, synced copy.
    pub past_holders: BTreeSet<DeviceId>,
    /// A machine of the sharing device has run without the copy that this device had sealed.
    has_sharer_lost_copy: bool,
    /// The members that have ever had the `Share` on disk.
    entry_members: BTreeSet<MemberId>,
    /// The machines that have written the `Share` to their present disk.
    pub entry_machines: BTreeSet<usize>,
    /// Another device than the sharer's could unwrap the key when it issued a receipt.
    has_key_holder: bool,
    /// The devices that were current in the view of an author while it wrapped the key.
    pub key_recipients: BTreeSet<DeviceId>,
    /// The members that had a device without the right to keys when the sharer wrapped the key.
    withheld_members: BTreeSet<MemberId>,
    /// The members that a removal kept off the project's roster then.
    excluded_members: BTreeSet<MemberId>,
    /// The devices that were current in the sharer's view for the whole of `FinishShare`.
    pub required_readers: BTreeSet<DeviceId>,
    /// The IDs of the processes that have seen a retraction.
    retracting_processes: BTreeSet<u64>,
    /// The IDs of the processes that have seen a discard.
    discarding_processes: BTreeSet<u64>,
}

impl FileRecord {
    pub fn new(
        file_id: FileId,
        sharer: MemberId,
        audience: Audience,
        mut description: FileDescription,
        manifest: Manifest,
        key_recipients: BTreeSet<DeviceId>,
    ) -> Self {
        let placeholder = format!("project-file-{}", &file_id.to_string()[..12]);
        let private_name = audience.project_id().map(|_| std::mem::replace(&mut description.name, placeholder));
        Self {
            sharer,
            audience,
            private_name,
            excluded_members: BTreeSet::new(),
            description,
            manifest,
            is_saved: false,
            is_retraction_requested: false,
            is_discard_requested: false,
            original_id: None,
            is_retraction_stored: false,
            is_discard_stored: false,
            pinning_machines: BTreeSet::new(),
            releasing_machines: BTreeSet::new(),
            confirming_machines: BTreeSet::new(),
            pin_loss_times: Vec::new(),
            replaced_pin_count: 0,
            past_holders: BTreeSet::new(),
            has_sharer_lost_copy: false,
            entry_members: BTreeSet::new(),
            entry_machines: BTreeSet::new(),
            has_key_holder: false,
            key_recipients,
            withheld_members: BTreeSet::new(),
            required_readers: BTreeSet::new(),
            retracting_processes: BTreeSet::new(),
            discarding_processes: BTreeSet::new(),
        }
    }

    pub fn record_copy_loss(&mut self, machine_index: usize, now: Duration) {
        self.pin_loss_times.extend(self.pinning_machines.remove(&machine_index).then_some(now));
    }

    /// A loss excuses no later shortage once its pin has been replaced and its receipts have expired.
    fn forget_repaired_losses(&mut self, now: Duration) {
        let pin_count = self.pinning_machines.difference(&self.releasing_machines).count();
        let mut missing_count = usize::from(self.description.copy_count).saturating_sub(pin_count);
        self.pin_loss_times.retain(|&time| {
            let is_missing = missing_count > 0;
            missing_count -= usize::from(is_missing);
            let is_replaced = !is_missing && now >= time + RECEIPT_LIFETIME;
            self.replaced_pin_count += usize::from(is_replaced);
            !is_replaced
        });
    }

    /// A power loss drops a new pin whose record is unsynced. If that pin had replaced a lost one, the loss counts again.
    fn record_start_without_pin(&mut self, machine_index: usize, now: Duration) {
        // Otherwise the result would depend on whether any check has run since the receipts of that loss expired.
        self.forget_repaired_losses(now);
        let is_unconfirmed =
            self.pinning_machines.contains(&machine_index) && !self.confirming_machines.contains(&machine_index);
        if is_unconfirmed && self.replaced_pin_count > 0 {
            self.replaced_pin_count -= 1;
            self.record_copy_loss(machine_index, now);
        }
    }

    /// Only a fault or a discard may take a saved file below its copy count.
    fn check_pin_count(&self, file_id: FileId, invariant: &str) -> CheckResult {
        let Self { pinning_machines, description: FileDescription { copy_count, .. }, .. } = self;
        let (is_protected, lost_pin_count) = (self.is_saved && !self.is_retraction_stored, self.pin_loss_times.len());
        require!(
            !is_protected || pinning_machines.len() + lost_pin_count >= usize::from(*copy_count),
            "{invariant}: saved file {file_id} is pinned on machines {pinning_machines:?} and faults destroyed \
             {lost_pin_count} pins, expected {copy_count} in total"
        );
        Ok(())
    }

    /// `base_log` is `log` without its discards.
    fn check_discard(&mut self, file_id: FileId, log: &Log, base_log: &Log, process_id: u64) -> CheckResult {
        let status =
            if self.is_discard_requested { derive_discard_status(log, file_id) } else { DiscardStatus::Absent };
        let (state, base_state) = (log.get_file_state(file_id), base_log.get_file_state(file_id));
        check_discarded_state(file_id, status, state, base_state)?;
        require!(
            state == base_state || !has_current_device(log, self),
            "P2: {file_id} is discarded, but its sharer has a current device"
        );
        if status != DiscardStatus::Absent {
            self.discarding_processes.insert(process_id);
        }
        // The sharer's retraction compacts the `Share`.
        require!(
            status != DiscardStatus::Absent
                || base_state.is_retracted()
                || !self.discarding_processes.contains(&process_id),
            "I13: the discard of {file_id} has disappeared"
        );
        Ok(())
    }

    /// `base_log` is `log` without its discards.
    fn check_listing(&mut self, file_id: FileId, log: &Log, base_log: &Log, process_id: u64) -> CheckResult {
        self.check_discard(file_id, log, base_log, process_id)?;
        let state = base_log.get_file_state(file_id);
        require!(state != FileState::Conflicted, "P2: {file_id} is conflicted, but its sharer signed one share");
        require!(
            !state.is_retracted() || self.is_retraction_requested,
            "P2: {file_id} is retracted, but not by its sharer"
        );
        if state.is_retracted() {
            self.retracting_processes.insert(process_id);
        }
        require!(
            state.is_retracted() || !self.retracting_processes.contains(&process_id) || has_rejection(log, file_id),
            "I13: {file_id} is {state} after its retraction"
        );
        require!(
            state != FileState::Voided || has_rejection(log, file_id),
            "I13: {file_id} is voided without a rejection"
        );
        if let Some(file) = log.get_file(file_id) {
            let has_true_manifest = file.manifest.is_none_or(|manifest| manifest == self.manifest);
            require!(
                has_true_manifest && file.description == self.description && file.sharer == self.sharer,
                "P2: {file_id} is listed with other properties than its sharer signed"
            );
        }
        for (holder, _) in log.list_holders(file_id) {
            require!(self.past_holders.contains(&holder), "P2: holder {holder} of {file_id} never had a complete copy");
        }
        Ok(())
    }
}

/// Whether an admin has rejected a device of the member that shared `file_id`, or one that admitted such a device.
fn has_rejection(log: &Log, file_id: FileId) -> bool {
    let device_ids = log.iter_member_names().map(|(device_id, _)| device_id);
    let sibling_ids =
        Vec::from_iter(device_ids.filter(|&id| log.get_member_id(id) == log.get_member_id(file_id.device())));
    let admissions = Vec::from_iter(sibling_ids.iter().flat_map(|&id| log.list_admission_chain(id)));
    log.iter_entries().any(|entry| {
        matches!(entry.decode_payload(), Some(Payload::Reject { device_id, .. })
            if sibling_ids.contains(&device_id) || admissions.iter().any(|entry| entry.author() == device_id))
    })
}

#[derive(Default)]
pub(super) struct Oracle {
    pub files: BTreeMap<FileId, FileRecord>,
    pub version_paths: VersionPaths,
    /// Every entry that has ever been on a disk.
    pub history: BTreeMap<EntryId, VerifiedEntry>,
    /// The entries that have reached the disk of another device than their author.
    pub published_entries: BTreeSet<EntryId>,
    /// The member and the inviter of each device whose admission a user has requested.
    pub inviters: BTreeMap<DeviceId, (MemberId, DeviceId)>,
    pub requested_members: RequestedMembers,
    /// The removals that admins have requested.
    pub removal_targets: BTreeSet<RemovalTarget>,
    /// The index digest of each entry set that some replica has had.
    index_digests: BTreeMap<Vec<EntryId>, Digest>,
    /// The entry set that was last checked, by process ID.
    checked_entry_ids: BTreeMap<u64, Vec<EntryId>>,
}

impl Oracle {
    pub fn get_file(&mut self, file_id: FileId) -> &mut FileRecord {
        self.files.get_mut(&file_id).expect("the simulator began this share")
    }

    /// Returns what the log of `replica` announces for its own device.
    pub fn list_own_holdings(&self, replica: &Replica) -> BTreeMap<FileId, Holding> {
        self.files.keys().map(|&file_id| (file_id, replica.log().get_holding(replica.device_id(), file_id))).collect()
    }

    pub fn record_disk_loss(&mut self, machine_index: usize, now: Duration) {
        for file in self.files.values_mut() {
            file.record_copy_loss(machine_index, now);
            file.entry_machines.remove(&machine_index);
        }
    }

    /// Returns whether an admin has requested the removal of `device_id` or of a device in its admission chain.
    fn may_be_removed(&self, device_id: DeviceId) -> bool {
        self.inviters.get(&device_id).is_some_and(|&(member_id, inviter)| {
            self.removal_targets.contains(&RemovalTarget::Device(device_id))
                || self.removal_targets.contains(&RemovalTarget::Member(member_id))
                || self.may_be_removed(inviter)
        })
    }

    fn check_log(&mut self, log: &Log, group_id: GroupId, founder_id: DeviceId, process_id: u64) -> CheckResult {
        let entry_ids: Vec<_> = log.iter_entries().map(VerifiedEntry::id).collect();
        if self.checked_entry_ids.insert(process_id, entry_ids.clone()).as_ref() == Some(&entry_ids) {
            return Ok(());
        }
        let digest = log.compute_index_digest();
        require!(*self.index_digests.entry(entry_ids).or_insert(digest) == digest, "I1: one entry set has two indexes");
        for device_id in log.iter_current_device_ids() {
            let is_invited = device_id == founder_id || self.inviters.contains_key(&device_id);
            require!(is_invited, "P2: device {device_id} is current, but nobody with authority admitted it");
        }
        for &device_id in self.inviters.keys().chain([&founder_id]) {
            let is_justified = !log.is_removed(device_id) || self.may_be_removed(device_id);
            require!(is_justified, "P2: device {device_id} is removed, but not by an admin");
        }
        let lost_ids = derive_lost_files(log);
        for (&file_id, file) in &self.files {
            let is_lost = lost_ids.contains(&file_id);
            require!(log.is_share_lost(file_id) == is_lost, "P1: {file_id} has is_lost={is_lost} by its entries");
            require!(!is_lost || file.has_sharer_lost_copy, "P2: {file_id} is lost, but its sharer has kept its copy");
        }
        self.version_paths.check_log(log, &lost_ids)?;
        let stripped_log = strip_discards(log, group_id);
        let base_log = stripped_log.as_ref().unwrap_or(log);
        self.files.iter_mut().try_for_each(|(&file_id, file)| file.check_listing(file_id, log, base_log, process_id))
    }
}

impl World {
    pub fn store_batch(&mut self, machine_index: usize, batch: WriteBatch) {
        let machine = &mut self.machines[machine_index];
        let has_entries = !batch.inserted_entries.is_empty();
        let has_loss = batch.inserted_entries.iter().any(|entry| entry.kind() == EntryKind::Loss);
        for entry in machine.disk.apply_batch(batch) {
            if entry.kind() == EntryKind::Share {
                let file = self.oracle.get_file(entry.file_id().expect("a share names its file"));
                file.entry_members.insert(machine.device.member_id);
                file.entry_machines.insert(machine_index);
            }
            if entry.author() != machine.device.device_id && entry.author() != self.root_key.device_id() {
                self.oracle.published_entries.insert(entry.id());
            }
            self.oracle.history.insert(entry.id(), entry);
        }
        let stored_log = LazyCell::new(|| machine.disk.load_log(self.group_id));
        let stripped_log = LazyCell::new(|| strip_discards(&stored_log, self.group_id));
        for (&file_id, file) in self.oracle.files.iter_mut().filter(|_| has_entries) {
            if file.is_retraction_requested && !file.is_retraction_stored {
                let base_log = stripped_log.as_ref().unwrap_or(&stored_log);
                file.is_retraction_stored = base_log.get_file_state(file_id).is_retracted();
            }
            if file.is_discard_requested && !file.is_discard_stored {
                file.is_discard_stored = derive_discard_status(&stored_log, file_id) != DiscardStatus::Absent;
            }
        }
        if has_loss {
            self.count_event("check.LossStored");
        }
    }

    /// Records the devices to which the running commands of `machine_index` may and must give a file key.
    pub fn record_key_recipients(&mut self, machine_index: usize) {
        let process = self.machines[machine_index].get_process();
        let log = process.replica.log();
        let own_id = process.replica.device_id();
        let iter_recipients = |audience| {
            let is_recipient = move |id| log.may_receive_keys(id) && log.is_in_audience(audience, id);
            log.iter_current_device_ids().filter(move |&id| id == own_id || is_recipient(id))
        };
        let record_omissions = |file: &mut FileRecord| {
            let device_ids = log.iter_member_names().map(|(device_id, _)| device_id);
            let device_ids =
                device_ids.filter(|&id| !log.may_receive_keys(id) && log.is_in_audience(file.audience, id));
            file.withheld_members.extend(Vec::from_iter(device_ids.filter_map(|id| log.get_member_id(id))));
            if let Some(project) = file.audience.project_id().and_then(|id| log.get_projects().get_project(id)) {
                file.excluded_members.extend(&project.added_ids - &project.roster);
                // The log may lack the admission of a member that is on the roster.
                file.withheld_members.extend(&project.roster - &log.list_audience_members(file.audience));
            }
        };
        // A device of the sharer passes a withheld key on once it sees the reinstatement.
        let own_member_id = log.get_member_id(own_id);
        for file in self.oracle.files.values_mut().filter(|file| Some(file.sharer) == own_member_id) {
            let excluded_members = file.excluded_members.iter().filter(|_| has_removed_admin(log));
            for &member_id in file.withheld_members.iter().chain(excluded_members) {
                file.key_recipients
                    .extend(iter_recipients(file.audience).filter(|&id| log.get_member_id(id) == Some(member_id)));
            }
        }
        for continuation in process.commands.values_mut() {
            let (audience, recipients) = match continuation {
                Continuation::BeginShare { audience, key_recipients, .. } => (*audience, key_recipients),
                Continuation::FinishShare(file_id) => {
                    let file = self.oracle.get_file(*file_id);
                    file.required_readers
                        .retain(|&id| log.may_receive_keys(id) && log.is_in_audience(file.audience, id));
                    record_omissions(file);
                    (file.audience, &mut file.key_recipients)
                }
                Continuation::Reshare(file_id)
                    if log.get_member_id(process.replica.device_id()) == Some(self.oracle.files[file_id].sharer) =>
                {
                    let file = self.oracle.get_file(*file_id);
                    record_omissions(file);
                    (file.audience, &mut file.key_recipients)
                }
                _ => continue,
            };
            recipients.extend(iter_recipients(audience));
        }
    }

    /// A process that was ready for lack of peers must reconcile once it learns of a device that it has not just admitted.
    pub fn check_readiness(&mut self, machine_index: usize) -> CheckResult {
        let process = self.machines[machine_index].get_process();
        let is_ready = process.replica.get_sync_state() == SyncState::Ready;
        let device_count = process.replica.log().current_device_count();
        process.has_been_ready |= is_ready;
        if std::mem::replace(&mut process.is_only_device, device_count == 1)
            && device_count > 1
            && !process.commands.values().any(|continuation| matches!(continuation, Continuation::Admit(_)))
        {
            require!(!is_ready, "I4: machine {machine_index} is ready although its disk had forgotten every peer");
            (process.has_been_ready, process.initial_holdings) =
                (false, self.oracle.list_own_holdings(&process.replica));
            self.count_event("check.ForgottenPeers");
        }
        Ok(())
    }

    pub fn check_replica(&mut self, machine_index: usize) -> CheckResult {
        self.record_key_recipients(machine_index);
        let founder_id = self.machines[FOUNDER_INDEX].device.device_id;
        let process = self.machines[machine_index].get_process();
        let result = self.oracle.check_log(process.replica.log(), self.group_id, founder_id, process.process_id);
        result.map_err(|violation| format!("{violation}, on machine {machine_index}"))?;
        self.check_pins(machine_index)?;
        self.check_saved_shares(machine_index)
    }

    pub fn record_unsynced_pins(&mut self, machine_index: usize) {
        let replica = self.machines[machine_index].get_replica();
        for (&file_id, file) in &mut self.oracle.files {
            if !replica.get_local_copy(file_id).is_some_and(|copy| copy.is_pinned) {
                file.record_start_without_pin(machine_index, self.now);
            }
        }
    }

    pub fn check_pins(&mut self, machine_index: usize) -> CheckResult {
        let machine = &self.machines[machine_index];
        let (mut changes, mut expired_ids) = (Vec::new(), Vec::new());
        for (&file_id, file) in &mut self.oracle.files {
            let is_pinned = machine.disk.has_committed_copy(file_id)
                && machine.get_replica().get_local_copy(file_id).is_some_and(|copy| copy.is_pinned);
            file.has_sharer_lost_copy |= machine.device.device_id == file_id.device()
                && file.past_holders.contains(&file_id.device())
                && !machine.disk.has_committed_copy(file_id);
            file.forget_repaired_losses(self.now);
            let machines = &mut file.pinning_machines;
            let has_changed = if is_pinned { machines.insert(machine_index) } else { machines.remove(&machine_index) };
            if has_changed && !is_pinned {
                let state = machine.get_replica().log().get_file_state(file_id);
                file.pin_loss_times
                    .extend((file.is_discard_stored && state == FileState::Retracted).then_some(self.now));
                // A handover that began before a discard can end after it.
                expired_ids.extend((!file.releasing_machines.remove(&machine_index)).then_some(file_id));
            }
            if has_changed {
                file.confirming_machines.remove(&machine_index);
                changes.push((file_id, if is_pinned { "check.PinCreated" } else { "check.PinReleased" }));
            }
            file.check_pin_count(file_id, "I11")?;
        }
        for (file_id, name) in changes {
            self.trace_event(machine_index, format_args!("{name} {file_id:?}"));
            self.count_event(name);
        }
        expired_ids.into_iter().try_for_each(|file_id| self.check_expiry(machine_index, file_id))
    }

    fn check_saved_shares(&mut self, machine_index: usize) -> CheckResult {
        let replica = self.machines[machine_index].get_replica();
        let is_saved =
            |file_id| replica.get_share_status(file_id).is_some_and(|status| status.state == ShareState::Saved);
        let files = self.oracle.files.iter().filter(|(file_id, file)| !file.is_saved && is_saved(**file_id));
        for file_id in files.map(|(file_id, _)| *file_id).collect::<Vec<_>>() {
            self.trace_event(machine_index, format_args!("saved {file_id:?}"));
            self.count_event("check.Saved");
            let file = self.oracle.get_file(file_id);
            file.is_saved = true;
            let member_count = file.entry_members.iter().filter(|&&member_id| member_id != file.sharer).count();
            require!(
                member_count >= 2 || file.is_retraction_stored,
                "I10: {file_id} is saved with its entry on disk at {member_count} other members"
            );
            require!(
                file.has_key_holder || file.is_retraction_stored,
                "I10: {file_id} is saved, but no other device has its key"
            );
            file.check_pin_count(file_id, "I10")?;
        }
        Ok(())
    }

    /// Checks a receipt against its issuer's disk at the moment it is sent.
    pub fn check_message(&mut self, machine_index: usize, peer: DeviceId, bytes: &[u8]) -> CheckResult {
        let message = ControlMessage::from_bytes(bytes).ok_or("a replica sends a malformed message")?;
        let ControlMessage::Durability(message) = message else { return Ok(()) };
        self.trace_event(machine_index, format_args!("sends to {peer:?} {message:?}"));
        if let DurabilityMessage::Request { file_id, operation: Operation::Takeover, .. } = message {
            self.oracle.get_file(file_id).releasing_machines.insert(machine_index);
        }
        let DurabilityMessage::Reply { file_id, receipt: Some(receipt), .. } = message else { return Ok(()) };
        self.count_event("check.Receipt");
        let (machine, file) = (&mut self.machines[machine_index], self.oracle.get_file(file_id));
        require!(
            machine.get_process().has_been_ready,
            "I4: machine {machine_index} issues a receipt before it reconciles"
        );
        let stored_log = machine.disk.load_log(self.group_id);
        let stored_log = strip_discards(&stored_log, self.group_id).unwrap_or(stored_log);
        // A retraction can share the transaction that the receipt waited for.
        let is_withdrawn = stored_log.get_file_state(file_id) == FileState::Retracted;
        require!(
            is_withdrawn || stored_log.has_dependencies(file_id),
            "I10: machine {machine_index} issues a receipt for {file_id} before the entries are on disk"
        );
        require!(
            receipt.claim.pin_id.is_none() || file.past_holders.contains(&machine.device.device_id),
            "I10: machine {machine_index} issues a receipt for {file_id} before the ciphertext is on disk"
        );
        file.confirming_machines.extend(receipt.claim.pin_id.map(|_| machine_index));
        file.has_key_holder = file.has_key_holder
            || (machine.device.device_id != file_id.device() && machine.get_replica().unwrap_file_key(file_id).is_ok());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use reelswarm_crypto::{SealedDigest, ShareKind};

    use super::*;

    /// Machine 2 loses one of two pins at time zero. Machine 1 replaces it, and starts without that pin at `start_time`.
    fn check_restart(has_sent_receipt: bool, start_time: Duration) -> CheckResult {
        let file_id = FileId::from_bytes([1; FileId::LENGTH]);
        let description = FileDescription {
            name: "cut.mov".into(),
            size_bytes: 0,
            kind: ShareKind::File,
            tags: Vec::new(),
            copy_count: 2,
            shared_at_unix_seconds: 0,
        };
        let manifest = Manifest { root: Digest::from_bytes([0; _]), sealed_digest: SealedDigest::from_bytes([0; _]) };
        let sharer = MemberId::from_founder(file_id.device());
        let mut file = FileRecord::new(file_id, sharer, Audience::Everyone, description, manifest, BTreeSet::new());
        (file.is_saved, file.pinning_machines) = (true, BTreeSet::from([2, 3]));
        file.record_copy_loss(2, Duration::ZERO);
        file.pinning_machines.insert(1);
        file.confirming_machines.extend(has_sent_receipt.then_some(1));

        file.record_start_without_pin(1, start_time);
        file.forget_repaired_losses(start_time);
        file.pinning_machines.remove(&1);
        file.check_pin_count(file_id, "I11")
    }

    #[test]
    fn loss_counts_again_only_if_its_replacement_had_no_receipt() {
        assert_eq!(check_restart(false, RECEIPT_LIFETIME / 2), Ok(()));
        assert_eq!(check_restart(false, RECEIPT_LIFETIME), Ok(()));
        assert!(check_restart(true, RECEIPT_LIFETIME).is_err());
    }
}
