//! The bounds on the disk reads that receipts cause.

use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::durability::{DurabilityMessage, HolderStatus, Operation, Refusal};
use reelswarm_proto::replica::{Command, ControlMessage, Event};

use crate::cluster::{Cluster, STEP, TIMEOUT};
use crate::handover::build_request;

fn count_rereads(cluster: &Cluster) -> usize {
    cluster.nodes.iter().map(|node| node.successful_verification_count).sum()
}

fn count_busy_replies(cluster: &Cluster) -> usize {
    let busy = HolderStatus::Refused(Refusal::Busy);
    let is_busy = |message: &ControlMessage| matches!(message, ControlMessage::Durability(DurabilityMessage::Reply { status, .. }) if *status == busy);
    cluster.sent_messages.iter().filter(|(_, message)| is_busy(message)).count()
}

/// Nodes 0 and 2 pin `file_count` files.
fn save_files(file_count: usize, rng_seed: u64) -> (Cluster, Vec<FileId>) {
    let mut cluster = Cluster::new("aba", rng_seed);
    let file_ids = Vec::from_iter((0..file_count).map(|_| cluster.share_file(0)));
    file_ids.iter().for_each(|&file_id| _ = cluster.wait_until_saved(0, file_id));
    cluster.wait_until_converged();
    file_ids.iter().for_each(|&file_id| cluster.send_event(2, build_request(&cluster, file_id, Operation::Store)));
    cluster.advance_clock(Duration::from_secs(5));
    (cluster, file_ids)
}

#[test]
fn move_rereads_only_the_successor_even_after_restarts() {
    let mut cluster = Cluster::new("aab", 1);
    let (file_id, replica) = cluster.save_file(0);
    cluster.advance_clock(TIMEOUT);
    cluster.reconfigure_nodes([replica, 1], |node| node.info.is_storage = true);
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [1, replica]);
    assert_eq!([0, 1, replica].map(|index| cluster.nodes[index].successful_verification_count), [0, 1, 0]);
}

/// Saves a file on the storage nodes 1 and 2, and then gives node 3 a surplus pin four times.
fn release_surplus_pins(rng_seed: u64) -> (Cluster, FileId) {
    let mut cluster = Cluster::new("aaba", rng_seed);
    cluster.reconfigure_nodes([1, 2], |node| node.info.is_storage = true);
    let (file_id, _) = cluster.save_file(1);
    // After a restart, the reads for the save support no release.
    cluster.reconfigure_nodes([1, 2], |_| {});
    for _ in 0..4 {
        cluster.send_event(3, build_request(&cluster, file_id, Operation::Store));
        cluster.wait_until(|cluster| cluster.list_pinners(file_id).len() == 3);
        cluster.advance_clock(2 * TIMEOUT);
        assert_eq!(cluster.list_pinners(file_id), [1, 2]);
    }
    (cluster, file_id)
}

#[test]
fn surplus_pins_are_released_against_exactly_one_reread() {
    let (cluster, _) = release_surplus_pins(2);
    assert_eq!(cluster.nodes[1].successful_verification_count + cluster.nodes[2].successful_verification_count, 1);
}

#[test]
fn release_that_deletes_its_copy_does_not_rely_on_an_earlier_reread() {
    check_release_after_corruption(|cluster, file_id| _ = cluster.run_command(3, Command::Unseed(file_id)).unwrap());
    check_release_after_corruption(|cluster, _| {
        cluster.reconfigure_nodes([3], |node| node.settings.quota_bytes = Some(0))
    });
}

fn check_release_after_corruption(start_release: impl Fn(&mut Cluster, FileId)) {
    let (mut cluster, file_id) = release_surplus_pins(7);
    cluster.send_event(3, build_request(&cluster, file_id, Operation::Store));
    cluster.wait_until(|cluster| cluster.list_pinners(file_id).len() == 3);
    for index in [1, 2] {
        cluster.nodes[index].disk.copies.get_mut(&file_id).unwrap().is_corrupt = true;
    }
    start_release(&mut cluster, file_id);
    for _ in 0..TIMEOUT.as_millis() / STEP.as_millis() {
        cluster.run_step();
        assert!(!cluster.list_pinners(file_id).is_empty(), "no intact copy is pinned at {:?}", cluster.now);
    }
}

#[test]
fn surplus_pin_stays_while_both_other_copies_are_corrupt() {
    let mut cluster = Cluster::new("abc", 3);
    let (file_id, replica) = cluster.save_file(0);
    cluster.send_event(3 - replica, build_request(&cluster, file_id, Operation::Store));
    cluster.wait_until(|cluster| cluster.list_pinners(file_id).len() == 3);
    cluster.reconfigure_nodes([1, 2], |node| node.info.is_storage = true);
    for index in [1, 2] {
        cluster.nodes[index].disk.copies.get_mut(&file_id).unwrap().is_corrupt = true;
    }
    for _ in 0..6 * TIMEOUT.as_millis() / STEP.as_millis() {
        cluster.run_step();
        assert!(!cluster.list_pinners(file_id).is_empty(), "no intact copy is pinned at {:?}", cluster.now);
    }
    assert!(count_rereads(&cluster) > 0, "no release was attempted");
}

#[test]
fn full_queue_answers_busy_and_drops_the_reads_that_nobody_awaits() {
    let (mut cluster, file_ids) = save_files(70, 4);
    let initial_count = cluster.nodes[2].successful_verification_count;
    cluster.nodes[2].verification_duration = TIMEOUT;
    cluster.sent_messages.clear();
    file_ids.iter().for_each(|&file_id| cluster.send_event(2, build_request(&cluster, file_id, Operation::Reread)));
    cluster.advance_clock(3 * TIMEOUT / 2);
    // 3 reads run, and 64 wait.
    assert_eq!((cluster.nodes[2].successful_verification_count - initial_count, count_busy_replies(&cluster)), (3, 3));
}

#[test]
fn release_awaits_its_turn_on_a_slow_disk_and_repeats_no_reread() {
    let mut cluster = Cluster::new("aab", 5);
    let file_ids = [(); 8].map(|()| cluster.save_file(0).0);
    cluster.nodes.iter_mut().for_each(|node| node.verification_duration = 3 * TIMEOUT);
    cluster.run_command(0, Command::SetDraining(true)).unwrap();
    cluster.advance_clock(12 * TIMEOUT);
    assert!(file_ids.iter().all(|&file_id| cluster.list_pinners(file_id) == [1, 2]));
    assert_eq!(count_rereads(&cluster), file_ids.len());
}

#[test]
fn modified_copy_loses_its_recorded_verification() {
    let mut cluster = Cluster::new("aab", 6);
    let (file_id, replica) = cluster.save_file(0);
    cluster.send_event(replica, Event::CopyModified(file_id));
    cluster.reconfigure_nodes([replica, 1], |node| node.info.is_storage = true);
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [1, replica]);
    assert_eq!(cluster.nodes[replica].successful_verification_count, 1);
}
