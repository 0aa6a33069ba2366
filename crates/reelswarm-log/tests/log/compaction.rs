//! File states, holdings and their compaction, case by case.

use reelswarm_crypto::FileId;
use reelswarm_log::*;

use crate::support::{ADMIN, Group, PINNED, SEEDED, count_entries};

#[test]
fn stale_replica_revives_neither_a_file_nor_a_member() {
    let mut group = Group::new(1, 3);
    let file_id = group.share_file(1);
    let share = group.history.last().unwrap().clone();
    group.sync_all();
    group.retract_file(1, file_id).unwrap();
    group.remove_member(ADMIN, 2).unwrap();
    group.sync_node(ADMIN, 1);

    let (new_node, _) = group.request_join(ADMIN, group.invite_member(Role::Regular));
    for (destination, source) in [(new_node, 3), (ADMIN, new_node), (new_node, ADMIN), (new_node, 3)] {
        group.sync_node(destination, source);
    }
    for index in [ADMIN, new_node] {
        let log = &mut group.nodes[index].log;
        assert!(matches!(log.insert(share.clone()), InsertOutcome::Obsolete));
        assert_eq!((log.get_file_state(file_id), log.count_members()), (FileState::Retracted, 3));
    }
}

#[test]
fn restored_disk_neither_loses_nor_revives_a_share() {
    let mut group = Group::new(2, 1);
    let retracted_id = group.share_file(1);
    let sealing_id = group.offer_file(1).unwrap();
    let restored = group.clone_node(1);
    group.share_content(1, sealing_id, "cut.mov", 0).unwrap();
    group.retract_file(1, retracted_id).unwrap();
    let forgotten_id = group.share_file(1);

    group.publish(restored, |author, _| author.abandon_offer(sealing_id)).unwrap();
    assert_eq!(group.nodes[restored].log.get_file_state(sealing_id), FileState::Abandoned);
    group.publish(restored, |author, rng| author.grant_file(retracted_id, rng)).unwrap();
    let new_id = group.share_file(restored);
    group.retract_file(restored, new_id).unwrap();

    let log = group.fold_history();
    let states = [sealing_id, forgotten_id, retracted_id, new_id].map(|file_id| log.get_file_state(file_id));
    assert_eq!(states, [FileState::Live, FileState::Live, FileState::Retracted, FileState::Retracted]);
    assert_eq!([EntryKind::Offer, EntryKind::Abandon, EntryKind::Grant].map(|kind| count_entries(&log, kind)), [0; 3]);
}

#[test]
fn sibling_retraction_hides_a_share_until_its_device_reissues_it() {
    let mut group = Group::new(3, 1);
    let sibling = group.add_sibling(1).unwrap();
    let file_id = group.share_file(1);
    group.retract_file(sibling, file_id).unwrap();
    let log = group.fold_history();
    assert_eq!((log.get_file_state(file_id), count_entries(&log, EntryKind::Share)), (FileState::Retracted, 1));
    assert_eq!(log.list_device_files(file_id.device()), [file_id]);

    group.sync_all();
    group.publish(1, |author, _| author.reissue_retractions(&[file_id])).unwrap();
    let log = group.fold_history();
    assert_eq!((count_entries(&log, EntryKind::Share), count_entries(&log, EntryKind::Retract)), (0, 1));
    assert_eq!(log.list_device_files(file_id.device()), []);
}

#[test]
fn unconfirmed_superset_does_not_compact_a_surviving_sibling_retraction() {
    let mut group = Group::new(4, 1);
    let sibling = group.add_sibling(1).unwrap();
    let file_ids = [group.share_file(1), group.share_file(1)];
    let own_id = group.share_file(sibling);
    group.retract_file(sibling, file_ids[0]).unwrap();
    group.sync_all();
    group.remove_device(ADMIN, sibling).unwrap();
    group.publish(sibling, |author, _| author.retract_files(&[file_ids[0], file_ids[1], own_id])).unwrap();
    let log = group.fold_history();
    assert_eq!(file_ids.map(|file_id| log.get_file_state(file_id)), [FileState::Retracted, FileState::Withdrawn]);
    assert_eq!((log.get_file_state(own_id), log.is_validly_retracted(own_id)), (FileState::Retracted, false));
}

#[test]
fn different_content_conflicts_until_the_file_is_retracted() {
    let mut group = Group::new(5, 1);
    let file_id = group.share_file(1);
    group.share_content(1, file_id, "renamed.mov", 0).unwrap();
    let file = group.fold_history().get_file(file_id).unwrap();
    let lowest_id = group.history[3..].iter().map(VerifiedEntry::id).min().unwrap();
    assert_eq!((file.state, file.entry_id), (FileState::Live, lowest_id));

    group.share_content(1, file_id, "cut.mov", 1).unwrap();
    assert_eq!(group.fold_history().list_files()[0].state, FileState::Conflicted);
    group.retract_file(1, file_id).unwrap();
    assert_eq!(count_entries(&group.fold_history(), EntryKind::Share), 0);
}

#[test]
fn retractions_of_many_runs_pack_into_few_entries() {
    let mut group = Group::new(6, 0);
    for run_id in 0..2 * MAX_RETRACT_RANGES as u64 + 1 {
        group.nodes[ADMIN].run_id = run_id;
        for _ in 0..2 {
            let (file_id, _) = group.allocate_file(ADMIN);
            group.retract_file(ADMIN, file_id).unwrap();
        }
    }
    let log = &group.nodes[ADMIN].log;
    assert_eq!(count_entries(log, EntryKind::Retract), 3);
    assert!(group.file_keys.keys().all(|file_id| log.is_permanently_retracted(*file_id)));
}

#[test]
fn one_holding_change_costs_one_small_entry() {
    let mut group = Group::new(7, 0);
    let file_ids: Vec<FileId> = (0..10 * MAX_SLOT_FILES).map(|_| group.allocate_file(ADMIN).0).collect();
    let set_all = |group: &mut Group| {
        group
            .publish(ADMIN, |author, _| author.set_holdings(file_ids.iter().map(|file_id| (*file_id, SEEDED))))
            .unwrap()
    };
    assert_eq!((set_all(&mut group).len(), set_all(&mut group).len()), (10, 0));

    let device_id = group.nodes[ADMIN].device_id;
    for holding in [PINNED, Holding::default(), SEEDED] {
        let entries = group.set_holding(ADMIN, file_ids[7], holding).unwrap();
        assert!(entries.len() == 1 && entries[0].as_bytes().len() < 560);
        assert_eq!(group.nodes[ADMIN].log.get_holding(device_id, file_ids[7]), holding);
    }
    group.publish(ADMIN, |author, _| author.set_holdings([])).unwrap();
    let log = group.fold_history();
    assert_eq!(count_entries(&log, EntryKind::Holdings), 10);
    assert!(file_ids.iter().all(|file_id| log.list_holders(*file_id).is_empty()));
}

#[test]
fn restored_disk_publishes_its_true_holdings_above_newer_records() {
    let mut group = Group::new(8, 1);
    let (kept_id, lost_id) = (group.share_file(1), group.share_file(1));
    let restored = group.clone_node(1);
    group.set_holding(1, lost_id, SEEDED).unwrap();
    group.set_holding(1, lost_id, PINNED).unwrap();
    group.set_holding(restored, kept_id, SEEDED).unwrap();
    assert_eq!(group.fold_history().list_holdings(kept_id.device()), [(lost_id, PINNED)]);

    group.sync_all();
    group.publish(restored, |author, _| author.set_holdings([(kept_id, SEEDED)])).unwrap();
    assert_eq!(group.fold_history().list_holdings(kept_id.device()), [(kept_id, SEEDED)]);
}

#[test]
fn files_resolve_by_id_prefix_and_unique_name() {
    let mut group = Group::new(9, 0);
    let file_ids = [group.share_file(ADMIN), group.share_file(ADMIN)];
    let (unknown_id, _) = group.allocate_file(ADMIN);
    let snapshot = group.nodes[ADMIN].log.snapshot_files();
    assert_eq!(snapshot.resolve_file(&file_ids[0].to_string()[..8].to_uppercase()), Ok(file_ids[0]));
    for query in ["", "cut", "é", &file_ids[0].to_string()[..7], &format!("{}0", file_ids[0])] {
        assert_eq!(snapshot.resolve_file(query), Err(ResolveError::Unknown(query.into())));
    }
    group.retract_file(ADMIN, file_ids[0]).unwrap();
    assert!(
        matches!(snapshot.resolve_file("cut.mov"), Err(ResolveError::Ambiguous { file_ids, .. }) if file_ids.len() == 2),
        "the snapshot precedes the retraction"
    );
    assert_eq!(group.nodes[ADMIN].log.snapshot_files().resolve_file("cut.mov"), Ok(file_ids[1]));

    let name = &file_ids[1].to_string()[..8];
    group.share_content(ADMIN, unknown_id, name, 0).unwrap();
    let assert_ambiguous = |group: &Group, query| {
        let result = group.nodes[ADMIN].log.snapshot_files().resolve_file(query);
        assert!(matches!(result, Err(ResolveError::Ambiguous { .. })), "{query:?} gives {result:?}");
    };
    assert_ambiguous(&group, name);

    for [stored_name, typed_name] in [["sce\u{300}ne", "sc\u{e8}ne"], ["A001", "A001/"]] {
        let [(file_id, _), (other_id, _)] = [(); 2].map(|()| group.allocate_file(ADMIN));
        group.share_content(ADMIN, file_id, stored_name, 0).unwrap();
        assert_eq!(group.nodes[ADMIN].log.snapshot_files().resolve_file(typed_name), Ok(file_id));
        group.share_content(ADMIN, other_id, typed_name, 0).unwrap();
        assert_ambiguous(&group, typed_name);
    }
}
