//! Random histories with overlapping projects, in which every device acts on its own partial view.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use reelswarm_crypto::FileId;
use reelswarm_log::*;

use crate::history::{
    SECOND_ADMIN, choose_node, create_mixed_group, run_decision_step, run_dishonest_step, run_honest_step,
};
use crate::naive_fold::{compute_expected_index, list_validly_added_members};
use crate::support::{ADMIN, Group};

/// The project of each file, and the members that an author may have given its key.
type Permissions = BTreeMap<FileId, (ProjectId, BTreeSet<MemberId>)>;

/// Runs `step` on the node at `index`, and permits each file that it has wrapped for the roster in that node's view.
fn run_recorded_step(group: &mut Group, index: usize, permissions: &mut Permissions, step: impl FnOnce(&mut Group)) {
    let first_index = group.history.len();
    step(group);
    for entry in group.history[first_index..].iter().filter(|entry| entry.kind() != EntryKind::Abandon) {
        let Some(file_id) = entry.file_id() else { continue };
        if let Some(project_id) = entry.read_project_id() {
            permissions.entry(file_id).or_insert((project_id, BTreeSet::from([group.get_member_id(index)])));
        }
        // A replica signs a `Share` only beside its `Offer`. A random step without one gives the file to the group.
        if entry.kind() == EntryKind::Share && entry.read_project_id().is_none() {
            permissions.remove(&file_id);
        }
        if let Some((project_id, member_ids)) = permissions.get_mut(&file_id) {
            let entries = Vec::from_iter(group.nodes[index].log.iter_entries().cloned());
            member_ids.extend(list_validly_added_members(group, &entries, *project_id));
        }
    }
}

fn run_project_step(group: &mut Group, index: usize, project_ids: &[ProjectId], permissions: &mut Permissions) {
    let (project_id, other) = (*project_ids.choose(&mut group.rng).unwrap(), choose_node(group));
    let admin = *[ADMIN, SECOND_ADMIN].choose(&mut group.rng).unwrap();
    let own_files = permissions.keys().filter(|file_id| file_id.device() == group.nodes[index].device_id);
    let own_file = own_files.copied().choose(&mut group.rng);
    match (group.rng.random_range(0..12), own_file) {
        (0..=2, _) => _ = group.add_to_project(admin, project_id, &[other]),
        (3, _) => _ = group.remove_from_project(admin, project_id, &[other]),
        (4, _) => {
            let action = ProjectAction::AddMembers(vec![group.get_member_id(index)]);
            group.publish_unchecked(
                index,
                Payload::Project(ProjectChange::Update { project_id, parent_ids: vec![], action }),
            );
        }
        // It is not recorded, because it must reach no member that an earlier entry has not permitted.
        (5..=6, _) => _ = group.publish(index, |author, rng| author.grant_withheld_keys(rng)),
        (7, Some(file_id)) => run_recorded_step(group, index, permissions, |group| {
            _ = group.publish(index, |author, rng| author.grant_file(file_id, rng));
        }),
        (8, _) => [index, admin].into_iter().for_each(|index| group.sync_node(index, other)),
        _ => {
            group.sync_node(index, admin);
            run_recorded_step(group, index, permissions, |group| _ = group.share_in_project(index, project_id));
        }
    }
}

#[test]
fn no_device_outside_a_project_derives_one_of_its_keys() {
    let (mut reader_count, mut outsider_count, mut automatic_grant_count) = (0, 0, 0);
    for rng_seed in 900..932 {
        let (mut group, mut permissions) = (create_mixed_group(rng_seed), Permissions::new());
        let project_ids = [("a", [1, 2]), ("b", [2, 3]), ("c", [1, SECOND_ADMIN])].map(|(name, indexes)| {
            let project_id = group.create_project(ADMIN, name).unwrap();
            group.add_to_project(ADMIN, project_id, &indexes).map(|_| project_id).unwrap()
        });
        group.sync_all();
        for step_index in 0..130 {
            let index = choose_node(&mut group);
            if step_index == 50 && rng_seed % 2 == 0 {
                _ = group.remove_device(ADMIN, SECOND_ADMIN);
            }
            match group.rng.random_range(0..20) {
                0 => run_decision_step(&mut group),
                1 => run_dishonest_step(&mut group, index),
                2..=8 => run_recorded_step(&mut group, index, &mut permissions, |group| run_honest_step(group, index)),
                _ => run_project_step(&mut group, index, &project_ids, &mut permissions),
            }
        }
        _ = group.reject_target(ADMIN, RemovalTarget::Device(group.nodes[SECOND_ADMIN].device_id), &[]);
        group.sync_all();
        for index in 0..group.nodes.len() {
            let entries = group.publish(index, |author, rng| author.grant_withheld_keys(rng)).unwrap_or_default();
            automatic_grant_count += entries.iter().filter(|entry| !entry.read_extensions().is_empty()).count();
        }
        let log = group.fold_history();
        assert_eq!(group.capture_index(&log), compute_expected_index(&group, &group.history), "rng_seed={rng_seed}");

        // Each device also tries the entries that compaction has dropped.
        for (index, node) in group.nodes.iter().enumerate() {
            let keyring = Keyring::new(node.device_id, node.agreement_key.clone());
            for (&file_id, (_, member_ids)) in &permissions {
                let entries =
                    Vec::from_iter(group.history.iter().filter(|entry| entry.file_id() == Some(file_id)).cloned());
                let has_key = keyring.recover_file_key(&log, &entries).is_some();
                let is_permitted = member_ids.contains(&group.get_member_id(index));
                let audiences =
                    || Vec::from_iter(entries.iter().map(|entry| (entry.kind(), entry.read_extensions().len())));
                assert!(
                    is_permitted || !has_key,
                    "node {index} derives a key from {:?}, rng_seed={rng_seed}",
                    audiences()
                );
                reader_count += usize::from(has_key);
                outsider_count += usize::from(!is_permitted);
            }
        }
    }
    let counts = [reader_count, outsider_count, automatic_grant_count * 100];
    assert!(counts.iter().all(|count| *count >= 500), "too few readers, outsiders or automatic grants: {counts:?}");
}
