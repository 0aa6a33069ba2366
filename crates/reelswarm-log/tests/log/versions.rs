//! Version stacks: who can link, what retractions and removals change, and that arrival order changes nothing.

use std::collections::BTreeMap;
use std::iter::successors;

use rand::RngExt;
use rand::seq::IteratorRandom;
use reelswarm_crypto::{DeviceId, Digest, DirectWrap, FileId};
use reelswarm_log::*;

use crate::history::{choose_node, create_mixed_group, run_dishonest_step, run_honest_step};
use crate::support::{ADMIN, Group, describe_file, insert_each};

/// The two devices of one member in `create_mixed_group`.
const SHARER: usize = 1;
const SIBLING: usize = 5;

fn share_version(group: &mut Group, index: usize, replaced_id: FileId) -> FileId {
    let file_id = group.offer_version(index, Some(replaced_id)).unwrap();
    group.share_content(index, file_id, "cut.mov", 0).unwrap();
    file_id
}

fn list_versions(log: &Log, file_id: FileId) -> Vec<(u32, FileId)> {
    log.get_version_stack(file_id).unwrap().iter_versions().map(|version| (version.number(), version.file_id)).collect()
}

/// Encodes a link as `docs/formats/entries.md` specifies, and offers a file with it without the checks of `Author`.
fn forge_link(group: &mut Group, index: usize, first_id: FileId, number: u32, replaced_id: FileId) -> FileId {
    let encode_ref = |file_id| postcard::to_stdvec(&FileRef::new(file_id)).unwrap();
    let link = [&encode_ref(first_id)[..], &number.to_be_bytes(), &encode_ref(replaced_id)[..4], &[0; 60]].concat();
    let recipient = DeviceId::from_bytes(std::array::from_fn(|index| u8::from(index == 0)));
    let devices = vec![(recipient, DirectWrap::from_bytes(link.try_into().unwrap()))];
    let (file_id, wraps) = (group.allocate_file(index).0, Wraps { epochs: Vec::new(), devices });
    assert!(recipient.validate_key().is_err());
    group.publish_unchecked(index, Payload::Offer { file_id, description: describe_file("cut.mov"), wraps });
    file_id
}

#[test]
fn stack_survives_the_compaction_of_any_versions() {
    let mut group = create_mixed_group(0);
    let mut file_ids = vec![group.share_file(SHARER)];
    for index in 0..LINKED_ANCESTOR_COUNT + 2 {
        file_ids.push(share_version(&mut group, SHARER, file_ids[index]));
        if index > 0 {
            group.retract_file(SHARER, file_ids[index]).unwrap();
        }
        let (log, last_id) = (&group.nodes[SHARER].log, file_ids[index + 1]);
        assert_eq!(list_versions(log, last_id), [(1, file_ids[0]), (index as u32 + 2, last_id)]);
        assert_eq!(log.select_latest_version(file_ids[0], []), Ok(last_id));
    }
    group.retract_file(SHARER, file_ids[0]).unwrap();
    let log = group.fold_history();
    assert_eq!(log.select_latest_version(file_ids[0], []).ok().as_ref(), file_ids.last());
    let expected = VersionError::NotLive { file_id: file_ids[1], state: FileState::Retracted };
    assert_eq!(log.get_version_stack(file_ids[1]), Err(expected));
}

#[test]
fn offered_version_is_the_latest_until_it_fails() {
    let mut group = create_mixed_group(0);
    let first_id = group.share_file(SHARER);
    let offered_id = group.offer_version(SHARER, Some(first_id)).unwrap();
    assert_eq!(group.fold_history().select_latest_version(first_id, []), Ok(offered_id));
    group.publish(SHARER, |author, _| author.abandon_offer(offered_id)).unwrap();
    assert_eq!(group.fold_history().select_latest_version(first_id, []), Ok(first_id));
    assert!(matches!(group.offer_version(SHARER, Some(offered_id)), Err(AuthorError::UnexpectedFileState { .. })));
}

#[test]
fn fork_has_no_latest_version_until_one_branch_is_retracted() {
    let mut group = create_mixed_group(0);
    let first_id = group.share_file(SHARER);
    group.sync_all();
    let [second_id, sibling_id] = [SHARER, SIBLING].map(|index| share_version(&mut group, index, first_id));
    let third_id = share_version(&mut group, SHARER, second_id);
    let expected = VersionError::Forked(vec![sibling_id, third_id]);
    assert_eq!(group.fold_history().select_latest_version(third_id, []), Err(expected));
    group.retract_file(SHARER, sibling_id).unwrap();
    assert_eq!(group.fold_history().select_latest_version(first_id, []), Ok(third_id));
}

#[test]
fn fork_stays_ambiguous_beyond_the_linked_ancestors() {
    let mut group = create_mixed_group(0);
    let first_id = group.share_file(SHARER);
    group.sync_all();
    let last_id =
        (0..LINKED_ANCESTOR_COUNT + 2).fold(first_id, |file_id, _| share_version(&mut group, SHARER, file_id));
    let sibling_id = share_version(&mut group, SIBLING, first_id);
    let expected = VersionError::Forked(vec![sibling_id, last_id]);
    assert_eq!(group.fold_history().select_latest_version(sibling_id, []), Err(expected));
    group.retract_file(SIBLING, sibling_id).unwrap();
    assert_eq!(group.fold_history().select_latest_version(first_id, []), Ok(last_id));
}

#[test]
fn link_by_another_member_changes_nothing() {
    let mut group = create_mixed_group(0);
    let first_id = group.share_file(SHARER);
    group.sync_all();
    for index in [ADMIN, 2] {
        assert_eq!(group.offer_version(index, Some(first_id)), Err(AuthorError::NotSharer(first_id)));
        let forged_id = forge_link(&mut group, index, first_id, 2, first_id);
        let log = group.fold_history();
        assert_eq!(list_versions(&log, first_id), [(1, first_id)]);
        assert_eq!(list_versions(&log, forged_id), [(2, forged_id)]);
    }
    let second_id = forge_link(&mut group, SIBLING, first_id, 2, first_id);
    assert_eq!(group.fold_history().select_latest_version(first_id, []), Ok(second_id));
}

#[test]
fn malformed_links_form_no_cycle_and_no_overflow() {
    let mut group = create_mixed_group(0);
    let first_id = group.share_file(SHARER);
    let second_id = share_version(&mut group, SHARER, first_id);
    let [zero_id, one_id, equal_id] =
        [0, 1, 2].map(|number| forge_link(&mut group, SHARER, first_id, number, second_id));
    let log = group.fold_history();
    [zero_id, one_id].into_iter().for_each(|file_id| assert_eq!(list_versions(&log, file_id), [(1, file_id)]));
    assert!(matches!(log.select_latest_version(equal_id, []), Err(VersionError::Forked(heads)) if heads.len() == 2));
    let max_id = forge_link(&mut group, SHARER, first_id, u32::MAX, second_id);
    assert_eq!(group.offer_version(SHARER, Some(max_id)), Err(AuthorError::VersionOverflow(max_id)));
}

#[test]
fn unconfirmed_share_or_retraction_selects_no_version_until_an_admin_decides() {
    for (is_retraction, is_confirmed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut group = create_mixed_group(0);
        let first_id = group.share_file(SHARER);
        let second_id = share_version(&mut group, SHARER, first_id);
        group.sync_all();
        group.remove_device(ADMIN, SIBLING).unwrap();
        let claimed_id = if is_retraction {
            group.retract_file(SIBLING, second_id).map(|_| first_id).unwrap()
        } else {
            share_version(&mut group, SIBLING, second_id)
        };
        group.sync_all();
        assert_eq!(group.fold_history().select_latest_version(first_id, []), Err(VersionError::Unconfirmed));
        if !is_retraction {
            assert_eq!(group.offer_version(SHARER, Some(claimed_id)), Err(AuthorError::UnconfirmedFile(claimed_id)));
        }
        let target = RemovalTarget::Device(group.nodes[SIBLING].device_id);
        if is_confirmed { group.confirm_target(ADMIN, target, &[]) } else { group.reject_target(ADMIN, target, &[]) }
            .unwrap();
        let expected_id = if is_confirmed { claimed_id } else { second_id };
        assert_eq!(group.fold_history().select_latest_version(first_id, []), Ok(expected_id));
    }
}

#[test]
fn removed_device_cannot_select_an_older_version_by_compacting_its_own() {
    let mut group = create_mixed_group(0);
    let first_id = group.share_file(SIBLING);
    let second_id = share_version(&mut group, SIBLING, first_id);
    group.sync_all();
    group.remove_device(ADMIN, SIBLING).unwrap();
    group.retract_file(SIBLING, second_id).unwrap();
    group.sync_all();
    let compacted_entries = group.list_preservable_entries(second_id);
    assert_eq!(
        group.fold_history().select_latest_version(first_id, &compacted_entries),
        Err(VersionError::Unconfirmed)
    );
    group.preserve_file(ADMIN, second_id).unwrap();
    assert_eq!(group.fold_history().select_latest_version(first_id, []), Err(VersionError::Unconfirmed));
}

#[test]
fn link_fits_beside_the_longest_record_in_a_version_1_share() {
    let mut group = create_mixed_group(0);
    let first_id = group.share_file(SHARER);
    let file_id = group.offer_version(SHARER, Some(first_id)).unwrap();
    let (file_key, root) = (group.file_keys[&file_id].clone(), Digest::from_bytes([1; _]));
    let (manifest, record) = (Manifest { root, sealed_digest: file_key.seal_digest(root) }, [7; MAX_FILE_RECORD_BYTES]);
    let entries = group.publish(SHARER, |author, rng| {
        author.share_file(file_id, &file_key, describe_file("cut.mov"), manifest, &record, rng)
    });
    let share = entries.unwrap().pop().unwrap();
    assert_eq!((share.version(), share.read_version_number()), (1, Some(2)));
    assert_eq!(share.open_file_record(&file_key).unwrap().unwrap(), record);
    group.sync_all();
    assert!(group.nodes.iter().all(|node| node.has_file_key(file_id)));
}

/// Follows the uncompacted `replaced_ids` one step at a time. Returns the visible versions and the latest.
fn compute_expected_stack(
    log: &Log,
    replaced_ids: &BTreeMap<FileId, Option<FileId>>,
    first_id: FileId,
) -> (Vec<(u32, FileId)>, Option<FileId>) {
    let list_path = |file_id| Vec::from_iter(successors(Some(file_id), |file_id| replaced_ids[file_id]));
    let is_visible =
        |file_id| log.get_file_state(file_id).is_listed() || log.get_file_state(file_id) == FileState::Offered;
    let paths = replaced_ids.keys().map(|&file_id| list_path(file_id)).filter(|path| path.last() == Some(&first_id));
    let paths = Vec::from_iter(paths.filter(|path| is_visible(path[0]) || log.is_file_unconfirmed(path[0])));
    let is_replaced =
        |file_id| paths.iter().any(|path| !log.is_file_unconfirmed(path[0]) && path[1..].contains(&file_id));
    let head_ids = Vec::from_iter(paths.iter().map(|path| path[0]).filter(|&file_id| !is_replaced(file_id)));
    let latest_id =
        head_ids.first().copied().filter(|&file_id| head_ids.len() == 1 && !log.is_file_unconfirmed(file_id));
    let mut versions =
        Vec::from_iter(paths.iter().filter(|path| is_visible(path[0])).map(|path| (path.len() as u32, path[0])));
    versions.sort_unstable();
    (versions, latest_id)
}

#[test]
fn stacks_equal_those_of_the_uncompacted_links_in_any_order() {
    let (mut gap_count, mut fork_count, mut unconfirmed_count) = (0, 0, 0);
    for rng_seed in 800..816 {
        let (mut group, mut replaced_ids) = (create_mixed_group(rng_seed), BTreeMap::new());
        for _ in 0..240 {
            let index = choose_node(&mut group);
            let log = &group.nodes[index].log;
            let is_own = |file_id: &FileId| log.get_member_id(file_id.device()) == Some(group.get_member_id(index));
            let own_ids = Vec::from_iter(replaced_ids.keys().copied().filter(is_own));
            let own_id = own_ids.into_iter().choose(&mut group.rng).filter(|_| group.rng.random_bool(0.8));
            match (group.rng.random_range(0..10), own_id) {
                (0..=3, _) => {
                    let Ok(file_id) = group.offer_version(index, own_id) else { continue };
                    replaced_ids.insert(file_id, own_id);
                    if group.rng.random_bool(0.8) {
                        group.share_content(index, file_id, "cut.mov", 0).unwrap();
                    }
                }
                (4, Some(file_id)) => drop(group.retract_file(index, file_id)),
                (5, _) => run_dishonest_step(&mut group, index),
                _ => run_honest_step(&mut group, index),
            }
        }
        let log = group.fold_history();
        let reversed_log = insert_each(group.group_id, &Vec::from_iter(group.history.iter().rev().cloned()));
        for (&file_id, replaced_id) in &replaced_ids {
            let stack = log.get_version_stack(file_id);
            assert_eq!(stack, reversed_log.get_version_stack(file_id), "rng_seed={rng_seed}");
            if replaced_id.is_some() {
                continue;
            }
            let versions = if stack.is_ok() { list_versions(&log, file_id) } else { Vec::new() };
            let latest = log.select_latest_version(file_id, []);
            assert!(versions.iter().all(|&(_, other_id)| log.get_version_stack(other_id) == stack));
            gap_count += usize::from(versions.windows(2).any(|pair| pair[1].0 > pair[0].0 + 1));
            fork_count += usize::from(matches!(latest, Err(VersionError::Forked(_))));
            unconfirmed_count += usize::from(latest == Err(VersionError::Unconfirmed));
            assert_eq!(
                (versions, latest.ok()),
                compute_expected_stack(&log, &replaced_ids, file_id),
                "rng_seed={rng_seed}"
            );
        }
    }
    let counts = [gap_count, fork_count, unconfirmed_count];
    assert!(counts.iter().all(|count| *count >= 3), "too few gaps, forks or unconfirmed versions: {counts:?}");
}
