//! I13: an unconfirmed entry resolves no name, and makes the group take only a bounded amount of data.

use reelswarm_crypto::FileId;
use reelswarm_log::*;

use crate::support::{ADMIN, Group, PINNED};

/// The size of each file of a [`Group`].
const FILE_BYTES: u64 = 1000;

fn resolve_file(group: &mut Group, query: &str) -> Result<FileId, ResolveError> {
    group.fold_history().snapshot_files().resolve_file(query)
}

fn build_refusal(query: &str, valid_ids: &[FileId], unconfirmed_ids: &[FileId]) -> Result<FileId, ResolveError> {
    Err(ResolveError::Unconfirmed {
        query: query.into(),
        valid_ids: valid_ids.into(),
        unconfirmed_ids: unconfirmed_ids.into(),
    })
}

fn reject_member(group: &mut Group, index: usize) {
    group.sync_all();
    let target = RemovalTarget::Member(group.get_member_id(index));
    group.reject_target(ADMIN, target, &[]).unwrap();
}

#[test]
fn late_share_is_marked_and_blocks_its_name_and_its_prefix_until_it_is_rejected() {
    let mut group = Group::new(1, 1);
    let valid_id = group.share_file(1);
    group.sync_all();
    group.remove_member(ADMIN, 1).unwrap();
    let late_id = group.share_file(1);
    assert_eq!(Vec::from_iter(group.fold_history().iter_unconfirmed_files()), [late_id]);
    assert_eq!(resolve_file(&mut group, "cut.mov"), build_refusal("cut.mov", &[valid_id], &[late_id]));
    let [valid_prefix, late_prefix] = [valid_id, late_id].map(|file_id| file_id.to_string()[..12].to_owned());
    assert_eq!(resolve_file(&mut group, &late_prefix), build_refusal(&late_prefix, &[], &[late_id]));
    assert_eq!(resolve_file(&mut group, &valid_prefix), Ok(valid_id));

    reject_member(&mut group, 1);
    assert_eq!(resolve_file(&mut group, "cut.mov"), Ok(valid_id));
}

#[test]
fn index_digest_covers_the_mark() {
    let mut group = Group::new(5, 1);
    group.share_file(1);
    let mut informed_log = group.nodes[1].log.clone();
    group.remove_member(ADMIN, 1).unwrap();
    let unconfirmed_log = group.fold_history();
    let target = RemovalTarget::Member(group.get_member_id(1));
    let admin = &group.nodes[ADMIN];
    let removal = Author::new(&informed_log, &admin.signing_key, &admin.keyring).remove_target(target).unwrap();
    removal.into_iter().for_each(|entry| _ = informed_log.insert(entry));
    assert_eq!(informed_log.list_files(), unconfirmed_log.list_files());
    assert_ne!(informed_log.compute_index_digest(), unconfirmed_log.compute_index_digest());
}

#[test]
fn late_retraction_does_not_pass_a_name_to_another_file() {
    let mut group = Group::new(2, 2);
    let [hidden_id, other_id] = [1, 2].map(|index| group.share_file(index));
    group.sync_all();
    group.remove_member(ADMIN, 1).unwrap();
    group.retract_file(1, hidden_id).unwrap();
    group.sync_all();
    assert_eq!(group.fold_history().list_erased_numbers(), [hidden_id.share_number()]);
    group.preserve_file(2, hidden_id).unwrap();
    assert_eq!(group.fold_history().list_erased_numbers(), []);
    assert_eq!(resolve_file(&mut group, "cut.mov"), build_refusal("cut.mov", &[other_id], &[]));
}

#[test]
fn substitute_share_that_only_the_removed_device_has_preserved_leaves_the_number_erased() {
    let mut group = Group::new(2, 2);
    let file_id = group.share_file(1);
    group.sync_all();
    group.set_holding(2, file_id, PINNED).unwrap();
    let original_entries = group.list_preservable_entries(file_id);
    group.remove_member(ADMIN, 1).unwrap();
    let substitute = group.share_content(1, file_id, "other.mov", 1).unwrap().pop().unwrap();
    group.retract_file(1, file_id).unwrap();
    group.publish_unchecked(1, Payload::Preserve(substitute.as_bytes().to_vec()));
    group.sync_all();
    let log = group.fold_history();
    assert_eq!(log.list_erased_numbers(), [file_id.share_number()]);
    assert_eq!(log.list_unresolved_pinners(FileRef::new(file_id)), [group.nodes[2].device_id]);

    group.publish(2, |author, _| author.preserve_file(file_id, &original_entries)).unwrap();
    let log = group.fold_history();
    assert_eq!(log.list_erased_numbers(), []);
    assert_eq!(log.iter_unresolved_pins().count(), 0);
}

#[test]
fn unconfirmed_share_that_a_current_device_has_preserved_is_not_erased() {
    let mut group = Group::new(2, 2);
    group.remove_member(ADMIN, 1).unwrap();
    let file_id = group.share_file(1);
    group.retract_file(1, file_id).unwrap();
    group.sync_all();
    assert_eq!(group.fold_history().list_erased_numbers(), [file_id.share_number()]);
    group.preserve_file(2, file_id).unwrap();
    assert_eq!(group.fold_history().list_erased_numbers(), []);
}

#[test]
fn key_from_a_late_grant_is_unconfirmed_only_for_those_who_lacked_it() {
    let mut group = Group::new(3, 2);
    let file_id = group.share_file(1);
    let joiner = group.add_member(ADMIN, Role::Regular).unwrap();
    group.sync_all();
    group.remove_member(ADMIN, 1).unwrap();
    group.publish(1, |author, rng| author.grant_file(file_id, rng)).unwrap();
    group.sync_all();
    let nodes = [2, joiner].map(|index| &group.nodes[index]);
    assert_eq!(nodes.map(|node| node.keyring.is_file_key_unconfirmed(&node.log, file_id)), [false, true]);
}

#[test]
fn rescue_takes_unconfirmed_shares_up_to_the_limit_of_their_member_and_void_ones_only_from_another_member() {
    let mut group = Group::new(4, 3);
    let sibling = group.add_sibling(1).unwrap();
    let valid_id = group.share_file(1);
    group.sync_all();
    [1, 2].into_iter().for_each(|index| _ = group.remove_member(ADMIN, index).unwrap());
    let mut late_ids = [1, 1, sibling, sibling].map(|index| group.share_file(index));
    late_ids.sort();
    let other_id = group.share_file(2);
    let list_results = |group: &mut Group, uploader_index: usize| {
        let (log, uploader) = (group.fold_history(), group.nodes[uploader_index].device_id);
        assert!([valid_id, other_id].iter().all(|&file_id| log.is_rescuable(file_id, uploader, 2 * FILE_BYTES)));
        late_ids.map(|file_id| log.is_rescuable(file_id, uploader, 2 * FILE_BYTES))
    };
    assert_eq!(list_results(&mut group, 1), [true, true, false, false]);
    group.set_holding(3, late_ids[3], PINNED).unwrap();
    assert_eq!(list_results(&mut group, 1), [true, false, false, true]);
    reject_member(&mut group, 1);
    assert_eq!(list_results(&mut group, sibling), [false; 4]);
    assert_eq!(list_results(&mut group, 2), [true, false, false, true]);
}
