//! I13: what the decisions of admins cover, and what those of a removed admin can do.

use reelswarm_crypto::{Digest, FileId};
use reelswarm_log::*;

use crate::keys::assert_recipients;
use crate::support::{ADMIN, Group, count_entries};

fn get_target(group: &Group, index: usize) -> RemovalTarget {
    RemovalTarget::Device(group.nodes[index].device_id)
}

fn reject_device(group: &mut Group, index: usize) -> Vec<VerifiedEntry> {
    group.sync_all();
    group.reject_target(ADMIN, get_target(group, index), &[]).unwrap()
}

fn list_effects(log: &Log) -> Vec<Effect> {
    log.list_unconfirmed_effects().into_iter().map(|effect| effect.effect).collect()
}

fn get_states<const COUNT: usize>(group: &mut Group, file_ids: [FileId; COUNT]) -> [FileState; COUNT] {
    let log = group.fold_history();
    file_ids.map(|file_id| log.get_file_state(file_id))
}

fn build_change(group: &Group, index: usize, file_id: FileId, is_retraction: bool) -> FileChange {
    FileChange { author: group.nodes[index].device_id, file_id, is_retraction }
}

/// Returns a group of three members and a stolen admin at index 4, which is removed and rejected, and then removes member 1.
fn restrict_member(rng_seed: u64) -> Group {
    let mut group = Group::new(rng_seed, 3);
    let stolen_admin = group.add_member(ADMIN, Role::Admin).unwrap();
    group.remove_device(ADMIN, stolen_admin).unwrap();
    group.reject_target(ADMIN, get_target(&group, stolen_admin), &[]).unwrap();
    // Caches the key cover and the withheld members from before the restriction.
    group.sync_node(2, ADMIN);
    group.share_file(2);
    group.remove_member(stolen_admin, 1).unwrap();
    group.sync_all();
    group
}

#[test]
fn removal_by_a_rejected_admin_only_withholds_keys_also_from_devices_that_its_target_admits() {
    let mut group = restrict_member(1);
    let own_id = group.share_file(1);
    let sibling = group.add_sibling(1).unwrap();
    group.sync_all();
    let file_id = group.share_file(2);
    assert_recipients(&mut group, file_id, &[1, 4, sibling]);
    assert_recipients(&mut group, own_id, &[4]);
    let log = group.fold_history();
    assert!([1, sibling].iter().all(|&index| log.is_restricted(group.nodes[index].device_id)));
    assert!(log.is_change_valid(build_change(&group, 1, own_id, false)));
    assert_eq!(list_effects(&log), [Effect::Suspension(RemovalTarget::Member(group.get_member_id(1)))]);

    // The removal may be honest, so its target frees no copy, and a confirmation keeps none of its later entries.
    let retracted_id = group.share_file(1);
    group.retract_file(1, retracted_id).unwrap();
    assert!(!group.fold_history().is_validly_retracted(retracted_id));
    group.sync_all();
    group.confirm_target(ADMIN, get_target(&group, 4), &[]).unwrap();
    assert_eq!(list_effects(&group.fold_history()), [Effect::Share(own_id)]);
}

#[test]
fn withheld_keys_follow_the_reinstatement_and_reach_no_later_joiner() {
    let mut group = restrict_member(2);
    let file_ids = [(); 2].map(|()| {
        let file_id = group.offer_file(2).unwrap();
        group.share_content(2, file_id, "cut.mov", 0).unwrap();
        file_id
    });
    assert_eq!(count_entries(&group.nodes[2].log, EntryKind::Withhold), 1);
    assert_eq!(group.publish(2, |author, rng| author.grant_withheld_keys(rng)), Ok(Vec::new()));

    // The thief colludes with the joiner, and suspends it too.
    let joiner = group.add_member(ADMIN, Role::Regular).unwrap();
    let target = get_target(&group, joiner);
    group.publish_unchecked(4, Payload::Remove(Remove { target, survivors: vec![], revoked_epochs: vec![] }));
    reject_device(&mut group, 4);
    group.sync_all();
    assert_eq!(group.publish(2, |author, rng| author.grant_withheld_keys(rng)).unwrap().len(), 2);
    file_ids.into_iter().for_each(|file_id| assert_recipients(&mut group, file_id, &[4, joiner]));
    assert_eq!(group.publish(2, |author, rng| author.grant_withheld_keys(rng)), Ok(Vec::new()));
}

#[test]
fn decision_about_a_device_covers_the_devices_that_it_admitted_except_kept_ones() {
    let mut group = Group::new(3, 1);
    let [desktop, intruder] = [(); 2].map(|()| group.add_sibling(1).unwrap());
    let real_id = group.share_file(desktop);
    group.sync_all();
    [1, intruder].into_iter().for_each(|index| _ = group.remove_device(ADMIN, index).unwrap());
    let late_intruder = group.add_sibling(1).unwrap();
    let [fake_id, late_fake_id] = [intruder, late_intruder].map(|index| group.share_file(index));
    group.retract_file(intruder, real_id).unwrap();
    let log = group.fold_history();
    assert_eq!(log.list_target_effects(get_target(&group, 1)), log.list_unconfirmed_effects());
    assert_eq!(log.list_unconfirmed_effects().len(), 4);

    reject_device(&mut group, 1);
    assert_eq!(
        get_states(&mut group, [real_id, fake_id, late_fake_id]),
        [FileState::Live, FileState::Voided, FileState::Voided]
    );
    assert_eq!(list_effects(&group.fold_history()), []);
    assert_eq!(reject_device(&mut group, 1), []);
}

#[test]
fn decision_applies_only_to_the_given_effects() {
    let mut group = Group::new(4, 3);
    let stolen_admin = group.add_member(ADMIN, Role::Admin).unwrap();
    let file_ids = [(); 2].map(|()| group.share_file(stolen_admin));
    group.sync_node(ADMIN, stolen_admin);
    group.remove_device(ADMIN, stolen_admin).unwrap();
    let (target, mut reviews) = (get_target(&group, stolen_admin), Vec::new());
    for (file_id, member) in file_ids.into_iter().zip([1, 2]) {
        group.retract_file(stolen_admin, file_id).unwrap();
        group.remove_device(stolen_admin, member).unwrap();
        group.sync_node(ADMIN, stolen_admin);
        group.preserve_file(ADMIN, file_id).unwrap();
        reviews.push(group.nodes[ADMIN].log.list_target_effects(target));
    }
    let (suspension, withdrawal) = reviews[0].split_at(1);
    group.publish(ADMIN, |author, _| author.confirm_effects(withdrawal)).unwrap();
    assert_eq!(group.publish(ADMIN, |author, _| author.confirm_effects(withdrawal)), Ok(Vec::new()));
    group.publish(ADMIN, |author, _| author.reject_entries(target, suspension, &[])).unwrap();
    assert_eq!(get_states(&mut group, file_ids), [FileState::Retracted, FileState::Live]);
    let log = group.fold_history();
    assert_eq!([1, 2].map(|index| log.may_receive_keys(group.nodes[index].device_id)), [true, false]);
}

#[test]
fn kept_target_gets_no_keys_while_only_the_rejection_has_arrived() {
    let mut group = Group::new(9, 2);
    let admin = group.add_member(ADMIN, Role::Admin).unwrap();
    group.sync_all();
    group.remove_device(admin, 1).unwrap();
    group.remove_device(ADMIN, admin).unwrap();
    group.sync_all();
    let (target, kept_target) = (get_target(&group, admin), get_target(&group, 1));
    let effects = group.nodes[ADMIN].log.list_target_effects(target);
    let mut entries =
        group.publish(ADMIN, |author, _| author.reject_entries(target, &effects, &[kept_target])).unwrap();
    entries.retain(|entry| entry.kind() == EntryKind::Reject);
    group.nodes[2].insert_entries(&entries);
    let device_id = group.nodes[1].device_id;
    assert!(group.nodes[2].log.is_restricted(device_id));
    let log = group.fold_history();
    assert!(log.has_valid_removal(device_id) && list_effects(&log).is_empty());
}

#[test]
fn rejection_that_the_removal_of_its_author_missed_keeps_the_share_void() {
    for has_root_seen_removal in [true, false] {
        let mut group = Group::new(5, 2);
        let admin = group.add_member(ADMIN, Role::Admin).unwrap();
        let real_id = group.share_file(1);
        group.sync_all();
        group.remove_device(admin, 1).unwrap();
        if has_root_seen_removal {
            group.sync_node(ADMIN, admin);
        }
        let fake_id = group.share_file(1);
        group.retract_file(1, real_id).unwrap();
        group.reject_target(admin, get_target(&group, 1), &[]).unwrap();
        group.remove_device(ADMIN, admin).unwrap();
        group.sync_all();
        group.preserve_file(2, real_id).unwrap();
        // An unconfirmed decision hides, but lists nothing.
        assert_eq!(get_states(&mut group, [fake_id, real_id]), [FileState::Voided, FileState::Withdrawn]);
        let log = group.fold_history();
        assert!(list_effects(&log).contains(&Effect::Rejection(fake_id.device())));
        let resolution = log.snapshot_files().resolve_file(&fake_id.to_string()[..12]);
        assert!(
            matches!(resolution, Err(ResolveError::Unconfirmed { .. }))
                && log.is_rescuable(fake_id, fake_id.device(), u64::MAX)
        );

        group.sync_all();
        group.confirm_target(ADMIN, get_target(&group, admin), &[]).unwrap();
        reject_device(&mut group, admin);
        assert_eq!(get_states(&mut group, [fake_id, real_id]), [FileState::Voided, FileState::Live]);
        assert_eq!(list_effects(&group.fold_history()), []);
    }
}

#[test]
fn retraction_by_a_sibling_outlives_the_rejected_retraction_by_the_sharing_device() {
    let mut group = Group::new(6, 2);
    let desktop = group.add_sibling(1).unwrap();
    let file_id = group.share_file(1);
    group.sync_all();
    group.remove_device(ADMIN, 1).unwrap();
    [desktop, 1].into_iter().for_each(|index| _ = group.retract_file(index, file_id).unwrap());
    reject_device(&mut group, 1);
    group.sync_node(2, 1);
    let share = group.list_preservable_entries(file_id).remove(0);
    group.publish_unchecked(2, Payload::Preserve(share.as_bytes().to_vec()));
    let log = group.fold_history();
    assert_eq!((log.get_file_state(file_id), log.is_validly_retracted(file_id)), (FileState::Retracted, true));
}

/// A thief with node 1 retracts a file of that device and one of its sibling, and shares a third, all before its removal.
/// Node 3 is a second admin.
fn act_before_removal(rng_seed: u64) -> (Group, [FileId; 3], Vec<FileChange>) {
    let mut group = Group::new(rng_seed, 2);
    group.add_member(ADMIN, Role::Admin).unwrap();
    let desktop = group.add_sibling(1).unwrap();
    let [own_id, sibling_id] = [1, desktop].map(|index| group.share_file(index));
    [own_id, sibling_id].into_iter().for_each(|file_id| _ = group.retract_file(1, file_id).unwrap());
    let fake_id = group.share_file(1);
    group.sync_all();
    let changes = [(own_id, true), (sibling_id, true), (fake_id, false)];
    let changes = changes.map(|(file_id, is_retraction)| build_change(&group, 1, file_id, is_retraction));
    (group, [own_id, sibling_id, fake_id], changes.to_vec())
}

#[test]
fn admin_undoes_kept_changes_at_or_after_the_removal_despite_a_concurrent_removal() {
    for is_at_removal in [true, false] {
        let (mut group, file_ids, changes) = act_before_removal(7);
        let target = get_target(&group, 1);
        if is_at_removal {
            group.publish(ADMIN, |author, _| author.remove_and_reject(target, &changes)).unwrap();
            let older_entries = group.history.iter().filter(|entry| entry.kind() != EntryKind::Revoke).cloned();
            let older_log = Log::load(group.group_id, older_entries);
            assert!(changes.iter().all(|&change| !older_log.is_change_valid(change)));
        } else {
            group.remove_device(ADMIN, 1).unwrap();
            assert!(changes.iter().all(|&change| group.nodes[ADMIN].log.is_change_valid(change)));
            group.publish(ADMIN, |author, _| author.undo_changes(&changes)).unwrap();
        }
        group.remove_device(3, 1).unwrap();
        group.sync_all();
        group.preserve_file(2, file_ids[0]).unwrap();
        group.sync_all();
        group.publish(ADMIN, |author, _| author.restore_share(file_ids[0])).unwrap();
        assert_eq!(get_states(&mut group, file_ids), [FileState::Live, FileState::Live, FileState::Voided]);
        assert_eq!(list_effects(&group.fold_history()), []);

        for _ in 0..2 {
            group.publish(ADMIN, |author, _| author.restore_share(file_ids[2])).unwrap();
            assert_eq!(get_states(&mut group, [file_ids[2]]), [FileState::Live]);
            group.publish(ADMIN, |author, _| author.undo_changes(&changes[2..])).unwrap();
            assert_eq!(get_states(&mut group, [file_ids[2]]), [FileState::Voided]);
        }
    }
}

#[test]
fn restoration_ignores_a_share_that_only_a_removed_device_has_preserved() {
    let (mut group, [file_id, ..], changes) = act_before_removal(8);
    let (real_share, target) = (group.list_preservable_entries(file_id).remove(0), get_target(&group, 1));
    group.publish(ADMIN, |author, _| author.remove_and_reject(target, &changes)).unwrap();
    let forged_share = group.share_content(1, file_id, "cut.mov", 1).unwrap().remove(0);
    group.publish_unchecked(1, Payload::Preserve(forged_share.as_bytes().to_vec()));
    group.sync_all();
    let result = group.publish(ADMIN, |author, _| author.restore_share(file_id));
    assert_eq!(result, Err(AuthorError::NoRestorableShare(file_id)));

    group.publish(2, |author, _| author.preserve_file(file_id, std::slice::from_ref(&real_share))).unwrap();
    group.sync_all();
    // The pins may have moved on, and their new holders have no entries to preserve.
    group.remove_device(ADMIN, 2).unwrap();
    group.publish(ADMIN, |author, _| author.restore_share(file_id)).unwrap();
    let file = group.fold_history().get_file(file_id).unwrap();
    assert_eq!((file.state, file.entry_id), (FileState::Live, real_share.id()));
}

#[test]
fn only_an_admin_revokes_and_only_entries_of_a_removed_device() {
    let (mut group, [.., file_id], _) = act_before_removal(9);
    let (device_id, share_id) = (file_id.device(), group.nodes[1].log.get_file(file_id).unwrap().entry_id);
    let build_revoke = |removal_id| {
        Payload::Revoke(Revoke { removal_id, device_id, entry_ids: vec![share_id], ranges: ShareRanges::default() })
    };
    let other_removal = group.remove_device(ADMIN, 4).unwrap().pop().unwrap();
    group.publish_unchecked(ADMIN, build_revoke(other_removal.id()));
    let removal = group.remove_device(ADMIN, 1).unwrap().pop().unwrap();
    group.publish_unchecked(2, build_revoke(removal.id()));
    assert_eq!(get_states(&mut group, [file_id]), [FileState::Live]);
}

#[test]
fn finalization_leaves_the_retractions_of_a_device_that_is_being_removed_or_is_rejected() {
    let (mut group, [_, file_id, _], changes) = act_before_removal(10);
    let target = get_target(&group, 1);
    group.remove_device(ADMIN, 4).unwrap();
    group.finalize_removals(&[target]).unwrap();
    group.remove_device(ADMIN, 1).unwrap();
    reject_device(&mut group, 1);
    group.finalize_removals(&[]).unwrap();
    group.publish(ADMIN, |author, _| author.undo_changes(&changes)).unwrap();
    assert_eq!(get_states(&mut group, [file_id]), [FileState::Live]);
}

#[test]
fn rejection_voids_only_the_invitations_of_names_that_the_removal_does_not_keep() {
    let mut group = Group::new(11, 0);
    let admin = group.add_member(ADMIN, Role::Admin).unwrap();
    let name_digests = [2, 3].map(|byte| Digest::from_bytes([byte; 32]));
    let invite_name = |group: &mut Group, index, name_digest, version| {
        let invite = Invite { name_digest, version, token_id: TokenId::from_bytes([4; 32]), former_member_count: 0 };
        group.publish_unchecked(index, Payload::Invite(invite));
        group.sync_all();
    };
    name_digests.into_iter().for_each(|digest| invite_name(&mut group, ADMIN, digest, 1));
    invite_name(&mut group, admin, name_digests[0], 2);
    group.remove_device(ADMIN, admin).unwrap();
    name_digests.into_iter().for_each(|digest| invite_name(&mut group, admin, digest, 3));
    reject_device(&mut group, admin);
    let log = group.fold_history();
    assert_eq!(name_digests.map(|digest| log.list_latest_invites(digest)[0].version), [3, 1]);
}

#[test]
fn name_digest_of_an_invitation_keeps_no_withheld_admission_valid() {
    let mut group = Group::new(12, 0);
    let admin = group.add_member(ADMIN, Role::Admin).unwrap();
    group.sync_all();
    let clone = group.clone_node(admin);
    let hidden = group.add_member(clone, Role::Regular).unwrap();
    let hidden_id = group.nodes[hidden].device_id;
    let chain = group.nodes[clone].log.list_admission_chain(hidden_id);
    let admission = chain.iter().find(|entry| entry.author() == group.nodes[admin].device_id).unwrap();
    let (name_digest, token_id) = (Digest::from_bytes(*admission.id().as_bytes()), TokenId::from_bytes([4; 32]));
    group.publish_unchecked(
        admin,
        Payload::Invite(Invite { name_digest, version: 1, token_id, former_member_count: 0 }),
    );
    group.sync_node(ADMIN, admin);
    group.remove_device(ADMIN, admin).unwrap();
    assert!(!group.fold_history().is_current(hidden_id));
}
