//! When the pins of a single member may replace a releaser's pin.

use reelswarm_crypto::FileId;
use reelswarm_proto::durability::{Claim, Operation, PinId, Receipt};
use reelswarm_proto::replica::Command;

use crate::cluster::{Cluster, STEP, TIMEOUT};
use crate::fuzz::inject_receipts;
use crate::handover::build_request;

const SIBLING: usize = 3;

/// Node 0 and the returned replica pin a file. The only other running node is `SIBLING`, of the replica's member.
fn save_file_beside_sibling() -> (Cluster, FileId, usize) {
    let mut cluster = Cluster::new("abc", 1);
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

#[track_caller]
fn assert_release_needs_second_member(cluster: &mut Cluster, file_id: FileId, replica: usize) {
    cluster.nodes.iter_mut().for_each(|node| node.partition = 0);
    cluster.advance_clock(TIMEOUT);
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
fn cancelled_release_forgets_its_successor() {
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
        assert_release_needs_second_member(&mut cluster, file_id, replica);
    }
}

#[test]
fn removed_successor_does_not_let_one_member_replace_the_pin() {
    let (mut cluster, file_id, replica) = save_file_beside_sibling();
    start_blocked_handover(&mut cluster, file_id, replica, Command::Unseed(file_id));
    cluster.stop_node(SIBLING);
    cluster.remove_device(SIBLING);
    let second_sibling = cluster.add_sibling(replica, "d");
    cluster.wait_until(|cluster| cluster.get_replica(second_sibling).log().get_file(file_id).is_some());
    cluster.advance_clock(TIMEOUT);
    add_surplus_pin(&mut cluster, file_id, second_sibling);
    assert_release_needs_second_member(&mut cluster, file_id, replica);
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
    assert_release_needs_second_member(&mut cluster, file_id, replica);
}
