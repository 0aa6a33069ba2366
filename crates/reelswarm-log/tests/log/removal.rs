//! I13: entries that a removal does not name keep their safe effects, until an admin confirms or rejects them.

use std::collections::BTreeSet;

use reelswarm_crypto::FileId;
use reelswarm_log::*;

use crate::history::{create_mixed_group, run_dishonest_step, run_honest_step};
use crate::keys::assert_recipients;
use crate::support::{ADMIN, Group, PINNED};

fn get_target(group: &Group, index: usize) -> RemovalTarget {
    RemovalTarget::Member(group.get_member_id(index))
}

fn confirm_member(group: &mut Group, index: usize) {
    group.sync_all();
    let target = get_target(group, index);
    group.confirm_target(ADMIN, target, &[]).unwrap();
}

fn reject_member(group: &mut Group, index: usize) {
    group.sync_all();
    let target = get_target(group, index);
    group.reject_target(ADMIN, target, &[]).unwrap();
}

fn list_effects(log: &Log) -> Vec<Effect> {
    log.list_unconfirmed_effects().into_iter().map(|effect| effect.effect).collect()
}

/// Returns what release 0.1.0 folds.
fn fold_version_1(group: &Group) -> Log {
    Log::load(group.group_id, group.history.iter().filter(|entry| entry.version() == 1).cloned())
}

#[test]
fn missed_share_stays_live_until_it_is_rejected_and_can_then_be_restored() {
    let mut group = Group::new(1, 2);
    let named_id = group.share_file(1);
    group.sync_all();
    let missed_id = group.share_file(1);
    group.set_holding(2, missed_id, PINNED).unwrap();
    group.remove_member(ADMIN, 1).unwrap();
    group.share_content(1, named_id, "cut.mov", 1).unwrap();
    let get_states = |log: &Log| [named_id, missed_id].map(|file_id| log.get_file_state(file_id));
    let log = group.fold_history();
    assert_eq!((get_states(&log), list_effects(&log)), ([FileState::Live; 2], vec![Effect::Share(missed_id)]));

    reject_member(&mut group, 1);
    let log = group.fold_history();
    assert_eq!(get_states(&log), [FileState::Live, FileState::Voided]);
    assert_eq!(log.list_pinners(missed_id), [group.nodes[2].device_id]);

    group.sync_all();
    assert_eq!(group.publish(2, |author, _| author.restore_share(missed_id)), Err(AuthorError::NotAdmin));
    group.publish(ADMIN, |author, _| author.restore_share(missed_id)).unwrap();
    assert_eq!(get_states(&group.fold_history()), [FileState::Live; 2]);
}

#[test]
fn removal_of_release_0_1_0_still_voids_what_it_does_not_name() {
    let mut group = Group::new(2, 1);
    let file_id = group.share_file(1);
    let target = get_target(&group, 1);
    group.publish_unchecked(ADMIN, Payload::Remove(Remove { target, survivors: vec![], revoked_epochs: vec![] }));
    assert_eq!(group.fold_history().get_file_state(file_id), FileState::Voided);
}

#[test]
fn removal_outlives_the_concurrent_removal_of_its_author() {
    let mut group = Group::new(3, 2);
    let second_admin = group.add_member(ADMIN, Role::Admin).unwrap();
    let [earlier_id, retracted_id] = [(); 2].map(|()| group.share_file(1));
    group.retract_file(1, retracted_id).unwrap();
    group.sync_all();
    group.remove_member(second_admin, 1).unwrap();
    group.remove_member(ADMIN, second_admin).unwrap();
    // A rejection does not cover a removal that its author has not seen.
    let target = get_target(&group, second_admin);
    group.reject_target(ADMIN, target, &[]).unwrap();
    group.sync_all();
    let later_id = group.share_file(2);
    assert_recipients(&mut group, later_id, &[1, second_admin]);
    let (log, removed_id) = (group.fold_history(), group.nodes[1].device_id);
    assert_eq!(list_effects(&log), [Effect::Suspension(get_target(&group, 1))]);
    assert_eq!(log.get_file_state(earlier_id), FileState::Live);

    confirm_member(&mut group, second_admin);
    reject_member(&mut group, second_admin);
    assert_eq!(list_effects(&group.fold_history()), []);
    assert!(group.nodes[ADMIN].log.is_validly_retracted(retracted_id));
    assert!(fold_version_1(&group).has_valid_removal(removed_id));
}

#[test]
fn rejection_reinstates_suspended_members_except_kept_ones_and_its_proof_shows_that() {
    let mut group = Group::new(4, 2);
    let stolen_admin = group.add_member(ADMIN, Role::Admin).unwrap();
    group.remove_member(ADMIN, stolen_admin).unwrap();
    [1, 2].into_iter().for_each(|index| _ = group.remove_member(stolen_admin, index).unwrap());
    group.sync_all();
    let (target, kept_target) = (get_target(&group, stolen_admin), get_target(&group, 2));
    group.finalize_removals(&[]).unwrap();
    group.reject_target(ADMIN, target, &[kept_target]).unwrap();
    let log = group.fold_history();
    for (index, expected) in [(1, true), (2, false)] {
        let node = &mut group.nodes[index];
        assert!(node.log.is_removed(node.device_id));
        node.insert_entries(&log.list_removal_proof(node.device_id));
        assert_eq!([&log, &node.log].map(|log| log.is_current(node.device_id)), [expected; 2]);
    }
    assert!(!log.is_finalized(group.nodes[1].device_id));
}

#[test]
fn admission_by_a_removed_admin_counts_only_if_the_confirmation_names_it() {
    let mut group = Group::new(5, 1);
    let removed_admin = group.add_member(ADMIN, Role::Admin).unwrap();
    group.remove_member(ADMIN, removed_admin).unwrap();
    let [new_hire, intruder] = [(); 2].map(|()| group.add_member(removed_admin, Role::Regular).unwrap());
    let file_id = group.share_file(new_hire);
    let log = group.fold_history();
    assert_eq!((log.current_device_count(), log.get_file_state(file_id)), (2, FileState::Live));
    assert_eq!(log.get_member_name(group.get_member_id(new_hire)), Some("member-3 (unconfirmed)"));

    group.sync_all();
    let (target, admitted_id) = (get_target(&group, removed_admin), group.nodes[new_hire].device_id);
    group.confirm_target(ADMIN, target, &[admitted_id]).unwrap();
    let log = group.fold_history();
    assert!(log.is_current(admitted_id) && fold_version_1(&group).is_current(admitted_id));
    assert_eq!(list_effects(&log), [Effect::Admission(group.nodes[intruder].device_id)]);
}

#[test]
fn unconfirmed_removal_cannot_validate_an_admission_that_another_one_omits() {
    let mut group = Group::new(6, 1);
    let [honest_admin, stolen_admin] = [(); 2].map(|()| group.add_member(ADMIN, Role::Admin).unwrap());
    group.remove_device(honest_admin, 1).unwrap();
    let intruder = group.add_sibling(1).unwrap();
    group.sync_node(stolen_admin, 1);
    group.remove_device(stolen_admin, 1).unwrap();
    [honest_admin, stolen_admin].into_iter().for_each(|index| _ = group.remove_member(ADMIN, index).unwrap());
    assert!(group.fold_history().is_removed(group.nodes[intruder].device_id));
    confirm_member(&mut group, stolen_admin);
    assert!(group.fold_history().is_removed(group.nodes[intruder].device_id));
}

#[test]
fn missed_retraction_by_a_sibling_keeps_the_file_hidden() {
    let mut group = Group::new(7, 1);
    let [sibling, other_sibling] = [(); 2].map(|()| group.add_sibling(1).unwrap());
    let file_id = group.share_file(1);
    group.sync_all();
    group.retract_file(sibling, file_id).unwrap();
    group.remove_member(ADMIN, 1).unwrap();
    let log = group.fold_history();
    assert_eq!((log.get_file_state(file_id), log.is_validly_retracted(file_id)), (FileState::Withdrawn, false));
    let other_device = RemovalTarget::Device(group.nodes[other_sibling].device_id);
    group.reject_target(ADMIN, other_device, &[]).unwrap();
    assert_eq!(group.fold_history().get_file_state(file_id), FileState::Withdrawn);
    confirm_member(&mut group, 1);
    reject_member(&mut group, 1);
    assert!(group.fold_history().is_validly_retracted(file_id));
}

/// Node 1 retracts one file, is removed, and then retracts another. Node 2 holds both, and node 3 is a sibling of node 1.
fn retract_after_removal(rng_seed: u64) -> (Group, [FileId; 2]) {
    let mut group = Group::new(rng_seed, 2);
    group.add_sibling(1).unwrap();
    let file_ids = [group.share_file(1), group.share_file(1)];
    group.retract_file(1, file_ids[0]).unwrap();
    group.sync_all();
    group.remove_device(ADMIN, 1).unwrap();
    group.retract_file(1, file_ids[1]).unwrap();
    group.sync_all();
    assert_eq!(file_ids.map(|file_id| group.nodes[2].log.is_validly_retracted(file_id)), [true, false]);
    assert_eq!(file_ids.map(|file_id| group.preserve_file(2, file_id).unwrap().len()), [0, 1]);
    assert_eq!(list_effects(&group.fold_history()), [Effect::Withdrawal(file_ids[1])]);
    (group, file_ids)
}

#[test]
fn rejection_undoes_only_the_own_retractions_that_follow_the_removal() {
    let (mut group, file_ids) = retract_after_removal(8);
    reject_member(&mut group, 1);
    let log = group.fold_history();
    assert_eq!(file_ids.map(|file_id| log.get_file_state(file_id)), [FileState::Retracted, FileState::Live]);

    let joiner = group.add_member(ADMIN, Role::Regular).unwrap();
    group.sync_all();
    group.publish(3, |author, rng| author.grant_file(file_ids[1], rng)).unwrap();
    group.sync_all();
    assert!(group.nodes[joiner].has_file_key(file_ids[1]));
    group.retract_file(3, file_ids[1]).unwrap();
    assert!(group.fold_history().is_validly_retracted(file_ids[1]));
}

#[test]
fn confirmation_makes_a_missed_own_retraction_permanent() {
    let (mut group, file_ids) = retract_after_removal(9);
    confirm_member(&mut group, 1);
    reject_member(&mut group, 1);
    assert!(group.fold_history().is_permanently_retracted(file_ids[1]));
}

#[test]
fn later_entries_of_removed_devices_grant_no_access_and_a_rejection_undoes_them() {
    let mut effect_count = 0;
    for rng_seed in 600..624 {
        let mut group = create_mixed_group(rng_seed);
        let (member, admin, sibling) = (1, 4, 5);
        let file_ids = [member, admin, sibling, 2].map(|index| group.share_file(index));
        group.sync_all();
        let stolen_nodes = [member, admin, sibling].map(|index| group.clone_node(index));
        [member, admin].into_iter().for_each(|index| _ = group.remove_member(ADMIN, index).unwrap());
        let expected = group.fold_history();
        for index in stolen_nodes.repeat(20) {
            // A thief ignores the removal.
            let thief = group.clone_node(index);
            [run_honest_step, run_dishonest_step].into_iter().for_each(|run_step| run_step(&mut group, thief));
        }
        group.nodes.truncate(sibling + 1);
        group.sync_all();
        file_ids.into_iter().for_each(|file_id| _ = group.preserve_file(ADMIN, file_id).unwrap());
        let log = group.fold_history();
        let list_current = |log: &Log| BTreeSet::from_iter(log.iter_current_device_ids());
        assert!(list_current(&log).is_subset(&list_current(&expected)), "rng_seed={rng_seed}");
        assert!(file_ids.iter().all(|&file_id| !log.is_validly_retracted(file_id)), "rng_seed={rng_seed}");
        effect_count += log.list_unconfirmed_effects().len();

        [member, admin].into_iter().for_each(|index| reject_member(&mut group, index));
        let log = group.fold_history();
        assert_eq!(log.compute_index_digest(), expected.compute_index_digest(), "rng_seed={rng_seed}");
        assert_eq!(list_effects(&log), [], "rng_seed={rng_seed}");
    }
    assert!(effect_count >= 100, "effect_count={effect_count}");
}
