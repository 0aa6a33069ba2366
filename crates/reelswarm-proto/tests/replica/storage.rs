//! The quota, garbage collection and the grace period.

use std::collections::BTreeSet;
use std::time::Duration;

use reelswarm_proto::durability::Operation;
use reelswarm_proto::replica::{Command, CommandOutput, Event, ReplicaError, SpacePurpose, VolumeSpace};

use crate::cluster::{Cluster, FILE_BYTES, STEP};
use crate::handover::build_request;
use crate::space::set_capacity;

#[test]
fn quota_evicts_the_least_recently_used_copy_that_is_neither_pinned_nor_leased() {
    let mut cluster = Cluster::new("aab", 1);
    cluster.reconfigure_nodes([1], |node| node.settings.quota_bytes = Some(4 * FILE_BYTES));
    let (pinned_id, _) = cluster.save_file(1);
    let [leased_id, old_id, recent_id, new_id, large_id] = [(); 5].map(|()| cluster.save_file(0).0);
    let lease = cluster.reserve_space(1, leased_id, FILE_BYTES, SpacePurpose::Store).unwrap();
    [leased_id, old_id, recent_id, new_id].into_iter().for_each(|file_id| cluster.seed_file(1, file_id));
    let list_presence = |cluster: &Cluster| {
        [pinned_id, leased_id, old_id, recent_id, new_id].map(|file_id| cluster.nodes[1].disk.has_intact_copy(file_id))
    };
    let reserve_large_file =
        || Command::ReserveSpace { file_id: large_id, size_bytes: 3 * FILE_BYTES, purpose: SpacePurpose::Share };
    let result = cluster.run_command(1, reserve_large_file());
    assert!(matches!(result, Err(ReplicaError::QuotaExceeded { missing_bytes: FILE_BYTES, .. })), "{result:?}");
    assert_eq!(list_presence(&cluster), [true, true, false, true, true]);
    assert!(!cluster.is_listed_seeder(1, 1, old_id));

    cluster.get_process(1).replica.release_lease(lease);
    cluster.run_command(1, reserve_large_file()).unwrap();
    assert_eq!(list_presence(&cluster), [true, false, false, false, false]);
}

#[test]
fn full_volume_refuses_replicas_and_reports_the_missing_bytes() {
    let mut cluster = Cluster::new("aab", 2);
    cluster.send_event(2, Event::VolumeMeasured(VolumeSpace::new_empty(FILE_BYTES)));
    let (file_id, replica) = cluster.save_file(0);
    assert_eq!(replica, 1);
    let expected =
        ReplicaError::VolumeFull { needed_bytes: FILE_BYTES, available_bytes: 7_750_000, margin_bytes: 2_250_000 };
    assert_eq!(cluster.run_command(2, Command::Seed(file_id)).unwrap_err(), expected);
}

#[test]
fn garbage_collection_frees_only_unseeded_unpinned_copies() {
    let mut cluster = Cluster::new("aab", 3);
    let file_ids = [(); 2].map(|()| cluster.save_file(0).0);
    file_ids.into_iter().for_each(|file_id| cluster.seed_file(1, file_id));
    cluster.run_command(1, Command::Unseed(file_ids[0])).unwrap();
    // Node 2 has lost its database, so only the group's log knows that its copies are pinned.
    cluster.nodes[2].disk.records.clear();
    cluster.start_node(2);
    for (index, expected_bytes) in [(2, 0), (0, 0), (1, FILE_BYTES), (2, 0)] {
        let output = cluster.run_command(index, Command::CollectGarbage).unwrap();
        assert!(
            matches!(output, CommandOutput::FreedBytes(freed_bytes) if freed_bytes == expected_bytes),
            "{output:?}"
        );
        cluster.wait_until_converged();
    }
    assert_eq!(file_ids.map(|file_id| cluster.count_intact_copies(file_id)), [2, 3]);
}

#[test]
fn retraction_frees_pins_and_cache_after_the_grace_period() {
    let grace_period = Duration::from_mins(2);
    let mut cluster = Cluster::new("aab", 4);
    cluster.reconfigure_nodes([1, 2], |node| node.settings.grace_period = grace_period);
    let (file_id, _) = cluster.save_file(0);
    cluster.seed_file(1, file_id);
    cluster.run_command(0, Command::Retract(file_id)).unwrap();
    cluster.wait_until_converged();
    assert!(!cluster.get_replica(1).may_serve(file_id) && !cluster.get_replica(2).may_serve(file_id));
    let log = cluster.get_replica(1).log();
    assert_eq!(log.list_seeders(file_id), []);
    assert_eq!(BTreeSet::from_iter(log.list_pinners(file_id)), [0, 2].map(|index| cluster.get_device_id(index)).into());

    cluster.advance_clock(grace_period / 2);
    [1, 2].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.now += Duration::from_hours(365 * 24);
    [1, 2].into_iter().for_each(|index| cluster.start_node(index));
    cluster.advance_clock(grace_period / 2 - Duration::from_secs(5));
    cluster.run_command(2, Command::CollectGarbage).unwrap();
    let replica = cluster.get_replica(2);
    let file = replica.list_recoverable_files().remove(0);
    let file_key = replica.recover_file_key(&replica.list_recovery_entries(file_id).unwrap()).unwrap();
    assert_eq!((file.name.as_str(), file_key.verify_commitment(file_id)), ("cut.mov", Ok(())));
    assert!(cluster.nodes[1..].iter().all(|node| node.disk.has_intact_copy(file_id)));

    cluster.wait_until(|cluster| cluster.nodes[1..].iter().all(|node| node.disk.copies.is_empty()));
    assert!(cluster.get_replica(2).list_recoverable_files().is_empty());
    cluster.wait_until(|cluster| cluster.get_replica(1).log().list_pinners(file_id).is_empty());
}

#[test]
fn cache_of_a_retracted_file_is_evicted_first_and_freed_by_garbage_collection() {
    let mut cluster = Cluster::new("aab", 4);
    cluster.reconfigure_nodes([1], |node| node.settings.quota_bytes = Some(3 * FILE_BYTES));
    let file_ids = [(); 4].map(|()| cluster.save_file(0).0);
    let list_presence = |cluster: &Cluster| file_ids.map(|file_id| cluster.nodes[1].disk.has_intact_copy(file_id));
    file_ids[..3].iter().for_each(|&file_id| cluster.seed_file(1, file_id));
    for file_id in [file_ids[1], file_ids[2]] {
        cluster.run_command(0, Command::Retract(file_id)).unwrap();
        cluster.wait_until_converged();
    }
    cluster.seed_file(1, file_ids[3]);
    assert_eq!(list_presence(&cluster), [true, false, true, true]);
    cluster.run_command(1, Command::CollectGarbage).unwrap();
    assert_eq!(list_presence(&cluster), [true, false, false, true]);
}

#[test]
fn retraction_frees_a_copy_whose_share_a_restored_database_never_saw() {
    let mut cluster = Cluster::new("aaab", 5);
    cluster.reconfigure_nodes([1], |node| node.settings.grace_period = Duration::from_secs(1));
    cluster.stop_node(2);
    let mut backup = cluster.nodes[1].disk.clone();
    let (file_id, _) = cluster.save_file(0);
    cluster.seed_file(1, file_id);
    cluster.stop_node(1);
    cluster.run_command(0, Command::Retract(file_id)).unwrap();
    cluster.wait_until_converged();
    backup.copies = cluster.nodes[1].disk.copies.clone();
    cluster.nodes[1].disk = backup;
    // Node 1 becomes ready through node 2, which has neither the share nor its retraction.
    for index in [1, 2] {
        cluster.nodes[index].partition = 1;
        cluster.start_node(index);
    }
    cluster.advance_clock(Duration::from_secs(10));
    assert!(cluster.nodes[1].disk.has_intact_copy(file_id));
    cluster.nodes.iter_mut().for_each(|node| node.partition = 0);
    cluster.wait_until(|cluster| cluster.nodes[1].disk.copies.is_empty());
}

#[test]
fn replica_that_awaits_its_restarted_requester_keeps_its_space() {
    let mut cluster = Cluster::new("abc", 1);
    let file_ids = [(); 2].map(|()| cluster.save_file(0).0);
    let index = cluster.add_member("d");
    cluster.reconfigure_nodes([index], |node| node.fetch_bytes_per_second = 1000);
    set_capacity(&mut cluster, index, 4);
    for (file_index, operation) in
        [(0, Operation::Store), (0, Operation::Query), (1, Operation::Store), (0, Operation::Store)]
    {
        cluster.send_event(index, build_request(&cluster, file_ids[file_index], operation));
        cluster.advance_clock(STEP * 10);
        assert_eq!(cluster.get_process(index).fetches, [file_ids[0]].into());
    }
}
