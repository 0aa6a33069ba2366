//! Adopting and discarding the files of a member who has left.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use reelswarm_crypto::{Digest, FileId};
use reelswarm_log::*;

use crate::history::{SECOND_ADMIN, create_mixed_group, run_decision_step, run_honest_step};
use crate::naive_fold::compute_expected_index;
use crate::support::{ADMIN, AuthorResult, Group, describe_file};

const ANA: usize = 1;
const BEN: usize = 2;
const CY: usize = 3;

fn offer_adoption(group: &mut Group, index: usize, original_id: FileId) -> Result<FileId, AuthorError> {
    let (file_id, file_key) = group.allocate_file(index);
    group.publish(index, |author, rng| author.offer_adoption(file_id, &file_key, original_id, rng)).map(|_| file_id)
}

fn adopt_file(group: &mut Group, index: usize, original_id: FileId) -> Result<FileId, AuthorError> {
    let file_id = offer_adoption(group, index, original_id)?;
    group.share_content(index, file_id, "cut.mov", 0).map(|_| file_id)
}

fn discard_file(group: &mut Group, admin: usize, file_id: FileId) -> AuthorResult {
    let member_id = group.nodes[admin].log.get_member_id(file_id.device()).ok_or(AuthorError::NotSharer(file_id))?;
    group.publish(admin, |author, _| author.discard_files(member_id, &[file_id]))
}

fn share_version(group: &mut Group, index: usize, replaced_id: Option<FileId>) -> FileId {
    let file_id = group.offer_version(index, replaced_id).unwrap();
    group.share_content(index, file_id, "cut.mov", 0).map(|_| file_id).unwrap()
}

fn remove_ben(group: &mut Group) {
    group.sync_all();
    group.remove_member(ADMIN, BEN).unwrap();
    group.sync_all();
}

fn plan_adoption(group: &Group, index: usize, file_id: FileId) -> AdoptionPlan {
    let (node, mut plan) = (&group.nodes[index], AdoptionPlan::default());
    let author = Author::new(&node.log, &node.signing_key, &node.keyring);
    author.plan_adoption(file_id, &mut BTreeSet::from([file_id]), &mut plan);
    plan
}

#[test]
fn neither_applies_while_the_member_may_have_a_device() {
    let mut group = Group::new(1, 3);
    let (sibling, file_id) = (group.add_sibling(BEN).unwrap(), group.share_file(BEN));
    group.sync_all();
    let removal_id = group.remove_device(ADMIN, BEN).unwrap().pop().unwrap().id();
    let error = AuthorError::MemberNotRemoved("member-2".into());
    assert_eq!(adopt_file(&mut group, ADMIN, file_id), Err(error.clone()));
    assert_eq!(discard_file(&mut group, ADMIN, file_id), Err(error));

    group.remove_device(ADMIN, sibling).unwrap();
    assert_eq!(discard_file(&mut group, ADMIN, file_id), Err(AuthorError::OnlyDevicesRemoved("member-2".into())));
    // The fold does not rely on the author's check.
    let entry_ids = vec![group.nodes[ADMIN].log.get_file(file_id).unwrap().entry_id, Revoke::DISCARD_MARKER];
    let revoke = Revoke { removal_id, device_id: file_id.device(), entry_ids, ranges: ShareRanges::default() };
    group.publish_unchecked(ADMIN, Payload::Revoke(revoke));
    assert_eq!(group.fold_history().get_file_state(file_id), FileState::Voided);
}

#[test]
fn discard_waits_until_the_adoption_is_reported_as_saved() {
    let mut group = Group::new(2, 3);
    let file_id = group.share_file(BEN);
    remove_ben(&mut group);
    assert_eq!(discard_file(&mut group, ANA, file_id), Err(AuthorError::NotAdmin));
    let adoption_id = adopt_file(&mut group, ANA, file_id).unwrap();
    group.sync_all();
    assert_eq!(adopt_file(&mut group, CY, file_id), Err(AuthorError::AlreadyAdopted(file_id)));
    group.publish(CY, |author, _| author.report_saved_adoption(adoption_id)).unwrap();
    group.sync_all();
    assert_eq!(discard_file(&mut group, ADMIN, file_id), Err(AuthorError::PendingAdoption(adoption_id)));

    group.publish(ANA, |author, _| author.report_saved_adoption(adoption_id)).unwrap();
    group.sync_all();
    discard_file(&mut group, ADMIN, file_id).unwrap();
    let log = group.fold_history();
    assert!(log.is_validly_retracted(file_id) && !log.is_recovery_unconfirmed(file_id));
    assert_eq!(Vec::from_iter(log.list_files().iter().map(|file| file.file_id)), [adoption_id]);

    for _ in 0..2 {
        group.publish(ADMIN, |author, _| author.restore_share(file_id)).unwrap();
        discard_file(&mut group, ADMIN, file_id).unwrap();
        assert!(group.fold_history().is_discarded(file_id), "a discard after a restoration has no effect");
    }
    group.publish(ADMIN, |author, _| author.restore_share(file_id)).unwrap();
    let change = FileChange { author: file_id.device(), file_id, is_retraction: false };
    group.publish(ADMIN, |author, _| author.undo_changes(&[change])).unwrap();
    assert_eq!(group.fold_history().get_file_state(file_id), FileState::Voided, "the restored discard applies again");
    discard_file(&mut group, ADMIN, file_id).unwrap();
    assert!(group.fold_history().is_recovery_unconfirmed(file_id), "an undone share may be a thief's");
}

#[test]
fn adoption_rebuilds_a_stack_with_its_forks() {
    let mut group = Group::new(3, 3);
    let first_id = share_version(&mut group, BEN, None);
    let second_id = share_version(&mut group, BEN, Some(first_id));
    let mut head_ids = [(); 2].map(|()| share_version(&mut group, BEN, Some(second_id)));
    head_ids.sort();
    remove_ben(&mut group);
    assert_eq!(plan_adoption(&group, ANA, second_id).stacks, [[second_id, head_ids[0], head_ids[1]]]);

    let adoption_id = adopt_file(&mut group, ANA, second_id).unwrap();
    group.publish(ANA, |author, _| author.report_saved_adoption(adoption_id)).unwrap();
    group.sync_all();
    discard_file(&mut group, ADMIN, second_id).unwrap();
    group.sync_all();
    assert_eq!(adopt_file(&mut group, ANA, first_id), Err(AuthorError::LaterVersionAdopted(first_id)));
    assert_eq!(adopt_file(&mut group, CY, head_ids[0]), Err(AuthorError::NotSharer(adoption_id)));
    let mut adopted_head_ids = head_ids.map(|head_id| adopt_file(&mut group, ANA, head_id).unwrap());
    adopted_head_ids.sort();
    let latest = group.fold_history().select_latest_version(adoption_id, []);
    assert_eq!(latest, Err(VersionError::Forked(adopted_head_ids.into())));
}

#[test]
fn stack_whose_latest_version_is_unreadable_is_not_adopted() {
    let mut group = Group::new(4, 3);
    let project_id = group.create_project(ADMIN, "alpha").unwrap();
    group.add_to_project(ADMIN, project_id, &[ANA, BEN]).unwrap();
    group.sync_all();
    let first_id = group.share_in_project(BEN, project_id).unwrap();
    group.remove_from_project(ADMIN, project_id, &[ANA]).unwrap();
    group.sync_all();
    let second_id = share_version(&mut group, BEN, Some(first_id));
    remove_ben(&mut group);
    assert_eq!(adopt_file(&mut group, ANA, first_id), Err(AuthorError::NotOnRoster("alpha".into())));
    group.add_to_project(ADMIN, project_id, &[ANA]).unwrap();
    group.sync_all();
    let refusals =
        [(first_id, AuthorError::LatestVersionRefused(second_id)), (second_id, AuthorError::NoOriginalKey(second_id))];
    assert_eq!(plan_adoption(&group, ANA, first_id), AdoptionPlan { refusals: refusals.into(), ..Default::default() });
}

#[test]
fn largest_adoption_fits_into_its_share_and_keeps_its_audience() {
    let mut group = Group::new(5, 3);
    let project_id = group.create_project(ADMIN, "alpha").unwrap();
    for index in [ANA, BEN] {
        let (action, parent_ids) = (ProjectAction::AddMembers(vec![group.get_member_id(index)]), Vec::new());
        group.publish_unchecked(ADMIN, Payload::Project(ProjectChange::Update { project_id, parent_ids, action }));
    }
    group.sync_all();
    let description = FileDescription { tags: vec![], ..describe_file(&"n".repeat(MAX_PRIVATE_DESCRIPTION_BYTES - 3)) };
    let stacks = [group.share_file(BEN), group.share_in_project(BEN, project_id).unwrap()].map(|first_id| {
        let ((file_id, key), description) = (group.allocate_file(BEN), description.clone());
        group
            .publish(BEN, |author, rng| author.offer_file(file_id, &key, description, Some(first_id), None, rng))
            .unwrap();
        group.share_content(BEN, file_id, "cut.mov", 0).map(|_| [first_id, file_id]).unwrap()
    });
    remove_ben(&mut group);
    for ([first_id, second_id], expected_readers) in stacks.into_iter().zip([vec![ADMIN, ANA, CY], vec![ANA]]) {
        adopt_file(&mut group, ANA, first_id).unwrap();
        let file_id = offer_adoption(&mut group, ANA, second_id).unwrap();
        let (log, key, root) = (&group.nodes[ANA].log, group.file_keys[&file_id].clone(), Digest::from_bytes([0; 32]));
        let (description, record) =
            (log.get_file(file_id).unwrap().description, vec![1; log.get_record_limit(file_id)]);
        let manifest = Manifest { root, sealed_digest: key.seal_digest(root) };
        group
            .publish(ANA, |author, rng| author.share_file(file_id, &key, description, manifest, &record, rng))
            .unwrap();
        group.sync_all();
        assert_eq!(group.nodes[CY].log.find_original(file_id), Some(second_id));
        assert_eq!(Vec::from_iter((0..4).filter(|&index| group.nodes[index].has_file_key(file_id))), expected_readers);
    }
}

#[test]
fn discards_by_any_admin_equal_the_naive_fold_and_free_no_file_of_a_current_member() {
    let (mut discarded_count, mut undone_count) = (0, 0);
    for rng_seed in 900..924 {
        let mut group = create_mixed_group(rng_seed);
        let file_ids = [1, 1, 2, 2, 3, 5].map(|index| group.share_file(index));
        group.sync_all();
        let mut requested_ids = BTreeSet::new();
        for step_index in 0..40 {
            let admin = *[ADMIN, SECOND_ADMIN].choose(&mut group.rng).unwrap();
            let (index, file_id) = (group.rng.random_range(1..4), file_ids.into_iter().choose(&mut group.rng).unwrap());
            match group.rng.random_range(0..8) {
                _ if step_index == 25 => drop(group.remove_device(ADMIN, SECOND_ADMIN)),
                0 => drop(group.remove_member(admin, index)),
                1..=3 => requested_ids.extend(discard_file(&mut group, admin, file_id).map(|_| file_id)),
                4 => drop(adopt_file(&mut group, admin, file_id)),
                5 => run_decision_step(&mut group),
                _ => run_honest_step(&mut group, index),
            }
        }
        let log = group.fold_history();
        assert_eq!(group.capture_index(&log), compute_expected_index(&group, &group.history), "rng_seed={rng_seed}");
        for file_id in file_ids.into_iter().filter(|&file_id| log.is_discarded(file_id)) {
            let device_ids = log.list_member_devices(log.get_member_id(file_id.device()).unwrap());
            assert!(requested_ids.remove(&file_id) && device_ids.is_empty(), "rng_seed={rng_seed}");
            discarded_count += 1;
        }
        undone_count += requested_ids.len();
    }
    assert!(
        discarded_count >= 10 && undone_count >= 10,
        "discarded_count={discarded_count}, undone_count={undone_count}"
    );
}
