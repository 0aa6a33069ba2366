//! Rosters, and who can open the key and the name of a project file.

use reelswarm_crypto::{Digest, FileId};
use reelswarm_log::*;

use crate::support::{ADMIN, Group, count_entries, describe_file};

const ANA: usize = 1;
const BEN: usize = 2;
const OUTSIDER: usize = 3;

/// Returns a synchronized group in which `ANA` and `BEN` are on the roster.
fn create_project(rng_seed: u64) -> (Group, ProjectId) {
    let mut group = Group::new(rng_seed, 3);
    let project_id = group.create_project(ADMIN, "alpha").unwrap();
    group.add_to_project(ADMIN, project_id, &[ANA, BEN]).unwrap();
    group.sync_all();
    (group, project_id)
}

fn list_readers(group: &mut Group, file_id: FileId) -> Vec<usize> {
    group.sync_all();
    Vec::from_iter((0..group.nodes.len()).filter(|&index| group.nodes[index].has_file_key(file_id)))
}

fn grant_withheld_keys(group: &mut Group, index: usize) {
    group.sync_all();
    group.publish(index, |author, rng| author.grant_withheld_keys(rng)).unwrap();
}

#[test]
fn only_the_roster_opens_the_key_and_the_name() {
    let (mut group, project_id) = create_project(1);
    let file_id = group.share_in_project(ANA, project_id).unwrap();
    assert_eq!(list_readers(&mut group, file_id), [ANA, BEN]);
    for (index, node) in group.nodes.iter().enumerate() {
        let description = node.log.get_file(file_id).unwrap().description;
        assert_eq!(
            (description.name, description.tags),
            (format!("project-file-{}", &file_id.to_string()[..12]), vec![])
        );
        let entries = node.log.list_file_entries(file_id);
        let private = node.keyring.open_description(&node.log, &entries[0], || entries.clone());
        let expected = PrivateDescription { name: "cut.mov".into(), tags: vec!["dailies".into()] };
        assert_eq!(private, [ANA, BEN].contains(&index).then_some(expected));
    }
    let has_text =
        |text: &[u8]| group.history.iter().any(|entry| entry.as_bytes().windows(7).any(|bytes| bytes == text));
    assert!(!has_text(b"cut.mov") && !has_text(b"dailies"));

    let rekey_count = count_entries(&group.nodes[BEN].log, EntryKind::Rekey);
    group.share_in_project(BEN, project_id).unwrap();
    assert_eq!(count_entries(&group.nodes[BEN].log, EntryKind::Rekey), rekey_count, "another sharer reuses the epoch");
    let group_file_id = group.share_file(ANA);
    assert_eq!(list_readers(&mut group, group_file_id), [ADMIN, ANA, BEN, OUTSIDER]);
}

#[test]
fn changes_of_the_roster_apply_to_later_files_and_to_reshares() {
    let (mut group, project_id) = create_project(2);
    let earlier_id = group.share_in_project(ANA, project_id).unwrap();
    let hire = group.add_member(ADMIN, Role::Regular).unwrap();
    group.add_to_project(ADMIN, project_id, &[hire]).unwrap();
    group.remove_from_project(ADMIN, project_id, &[BEN]).unwrap();
    grant_withheld_keys(&mut group, ANA);
    let later_id = group.share_in_project(ANA, project_id).unwrap();
    assert_eq!(list_readers(&mut group, earlier_id), [ANA, BEN]);
    assert_eq!(list_readers(&mut group, later_id), [ANA, hire]);
    assert_eq!(group.share_in_project(BEN, project_id), Err(AuthorError::NotOnRoster("alpha".into())));

    // A sharer that has left the project can still pass its files on, and gains no later key by that.
    group.remove_from_project(ADMIN, project_id, &[ANA]).unwrap();
    group.sync_all();
    group.publish(ANA, |author, rng| author.grant_file(earlier_id, rng)).unwrap();
    assert_eq!(list_readers(&mut group, earlier_id), [ANA, BEN, hire]);
    let last_id = group.share_in_project(hire, project_id).unwrap();
    assert_eq!(list_readers(&mut group, last_id), [hire]);
}

#[test]
fn reinstatement_restores_only_the_keys_that_the_roster_had() {
    let (mut group, project_id) = create_project(3);
    let (stolen, accomplice) =
        (group.add_member(ADMIN, Role::Admin).unwrap(), group.add_member(ADMIN, Role::Regular).unwrap());
    group.sync_all();
    group.remove_device(ADMIN, stolen).unwrap();
    for index in [BEN, OUTSIDER, accomplice] {
        group.remove_device(stolen, index).unwrap();
    }
    group.sync_all();
    let file_id = group.share_in_project(ANA, project_id).unwrap();
    assert_eq!(list_readers(&mut group, file_id), [ANA]);

    group.reject_target(ADMIN, RemovalTarget::Device(group.nodes[stolen].device_id), &[]).unwrap();
    // It cites no earlier update, as if it preceded the share.
    let action = ProjectAction::AddMembers(vec![group.get_member_id(accomplice)]);
    group.publish_unchecked(ADMIN, Payload::Project(ProjectChange::Update { project_id, parent_ids: vec![], action }));
    group.sync_all();
    let is_owed = |index: usize| group.nodes[ANA].log.is_key_owed(file_id, group.nodes[index].device_id);
    assert_eq!([BEN, OUTSIDER, accomplice].map(is_owed), [true, false, false]);
    grant_withheld_keys(&mut group, ANA);
    assert_eq!(list_readers(&mut group, file_id), [ANA, BEN]);

    // The key was wrapped to one device, which passes it on with the project's associated data.
    let sibling = group.add_sibling(BEN).unwrap();
    assert_eq!(list_readers(&mut group, file_id), [ANA, BEN, sibling]);
    let Some(Payload::Admit(admit)) = group.history.last().unwrap().decode_payload() else {
        panic!("expected an Admit")
    };
    let agreement_key = &group.nodes[sibling].agreement_key;
    assert!(
        agreement_key.unwrap_key::<reelswarm_crypto::FileKey>(file_id.as_bytes(), &admit.inherited_files[0].1).is_err()
    );
}

#[test]
fn removed_admin_only_narrows_a_roster_and_an_addition_undoes_that() {
    let (mut group, project_id) = create_project(4);
    let stolen = group.add_member(ADMIN, Role::Admin).unwrap();
    group.remove_device(ADMIN, stolen).unwrap();
    group.add_to_project(stolen, project_id, &[OUTSIDER]).unwrap();
    group.remove_from_project(stolen, project_id, &[BEN]).unwrap();
    group.create_project(stolen, "beta").unwrap();
    group.sync_all();
    group.reject_target(ADMIN, RemovalTarget::Device(group.nodes[stolen].device_id), &[]).unwrap();
    group.sync_all();
    assert_eq!(group.nodes[ANA].log.get_projects().iter_projects().count(), 1);
    let file_id = group.share_in_project(ANA, project_id).unwrap();
    assert_eq!(list_readers(&mut group, file_id), [ANA]);

    group.add_to_project(ADMIN, project_id, &[BEN]).unwrap();
    grant_withheld_keys(&mut group, ANA);
    assert_eq!(list_readers(&mut group, file_id), [ANA, BEN]);
}

#[test]
fn removal_outranks_a_concurrent_addition_and_survives_its_admin() {
    let (mut group, project_id) = create_project(5);
    let second_admin = group.add_member(ADMIN, Role::Admin).unwrap();
    group.add_to_project(ADMIN, project_id, &[OUTSIDER]).unwrap();
    group.remove_from_project(second_admin, project_id, &[OUTSIDER]).unwrap();
    group.add_to_project(second_admin, project_id, &[ADMIN]).unwrap();
    assert_eq!(group.add_to_project(ANA, project_id, &[OUTSIDER]), Err(AuthorError::NotAdmin));
    group.sync_all();
    group.remove_device(ADMIN, second_admin).unwrap();
    let log = group.fold_history();
    let expected = [ADMIN, ANA, BEN].map(|index| group.get_member_id(index)).into();
    assert_eq!(log.get_projects().get_project(project_id).unwrap().roster, expected);
}

#[test]
fn share_names_its_audience_or_inherits_it() {
    let (mut group, project_id) = create_project(6);
    let (project, everyone) = (Some(Audience::Project(project_id)), Some(Audience::Everyone));
    let (project_file, group_file) = (group.share_in_project(ANA, project_id).unwrap(), group.share_file(ANA));
    let select = |group: &Group, requested, replaced_id| {
        group.nodes[ANA].log.select_audience(group.nodes[ANA].device_id, requested, replaced_id).map(Some)
    };
    assert_eq!(select(&group, None, None), Ok(everyone));
    assert_eq!(select(&group, everyone, Some(project_file)), Err(AuthorError::OtherAudience(project_file)));
    assert_eq!(select(&group, project, Some(group_file)), Err(AuthorError::OtherAudience(group_file)));
    for is_required in [true, false, true] {
        group.publish(ADMIN, |author, _| author.change_projects(ProjectCommand::Require { is_required })).unwrap();
        group.sync_all();
        assert_eq!(select(&group, None, None).is_err(), is_required);
    }
    assert_eq!(select(&group, None, Some(group_file)), Err(AuthorError::AudienceRequired));
    assert_eq!(select(&group, everyone, Some(group_file)), Ok(everyone));
    assert_eq!(select(&group, None, Some(project_file)), Ok(project));
    let command = ProjectCommand::Update { project_id, action: ProjectAction::Close };
    group.publish(ADMIN, |author, _| author.change_projects(command)).unwrap();
    group.sync_all();
    assert_eq!(select(&group, project, None), Err(AuthorError::ProjectClosed("alpha".into())));
}

#[test]
fn largest_description_and_record_fit_beside_a_version_link() {
    let (mut group, project_id) = create_project(7);
    for index in [ADMIN, ANA, BEN] {
        let (action, parent_ids) = (ProjectAction::AddMembers(vec![group.get_member_id(index)]), Vec::new());
        group.publish_unchecked(ADMIN, Payload::Project(ProjectChange::Update { project_id, parent_ids, action }));
    }
    group.sync_all();
    let first_id = group.share_in_project(ANA, project_id).unwrap();
    let replaced_id = Some(first_id);
    let (file_id, file_key) = group.allocate_file(ANA);
    let mut offer = |name_bytes| {
        let description = FileDescription { tags: vec![], ..describe_file(&"n".repeat(name_bytes)) };
        group.publish(ANA, |author, rng| author.offer_file(file_id, &file_key, description, replaced_id, None, rng))
    };
    let size_bytes = MAX_PRIVATE_DESCRIPTION_BYTES + 1;
    assert_eq!(offer(MAX_PRIVATE_DESCRIPTION_BYTES - 2), Err(AuthorError::DescriptionTooLong { size_bytes }));
    offer(MAX_PRIVATE_DESCRIPTION_BYTES - 3).unwrap();
    let description = group.nodes[ANA].log.get_file(file_id).unwrap().description;
    let root = Digest::from_bytes([0; 32]);
    let (manifest, record) =
        (Manifest { root, sealed_digest: file_key.seal_digest(root) }, [1; MAX_PROJECT_RECORD_BYTES]);
    let entries =
        group.publish(ANA, |author, rng| author.share_file(file_id, &file_key, description, manifest, &record, rng));
    let share = entries.unwrap().pop().unwrap();
    assert_eq!((share.read_version_number(), share.read_project_id()), (Some(2), Some(project_id)));
    assert_eq!(share.read_listed_version_number(), Some(u32::MAX));
    let (_, first_share) = group.nodes[ANA].log.get_describing_entry(first_id).unwrap();
    assert_eq!((first_share.read_version_number(), first_share.read_listed_version_number()), (None, Some(u32::MAX)));
    assert_eq!(share.open_file_record(&file_key).unwrap().unwrap(), record);
}
