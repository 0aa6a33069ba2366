//! Pins move to storage devices, to a second member and to other machines by themselves, and then stay.

use std::time::Duration;

use rand::RngExt;
use reelswarm_crypto::FileId;
use reelswarm_log::MachineId;
use reelswarm_proto::durability::DurabilityMessage;
use reelswarm_proto::replica::{Command, ControlMessage};

use crate::cluster::{Cluster, STEP, TIMEOUT};

fn count_requests(cluster: &Cluster) -> usize {
    let messages = cluster.sent_messages.iter().map(|(_, message)| message);
    messages.filter(|message| matches!(message, ControlMessage::Durability(DurabilityMessage::Request { .. }))).count()
}

/// Also checks after each step that every file has two pins.
#[track_caller]
fn wait_for_pinners(cluster: &mut Cluster, file_ids: &[FileId], is_expected: impl Fn(&[usize]) -> bool) {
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
fn assert_no_further_requests(cluster: &mut Cluster) {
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
    // The first holder probes after 20, 60, 140 and 300 s, and the second after 1.5 times as long.
    assert_eq!(count_requests(&cluster), 2 * 4);
    assert!(cluster.nodes.iter().all(|node| node.successful_verification_count == 0));
}

#[test]
fn pin_leaves_a_laptop_while_the_other_holder_sleeps() {
    let mut cluster = Cluster::new("aaab", 4);
    let (file_id, replica) = cluster.save_file(0);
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
