//! Seeded property tests: the index is a function of the entry set, and compaction does not change it.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use reelswarm_log::*;

use crate::history::{
    SECOND_ADMIN, choose_invitation, choose_node, generate_history, run_decision_step, run_dishonest_step,
    run_honest_step,
};
use crate::naive_fold::compute_expected_index;
use crate::support::{ADMIN, Group, count_entries, insert_each};

fn visit_permutations(entries: &mut [VerifiedEntry], start: usize, visit: &mut impl FnMut(&[VerifiedEntry])) {
    if start == entries.len() {
        visit(entries);
    }
    for index in start..entries.len() {
        entries.swap(start, index);
        visit_permutations(entries, start + 1, visit);
        entries.swap(start, index);
    }
}

#[test]
fn every_permutation_of_a_small_history_gives_the_same_state() {
    let mut group = Group::new(1, 1);
    let sibling = group.add_sibling(1).unwrap();
    let file_id = group.share_file(1);
    group.retract_file(sibling, file_id).unwrap();
    group.remove_device(ADMIN, 1).unwrap();
    group.retract_file(1, file_id).unwrap();
    let log = group.fold_history();
    let expected = group.capture_state(&log);

    let mut permutation_count = 0;
    visit_permutations(&mut group.history.clone(), 2, &mut |entries| {
        assert_eq!(group.capture_state(&insert_each(group.group_id, &[entries, entries].concat())), expected);
        assert_eq!(group.capture_state(&insert_each(group.group_id, entries)), expected);
        permutation_count += 1;
    });
    assert_eq!(permutation_count, 720);
}

#[test]
fn compacted_fold_equals_the_naive_fold_in_any_order() {
    let mut observed_states = BTreeSet::new();
    let mut dropped_kinds = BTreeSet::new();
    for rng_seed in 0..32 {
        let mut group = generate_history(rng_seed, 160, 0.15);
        let log = group.fold_history();
        let index = group.capture_index(&log);
        assert_eq!(index, compute_expected_index(&group, &group.history), "rng_seed={rng_seed}");
        observed_states.extend(index.files.values().map(|row| row.state));
        let known_entries = group.history.iter().filter(|entry| log.get_device(entry.author()).is_some());
        dropped_kinds.extend(known_entries.filter(|entry| !log.contains_entry(entry.id())).map(VerifiedEntry::kind));
    }
    assert_eq!(observed_states.len(), 8, "the histories miss a file state: {observed_states:?}");
    assert_eq!(dropped_kinds.len(), 7, "the histories miss a compaction rule: {dropped_kinds:?}");
}

#[test]
fn decisions_of_a_removed_admin_equal_the_naive_fold_in_any_order() {
    let (mut restricted_count, mut disputed_count, mut revocation_count) = (0, 0, 0);
    for rng_seed in 700..732 {
        let mut group = generate_history(rng_seed, 0, 0.0);
        for index in [1, 1, 2, 3, 5, 5] {
            group.share_file(index);
        }
        group.sync_all();
        for step_index in 0..60 {
            if step_index == 20 {
                // Fails if a step has removed that admin.
                let _ = group.remove_device(ADMIN, SECOND_ADMIN);
            } else if step_index == 40 && rng_seed % 2 == 0 {
                group.reject_target(ADMIN, RemovalTarget::Device(group.nodes[SECOND_ADMIN].device_id), &[]).unwrap();
            }
            let index = *[1, 2, 3, 5].choose(&mut group.rng).unwrap();
            match group.rng.random_range(0..6) {
                0..=2 => run_decision_step(&mut group),
                3 => run_dishonest_step(&mut group, index),
                _ => run_honest_step(&mut group, index),
            }
        }
        let log = group.fold_history();
        let index = group.capture_index(&log);
        assert_eq!(index, compute_expected_index(&group, &group.history), "rng_seed={rng_seed}");
        let reloaded = Log::load(group.group_id, log.iter_entries().cloned());
        assert_eq!(group.capture_state(&reloaded), group.capture_state(&log), "rng_seed={rng_seed}");
        assert_eq!(reloaded.list_unconfirmed_effects(), log.list_unconfirmed_effects(), "rng_seed={rng_seed}");
        restricted_count += index.restricted_devices.len();
        disputed_count += index.files.keys().filter(|&&file_id| log.is_share_disputed(file_id)).count();
        revocation_count += count_entries(&log, EntryKind::Revoke);
    }
    let counts = [restricted_count, disputed_count, revocation_count];
    assert!(counts.iter().all(|count| *count >= 3), "too few restrictions, disputes or revocations: {counts:?}");
}

#[test]
fn separately_compacted_replicas_converge() {
    for rng_seed in 100..116 {
        let mut group = generate_history(rng_seed, 160, 0.15);
        let expected = group.capture_state(&Log::load(group.group_id, group.history.clone()));
        let compacted_entries: Vec<_> = group.fold_history().iter_entries().cloned().collect();
        assert_eq!(group.capture_state(&Log::load(group.group_id, compacted_entries)), expected, "rng_seed={rng_seed}");
        // Each replica has every admission, so that it postpones no entry that the whole history would retain.
        let mut subsets = vec![Vec::new(); 3];
        for entry in &group.history {
            let replica_mask = if entry.kind() <= EntryKind::Admit { 7 } else { group.rng.random_range(1..8) };
            (0..3).filter(|index| replica_mask >> index & 1 == 1).for_each(|index| subsets[index].push(entry.clone()));
        }
        let stale_replica = group.history[..group.history.len() / 3].to_vec();
        let mut retained = Vec::new();
        for subset in [stale_replica].iter().chain(&subsets) {
            let log = insert_each(group.group_id, subset);
            assert_eq!(group.capture_index(&log), compute_expected_index(&group, subset), "rng_seed={rng_seed}");
            retained.extend(log.iter_entries().cloned());
        }
        assert_eq!(group.capture_state(&insert_each(group.group_id, &retained)), expected, "rng_seed={rng_seed}");
    }
}

#[test]
fn repeated_and_cyclic_admissions_give_the_same_state_in_any_order() {
    for rng_seed in 200..224 {
        let mut group = generate_history(rng_seed, 80, 0.2);
        for _ in 0..12 {
            let (joiner, inviter) = (choose_node(&mut group), choose_node(&mut group));
            let invitation = choose_invitation(&mut group, inviter);
            group.admit_unchecked(inviter, group.sign_request(joiner, inviter, invitation));
        }
        let log = group.fold_history();
        for device_id in log.iter_current_device_ids() {
            let chain = Log::load(group.group_id, log.list_admission_chain(device_id));
            assert!(chain.is_current(device_id), "rng_seed={rng_seed}");
        }
    }
}

#[test]
fn insertion_reports_every_change() {
    for rng_seed in 300..308 {
        let mut group = generate_history(rng_seed, 120, 0.15);
        group.history[2..].shuffle(&mut group.rng);
        let mut log = Log::new(group.group_id);
        let mut previous = group.capture_index(&log);
        for entry in &group.history {
            let previous_digest = log.compute_index_digest();
            let change = match log.insert(entry.clone()) {
                InsertOutcome::Applied(change) => change,
                _ => LogChange::default(),
            };
            let index = group.capture_index(&log);
            assert!(change.is_membership_changed || index.devices == previous.devices);
            for (file_id, row) in index.files.iter().filter(|(file_id, row)| previous.files[file_id] != **row) {
                // The log cannot name a file of which it has no entry.
                let previous_state = previous.files[file_id].state;
                let has_entry = log.get_file(*file_id).is_some()
                    || !matches!(previous_state, FileState::Unknown | FileState::Retracted);
                let is_revalidated =
                    change.revalidated_devices.as_ref().map_or(change.is_validity_changed, |device_ids| {
                        let is_holder =
                            |device_id| log.list_last_holdings(device_id).iter().any(|(id, _)| id == file_id);
                        device_ids.iter().any(|&device_id| device_id == file_id.device() || is_holder(device_id))
                    });
                assert!(!has_entry || is_revalidated || change.changed_files.contains(file_id), "{entry:?}");
                if row.state.is_listed() != previous_state.is_listed() || row.holders != previous.files[file_id].holders
                {
                    assert_ne!(log.compute_index_digest(), previous_digest, "{entry:?}");
                }
            }
            let reloaded = Log::load(group.group_id, log.iter_entries().cloned());
            assert_eq!(log.compute_index_digest(), reloaded.compute_index_digest(), "stale cache after {entry:?}");
            previous = index;
        }
    }
}

#[test]
fn entries_without_authority_change_nothing() {
    for rng_seed in 400..408 {
        let mut group = generate_history(rng_seed, 100, 0.0);
        let log = group.fold_history();
        let expected = (group.capture_index(&log), log.compute_index_digest());
        let (outsider, _) = group.request_join(ADMIN, group.invite_member(Role::Regular));
        for index in [2, 3, outsider] {
            let member_id = Some(group.get_member_id(index));
            for file in log.list_files().into_iter().filter(|file| Some(file.sharer) != member_id) {
                let (file_id, device_id) = (file.file_id, file.file_id.device());
                let ranges = [file_id.share_number().into()].into_iter().collect();
                group.publish_unchecked(index, Payload::Retract(Retract { device_id, ranges }));
                group.publish_unchecked(index, Payload::Grant { file_id, wraps: Wraps::default() });
                let target = RemovalTarget::Device(device_id);
                group.publish_unchecked(
                    index,
                    Payload::Remove(Remove { target, survivors: vec![], revoked_epochs: vec![] }),
                );
            }
            let foreign_member = Invitation::Device { member_id: group.get_member_id(1) };
            for invitation in [group.invite_member(Role::Regular), group.invite_member(Role::Admin), foreign_member] {
                let (_, request) = group.request_join(index, invitation);
                group.admit_unchecked(index, request);
            }
        }
        let log = group.fold_history();
        assert_eq!((group.capture_index(&log), log.compute_index_digest()), expected, "rng_seed={rng_seed}");
    }
}
