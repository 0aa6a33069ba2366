//! Which devices get a file key without a reshare, and which never do.

use reelswarm_crypto::{Digest, DirectWrap};
use reelswarm_log::*;

use crate::keys::assert_recipients;
use crate::support::{ADMIN, Group};

fn grant_keys(group: &mut Group, index: usize) -> usize {
    group.sync_all();
    group.publish(index, |author, rng| author.grant_withheld_keys(rng)).unwrap().len()
}

#[test]
fn device_whose_inviter_had_missed_a_rekey_gets_the_key_from_the_sharer() {
    let mut group = Group::new(1, 3);
    group.remove_device(ADMIN, 1).unwrap();
    group.publish(ADMIN, |author, rng| author.rotate_epoch(rng)).unwrap();
    group.sync_node(2, ADMIN);
    let file_id = group.share_file(2);
    let sibling = group.add_sibling(3).unwrap();
    let joiner = group.add_member(ADMIN, Role::Regular).unwrap();
    assert_recipients(&mut group, file_id, &[1, sibling, joiner]);
    assert_eq!([(); 2].map(|()| grant_keys(&mut group, 2)), [1, 0]);
    assert_recipients(&mut group, file_id, &[1, joiner]);
}

#[test]
fn device_gets_the_keys_that_did_not_fit_into_its_admission() {
    let mut group = Group::new(2, 3);
    // Without a `Rekey`, each share has direct wraps.
    group.remove_device(ADMIN, 1).unwrap();
    group.sync_all();
    let file_ids = Vec::from_iter((0..MAX_INHERITED_FILES + 2).map(|_| group.share_file(2)));
    group.sync_all();
    let sibling = group.add_sibling(3).unwrap();
    assert_eq!(grant_keys(&mut group, 2), 2);
    group.sync_all();
    assert!(file_ids.iter().all(|&file_id| group.nodes[sibling].has_file_key(file_id)));
}

#[test]
fn later_joiner_gains_no_key_by_claiming_to_have_passed_it_on() {
    let mut group = Group::new(3, 1);
    let file_id = group.share_file(1);
    let wrap = || DirectWrap::from_bytes([7; 80]);
    let inherited_epochs = group.history.iter().map(|entry| (entry.id(), wrap())).collect();
    let joiner = group.add_member(ADMIN, Role::Regular).unwrap();
    let (_, request) = group.request_join(joiner, Invitation::Device { member_id: group.get_member_id(joiner) });
    let wraps = Wraps { epochs: Vec::new(), devices: vec![(request.device_id, wrap())] };
    let epoch = Epoch { commitment: Digest::from_bytes([8; 32]), wraps };
    let admit = Admit { request, epoch, inherited_epochs, inherited_files: vec![(file_id, wrap())], token_id: None };
    group.publish_unchecked(joiner, Payload::Admit(admit));
    assert_eq!(grant_keys(&mut group, 1), 0);
}

#[test]
fn reinstated_member_gets_the_key_that_a_sibling_of_the_sharer_has_reshared() {
    let mut group = Group::new(4, 1);
    let sibling = group.add_sibling(1).unwrap();
    let file_id = group.share_file(1);
    let [joiner, stolen_admin] = [Role::Regular, Role::Admin].map(|role| group.add_member(ADMIN, role).unwrap());
    group.remove_device(ADMIN, stolen_admin).unwrap();
    group.remove_member(stolen_admin, joiner).unwrap();
    group.sync_all();
    group.publish(sibling, |author, rng| author.grant_file(file_id, rng)).unwrap();
    let (later_id, joiner_id) = (group.share_file(1), group.nodes[joiner].device_id);
    assert!(grant_keys(&mut group, sibling) == 0 && !group.nodes[ADMIN].log.is_key_owed(later_id, joiner_id));
    group.reject_target(ADMIN, RemovalTarget::Device(group.nodes[stolen_admin].device_id), &[]).unwrap();
    assert!(group.nodes[ADMIN].log.is_key_owed(later_id, joiner_id));
    assert_eq!(grant_keys(&mut group, sibling), 2);
    assert_recipients(&mut group, file_id, &[stolen_admin]);
}
