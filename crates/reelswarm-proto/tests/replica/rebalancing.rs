//! Pins move to storage devices, to a second member and to other machines by themselves, and then stay.

use std::time::Duration;

use rand::RngExt;
use reelswarm_crypto::FileId;
use reelswarm_log::MachineId;
use reelswarm_proto::durability::DurabilityMessage;
use reelswarm_proto::replica::{Command, ControlMessage};

use crate::cluster::{Cluster, FILE_BYTES, STEP, TIMEOUT};
use crate::repair::save_files;

fn count_requests(cluster: &Cluster) -> usize {
    let messages = cluster.sent_messages.iter().map(|(_, message)| message);
    messages.filter(|message| matches!(message, ControlMessage::Durability(DurabilityMessage::Request { .. }))).count()
}

/// Also checks after each step that every file has two pins.
#[track_caller]
pub fn wait_for_pinners(cluster: &mut Cluster, file_ids: &[FileId], is_expected: impl Fn(&[usize]) -> bool) {
    for _ in 0..6 * TIMEOUT.as_millis() / STEP.as_millis() {
        let pinners = Vec::from_iter(file_ids.iter().map(|&file_id| cluster.list_pinners(file_id)));
        assert!(pinners.iter().all(|indices| indices.len() >= 2), "pinners={pinners:?}");
        if pinners.iter().all(|indices| is_expected(indices)) {
            return;
        }
        cluster.run_step();
    }
    panic!("unexpected pinners {:?}", Vec::from_iter(file_ids.iter().map(|&file_id| cluster.list_pinners(file_id))));
}

#[track_caller]
pub fn assert_no_further_requests(cluster: &mut Cluster) {
    cluster.advance_clock(TIMEOUT);
    cluster.sent_messages.clear();
    cluster.advance_clock(4 * TIMEOUT);
    assert_eq!(count_requests(cluster), 0);
}

pub fn assign_machines(cluster: &mut Cluster, machine_numbers: &[u8]) {
    for (node, &number) in cluster.nodes.iter_mut().zip(machine_numbers) {
        node.settings.machine_id = Some(MachineId::from_bytes([number; 32]));
    }
    cluster.reconfigure_nodes(0..machine_numbers.len(), |_| {});
    // Each node publishes its machine once it has reconciled.
    cluster.wait_until_converged();
}

#[test]
fn sharers_pins_move_to_storage_devices_of_two_sites_with_one_transfer_each() {
    let mut cluster = Cluster::new("aaabc", 1);
    cluster.reconfigure_nodes(1..4, |node| node.info.is_storage = true);
    let file_ids = [(); 10].map(|()| cluster.save_file(0).0);
    wait_for_pinners(&mut cluster, &file_ids, |pinners| matches!(pinners, [1 | 2, 3]));
    assert_no_further_requests(&mut cluster);
    assert_eq!(cluster.count_started_fetches(), 2 * file_ids.len());
    assert!(cluster.is_listed_seeder(4, 0, file_ids[0]));
}

#[test]
fn pins_move_when_storage_devices_appear_or_gain_room() {
    let mut cluster = Cluster::new("aabb", 2);
    cluster.reconfigure_nodes([1, 3], |node| node.settings.quota_bytes = Some(0));
    let file_ids = [(); 6].map(|()| cluster.save_file(0).0);
    cluster.nodes[1].settings.quota_bytes = None;
    cluster.reconfigure_nodes([1, 3], |node| node.info.is_storage = true);
    wait_for_pinners(&mut cluster, &file_ids, |pinners| pinners == [0, 1, 2]);
    cluster.reconfigure_nodes([3], |node| node.settings.quota_bytes = None);
    wait_for_pinners(&mut cluster, &file_ids, |pinners| pinners == [1, 3]);
    assert_no_further_requests(&mut cluster);
    assert_eq!(cluster.count_started_fetches(), 3 * file_ids.len());
}

#[test]
fn full_storage_device_is_probed_ever_more_rarely_and_no_copy_is_reread() {
    let mut cluster = Cluster::new("aaa", 3);
    cluster.reconfigure_nodes([2], |node| (node.info.is_storage, node.settings.quota_bytes) = (true, Some(0)));
    cluster.save_file(0);
    cluster.sent_messages.clear();
    cluster.advance_clock(Duration::from_mins(10));
    // One holder probes after 10, 30, 70, 150 and 310 s.
    assert_eq!(count_requests(&cluster), 5);
    assert!(cluster.nodes.iter().all(|node| node.successful_verification_count == 0));
}

#[test]
fn pin_leaves_a_laptop_while_the_other_holder_sleeps() {
    let mut cluster = Cluster::new("aaab", 4);
    let (file_id, replica) = cluster.save_file(0);
    cluster.nodes[2].info.site = "c".into();
    cluster.reconfigure_nodes([1, 2], |node| node.info.is_storage = true);
    cluster.nodes[replica].partition = 1;
    wait_for_pinners(&mut cluster, &[file_id], |pinners| pinners == [1, 2, 3]);
    cluster.nodes[replica].partition = 0;
    wait_for_pinners(&mut cluster, &[file_id], |pinners| pinners == [1, 2]);
}

#[test]
fn pins_of_one_member_spread_to_a_second_one_and_stay() {
    let mut cluster = Cluster::new("a", 5);
    let siblings = [cluster.add_sibling(0, "b"), cluster.add_sibling(0, "c")];
    cluster.reconfigure_nodes(siblings, |node| node.info.is_storage = true);
    let file_id = cluster.share_file(1);
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == siblings);
    cluster.add_member("a");
    wait_for_pinners(&mut cluster, &[file_id], |pinners| pinners == [1, 2, 3]);
    cluster.advance_clock(8 * TIMEOUT);
    assert_eq!(cluster.list_pinners(file_id), [1, 2, 3]);
    assert_eq!(cluster.count_started_fetches(), 2);
}

#[test]
fn pin_does_not_return_to_a_storage_device_that_unseeded_it() {
    let mut cluster = Cluster::new("aaa", 6);
    cluster.reconfigure_nodes([2], |node| node.info.is_storage = true);
    let (file_id, _) = cluster.save_file(0);
    cluster.run_command(2, Command::Unseed(file_id)).unwrap();
    cluster.advance_clock(4 * TIMEOUT);
    assert_eq!(cluster.list_pinners(file_id), [0, 1]);
}

#[test]
fn pins_reach_storage_despite_power_losses_and_message_loss() {
    for rng_seed in 0..4 {
        println!("rng_seed={rng_seed}");
        let mut cluster = Cluster::new("aabbb", rng_seed);
        let file_ids = [(); 3].map(|()| cluster.save_file(0).0);
        cluster.reconfigure_nodes([1, 4], |node| node.info.is_storage = true);
        cluster.loss_probability = 0.1;
        for _ in 0..TIMEOUT.as_millis() / STEP.as_millis() {
            if cluster.rng.random_bool(0.004) {
                let index = cluster.rng.random_range(0..5);
                cluster.start_node(index);
            }
            cluster.run_step();
            assert!(file_ids.iter().all(|&file_id| cluster.list_pinners(file_id).len() >= 2));
        }
        cluster.loss_probability = 0.0;
        wait_for_pinners(&mut cluster, &file_ids, |pinners| pinners == [1, 4]);
    }
}

#[test]
fn two_daemons_on_one_machine_do_not_save_a_share() {
    let mut cluster = Cluster::new("abba", 7);
    assign_machines(&mut cluster, &[0, 0, 0, 1]);
    cluster.stop_node(3);
    let file_id = cluster.share_file(0);
    cluster.advance_clock(TIMEOUT);
    cluster.assert_pending(0, file_id, "2 on a machine that has a copy");
    cluster.start_node(3);
    cluster.wait_until_saved(0, file_id);
    assert_eq!(cluster.list_pinners(file_id), [0, 3]);
}

#[test]
fn group_on_one_machine_counts_devices_until_a_second_machine_joins() {
    let mut cluster = Cluster::new("aaa", 8);
    assign_machines(&mut cluster, &[0, 0, 0]);
    let (file_id, _) = cluster.save_file(0);
    let describe_copies = |cluster: &Cluster| {
        let durability = cluster.get_replica(0).get_file_durability(file_id).unwrap();
        (durability.pinned_copy_count, durability.is_single_machine)
    };
    assert_eq!(describe_copies(&cluster), (2, true));
    cluster.add_member("a");
    assign_machines(&mut cluster, &[0, 0, 0, 1]);
    assert_eq!(describe_copies(&cluster), (1, false));
    wait_for_pinners(&mut cluster, &[file_id], |pinners| matches!(pinners, [_, 3]));
}

#[test]
fn storage_device_completes_the_placement_when_the_sharer_stops_at_saved() {
    let mut cluster = Cluster::new("aaabb", 9);
    cluster.reconfigure_nodes([1, 3], |node| node.info.is_storage = true);
    let (file_id, _) = cluster.save_file(0);
    cluster.nodes[0].partition = 1;
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [0, 1, 3]);
    cluster.nodes[0].partition = 0;
    wait_for_pinners(&mut cluster, &[file_id], |pinners| pinners == [1, 3]);
    assert_eq!(cluster.count_started_fetches(), 2);
}

#[test]
fn pins_settle_while_only_the_link_between_two_storage_holders_is_cut() {
    let mut cluster = Cluster::new("abcd", 10);
    cluster.reconfigure_nodes(0..4, |node| node.settings.storage_absence_delay = TIMEOUT);
    cluster.reconfigure_nodes([1, 2], |node| node.info.is_storage = true);
    let (file_id, _) = cluster.save_file(1);
    assert_eq!(cluster.list_pinners(file_id), [1, 2]);
    cluster.cut_link = Some([1, 2]);
    cluster.advance_clock(Duration::from_mins(8));
    let expected_pinners = cluster.list_pinners(file_id);
    for _ in 0..Duration::from_mins(4).as_millis() / STEP.as_millis() {
        cluster.run_step();
        assert_eq!(cluster.list_pinners(file_id), expected_pinners);
    }
    cluster.cut_link = None;
    cluster.advance_clock(Duration::from_mins(12));
    assert_eq!(cluster.list_pinners(file_id), [1, 2]);
}

#[test]
fn unseeded_file_does_not_return_to_the_only_device_of_a_site_until_a_repair_needs_it() {
    let mut cluster = Cluster::new("aab", 11);
    let (file_id, replica) = cluster.save_file(0);
    cluster.run_command(replica, Command::Unseed(file_id)).unwrap();
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [0, 1]);
    cluster.run_command(replica, Command::CollectGarbage).unwrap();
    cluster.reconfigure_nodes([replica], |_| {});
    cluster.advance_clock(4 * TIMEOUT);
    assert!(cluster.nodes[replica].disk.copies.is_empty());
    cluster.stop_node(1);
    cluster.remove_device(1);
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [0, replica]);
    cluster.advance_clock(Duration::from_secs(5));
    assert!(cluster.nodes[replica].disk.records.keys().all(|key| !key.starts_with(b"declined/")));
}

#[test]
fn moves_to_a_new_site_run_four_at_a_time_and_show_as_a_backlog() {
    let mut cluster = Cluster::new("aaa", 12);
    cluster.reconfigure_nodes([0, 1], |node| node.info.is_storage = true);
    let file_ids = save_files(&mut cluster, 0, 20, FILE_BYTES);
    let index = cluster.add_member("b");
    cluster.reconfigure_nodes([index], |node| {
        (node.info.is_storage, node.fetch_bytes_per_second) = (true, FILE_BYTES / 5);
    });
    let sum_backlog = |cluster: &Cluster| (0..4).map(|index| cluster.get_replica(index).get_backlog().move_bytes).sum();
    cluster.wait_until(|cluster| cluster.nodes[index].started_fetch_count > 0);
    cluster.advance_clock(Duration::from_secs(2));
    assert!(cluster.nodes[index].started_fetch_count <= 2 * 4);
    let backlog_bytes: u64 = sum_backlog(&cluster);
    assert_eq!(backlog_bytes, 20 * FILE_BYTES);
    wait_for_pinners(&mut cluster, &file_ids, |pinners| matches!(pinners, [0 | 1, 3]));
    assert_eq!((sum_backlog(&cluster), cluster.nodes[index].started_fetch_count), (0, 20));
}

#[test]
fn spare_pins_give_way_to_a_share_that_fits_nowhere_else() {
    let mut cluster = Cluster::new("aaa", 13);
    cluster.reconfigure_nodes([1, 2], |node| node.settings.quota_bytes = Some(2 * FILE_BYTES));
    let mut file_ids = save_files(&mut cluster, 0, 2, FILE_BYTES);
    cluster.advance_clock(Duration::from_mins(6));
    assert!(file_ids.iter().all(|&file_id| cluster.list_pinners(file_id).len() == 3));
    file_ids.push(cluster.save_file(0).0);
    wait_for_pinners(&mut cluster, &file_ids, |pinners| pinners.len() >= 2);
}

#[test]
fn lists_are_identical_for_seconds_at_a_time_while_repairs_and_moves_continue() {
    let mut cluster = Cluster::new("aabbcc", 14);
    cluster.reconfigure_nodes([0, 2], |node| node.info.is_storage = true);
    (0..4).for_each(|_| _ = cluster.run_with_slow_site(0, |cluster| save_files(cluster, 0, 25, FILE_BYTES)));
    cluster.reconfigure_nodes([3, 4], |node| node.info.is_storage = true);
    cluster.nodes.iter_mut().for_each(|node| node.fetch_bytes_per_second = FILE_BYTES / 4);
    cluster.stop_node(2);
    cluster.remove_device(2);
    cluster.advance_clock(Duration::from_secs(10));
    let get_digest = |cluster: &Cluster, index| cluster.get_replica(index).log().compute_index_digest();
    let (mut quiet_duration, mut max_quiet_duration) = (Duration::ZERO, Duration::ZERO);
    let mut previous_digest = get_digest(&cluster, 0);
    for _ in 0..100 {
        cluster.advance_clock(10 * STEP);
        let is_quiet = cluster.list_running_nodes().iter().all(|&index| get_digest(&cluster, index) == previous_digest);
        quiet_duration = if is_quiet { quiet_duration + 10 * STEP } else { Duration::ZERO };
        (max_quiet_duration, previous_digest) = (max_quiet_duration.max(quiet_duration), get_digest(&cluster, 0));
    }
    assert!(cluster.get_replica(0).get_backlog().repair_file_count > 0);
    assert!(max_quiet_duration >= Duration::from_secs(7), "max_quiet_duration={max_quiet_duration:?}");
}

#[test]
fn new_storage_device_gets_its_copy_while_any_one_holder_runs() {
    for running_index in 0..3 {
        let mut cluster = Cluster::new("aaa", 15);
        cluster.reconfigure_nodes(0..3, |node| node.settings.absence_delay = Duration::from_hours(1));
        let (file_id, _) = cluster.save_file(0);
        cluster.advance_clock(Duration::from_mins(6));
        let storage_index = cluster.add_member("a");
        cluster.wait_until_converged();
        (0..3).filter(|&index| index != running_index).for_each(|index| cluster.stop_node(index));
        cluster.reconfigure_nodes([storage_index], |node| node.info.is_storage = true);
        cluster.advance_clock(Duration::from_mins(7));
        assert_eq!(cluster.list_pinners(file_id), [running_index, storage_index]);
    }
}
