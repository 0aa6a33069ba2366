//! When the pins of a single member may replace a releaser's pin.

use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::durability::{Claim, Operation, PinId, Receipt};
use reelswarm_proto::replica::{Command, Event};

use crate::cluster::{Cluster, FILE_BYTES, STEP, TIMEOUT};
use crate::fuzz::inject_receipts;
use crate::handover::build_request;
use crate::node::DiskMode;

const SIBLING: usize = 3;

/// Node 0 shares its site with two storage devices, so it is the least preferred holder and no other one releases a surplus.
fn build_storage_cluster() -> Cluster {
    let mut cluster = Cluster::new("aaa", 1);
    cluster.reconfigure_nodes([1, 2], |node| node.info.is_storage = true);
    cluster
}

/// Node 0 and the returned replica pin a file. The only other running node is `SIBLING`, of the replica's member.
fn save_file_beside_sibling() -> (Cluster, FileId, usize) {
    let mut cluster = build_storage_cluster();
    let (file_id, replica) = cluster.save_file(0);
    assert_eq!(cluster.add_sibling(replica, "d"), SIBLING);
    cluster.wait_until_converged();
    cluster.stop_node(3 - replica);
    (cluster, file_id, replica)
}

/// Lets `SIBLING` take over from node 0, which cannot release its pin because `replica` is unreachable.
fn start_blocked_handover(cluster: &mut Cluster, file_id: FileId, replica: usize, command: Command) {
    cluster.nodes[replica].partition = 1;
    cluster.run_command(0, command).unwrap();
    cluster.wait_until(|cluster| cluster.get_replica(0).log().list_pinners(file_id).len() == 3);
}

fn add_surplus_pin(cluster: &mut Cluster, file_id: FileId, index: usize) {
    cluster.send_event(index, build_request(cluster, file_id, Operation::Store));
    let device_id = cluster.get_device_id(index);
    cluster.wait_until(|cluster| cluster.get_replica(index).log().get_holding(device_id, file_id).is_pinned);
}

/// The third member's device starts only after the pins of the replica's member could have been confirmed.
#[track_caller]
fn assert_release_finds_second_member(cluster: &mut Cluster, file_id: FileId, replica: usize) {
    cluster.nodes.iter_mut().for_each(|node| node.partition = 0);
    cluster.advance_clock(Duration::from_secs(5));
    assert!(cluster.list_pinners(file_id).contains(&0));
    cluster.start_node(3 - replica);
    cluster.wait_until(|cluster| !cluster.list_pinners(file_id).contains(&0));
    assert!(cluster.list_pinners(file_id).contains(&(3 - replica)));
}

#[test]
fn handover_within_one_member_finishes_after_a_power_loss_at_any_step() {
    for step_count in 0..30 {
        println!("step_count={step_count}");
        let (mut cluster, file_id, replica) = save_file_beside_sibling();
        cluster.run_command(0, Command::SetDraining(true)).unwrap();
        cluster.advance_clock(STEP * step_count);
        cluster.start_node(0);
        cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [replica, SIBLING]);
    }
}

#[test]
fn handover_within_one_member_finishes_after_its_receipt_is_lost() {
    let (mut cluster, file_id, replica) = save_file_beside_sibling();
    cluster.run_command(0, Command::Unseed(file_id)).unwrap();
    cluster.wait_until(|cluster| cluster.nodes[SIBLING].started_fetch_count == 1);
    cluster.nodes[0].partition = 1;
    cluster.wait_until(|cluster| cluster.list_pinners(file_id).contains(&SIBLING));
    cluster.start_node(0);
    cluster.nodes[0].partition = 0;
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [replica, SIBLING]);
}

#[test]
fn release_after_a_cancelled_handover_searches_for_a_second_member() {
    for is_drain in [false, true] {
        let (mut cluster, file_id, replica) = save_file_beside_sibling();
        let build_command = |should_release| match (is_drain, should_release) {
            (true, _) => Command::SetDraining(should_release),
            (false, true) => Command::Unseed(file_id),
            (false, false) => Command::Seed(file_id),
        };
        start_blocked_handover(&mut cluster, file_id, replica, build_command(true));
        for should_release in [false, true] {
            cluster.run_command(0, build_command(should_release)).unwrap();
        }
        assert_release_finds_second_member(&mut cluster, file_id, replica);
    }
}

#[test]
fn release_whose_successor_was_removed_searches_for_a_second_member() {
    let (mut cluster, file_id, replica) = save_file_beside_sibling();
    start_blocked_handover(&mut cluster, file_id, replica, Command::Unseed(file_id));
    cluster.stop_node(SIBLING);
    cluster.remove_device(SIBLING);
    let second_sibling = cluster.add_sibling(replica, "d");
    cluster.wait_until(|cluster| cluster.get_replica(second_sibling).log().get_file(file_id).is_some());
    cluster.advance_clock(TIMEOUT);
    add_surplus_pin(&mut cluster, file_id, second_sibling);
    assert_release_finds_second_member(&mut cluster, file_id, replica);
}

#[test]
fn takeover_claim_of_a_holder_that_was_not_asked_to_take_over_is_ignored() {
    let (mut cluster, file_id, replica) = save_file_beside_sibling();
    add_surplus_pin(&mut cluster, file_id, SIBLING);
    cluster.wait_until_converged();
    cluster.nodes[SIBLING].partition = 1;
    cluster.run_command(0, Command::Unseed(file_id)).unwrap();
    cluster.advance_clock(STEP * 10);
    let claim = Claim { has_key: true, pin_id: Some(PinId([1; 8])), is_takeover: true };
    inject_receipts(&mut cluster, SIBLING, |cluster, scope| {
        Receipt::sign(&cluster.nodes[SIBLING].identity.signing_key, scope, claim)
    });
    assert_release_finds_second_member(&mut cluster, file_id, replica);
}

#[test]
fn drain_finishes_after_a_restart_that_loses_its_unwritten_release() {
    let (mut cluster, file_id, replica) = save_file_beside_sibling();
    cluster.run_command(0, Command::SetDraining(true)).unwrap();
    cluster.nodes[0].disk_mode = DiskMode::Full;
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [replica, SIBLING]);
    cluster.stop_node(0);
    cluster.nodes[0].disk_mode = DiskMode::Healthy;
    cluster.start_node(0);
    assert!(cluster.list_pinners(file_id).contains(&0));
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [replica, SIBLING]);
}

#[test]
fn drain_finishes_after_its_successor_hands_over_within_its_member() {
    let (mut cluster, file_id, replica) = save_file_beside_sibling();
    cluster.run_command(0, Command::SetDraining(true)).unwrap();
    cluster.wait_until(|cluster| cluster.list_pinners(file_id).contains(&SIBLING));
    cluster.stop_node(0);
    let second_sibling = cluster.add_sibling(replica, "d");
    cluster.wait_until_converged();
    cluster.run_command(SIBLING, Command::SetDraining(true)).unwrap();
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [replica, second_sibling]);
    cluster.start_node(0);
    assert!(cluster.list_pinners(file_id).contains(&0));
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [replica, second_sibling]);
}

#[test]
fn pins_of_one_member_release_a_surplus_pin_only_on_request() {
    for verification_duration in [Duration::ZERO, Duration::from_secs(3)] {
        let (mut cluster, file_id, replica) = save_file_beside_sibling();
        add_surplus_pin(&mut cluster, file_id, SIBLING);
        cluster.nodes.iter_mut().for_each(|node| node.verification_duration = verification_duration);
        cluster.advance_clock(8 * TIMEOUT);
        assert_eq!(cluster.list_pinners(file_id), [0, replica, SIBLING]);
        cluster.run_command(0, Command::SetDraining(true)).unwrap();
        cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [replica, SIBLING]);
    }
}

#[test]
fn release_against_one_member_outlasts_the_rereads_of_a_large_file() {
    let mut cluster = build_storage_cluster();
    let file_id = cluster.begin_share(0, 2_000_000_000, 2);
    cluster.finish_share(0, file_id);
    cluster.wait_until_saved(0, file_id);
    let replica = cluster.list_pinners(file_id)[1];
    cluster.add_sibling(replica, "d");
    cluster.reconfigure_nodes([3 - replica], |node| node.settings.quota_bytes = Some(0));
    add_surplus_pin(&mut cluster, file_id, SIBLING);
    cluster.nodes.iter_mut().for_each(|node| node.verification_duration = TIMEOUT);
    cluster.run_command(0, Command::SetDraining(true)).unwrap();
    cluster.advance_clock(TIMEOUT);
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [replica, SIBLING]);
}

#[test]
fn release_against_one_member_finishes_although_each_reread_counts_as_stalled() {
    let (mut cluster, file_id, replica) = save_file_beside_sibling();
    cluster.nodes[replica].verification_duration = Duration::from_secs(40);
    cluster.run_command(0, Command::SetDraining(true)).unwrap();
    cluster.advance_clock(12 * TIMEOUT);
    assert_eq!(cluster.list_pinners(file_id), [replica, SIBLING]);
}

#[test]
fn successor_that_fails_late_in_its_fetch_is_replaced() {
    let (mut cluster, file_id, replica) = save_file_beside_sibling();
    cluster.start_node(3 - replica);
    let candidates = [3 - replica, cluster.add_member("e")];
    add_surplus_pin(&mut cluster, file_id, SIBLING);
    cluster.wait_until_converged();
    cluster.nodes.iter_mut().for_each(|node| node.fetch_bytes_per_second = FILE_BYTES / 25);
    cluster.run_command(0, Command::SetDraining(true)).unwrap();
    cluster.advance_clock(Duration::from_secs(20));
    cluster.stop_node(candidates.into_iter().find(|&index| cluster.nodes[index].started_fetch_count > 0).unwrap());
    cluster.advance_clock(2 * TIMEOUT);
    let pinners = cluster.list_pinners(file_id);
    assert!(!pinners.contains(&0) && pinners.iter().any(|index| candidates.contains(index)), "pinners={pinners:?}");
}

#[test]
fn successor_that_keeps_failing_does_not_block_the_release() {
    let (mut cluster, file_id, replica) = save_file_beside_sibling();
    let candidate = 3 - replica;
    cluster.reconfigure_nodes([candidate], |node| node.fetch_bytes_per_second = 0);
    add_surplus_pin(&mut cluster, file_id, SIBLING);
    cluster.run_command(0, Command::SetDraining(true)).unwrap();
    for _ in 0..TIMEOUT.as_secs() {
        cluster.advance_clock(Duration::from_secs(1));
        cluster.get_process(candidate).fetches.clear();
        cluster.send_event(candidate, Event::FetchFailed { file_id, is_out_of_space: false });
    }
    assert!(cluster.nodes[candidate].started_fetch_count > 1);
    assert_eq!(cluster.list_pinners(file_id), [replica, SIBLING]);
}

#[test]
fn release_finds_a_second_member_that_returns_together_with_a_holder() {
    let (mut cluster, file_id, replica) = save_file_beside_sibling();
    add_surplus_pin(&mut cluster, file_id, SIBLING);
    cluster.wait_until_converged();
    cluster.run_command(0, Command::SetDraining(true)).unwrap();
    cluster.advance_clock(Duration::from_secs(5));
    cluster.nodes[replica].partition = 1;
    cluster.advance_clock(4 * TIMEOUT);
    cluster.nodes[replica].partition = 0;
    cluster.start_node(3 - replica);
    cluster.advance_clock(2 * TIMEOUT);
    let pinners = cluster.list_pinners(file_id);
    assert!(!pinners.contains(&0) && pinners.contains(&(3 - replica)), "pinners={pinners:?}");
}
