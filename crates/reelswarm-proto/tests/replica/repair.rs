//! Replacement of lost copies without the sharer (I12).

use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::replica::{Command, ControlMessage, Event, ShareState};

use crate::cluster::{Cluster, FILE_BYTES, TIMEOUT};

const ABSENCE_DELAY: Duration = Duration::from_mins(2);

fn start_cluster_with_short_absence_delay(sites: &str, rng_seed: u64) -> Cluster {
    let mut cluster = Cluster::new(sites, rng_seed);
    cluster.reconfigure_nodes(0..sites.len(), |node| node.settings.absence_delay = ABSENCE_DELAY);
    cluster
}

#[track_caller]
fn wait_for_pin_count(cluster: &mut Cluster, file_id: FileId, expected_count: usize) {
    cluster.wait_until(|cluster| cluster.list_pinners(file_id).len() == expected_count);
}

#[test]
fn file_survives_successive_disk_losses_without_the_sharer() {
    let mut cluster = start_cluster_with_short_absence_delay("abcd", 1);
    let (file_id, _) = cluster.save_file(0);
    cluster.stop_node(0);
    cluster.advance_clock(ABSENCE_DELAY + TIMEOUT);
    for round_index in 0..4 {
        wait_for_pin_count(&mut cluster, file_id, 2);
        cluster.wait_until_converged();
        cluster.erase_disk(cluster.list_pinners(file_id)[round_index % 2]);
    }
    wait_for_pin_count(&mut cluster, file_id, 2);
}

#[test]
fn sleeping_holders_cause_no_repair_and_no_holdings_entry() {
    let mut cluster = start_cluster_with_short_absence_delay("abcd", 2);
    let (file_id, replica) = cluster.save_file(0);
    cluster.advance_clock(ABSENCE_DELAY);
    wait_for_pin_count(&mut cluster, file_id, 3);
    cluster.advance_clock(TIMEOUT);
    let expected_digest = cluster.get_replica(0).log().compute_index_digest();
    for sleeper in [replica, 0, replica] {
        cluster.nodes[sleeper].partition = 1;
        cluster.advance_clock(ABSENCE_DELAY * 3 / 4);
        cluster.nodes[sleeper].partition = 0;
        cluster.advance_clock(TIMEOUT);
    }
    assert_eq!(cluster.count_started_fetches(), 2);
    assert_eq!(cluster.get_replica(0).log().compute_index_digest(), expected_digest);
}

#[test]
fn absent_holder_is_replaced_and_the_surplus_is_released_on_its_return() {
    let mut cluster = start_cluster_with_short_absence_delay("abcd", 3);
    let (file_id, [replica, other_replica]) = cluster.save_file_on_three_nodes(0);
    cluster.nodes[replica].partition = 1;
    // The absence accumulates over restarts of the observers.
    for _ in 0..3 {
        cluster.advance_clock(ABSENCE_DELAY / 2);
        cluster.start_node(0);
        cluster.start_node(other_replica);
    }
    wait_for_pin_count(&mut cluster, file_id, 4);
    cluster.nodes[replica].partition = 0;
    cluster.advance_clock(Duration::from_mins(2));
    assert_eq!(cluster.list_pinners(file_id).len(), 3);
    assert_eq!(cluster.count_started_fetches(), 3, "the returning holder must not repair as well");
}

#[test]
fn removed_holder_is_replaced_promptly_and_once() {
    let mut cluster = Cluster::new("aabbcc", 4);
    let file_id = cluster.save_three_copies(0, 2_000_000_000);
    cluster.wait_until_converged();
    let victim = cluster.list_pinners(file_id)[1];
    cluster.stop_node(victim);
    cluster.remove_device(victim);
    let at_risk = cluster.get_replica(0).list_files_at_risk(&[file_id]);
    assert_eq!(at_risk.iter().map(|file| (file.file_id, file.pinned_copy_count)).collect::<Vec<_>>(), [(file_id, 2)]);
    wait_for_pin_count(&mut cluster, file_id, 3);
    cluster.advance_clock(TIMEOUT);
    assert_eq!(cluster.get_replica(0).list_files_at_risk(&[file_id]), []);
    assert_eq!(cluster.count_started_fetches(), 3);
}

#[test]
fn damaged_copy_is_withdrawn_until_it_is_repaired() {
    for is_deleted in [false, true] {
        let mut cluster = Cluster::new("abc", 5);
        let (file_id, replica) = cluster.save_file(0);
        cluster.stop_node(0);
        if is_deleted {
            cluster.nodes[replica].disk.copies.clear();
            cluster.start_node(replica);
        } else {
            cluster.nodes[replica].disk.copies.get_mut(&file_id).unwrap().is_corrupt = true;
            cluster.send_event(replica, Event::CopyDamaged(file_id));
        }
        let count_listed_pins = |cluster: &Cluster| cluster.get_replica(3 - replica).log().list_pinners(file_id).len();
        cluster.wait_until(|cluster| count_listed_pins(cluster) == 1);
        cluster.start_node(0);
        cluster
            .wait_until(|cluster| count_listed_pins(cluster) >= 2 && cluster.list_pinners(file_id).contains(&replica));
    }
}

#[test]
fn seeder_pins_its_cached_copy_when_every_pin_is_lost() {
    let mut cluster = start_cluster_with_short_absence_delay("aaab", 6);
    let (file_id, replica) = cluster.save_file(0);
    cluster.seed_file(1, file_id);
    cluster.stop_node(0);
    cluster.stop_node(replica);
    cluster.advance_clock(2 * ABSENCE_DELAY);
    assert_eq!(cluster.list_pinners(file_id), [1, 2]);
}

#[test]
fn lost_pin_is_replaced_from_a_seeder_without_waiting_for_the_offline_sharer() {
    let mut cluster = Cluster::new("aaab", 8);
    let (file_id, replica) = cluster.save_file(0);
    cluster.seed_file(1, file_id);
    cluster.stop_node(0);
    for victim in [replica, 1] {
        cluster.wait_until_converged();
        cluster.erase_disk(victim);
        wait_for_pin_count(&mut cluster, file_id, 2);
    }
}

#[test]
fn idle_files_cause_no_durability_messages() {
    let mut cluster = Cluster::new("abc", 7);
    (0..10).for_each(|_| _ = cluster.save_file(0));
    cluster.sent_messages.clear();
    cluster.advance_clock(Duration::from_mins(3));
    assert!(cluster.sent_messages.iter().all(|(_, message)| matches!(message, ControlMessage::Sync(_))));
}

#[test]
fn releasing_holder_repairs_when_every_candidate_declines_the_takeover() {
    let mut cluster = Cluster::new("abc", 1);
    let (file_id, replica) = cluster.save_file(0);
    cluster.seed_file(3 - replica, file_id);
    for index in [3 - replica, 0] {
        cluster.run_command(index, Command::Unseed(file_id)).unwrap();
    }
    cluster.stop_node(replica);
    cluster.remove_device(replica);
    wait_for_pin_count(&mut cluster, file_id, 2);
}

#[test]
fn stale_receipt_does_not_suppress_the_repair_of_a_pending_share() {
    let mut cluster = Cluster::new("ab", 1);
    cluster.add_sibling(1, "c");
    cluster.wait_until_converged();
    let file_id = cluster.share_file(0);
    wait_for_pin_count(&mut cluster, file_id, 2);
    cluster.advance_clock(TIMEOUT);
    let replica = cluster.list_pinners(file_id)[1];
    cluster.run_command(replica, Command::Unseed(file_id)).unwrap();
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [0, 3 - replica]);
    cluster.erase_disk(3 - replica);
    cluster.advance_clock(TIMEOUT);
    wait_for_pin_count(&mut cluster, file_id, 2);
}

#[test]
fn dead_holder_is_replaced_although_the_survivors_are_often_offline() {
    let mut cluster = start_cluster_with_short_absence_delay("abcd", 9);
    let (file_id, [replica, other_replica]) = cluster.save_file_on_three_nodes(0);
    cluster.stop_node(replica);
    for partition in [1, 0, 1, 0, 1, 0] {
        (cluster.nodes[0].partition, cluster.nodes[other_replica].partition) = (partition, 2 * partition);
        cluster.advance_clock(ABSENCE_DELAY / 4);
    }
    assert_eq!(cluster.list_pinners(file_id).len(), 3);
}

#[test]
fn repair_that_finds_no_candidate_reports_the_unreachable_holder_and_continues() {
    for is_holder_returning in [false, true] {
        let mut cluster = Cluster::new("aaab", 10);
        let (file_id, replica) = cluster.save_file(1);
        cluster.seed_file(0, file_id);
        cluster.run_command(2, Command::SetDraining(true)).unwrap();
        cluster.stop_node(1);
        cluster.stop_node(replica);
        cluster.remove_device(replica);
        cluster.advance_clock(Duration::from_mins(2));
        assert_eq!(cluster.list_pinners(file_id), [0]);
        assert_eq!(cluster.get_replica(0).list_files_at_risk(&[file_id]).len(), 1);

        if is_holder_returning {
            cluster.start_node(1);
        } else {
            cluster.run_command(2, Command::SetDraining(false)).unwrap();
        }
        wait_for_pin_count(&mut cluster, file_id, 2);
        cluster.wait_until(|cluster| cluster.get_replica(0).list_files_at_risk(&[file_id]).is_empty());
    }
}

#[test]
fn last_running_seeder_keeps_and_pins_its_copy_whatever_its_rank() {
    for seeder in 2..6 {
        let mut cluster = Cluster::new("aaaaaab", 11);
        let (file_id, replica) = cluster.save_file(1);
        (2..6).for_each(|index| cluster.seed_file(index, file_id));
        cluster.wait_until_converged();
        (1..7).filter(|&index| index != seeder).for_each(|index| cluster.stop_node(index));
        cluster.remove_device(replica);
        cluster.advance_clock(TIMEOUT);
        cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [0, seeder]);
    }
}

#[test]
fn unseeded_copy_of_a_file_without_pins_survives_garbage_collection_and_is_pinned() {
    let mut cluster = Cluster::new("aaab", 12);
    let (file_id, replica) = cluster.save_file(1);
    cluster.seed_file(0, file_id);
    cluster.run_command(0, Command::Unseed(file_id)).unwrap();
    cluster.wait_until_converged();
    for index in [1, replica] {
        cluster.stop_node(index);
        cluster.remove_device(index);
    }
    cluster.run_command(0, Command::CollectGarbage).unwrap();
    assert!(cluster.nodes[0].disk.has_intact_copy(file_id));
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [0, 2]);
}

#[test]
fn emptied_sharer_does_not_fail_a_share_whose_pin_holder_is_absent() {
    let mut cluster = start_cluster_with_short_absence_delay("aaab", 13);
    let (file_id, replica) = cluster.save_file(1);
    cluster.wait_until_converged();
    cluster.stop_node(replica);
    cluster.erase_disk(1);
    cluster.advance_clock(2 * ABSENCE_DELAY);
    assert_eq!(cluster.get_share_status(1, file_id).state, ShareState::Pending);
    cluster.start_node(replica);
    cluster.wait_until_saved(1, file_id);
}

/// Saves `file_count` files of `size_bytes` at once.
pub fn save_files(cluster: &mut Cluster, index: usize, file_count: usize, size_bytes: u64) -> Vec<FileId> {
    let file_ids = Vec::from_iter((0..file_count).map(|_| cluster.begin_share(index, size_bytes, 2)));
    for &file_id in &file_ids {
        cluster.submit_command(index, cluster.build_finish_command(index, file_id));
    }
    file_ids.iter().for_each(|&file_id| _ = cluster.wait_until_saved(index, file_id));
    cluster.wait_until_converged();
    file_ids
}

#[test]
fn handovers_that_fit_nowhere_do_not_delay_a_repair() {
    let mut cluster = Cluster::new("abcd", 14);
    cluster.reconfigure_nodes([2, 3], |node| node.settings.quota_bytes = Some(0));
    let large_ids = save_files(&mut cluster, 1, 60, FILE_BYTES);
    cluster.reconfigure_nodes([1], |node| node.settings.quota_bytes = Some(60 * FILE_BYTES));
    cluster.reconfigure_nodes([3], |node| node.settings.quota_bytes = Some(1000));
    let [file_id] = save_files(&mut cluster, 0, 1, 1000)[..] else { unreachable!() };
    assert_eq!(cluster.list_pinners(file_id), [0, 3]);
    large_ids.into_iter().for_each(|large_id| drop(cluster.run_command(0, Command::Unseed(large_id)).unwrap()));
    cluster.reconfigure_nodes([2], |node| node.settings.quota_bytes = Some(1000));
    cluster.advance_clock(Duration::from_secs(5));
    assert_eq!(cluster.get_replica(0).get_backlog().move_file_count, 60);
    cluster.erase_disk(3);
    cluster.wait_until(|cluster| cluster.get_replica(0).get_backlog().repair_file_count > 0);
    let elapsed_time = cluster.wait_until(|cluster| cluster.list_pinners(file_id).len() == 2);
    assert!(elapsed_time < Duration::from_secs(5), "elapsed_time={elapsed_time:?}");
}

#[test]
fn repairs_that_fit_nowhere_do_not_delay_one_that_fits() {
    let mut cluster = Cluster::new("abcd", 15);
    cluster.reconfigure_nodes([2, 3], |node| node.settings.quota_bytes = Some(0));
    save_files(&mut cluster, 0, 60, FILE_BYTES);
    cluster.reconfigure_nodes([1], |node| node.settings.quota_bytes = Some(60 * FILE_BYTES));
    cluster.reconfigure_nodes([2], |node| node.settings.quota_bytes = Some(1000));
    let [file_id] = save_files(&mut cluster, 0, 1, 1000)[..] else { unreachable!() };
    cluster.reconfigure_nodes([3], |node| node.settings.quota_bytes = Some(1000));
    cluster.remove_device(1);
    cluster.advance_clock(Duration::from_secs(5));
    cluster.stop_node(2);
    cluster.remove_device(2);
    let elapsed_time = cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [0, 3]);
    assert!(elapsed_time < Duration::from_secs(6), "elapsed_time={elapsed_time:?}");
    cluster.wait_until(|cluster| cluster.get_replica(0).get_backlog().repair_bytes == 60 * FILE_BYTES);
}

#[test]
fn unreachable_holder_of_a_file_without_a_spare_pin_is_replaced_after_a_restart() {
    let mut cluster = Cluster::new("abcd", 16);
    let (file_id, replica) = cluster.save_file(0);
    cluster.stop_node(replica);
    cluster.start_node(0);
    wait_for_pin_count(&mut cluster, file_id, 2);
}

#[test]
fn file_without_two_storage_pins_gets_a_spare_pin_and_survives_two_failures() {
    for (storage_indices, expected_count) in [(0..0, 3), (1..2, 3), (1..3, 2)] {
        let mut cluster = Cluster::new("abcde", 17);
        cluster.reconfigure_nodes(storage_indices, |node| node.info.is_storage = true);
        let (file_id, _) = cluster.save_file(0);
        cluster.advance_clock(Duration::from_mins(6));
        let pinners = cluster.list_pinners(file_id);
        assert_eq!((pinners.len(), cluster.count_started_fetches()), (expected_count, 2));
        pinners[1..].iter().for_each(|&index| cluster.nodes[index].disk.copies.clear());
        pinners[1..].iter().for_each(|&index| cluster.start_node(index));
        cluster.wait_until(|cluster| cluster.list_pinners(file_id).len() >= 2);
    }
}

#[test]
fn only_one_holder_places_the_spare_pin_however_slow_its_transfer() {
    let mut cluster = Cluster::new("abcdefghijkl", 18);
    let file_ids = save_files(&mut cluster, 0, 4, FILE_BYTES);
    cluster.nodes.iter_mut().for_each(|node| node.fetch_bytes_per_second = FILE_BYTES / 60);
    cluster.advance_clock(Duration::from_mins(7));
    assert!(file_ids.iter().all(|&file_id| cluster.list_pinners(file_id).len() == 3));
    assert_eq!(cluster.count_started_fetches(), 2 * file_ids.len());
}
