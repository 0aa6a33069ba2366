//! Compaction of what removed devices leave behind.

use rand::RngExt;
use reelswarm_log::*;

use crate::history::{choose_node, generate_history, run_honest_step};
use crate::keys::assert_recipients;
use crate::naive_fold::compute_expected_index;
use crate::support::{ADMIN, Group, SEEDED, count_entries, insert_each};

fn finalize_unchecked(group: &mut Group, finalize: Finalize) {
    let entry = sign_entry(&group.root_key, group.group_id, &Payload::Finalize(finalize)).unwrap();
    group.publish(ADMIN, |_, _| Ok(vec![entry])).unwrap();
}

#[test]
fn replaced_device_leaves_no_holdings_no_retracted_share_and_one_retraction() {
    let mut group = Group::new(1, 1);
    let file_ids: Vec<_> = (0..6).map(|_| group.share_file(1)).collect();
    group.set_holding(1, file_ids[0], SEEDED).unwrap();
    let successor = group.add_sibling(1).unwrap();
    group.sync_all();
    group.remove_device(ADMIN, 1).unwrap();
    for index in [0, 2, 4] {
        group.sync_all();
        group.retract_file(successor, file_ids[index]).unwrap();
        group.sync_all();
        let expected = group.capture_index(&group.nodes[ADMIN].log);
        assert_eq!(group.finalize_removals(&[]).unwrap().len(), 1);
        assert_eq!(group.capture_index(&group.nodes[ADMIN].log), expected);
    }
    assert_eq!(group.finalize_removals(&[]), Ok(Vec::new()));
    let log = group.fold_history();
    let kinds = [EntryKind::Holdings, EntryKind::Share, EntryKind::Retract];
    assert_eq!(kinds.map(|kind| count_entries(&log, kind)), [0, 3, 1]);
}

#[test]
fn only_the_root_key_finalizes_and_only_a_retraction_of_the_sharer() {
    let mut group = Group::new(2, 1);
    let sibling = group.add_sibling(1).unwrap();
    let file_id = group.share_file(1);
    group.set_holding(1, file_id, SEEDED).unwrap();
    group.sync_all();
    group.remove_device(ADMIN, sibling).unwrap();
    let target = RemovalTarget::Device(group.nodes[sibling].device_id);
    group.reject_target(ADMIN, target, &[]).unwrap();
    let retraction = Payload::Retract(Retract {
        device_id: file_id.device(),
        ranges: [file_id.share_number().into()].into_iter().collect(),
    });
    let [void_id, foreign_id] = [sibling, ADMIN].map(|index| group.publish_unchecked(index, retraction.clone()).id());
    let finalize = Finalize { device_ids: vec![file_id.device()], entry_ids: vec![void_id] };
    group.publish_unchecked(ADMIN, Payload::Finalize(finalize));
    finalize_unchecked(&mut group, Finalize { device_ids: Vec::new(), entry_ids: vec![foreign_id] });
    let log = group.fold_history();
    assert_eq!((log.get_file_state(file_id), log.list_seeders(file_id).len()), (FileState::Live, 1));

    group.sync_all();
    group.remove_device(ADMIN, 1).unwrap();
    group.finalize_removals(&[]).unwrap();
    assert_eq!(group.fold_history().get_file_state(file_id), FileState::Live);
}

#[test]
fn finalized_removal_outlives_a_concurrent_removal_of_its_author() {
    let mut group = Group::new(3, 2);
    let (removed, sharer) = (1, 2);
    let second_admin = group.add_member(ADMIN, Role::Admin).unwrap();
    let successor = group.add_sibling(removed).unwrap();
    let earlier_id = group.share_file(removed);
    group.sync_all();
    group.remove_device(second_admin, removed).unwrap();
    group.sync_node(ADMIN, second_admin);
    // A second holder of the root key has not seen that removal, and voids it.
    let (root_key, target) = (group.root_key.clone(), RemovalTarget::Member(group.get_member_id(second_admin)));
    group.publish(sharer, |author, _| author.with_root_key(&root_key).remove_target(target)).unwrap();
    group.sync_node(sharer, second_admin);
    let effects = group.nodes[sharer].log.list_target_effects(target);
    group.publish(sharer, |author, _| author.with_root_key(&root_key).reject_entries(target, &effects, &[])).unwrap();
    let node = &group.nodes[sharer];
    assert!(node.log.is_current(group.nodes[removed].device_id));
    // Caches a key cover that includes `removed`.
    node.keyring.count_uncovered_devices(&node.log);

    group.finalize_removals(&[]).unwrap();
    group.sync_all();
    let later_id = group.share_file(sharer);
    assert_recipients(&mut group, later_id, &[removed, second_admin]);
    let (log, removed_id) = (group.fold_history(), group.nodes[removed].device_id);
    assert!(log.is_removed(removed_id) && log.is_current(group.nodes[successor].device_id));
    assert_eq!(log.get_file_state(earlier_id), FileState::Live);
    let proof = [log.list_admission_chain(removed_id), log.list_removal_proof(removed_id)].concat();
    assert!(Log::load(group.group_id, proof).is_removed(removed_id));
}

#[test]
fn finalized_histories_equal_the_naive_fold_in_any_order() {
    let mut dropped_share_count = 0;
    for rng_seed in 500..516 {
        let mut group = generate_history(rng_seed, 120, 0.2);
        for _ in 0..3 {
            group.sync_all();
            for file_id in group.file_keys.keys().copied().collect::<Vec<_>>() {
                let index = choose_node(&mut group);
                // Fails unless the node belongs to the sharer.
                let _ = group.retract_file(index, file_id);
            }
            let share_count = count_entries(&insert_each(group.group_id, &group.history), EntryKind::Share);
            let device_ids =
                group.nodes.iter().map(|node| node.device_id).filter(|_| group.rng.random_bool(0.1)).collect();
            let entry_ids =
                group.history.iter().map(VerifiedEntry::id).filter(|_| group.rng.random_bool(0.5)).collect();
            finalize_unchecked(&mut group, Finalize { device_ids, entry_ids });
            group.finalize_removals(&[]).unwrap();
            dropped_share_count +=
                share_count - count_entries(&insert_each(group.group_id, &group.history), EntryKind::Share);
            for _ in 0..15 {
                let index = choose_node(&mut group);
                run_honest_step(&mut group, index);
            }
        }
        let log = group.fold_history();
        assert_eq!(group.capture_index(&log), compute_expected_index(&group, &group.history), "rng_seed={rng_seed}");
        let reloaded = Log::load(group.group_id, log.iter_entries().cloned());
        assert_eq!(group.capture_state(&reloaded), group.capture_state(&log), "rng_seed={rng_seed}");
    }
    assert!(dropped_share_count >= 10, "dropped_share_count={dropped_share_count}");
}
