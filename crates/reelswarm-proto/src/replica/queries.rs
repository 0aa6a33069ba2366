//! Read-only access to a replica's state.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId, FileKey};
use reelswarm_log::{Author, FileRef, Log, PrivateDescription, VerifiedEntry, VersionError, are_names_equivalent};

use super::{Backlog, FileDurability, LocalCopy, RecoverableFile, Replica, ReplicaError, ShareStatus, StorageStatus};
use crate::durability::NeededCopies;
use crate::sync::{IndexOrigin, SyncState, Synchronizer};

impl Replica {
    pub fn device_id(&self) -> DeviceId {
        self.core.device_id
    }

    pub fn log(&self) -> &Log {
        &self.core.log
    }

    pub fn synchronizer(&self) -> &Synchronizer {
        &self.core.synchronizer
    }

    /// For checks such as [`Author::check_invitation`]. Only commands add entries.
    pub fn get_author(&self) -> Author<'_> {
        self.core.get_author()
    }

    /// Unlike [`Synchronizer::get_state`], also reports the catch-up after a short suspension.
    pub fn get_sync_state(&self) -> SyncState {
        match self.core.synchronizer.get_state() {
            SyncState::Ready if self.core.synchronizer.is_resuming() => SyncState::Syncing,
            state => state,
        }
    }

    /// Whether this process has caught up with another device, or knows of none.
    pub fn has_reconciled(&self) -> bool {
        self.core.has_reconciled
    }

    /// As [`Self::has_reconciled`], but false again after a suspension, until the next reconciliation.
    pub fn has_reconciled_since_resume(&self) -> bool {
        self.core.has_reconciled && !self.core.synchronizer.is_resuming()
    }

    /// A backup from before the first join cannot be told from a group of one device, and has no address to dial.
    pub fn is_restored_alone(&self) -> bool {
        self.is_restored && self.core.log.current_device_count() == 1
    }

    /// Whether the index is a backup's that has not caught up, so that it may lack a `project remove` or `project require`
    /// that this device had seen.
    pub fn may_have_restored_rosters(&self) -> bool {
        self.core.synchronizer.get_index_origin() == IndexOrigin::Empty && !self.core.log.get_projects().is_empty()
    }

    pub fn is_removed(&self) -> bool {
        self.core.log.is_removed(self.core.device_id) || self.core.log.is_finalized(self.core.device_id)
    }

    /// Whether another running process has this device's keys.
    pub fn is_clone_detected(&self) -> bool {
        self.registers.is_clone_detected()
    }

    /// Returns the cause if the last write failed.
    pub fn get_write_error(&self) -> Option<&str> {
        self.writer.get_error()
    }

    pub fn unwrap_file_key(&self, file_id: FileId) -> Result<FileKey, ReplicaError> {
        let log = &self.core.log;
        self.core.keyring.unwrap_file_key(log, file_id).ok_or_else(|| {
            let audience = log.get_file_audience(file_id);
            match audience.project_id().and_then(|project_id| log.get_projects().get_project(project_id)) {
                Some(project) if !log.is_in_audience(audience, self.core.device_id) => {
                    ReplicaError::OutsideProject { file_id, project: project.name.clone() }
                }
                _ => ReplicaError::NoFileKey(file_id),
            }
        })
    }

    /// Whether `file_id` is listed, or this device has its key, only through an unconfirmed entry. Only a request that
    /// names its full ID may then deliver it (I13).
    pub fn is_delivery_unconfirmed(&self, file_id: FileId) -> bool {
        let log = &self.core.log;
        log.get_file_state(file_id).is_listed()
            && (log.is_file_unconfirmed(file_id) || self.core.keyring.is_file_key_unconfirmed(log, file_id))
    }

    /// Whether a retraction that is not valid has compacted a share that `selector` matches, which no device has
    /// republished yet.
    pub fn has_compacted_share(&self, selector: &str) -> bool {
        self.maintenance.compacted_entries.iter_entries().any(|entry| {
            let has_private_name = || {
                let entries = self.maintenance.compacted_entries.iter_entries();
                let entries = Vec::from_iter(entries.filter(|other| other.file_id() == entry.file_id()).cloned());
                self.open_description(entry, &entries)
                    .is_some_and(|private| are_names_equivalent(&private.name, selector))
            };
            self.core.log.is_wrongly_compacted(entry)
                && (entry.view_file().is_some_and(|file| file.matches_selector(selector))
                    || (entry.read_project_id().is_some() && has_private_name()))
        })
    }

    /// Decrypts the name and tags in the `Offer` or `Share` of a project file, which the log may have dropped. The key may
    /// come from any retained entry of that file, or from `kept_entries`.
    pub fn open_description(
        &self,
        entry: &VerifiedEntry,
        kept_entries: &[VerifiedEntry],
    ) -> Option<PrivateDescription> {
        let (log, file_id) = (&self.core.log, entry.file_id()?);
        self.core.keyring.open_description(log, entry, || {
            let mut entries = [kept_entries, &log.list_file_entries(file_id)].concat();
            entries.extend((!entries.contains(entry)).then(|| entry.clone()));
            entries
        })
    }

    /// Returns for how much longer a share that a removed device has erased may still be republished, and be
    /// selected instead of `file_id`.
    pub fn get_republication_wait(&self, file_id: FileId) -> Option<Duration> {
        self.maintenance.erased_files.get_remaining_time(file_id, &self.core)
    }

    /// Returns the pins that may still be of an erased later version of `file_id` after that wait, with their holders.
    pub fn list_awaited_pins(&self, file_id: FileId) -> BTreeMap<FileRef, Vec<DeviceId>> {
        self.maintenance.erased_files.list_awaited_pins(file_id, &self.core.log)
    }

    /// Also fails while a retraction that is not valid has compacted a later version, which no device has republished yet.
    pub fn select_latest_version(&self, file_id: FileId) -> Result<FileId, VersionError> {
        self.core.log.select_latest_version(file_id, self.maintenance.compacted_entries.iter_entries())
    }

    /// Unwraps the key of a retracted file from the `entries` that a holder has kept.
    pub fn recover_file_key(&self, entries: &[VerifiedEntry]) -> Option<FileKey> {
        self.core.keyring.recover_file_key(&self.core.log, entries)
    }

    /// Returns the `Share` and `Grant` entries of `file_id`, if its local copy is in the grace period.
    pub fn list_recovery_entries(&self, file_id: FileId) -> Option<Vec<VerifiedEntry>> {
        self.durability.find_recoverable_file(file_id, self.core.get_context()).map(|(_, entries)| entries)
    }

    /// Whether the local copy may be served: this device is sealing the file, or seeds or pins it while it is live.
    pub fn may_serve(&self, file_id: FileId) -> bool {
        self.durability.may_serve(file_id, &self.core.log)
    }

    /// Returns `None` unless this device shared `file_id`.
    pub fn get_share_status(&self, file_id: FileId) -> Option<ShareStatus> {
        self.durability.get_share_status(file_id, self.core.get_context())
    }

    pub fn is_share_saved(&self, file_id: FileId) -> bool {
        self.get_share_status(file_id).is_some_and(|status| status.state == super::ShareState::Saved)
    }

    /// Returns the devices whose receipts have just saved `file_id`, and whose pins have not reached the log yet.
    pub fn list_unannounced_pinners(&self, file_id: FileId) -> Vec<DeviceId> {
        self.durability.list_unannounced_pinners(file_id)
    }

    /// Returns the `run_id` of the shares that this process starts.
    pub fn get_run_id(&self) -> u64 {
        self.next_share_number.run_id
    }

    pub fn list_pending_shares(&self) -> Vec<FileId> {
        self.durability.list_pending_shares(&self.core.log)
    }

    pub fn get_file_durability(&self, file_id: FileId) -> Option<FileDurability> {
        self.core.log.get_file(file_id).map(|file| self.durability.describe_file(file, self.core.get_context()))
    }

    pub fn list_files_at_risk(&self, file_ids: &[FileId]) -> Vec<FileDurability> {
        self.durability.list_files_at_risk(file_ids, false, self.core.get_context())
    }

    /// Like [`Self::list_files_at_risk`], with the files that the loss of one site would leave without a pin.
    pub fn list_weakly_held_files(&self, file_ids: &[FileId]) -> Vec<FileDurability> {
        self.durability.list_files_at_risk(file_ids, true, self.core.get_context())
    }

    pub fn get_local_copy(&self, file_id: FileId) -> Option<LocalCopy> {
        self.durability.get_local_copy(file_id)
    }

    pub fn list_local_copies(&self) -> Vec<LocalCopy> {
        self.durability.list_local_copies()
    }

    /// Checks that an output would fit on the store's volume as last measured, and changes nothing.
    pub fn check_output_space(&self, file_id: FileId, size_bytes: u64, may_evict: bool) -> Result<(), ReplicaError> {
        self.durability.copies.check_output_space(file_id, size_bytes, may_evict, self.core.now)
    }

    pub fn get_storage_status(&self) -> StorageStatus {
        self.durability.get_storage_status(&self.core.log)
    }

    pub fn count_needed_copies(&self) -> NeededCopies {
        self.durability.count_needed_copies(&self.core.log)
    }

    /// Takes time proportional to the number of local copies.
    pub fn get_backlog(&self) -> Backlog {
        self.durability.get_backlog()
    }

    pub fn list_recoverable_files(&self) -> Vec<RecoverableFile> {
        self.durability.list_recoverable_files(self.core.get_context())
    }
}
