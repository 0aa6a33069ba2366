//! Authority, removals with survivors, and entries whose author is not known yet.

use reelswarm_log::*;

use crate::support::{ADMIN, Group, describe_file};

#[test]
fn author_refuses_operations_without_authority() {
    let mut group = Group::new(1, 2);
    let second_admin = group.add_member(ADMIN, Role::Admin).unwrap();
    let admin_sibling = group.add_sibling(ADMIN).unwrap();
    let file_id = group.share_file(1);
    group.sync_all();
    assert_eq!(group.add_member(1, Role::Regular), Err(AuthorError::NotAdmin));
    assert_eq!(group.add_member(admin_sibling, Role::Regular), Err(AuthorError::NotAdmin));
    assert_eq!(group.add_member(second_admin, Role::Admin), Err(AuthorError::RootKeyRequired));
    assert_eq!(group.remove_member(1, 2), Err(AuthorError::NotAdmin));
    assert_eq!(group.remove_member(second_admin, ADMIN), Err(AuthorError::RootKeyRequired));
    assert_eq!(group.retract_file(ADMIN, file_id), Err(AuthorError::NotSharer(file_id)));

    let (_, request) = group.request_join(ADMIN, Invitation::Member { name: "member-1".into(), role: Role::Regular });
    let result = group.publish(ADMIN, |author, rng| author.admit_device(request, rng));
    assert_eq!(result, Err(AuthorError::DuplicateMemberName("member-1".into())));

    group.remove_member(ADMIN, 1).unwrap();
    assert!(matches!(group.remove_member(ADMIN, 1), Err(AuthorError::UnknownTarget(_))));
    group.sync_all();
    assert_eq!(group.offer_file(1), Err(AuthorError::NotCurrent));
}

#[test]
fn admin_cannot_remove_an_admin_or_add_a_device_to_another_member() {
    let mut group = Group::new(2, 1);
    let second_admin = group.add_member(ADMIN, Role::Admin).unwrap();
    let expected = group.fold_history().list_members();
    for target in
        [RemovalTarget::Device(group.nodes[ADMIN].device_id), RemovalTarget::Member(group.get_member_id(ADMIN))]
    {
        group.publish_unchecked(
            second_admin,
            Payload::Remove(Remove { target, survivors: vec![], revoked_epochs: vec![] }),
        );
    }
    let (_, request) = group.request_join(second_admin, Invitation::Device { member_id: group.get_member_id(1) });
    group.admit_unchecked(second_admin, request);
    assert_eq!(group.fold_history().list_members(), expected);
}

#[test]
fn admission_needs_the_joiners_consent_to_its_terms() {
    let group = Group::new(3, 1);
    let Some(Payload::Admit(mut admit)) = group.history[2].decode_payload() else { panic!("expected an Admit") };
    admit.request.invitation = Invitation::Device { member_id: group.get_member_id(ADMIN) };
    let result = sign_entry(&group.nodes[ADMIN].signing_key, group.group_id, &Payload::Admit(admit));
    assert_eq!(result, Err(EntryError::InvalidSignature { signer: group.nodes[1].device_id }));
}

#[test]
fn member_removal_covers_a_device_admitted_concurrently() {
    let mut group = Group::new(4, 1);
    group.remove_member(ADMIN, 1).unwrap();
    let sibling = group.add_sibling(1).unwrap();
    let log = group.fold_history();
    let node = &mut group.nodes[sibling];
    assert!(log.is_removed(node.device_id) && node.log.is_current(node.device_id));
    node.insert_entries(&log.list_removal_proof(node.device_id));
    assert!(node.log.is_removed(node.device_id));
}

#[test]
fn removal_of_an_admin_keeps_its_earlier_admissions_and_removals() {
    let mut group = Group::new(5, 1);
    let second_admin = group.add_member(ADMIN, Role::Admin).unwrap();
    group.add_member(second_admin, Role::Regular).unwrap();
    group.remove_member(second_admin, 1).unwrap();
    group.sync_all();
    group.remove_member(ADMIN, second_admin).unwrap();
    let names: Vec<String> = group.fold_history().list_members().into_iter().map(|member| member.name).collect();
    assert_eq!(names, ["admin", "member-3"]);
}

#[test]
fn restored_root_key_admits_a_new_admin_after_the_only_one_is_lost() {
    let mut group = Group::new(7, 1);
    let (new_admin, request) = group.request_join(2, group.invite_member(Role::Admin));
    let (root_key, target) = (group.root_key.clone(), RemovalTarget::Member(group.get_member_id(ADMIN)));
    group.sync_node(new_admin, 1);
    group.publish(new_admin, |author, rng| author.with_root_key(&root_key).admit_device(request, rng)).unwrap();
    group.publish(new_admin, |author, _| author.with_root_key(&root_key).remove_target(target)).unwrap();
    group.sync_all();
    let file_id = group.share_file(1);
    group.sync_all();
    assert_eq!(group.nodes.iter().map(|node| node.has_file_key(file_id)).collect::<Vec<_>>(), [false, true, true]);
}

#[test]
fn entries_of_unknown_authors_occupy_bounded_memory_and_can_be_delivered_again() {
    const ENTRY_BYTES: u64 = 200_000;
    let mut group = Group::new(8, 1);
    let sibling = group.add_sibling(1).unwrap();
    let file_id = group.share_file(sibling);
    let outsider = group.add_member(ADMIN, Role::Regular).unwrap();
    let sign_entry = |fill_byte| {
        let payload = vec![fill_byte as u8; ENTRY_BYTES as usize];
        let bytes = sign_envelope(&group.nodes[outsider].signing_key, 2, group.group_id, &payload);
        verify_entry(&bytes, group.group_id).unwrap()
    };
    let flood: Vec<_> = (0..2 * MAX_POSTPONED_BYTES / ENTRY_BYTES).map(sign_entry).collect();

    // A flood displaces only the entries that its own peer delivered.
    let flooding_peer = Some(group.nodes[outsider].device_id);
    for (peer, expected_state) in [(flooding_peer, FileState::Unknown), (None, FileState::Live)] {
        let mut log = Log::load(group.group_id, group.history[..2].to_vec());
        let deliveries = group.history[3..5].iter().map(|entry| (entry, peer));
        for (entry, peer) in deliveries.chain(flood.iter().map(|entry| (entry, flooding_peer))) {
            assert!(matches!(log.insert_filtered(entry.clone(), peer, |_, _| true), InsertOutcome::Postponed));
        }
        assert_eq!((log.entry_count(), log.needs_upgrade()), (2, false));

        log.insert(group.history[2].clone());
        assert!(log.is_current(group.nodes[sibling].device_id), "expected the admission to outlast the flood");
        assert_eq!(log.get_file_state(file_id), expected_state);
        log.insert(group.history[4].clone());
        assert_eq!(log.get_file(file_id).unwrap().description, describe_file("cut.mov"));

        let count_released = |is_accepted: bool| {
            let mut log = log.clone();
            log.insert_filtered(group.history[5].clone(), None, |_, charge| {
                is_accepted && charge.peer == flooding_peer
            });
            log.iter_entries().filter(|entry| entry.kind() == EntryKind::Unknown).count() as u64
        };
        assert_eq!([true, false].map(count_released), [MAX_POSTPONED_BYTES / ENTRY_BYTES, 0]);
    }
}

#[test]
fn removal_names_entries_of_a_later_version_as_survivors() {
    let mut group = Group::new(9, 1);
    let entry = verify_entry(&sign_envelope(&group.nodes[1].signing_key, 2, group.group_id, b"share"), group.group_id);
    let entry = entry.unwrap();
    group.nodes[ADMIN].log.insert(entry.clone());
    let removal = group.remove_member(ADMIN, 1).unwrap()[0].decode_payload();
    assert!(
        matches!(removal, Some(Payload::Remove(removal)) if removal.survivors == [Remove::UNCONFIRMED_MARKER, entry.id()])
    );
}

#[test]
fn removal_without_authority_causes_no_revalidation() {
    let mut group = Group::new(10, 2);
    let target = RemovalTarget::Device(group.nodes[2].device_id);
    let removal =
        group.publish_unchecked(1, Payload::Remove(Remove { target, survivors: vec![], revoked_epochs: vec![] }));
    assert!(
        matches!(group.nodes[ADMIN].log.insert(removal), InsertOutcome::Applied(change) if !change.is_validity_changed)
    );
}

#[test]
fn usage_follows_the_retained_entries_of_the_current_devices() {
    let mut group = Group::new(11, 1);
    let get_used_bytes = |group: &mut Group, index| group.fold_history().get_used_bytes(group.get_member_id(index));
    let file_ids = [group.share_file(1), group.share_file(1)];
    assert_eq!([ADMIN, 1].map(|index| get_used_bytes(&mut group, index)), [0, 2 * MIN_ENTRY_COST_BYTES as u64]);
    file_ids.into_iter().for_each(|file_id| _ = group.retract_file(1, file_id).unwrap());
    assert_eq!(get_used_bytes(&mut group, 1), MIN_ENTRY_COST_BYTES as u64 + OWN_RETRACTION_COST_BYTES);
    group.add_sibling(1).unwrap();
    assert!(get_used_bytes(&mut group, 1) > ADMISSION_COST_BYTES);
    group.sync_all();
    group.remove_device(ADMIN, 1).unwrap();
    assert_eq!(get_used_bytes(&mut group, 1), 0);
}
