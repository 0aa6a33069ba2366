//! Read-only views of the local copies and of the group's pins.

use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{EntryKind, File, FileState, Log, VerifiedEntry};

use super::copies::CopyState;
use super::policy::get_required_copy_count;
use super::{
    Context, CopyLocation, Durability, FileDurability, LocalCopy, NeededCopies, RecoverableFile, StorageStatus,
    is_replicated,
};

impl Durability {
    /// A damaged copy is still served: two damaged holders may have every piece between them.
    pub fn may_serve(&self, file_id: FileId, log: &Log) -> bool {
        let state = log.get_file_state(file_id);
        let is_held = self.copies.get_copy(file_id).is_some_and(|copy| copy.is_seeded() || copy.is_pinned());
        self.is_sealing(file_id, state) || (is_replicated(state) && is_held)
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    pub fn grace_period(&self) -> Duration {
        self.settings.grace_period
    }

    pub fn is_absent(&self, device_id: DeviceId) -> bool {
        self.detector.is_absent(device_id)
    }

    pub fn get_silence(&self, device_id: DeviceId, context: Context) -> Duration {
        self.detector.get_silence(device_id, context)
    }

    pub(crate) fn get_contact_age(&self, device_id: DeviceId, now: Duration) -> Duration {
        self.detector.get_contact_age(device_id, now)
    }

    /// Whether the user has run `unseed` since `file_id` was last seeded or pinned here.
    pub fn is_declined(&self, file_id: FileId) -> bool {
        self.declined_files.is_declined(file_id)
    }

    pub fn get_local_copy(&self, file_id: FileId) -> Option<LocalCopy> {
        self.copies.get_copy(file_id).map(|copy| LocalCopy {
            file_id,
            size_bytes: copy.size_bytes(),
            is_complete: copy.is_complete(),
            has_output: copy.has_output(),
            is_seeded: copy.is_seeded() && copy.retention().is_none(),
            is_pinned: copy.is_pinned(),
        })
    }

    pub fn list_local_copies(&self) -> Vec<LocalCopy> {
        self.copies.iter_file_ids().filter_map(|file_id| self.get_local_copy(file_id)).collect()
    }

    fn iter_pinned_copies(&self, log: &Log) -> impl Iterator<Item = (FileId, &CopyState)> {
        self.copies.iter_copies().filter(|&(file_id, copy)| {
            // The sharer pins its copy when sealing ends.
            copy.is_pinned()
                || copy.is_unrecorded()
                || (self.is_from_this_run(file_id) && self.is_sealing(file_id, log.get_file_state(file_id)))
        })
    }

    pub fn get_storage_status(&self, log: &Log) -> StorageStatus {
        let allocated_pins = self.iter_pinned_copies(log).filter(|(_, copy)| !copy.is_unallocated);
        StorageStatus {
            quota_bytes: self.settings.quota_bytes,
            used_bytes: self.copies.used_bytes(),
            pinned_bytes: allocated_pins.map(|(_, copy)| copy.size_bytes()).sum(),
            available_bytes: self.copies.get_available_bytes(),
            is_draining: self.is_draining,
        }
    }

    /// Looks up the file of every pin.
    pub fn count_needed_copies(&self, log: &Log) -> NeededCopies {
        let last_copies = self.copies.iter_copies().filter(|(_, copy)| copy.is_last_unpinned_copy());
        let mut counts = NeededCopies { copy_count: last_copies.count(), voided_count: 0 };
        for (file_id, copy) in self.iter_pinned_copies(log) {
            let state = log.get_file_state(file_id);
            // A voided share is not withdrawn: an admin can restore it, and this pin may be its last copy.
            counts.copy_count += usize::from(match state {
                FileState::Retracted => {
                    (copy.is_complete() || copy.is_inaccessible) && copy.has_share_entry(file_id, log)
                }
                state => state != FileState::Conflicted,
            });
            counts.voided_count += usize::from(state == FileState::Voided);
        }
        counts
    }

    pub fn describe_file(&self, file: File, context: Context) -> FileDurability {
        let counted_ids = self.list_counted_pinners(file.file_id, context);
        let locate_copy = |(device_id, holding): (_, reelswarm_log::Holding)| CopyLocation {
            device_id,
            site: context.get_site(device_id).to_owned(),
            is_pinned: holding.is_pinned,
            is_seeded: holding.is_seeded,
            is_counted: counted_ids.contains(&device_id),
            outage_duration: self.detector.get_outage_duration(device_id, context),
        };
        let mut copies: Vec<_> = context.log.list_holders(file.file_id).into_iter().map(locate_copy).collect();
        copies.sort_by(|left, right| left.site.cmp(&right.site));
        FileDurability {
            file_id: file.file_id,
            size_bytes: file.description.size_bytes,
            required_copy_count: get_required_copy_count(&file.description),
            name: file.description.name,
            pinned_copy_count: counted_ids.len(),
            is_single_machine: context.planner.is_single_machine(),
            is_single_site: !counted_ids.is_empty() && context.planner.is_in_one_site(&counted_ids),
            copies,
        }
    }

    /// Returns those of `file_ids` that are live and have too few pins, or with `includes_single_site` too few sites.
    pub fn list_files_at_risk(
        &self,
        file_ids: &[FileId],
        includes_single_site: bool,
        context: Context,
    ) -> Vec<FileDurability> {
        let files = file_ids.iter().filter_map(|&file_id| context.log.get_file(file_id));
        let files = files.filter(|file| file.state == FileState::Live).filter(|file| {
            let counted_ids = self.list_counted_pinners(file.file_id, context);
            counted_ids.len() < get_required_copy_count(&file.description)
                || (includes_single_site && context.planner.is_in_one_site(&counted_ids))
        });
        files.map(|file| self.describe_file(file, context)).collect()
    }

    fn list_counted_pinners(&self, file_id: FileId, context: Context) -> Vec<DeviceId> {
        let mut counted_ids = Vec::new();
        for device_id in context.log.list_pinners(file_id) {
            if self.detector.is_counted(device_id, context)
                && !self.is_pin_in_doubt(file_id, device_id)
                && context.planner.rank_location(device_id, &counted_ids).adds_machine
            {
                counted_ids.push(device_id);
            }
        }
        counted_ids
    }

    pub fn list_recoverable_files(&self, context: Context) -> Vec<RecoverableFile> {
        self.copies
            .iter_file_ids()
            .filter_map(|file_id| Some(self.find_recoverable_file(file_id, context)?.0))
            .collect()
    }

    pub fn find_recoverable_file(
        &self,
        file_id: FileId,
        context: Context,
    ) -> Option<(RecoverableFile, Vec<VerifiedEntry>)> {
        // Reported damage may have been a transient read error, so only the recovery itself decides completeness.
        let remaining_grace_period = self.copies.get_remaining_grace_period(file_id, context.now)?;
        // A sibling's retraction leaves the entries in the log.
        let mut entries = context.log.list_file_entries(file_id);
        entries.extend(self.copies.iter_retained_entries(file_id));
        Some((RecoverableFile::from_entries(&entries, remaining_grace_period)?, entries))
    }
}

impl RecoverableFile {
    /// Describes the first `Share` among `entries`.
    pub fn from_entries(entries: &[VerifiedEntry], remaining_grace_period: Duration) -> Option<Self> {
        let share = entries.iter().find(|entry| entry.kind() == EntryKind::Share)?;
        let (description, manifest) = share.describe_file()?;
        let manifest = manifest?;
        Some(Self {
            file_id: share.file_id()?,
            name: description.name,
            size_bytes: description.size_bytes,
            kind: description.kind,
            manifest_root: manifest.root,
            sealed_digest: manifest.sealed_digest,
            remaining_grace_period,
        })
    }
}
