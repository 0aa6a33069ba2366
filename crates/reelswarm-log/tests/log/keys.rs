//! Who can derive which key. Secrecy is tested with the keys themselves, independently of `Keyring`.

use std::collections::{BTreeMap, BTreeSet};

use reelswarm_crypto::{DeviceId, Digest, DirectWrap, EpochKey, EpochWrap, FileId};
use reelswarm_log::*;

use crate::history::{choose_node, create_mixed_group, run_honest_step};
use crate::support::{ADMIN, Group, describe_file};

/// Tries the agreement key of the node at `index`, and every key that results, on every wrap in the history, whoever
/// it is labelled for. Returns the files whose keys are among the results.
fn find_derivable_files(group: &Group, index: usize) -> BTreeSet<FileId> {
    let mut direct_wraps: Vec<(Vec<u8>, DirectWrap)> = Vec::new();
    let mut epoch_wraps: Vec<(Vec<u8>, EpochWrap)> = Vec::new();
    let mut contexts: BTreeMap<EntryId, Vec<u8>> = BTreeMap::new();
    for entry in &group.history {
        let (context, wraps) = match entry.decode_payload().unwrap() {
            Payload::Admit(admit) => {
                direct_wraps.extend(admit.inherited_epochs.iter().map(|(id, wrap)| (contexts[id].clone(), *wrap)));
                direct_wraps.extend(admit.inherited_files.iter().map(|(id, wrap)| (id.as_bytes().to_vec(), *wrap)));
                (admit.epoch.commitment.as_bytes().to_vec(), admit.epoch.wraps)
            }
            Payload::Rekey(epoch) => (epoch.commitment.as_bytes().to_vec(), epoch.wraps),
            payload => payload.into_file_wraps().map(|(id, wraps)| (id.as_bytes().to_vec(), wraps)).unwrap_or_default(),
        };
        direct_wraps.extend(wraps.devices.iter().map(|(_, wrap)| (context.clone(), *wrap)));
        epoch_wraps.extend(wraps.epochs.iter().map(|(_, wrap)| (context.clone(), *wrap)));
        contexts.insert(entry.id(), context);
    }

    let agreement_key = &group.nodes[index].agreement_key;
    let mut worklist: Vec<EpochKey> =
        direct_wraps.iter().filter_map(|(context, wrap)| agreement_key.unwrap_key(context, wrap).ok()).collect();
    let mut secrets = BTreeSet::new();
    while let Some(key) = worklist.pop() {
        if secrets.insert(*key.expose_secret()) {
            epoch_wraps.retain(|(context, wrap)| key.unwrap_key(context, wrap).map(|key| worklist.push(key)).is_err());
        }
    }
    group.file_keys.iter().filter(|(_, key)| secrets.contains(key.expose_secret())).map(|(id, _)| *id).collect()
}

/// Returns the numbers of epoch wraps and direct wraps in the latest entry.
fn count_latest_wraps(group: &Group) -> (usize, usize) {
    let (_, wraps) = group.history.last().unwrap().decode_payload().unwrap().into_file_wraps().unwrap();
    (wraps.epochs.len(), wraps.devices.len())
}

/// Checks that the nodes in `excluded` cannot derive the key of `file_id`, and that all others can.
pub fn assert_recipients(group: &mut Group, file_id: FileId, excluded: &[usize]) {
    group.sync_all();
    for (index, node) in group.nodes.iter().enumerate() {
        assert_eq!(node.has_file_key(file_id), !excluded.contains(&index), "node {index}");
    }
    for &index in excluded {
        assert!(!find_derivable_files(group, index).contains(&file_id), "node {index}");
    }
}

#[test]
fn wraps_cover_exactly_the_current_devices_of_the_sharers_view() {
    let (mut removed_count, mut later_count) = (0, 0);
    for rng_seed in 0..12 {
        let mut group = create_mixed_group(rng_seed);
        let mut recipients: BTreeSet<(FileId, DeviceId)> = BTreeSet::new();
        // The devices that were removed in the view of every author that wrapped the file's key.
        let mut removed: BTreeMap<FileId, BTreeSet<DeviceId>> = BTreeMap::new();
        for _ in 0..160 {
            let (index, previous_length) = (choose_node(&mut group), group.history.len());
            run_honest_step(&mut group, index);
            let log = &group.nodes[index].log;
            let payloads = group.history[previous_length..].iter().filter_map(VerifiedEntry::decode_payload);
            for (file_id, _) in payloads.filter_map(Payload::into_file_wraps) {
                let author_id = group.nodes[index].device_id;
                let device_ids =
                    log.iter_current_device_ids().filter(|&id| id == author_id || log.may_receive_keys(id));
                recipients.extend(device_ids.map(|device_id| (file_id, device_id)));
                let all_devices = group.nodes.iter().map(|node| node.device_id).collect();
                removed.entry(file_id).or_insert(all_devices).retain(|device_id| log.is_removed(*device_id));
            }
        }
        group.sync_all();
        for (index, node) in group.nodes.iter().enumerate() {
            let derivable = find_derivable_files(&group, index);
            let member_id = node.log.get_member_id(node.device_id);
            let mut inviters: Vec<DeviceId> =
                node.log.list_admission_chain(node.device_id).iter().map(VerifiedEntry::author).collect();
            inviters.retain(|inviter| node.log.get_member_id(*inviter) == member_id);
            for (&file_id, removed_devices) in &removed {
                let context = format!("rng_seed={rng_seed}, node {index}, {file_id:?}");
                if recipients.contains(&(file_id, node.device_id)) {
                    let entries: Vec<_> = group
                        .history
                        .iter()
                        .filter(|entry| entry.kind() >= EntryKind::Offer && entry.file_id() == Some(file_id))
                        .cloned()
                        .collect();
                    assert!(derivable.contains(&file_id), "{context}");
                    assert!(node.keyring.recover_file_key(&node.log, &entries).is_some(), "{context}");
                } else if removed_devices.contains(&node.device_id) {
                    assert!(!derivable.contains(&file_id), "{context}");
                    removed_count += 1;
                } else if !inviters.iter().any(|inviter| recipients.contains(&(file_id, *inviter))) {
                    assert!(!derivable.contains(&file_id), "{context}");
                    later_count += 1;
                }
            }
        }
    }
    assert!(removed_count > 50 && later_count > 50, "too few cases: {removed_count} removed, {later_count} later");
}

#[test]
fn key_holder_index_names_exactly_the_current_devices_that_unwrap_the_key() {
    let (mut holder_count, mut other_count) = (0, 0);
    for rng_seed in 0..6 {
        let mut group = create_mixed_group(rng_seed);
        for _ in 0..160 {
            let index = choose_node(&mut group);
            run_honest_step(&mut group, index);
        }
        group.sync_all();
        let log = &group.nodes[ADMIN].log;
        let index = KeyHolderIndex::new(log);
        for File { file_id, .. } in log.list_files() {
            let holders = index.get_holders(log, file_id);
            let mut expected_members = BTreeSet::new();
            for node in &group.nodes {
                let is_holder = log.is_current(node.device_id) && node.has_file_key(file_id);
                let expected = log.get_member_id(node.device_id).filter(|_| is_holder);
                assert_eq!(index.find_member(&holders, node.device_id), expected, "rng_seed={rng_seed}, {file_id:?}");
                expected_members.extend(expected);
                holder_count += usize::from(is_holder);
                other_count += usize::from(!is_holder && log.is_current(node.device_id));
            }
            assert_eq!(index.list_members(&holders), Vec::from_iter(expected_members));
        }
    }
    assert!(holder_count > 50 && other_count > 10, "too few cases: {holder_count} holders, {other_count} others");
}

#[test]
fn later_joiner_gets_an_earlier_key_only_from_a_grant() {
    let mut group = Group::new(1, 2);
    let (earlier_id, granted_id) = (group.share_file(1), group.share_file(1));
    assert_eq!(count_latest_wraps(&group), (1, 0));
    let joiner = group.add_member(ADMIN, Role::Regular).unwrap();
    group.publish(ADMIN, |author, rng| author.rotate_epoch(rng)).unwrap();
    assert_recipients(&mut group, granted_id, &[joiner]);

    assert_eq!(
        group.publish(2, |author, rng| author.grant_file(granted_id, rng)),
        Err(AuthorError::NotSharer(granted_id))
    );
    group.publish(1, |author, rng| author.grant_file(granted_id, rng)).unwrap();
    assert_recipients(&mut group, granted_id, &[]);
    assert_recipients(&mut group, earlier_id, &[joiner]);
}

#[test]
fn removed_device_gets_no_later_key_with_or_without_a_rekey() {
    let mut group = Group::new(2, 4);
    let earlier_id = group.share_file(ADMIN);
    group.remove_device(ADMIN, 2).unwrap();
    let before_rekey_id = group.share_file(ADMIN);
    assert_eq!(count_latest_wraps(&group), (1, 2));
    group.publish(ADMIN, |author, rng| author.rotate_epoch(rng)).unwrap();
    let after_rekey_id = group.share_file(ADMIN);
    assert_eq!(count_latest_wraps(&group), (1, 0));
    assert_recipients(&mut group, earlier_id, &[]);
    assert_recipients(&mut group, before_rekey_id, &[2]);
    assert_recipients(&mut group, after_rekey_id, &[2]);
}

#[test]
fn new_device_inherits_epoch_keys_and_direct_file_keys() {
    let mut group = Group::new(3, 2);
    let epoch_wrapped_id = group.share_file(ADMIN);
    group.remove_device(ADMIN, 1).unwrap();
    let directly_wrapped_id = group.share_file(ADMIN);
    group.sync_all();
    let second_device = group.add_sibling(2).unwrap();
    group.add_sibling(second_device).unwrap();
    assert_recipients(&mut group, epoch_wrapped_id, &[]);
    assert_recipients(&mut group, directly_wrapped_id, &[1]);
}

#[test]
fn removal_that_overtakes_the_admission_revokes_inherited_epochs() {
    let mut group = Group::new(4, 2);
    let sibling = group.add_sibling(1).unwrap();
    group.sync_node(ADMIN, 1);
    let removal = group.remove_device(ADMIN, sibling).unwrap();
    group.nodes[2].insert_entries(&removal);
    let file_id = group.share_file(2);
    assert_recipients(&mut group, file_id, &[sibling]);
}

#[test]
fn shares_after_a_partition_follow_the_merged_membership() {
    let mut group = Group::new(5, 3);
    let second_admin = group.add_member(ADMIN, Role::Admin).unwrap();
    for (admin, target) in [(ADMIN, 1), (second_admin, 2)] {
        group.add_member(admin, Role::Regular).unwrap();
        group.remove_member(admin, target).unwrap();
        group.publish(admin, |author, rng| author.rotate_epoch(rng)).unwrap();
    }
    group.sync_all();
    assert_eq!(group.fold_history().count_members(), 5);
    for sharer in [ADMIN, 3, 4, 5, 6] {
        let file_id = group.share_file(sharer);
        assert_recipients(&mut group, file_id, &[1, 2]);
    }
}

#[test]
fn removed_admin_gains_nothing_from_admissions_removals_and_epochs() {
    let mut group = Group::new(6, 1);
    let removed_admin = group.add_member(ADMIN, Role::Admin).unwrap();
    let sharer = group.add_member(ADMIN, Role::Regular).unwrap();
    group.remove_device(ADMIN, removed_admin).unwrap();
    // The removed admin has not inserted its removal, so `Author` still signs for it.
    let void_member = group.add_member(removed_admin, Role::Regular).unwrap();
    let void_sibling = group.add_sibling(removed_admin).unwrap();
    group.remove_member(removed_admin, 1).unwrap();
    group.publish(removed_admin, |author, rng| author.rotate_epoch(rng)).unwrap();

    // These two epochs list only current devices, and the second replays the first admin's join request.
    let Some(Payload::Admit(admit)) = group.history[1].decode_payload() else { panic!("expected an Admit") };
    let key = EpochKey::generate(&mut group.rng);
    let key_material = [&key.expose_secret()[..], group.nodes[removed_admin].device_id.as_bytes()].concat();
    let commitment = blake3::derive_key("reelswarm v1 epoch key commitment", &key_material);
    let mut epoch = Epoch { commitment: Digest::from_bytes(commitment), wraps: Wraps::default() };
    for node in [ADMIN, 1, sharer].map(|index| &group.nodes[index]) {
        let wrap = node.keyring.public_key().wrap_key(&commitment, &key, &mut group.rng).unwrap();
        epoch.wraps.devices.push((node.device_id, wrap));
    }
    group.publish_unchecked(removed_admin, Payload::Rekey(epoch.clone()));
    let replay = group.publish_unchecked(removed_admin, Payload::Admit(Admit { epoch, ..admit }));

    let target = RemovalTarget::Device(group.nodes[removed_admin].device_id);
    group.sync_node(ADMIN, removed_admin);
    group.reject_target(ADMIN, target, &[]).unwrap();
    group.sync_all();
    assert!(group.nodes[sharer].keyring.list_derivable_epochs(&group.nodes[sharer].log).contains(&replay.id()));
    assert_eq!(group.fold_history().current_device_count(), 3);
    // `sharer` has no clean epoch, so it would use either of the two if it considered that one clean.
    let file_id = group.share_file(sharer);
    let (_, wraps) = group.history.last().unwrap().decode_payload().unwrap().into_file_wraps().unwrap();
    assert!(wraps.epochs.iter().all(|(_, wrap)| key.unwrap_key::<EpochKey>(file_id.as_bytes(), wrap).is_err()));
    assert_recipients(&mut group, file_id, &[removed_admin, void_member, void_sibling]);
}

#[test]
fn removed_device_cannot_invalidate_later_epochs() {
    let mut group = Group::new(7, 2);
    group.remove_device(ADMIN, 1).unwrap();
    let rekey = group.publish(ADMIN, |author, rng| author.rotate_epoch(rng)).unwrap().remove(0);
    group.add_sibling(1).unwrap();
    let Some(Payload::Admit(mut admit)) = group.history.pop().unwrap().decode_payload() else {
        panic!("expected an Admit")
    };
    admit.inherited_epochs[0].0 = rekey.id();
    group.publish_unchecked(1, Payload::Admit(admit));
    group.sync_all();
    group.share_file(2);
    assert_eq!(count_latest_wraps(&group), (1, 0));
}

#[test]
fn large_group_rekeys_in_subgroups_and_reuses_them() {
    let mut group = Group::new(8, 2 * MAX_REKEY_DIRECT_WRAPS + 4);
    let mut remove_and_share = |index| {
        let previous_length = group.history.len();
        group.remove_device(ADMIN, index).unwrap();
        let file_id = group.share_file(ADMIN);
        let rekeys = group.history[previous_length..].iter().filter(|entry| entry.kind() == EntryKind::Rekey);
        (file_id, rekeys.map(|entry| entry.as_bytes().len()).sum::<usize>(), count_latest_wraps(&group))
    };
    let (first_id, rekey_bytes, wrap_counts) = remove_and_share(1);
    assert!(rekey_bytes < 20_000 && wrap_counts == (1, 0), "{rekey_bytes} {wrap_counts:?}");
    let (second_id, rekey_bytes, _) = remove_and_share(2);
    assert!(rekey_bytes < 4_000, "expected at most one subgroup and the group epoch to be replaced: {rekey_bytes}");
    assert_recipients(&mut group, first_id, &[1]);
    assert_recipients(&mut group, second_id, &[1, 2]);
}

#[test]
fn rekeys_of_a_three_level_tree_stay_small() {
    let mut group = Group::new(12, 300);
    let removed_indexes: Vec<usize> = (0..40).map(|number| 1 + number * 7).collect();
    for &index in &removed_indexes {
        group.remove_device(ADMIN, index).unwrap();
        let rekeys = group.publish(ADMIN, |author, rng| author.rotate_epoch(rng)).unwrap();
        let size_bytes: usize = rekeys.iter().map(|entry| entry.as_bytes().len()).sum();
        assert!(index == 1 || size_bytes < 6_500, "removal of node {index}: size_bytes={size_bytes}");
    }
    let file_id = group.share_file(ADMIN);
    for (index, node) in group.nodes.iter().enumerate().step_by(3) {
        let has_key = node.keyring.unwrap_file_key(&group.nodes[ADMIN].log, file_id).is_some();
        assert_eq!(has_key, !removed_indexes.contains(&index), "node {index}");
    }
}

#[test]
fn wrap_of_another_key_fails_the_commitment_check() {
    let mut group = Group::new(9, 1);
    let ((file_id, _), (_, other_key)) = (group.allocate_file(1), group.allocate_file(1));
    group.file_keys.insert(file_id, other_key);
    group.share_content(1, file_id, "cut.mov", 0).unwrap();
    group.sync_all();
    assert!(!group.nodes[ADMIN].has_file_key(file_id));
}

#[test]
fn holder_recovers_the_key_from_the_entries_that_a_retraction_drops() {
    let mut group = Group::new(10, 2);
    let file_id = group.share_file(1);
    group.sync_all();
    let retraction = group.retract_file(1, file_id).unwrap().remove(0);
    let holder = &mut group.nodes[2];
    let InsertOutcome::Applied(change) = holder.log.insert(retraction) else { panic!("expected Applied") };
    assert!(!holder.has_file_key(file_id));
    let stored = VerifiedEntry::from_trusted_bytes(change.dropped[0].as_bytes()).unwrap();
    let file_key = holder.keyring.recover_file_key(&holder.log, &[stored]).unwrap();
    assert_eq!(file_key.expose_secret(), group.file_keys[&file_id].expose_secret());
}

#[test]
fn dependencies_suffice_to_list_and_decrypt_a_share() {
    let mut group = Group::new(11, 3);
    group.remove_device(ADMIN, 2).unwrap();
    group.publish(ADMIN, |author, rng| author.rotate_epoch(rng)).unwrap();
    group.sync_all();
    let sharer = group.add_sibling(3).unwrap();
    let file_id = group.share_file(sharer);
    let log = group.fold_history();
    // The share needs `Genesis`, the sharer's admission chain and the `Rekey`, but no other admission or removal.
    let rekeys = group.history.iter().filter(|entry| matches!(entry.kind(), EntryKind::Rekey | EntryKind::Share));
    let dependency_ids: Vec<_> =
        log.list_admission_chain(file_id.device()).iter().chain(rekeys).map(VerifiedEntry::id).collect();
    let load_without = |missing_id: Option<EntryId>| {
        let entry_ids = dependency_ids.iter().filter(|entry_id| Some(**entry_id) != missing_id);
        Log::load(group.group_id, entry_ids.map(|entry_id| log.get_entry(*entry_id).unwrap().clone()))
    };
    let keyring = Keyring::new(group.nodes[1].device_id, group.nodes[1].agreement_key.clone());
    assert!(load_without(None).has_dependencies(file_id));
    assert!(keyring.unwrap_file_key(&load_without(None), file_id).is_some());
    assert!(dependency_ids.iter().all(|entry_id| !load_without(Some(*entry_id)).has_dependencies(file_id)));
}

#[test]
fn file_record_travels_in_a_version_1_share_and_displaces_no_recipient() {
    for record_bytes in [0, 1, 64, 65, MAX_FILE_RECORD_BYTES] {
        let mut group = create_mixed_group(0);
        let (file_id, file_key) = group.allocate_file(ADMIN);
        let (root, record) = (Digest::from_bytes([1; _]), vec![7; record_bytes]);
        let manifest = Manifest { root, sealed_digest: file_key.seal_digest(root) };
        let mut share_file = |record: &[u8]| {
            group.publish(ADMIN, |author, rng| {
                author.share_file(file_id, &file_key, describe_file("cut.mov"), manifest, record, rng)
            })
        };
        assert!(share_file(&[7; MAX_FILE_RECORD_BYTES + DirectWrap::LENGTH + 1]).is_err());
        let share = share_file(&record).unwrap().pop().unwrap();
        assert_eq!((share.version(), share.kind()), (1, EntryKind::Share));
        assert!(!share.as_bytes().windows(8).any(|window| window == [7; 8]));
        let padded = share.open_file_record(&file_key).map(Result::unwrap).unwrap_or_default();
        assert_eq!(padded.into_iter().filter(|&byte| byte != 0).collect::<Vec<_>>(), record);
        assert!(share.open_file_record(&group.allocate_file(ADMIN).1).is_none_or(|result| result.is_err()));
        assert_recipients(&mut group, file_id, &[]);
    }
}
