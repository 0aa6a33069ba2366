//! I13: the copies of files whose entries a removal does not name.

use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_log::{EntryKind, FileState, RemovalTarget};
use reelswarm_proto::replica::Command;

use crate::cluster::Cluster;

const GRACE_PERIOD: Duration = Duration::from_mins(2);

fn reject_device(cluster: &mut Cluster, index: usize) {
    let target = RemovalTarget::Device(cluster.get_device_id(index));
    let effects = cluster.get_replica(0).log().list_target_effects(target);
    let command = Command::Reject { target, effects, kept_targets: Vec::new(), undone: Vec::new(), root_key: None };
    cluster.run_command(0, command).unwrap();
}

#[test]
fn share_that_a_removal_missed_is_repaired_and_keeps_its_pins_after_a_rejection() {
    let mut cluster = Cluster::new("abcd", 7);
    cluster.nodes[0].partition = 1;
    let (file_id, replica) = cluster.save_file(1);
    cluster.stop_node(1);
    cluster.remove_device(1);
    cluster.nodes[0].partition = 0;
    cluster.wait_until_converged();
    assert!(cluster.has_state_everywhere(file_id, FileState::Live));
    cluster.wait_until(|cluster| cluster.list_pinners(file_id).len() == 2);

    reject_device(&mut cluster, 1);
    cluster.wait_until(|cluster| cluster.has_state_everywhere(file_id, FileState::Voided));
    cluster.run_command(replica, Command::CollectGarbage).unwrap();
    assert_eq!(cluster.list_pinners(file_id).len(), 2);
    cluster.run_command(0, Command::RestoreShare { file_id, root_key: None }).unwrap();
    cluster.wait_until(|cluster| cluster.has_state_everywhere(file_id, FileState::Live));
}

#[test]
fn retraction_after_the_removal_frees_no_pin_and_is_undone_by_a_rejection() {
    let mut cluster = Cluster::new("abcd", 8);
    cluster.reconfigure_nodes(0..4, |node| node.settings.grace_period = GRACE_PERIOD);
    let [earlier_id, later_id] = [(); 2].map(|()| cluster.save_file(1).0);
    cluster.run_command(1, Command::Retract(earlier_id)).unwrap();
    cluster.wait_until_converged();
    cluster.nodes[0].partition = 1;
    cluster.remove_device(1);
    cluster.run_command(1, Command::Retract(later_id)).unwrap();
    cluster.wait_until(|cluster| cluster.get_replica(2).log().is_permanently_retracted(later_id));
    cluster.stop_node(1);
    cluster.nodes[0].partition = 0;
    cluster.advance_clock(2 * GRACE_PERIOD);
    assert!(cluster.has_state_everywhere(later_id, FileState::Withdrawn));
    assert_eq!([earlier_id, later_id].map(|file_id| cluster.list_pinners(file_id).len()), [0, 2]);
    assert_eq!(cluster.count_entries(0, EntryKind::Preserve), 1);

    reject_device(&mut cluster, 1);
    cluster.wait_until(|cluster| cluster.has_state_everywhere(later_id, FileState::Live));
    assert!(cluster.has_state_everywhere(earlier_id, FileState::Retracted));
    assert!(cluster.get_replica(2).unwrap_file_key(later_id).is_ok());
}

/// Makes node 0 remove `admin` with the root key, and reject it.
fn expel_admin(cluster: &mut Cluster, admin: usize) {
    let (target, root_key) = (RemovalTarget::Device(cluster.get_device_id(admin)), cluster.root_key.clone().into());
    cluster
        .run_command(
            0,
            Command::Remove { targets: vec![target], expired_retractions: [].into(), root_key: Some(root_key) },
        )
        .unwrap();
    reject_device(cluster, admin);
}

#[test]
fn late_removal_by_a_rejected_admin_keeps_links_and_pins_and_the_keys_follow_the_reinstatement() {
    let mut cluster = Cluster::new("abcd", 9);
    let stolen_admin = cluster.add_admin("a");
    cluster.wait_until_converged();
    let (earlier_id, _) = cluster.save_file(1);
    [stolen_admin, 3].into_iter().for_each(|index| cluster.nodes[index].partition = 1);
    expel_admin(&mut cluster, stolen_admin);
    let victim_id = cluster.get_device_id(1);
    let command = Command::Remove {
        targets: vec![RemovalTarget::Device(victim_id)],
        expired_retractions: [].into(),
        root_key: None,
    };
    cluster.run_command(stolen_admin, command).unwrap();
    // Node 3 regards the removal as valid while it shares.
    cluster.wait_until(|cluster| cluster.get_replica(3).log().is_removed(victim_id));
    let relay_file_id = cluster.share_file(3);
    cluster.stop_node(stolen_admin);
    cluster.nodes[3].partition = 0;
    cluster.wait_until_converged();
    let (file_id, _) = cluster.save_file(2);
    cluster.wait_until(|cluster| cluster.has_state_everywhere(file_id, FileState::Live));
    assert!(cluster.get_replica(0).log().is_restricted(victim_id) && cluster.list_pinners(earlier_id).contains(&1));
    let (file_ids, joiner) = ([relay_file_id, file_id], cluster.add_member("b"));
    let count_keys = |cluster: &Cluster, index| {
        file_ids.iter().filter(|&&file_id| cluster.get_replica(index).unwrap_file_key(file_id).is_ok()).count()
    };
    cluster.advance_clock(Duration::from_secs(20));
    assert_eq!(count_keys(&cluster, 1), 0);

    // The sharers sleep through the reinstatement.
    [2, 3].into_iter().for_each(|index| cluster.stop_node(index));
    reject_device(&mut cluster, stolen_admin);
    [2, 3].into_iter().for_each(|index| cluster.start_node(index));
    cluster.wait_until(|cluster| count_keys(cluster, 1) == 2);
    cluster.advance_clock(Duration::from_secs(60));
    assert_eq!((count_keys(&cluster, joiner), cluster.count_entries(0, EntryKind::Grant)), (0, 2));
}

/// Node 1 shares a file, and all later nodes pin or seed it. Returns the file, its other holder and its seeders.
fn seed_file_widely(cluster: &mut Cluster) -> (FileId, usize, Vec<usize>) {
    let (file_id, holder) = cluster.save_file(1);
    let seeders = Vec::from_iter((2..cluster.nodes.len()).filter(|&index| index != holder));
    seeders.iter().for_each(|&index| cluster.seed_file(index, file_id));
    cluster.wait_until_converged();
    (file_id, holder, seeders)
}

#[test]
fn last_cached_copy_survives_a_late_retraction_whether_or_not_its_device_knows_the_rejection() {
    for knows_rejection in [false, true] {
        let mut cluster = Cluster::new("aabcd", 9);
        let (file_id, holder, seeders) = seed_file_widely(&mut cluster);
        let [seeder, relay] = seeders[..] else { panic!("node {holder} is the holder") };
        cluster.run_command(relay, Command::Unseed(file_id)).unwrap();
        cluster.run_command(relay, Command::CollectGarbage).unwrap();
        [1, relay].into_iter().for_each(|index| cluster.nodes[index].partition = 1);
        cluster.nodes[seeder].partition = (!knows_rejection).into();
        cluster.stop_node(holder);
        cluster.remove_device(1);
        reject_device(&mut cluster, 1);
        cluster.run_command(1, Command::Retract(file_id)).unwrap();
        cluster.advance_clock(Duration::from_secs(5));
        cluster.stop_node(1);
        cluster.nodes.iter_mut().for_each(|node| node.partition = 0);

        cluster.wait_until(|cluster| {
            let log = cluster.get_replica(seeder).log();
            log.get_file_state(file_id) == FileState::Retracted && !log.is_validly_retracted(file_id)
        });
        cluster.run_command(seeder, Command::CollectGarbage).unwrap();
        cluster.wait_until(|cluster| cluster.has_state_everywhere(file_id, FileState::Live));
        cluster.wait_until(|cluster| cluster.get_replica(seeder).may_serve(file_id));
        cluster.seed_file(0, file_id);
    }
}

#[test]
fn seeders_leave_the_preservation_of_a_file_to_its_running_holder() {
    let mut cluster = Cluster::new("aabcdef", 10);
    let (file_id, holder, seeders) = seed_file_widely(&mut cluster);
    cluster.nodes[0].partition = 1;
    cluster.remove_device(1);
    cluster.run_command(1, Command::Retract(file_id)).unwrap();
    cluster.advance_clock(Duration::from_secs(5));
    cluster.stop_node(1);
    cluster.nodes[0].partition = 0;
    cluster.advance_clock(Duration::from_mins(1));
    assert!(cluster.has_state_everywhere(file_id, FileState::Withdrawn));
    let entries = cluster.nodes[0].disk.entries.values().filter(|entry| entry.kind() == EntryKind::Preserve);
    let authors = Vec::from_iter(entries.map(|entry| entry.author()));
    assert!(authors.contains(&cluster.get_device_id(holder)));
    assert!(seeders.iter().all(|&index| !authors.contains(&cluster.get_device_id(index))));
}

#[test]
fn sharer_that_restarts_while_it_regards_a_removal_as_valid_passes_the_key_on_after_the_rejection() {
    let mut cluster = Cluster::new("abcd", 31);
    let stolen_admin = cluster.add_admin("a");
    cluster.wait_until_converged();
    [stolen_admin, 3].into_iter().for_each(|index| cluster.nodes[index].partition = 1);
    expel_admin(&mut cluster, stolen_admin);
    let victim_id = cluster.get_device_id(1);
    let targets = vec![RemovalTarget::Device(victim_id)];
    cluster
        .run_command(stolen_admin, Command::Remove { targets, expired_retractions: [].into(), root_key: None })
        .unwrap();
    cluster.wait_until(|cluster| cluster.get_replica(3).log().is_removed(victim_id));
    let file_id = cluster.share_file(3);
    [stolen_admin, 3].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.nodes[3].partition = 0;
    cluster.start_node(3);
    cluster.wait_until_converged();
    let joiner = cluster.add_member("b");
    reject_device(&mut cluster, stolen_admin);
    cluster.wait_until(|cluster| cluster.get_replica(1).unwrap_file_key(file_id).is_ok());
    cluster.wait_until_converged();
    assert!(cluster.get_replica(joiner).unwrap_file_key(file_id).is_err());
}

#[test]
fn offline_sharer_reports_the_members_that_it_missed_and_gives_them_no_key_before_a_reshare() {
    let mut cluster = Cluster::new("abc", 32);
    cluster.nodes[1].partition = 1;
    cluster.advance_clock(Duration::from_secs(60));
    let file_id = cluster.share_file(1);
    let joiner = cluster.add_member("a");
    cluster.nodes[1].partition = 0;
    cluster.wait_until_converged();
    cluster.advance_clock(Duration::from_secs(20));
    assert!(cluster.get_replica(joiner).unwrap_file_key(file_id).is_err());
    let member_id = cluster.get_replica(1).log().get_member_id(cluster.get_device_id(joiner)).unwrap();
    assert_eq!(
        cluster.get_replica(1).list_missed_members(),
        [(file_id, &std::collections::BTreeSet::from([member_id]))]
    );
    cluster.run_command(1, Command::Reshare(file_id)).unwrap();
    assert!(cluster.get_replica(1).list_missed_members().is_empty());
}

#[test]
fn offline_sharer_reports_the_members_that_a_reshare_missed_also_after_a_restart() {
    let mut cluster = Cluster::new("abc", 33);
    let (file_id, _) = cluster.save_file(1);
    cluster.add_member("a");
    cluster.wait_until_converged();
    cluster.nodes[1].partition = 1;
    cluster.advance_clock(Duration::from_secs(60));
    cluster.run_command(1, Command::Reshare(file_id)).unwrap();
    cluster.add_member("a");
    cluster.start_node(1);
    cluster.advance_clock(Duration::from_secs(10));
    cluster.nodes[1].partition = 0;
    cluster.wait_until_converged();
    let files = cluster.get_replica(1).list_missed_members();
    assert_eq!(Vec::from_iter(files.iter().map(|(id, members)| (*id, members.len()))), [(file_id, 1)]);
    // A member who joins after that catch-up is an ordinary later joiner.
    cluster.advance_clock(Duration::from_secs(10));
    cluster.start_node(1);
    cluster.add_member("a");
    cluster.wait_until_converged();
    assert!(cluster.get_replica(1).list_missed_members().is_empty());
}
