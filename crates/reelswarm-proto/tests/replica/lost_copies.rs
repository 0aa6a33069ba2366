//! A copy, a key or an entry counts only while it exists, and a lost copy returns only within the store's limits.

use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_log::{EntryKind, FileState};
use reelswarm_proto::durability::Operation;
use reelswarm_proto::replica::{Command, Event, OutputState, SpacePurpose};

use crate::cluster::{Cluster, FILE_BYTES, STEP, TIMEOUT};
use crate::handover::build_request;
use crate::node::{DiskMode, StoredCopy};
use crate::rebalancing::assign_machines;
use crate::space::publish_output;

fn lose_copy(cluster: &mut Cluster, index: usize, file_id: FileId) {
    cluster.nodes[index].disk.copies.remove(&file_id);
    cluster.nodes[index].fetch_bytes_per_second = 0;
    cluster.send_event(index, Event::CopyDamaged(file_id));
}

fn is_listed_pinner(cluster: &Cluster, observer: usize, index: usize, file_id: FileId) -> bool {
    cluster.get_replica(observer).log().get_holding(cluster.get_device_id(index), file_id).is_pinned
}

#[test]
fn holder_that_cannot_write_its_database_withdraws_exactly_its_lost_copies() {
    for disk_mode in [DiskMode::Full, DiskMode::Stalled] {
        let mut cluster = Cluster::new("aab", 1);
        let [(lost_id, replica), (intact_id, other_replica)] = [(); 2].map(|()| cluster.save_file(0));
        assert_eq!((replica, other_replica), (2, 2));
        cluster.nodes[2].disk_mode = disk_mode;
        lose_copy(&mut cluster, 2, lost_id);
        cluster.wait_until(|cluster| cluster.list_pinners(lost_id) == [0, 1]);
        assert!(!is_listed_pinner(&cluster, 0, 2, lost_id) && is_listed_pinner(&cluster, 0, 2, intact_id));

        // The disk returns with the copy, and without the withdrawal.
        let copy = cluster.nodes[0].disk.copies[&lost_id];
        cluster.nodes[2].disk.copies.insert(lost_id, copy);
        cluster.nodes[2].disk_mode = DiskMode::Healthy;
        cluster.start_node(2);
        cluster.wait_until(|cluster| is_listed_pinner(cluster, 0, 2, lost_id));
        cluster.wait_until_converged();
        assert!(!cluster.get_replica(2).is_clone_detected());
    }
}

#[test]
fn retraction_is_propagated_only_once_another_disk_has_it() {
    for disk_mode in [DiskMode::Full, DiskMode::Stalled] {
        let mut cluster = Cluster::new("aab", 2);
        let (file_id, _) = cluster.save_file(0);
        cluster.nodes[1..].iter_mut().for_each(|node| node.disk_mode = disk_mode);
        cluster.run_command(0, Command::Retract(file_id)).unwrap();
        cluster.advance_clock(Duration::from_secs(10));
        assert!(cluster.has_state_everywhere(file_id, FileState::Retracted));
        assert!(!cluster.get_replica(0).synchronizer().is_propagated());

        cluster.nodes[1].disk_mode = DiskMode::Healthy;
        cluster.wait_until(|cluster| cluster.get_replica(0).synchronizer().is_propagated());
        let mut kinds = cluster.nodes[1].disk.entries.values().map(|entry| entry.kind());
        assert!(kinds.any(|kind| matches!(kind, EntryKind::Retract | EntryKind::PersistentRetract)));
    }
}

#[test]
fn share_is_pending_while_only_its_own_machine_has_the_key() {
    let mut cluster = Cluster::new("aa", 3);
    assign_machines(&mut cluster, &[0, 0]);
    let file_id = cluster.share_file(0);
    cluster.advance_clock(Duration::from_secs(2));
    // Node 2 publishes its machine before it can issue a receipt that saves the share.
    cluster.stop_node(1);
    cluster.add_member("a");
    cluster
        .reconfigure_nodes([2], |node| node.settings.machine_id = Some(reelswarm_log::MachineId::from_bytes([1; 32])));
    cluster.wait_until(|cluster| cluster.get_replica(0).log().get_machine_id(cluster.get_device_id(2)).is_some());
    cluster.start_node(1);
    cluster.advance_clock(TIMEOUT);
    cluster.assert_pending(0, file_id, "has the file key, except on this machine");
    cluster.run_command(0, Command::Reshare(file_id)).unwrap();
    cluster.wait_until_saved(0, file_id);
}

#[test]
fn seeder_without_room_places_a_pin_from_its_output() {
    let mut cluster = Cluster::new("aab", 4);
    let (file_id, replica) = cluster.save_file(0);
    assert_eq!(replica, 2);
    let targets = ["a", "b"].map(|site| cluster.add_member(site));
    cluster.wait_until_converged();
    [0, 2].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.nodes[1].settings.quota_bytes = Some(0);
    cluster.reconfigure_nodes([1, 3, 4], |node| node.settings.absence_delay = Duration::from_secs(5));
    publish_output(&mut cluster, 1, file_id);
    cluster.advance_clock(TIMEOUT);
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == targets);
}

#[test]
fn garbage_collection_spares_an_unmounted_output_only_if_its_file_has_no_pin() {
    let mut cluster = Cluster::new("aab", 5);
    let [pinned_id, unpinned_id] = [(); 2].map(|()| cluster.save_file(0).0);
    for file_id in [pinned_id, unpinned_id] {
        publish_output(&mut cluster, 1, file_id);
        cluster.send_event(1, Event::OutputChecked(file_id, OutputState::Unmounted));
    }
    [0, 2].into_iter().for_each(|index| lose_copy(&mut cluster, index, unpinned_id));
    cluster.wait_until(|cluster| cluster.get_replica(1).log().list_pinners(unpinned_id).is_empty());
    cluster.run_command(1, Command::CollectGarbage).unwrap();
    assert_eq!(Vec::from_iter(cluster.nodes[1].disk.outputs.keys().copied()), [unpinned_id]);
}

#[test]
fn lost_store_is_fetched_again_only_within_the_quota() {
    let mut cluster = Cluster::new("aab", 6);
    cluster.reconfigure_nodes([1], |node| node.settings.quota_bytes = Some(0));
    let file_ids = [(); 4].map(|()| cluster.save_file(0).0);
    cluster.reconfigure_nodes([2], |node| {
        node.disk.copies.clear();
        node.settings.quota_bytes = Some(5 * FILE_BYTES / 2);
    });
    cluster.advance_clock(3 * TIMEOUT);
    assert_eq!(cluster.nodes[2].disk.copies.len(), 2);
    assert_eq!(file_ids.iter().filter(|&&file_id| is_listed_pinner(&cluster, 0, 2, file_id)).count(), 2);

    cluster.reconfigure_nodes([2], |node| node.settings.quota_bytes = None);
    cluster.wait_until(|cluster| file_ids.iter().all(|&file_id| cluster.list_pinners(file_id) == [0, 2]));
}

#[test]
fn pin_that_is_requested_during_a_partial_fetch_counts_with_the_size_of_the_share() {
    let mut cluster = Cluster::new("aab", 7);
    cluster.reconfigure_nodes([2], |node| node.settings.quota_bytes = Some(FILE_BYTES / 2));
    let (file_id, _) = cluster.save_file(0);
    let _lease = cluster.reserve_space(2, file_id, FILE_BYTES / 10, SpacePurpose::Fetch).unwrap();
    cluster.send_event(2, build_request(&cluster, file_id, Operation::Store));
    cluster.advance_clock(Duration::from_secs(5));
    assert!(cluster.nodes[2].disk.copies.is_empty());
}

/// The next write of this copy does not reach the drive intact.
fn inject_faulty_write(cluster: &mut Cluster, index: usize, file_id: FileId) {
    let empty_copy = StoredCopy { size_bytes: FILE_BYTES, ..StoredCopy::default() };
    cluster.nodes[index].disk.copies.entry(file_id).or_insert(empty_copy).is_corrupt = true;
}

#[test]
fn faulty_write_of_either_copy_does_not_save_a_share() {
    for victim in [0, 2] {
        let mut cluster = Cluster::new("aba", 8);
        let file_id = cluster.begin_share(0, FILE_BYTES, 2);
        // The replica gets its pieces from the sharer's memory.
        cluster.advance_clock(Duration::from_secs(2));
        inject_faulty_write(&mut cluster, victim, file_id);
        cluster.finish_share(0, file_id);
        cluster.nodes[2].disk.copies.get_mut(&file_id).unwrap().is_committed = true;
        cluster.get_process(2).fetches.clear();
        cluster.send_event(2, Event::CopyCompleted { file_id, should_seed: false });
        cluster.wait_until_saved(0, file_id);
    }
}

#[test]
fn faulty_write_of_a_repair_is_not_announced_as_a_pin() {
    let mut cluster = Cluster::new("aab", 9);
    let (file_id, replica) = cluster.save_file(0);
    inject_faulty_write(&mut cluster, 1, file_id);
    cluster.remove_device(replica);
    cluster.wait_until(|cluster| is_listed_pinner(cluster, 0, 1, file_id));
    assert!(cluster.nodes[1].disk.has_intact_copy(file_id));
}

#[test]
fn repeated_small_clock_steps_do_not_end_a_grace_period() {
    let mut cluster = Cluster::new("aab", 10);
    cluster.reconfigure_nodes([2], |node| {
        (node.settings.grace_period, node.settings.storage_absence_delay) = (Duration::from_hours(1), TIMEOUT / 4);
    });
    let (file_id, replica) = cluster.save_file(0);
    cluster.run_command(0, Command::Retract(file_id)).unwrap();
    let initial_offset = cluster.nodes[replica].wall_clock_offset;
    for step_index in 0..20 {
        cluster.nodes[replica].wall_clock_offset = initial_offset + Duration::from_mins(9) * (step_index % 2);
        cluster.advance_clock(Duration::from_secs(3));
        assert!(cluster.list_pinners(file_id).contains(&replica), "step_index={step_index}");
    }
}

#[test]
fn holder_whose_repairs_stay_damaged_is_replaced() {
    let mut cluster = Cluster::new("aab", 11);
    let (file_id, replica) = cluster.save_file(0);
    cluster.send_event(replica, Event::CopyDamaged(file_id));
    for _ in 0..TIMEOUT.as_millis() / STEP.as_millis() {
        inject_faulty_write(&mut cluster, replica, file_id);
        cluster.run_step();
    }
    assert_eq!(cluster.list_pinners(file_id), [0, 1]);
    assert!(!is_listed_pinner(&cluster, 0, replica, file_id));
}

#[test]
fn pin_that_may_be_torn_is_announced_only_after_its_reread() {
    let mut cluster = Cluster::new("aab", 12);
    let (file_id, replica) = cluster.save_file(0);
    cluster.nodes[1].partition = 1;
    for may_be_torn in [true, false] {
        cluster.get_process(replica).replica.set_possibly_torn(file_id, may_be_torn);
        cluster.wait_until(|cluster| is_listed_pinner(cluster, 0, replica, file_id) != may_be_torn);
    }
}

#[test]
fn drain_waits_for_a_retracted_pin_that_an_outage_has_withdrawn() {
    let mut cluster = Cluster::new("aab", 13);
    let (file_id, replica) = cluster.save_file(0);
    cluster.run_command(0, Command::Retract(file_id)).unwrap();
    cluster.wait_until_converged();
    cluster.get_process(replica).replica.set_inaccessible(file_id, true);
    cluster.send_event(replica, Event::CopyDamaged(file_id));
    cluster.run_step();
    assert_eq!(cluster.get_replica(replica).count_needed_copies().copy_count, 1);
}

#[test]
fn drain_hands_no_pin_to_a_daemon_on_its_own_machine() {
    let mut cluster = Cluster::new("aab", 1);
    crate::rebalancing::assign_machines(&mut cluster, &[1, 1, 2]);
    let (file_id, replica) = cluster.save_file(0);
    assert_eq!(replica, 2);
    cluster.run_command(0, Command::SetDraining(true)).unwrap();
    cluster.advance_clock(TIMEOUT);
    assert_eq!(cluster.list_pinners(file_id), [0, 2]);
    let successor = cluster.add_member("a");
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [2, successor]);
}
