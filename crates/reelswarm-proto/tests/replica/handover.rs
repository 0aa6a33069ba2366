//! The release of pins by `unseed`, the quota and a drain (I11).

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use reelswarm_crypto::FileId;
use reelswarm_proto::durability::{DurabilityMessage, Nonce, Operation};
use reelswarm_proto::replica::{Command, ControlMessage, Event, SpacePurpose};

use crate::cluster::{Cluster, FILE_BYTES, STEP, TIMEOUT};
use crate::node::{Disk, Node};

/// Collects garbage everywhere, and checks after each step that two pinned copies exist.
#[track_caller]
fn assert_two_pins_remain(cluster: &mut Cluster, file_id: FileId, duration: Duration) {
    for step_index in 0..duration.as_millis() / STEP.as_millis() {
        cluster.submit_command(step_index as usize % cluster.nodes.len(), Command::CollectGarbage);
        cluster.run_step();
        assert!(cluster.list_pinners(file_id).len() >= 2, "pins were lost at {:?}", cluster.now);
    }
}

#[test]
fn two_holders_cannot_hand_over_to_one_successor() {
    for rng_seed in 0..6 {
        let mut cluster = Cluster::new("abc", rng_seed);
        let (file_id, replica) = cluster.save_file(0);
        for index in [0, replica] {
            if rng_seed % 2 == 0 {
                cluster.submit_command(index, Command::Unseed(file_id));
            } else {
                cluster.nodes[index].settings.quota_bytes = Some(0);
                cluster.start_node(index);
            }
        }
        assert_two_pins_remain(&mut cluster, file_id, 2 * TIMEOUT);
        assert!(cluster.list_pinners(file_id).contains(&(3 - replica)), "rng_seed={rng_seed}");
        assert_eq!(cluster.count_intact_copies(file_id), 2, "rng_seed={rng_seed}");
    }
}

#[test]
fn two_holders_cannot_hand_over_to_a_device_and_its_clone() {
    let mut cluster = Cluster::new("abc", 1);
    let (file_id, replica) = cluster.save_file(0);
    let original = &cluster.nodes[3 - replica];
    let clone = cluster.add_node(Node::new(original.identity.clone(), original.info.clone(), original.disk.clone()));
    cluster.advance_clock(Duration::from_secs(5));
    (cluster.nodes[replica].partition, cluster.nodes[clone].partition) = (1, 1);
    for index in [0, replica] {
        cluster.submit_command(index, Command::Unseed(file_id));
    }
    for _ in 0..TIMEOUT.as_millis() / STEP.as_millis() {
        cluster.run_step();
        let device_ids = cluster.list_pinners(file_id).into_iter().map(|index| cluster.get_device_id(index));
        assert!(BTreeSet::from_iter(device_ids).len() >= 2, "one device has every pin at {:?}", cluster.now);
    }
    assert!([3 - replica, clone].iter().all(|index| cluster.list_pinners(file_id).contains(index)));
}

#[test]
fn handover_finds_two_successors_while_the_other_holder_is_unreachable() {
    let mut cluster = Cluster::new("abcd", 1);
    let (file_id, replica) = cluster.save_file(0);
    cluster.nodes[replica].partition = 1;
    cluster.submit_command(0, Command::Unseed(file_id));
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [1, 2, 3]);
}

#[test]
fn releaser_that_was_counted_beside_its_successor_keeps_its_pin() {
    for rng_seed in 0..6 {
        let mut cluster = Cluster::new("abcd", rng_seed);
        let file_id = cluster.begin_share(0, FILE_BYTES, 3);
        cluster.finish_share(0, file_id);
        cluster.wait_until_saved(0, file_id);
        cluster.wait_until_converged();
        let other_holders = cluster.list_pinners(file_id).split_off(1);
        other_holders.iter().for_each(|&index| cluster.nodes[index].partition = 1);
        cluster.submit_command(0, Command::Unseed(file_id));
        cluster.wait_until(|cluster| cluster.list_pinners(file_id).len() == 4);
        cluster.nodes.iter_mut().for_each(|node| node.partition = 0);
        cluster.submit_command(other_holders[0], Command::Unseed(file_id));
        for _ in 0..TIMEOUT.as_millis() / STEP.as_millis() {
            cluster.run_step();
            assert!(cluster.list_pinners(file_id).len() >= 3, "rng_seed={rng_seed}");
        }
    }
}

#[test]
fn unseeded_pin_is_served_until_a_successor_exists() {
    let mut cluster = Cluster::new("abc", 1);
    let (file_id, replica) = cluster.save_file(0);
    cluster.stop_node(3 - replica);
    cluster.run_command(0, Command::Unseed(file_id)).unwrap();
    assert!(!cluster.is_listed_seeder(0, 0, file_id));
    cluster.advance_clock(2 * TIMEOUT);
    assert_eq!(cluster.nodes[replica].successful_verification_count, 0);
    cluster.run_command(0, Command::CollectGarbage).unwrap();
    assert!(cluster.get_replica(0).may_serve(file_id) && cluster.nodes[0].disk.has_intact_copy(file_id));
    cluster.start_node(3 - replica);
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [1, 2]);
    assert!(!cluster.get_replica(0).may_serve(file_id));
}

#[test]
fn successor_verifies_its_cached_copy_before_it_takes_over() {
    let mut cluster = Cluster::new("abc", 2);
    let (file_id, replica) = cluster.save_file(0);
    cluster.seed_file(3 - replica, file_id);
    cluster.advance_clock(TIMEOUT);
    cluster.nodes[3 - replica].disk.copies.clear();
    cluster.submit_command(0, Command::Unseed(file_id));
    assert_two_pins_remain(&mut cluster, file_id, TIMEOUT);
    assert_eq!(cluster.list_pinners(file_id), [1, 2]);
}

#[test]
fn pins_survive_random_unseeds_power_losses_and_message_loss() {
    for rng_seed in 0..8 {
        println!("rng_seed={rng_seed}");
        let mut cluster = Cluster::new("aabb", rng_seed);
        let (file_id, _) = cluster.save_file(0);
        cluster.loss_probability = 0.1;
        for _ in 0..240 {
            let index = cluster.rng.random_range(0..4);
            match cluster.rng.random_range(0..8) {
                0 => cluster.start_node(index),
                1 => cluster.nodes[index].partition = usize::from(cluster.rng.random_bool(0.2)),
                2 => _ = cluster.submit_command(index, Command::Seed(file_id)),
                _ => _ = cluster.submit_command(index, Command::Unseed(file_id)),
            }
            let duration = STEP * cluster.rng.random_range(0..60);
            assert_two_pins_remain(&mut cluster, file_id, duration);
        }
        assert!(cluster.count_started_fetches() > 5, "the workload caused too few handovers");
    }
}

#[test]
fn drain_survives_a_restart_and_refuses_new_pins() {
    let mut cluster = Cluster::new("aaab", 3);
    let file_ids: Vec<_> = (0..20).map(|_| cluster.save_file(0).0).collect();
    assert_eq!(cluster.get_replica(3).count_needed_copies().copy_count, 20);
    cluster.run_command(3, Command::SetDraining(true)).unwrap();
    cluster.advance_clock(STEP * 6);
    cluster.start_node(3);
    cluster.wait_until(|cluster| cluster.get_replica(3).count_needed_copies().copy_count == 0);
    assert_ne!(cluster.save_file(0).1, 3);
    assert!(file_ids.iter().all(|&file_id| cluster.list_pinners(file_id).len() >= 2));
}

#[test]
fn drain_is_incomplete_during_sealing() {
    let mut cluster = Cluster::new("aaab", 3);
    let file_id = cluster.begin_share(0, 1000, 2);
    let _lease = cluster.reserve_space(0, file_id, 1000, SpacePurpose::Share).unwrap();
    cluster.run_command(0, Command::SetDraining(true)).unwrap();
    assert_eq!(cluster.get_replica(0).count_needed_copies().copy_count, 1);
    cluster.finish_share(0, file_id);
    cluster.wait_until(|cluster| cluster.get_replica(0).count_needed_copies().copy_count == 0);
    assert!(cluster.list_pinners(file_id).into_iter().filter(|&index| index != 0).count() >= 2);
}

#[test]
fn successor_rereads_a_copy_that_was_corrupted_during_or_just_after_its_fetch() {
    for is_cached in [false, true] {
        let mut cluster = Cluster::new("abc", 4);
        let (file_id, replica) = cluster.save_file(0);
        let successor = 3 - replica;
        if is_cached {
            cluster.seed_file(successor, file_id);
        }
        cluster.submit_command(0, Command::Unseed(file_id));
        cluster.wait_until(|cluster| cluster.nodes[successor].disk.copies.contains_key(&file_id));
        cluster.nodes[successor].disk.copies.get_mut(&file_id).unwrap().is_corrupt = true;
        assert_two_pins_remain(&mut cluster, file_id, TIMEOUT);
        assert_eq!(cluster.list_pinners(file_id), [1, 2]);
    }
}

/// Returns the arrival of a request from node 0.
pub fn build_request(cluster: &Cluster, file_id: FileId, operation: Operation) -> Event {
    let (nonce, options) = (Nonce([0; 16]), Default::default());
    let request = DurabilityMessage::Request { file_id, nonce, size_bytes: FILE_BYTES, operation, options };
    Event::Message { peer: cluster.get_device_id(0), bytes: ControlMessage::Durability(request).to_bytes() }
}

#[test]
fn reread_that_began_before_a_takeover_request_does_not_answer_it() {
    let mut cluster = Cluster::new("abc", 7);
    let (file_id, replica) = cluster.save_file(0);
    let successor = 3 - replica;
    cluster.seed_file(successor, file_id);
    cluster.advance_clock(TIMEOUT);
    cluster.send_event(successor, build_request(&cluster, file_id, Operation::Store));
    cluster.wait_until(|cluster| cluster.nodes[successor].successful_verification_count == 1);
    // The reader has passed the piece that fails, and reports its result in the next step.
    cluster.nodes[successor].disk.copies.get_mut(&file_id).unwrap().is_corrupt = true;
    let (request, now) = (build_request(&cluster, file_id, Operation::Takeover), cluster.now + STEP / 2);
    cluster.get_process(successor).replica.handle_event(request, now);
    cluster.wait_until(|cluster| cluster.get_replica(successor).get_local_copy(file_id).unwrap().is_pinned);
    assert!(cluster.nodes[successor].disk.has_intact_copy(file_id));
}

/// Node 0 shares a file with two copies. Also returns the node that gets the surplus pin.
fn pin_file_on_three_nodes() -> (Cluster, FileId, usize) {
    let mut cluster = Cluster::new("abc", 8);
    // A verification of this size is valid for 205 s.
    let file_id = cluster.begin_share(0, 2_000_000_000, 2);
    cluster.finish_share(0, file_id);
    cluster.wait_until_saved(0, file_id);
    let third_holder = 3 - cluster.list_pinners(file_id)[1];
    cluster.send_event(third_holder, build_request(&cluster, file_id, Operation::Store));
    cluster.wait_until(|cluster| cluster.get_replica(0).log().list_pinners(file_id).len() == 3);
    (cluster, file_id, third_holder)
}

#[test]
fn release_awaits_rereads_that_outlast_its_search_for_a_successor() {
    let (mut cluster, file_id, _) = pin_file_on_three_nodes();
    let verification_duration = Duration::from_secs(18);
    [1, 2].into_iter().for_each(|index| cluster.send_event(index, Event::CopyModified(file_id)));
    cluster.reset_verification_counts();
    cluster.nodes.iter_mut().for_each(|node| node.verification_duration = verification_duration);
    cluster.submit_command(0, Command::Unseed(file_id));
    cluster.advance_clock(verification_duration + Duration::from_secs(1));
    assert_eq!(cluster.list_pinners(file_id), [1, 2]);
    assert_eq!([1, 2].map(|index| cluster.nodes[index].successful_verification_count), [1, 1]);
}

#[test]
fn release_causes_no_further_reread_while_a_required_holder_is_unreachable() {
    let (mut cluster, file_id, _) = pin_file_on_three_nodes();
    cluster.stop_node(2);
    cluster.submit_command(0, Command::Unseed(file_id));
    cluster.advance_clock(3 * TIMEOUT);
    assert_eq!(cluster.nodes[1].successful_verification_count, 1);
    cluster.start_node(2);
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [1, 2]);
}

#[test]
fn surplus_pin_is_not_released_against_a_copy_that_fails_within_its_verifications_validity() {
    let (mut cluster, file_id, third_holder) = pin_file_on_three_nodes();
    cluster.nodes[third_holder].disk.copies.get_mut(&file_id).unwrap().is_corrupt = true;
    cluster.submit_command(0, Command::Unseed(file_id));
    assert_two_pins_remain(&mut cluster, file_id, 3 * TIMEOUT);
    assert_eq!(cluster.list_pinners(file_id), [1, 2]);
}

#[test]
fn requests_cause_at_most_one_reread_of_a_copy_per_second() {
    let mut cluster = Cluster::new("abc", 9);
    let (file_id, replica) = cluster.save_file(0);
    for _ in 0..Duration::from_secs(3).as_millis() / STEP.as_millis() {
        cluster.send_event(replica, build_request(&cluster, file_id, Operation::Reread));
        cluster.run_step();
    }
    assert_eq!(cluster.nodes[replica].successful_verification_count, 3);
}

#[test]
fn end_of_a_concurrent_fetch_does_not_replace_the_successors_reread() {
    let mut cluster = Cluster::new("abc", 6);
    let (file_id, replica) = cluster.save_file(0);
    let successor = 3 - replica;
    cluster.seed_file(successor, file_id);
    cluster.nodes[successor].disk.copies.get_mut(&file_id).unwrap().is_corrupt = true;
    let (request, now) = (build_request(&cluster, file_id, Operation::Takeover), cluster.now);
    let replica = &mut cluster.get_process(successor).replica;
    replica.handle_event(request, now);
    replica.handle_event(Event::CopyCompleted { file_id, should_seed: true }, now);
    replica.handle_event(Event::CopyPresent(file_id), now);
    assert!(!replica.get_local_copy(file_id).unwrap().is_pinned);
}

/// Node 0 shares a file with four copies and gets receipts from nodes 1 and 3. Node 1 then hands over to node 2 while
/// node 0 is in another partition.
fn hand_over_pending_share() -> (Cluster, FileId, Disk) {
    let mut cluster = Cluster::new("abcd", 5);
    cluster.stop_node(2);
    let file_id = cluster.begin_share(0, FILE_BYTES, 4);
    cluster.finish_share(0, file_id);
    cluster.advance_clock(Duration::from_secs(1));
    cluster.assert_pending(0, file_id, "3 of 4 devices");
    let releaser_backup = cluster.nodes[1].disk.clone();
    cluster.nodes[0].partition = 1;
    cluster.start_node(2);
    cluster.run_command(1, Command::Unseed(file_id)).unwrap();
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [0, 2, 3]);
    (cluster, file_id, releaser_backup)
}

#[test]
fn released_pin_does_not_count_beside_its_successor_and_is_replaced() {
    let (mut cluster, file_id, _) = hand_over_pending_share();
    (cluster.nodes[0].partition, cluster.nodes[1].partition) = (0, 1);
    cluster.advance_clock(TIMEOUT);
    cluster.assert_pending(0, file_id, "3 of 4 devices");
    cluster.nodes[1].partition = 0;
    cluster.wait_until_saved(0, file_id);
    assert_eq!(cluster.list_pinners(file_id), [0, 1, 2, 3]);
}

#[test]
fn stale_receipt_does_not_exclude_its_issuer_from_placement() {
    let (mut cluster, file_id, _) = hand_over_pending_share();
    cluster.nodes[0].partition = 0;
    cluster.wait_until_saved(0, file_id);
    assert_eq!(cluster.list_pinners(file_id), [0, 1, 2, 3]);
}

#[test]
fn restored_releaser_and_its_successor_count_as_two_copies() {
    let (mut cluster, file_id, releaser_backup) = hand_over_pending_share();
    (cluster.nodes[0].partition, cluster.nodes[1].disk) = (0, releaser_backup);
    cluster.start_node(1);
    cluster.wait_until_saved(0, file_id);
    assert_eq!(cluster.list_pinners(file_id), [0, 1, 2, 3]);
}

#[test]
fn drain_is_incomplete_while_a_cached_copy_is_the_last_one() {
    let mut cluster = Cluster::new("aaaaaa", 3);
    cluster.run_command(0, Command::SetDraining(true)).unwrap();
    let (file_id, holder) = cluster.save_file(1);
    let seeder = if holder == 2 { 3 } else { 2 };
    cluster.seed_file(seeder, file_id);
    cluster.wait_until(|cluster| cluster.is_listed_seeder(0, seeder, file_id));
    [1, holder].into_iter().for_each(|index| cluster.stop_node(index));
    [1, holder].into_iter().for_each(|index| cluster.remove_device(index));
    cluster.wait_until(|cluster| cluster.get_replica(seeder).log().list_pinners(file_id).is_empty());
    cluster.advance_clock(Duration::from_secs(1));
    cluster.run_command(seeder, Command::SetDraining(true)).unwrap();
    assert_eq!(cluster.get_replica(seeder).count_needed_copies().copy_count, 1);
    cluster.advance_clock(Duration::from_secs(60));
    cluster.wait_until(|cluster| cluster.get_replica(seeder).count_needed_copies().copy_count == 0);
    cluster.wait_until(|cluster| cluster.get_replica(0).log().list_pinners(file_id).len() == 2);
}
