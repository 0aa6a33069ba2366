//! Compares the version stacks of a replica with the links that the users asked for.

use std::collections::{BTreeMap, BTreeSet};

use reelswarm_crypto::FileId;
use reelswarm_log::{EntryKind, FileState, Log, Payload, RemovalTarget, VerifiedEntry};

use super::{CheckResult, require};

/// For each file, its versions from the first to itself. Unlike a log, it keeps retracted versions.
#[derive(Default)]
pub(super) struct VersionPaths(BTreeMap<FileId, Vec<FileId>>);

/// Applies the rule of `docs/formats/entries.md` to the `Loss` entries of `log`.
pub(super) fn derive_lost_files(log: &Log) -> BTreeSet<FileId> {
    let mut reports = Vec::new();
    for entry in log.iter_entries().filter(|entry| entry.kind() == EntryKind::Loss) {
        if let Some(Payload::Loss { file_id, version, is_lost }) = entry.decode_payload() {
            reports.push((file_id, version, is_lost, entry));
        }
    }
    reports.sort_by_key(|&(file_id, version, is_lost, _)| (file_id, version, is_lost));
    let last_reports = BTreeMap::from_iter(reports.into_iter().map(|report| (report.0, report)));
    let lost_reports = last_reports.into_values().filter(|&(file_id, _, is_lost, entry)| {
        let has_counted_copy = |device_id| {
            log.get_holding(device_id, file_id).is_held()
                && (device_id != file_id.device() || log.has_dependencies(file_id))
        };
        is_lost
            && (log.is_current(entry.author()) || is_survivor(log, entry))
            && log.get_file_state(file_id) == FileState::Live
            && !log.iter_current_device_ids().any(has_counted_copy)
    });
    lost_reports.map(|(file_id, ..)| file_id).collect()
}

/// Whether a removal of the author of `entry` names it. Forged removals name no survivors.
fn is_survivor(log: &Log, entry: &VerifiedEntry) -> bool {
    let author = entry.author();
    let targets = [Some(RemovalTarget::Device(author)), log.get_member_id(author).map(RemovalTarget::Member)];
    let mut removals = log.iter_entries().filter(|removal| removal.kind() == EntryKind::Remove);
    removals.any(|removal| {
        matches!(removal.decode_payload(), Some(Payload::Remove(remove))
            if targets.contains(&Some(remove.target)) && remove.survivors.contains(&entry.id()))
    })
}

fn is_listed(log: &Log, file_id: FileId) -> bool {
    matches!(log.get_file_state(file_id), FileState::Live | FileState::Offered)
}

impl VersionPaths {
    /// `log` is the sharer's, with the offer.
    pub fn add_file(&mut self, file_id: FileId, replaced_id: Option<FileId>, log: &Log) {
        let ancestor_ids = replaced_id.map_or(&[][..], |replaced_id| &self.0[&self.derive_parent(replaced_id, log)]);
        self.0.insert(file_id, [ancestor_ids, &[file_id]].concat());
    }

    pub fn get_path(&self, file_id: FileId) -> &[FileId] {
        &self.0[&file_id]
    }

    /// Returns the last lost descendant of `replaced_id` if no intact version replaces it, and otherwise `replaced_id`.
    fn derive_parent(&self, replaced_id: FileId, log: &Log) -> FileId {
        let lost_ids = derive_lost_files(log);
        let descendants = self.0.iter().filter(|&(&id, path)| id != replaced_id && path.contains(&replaced_id));
        let (lost, others): (Vec<_>, Vec<_>) = descendants.partition(|(id, _)| lost_ids.contains(id));
        let is_head = !lost_ids.contains(&replaced_id)
            && others.into_iter().all(|(&id, _)| !is_listed(log, id) || log.is_file_unconfirmed(id));
        let last_lost = lost.into_iter().max_by_key(|&(id, path)| (path.len(), id));
        last_lost.filter(|_| is_head).map_or(replaced_id, |(&id, _)| id)
    }

    pub fn check_log(&self, log: &Log, lost_ids: &BTreeSet<FileId>) -> CheckResult {
        let mut first_versions = self.0.iter().filter(|(_, path)| path.len() == 1);
        first_versions.try_for_each(|(&first_id, _)| self.check_stack(log, first_id, lost_ids))
    }

    fn check_stack(&self, log: &Log, first_id: FileId, lost_ids: &BTreeSet<FileId>) -> CheckResult {
        let is_listed = |file_id| is_listed(log, file_id);
        let paths = self.0.iter().filter(|(_, path)| path[0] == first_id).map(|(&file_id, path)| (file_id, path));
        let has_intact_version = paths.clone().any(|(file_id, _)| is_listed(file_id) && !lost_ids.contains(&file_id));
        let is_visible = |file_id| is_listed(file_id) && !(has_intact_version && lost_ids.contains(&file_id));
        let visible_paths = paths.clone().filter(|(file_id, _)| is_visible(*file_id));
        let mut expected = Vec::from_iter(visible_paths.clone().map(|(file_id, path)| (path.len() as u32, file_id)));
        expected.sort_unstable();

        // A sibling's version can arrive before the admission of the first version's device, whose ID then has no sharer.
        let is_sharer_unknown = log.get_member_id(first_id.device()).is_none();
        require!(
            !is_sharer_unknown || log.get_version_stack(first_id).is_err(),
            "P2: {first_id} has a stack but no sharer"
        );
        let query_id = expected.first().filter(|_| is_sharer_unknown).map_or(first_id, |&(_, file_id)| file_id);
        let stack = log.get_version_stack(query_id);
        let versions = stack.iter().flat_map(|stack| stack.iter_versions());
        // A crash can store an offer without completing its command.
        let (actual, unreported): (Vec<_>, Vec<_>) =
            versions.map(|version| (version.number(), version.file_id)).partition(|(_, id)| self.0.contains_key(id));
        require!(actual == expected, "P1: the versions of {first_id} are {actual:?}, expected {expected:?}");
        for &(_, file_id) in &actual {
            require!(log.get_version_stack(file_id) == stack, "P1: {file_id} and {first_id} have different stacks");
        }

        let confirmed_paths = visible_paths.filter(|(file_id, _)| !log.is_file_unconfirmed(*file_id));
        let replaced_ids = Vec::from_iter(confirmed_paths.flat_map(|(_, path)| &path[..path.len() - 1]));
        let candidate_ids =
            paths.map(|(file_id, _)| file_id).filter(|&id| is_visible(id) || log.is_file_unconfirmed(id));
        let expected_id = match Vec::from_iter(candidate_ids.filter(|file_id| !replaced_ids.contains(&file_id)))[..] {
            [file_id] if !log.is_file_unconfirmed(file_id) => Some(file_id),
            _ => None,
        };
        let latest_id = log.select_latest_version(query_id, []).ok();
        // Nothing replaces an unreported offer, so it is the latest version or one branch of a fork.
        let is_unreported = |file_id| unreported.iter().any(|&(_, unreported_id)| unreported_id == file_id);
        require!(
            if unreported.is_empty() { latest_id == expected_id } else { latest_id.is_none_or(is_unreported) },
            "P1: the latest version of {first_id} is {latest_id:?}, expected {expected_id:?}"
        );
        Ok(())
    }
}
