//! Read-only views of the local copies and of the group's pins.

use reelswarm_crypto::{FileId, FileKey};
use reelswarm_log::{EntryKind, File, FileState, Log, VerifiedEntry};

use super::policy::get_required_copy_count;
use super::{Context, CopyLocation, Durability, FileDurability, LocalCopy, RecoverableFile, StorageStatus};
use crate::error::ReplicaError;

impl Durability {
    /// A damaged copy is still served: two damaged holders may have every piece between them.
    pub fn may_serve(&self, file_id: FileId, log: &Log) -> bool {
        let state = log.get_file_state(file_id);
        let is_held = self.copies.get(&file_id).is_some_and(|copy| copy.record.is_seeded || copy.is_pinned());
        self.is_sealing(file_id, state) || (state == FileState::Live && is_held)
    }

    pub fn get_local_copy(&self, file_id: FileId) -> Option<LocalCopy> {
        self.copies.get(&file_id).map(|copy| LocalCopy {
            file_id,
            size_bytes: copy.record.size_bytes,
            is_complete: copy.is_complete,
            is_seeded: copy.record.is_seeded && copy.record.retention.is_none(),
            is_pinned: copy.is_pinned(),
            is_releasing: copy.is_pinned() && (copy.record.is_release_requested || self.is_draining),
            is_fetching: self.fetches.contains_key(&file_id),
        })
    }

    pub fn list_local_copies(&self) -> Vec<LocalCopy> {
        self.copies.keys().filter_map(|&file_id| self.get_local_copy(file_id)).collect()
    }

    pub fn get_storage_status(&self, log: &Log) -> StorageStatus {
        let pinned_copies = self.copies.iter().filter(|(_, copy)| copy.is_pinned() || copy.is_unrecorded);
        let pinned_states = pinned_copies.clone().map(|(&file_id, _)| log.get_file_state(file_id));
        // A voided share is not withdrawn: an admin can restore it, and this pin may be its last copy.
        let is_withdrawn = |state: &FileState| matches!(state, FileState::Retracted | FileState::Conflicted);
        StorageStatus {
            quota_bytes: self.settings.quota_bytes,
            used_bytes: self.used_bytes,
            pinned_bytes: pinned_copies.map(|(_, copy)| copy.record.size_bytes).sum(),
            copy_count: self.copies.len(),
            pinned_copy_count: pinned_states.clone().filter(|state| !is_withdrawn(state)).count(),
            voided_copy_count: pinned_states.filter(|&state| state == FileState::Voided).count(),
            is_draining: self.is_draining,
        }
    }

    pub fn describe_file(&self, file: File, context: Context) -> FileDurability {
        let locate_copy = |(device_id, holding): (_, reelswarm_log::Holding)| CopyLocation {
            device_id,
            site: context.get_site(device_id).to_owned(),
            is_pinned: holding.is_pinned,
            is_seeded: holding.is_seeded,
            is_unreachable: self.absence.is_unreachable(device_id),
        };
        let mut copies: Vec<_> = context.log.list_holders(file.file_id).into_iter().map(locate_copy).collect();
        copies.sort_by(|left, right| left.site.cmp(&right.site));
        FileDurability {
            risk: self.describe_risk(&file, context.log),
            file_id: file.file_id,
            size_bytes: file.description.size_bytes,
            required_copy_count: get_required_copy_count(&file.description),
            name: file.description.name,
            pinned_copy_count: copies
                .iter()
                .filter(|copy| copy.is_pinned && !self.absence.is_absent(copy.device_id))
                .count(),
            copies,
        }
    }

    /// Returns the live files that have too few pins, those with the fewest first.
    pub fn list_files_at_risk(&self, context: Context) -> Vec<FileDurability> {
        let files = context.log.iter_files(|state| state == FileState::Live);
        let files = files.filter(|file| self.describe_risk(file, context.log).is_some());
        let mut files: Vec<_> = files.map(|file| self.describe_file(file, context)).collect();
        files.sort_by_cached_key(|file| (file.pinned_copy_count, file.name.clone(), file.file_id));
        files
    }

    fn describe_risk(&self, file: &File, log: &Log) -> Option<String> {
        let (pinners, required_count) = (log.list_pinners(file.file_id), get_required_copy_count(&file.description));
        let absent_count = pinners.iter().filter(|&&device_id| self.absence.is_absent(device_id)).count();
        let present_count = pinners.len() - absent_count;
        (present_count < required_count).then(|| match absent_count {
            0 => format!("{present_count} of {required_count} required copies are pinned"),
            _ => format!(
                "{present_count} of {required_count} required copies are pinned, and {absent_count} on absent devices"
            ),
        })
    }

    pub fn list_recoverable_files(&self, context: Context) -> Vec<RecoverableFile> {
        self.copies.keys().filter_map(|&file_id| Some(self.find_recoverable_file(file_id, context)?.0)).collect()
    }

    pub fn get_recovery(&self, file_id: FileId, context: Context) -> Result<(RecoverableFile, FileKey), ReplicaError> {
        let (file, entries) =
            self.find_recoverable_file(file_id, context).ok_or(ReplicaError::NotRecoverable(file_id))?;
        let file_key =
            context.keyring.recover_file_key(context.log, &entries).ok_or(ReplicaError::NoFileKey(file_id))?;
        Ok((file, file_key))
    }

    fn find_recoverable_file(
        &self,
        file_id: FileId,
        context: Context,
    ) -> Option<(RecoverableFile, Vec<VerifiedEntry>)> {
        // Reported damage may have been a transient read error, so only the recovery itself decides completeness.
        let retention = self.copies.get(&file_id)?.record.retention.as_ref()?;
        // A sibling's retraction leaves the entries in the log.
        let mut entries = context.log.list_file_entries(file_id);
        entries.extend(retention.entries.iter().filter_map(|bytes| VerifiedEntry::from_trusted_bytes(bytes).ok()));
        let (description, manifest) = entries.iter().find(|entry| entry.kind() == EntryKind::Share)?.describe_file()?;
        let manifest = manifest?;
        let file = RecoverableFile {
            file_id,
            name: description.name,
            size_bytes: description.size_bytes,
            kind: description.kind,
            manifest_root: manifest.root,
            sealed_digest: manifest.sealed_digest,
            remaining_grace_period: self.get_remaining_grace_period(retention, context.now),
        };
        Some((file, entries))
    }
}
