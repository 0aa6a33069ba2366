//! Tests of whole clusters. All durations are simulated. Run with `--nocapture` to see the measured figures.

mod backlog;
mod cluster;
mod hostile_peers;
mod index;
mod readiness;
mod storms;

use std::time::Duration;

use self::cluster::{Cluster, ENTRY_BYTES, Traffic};
use super::EntryClass::{Background, Membership, Urgent};
use super::{EntryClass, Presence, SyncState};

const SITE_COUNT: usize = 6;

fn start_cluster(node_count: usize, site_count: usize) -> Cluster {
    let mut cluster = Cluster::new(node_count, site_count, 1);
    cluster.advance_seconds(5);
    assert!((0..node_count).all(|index| cluster.get_state(index) == SyncState::Ready));
    cluster.traffic = Traffic::default();
    cluster
}

fn check_propagation(cluster: &mut Cluster, class: EntryClass, max_copies_per_node: f64) {
    const ENTRY_COUNT: usize = 12;
    let authors: Vec<_> = (0..cluster.nodes.len()).filter(|&index| !cluster.nodes[index].is_frozen).collect();
    cluster.traffic = Traffic::default();
    let mut delays = Vec::new();
    for &author in &authors[..ENTRY_COUNT] {
        cluster.publish_entry(author, class);
        delays.push(cluster.run_until(5, Cluster::is_converged));
        cluster.advance_clock(Duration::from_millis(300));
    }
    delays.sort();
    let copies_per_node = cluster.traffic.entry_copy_count as f64 / (ENTRY_COUNT * (authors.len() - 1)) as f64;
    let copies_per_site = cluster.traffic.cross_site_copy_count as f64 / (ENTRY_COUNT * (SITE_COUNT - 1)) as f64;
    let (median_delay, max_delay) = (delays[ENTRY_COUNT / 2], delays[ENTRY_COUNT - 1]);
    println!(
        "{class:?} entry to {} nodes: median {median_delay:?}, max {max_delay:?}, \
         {copies_per_node:.2} copies per node, {copies_per_site:.2} per site",
        authors.len()
    );
    assert!(if class == Urgent { max_delay } else { median_delay } < Duration::from_secs(1));
    assert!(copies_per_node <= max_copies_per_node && copies_per_site <= 1.5);
    assert_eq!(cluster.count_duplicate_verifications(), 0);
}

fn check_large_group(node_count: usize) {
    let mut cluster = start_cluster(node_count, SITE_COUNT);
    cluster.advance_seconds(20);
    let idle_rate = cluster.traffic.wire_bytes / node_count / 20;
    println!("idle: {idle_rate} B/s per node");
    assert!(idle_rate < 1000);
    assert!(cluster.nodes.iter().all(|node| node.synchronizer.list_neighbours().len() <= 8));
    for is_third_frozen in [false, true] {
        for (index, node) in cluster.nodes.iter_mut().enumerate() {
            node.is_frozen = is_third_frozen && (index / SITE_COUNT).is_multiple_of(3);
        }
        cluster.advance_seconds(if is_third_frozen { 15 } else { 0 });
        check_propagation(&mut cluster, Urgent, 6.0);
        check_propagation(&mut cluster, Background, 1.1);
    }
    check_heal(&mut cluster, "one site", |first, second| (first % SITE_COUNT == 0) != (second % SITE_COUNT == 0));
    check_heal(&mut cluster, "four nodes", |first, second| {
        [6, 8, 12, 13].contains(&first) != [6, 8, 12, 13].contains(&second)
    });
    check_heal(&mut cluster, "one node", |first, second| first == 6 || second == 6);
}

/// `is_blocked` must separate nodes 6 and 7.
fn check_heal(cluster: &mut Cluster, label: &str, is_blocked: fn(usize, usize) -> bool) {
    cluster.is_blocked = is_blocked;
    cluster.publish_entry(6, Urgent);
    cluster.publish_entry(7, Urgent);
    cluster.advance_seconds(30);
    assert!(!cluster.is_converged());
    cluster.is_blocked = |_, _| false;
    println!("convergence after the partition of {label}: {:?}", cluster.run_until(5, Cluster::is_converged));
}

#[test]
fn group_of_150_propagates_with_low_redundancy_and_heals() {
    check_large_group(150);
}

#[test]
#[ignore = "slow in a debug build"]
fn group_of_1000_propagates_with_low_redundancy_and_heals() {
    check_large_group(1000);
}

#[test]
fn only_device_of_a_group_is_ready() {
    let mut cluster = start_cluster(1, 1);
    cluster.advance_seconds(60);
    assert_eq!(cluster.get_state(0), SyncState::Ready);
}

#[test]
fn device_without_live_peers_is_isolated_until_it_has_reconciled() {
    let mut cluster = Cluster::new(4, 2, 1);
    cluster.preload_entries(&[1, 2, 3], Urgent, 500);
    cluster.is_blocked = |first, second| first == 0 || second == 0;
    assert_eq!(cluster.get_state(0), SyncState::Syncing);
    cluster.run_until(4, |cluster| cluster.get_state(0) == SyncState::Isolated);
    cluster.publish_entry(0, Urgent);
    cluster.advance_seconds(60);
    cluster.is_blocked = |_, _| false;
    cluster.run_until(5, |cluster| cluster.get_state(0) == SyncState::Ready);
    assert_eq!(cluster.nodes[0].entries.len(), 501);
    cluster.run_until(2, Cluster::is_converged);
}

#[test]
fn suspended_device_reconciles_before_it_is_ready_again() {
    let mut cluster = start_cluster(2, 2);
    assert_eq!(cluster.nodes[1].synchronizer.get_presence(cluster::get_device_id(0)), Presence::Reachable);
    cluster.nodes[0].is_frozen = true;
    cluster.preload_entries(&[1], Urgent, 500);
    cluster.advance_seconds(60);
    assert_eq!(cluster.nodes[1].synchronizer.get_presence(cluster::get_device_id(0)), Presence::Unreachable);
    assert_eq!(cluster.get_state(1), SyncState::Isolated);
    cluster.nodes[0].is_frozen = false;
    cluster.run_until(1, |cluster| cluster.get_state(0) == SyncState::Syncing);
    cluster.run_until(5, |cluster| cluster.get_state(0) == SyncState::Ready);
    assert!(cluster.is_converged());
}

#[test]
fn dial_out_only_devices_send_and_receive_gossip() {
    let mut cluster = Cluster::new(30, SITE_COUNT, 1);
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.is_dial_out_only = index % SITE_COUNT == 0 || index < 10;
    }
    cluster.advance_seconds(10);
    for author in [0, 1, 29] {
        cluster.publish_entry(author, Urgent);
        cluster.run_until(1, Cluster::is_converged);
    }
}

#[test]
fn one_way_partition_keeps_traffic_bounded_and_heals() {
    let mut cluster = start_cluster(12, 2);
    cluster.is_blocked = |sender, _| sender == 6;
    cluster.run_until(15, |cluster| cluster.get_state(6) == SyncState::Isolated);
    cluster.traffic = Traffic::default();
    check_heal(&mut cluster, "one sender", |sender, _| sender == 6);
    check_heal(&mut cluster, "one direction", |sender, receiver| sender % 2 == 0 && receiver % 2 == 1);
    assert!(cluster.traffic.wire_bytes / 12 / 60 < 2000, "{:?}", cluster.traffic);
}

#[test]
fn reconciliation_bytes_follow_the_difference() {
    let mut cluster = start_cluster(2, 2);
    cluster.preload_entries(&[0, 1], Background, 50_000);
    for (missing_count, max_overhead_bytes) in [(1, 10_000), (100, 100_000), (1000, 500_000)] {
        cluster.advance_seconds(3);
        cluster.preload_entries(&[0], Background, missing_count);
        cluster.traffic = Traffic::default();
        let delay = cluster.run_until(5, Cluster::is_converged);
        let overhead_bytes = cluster.traffic.wire_bytes - missing_count as usize * ENTRY_BYTES;
        println!("{missing_count} of 50,000 missing: {overhead_bytes} B of overhead, {delay:?}");
        assert_eq!(cluster.traffic.entry_copy_count, missing_count as usize);
        assert!(overhead_bytes < max_overhead_bytes);
    }
}

#[test]
fn bulk_load_takes_membership_first_and_resumes_with_another_peer() {
    const ENTRY_COUNT: usize = 20_000;
    let mut cluster = Cluster::new(3, 3, 1);
    cluster.preload_entries(&[1, 2], Background, 19_000);
    cluster.preload_entries(&[1, 2], Membership, 1000);
    cluster.is_blocked = |first, second| first + second == 2;
    cluster.run_until(5, |cluster| cluster.nodes[0].entries.len() > ENTRY_COUNT / 2);
    cluster.nodes[1].is_frozen = true;
    cluster.is_blocked = |_, _| false;
    cluster.run_until(8, |cluster| cluster.get_state(0) == SyncState::Ready);
    println!("bulk load: {:?}, {:?}", cluster.now, cluster.traffic);
    assert!(cluster.is_converged());
    assert!(cluster.nodes[0].verified_entries[..1000].iter().all(|entry| entry.class == Membership));
    assert_eq!(cluster.traffic.entry_copy_count, ENTRY_COUNT);
}

#[test]
fn author_submits_again_what_it_published_while_isolated() {
    let mut cluster = start_cluster(60, SITE_COUNT);
    cluster.is_blocked = |first, second| first == 0 || second == 0;
    cluster.publish_entry(0, Urgent);
    cluster.advance_seconds(20);
    cluster.is_blocked = |_, _| false;
    cluster.run_until(3, |cluster| cluster.get_state(0) == SyncState::Ready);
    assert!(cluster.run_until(5, Cluster::is_converged) < Duration::from_millis(500));
}

#[test]
fn sustained_background_entries_are_announced_in_batches() {
    let mut cluster = start_cluster(30, 1);
    for number in 0..120 {
        if number == 60 {
            cluster.traffic = Traffic::default();
        }
        cluster.publish_entry(number % 30, Background);
        cluster.advance_clock(Duration::from_millis(333));
    }
    assert!(
        cluster.traffic.announcement_count <= 30 * 6 * 20,
        "expected one a second on each link: {:?}",
        cluster.traffic
    );
    cluster.run_until(5, Cluster::is_converged);
}
