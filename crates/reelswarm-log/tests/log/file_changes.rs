//! Decisions about single files change exactly those files, whichever entries carry them.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use reelswarm_crypto::FileId;
use reelswarm_log::*;

use crate::naive_fold::compute_expected_index;
use crate::support::{ADMIN, Group, count_entries};

const SHARER: usize = 1;
const HOLDER: usize = 2;
const SECOND_ADMIN: usize = 3;
const SIBLING: usize = 4;

fn share_files(rng_seed: u64, file_count: usize) -> (Group, Vec<FileId>) {
    let mut group = Group::new(rng_seed, 2);
    group.add_member(ADMIN, Role::Admin).unwrap();
    group.add_sibling(SHARER).unwrap();
    group.sync_all();
    let file_ids = Vec::from_iter((0..file_count).map(|_| group.share_file(SHARER)));
    group.sync_all();
    (group, file_ids)
}

fn retract_files(group: &mut Group, index: usize, file_ids: &[FileId]) -> Vec<FileChange> {
    group.publish(index, |author, _| author.retract_files(file_ids)).unwrap();
    group.sync_all();
    let author = group.nodes[index].device_id;
    file_ids.iter().map(|&file_id| FileChange { author, file_id, is_retraction: true }).collect()
}

/// Also compares the index with that of the naive fold.
fn list_file_ids(group: &mut Group) -> BTreeSet<FileId> {
    let log = group.fold_history();
    assert_eq!(group.capture_index(&log), compute_expected_index(group, &group.history));
    log.list_files().into_iter().map(|file| file.file_id).collect()
}

fn list_effects(group: &mut Group) -> Vec<Effect> {
    group.sync_all();
    group.nodes[ADMIN].log.list_unconfirmed_effects().into_iter().map(|effect| effect.effect).collect()
}

#[test]
fn undoing_any_part_of_bulk_retractions_lists_exactly_that_part() {
    let mut range_revocation_count = 0;
    for rng_seed in 0..16 {
        let (mut group, mut file_ids) = share_files(rng_seed, 6);
        let is_sharer_removed = rng_seed % 2 == 0;
        if is_sharer_removed {
            group.remove_device(ADMIN, SHARER).unwrap();
            group.sync_all();
        }
        file_ids.shuffle(&mut group.rng);
        let chunks = file_ids.chunks(group.rng.random_range(1..=6));
        let changes = Vec::from_iter(chunks.flat_map(|chunk| retract_files(&mut group, SIBLING, chunk)));
        let (target, mut expected) = (RemovalTarget::Device(changes[0].author), BTreeSet::new());
        for is_at_removal in [true, false, false] {
            let undone = Vec::from_iter(changes.sample(&mut group.rng, 2).copied());
            let sign_decision = |author: Author, _: &mut _| {
                if is_at_removal { author.remove_and_reject(target, &undone) } else { author.undo_changes(&undone) }
            };
            group.publish(ADMIN, sign_decision).unwrap();
            expected.extend(undone.iter().map(|change| change.file_id));
            assert_eq!(list_file_ids(&mut group), expected, "rng_seed={rng_seed}");
            for change in &changes {
                assert_ne!(group.nodes[ADMIN].log.is_change_valid(*change), expected.contains(&change.file_id));
            }
        }
        // Neither a concurrent or later removal nor a reissue makes an undone retraction valid.
        group.remove_device(SECOND_ADMIN, SIBLING).unwrap();
        group.sync_all();
        if !is_sharer_removed {
            group.publish(SHARER, |author, _| author.reissue_retractions(&file_ids)).unwrap();
            group.sync_all();
        }
        group.remove_member(ADMIN, SHARER).unwrap();
        assert_eq!(list_file_ids(&mut group), expected, "rng_seed={rng_seed}");
        range_revocation_count += count_entries(&group.nodes[ADMIN].log, EntryKind::RevokeRetractions);
    }
    assert!(range_revocation_count >= 16, "range_revocation_count={range_revocation_count}");
}

#[test]
fn restoration_by_a_removed_admin_keeps_the_file_hidden_until_a_decision() {
    for is_confirmed in [true, false] {
        let (mut group, file_ids) = share_files(20, 2);
        let changes = retract_files(&mut group, SIBLING, &file_ids);
        group.remove_device(ADMIN, SIBLING).unwrap();
        group.sync_all();
        group.publish(SECOND_ADMIN, |author, _| author.undo_changes(&changes[..1])).unwrap();
        group.remove_device(ADMIN, SECOND_ADMIN).unwrap();
        assert_eq!(list_effects(&mut group), [Effect::Restoration(file_ids[0])]);
        assert!(list_file_ids(&mut group).is_empty() && !group.nodes[HOLDER].log.is_validly_retracted(file_ids[0]));

        let target = RemovalTarget::Device(group.nodes[SECOND_ADMIN].device_id);
        if is_confirmed { group.confirm_target(ADMIN, target, &[]) } else { group.reject_target(ADMIN, target, &[]) }
            .unwrap();
        assert_eq!(list_effects(&mut group), []);
        assert_eq!(list_file_ids(&mut group), BTreeSet::from_iter(is_confirmed.then_some(file_ids[0])));
    }
}

#[test]
fn finalization_leaves_a_retraction_that_is_recent_or_partly_undone() {
    let (mut group, file_ids) = share_files(21, 2);
    group.remove_device(ADMIN, SHARER).unwrap();
    group.sync_all();
    let changes = retract_files(&mut group, SIBLING, &file_ids);
    group.publish(ADMIN, |author, _| author.finalize_removals(&[], &BTreeSet::from([changes[1]]))).unwrap();
    group.remove_device(ADMIN, SIBLING).unwrap();
    group.publish(ADMIN, |author, _| author.undo_changes(&changes[..1])).unwrap();
    group.finalize_removals(&[]).unwrap();
    assert_eq!(list_file_ids(&mut group), BTreeSet::from([file_ids[0]]));
}

#[test]
fn retraction_is_reported_once_in_either_order_and_its_reissue_is_not() {
    let (mut group, file_ids) = share_files(22, 1);
    let changes = retract_files(&mut group, SIBLING, &file_ids);
    group.publish(SHARER, |author, _| author.reissue_retractions(&file_ids)).unwrap();
    for _ in 0..2 {
        let (mut log, mut reported) = (Log::new(group.group_id), Vec::new());
        for entry in &group.history {
            if let InsertOutcome::Applied(change) = log.insert(entry.clone()) {
                reported.extend(change.retractions);
            }
        }
        assert_eq!(reported, changes);
        assert!(log.is_reissued_retraction(FileChange { author: file_ids[0].device(), ..changes[0] }));
        let share_index = group.history.len() - 3;
        group.history.swap(share_index, share_index + 1);
    }
}

/// Returns a later joiner, and a file that was reshared for it. The admin has not seen that reshare.
fn reshare_file(rng_seed: u64) -> (Group, usize, FileId) {
    let (mut group, file_ids) = share_files(rng_seed, 1);
    let joiner = group.add_member(ADMIN, Role::Regular).unwrap();
    group.sync_all();
    group.publish(SHARER, |author, rng| author.grant_file(file_ids[0], rng)).unwrap();
    (group, joiner, file_ids[0])
}

fn has_confirmed_key(group: &mut Group, index: usize, file_id: FileId) -> bool {
    group.sync_all();
    let node = &group.nodes[index];
    node.has_file_key(file_id) && !node.keyring.is_file_key_unconfirmed(&node.log, file_id)
}

#[test]
fn restored_file_keeps_its_reshares() {
    let (mut group, joiner, file_id) = reshare_file(23);
    let changes = retract_files(&mut group, SHARER, &[file_id]);
    let target = RemovalTarget::Device(file_id.device());
    group.publish(ADMIN, |author, _| author.remove_and_reject(target, &changes)).unwrap();
    group.sync_all();
    group.preserve_file(HOLDER, file_id).unwrap();
    assert!(!has_confirmed_key(&mut group, joiner, file_id));
    group.publish(ADMIN, |author, _| author.restore_share(file_id)).unwrap();
    assert!(has_confirmed_key(&mut group, joiner, file_id));
}

#[test]
fn restoring_an_undone_share_leaves_its_rejected_reshare_void() {
    let (mut group, joiner, file_id) = reshare_file(28);
    let change = FileChange { author: file_id.device(), file_id, is_retraction: false };
    group
        .publish(ADMIN, |author, _| author.remove_and_reject(RemovalTarget::Device(change.author), &[change]))
        .unwrap();
    group.sync_all();
    group.publish(ADMIN, |author, _| author.restore_share(file_id)).unwrap();
    assert!(has_confirmed_key(&mut group, HOLDER, file_id) && !has_confirmed_key(&mut group, joiner, file_id));
}

#[test]
fn reshare_that_a_removal_missed_is_listed_and_can_be_confirmed() {
    let (mut group, joiner, file_id) = reshare_file(24);
    group.remove_device(ADMIN, SHARER).unwrap();
    assert_eq!(list_effects(&mut group), [Effect::Reshare(file_id)]);
    assert!(!has_confirmed_key(&mut group, joiner, file_id));
    group.confirm_target(ADMIN, RemovalTarget::Device(file_id.device()), &[]).unwrap();
    assert!(list_effects(&mut group).is_empty() && has_confirmed_key(&mut group, joiner, file_id));
}

#[test]
fn retracted_share_of_a_device_with_a_void_admission_blocks_no_name() {
    let (mut group, file_ids) = share_files(25, 1);
    group.remove_device(ADMIN, SIBLING).unwrap();
    let intruder = group.add_sibling(SIBLING).unwrap();
    let fake_id = group.offer_version(intruder, Some(file_ids[0])).unwrap();
    group.share_content(intruder, fake_id, "cut.mov", 1).unwrap();
    retract_files(&mut group, intruder, &[fake_id]);
    group.preserve_file(HOLDER, fake_id).unwrap();
    assert!(group.fold_history().snapshot_files().resolve_file("cut.mov").is_err());
    group.reject_target(ADMIN, RemovalTarget::Device(group.nodes[SIBLING].device_id), &[]).unwrap();
    let log = group.fold_history();
    assert_eq!(log.snapshot_files().resolve_file("cut.mov"), Ok(file_ids[0]));
    assert_eq!(log.select_latest_version(file_ids[0], []), Ok(file_ids[0]));
}

#[test]
fn later_share_of_a_restricted_member_is_unconfirmed_until_the_restriction_ends() {
    let (mut group, file_ids) = share_files(26, 1);
    let target = RemovalTarget::Device(group.nodes[SECOND_ADMIN].device_id);
    group.remove_member(SECOND_ADMIN, SHARER).unwrap();
    group.publish(ADMIN, |author, _| author.remove_and_reject(target, &[])).unwrap();
    group.sync_all();
    assert_eq!(group.fold_history().select_latest_version(file_ids[0], []), Ok(file_ids[0]));
    let later_id = group.offer_version(SHARER, Some(file_ids[0])).unwrap();
    assert_eq!(group.fold_history().select_latest_version(file_ids[0], []), Err(VersionError::Unconfirmed));
    group.share_content(SHARER, later_id, "cut.mov", 1).unwrap();
    assert_eq!(Vec::from_iter(group.fold_history().iter_unconfirmed_files()), [later_id]);
    group.sync_all();
    group.reject_target(ADMIN, target, &[]).unwrap();
    assert_eq!(group.fold_history().select_latest_version(file_ids[0], []), Ok(later_id));
}

#[test]
fn own_retraction_of_an_unknown_file_is_detected_unless_it_is_a_reissue() {
    let (mut group, file_ids) = share_files(27, 2);
    retract_files(&mut group, SIBLING, &file_ids[..1]);
    group.publish(SHARER, |author, _| author.reissue_retractions(&file_ids)).unwrap();
    retract_files(&mut group, SHARER, &file_ids[1..]);
    let (log, device_id) = (group.fold_history(), file_ids[0].device());
    let ranges = log.list_unidentified_retractions(device_id, std::iter::empty());
    assert_eq!(ranges.as_slice(), [file_ids[1].share_number().into()]);
    assert_eq!(log.list_unidentified_retractions(device_id, std::iter::once(file_ids[1])).as_slice(), []);
}

#[test]
fn removal_of_a_sibling_keeps_its_grant_of_a_restored_file() {
    let (mut group, file_ids) = share_files(28, 1);
    let file_id = file_ids[0];
    group.remove_device(ADMIN, SHARER).unwrap();
    retract_files(&mut group, SHARER, &file_ids);
    group.sync_all();
    group.preserve_file(HOLDER, file_id).unwrap();
    group.sync_all();
    group.reject_target(ADMIN, RemovalTarget::Device(file_id.device()), &[]).unwrap();
    let joiner = group.add_member(ADMIN, Role::Regular).unwrap();
    group.sync_all();
    group.publish(SIBLING, |author, rng| author.grant_file(file_id, rng)).unwrap();
    group.sync_all();
    group.remove_device(ADMIN, SIBLING).unwrap();
    group.sync_all();
    let node = &group.nodes[joiner];
    assert!(node.has_file_key(file_id) && !node.keyring.is_file_key_unconfirmed(&node.log, file_id));
}

#[test]
fn erased_numbers_skip_a_wide_confirmed_retraction_and_include_those_of_a_restricted_device() {
    let (mut group, file_ids) = share_files(29, 1);
    let device_id = group.nodes[HOLDER].device_id;
    let ranges = (0..100).map(|run_id| ShareRange { run_id, first: 0, last: u32::MAX }).collect();
    group.publish_unchecked(HOLDER, Payload::Retract(Retract { device_id, ranges }));
    group.sync_all();
    group.remove_device(ADMIN, HOLDER).unwrap();
    assert_eq!(group.fold_history().list_erased_numbers(), []);

    let target = RemovalTarget::Device(group.nodes[SECOND_ADMIN].device_id);
    group.remove_member(SECOND_ADMIN, SHARER).unwrap();
    group.publish(ADMIN, |author, _| author.remove_and_reject(target, &[])).unwrap();
    group.sync_all();
    retract_files(&mut group, SHARER, &file_ids);
    assert_eq!(group.fold_history().list_erased_numbers(), [file_ids[0].share_number()]);
}
