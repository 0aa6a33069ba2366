//! A file that is at risk gets its cheapest copy first, and a second site afterwards with one transfer.

use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::replica::{Command, Event, LinkReport, SpacePurpose};
use reelswarm_proto::swarm::{LearnedLink, RateLevel, TrafficLimits, ZoneId};

use crate::cluster::{Cluster, FILE_BYTES, STEP, TIMEOUT};
use crate::rebalancing::{assert_no_further_requests, wait_for_pinners};
use crate::repair::save_files;

const LARGE_FILE_BYTES: u64 = 6_000_000_000;

fn list_fetch_counts(cluster: &Cluster) -> Vec<usize> {
    cluster.nodes.iter().map(|node| node.started_fetch_count).collect()
}

fn is_single_site(cluster: &Cluster, file_id: FileId) -> bool {
    cluster.get_replica(0).list_weakly_held_files(&[file_id]).iter().any(|file| file.is_single_site)
}

pub fn create_cluster(sites: &str, storage_indices: &[usize], rng_seed: u64) -> Cluster {
    let mut cluster = Cluster::new(sites, rng_seed);
    cluster.reconfigure_nodes(storage_indices.iter().copied(), |node| node.info.is_storage = true);
    cluster
}

/// Shares a large file whose first replica is node 1, and returns the time until `saved`.
fn time_save_on_node_1(cluster: &mut Cluster) -> (FileId, Duration) {
    let (start_time, file_id) = (cluster.now, cluster.begin_share(0, LARGE_FILE_BYTES, 2));
    cluster.finish_share(0, file_id);
    cluster.wait_until(|cluster| cluster.nodes[1].started_fetch_count == 1);
    while cluster.list_pinners(file_id).len() < 2 {
        cluster.run_step();
    }
    cluster.wait_until_saved(0, file_id);
    (file_id, cluster.now - start_time)
}

#[test]
fn share_is_saved_on_the_near_storage_device_and_then_copied_once_to_another_site() {
    let mut cluster = create_cluster("aaabbcdefg", &[2, 3, 5, 6, 7, 8, 9], 1);
    let (file_id, replica) = cluster.save_file_nearby(0);
    assert_eq!(replica, 2);
    assert!(is_single_site(&cluster, file_id));
    assert_eq!(cluster.get_replica(0).list_files_at_risk(&[file_id]), []);
    wait_for_pinners(&mut cluster, &[file_id], |pinners| matches!(pinners, [2, 3 | 5..]));
    assert_no_further_requests(&mut cluster);
    assert!(!is_single_site(&cluster, file_id));
    assert_eq!(cluster.count_started_fetches(), 2);
}

#[test]
fn group_without_storage_devices_gives_a_file_its_second_site_and_its_spare_with_one_transfer() {
    let mut cluster = Cluster::new("aaabbcc", 2);
    let file_ids = [(); 6].map(|()| cluster.save_file_nearby(0).0);
    wait_for_pinners(&mut cluster, &file_ids, |pinners| matches!(pinners, [0, 1 | 2, 3..=6]));
    cluster.advance_clock(Duration::from_mins(6));
    assert_eq!(cluster.count_started_fetches(), 2 * file_ids.len());
}

#[test]
fn two_workstations_that_both_have_to_move_place_each_storage_copy_once() {
    let mut cluster = create_cluster("aabcde", &[2, 3, 4, 5], 3);
    let file_ids = save_files(&mut cluster, 0, 12, FILE_BYTES);
    wait_for_pinners(&mut cluster, &file_ids, |pinners| matches!(pinners, [2..=5, _]));
    assert_eq!(list_fetch_counts(&cluster)[2..].iter().sum::<usize>(), 2 * file_ids.len());
}

#[test]
fn storage_devices_of_one_site_get_a_third_pin_in_another() {
    let mut cluster = create_cluster("aaab", &[1, 2], 4);
    let file_ids = [0, 1].map(|index| cluster.save_file_nearby(index).0);
    wait_for_pinners(&mut cluster, &file_ids, |pinners| pinners == [1, 2, 3]);
    assert_no_further_requests(&mut cluster);
}

#[test]
fn replica_is_neither_in_a_crowd_nor_rate_limited_nor_without_an_address() {
    for rng_seed in 0..4 {
        let mut cluster = Cluster::new("aaaaab", rng_seed);
        cluster.reconfigure_nodes([3], |node| node.info.addresses.clear());
        let (crowd_id, _) = cluster.save_file(0);
        let _lease = cluster.reserve_space(1, crowd_id, FILE_BYTES, SpacePurpose::Fetch).unwrap();
        cluster.set_lan_limit(2, Some(10_000_000));
        assert_eq!(cluster.save_file_nearby(0).1, 4);
    }
}

#[test]
fn replica_is_as_fast_as_the_sharer_and_behind_its_switch() {
    let mut cluster = Cluster::new("aaaaa", 5);
    for (index, zone, rate) in [(0, 1, 1e9), (1, 1, 1e8), (2, 2, 1e9), (3, 1, 1e9), (4, 1, 0.0)] {
        let link = LearnedLink { zone: ZoneId(zone), rate: RateLevel::from_rate(rate) };
        cluster.send_event(index, Event::LinkChanged(LinkReport::new(link, TrafficLimits::default())));
    }
    assert_eq!([(); 4].map(|()| cluster.save_file_nearby(0).1), [3; 4]);
}

#[test]
fn replica_that_proves_slow_is_replaced() {
    let mut cluster = create_cluster("aaab", &[1], 6);
    cluster.nodes[1].fetch_bytes_per_second = 10_000_000;
    let (file_id, duration) = time_save_on_node_1(&mut cluster);
    // The bound is 60 s, and the first replica would take 600 s.
    assert!(duration < Duration::from_secs(66), "duration={duration:?}");
    assert_eq!(cluster.list_pinners(file_id), [0, 2]);
    assert!(cluster.nodes[1].disk.copies.is_empty());
}

#[test]
fn slow_sharer_costs_three_short_trials_and_a_fast_one_none() {
    for (bytes_per_second, expected_fetch_count) in [(30_000_000, 4), (100_000_000, 1)] {
        let mut cluster = create_cluster("aaaaaab", &[1], 7);
        cluster.nodes.iter_mut().for_each(|node| node.fetch_bytes_per_second = bytes_per_second);
        let (file_id, _) = time_save_on_node_1(&mut cluster);
        assert_eq!(cluster.list_pinners(file_id), [0, 1]);
        assert_eq!((cluster.count_started_fetches(), cluster.count_intact_copies(file_id)), (expected_fetch_count, 2));
    }
}

#[test]
fn move_waits_for_a_busy_storage_device_instead_of_crossing_sites_twice() {
    let mut cluster = create_cluster("aaaaabb", &[4, 5], 8);
    cluster.nodes[5].fetch_bytes_per_second = FILE_BYTES / 10;
    let file_ids = Vec::from_iter((0..4).flat_map(|index| save_files(&mut cluster, index, 6, FILE_BYTES)));
    wait_for_pinners(&mut cluster, &file_ids, |pinners| pinners == [4, 5]);
    assert_eq!(list_fetch_counts(&cluster)[5..], [file_ids.len(), 0]);
}

#[test]
fn every_file_of_a_lost_storage_device_gets_a_near_copy_before_any_crosses_sites() {
    let mut cluster = create_cluster("aaabbbcc", &[1, 4, 7], 9);
    let file_ids = [save_files(&mut cluster, 0, 30, FILE_BYTES), save_files(&mut cluster, 3, 90, FILE_BYTES)].concat();
    wait_for_pinners(&mut cluster, &file_ids, |pinners| matches!(pinners, [1 | 4, 4 | 7]));
    for index in [0, 2, 3, 5] {
        cluster.run_command(index, Command::CollectGarbage).unwrap();
    }
    cluster.nodes.iter_mut().for_each(|node| node.fetch_bytes_per_second = FILE_BYTES / 5);
    let count_storage_fetches = |cluster: &Cluster| [1, 4, 6].map(|index| cluster.nodes[index].started_fetch_count);
    let expected_counts = count_storage_fetches(&cluster);
    cluster.stop_node(7);
    cluster.remove_device(7);
    for _ in 0..4 * TIMEOUT.as_millis() / STEP.as_millis() {
        if file_ids.iter().any(|&file_id| cluster.list_pinners(file_id).len() < 2) {
            assert_eq!(count_storage_fetches(&cluster), expected_counts);
            cluster.run_step();
        }
    }
    cluster.nodes.iter_mut().for_each(|node| node.fetch_bytes_per_second = 10 * FILE_BYTES);
    wait_for_pinners(&mut cluster, &file_ids, |pinners| pinners == [1, 4]);
}

#[test]
fn repair_pins_a_cached_copy_in_another_site_without_a_transfer() {
    let mut cluster = create_cluster("aabbc", &[1, 2], 10);
    let (file_id, _) = cluster.save_file_nearby(1);
    wait_for_pinners(&mut cluster, &[file_id], |pinners| pinners == [1, 2]);
    cluster.run_command(0, Command::CollectGarbage).unwrap();
    cluster.seed_file(4, file_id);
    let expected_counts = list_fetch_counts(&cluster);
    cluster.stop_node(2);
    cluster.remove_device(2);
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [1, 4]);
    assert_eq!(list_fetch_counts(&cluster), expected_counts);
}
