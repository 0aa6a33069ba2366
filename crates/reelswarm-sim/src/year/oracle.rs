//! What really happened to each file, and the violations so far.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_log::{FileDescription, Log, Manifest};
use reelswarm_proto::replica::ShareState;

use super::copy_checks::CopyHistory;
use super::deadlines::Deadline;
use super::history_checks::View;
use super::loss_checks::Loss;
use super::trace::FileTrace;
use super::world::World;
use super::{DAY, GIGABYTE};
use crate::cluster::FOUNDER_INDEX;

/// The interval between the checks of conditions that may hold for some hours.
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_mins(30);
/// For each kind and seed.
const MAX_PRINTED_VIOLATIONS: usize = 3;
/// A run prints its progress at the start of a day, after this many further events.
const PROGRESS_EVENT_COUNT: u64 = 3_000_000;

/// `docs/simulator.md` defines each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub enum ViolationKind {
    FileLost,
    ShareNotSaved,
    RepairLate,
    CopyShortageUnreported,
    KeyShortageUnreported,
    KeyOutsideProject,
    PinNotOnStorage,
    SpareCopyMissing,
    SurplusPin,
    UnverifiedRelease,
    UnreadPin,
    ReplicaWhileDraining,
    RepeatedReread,
    ExcessiveRereads,
    MessageLoop,
    VolumeFull,
    SpaceHeldByCache,
    RemovalUndone,
    RetractionUndone,
    SavedShareHidden,
    NotConverged,
    RunAborted,
}

pub(super) struct FileRecord {
    pub sharer_index: usize,
    pub description: FileDescription,
    pub manifest: Manifest,
    pub share_time: Duration,
    pub is_saved: bool,
    pub is_in_project: bool,
    pub is_retraction_requested: bool,
    pub is_share_rejected: bool,
    pub is_retraction_rejected: bool,
    pub is_lost: bool,
    pub copies: CopyHistory,
    pub deadlines: BTreeMap<ViolationKind, Deadline>,
    pub trace: FileTrace,
    /// Whether each machine that was tested can unwrap the file key.
    pub key_access: BTreeMap<usize, bool>,
}

impl FileRecord {
    pub fn new(sharer_index: usize, description: FileDescription, manifest: Manifest, share_time: Duration) -> Self {
        Self {
            sharer_index,
            description,
            manifest,
            share_time,
            is_saved: false,
            is_in_project: false,
            is_retraction_requested: false,
            is_share_rejected: false,
            is_retraction_rejected: false,
            is_lost: false,
            copies: CopyHistory::default(),
            deadlines: BTreeMap::new(),
            trace: FileTrace::default(),
            key_access: BTreeMap::new(),
        }
    }

    /// Whether the group has to keep the file. An admin can restore a rejected share, so that includes it.
    pub fn is_protected(&self) -> bool {
        self.is_saved && !self.is_retraction_requested && !self.is_lost
    }

    /// Whether the group also has to list the file.
    pub fn is_listed(&self) -> bool {
        self.is_protected() && !self.is_share_rejected
    }
}

#[derive(Default)]
pub(super) struct Oracle {
    pub files: BTreeMap<FileId, FileRecord>,
    /// The shares that are neither saved nor failed, with the index of their machine.
    pub pending_shares: BTreeSet<(usize, FileId)>,
    /// The machines whose removal has succeeded on an admin's machine.
    pub removed_machines: BTreeSet<usize>,
    /// Those of them whose removal the founder has repeated, because it rejected the admin.
    pub kept_removals: BTreeSet<usize>,
    /// By machine index.
    pub views: BTreeMap<usize, View>,
    /// By machine index: the online time for which its volume has been full.
    pub full_volume_times: BTreeMap<usize, Duration>,
    /// Today's rereads, by machine index and file.
    pub reread_counts: BTreeMap<(usize, FileId), u32>,
    /// When any replica last received bytes.
    pub last_replication_time: Duration,
    /// When each corrupt copy that its machine has not found was damaged, by file and machine index.
    pub corruption_times: BTreeMap<(FileId, usize), Duration>,
    /// The items of `corruption_times`, present or past, whose copies were corrupt from their commit on.
    pub faulty_writes: BTreeSet<((FileId, usize), Duration)>,
    pub losses: Vec<Loss>,
    pub max_due_hours: BTreeMap<ViolationKind, u64>,
    /// The number of events at the last line of progress.
    printed_event_count: u64,
    /// By kind.
    pub message_counts: BTreeMap<&'static str, u64>,
    pub traffic_bytes: BTreeMap<&'static str, u64>,
    /// When each kind last affected a new file or machine.
    violation_times: BTreeMap<ViolationKind, Duration>,
    /// The affected files and machines.
    pub violations: BTreeMap<ViolationKind, BTreeSet<String>>,
}

impl Oracle {
    pub fn get_file(&mut self, file_id: FileId) -> &mut FileRecord {
        self.files.get_mut(&file_id).expect("the simulator began this share")
    }

    pub fn get_size(&self, file_id: FileId) -> u64 {
        self.files[&file_id].description.size_bytes
    }

    pub fn list_protected_files(&self) -> Vec<FileId> {
        self.files.iter().filter(|(_, file)| file.is_protected()).map(|(&file_id, _)| file_id).collect()
    }

    pub fn count_traffic(&mut self, cause: &'static str, size_bytes: u64) {
        *self.traffic_bytes.entry(cause).or_default() += size_bytes;
    }
}

impl World {
    /// The founder's machine always runs, so its log stands for the group's.
    pub fn get_founder_log(&self) -> &Log {
        self.machines[FOUNDER_INDEX].get_replica().log()
    }

    /// Whether the machine exists and no admin has removed it.
    pub fn is_member(&self, machine_index: usize) -> bool {
        self.machines[machine_index].process.is_some() && !self.oracle.removed_machines.contains(&machine_index)
    }

    pub fn has_pin(&self, machine_index: usize, file_id: FileId) -> bool {
        let machine = &self.machines[machine_index];
        machine.disk.has_committed_copy(file_id)
            && machine.get_replica().get_local_copy(file_id).is_some_and(|copy| copy.is_pinned)
    }

    pub fn record_saved_shares(&mut self, machine_index: usize) {
        let shares = self.oracle.pending_shares.iter().filter(|(index, _)| *index == machine_index);
        for (_, file_id) in shares.copied().collect::<Vec<_>>() {
            let state = self.machines[machine_index].get_replica().get_share_status(file_id).map(|status| status.state);
            if state == Some(ShareState::Saved) {
                self.trace_file(machine_index, file_id, "reports it saved".into());
                self.count_completion(machine_index, "Save");
                self.oracle.get_file(file_id).is_saved = true;
                self.check_faulty_writes(file_id, &self.list_pinners(file_id));
            }
            if state != Some(ShareState::Pending) {
                self.oracle.pending_shares.remove(&(machine_index, file_id));
            }
        }
    }

    pub fn check_sample(&mut self) {
        let usages: Vec<_> = (0..self.machines.len()).map(|index| self.measure_usage(index)).collect();
        self.check_volumes(&usages);
        self.check_copies(&usages);
        self.check_rejections();
    }

    pub fn print_progress(&mut self) {
        let Oracle { files, traffic_bytes, message_counts, violations, printed_event_count, .. } = &self.oracle;
        let (file_count, event_count) = (files.len(), self.events.event_count());
        if event_count >= printed_event_count + PROGRESS_EVENT_COUNT {
            let gigabytes = BTreeMap::from_iter(traffic_bytes.iter().map(|(cause, bytes)| (cause, bytes / GIGABYTE)));
            let violations = BTreeMap::from_iter(violations.iter().map(|(kind, subjects)| (kind, subjects.len())));
            self.print_line(format_args!(
                "{file_count} files, {event_count} events, GB {gigabytes:?}, violations {violations:?}, messages {message_counts:?}"
            ));
            self.oracle.printed_event_count = event_count;
        }
    }

    pub fn report_file_violation(&mut self, kind: ViolationKind, file_id: FileId, description: String) {
        let subject = format!("{} ({file_id:?})", self.oracle.files[&file_id].description.name);
        if self.record_violation(kind, &subject) {
            self.print_line(format_args!("{kind:?}: {subject} {description}{}", self.describe_file(file_id)));
        }
    }

    pub fn report_machine_violation(&mut self, kind: ViolationKind, machine_index: usize, description: String) {
        let subject = format!("machine {machine_index}");
        if self.record_violation(kind, &subject) {
            let history = self.describe_machine_history(machine_index);
            self.print_line(format_args!("{kind:?}: {subject} {description}{history}"));
        }
    }

    pub fn report_run_violation(&mut self, kind: ViolationKind, description: String) {
        if self.record_violation(kind, "the run") {
            self.print_line(format_args!("{kind:?}: {description}"));
        }
    }

    /// Returns whether the violation is to be printed. Besides the first few of a kind, those are the first of each
    /// later incident.
    fn record_violation(&mut self, kind: ViolationKind, subject: &str) -> bool {
        let subjects = self.oracle.violations.entry(kind).or_default();
        if !subjects.insert(subject.into()) {
            return false;
        }
        let previous_time = self.oracle.violation_times.insert(kind, self.now);
        subjects.len() <= MAX_PRINTED_VIOLATIONS || previous_time.is_none_or(|time| self.now > time + DAY)
    }
}
