//! Random histories in which every device acts on its own partial view.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use reelswarm_crypto::FileId;
use reelswarm_log::*;

use crate::support::{ADMIN, Group};

/// The index of the second admin of `create_mixed_group`.
pub const SECOND_ADMIN: usize = 4;

/// Returns a history in which a fraction `dishonest_rate` of the steps ignore the authoring rules.
pub fn generate_history(rng_seed: u64, step_count: usize, dishonest_rate: f64) -> Group {
    let mut group = create_mixed_group(rng_seed);
    for _ in 0..step_count {
        let index = choose_node(&mut group);
        if group.rng.random_bool(dishonest_rate) {
            run_dishonest_step(&mut group, index);
        } else {
            run_honest_step(&mut group, index);
        }
    }
    group
}

/// Returns a group with two admins, a member with two devices and one allocated file ID.
pub fn create_mixed_group(rng_seed: u64) -> Group {
    println!("rng_seed={rng_seed}");
    let mut group = Group::new(rng_seed, 3);
    group.add_member(ADMIN, Role::Admin).unwrap();
    group.add_sibling(1).unwrap();
    group.sync_all();
    group.allocate_file(1);
    group
}

pub fn choose_node(group: &mut Group) -> usize {
    if group.rng.random_bool(0.15) { ADMIN } else { group.rng.random_range(0..group.nodes.len()) }
}

/// Usually chooses a file of the member at `index`, so that most retractions and grants are permitted.
fn choose_file(group: &mut Group, index: usize) -> FileId {
    let (log, member_id) = (&group.nodes[index].log, group.get_member_id(index));
    let own_files = group.file_keys.keys().filter(|file_id| log.get_member_id(file_id.device()) == Some(member_id));
    let own_file = own_files.choose(&mut group.rng).filter(|_| group.rng.random_bool(0.8));
    *own_file.or_else(|| group.file_keys.keys().choose(&mut group.rng)).unwrap()
}

/// Runs one command on the node at `index`. A command that `Author` refuses has no effect.
pub fn run_honest_step(group: &mut Group, index: usize) {
    let other = group.rng.random_range(0..group.nodes.len());
    let file_id = choose_file(group, index);
    let small_number: u8 = group.rng.random_range(0..4);
    let error = match group.rng.random_range(0..37) {
        0..=5 => return group.sync_node(index, other),
        6..=7 => {
            let entries: Vec<VerifiedEntry> = group.history.sample(&mut group.rng, 12).cloned().collect();
            return group.nodes[index].insert_entries(&entries);
        }
        8 => {
            group.clone_node(index);
            return;
        }
        9..=10 => group.add_member(index, if small_number == 0 { Role::Admin } else { Role::Regular }).err(),
        11 => group.add_sibling(index).err(),
        12..=13 => group.remove_device(index, other).err(),
        14 => group.remove_member(index, other).err(),
        15 => group.publish(index, |author, rng| author.rotate_epoch(rng)).err(),
        16..=19 => {
            let (file_id, _) = group.allocate_file(index);
            group.share_content(index, file_id, "cut.mov", 0).err()
        }
        20..=21 => group.offer_file(index).err(),
        22 => group.publish(index, |author, _| author.abandon_offer(file_id)).err(),
        23..=24 => group.share_content(index, file_id, "other.mov", small_number / 2).err(),
        25 => group.publish(index, |author, rng| author.grant_file(file_id, rng)).err(),
        26..=27 => group.retract_file(index, file_id).err(),
        28..=29 => group.set_holding(index, file_id, Holding::from(small_number)).err(),
        30 => {
            let voided = group.nodes[index]
                .log
                .iter_files(|state| state == FileState::Voided)
                .max_by_key(|file| (file.description.name.clone(), file.file_id));
            group.publish(index, |author, _| author.restore_share(voided.map_or(file_id, |file| file.file_id))).err()
        }
        31..=32 => group.preserve_file(index, file_id).err(),
        33..=35 => {
            let effects = group.nodes[index].log.list_unconfirmed_effects();
            let Some(effect) = effects.choose(&mut group.rng) else { return };
            let (target, admitted_id) = (RemovalTarget::Device(effect.author), group.nodes[other].device_id);
            match small_number {
                0 => group.confirm_target(index, target, &[admitted_id]).err(),
                _ => group.reject_target(index, target, &[]).err(),
            }
        }
        _ => {
            let info = DeviceInfo { site: format!("site-{small_number}"), ..DeviceInfo::default() };
            group.publish(index, |author, _| author.set_device_info(info)).err()
        }
    };
    if let Some(AuthorError::Invalid(error)) = error {
        assert!(matches!(error, EntryError::ForeignFile { .. }), "`Author` built an invalid entry: {error}");
    }
}

/// Signs a well-formed entry with arbitrary contents on the node at `index`, which may be removed or never admitted.
pub fn run_dishonest_step(group: &mut Group, index: usize) {
    let other = group.rng.random_range(0..group.nodes.len());
    let file_id = choose_file(group, index);
    let member_id = group.get_member_id(other);
    let removals = group.history.iter().filter(|entry| entry.kind() == EntryKind::Remove);
    let removal_id = removals.choose(&mut group.rng).map(VerifiedEntry::id);
    let payload = match group.rng.random_range(0..8) {
        0 => {
            let invitation = choose_invitation(group, index);
            let (joiner, request) = group.request_join(index, invitation);
            group.admit_unchecked(index, request);
            return group.sync_node(joiner, index);
        }
        1 => {
            let targets = [RemovalTarget::Device(group.nodes[other].device_id), RemovalTarget::Member(member_id)];
            let survivors = group
                .history
                .iter()
                .map(VerifiedEntry::id)
                .chain([Remove::UNCONFIRMED_MARKER])
                .filter(|_| group.rng.random_bool(0.5));
            let survivors = survivors.collect::<BTreeSet<_>>().into_iter().collect();
            Payload::Remove(Remove {
                target: *targets.choose(&mut group.rng).unwrap(),
                survivors,
                revoked_epochs: Vec::new(),
            })
        }
        2 | 5 => {
            let mut range = ShareRange::from(file_id.share_number());
            range.last += group.rng.random_range(0..2);
            let guard_range = ShareRange { run_id: !range.run_id, ..range };
            let candidates = [vec![range], vec![range], vec![range, guard_range], vec![guard_range]];
            let ranges = candidates.choose(&mut group.rng).unwrap();
            let retract = Retract { device_id: file_id.device(), ranges: ranges.iter().copied().collect() };
            match (group.rng.random_range(0..4), removal_id) {
                (0, Some(removal_id)) => Payload::ConfirmRetractions { removal_id, retract },
                (1, _) => Payload::PersistentRetract(retract),
                _ => Payload::Retract(retract),
            }
        }
        6 => Payload::Reject {
            removal_id: removal_id.unwrap_or(Remove::UNCONFIRMED_MARKER),
            device_id: group.nodes[other].device_id,
            suspension_ids: group.history.iter().map(VerifiedEntry::id).step_by(2).collect(),
        },
        7 => match group.list_preservable_entries(file_id).choose(&mut group.rng) {
            Some(entry) => Payload::Preserve(entry.as_bytes().to_vec()),
            None => return,
        },
        3 => Payload::Grant { file_id, wraps: Wraps::default() },
        _ => {
            let files = vec![(FileRef::new(file_id), Holding::from(group.rng.random_range(1..4u8)))];
            Payload::Holdings(Holdings {
                slot: group.rng.random_range(0..2),
                version: group.rng.random_range(0..3),
                files,
            })
        }
    };
    group.publish_unchecked(index, payload);
}

/// Makes an admin, which may be removed, sign a decision about a removed device or about one that it then removes. Such
/// entries are too rare in the other steps.
pub fn run_decision_step(group: &mut Group) {
    let admin = *[ADMIN, SECOND_ADMIN, SECOND_ADMIN].choose(&mut group.rng).unwrap();
    let (index, source) = (group.rng.random_range(1..group.nodes.len()), choose_node(group));
    let (author, file_id) = (group.nodes[index].device_id, choose_file(group, index));
    let (target, change) =
        (RemovalTarget::Device(author), FileChange { author, file_id, is_retraction: group.rng.random() });
    // The second admin does not learn of its removal.
    let mut entries = Vec::from_iter(group.nodes[source].log.iter_entries().cloned());
    entries.retain(|entry| admin == ADMIN || entry.author() != group.root_key.device_id());
    group.nodes[admin].insert_entries(&entries);
    let result = match group.rng.random_range(0..9) {
        0 => group.publish(admin, |author, _| author.remove_and_reject(target, &[change])),
        1 => group.remove_device(admin, index),
        2 => group.reject_target(admin, target, &[]),
        3 => group.confirm_target(admin, target, &[]),
        4 => group.publish(admin, |author, _| author.restore_share(file_id)),
        5 => group.preserve_file(admin, file_id),
        _ => group.publish(admin, |author, _| author.undo_changes(&[change])),
    };
    assert!(!matches!(result, Err(AuthorError::Invalid(_))), "{result:?}");
}

/// Chooses an invitation that the node at `inviter` may or may not be entitled to issue.
pub fn choose_invitation(group: &mut Group, inviter: usize) -> Invitation {
    let other = choose_node(group);
    match group.rng.random_range(0..5) {
        0 => group.invite_member(Role::Admin),
        1 => group.invite_member(Role::Regular),
        2 => Invitation::Device { member_id: group.get_member_id(other) },
        _ => Invitation::Device { member_id: group.get_member_id(inviter) },
    }
}
