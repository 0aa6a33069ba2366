//! The reserve of a volume (I14), and commands that fail on a full disk.

use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::durability::Operation;
use reelswarm_proto::replica::{Command, Event, OutputState, ReplicaError, SpacePurpose, VolumeSpace};

use crate::cluster::{Cluster, FILE_BYTES, STEP, TIMEOUT};
use crate::handover::build_request;
use crate::node::{DiskMode, StoredCopy};

/// Reports a volume of 100 files, of which other data leaves `capacity_file_count`. Every copy is preallocated.
pub fn set_capacity(cluster: &mut Cluster, index: usize, capacity_file_count: u64) {
    let allocated_bytes = cluster.nodes[index].disk.copies.values().map(|copy| copy.size_bytes).sum();
    let free_bytes = capacity_file_count * FILE_BYTES - allocated_bytes;
    let space = VolumeSpace { free_bytes, allocated_bytes, ..VolumeSpace::new_empty(100 * FILE_BYTES) };
    cluster.send_event(index, Event::VolumeMeasured(space));
    cluster.advance_clock(STEP * 2);
}

/// Leaves a sealed copy that is seeded but not kept, as a sharer has after its pin has moved.
fn fetch_file(cluster: &mut Cluster, index: usize, file_id: FileId) -> Result<(), ReplicaError> {
    complete_copy(cluster, index, file_id, SpacePurpose::Share)
}

pub fn complete_copy(
    cluster: &mut Cluster,
    index: usize,
    file_id: FileId,
    purpose: SpacePurpose,
) -> Result<(), ReplicaError> {
    let lease = cluster.reserve_space(index, file_id, FILE_BYTES, purpose)?;
    let copy =
        StoredCopy { size_bytes: FILE_BYTES, completed_bytes: FILE_BYTES, is_committed: true, is_corrupt: false };
    cluster.nodes[index].disk.copies.insert(file_id, copy);
    cluster.send_event(index, Event::CopyCompleted { file_id, should_seed: true });
    cluster.run_step();
    cluster.get_process(index).replica.release_lease(lease);
    Ok(())
}

fn list_presence<const N: usize>(cluster: &Cluster, index: usize, file_ids: [FileId; N]) -> [bool; N] {
    file_ids.map(|file_id| cluster.nodes[index].disk.copies.contains_key(&file_id))
}

/// Returns `N` saved files, and the index of a node that has no copy of them.
fn add_empty_node<const N: usize>(cluster: &mut Cluster) -> ([FileId; N], usize) {
    let (file_ids, index) = ([(); N].map(|()| cluster.save_file(0).0), cluster.add_member("a"));
    cluster.wait_until_converged();
    (file_ids, index)
}

#[test]
fn cache_gives_way_to_other_data_and_seeded_files_go_last_even_offline() {
    let mut cluster = Cluster::new("aab", 1);
    let (file_ids, index) = add_empty_node::<4>(&mut cluster);
    cluster.seed_file(index, file_ids[0]);
    file_ids[1..].iter().for_each(|&file_id| fetch_file(&mut cluster, index, file_id).unwrap());
    set_capacity(&mut cluster, index, 6);
    assert_eq!(list_presence(&cluster, index, file_ids), [true, false, true, true]);

    cluster.wait_until_converged();
    cluster.nodes[index].partition = 1;
    cluster.start_node(index);
    set_capacity(&mut cluster, index, 3);
    cluster.wait_until(|cluster| list_presence(cluster, index, file_ids) == [true, false, false, false]);
}

#[test]
fn cache_whose_holders_are_silent_is_evicted_after_other_cache() {
    let mut cluster = Cluster::new("aab", 1);
    let (file_ids, index) = add_empty_node::<4>(&mut cluster);
    file_ids.into_iter().for_each(|file_id| fetch_file(&mut cluster, index, file_id).unwrap());
    cluster.send_event(index, Event::CopiesUnconfirmed([file_ids[0]].into()));
    set_capacity(&mut cluster, index, 6);
    assert_eq!(list_presence(&cluster, index, file_ids), [true, false, true, true]);
}

#[test]
fn garbage_collection_frees_fetched_files_and_keeps_seeded_ones_across_a_restart() {
    let mut cluster = Cluster::new("aab", 2);
    let (file_ids, index) = add_empty_node::<2>(&mut cluster);
    cluster.seed_file(index, file_ids[0]);
    file_ids.into_iter().for_each(|file_id| fetch_file(&mut cluster, index, file_id).unwrap());
    cluster.reconfigure_nodes([index], |_| {});
    cluster.run_command(index, Command::CollectGarbage).unwrap();
    assert_eq!(list_presence(&cluster, index, file_ids), [true, false]);
    cluster.wait_until(|cluster| !cluster.is_listed_seeder(0, index, file_ids[1]));
}

#[test]
fn only_a_fetch_or_a_share_may_use_the_reserve() {
    let mut cluster = Cluster::new("aab", 3);
    let ([file_id], index) = add_empty_node(&mut cluster);
    set_capacity(&mut cluster, index, 10);
    for (purpose, max_file_count) in [(SpacePurpose::Store, 4), (SpacePurpose::Share, 8), (SpacePurpose::Fetch, 8)] {
        let result = cluster.reserve_space(index, file_id, (max_file_count + 1) * FILE_BYTES, purpose);
        assert!(matches!(result, Err(ReplicaError::VolumeFull { .. })), "{purpose:?}: {result:?}");
        let lease = cluster.reserve_space(index, file_id, max_file_count * FILE_BYTES, purpose).unwrap();
        cluster.get_process(index).replica.release_lease(lease);
        cluster.run_command(index, Command::CollectGarbage).unwrap();
    }
}

#[test]
fn pins_are_handed_over_until_the_reserve_is_free_again() {
    let mut cluster = Cluster::new("aab", 4);
    let file_ids = [(); 4].map(|()| cluster.save_file(0).0);
    assert_eq!(list_presence(&cluster, 2, file_ids), [true; 4]);
    set_capacity(&mut cluster, 2, 5);
    cluster.wait_until(|cluster| {
        assert!(file_ids.iter().all(|&file_id| cluster.list_pinners(file_id).len() >= 2));
        cluster.nodes[2].disk.copies.len() == 2
    });
    assert_eq!(cluster.save_file(0).1, 1);
    cluster.advance_clock(TIMEOUT);
    assert_eq!(cluster.nodes[2].disk.copies.len(), 2);
}

#[test]
fn pin_that_fits_nowhere_else_does_not_delay_the_handover_of_later_ones() {
    let mut cluster = Cluster::new("aab", 4);
    cluster.reconfigure_nodes([1], |node| node.settings.quota_bytes = Some(FILE_BYTES));
    let large_id = cluster.begin_share(0, 2 * FILE_BYTES, 2);
    cluster.finish_share(0, large_id);
    cluster.wait_until_saved(0, large_id);
    let (small_id, _) = cluster.save_file(0);
    assert_eq!(list_presence(&cluster, 2, [large_id, small_id]), [true, true]);
    set_capacity(&mut cluster, 2, 4);
    cluster.advance_clock(2 * TIMEOUT);
    assert_eq!(list_presence(&cluster, 2, [large_id, small_id]), [true, false]);
}

#[test]
fn handovers_stop_when_a_lowered_quota_is_raised() {
    let mut cluster = Cluster::new("aab", 5);
    let (file_id, replica) = cluster.save_file(0);
    cluster.stop_node(1);
    cluster.reconfigure_nodes([replica], |node| node.settings.quota_bytes = Some(0));
    cluster.advance_clock(Duration::from_secs(5));
    cluster.reconfigure_nodes([replica, 1], |node| node.settings.quota_bytes = None);
    cluster.advance_clock(2 * TIMEOUT);
    assert_eq!(cluster.list_pinners(file_id), [0, replica]);
    assert_eq!(cluster.nodes[1].started_fetch_count, 0);
}

#[test]
fn preallocated_replicas_count_once_and_yield_to_other_data() {
    let mut cluster = Cluster::new("aab", 6);
    let (file_ids, index) = add_empty_node::<3>(&mut cluster);
    cluster.nodes[index].fetch_bytes_per_second = 1000;
    for (capacity_file_count, expected) in [(5, [true, true, false]), (3, [false, true, false])] {
        for file_id in file_ids {
            set_capacity(&mut cluster, index, capacity_file_count);
            cluster.send_event(index, build_request(&cluster, file_id, Operation::Store));
            cluster.advance_clock(STEP * 10);
        }
        assert_eq!(list_presence(&cluster, index, file_ids), expected);
    }
}

#[test]
fn retracted_pins_end_early_only_on_a_nearly_full_volume_and_never_for_a_replica() {
    let mut cluster = Cluster::new("aab", 7);
    let file_ids = [(); 3].map(|()| cluster.save_file(2).0);
    for file_id in file_ids.into_iter().rev() {
        cluster.run_command(2, Command::Retract(file_id)).unwrap();
        cluster.wait_until_converged();
    }
    cluster.advance_clock(Duration::from_hours(1));
    set_capacity(&mut cluster, 2, 5);
    let (live_id, replica) = cluster.save_file(0);
    assert_eq!((replica, list_presence(&cluster, 2, file_ids)), (1, [true; 3]));
    set_capacity(&mut cluster, 2, 4);
    assert_eq!(list_presence(&cluster, 2, file_ids), [true, true, false]);
    let _lease = cluster.reserve_space(2, live_id, 2 * FILE_BYTES, SpacePurpose::Fetch).unwrap();
    assert_eq!(list_presence(&cluster, 2, file_ids), [false; 3]);
}

#[test]
fn full_volumes_end_only_the_sharers_retracted_pin_and_only_after_an_hour() {
    let mut cluster = Cluster::new("aab", 7);
    let (file_id, replica) = cluster.save_file(0);
    cluster.run_command(0, Command::Retract(file_id)).unwrap();
    cluster.wait_until_converged();
    [1, 0, 2].into_iter().for_each(|index| set_capacity(&mut cluster, index, 1));
    cluster.advance_clock(Duration::from_mins(59));
    assert_eq!(cluster.list_pinners(file_id), [0, replica]);
    cluster.advance_clock(Duration::from_mins(2));
    assert_eq!(cluster.list_pinners(file_id), [replica]);
}

pub fn publish_output(cluster: &mut Cluster, index: usize, file_id: FileId) {
    let lease = cluster.reserve_space(index, file_id, FILE_BYTES, SpacePurpose::Fetch).unwrap();
    cluster.nodes[index].disk.outputs.insert(file_id, FILE_BYTES);
    cluster.send_event(index, Event::OutputPublished(file_id));
    cluster.run_step();
    cluster.get_process(index).replica.release_lease(lease);
}

#[test]
fn copy_beside_an_output_is_evicted_first_and_the_file_stays_seeded_until_the_output_is_lost() {
    let mut cluster = Cluster::new("aab", 8);
    let (file_ids, index) = add_empty_node::<2>(&mut cluster);
    file_ids.into_iter().for_each(|file_id| fetch_file(&mut cluster, index, file_id).unwrap());
    publish_output(&mut cluster, index, file_ids[1]);
    set_capacity(&mut cluster, index, 3);
    cluster.reconfigure_nodes([index], |_| {});
    cluster.advance_clock(TIMEOUT);
    assert_eq!(list_presence(&cluster, index, file_ids), [true, false]);
    assert!(cluster.is_listed_seeder(0, index, file_ids[1]));

    cluster.send_event(index, Event::OutputChecked(file_ids[1], OutputState::Missing));
    cluster.wait_until(|cluster| !cluster.is_listed_seeder(0, index, file_ids[1]));
    assert!(cluster.nodes[index].disk.outputs.is_empty());
}

#[test]
fn seed_unseed_and_drain_that_fail_have_no_later_effect() {
    let mut cluster = Cluster::new("aab", 9);
    let (file_id, replica) = cluster.save_file(0);
    for (index, command) in
        [(1, Command::Seed(file_id)), (0, Command::Unseed(file_id)), (replica, Command::SetDraining(true))]
    {
        cluster.nodes[index].disk_mode = DiskMode::Full;
        let result = cluster.run_command(index, command);
        assert!(matches!(result, Err(ReplicaError::WriteFailed { .. })), "{result:?}");
        cluster.nodes[index].disk_mode = DiskMode::Healthy;
        cluster.advance_clock(TIMEOUT / 2);
        cluster.start_node(index);
        cluster.advance_clock(TIMEOUT / 2);
        assert_eq!([0, 1].map(|seeder| cluster.is_listed_seeder(replica, seeder, file_id)), [true, false]);
        assert_eq!(cluster.list_pinners(file_id), [0, replica]);
        assert!(!cluster.get_replica(index).get_storage_status().is_draining);
    }
}

#[test]
fn rescue_may_use_all_but_the_smallest_reserve_and_its_copy_is_pinned_across_a_restart() {
    let mut cluster = Cluster::new("aab", 12);
    let (file_ids, index) = add_empty_node::<9>(&mut cluster);
    (0..index).for_each(|other_index| cluster.stop_node(other_index));
    for (file_index, file_id) in file_ids.into_iter().enumerate() {
        // The reserve is 5 files, and the smallest one 2.
        set_capacity(&mut cluster, index, 10);
        let result = complete_copy(&mut cluster, index, file_id, SpacePurpose::Rescue);
        assert_eq!(result.is_ok(), file_index < 8, "file_index={file_index}");
    }
    cluster.advance_clock(Duration::from_secs(1));
    cluster.start_node(index);
    cluster.run_command(index, Command::CollectGarbage).unwrap();
    cluster.advance_clock(STEP * 2);
    assert_eq!(cluster.get_replica(index).count_needed_copies().copy_count, 8);
    assert_eq!(list_presence(&cluster, index, file_ids), std::array::from_fn(|index| index < 8));
}

#[test]
fn device_with_pins_in_its_reserve_refuses_an_empty_replica() {
    let mut cluster = Cluster::new("aab", 13);
    cluster.save_file(1);
    cluster.stop_node(2);
    set_capacity(&mut cluster, 1, 1);
    let file_id = cluster.begin_share(0, 0, 2);
    cluster.advance_clock(STEP * 10);
    cluster.send_event(1, build_request(&cluster, file_id, Operation::Store));
    cluster.advance_clock(STEP * 10);
    assert_eq!(list_presence(&cluster, 1, [file_id]), [false]);
}

#[test]
fn repair_uses_the_reserve_only_if_no_device_has_other_room() {
    for (other_capacity_file_count, expected) in [(1, [0, 1]), (100, [0, 3])] {
        let mut cluster = Cluster::new("abca", 14);
        cluster.stop_node(1);
        let (file_id, replica) = cluster.save_file(0);
        assert_eq!(replica, 2);
        cluster.start_node(1);
        // Node 1 is in the better site. Its reserve is 3 files, and its own shares take the rest.
        (0..3).for_each(|_| _ = cluster.save_file(1));
        set_capacity(&mut cluster, 1, 6);
        let stored_count = cluster.nodes[3].disk.copies.len() as u64;
        set_capacity(&mut cluster, 3, stored_count.max(other_capacity_file_count));
        cluster.remove_device(replica);
        cluster.stop_node(replica);
        cluster.wait_until(|cluster| cluster.list_pinners(file_id).len() == 2);
        assert_eq!(cluster.list_pinners(file_id), expected);
    }
}

#[test]
fn rescued_copy_is_repaired_although_the_log_lists_a_holder_that_has_just_died() {
    let mut cluster = Cluster::new("aaab", 14);
    let (file_id, replica) = cluster.save_file(1);
    cluster.stop_node(1);
    cluster.stop_node(replica);
    cluster.remove_device(replica);
    complete_copy(&mut cluster, 0, file_id, SpacePurpose::Rescue).unwrap();
    cluster.advance_clock(Duration::from_secs(2));
    assert_eq!(cluster.get_replica(0).log().list_pinners(file_id).len(), 2);
    cluster.wait_until(|cluster| !cluster.get_replica(0).list_files_at_risk(&[file_id]).is_empty());
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [0, 2]);
}

#[test]
fn rescued_copy_is_repaired_although_the_log_lists_enough_silent_holders() {
    let mut cluster = Cluster::new("aaa", 15);
    let (file_id, _) = cluster.save_file_on_three_nodes(0);
    let [receiver, successor] = [(); 2].map(|()| cluster.add_member("a"));
    cluster.wait_until_converged();
    (0..3).for_each(|index| cluster.stop_node(index));
    complete_copy(&mut cluster, receiver, file_id, SpacePurpose::Rescue).unwrap();
    let elapsed_time = cluster.wait_until(|cluster| cluster.list_pinners(file_id).contains(&successor));
    assert!(elapsed_time < Duration::from_mins(1), "elapsed_time={elapsed_time:?}");
}
